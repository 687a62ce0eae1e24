//! The server's roots at the subgames of one dispute, which are kept until its answer is settled.
//!
//! Most disputes are over before the next save. So the latest few wait here, and usually never
//! become rows. One that does become a row shares its memory with that row.

use std::sync::Arc;

use bytes::Bytes;
use tollgate_meter::prepaid;
use tollgate_protocol::{AnswerNo, MAX_TRANSACTION_BYTES, Refusal, Root};

use super::Resident;
use super::paged_list::Weight;
use super::prefetch::prefetch;
use super::records::subgame_key;
use super::store::{Store, Table, charge_cached_row, charge_row};
use crate::subgame::SubgameNo;

/// As many as the longest game has at the usual arity.
const MOST_HELD: usize = 12;

#[derive(Default)]
pub(crate) struct Dissections {
    /// Oldest first.
    held: Vec<Dissection>,
    weight: Weight,
}

struct Dissection {
    subgame: SubgameNo,
    is_saved: bool,
    roots: Arc<[Root]>,
}

impl Dissection {
    fn weight(&self) -> Weight {
        // Its place in the list, the counts of the `Arc`, and what the allocator rounds up.
        let held_bytes = size_of_val(&*self.roots) * 9 / 8 + 2 * size_of::<Self>();
        Weight { held_bytes, unsaved_bytes: if self.is_saved { 0 } else { held_bytes } }
    }

    fn row(&self) -> Bytes {
        Bytes::from_owner(RootBytes(self.roots.clone()))
    }
}

struct RootBytes(Arc<[Root]>);

impl AsRef<[u8]> for RootBytes {
    fn as_ref(&self) -> &[u8] {
        bytemuck::cast_slice(&self.0)
    }
}

impl Dissections {
    pub(super) fn weight(&self) -> Weight {
        self.weight
    }

    pub(super) fn post(
        &mut self,
        rows: &mut Resident,
        no: AnswerNo,
        subgame: SubgameNo,
        roots: Arc<[Root]>,
    ) {
        charge_cached_row(MAX_TRANSACTION_BYTES);
        if self.held.len() == MOST_HELD
            && let oldest @ Dissection { is_saved: false, .. } = self.take(0)
        {
            prepaid(|| {
                rows.put(Table::Dissections, &subgame_key(no, oldest.subgame), oldest.row())
            });
        }
        self.push(Dissection { subgame, is_saved: false, roots });
    }

    /// The roots at a subgame that has been dissected.
    pub(super) fn get(
        &self,
        rows: &Resident,
        no: AnswerNo,
        subgame: SubgameNo,
    ) -> Result<Arc<[Root]>, Refusal> {
        let roots: Arc<[Root]> = match self.place(subgame) {
            Some(place) => self.held[place].roots.clone(),
            None => {
                let row = prepaid(|| rows.get_kept(Table::Dissections, &subgame_key(no, subgame)))?;
                bytemuck::cast_slice(&row).into()
            }
        };
        charge_cached_row(size_of_val(&*roots));
        Ok(roots)
    }

    pub(super) fn remove(&mut self, rows: &mut Resident, no: AnswerNo, subgame: SubgameNo) {
        charge_row(0);
        if self.place(subgame).is_none_or(|place| self.take(place).is_saved) {
            prepaid(|| rows.delete(Table::Dissections, &subgame_key(no, subgame)));
        }
    }

    /// Only the newest stays in memory, for the pick that is still to come.
    pub(super) fn save(&mut self, store: &mut impl Store, no: AnswerNo) {
        let Self { mut held, .. } = std::mem::take(self);
        for dissection in held.iter().filter(|dissection| !dissection.is_saved) {
            charge_row(0);
            store.put(Table::Dissections, &subgame_key(no, dissection.subgame), dissection.row());
        }
        if let Some(newest) = held.pop() {
            self.push(Dissection { is_saved: true, ..newest });
        }
    }

    pub(super) fn prefetch_list(&self) {
        prefetch(&self.held);
    }

    /// Asks for the first roots of the newest `count`, next to which are the counts of their `Arc`s.
    pub(super) fn prefetch_newest(&self, count: usize) {
        for Dissection { roots, .. } in self.held.iter().rev().take(count) {
            prefetch(roots.get(..1).unwrap_or_default());
        }
    }

    fn place(&self, subgame: SubgameNo) -> Option<usize> {
        self.held.iter().rposition(|dissection| dissection.subgame == subgame)
    }

    fn push(&mut self, dissection: Dissection) {
        self.weight = self.weight + dissection.weight();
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
    const ROOTS: usize = 31;

    fn posted(count: usize, rows: &mut Resident) -> Dissections {
        let mut dissections = Dissections::default();
        for subgame in (0..count as u32).map(SubgameNo) {
            dissections.post(rows, NO, subgame, [Root::from([1; 32]); ROOTS].into());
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
        // An allocation of 1,008 bytes, an eighth for rounding, and a place in the list.
        assert!((1158..1200).contains(&one), "{one}");

        let mut dissections = posted(MOST_HELD + 2, &mut rows);
        assert_eq!((bytes(&dissections), rows.changes()), ((MOST_HELD * one, MOST_HELD * one), 2));
        dissections.save(&mut MemoryStore::default(), NO);
        assert_eq!(bytes(&dissections), (one, 0));
        dissections.remove(&mut rows, NO, SubgameNo(MOST_HELD as u32 + 1));
        assert_eq!((bytes(&dissections), rows.changes()), ((0, 0), 3));
    }
}
