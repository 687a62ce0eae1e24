//! The challengers' game tracker.
//!
//! A challenger learns where its game is from acknowledgements, and what to pick among from the
//! feed. Either can be late or lost, so a game that stands still is looked up at the judge.
//!
//! `dispute` is the state, and `planner` moves it along while all goes well. `outcomes` takes in the
//! acknowledgements, and `review` does the looking up. `audits` are the moves that come before any game.

mod audits;
mod dispute;
mod followers;
mod outcomes;
mod overheard;
mod parked;
mod planner;
mod review;
mod shuffle;

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::{iter, mem};

use rustc_hash::FxHashMap;
use tollgate_protocol::{
    AnswerNo, Answers, By, Credits, Event, GameParams, Interval, LogTime, Outcome, PartyKey,
    PendingMove, Scope, Status, Topics, Transaction, Transcript,
};
use tollgate_vm::Graph;

use self::audits::Audits;
use self::dispute::{Dispute, GameState};
use self::overheard::Dissection;
use self::parked::Unfunded;
use self::planner::{MOST_NAMED_CHALLENGERS, Planner};
use self::shuffle::{Shuffle, Waiting};
use super::outbox::Outbox;
use super::settled::Settled;
use crate::trace::ANY_RUN;
use crate::{Arrival, GameTracker, Line, PartyNo, Request, Strategy};

/// The games and the audits of a set of challengers on one model.
pub struct Challenger {
    keys: Vec<PartyKey>,
    parties: BTreeMap<PartyKey, PartyNo>,
    disputes: FxHashMap<AnswerNo, Dispute>,
    /// Challenges have an outbox of their own, so that neither they nor moves can crowd the other out.
    challenges: Outbox<Waiting>,
    shuffle: Shuffle,
    /// For each party.
    parked: Vec<Unfunded>,
    parked_seen_at: LogTime,
    has_stopped_challenging: bool,
    /// The parties whose games have ended, perhaps by timeout, on answers that may still be pending.
    unfinished: FxHashMap<AnswerNo, Vec<PartyNo>>,
    /// A time by which the judge has shown such games to be over. The feed may be far behind it.
    lost_by: LogTime,
    audits: Audits,
    planner: Planner,
    settled: Settled,
    reviewed_at: LogTime,
    /// When to look once more for games that we know nothing of.
    second_look_at: Option<LogTime>,
}

impl Challenger {
    /// An empty game tracker for `challengers`.
    pub fn new(
        challengers: &[PartyKey],
        graph: Graph,
        settings: GameParams,
        strategy: Arc<dyn Strategy>,
    ) -> Self {
        Self {
            keys: challengers.to_vec(),
            parties: iter::zip(challengers.iter().copied(), (0..).map(PartyNo)).collect(),
            disputes: FxHashMap::default(),
            challenges: Outbox::new(challengers.len()),
            shuffle: Shuffle::new(challengers.first(), &settings),
            parked: challengers.iter().map(|_| Unfunded::default()).collect(),
            parked_seen_at: LogTime(0),
            has_stopped_challenging: false,
            unfinished: FxHashMap::default(),
            lost_by: LogTime(0),
            audits: Audits::new(challengers.len()),
            planner: Planner::new(challengers.len(), graph, settings, strategy),
            settled: Settled::default(),
            reviewed_at: LogTime(0),
            second_look_at: None,
        }
    }

    /// The same game tracker, which tells of its parties' [arrivals](GameTracker::poll_arrival).
    pub fn with_arrivals(mut self) -> Self {
        self.planner.arrivals = Some(Default::default());
        self
    }

    /// Has each of `parties` challenge an answer, and keep trying while its window is open. Each
    /// offers the user a refund out of its balance.
    pub fn challenge(&mut self, transcript: &Transcript, parties: &[PartyNo]) {
        if parties.is_empty() || self.has_stopped_challenging {
            return;
        }
        let whole = self.planner.bisection().whole(transcript.lengths());
        self.enter(self.shuffle.place(transcript, self.planner.now), whole, parties);
    }

    /// Whether challenges that have been refused for want of stake stay where they are, whatever comes free.
    pub fn keep_parked(&mut self, is_shut: bool) {
        let is_shut = is_shut || self.has_stopped_challenging;
        self.parked.iter_mut().for_each(|parked| parked.is_shut = is_shut);
    }

    /// Takes on no more challenges, and keeps those that are parked for good. Open games go on.
    pub fn stop_challenging(&mut self) {
        self.has_stopped_challenging = true;
        self.keep_parked(true);
    }

    /// Queues a challenge for each of `parties` that has no game on the answer.
    fn enter(&mut self, waiting: Waiting, whole: Interval, parties: &[PartyNo]) {
        let (answer, now) = (waiting.answer, self.planner.now);
        let dispute = self.disputes.entry(answer).or_insert_with(|| self.planner.open(answer));
        dispute.games.reserve_exact(parties.len());
        for &party in parties {
            let challenger = (party, self.keys[party.index()]);
            if self.planner.admit(dispute, challenger, whole, 0, GameState::Challenging) {
                dispute.unanswered_challenges += 1;
                self.challenges.push(party, now, waiting);
            }
        }
    }

    fn unpark(&mut self, now: LogTime) {
        // A crowd has thousands of parties, and is told the same time with every event batch.
        if mem::replace(&mut self.parked_seen_at, now) == now {
            return;
        }
        let next_look = now.after(self.planner.retry_ms());
        for (parked, party) in iter::zip(&mut self.parked, (0..).map(PartyNo)) {
            for answer in parked.take_due(now, next_look, |it| self.disputes.contains_key(&it)) {
                self.challenges.push(party, now, Waiting::unparked(answer));
            }
        }
    }

    /// The party's game is over, and may have timed out.
    fn end_game(&mut self, party: PartyNo, answer: AnswerNo) {
        let Some(dispute) = self.disputes.get(&answer) else { return };
        let has_hope = dispute.game_of(party).is_ok_and(|index| !dispute.games[index].is_hopeless);
        if has_hope && self.planner.strategy.resumes() {
            self.unfinished.entry(answer).or_default().push(party);
        }
        self.leave(party, answer);
    }

    /// The news may be of the loss that a game has been resumed from. Only the judge can say.
    fn handle_timeout(&mut self, party: PartyNo, answer: AnswerNo) {
        let Some(dispute) = self.disputes.get_mut(&answer) else { return };
        match dispute.game_of(party).map(|index| &mut dispute.games[index]) {
            Ok(game) if game.resumes => {
                if game.state != GameState::Challenging {
                    (game.state, dispute.review_at) = (GameState::Astray, self.planner.now);
                }
            }
            _ => self.end_game(party, answer),
        }
    }

    fn resume(&mut self, party: PartyNo, answer: AnswerNo) {
        let (planner, challenger) = (&mut self.planner, (party, self.keys[party.index()]));
        let dispute = self.disputes.entry(answer).or_insert_with(|| planner.open(answer));
        // The judge will say where the game stands.
        if planner.admit(dispute, challenger, ANY_RUN, 0, GameState::Challenging) {
            let index = dispute.game_of(party).expect("it has been admitted");
            dispute.games[index].resumes = true;
            dispute.unanswered_challenges += 1;
            self.send_or_park(party, answer);
        }
    }

    /// Queues an urgent challenge, unless the party must take on nothing new for now.
    fn send_or_park(&mut self, party: PartyNo, answer: AnswerNo) {
        let now = self.planner.now;
        match &mut self.parked[party.index()] {
            parked if parked.is_shut => parked.insert(answer, Credits::ZERO, now),
            _ => self.challenges.push(party, now, Waiting::urgent(answer)),
        }
    }

    fn leave(&mut self, party: PartyNo, answer: AnswerNo) {
        let Entry::Occupied(mut dispute) = self.disputes.entry(answer) else { return };
        dispute.get_mut().games.retain(|game| game.party != party);
        if dispute.get().games.is_empty() {
            self.close(answer, None);
        }
        self.audit_outlives_game(party, answer);
    }

    fn close(&mut self, answer: AnswerNo, status: Option<Status>) {
        self.disputes.remove(&answer);
        if status.is_some() {
            self.settled.insert(answer);
            self.unfinished.remove(&answer);
        }
        self.planner.overheard.forget(answer);
        self.planner.requests.push_back(Request::Close(answer, status));
        self.audit_outlives_dispute(answer, status.is_some());
    }
}

impl GameTracker for Challenger {
    fn topics(&self) -> Topics {
        let named = self.keys.iter().copied().filter(|_| self.planner.is_told_late);
        let audits = self.keys.len() > MOST_NAMED_CHALLENGERS;
        let auditors = self.keys.iter().copied().filter(|_| !audits).collect();
        Topics { games: true, challengers: named.collect(), audits, auditors, ..Topics::default() }
    }

    fn handle_gap(&mut self, now: LogTime) {
        for dispute in self.disputes.values_mut() {
            // What the server owed, it may have paid in the gap.
            (dispute.review_at, dispute.demanded) = (now, None);
            dispute.is_in_doubt = true;
            // So may followers have been called. They act as if they had been.
            dispute.games.iter_mut().for_each(|game| game.is_follower = false);
            self.planner.followers.set_alarm(dispute, now);
        }
        self.audits.handle_gap();
        self.handle_time(now);
        self.look_for_games();
        // A challenge that we sent before a crash may still be on its way to the log.
        self.second_look_at = Some(now.after(self.planner.patience_ms()));
    }

    fn handle_time(&mut self, now: LogTime) {
        let now = self.planner.now.max(now);
        self.planner.now = now;
        self.planner.moves.handle_time(now);
        self.challenges.handle_time(now);
        self.unpark(now);
        self.audits.handle_time(now);
        while let Some(answer) = self.planner.followers.poll(now) {
            if let Some(dispute) = self.disputes.get_mut(&answer) {
                dispute.alarm = None;
                self.planner.reconsider(dispute);
            }
        }
        self.review_if_due();
    }

    fn handle_feed_time(&mut self, now: LogTime) {
        self.planner.followers.heard_at = now;
    }

    fn handle_event(&mut self, event: &Event) {
        match *event {
            Event::Dissected { answer, interval, ref roots, sequence, .. } => {
                let dissection = Dissection { roots: roots.clone(), sequence };
                if let Some(dispute) = self.disputes.get_mut(&answer)
                    && self.planner.dissected(dispute, interval, &dissection)
                {
                    dispute.is_catching_up = false;
                    // The line moves on without a game that is astray, whose deadline runs meanwhile.
                    if !dispute.needs_review() {
                        dispute.review_at = self.planner.now.after(self.planner.patience_ms());
                    }
                } else {
                    self.planner.overheard.insert(answer, interval, dissection);
                }
            }
            Event::Called { answer, sequence } => match self.disputes.get_mut(&answer) {
                Some(dispute) => self.planner.called(dispute, sequence),
                None => self.planner.overheard.insert_call(answer, sequence),
            },
            Event::Dismissed { answer, challenger, by } => match self.parties.get(&challenger) {
                Some(&party) if by == By::Timeout => self.handle_timeout(party, answer),
                Some(&party) => self.leave(party, answer),
                None => {}
            },
            Event::Cleared { answer, .. } => self.planner.overheard.forget(answer),
            Event::Settled { answer, status, .. } => self.close(answer, Some(status)),
            Event::Demanded { answer, interval, .. } => {
                self.disputes.entry(answer).and_modify(|dispute| dispute.demanded = Some(interval));
            }
            Event::Audit { answer, ref audit, .. } => self.handle_audit(answer, audit),
            Event::Claimed(_) | Event::Refunded { .. } => {}
        }
    }

    fn handle_pending_moves(
        &mut self,
        party: PartyNo,
        scope: &Scope,
        pending_moves: Vec<PendingMove>,
    ) {
        self.reconcile(party, scope, pending_moves);
    }

    fn handle_status(&mut self, answer: AnswerNo, status: Status, now: LogTime) {
        let parties = self.unfinished.remove(&answer).filter(|_| status == Status::Pending);
        for party in parties.into_iter().flatten() {
            self.lost_by = self.lost_by.max(now);
            self.resume(party, answer);
        }
    }

    fn handle_move(&mut self, line: Line, interval: Interval, transaction: Transaction) {
        if let Transaction::Pass { answer, .. } | Transaction::Challenge { answer, .. } =
            transaction
        {
            self.audit_decided(answer, interval, transaction);
        } else if let Some(answer) = transaction.answer()
            && let Some(dispute) = self.disputes.get_mut(&answer)
            && let Some(place) = dispute.find_place(line, interval)
        {
            self.planner.decided(dispute, place, transaction);
        }
    }

    fn handle_outcome(&mut self, party: PartyNo, transaction: Transaction, outcome: Outcome) {
        match transaction {
            Transaction::ChallengeMany { answers, .. } => {
                self.handle_challenged_many(party, &answers, outcome);
            }
            Transaction::Resume { answer, .. } => self.handle_challenged(party, answer, outcome),
            Transaction::Pick { answer, .. } | Transaction::Prove { answer, .. } => {
                self.handle_moved(party, answer, &transaction, outcome);
            }
            Transaction::Pass { answer, .. } => self.handle_passed(party, answer, outcome),
            _ => {}
        }
    }

    fn poll_request(&mut self) -> Option<Request> {
        self.planner.requests.pop_front()
    }

    fn poll_arrival(&mut self) -> Option<Arrival> {
        self.planner.arrivals.as_mut()?.pop_front()
    }

    fn poll_transactions(&mut self) -> Option<(PartyNo, Vec<Transaction>)> {
        let moves = self.planner.poll_moves(&mut self.disputes);
        moves.or_else(|| self.audits.poll_passes()).or_else(|| {
            let (party, answers) =
                self.challenges.poll(|party, Waiting { answer, .. }, answers| {
                    answers.extend(self.disputes.get(&answer).map(|dispute| {
                        (
                            answer,
                            dispute.game_of(party).is_ok_and(|index| dispute.games[index].resumes),
                        )
                    }));
                })?;
            let at = self.planner.now.max(self.lost_by);
            let resumed = answers.iter().filter(|(_, resumes)| *resumes);
            let resumed =
                resumed.map(|&(answer, _)| Transaction::Resume { answer, refunds: true, at });
            let new = answers.iter().filter(|(_, resumes)| !resumes).map(|&(answer, _)| answer);
            let challenge = |answers| Transaction::ChallengeMany { answers, refunds: true };
            let new = Answers::pack(new).into_iter().map(challenge);
            Some((party, resumed.chain(new).collect()))
        })
    }

    fn open_answers(&self) -> usize {
        self.disputes.len()
    }

    fn is_idle(&self) -> bool {
        self.disputes.is_empty() && self.audits.is_empty()
    }
}
