//! The server's roots at the spots of one dispute, which are kept until its answer is settled.
//!
//! Most disputes are over before the next save. So the latest few wait here, and usually never
//! become rows.

use std::sync::Arc;

use tollgate_meter::prepaid;
use tollgate_protocol::{AnswerNo, MAX_ACT_BYTES, Refusal, Root};

use super::Resident;
use super::records::spot_key;
use super::store::{ROW_OVERHEAD_BYTES, Rows, Store, Table, charge_cached_row};
use crate::spot::SpotNo;

/// As many as the longest game has at the usual arity.
const MOST_UNSAVED: usize = 12;

#[derive(Default)]
pub(crate) struct Dissections {
    /// Oldest first.
    unsaved: Vec<(SpotNo, Arc<[Root]>)>,
    unsaved_bytes: usize,
}

impl Dissections {
    pub(super) fn unsaved_bytes(&self) -> usize {
        self.unsaved_bytes
    }

    pub(super) fn post(
        &mut self,
        rows: &mut Resident,
        no: AnswerNo,
        spot: SpotNo,
        roots: Arc<[Root]>,
    ) {
        charge_cached_row(MAX_ACT_BYTES);
        if self.unsaved.len() == MOST_UNSAVED {
            let (oldest, roots) = self.take(0);
            prepaid(|| rows.write(Table::Dissections, &spot_key(no, oldest), &roots));
        }
        self.unsaved_bytes += row_bytes(&roots);
        self.unsaved.push((spot, roots));
    }

    /// The roots at a spot that has been dissected.
    pub(super) fn get(
        &self,
        rows: &Resident,
        no: AnswerNo,
        spot: SpotNo,
    ) -> Result<Arc<[Root]>, Refusal> {
        let roots = match self.place(spot) {
            Some(place) => self.unsaved[place].1.clone(),
            None => prepaid(|| rows.read_kept(Table::Dissections, &spot_key(no, spot)))?,
        };
        charge_cached_row(row_bytes(&roots));
        Ok(roots)
    }

    pub(super) fn remove(&mut self, rows: &mut Resident, no: AnswerNo, spot: SpotNo) {
        charge_cached_row(0);
        match self.place(spot) {
            Some(place) => _ = self.take(place),
            None => prepaid(|| rows.delete(Table::Dissections, &spot_key(no, spot))),
        }
    }

    pub(super) fn save(&mut self, store: &mut impl Store, no: AnswerNo) {
        self.unsaved_bytes = 0;
        for (spot, roots) in self.unsaved.drain(..) {
            store.write(Table::Dissections, &spot_key(no, spot), &roots);
        }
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
