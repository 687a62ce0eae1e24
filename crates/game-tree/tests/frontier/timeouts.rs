//! A model check of the wait before a lost server's timeout, with one honest seat and one hostile seat.
//!
//! The honest seat reports the answers up to any time, as one does that is behind or gives its backlog up.

use stateright::{Model, Property};
use tollgate_game_tree::{Allowance, Frontier, Reporter};
use tollgate_protocol::{GameParams, LogTime, Reach};

use crate::{ALLOWANCE, check, params};

const HONEST: usize = 0;
const HOSTILE: usize = 1;
const LAST_CALL: u64 = 3;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    now: LogTime,
    frontier: Frontier,
    seats: [Option<Reporter>; 2],
    called_at: Option<LogTime>,
    has_volunteer: bool,
    /// The ticks in which the honest seat has left a call unanswered or a report unsent.
    away: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Call,
    Volunteer,
    Report {
        seat: usize,
        reach: Reach,
    },
    /// The hostile seat is left, or is taken by a new key.
    Swap,
    Tick,
}

struct Orphan(GameParams);

impl Orphan {
    /// For how many ticks the server has been past its deadline, and whether it is out.
    fn lateness(&self, state: &State) -> (u64, bool) {
        let Some(called_at) = state.called_at else { return (0, false) };
        let deadline = called_at.after(ALLOWANCE / 2);
        let is_held = state.frontier.holds_timeout(&self.0, state.now, called_at, deadline);
        (state.now.since(deadline), state.now > deadline && !is_held)
    }
}

impl Model for Orphan {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let now = LogTime(0);
        let mut frontier = Frontier::default();
        let seats = [Some(frontier.seat(&self.0, now, Allowance::default())); 2];
        vec![State { now, frontier, seats, called_at: None, has_volunteer: false, away: 0 }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if let (_, true) = self.lateness(state) {
            return;
        }
        actions.push(Action::Swap);
        actions.push(if state.called_at.is_some() { Action::Volunteer } else { Action::Call });
        actions
            .extend((state.called_at.is_some() || state.now.0 < LAST_CALL).then_some(Action::Tick));
        let unanswered = state.called_at.filter(|_| !state.has_volunteer);
        let honest = unanswered.unwrap_or(state.now);
        for checked_before in (0..=state.now.0).map(LogTime) {
            for (seat, answered_before) in [
                (HONEST, honest),
                (HOSTILE, LogTime(0)),
                (HOSTILE, checked_before),
                (HOSTILE, state.now),
            ] {
                let reach = Reach { checked_before, answered_before };
                actions.push(Action::Report { seat, reach });
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        let now = state.now;
        match action {
            Action::Call => state.called_at = Some(now),
            Action::Volunteer => state.has_volunteer = true,
            Action::Report { seat, reach } => {
                state.seats[seat].as_mut()?.report(&self.0, now, reach).ok()?;
            }
            Action::Swap => {
                if state.seats[HOSTILE].take().is_none() {
                    state.seats[HOSTILE] =
                        Some(state.frontier.seat(&self.0, now, Allowance::default()));
                }
            }
            Action::Tick => {
                let has_work = (state.called_at.is_some() && !state.has_volunteer)
                    || state.seats[HONEST]
                        .is_none_or(|seat| seat.checked_before().min(seat.answered_before()) < now);
                state.away += u64::from(has_work);
                state.now = now.after(1);
                for seat in &mut state.seats {
                    seat.take_if(|seat| seat.deadline() < state.now);
                }
            }
        }
        state.frontier.advance(state.seats.into_iter().flatten());
        (state.away <= ALLOWANCE).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("TimeoutWaitsForOneHonestSeat", |model: &Self, state: &State| {
                state.has_volunteer || !model.lateness(state).1
            }),
            Property::always("DelayIsBounded", |model: &Self, state: &State| {
                let (late, is_out) = model.lateness(state);
                is_out || late <= ALLOWANCE
            }),
            Property::always("PromptSeatsDelayNothing", |model: &Self, state: &State| {
                let (late, is_out) = model.lateness(state);
                let mut seats = state.seats.iter().flatten();
                is_out || late == 0 || seats.any(|it| Some(it.answered_before()) <= state.called_at)
            }),
            Property::sometimes(
                "a seat that holds answers back holds no timeout",
                |model: &Self, state: &State| {
                    model.lateness(state) == (1, true) && state.frontier.before() == LogTime(0)
                },
            ),
            Property::sometimes(
                "a seat that has given up its backlog holds a timeout",
                |model: &Self, state: &State| {
                    let (late, is_out) = model.lateness(state);
                    late > 0 && !is_out && state.frontier.before() >= state.now
                },
            ),
            Property::sometimes("only the wait saves the answer", |model: &Self, state: &State| {
                model.lateness(state).0 > 0 && !state.has_volunteer
            }),
        ]
    }
}

#[test]
fn a_timeout_waits_for_a_seat_that_is_away_for_its_whole_allowance_and_no_longer() {
    for challenge_window_ms in [1, 2, 6] {
        check(Orphan(GameParams { challenge_window_ms, ..params() }));
    }
}
