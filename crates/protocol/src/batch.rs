//! Transactions under one signature.
//!
//! A signature costs the judge as much as twenty dissections or two hundred picks do, so it must
//! cover several times that many. Each transaction is still checked by itself.

use std::borrow::Cow;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{MAX_TRANSACTION_BYTES, Refusal, TrafficClass, Transaction, encoded_len};

/// Transactions that are done in order. Each is done or refused by itself.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// At least one, and no more than there is [room](Self::ROOM) for.
    pub transactions: Vec<Transaction>,
}

impl Batch {
    /// What the transactions of one batch may [take](Self::room_for) between them.
    pub const ROOM: usize = 8 * MAX_TRANSACTION_BYTES;

    /// What checking one signature adds to a batch's [cost](Self::cost).
    pub const SIGNATURE_COST: u64 = 8 << 10;

    /// What each answer of a challenge of many [costs](Self::cost): a quarter of a pick.
    const CHALLENGE_COST: u64 = 256;

    /// The [cost](Self::full_cost) that a bonded party is served in the log time of the longest tick,
    /// in each of the timed lanes, however overloaded the judge is. It is a full batch of dissections.
    pub const GUARANTEED_COST: u64 = Self::ROOM as u64 + Self::SIGNATURE_COST;

    /// The room that a transaction of `bytes` takes. A pick is tiny on the wire, but not in the
    /// judge's time or memory.
    pub fn room_for(bytes: usize) -> usize {
        bytes.max(64)
    }

    /// What a transaction of `bytes` costs, apart from any signature in it. A pick takes the judge
    /// nearly as long as a dissection does.
    pub fn cost_for(bytes: usize) -> u64 {
        bytes.max(1024) as u64
    }

    /// The room that `transaction` takes. Each answer of a challenge of many counts as a quarter of
    /// a pick.
    pub fn room_of(transaction: &Transaction) -> usize {
        Self::room_for(encoded_len(transaction)).max(transaction.checks() * Self::room_for(0) / 4)
    }

    /// The judge's work on this batch, in units of roughly 5 ns. Credit and fair shares are
    /// counted in it.
    pub fn cost(&self) -> u64 {
        self.cost_at(Self::CHALLENGE_COST)
    }

    /// Its cost with each answer of a challenge of many counted as a single challenge. The guaranteed
    /// rate is counted in this, so packing challenges makes log time wait for no more of them.
    pub fn full_cost(&self) -> u64 {
        self.cost_at(Self::cost_for(0))
    }

    fn cost_at(&self, each_check: u64) -> u64 {
        let cost = |transaction: &Transaction| {
            let for_checks = transaction.checks() as u64 * each_check;
            let for_signatures = transaction.signatures() * Self::SIGNATURE_COST;
            Self::cost_for(encoded_len(transaction)).max(for_checks) + for_signatures
        };
        Self::SIGNATURE_COST + self.transactions.iter().map(cost).sum::<u64>()
    }

    /// Refuses a batch that is too large, or has a transaction that is.
    pub fn check_size(&self) -> Result<(), Refusal> {
        let mut taken = 0;
        let is_oversized = self.transactions.iter().map(Self::room_of).any(|room| {
            taken += room;
            room > MAX_TRANSACTION_BYTES || taken > Self::ROOM
        });
        if is_oversized { Err(Refusal::Oversized) } else { Ok(()) }
    }

    /// The runs of transactions between those at the `skipped` places, which must ascend. A place
    /// that does not, or is past the end, skips nothing.
    pub fn without<'a>(&'a self, skipped: &'a [u16]) -> impl Iterator<Item = &'a [Transaction]> {
        let mut start = 0;
        let ends = skipped.iter().map(|&place| usize::from(place)).chain([self.transactions.len()]);
        ends.filter_map(move |end| self.transactions.get(start..end).inspect(|_| start = end + 1))
    }

    /// Whether any of its transactions has [sealed](crate::Sealed) evidence.
    pub fn is_sealed(&self) -> bool {
        self.transactions.iter().any(Transaction::is_sealed)
    }

    /// The form that strangers get, which is also the one that is signed.
    pub fn withheld(&self) -> Cow<'_, Self> {
        self.withheld_in_steps(|| ())
    }

    /// The same. It calls `end_step` after each seal, since hundreds of them would be too much for one check.
    pub(crate) fn withheld_in_steps(&self, mut end_step: impl FnMut()) -> Cow<'_, Self> {
        if !self.is_sealed() {
            return Cow::Borrowed(self);
        }
        let withhold = |transaction: &Transaction| {
            let withheld = transaction.withheld();
            if withheld.is_sealed() {
                end_step();
            }
            withheld
        };
        Cow::Owned(Self { transactions: self.transactions.iter().map(withhold).collect() })
    }

    /// The queue that it waits in.
    pub fn lane(&self) -> TrafficClass {
        TrafficClass::of(&self.transactions)
    }
}
