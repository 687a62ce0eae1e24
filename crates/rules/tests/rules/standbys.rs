//! A standby's dissection counts only in place of a forfeit.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use proptest::prelude::*;
use tollgate_protocol::{
    AnswerNo, By, Effect, Event, GameParams, LogTime, Manifest, Refusal, Root, Status, Transaction,
    Turn,
};
use tollgate_rules::{MemoryStore, Store, Table};

use crate::auditing::LONG_TICKS;
use crate::counting::{Counting, Inspector};
use crate::deadlines::{FLOOR, SERVER_MS, SLOW};
use crate::harness::*;
use crate::toy::{Run, TOY};

const STANDBY: Party = Party(5);
const SUCCESSOR: Party = Party(6);

fn name(version: u64, standby: Option<Party>) -> Transaction {
    Transaction::NameStandby { version, standby: standby.map(Party::key) }
}

/// An answer whose server has a standby, just challenged by [`RIVAL`].
fn challenged(run: &Run) -> (Harness, AnswerNo) {
    let mut room = Harness::with(SETTINGS, 7);
    room.must(SERVER, name(1, Some(STANDBY)));
    let answer = room.sell(run);
    room.challenge(RIVAL, answer);
    (room, answer)
}

/// The dissection that the server owes, with roots that belong to no run.
fn lie<S: Store>(room: &Harness<S>, answer: AnswerNo) -> Transaction {
    let interval = room.pending_moves(SERVER, answer)[0].interval;
    let roots = room.bisection().cuts(interval).map(|_| Root::from([7; 32])).collect();
    Transaction::Dissect { answer, interval, roots }
}

fn truth<S: Store>(room: &Harness<S>, answer: AnswerNo) -> Transaction {
    room.next_move(SERVER, answer, &Run::honest()).unwrap()
}

fn miss_deadline(room: &mut Harness, answer: AnswerNo) {
    room.wait_until(room.deadline(SERVER, answer).after(1));
}

fn roots_in_force(room: &Harness, answer: AnswerNo) -> Option<Arc<[Root]>> {
    match room.pending_moves(RIVAL, answer).remove(0).turn {
        Turn::Pick(roots) => Some(roots),
        _ => None,
    }
}

fn roots_of(transaction: &Transaction) -> Option<Arc<[Root]>> {
    let Transaction::Dissect { roots, .. } = transaction else { return None };
    Some(roots.clone())
}

fn last_standby_at(room: &mut Harness) -> LogTime {
    let at = |event| match event {
        Event::Demanded { standby_at, .. } => Some(standby_at),
        _ => None,
    };
    room.rules.events().into_iter().filter_map(at).next_back().unwrap()
}

fn assert_all_is_cleared_away<S: Store + Clone>(room: &mut Harness<S>) {
    room.wait(SETTINGS.challenge_window_ms);
    room.assert_at_rest();
    room.rows().scan(Table::Dissections, |_| panic!("a dissection is left"));
}

#[test]
fn a_lost_servers_answer_waits_out_one_deadline_and_then_its_standby_plays_at_once() {
    let (honest, liar) = (Run::honest(), Run::lying(9, 20));
    let (mut room, answer) = challenged(&honest);
    assert_eq!(last_standby_at(&mut room), LogTime(SETTINGS.allowance_ms / 2));
    let first = truth(&room, answer);
    assert_eq!(room.must(STANDBY, first.clone()), Effect::Lodged);
    assert_eq!(room.refusal(STANDBY, &first), Refusal::Repeated);
    room.restart();
    room.wait_until(room.deadline(SERVER, answer));
    assert_eq!((roots_in_force(&room, answer), room.rules.events()), (None, vec![]));
    room.wait(1);
    assert_eq!(roots_in_force(&room, answer), roots_of(&first));
    assert_eq!(room.account(SERVER).allowance_ms, 0);

    // However far the allowance has grown back.
    room.wait(SETTINGS.response_window_ms);
    while room.make_move(RIVAL, answer, &liar) {
        if let Some(transaction) = room.next_move(SERVER, answer, &honest) {
            assert_eq!(last_standby_at(&mut room), room.rules.now());
            assert_eq!(room.must(STANDBY, transaction), Effect::Accepted);
        }
    }
    assert_all_is_cleared_away(&mut room);
    assert_eq!((room.status(answer), room.gain(STANDBY)), (Status::Final, 0));
}

#[test]
fn a_lying_standby_changes_nothing_while_its_server_meets_its_deadlines() {
    let (honest, liar) = (Run::honest(), Run::lying(9, 20));
    let [with_lies, without] = [true, false].map(|lies| {
        let (mut room, answer) = challenged(&honest);
        while let Some(transaction) = room.next_move(SERVER, answer, &honest) {
            if lies {
                assert_eq!(room.must(STANDBY, lie(&room, answer)), Effect::Lodged);
                room.restart();
            }
            room.rules.events();
            room.wait_until(room.deadline(SERVER, answer));
            room.must(SERVER, transaction);
            room.make_move(RIVAL, answer, &liar);
        }
        assert!(room.make_move(RIVAL, answer, &liar));
        assert_all_is_cleared_away(&mut room);
        (room.rules.events(), room.answer(answer), room.account(SERVER))
    });
    assert_eq!(with_lies, without);
    assert_eq!(with_lies.1.status, Status::Final);
}

#[test]
fn a_takeover_of_one_answer_gives_a_standby_no_say_on_another() {
    let (mut room, lost) = challenged(&Run::honest());
    let other = room.sell(&Run::honest());
    room.must(STANDBY, lie(&room, lost));
    miss_deadline(&mut room, lost);
    room.challenge(RIVAL, other);
    assert_eq!(room.must(STANDBY, lie(&room, other)), Effect::Lodged);
}

#[test]
fn a_server_that_comes_back_may_play_on_in_an_answer_that_was_taken_over() {
    let (honest, liar) = (Run::honest(), Run::lying(9, 20));
    let (mut room, answer) = challenged(&honest);
    let first = truth(&room, answer);
    room.must(STANDBY, first.clone());
    miss_deadline(&mut room, answer);
    assert_eq!(room.refusal(SERVER, &first), Refusal::Repeated);
    room.play_out(answer, &[(SERVER, &honest), (RIVAL, &liar)]);
    assert_all_is_cleared_away(&mut room);
    assert_eq!(room.status(answer), Status::Final);
}

/// But for the standby's allowance.
#[test]
fn a_cheater_stalls_no_longer_through_a_standby_than_by_itself() {
    let (honest, wrong) = (Run::honest(), Run::lying(9, 20));
    let [alone, through_standby] = [SERVER, STANDBY].map(|mover| {
        let (mut room, answer) = challenged(&wrong);
        while let Some(transaction) = room.next_move(SERVER, answer, &wrong) {
            room.wait_until(room.deadline(SERVER, answer));
            if room.must(mover, transaction) == Effect::Lodged {
                room.wait(1);
            }
            room.make_move(RIVAL, answer, &honest);
        }
        room.make_move(RIVAL, answer, &honest);
        assert_eq!(room.status(answer), Status::Overturned(By::Step));
        room.rules.now()
    });
    // And the one tick at which the first deadline is found to have passed.
    assert_eq!(through_standby, alone.after(SETTINGS.allowance_ms / 2 + 1));
}

/// What the next move on `answer` is given beyond a response window.
fn time_in_hand_ms(room: &Harness, answer: AnswerNo) -> u64 {
    room.deadline(SERVER, answer).since(room.rules.now()) - SETTINGS.response_window_ms
}

#[test]
fn a_standby_may_be_away_for_half_an_allowance_in_any_round_from_the_takeover_on() {
    let (honest, liar) = (Run::honest(), Run::lying(9, 20));
    for away_in_round in 0..3 {
        let (mut room, answer) = challenged(&honest);
        room.must(STANDBY, truth(&room, answer));
        miss_deadline(&mut room, answer);
        let mut round = 0;
        while room.make_move(RIVAL, answer, &liar) {
            let Some(transaction) = room.next_move(SERVER, answer, &honest) else { continue };
            if round == away_in_round {
                room.restart();
                room.wait(SETTINGS.allowance_ms / 2 + SETTINGS.response_window_ms);
            }
            assert_eq!(room.must(STANDBY, transaction), Effect::Accepted);
            round += 1;
        }
        assert!(round > away_in_round);
        assert_all_is_cleared_away(&mut room);
        assert_eq!(room.status(answer), Status::Final);
    }
}

/// Two challengers have each demanded a dissection, a second apart, and the standby has lodged both.
/// The first has counted. Gives the second, and its deadline.
fn taken_over_with_a_move_still_lodged() -> (Harness, AnswerNo, Transaction, LogTime) {
    let (mut room, answer) = challenged(&Run::honest());
    room.challenge(WATCHER, answer);
    room.must(SERVER, truth(&room, answer));
    room.must(RIVAL, Transaction::Pick { answer, round: 0, segment: 0 });
    room.wait(1000);
    room.must(WATCHER, Transaction::Pick { answer, round: 0, segment: 1 });
    let [(_, first), (second, deadline)] = [0, 1].map(|index| {
        let pending_move = room.pending_moves(SERVER, answer).remove(index);
        let roots = Run::honest().roots(room.bisection(), pending_move.interval);
        let transaction = Transaction::Dissect { answer, interval: pending_move.interval, roots };
        assert_eq!(room.must(STANDBY, transaction.clone()), Effect::Lodged);
        (transaction, pending_move.deadline.unwrap())
    });
    room.wait_until(first.after(1));
    room.restart();
    (room, answer, second, deadline)
}

#[test]
fn a_move_from_before_a_takeover_takes_nothing_from_the_standbys_allowance() {
    for is_server_back in [false, true] {
        let (mut room, answer, second, deadline) = taken_over_with_a_move_still_lodged();
        room.wait_until(deadline);
        if is_server_back {
            room.must(SERVER, second);
        }
        room.wait(1);
        room.must(WATCHER, Transaction::Pick { answer, round: 1, segment: 0 });
        assert!(time_in_hand_ms(&room, answer) >= SETTINGS.allowance_ms / 2);
    }
}

#[test]
fn an_answer_is_given_the_standbys_allowance_only_once() {
    let (mut room, answer) = challenged(&Run::honest());
    room.challenge(WATCHER, answer);
    room.must(SERVER, truth(&room, answer));
    room.must(RIVAL, Transaction::Pick { answer, round: 0, segment: 0 });
    room.must(STANDBY, truth(&room, answer));
    let first = room.deadline(SERVER, answer);
    room.wait_until(first);
    room.must(WATCHER, Transaction::Pick { answer, round: 0, segment: 1 });
    let late = room.pending_moves(SERVER, answer).remove(1);
    let roots = Run::honest().roots(room.bisection(), late.interval);
    room.must(STANDBY, Transaction::Dissect { answer, interval: late.interval, roots });
    room.wait(1);

    // The standby's allowance is spent in one game, before the lodged move counts in the other.
    room.must(RIVAL, Transaction::Pick { answer, round: 1, segment: 0 });
    let next = room.pending_moves(SERVER, answer).remove(1);
    assert!(next.deadline < late.deadline);
    room.wait_until(next.deadline.unwrap());
    let roots = Run::honest().roots(room.bisection(), next.interval);
    room.must(STANDBY, Transaction::Dissect { answer, interval: next.interval, roots });
    room.must(RIVAL, Transaction::Pick { answer, round: 2, segment: 0 });
    let last = room.pending_moves(SERVER, answer).remove(1);
    let roots = Run::honest().roots(room.bisection(), last.interval);
    room.wait_until(last.deadline.unwrap().min(late.deadline.unwrap()));
    room.must(STANDBY, Transaction::Dissect { answer, interval: last.interval, roots });
    room.wait_until(late.deadline.unwrap().after(1));
    room.must(WATCHER, Transaction::Pick { answer, round: 1, segment: 0 });
    assert!(time_in_hand_ms(&room, answer) < 1000);
}

#[test]
fn a_standby_keeps_its_allowance_in_hand_when_its_server_has_spent_part_of_its_own() {
    let (mut room, answer) = challenged(&Run::honest());
    room.wait(SETTINGS.response_window_ms + SETTINGS.allowance_ms / 3);
    room.must(SERVER, truth(&room, answer));
    room.make_move(RIVAL, answer, &Run::lying(9, 20));
    let in_hand_ms = room.deadline(SERVER, answer).since(last_standby_at(&mut room));
    assert!(in_hand_ms >= SETTINGS.response_window_ms + SETTINGS.allowance_ms / 2, "{in_hand_ms}");
}

#[test]
fn a_standby_may_be_away_for_half_an_allowance_after_its_server_has_spent_most_of_its_own() {
    let (mut room, answer) = challenged(&Run::honest());
    room.wait(SETTINGS.response_window_ms + SETTINGS.allowance_ms * 9 / 10);
    room.must(SERVER, truth(&room, answer));
    room.make_move(RIVAL, answer, &Run::lying(9, 20));
    let second = truth(&room, answer);
    room.wait(SETTINGS.allowance_ms / 2);
    assert_eq!(
        room.transact(STANDBY, &second),
        Ok(Effect::Accepted),
        "the server has spent its standby's time"
    );
    room.play_out(answer, &[(SERVER, &Run::honest()), (RIVAL, &Run::lying(9, 20))]);
    assert_all_is_cleared_away(&mut room);
    assert_eq!(room.status(answer), Status::Final);
}

/// The server has made its first move with a tenth of its allowance left, and owes its second.
fn nearly_spent(run: &Run, rival: &Run) -> (Harness, AnswerNo) {
    let (mut room, answer) = challenged(run);
    room.wait(SETTINGS.response_window_ms + SETTINGS.allowance_ms * 9 / 10);
    room.make_move(SERVER, answer, run);
    room.make_move(RIVAL, answer, rival);
    (room, answer)
}

fn grace_ms(room: &Harness) -> u64 {
    SETTINGS.allowance_ms / 2 - room.account(SERVER).allowance_ms
}

#[test]
fn a_standby_may_split_its_absence_between_the_move_that_its_server_missed_and_the_next() {
    let (honest, liar, half_ms) = (Run::honest(), Run::lying(9, 20), SETTINGS.allowance_ms / 2);
    for first_ms in (0..=5).map(|fifths| half_ms * fifths / 5) {
        let (mut room, answer) = nearly_spent(&honest, &liar);
        for away_ms in [first_ms, half_ms - first_ms] {
            let transaction = truth(&room, answer);
            room.wait(SETTINGS.response_window_ms + away_ms);
            room.restart();
            if room.must(STANDBY, transaction) == Effect::Lodged {
                miss_deadline(&mut room, answer);
            }
            room.make_move(RIVAL, answer, &liar);
        }
        assert_eq!(room.status(answer), Status::Pending);
    }
}

#[test]
fn an_answer_falls_at_the_servers_deadline_if_it_has_no_standby_and_otherwise_at_the_end_of_the_grace()
 {
    for has_standby in [false, true] {
        let (mut room, answer) = nearly_spent(&Run::honest(), &Run::lying(9, 20));
        room.must(SERVER, name(2, has_standby.then_some(STANDBY)));
        assert_eq!(room.pending_moves(SERVER, answer)[0].grace_ms, grace_ms(&room));
        let grace_ms = if has_standby { grace_ms(&room) } else { 0 };
        room.wait_until(room.deadline(SERVER, answer).after(grace_ms));
        assert_eq!(room.status(answer), Status::Pending);
        room.wait(1);
        assert_eq!(room.status(answer), Status::Overturned(By::Timeout));
        assert_all_is_cleared_away(&mut room);
    }
}

#[test]
fn a_cheater_that_uses_the_grace_stalls_no_longer_than_the_standbys_allowance() {
    let (honest, wrong) = (Run::honest(), Run::lying(9, 20));
    let fall = |late_ms: Option<u64>| {
        let (mut room, answer) = nearly_spent(&wrong, &honest);
        let mut extra_ms = late_ms.unwrap_or(0);
        while let Some(transaction) = room.next_move(SERVER, answer, &wrong) {
            room.wait_until(room.deadline(SERVER, answer).after(std::mem::take(&mut extra_ms)));
            room.must(if late_ms.is_some() { STANDBY } else { SERVER }, transaction);
            room.make_move(RIVAL, answer, &honest);
        }
        room.make_move(RIVAL, answer, &honest);
        assert_eq!(room.status(answer), Status::Overturned(By::Step));
        room.rules.now()
    };
    let most_ms = grace_ms(&nearly_spent(&wrong, &honest).0);
    for late_ms in [1, most_ms / 2, most_ms] {
        let gained_ms = fall(Some(late_ms)).since(fall(None));
        assert!((late_ms..=SETTINGS.allowance_ms / 2 + 1).contains(&gained_ms), "{gained_ms}");
    }
}

/// Each of two games has a move that the server has left too little time for.
#[test]
fn every_move_from_before_a_takeover_keeps_its_grace() {
    let (mut room, answer) = challenged(&Run::honest());
    room.challenge(WATCHER, answer);
    room.wait_until(room.deadline(SERVER, answer));
    room.must(SERVER, truth(&room, answer));
    room.must(RIVAL, Transaction::Pick { answer, round: 0, segment: 0 });
    room.wait(1000);
    room.must(WATCHER, Transaction::Pick { answer, round: 0, segment: 1 });
    let owed = room.pending_moves(SERVER, answer);
    room.wait(SETTINGS.allowance_ms / 2);
    assert_eq!(owed.len(), 2);
    for interval in owed.into_iter().map(|pending_move| pending_move.interval) {
        let roots = Run::honest().roots(room.bisection(), interval);
        assert_eq!(
            room.must(STANDBY, Transaction::Dissect { answer, interval, roots }),
            Effect::Accepted
        );
    }
}

/// A tick ends only so many games, so a move may come after its deadline and before its grace is added.
#[test]
fn a_grace_holds_while_the_ticks_are_behind_and_is_no_longer_for_that() {
    for (past_the_end_ms, outcome) in [(0, Ok(Effect::Accepted)), (1, Err(Refusal::Late))] {
        let (mut room, liar) = (Harness::with(LONG_TICKS, 300), Run::lying(9, 20));
        room.must(SERVER, name(1, Some(STANDBY)));
        let answer = room.sell(&Run::honest());
        room.challenge(RIVAL, answer);
        room.stop_following();
        (7..300).for_each(|party| room.challenge(Party(party), answer));
        room.wait_until(room.deadline(SERVER, answer));
        room.must(SERVER, truth(&room, answer));
        room.wait(0);
        room.wait_until(room.deadline(RIVAL, answer));
        room.make_move(RIVAL, answer, &liar);

        let owed = room.pending_moves(SERVER, answer);
        let end = room.deadline(SERVER, answer).after(owed[0].grace_ms);
        room.rules.tick(end.since(room.rules.now()) + past_the_end_ms);
        assert!(owed[0].grace_ms > 0 && room.pending_moves(SERVER, answer) == owed);
        assert_eq!(room.transact(STANDBY, &truth(&room, answer)), outcome);
        room.wait(0);
        room.play_out(answer, &[(SERVER, &Run::honest()), (RIVAL, &liar)]);
        assert_all_is_cleared_away(&mut room);
        assert_eq!(room.status(answer) == Status::Final, outcome.is_ok());
    }
}

/// The honest challenger's first demand is shared with an accomplice, whose games then run ahead.
#[test]
fn an_accomplices_takeover_gives_a_cheater_no_more_than_the_standbys_allowance() {
    let (honest, wrong) = (Run::honest(), Run::lying(9, 20));
    let [alone, through_standby] = [SERVER, STANDBY].map(|mover| {
        let (mut room, answer) = challenged(&wrong);
        room.challenge(WATCHER, answer);
        room.make_move(SERVER, answer, &wrong);
        let last = room.bisection().segments(room.pending_moves(RIVAL, answer)[0].interval) - 1;
        let Some(Transaction::Pick { segment, .. }) = room.next_move(RIVAL, answer, &honest) else {
            panic!("it owes a pick");
        };
        let segment = if segment == 0 { last } else { 0 };
        room.must(WATCHER, Transaction::Pick { answer, round: 0, segment });
        room.wait(SETTINGS.response_window_ms);
        room.make_move(RIVAL, answer, &honest);
        while let Some(pending_move) =
            room.pending_moves(SERVER, answer).into_iter().min_by_key(|it| it.deadline)
        {
            room.wait_until(pending_move.deadline.unwrap());
            let roots = wrong.roots(room.bisection(), pending_move.interval);
            if room.must(
                mover,
                Transaction::Dissect { answer, interval: pending_move.interval, roots },
            ) == Effect::Lodged
            {
                room.wait(1);
            }
            while room.make_move(RIVAL, answer, &honest) {}
        }
        assert_eq!(room.status(answer), Status::Overturned(By::Step));
        room.rules.now()
    });
    assert!(through_standby > alone);
    // An allowance grows back by a hundredth of the time that passes.
    let most_ms = SETTINGS.allowance_ms / 2 + SETTINGS.allowance_ms / 100 + 1;
    assert!(through_standby.since(alone) <= most_ms, "{alone:?} {through_standby:?}");
}

/// A lost server, and a standby with exactly its speed that starts each move when it is told to.
struct Relief {
    room: Harness,
    /// By the end of the grace, each with the time from which it is the standby's.
    owed: BTreeMap<(LogTime, AnswerNo), LogTime>,
    /// It begins no move in this time.
    away: Range<LogTime>,
}

impl Relief {
    const SETTINGS: GameParams =
        GameParams { allowance_ms: 60_000, challenge_window_ms: 1_000_000, ..SLOW };

    fn new() -> Self {
        let manifest = Manifest { floor: FLOOR, context: 10, ..TOY.manifest.clone() };
        let mut room = Harness::for_model(&manifest, MemoryStore::default(), Self::SETTINGS, 7);
        room.must(SERVER, name(1, Some(STANDBY)));
        Self { room, owed: BTreeMap::new(), away: LogTime(0)..LogTime(0) }
    }

    fn besiege(&mut self, count: usize) -> Vec<AnswerNo> {
        let answers = Vec::from_iter((0..count).map(|_| self.room.sell(&Run::honest())));
        answers.iter().for_each(|&answer| self.room.challenge(RIVAL, answer));
        answers
    }

    /// Has a new challenger demand a second dissection.
    fn press(&mut self, answer: AnswerNo) {
        self.room.challenge(WATCHER, answer);
        self.room.must(WATCHER, Transaction::Pick { answer, round: 0, segment: 0 });
    }

    fn work_for(&mut self, ms: u64) {
        let end = self.room.rules.now().after(ms);
        while self.room.rules.now() < end {
            for event in self.room.rules.events() {
                if let Event::Demanded { answer, deadline, standby_at, grace_ms, .. } = event {
                    self.owed.insert((deadline.after(grace_ms), answer), standby_at);
                }
            }
            let now = self.room.rules.now();
            let is_up = !self.away.contains(&now);
            let next = self.owed.extract_if(.., |_, from| is_up && *from <= now).next();
            self.room.wait(next.map_or(100, |_| SERVER_MS));
            if let Some(((_, answer), _)) = next {
                assert_eq!(self.room.status(answer), Status::Pending, "the standby is late");
                let transaction = truth(&self.room, answer);
                self.room.must(STANDBY, transaction);
            }
        }
    }
}

#[test]
fn demands_on_answers_that_it_has_taken_over_do_not_make_a_standby_late_on_others() {
    let mut relief = Relief::new();
    let taken_over = relief.besiege(80);
    relief.work_for(130_000);
    relief.besiege(47);
    relief.work_for(Relief::SETTINGS.allowance_ms / 2);
    taken_over.into_iter().for_each(|answer| relief.press(answer));
    relief.work_for(90_000);
    assert!(relief.owed.is_empty());
}

#[test]
fn a_standby_at_its_servers_speed_is_never_late_for_an_absence_of_half_an_allowance() {
    for (leaves_at_ms, fresh) in (0..200_000).step_by(10_000).flat_map(|at| [(at, 0), (at, 47)]) {
        let mut relief = Relief::new();
        relief.away =
            LogTime(leaves_at_ms)..LogTime(leaves_at_ms + Relief::SETTINGS.allowance_ms / 2);
        let taken_over = relief.besiege(10);
        relief.work_for(90_000);
        relief.besiege(fresh);
        relief.work_for(Relief::SETTINGS.allowance_ms / 2);
        taken_over.into_iter().for_each(|answer| relief.press(answer));
        relief.work_for(150_000);
        assert!(relief.owed.is_empty());
    }
}

#[test]
fn nor_is_it_late_in_a_siege_whose_answers_its_server_has_left_no_allowance() {
    for leaves_at_ms in (0..100_000).step_by(10_000) {
        let mut relief = Relief::new();
        let answers = relief.besiege(30);
        let room = &mut relief.room;
        room.wait_until(room.deadline(SERVER, answers[0]));
        for &answer in &answers {
            room.must(SERVER, truth(room, answer));
        }
        room.rules.events();
        for &answer in &answers {
            room.must(RIVAL, Transaction::Pick { answer, round: 0, segment: 0 });
        }
        let leaves_at = room.rules.now().after(leaves_at_ms);
        relief.away = leaves_at..leaves_at.after(Relief::SETTINGS.allowance_ms / 2);
        relief.work_for(150_000);
        assert!(relief.owed.is_empty());
    }
}

/// Those with no allowance have the sooner deadlines, and yet must wait.
#[test]
fn nor_when_its_server_has_left_some_answers_half_an_allowance_and_others_none() {
    let mut relief = Relief::new();
    let half_ms = Relief::SETTINGS.allowance_ms / 2;
    let answers = relief.besiege(120);
    for (place, &answer) in answers.iter().enumerate() {
        let (room, kept_ms) = (&mut relief.room, if place < 60 { half_ms } else { 0 });
        room.wait_until(LogTime(room.deadline(SERVER, answer).0 - kept_ms));
        room.must(SERVER, truth(room, answer));
    }
    relief.room.rules.events();
    answers.into_iter().for_each(|answer| relief.press(answer));
    let now = relief.room.rules.now();
    relief.away = now..now.after(half_ms);
    relief.work_for(150_000);
    assert!(relief.owed.is_empty());
}

#[test]
fn a_deadline_after_a_takeover_counts_the_moves_that_the_standby_was_still_leaving_to_its_server() {
    let mut relief = Relief::new();
    let first = relief.besiege(1)[0];
    let deadline = relief.room.deadline(SERVER, first);
    relief.work_for(deadline.0 - 1000);
    relief.besiege(10);
    relief.work_for(Relief::SETTINGS.allowance_ms / 2);
    assert_eq!(relief.owed.len(), 10);
    relief.press(first);
    let given_ms = relief.room.deadline(SERVER, first).since(relief.room.rules.now());
    assert!(given_ms >= SLOW.response_window_ms + 11 * SERVER_MS, "{given_ms}");
}

#[test]
fn a_standby_that_lodges_nothing_or_too_late_saves_nothing() {
    let (mut room, answer) = challenged(&Run::honest());
    room.must(STANDBY, truth(&room, answer));
    miss_deadline(&mut room, answer);
    room.make_move(RIVAL, answer, &Run::lying(9, 20));
    let (second, deadline) = (truth(&room, answer), room.deadline(SERVER, answer));
    assert!(
        deadline.since(room.rules.now())
            < SETTINGS.response_window_ms + SETTINGS.allowance_ms / 2 + 1000
    );
    miss_deadline(&mut room, answer);
    let status = Status::Overturned(By::Timeout);
    assert_eq!(room.refusal(STANDBY, &second), Refusal::Settled(status));
    assert_all_is_cleared_away(&mut room);
}

#[test]
fn a_new_standby_replaces_what_the_old_one_lodged_and_the_old_one_has_no_more_say() {
    let (mut room, answer) = challenged(&Run::honest());
    let (lie, truth) = (lie(&room, answer), truth(&room, answer));
    assert_eq!(room.refusal(SUCCESSOR, &truth), Refusal::OutOfTurn);
    room.must(STANDBY, lie.clone());
    assert!(room.pending_moves(SERVER, answer)[0].is_lodged);
    room.must(SERVER, name(2, Some(SUCCESSOR)));
    assert!(!room.pending_moves(SERVER, answer)[0].is_lodged);
    assert_eq!(room.must(SUCCESSOR, truth.clone()), Effect::Lodged);
    assert_eq!(room.refusal(STANDBY, &lie), Refusal::OutOfTurn);
    assert_eq!(room.refusal(SERVER, &name(1, Some(STANDBY))), Refusal::Repeated);

    // What is lodged outlasts its standby.
    room.must(SERVER, name(3, None));
    assert_eq!(room.account(SERVER).standby, None);
    miss_deadline(&mut room, answer);
    assert_eq!(roots_in_force(&room, answer), roots_of(&truth));
}

/// Only the end of the grace is a forfeit, so only then may the old standby's word count.
#[test]
fn what_an_old_standby_has_lodged_does_not_take_the_grace_from_a_new_one() {
    let (honest, liar) = (Run::honest(), Run::lying(9, 20));
    for is_replaced in [true, false] {
        let (mut room, answer) = nearly_spent(&honest, &liar);
        let (lie, truth) = (lie(&room, answer), truth(&room, answer));
        room.must(STANDBY, if is_replaced { lie } else { truth.clone() });
        room.must(SERVER, name(2, Some(SUCCESSOR)));
        let end = room.deadline(SERVER, answer).after(grace_ms(&room));
        room.wait_until(end);
        room.restart();
        assert_eq!(roots_in_force(&room, answer), None, "the old standby's word has counted");
        if is_replaced {
            assert_eq!(room.must(SUCCESSOR, truth.clone()), Effect::Accepted);
        }
        room.wait(1);
        assert_eq!(roots_in_force(&room, answer), roots_of(&truth));
        room.play_out(answer, &[(SERVER, &honest), (RIVAL, &liar)]);
        assert_all_is_cleared_away(&mut room);
        assert_eq!(room.status(answer), Status::Final);
    }
}

#[test]
fn a_standby_is_another_key_and_is_named_by_one_with_an_account() {
    let mut room = Harness::new();
    assert!(matches!(room.refusal(SERVER, &name(1, Some(SERVER))), Refusal::Malformed(_)));
    assert!(matches!(room.refusal(STRANGER, &name(1, Some(SERVER))), Refusal::NotBonded { .. }));
}

#[test]
fn what_is_lodged_on_an_answer_that_falls_is_cleared_away() {
    let (mut room, answer) = challenged(&Run::honest());
    room.challenge(WATCHER, answer);
    room.must(SERVER, truth(&room, answer));
    room.must(RIVAL, Transaction::Pick { answer, round: 0, segment: 0 });
    room.wait(1000);
    room.must(WATCHER, Transaction::Pick { answer, round: 0, segment: 1 });
    let interval = room.pending_moves(WATCHER, answer)[0].interval;
    let roots = Run::honest().roots(room.bisection(), interval);
    room.must(STANDBY, Transaction::Dissect { answer, interval, roots });
    assert_all_is_cleared_away(&mut room);
    assert_eq!(room.status(answer), Status::Overturned(By::Timeout));
}

/// Makes a transaction, with nothing in memory if `forgets`. Gives its outcome and what its checks
/// cost.
fn inspect(
    room: &mut Harness<Counting>,
    forgets: bool,
    party: Party,
    transaction: &Transaction,
) -> String {
    room.rules.shed(if forgets { 0 } else { usize::MAX });
    let mut inspector = Inspector::start();
    let outcome = room.rules.transact_observed(party.key(), transaction, &mut inspector);
    format!("{outcome:?} {:?}", inspector.costs_ns)
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 0, ..ProptestConfig::with_cases(24) })]

    /// So many deadlines pass in one tick that transactions arrive while deferred steps are still
    /// to be done.
    #[test]
    fn a_scattering_crowd_wins_nothing_from_a_lost_server_whatever_the_judge_has_in_memory(
        segments: [u8; 31],
        rounds_before_loss in 0..3,
    ) {
        let [steady, forgetful] = [false, true].map(|forgets| {
            let settings = GameParams { max_tick_ms: 1000, ..SETTINGS };
            let (mut room, honest) = (Harness::over(Counting::default(), settings, 20), Run::honest());
            room.must(SERVER, name(1, Some(STANDBY)));
            let answers = Vec::from_iter((0..40).map(|_| room.sell(&honest)));
            let (crowd, mut segments, mut told) = (6..12, segments.iter().cycle(), vec![]);
            for (&answer, party) in answers.iter().flat_map(|it| crowd.clone().map(move |no| (it, no))) {
                room.challenge(Party(party), answer);
            }
            for round in 0.. {
                for &answer in answers.iter().rev() {
                    for interval in room.pending_moves(SERVER, answer).into_iter().map(|it| it.interval) {
                        let roots = honest.roots(room.bisection(), interval);
                        let mover = if round < rounds_before_loss { SERVER } else { STANDBY };
                        let transaction = Transaction::Dissect { answer, interval, roots };
                        told.push(inspect(&mut room, forgets, mover, &transaction));
                    }
                    for party in crowd.clone().map(Party) {
                        let Some(pending_move) = room.pending_moves(party, answer).pop() else { continue };
                        let Turn::Pick(roots) = pending_move.turn else { continue };
                        let segment = segments.next().unwrap() % (roots.len() as u8 + 1);
                        let transaction = Transaction::Pick { answer, round: pending_move.round, segment };
                        told.push(inspect(&mut room, forgets, party, &transaction));
                    }
                }
                room.rules.shed(if forgets { 0 } else { usize::MAX });
                let mut inspector = Inspector::start();
                room.rules.tick_observed(1000, &mut inspector);
                told.push(format!("{:?} {:?}", inspector.costs_ns, room.rules.events()));
                if answers.iter().all(|&answer| room.status(answer) != Status::Pending) {
                    break;
                }
            }
            assert!(answers.iter().all(|&answer| room.status(answer) == Status::Final));
            assert_all_is_cleared_away(&mut room);
            (told, room.rows().0)
        });
        prop_assert!(steady == forgetful);
    }
}
