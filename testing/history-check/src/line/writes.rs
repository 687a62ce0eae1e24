//! What clients bought and sent, and what they were told of it.

use serde::Deserialize;

use super::{AnswerNo, AssertionNo, By, Name, Receipt, Status};
use crate::time::{LogTime, Span};

#[derive(Deserialize)]
pub struct Purchase {
    pub id: Name,
    pub user: Name,
    pub max_tokens: u32,
    #[serde(flatten)]
    pub span: Span,
    #[serde(flatten)]
    pub result: Sale,
}

#[derive(Deserialize)]
#[serde(tag = "result", rename_all = "snake_case")]
pub enum Sale {
    Bought { receipt: Box<Receipt>, delivered_len: u32, delivered_root: Name },
    Rejected,
    Unserved,
}

#[derive(Deserialize)]
pub struct Batch {
    pub client: String,
    pub replica: u8,
    #[serde(flatten)]
    pub span: Span,
    pub signer: Option<Name>,
    #[serde(default)]
    #[serde(rename = "acts")]
    pub transactions: Box<[Transaction]>,
    pub response: Response,
    pub refusal: Option<Refusal>,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Response {
    Outcomes,
    Refused,
    Elsewhere,
    Disconnected,
    Waiting,
}

/// What replicas signed for a receipt, and which did.
#[derive(Deserialize)]
pub struct Certificate {
    pub server: Name,
    pub entry: u64,
    pub root: Name,
    pub signers: std::collections::BTreeSet<u8>,
}

/// A storm has millions, so what only a claim has is boxed.
#[derive(Deserialize)]
pub struct Transaction {
    pub bytes: u32,
    #[serde(flatten)]
    pub deed: Deed,
    pub outcome: Option<Outcome>,
    /// The assertion that a challenge or a move has made its player back.
    pub backs: Option<AssertionNo>,
    pub receipt: Option<Box<Receipt>>,
    pub certificate: Option<Box<Certificate>>,
    pub refusal: Option<Refusal>,
    pub status: Option<Status>,
    pub by: Option<By>,
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(tag = "act", rename_all = "snake_case")]
pub enum Deed {
    Claim {
        id: Box<Name>,
        root: Box<Name>,
    },
    Challenge {
        answer: AnswerNo,
        refunds: bool,
        serial: u32,
    },
    Volunteer {
        answer: AnswerNo,
        contest: AssertionNo,
    },
    Move {
        answer: AnswerNo,
        reply_to: AssertionNo,
        segment: u8,
        dissection: u32,
    },
    Prove {
        answer: AnswerNo,
        assertion: AssertionNo,
    },
    Seat {
        taken: bool,
    },
    Report {
        checked_before_ms: LogTime,
    },
    Pass {
        answer: AnswerNo,
    },
    Contradict {
        answer: AnswerNo,
    },
    #[serde(other)]
    Other,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Accepted,
    Partial,
    Claimed,
    Backed,
    Following,
    Refused,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    Busy,
    Repeated,
    Late,
    UnknownAnswer,
    #[serde(other)]
    Other,
}
