//! The server's roots at the spots of one dispute, which are kept until its answer is settled.
//!
//! Most disputes are over before the next save. So the latest few wait here, and usually never
//! become rows.

use std::sync::Arc;

use tollgate_meter::prepaid;
use tollgate_protocol::{AnswerNo, MAX_ACT_BYTES, Root};

use crate::spot::SpotNo;
use crate::store::{ROW_OVERHEAD_BYTES, Rows, Store, Table, charge_cached_row};

/// As many as the longest game has at the usual arity.
const MOST_UNSAVED: usize = 12;

#[derive(Default)]
pub(crate) struct Dissections {
    /// Oldest first.
    unsaved: Vec<(SpotNo, Arc<[Root]>)>,
    unsaved_bytes: usize,
}

impl Dissections {
    pub fn unsaved_bytes(&self) -> usize {
        self.unsaved_bytes
    }

    pub fn post(&mut self, store: &mut impl Store, no: AnswerNo, spot: SpotNo, roots: Arc<[Root]>) {
        charge_cached_row(MAX_ACT_BYTES);
        if self.unsaved.len() == MOST_UNSAVED {
            prepaid(|| self.save_oldest(store, no));
        }
        self.unsaved_bytes += row_bytes(&roots);
        self.unsaved.push((spot, roots));
    }

    /// The roots at a spot that has been dissected.
    pub fn get(&self, store: &impl Store, no: AnswerNo, spot: SpotNo) -> Option<Arc<[Root]>> {
        let roots = match self.place(spot) {
            Some(place) => self.unsaved[place].1.clone(),
            None => prepaid(|| store.read_kept(Table::Dissections, &spot.key(no)))?,
        };
        charge_cached_row(row_bytes(&roots));
        Some(roots)
    }

    pub fn remove(&mut self, store: &mut impl Store, no: AnswerNo, spot: SpotNo) {
        charge_cached_row(0);
        match self.place(spot) {
            Some(place) => _ = self.take(place),
            None => prepaid(|| store.delete(Table::Dissections, &spot.key(no))),
        }
    }

    pub fn save(&mut self, store: &mut impl Store, no: AnswerNo) {
        while !self.unsaved.is_empty() {
            self.save_oldest(store, no);
        }
    }

    fn save_oldest(&mut self, store: &mut impl Store, no: AnswerNo) {
        let (spot, roots) = self.take(0);
        store.write(Table::Dissections, &spot.key(no), &roots);
    }

    fn place(&self, spot: SpotNo) -> Option<usize> {
        self.unsaved.iter().position(|(unsaved, _)| *unsaved == spot)
    }

    fn take(&mut self, place: usize) -> (SpotNo, Arc<[Root]>) {
        let (spot, roots) = self.unsaved.remove(place);
        self.unsaved_bytes -= row_bytes(&roots);
        (spot, roots)
    }
}

fn row_bytes(roots: &[Root]) -> usize {
    ROW_OVERHEAD_BYTES + size_of_val(roots)
}
