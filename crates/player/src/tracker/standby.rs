//! A standby's game tracker: the servers' own, with each demand heard late.
//!
//! A demand is held until the time that the judge gave with it. A server that is up has nearly always
//! moved by then, so the standby has neither replayed nor sent anything.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_protocol::{
    AnswerNo, Event, GameParams, Interval, LogTime, Outcome, PartyKey, PendingMove, Refusal, Scope,
    Topics, Transaction,
};

use crate::{Defender, GameTracker, Line, PartyNo, Request};

/// The dissections that a set of servers is late with. A [`PartyNo`] is one of the servers, and the
/// transactions for it are for its standby to sign.
pub struct Standby {
    defence: Defender,
    /// The demands that are still left to their servers, each with the time until which.
    held: BTreeMap<AnswerNo, BTreeMap<Interval, (LogTime, Event)>>,
    /// The same, in order of time.
    agenda: BTreeSet<(LogTime, AnswerNo, Interval)>,
    /// How soon to try again for a server that has not named this standby.
    retry_after_ms: u32,
}

impl Standby {
    /// An empty game tracker for the standby of `servers`.
    pub fn new(servers: &[PartyKey], settings: &GameParams) -> Self {
        Self {
            defence: Defender::of_standby(servers),
            held: BTreeMap::new(),
            agenda: BTreeSet::new(),
            retry_after_ms: (settings.response_window_ms / 2).try_into().unwrap_or(u32::MAX),
        }
    }

    fn take_held(&mut self, answer: AnswerNo, interval: Interval) -> Option<Event> {
        let demands = self.held.get_mut(&answer)?;
        let (until, demand) = demands.remove(&interval)?;
        if demands.is_empty() {
            self.held.remove(&answer);
        }
        self.agenda.remove(&(until, answer, interval));
        Some(demand)
    }
}

impl GameTracker for Standby {
    fn topics(&self) -> Topics {
        Topics { dissections: true, ..self.defence.topics() }
    }

    /// The judge does not say since when a pending move has been owed, so all that it lists is
    /// begun at once.
    fn handle_gap(&mut self, now: LogTime) {
        self.held.clear();
        self.agenda.clear();
        self.defence.handle_gap(now);
    }

    fn handle_time(&mut self, now: LogTime) {
        self.defence.handle_time(now);
        while let Some(&(_, answer, interval)) = self.agenda.first().filter(|it| it.0 <= now) {
            let demand = self.take_held(answer, interval).expect("the agenda lists what is held");
            self.defence.handle_event(&demand);
        }
    }

    fn handle_event(&mut self, event: &Event) {
        match *event {
            Event::Demanded { answer, interval, standby_at, .. } => {
                self.take_held(answer, interval);
                self.held.entry(answer).or_default().insert(interval, (standby_at, event.clone()));
                self.agenda.insert((standby_at, answer, interval));
            }
            // Later deadlines no longer count this move, so no time may go to it.
            Event::Dissected { answer, interval, .. } => {
                self.take_held(answer, interval);
                self.defence.withdraw(answer, interval);
            }
            Event::Cleared { answer, .. } | Event::Settled { answer, .. } => {
                for (interval, (until, _)) in self.held.remove(&answer).unwrap_or_default() {
                    self.agenda.remove(&(until, answer, interval));
                }
                if matches!(event, Event::Settled { .. }) || self.defence.is_defending(answer) {
                    self.defence.handle_event(event);
                }
            }
            Event::Claimed(_)
            | Event::Called { .. }
            | Event::Refunded { .. }
            | Event::Audit { .. }
            | Event::Dismissed { .. } => {}
        }
    }

    fn handle_pending_moves(
        &mut self,
        party: PartyNo,
        scope: &Scope,
        mut pending_moves: Vec<PendingMove>,
    ) {
        for pending_move in &pending_moves {
            self.take_held(pending_move.answer, pending_move.interval);
        }
        // To work these out again after a restart would use up all the time that it had in hand.
        pending_moves.retain(|pending_move| !pending_move.is_lodged);
        self.defence.handle_pending_moves(party, scope, pending_moves);
    }

    fn handle_move(&mut self, line: Line, interval: Interval, transaction: Transaction) {
        self.defence.handle_move(line, interval, transaction);
    }

    fn handle_outcome(&mut self, party: PartyNo, transaction: Transaction, outcome: Outcome) {
        // The server may yet name this standby before the deadline.
        let outcome = match outcome {
            Err(Refusal::OutOfTurn) => Err(Refusal::Busy { retry_after_ms: self.retry_after_ms }),
            other => other,
        };
        self.defence.handle_outcome(party, transaction, outcome);
    }

    fn poll_request(&mut self) -> Option<Request> {
        self.defence.poll_request()
    }

    fn poll_transactions(&mut self) -> Option<(PartyNo, Vec<Transaction>)> {
        self.defence.poll_transactions()
    }

    fn open_answers(&self) -> usize {
        self.defence.open_answers()
    }

    fn is_idle(&self) -> bool {
        self.agenda.is_empty() && self.defence.is_idle()
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use tollgate_protocol::{NodeIndex, SequenceNo, Turn};

    use super::*;

    const SERVER: PartyKey = PartyKey([1; 32]);
    const INTERVAL: Interval = Interval::Nodes { start: NodeIndex(0), end: NodeIndex(9) };
    const STANDBY_AT: LogTime = LogTime(100);

    fn pending_move(answer: u64) -> PendingMove {
        PendingMove {
            answer: AnswerNo(answer),
            interval: INTERVAL,
            round: 0,
            turn: Turn::Dissect,
            deadline: Some(LogTime(100_000)),
            sequence: Some(SequenceNo(answer)),
            grace_ms: 0,
            is_lodged: false,
            is_following: false,
        }
    }

    fn demanded(answer: u64) -> Event {
        Event::Demanded {
            answer: AnswerNo(answer),
            server: SERVER,
            interval: INTERVAL,
            deadline: LogTime(100_000),
            standby_at: STANDBY_AT,
            grace_ms: 0,
            sequence: SequenceNo(answer),
        }
    }

    fn dissected(answer: u64) -> Event {
        Event::Dissected {
            answer: AnswerNo(answer),
            server: SERVER,
            interval: INTERVAL,
            roots: [].into(),
            sequence: SequenceNo(9),
        }
    }

    fn standby() -> Standby {
        Standby::new(&[SERVER], &GameParams::default())
    }

    fn requests(standby: &mut Standby) -> Vec<Request> {
        iter::from_fn(|| standby.poll_request()).collect()
    }

    #[test]
    fn it_works_only_on_what_the_server_is_late_with_and_only_until_the_server_makes_it() {
        let mut standby = standby();
        for event in [demanded(1), demanded(2), dissected(1)] {
            standby.handle_event(&event);
        }
        standby.handle_time(LogTime(STANDBY_AT.0 - 1));
        assert_eq!(requests(&mut standby), []);
        standby.handle_time(STANDBY_AT);
        assert_eq!(requests(&mut standby), [Request::Respond(Line::default(), pending_move(2))]);
        standby.handle_event(&dissected(2));
        assert_eq!(requests(&mut standby), [Request::Withdraw(AnswerNo(2), INTERVAL)]);
    }

    #[test]
    fn after_a_restart_it_begins_at_once_on_all_that_it_has_not_lodged() {
        let mut standby = standby();
        let pending_moves =
            vec![PendingMove { is_lodged: true, ..pending_move(1) }, pending_move(2)];
        standby.handle_pending_moves(PartyNo(0), &Scope::From(AnswerNo(0)), pending_moves);
        assert_eq!(requests(&mut standby), [Request::Respond(Line::default(), pending_move(2))]);
    }

    #[test]
    fn a_move_with_a_grace_waits_for_those_that_are_due_before_that_ends() {
        let (mut standby, deadline, grace_ms) = (standby(), LogTime(90_000), 20_000);
        let (answer, interval, sequence) = (AnswerNo(1), INTERVAL, SequenceNo(1));
        let (server, standby_at) = (SERVER, STANDBY_AT);
        let demand =
            Event::Demanded { answer, server, interval, deadline, standby_at, grace_ms, sequence };
        standby.handle_event(&demand);
        standby.handle_time(STANDBY_AT);
        let pending_moves = vec![
            PendingMove { deadline: Some(deadline), grace_ms, ..pending_move(2) },
            pending_move(3),
        ];
        standby.handle_pending_moves(PartyNo(0), &Scope::From(AnswerNo(0)), pending_moves);
        let transaction =
            |no| Transaction::Dissect { answer: AnswerNo(no), interval, roots: [].into() };
        (1..=3).for_each(|no| standby.handle_move(Line::default(), interval, transaction(no)));
        assert_eq!(
            standby.poll_transactions(),
            Some((PartyNo(0), [3, 1, 2].map(transaction).into()))
        );
    }

    #[test]
    fn it_offers_a_move_again_while_the_server_may_still_name_it() {
        let mut standby = standby();
        standby.handle_event(&demanded(1));
        standby.handle_time(STANDBY_AT);
        let transaction =
            Transaction::Dissect { answer: AnswerNo(1), interval: INTERVAL, roots: [].into() };
        standby.handle_move(Line::default(), INTERVAL, transaction.clone());
        let sent = standby.poll_transactions();
        standby.handle_outcome(PartyNo(0), transaction, Err(Refusal::OutOfTurn));
        assert_eq!(standby.poll_transactions(), None);
        standby.handle_time(STANDBY_AT.after(GameParams::default().response_window_ms));
        assert!(sent.is_some() && standby.poll_transactions() == sent);
    }
}
