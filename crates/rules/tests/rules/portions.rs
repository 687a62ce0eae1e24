//! How much one page of a query holds, and how much one tick does.

use tollgate_protocol::{AnswerNo, AssertionNo, Query, Reply, Scope, Status, Task};
use tollgate_vm::tokens_root;

use crate::counting::Inspector;
use crate::harness::*;
use crate::toy::{OUTPUT, Run, TOY, task};

const PAGE_UNITS: u64 = 2048;
const CROWD: u32 = 700;

/// More than any page holds.
fn again_and_again(answer: AnswerNo) -> Scope {
    Scope::Only(vec![answer; 3000])
}

/// An answer on which each of a crowd has a game of its own.
fn crowded(crowd: u32) -> (Harness, AnswerNo) {
    let mut room = Harness::with(SETTINGS, RIVAL.0 + crowd);
    let answer = room.sell(&Run::honest());
    room.challenge(WATCHER, answer);
    room.stop_following();
    (RIVAL.0..RIVAL.0 + crowd).for_each(|party| room.challenge(Party(party), answer));
    (room, answer)
}

#[test]
fn a_transcript_takes_four_units_of_a_page_and_one_for_every_32_tokens() {
    let mut room = Harness::new();
    let prompt = [1; 62];
    let order = room.order(Task { prompt_len: 62, prompt_root: tokens_root(&prompt), ..task() });
    room.must(
        SERVER,
        admitted(filing(&TOY.manifest, order, &prompt, &OUTPUT, &Run::honest())).unwrap(),
    );
    let page = room.rules.kept_claims(&again_and_again(AnswerNo(0)));
    assert_eq!(page.next, Some(PAGE_UNITS.div_ceil(4 + 2)));
}

#[test]
fn an_answer_takes_a_unit_of_a_page_of_pending_moves_a_pending_move_another_and_a_dissection_four()
{
    let mut room = Harness::new();
    let answer = room.sell(&Run::honest());
    let read = |room: &Harness, party: Party| {
        ask!(room, PendingMoves { party: party.key(), scope: again_and_again(answer) })
            .next
            .unwrap()
    };
    room.challenge(WATCHER, answer);
    assert_eq!([read(&room, RIVAL), read(&room, SERVER)], [PAGE_UNITS, PAGE_UNITS.div_ceil(6)]);
    room.make_move(SERVER, answer, &Run::honest());
    assert_eq!(read(&room, WATCHER), PAGE_UNITS.div_ceil(6));
}

#[test]
fn a_tick_pays_for_32_answers_and_prunes_32() {
    let mut room = Harness::new();
    (0..100).for_each(|_| _ = room.sell(&Run::honest()));
    room.wait(SETTINGS.challenge_window_ms - 1);
    room.rules.tick(1);
    assert_eq!(room.overview().counts.paid, 32);
    room.wait(SETTINGS.retention_ms - 1);
    room.rules.tick(1);
    assert_eq!(room.rules.kept_claims(&Scope::From(AnswerNo(0))).items.len(), 100 - 32);
}

#[test]
fn a_tick_ends_51_overdue_games_and_fewer_once_their_dispute_has_256_pages() {
    for (crowd, ended) in [(CROWD, 51), (256 * 128, 22)] {
        let (mut room, answer) = crowded(crowd);
        room.make_move(SERVER, answer, &Run::honest());
        room.wait(0);
        room.wait_until(room.deadline(WATCHER, answer));
        let open_games = room.overview().counts.open_games;
        room.rules.tick(1);
        assert_eq!(open_games - room.overview().counts.open_games, ended);
    }
}

#[test]
fn nobody_has_a_pending_move_on_an_answer_that_has_fallen_while_its_games_are_still_being_undone() {
    let (mut room, answer) = crowded(CROWD);
    room.wait_until(room.deadline(SERVER, answer));
    room.rules.tick(1);
    assert!(room.rules.has_deferred() && room.status(answer) != Status::Pending);
    for party in [SERVER, Party(CROWD)] {
        assert_eq!(room.pending_moves(party, answer), []);
    }
}

#[test]
fn a_game_that_moves_before_it_is_told_to_gets_its_deadline_wherever_it_has_got_to() {
    let (mut room, answer) = crowded(CROWD);
    let honest = Run::honest();
    assert!(room.make_move(SERVER, answer, &honest));
    room.rules.tick(0);
    assert_eq!(room.pending_moves(WATCHER, answer)[0].deadline, None);
    let newest = Party(RIVAL.0 + CROWD - 1);
    room.must(WATCHER, room.next_move(newest, answer, &honest).unwrap());
    room.rules.tick(0);
    assert!(room.make_move(SERVER, answer, &honest));
    room.wait(0);
    assert_eq!(room.pending_moves(WATCHER, answer)[0].assertion, AssertionNo(4));
    assert_eq!(room.account(WATCHER).owed_moves, 1);
}

#[test]
fn each_deferred_work_that_a_transaction_does_is_a_check_of_its_own() {
    let mut room = Harness::new();
    let answer = room.sell(&Run::honest());
    room.challenge(WATCHER, answer);
    room.stop_following();
    room.challenge(RIVAL, answer);
    let dissection = room.next_move(SERVER, answer, &Run::honest()).unwrap();
    let mut inspector = Inspector::start();
    room.rules.transact_observed(SERVER.key(), &dissection, &mut inspector).unwrap();
    assert_eq!(inspector.costs_ns.len(), 1 + 2);
}
