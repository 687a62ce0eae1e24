//! Starting a run before the judge has said that its order can be paid.
//!
//! A read of the judge takes longer than a short run, and between regions longer than a long prompt. So
//! a server *advances* the start of a run to a buyer who expects its order to pass, and reads beside it.
//!
//! Keys cost nothing, so an advance is not held against the order's user. It is held against its *sponsor*:
//! the last user who was good for an order on the same connection. An order waits for the read if its
//! connection has no sponsor, or one that has used up its limit.
//!
//! A sponsor could so give answers to keys with no credits. So any user but the sponsor is sent nothing until the
//! judge has confirmed its order. One who has been good for an earlier order gets a stream's first token.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tollgate_protocol::{AnswerId, PartyKey};

/// Refused claims count against a server's quota at the judge. Those of so many tokens stay well within it.
const MOST_TOKENS: u64 = 1 << 19;
/// However short an order is, it costs a read or a refused claim.
const LEAST_TOKENS: u64 = 512;
/// How many times over an advance counts once it is lost.
const LOSS_WEIGHT: u32 = 16;
/// Losses run off at one limit in this time.
const FORGIVEN_IN: Duration = Duration::from_secs(600);

const REMEMBERED_SALES: u64 = 4096;
const REMEMBERED_CUSTOMERS: usize = 1 << 16;

pub(crate) type Sponsor = PartyKey;

pub(crate) struct Advances {
    limit_tokens: u64,
    sponsors: Mutex<BTreeMap<Sponsor, Debt>>,
    /// The purchases of recent sales, each in a slot that its number decides.
    sold: Mutex<Vec<u64>>,
    customers: Mutex<BTreeSet<PartyKey>>,
}

/// Both parts are measured in the time that they would take to run off.
struct Debt {
    outstanding: Duration,
    losses_forgiven_at: Instant,
}

/// It is lost if it is dropped before it has been [repaid](Self::repay).
pub(crate) struct Advance<'a> {
    advances: &'a Advances,
    sponsor: Sponsor,
    size: Duration,
    is_repaid: bool,
}

/// Where the purchase of answer `id` is remembered, and as what.
fn sale_of(id: AnswerId) -> (usize, u64) {
    let purchase = id.purchase().iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte));
    ((purchase % REMEMBERED_SALES) as usize, purchase)
}

impl Advances {
    /// Each sponsor gets as many tokens as one user does on trust.
    pub fn new(trusted_tokens: u64) -> Self {
        Self {
            limit_tokens: trusted_tokens.min(MOST_TOKENS),
            sponsors: Mutex::default(),
            sold: vec![0; REMEMBERED_SALES as usize].into(),
            customers: Mutex::default(),
        }
    }

    /// The judge has shown that `user` was good for an order.
    pub fn handle_customer(&self, user: PartyKey) {
        let mut customers = self.customers.lock();
        if customers.len() == REMEMBERED_CUSTOMERS {
            customers.clear();
        }
        customers.insert(user);
    }

    /// Whether this server remembers that. Such a key has an account, which only the operator can open.
    pub fn is_customer(&self, user: PartyKey) -> bool {
        self.customers.lock().contains(&user)
    }

    /// The purchase of answer `id` is used up.
    pub fn handle_sale(&self, id: AnswerId) {
        let (place, purchase) = sale_of(id);
        self.sold.lock()[place] = purchase;
    }

    /// Whether this server remembers that, so that an advance would be lost for certain.
    pub fn was_sold(&self, id: AnswerId) -> bool {
        let (place, purchase) = sale_of(id);
        self.sold.lock()[place] == purchase
    }

    /// None if `sponsor` has too little of its limit left.
    pub fn take(&self, sponsor: Sponsor, tokens: u64) -> Option<Advance<'_>> {
        let tokens = Some(tokens.max(LEAST_TOKENS)).filter(|&it| it <= self.limit_tokens)?;
        let size = FORGIVEN_IN * tokens as u32 / self.limit_tokens as u32;
        let now = Instant::now();
        let mut sponsors = self.sponsors.lock();
        let new = Debt { outstanding: Duration::ZERO, losses_forgiven_at: now };
        let debt = sponsors.entry(sponsor).or_insert(new);
        (debt.losses_forgiven_at - now + debt.outstanding + size <= FORGIVEN_IN).then(|| {
            debt.outstanding += size;
            Advance { advances: self, sponsor, size, is_repaid: false }
        })
    }

    /// Forgets the sponsors who owe nothing. Says whether there was any sponsor.
    pub fn sweep(&self) -> bool {
        let mut sponsors = self.sponsors.lock();
        let had_any = !sponsors.is_empty();
        sponsors
            .retain(|_, it| !it.outstanding.is_zero() || it.losses_forgiven_at > Instant::now());
        had_any
    }
}

impl Advance<'_> {
    /// The judge has shown that the order was good.
    pub fn repay(mut self) {
        self.is_repaid = true;
    }
}

impl Drop for Advance<'_> {
    fn drop(&mut self) {
        let mut sponsors = self.advances.sponsors.lock();
        let debt = sponsors.get_mut(&self.sponsor).expect("a sponsor with an advance is kept");
        debt.outstanding -= self.size;
        if !self.is_repaid {
            debt.losses_forgiven_at =
                debt.losses_forgiven_at.max(Instant::now()) + self.size * LOSS_WEIGHT;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_sponsor_is_advanced_one_limit_at_a_time_and_far_less_for_as_long_as_it_loses_them() {
    let advances = Advances::new(32 * LEAST_TOKENS);
    let take = || advances.take(PartyKey([0; 32]), 1);
    let all = Vec::from_iter(std::iter::from_fn(take));
    assert_eq!(all.len(), 32);
    all.into_iter().for_each(Advance::repay);

    assert_eq!(std::iter::from_fn(take).count(), 2);
    assert!(advances.sweep() && take().is_none());
    assert!(advances.take(PartyKey([1; 32]), 1).is_some());
    tokio::time::advance(FORGIVEN_IN).await;
    assert_eq!(std::iter::from_fn(take).count(), 2);
}
