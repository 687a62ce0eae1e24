//! The lines of a history, as `testing/history-check/README.md` gives them. Fields that no check needs are left out.

mod driver;
mod reads;
mod writes;

use std::fmt;

use serde::Deserialize;

pub use self::driver::*;
pub use self::reads::*;
pub use self::writes::*;
use crate::time::{LogTime, Micros};

/// An answer's place in the log.
pub type AnswerNo = u64;

/// An assertion's place among those on its answer.
pub type AssertionNo = u32;

/// A key, an id or a root.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
pub struct Name([u8; 32]);

impl TryFrom<String> for Name {
    type Error = hex::FromHexError;

    fn try_from(digits: String) -> Result<Self, Self::Error> {
        hex::FromHex::from_hex(digits).map(Self)
    }
}

impl Name {
    pub fn starts_with(&self, prefix: u64) -> bool {
        self.0.starts_with(&prefix.to_be_bytes())
    }
}

/// Enough of it to search the history for.
impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0[..6]))
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// A node, if it counts steps; its start; its end.
pub type Interval = (Option<u32>, u32, u32);

#[derive(Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Line {
    Run(Run),
    Party {
        key: Name,
        role: Role,
        client: String,
        standby: Option<Name>,
    },
    Seat {
        key: Name,
        taken_by_ms: LogTime,
    },
    Contest(Contest),
    Truth {
        id: Name,
        output_root: Name,
    },
    Client {
        client: String,
        clock_error_us: u32,
    },
    Fault(Fault),
    Heal(Fault),
    End {
        at_us: Micros,
    },
    Wish {
        user: Name,
    },
    Purchase(Purchase),
    Payment(Payment),
    Batch(Batch),
    Read(Read),
    #[serde(rename = "bulletin")]
    EventBatch(EventBatch),
    Status(Probe),
    Backlog {
        receipt: Receipt,
    },
    Overview(Overview),
    Account(Account),
    #[serde(other)]
    Other,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Receipt {
    pub id: Name,
    pub answer: AnswerNo,
    pub root: Name,
    pub output_len: u32,
    pub output_root: Name,
    pub price: u64,
    pub claimed_at_ms: LogTime,
    pub window_closes_at_ms: LogTime,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Pending,
    Final,
    Overturned,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum By {
    Step,
    Timeout,
    Contradiction,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    Server,
    Challenger,
}

impl Side {
    pub fn opponent(self) -> Self {
        match self {
            Self::Server => Self::Challenger,
            Self::Challenger => Self::Server,
        }
    }
}

/// Names one game on an answer. A verdict belongs to it for good.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct GameId {
    pub party: Name,
    pub side: Side,
    pub serial: u32,
}

impl fmt::Display for GameId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = if self.side == Side::Server { "defence" } else { "challenge" };
        write!(f, "{}'s {kind} {}", self.party, self.serial)
    }
}
