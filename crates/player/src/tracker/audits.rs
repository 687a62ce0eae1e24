//! The audits that our parties owe.
//!
//! An audit is a move like any other, and is worked out in the order in which the judge counted it. It
//! ends in a pass, which is sent from here, or in a challenge, which starts an ordinary game.

use tollgate_protocol::{
    AnswerNo, AssertionNo, AuditStatus, AuditView, Outcome, PendingMove, Refusal, SequenceNo, Side,
    Transaction, Turn,
};

use super::games::Stage;
use super::request::{PartyNo, Request, Subject};
use super::shuffle::Waiting;
use super::state::{Audit, AuditStage, GameTracker};
use crate::Line;
use crate::trace::ANY_RUN;

impl GameTracker {
    pub(super) fn handle_audit(&mut self, answer: AnswerNo, view: &AuditView) {
        let party = view.auditor.and_then(|key| self.parties.get(&key).copied());
        let Some(party) = party else { return };
        match view.sequence.filter(|_| view.status == AuditStatus::Owed) {
            Some(sequence) => self.owe_audit(party, answer, sequence),
            // A reply may have told of a later draw already, to another of our parties.
            None if self.audits.get(&answer).is_some_and(|it| it.party != party) => {}
            None => self.end_audit(answer),
        }
    }

    /// The judge has listed all that `party` owes, and these audits were not among that.
    pub(super) fn end_doubted_audits(&mut self, party: PartyNo) {
        let ended =
            self.audits.iter().filter(|(_, audit)| audit.party == party && audit.is_in_doubt);
        let mut ended: Vec<_> = ended.map(|(&answer, _)| answer).collect();
        ended.sort();
        ended.into_iter().for_each(|answer| self.end_audit(answer));
    }

    pub(super) fn owe_audit(&mut self, party: PartyNo, answer: AnswerNo, sequence: SequenceNo) {
        match self.audits.get_mut(&answer) {
            Some(audit) if audit.sequence == sequence => return audit.is_in_doubt = false,
            Some(audit) if audit.sequence > sequence => return,
            _ => self.end_audit(answer),
        }
        let audit = Audit { party, sequence, stage: AuditStage::Replaying, is_in_doubt: false };
        self.audits.insert(answer, audit);
        self.note_arrival(party, answer, sequence);
        if self.is_replaying_orphan(answer) {
            self.requests.push_back(Request::Promote(
                Line::default(),
                answer,
                Subject::Audit,
                sequence,
            ));
        } else {
            self.ask_for_replay(answer, Some(sequence));
        }
    }

    pub(super) fn is_replaying_audit(&self, answer: AnswerNo) -> bool {
        self.audits.get(&answer).is_some_and(|audit| matches!(audit.stage, AuditStage::Replaying))
    }

    fn is_replaying_orphan(&self, answer: AnswerNo) -> bool {
        self.orphans.get(&answer).is_some_and(|orphan| orphan.is_replaying)
    }

    /// Like a watcher's other moves, an audit goes by its number and not by its deadline.
    pub(super) fn ask_for_replay(&mut self, answer: AnswerNo, sequence: Option<SequenceNo>) {
        let pending_move = PendingMove {
            answer,
            side: Side::Challenger,
            assertion: AssertionNo::default(),
            interval: ANY_RUN,
            turn: Turn::Audit,
            deadline: None,
            sequence,
            following: None,
            standby_for: None,
            allowance_ms: None,
        };
        self.requests.push_back(Request::Respond(Line::default(), pending_move));
    }

    /// All work on `answer` has been dropped, but an audit or an orphan may still need its replay.
    pub(super) fn ask_again_for_replay(&mut self, answer: AnswerNo) {
        if self.is_replaying_audit(answer) || self.is_replaying_orphan(answer) {
            let audit = self.audits.get(&answer).filter(|_| self.is_replaying_audit(answer));
            self.ask_for_replay(answer, audit.map(|audit| audit.sequence));
        }
    }

    /// Takes in what a replay has led to: a pass or a challenge.
    pub(super) fn replayed(&mut self, answer: AnswerNo, transaction: Transaction) {
        let is_right = matches!(transaction, Transaction::Pass { .. });
        self.orphan_replayed(answer, is_right);
        let is_lone_watcher = self.keys.len() == 1 && self.is_watching();
        let audit = match self.audits.get_mut(&answer) {
            Some(audit @ Audit { stage: AuditStage::Replaying, .. }) => audit,
            // It is an orphan, or its audit was taken away just as it found a lie. A lone party's checks may never
            // come to the answer, so it challenges as if they had. A crowd's caller chooses its challengers.
            None if !is_right && is_lone_watcher => {
                if !self.has_stopped_challenging && !self.settled.contains(answer) {
                    self.enter_or_park(PartyNo(0), answer);
                }
                return;
            }
            Some(_) | None => return,
        };
        let Audit { party, sequence, .. } = *audit;
        if is_right {
            audit.stage = AuditStage::Passing(transaction);
            return self.passes.push(party, self.now, (sequence, answer));
        }
        audit.stage = AuditStage::Challenging;
        let waiting = Waiting::of_audit(answer, sequence);
        // A check may have found the lie first. That challenge needed stake, and may be far back.
        let game = self.disputes.get(&answer).and_then(|dispute| dispute.games.get(party));
        if game.is_some_and(|game| matches!(game.stage, Stage::Challenging(_))) {
            self.challenges.push(party, self.now, waiting);
        }
        self.enter(party, waiting);
    }

    /// The place of the party's challenge of `answer`, if that is its audit's.
    pub(super) fn place_of_audits_challenge(
        &self,
        party: PartyNo,
        answer: AnswerNo,
    ) -> Option<Waiting> {
        let audit = self.audits.get(&answer).filter(|audit| audit.party == party)?;
        matches!(audit.stage, AuditStage::Challenging)
            .then(|| Waiting::of_audit(answer, audit.sequence))
    }

    pub(super) fn poll_passes(&mut self) -> Option<(PartyNo, Vec<Transaction>)> {
        self.passes.poll(|_, (sequence, answer), transactions| {
            let audit = self.audits.get(&answer).filter(|audit| audit.sequence == sequence);
            if let Some(Audit { stage: AuditStage::Passing(pass), .. }) = audit {
                transactions.push(pass.clone());
            }
        })
    }

    pub(super) fn passed(&mut self, party: PartyNo, answer: AnswerNo, outcome: Outcome) {
        self.passes.handle_return(party);
        let audit = self.audits.get(&answer).filter(|audit| audit.party == party);
        let Some(&Audit { sequence, stage: AuditStage::Passing(_), .. }) = audit else { return };
        match outcome {
            Ok(_) | Err(Refusal::Repeated | Refusal::OutOfTurn | Refusal::Settled(_)) => {}
            Err(refusal) => {
                if let Some(from) = self.handle_refusal(party, answer, refusal) {
                    return self.passes.push(party, from, (sequence, answer));
                }
            }
        }
        self.end_audit(answer);
    }

    /// `party` has no game on `answer` any more. A challenge that it sent before it was drawn may have
    /// been refused as late, where the auditor's would not be. So it tries once more.
    pub(super) fn audit_outlives_game(&mut self, party: PartyNo, answer: AnswerNo) {
        if let Some(waiting) = self.place_of_audits_challenge(party, answer) {
            self.audits.remove(&answer);
            self.enter(party, waiting);
        }
    }

    fn end_audit(&mut self, answer: AnswerNo) {
        if self.audits.remove(&answer).is_some() {
            self.forget_replay(answer);
        }
    }

    /// Drops an answer's replay, unless something else needs it.
    pub(super) fn forget_replay(&mut self, answer: AnswerNo) {
        if !self.audits.contains_key(&answer) && !self.is_replaying_orphan(answer) {
            self.requests.push_back(match self.disputes.contains_key(&answer) {
                true => Request::Withdraw(answer, Subject::Audit),
                false => Request::Forget(answer),
            });
        }
    }
}
