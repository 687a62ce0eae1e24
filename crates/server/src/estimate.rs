//! Credits that the judge holds, as far as a server can know between two readings.

use tollgate_protocol::Credits;

/// A user's balance, or a provider's free stake. Claims that land while it is being read may be
/// counted twice but are never missed, so it errs only on the safe side.
#[derive(Clone, Copy, Debug, Default)]
pub struct Estimate {
    /// As last read, less what has been claimed since.
    known: Credits,
    /// What the sales under way may yet take.
    reserved: Credits,
    /// What all its claims have taken.
    taken: Credits,
}

/// Where an estimate stood when a reading of it was asked for.
#[derive(Clone, Copy, Debug, Default)]
pub struct Mark(Credits);

impl Estimate {
    pub fn holding(known: Credits) -> Self {
        Self { known, ..Self::default() }
    }

    pub fn known(&self) -> Credits {
        self.known
    }

    pub fn covers(&self, amount: Credits) -> bool {
        self.reserved + amount <= self.known
    }

    pub fn mark(&self) -> Mark {
        Mark(self.taken)
    }

    /// The judge has said `read`, at some moment since `asked`.
    pub fn handle_reading(&mut self, asked: Mark, read: Credits) {
        self.known = Credits(read.0.saturating_sub(self.taken.0.saturating_sub(asked.0.0)));
    }

    /// Has it read again before it covers anything.
    pub fn doubt(&mut self) {
        self.known = Credits::ZERO;
    }

    pub fn reserve(&mut self, amount: Credits) {
        self.reserved += amount;
    }

    /// Ends a reservation, of which a claim has taken `taken`.
    pub fn release(&mut self, reserved: Credits, taken: Credits) {
        self.reserved -= reserved;
        self.known -= taken.min(self.known);
        self.taken += taken;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reading_that_a_claim_has_overtaken_does_not_bring_its_credits_back() {
        let mut estimate = Estimate::holding(Credits(100));
        estimate.reserve(Credits(100));
        let asked = estimate.mark();
        estimate.release(Credits(100), Credits(90));
        estimate.handle_reading(asked, Credits(100));
        assert_eq!(estimate.known(), Credits(10));
    }
}
