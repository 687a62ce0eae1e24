//! What the archive holds.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    AccountView, AnswerNo, AssertionNo, AuditStatus, By, Counts, Credits, Economics, Fingerprint,
    Funds, HistoryRound, Interval, Lengths, LogTime, Offer, OutputKey, PartyKey, Receipt, Record,
    Redeemed, Root, Seal, Sealed, Side, Speed, Status, Task, Token, Transcript, Verdict,
};
use tollgate_vm::{Image, MAX_STOP_TOKENS};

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
    /// Each model's [frontier](tollgate_protocol::Staffing::frontier), in the order of `seats`.
    pub frontiers: Vec<LogTime>,
    /// How many answers had been published.
    pub publications: u64,
    /// Set while the replicas say that log time stands still.
    pub clock_stop: Option<ClockStop>,
    /// None until this release has first written it.
    pub treasury: Option<Treasury>,
}

/// The market's terms, and where its credits have gone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Treasury {
    /// The terms in force.
    pub terms: Economics,
    /// All credits ever issued.
    pub issued: Credits,
    /// The part of those that has been burned.
    pub burned: Credits,
    /// The part that has been redeemed.
    pub redeemed: Credits,
    /// Whether redemptions are taken.
    pub is_redeeming: bool,
    /// How many have been.
    pub redemptions: u64,
    /// The last few of those, oldest first.
    pub latest: Vec<Redeemed>,
}

/// Log time stands still, though the judge has a leader.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClockStop {
    /// For how long the mirror has seen it do so.
    pub span_ms: u64,
    /// The leader's name for the cause, if the mirror has heard it.
    pub cause: Option<String>,
}

impl Head {
    /// Where copying must start after a gap. No answer before the `first_pending` can have changed in it.
    pub(crate) fn first_to_copy(&self, first_pending: Option<u64>) -> u64 {
        let starts = [first_pending, (!self.uncopied.is_empty()).then_some(self.uncopied.start)];
        starts.into_iter().flatten().fold(self.counts.claimed, u64::min)
    }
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

/// What a server's answers have brought it and cost it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Earnings {
    /// The price of those that are final, and that it has not refunded.
    pub earned: Credits,
    /// The price of those that are pending.
    pub pending: Credits,
    /// The price of those that were overturned, or that it has refunded though they are final.
    pub refunded: Credits,
    /// The collateral of those that were overturned.
    pub lost: Credits,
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
    /// How many games its challengers have started.
    pub games: u64,
    /// How many of them are in play.
    pub open_games: u64,
    /// Whether the judge had pruned its games when it was copied from a snapshot.
    pub was_pruned: bool,
    /// Whether anyone may read its tokens.
    pub is_public: bool,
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
    /// The challenger whose timeout opened it.
    pub forced_by: Option<Party>,
}

/// All that it takes to run an answer again.
#[derive(Clone, Debug, PartialEq, Eq, BorshDeserialize)]
pub struct Tokens {
    /// What was ordered.
    pub task: Task,
    /// The prompt.
    pub prompt: Vec<Token>,
    /// The claimed output.
    pub output: Vec<Token>,
}

impl From<Transcript> for Tokens {
    fn from(Transcript { task, prompt, output, .. }: Transcript) -> Self {
        Self { task, prompt, output }
    }
}

/// What a claim's public header says of its tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Commitment {
    /// The answer.
    pub answer: AnswerNo,
    /// Its model.
    pub image: Image,
    /// The first root of its run.
    pub start_root: Root,
    /// As in its receipt.
    pub output_len: u32,
    /// As in its receipt.
    pub output_root: Root,
}

impl Commitment {
    /// Whether these are the `tokens` that were claimed.
    pub fn matches(&self, Tokens { task, prompt, output }: &Tokens) -> bool {
        task.stop.len() <= MAX_STOP_TOKENS
            && self.image.start_root(task) == self.start_root
            && task.has_input(prompt)
            && output.len() == self.output_len as usize
            && OutputKey::of(task.salt).root(output) == self.output_root
    }
}

/// Names one game among those on its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GameId {
    /// Whose it is. A standby's game is its server's.
    pub party: PartyKey,
    /// The side that it plays.
    pub side: Side,
    /// Tells the party's games on that side apart. A challenger's count from 0.
    pub serial: u32,
}

/// How a game has ended while its answer stood.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The player has lost.
    Lost(By),
    /// It was a defender, and the last challenger has lost in this way.
    Defended(By),
}

/// One game of a challenger, a volunteer or a standby.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Game {
    /// The answer.
    pub answer: AnswerNo,
    /// Whose game it is. A standby's is its server's.
    pub party: Party,
    /// The side that it plays.
    pub side: Side,
    /// See [`GameId::serial`].
    pub serial: u32,
    /// When it began. None if that was in a [`Gap`].
    pub started_at: Option<LogTime>,
    /// The last assertion that it has backed or has had to answer. None if an earlier release played all of it.
    pub newest: Option<AssertionNo>,
    /// How many moves of either side lead there. With no assertion, it counts the challenger's picks.
    pub moves: u8,
    /// None if it is open, or was when its answer fell.
    pub ending: Option<Ending>,
    /// If an earlier release began it: how often it timed out there, and was resumed.
    pub resumptions: Option<u8>,
}

impl Game {
    /// Its name among the games on its answer.
    pub fn id(&self) -> GameId {
        GameId { party: self.party.key, side: self.side, serial: self.serial }
    }

    /// How many segments have been picked in it. The first move of a tree picks none.
    pub fn rounds(&self) -> u8 {
        self.moves.saturating_sub(self.newest.is_some().into())
    }

    /// Whether it may have ended in a [`Gap`], and was pruned before its `answer` could be copied.
    /// Under an earlier release, one that had timed out may have been resumed in the gap.
    pub fn is_outcome_unknown(&self, answer: &Answer) -> bool {
        let may_resume = self.newest.is_none() && self.ending == Some(Ending::Lost(By::Timeout));
        (self.ending.is_none() || may_resume) && answer.was_pruned && answer.settled_at.is_none()
    }

    /// Whether it is a defender's that was in play when the server lost the `answer` by itself.
    pub fn is_excused(&self, answer: &Answer) -> bool {
        let has_fallen = matches!(answer.status, Status::Overturned(_));
        let was_in_play = self.ending.is_none() && !self.is_outcome_unknown(answer);
        self.side == Side::Server && has_fallen && was_in_play
    }

    /// How it has ended. None while it is open, if it is [excused](Self::is_excused), or if that is
    /// [unknown](Self::is_outcome_unknown).
    pub fn verdict(&self, answer: &Answer) -> Option<Verdict> {
        let (winner, by) = match (self.side, self.ending, answer.status) {
            _ if self.is_outcome_unknown(answer) => return None,
            (Side::Challenger, Some(Ending::Lost(by)), _) | (_, Some(Ending::Defended(by)), _) => {
                (Side::Server, by)
            }
            (Side::Server, Some(Ending::Lost(by)), _)
            | (Side::Challenger, None, Status::Overturned(by)) => (Side::Challenger, by),
            (_, None, _) => return None,
        };
        Some(Verdict { winner, by })
    }
}

/// A move that a dispute waits for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Turn {
    /// Who owes it.
    pub party: Party,
    /// The side that it plays.
    pub side: Side,
    /// The last moment for it.
    pub deadline: LogTime,
}

/// A node of an answer's game tree: a challenge, or a pick with a dissection of what it picks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Assertion {
    /// Its number.
    pub no: AssertionNo,
    /// The assertion that it replies to.
    pub parent: AssertionNo,
    /// The segment of that which it picks.
    pub segment: u8,
    /// How many moves lead from the challenge to it.
    pub moves: u8,
    /// Its side, and the ends of that segment.
    pub round: HistoryRound,
    /// Its fingerprints at the cuts of the segment. A [`Gap`] can leave them unknown, and this empty.
    pub dissection: Vec<Fingerprint>,
    /// Who stated it first.
    pub poster: Party,
    /// When. None if that was in a [`Gap`].
    pub at: Option<LogTime>,
}

/// The proof of a step that the judge has run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proof {
    /// The root that the run starts with, to which every fingerprint is bound.
    pub start_root: Root,
    /// The proof. Show it only to those who may read its answer.
    pub bytes: Sealed<Arc<[u8]>>,
    /// When it was checked. None if that was in a [`Gap`].
    pub at: Option<LogTime>,
}

/// A step proof of which the archive has only the seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WithheldProof {
    /// The answer.
    pub answer: AnswerNo,
    /// The step.
    pub assertion: AssertionNo,
    /// What the proof must hash to.
    pub seal: Seal,
}

/// Withheld step proofs, each with its bytes unless the judge has pruned them.
pub type FetchedProofs = Vec<(WithheldProof, Option<Arc<[u8]>>)>;

/// The verdicts that rest on a step proof or a contradiction which was withheld from the mirror.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Unchecked {
    /// How many there are.
    pub count: u64,
    /// The answers of the latest, newest first.
    pub latest: Vec<AnswerNo>,
}

/// A path in an answer's game tree.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Branch {
    /// From a challenge down. Its top may be missing while the answer waits to be copied.
    pub assertions: Vec<Assertion>,
    /// The proof, if the last is a step that has been proven.
    pub proof: Option<Proof>,
}

/// A challenger's move in an [`EarlierGame`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pick {
    /// The segment, counted from 0.
    pub segment: u8,
    /// When it was made. None if that was in a [`Gap`].
    pub at: Option<LogTime>,
}

/// What a release before the game tree played of a game. Only the server dissected, with whole roots.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EarlierGame {
    /// The challenger's picks.
    pub picks: Vec<Pick>,
    /// Each interval that it has been at, the present one last.
    pub rounds: Vec<Round>,
    /// The step proof, if the last interval is a step that has been proven.
    pub proof: Option<Vec<u8>>,
}

/// An interval that an [`EarlierGame`] has reached. A [`Gap`] can leave any of the rest unknown.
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
