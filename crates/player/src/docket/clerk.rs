//! Moves a challengers' case along: from a dissection to a request for the pick, from the pick to
//! the outbox, and from its acknowledgement to the next place.

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tollgate_protocol::{
    Act, AnswerNo, Course, Duty, Interval, LogTime, Refusal, Root, Settings, Turn,
};
use tollgate_vm::Graph;

use super::case::{Case, Place, PlaceNo, Seat, SeatState, WayOn};
use super::followers::{Advice, Followers};
use super::outbox::Outbox;
use super::overheard::Overheard;
use crate::{Line, PartyNo, Request, Strategy};

/// All that the cases of one docket share.
pub(super) struct Clerk {
    pub graph: Graph,
    pub settings: Settings,
    pub strategy: Arc<dyn Strategy>,
    pub overheard: Overheard,
    pub followers: Followers,
    /// By when the move fell due.
    pub moves: Outbox<(LogTime, AnswerNo)>,
    pub requests: VecDeque<Request>,
    pub now: LogTime,
    /// The latest of the deadlines that the judge has told us.
    pub last_deadline: LogTime,
}

impl Clerk {
    pub fn course(&self) -> Course<'_> {
        Course::new(&self.graph, self.settings.arity)
    }

    /// How long a game may stand still before the judge is asked. It leaves most of the response
    /// window for the move, should that turn out to have been owed all along.
    pub fn patience_ms(&self) -> u64 {
        self.settings.response_window_ms / 4
    }

    /// The place at `interval` on `line`. If it is new, its move is asked for as soon as can be.
    pub fn reach(
        &mut self,
        (answer, case): (AnswerNo, &mut Case),
        line: Line,
        interval: Interval,
        round: u8,
    ) -> PlaceNo {
        if let Some(place) = case.find(line, interval) {
            return place;
        }
        let place = case.add(line, interval, round);
        if interval.lone_step().is_some() {
            self.ask(answer, &mut case[place], Turn::Prove, None);
        } else if let Some(roots) = self.overheard.get(answer, interval) {
            self.ask(answer, &mut case[place], Turn::Pick(roots), None);
        }
        place
    }

    /// Takes in a dissection. Says whether any place was waiting for it.
    pub fn dissected(
        &mut self,
        (answer, case): (AnswerNo, &mut Case),
        interval: Interval,
        roots: &Arc<[Root]>,
        deadline: Option<LogTime>,
    ) -> bool {
        let is_waiting = |&place: &PlaceNo| matches!(case[place].way_on, WayOn::Undissected);
        let waiting: Vec<_> = case.places_at(interval).filter(is_waiting).collect();
        for &place in &waiting {
            self.ask(answer, &mut case[place], Turn::Pick(roots.clone()), deadline);
        }
        !waiting.is_empty()
    }

    /// Takes in the move for a place, and sends on their way the seats that were waiting for it.
    pub fn decided(&mut self, (answer, case): (AnswerNo, &mut Case), place: PlaceNo, act: Act) {
        let Place { line, interval, round, way_on: WayOn::Undecided } = case[place] else { return };
        case[place].way_on = match act {
            Act::Pick { segment, .. } => {
                let next = self.course().segment(interval, segment);
                let next = next.expect("a strategy picks one of the interval's segments");
                WayOn::Pick(act, self.reach((answer, case), line, next, round + 1))
            }
            _ => WayOn::Proof(act),
        };
        case.decided_at = self.now;
        for seat in &mut case.seats {
            if (seat.place, seat.state) == (place, SeatState::Waiting) {
                seat.state = SeatState::Following(self.now);
            }
        }
        self.marshal((answer, case));
    }

    /// Looks again at every seat that stays behind.
    pub fn marshal(&mut self, (answer, case): (AnswerNo, &mut Case)) {
        (0..case.seats.len()).for_each(|seat| self.consider((answer, case), seat));
    }

    fn consider(&mut self, (answer, case): (AnswerNo, &mut Case), index: usize) {
        let seat @ Seat { state: SeatState::Following(since), .. } = case.seats[index] else {
            return;
        };
        if let Advice::Stay(until) = self.followers.advise(case, seat, since, self.now) {
            self.followers.set_alarm((answer, case), until);
        } else {
            case.seats[index].state = SeatState::Queued;
            self.moves.push(seat.party, self.now, (since, answer));
        }
    }

    /// The judge has said that a seat is at `place`.
    pub fn arrived(
        &mut self,
        (answer, case): (AnswerNo, &mut Case),
        seat: usize,
        place: PlaceNo,
        ahead: u32,
    ) {
        let party = case.seats[seat].party;
        case.seats[seat] = Seat { party, place, ahead, state: SeatState::Waiting };
        match case[place].way_on {
            WayOn::Pick(..) | WayOn::Proof(_) => {
                case.seats[seat].state = SeatState::Following(self.now);
                self.consider((answer, case), seat);
            }
            WayOn::Undissected if case.is_catching_up && ahead > 0 => {
                (case.review_at, case.is_catching_up) = (self.now, false);
            }
            WayOn::Undissected | WayOn::Undecided => {}
        }
    }

    /// The next party's moves.
    pub fn poll_moves(
        &mut self,
        cases: &mut FxHashMap<AnswerNo, Case>,
    ) -> Option<(PartyNo, Vec<Act>)> {
        self.moves.poll(|party, (since, answer), acts| {
            let Some(case) = cases.get_mut(&answer) else { return };
            let is_queued = |&seat: &usize| case.seats[seat].state == SeatState::Queued;
            let Some(seat) = case.seat(party).ok().filter(is_queued) else { return };
            // The game may have moved on while the seat was in the outbox.
            match self.followers.advise(case, case.seats[seat], since, self.now) {
                Advice::MakeAll => case.write_moves(seat, usize::MAX, acts),
                Advice::MakeOne => case.write_moves(seat, 1, acts),
                Advice::Stay(until) => {
                    case.seats[seat].state = SeatState::Following(since);
                    self.followers.set_alarm((answer, case), until);
                }
            }
        })
    }

    pub fn queue(&mut self, answer: AnswerNo, seat: &mut Seat, delay_ms: u64) {
        seat.state = SeatState::Queued;
        self.moves.push(seat.party, self.now.after(delay_ms), (self.now, answer));
    }

    pub fn report(&mut self, party: PartyNo, answer: AnswerNo, refusal: Refusal) {
        self.requests.push_back(Request::Report(party, answer, refusal));
    }

    fn ask(&mut self, answer: AnswerNo, place: &mut Place, turn: Turn, deadline: Option<LogTime>) {
        // The feed does not say when a pick is due. The guess serves only to order the work, and must
        // not put a new move before the old ones whose true deadlines are known.
        let guess = self.now.after(self.settings.response_window_ms).max(self.last_deadline);
        let Place { line, interval, round, .. } = *place;
        let duty = Duty { answer, interval, round, turn, deadline: deadline.or(Some(guess)) };
        place.way_on = WayOn::Undecided;
        self.requests.push_back(Request::Respond(line, duty));
    }
}
