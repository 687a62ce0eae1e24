//! Where each bonded party was last seen, so that it is missed even if its replica is lost with it.
//!
//! Only a replica that has a party's connection can say that the party has left or fallen silent, and
//! a replica that is cut off, paused or killed says nothing. So the leader keeps the parties from each
//! replica's last report. Once that replica is **lost**, those parties are **stranded**.
//!
//! - A party that any replica hears afterwards is struck off. So one that fails over is stranded only
//!   for as long as that takes, and is then free to leave.
//! - A replica that comes back reports on its parties again, unless it has restarted. Then it cannot
//!   know what became of them.
//! - Followers keep a copy of this record, and offer it to each new leader. So it outlives a leader.
//! - A party may fail over and leave while there is no leader to tell. Its new replica notes the
//!   departure and its date. That strikes the party from every earlier sighting, in whichever copy.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::LogTime;
use tollgate_wire::REPLICAS;

use super::report::{GUESTS, MOST_LINES, PartyId, PresenceReport};
use crate::position::Boot;

/// One for each slot of each replica. It bounds what a lying replica can add.
const MOST_PARTIES: usize = REPLICAS * MOST_LINES;
/// Two for each replica, and for each of many restarts.
const MOST_SIGHTINGS: usize = 64;
/// Followers that lose their leader together have copies whose dates differ by less than this.
/// A sighting that is later still may show a party that has come back.
const COPIES_DIFFER_MS: u64 = 1000;

/// The leader's record, or a follower's copy of it.
#[derive(Clone, Debug)]
pub struct LastSeen {
    sightings: Vec<Sighting>,
    /// When each party was seen to leave, unless it has been heard since.
    departures: BTreeMap<PartyId, LogTime>,
    /// See [`missed_ms`](super::missed_ms).
    missed_ms: u64,
}

/// Parties that were last seen by one run of a replica.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Sighting {
    boot: Boot,
    /// Whether they had fallen silent there. Otherwise they were heard.
    were_silent: bool,
    at: LogTime,
    is_lost: bool,
    parties: Vec<PartyId>,
}

impl LastSeen {
    pub fn new(missed_ms: u64) -> Self {
        Self { sightings: vec![], departures: BTreeMap::new(), missed_ms }
    }

    /// The run `boot` of a replica has just made `report`.
    pub fn handle_report(&mut self, boot: Boot, report: &PresenceReport, log_time: LogTime) {
        let present = sorted(&report.present);
        let silent = sorted(&Vec::from_iter(report.silent()));
        self.sightings.retain(|it| it.boot != boot);
        for other in &mut self.sightings {
            strike(&mut other.parties, &present);
        }
        self.departures.retain(|party, _| present.binary_search(party).is_err());
        let sighting =
            |were_silent, at, parties| Sighting { boot, were_silent, at, is_lost: false, parties };
        self.sightings.push(sighting(false, log_time, present));
        self.sightings.push(sighting(true, log_time.min(report.missed_at), silent));
        self.trim(log_time);
    }

    /// Strikes off the parties that have left a follower between two of its reports. One that is still
    /// there stays listed, since nobody would miss it otherwise if the follower restarted.
    pub fn note_departures(
        &mut self,
        before: &PresenceReport,
        after: &PresenceReport,
        log_time: LogTime,
    ) {
        if before.present == after.present {
            return;
        }
        let mut departed = sorted(&before.present);
        strike(&mut departed, &sorted(&after.present));
        strike(&mut departed, &sorted(&Vec::from_iter(after.silent())));
        // A replica that has restarted may know no later time than its copy's.
        let at = self.sightings.iter().map(|it| it.at).fold(log_time, LogTime::max);
        self.departures.extend(departed.into_iter().map(|party| (party, at)));
        self.strike_departed();
        self.trim(log_time);
    }

    /// Adds whatever is new in a copy of an earlier leader's record. Of two sightings by the same run, the later is kept.
    pub fn merge(&mut self, offered: Self, log_time: LogTime) {
        for mut offer in offered.sightings {
            // One that was dated ahead would never be forgotten.
            offer.at = offer.at.min(log_time);
            let is_same =
                |it: &&mut Sighting| (it.boot, it.were_silent) == (offer.boot, offer.were_silent);
            match self.sightings.iter_mut().find(is_same) {
                Some(known) if offer.at > known.at => *known = offer,
                Some(_) => {}
                None => self.sightings.push(offer),
            }
        }
        for (party, at) in offered.departures {
            let known = self.departures.entry(party).or_default();
            *known = at.min(log_time).max(*known);
        }
        self.strike_departed();
        self.trim(log_time);
    }

    /// A party that a copy merely lacks stays: while the clock is paused, different reports have the same date.
    fn strike_departed(&mut self) {
        for Sighting { at, parties, .. } in &mut self.sightings {
            let has_come_back = |&left_at: &LogTime| at.since(left_at) > COPIES_DIFFER_MS;
            parties.retain(|party| self.departures.get(party).is_none_or(has_come_back));
        }
    }

    /// Marks every run as lost but those in `reporting`.
    pub fn mark_lost(&mut self, reporting: &[Boot]) {
        self.sightings.iter_mut().for_each(|it| it.is_lost = !reporting.contains(&it.boot));
    }

    /// Strikes off the stranded parties that have just said in the log that they have stopped. `retired_at`
    /// gives the time at which a party's newest process said so. A visit to another replica for that one act
    /// may be in no report.
    pub fn strike_stopped(
        &mut self,
        log_time: LogTime,
        retired_at: impl Fn(PartyId) -> Option<LogTime>,
    ) {
        for sighting in self.sightings.iter_mut().filter(|it| it.is_lost) {
            // A key that stopped long ago may have come back as a process that takes no number.
            let is_running = |at| log_time.since(at) > self.missed_ms;
            sighting.parties.retain(|&party| retired_at(party).is_none_or(is_running));
        }
    }

    pub fn lists(&self, party: PartyId) -> bool {
        self.sightings.iter().any(|it| it.parties.binary_search(&party).is_ok())
    }

    /// The runs that have lately been lost.
    pub fn lost_replicas(&self, log_time: LogTime) -> impl Iterator<Item = Boot> {
        self.at_lost_replicas(log_time).map(|it| it.boot)
    }

    pub fn stranded(&self, log_time: LogTime) -> impl Iterator<Item = PartyId> {
        self.at_lost_replicas(log_time).flat_map(|it| it.parties.iter().copied())
    }

    /// What is kept through a restart. The other parties' own replicas remember them.
    pub fn after_a_crash(&self, log_time: LogTime) -> Self {
        let stranding = self.at_lost_replicas(log_time).filter(|it| !it.parties.is_empty());
        let sightings = Vec::from_iter(stranding.cloned());
        Self { sightings, departures: self.departures.clone(), ..*self }
    }

    /// No bytes at all if there is nothing to tell.
    pub fn to_bytes(&self) -> Vec<u8> {
        if self.sightings.is_empty() && self.departures.is_empty() {
            return vec![];
        }
        tollgate_protocol::encode(&(&self.sightings, &self.departures))
    }

    pub fn from_bytes(bytes: &[u8], missed_ms: u64) -> Option<Self> {
        let (sightings, departures) = borsh::from_slice(bytes).ok()?;
        let mut record = Self { sightings, departures, missed_ms };
        record.trim(LogTime(0));
        Some(record)
    }

    fn at_lost_replicas(&self, log_time: LogTime) -> impl Iterator<Item = &Sighting> {
        self.sightings
            .iter()
            .filter(move |it| it.is_lost && log_time.since(it.at) <= self.missed_ms)
    }

    /// The longest are kept, so that a replica which keeps restarting pushes out none that matters.
    fn trim(&mut self, log_time: LogTime) {
        self.sightings.retain(|it| log_time.since(it.at) <= self.missed_ms);
        self.sightings.sort_by_key(|it| Reverse(it.parties.len()));
        self.sightings.truncate(MOST_SIGHTINGS);
        let mut room = MOST_PARTIES;
        for sighting in &mut self.sightings {
            sighting.parties.truncate(room);
            room -= sighting.parties.len();
        }
        // A departure must outlast the sightings that it strikes from.
        let kept_ms = self.missed_ms.saturating_add(COPIES_DIFFER_MS);
        self.departures.retain(|_, &mut at| log_time.since(at) <= kept_ms);
        while self.departures.len() > room {
            self.departures.pop_last();
        }
    }
}

fn sorted(parties: &[PartyId]) -> Vec<PartyId> {
    let mut parties = Vec::from_iter(parties.iter().copied().filter(|&party| party != GUESTS));
    parties.sort_unstable();
    parties
}

fn strike(parties: &mut Vec<PartyId>, sorted: &[PartyId]) {
    parties.retain(|party| sorted.binary_search(party).is_err());
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::presence::MISSED_MS;

    const NOW: LogTime = LogTime(10_000);

    fn hearing(parties: impl IntoIterator<Item = PartyId>) -> PresenceReport {
        PresenceReport { present: parties.into_iter().collect(), ..PresenceReport::default() }
    }

    /// Who is stranded if every replica is lost.
    fn stranded(record: &mut LastSeen, log_time: LogTime) -> Vec<PartyId> {
        record.mark_lost(&[]);
        sorted(&Vec::from_iter(record.stranded(log_time)))
    }

    #[test]
    fn an_old_offer_brings_back_nobody_who_has_left_or_moved() {
        let mut record = LastSeen::new(MISSED_MS);
        record.handle_report(Boot(1), &hearing([1]), NOW);
        record.handle_report(Boot(2), &hearing([2, 3]), NOW);
        let offer = record.clone();
        record.handle_report(Boot(1), &hearing([2]), NOW);
        record.handle_report(Boot(1), &hearing([]), NOW);
        record.merge(offer, NOW);
        assert_eq!(stranded(&mut record, NOW), [3]);
    }

    /// A follower's copy, in which the first replica has these parties.
    fn copy(parties: &[PartyId], at: LogTime) -> LastSeen {
        let mut copy = LastSeen::new(MISSED_MS);
        copy.handle_report(Boot(1), &hearing(parties.iter().copied()), at);
        copy
    }

    fn merged<'a>(offers: impl IntoIterator<Item = &'a LastSeen>) -> Vec<PartyId> {
        let (mut record, log_time) = (LastSeen::new(MISSED_MS), NOW.after(2000));
        offers.into_iter().for_each(|offer| record.merge(offer.clone(), log_time));
        stranded(&mut record, log_time)
    }

    #[test]
    fn departures_outlast_a_restart_and_other_offers_in_any_order() {
        let mut copies = [0, 200, 400].map(|ms| copy(&[1, 2, 3], NOW.after(ms)));
        copies[0].note_departures(&hearing([1]), &hearing([]), NOW);
        copies[1].note_departures(&hearing([2]), &hearing([]), NOW);
        copies[1].mark_lost(&[]);
        copies[1] =
            LastSeen::from_bytes(&copies[1].after_a_crash(NOW).to_bytes(), MISSED_MS).unwrap();
        for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
            assert_eq!(merged(order.map(|it| &copies[it])), [3]);
        }
    }

    #[test]
    fn a_departure_counts_under_whichever_of_a_partys_replicas_another_copy_lists_it() {
        let mut copies = [[1, 2], [2, 1]].map(|boots| {
            let mut copy = LastSeen::new(MISSED_MS);
            boots.into_iter().for_each(|boot| copy.handle_report(Boot(boot), &hearing([1]), NOW));
            copy
        });
        copies[0].note_departures(&hearing([1]), &hearing([]), NOW);
        assert!(merged(&copies).is_empty() && merged(copies.iter().rev()).is_empty());
    }

    #[test]
    fn a_departure_counts_though_its_replica_had_no_copy_that_listed_the_party() {
        let mut restarted = LastSeen::new(MISSED_MS);
        restarted.note_departures(&hearing([1]), &hearing([]), NOW);
        let copies =
            [LastSeen::from_bytes(&restarted.to_bytes(), MISSED_MS), Some(copy(&[1, 2], NOW))];
        assert_eq!(merged(copies.iter().flatten()), [2]);
        assert_eq!(merged(copies.iter().flatten().rev()), [2]);
    }

    #[test]
    fn every_party_that_has_a_slot_anywhere_is_stranded_with_its_replica() {
        let mut record = LastSeen::new(MISSED_MS);
        for replica in 0..REPLICAS as u64 {
            let parties = (1..=MOST_LINES as u64).map(|party| replica << 32 | party);
            record.handle_report(Boot(replica), &hearing(parties), NOW);
        }
        assert_eq!(stranded(&mut record, NOW).len(), REPLICAS * MOST_LINES);
    }

    #[test]
    fn a_party_that_stays_or_falls_silent_has_not_departed_but_one_that_is_killed_has() {
        let mut copy = copy(&[1, 2, 3], NOW);
        let after = PresenceReport { absent: [2, 3].into(), gone: [3].into(), ..hearing([1]) };
        copy.note_departures(&hearing([1, 2, 3]), &after, NOW);
        assert_eq!(merged([&copy]), [1, 2]);
    }

    #[test]
    fn an_old_offer_strikes_off_nobody_who_has_come_since() {
        let mut old = copy(&[1], NOW);
        old.note_departures(&hearing([1]), &hearing([]), NOW);
        assert_eq!(merged([&copy(&[1], NOW.after(COPIES_DIFFER_MS + 1)), &old]), [1]);
        assert_eq!(merged([&copy(&[2], NOW), &old]), [2]);
    }

    #[test]
    fn the_end_of_an_old_connection_strikes_off_nobody_who_fell_silent_at_a_lost_replica() {
        let mut record = LastSeen::new(MISSED_MS);
        let silent =
            PresenceReport { absent: [1].into(), missed_at: NOW, ..PresenceReport::default() };
        record.handle_report(Boot(1), &silent, NOW);
        record.handle_report(Boot(2), &PresenceReport { gone: [1].into(), ..silent }, NOW);
        assert_eq!(stranded(&mut record, NOW), [1]);
    }

    #[test]
    fn a_replica_that_keeps_restarting_pushes_out_nobody() {
        let mut record = LastSeen::new(MISSED_MS);
        record.handle_report(Boot(0), &hearing([1]), NOW);
        (1..1000).for_each(|boot| record.handle_report(Boot(boot), &hearing([]), NOW));
        assert_eq!(stranded(&mut record, NOW), [1]);
    }

    #[test]
    fn what_a_lying_replica_adds_is_bounded_and_is_forgotten_whatever_its_date() {
        let mut record = LastSeen::new(MISSED_MS);
        for boot in 0..100 {
            let mut offer = LastSeen::new(MISSED_MS);
            let report = hearing(boot << 16..(boot + 1) << 16);
            offer.handle_report(Boot(boot), &report, LogTime(u64::MAX));
            record.merge(offer, NOW);
            record.handle_report(Boot(100 + boot), &report, NOW);
        }
        assert!(record.to_bytes().len() < 8 * MOST_PARTIES + (2 << 10));
        assert!(stranded(&mut record, NOW.after(MISSED_MS + 1)).is_empty());
    }
}
