//! The dissections of one dispute by their hashes, which are kept until its answer is settled.
//!
//! Most disputes are over before the next save. So the latest few wait here, and usually never
//! become rows. One that does become a row shares its memory with that row.

use std::sync::Arc;

use bytes::Bytes;
use tollgate_meter::prepaid;
use tollgate_protocol::{
    AnswerNo, DissectionHash, Fingerprint, MAX_TRANSACTION_BYTES, Refusal, encode,
};

use super::Resident;
use super::paged_list::Weight;
use super::store::{Store, Table, charge_cached_row, charge_row};

/// As many as the longest game has at the usual arity.
pub(crate) const MOST_HELD: usize = 12;

#[derive(Default)]
pub(crate) struct Dissections {
    /// Oldest first.
    held: Vec<Dissection>,
    weight: Weight,
    /// Whether none has ever become a row. Two assertions can share a dissection, so one that is held
    /// and unsaved may otherwise have a row as well.
    has_no_rows: bool,
}

fn key(answer: AnswerNo, hash: DissectionHash) -> Vec<u8> {
    encode(&(answer.0.to_be_bytes(), hash))
}

struct Dissection {
    hash: DissectionHash,
    is_saved: bool,
    fingerprints: Arc<[Fingerprint]>,
}

impl Dissection {
    fn weight(&self) -> Weight {
        // Its place in the list, the counts of the `Arc`, and what the allocator rounds up.
        let held_bytes = size_of_val(&*self.fingerprints) * 9 / 8 + 2 * size_of::<Self>();
        Weight { held_bytes, unsaved_bytes: if self.is_saved { 0 } else { held_bytes } }
    }

    fn row(&self) -> Bytes {
        Bytes::from_owner(FingerprintBytes(self.fingerprints.clone()))
    }
}

struct FingerprintBytes(Arc<[Fingerprint]>);

impl AsRef<[u8]> for FingerprintBytes {
    fn as_ref(&self) -> &[u8] {
        bytemuck::cast_slice(&self.0)
    }
}

impl Dissections {
    /// An empty set for a new dispute. A dispute that is read from the store may have rows, and uses `default`.
    pub fn unsaved() -> Self {
        Self { has_no_rows: true, ..Self::default() }
    }

    /// The same, with no more than [`MOST_HELD`] that have been posted.
    pub fn of(posted: impl Iterator<Item = (DissectionHash, Arc<[Fingerprint]>)>) -> Self {
        let mut dissections = Self::unsaved();
        for (hash, fingerprints) in posted {
            if dissections.place(hash).is_none() {
                dissections.push(Dissection { hash, is_saved: false, fingerprints });
            }
        }
        dissections
    }

    pub(crate) fn weight(&self) -> Weight {
        self.weight
    }

    pub(crate) fn post(
        &mut self,
        rows: &mut Resident,
        no: AnswerNo,
        hash: DissectionHash,
        fingerprints: Arc<[Fingerprint]>,
    ) {
        charge_cached_row(MAX_TRANSACTION_BYTES);
        if self.place(hash).is_some() {
            return;
        }
        if self.held.len() == MOST_HELD
            && let oldest @ Dissection { is_saved: false, .. } = self.take(0)
        {
            self.has_no_rows = false;
            prepaid(|| rows.put(Table::Dissections, &key(no, oldest.hash), oldest.row()));
        }
        self.push(Dissection { hash, is_saved: false, fingerprints });
    }

    pub(crate) fn get(
        &self,
        no: AnswerNo,
        hash: DissectionHash,
        read_row: impl FnOnce(&[u8]) -> Result<Option<Bytes>, Refusal>,
    ) -> Result<Option<Arc<[Fingerprint]>>, Refusal> {
        let fingerprints: Arc<[Fingerprint]> = match self.place(hash) {
            Some(place) => self.held[place].fingerprints.clone(),
            None => {
                let Some(row) = prepaid(|| read_row(&key(no, hash)))? else {
                    charge_cached_row(0);
                    return Ok(None);
                };
                bytemuck::cast_slice(&row).into()
            }
        };
        charge_cached_row(size_of_val(&*fingerprints));
        Ok(Some(fingerprints))
    }

    pub(crate) fn remove(&mut self, rows: &mut Resident, no: AnswerNo, hash: DissectionHash) {
        charge_row(0);
        if let Some(place) = self.place(hash) {
            self.take(place);
        }
        if !self.has_no_rows {
            prepaid(|| rows.delete(Table::Dissections, &key(no, hash)));
        }
    }

    /// Only the newest stays in memory, for the pick that is still to come.
    pub(crate) fn save(&mut self, store: &mut impl Store, no: AnswerNo) {
        let Self { mut held, .. } = std::mem::take(self);
        for dissection in held.iter().filter(|dissection| !dissection.is_saved) {
            charge_row(0);
            store.put(Table::Dissections, &key(no, dissection.hash), dissection.row());
        }
        if let Some(newest) = held.pop() {
            self.push(Dissection { is_saved: true, ..newest });
        }
    }

    fn place(&self, hash: DissectionHash) -> Option<usize> {
        self.held.iter().rposition(|dissection| dissection.hash == hash)
    }

    fn push(&mut self, dissection: Dissection) {
        self.weight = self.weight + dissection.weight();
        // Most games are this long.
        if self.held.capacity() == 0 && !dissection.is_saved {
            self.held.reserve_exact(MOST_HELD / 2);
        }
        self.held.push(dissection);
    }

    fn take(&mut self, place: usize) -> Dissection {
        let dissection = self.held.remove(place);
        self.weight = self.weight - dissection.weight();
        dissection
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryStore;

    const NO: AnswerNo = AnswerNo(0);
    const CUTS: usize = 31;

    fn hash(place: usize) -> DissectionHash {
        DissectionHash([place as u8; 32].into())
    }

    fn posted(count: usize, rows: &mut Resident) -> Dissections {
        let mut dissections = Dissections::default();
        for hash in (0..count).map(hash) {
            dissections.post(rows, NO, hash, [Fingerprint([1; 16]); CUTS].into());
        }
        dissections
    }

    fn bytes(dissections: &Dissections) -> (usize, usize) {
        (dissections.weight().held_bytes, dissections.weight().unsaved_bytes)
    }

    #[test]
    fn only_the_latest_few_take_memory_and_after_a_save_only_the_newest() {
        let mut rows = Resident::default();
        let (one, _) = bytes(&posted(1, &mut rows));
        // An allocation of 512 bytes, an eighth for rounding, and a place in the list.
        assert!((640..700).contains(&one), "{one}");

        let mut dissections = posted(MOST_HELD + 2, &mut rows);
        assert_eq!((bytes(&dissections), rows.changes()), ((MOST_HELD * one, MOST_HELD * one), 2));
        dissections.save(&mut MemoryStore::default(), NO);
        assert_eq!(bytes(&dissections), (one, 0));
        dissections.remove(&mut rows, NO, hash(MOST_HELD + 1));
        assert_eq!((bytes(&dissections), rows.changes()), ((0, 0), 3));
    }
}
