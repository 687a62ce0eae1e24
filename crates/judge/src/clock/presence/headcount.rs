//! The leader's sum of all replicas' reports.

use std::collections::BTreeSet;

use tollgate_protocol::LogTime;

use super::last_seen::LastSeen;
use super::report::{GUESTS, PartyId, PresenceReport};
use crate::position::Boot;

/// How many bonded parties are present at some replica, and how many of the rest are missed.
#[derive(Default)]
pub struct Headcount {
    pub present: usize,
    pub absent: usize,
    pub has_guests: bool,
    pub silences: BTreeSet<Silence>,
}

/// An event that may begin an outage.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Silence {
    /// A party has fallen silent, by the report with this index.
    Party(usize, PartyId),
    Stranded(PartyId),
    /// A replica is lost. Its report may have been all that showed a guest, or a party that is absent
    /// elsewhere.
    Replica(Boot),
}

impl Headcount {
    /// Nobody is counted unless somebody is missed. Each replica's report must keep its index from
    /// one headcount to the next.
    pub fn of(reports: &[PresenceReport], last_seen: &LastSeen, log_time: LogTime) -> Self {
        let in_any = |list: fn(&PresenceReport) -> &[PartyId]| {
            BTreeSet::from_iter(reports.iter().flat_map(list).copied())
        };
        let stranded = Vec::from_iter(last_seen.stranded(log_time));
        let mut absent = in_any(|it| &it.absent);
        absent.remove(&GUESTS);
        if absent.is_empty() && stranded.is_empty() {
            return Self::default();
        }
        let mut present = in_any(|it| &it.present);
        // Parties that have gone count only if there are several and nobody at all is heard, as when a
        // proxy has closed every connection.
        if !present.is_empty() || absent.len() == 1 {
            let calling = in_any(|it| &it.calling);
            // The end of an old connection says nothing of a newer one that is silent elsewhere.
            let silent = BTreeSet::from_iter(reports.iter().flat_map(PresenceReport::silent));
            absent.retain(|party| silent.contains(party) || calling.contains(party));
        }
        // A replica that has restarted reports these as gone, though it has seen nobody hang up.
        absent.extend(&stranded);
        let has_guests = present.remove(&GUESTS);
        let mut silences = BTreeSet::from_iter(stranded.into_iter().map(Silence::Stranded));
        silences.extend(last_seen.lost_replicas(log_time).map(Silence::Replica));
        for (index, report) in reports.iter().enumerate() {
            silences.extend(report.absent.iter().map(|&party| Silence::Party(index, party)));
        }
        let absent = absent.difference(&present).count();
        Self { present: present.len(), absent, has_guests, silences }
    }
}
