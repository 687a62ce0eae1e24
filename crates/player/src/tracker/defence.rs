//! The servers' game tracker. The feed names every dissection that is owed, so there is little to
//! track.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::iter;

use rustc_hash::FxHashMap;
use tollgate_protocol::{
    AnswerNo, Event, Interval, LogTime, Outcome, PartyKey, PendingMove, Refusal, Scope, Status,
    Topics, Transaction, Turn,
};

use super::outbox::Outbox;
use super::settled::Settled;
use crate::{GameTracker, Line, PartyNo, Request};

/// The dissections that a set of servers owes.
pub struct Defender {
    parties: BTreeMap<PartyKey, PartyNo>,
    disputes: FxHashMap<AnswerNo, Dispute>,
    settled: Settled,
    outbox: Outbox<(LogTime, AnswerNo, Interval)>,
    requests: VecDeque<Request>,
    now: LogTime,
    /// Whether it goes by the ends of the graces, and not by the servers' own deadlines.
    is_standby: bool,
}

struct Dispute {
    server: PartyNo,
    owed: BTreeMap<Interval, Owed>,
    /// Nothing has been heard of it since a gap in the feed, in which it may have ended.
    is_in_doubt: bool,
}

struct Owed {
    deadline: LogTime,
    /// Here from when it is worked out until it is sent, and again if it comes back.
    unsent: Option<Transaction>,
}

impl Defender {
    /// An empty game tracker for `servers`.
    pub fn new(servers: &[PartyKey]) -> Self {
        Self {
            parties: iter::zip(servers.iter().copied(), (0..).map(PartyNo)).collect(),
            disputes: FxHashMap::default(),
            settled: Settled::default(),
            outbox: Outbox::new(servers.len()),
            requests: VecDeque::new(),
            now: LogTime(0),
            is_standby: false,
        }
    }

    pub(super) fn of_standby(servers: &[PartyKey]) -> Self {
        Self { is_standby: true, ..Self::new(servers) }
    }

    fn owe(&mut self, server: PartyNo, mut pending_move: PendingMove) {
        if self.is_standby {
            let grace_ms = std::mem::take(&mut pending_move.grace_ms);
            pending_move.deadline = pending_move.deadline.map(|deadline| deadline.after(grace_ms));
        }
        let (Turn::Dissect, Some(deadline)) = (&pending_move.turn, pending_move.deadline) else {
            return;
        };
        let new = Dispute { server, owed: BTreeMap::new(), is_in_doubt: false };
        let dispute = self.disputes.entry(pending_move.answer).or_insert(new);
        dispute.is_in_doubt = false;
        if let Entry::Vacant(entry) = dispute.owed.entry(pending_move.interval) {
            entry.insert(Owed { deadline, unsent: None });
            self.requests.push_back(Request::Respond(Line::default(), pending_move));
        }
    }

    fn queue(
        &mut self,
        answer: AnswerNo,
        interval: Interval,
        transaction: Transaction,
        from: LogTime,
    ) {
        if let Some(dispute) = self.disputes.get_mut(&answer)
            && let Some(owed) = dispute.owed.get_mut(&interval)
        {
            owed.unsent = Some(transaction);
            self.outbox.push(dispute.server, from, (owed.deadline, answer, interval));
        }
    }

    /// Whether it has been asked for a move on `answer` since that was last cleared.
    pub(super) fn is_defending(&self, answer: AnswerNo) -> bool {
        self.disputes.contains_key(&answer)
    }

    /// Gives up a move that someone else has made.
    pub(super) fn withdraw(&mut self, answer: AnswerNo, interval: Interval) {
        if self.disputes.get_mut(&answer).and_then(|it| it.owed.remove(&interval)).is_some() {
            self.requests.push_back(Request::Withdraw(answer, interval));
        }
    }

    fn close(&mut self, answer: AnswerNo, status: Option<Status>) {
        self.disputes.remove(&answer);
        if status.is_some() {
            self.settled.insert(answer);
        }
        self.requests.push_back(Request::Close(answer, status));
    }
}

impl GameTracker for Defender {
    fn topics(&self) -> Topics {
        Topics { servers: self.parties.keys().copied().collect(), ..Topics::default() }
    }

    fn handle_gap(&mut self, now: LogTime) {
        self.handle_time(now);
        self.disputes.values_mut().for_each(|dispute| dispute.is_in_doubt = true);
        let reread = |&party| Request::Reread(party, Scope::From(AnswerNo(0)));
        self.requests.extend(self.parties.values().map(reread));
    }

    fn handle_time(&mut self, now: LogTime) {
        self.now = self.now.max(now);
        self.outbox.handle_time(self.now);
    }

    fn handle_event(&mut self, event: &Event) {
        match *event {
            Event::Demanded { answer, server, interval, deadline, grace_ms, sequence, .. } => {
                if let Some(&server) = self.parties.get(&server) {
                    // A dissection names its interval, so the round makes no difference to it.
                    let pending_move = PendingMove {
                        answer,
                        interval,
                        round: 0,
                        turn: Turn::Dissect,
                        deadline: Some(deadline),
                        sequence: Some(sequence),
                        grace_ms,
                        is_lodged: false,
                        is_following: false,
                    };
                    self.owe(server, pending_move);
                }
            }
            // A game that waits for a dissection cannot be lost, so none is owed on a cleared answer.
            Event::Cleared { answer, .. } => self.close(answer, None),
            Event::Settled { answer, status, .. } => self.close(answer, Some(status)),
            _ => {}
        }
    }

    fn handle_pending_moves(&mut self, party: PartyNo, _: &Scope, pending_moves: Vec<PendingMove>) {
        for pending_move in pending_moves {
            if !self.settled.contains(pending_move.answer) {
                self.owe(party, pending_move);
            }
        }
        // Nothing is owed on the rest. Work on them would take time that no deadline allows for.
        let ended = self.disputes.extract_if(|_, it| it.server == party && it.is_in_doubt);
        self.requests.extend(ended.map(|(answer, _)| Request::Close(answer, None)));
    }

    fn handle_move(&mut self, _: Line, interval: Interval, transaction: Transaction) {
        if let Some(answer) = transaction.answer() {
            self.queue(answer, interval, transaction, self.now);
        }
    }

    fn handle_outcome(&mut self, party: PartyNo, transaction: Transaction, outcome: Outcome) {
        self.outbox.handle_return(party);
        let Transaction::Dissect { answer, interval, .. } = transaction else { return };
        match outcome {
            Ok(_) | Err(Refusal::Repeated) => {}
            Err(Refusal::Busy { retry_after_ms }) => {
                return self.queue(
                    answer,
                    interval,
                    transaction,
                    self.now.after(retry_after_ms.into()),
                );
            }
            Err(Refusal::Settled(status)) => self.close(answer, Some(status)),
            Err(refusal) => self.requests.push_back(Request::Report(party, answer, refusal)),
        }
        if let Some(dispute) = self.disputes.get_mut(&answer) {
            dispute.owed.remove(&interval);
        }
    }

    fn poll_request(&mut self) -> Option<Request> {
        self.requests.pop_front()
    }

    fn poll_transactions(&mut self) -> Option<(PartyNo, Vec<Transaction>)> {
        self.outbox.poll(|_, (_, answer, interval), transactions| {
            let owed =
                self.disputes.get_mut(&answer).and_then(|dispute| dispute.owed.get_mut(&interval));
            transactions.extend(owed.and_then(|owed| owed.unsent.take()));
        })
    }

    fn open_answers(&self) -> usize {
        self.disputes.len()
    }
}
