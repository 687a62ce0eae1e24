//! A party that the judge shows to be wrong stakes nothing more, and says so. Its key does the wrong
//! thing from outside, which to the process looks just like a fault of its own.

use rustix::process::Signal;
use tollgate_devnet::Layout;
use tollgate_protocol::{AnswerRef, Economics, Refusal, Transaction};
use tollgate_wire::read_key;

use crate::by_hand::Hand;
use crate::games::verdict;
use crate::local::{Local, eventually, get, signal};
use crate::resent::TransactOnce;
use crate::restores::wait_for_bookmark;

fn hand_of(local: &Local, node: &str) -> Hand {
    let hand = Hand::join(local);
    let identity = read_key(&Layout::key_path(local.dir, node)).unwrap();
    let party = hand.runtime.block_on(async { hand.party.client().party(identity) });
    Hand { party, ..hand }
}

fn wait_until_it_says(local: &Local, node: &str, words: &str) {
    let url = format!("{}/readyz", local.node(node).http);
    eventually(words, || get(&url).filter(|(status, why)| *status == 503 && why.contains(words)));
}

#[test]
fn a_server_whose_answer_falls_on_a_step_stops_selling_and_goes_on_defending() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--challenge-window 1h");
    let (challenger, right) = (Hand::join(&local), local.buy("server-0"));
    hand_of(&local, "server-0").cheat(&local);
    wait_until_it_says(&local, "server-0", "overturned on a step");

    let Hand { party, runtime, .. } = hand_of(&local, "server-0");
    let offer = || runtime.block_on(party.client().account(party.key())).unwrap().offer;
    eventually("its offer is withdrawn", || offer().is_none().then_some(()));
    challenger.challenge(&right).play_out();
    assert_eq!(verdict(&local.json(&format!("answer {right}"))), ["pending", "server", "step"]);
}

#[test]
fn a_watcher_that_loses_a_game_on_a_step_challenges_nothing_more() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--challenge-window 1h");
    let Hand { party, runtime, .. } = Hand::join(&local);
    let view = |id| runtime.block_on(party.client().answer(AnswerRef::Id(id))).unwrap();
    hand_of(&local, "watcher-0").challenge(&local.buy("server-0")).play_along();
    wait_until_it_says(&local, "watcher-0", "lost a game on a step");

    let lie = Hand::join(&local).cheat(&local).id;
    let url = format!("{}/metrics", local.node("watcher-0").http);
    eventually("it has found the lie", || {
        get(&url).filter(|(_, metrics)| metrics.contains("tollgate_watcher_unchallenged_total 1"))
    });
    assert!(view(lie).games.items.is_empty());
}

#[test]
fn a_watcher_that_loses_on_a_step_drops_the_lies_that_were_waiting_for_stake() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--challenge-window 1h");
    let (watcher, cheater) = (hand_of(&local, "watcher-0"), Hand::join(&local));
    let Hand { party: operator, runtime, .. } = hand_of(&local, "operator");
    let (client, right) = (operator.client(), local.buy("server-0"));
    let terms = runtime.block_on(client.overview()).terms;
    let funds = runtime.block_on(client.account(watcher.party.key())).unwrap().funds;
    let too_much = funds.stake + funds.locked + funds.balance + terms.min_stake;
    let demand = |version, min_stake| {
        let terms = Box::new(Economics { min_stake, ..terms });
        let outcome = runtime.block_on(operator.transact(Transaction::Amend { version, terms }));
        assert!(matches!(outcome, Ok(_) | Err(Refusal::Repeated)), "{outcome:?}");
    };
    let wait_a_window = || {
        let later = client.now().after(client.genesis().settings.response_window_ms);
        runtime.block_on(client.clock().wait_for(|now| *now > later)).unwrap();
    };
    demand(1, too_much);
    let lie = cheater.cheat(&local).id;
    let url = format!("{}/metrics", local.node("watcher-0").http);
    eventually("its challenge is refused", || {
        get(&url).filter(|(_, metrics)| !metrics.contains("tollgate_watcher_refusals_total 0"))
    });

    // It sleeps while its key has the stake to lose a game.
    signal(local.node("watcher-0").pid, Signal::STOP);
    wait_a_window();
    demand(2, terms.min_stake);
    watcher.challenge(&right).play_along();
    demand(3, too_much);
    signal(local.node("watcher-0").pid, Signal::CONT);
    wait_until_it_says(&local, "watcher-0", "lost a game on a step");
    wait_a_window();
    demand(4, terms.min_stake);
    (0..2).for_each(|_| wait_a_window());
    let view = runtime.block_on(client.answer(AnswerRef::Id(lie))).unwrap();
    assert!(view.games.items.is_empty(), "it has staked again");
}

#[test]
fn a_server_whose_key_has_retired_elsewhere_says_that_it_is_not_ready() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--challenge-window 1h");
    let Hand { party, runtime, .. } = hand_of(&local, "server-0");
    runtime.block_on(party.confine(None)).unwrap();
    wait_until_it_says(&local, "server-0", "withdrawn its offer");
}

/// As when the last process exited for its weights, and left games that cannot be won.
#[test]
fn a_watcher_that_loses_a_game_from_before_its_start_goes_on_challenging() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--challenge-window 1h");
    let (Hand { party, runtime, .. }, right) =
        (hand_of(&local, "watcher-0"), local.buy("server-0"));
    let view = |id| runtime.block_on(party.client().answer(AnswerRef::Id(id))).unwrap();
    local.kill("watcher-0");
    local.kill("server-0");
    runtime
        .block_on(
            party
                .transact_once(Transaction::challenge(view(right.parse().unwrap()).receipt.answer)),
        )
        .unwrap();
    local.restart("watcher-0", &[]);
    local.restart("server-0", &[]);
    eventually("it has heard of the loss", || {
        let log = std::fs::read_to_string(local.dir.join("logs/watcher-0.log")).unwrap();
        log.contains("lost a game by").then_some(())
    });
    let url = format!("{}/readyz", local.node("watcher-0").http);
    let (_, said) = eventually("it answers", || get(&url));
    assert!(!said.contains("not challenging"), "{said}");

    let lie = Hand::join(&local).cheat(&local).id;
    eventually("it has challenged the lie", || view(lie).games.items.first().copied());
}

#[test]
fn a_watcher_that_loses_a_game_on_a_true_lie_that_its_last_process_spoiled_goes_on_challenging() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--challenge-window 1h --response-window 5m");
    local.kill("watcher-0");
    let mut cheat = Hand::join(&local).cheat(&local);
    let mut spoiled = hand_of(&local, "watcher-0").challenge(&cheat.id.to_string());
    cheat.make_move(&cheat.wait_for_turn());
    spoiled.make_move(&spoiled.wait_for_turn());
    local.restart("watcher-0", &[]);
    let url = format!("{}/metrics", local.node("watcher-0").http);
    eventually("it has come to the lie", || {
        get(&url).filter(|(_, metrics)| metrics.contains("tollgate_watcher_checked_total 1"))
    });
    cheat.play_out();
    eventually("it has heard of the loss", || {
        let log = std::fs::read_to_string(local.dir.join("logs/watcher-0.log")).unwrap();
        log.contains("lost a game by").then_some(())
    });
    let (_, said) = get(&format!("{}/readyz", local.node("watcher-0").http)).unwrap();
    assert!(!said.contains("not challenging"), "{said}");

    let Hand { party, runtime, .. } = Hand::join(&local);
    let lie = AnswerRef::Id(Hand::join(&local).cheat(&local).id);
    let view = || runtime.block_on(party.client().answer(lie)).unwrap();
    eventually("it has challenged the next lie", || view().games.items.first().copied());
}

/// The numbers of the finds in the watcher's bookmark, once its first line is `frontier`.
fn finds_at(local: &Local, frontier: &str) -> Vec<u64> {
    let bookmark = wait_for_bookmark(local, frontier);
    let finds = bookmark.lines().nth(2).unwrap().split(';').skip(1);
    finds.map(|find| find.split(' ').next().unwrap().parse().unwrap()).collect()
}

/// The finds are of right answers, as from a life that computed wrongly and never learned of it. So a
/// challenge shows that no replay came first.
#[test]
fn a_restarted_watcher_challenges_the_very_claims_of_its_finds_at_once_and_is_not_blamed_for_them()
{
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--challenge-window 1h");
    local.kill("watcher-0");
    let Hand { party, runtime, model } = hand_of(&local, "watcher-0");
    let client = party.client();
    let view = |id| runtime.block_on(client.answer(AnswerRef::Id(id))).unwrap();
    let answers = [(); 2].map(|()| view(local.buy("server-0").parse().unwrap()).receipt.answer);
    let transcripts = runtime.block_on(client.transcripts_of(answers.into()));
    let [other, same] = &transcripts[..] else { panic!("{transcripts:?}") };
    let finds = [(other, model.root()), (same, same.root)];
    let finds = finds.map(|(it, root)| format!(";{} {} {root}", it.answer.0, it.id)).concat();
    let (cluster, epoch) = (client.cluster(), client.epoch().unwrap());
    let lines = format!("0\n\n{finds}");
    let covered = format!("{cluster} {epoch} {} {} 1 {lines}", model.root(), party.key());
    let file = local.node("watcher-0").data.join(format!("checked-{cluster:.16}"));
    std::fs::write(&file, format!("{lines}\n{}\n", blake3::hash(covered.as_bytes()))).unwrap();

    local.restart("watcher-0", &[]);
    eventually("it has lost that game, or has passed both answers with none", || {
        let log = std::fs::read_to_string(local.dir.join("logs/watcher-0.log")).unwrap();
        let has_passed = std::fs::read_to_string(&file).unwrap().lines().nth(1) == Some("2");
        (log.contains("lost a game by") || has_passed).then_some(())
    });
    assert_eq!([other, same].map(|it| view(it.id).games.items.len()), [0, 1]);
    let lie = Hand::join(&local).cheat(&local).id;
    eventually("it has challenged the next lie", || view(lie).games.items.first().copied());
}

#[test]
fn a_watcher_that_has_lost_a_game_on_a_step_leaves_no_finds_to_its_next_life() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--challenge-window 1h --allowance 30m");
    Hand::join(&local).cheat(&local).wait_for_turn();
    eventually("it has saved its find", || (finds_at(&local, "1 0") == [0]).then_some(()));
    hand_of(&local, "watcher-0").challenge(&local.buy("server-0")).play_along();
    wait_until_it_says(&local, "watcher-0", "lost a game on a step");
    Hand::join(&local).cheat(&local);
    assert_eq!(finds_at(&local, "3 0 2"), [0; 0]);
}
