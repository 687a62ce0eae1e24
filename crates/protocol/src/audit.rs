//! Audits: replays that the judge demands of a bonded third party, and that finality waits for.
//!
//! A key that sells nothing may take a *seat* for a model. After a claim is in the log, the leader's
//! random bytes decide whether it is audited, and by which seat. The auditor then owes a move: it
//! [passes](crate::Transaction::Pass) the answer or challenges it.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_merkle::Domain;

use crate::{AnswerNo, Credits, LogTime, PartyKey, Root, SequenceNo};

/// A week: the longest that an audit waits for a seat.
pub const LONGEST_AUDIT_WAIT_MS: u64 = 7 * 24 * 3_600_000;

/// A party whose [load](crate::AccountView::load) takes longer than this at its declared speed is drawn
/// for no audit. That keeps the time that audits add to its deadlines within a week.
pub const MOST_SEAT_LOAD_MS: u64 = LONGEST_AUDIT_WAIT_MS / 2;

/// The most seats that one model can have.
pub const MOST_SEATS: u32 = 4096;

/// The whole, in parts per million.
pub const MILLION: u32 = 1_000_000;

/// Random bytes from the leader. Each decision that they make can be worked out again from the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entropy(pub [u8; 32]);

impl Entropy {
    /// Whether `answer` is among the share of answers that are audited.
    pub fn draws(self, answer: AnswerNo, share_ppm: u32) -> bool {
        self.below(Domain::new("tollgate draw"), answer, MILLION.into()) < share_ppm.into()
    }

    /// Which of so many seats audits `answer`.
    pub fn seat(self, answer: AnswerNo, seats: usize) -> usize {
        self.below(Domain::new("tollgate seat"), answer, seats as u64) as usize
    }

    fn below(self, domain: Domain, answer: AnswerNo, bound: u64) -> u64 {
        let mut input = [0; 40];
        input[..32].copy_from_slice(&self.0);
        input[32..].copy_from_slice(&answer.0.to_le_bytes());
        let hash = domain.hash(&input);
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a root has 32 bytes")) % bound
    }
}

/// Where an audit stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AuditStatus {
    /// The claim is only a moment old, and its draw has not been made. Unless the audit was ordered,
    /// there will probably be none.
    Undrawn,
    /// It has no auditor: the model has no seat, or the last auditor has lost its own.
    Waiting,
    /// The auditor must pass the answer or challenge it.
    Owed,
    /// The auditor has a game on the answer.
    Challenged,
    /// The auditor has shown that it reached the claimed state.
    Passed,
    /// The answer was overturned first.
    Failed,
    /// No seat could take it in time. The answer becomes final as if it had not been drawn.
    Unaudited,
}

impl AuditStatus {
    /// Whether it keeps the answer pending.
    pub fn is_open(self) -> bool {
        match self {
            Self::Undrawn | Self::Waiting | Self::Owed | Self::Challenged => true,
            Self::Passed | Self::Failed | Self::Unaudited => false,
        }
    }
}

/// One answer's audit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AuditView {
    /// Where it stands.
    pub status: AuditStatus,
    /// Whether the order asked for it. The user then pays for a pass, unless the answer falls. The server
    /// pays for one that was drawn.
    pub is_ordered: bool,
    /// What a pass earns.
    pub price: Credits,
    /// The last party to which it was given. A waiting audit is no longer that party's.
    pub auditor: Option<PartyKey>,
    /// The last moment for the auditor's move, while that is owed.
    pub deadline: Option<LogTime>,
    /// Where that move stands among those that are owed.
    pub sequence: Option<SequenceNo>,
    /// The auditor that has paid the user the price of an ordered audit, and pays for a pass in its place.
    pub refunded_by: Option<PartyKey>,
    /// The challenger whose timeout forced it. A pass is then paid out of that one's lost bond.
    pub forced_by: Option<PartyKey>,
}

/// How one model's audits are staffed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Staffing {
    /// The model's root.
    pub model: Root,
    /// The seats that audits are drawn among. With none, drawn and ordered audits wait.
    pub seats: u32,
    /// The audits that have no auditor.
    pub waiting: u64,
    /// What taking a seat would lock now.
    pub seat_bond: Credits,
    /// Answers that were claimed before this log time no longer wait for the seats'
    /// [reports](crate::Transaction::Report). With no seat, it is the present.
    pub frontier: LogTime,
    /// Who holds the model's seat, if just one is taken or suspended.
    pub only_seat: Option<PartyKey>,
}

/// One party's seat for one model, held now or earlier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SeatView {
    /// The model's root.
    pub model: Root,
    /// That of the party's last [`Seat`](crate::Transaction::Seat) transaction for this model.
    pub version: u64,
    /// Whether new audits may be drawn for it.
    pub is_taken: bool,
    /// What it has locked. A seat that has been left keeps its bond until its audits are over, and one
    /// that is barred until its games are.
    pub bond: Credits,
    /// The audits that it owes or has challenged.
    pub audits: u64,
    /// Its reports, while it is taken or [suspended](crate::Transaction::SuspendSeat).
    pub reports: Option<ReportView>,
}

impl SeatView {
    /// Whether it is taken or suspended.
    pub fn is_held(&self) -> bool {
        self.is_taken || self.reports.is_some()
    }
}

/// How far a seat has got. The two times are independent, so a backlog of one kind neither holds up the other
/// nor speaks for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Reach {
    /// It has checked, or challenged, all that it means to of the answers that were claimed before this.
    pub checked_before: LogTime,
    /// It has volunteered for the right answers whose servers were called late before this.
    pub answered_before: LogTime,
}

impl Reach {
    /// Both the answers and the calls before `time` are dealt with.
    pub fn all_before(time: LogTime) -> Self {
        Self { checked_before: time, answered_before: time }
    }
}

/// Where a seat stands with its [reports](crate::Transaction::Report).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReportView {
    /// Its latest report. Before the first, the time at which the seat was taken.
    pub checked_before: LogTime,
    /// It has answered the calls for volunteers that were made before this.
    pub answered_before: LogTime,
    /// The last moment for its next report. The seat's allowance runs from a challenge window after
    /// `checked_before`, and ends here.
    pub deadline: LogTime,
    /// Its model's [frontier](Staffing::frontier). It may challenge any answer claimed since then.
    pub frontier: LogTime,
}

/// What the operator has decided about one party's seats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Permit {
    /// Higher than that of the party's last permit.
    pub version: u64,
    /// If so, the party may take seats beyond the [ration](crate::Economics::seat_ration). If not,
    /// it may take none, and is put out of those that it has: its audits are drawn again, and its
    /// bonds go back unless it loses a game that it has started as an auditor.
    pub is_granted: bool,
}

impl std::fmt::Display for AuditStatus {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(match self {
            Self::Undrawn => "undrawn",
            Self::Waiting => "waiting",
            Self::Owed => "owed",
            Self::Challenged => "challenged",
            Self::Passed => "passed",
            Self::Failed => "failed",
            Self::Unaudited => "unaudited",
        })
    }
}
