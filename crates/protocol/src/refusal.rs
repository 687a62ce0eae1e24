//! Why the judge refuses a transaction.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::status::words;
use crate::{AnswerId, Credits, Speed, Status, Tariff};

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
    /// No payload that came with the claim has the id that its header gives.
    #[error("no payload sent with the claim is a finished run with the roots that it states")]
    WrongRoot,
    /// The challenge window has closed, or the move's deadline has passed.
    #[error("the time for this has run out")]
    Late,
    /// The answer is settled, and nothing can change that.
    #[error("the answer is {0} already")]
    Settled(Status),
    /// The signer's game on this answer is over.
    #[error("this key's game on this answer is over")]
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
    /// The contest is over, or nobody backs the assertion any more. The move is not needed.
    #[error("nothing is owed there any more; drop the move")]
    Moot,
    /// A move names a dissection that has not been stated on its answer.
    #[error("no dissection on this answer has that hash; send its fingerprints")]
    UnknownDissection,
    /// The challenger's last game on this answer has timed out, and it may start another.
    #[error(
        "this challenger has timed out on this answer; challenge again, with serial {next_serial}"
    )]
    TimedOut {
        /// For [`ChallengeAgain`](crate::Transaction::ChallengeAgain).
        next_serial: u32,
    },
    /// The key may not read the answer's tokens, and so may not play on it or take a seat either.
    #[error(
        "this market is private, and this key is not admitted to read others' answers; use the \
         buyer's key, or ask the operator to run `tollgate operator admit KEY`"
    )]
    NotAdmitted,
    /// Only an answer's buyer may publish it.
    #[error("this key did not buy that answer; sign with the buyer's key")]
    NotBuyer,
    /// The claim's payload fails its check.
    #[error(transparent)]
    BadPayload(#[from] BadPayload),
    /// The answer's retention has ended, so there is nothing left to publish.
    #[error("the judge no longer keeps this answer's tokens, so it cannot publish them")]
    Pruned,
    /// The signer would play only as the standby, and the answer's server does not name it.
    #[error("the answer's server does not name this key; restart the server with `--standby KEY`")]
    NotStandby,
    /// Only the operator and its issuers may make a deposit.
    #[error(
        "this key may not issue; ask the operator to run `tollgate operator issuer KEY --cap N`"
    )]
    NotIssuer,
    /// Another payment has been made under this reference.
    #[error("this reference has been used, for another key or amount; nothing more was paid")]
    ReferenceUsed,
    /// A transfer opens no account.
    #[error("that key has no account; check it, or ask the operator to issue it one credit")]
    NoAccount,
    /// The signer has used up its transfers for now.
    #[error("a key may make 1,024 transfers at once, and then one a minute; wait a minute")]
    TooOften,
    /// The model is closed to new sales.
    #[error("the operator has retired this model; `tollgate market` lists the others")]
    Retired,
    /// The operator has not opened redemptions, or has not opened them again in this history.
    #[error("this market takes no redemptions just now; ask the operator")]
    NotRedeeming,
}

/// Whether a transaction that was refused may be taken if it is sent again, unchanged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retry {
    /// The judge has not looked at it, and will after so many milliseconds.
    AfterMs(u32),
    /// It lacks something that can still be given: credits, room, or somebody's consent. No event
    /// says when, so a sender that still needs it must keep trying.
    Later,
    /// It is done, too late or wrong.
    Never,
}

/// Why no claim could have this [`Payload`](crate::Payload).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum BadPayload {
    /// It is past a stated limit.
    #[error(
        "the payload is over a limit: 131,072 tokens of prompt or of output, 16,384 words of \
         steering, 8 stop tokens, a stop rule of 512 KiB, or a model whose proofs fit 4 KiB"
    )]
    OverLimit,
    /// The prompt is empty, or has another length or root than the task states.
    #[error("the payload's prompt is not the one that was ordered")]
    WrongPrompt,
    /// A token of the prompt, of the output or of the stop rule is too large.
    #[error("a token is outside the model's vocabulary")]
    OutsideVocabulary,
    /// The output is empty, ends early or runs on.
    #[error("the output does not end where the stop rule fires")]
    StopRule,
}

impl Refusal {
    /// A refusal of something that could never be accepted.
    pub fn malformed(why: &str) -> Self {
        Self::Malformed(why.to_owned())
    }

    /// Tells "not now" from "never".
    pub fn retry(&self) -> Retry {
        match self {
            Self::Busy { retry_after_ms } => Retry::AfterMs(*retry_after_ms),
            Self::NotBonded { .. }
            | Self::Unfunded { .. }
            | Self::UnknownModel
            | Self::OverCap { .. }
            | Self::SpeedInUse { .. }
            | Self::Underpriced { .. }
            | Self::NoSeat
            | Self::SellerAndAuditor
            | Self::NotAdmitted
            | Self::NotIssuer
            | Self::NoAccount
            | Self::TooOften
            | Self::NotRedeeming
            | Self::Retired
            | Self::NotStandby => Retry::Later,
            Self::Malformed(_)
            | Self::Oversized
            | Self::BadSignature
            | Self::Repeated
            | Self::NotOperator
            | Self::UnknownAnswer
            | Self::Expired
            | Self::Superseded { .. }
            | Self::WrongRoot
            | Self::Late
            | Self::Settled(_)
            | Self::GameOver
            | Self::OutOfTurn
            | Self::BadProof
            | Self::NoContradiction
            | Self::BadPass
            | Self::Overtaken
            | Self::Forgotten
            | Self::Moot
            | Self::UnknownDissection
            | Self::TimedOut { .. }
            | Self::NotBuyer
            | Self::ReferenceUsed
            | Self::BadPayload(_)
            | Self::Pruned => Retry::Never,
        }
    }
}

/// Where credits are taken from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fund {
    /// The balance of the user who signed the order, or of the party that stakes.
    Balance,
    /// The signer's stake that is not at risk.
    Stake,
    /// What is left of an issuer's cap.
    Cap,
}

words!(Fund { Self::Balance => "the balance", Self::Stake => "the free stake", Self::Cap => "the issuer's cap" });
