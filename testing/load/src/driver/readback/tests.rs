use std::num::NonZeroU32;

use serde_json::Value;
use tollgate_protocol::{Credits, Economics, GameParams, Lengths, LogTime, Page, Receipt};
use tollgate_wire::{Addresses, Founding, REPLICAS, found};

use super::*;
use crate::clock::Moment;
use crate::control::{Conduct, Ending};
use crate::driver::{Options, Venue};
use crate::plan::{Plan, Split};
use crate::workload::Workload;

/// `smoke.json` with this kind of lie, before any purchase has ended. It has no judge.
fn run(lie: &str) -> Arc<Run> {
    let mut workload: Value =
        serde_json::from_str(include_str!("../../../../workloads/smoke.json")).unwrap();
    workload["faults"] = json!([]);
    workload["storms"][0]["lie"] = json!([lie]);
    let workload = Workload::parse(&workload.to_string()).unwrap();
    let at = || "127.0.0.1:1".to_owned();
    let addresses = vec![Addresses { parties: at(), peers: at(), http: at() }; REPLICAS];
    let settings = workload.clocks(GameParams::default());
    let Founding { cluster, operator, .. } =
        found(addresses, settings, Economics::default()).unwrap();
    let listen = at().parse().unwrap();
    let one = NonZeroU32::MIN;
    let options = Options {
        venue: Venue::Elsewhere { cluster: cluster.into(), operator: operator.into(), listen },
        split: Split { users: one, servers: one, watchers: one, shipped: false },
        conduct: Conduct {
            cache_mib: None,
            checked_share: 0.0,
            watcher_threads: None,
            hold_back: false,
            volunteers: true,
            mob_connections: one,
        },
        history: None,
        explorer: false,
    };
    Run::open(Plan::new(workload).unwrap(), options).unwrap().0
}

/// A contested answer that claims the right tokens, read after its window.
fn answer(run: &Run, is_wrong: bool, status: Status) -> (Ticket, AnswerView) {
    let ticket = run.plan.contests().find(|it| it.cheat.is_some() == is_wrong).unwrap().ticket;
    let wish = run.plan.wish(ticket, run.manifest.vocabulary);
    let engine = &Engine::single_threaded(run.model.clone());
    let output = Assignment { engine, task: &wish.task, prompt: &wish.prompt }.truth().output;
    let model = run.manifest.root();
    let receipt = Receipt {
        id: run.cast.id(run.cluster.genesis.cluster, model, &wish),
        answer: AnswerNo(0),
        root: model,
        output_len: output.len() as u32,
        output_root: OutputKey::of(run.cast.salt(run.cluster.genesis.cluster, &wish)).root(&output),
        price: Credits(1),
        claimed_at: LogTime(0),
        window_closes_at: LogTime(1),
    };
    let view = AnswerView {
        lengths: Lengths::of(&wish.task, receipt.output_len),
        receipt,
        status,
        user: run.cast.identity(Member::User(wish.user)).key(),
        server: run.cast.identity(Member::Server(wish.server)).key(),
        model,
        collateral: Credits(1),
        refunded_by: None,
        audit: None,
        now: LogTime(2),
        games: Page { items: vec![], next: None },
        is_pruned: false,
        challenge_locks: Default::default(),
        is_public: true,
        signature: None,
        cached_tokens: 0,
    };
    (ticket, view)
}

fn flaw(run: &Run, view: &AnswerView) -> Option<&'static str> {
    let mut examiner = Examiner::new(run);
    examiner.forgive_if_undelivered(view.receipt.id, view);
    examiner.check_status(view.receipt.id, view).map(|(_, what)| what)
}

#[tokio::test]
async fn an_answer_whose_purchase_has_not_ended_is_held_against_the_plan() {
    let run = run("anywhere");
    let flaw = |is_wrong, status| flaw(&run, &answer(&run, is_wrong, status).1);
    assert_eq!(flaw(true, Status::Overturned(By::Timeout)), None);
    assert_eq!(flaw(true, Status::Final), Some("is wrong, and became final"));
    assert_eq!(flaw(false, Status::Overturned(By::Timeout)), Some("is right, and timed out"));
    assert_eq!(flaw(false, Status::Overturned(By::Step)), Some("is right, and was overturned"));
}

#[tokio::test]
async fn an_output_lie_may_become_final_only_if_its_claim_and_its_delivery_were_right() {
    let is_forgiven = |lie, is_claim_right: bool, is_delivery_right: Option<bool>| {
        let run = run(lie);
        let (ticket, mut view) = answer(&run, true, Status::Final);
        let right = view.receipt.output_root;
        let root = |is_right| if is_right { right } else { tollgate_vm::tokens_root(&[]) };
        view.receipt.output_root = root(is_claim_right);
        let purchase = Purchased {
            first_token: None,
            ticket,
            id: view.receipt.id,
            due: Moment(0),
            ended: Moment(0),
            ending: Ending::Bought(Stub::of(&view.receipt)),
            delivered_root: is_delivery_right.map(|is_right| *root(is_right).as_bytes()),
        };
        run.tally.lock().purchases.insert(ticket, purchase);
        flaw(&run, &view).is_none()
    };
    assert!(is_forgiven("output", true, Some(true)));
    assert!(!is_forgiven("output", true, Some(false)));
    assert!(!is_forgiven("output", true, None));
    assert!(!is_forgiven("output", false, Some(false)));
    assert!(!is_forgiven("output", false, Some(true)));
    assert!(!is_forgiven("anywhere", true, Some(true)));
}
