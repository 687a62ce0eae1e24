//! Finality waits for the seats' reports.

use std::sync::LazyLock;

use tollgate_protocol::{
    AnswerNo, By, Effect, LogTime, Manifest, Order, Reach, Refusal, ReportView, Root, Scope,
    Status, Transaction,
};
use tollgate_vm::Image;

use crate::auditing::{THIRD, permit};
use crate::harness::*;
use crate::toy::{OUTPUT, PROMPT, Run, TOY, task};

const WINDOW_MS: u64 = SETTINGS.challenge_window_ms;
const ALLOWANCE_MS: u64 = SETTINGS.allowance_ms;

static TRUTH: LazyLock<Run> = LazyLock::new(Run::honest);
static LIE: LazyLock<Run> = LazyLock::new(|| Run::lying(7, 2));

/// A judge that draws no audits, with seats that report only when a test has them do so.
fn watched_by(seats: &[Party]) -> Harness {
    let mut room = Harness::with(SETTINGS, 8.max(WATCHER.0 + seats.len() as u32));
    room.amend(|terms| terms.seat_ration = 200);
    seats.iter().for_each(|&party| room.sit_silently(party));
    room
}

fn report(checked_before: LogTime) -> Transaction {
    Transaction::Report { model: TOY.manifest.root(), reach: Reach::all_before(checked_before) }
}

impl Harness {
    fn sit_silently(&mut self, party: Party) {
        self.sit(party);
        self.reporting.clear();
    }

    fn report_now(&mut self, party: Party) {
        self.must(party, report(self.rules.now()));
        self.wait(0);
    }

    fn suspend(&mut self, party: Party) {
        let version = self.seat(party).map_or(0, |seat| seat.version) + 1;
        self.must(party, Transaction::SuspendSeat { version, model: TOY.manifest.root() });
    }

    fn reports(&self, party: Party) -> ReportView {
        self.seat(party).unwrap().reports.expect("the seat is taken")
    }

    fn paid(&self) -> u64 {
        self.overview().counts.paid
    }

    fn listed_answers(&self) -> Vec<AnswerNo> {
        self.rules
            .kept_claims(&Scope::From(AnswerNo(0)))
            .items
            .iter()
            .map(|it| it.summary.answer)
            .collect()
    }

    fn keeps_tokens_of(&self, answer: AnswerNo) -> bool {
        !self.rules.kept_claims(&Scope::Only(vec![answer])).items.is_empty()
    }
}

#[test]
fn a_lie_waits_for_the_only_seat_which_may_challenge_it_after_its_window() {
    let mut room = watched_by(&[WATCHER]);
    let lie = room.sell(&LIE);
    let truth = room.sell(&TRUTH);
    room.wait(WINDOW_MS + ALLOWANCE_MS);
    room.restart();
    assert_eq!([room.status(lie), room.status(truth)], [Status::Pending; 2]);

    assert_eq!(room.refusal(RIVAL, &Transaction::challenge(lie)), Refusal::Late);
    room.challenge(WATCHER, lie);
    room.report_now(WATCHER);
    assert_eq!((room.status(lie), room.status(truth)), (Status::Pending, Status::Final));
    room.play_out(lie, &[(SERVER, &LIE), (WATCHER, &TRUTH)]);
    assert_eq!((room.status(lie), room.paid()), (Status::Overturned(By::Step), 1));
    room.leave(WATCHER);
    room.assert_at_rest();
}

#[test]
fn a_lie_waits_for_a_suspended_seat_which_is_given_no_audit() {
    for is_taken_again in [true, false] {
        let mut room = watched_by(&[WATCHER]);
        let truth = room.sell(&TRUTH);
        room.suspend(WATCHER);
        let lie = room.sell(&LIE);
        room.sell_with_audit_ordered(&TRUTH);
        room.draw();
        room.wait(WINDOW_MS + ALLOWANCE_MS);
        room.restart();
        assert_eq!([room.status(lie), room.status(truth)], [Status::Pending; 2]);
        assert_eq!((room.staffing().seats, room.seat(WATCHER).unwrap().audits), (0, 0));

        if is_taken_again {
            room.sit_silently(WATCHER);
        }
        room.challenge(WATCHER, lie);
        room.report_now(WATCHER);
        room.play_out(lie, &[(SERVER, &LIE), (WATCHER, &TRUTH)]);
        assert_eq!(room.status(lie), Status::Overturned(By::Step));
        assert_eq!(room.status(truth), Status::Final);
    }
}

#[test]
fn a_suspended_seat_keeps_its_bond_and_its_place_until_it_is_late_or_left_or_barred() {
    let ends: [fn(&mut Harness); 3] = [
        |room| room.wait(ALLOWANCE_MS + 1),
        |room| room.leave(WATCHER),
        |room| _ = room.must(OPERATOR, permit(WATCHER, 1, false)),
    ];
    for end in ends {
        let mut room = watched_by(&[WATCHER]);
        room.amend(|terms| terms.seat_ration = 1);
        room.suspend(WATCHER);
        room.sit_silently(WATCHER);
        room.suspend(WATCHER);
        room.sell(&TRUTH);
        room.wait(WINDOW_MS);
        room.restart();
        assert_eq!((room.paid(), room.seat(WATCHER).unwrap().bond), (0, room.seat_bond()));
        assert_eq!(room.refusal(RIVAL, &room.seat_transaction(RIVAL, true)), Refusal::NoSeat);

        end(&mut room);
        room.wait(0);
        assert_eq!((room.paid(), room.gain(WATCHER)), (1, 0));
        room.suspend(WATCHER);
        assert_eq!(room.seat(WATCHER).unwrap().reports, None, "it has no seat to suspend");
        room.assert_at_rest();
        room.sit(RIVAL);
    }
}

#[test]
fn a_report_covers_only_earlier_claims_and_closes_no_window() {
    let mut room = watched_by(&[WATCHER]);
    let first = room.sell(&TRUTH);
    room.wait(1);
    let second = room.sell(&TRUTH);
    room.report_now(WATCHER);
    room.wait(WINDOW_MS - 2);
    assert_eq!(room.status(first), Status::Pending);
    room.wait(1000);
    assert_eq!((room.status(first), room.status(second)), (Status::Final, Status::Pending));
    assert_eq!((room.staffing().frontier, room.overview().first_open), (LogTime(1), second));
    let refusal = room.refusal(WATCHER, &Transaction::challenge(first));
    assert_eq!(refusal, Refusal::Settled(Status::Final));
}

#[test]
fn a_seat_cannot_join_a_game_once_the_window_has_closed_and_the_frontier_has_passed() {
    let mut room = watched_by(&[WATCHER]);
    let answer = room.sell(&TRUTH);
    room.wait(WINDOW_MS - 1);
    room.challenge(RIVAL, answer);
    room.wait(1);
    room.report_now(WATCHER);
    assert_eq!(room.refusal(WATCHER, &Transaction::challenge(answer)), Refusal::Late);
}

#[test]
fn any_number_of_dead_seats_in_200_delay_payments_by_one_allowance() {
    for (dead, is_paid_on_time) in [(0, true), (1, false), (101, false)] {
        let seats = Vec::from_iter((WATCHER.0..).take(200).map(Party));
        let mut room = watched_by(&seats);
        room.reporting.extend(seats[dead..].iter().map(|&seat| (seat, TOY.manifest.root())));
        let answer = room.sell(&TRUTH);
        room.wait(WINDOW_MS - 1);
        assert_eq!(room.paid(), 0);
        room.rules.tick(1);
        assert_eq!(room.paid() == 1, is_paid_on_time, "with {dead} dead");
        room.wait(ALLOWANCE_MS + 1);
        assert_eq!((room.status(answer), room.paid()), (Status::Final, 1));
        assert_eq!(room.staffing().seats as usize, 200 - dead);
    }
}

#[test]
fn a_silent_seat_stalls_payments_once_keeps_its_bond_and_gets_no_new_allowance() {
    let mut room = watched_by(&[WATCHER]);
    room.sell(&TRUTH);
    assert_eq!(room.reports(WATCHER).deadline, LogTime(WINDOW_MS + ALLOWANCE_MS));
    room.wait(WINDOW_MS + ALLOWANCE_MS + 1);
    assert_eq!((room.paid(), room.seat(WATCHER).unwrap().reports), (1, None));
    assert_eq!(room.gain(WATCHER), 0);
    room.assert_at_rest();

    room.restart();
    room.sit_silently(WATCHER);
    room.sell(&TRUTH);
    room.wait(WINDOW_MS + 1);
    assert_eq!(room.paid(), 2);
}

#[test]
fn seats_that_are_taken_after_a_claim_neither_push_it_through_nor_hold_it_up() {
    let mut room = watched_by(&[WATCHER]);
    let answer = room.sell(&LIE);
    room.wait(1);
    [RIVAL, THIRD, Party(6), Party(7)].into_iter().for_each(|party| room.sit_silently(party));
    room.wait(WINDOW_MS);
    let mut alone = Harness::with(SETTINGS, 8);
    alone.rules = tollgate_rules::Rules::open(room.rows(), &room.genesis).unwrap();

    [RIVAL, THIRD, Party(6), Party(7)].into_iter().for_each(|party| room.report_now(party));
    assert_eq!(room.status(answer), Status::Pending);
    alone.report_now(WATCHER);
    assert_eq!(alone.status(answer), Status::Final);
}

#[test]
fn answers_stop_waiting_for_a_seat_that_leaves_or_is_barred() {
    let mut room = watched_by(&[WATCHER, RIVAL]);
    room.sell(&TRUTH);
    room.wait(WINDOW_MS);
    room.leave(WATCHER);
    room.wait(0);
    assert_eq!(room.paid(), 0);
    room.must(OPERATOR, permit(RIVAL, 1, false));
    room.wait(0);
    assert_eq!((room.paid(), room.staffing().frontier), (1, room.rules.now()));
}

#[test]
fn a_bad_report_is_refused_and_changes_nothing() {
    let mut room = watched_by(&[WATCHER, THIRD]);
    room.leave(THIRD);
    room.wait(10);
    room.must(WATCHER, report(LogTime(5)));
    for repeated in [0, 4, 5] {
        assert_eq!(room.refusal(WATCHER, &report(LogTime(repeated))), Refusal::Repeated);
    }
    for future in [11, u64::MAX] {
        assert!(matches!(room.refusal(WATCHER, &report(LogTime(future))), Refusal::Malformed(_)));
    }
    for seatless in [RIVAL, THIRD, SERVER, STRANGER] {
        assert_eq!(room.refusal(seatless, &report(LogTime(9))), Refusal::OutOfTurn);
    }
    let unknown =
        Transaction::Report { model: Root::from([9; 32]), reach: Reach::all_before(LogTime(9)) };
    assert_eq!(room.refusal(WATCHER, &unknown), Refusal::UnknownModel);
}

#[test]
fn one_models_absent_seat_delays_no_payment_for_another_model() {
    let image = Image::new(TOY.manifest.image.depths, Root::from([9; 32]), Root::from([9; 32]));
    let other = Manifest { name: "other".into(), image, ..TOY.manifest.clone() };
    let mut room = watched_by(&[WATCHER]);
    room.must(OPERATOR, Transaction::Register(other.clone().into()));
    let mut sell_both = || {
        let order = Order { model: other.root(), ..room.order(task()) };
        let claim = admitted(filing(&other, order, &PROMPT, &OUTPUT, &TRUTH)).unwrap();
        let Effect::Claimed(receipt) = room.must(SERVER, claim) else { panic!("no receipt") };
        room.wait(10);
        (receipt.answer, room.sell(&TRUTH))
    };
    let (free, held): (Vec<_>, Vec<_>) = (0..100).map(|_| sell_both()).unzip();
    room.wait(WINDOW_MS);
    room.restart();
    assert!(free.iter().all(|&answer| room.status(answer) == Status::Final));
    assert!(held.iter().all(|&answer| room.status(answer) == Status::Pending));
    assert_eq!((room.paid(), room.overview().prunable_before), (100, held[0]));

    room.must(WATCHER, report(room.answer(held[60]).receipt.claimed_at));
    room.wait(0);
    assert_eq!((room.paid(), room.overview().first_open), (160, held[60]));
    room.report_now(WATCHER);
    assert_eq!((room.paid(), room.overview().first_open), (200, AnswerNo(200)));
    room.leave(WATCHER);
    room.assert_at_rest();
}

#[test]
fn a_held_answer_stays_listed_and_keeps_its_tokens_for_the_retention_after_its_payment() {
    let mut room = watched_by(&[WATCHER]);
    let answers = [room.sell(&TRUTH), room.sell(&TRUTH)];
    room.challenge(RIVAL, answers[1]);
    room.play_out(answers[1], &[(SERVER, &TRUTH), (RIVAL, &LIE)]);
    room.wait(WINDOW_MS + 2 * SETTINGS.retention_ms);
    assert_eq!((room.listed_answers(), room.paid()), (answers.to_vec(), 0));

    room.report_now(WATCHER);
    room.wait(SETTINGS.retention_ms - 1);
    assert_eq!((room.paid(), answers.map(|it| room.keeps_tokens_of(it))), (2, [true; 2]));
    room.wait(1);
    assert_eq!(answers.map(|it| room.keeps_tokens_of(it)), [false; 2]);
}

#[test]
fn a_held_answer_keeps_its_collateral_locked_and_counts_toward_its_servers_cap() {
    let mut room = watched_by(&[WATCHER]);
    room.sell(&TRUTH);
    let fresh = room.account(SERVER);
    room.wait(WINDOW_MS + ALLOWANCE_MS);
    let held = room.account(SERVER);
    assert_eq!((held.funds, held.load), (fresh.funds, fresh.load));
    assert_eq!(held.obligations[0].answers, 1);
}

#[test]
fn a_lie_waits_for_an_absent_seat_though_the_other_reports_without_checking() {
    let mut room = watched_by(&[WATCHER, RIVAL]);
    let lie = room.sell(&LIE);
    room.wait(WINDOW_MS);
    room.report_now(RIVAL);
    assert_eq!(room.status(lie), Status::Pending, "a lie is final on the word of one seat in two");
}

/// An earlier upgrade dated its seats at the moment of that upgrade.
#[test]
fn an_upgrade_has_open_windows_wait_for_a_seat_that_has_never_reported_and_no_others() {
    let mut room = watched_by(&[]);
    let closed = room.sell(&TRUTH);
    room.wait(1);
    let open = room.sell(&LIE);
    room.wait(WINDOW_MS - 1);
    room.sit_silently(WATCHER);
    room.rules.reopen_reports();
    room.restart();
    room.wait(1 + ALLOWANCE_MS);
    assert_eq!([room.status(closed), room.status(open)], [Status::Final, Status::Pending]);
    room.challenge(WATCHER, open);
}

#[test]
fn an_imported_seat_that_was_left_counts_as_suspended_unless_its_party_has_unstaked() {
    let mut room = watched_by(&[WATCHER, RIVAL]);
    [WATCHER, RIVAL].into_iter().for_each(|party| room.leave(party));
    room.must(RIVAL, Transaction::Unstake { total: STAKE });
    room.reporting.clear();
    let lie = room.sell(&LIE);
    room.wait(1);
    room.rules.import_seats();
    room.restart();
    assert_eq!((room.staffing().seats, room.seat(RIVAL).unwrap().reports), (0, None));
    room.wait(WINDOW_MS + ALLOWANCE_MS - 1);
    assert_eq!(room.status(lie), Status::Pending);
    room.wait(1);
    assert_eq!((room.status(lie), room.gain(WATCHER)), (Status::Final, 0));
    room.assert_at_rest();
}

/// A known issue. Log time waits for a seat's reads, but those of a large backlog still come out of its allowance.
#[test]
#[should_panic(expected = "a report's deadline allows nothing for the fetches")]
fn a_reports_deadline_counts_the_fetch_of_the_answers_that_it_must_cover() {
    let mut room = watched_by(&[WATCHER]);
    let before = room.reports(WATCHER).deadline;
    (0..100).for_each(|_| _ = room.sell(&TRUTH));
    room.wait(WINDOW_MS);
    let is_later = room.reports(WATCHER).deadline > before;
    assert!(is_later, "a report's deadline allows nothing for the fetches");
}
