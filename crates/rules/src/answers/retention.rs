//! How long an answer's tokens are kept: for the retention after its window has closed, or after it is
//! settled if that is later. A buyer that has just been charged can then always come back for them.
//!
//! Windows close in log order, so a cursor prunes nearly all tokens. It spares those of a *late* answer:
//! one that a game, an audit or its seats have kept pending past its window. When such an answer is settled,
//! it joins a queue. The retention never changes, so the queue is in the order in which its answers fall due.
//!
//! The queue is in the store, and only its two ends are in memory. The tokens themselves lie beside the
//! log, and the rules only say [whose are still needed](LiveAnswers).

use std::ops::Range;

use tollgate_protocol::{AnswerNo, Refusal, Status};

use crate::answers::answer::Answer;
use crate::state::{Expiries, Expiry, State};

/// The answers whose payloads a replica must hold. Any other answer's may go.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LiveAnswers {
    /// From the pruning cursor to the next answer's number.
    pub recent: Range<AnswerNo>,
    /// The earlier ones that are spared, in ascending order.
    pub late: Vec<AnswerNo>,
}

impl State {
    pub fn live_answers(&self) -> LiveAnswers {
        LiveAnswers { recent: self.recent_answers(), late: self.spared.iter().copied().collect() }
    }

    pub fn keeps_tokens(&self, no: AnswerNo) -> bool {
        self.recent_answers().contains(&no) || self.spared.contains(&no)
    }

    fn recent_answers(&self) -> Range<AnswerNo> {
        self.head.pruning_cursor..AnswerNo(self.head.counts.claimed)
    }

    /// A game or an audit has kept `answer` pending until now.
    pub fn note_pending(&self, answer: &mut Answer) {
        answer.flags.is_late |= self.head.now > answer.window_closes_at;
    }

    /// `answer` has just been settled. One that was final in time can have been spared too, if the
    /// cursor came to it before its payment did.
    pub fn start_retention(&mut self, answer: &Answer) {
        if answer.flags.is_late || answer.no < self.head.pruning_cursor {
            let due_at = self.head.now.after(self.genesis.settings.retention_ms);
            self.keep_expiry(self.head.expiries.end, &Expiry { answer: answer.no, due_at });
            self.head.expiries.end += 1;
        }
    }

    /// Moves the cursor past one answer if that is due, and says whether it was.
    pub fn prune_next(&mut self) -> Result<bool, Refusal> {
        let no = self.head.pruning_cursor;
        if no >= self.head.payment_cursor {
            return Ok(false);
        }
        let answer = self.answer(no)?;
        if answer.window_closes_at.after(self.genesis.settings.retention_ms) > self.head.now {
            return Ok(false);
        }
        if answer.settled == Status::Pending || answer.flags.is_late {
            self.spare_tokens(no);
        } else {
            self.release_refund(&answer);
        }
        self.head.pruning_cursor = no.next();
        Ok(true)
    }

    /// Prunes the first answer in the queue if that is due, and says whether it was.
    pub fn prune_next_spared(&mut self) -> Result<bool, Refusal> {
        let Expiries { first, end } = self.head.expiries;
        if first == end {
            return Ok(false);
        }
        let Expiry { answer, due_at } = self.expiry(first)?;
        // A cursor that lags has yet to spare these tokens, and nothing would prune them afterwards.
        if due_at > self.head.now || answer >= self.head.pruning_cursor {
            return Ok(false);
        }
        self.release_refund(&self.answer(answer)?);
        self.discard_spared_tokens(answer);
        self.discard_expiry(first);
        self.head.expiries.first += 1;
        Ok(true)
    }
}
