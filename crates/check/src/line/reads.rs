//! What clients read, and what they heard on the feed.

use serde::Deserialize;

use super::{AnswerNo, By, Interval, Name, Receipt, Side, Status};
use crate::time::{LogTime, Micros, Span};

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
    /// Older histories lack it.
    pub collateral: Option<u64>,
    pub refunded_by: Option<Name>,
    pub log_time_ms: LogTime,
    pub games: Box<[Game]>,
    pub games_from: u64,
    pub games_next: Option<u64>,
}

impl View {
    pub fn lists_every_game(&self) -> bool {
        self.games_from == 0 && self.games_next.is_none()
    }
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
