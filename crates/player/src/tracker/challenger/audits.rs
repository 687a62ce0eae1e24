//! The audits that our parties owe.
//!
//! An audit is a move like any other, and is worked out in the order in which the judge counted it. It
//! ends in a pass, which is sent from here, or in a challenge, which starts an ordinary game.

use rustc_hash::FxHashMap;
use tollgate_protocol::{
    AnswerNo, AuditStatus, AuditView, Interval, LogTime, Outcome, PendingMove, Refusal, SequenceNo,
    Transaction, Turn,
};

use super::Challenger;
use super::dispute::{Dispute, GameState};
use super::shuffle::Waiting;
use crate::trace::ANY_RUN;
use crate::tracker::outbox::Outbox;
use crate::{Line, PartyNo, Request};

pub(super) struct Audits {
    owed: FxHashMap<AnswerNo, Audit>,
    passes: Outbox<(SequenceNo, AnswerNo)>,
}

struct Audit {
    party: PartyNo,
    sequence: SequenceNo,
    stage: Stage,
    /// It may have ended in a gap in the feed.
    is_in_doubt: bool,
}

enum Stage {
    Replaying,
    Passing(Transaction),
    /// The dispute over this interval has it now.
    Challenging(Interval),
}

impl Audits {
    pub fn new(parties: usize) -> Self {
        Self { owed: FxHashMap::default(), passes: Outbox::new(parties) }
    }

    pub fn is_empty(&self) -> bool {
        self.owed.is_empty()
    }

    /// The place of the party's challenge of `answer`, if that is its audit's.
    pub fn place_of_challenge(&self, party: PartyNo, answer: AnswerNo) -> Option<Waiting> {
        let audit = self.owed.get(&answer).filter(|audit| audit.party == party)?;
        let is_challenging = matches!(audit.stage, Stage::Challenging(_));
        is_challenging.then(|| Waiting::of_audit(answer, audit.sequence))
    }

    pub fn handle_gap(&mut self) {
        self.owed.values_mut().for_each(|audit| audit.is_in_doubt = true);
    }

    pub fn handle_time(&mut self, now: LogTime) {
        self.passes.handle_time(now);
    }

    pub fn poll_passes(&mut self) -> Option<(PartyNo, Vec<Transaction>)> {
        self.passes.poll(|_, (sequence, answer), transactions| {
            let audit = self.owed.get(&answer).filter(|audit| audit.sequence == sequence);
            if let Some(Audit { stage: Stage::Passing(pass), .. }) = audit {
                transactions.push(pass.clone());
            }
        })
    }
}

impl Challenger {
    pub(super) fn handle_audit(&mut self, answer: AnswerNo, view: &AuditView) {
        let party = view.auditor.and_then(|key| self.parties.get(&key).copied());
        let Some(party) = party else { return };
        match view.sequence.filter(|_| view.status == AuditStatus::Owed) {
            Some(sequence) => self.owe_audit(party, answer, sequence),
            // A reply may have told of a later draw already, to another of our parties.
            None if self.audits.owed.get(&answer).is_some_and(|it| it.party != party) => {}
            None => self.end_audit(answer),
        }
    }

    /// Takes in the audits among some `pending_moves` of `party`. If those are `all` that it has,
    /// the rest are over.
    pub(super) fn reconcile_audits(
        &mut self,
        party: PartyNo,
        pending_moves: &[PendingMove],
        are_all: bool,
    ) {
        for pending_move in
            pending_moves.iter().filter(|pending_move| pending_move.turn == Turn::Audit)
        {
            self.owe_audit(party, pending_move.answer, pending_move.sequence.unwrap_or_default());
        }
        if are_all {
            let owed = self.audits.owed.iter();
            let ended = owed.filter(|(_, audit)| audit.party == party && audit.is_in_doubt);
            let mut ended: Vec<_> = ended.map(|(&answer, _)| answer).collect();
            ended.sort();
            ended.into_iter().for_each(|answer| self.end_audit(answer));
        }
    }

    fn owe_audit(&mut self, party: PartyNo, answer: AnswerNo, sequence: SequenceNo) {
        match self.audits.owed.get_mut(&answer) {
            Some(audit) if audit.sequence == sequence => return audit.is_in_doubt = false,
            Some(audit) if audit.sequence > sequence => return,
            _ => self.end_audit(answer),
        }
        let audit = Audit { party, sequence, stage: Stage::Replaying, is_in_doubt: false };
        self.audits.owed.insert(answer, audit);
        self.ask_for_audit(party, answer, sequence);
    }

    fn ask_for_audit(&mut self, party: PartyNo, answer: AnswerNo, sequence: SequenceNo) {
        self.planner.note_arrival(party, answer, sequence);
        // Like a challenger's other moves, it goes by its number and not by its deadline.
        let pending_move = PendingMove {
            answer,
            interval: ANY_RUN,
            round: 0,
            turn: Turn::Audit,
            deadline: None,
            sequence: Some(sequence),
            grace_ms: 0,
            is_lodged: false,
            is_following: false,
        };
        self.planner.requests.push_back(Request::Respond(Line::default(), pending_move));
    }

    /// Takes in what the replay has led to. `whole` is where a game on the answer starts.
    pub(super) fn audit_decided(
        &mut self,
        answer: AnswerNo,
        whole: Interval,
        transaction: Transaction,
    ) {
        let audit = match self.audits.owed.get_mut(&answer) {
            Some(audit @ Audit { stage: Stage::Replaying, .. }) => audit,
            None if matches!(transaction, Transaction::Challenge { .. }) => {
                return self.lie_outlives_audit(answer, whole);
            }
            Some(_) | None => return,
        };
        let party = audit.party;
        if let Transaction::Pass { .. } = transaction {
            audit.stage = Stage::Passing(transaction);
            self.audits.passes.push(party, self.planner.now, (audit.sequence, answer));
        } else {
            audit.stage = Stage::Challenging(whole);
            let waiting = Waiting::of_audit(answer, audit.sequence);
            // A check may have found the lie first. That challenge needed stake, and may be far back.
            let is_challenging = |it: &Dispute| {
                it.game_of(party).is_ok_and(|index| it.games[index].state == GameState::Challenging)
            };
            if self.disputes.get(&answer).is_some_and(is_challenging) {
                self.challenges.push(party, self.planner.now, waiting);
            }
            self.enter(waiting, whole, &[party]);
        }
    }

    /// The audit was taken away just as it found a lie. A lone party's checks have left the answer to that
    /// audit, so it challenges as if they had found the lie. A crowd's checks leave nothing to audits.
    fn lie_outlives_audit(&mut self, answer: AnswerNo, whole: Interval) {
        let &[key] = &self.keys[..] else { return };
        if self.has_stopped_challenging || self.settled.contains(answer) {
            return;
        }
        let (party, planner) = (PartyNo(0), &mut self.planner);
        let dispute = self.disputes.entry(answer).or_insert_with(|| planner.open(answer));
        if planner.admit(dispute, (party, key), whole, 0, GameState::Challenging) {
            dispute.unanswered_challenges += 1;
            self.send_or_park(party, answer);
        }
    }

    pub(super) fn handle_passed(&mut self, party: PartyNo, answer: AnswerNo, outcome: Outcome) {
        self.audits.passes.handle_return(party);
        let audit = self.audits.owed.get(&answer).filter(|audit| audit.party == party);
        let Some(&Audit { sequence, stage: Stage::Passing(_), .. }) = audit else { return };
        match outcome {
            Ok(_) | Err(Refusal::Repeated | Refusal::OutOfTurn | Refusal::Settled(_)) => {}
            Err(Refusal::Busy { retry_after_ms }) => {
                let from = self.planner.now.after(retry_after_ms.into());
                return self.audits.passes.push(party, from, (sequence, answer));
            }
            Err(refusal) => self.planner.report(party, answer, refusal),
        }
        self.end_audit(answer);
    }

    /// `party` has no game on `answer` any more. A challenge that it sent before it was drawn may have
    /// been refused as late, where the auditor's would not be. So it tries once more.
    pub(super) fn audit_outlives_game(&mut self, party: PartyNo, answer: AnswerNo) {
        let audit = self.audits.owed.get(&answer).filter(|audit| audit.party == party);
        if let Some(&Audit { stage: Stage::Challenging(whole), sequence, .. }) = audit {
            self.audits.owed.remove(&answer);
            self.enter(Waiting::of_audit(answer, sequence), whole, &[party]);
        }
    }

    /// All work on `answer` has been dropped. Unless it `is_settled`, its audit is still owed.
    pub(super) fn audit_outlives_dispute(&mut self, answer: AnswerNo, is_settled: bool) {
        match self.audits.owed.get(&answer) {
            Some(_) if is_settled => _ = self.audits.owed.remove(&answer),
            Some(&Audit { party, sequence, stage: Stage::Replaying, .. }) => {
                self.ask_for_audit(party, answer, sequence);
            }
            Some(_) | None => {}
        }
    }

    fn end_audit(&mut self, answer: AnswerNo) {
        if self.audits.owed.remove(&answer).is_some() {
            self.planner.requests.push_back(match self.disputes.contains_key(&answer) {
                true => Request::Withdraw(answer, ANY_RUN),
                false => Request::Forget(answer),
            });
        }
    }
}
