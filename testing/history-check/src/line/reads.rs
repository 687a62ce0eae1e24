//! What clients read, and what they heard on the feed.

use serde::Deserialize;

use super::{AnswerNo, AssertionNo, By, GameId, Interval, Name, Receipt, Side, Status};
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
    pub collateral: u64,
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

    /// It was contradicted after it had become final, and its server has paid the price back.
    pub fn is_refunded_late(&self) -> bool {
        self.status == Status::Final && self.refunded_by == Some(self.server)
    }

    /// What has gone out of its collateral to an auditor.
    pub fn paid_for_audit(&self) -> u64 {
        let is_servers = |it: &Audit| {
            it.forced_by.is_none() && (!it.ordered || self.status == Status::Overturned)
        };
        let paid = self.audit.filter(|it| it.status == AuditStatus::Passed && is_servers(it));
        paid.map_or(0, |audit| audit.price)
    }
}

#[derive(Clone, Copy, Deserialize)]
pub struct Audit {
    pub status: AuditStatus,
    pub auditor: Option<Name>,
    pub ordered: bool,
    /// The challenger whose timeout brought it about.
    pub forced_by: Option<Name>,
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
    #[serde(flatten)]
    pub id: GameId,
    /// How many lead to the newest assertion that it has come to.
    pub moves: u32,
    /// That assertion. The histories of earlier releases lack it.
    pub newest: Option<AssertionNo>,
    pub winner: Option<Side>,
    pub by: Option<By>,
    pub excused: bool,
}

/// How a game ended.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    WonBy(Side, Option<By>),
    /// It is a volunteer's, and the server itself brought the answer down.
    Excused,
}

impl Game {
    pub fn verdict(&self) -> Option<Verdict> {
        let won = self.winner.map(|winner| Verdict::WonBy(winner, self.by));
        won.or(self.excused.then_some(Verdict::Excused))
    }

    pub fn is_won(&self) -> bool {
        self.winner == Some(self.id.side)
    }

    pub fn is_lost(&self) -> bool {
        self.winner == Some(self.id.side.opponent())
    }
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

impl Event {
    /// The numbers of the claims that it tells of.
    pub fn claims(&self) -> Vec<AnswerNo> {
        match &self.news {
            News::Claimed { .. } => vec![self.answer],
            News::Noted { notes } => notes.iter().map(|note| note.0).collect(),
            _ => vec![],
        }
    }
}

#[derive(Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum News {
    Claimed {
        id: Name,
    },
    /// Each claim's number, and the first eight bytes of its id as a big-endian number.
    Noted {
        notes: Box<[(AnswerNo, u64)]>,
    },
    Asserted {
        assertion: AssertionNo,
        parent: AssertionNo,
        segment: u8,
        dissection: u32,
        interval: Interval,
        cuts: u32,
    },
    Demanded(Demand),
    Dismissed {
        #[serde(flatten)]
        game: GameId,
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

/// A clock has started for a reply to `assertion`, or for the proof of its step.
#[derive(Deserialize)]
pub struct Demand {
    pub party: Name,
    /// It is owed in the game of `party`'s standby.
    pub standbys: bool,
    pub assertion: AssertionNo,
    pub deadline_ms: LogTime,
}
