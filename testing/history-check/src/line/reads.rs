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
    pub audit: Option<Audit>,
    pub log_time_ms: LogTime,
    pub games: Box<[Game]>,
    pub games_from: u64,
    pub games_next: Option<u64>,
}

impl View {
    pub fn lists_every_game(&self) -> bool {
        self.games_from == 0 && self.games_next.is_none()
    }

    /// What has gone out of its collateral to an auditor.
    pub fn paid_for_audit(&self) -> u64 {
        let is_servers = |it: &Audit| !it.ordered || self.status == Status::Overturned;
        let paid = self.audit.filter(|it| it.status == AuditStatus::Passed && is_servers(it));
        paid.map_or(0, |audit| audit.price)
    }
}

#[derive(Clone, Copy, Deserialize)]
pub struct Audit {
    pub status: AuditStatus,
    pub auditor: Option<Name>,
    pub ordered: bool,
    pub price: u64,
    pub deadline_ms: Option<LogTime>,
}

impl Audit {
    pub fn is_drawn(&self) -> bool {
        self.status != AuditStatus::Undrawn
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AuditStatus {
    Undrawn,
    Waiting,
    Owed,
    Challenged,
    Passed,
    Failed,
    Unaudited,
}

impl AuditStatus {
    pub fn is_open(self) -> bool {
        !matches!(self, Self::Passed | Self::Failed | Self::Unaudited)
    }
}

#[derive(Clone, Copy, Deserialize)]
pub struct Game {
    pub challenger: Name,
    pub rounds: u32,
    pub winner: Option<Side>,
    pub by: Option<By>,
    #[serde(default)]
    pub resumptions: u32,
}

#[derive(Deserialize)]
pub struct EventBatch {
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
        #[serde(default)]
        grace_ms: LogTime,
    },
    Dissected {
        interval: Interval,
    },
    Dismissed {
        challenger: Name,
        by: By,
    },
    Audit(Audit),
    Settled {
        status: Status,
        by: Option<By>,
    },
    #[serde(other)]
    Other,
}
