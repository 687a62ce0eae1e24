//! What an account stores of its seats. The rules for them are in [`audit`](crate::audit).

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{Credits, LogTime, Permit, SequenceNo};

use crate::answers::reports::Reports;
use crate::rows::numbers::{ModelNo, TenureNo};

/// The part of an account that only auditors have.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Auditor {
    pub permit: Option<Permit>,
    /// A seat that has ended stays, so that a replayed transaction cannot take it again.
    pub seats: BTreeMap<ModelNo, Seat>,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Seat {
    pub version: u64,
    pub tenure: Option<Tenure>,
    /// The open games that its bond backs, under any tenure.
    pub games: u64,
    /// The bonds of tenures that were barred or left. They stay locked while it has such games.
    pub withheld: Credits,
    pub awaited: Awaited,
    /// It has been offered the deferred audits up to this one, so it is beaten on any that still waits.
    pub tried: SequenceNo,
    pub reports: Reports,
}

/// Whether audits wait for a seat that has ended, because its party may only be too busy to have one.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Awaited {
    #[default]
    No,
    /// It was swamped when it left or since, and has not been seen to catch up.
    Swamped,
    /// It has, and has so long to take its seat again.
    Until(LogTime),
    /// Its party has taken an audit of another model while it stayed out of this one's draw. Such audits
    /// cost it nothing, and could keep it swamped for ever.
    Elsewhere,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tenure {
    pub no: TenureNo,
    pub bond: Credits,
    /// Those that it owes or has challenged.
    pub audits: u64,
    /// It has been left or suspended, and is drawn no more.
    pub is_leaving: bool,
}

impl Seat {
    pub fn is_taken(&self) -> bool {
        self.tenure.is_some_and(|tenure| !tenure.is_leaving)
    }

    /// Whether it is taken or suspended.
    pub fn is_held(&self) -> bool {
        matches!(self.reports, Reports::Owed(_))
    }

    pub fn lists(&self) -> impl Iterator<Item = List> {
        // No audit waits for an idle seat that is suspended, since that may last for ever.
        let at_work = self.tenure.filter(|it| !it.is_leaving || it.audits > 0);
        let held = at_work.map(|it| if it.is_leaving { List::Finishing } else { List::Taken });
        let is_awaited = matches!(self.awaited, Awaited::Swamped | Awaited::Until(_));
        held.into_iter().chain(is_awaited.then_some(List::Awaited))
    }
}

impl Auditor {
    /// Whether it has a seat's bond locked, for any model.
    pub fn is_seated(&self) -> bool {
        self.seats.values().any(|seat| seat.tenure.is_some())
    }
}

/// The seats that an audit may wait for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum List {
    Taken,
    /// They have been left or suspended, and still have audits in hand.
    Finishing,
    Awaited,
}
