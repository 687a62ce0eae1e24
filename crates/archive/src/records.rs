//! What the archive holds.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    AccountView, AnswerNo, AuditStatus, By, Counts, Credits, Funds, Interval, Lengths, LogTime,
    Offer, PartyKey, Receipt, Record, Root, Side, Speed, Status, Task, Token, Verdict,
};

/// How far the archive has come, and how its mirror is doing.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Head {
    /// The index of the last entry that it holds.
    pub last_entry: u64,
    /// The log time after that entry.
    pub now: LogTime,
    /// The market's totals then.
    pub counts: Counts,
    /// How each model's audits were staffed then, in the order of [registration](crate::Archive::models).
    pub seats: Vec<Seats>,
    /// The judge's wall clock less its log time, in milliseconds, if the log has told it.
    pub clock_offset_ms: Option<i64>,
    /// The numbers of the answers that are still to be copied from a snapshot.
    pub uncopied: Range<u64>,
    /// The latest good signature of each replica.
    pub signatures: [Option<Signature>; 5],
    /// The latest time that replicas have broken the rules, if they ever have.
    pub deviation: Option<Deviation>,
    /// When the mirror wrote this, by its own clock.
    pub written_unix_ms: u64,
}

/// What the mirror has caught replicas doing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Deviation {
    /// In words, with where the evidence is.
    pub finding: String,
    /// Whether the mirror has stopped, because too few honest replicas are left to follow.
    pub has_stopped: bool,
}

/// One model's auditors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seats {
    /// The seats that audits are drawn among.
    pub taken: u32,
    /// The audits that have no auditor.
    pub waiting_audits: u64,
}

/// A replica has signed the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signature {
    /// Up to this entry.
    pub entry: u64,
    /// When the mirror heard of it, by its own clock.
    pub heard_unix_ms: u64,
}

/// Entries that the mirror has not seen, because it went on from a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    /// The first of them.
    pub first_entry: u64,
    /// The last.
    pub last_entry: u64,
    /// The log time before them.
    pub began_at: LogTime,
    /// The log time after them.
    pub ended_at: LogTime,
}

/// A party, as others see it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Party {
    /// Its key.
    pub key: PartyKey,
    /// The name in its latest offer. It is a stranger's text.
    pub name: Option<String>,
}

/// The lasting part of an [`AccountView`], whose fields these are.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[expect(missing_docs, reason = "each is described in AccountView")]
pub struct Account {
    pub key: PartyKey,
    pub funds: Funds,
    pub is_bonded: bool,
    pub record: Record,
    pub owed_moves: u64,
    pub speed: Speed,
    pub offer: Option<Offer>,
    pub offer_expires_at: LogTime,
    pub standby: Option<PartyKey>,
    /// The roots of the models for which it holds a seat.
    pub seats: Vec<Root>,
}

impl From<AccountView> for Account {
    fn from(view: AccountView) -> Self {
        Self {
            key: view.key,
            funds: view.funds,
            is_bonded: view.is_bonded,
            record: view.record,
            owed_moves: view.owed_moves,
            speed: view.speed,
            offer: view.offer,
            offer_expires_at: view.offer_expires_at,
            standby: view.standby,
            seats: view.seats.iter().filter(|seat| seat.is_taken).map(|seat| seat.model).collect(),
        }
    }
}

impl Account {
    /// Whether it has an offer, or has ever sold an answer.
    pub fn is_server(&self) -> bool {
        self.offer.is_some() || self.record.claimed > 0
    }

    /// Whether it has finished a game or an audit, or is bonded for something other than selling.
    pub fn is_watcher(&self) -> bool {
        self.record.challenges_won + self.record.challenges_lost + self.record.audits_passed > 0
            || (self.is_bonded && !self.is_server())
    }
}

/// An answer, without its tokens and games.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    /// What its receipt says.
    pub receipt: Receipt,
    /// Where it stands.
    pub status: Status,
    /// When it was settled. None if it is pending, or was settled in a [`Gap`].
    pub settled_at: Option<LogTime>,
    /// Who bought it.
    pub user: Party,
    /// Who sold it.
    pub server: Party,
    /// Its model's place among [those registered](crate::Archive::models).
    pub model: usize,
    /// Its size.
    pub lengths: Lengths,
    /// What the server stood to lose.
    pub collateral: Credits,
    /// The challenger who has paid the user the price.
    pub refunded_by: Option<Party>,
    /// None if no audit was ordered or drawn.
    pub audit: Option<Audit>,
    /// How many games it has had.
    pub games: u64,
    /// How many of them are in play.
    pub open_games: u64,
    /// Whether the judge had pruned its games when it was copied from a snapshot.
    pub was_pruned: bool,
}

/// An answer's audit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Audit {
    /// Where it stands.
    pub status: AuditStatus,
    /// Whether the order asked for it.
    pub is_ordered: bool,
    /// What a pass earns.
    pub price: Credits,
    /// The last party to which it was given.
    pub auditor: Option<Party>,
}

/// All that it takes to run an answer again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tokens {
    /// What was ordered.
    pub task: Task,
    /// The prompt.
    pub prompt: Vec<Token>,
    /// The claimed output.
    pub output: Vec<Token>,
}

/// One challenger's game on one answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Game {
    /// The answer.
    pub answer: AnswerNo,
    /// Whose game it is.
    pub challenger: Party,
    /// When it began. None if that was in a [`Gap`].
    pub started_at: Option<LogTime>,
    /// Its picks so far.
    pub picks: Vec<Pick>,
    /// How the challenger has lost, if it has.
    pub lost_by: Option<By>,
    /// How often it has timed out before, and been resumed.
    pub resumptions: u8,
}

impl Game {
    /// Whether it may have ended in a [`Gap`], and was pruned before its `answer` could be copied.
    /// One that had timed out before may have been resumed since.
    pub fn is_outcome_unknown(&self, answer: &Answer) -> bool {
        let was_open = matches!(self.lost_by, None | Some(By::Timeout));
        was_open && answer.was_pruned && answer.settled_at.is_none()
    }

    /// How it has ended. None while it is open, or if that is [unknown](Self::is_outcome_unknown).
    pub fn verdict(&self, answer: &Answer) -> Option<Verdict> {
        match (self.lost_by, answer.status) {
            _ if self.is_outcome_unknown(answer) => None,
            (Some(by), _) => Some(Verdict { winner: Side::Server, by }),
            (None, Status::Overturned(by)) => Some(Verdict { winner: Side::Challenger, by }),
            (None, Status::Pending | Status::Final) => None,
        }
    }
}

/// A challenger's move.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pick {
    /// The segment, counted from 0.
    pub segment: u8,
    /// When it was made. None if that was in a [`Gap`].
    pub at: Option<LogTime>,
}

/// A game, round by round.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GameHistory {
    /// The game.
    pub game: Game,
    /// Each interval that it has been at, the present one last.
    pub rounds: Vec<Round>,
    /// The step proof, if the last interval is a step that has been proven.
    pub proof: Option<Vec<u8>>,
}

/// An interval that a game has reached. A [`Gap`] can leave any of the rest unknown.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Round {
    /// The interval.
    pub interval: Interval,
    /// The state at its start, which the challenger accepts.
    pub agreed: Option<Root>,
    /// The state at its end, which the challenger rejects.
    pub disputed: Option<Root>,
    /// The server's dissection of it.
    pub roots: Option<Vec<Root>>,
    /// When it was dissected, or proven.
    pub at: Option<LogTime>,
}
