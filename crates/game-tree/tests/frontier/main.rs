//! A model check of the frontier that ships, with seats that are late, false or dead.
//!
//! One answer is claimed, at any time. A tick is a millisecond, so no allowance grows back.

mod timeouts;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Model, Property};
use tollgate_game_tree::{Allowance, BadReport, Frontier, Reporter};
use tollgate_protocol::{GameParams, LogTime, Reach};

const WINDOW: u64 = 2;
const ALLOWANCE: u64 = 2;
const LAST_CLAIM: u64 = 1;
const HORIZON: u64 = LAST_CLAIM + WINDOW + ALLOWANCE + 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Role {
    /// It checks the answer, and reports before any window closes.
    Prompt,
    /// It checks the answer, and is behind for no longer than its allowance in all.
    Away,
    /// It reports anything or nothing, and leaves and comes back as it likes.
    Hostile,
    /// The same, but it has no seat until the answer has been claimed.
    Latecomer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Seat {
    reporter: Option<Reporter>,
    /// What it would take its seat again with.
    allowance: Allowance,
    /// The ticks in which it has held a seat and been behind, but for those that cost it the seat.
    behind: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    now: LogTime,
    frontier: Frontier,
    seats: Vec<Seat>,
    claimed_at: Option<LogTime>,
    is_challenged: bool,
    was_final: bool,
    has_lost_an_honest_seat: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Claim,
    Challenge,
    Report { seat: usize, checked_before: u64 },
    Take(usize),
    Leave(usize),
    Upgrade,
    Tick,
}

struct Market {
    params: GameParams,
    roles: Vec<Role>,
    is_lie: bool,
    has_upgrades: bool,
}

impl State {
    fn is_final(&self) -> bool {
        let is_due = |at: LogTime| self.now >= at.after(WINDOW) && self.frontier.has_passed(at);
        !self.is_challenged && self.claimed_at.is_some_and(is_due)
    }

    /// Whether the answer is still pending so long after its window has closed.
    fn is_held_up(&self, ticks: u64) -> bool {
        let is_due = |at: LogTime| self.now >= at.after(WINDOW + ticks);
        !self.is_challenged && self.claimed_at.is_some_and(is_due) && !self.is_final()
    }

    fn leave(&mut self, params: &GameParams, place: usize) {
        let seat = &mut self.seats[place];
        seat.allowance = seat.reporter.take().expect("it has a seat").leave(params, self.now);
    }
}

impl Market {
    fn count(&self, roles: &[Role]) -> usize {
        self.roles.iter().filter(|role| roles.contains(role)).count()
    }

    fn voters(&self) -> usize {
        self.roles.len() - self.count(&[Role::Latecomer])
    }

    fn is_honest(&self, seat: usize) -> bool {
        matches!(self.roles[seat], Role::Prompt | Role::Away)
    }

    fn tick(&self, state: &mut State) -> Option<()> {
        state.now = state.now.after(1);
        for place in 0..state.seats.len() {
            let seat = &mut state.seats[place];
            let Some(reporter) = seat.reporter else { continue };
            let closes_at = reporter.checked_before().after(WINDOW);
            let is_behind = state.now > closes_at;
            let is_in_time = match self.roles[place] {
                Role::Prompt => state.now < closes_at,
                Role::Away => !is_behind || seat.behind < ALLOWANCE,
                Role::Hostile | Role::Latecomer => true,
            };
            if !is_in_time {
                return None;
            }
            if state.now > reporter.deadline() {
                state.leave(&self.params, place);
                state.has_lost_an_honest_seat |= self.is_honest(place);
            } else {
                seat.behind += u64::from(is_behind);
            }
        }
        Some(())
    }
}

impl Model for Market {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut frontier = Frontier::default();
        let allowance = Allowance::default();
        let seat = |&role: &Role| Seat {
            reporter: (role != Role::Latecomer)
                .then(|| frontier.seat(&self.params, LogTime(0), allowance)),
            allowance,
            behind: 0,
        };
        vec![State {
            now: LogTime(0),
            seats: self.roles.iter().map(seat).collect(),
            frontier,
            claimed_at: None,
            is_challenged: false,
            was_final: false,
            has_lost_an_honest_seat: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        // From then on its game keeps the answer pending.
        if state.is_challenged {
            return;
        }
        let unchallenged_lie = state.claimed_at.filter(|_| self.is_lie);
        actions.extend((state.now.0 < HORIZON).then_some(Action::Tick));
        actions.extend(
            (state.claimed_at.is_none() && state.now.0 <= LAST_CLAIM).then_some(Action::Claim),
        );
        actions
            .extend((unchallenged_lie.is_some() && !state.is_final()).then_some(Action::Challenge));
        actions.extend(self.has_upgrades.then_some(Action::Upgrade));
        for (seat, &role) in self.roles.iter().enumerate() {
            if state.seats[seat].reporter.is_none() {
                let is_later = state.claimed_at.is_some_and(|at| at < state.now);
                actions.extend((role != Role::Latecomer || is_later).then_some(Action::Take(seat)));
                continue;
            }
            // An honest seat reports past a lie only once its challenge has been acknowledged.
            let most = match self.is_honest(seat) {
                true => unchallenged_lie.unwrap_or(state.now),
                false => state.now.after(1),
            };
            actions
                .extend((1..=most.0).map(|checked_before| Action::Report { seat, checked_before }));
            actions.extend((!self.is_honest(seat)).then_some(Action::Leave(seat)));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = State { was_final: before.is_final(), ..before.clone() };
        let (params, now) = (&self.params, state.now);
        match action {
            Action::Claim => state.claimed_at = Some(now),
            Action::Challenge => state.is_challenged = true,
            Action::Report { seat, checked_before } => {
                let reporter = state.seats[seat].reporter.as_mut()?;
                match reporter.report(params, now, Reach::all_before(LogTime(checked_before))) {
                    Err(BadReport::Late) if self.is_honest(seat) => {
                        state.has_lost_an_honest_seat = true
                    }
                    outcome => outcome.ok()?,
                }
            }
            Action::Take(seat) => {
                let seat = &mut state.seats[seat];
                seat.reporter = Some(state.frontier.seat(params, now, seat.allowance));
            }
            Action::Leave(seat) => state.leave(params, seat),
            Action::Upgrade => {
                for reporter in state.seats.iter_mut().filter_map(|seat| seat.reporter.as_mut()) {
                    state.frontier.reopen(params, now, reporter);
                }
            }
            Action::Tick => self.tick(&mut state)?,
        }
        state.frontier.advance(state.seats.iter().filter_map(|seat| seat.reporter));
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("LieWaitsForOneHonestSeat", |market: &Self, state: &State| {
                let honest = market.count(&[Role::Prompt, Role::Away]);
                !(market.is_lie && honest > 0 && state.is_final())
            }),
            Property::always("PromptSeatsDelayNothing", |market: &Self, state: &State| {
                market.count(&[Role::Prompt]) < market.voters() || !state.is_held_up(0)
            }),
            Property::always("DelayIsBounded", |_, state: &State| !state.is_held_up(ALLOWANCE + 1)),
            Property::always("SeatStallsOnce", |_, state: &State| {
                state.seats.iter().all(|seat| seat.behind <= ALLOWANCE)
            }),
            Property::always("HonestSeatIsKept", |_, state: &State| !state.has_lost_an_honest_seat),
            Property::always("FinalStaysFinal", |_, state: &State| {
                !state.was_final || state.is_final()
            }),
            Property::always("NoReportIsAhead", |_, state: &State| {
                let mut reporters = state.seats.iter().filter_map(|seat| seat.reporter);
                reporters.all(|reporter| reporter.checked_before() <= state.now)
            }),
            Property::sometimes("the answer is decided", |_, state: &State| {
                state.is_challenged || state.is_final()
            }),
        ]
    }
}

fn params() -> GameParams {
    GameParams { challenge_window_ms: WINDOW, allowance_ms: ALLOWANCE, ..GameParams::default() }
}

fn verify(roles: &[Role]) {
    verify_answer(roles, true);
    verify_answer(roles, false);
}

fn verify_answer(roles: &[Role], is_lie: bool) {
    check(Market { params: params(), roles: roles.to_vec(), is_lie, has_upgrades: false });
}

fn check<M>(market: M)
where
    M: Model + Send + Sync + 'static,
    M::Action: Clone + Debug + PartialEq,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
{
    let checker = market.checker().finish_when(stateright::HasDiscoveries::AnyFailures);
    let checker = checker.spawn_bfs().join();
    let states = checker.unique_state_count();
    for property in checker.model().properties() {
        if property.expectation == stateright::Expectation::Always
            && let Some(path) = checker.discovery(property.name)
        {
            panic!("broke {} after {states} states: {:?}", property.name, path.into_actions());
        }
    }
    checker.assert_properties();
    println!("{states} states");
}

#[test]
fn a_lie_waits_for_the_only_watcher_whatever_seats_are_taken_later() {
    verify(&[Role::Away, Role::Latecomer]);
}

#[test]
fn a_lie_waits_for_one_seat_that_is_away_though_most_are_false() {
    verify_answer(&[Role::Away, Role::Hostile, Role::Hostile], true);
}

#[test]
fn seats_that_report_in_time_delay_no_payment() {
    verify(&[Role::Prompt, Role::Prompt]);
    verify(&[Role::Prompt, Role::Latecomer]);
}

#[test]
fn an_upgrade_makes_no_final_answer_pending() {
    let roles = vec![Role::Hostile, Role::Latecomer];
    check(Market { params: params(), roles, is_lie: false, has_upgrades: true });
}

#[test]
fn an_answer_stays_final_when_the_seat_that_passed_it_leaves() {
    verify(&[Role::Away, Role::Hostile]);
}

#[test]
fn a_hostile_seat_stalls_for_one_allowance() {
    verify(&[Role::Prompt, Role::Hostile]);
    verify(&[Role::Hostile]);
    verify(&[Role::Hostile, Role::Latecomer]);
}

#[test]
fn with_no_seat_finality_waits_for_nobody() {
    verify(&[]);
    verify(&[Role::Latecomer]);
}

#[test]
fn one_dead_seat_of_two_hundred_holds_the_frontier() {
    for (dead, has_passed) in [(0, true), (1, false), (199, false)] {
        let mut frontier = Frontier::default();
        let mut seats = [frontier.seat(&params(), LogTime(0), Allowance::default()); 200];
        for seat in &mut seats[dead..] {
            seat.report(&params(), LogTime(1), Reach::all_before(LogTime(1))).unwrap();
        }
        frontier.advance(seats.into_iter());
        assert_eq!(frontier.has_passed(LogTime(0)), has_passed, "{dead} dead");
    }
}

#[test]
fn a_report_that_is_repeated_early_or_late_changes_nothing() {
    let before = Frontier::default().seat(&params(), LogTime(1), Allowance::default());
    let late = before.deadline().0 + 1;
    for (now, times, why) in [
        (2, [1, 1], BadReport::Repeated),
        (2, [3, 2], BadReport::Early),
        (2, [2, 3], BadReport::Early),
        (late, [2, 1], BadReport::Late),
        (late, [1, 2], BadReport::Late),
    ] {
        let mut seat = before;
        let [checked_before, answered_before] = times.map(LogTime);
        let reach = Reach { checked_before, answered_before };
        assert_eq!(seat.report(&params(), LogTime(now), reach), Err(why));
        assert_eq!(seat, before);
    }
}

#[test]
fn a_restarted_seat_that_reports_less_of_one_kind_takes_nothing_back() {
    let mut seat = Frontier::default().seat(&params(), LogTime(0), Allowance::default());
    for times in [[1, 2], [2, 0], [0, 3]] {
        let [checked_before, answered_before] = times.map(LogTime);
        seat.report(&params(), LogTime(3), Reach { checked_before, answered_before }).unwrap();
        assert!(seat.checked_before() >= LogTime(1) && seat.answered_before() >= LogTime(2));
    }
    assert_eq!([seat.checked_before(), seat.answered_before()], [2, 3].map(LogTime));
}
