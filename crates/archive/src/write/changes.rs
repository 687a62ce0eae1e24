//! What some entries have brought about, on its way to the writing thread.

use std::sync::Arc;

use tollgate_protocol::{
    AnswerNo, AnswerView, By, Effect, Event, Interval, LogTime, Manifest, PartyKey, Refusal, Root,
    Transaction, Transcript,
};

use crate::{Account, Gap, Head};

/// One transaction's worth, or part of one.
#[derive(Default)]
pub struct Changes {
    pub head: Head,
    /// All of them, if there are new ones.
    pub models: Vec<Manifest>,
    pub accounts: Vec<Account>,
    /// Each as it is now, and when it was settled if that has just happened.
    pub answers: Vec<(AnswerView, Option<LogTime>)>,
    /// Answers that are copied from a snapshot.
    pub copies: Vec<AnswerView>,
    /// Each with its time, unless it is copied from a snapshot.
    pub facts: Vec<(Option<LogTime>, Fact)>,
    /// Whether the totals have changed, or the wall clock has moved against log time.
    pub notes_totals: bool,
}

/// Something that the rules' state does not keep for good.
pub enum Fact {
    Claimed(Arc<Transcript>),
    Challenged {
        answer: AnswerNo,
        challenger: PartyKey,
    },
    Dissected {
        answer: AnswerNo,
        interval: Interval,
        roots: Arc<[Root]>,
    },
    Picked {
        answer: AnswerNo,
        challenger: PartyKey,
        round: u8,
        segment: u8,
    },
    Proved {
        answer: AnswerNo,
        interval: Interval,
        proof: Arc<[u8]>,
    },
    /// Once more, or `count` times in all.
    Resumed {
        answer: AnswerNo,
        challenger: PartyKey,
        count: Option<u8>,
    },
    Lost {
        answer: AnswerNo,
        challenger: PartyKey,
        by: By,
    },
    /// A snapshot tells the ends of an interval, though not the dissections that led there.
    Reached {
        answer: AnswerNo,
        interval: Interval,
        ends: Box<[Root; 2]>,
    },
    Clock {
        at: LogTime,
        unix_ms: u64,
    },
    Gap(Gap),
}

impl Fact {
    /// Tells `note` what `transaction` has done, if it was done.
    pub fn of_transaction(
        challenger: PartyKey,
        transaction: &Transaction,
        outcome: &Result<Effect, Refusal>,
        note: &mut impl FnMut(Self),
    ) {
        let Ok(done) = outcome else { return };
        match *transaction {
            Transaction::Challenge { answer, .. } => note(Self::Challenged { answer, challenger }),
            Transaction::Resume { answer, .. } => {
                note(Self::Resumed { answer, challenger, count: None })
            }
            Transaction::ChallengeMany { .. } => {
                let Effect::Each(outcomes) = done else { return };
                for (part, outcome) in transaction.parts().into_iter().flatten().zip(outcomes) {
                    Self::of_transaction(challenger, &part, outcome, note);
                }
            }
            Transaction::Pick { answer, round, segment } => {
                note(Self::Picked { answer, challenger, round, segment });
            }
            Transaction::Prove { answer, node, step, ref proof } => {
                let interval = Interval::of_step(node, step);
                note(Self::Proved { answer, interval, proof: proof.clone() });
            }
            _ => {}
        }
    }

    /// A dissection is taken from its event, since one that a standby has lodged may never count.
    pub fn of_event(event: &Event) -> Option<Self> {
        match *event {
            Event::Claimed(ref transcript) => Some(Self::Claimed(transcript.clone())),
            Event::Dissected { answer, interval, ref roots, .. } => {
                Some(Self::Dissected { answer, interval, roots: roots.clone() })
            }
            Event::Dismissed { answer, challenger, by } => {
                Some(Self::Lost { answer, challenger, by })
            }
            _ => None,
        }
    }

    /// About the memory that it holds.
    pub fn bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Claimed(it) => size_of_val(&it.prompt[..]) + size_of_val(&it.output[..]),
                Self::Dissected { roots, .. } => size_of_val(&roots[..]),
                Self::Proved { proof, .. } => proof.len(),
                _ => 0,
            }
    }
}
