//! The lines of a history, as `docs/history.md` gives them. Fields that no check needs are left out.

use std::fmt;

use serde::Deserialize;

use crate::time::{LogTime, Micros, Span};

/// An answer's place in the log.
pub type AnswerNo = u64;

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
    },
    Contest(Contest),
    Client {
        client: String,
        clock_error_us: u32,
    },
    Fault(Fault),
    Heal(Fault),
    End {
        at_us: Micros,
    },
    Purchase(Purchase),
    Batch(Batch),
    Read(Read),
    Bulletin(Bulletin),
    Status(Probe),
    Backlog {
        receipt: Receipt,
    },
    Overview(Overview),
    Account(Account),
    #[serde(other)]
    Other,
}

#[derive(Deserialize)]
pub struct Run {
    pub version: u32,
    pub workload: Workload,
    pub genesis: Genesis,
    pub nodes_per_position: u32,
}

#[derive(Deserialize)]
pub struct Workload {
    pub max_cutoff_s: f64,
    pub backlog: u64,
}

#[derive(Deserialize)]
pub struct Genesis {
    pub settings: Settings,
    pub terms: Terms,
}

#[derive(Deserialize)]
pub struct Terms {
    pub burn_percent: u8,
}

#[derive(Clone, Copy, Deserialize)]
pub struct Settings {
    pub arity: u8,
    pub challenge_window_ms: LogTime,
    pub response_window_ms: LogTime,
    pub max_tick_ms: LogTime,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Server,
    Watcher,
    FalseChallenger,
}

#[derive(Deserialize)]
pub struct Contest {
    pub id: Name,
    pub lie: Option<String>,
    pub watchers: Vec<Name>,
    pub positions: u32,
    pub most_steps: u32,
    #[serde(default)]
    pub collateral: u64,
}

#[derive(Deserialize)]
pub struct Fault {
    #[serde(rename = "do")]
    pub harm: String,
    pub on: Vec<String>,
    pub at_us: Micros,
    pub done_us: Micros,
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
    pub acts: Box<[Act]>,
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

/// A storm has millions, so what only a claim has is boxed.
#[derive(Deserialize)]
pub struct Act {
    pub bytes: u32,
    #[serde(flatten)]
    pub deed: Deed,
    pub outcome: Option<Outcome>,
    pub receipt: Option<Box<Receipt>>,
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
    },
    Dissect {
        answer: AnswerNo,
        interval: Interval,
    },
    Pick {
        answer: AnswerNo,
        round: u8,
        segment: u8,
    },
    Prove {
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
    Arrived,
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

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    Server,
    Challenger,
}

#[derive(Deserialize)]
pub struct Read {
    pub client: String,
    pub replica: u8,
    #[serde(flatten)]
    pub span: Span,
    pub id: Option<Name>,
    pub answer: Option<AnswerNo>,
    #[serde(flatten)]
    pub result: Reply,
}

#[derive(Deserialize)]
#[serde(tag = "result", rename_all = "snake_case")]
pub enum Reply {
    Unavailable,
    Missing,
    Found(Box<View>),
}

#[derive(Deserialize)]
pub struct View {
    pub receipt: Receipt,
    pub user: Name,
    pub server: Name,
    pub status: Status,
    pub by: Option<By>,
    pub log_time_ms: LogTime,
    pub games: Box<[Game]>,
    pub games_from: u64,
    pub games_next: Option<u64>,
}

#[derive(Clone, Copy, Deserialize)]
pub struct Game {
    pub challenger: Name,
    pub rounds: u32,
    pub winner: Option<Side>,
    pub by: Option<By>,
}

#[derive(Deserialize)]
pub struct Bulletin {
    pub client: String,
    pub returned_us: Micros,
    pub topics: Vec<String>,
    pub after: Option<u64>,
    pub cursor: u64,
    pub gap: bool,
    pub log_time_ms: LogTime,
    pub events: Box<[Event]>,
}

#[derive(Deserialize)]
pub struct Event {
    pub answer: AnswerNo,
    #[serde(flatten)]
    pub news: News,
}

#[derive(Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum News {
    Claimed {
        id: Name,
    },
    Demanded {
        interval: Interval,
        deadline_ms: LogTime,
    },
    Dissected {
        interval: Interval,
    },
    Dismissed {
        challenger: Name,
        by: By,
    },
    Settled {
        status: Status,
        by: Option<By>,
    },
    #[serde(other)]
    Other,
}

/// A replica's own account of itself.
#[derive(Deserialize)]
pub struct Probe {
    pub replica: u8,
    pub returned_us: Micros,
    pub role: String,
    pub term: u64,
    pub log_time_ms: LogTime,
    pub largest_check_bytes: u32,
    pub slowest_check_us: u64,
    #[serde(default)]
    pub longest_reading_us: u64,
    #[serde(default)]
    pub profiled: bool,
}

#[derive(Deserialize)]
pub struct Overview {
    pub at_us: Micros,
    pub claimed: u64,
    pub paid: u64,
    pub overturned: u64,
    pub open_games: u64,
    pub issued: u64,
    pub burned: u64,
}

#[derive(Deserialize)]
pub struct Account {
    pub key: Name,
    pub balance: u64,
    pub escrowed: u64,
    pub stake: u64,
    pub locked: u64,
    pub total_issued: u64,
    #[serde(default)]
    pub unread_price: u64,
}
