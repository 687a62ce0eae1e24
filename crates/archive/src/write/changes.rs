//! What some entries have brought about, on its way to the writing thread.

use std::collections::BTreeSet;
use std::sync::Arc;

use tollgate_protocol::{
    AnswerNo, AnswerView, AssertionNo, By, Effect, LogTime, Manifest, PartyKey, Refusal, Root,
    Side, Transaction,
};
use tollgate_rules::{AssertionCopy, NextMove};

use crate::records::{Account, Ending, GameId, Gap, Head};

/// A signer's transactions, and what became of each.
pub type Batch<'a> = (PartyKey, &'a [Transaction], &'a [Result<Effect, Refusal>]);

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
    /// Those of the answers and the copies that are public, and whose tokens the judge no longer keeps.
    pub dropped_texts: BTreeSet<AnswerNo>,
    /// The move that each of these answers now waits for, if any.
    pub next_moves: Vec<(AnswerNo, Option<NextMove>)>,
    /// Whether the totals have changed, or the wall clock has moved against log time.
    pub notes_totals: bool,
}

/// Something that the rules' state does not keep for good.
pub enum Fact {
    Start { answer: AnswerNo, root: Root, is_public: bool },
    Game(AnswerNo, GameFact),
    Clock { at: LogTime, unix_ms: u64 },
    Gap(Gap),
}

/// Something that has happened in the dispute over one answer.
pub enum GameFact {
    /// A game exists. It is `at` an assertion, so many `moves` below the challenge.
    Entered {
        id: GameId,
        at: Option<AssertionNo>,
        moves: u8,
    },
    Asserted(AssertionNo, Arc<AssertionCopy>),
    Proved(AssertionNo, Arc<AssertionCopy>),
    /// The judge has taken a contradiction whose evidence was withheld from the mirror.
    ContradictedUnseen,
    /// A party's latest game on one side has backed an assertion, or must answer it.
    Reached {
        party: PartyKey,
        /// The server that names the party as its standby. The game is that one's, unless the party's own is open.
        standby_for: Option<PartyKey>,
        side: Side,
        assertion: AssertionNo,
        moves: u8,
    },
    /// An earlier release played these rounds of a game. The state has their ends, but no dissections.
    Imported(GameId, Vec<Arc<AssertionCopy>>),
    Ended(GameId, Ending),
    /// The last challenger has lost in this way, so the volunteers have won.
    Cleared(By),
}

impl Fact {
    /// About the memory that it holds.
    pub fn bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Game(_, GameFact::Asserted(_, it) | GameFact::Proved(_, it)) => {
                    let proof = it.proof.as_ref().map_or(0, |(_, proof)| proof.stored().len());
                    size_of::<AssertionCopy>() + size_of_val(&it.dissection[..]) + proof
                }
                _ => 0,
            }
    }
}
