//! The challengers' docket.
//!
//! A challenger learns where its game is from acknowledgements, and what to pick among from the
//! feed. Either can be late or lost, so a game that stands still is looked up at the judge.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::iter;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tollgate_protocol::{
    Act, AnswerNo, Done, Duty, Event, Interval, Lengths, LogTime, Outcome, PartyKey, Refusal,
    Scope, Settings, Status, Topics, Turn,
};
use tollgate_vm::Graph;

use super::case::{Case, Seat, SeatState};
use super::clerk::Clerk;
use super::followers::Followers;
use super::outbox::Outbox;
use super::overheard::Overheard;
use crate::{Docket, Line, PartyNo, Request, Strategy};

/// The games of a set of challengers on one model.
pub struct Prosecution {
    keys: Vec<PartyKey>,
    parties: BTreeMap<PartyKey, PartyNo>,
    cases: FxHashMap<AnswerNo, Case>,
    /// Windows close in the order of the answers. Challenges have an outbox of their own, so that
    /// neither they nor moves can crowd the other out.
    challenges: Outbox<AnswerNo>,
    clerk: Clerk,
    reviewed_at: LogTime,
    /// When to look once more for games that we know nothing of.
    second_look_at: Option<LogTime>,
}

impl Prosecution {
    /// An empty docket for `challengers`.
    pub fn new(
        challengers: &[PartyKey],
        graph: Graph,
        settings: Settings,
        strategy: Arc<dyn Strategy>,
    ) -> Self {
        Self {
            keys: challengers.to_vec(),
            parties: iter::zip(challengers.iter().copied(), (0..).map(PartyNo)).collect(),
            cases: FxHashMap::default(),
            challenges: Outbox::new(challengers.len()),
            clerk: Clerk {
                graph,
                settings,
                followers: Followers::new(strategy.clone(), settings.response_window_ms),
                strategy,
                overheard: Overheard::default(),
                moves: Outbox::new(challengers.len()),
                requests: VecDeque::new(),
                now: LogTime(0),
                last_deadline: LogTime(0),
            },
            reviewed_at: LogTime(0),
            second_look_at: None,
        }
    }

    /// Has each of `parties` challenge an answer, and keep trying while its window is open.
    pub fn challenge(&mut self, answer: AnswerNo, lengths: Lengths, parties: &[PartyNo]) {
        let (whole, now) = (self.clerk.course().whole(lengths), self.clerk.now);
        if !parties.is_empty() {
            self.cases.entry(answer).or_default().seats.reserve_exact(parties.len());
        }
        for &party in parties {
            if self.admit(party, answer, whole, 0, SeatState::Challenging) {
                self.challenges.push(party, now, answer);
            }
        }
    }

    /// Gives a party a seat in a case, unless it has one.
    fn admit(
        &mut self,
        party: PartyNo,
        answer: AnswerNo,
        interval: Interval,
        round: u8,
        state: SeatState,
    ) -> bool {
        let case = self.cases.entry(answer).or_default();
        let Err(index) = case.seat(party) else { return false };
        let line = self.clerk.strategy.line(self.keys[party.index()], answer);
        let place = self.clerk.reach((answer, case), line, interval, round);
        case.seats.insert(index, Seat { party, place, ahead: 0, state });
        if case.seats.len() == 1 {
            case.review_at = self.clerk.now.after(self.clerk.patience_ms());
        }
        true
    }

    fn leave(&mut self, party: PartyNo, answer: AnswerNo) {
        let Entry::Occupied(mut case) = self.cases.entry(answer) else { return };
        case.get_mut().seats.retain(|seat| seat.party != party);
        if case.get().seats.is_empty() {
            self.close(answer, None);
        }
    }

    fn close(&mut self, answer: AnswerNo, status: Option<Status>) {
        self.cases.remove(&answer);
        self.clerk.overheard.forget(answer);
        self.clerk.requests.push_back(Request::Close(answer, status));
    }

    fn look_for_games(&mut self) {
        let reread = |&party| Request::Reread(party, Scope::From(AnswerNo(0)));
        self.clerk.requests.extend(self.parties.values().map(reread));
    }

    fn review(&mut self) {
        let (now, mut doubts) = (self.clerk.now, BTreeMap::<_, Vec<_>>::new());
        for (&answer, case) in self.cases.iter_mut().filter(|(_, case)| case.review_at <= now) {
            case.review_at = now.after(self.clerk.patience_ms());
            case.in_doubt().for_each(|party| doubts.entry(party).or_default().push(answer));
        }
        doubts.values_mut().for_each(|answers| answers.sort());
        let reread = |(party, answers)| Request::Reread(party, Scope::Only(answers));
        self.clerk.requests.extend(doubts.into_iter().map(reread));
        self.reviewed_at = now;
    }

    fn handle_duty(&mut self, party: PartyNo, duty: Duty) {
        let Duty { answer, interval, round, turn, deadline } = duty;
        self.admit(party, answer, interval, round, SeatState::Astray);
        let (clerk, case) = (&mut self.clerk, self.cases.entry(answer).or_default());
        let Ok(index) = case.seat(party) else { return };
        let seat = case.seats[index];
        clerk.last_deadline = clerk.last_deadline.max(deadline.unwrap_or_default());

        // The reply may be older than what acknowledgements have told us since.
        let has_moved = seat.state == SeatState::Waiting && case[seat.place].round < round;
        if seat.state == SeatState::Astray || has_moved {
            let line = case[seat.place].line;
            let place = clerk.reach((answer, case), line, interval, round);
            // The judge does not say who was first, so our own seats line up in order.
            case.is_catching_up = false;
            clerk.arrived((answer, case), index, place, index as u32);
        }
        if let Turn::Pick(roots) = turn {
            case.is_catching_up |= clerk.dissected((answer, case), interval, &roots, deadline);
        }
    }

    fn handle_challenged(&mut self, party: PartyNo, answer: AnswerNo, outcome: Outcome) {
        let (clerk, Some(case)) = (&mut self.clerk, self.cases.get_mut(&answer)) else { return };
        let Ok(index) = case.seat(party) else { return };
        let Seat { place, state: SeatState::Challenging, .. } = case.seats[index] else { return };
        match outcome {
            Ok(Done::Arrived { ahead }) => clerk.arrived((answer, case), index, place, ahead),
            Ok(_) | Err(Refusal::Repeated) => {
                (case.seats[index].state, case.review_at) = (SeatState::Astray, clerk.now);
            }
            Err(Refusal::Busy { retry_after_ms }) => {
                self.challenges.push(party, clerk.now.after(retry_after_ms.into()), answer);
            }
            // Stake comes back as other games end.
            Err(refusal @ (Refusal::Unfunded { .. } | Refusal::NotBonded { .. })) => {
                self.challenges.push(party, clerk.now.after(clerk.patience_ms() / 4), answer);
                clerk.report(party, answer, refusal);
            }
            Err(refusal) => {
                clerk.report(party, answer, refusal);
                self.leave(party, answer);
            }
        }
    }

    fn handle_moved(&mut self, party: PartyNo, answer: AnswerNo, act: &Act, outcome: Outcome) {
        let (clerk, Some(case)) = (&mut self.clerk, self.cases.get_mut(&answer)) else { return };
        let Ok(index) = case.seat(party) else { return };
        let Seat { place, ahead, state: SeatState::Moving(goal), .. } = case.seats[index] else {
            return;
        };
        match (act, outcome) {
            (&Act::Pick { round, .. }, done @ (Ok(_) | Err(Refusal::Repeated))) => {
                let place = case.after_pick(place, round);
                case.seats[index].place = place;
                if place == goal {
                    let ahead = if let Ok(Done::Arrived { ahead }) = done { ahead } else { ahead };
                    clerk.arrived((answer, case), index, place, ahead);
                }
            }
            // The feed is about to say who has won.
            (_, Ok(_) | Err(Refusal::Repeated)) => case.seats[index].state = SeatState::Astray,
            (_, Err(Refusal::Busy { retry_after_ms })) => {
                // It has waited for the others once already.
                case.seats[index].ahead = 0;
                clerk.queue(answer, &mut case.seats[index], retry_after_ms.into());
            }
            (_, Err(Refusal::GameOver)) => self.leave(party, answer),
            (_, Err(refusal)) => {
                case.seats[index].state = SeatState::Astray;
                case.review_at = case.review_at.min(clerk.now.after(clerk.patience_ms() / 10));
                if refusal != Refusal::OutOfTurn {
                    clerk.report(party, answer, refusal);
                }
            }
        }
    }
}

impl Docket for Prosecution {
    fn topics(&self) -> Topics {
        Topics { games: true, ..Topics::default() }
    }

    fn handle_gap(&mut self, now: LogTime) {
        for (&answer, case) in &mut self.cases {
            // What the server owed, it may have paid in the gap.
            (case.review_at, case.demanded) = (now, None);
            self.clerk.followers.set_alarm((answer, case), now);
        }
        self.handle_time(now);
        self.look_for_games();
        // A challenge that we sent before a crash may still be on its way to the log.
        self.second_look_at = Some(now.after(self.clerk.patience_ms()));
    }

    fn handle_time(&mut self, now: LogTime) {
        let now = self.clerk.now.max(now);
        self.clerk.now = now;
        self.clerk.moves.handle_time(now);
        self.challenges.handle_time(now);
        while let Some(answer) = self.clerk.followers.poll(now) {
            if let Some(case) = self.cases.get_mut(&answer) {
                case.alarm = None;
                self.clerk.marshal((answer, case));
            }
        }
        if now.since(self.reviewed_at) >= self.clerk.patience_ms() / 25 {
            self.review();
        }
        if self.second_look_at.take_if(|at| *at <= now).is_some() {
            self.look_for_games();
        }
    }

    fn handle_event(&mut self, event: &Event) {
        match *event {
            Event::Dissected { answer, interval, ref roots } => {
                if let Some(case) = self.cases.get_mut(&answer)
                    && self.clerk.dissected((answer, case), interval, roots, None)
                {
                    case.is_catching_up = false;
                    case.review_at = self.clerk.now.after(self.clerk.patience_ms());
                } else {
                    self.clerk.overheard.insert(answer, interval, roots.clone());
                }
            }
            Event::Dismissed { answer, challenger, .. } => {
                if let Some(&party) = self.parties.get(&challenger) {
                    self.leave(party, answer);
                }
            }
            Event::Cleared { answer, .. } => self.clerk.overheard.forget(answer),
            Event::Settled { answer, status, .. } => self.close(answer, Some(status)),
            Event::Demanded { answer, interval, .. } => {
                self.cases.entry(answer).and_modify(|case| case.demanded = Some(interval));
            }
            Event::Claimed(_) => {}
        }
    }

    fn handle_duties(&mut self, party: PartyNo, scope: &Scope, mut duties: Vec<Duty>) {
        duties.retain(|duty| duty.turn != Turn::Dissect);
        // These were asked about because the games had begun, so those with no duty have ended.
        if let Scope::Only(asked) = scope {
            let open: BTreeSet<_> = duties.iter().map(|duty| duty.answer).collect();
            for answer in asked.iter().filter(|answer| !open.contains(answer)) {
                self.leave(party, *answer);
                // Most likely the answer is settled, and the other seats' games are over too.
                self.cases.entry(*answer).and_modify(|case| case.review_at = self.clerk.now);
            }
        }
        duties.into_iter().for_each(|duty| self.handle_duty(party, duty));
    }

    fn handle_move(&mut self, line: Line, interval: Interval, act: Act) {
        if let Some(answer) = act.answer()
            && let Some(case) = self.cases.get_mut(&answer)
            && let Some(place) = case.find(line, interval)
        {
            self.clerk.decided((answer, case), place, act);
        }
    }

    fn handle_outcome(&mut self, party: PartyNo, act: Act, outcome: Outcome) {
        let Some(answer) = act.answer() else { return };
        let is_challenge = matches!(act, Act::Challenge { .. });
        if is_challenge {
            self.challenges.handle_return(party);
        } else {
            self.clerk.moves.handle_return(party);
        }
        match outcome {
            Err(Refusal::Settled(status)) if self.cases.contains_key(&answer) => {
                self.close(answer, Some(status));
            }
            _ if is_challenge => self.handle_challenged(party, answer, outcome),
            _ => self.handle_moved(party, answer, &act, outcome),
        }
    }

    fn poll_request(&mut self) -> Option<Request> {
        self.clerk.requests.pop_front()
    }

    fn poll_acts(&mut self) -> Option<(PartyNo, Vec<Act>)> {
        self.clerk.poll_moves(&mut self.cases).or_else(|| {
            self.challenges.poll(|_, answer, acts| {
                acts.extend(self.cases.contains_key(&answer).then_some(Act::Challenge { answer }));
            })
        })
    }

    fn open_answers(&self) -> usize {
        self.cases.len()
    }
}
