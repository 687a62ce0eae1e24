//! How much deferred work one entry of the log may do.

use crate::disputes::dispute::Dispute;
use crate::paging::Observer;

/// The work left to one call, in units of what one game's deferred step takes: a few hundred
/// nanoseconds.
pub(crate) struct Budget {
    pub units: u32,
}

impl Budget {
    /// A deferred step that reads or writes an answer's row.
    pub const ROW: u32 = 16;

    /// Enough that an ordinary dispute never leaves a deferred step for later. A large one leaves
    /// them all to ticks, since each may have to read several pages of its own.
    pub fn for_transaction(dispute: &Dispute) -> Self {
        Self { units: if dispute.pages() <= 5 { 128 } else { 0 } }
    }

    /// A tick has one of these for each of its kinds of work, so that none can starve another.
    pub fn for_tick() -> Self {
        Self { units: 256 }
    }

    /// A draw must keep up with all the claims that several entries can hold.
    pub fn for_draw() -> Self {
        Self { units: 4096 }
    }

    pub fn spend(&mut self, units: u32) {
        self.units = self.units.saturating_sub(units);
    }

    /// Repeats a step of `units` until there is no more of it, and says whether that was reached.
    pub fn finish<O: Observer>(
        mut self,
        units: u32,
        observer: &mut O,
        mut step: impl FnMut(&mut Self, &mut O) -> bool,
    ) -> bool {
        while self.units > 0 {
            if !step(&mut self, observer) {
                return true;
            }
            observer.checked();
            self.spend(units);
        }
        false
    }
}
