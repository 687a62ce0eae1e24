//! What becomes of a transaction, of a game and of an answer.

use std::{fmt, io};

use borsh::de::EnumExt;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AnswerId, ClusterId, Credits, Identity, Receipt, SequenceNo, Side, Signed, Speed, Tariff,
};

/// What became of one transaction, as a party gets it.
pub type Outcome = Result<Effect<Signed<Receipt>>, Refusal>;

/// A transaction has taken effect. The rules make bare receipts, and a replica signs them on the
/// way out.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Effect<R: Clone = Receipt> {
    /// There is nothing more to say.
    Accepted,
    /// The piece is held, and others are still missing. Held pieces lapse after a minute.
    Partial,
    /// The claim is complete. Every retry gets the same receipt, though another replica may sign it.
    Claimed(Box<R>),
    /// A challenge or a pick has brought its game to an interval.
    Arrived {
        /// How many games got there first. One step proof serves them all, so all but the first
        /// may wait a moment before they send theirs.
        ahead: u32,
        /// Where the game's next move stands among those that are owed. None if it has no move to
        /// make yet; the dissection's event will then say.
        sequence: Option<SequenceNo>,
    },
    /// The standby's dissection is held. It counts only if the server misses the deadline.
    Lodged,
    /// The challenger is a *follower*. Its bond is locked, and it wins if the answer falls. It owes no
    /// move until it makes a pick of its own accord, or is [called](crate::Event::Called).
    Following {
        /// How many challenges came first.
        ahead: u32,
    },
    /// What became of each part of a [`ChallengeMany`](crate::Transaction::ChallengeMany).
    Each(
        #[borsh(bound(serialize = "", deserialize = ""), deserialize_with = "read_parts")]
        Vec<Result<Self, Refusal>>,
    ),
}

/// No part has parts of its own. Otherwise whoever sent the bytes would choose how deep the stack goes.
fn read_parts<R: Clone + BorshDeserialize>(
    reader: &mut impl io::Read,
) -> io::Result<Vec<Result<Effect<R>, Refusal>>> {
    const EACH: u8 = 6;
    struct Part<R: Clone>(Effect<R>);
    impl<R: Clone + BorshDeserialize> BorshDeserialize for Part<R> {
        fn deserialize_reader<T: io::Read>(reader: &mut T) -> io::Result<Self> {
            match u8::deserialize_reader(reader)? {
                EACH => Err(io::Error::new(io::ErrorKind::InvalidData, "outcomes do not nest")),
                variant => Effect::deserialize_variant(reader, variant).map(Self),
            }
        }
    }
    let count = u32::deserialize_reader(reader)? as usize;
    if count > crate::Answers::MOST {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "no act has so many parts"));
    }
    let read = |_| Result::<Part<R>, Refusal>::deserialize_reader(reader);
    (0..count).map(read).map(|part| Ok(part?.map(|Part(done)| done))).collect()
}

impl Effect {
    /// Signs the receipt, if there is one.
    pub fn seal(self, cluster: ClusterId, replica: &Identity) -> Effect<Signed<Receipt>> {
        match self {
            Self::Accepted => Effect::Accepted,
            Self::Partial => Effect::Partial,
            Self::Lodged => Effect::Lodged,
            Self::Claimed(receipt) => Effect::Claimed(Box::new(replica.sign(cluster, *receipt))),
            Self::Arrived { ahead, sequence } => Effect::Arrived { ahead, sequence },
            Self::Following { ahead } => Effect::Following { ahead },
            Self::Each(parts) => {
                let seal = |part: Result<Self, _>| part.map(|done| done.seal(cluster, replica));
                Effect::Each(parts.into_iter().map(seal).collect())
            }
        }
    }
}

/// Why a transaction changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    /// No state could make it acceptable.
    #[error("malformed: {0}")]
    Malformed(String),
    /// The batch, or one of its transactions, is over its limit.
    #[error("an act is over 4 KiB, or the batch over 32 KiB at 64 bytes or more an act; split it")]
    Oversized,
    /// A signature is wrong, or was made for another cluster.
    #[error("a signature does not hold; check the key, and that it was made for this cluster")]
    BadSignature,
    /// The judge is overloaded.
    #[error("the judge is busy; try again in {retry_after_ms} ms")]
    Busy {
        /// When to send it again.
        retry_after_ms: u32,
    },
    /// It had taken effect before. To a party that is retrying, this is success.
    #[error("this has been done already")]
    Repeated,
    /// Only the operator may do this.
    #[error("only the operator may do this; sign it with the operator's key")]
    NotOperator,
    /// The signer has too little stake to claim, offer or challenge.
    #[error("the signer is not bonded; stake at least {min_stake} credits first")]
    NotBonded {
        /// The stake that is needed.
        min_stake: Credits,
    },
    /// Someone cannot pay.
    #[error("{fund} holds {available} credits and {needed} are needed; add to it")]
    Unfunded {
        /// Where the credits are missing.
        fund: Fund,
        /// What the transaction takes.
        needed: Credits,
        /// What is there.
        available: Credits,
    },
    /// The model is not registered.
    #[error("no such model; ask the operator to register it")]
    UnknownModel,
    /// No claim has this number.
    #[error("no such answer; take its number from a receipt or from the feed")]
    UnknownAnswer,
    /// The order was not claimed in time.
    #[error("the order has expired; ask the user for a new one")]
    Expired,
    /// The purchase has been claimed otherwise, and is paid only once.
    #[error("this purchase has been claimed already, as answer {by}")]
    Superseded {
        /// The answer that stands.
        by: AnswerId,
    },
    /// The claimed root is not that of a finished run with these tokens.
    #[error("the root does not open to a finished run with these tokens")]
    WrongRoot,
    /// The challenge window has closed, or the move's deadline has passed.
    #[error("the time for this has run out")]
    Late,
    /// The answer is settled, and nothing can change that.
    #[error("the answer is {0} already")]
    Settled(Status),
    /// The signer's game on this answer is over, and it gets no other.
    #[error("this challenger has lost its game on this answer")]
    GameOver,
    /// The move is not one that is owed, or not by this signer.
    #[error("this move is not due; ask the judge for your duties")]
    OutOfTurn,
    /// The proof is not of the agreed state.
    #[error("the step proof does not open the agreed state")]
    BadProof,
    /// The excerpt agrees with the claim, or is about something else.
    #[error("the excerpt does not contradict this answer's claim")]
    NoContradiction,
    /// The claim would take its server's load past what its speed gets through in the horizon.
    #[error(
        "the server has too much pending for its speed; \
         declare at least {needed}, or wait until answers are settled"
    )]
    OverCap {
        /// The least speed at which the claim would be taken.
        needed: Speed,
    },
    /// Deadlines and fees rest on the signer's speed.
    #[error("a speed cannot be lowered with an answer or a game open; declare at least {declared}")]
    SpeedInUse {
        /// The speed in force.
        declared: Speed,
    },
    /// The offer's answers would be too cheap beside what it costs to dispute them.
    #[error(
        "at this model's cost and the declared speed, the tariff must be at least {} credits for a \
         prompt token and {} for an output token",
        least.prompt_token,
        least.output_token
    )]
    Underpriced {
        /// The lowest tariff that would be listed.
        least: Tariff,
    },
    /// The two roots are not the children of the claim's cache root.
    #[error(
        "the pass does not open the claimed state; if the replay is right, challenge the answer"
    )]
    BadPass,
    /// The model's seats are all taken, or the signer is barred from them, or has half a week of work in hand.
    #[error("no seat is free for this key; ask the operator for a permit")]
    NoSeat,
    /// A key that has an offer or a pending answer can take no seat, and one with a seat cannot sell.
    #[error("one key cannot both sell answers and hold a seat; use another key")]
    SellerAndAuditor,
    /// Another transaction has moved the total. No copy of this [raise](crate::Transaction::Raise)
    /// has taken effect, or ever will.
    #[error("another act has moved the total; read it again, and raise it from there")]
    Overtaken,
    /// The judge cannot tell whether a copy of this [raise](crate::Transaction::Raise) has taken
    /// effect.
    #[error("the judge cannot tell whether this was done before; look at the account")]
    Forgotten,
}

impl Refusal {
    /// A refusal of something that could never be accepted.
    pub fn malformed(why: &str) -> Self {
        Self::Malformed(why.to_owned())
    }
}

/// Where credits are taken from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fund {
    /// The balance of the user who signed the order, or of the party that stakes.
    Balance,
    /// The signer's stake that is not at risk.
    Stake,
}

/// Where an answer stands. It only ever moves from pending to one of the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Status {
    /// Its window is open, or a game on it is, or its audit is.
    Pending,
    /// Its window has closed with no game and no audit open. The server is paid.
    Final,
    /// The server has lost. The user is refunded.
    Overturned(By),
}

/// How a game ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Verdict {
    /// Who won. The first challenger to win does so for all that are still in play.
    pub winner: Side,
    /// What decided it.
    pub by: By,
}

/// What decides a game.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum By {
    /// The judge ran one instruction.
    Step,
    /// The loser missed a deadline.
    Timeout,
    /// The server signed a token that its claim does not hold.
    Contradiction,
}

macro_rules! words {
    ($type:ty { $($case:pat => $word:literal),* }) => {
        impl fmt::Display for $type {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(match self { $($case => $word),* })
            }
        }
    };
}

words!(Fund { Self::Balance => "the balance", Self::Stake => "the free stake" });
words!(Side { Self::Server => "server", Self::Challenger => "challenger" });
words!(By { Self::Step => "step", Self::Timeout => "timeout", Self::Contradiction => "contradiction" });
words!(Status { Self::Pending => "pending", Self::Final => "final", Self::Overturned(_) => "overturned" });

#[test]
fn outcomes_do_not_nest_so_none_can_overflow_the_stack_of_whoever_decodes_it() {
    let each = |done| Effect::<Receipt>::Each(vec![Ok(done), Err(Refusal::Late)]);
    let decode = |bytes: &[u8]| borsh::from_slice::<Effect>(bytes).ok();
    let flat = each(Effect::Following { ahead: 1 });
    assert_eq!(decode(&crate::encode(&flat)), Some(flat.clone()));

    let mut level = crate::encode(&Effect::<Receipt>::Each(vec![Ok(Effect::Accepted)]));
    level.pop();
    assert_eq!(decode(&level.repeat(100_000)), None);
    assert_eq!(decode(&crate::encode(&each(flat))), None);
}
