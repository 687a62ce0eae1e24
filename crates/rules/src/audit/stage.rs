//! What is stored of one [audit](crate::audit).

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{AuditStatus, Credits, LogTime, SequenceNo};

use crate::clock::Debt;
use crate::rows::numbers::{AccountNo, TenureNo};

/// Why an answer is audited, and so who pays for a pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Cause {
    /// The price lies in the server's collateral.
    Drawn,
    /// It lies in the user's escrow.
    Ordered,
    /// This challenger has timed out, and the price is what stays locked of its bond.
    Forced { by: AccountNo },
}

/// What is fixed about an audit from its start.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Commission {
    /// Earlier releases kept the cache's root here.
    pub unused: [u8; 32],
    /// What a pass earns.
    pub price: Credits,
    pub cause: Cause,
    /// The auditor that has paid the user the price of an ordered audit, and owns that escrow in its place.
    pub refunded_by: Option<AccountNo>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Audit {
    pub commission: Commission,
    /// From then on it no longer waits for a seat.
    pub lapses_at: LogTime,
    /// The last party to which it was given.
    pub auditor: Option<AccountNo>,
    pub stage: Stage,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Stage {
    /// The next draw gives it to a seat, if its model has one.
    Waiting,
    /// The seat that was drawn has lost a game on the answer. Every seat is offered it once, in this order
    /// among such audits and ahead of all others.
    Deferred(SequenceNo),
    Owed {
        tenure: TenureNo,
        debt: Debt,
        sequence: SequenceNo,
    },
    Challenged {
        tenure: TenureNo,
    },
    Passed,
    Failed,
    Unaudited,
}

impl Audit {
    /// Whether it keeps its answer pending.
    pub fn is_open(&self) -> bool {
        self.status().is_open()
    }

    pub fn is_forced(&self) -> bool {
        matches!(self.commission.cause, Cause::Forced { .. })
    }

    pub fn status(&self) -> AuditStatus {
        match self.stage {
            Stage::Waiting | Stage::Deferred(_) => AuditStatus::Waiting,
            Stage::Owed { .. } => AuditStatus::Owed,
            Stage::Challenged { .. } => AuditStatus::Challenged,
            Stage::Passed => AuditStatus::Passed,
            Stage::Failed => AuditStatus::Failed,
            Stage::Unaudited => AuditStatus::Unaudited,
        }
    }

    /// A seat that has tried the deferred audits this far is known to be of no use to this one.
    pub fn turn(&self) -> SequenceNo {
        if let Stage::Deferred(turn) = self.stage { turn } else { SequenceNo(u64::MAX) }
    }

    pub fn tenure(&self) -> Option<TenureNo> {
        match self.stage {
            Stage::Owed { tenure, .. } | Stage::Challenged { tenure } => Some(tenure),
            Stage::Waiting
            | Stage::Deferred(_)
            | Stage::Passed
            | Stage::Failed
            | Stage::Unaudited => None,
        }
    }

    pub fn owed(&self) -> Option<(Debt, SequenceNo)> {
        if let Stage::Owed { debt, sequence, .. } = self.stage {
            Some((debt, sequence))
        } else {
            None
        }
    }
}

/// A claim whose draw has not been made.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Undrawn {
    pub commission: Commission,
    /// Log time stops short of this, so no answer becomes final without its draw.
    pub window_closes_at: LogTime,
}
