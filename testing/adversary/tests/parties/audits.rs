//! Auditors, honest and otherwise.

use std::sync::{Arc, Mutex};

use tokio::sync::mpsc;
use tollgate_adversary::{Shirk, Shirker};
use tollgate_client::Party;
use tollgate_model::Engine;
use tollgate_player::Honest;
use tollgate_player_runtime::{Notice, PlayerRuntime, Setup};
use tollgate_protocol::{
    AuditStatus, By, Economics, GameParams, MILLION, Permit, Reach, Refusal, Status, Transaction,
    Transcript,
};

use crate::resent::TransactOnce;
use crate::test_market::{TINY, TestMarket, setup};
use crate::{BRISK, ByHand, PLOT};

impl TestMarket {
    /// Has every answer drawn from now on, and gives a seat to a new party.
    async fn auditor(&self) -> Party {
        self.operator.amend(|terms| Economics { audit_share_ppm: MILLION, ..terms }).await.unwrap();
        let party = self.enlist(1).await.remove(0);
        party.seat(TINY.root(), true).await.unwrap();
        party
    }

    async fn until_audit_is(&self, answer: &Transcript, status: AuditStatus) {
        let is_so = async || self.view(answer).await.audit.is_some_and(|it| it.status == status);
        self.until(&format!("an audit was {status}"), is_so).await;
    }
}

/// `setup`, and the notices that it is given.
fn overheard(setup: Setup) -> (Setup, Arc<Mutex<Vec<Notice>>>) {
    let notices = Arc::<Mutex<Vec<_>>>::default();
    let heard = notices.clone();
    (Setup { notify: Arc::new(move |it| heard.lock().unwrap().push(it)), ..setup }, notices)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_auditor_that_starts_late_finds_its_audits_and_judges_them_after_their_windows() {
    let settings = GameParams { challenge_window_ms: 1000, ..GameParams::default() };
    let test_market = TestMarket::new(settings, vec![PLOT; 10]).await;
    let auditor = test_market.auditor().await;
    let (lies, truths) = (test_market.sell(0..10).await, test_market.sell(10..30).await);
    let closes_at = truths.iter().map(|it| it.window_closes_at).max().unwrap();
    test_market
        .until("the windows had closed", async || test_market.client.now() > closes_at)
        .await;

    // From here on, only the audits keep the lies from becoming final.
    let report = tollgate_protocol::Transaction::Report {
        model: TINY.root(),
        reach: Reach::all_before(closes_at),
    };
    _ = auditor.transact(report).await;
    let _server = test_market.defend(setup());
    let _auditor = PlayerRuntime::prosecute(&test_market.client, vec![auditor], setup());
    test_market
        .until("all was settled", async || test_market.client.overview().await.counts.paid == 20)
        .await;
    test_market.until_games_are_over(10, 10).await;
    for lie in &lies {
        assert_eq!(test_market.view(lie).await.status, Status::Overturned(By::Step));
    }
    assert_eq!(test_market.client.overview().await.counts.audits_passed, 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_worker_does_its_audits_in_the_judges_order_and_replays_none_again_to_check_it() {
    let test_market = TestMarket::new(GameParams::default(), vec![]).await;
    let auditor = test_market.auditor().await;
    let answers = test_market.sell(0..20).await;
    test_market
        .until_audit_is(answers.iter().max_by_key(|it| it.answer).unwrap(), AuditStatus::Owed)
        .await;

    let (sender, mut jobs) = mpsc::unbounded_channel();
    let engine = Engine::single_threaded(TINY.clone());
    let (strategy, workers) = (Arc::new(Honest(engine.clone())), Arc::new(ByHand(1, sender)));
    let (setup, notices) = overheard(Setup { strategy, workers, ..setup() });
    let (watcher, player_runtime) = test_market.watch(&[auditor], setup);
    test_market.until("all were queued", async || player_runtime.stats().backlog == 20).await;
    tokio::spawn(async move {
        while let Some(job) = jobs.recv().await {
            tokio::task::spawn_blocking(job).await.unwrap();
        }
    });
    let checked = watcher.progress();
    test_market.until("all were checked", async || checked.borrow().checked == 20).await;
    test_market
        .until("all had passed", async || {
            test_market.client.overview().await.counts.audits_passed == 20
        })
        .await;
    assert_eq!(
        engine.positions_run(),
        answers.iter().map(|it| u64::from(it.lengths().positions())).sum::<u64>()
    );

    let audited = |notice: &Notice| match notice {
        Notice::Audited { transcript, is_right: true } => Some(transcript.answer.0),
        _ => None,
    };
    let order: Vec<_> = notices.lock().unwrap().iter().filter_map(audited).collect();
    assert_eq!(order, Vec::from_iter(0..20));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lazy_or_absent_auditor_loses_its_seat_and_an_honest_one_gets_its_audits() {
    let shirks = [Shirk::Lazy, Shirk::Absent].map(async |shirk| {
        let test_market =
            TestMarket::new(GameParams { challenge_window_ms: 1000, ..BRISK }, vec![PLOT]).await;
        let shirker = test_market.auditor().await;
        let (hostile, notices) =
            overheard(Shirker::setup(test_market.cheat.clone(), shirk, setup()));
        let _shirker =
            PlayerRuntime::prosecute(&test_market.client, vec![shirker.clone()], hostile);
        let (lie, truth) =
            (test_market.sell(0..1).await.remove(0), test_market.sell(1..2).await.remove(0));
        for answer in [&lie, &truth] {
            test_market.until_audit_is(answer, AuditStatus::Waiting).await;
            assert_eq!(test_market.view(answer).await.status, Status::Pending);
        }
        let record = test_market.client.account(shirker.key()).await.unwrap().record;
        assert_eq!((record.seats_lost, record.audits_passed), (1, 0));
        let is_bad_pass = |it: &Notice| matches!(it, Notice::Refused(.., Refusal::BadPass));
        assert_eq!(notices.lock().unwrap().iter().any(is_bad_pass), shirk == Shirk::Lazy);

        let _server = test_market.defend(setup());
        let honest = test_market.enlist(1).await;
        let _honest = PlayerRuntime::prosecute(&test_market.client, honest.clone(), setup());
        honest[0].seat(TINY.root(), true).await.unwrap();
        test_market.until_audit_is(&lie, AuditStatus::Failed).await;
        test_market.until_audit_is(&truth, AuditStatus::Passed).await;
    });
    futures::future::join_all(shirks).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lie_that_an_accomplice_has_passed_still_falls_to_a_watcher() {
    let test_market = TestMarket::new(GameParams::default(), vec![PLOT]).await;
    let hostile = Shirker::setup(test_market.cheat.clone(), Shirk::Accomplice, setup());
    let _accomplice =
        PlayerRuntime::prosecute(&test_market.client, vec![test_market.auditor().await], hostile);
    let lie = test_market.sell(0..1).await.remove(0);
    test_market.until_audit_is(&lie, AuditStatus::Passed).await;

    let (_server, _watcher) =
        (test_market.defend(setup()), test_market.watch(&test_market.enlist(1).await, setup()));
    test_market.until_games_are_over(1, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_checks_an_answer_whose_audit_was_taken_from_it() {
    let test_market = TestMarket::new(GameParams::default(), vec![PLOT]).await;
    let auditor = test_market.auditor().await;
    let (sender, mut jobs) = mpsc::unbounded_channel();
    let by_hand = Setup { workers: Arc::new(ByHand(1, sender)), ..setup() };
    let (watcher, player_runtime) = test_market.watch(std::slice::from_ref(&auditor), by_hand);
    let (_server, lie) = (test_market.defend(setup()), test_market.sell(0..1).await.remove(0));
    test_market.until("it owed the audit", async || player_runtime.stats().backlog == 1).await;
    let permit = Permit { version: 1, is_granted: false };
    test_market
        .operator
        .transact_once(Transaction::Permit { to: auditor.key(), permit })
        .await
        .unwrap();
    test_market.until("the audit was gone", async || player_runtime.stats().backlog == 0).await;

    tokio::spawn(async move {
        while let Some(job) = jobs.recv().await {
            tokio::task::spawn_blocking(job).await.unwrap();
        }
    });
    let progress = *watcher.progress().wait_for(|it| it.frontier > lie.answer).await.unwrap();
    assert_eq!(progress.wrong, 1, "{progress:?}");
    test_market.until_games_are_over(1, 1).await;
    assert_eq!(test_market.view(&lie).await.status, Status::Overturned(By::Step));
}
