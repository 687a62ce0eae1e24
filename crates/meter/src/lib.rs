//! The work meter: what a check costs, without a clock.
//!
//! A clock also bills a check for whatever else its machine did meanwhile. So the code that hashes,
//! verifies a signature or handles a row [charges](charge) for that here, at a fixed price. A check
//! then costs the same on every replica and in the simulator.
//!
//! Prices are in instructions, and become time at the speed of a [slow processor](INSTRUCTIONS_PER_NS).
//! The rules' `work` test counts instructions, and fails if a check runs more than it paid for.
//!
//! The total is kept for each thread, so that no hash can be made without being counted. It is only
//! ever reported: nothing that the rules decide depends on it.

use std::cell::Cell;

/// The most that one check may cost: 1 ms.
pub const LIMIT_NS: u64 = 1_000_000;

/// One instruction a cycle, at 2 GHz.
pub const INSTRUCTIONS_PER_NS: u64 = 2;

/// Something that has a price.
#[derive(Clone, Copy, Debug)]
pub enum Unit {
    /// The part of a check that does not grow with its input or with the state.
    Check,
    /// One step of deferred work on a dispute, beside its rows.
    Step,
    /// A row that is looked up, written or deleted, beside its bytes.
    Row,
    /// A byte that is copied in bulk.
    CopiedByte,
    /// A byte that is encoded, decoded or examined field by field.
    CodedByte,
    /// A byte that is hashed.
    HashedByte,
    /// A hash, beside its bytes.
    Hash,
    /// A signature that is verified alone, beside its digest.
    Signature,
    /// Decoding the key and the signature, for a batch.
    SignatureDecoding,
    /// The sum that verifies a batch of signatures, beside its terms.
    SignatureSum,
    /// One signature in that sum.
    SignatureTerm,
}

impl Unit {
    const fn instructions(self) -> u64 {
        match self {
            Self::Check => 30_000,
            Self::Step => 3_000,
            Self::Row => 4_000,
            Self::CopiedByte => 1,
            Self::CodedByte => 8,
            Self::HashedByte => 16,
            Self::Hash => 600,
            Self::Signature => 850_000,
            Self::SignatureDecoding => 180_000,
            Self::SignatureSum => 400_000,
            Self::SignatureTerm => 160_000,
        }
    }
}

thread_local! {
    /// In instructions.
    static TOTAL: Cell<u64> = const { Cell::new(0) };
    /// Changes whenever a check begins.
    static CHECK_NO: Cell<u64> = const { Cell::new(1) };
}

/// Adds `count` of `unit` to the calling thread's total.
#[inline]
pub fn charge(unit: Unit, count: usize) {
    TOTAL.set(TOTAL.get() + unit.instructions() * count as u64);
}

/// Charges for `hashes` hashes, of `bytes` each.
#[inline]
pub fn charge_hashes(hashes: usize, bytes: usize) {
    charge(Unit::Hash, hashes);
    charge(Unit::HashedByte, hashes * bytes);
}

/// Does `work` free of charge. It is for a cache's misses, which differ between replicas: the caller
/// charges for a miss every time, whether or not there is one.
pub fn prepaid<T>(work: impl FnOnce() -> T) -> T {
    let before = TOTAL.get();
    let result = work();
    TOTAL.set(before);
    result
}

/// A try at some work that may have to start again, because a row was not in memory.
pub struct Attempt {
    from: u64,
}

impl Attempt {
    /// The work begins.
    #[inline]
    pub fn start() -> Self {
        Self { from: TOTAL.get() }
    }

    /// Takes back all that it was charged, also for what is [stamped](Stamp). So the check must have
    /// used nothing stamped before this attempt.
    pub fn refund(self) {
        TOTAL.set(self.from);
        CHECK_NO.set(CHECK_NO.get() + 1);
    }
}

/// All that the calling thread has been charged.
#[inline]
pub fn total_ns() -> u64 {
    TOTAL.get() / INSTRUCTIONS_PER_NS
}

/// Divides the calling thread's work into checks.
pub struct Meter {
    from: u64,
}

impl Meter {
    /// A check begins.
    #[inline]
    pub fn start() -> Self {
        CHECK_NO.set(CHECK_NO.get() + 1);
        Self { from: TOTAL.get() }
    }

    /// The check ends and the next begins. Returns what it cost, in nanoseconds.
    #[inline]
    pub fn lap(&mut self) -> u64 {
        charge(Unit::Check, 1);
        let from = std::mem::replace(self, Self::start()).from;
        (self.from - from).div_ceil(INSTRUCTIONS_PER_NS)
    }
}

/// Marks something that a check pays for once, however often it uses it.
#[derive(Debug, Default)]
pub struct Stamp(Cell<u64>);

impl Stamp {
    /// Whether the current check has not asked this before.
    #[inline]
    pub fn is_first_use(&self) -> bool {
        self.0.replace(CHECK_NO.get()) != CHECK_NO.get()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_check_pays_for_its_own_work_and_once_for_what_is_stamped() {
        let page = Stamp::default();
        let read_page = || charge(Unit::Row, page.is_first_use().into());
        charge(Unit::Signature, 1);
        let mut meter = Meter::start();
        for _ in 0..2 {
            let attempt = Attempt::start();
            read_page();
            attempt.refund();
            read_page();
            read_page();
            prepaid(|| charge(Unit::Row, 9));
            let paid = Unit::Check.instructions() + Unit::Row.instructions();
            assert_eq!(meter.lap(), paid / INSTRUCTIONS_PER_NS);
        }
    }
}
