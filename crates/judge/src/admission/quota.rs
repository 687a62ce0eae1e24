//! How much of the log goes to transactions that cost their sender nothing.
//!
//! Only the rules can say that a transaction is refused, and by then it is in the log: on five
//! disks, and checked by every replica and every mirror. So each batch is charged to a [`Payer`]
//! before the log, and what its accepted transactions took is given back. A payer's debt runs off
//! at a fixed rate, and while it is over a limit, that payer's batches wait. Nothing is refused
//! here.
//!
//! Some accepted transactions can be sent for ever as well, so they are not refunded either: a claim
//! whose receipt has been given here before, a standby's dissection, and a party's changes to its
//! own account. Every other accepted transaction locks stake, or is one of a bounded number of
//! moves in a game.
//!
//! A claim counts with its payload, which five replicas check and store. It is charged even if it is
//! refused before the log, since its check may have taken milliseconds.
//!
//! Each replica keeps its own accounts, for the batches that are sent to it. If batches waited at
//! the leader instead, they would fill the stream on which a follower forwards everybody's.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};
use tollgate_protocol::{AnswerNo, Batch, Effect, Outcome, PartyKey, TrafficClass, Transaction};

/// What a signature counts for, in bytes.
const SIGNATURE_BYTES: u64 = 1024;
/// On all five replicas together, this takes a quarter of an hour to push an entry out of the log.
const BYTES_PER_SECOND: u64 = 128 << 10;
/// What a party may owe. It must be more than one has in flight, or accepted transactions would
/// wait too.
const PARTY_LIMIT_BYTES: u64 = 8 << 20;
const ANONYMOUS_LIMIT_BYTES: u64 = 1 << 20;
/// A receipt that comes after one of an answer this much later may be taken for a repeat.
const REMEMBERED_RECEIPTS: u64 = 1 << 16;

/// Who is charged for a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Payer {
    /// One class of the bonded party that owns the connection.
    Bonded(PartyKey, TrafficClass),
    /// On a stranger's connection, a signer that has an account. Only the operator can open one.
    Account(PartyKey),
    /// All other signers together, since keys cost nothing. They get no refunds.
    Anonymous,
    /// A signer, for its stakes, offers and other changes to its own account, on any connection. It
    /// pays in addition to one of the above, since thousands of honest signers may share a
    /// connection. It gets no refunds.
    Upkeep(PartyKey),
}

/// What each transaction of a batch counts for, in bytes.
pub struct Sizes(Vec<u64>);

impl Sizes {
    /// The sum of the sizes and the batch's own signature is less than the batch's
    /// [cost](Batch::cost), unless it has claims. Each of those counts with its payload.
    pub fn of(batch: &Batch, payloads: &[Bytes]) -> Self {
        let mut payloads = payloads.iter();
        let with_payload = |transaction| {
            let is_claim = matches!(transaction, &Transaction::Claim(_));
            let payload = if is_claim { payloads.next() } else { None };
            size(transaction) + payload.map_or(0, |it| it.len() as u64)
        };
        Self(batch.transactions.iter().map(with_payload).collect())
    }

    /// Those of its transactions that are [upkeep](Payer::Upkeep), if it has any.
    pub fn of_upkeep(batch: &Batch) -> Option<Self> {
        let upkeep = batch
            .transactions
            .iter()
            .filter(|transaction| transaction.lane() == TrafficClass::Other);
        Some(Self(upkeep.map(size).collect())).filter(|sizes| !sizes.0.is_empty())
    }

    fn total(&self) -> u64 {
        SIGNATURE_BYTES + self.0.iter().sum::<u64>()
    }
}

fn size(transaction: &Transaction) -> u64 {
    Batch::room_of(transaction) as u64 + transaction.signatures() * SIGNATURE_BYTES
}

/// Remembers which answers this replica has given a receipt for. Answers share a cell by their
/// number, and the cell holds one more than the highest such number.
struct Receipts(Vec<u64>);

impl Receipts {
    /// Records a receipt, and says whether it is the answer's first. A retry after a change of
    /// leader counts as the first, since the earlier try got none.
    fn is_first(&mut self, AnswerNo(answer): AnswerNo) -> bool {
        let slot = &mut self.0[(answer % REMEMBERED_RECEIPTS) as usize];
        let is_first = *slot <= answer;
        *slot = answer.saturating_add(1).max(*slot);
        is_first
    }
}

pub struct Quotas {
    /// The guaranteed rate, so that no wait here keeps a party under it.
    timed_bytes_per_second: u64,
    debts: Mutex<BTreeMap<Payer, Arc<Debt>>>,
    receipts: Mutex<Receipts>,
}

struct Debt {
    bytes_per_second: u64,
    limit_bytes: u64,
    /// When the debt will have run off.
    paid_at: Mutex<Instant>,
    /// Held by the batch that is first in line.
    turn: tokio::sync::Mutex<()>,
    refunded: Notify,
}

/// What a batch has added to its payer's debt. Dropping it, as when the sender hangs up, refunds
/// nothing.
pub struct Charge {
    debt: Arc<Debt>,
    payer: Payer,
    bytes: u64,
}

impl Quotas {
    pub fn new(max_tick_ms: u64) -> Self {
        let guaranteed = Batch::GUARANTEED_COST * 1000 / max_tick_ms;
        Self {
            timed_bytes_per_second: guaranteed.max(BYTES_PER_SECOND),
            debts: Mutex::default(),
            receipts: Receipts(vec![0; REMEMBERED_RECEIPTS as usize]).into(),
        }
    }

    /// Waits until `payer` is within its limit.
    pub async fn charge(&self, payer: Payer, sizes: &Sizes) -> Charge {
        let debt = self.debt(payer);
        let turn = debt.turn.lock().await;
        loop {
            let (paid_at, now) = (*debt.paid_at.lock(), Instant::now());
            let excess = (paid_at - now).saturating_sub(debt.time_for(debt.limit_bytes));
            if excess.is_zero() {
                break;
            }
            let _ = timeout_at(now + excess, debt.refunded.notified()).await;
        }
        debt.update(|paid_at| paid_at.max(Instant::now()) + debt.time_for(sizes.total()));
        drop(turn);
        Charge { debt, payer, bytes: sizes.total() }
    }

    /// Refunds the accepted transactions, except those that can be repeated at no cost.
    pub fn settle(&self, charge: &Charge, sizes: &Sizes, outcomes: &[Outcome]) {
        let earned = |(&size, outcome): (&u64, &Outcome)| match outcome {
            // It is accepted as a whole, even if each of its parts is refused.
            Ok(Effect::Each(parts)) => {
                size * parts.iter().flatten().count() as u64 / parts.len().max(1) as u64
            }
            Ok(Effect::Claimed(it)) if !self.receipts.lock().is_first(it.body.answer) => 0,
            Err(_) => 0,
            Ok(_) => size,
        };
        let bytes: u64 = sizes.0.iter().zip(outcomes).map(earned).sum();
        if bytes > 0 && charge.payer != Payer::Anonymous {
            charge.debt.refund(SIGNATURE_BYTES + bytes);
        }
    }

    fn debt(&self, payer: Payer) -> Arc<Debt> {
        let mut debts = self.debts.lock();
        if debts.len().is_power_of_two() && !debts.contains_key(&payer) {
            let now = Instant::now();
            debts.retain(|_, debt| Arc::strong_count(debt) > 1 || *debt.paid_at.lock() > now);
        }
        let (bytes_per_second, limit_bytes) = match payer {
            Payer::Bonded(_, class) if class.is_timed() => {
                (self.timed_bytes_per_second, PARTY_LIMIT_BYTES)
            }
            Payer::Bonded(..) | Payer::Account(_) | Payer::Upkeep(_) => {
                (BYTES_PER_SECOND, PARTY_LIMIT_BYTES)
            }
            Payer::Anonymous => (BYTES_PER_SECOND, ANONYMOUS_LIMIT_BYTES),
        };
        let new = || {
            let (paid_at, turn, refunded) = (Instant::now().into(), ().into(), Notify::new());
            Arc::new(Debt { bytes_per_second, limit_bytes, paid_at, turn, refunded })
        };
        debts.entry(payer).or_insert_with(new).clone()
    }
}

impl Charge {
    /// How many more such charges its payer may have without a wait.
    pub fn room(&self) -> u64 {
        let owed = *self.debt.paid_at.lock() - Instant::now();
        let owed_bytes = owed.as_micros() as u64 * self.debt.bytes_per_second / 1_000_000;
        self.debt.limit_bytes.saturating_sub(owed_bytes) / self.bytes
    }

    /// Refunds the whole batch, because it was refused before the log or the leader has changed.
    pub fn cancel(self) {
        self.debt.refund(self.bytes);
    }
}

impl Debt {
    fn time_for(&self, bytes: u64) -> Duration {
        Duration::from_nanos(bytes * 1_000_000_000 / self.bytes_per_second)
    }

    fn update(&self, change: impl FnOnce(Instant) -> Instant) {
        let mut paid_at = self.paid_at.lock();
        *paid_at = change(*paid_at);
    }

    fn refund(&self, bytes: u64) {
        self.update(|paid_at| paid_at.checked_sub(self.time_for(bytes)).unwrap_or(paid_at));
        self.refunded.notify_one();
    }
}
