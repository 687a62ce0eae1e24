//! A server that names a standby, on a running cluster.

use std::path::Path;

use tollgate_devnet::{Layout, Ports};
use tollgate_protocol::{
    AssertionNo, Bisection, Dissection, Fingerprint, Move, PartyKey, Refusal, Scope, Transaction,
    Turn,
};
use tollgate_wire::read_key;

use crate::by_hand::Hand;
use crate::games::verdict;
use crate::local::{Local, eventually, get};
use crate::newcomers::{Service, join};
use crate::resent::TransactOnce;

const SERVER: &str = "server-0";

fn key(path: &Path) -> PartyKey {
    read_key(path).unwrap().key()
}

/// Restarts a node with a standby.
fn name(local: &mut Local, node: &str, standby: PartyKey) {
    local.kill(node);
    local.restart(node, &["--standby", &standby.to_string()]);
}

/// Starts a standby for `node`, with the key in `standby.key`.
pub fn stand_by(dir: &Path, ports: &mut Ports, node: &str) -> Service {
    let server = key(&Layout::key_path(dir, node));
    Service::start(dir, ports, "standby", &format!("key = 'standby.key'\nserver = ['{server}']"))
}

fn level(standby: &Service, name: &str) -> f64 {
    let (_, metrics) = get(&format!("http://{}/metrics", standby.http)).unwrap();
    let start = format!("tollgate_{name} ");
    metrics.lines().find_map(|line| line.strip_prefix(&start)).unwrap().parse().unwrap()
}

#[test]
fn every_right_answer_of_a_lost_server_becomes_final_though_its_standby_is_killed_too() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    // A watcher would defend them too.
    let clocks = "--watchers 0 --challenge-window 30s --response-window 10s --allowance 10s";
    let (mut local, dir) = (Local::up(dir.path(), clocks), dir.path());
    join(dir, "standby.key");
    let mut standby = stand_by(dir, &mut ports, SERVER);
    standby.wait_until("not named by server");
    name(&mut local, SERVER, key(&dir.join("standby.key")));
    standby.wait_until("ready");
    assert!(level(&standby, "standby_speed").min(level(&standby, "standby_needed_speed")) >= 1.0);

    let hands = [(); 4].map(|()| Hand::join(&local));
    let ids = [(); 4].map(|()| local.buy(SERVER));
    let mut games = hands.into_iter().zip(&ids).map(|(hand, id)| hand.challenge(id));
    games.next().unwrap().play_out();
    assert_eq!(level(&standby, "replays_total"), 0.0, "the server was not late");

    // One game is under way when the server is lost, and the others start afterwards.
    let mut under_way = games.next().unwrap();
    let pending_move = under_way.wait_for_turn();
    local.wipe(SERVER);
    under_way.make_move(&pending_move);
    let games = Vec::from_iter(games.chain([under_way]));
    drop(standby);
    let standby = stand_by(dir, &mut ports, SERVER);
    std::thread::scope(|scope| {
        games.into_iter().for_each(|game| drop(scope.spawn(|| game.play_out())));
    });
    for id in &ids {
        assert_eq!(verdict(&local.settled(id)), ["final", "server", "step"]);
    }
    eventually("it shows", || (level(&standby, "standby_late_servers") == 1.0).then_some(()));
    standby.stop();
}

#[test]
fn a_watcher_saves_the_right_answer_of_a_lost_server_that_has_no_standby() {
    let dir = tempfile::tempdir().unwrap();
    let clocks = "--challenge-window 30s --response-window 10s --allowance 10s";
    let mut local = Local::up(dir.path(), clocks);
    let (challenger, id) = (Hand::join(&local), local.buy(SERVER));
    local.wipe(SERVER);
    challenger.challenge(&id).play_out();
    let answer = local.settled(&id);
    assert_eq!(verdict(&answer), ["final", "server", "step"]);
    let watcher = key(&Layout::key_path(dir.path(), "watcher-0")).to_string();
    let mut games = answer["games"].as_array().unwrap().iter();
    assert!(games.any(|it| it["party"] == watcher && it["winner"] == it["side"]), "{answer}");
    let counts = ["orphans", "volunteered", "defences_lost"]
        .map(|it| crate::monitoring::level(&local, "watcher-0", &format!("watcher_{it}_total")));
    assert_eq!(counts, [1.0, 1.0, 0.0]);
}

#[test]
fn a_standby_and_a_watcher_that_has_volunteered_report_half_an_allowance() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let clocks = "--challenge-window 1h --response-window 10m --allowance 2h";
    let (local, dir) = (Local::up(dir.path(), clocks), dir.path());
    join(dir, "standby.key");
    let mut standby = stand_by(dir, &mut ports, SERVER);
    standby.wait_until("not named by server");
    let gauges = ["allowance_seconds", "full_allowance_seconds"];
    assert_eq!(gauges.map(|it| level(&standby, it)), [3600.0; 2]);

    let watcher_shows = |seconds: f64| {
        let shown = gauges.map(|it| crate::monitoring::level(&local, "watcher-0", it));
        (shown == [seconds; 2]).then_some(())
    };
    eventually("it shows a whole allowance", || watcher_shows(7200.0));
    let answer = Hand::join(&local).challenge(&local.buy(SERVER)).wait_for_turn().answer;
    let Hand { party, runtime, .. } = Hand::join(&local);
    let watcher = party.client().party(read_key(&Layout::key_path(dir, "watcher-0")).unwrap());
    let volunteer = Transaction::Defend { answer, contest: AssertionNo(0) };
    runtime.block_on(watcher.transact_once(volunteer)).unwrap();
    eventually("it shows half an allowance", || watcher_shows(3600.0));
    let log = standby.stop();
    assert!(log.contains("the allowance is at most 1h"), "{log}");
}

#[test]
fn a_lying_standby_that_is_always_first_changes_nothing_while_its_server_is_up() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--challenge-window 10s");
    let Hand { party: liar, model, runtime } = Hand::join(&local);
    name(&mut local, SERVER, liar.key());
    let server = key(&Layout::key_path(dir.path(), SERVER));
    let bisection = Bisection::new(model.graph(), liar.client().genesis().settings.arity);
    let (challenger, id) = (Hand::join(&local), local.buy(SERVER));
    let mut game = challenger.challenge(&id);
    let mut pending_move = game.wait_for_turn();
    let volunteer = Transaction::StandBy { answer: pending_move.answer, contest: AssertionNo(0) };
    runtime.block_on(liar.transact_once(volunteer)).unwrap();
    let mut lies = 0;
    while pending_move.turn != Turn::Prove {
        local.kill(SERVER);
        game.make_move(&pending_move);
        for owed in runtime
            .block_on(liar.client().pending_moves(server, Scope::Only(vec![pending_move.answer])))
        {
            let cuts = bisection.cuts(bisection.segment(owed.interval, 0).unwrap());
            let dissection = Dissection::Stated(cuts.map(|_| Fingerprint([7; 16])).collect());
            let lie =
                Move { answer: owed.answer, reply_to: owed.assertion, segment: 0, dissection };
            let outcome = runtime.block_on(liar.transact_once(Transaction::Move(lie)));
            assert_eq!(outcome, Err(Refusal::OutOfTurn));
            lies += 1;
        }
        local.restart(SERVER, &["--standby", &liar.key().to_string()]);
        pending_move = game.wait_for_turn();
    }
    game.make_move(&pending_move);
    assert!(lies > 1);
    assert_eq!(verdict(&local.settled(&id)), ["final", "server", "step"]);
}

#[test]
fn an_honest_standby_leaves_a_lost_cheaters_wrong_answer_to_time_out() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let flags = "--cheaters 1 --watchers 0 --response-window 5s --allowance 1s";
    let (mut local, dir) = (Local::up(dir.path(), flags), dir.path());
    join(dir, "standby.key");
    name(&mut local, "cheater-0", key(&dir.join("standby.key")));
    let mut standby = stand_by(dir, &mut ports, "cheater-0");
    standby.wait_until("ready");
    let (challenger, id) = (Hand::join(&local), local.buy("cheater-0"));
    local.wipe("cheater-0");
    let _game = challenger.challenge(&id);
    let answer = local.settled(&id);
    assert_eq!(verdict(&answer), ["overturned", "challenger", "timeout"]);
    assert_eq!(
        (answer["games"][0]["rounds"].as_u64(), level(&standby, "replays_total")),
        (Some(0), 1.0)
    );
}

/// It steps in only after half an allowance, so its own games do not tell whether it is needed.
#[test]
fn a_standby_shows_and_warns_of_a_challenged_answer_that_it_has_not_stepped_in_on() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let flags = "--watchers 0 --challenge-window 1h --allowance 4h";
    let (mut local, dir) = (Local::up(dir.path(), flags), dir.path());
    join(dir, "standby.key");
    name(&mut local, SERVER, key(&dir.join("standby.key")));
    let (challenger, id) = (Hand::join(&local), local.buy(SERVER));
    local.kill(SERVER);
    let _game = challenger.challenge(&id);
    let mut standby = stand_by(dir, &mut ports, SERVER);
    standby.wait_until("ready");
    assert_eq!(level(&standby, "standby_pending_answers"), 1.0);
    assert!(standby.stop().contains("stopping with"));
}

#[test]
fn a_standby_refuses_to_start_for_two_servers() {
    let servers = [(); 2].map(|()| tollgate_wire::new_identity().key().to_string());
    let output = std::process::Command::new(env!("CARGO_BIN_EXE_tollgate"))
        .args("standby --cluster none --key none --model tiny --http 127.0.0.1:0".split(' '))
        .args(["--server", &servers[0], "--server", &servers[1]])
        .output()
        .unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains("run a standby for each server"), "{said}");
}

#[test]
fn of_two_standbys_that_share_a_key_the_second_stops_and_a_stranger_can_stop_neither() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let (mut local, dir) = (Local::up(dir.path(), "--servers 2 --watchers 0"), dir.path());
    join(dir, "standby.key");
    let shared = key(&dir.join("standby.key"));
    let Hand { party: stranger, runtime, .. } = Hand::join(&local);
    runtime.block_on(stranger.name_standby(Some(shared))).unwrap();
    let mut first = stand_by(dir, &mut ports, SERVER);
    first.wait_until("not named by server");
    // Or the two would write over each other.
    std::fs::remove_file(dir.join("standby.log")).unwrap();
    let mut second = stand_by(dir, &mut ports, "server-1");
    second.wait_until("not named by server");
    name(&mut local, SERVER, shared);
    first.wait_until("ready");
    eventually("it has pledged", || runtime.block_on(stranger.client().account(shared))?.standby);

    name(&mut local, "server-1", shared);
    assert!(second.failure().contains("give each standby a key of its own"));
    let refusal = stand_by(dir, &mut ports, "server-1").refusal();
    assert!(refusal.contains("give each standby a key of its own"), "{refusal}");
    drop(first);
    stand_by(dir, &mut ports, SERVER).wait_until("ready");

    // The key is free once its server has dropped it.
    local.kill(SERVER);
    local.restart(SERVER, &["--standby", &stranger.key().to_string()]);
    let server = key(&Layout::key_path(dir, SERVER));
    let is_free =
        || runtime.block_on(stranger.client().account(server))?.standby.filter(|&it| it != shared);
    eventually("it has been dropped", is_free);
    stand_by(dir, &mut ports, "server-1").wait_until("ready");
}
