//! Where each bonded party was last seen, so that it is missed even if its replica is lost with it.
//!
//! Only a replica that has a party's line can say that the party has left or fallen silent. One that is
//! cut off, paused or killed says nothing. So the leader keeps the names from each replica's last
//! [roll](crate::clock::presence). Once that replica is **lost**, those parties are **stranded**, and count as absent.
//!
//! - A party that any replica hears afterwards is struck off. So one that fails over is never stranded
//!   for longer than that takes, and it is free to leave.
//! - A replica that comes back speaks for its parties again, unless it has restarted. Then it cannot
//!   know what became of them.
//! - The leader's echoes carry its sightings, and followers offer theirs to each new leader. So they
//!   outlive a leader that is itself lost.
//! - A party may fail over and leave while its new replica can tell no leader. That replica notes the
//!   departure in its copy, and the note outlasts the offers of those who did not see it.
//! - Sightings are forgotten in log time, as absences are.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::LogTime;

use crate::clock::presence::{GUESTS, MISSED_MS, Roll};
use crate::position::Boot;

/// More than the five replicas have seats. It bounds what a false replica can add to each echo.
const MOST_NAMES: usize = 1 << 14;
/// Two for each replica, and for each of many restarts.
const MOST_SIGHTINGS: usize = 64;
/// Followers that lose their leader together have copies whose dates differ by less than this.
/// A sighting that is later still may show a party that has come back.
const COPIES_DIFFER_MS: u64 = 1000;

/// The leader's record, or a follower's copy of it.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sightings(Vec<Sighting>);

/// Parties that were last seen by one run of a replica.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Sighting {
    boot: Boot,
    /// Whether they had fallen silent there. Otherwise they were heard.
    were_silent: bool,
    at: LogTime,
    is_lost: bool,
    names: Vec<u64>,
    /// Those that were among the names, and have since been seen to leave.
    departed: Vec<u64>,
}

impl Sightings {
    /// The run `boot` of a replica has just called its roll.
    pub fn handle_roll(&mut self, boot: Boot, roll: &Roll, now: LogTime) {
        let present = sorted(&roll.present);
        let silent = sorted(&Vec::from_iter(roll.silent()));
        self.0.retain(|it| it.boot != boot);
        for other in &mut self.0 {
            strike(&mut other.names, &present);
        }
        let sighting = |were_silent, at, names| Sighting {
            boot,
            were_silent,
            at,
            is_lost: false,
            names,
            departed: vec![],
        };
        self.0.push(sighting(false, now, present));
        self.0.push(sighting(true, now.min(roll.missed_at), silent));
        self.trim(now);
    }

    /// A follower has called its roll twice running. A party that is still with it is not struck off,
    /// since it would then be missed by nobody if this follower restarted.
    pub fn note_departures(&mut self, before: &Roll, after: &Roll) {
        let mut departed = sorted(&before.present);
        strike(&mut departed, &sorted(&after.present));
        strike(&mut departed, &sorted(&Vec::from_iter(after.silent())));
        for Sighting { names, departed: noted, .. } in &mut self.0 {
            noted.extend(names.extract_if(.., |name| departed.binary_search(name).is_ok()));
        }
    }

    /// Takes from what an earlier leader knew whatever is news.
    pub fn merge(&mut self, offered: Self, now: LogTime) {
        for mut offer in offered.0.into_iter().take(MOST_SIGHTINGS) {
            // One that was dated ahead would never be forgotten.
            offer.at = offer.at.min(now);
            let is_same =
                |it: &&mut Sighting| (it.boot, it.were_silent) == (offer.boot, offer.were_silent);
            match self.0.iter_mut().find(is_same) {
                Some(known) => known.merge(offer),
                None => self.0.push(offer),
            }
        }
        self.trim(now);
    }

    /// Only the runs in `reporting` have lately called their rolls.
    pub fn mark_lost(&mut self, reporting: &[Boot]) {
        self.0.iter_mut().for_each(|it| it.is_lost = !reporting.contains(&it.boot));
    }

    /// The runs that have lately been lost.
    pub fn lost(&self, now: LogTime) -> impl Iterator<Item = Boot> {
        self.of_the_lost(now).map(|it| it.boot)
    }

    pub fn stranded(&self, now: LogTime) -> impl Iterator<Item = u64> {
        self.of_the_lost(now).flat_map(|it| it.names.iter().copied())
    }

    /// What is kept through a restart. The other parties' own replicas remember them.
    pub fn after_a_crash(&self, now: LogTime) -> Self {
        let names_anybody = |it: &&Sighting| !it.names.is_empty() || !it.departed.is_empty();
        Self(self.of_the_lost(now).filter(names_anybody).cloned().collect())
    }

    /// No bytes at all if there is nothing to tell.
    pub fn to_bytes(&self) -> Vec<u8> {
        if self.0.is_empty() { vec![] } else { tollgate_protocol::encode(self) }
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let mut sightings: Self = borsh::from_slice(bytes).ok()?;
        sightings.trim(LogTime(0));
        Some(sightings)
    }

    fn of_the_lost(&self, now: LogTime) -> impl Iterator<Item = &Sighting> {
        self.0.iter().filter(move |it| it.is_lost && now.since(it.at) <= MISSED_MS)
    }

    /// The longest are kept, so that a replica which keeps restarting pushes out none that matters.
    fn trim(&mut self, now: LogTime) {
        self.0.retain(|it| now.since(it.at) <= MISSED_MS);
        self.0.sort_by_key(|it| Reverse(it.names.len()));
        self.0.truncate(MOST_SIGHTINGS);
        let mut room = MOST_NAMES;
        for sighting in &mut self.0 {
            sighting.names.truncate(room);
            room -= sighting.names.len();
        }
        for sighting in &mut self.0 {
            sighting.departed.truncate(room);
            room -= sighting.departed.len();
        }
    }
}

impl Sighting {
    /// Keeps the later of two copies, less the departures that either has noted. A name that one
    /// merely lacks stays: while the clock is held, rolls with different names have the same date.
    fn merge(&mut self, mut other: Self) {
        if other.at > self.at {
            std::mem::swap(self, &mut other);
        }
        if self.at.since(other.at) <= COPIES_DIFFER_MS {
            self.departed.append(&mut other.departed);
            self.departed.sort_unstable();
            self.departed.dedup();
            strike(&mut self.names, &self.departed);
        }
    }
}

fn sorted(names: &[u64]) -> Vec<u64> {
    let mut names = Vec::from_iter(names.iter().copied().filter(|&name| name != GUESTS));
    names.sort_unstable();
    names
}

fn strike(names: &mut Vec<u64>, sorted: &[u64]) {
    names.retain(|name| sorted.binary_search(name).is_err());
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: LogTime = LogTime(10_000);

    fn hearing(names: impl IntoIterator<Item = u64>) -> Roll {
        Roll { present: names.into_iter().collect(), ..Roll::default() }
    }

    /// Who is stranded if every replica is lost.
    fn stranded(sightings: &mut Sightings, now: LogTime) -> Vec<u64> {
        sightings.mark_lost(&[]);
        sorted(&Vec::from_iter(sightings.stranded(now)))
    }

    #[test]
    fn an_old_offer_brings_back_nobody_who_has_left_or_moved() {
        let mut sightings = Sightings::default();
        sightings.handle_roll(Boot(1), &hearing([1]), NOW);
        sightings.handle_roll(Boot(2), &hearing([2, 3]), NOW);
        let offer = sightings.clone();
        sightings.handle_roll(Boot(1), &hearing([2]), NOW);
        sightings.handle_roll(Boot(1), &hearing([]), NOW);
        sightings.merge(offer, NOW);
        assert_eq!(stranded(&mut sightings, NOW), [3]);
    }

    /// A follower's copy, in which the first replica has these parties.
    fn copy(names: &[u64], at: LogTime) -> Sightings {
        let mut copy = Sightings::default();
        copy.handle_roll(Boot(1), &hearing(names.iter().copied()), at);
        copy
    }

    fn merged<'a>(offers: impl IntoIterator<Item = &'a Sightings>) -> Vec<u64> {
        let (mut sightings, now) = (Sightings::default(), NOW.after(2000));
        offers.into_iter().for_each(|offer| sightings.merge(offer.clone(), now));
        stranded(&mut sightings, now)
    }

    #[test]
    fn departures_outlast_a_restart_and_other_offers_in_any_order() {
        let mut copies = [0, 200, 400].map(|ms| copy(&[1, 2, 3], NOW.after(ms)));
        copies[0].note_departures(&hearing([1]), &hearing([]));
        copies[1].note_departures(&hearing([2]), &hearing([]));
        copies[1].mark_lost(&[]);
        copies[1] = Sightings::from_bytes(&copies[1].after_a_crash(NOW).to_bytes()).unwrap();
        for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
            assert_eq!(merged(order.map(|it| &copies[it])), [3]);
        }
    }

    #[test]
    fn a_party_that_stays_or_falls_silent_has_not_departed_but_one_that_is_killed_has() {
        let mut copy = copy(&[1, 2, 3], NOW);
        let after = Roll { absent: [2, 3].into(), gone: [3].into(), ..hearing([1]) };
        copy.note_departures(&hearing([1, 2, 3]), &after);
        assert_eq!(merged([&copy]), [1, 2]);
    }

    #[test]
    fn an_old_offer_strikes_off_nobody_who_has_come_since() {
        let mut old = copy(&[1], NOW);
        old.note_departures(&hearing([1]), &hearing([]));
        assert_eq!(merged([&copy(&[1], NOW.after(COPIES_DIFFER_MS + 1)), &old]), [1]);
        assert_eq!(merged([&copy(&[2], NOW), &old]), [2]);
    }

    /// W43.
    #[test]
    fn the_end_of_an_old_line_strikes_off_nobody_who_fell_silent_at_a_lost_replica() {
        let mut sightings = Sightings::default();
        let silent = Roll { absent: [1].into(), missed_at: NOW, ..Roll::default() };
        sightings.handle_roll(Boot(1), &silent, NOW);
        sightings.handle_roll(Boot(2), &Roll { gone: [1].into(), ..silent }, NOW);
        assert_eq!(stranded(&mut sightings, NOW), [1]);
    }

    #[test]
    fn a_replica_that_keeps_restarting_pushes_out_nobody() {
        let mut sightings = Sightings::default();
        sightings.handle_roll(Boot(0), &hearing([1]), NOW);
        (1..1000).for_each(|boot| sightings.handle_roll(Boot(boot), &hearing([]), NOW));
        assert_eq!(stranded(&mut sightings, NOW), [1]);
    }

    #[test]
    fn what_a_false_replica_adds_is_bounded_and_is_forgotten_whatever_its_date() {
        let mut sightings = Sightings::default();
        for boot in 0..100 {
            let mut offer = Sightings::default();
            let roll = hearing(boot << 16..(boot + 1) << 16);
            offer.handle_roll(Boot(boot), &roll, LogTime(u64::MAX));
            sightings.merge(offer, NOW);
            sightings.handle_roll(Boot(100 + boot), &roll, NOW);
        }
        assert!(sightings.to_bytes().len() < 130 << 10);
        assert!(stranded(&mut sightings, NOW.after(MISSED_MS + 1)).is_empty());
    }
}
