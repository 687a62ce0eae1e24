//! How long an audit waits for seats that are in no draw: as long as an honest one needs, and not for ever.

use std::collections::VecDeque;
use std::sync::LazyLock;

use proptest::collection::vec;
use proptest::prelude::*;
use tollgate_protocol::{
    AnswerNo, AuditStatus, Credits, Effect, FloorSpeed, GameParams, LONGEST_AUDIT_WAIT_MS, LogTime,
    MILLION, MOST_SEAT_LOAD_MS, Manifest, Order, PendingMove, Query, Reply, Root, Scope, Speed,
    Status, Transaction, Turn,
};
use tollgate_rules::MemoryStore;
use tollgate_vm::Image;

use crate::auditing::*;
use crate::harness::*;
use crate::toy::{OUTPUT, PROMPT, Run, TOY, task};

const HOUR_MS: u64 = 3_600_000;
const WEEK_MS: u64 = LONGEST_AUDIT_WAIT_MS;
/// Seven audits or games swamp a seat.
const REPLAY_MS: u64 = 13 * HOUR_MS;
const SLOW: GameParams = GameParams {
    challenge_window_ms: HOUR_MS,
    response_window_ms: HOUR_MS,
    allowance_ms: 4 * HOUR_MS,
    max_tick_ms: HOUR_MS,
    ..SETTINGS
};

static TRUTH: LazyLock<Run> = LazyLock::new(Run::honest);
static LIE: LazyLock<Run> = LazyLock::new(|| Run::lying(7, 2));
/// Only the first is the toy, so games on the second can end only by silence.
static MODELS: LazyLock<[Manifest; 2]> = LazyLock::new(|| {
    let move_ns = REPLAY_MS * 1_000_000;
    let floor = FloorSpeed { prefill_ns: 0, decode_ns: 0, move_ns, ..TOY.manifest.floor };
    let first = Manifest { floor, ..TOY.manifest.clone() };
    let image = Image::new(first.image.depths, Root::from([9; 32]), Root::from([9; 32]));
    let second = Manifest { name: "other".into(), image, ..first.clone() };
    [first, second]
});

/// It audits every answer.
fn slow_market() -> Harness {
    let mut room = Harness::for_model(&MODELS[0], MemoryStore::default(), SLOW, 8);
    room.must(OPERATOR, Transaction::Register(MODELS[1].clone().into()));
    room.amend(|terms| terms.audit_share_ppm = MILLION);
    let plenty = Credits(1 << 50);
    for party in (SERVER.0..8).map(Party) {
        room.must(OPERATOR, Transaction::Issue { to: party.key(), total: plenty });
        room.must(party, Transaction::Stake { total: plenty });
    }
    room.must(SERVER, Transaction::Declare { version: 1, speed: Speed::new(10_000) });
    room
}

impl Harness {
    fn sell_on(&mut self, model: usize, run: &Run) -> AnswerNo {
        let order = Order { model: MODELS[model].root(), ..self.order(task()) };
        let claim = admitted(filing(&MODELS[model], order, &PROMPT, &OUTPUT, run)).unwrap();
        let Effect::Claimed(receipt) = self.must(SERVER, claim) else { panic!("no receipt") };
        self.draw();
        receipt.answer
    }

    fn sell_undrawn(&mut self, run: &Run) -> AnswerNo {
        self.amend(|terms| terms.audit_share_ppm = 0);
        let answer = self.sell(run);
        self.amend(|terms| terms.audit_share_ppm = MILLION);
        answer
    }

    /// Whether the judge lets it.
    fn set_seat(&mut self, party: Party, model: usize, is_taken: bool) -> bool {
        let version = self.account(party).seats.iter().map(|it| it.version).max().unwrap_or(0) + 1;
        self.transact(party, &Transaction::Seat { version, model: MODELS[model].root(), is_taken })
            .is_ok()
    }

    fn is_swamped(&self, party: Party) -> bool {
        self.account(party).load.ms() > MOST_SEAT_LOAD_MS
    }

    fn all_pending_moves(&self, party: Party) -> Vec<PendingMove> {
        ask!(self, PendingMoves { party: party.key(), scope: Scope::From(AnswerNo(0)) }).items
    }

    fn oldest_audit(&self, party: Party) -> Option<PendingMove> {
        let audits = self.all_pending_moves(party).into_iter().filter(|it| it.turn == Turn::Audit);
        audits.min_by_key(|it| it.sequence)
    }

    /// Does one audit of a right answer, in the time that it takes.
    fn audit_one(&mut self, party: Party) {
        self.wait(REPLAY_MS);
        let answer = self.oldest_audit(party).expect("it has one").answer;
        self.must(party, pass(answer, &TRUTH));
    }

    /// An answer whose audit was drawn for [`RIVAL`], which had lost a game on it, and which has left again.
    fn defer(&mut self, claimed: &Run) -> AnswerNo {
        let answer = self.sell_on(0, claimed);
        self.challenge(RIVAL, answer);
        self.play_out(answer, &[(SERVER, claimed), (RIVAL, &Run::lying(2, 1))]);
        self.sit(RIVAL);
        self.draw();
        self.leave(RIVAL);
        answer
    }
}

/// The only seat has lost a game on the answer, and takes its seat only for the draws of other answers.
#[test]
fn an_audit_does_not_wait_for_a_seat_that_can_never_take_it() {
    let hour_ms = 3_600_000;
    let settings = GameParams { response_window_ms: 10 * hour_ms, ..LONG_TICKS };
    let (mut room, truth) = (audited_with(settings, &[]), Run::honest());
    let answer = room.sell_and_draw(&truth);
    room.challenge(RIVAL, answer);
    room.play_out(answer, &[(SERVER, &truth), (RIVAL, &Run::lying(7, 2))]);
    while room.status(answer) == Status::Pending {
        assert!(
            room.rules.now().0 < 4 * LONGEST_AUDIT_WAIT_MS,
            "a seat that cannot audit an answer has held it for four weeks"
        );
        room.sit(RIVAL);
        let other = room.sell_and_draw(&truth);
        room.leave(RIVAL);
        room.wait(9 * hour_ms);
        room.must(RIVAL, pass(other, &truth));
    }
}

/// One of the two always has an audit in hand, and neither is in the draw but for a new claim.
#[test]
fn two_seats_cannot_hold_a_deferred_audit_by_taking_turns_at_newer_ones() {
    let mut room = slow_market();
    let answer = room.defer(&TRUTH);
    let mut held = VecDeque::new();
    for party in [THIRD, Party(6)].into_iter().cycle() {
        assert!(room.rules.now().0 < 4 * WEEK_MS, "newer audits have gone first for four weeks");
        room.sit(party);
        held.push_back((party, room.sell_on(0, &TRUTH)));
        room.leave(party);
        if room.is_auditor(party, answer) {
            break;
        }
        if held.len() == 2 {
            let (party, other) = held.pop_front().unwrap();
            room.must(party, pass(other, &TRUTH));
        }
        room.wait(2 * HOUR_MS);
        room.restart();
    }
}

/// The honest seat is in the draw only for a moment after each pass.
#[test]
fn a_flood_does_not_keep_a_deferred_lie_from_a_swamped_seat() {
    let mut room = slow_market();
    room.sit(WATCHER);
    (0..7).for_each(|_| _ = room.sell_on(0, &TRUTH));
    let lie = room.defer(&LIE);
    (0..5).for_each(|_| _ = room.sell_on(0, &TRUTH));
    room.audit_one(WATCHER);
    room.sit(WATCHER);
    room.draw();
    assert!(room.is_auditor(WATCHER, lie));
}

/// [`RIVAL`] has left its seat for the first model while audits of the second swamp it.
fn swamped_elsewhere() -> (Harness, AnswerNo) {
    let mut room = slow_market();
    assert!(room.set_seat(RIVAL, 0, true) && room.set_seat(RIVAL, 1, true));
    (0..7).for_each(|_| _ = room.sell_on(1, &TRUTH));
    room.set_seat(RIVAL, 0, false);
    let answer = room.sell_on(0, &TRUTH);
    (room, answer)
}

/// It buys those answers from an accomplice, and is paid for their audits.
#[test]
fn a_former_seat_cannot_hold_audits_by_being_swamped_with_another_models() {
    let (mut room, answer) = swamped_elsewhere();
    while room.status(answer) == Status::Pending {
        assert!(room.rules.now().0 <= WEEK_MS, "a former seat holds an audit at no cost");
        room.audit_one(RIVAL);
        assert!(room.set_seat(RIVAL, 1, true));
        room.sell_on(1, &TRUTH);
        room.restart();
    }
}

/// One game of its own would then buy the time of six audits that cost it nothing.
#[test]
fn a_former_seat_cannot_hold_audits_by_sitting_and_leaving_between_two_draws() {
    let (mut room, answer) = swamped_elsewhere();
    while room.rules.now().after(REPLAY_MS).0 < WEEK_MS {
        room.audit_one(RIVAL);
        assert!(room.set_seat(RIVAL, 1, true));
        room.sell_on(1, &TRUTH);
    }
    room.must(RIVAL, pass(room.oldest_audit(RIVAL).unwrap().answer, &TRUTH));
    room.sit(RIVAL);
    let other = room.sell_undrawn(&TRUTH);
    room.challenge(RIVAL, other);
    room.leave(RIVAL);
    room.wait_until(LogTime(WEEK_MS));
    assert!(room.is_swamped(RIVAL));
    assert_eq!(room.audit_status(answer), AuditStatus::Unaudited);
}

/// The flood is older than the lie, and takes eleven days. New claims keep coming behind it.
#[test]
fn a_flood_on_one_model_buries_no_lie_on_another_while_their_auditor_sits_for_both() {
    let mut room = slow_market();
    let sit = |room: &mut Harness| [1, 0].map(|model| room.set_seat(WATCHER, model, true));
    sit(&mut room);
    (0..27).for_each(|_| _ = room.sell_on(1, &TRUTH));
    let lie = room.sell_on(0, &LIE);
    while !room.is_auditor(WATCHER, lie) {
        assert_eq!(room.status(lie), Status::Pending);
        room.audit_one(WATCHER);
        sit(&mut room);
        room.sell_on(1, &TRUTH);
    }
    assert!(room.rules.now().0 > WEEK_MS);
}

#[test]
fn an_auditor_that_has_come_back_from_another_model_is_awaited_like_any_other() {
    let mut room = slow_market();
    for (model, is_taken) in [(0, true), (0, false), (1, true)] {
        assert!(room.set_seat(WATCHER, model, is_taken));
    }
    room.sell_on(1, &TRUTH);
    room.audit_one(WATCHER);
    room.set_seat(WATCHER, 1, false);
    room.sit(WATCHER);
    room.amend(|terms| terms.audit_wait_ms = 0);
    for _ in 0..7 {
        let lie = room.sell_undrawn(&LIE);
        room.challenge(WATCHER, lie);
    }
    room.leave(WATCHER);
    let drawn = room.sell_on(0, &LIE);
    room.wait(REPLAY_MS);
    assert_eq!(room.audit_status(drawn), AuditStatus::Waiting);
}

/// The judge cannot tell this from an honest watcher in a flood of lies, so it is awaited while it pays.
#[test]
fn a_former_seat_that_swamps_itself_with_games_burns_half_a_weeks_replays_each_time() {
    let mut room = slow_market();
    room.amend(|terms| terms.audit_wait_ms = 0);
    let price = room.overview().terms.replay_per_work_s.times(MOST_SEAT_LOAD_MS / 1000);
    room.sit(RIVAL);
    let mut held = None;
    for _ in 0..3 {
        let burned = room.overview().burned;
        while !room.is_swamped(RIVAL) {
            let answer = room.sell_undrawn(&TRUTH);
            room.challenge(RIVAL, answer);
            room.make_move(SERVER, answer, &TRUTH);
        }
        room.leave(RIVAL);
        let answer = *held.get_or_insert_with(|| room.sell_on(0, &TRUTH));
        while room.is_swamped(RIVAL) {
            room.wait(HOUR_MS);
        }
        assert_eq!(room.audit_status(answer), AuditStatus::Waiting);
        room.all_pending_moves(RIVAL).iter().for_each(|it| {
            room.play_out(it.answer, &[(SERVER, &TRUTH), (RIVAL, &LIE)]);
        });
        assert!(room.overview().burned - burned >= price);
    }
    room.wait(SLOW.allowance_ms + 3 * SLOW.response_window_ms);
    assert_eq!(room.audit_status(held.unwrap()), AuditStatus::Unaudited);
}

/// Known issue X10. The same former seat, which goes on paying.
#[test]
#[should_panic(expected = "an audit has waited four weeks for a seat")]
fn an_audit_waits_a_bounded_time_though_a_former_seat_pays_to_stay_swamped() {
    let mut room = slow_market();
    room.sit(RIVAL);
    let mut held = None;
    while held.is_none_or(|answer| room.audit_status(answer) == AuditStatus::Waiting) {
        assert!(room.rules.now().0 < 4 * WEEK_MS, "an audit has waited four weeks for a seat");
        while !room.is_swamped(RIVAL) {
            let answer = room.sell_undrawn(&TRUTH);
            room.challenge(RIVAL, answer);
            room.make_move(SERVER, answer, &TRUTH);
        }
        room.leave(RIVAL);
        held.get_or_insert_with(|| room.sell_on(0, &TRUTH));
        room.wait(HOUR_MS);
    }
}

const ROGUES: std::ops::Range<u32> = 4..8;

#[derive(Clone, Copy, Debug)]
enum Step {
    Sell {
        model: usize,
        count: u8,
        is_right: bool,
    },
    /// Lies that are not drawn, which this party challenges with bonds of their own.
    Bait(Party, u8),
    Seat(Party, usize, bool),
    /// The party is in the draw only for so many new claims.
    Visit(Party, usize, u8),
    /// The party loses a game on a new answer, and is in the draw for it.
    Defer(Party, bool),
    /// The party passes its oldest audit, right or wrong.
    Pass(Party),
    /// It challenges that answer, and never moves again.
    Challenge(Party),
    Bar(Party),
    /// In which rogues may miss their audits.
    Wait(u8),
    Restart,
}

fn step() -> impl Strategy<Value = Step> {
    let (rogue, model) = (|| ROGUES.prop_map(Party), || 0..2usize);
    prop_oneof![
        6 => (model(), 1..9u8, any::<bool>())
            .prop_map(|(model, count, is_right)| Step::Sell { model, count, is_right }),
        3 => (WATCHER.0..ROGUES.end, 1..12u8).prop_map(|(no, count)| Step::Bait(Party(no), count)),
        8 => (rogue(), model(), any::<bool>()).prop_map(|(it, model, to)| Step::Seat(it, model, to)),
        4 => (rogue(), model(), 0..8u8).prop_map(|(it, model, count)| Step::Visit(it, model, count)),
        4 => (rogue(), any::<bool>()).prop_map(|(it, is_right)| Step::Defer(it, is_right)),
        4 => rogue().prop_map(Step::Pass),
        2 => rogue().prop_map(Step::Challenge),
        1 => rogue().prop_map(Step::Bar),
        8 => (0..100u8).prop_map(Step::Wait),
        2 => Just(Step::Restart),
    ]
}

/// What a rogue does for ever once it has stopped paying: it keeps so many audits of a model in hand,
/// buys new answers for that, and is otherwise in no draw.
#[derive(Clone, Copy, Debug)]
struct Habit {
    model: usize,
    audits: usize,
    /// It sits for the other model too, until it is first swamped.
    has_both: bool,
}

fn habit() -> impl Strategy<Value = Option<Habit>> {
    let habit = (0..2usize, prop_oneof![Just(1), Just(2), Just(7)], any::<bool>());
    prop::option::of(habit.prop_map(|(model, audits, has_both)| Habit { model, audits, has_both }))
}

struct Market {
    room: Harness,
    /// The models for which [`WATCHER`] sits whenever it may. It has just the speed that it has declared.
    honest: Vec<usize>,
    is_busy_until: LogTime,
    /// Each answer's model, and whether it is right.
    answers: Vec<(usize, bool)>,
}

impl Market {
    fn new(honest: Vec<usize>, wait_ms: u64) -> Self {
        let mut room = slow_market();
        room.amend(|terms| terms.audit_wait_ms = wait_ms);
        room.must(OPERATOR, Transaction::Issue { to: USER.key(), total: Credits(1 << 50) });
        let mut market = Self { room, honest, is_busy_until: LogTime(0), answers: vec![] };
        market.review_seats();
        market
    }

    fn claimed(&self, answer: AnswerNo) -> &'static Run {
        if self.answers[answer.0 as usize].1 { &TRUTH } else { &LIE }
    }

    fn sell(&mut self, model: usize, is_right: bool) -> AnswerNo {
        self.answers.push((model, is_right));
        self.room.sell_on(model, if is_right { &TRUTH } else { &LIE })
    }

    fn visit(&mut self, party: Party, model: usize, claims: usize) {
        if self.room.set_seat(party, model, true) {
            (0..claims).for_each(|_| _ = self.sell(model, true));
            self.room.set_seat(party, model, false);
        }
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Sell { model, count, is_right } => {
                (0..count).for_each(|_| _ = self.sell(model, is_right));
            }
            Step::Bait(party, count) => (0..count).for_each(|_| {
                self.answers.push((0, false));
                let lie = self.room.sell_undrawn(&LIE);
                self.room.challenge(party, lie);
            }),
            Step::Seat(party, model, is_taken) => _ = self.room.set_seat(party, model, is_taken),
            Step::Visit(party, model, count) => self.visit(party, model, count.into()),
            Step::Defer(party, is_right) => {
                self.answers.push((0, is_right));
                let run = if is_right { &*TRUTH } else { &*LIE };
                let answer = self.room.sell(run);
                self.room.challenge(party, answer);
                self.room.play_out(answer, &[(SERVER, run), (party, &Run::lying(2, 1))]);
                self.room.set_seat(party, 0, true);
                self.room.draw();
            }
            Step::Pass(party) | Step::Challenge(party) => {
                let Some(PendingMove { answer, .. }) = self.room.oldest_audit(party) else {
                    return;
                };
                let transaction = match step {
                    Step::Pass(_) => pass(answer, self.claimed(answer)),
                    _ => Transaction::challenge(answer),
                };
                self.room.must(party, transaction);
            }
            Step::Bar(party) => {
                let version = self.room.account(party).permit.map_or(0, |it| it.version);
                self.room.must(OPERATOR, permit(party, version + 1, false));
                self.room.must(OPERATOR, permit(party, version + 2, true));
            }
            Step::Wait(hours) => (0..hours).for_each(|_| self.pass_an_hour()),
            Step::Restart => self.room.restart(),
        }
    }

    /// As `tollgate watcher` does.
    fn review_seats(&mut self) {
        let is_wanted = !self.room.is_swamped(WATCHER);
        self.honest.iter().for_each(|&model| _ = self.room.set_seat(WATCHER, model, is_wanted));
    }

    /// The server defends right answers at once, and lets a lie that is challenged fall as late as it can.
    fn pass_an_hour(&mut self) {
        self.review_seats();
        self.room.draw();
        for PendingMove { answer, .. } in self.room.all_pending_moves(SERVER) {
            if self.answers[answer.0 as usize].1 {
                self.room.make_move(SERVER, answer, &TRUTH);
            }
        }
        for pending_move in
            self.room.all_pending_moves(WATCHER).iter().filter(|it| it.turn != Turn::Audit)
        {
            self.room.make_move(WATCHER, pending_move.answer, &TRUTH);
        }
        if self.room.rules.now() >= self.is_busy_until
            && let Some(PendingMove { answer, .. }) = self.room.oldest_audit(WATCHER)
        {
            let is_right = self.answers[answer.0 as usize].1;
            let transaction =
                if is_right { pass(answer, &TRUTH) } else { Transaction::challenge(answer) };
            self.room.must(WATCHER, transaction);
            self.is_busy_until = self.room.rules.now().after(REPLAY_MS);
        }
        self.room.wait(HOUR_MS);
    }

    fn keep(&mut self, party: Party, habit: Habit) {
        let soon = self.room.rules.now().after(2 * HOUR_MS);
        let mut audits = self.room.all_pending_moves(party);
        audits.retain(|it| it.turn == Turn::Audit);
        let due = Vec::from_iter(audits.iter().filter(|it| it.deadline <= Some(soon)));
        due.iter()
            .for_each(|it| _ = self.room.must(party, pass(it.answer, self.claimed(it.answer))));
        if audits.len() - due.len() < habit.audits {
            self.visit(party, habit.model, habit.audits + due.len() - audits.len());
        }
    }

    /// Runs until the answers so far are settled. Promise 134 has the bound.
    fn finish(&mut self, habits: &[Option<Habit>], wait_ms: u64) {
        let mut open = Vec::from_iter((0..self.answers.len() as u64).map(AnswerNo));
        let rogues = || ROGUES.map(Party).zip(habits.iter().copied());
        for (party, habit) in rogues() {
            if let Some(habit) = habit.filter(|it| it.has_both) {
                self.room.set_seat(party, 1 - habit.model, true);
                self.visit(party, habit.model, 7);
            }
            (0..2).for_each(|model| _ = self.room.set_seat(party, model, false));
        }
        // Seats have this long for what they hold now, which they have paid for if it is over a week.
        let pending_moves =
            (WATCHER.0..ROGUES.end).flat_map(|party| self.room.all_pending_moves(Party(party)));
        let held_until = pending_moves.filter_map(|it| it.deadline).max().unwrap_or_default();
        let looks_ms = 2 * (wait_ms / 100).max(SLOW.response_window_ms) + SLOW.response_window_ms;
        let turn_ms = WEEK_MS + SLOW.allowance_ms + 5 * (looks_ms + SLOW.allowance_ms);
        let mut due = self.room.rules.now().max(held_until).after(wait_ms + turn_ms);
        let mut left = (usize::MAX, usize::MAX);
        while !open.is_empty() {
            rogues()
                .for_each(|(party, habit)| habit.into_iter().for_each(|it| self.keep(party, it)));
            self.pass_an_hour();
            open.retain(|&answer| self.room.status(answer) == Status::Pending);
            let waits = |it: &&AnswerNo| {
                self.room.answer(**it).audit.is_some_and(|it| it.status == AuditStatus::Waiting)
            };
            let now_left = (open.len(), open.iter().filter(waits).count());
            if now_left < left {
                (left, due) = (now_left, due.max(self.room.rules.now().after(turn_ms)));
            }
            assert!(self.room.rules.now() <= due, "none of {open:?} has moved on for over a week");
        }
    }

    fn check(&self) {
        self.room.assert_conserved();
        assert_eq!(self.room.account(WATCHER).record.seats_lost, 0);
        for (answer, &(model, is_right)) in (0..).map(AnswerNo).zip(&self.answers) {
            let view = self.room.answer(answer);
            let has_lapsed = view.audit.is_some_and(|it| it.status == AuditStatus::Unaudited);
            assert!(
                !has_lapsed || !self.honest.contains(&model),
                "beside an honest seat: {view:?}"
            );
            assert!(!is_right || !matches!(view.status, Status::Overturned(_)), "{view:?}");
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 200,
        rng_seed: prop::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn whatever_seats_do_every_wait_ends_and_none_lapses_beside_an_honest_one(
        honest in prop::sample::select(vec![vec![], vec![], vec![0], vec![1, 0]]),
        wait_ms in prop::sample::select(vec![0, WEEK_MS]),
        steps in vec(step(), 0..40),
        habits in vec(habit(), ROGUES.len()),
    ) {
        let mut market = Market::new(honest, wait_ms);
        steps.into_iter().for_each(|step| market.take(step));
        market.finish(&habits, wait_ms);
        market.check();
    }
}
