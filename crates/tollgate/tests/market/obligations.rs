//! Servers and watchers do not walk away from what they can still lose.

use std::net::TcpListener;
use std::path::Path;

use tokio::runtime::Runtime;
use tollgate_client::Client;
use tollgate_devnet::{Layout, Ports};
use tollgate_protocol::{
    AnswerId, AnswerRef, AuditStatus, Credits, Filing, Manifest, Order, Refusal, Salt, Sampling,
    Tariff, Task, Transaction, encode,
};
use tollgate_vm::{Image, tokens_root};
use tollgate_wire::{Cluster, Founding, random, read_key};

use crate::by_hand::Hand;
use crate::local::{Local, eventually, get};
use crate::newcomers::{Service, join, run};
use crate::resent::TransactOnce;

const CLOCKS: &str = "--watchers 0 --challenge-window 1h --response-window 10m";
const TOKENS: [u32; 2] = [1, 2];

async fn register_another_model(client: &Client, dir: &Path) -> Manifest {
    let tiny = client.models().await.remove(0);
    let image = Image { root: tokens_root(&[1]), ..tiny.image };
    let former = Manifest { name: "former".to_owned(), image, ..tiny };
    client
        .party(read_key(&Founding::operator_path(dir)).unwrap())
        .register(former.clone())
        .await
        .unwrap();
    former
}

/// A claim by `me.key` whose prompt and output are [`TOKENS`].
fn claim_on(dir: &Path, client: &Client, manifest: &Manifest) -> Filing {
    let (prompt_root, sampling) = (tokens_root(&TOKENS), Sampling::GREEDY);
    let order = Order {
        nonce: random(),
        server: read_key(&dir.join("me.key")).unwrap().key(),
        model: manifest.root(),
        task: Task {
            prompt_len: 2,
            steering_len: 0,
            prompt_root,
            sampling,
            stop: vec![],
            max_tokens: 2,
            salt: Salt::NONE,
        },
        tariff: Tariff { prompt_token: Credits(1), output_token: Credits(1) },
        expires_at: client.now().after(600_000),
        epoch: 0,
        audit: false,
        shortened_by: 0,
        stop_seal: None,
        replay_price: None,
    };
    let order = read_key(&Layout::key_path(dir, "user")).unwrap().sign(client.cluster(), order);
    Filing::new(client.cluster(), &order, manifest, &TOKENS, &TOKENS, prompt_root)
}

/// Registers a model called "former", on which `me.key` sells an answer and `rival.key` challenges it.
async fn dispute_on_another_model(dir: &Path) {
    try_dispute_on_another_model(dir, true).await.unwrap();
}

/// The same, by a process that `has_just_started` on that model, or by one that was there before any other.
async fn try_dispute_on_another_model(dir: &Path, has_just_started: bool) -> Result<(), Refusal> {
    let client = Client::connect(&Cluster::read(&Founding::cluster_path(dir)).unwrap());
    let party = |path: &Path| client.party(read_key(path).unwrap());
    let [server, watcher] = ["me.key", "rival.key"].map(|file| party(&dir.join(file)));
    let manifest = register_another_model(&client, dir).await;
    if has_just_started {
        server.confine(Some(manifest.root())).await.unwrap();
    }

    watcher.stake(Credits(5_000_000)).await.unwrap();
    let claim = claim_on(dir, &client, &manifest);
    let answer = server.claim(&claim).await?.body.answer;
    watcher.transact_once(Transaction::challenge(answer)).await.map(drop)
}

pub fn seller(listen: impl std::fmt::Display) -> String {
    format!("key = 'me.key'\ndata = 'me'\nname = 'me'\nlisten = '{listen}'\nstake = 5_000_000")
}

pub fn buy(dir: &Path) -> String {
    eventually("the gateway has heard of it", || {
        Some(run(dir, "ask Hello --server me --max-tokens 4").ok()?["id"].as_str()?.to_owned())
    })
}

#[test]
fn a_party_with_an_empty_disk_refuses_to_leave_another_models_answers_or_games() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let (_local, dir) = (Local::up(dir.path(), CLOCKS), dir.path());
    join(dir, "me.key");
    join(dir, "rival.key");
    let settings = seller(ports.take().unwrap());
    let mut server = Service::start(dir, &mut ports, "server", &settings);
    server.wait_until("ready");
    assert!(!server.stop().contains("stopping with"));
    Runtime::new().unwrap().block_on(dispute_on_another_model(dir));
    std::fs::remove_dir_all(dir.join("me")).unwrap();

    let retiring = format!("{settings}\nretire = true");
    for settings in [&settings, &retiring] {
        let refusal = Service::start(dir, &mut ports, "server", settings).refusal();
        assert!(refusal.contains("1 pending answer on former"), "{refusal}");
        assert!(refusal.contains("open to challenge for another"), "{refusal}");
    }
    let refusal = Service::start(dir, &mut ports, "watcher", "key = 'rival.key'").refusal();
    assert!(refusal.contains("1 open game on former"), "{refusal}");
    // A watcher does not answer for what its key has sold.
    Service::start(dir, &mut ports, "watcher", "key = 'me.key'").wait_until("ready");
}

#[test]
fn a_watcher_leaves_the_seat_that_its_key_has_for_another_model() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let (_local, dir) = (Local::up(dir.path(), CLOCKS), dir.path());
    join(dir, "me.key");
    run(dir, "operator audits --ration 1").unwrap();
    Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&Cluster::read(&Founding::cluster_path(dir)).unwrap());
        let former = register_another_model(&client, dir).await;
        let watcher = client.party(read_key(&dir.join("me.key")).unwrap());
        watcher.stake(Credits(5_000_000)).await.unwrap();
        watcher.seat(former.root(), true).await.unwrap();
    });
    let seats = || run(dir, "operator audits").unwrap()["models"][1]["seats"].clone();
    assert_eq!(seats(), 1);
    Service::start(dir, &mut ports, "watcher", "key = 'me.key'").wait_until("ready");
    assert_eq!(seats(), 0);
}

/// A try shows nothing if the watcher had started by then, or if the judge was too slow for it.
#[test]
fn a_watcher_that_is_stopped_as_it_starts_leaves_the_seat_of_its_last_life() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let (_local, dir) = (Local::up(dir.path(), CLOCKS), dir.path());
    join(dir, "me.key");
    run(dir, "operator audits --ration 1").unwrap();
    let seats = || run(dir, "operator audits").unwrap()["models"][0]["seats"].clone();
    let mut last_life = || {
        let killed = Service::start(dir, &mut ports, "watcher", "key = 'me.key'");
        eventually("it has a seat", || (seats() == 1).then_some(()));
        drop(killed);
        let watcher = Service::start(dir, &mut ports, "watcher", "key = 'me.key'");
        eventually("it is alive", || get(&format!("http://{}/livez", watcher.http)));
        watcher.stop()
    };
    let tells = |log: &String| !log.contains("watching, at") && !log.contains("could not leave");
    assert!((0..20).map(|_| last_life()).any(|log| tells(&log)));
    assert_eq!(seats(), 0);
}

#[test]
fn a_key_with_answers_on_two_models_can_retire_from_each() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let (_local, dir) = (Local::up(dir.path(), CLOCKS), dir.path());
    join(dir, "me.key");
    join(dir, "rival.key");
    let settings = seller(ports.take().unwrap());
    let mut server = Service::start(dir, &mut ports, "server", &settings);
    buy(dir);
    server.wait_until("ready");
    Runtime::new().unwrap().block_on(dispute_on_another_model(dir));
    server.stop();

    Service::start(dir, &mut ports, "server", &settings).refusal();
    let mut server =
        Service::start(dir, &mut ports, "server", &format!("{settings}\nretire = true"));
    server.wait_until("ready");
    assert!(server.stop().contains("also has 1 pending answer on former"));
}

#[test]
fn a_server_that_cannot_sell_defends_its_answers_until_it_can() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let (local, dir) = (Local::up(dir.path(), CLOCKS), dir.path());
    join(dir, "me.key");
    let listen = ports.take().unwrap();
    let settings = seller(listen);
    let squatter = TcpListener::bind(listen).unwrap();
    let refusal = Service::start(dir, &mut ports, "server", &settings).refusal();
    assert!(refusal.contains("cannot listen"), "with nothing to defend: {refusal}");
    drop(squatter);

    let server = Service::start(dir, &mut ports, "server", &settings);
    let id = buy(dir);
    assert!(server.stop().contains("stopping with 1 pending answer on tiny"));

    let squatter = TcpListener::bind(listen).unwrap();
    let mut server = Service::start(dir, &mut ports, "server", &settings);
    server.wait_until("defending, but not selling: cannot listen");
    Hand::join(&local).challenge(&id).play_out();
    assert_eq!(local.json(&format!("answer {id}"))["games"][0]["winner"], "server");
    drop(squatter);
    server.wait_until("ready");
    buy(dir);
}

#[test]
fn a_watcher_that_refuses_to_start_with_another_model_keeps_its_seat() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let (_local, dir) = (Local::up(dir.path(), CLOCKS), dir.path());
    join(dir, "me.key");
    join(dir, "rival.key");
    run(dir, "operator audits --ration 1").unwrap();
    Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&Cluster::read(&Founding::cluster_path(dir)).unwrap());
        let party = |file| client.party(read_key(&dir.join(file)).unwrap());
        party("me.key").stake(Credits(5_000_000)).await.unwrap();
        dispute_on_another_model(dir).await;
        let former = client.models().await[1].root();
        party("rival.key").seat(former, true).await.unwrap();
    });
    let refusal = Service::start(dir, &mut ports, "watcher", "key = 'rival.key'").refusal();
    assert!(refusal.contains("1 open game on former"), "{refusal}");
    assert_eq!(run(dir, "operator audits").unwrap()["models"][1]["seats"], 1);
}

/// The claim stands for one that the key's last process had sent.
#[test]
fn a_claim_from_before_a_change_of_model_does_not_land_after_the_check() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let (local, dir) = (Local::up(dir.path(), CLOCKS), dir.path());
    join(dir, "me.key");
    join(dir, "rival.key");
    let settings = seller(ports.take().unwrap());
    let mut server = Service::start(dir, &mut ports, "server", &settings);
    server.wait_until("ready");
    let Hand { party, runtime, .. } = Hand::join(&local);
    let late = runtime.block_on(try_dispute_on_another_model(dir, false));
    let key = read_key(&dir.join("me.key")).unwrap().key();
    let account = runtime.block_on(party.client().account(key)).unwrap();
    assert!(account.obligations.is_empty(), "it has an answer that nobody defends");
    assert!(late.unwrap_err().to_string().contains("no longer sells this model"));
}

/// It has said that it can be stopped for good.
#[test]
fn no_claim_from_before_lands_once_a_server_has_retired() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let (local, dir) = (Local::up(dir.path(), CLOCKS), dir.path());
    join(dir, "me.key");
    let settings = seller(ports.take().unwrap());
    Service::start(dir, &mut ports, "server", &settings).wait_until("ready");
    let mut retired =
        Service::start(dir, &mut ports, "server", &format!("{settings}\nretire = true"));
    retired.wait_until("ready");
    let hand = Hand::join(&local);
    let party = hand.party.client().party(read_key(&dir.join("me.key")).unwrap());
    let late = Hand { party, ..hand }.try_sell(&local, &[1], tokens_root(&[1]));
    assert!(late.unwrap_err().to_string().contains("no longer sells this model"));
}

#[test]
fn a_server_with_no_traces_wins_an_auditors_challenge_that_comes_after_the_window() {
    let clocks = "--watchers 0 --audit-share 1 --challenge-window 1s --response-window 10m";
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), clocks);
    local.json("operator audits --ration 1");
    let auditor = Hand::join(&local);
    let Hand { party, model, runtime } = &auditor;
    runtime.block_on(party.seat(model.root(), true)).unwrap();
    let id = local.buy("server-0");
    eventually("the window has closed with the audit owed", || {
        let view = runtime.block_on(party.client().answer(AnswerRef::Id(id.parse().unwrap())))?;
        let is_closed = party.client().now() > view.receipt.window_closes_at;
        (is_closed && view.audit?.status == AuditStatus::Owed).then_some(())
    });
    local.wipe("server-0");
    local.restart("server-0", &[]);
    auditor.challenge(&id).play_out();
    assert_eq!(
        crate::games::verdict(&local.json(&format!("answer {id}")))[1..],
        ["server", "step"]
    );
}

/// Leaves a finished run on a model in the outbox of `me.key`, as a process that was killed would.
fn leave_in_outbox(dir: &Path, client: &Client, manifest: &Manifest) -> AnswerId {
    let Filing { claim, payload } = claim_on(dir, client, manifest);
    let id = claim.id();
    let record = encode(&(1_u8, claim.order, claim.pass_lock, payload));
    std::fs::write(dir.join("me/outbox").join(id.to_string()), record).unwrap();
    id
}

#[test]
fn a_finished_run_is_claimed_before_a_server_retires_and_holds_up_a_change_of_model() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let (local, dir) = (Local::up(dir.path(), CLOCKS), dir.path());
    join(dir, "me.key");
    let settings = seller(ports.take().unwrap());
    Service::start(dir, &mut ports, "server", &settings).wait_until("ready");
    let Hand { party, model, runtime } = Hand::join(&local);
    let client = party.client();

    let former = runtime.block_on(register_another_model(client, dir));
    let other = leave_in_outbox(dir, client, &former);
    let refusal = Service::start(dir, &mut ports, "server", &settings).refusal();
    assert!(refusal.contains("refusing to change --model"), "{refusal}");
    std::fs::remove_file(dir.join("me/outbox").join(other.to_string())).unwrap();

    let id = leave_in_outbox(dir, client, &tollgate_player::manifest(&model, "tiny"));
    Service::start(dir, &mut ports, "server", &format!("{settings}\nretire = true"))
        .wait_until("ready");
    assert_eq!(local.json(&format!("answer {id}"))["status"], "pending");
}

#[test]
fn a_watcher_is_ready_only_while_it_is_admitted() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let (_local, dir) = (Local::up(dir.path(), CLOCKS), dir.path());
    join(dir, "me.key");
    let key = read_key(&dir.join("me.key")).unwrap().key();
    let mut watcher = Service::start(dir, &mut ports, "watcher", "key = 'me.key'");
    watcher.wait_until("ready");
    run(dir, &format!("operator admit {key} --remove")).unwrap();
    watcher.wait_until("this market is private");
    run(dir, &format!("operator admit {key}")).unwrap();
    watcher.wait_until("ready");
}

/// To open a pipe that nobody writes to hangs, as a read from a lost mount does.
#[test]
fn a_restarted_server_defends_its_answers_though_its_data_directory_hangs() {
    let dir = tempfile::tempdir().unwrap();
    // A watcher would defend the answer too.
    let mut local = Local::up(dir.path(), "--watchers 0 --challenge-window 5m");
    let challenger = Hand::join(&local);
    let cluster = challenger.party.client().cluster();
    let id = local.buy("server-0");
    local.kill("server-0");
    let data = local.node("server-0").data.clone();
    for file in [format!("relocations/{cluster:.16}/replica-0-1.toml"), format!("outbox/{id}")] {
        let pipe = data.join(file);
        std::fs::create_dir_all(pipe.parent().unwrap()).unwrap();
        // A claim that was slow is in the outbox until just after its receipt has gone out.
        _ = std::fs::remove_file(&pipe);
        assert!(std::process::Command::new("mkfifo").arg(pipe).status().unwrap().success());
    }
    let game = challenger.challenge(&id);
    local.restart_unready("server-0", &[]);
    game.play_out();
    let answer = local.api(&format!("answers/{id}"), None);
    assert_eq!(answer["status"], "pending");
    let (_, why) = get(&format!("{}/readyz", local.node("server-0").http)).unwrap();
    assert!(why.contains("outbox"), "{why}");
}
