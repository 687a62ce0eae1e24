//! What a server has at risk on each user.
//!
//! A balance is escrowed only by a claim, so a user can show one balance to many servers and pay
//! only the first. No server can prevent that. Each can bound what it loses: a user gets only so
//! many tokens on trust, and a run that goes unpaid keeps using up that trust for a good while.
//!
//! A new user's trust is small, and grows by a quarter of what the user pays for. A run for which the user has paid
//! nobody is a *default*. Waiting does not bring that trust back, and only paying does. A user with none left is
//! served one order at a time, and waits twice as long after each further default.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use tollgate_protocol::{Credits, Decline, PartyKey};

use crate::estimate::{Estimate, Mark};

/// How long a balance is believed. It can be spent elsewhere at any time.
const BELIEVED_FOR: Duration = Duration::from_secs(5);
/// How long unpaid runs are held against a user. An honest failover causes them too.
const FORGIVEN_AFTER: Duration = Duration::from_secs(600);
/// How long an order that has been paid for is held against a user who sends it again. Honest buyers
/// do that in crowds when the judge has been away.
const REPEAT_FORGIVEN_AFTER: Duration = Duration::from_secs(5);
/// The wait after a default doubles so many times at most.
const MOST_DOUBLINGS: u32 = 16;
/// So many tokens that are paid for earn one of trust.
const PAID_PER_TRUSTED: u64 = 4;
/// The most users whose earned trust is remembered.
const MOST_CUSTOMERS: usize = 1 << 18;
/// About how soon a sale under way makes room.
const SOON_MS: u32 = 200;

/// What an order, or a stretch of its output, can come to.
#[derive(Clone, Copy, Debug)]
pub struct Risk {
    pub user: PartyKey,
    pub price: Credits,
    pub tokens: u64,
}

/// The exposure to each user who has been heard from lately.
#[derive(Debug)]
pub struct Exposures {
    cap_tokens: u64,
    starting_tokens: u64,
    /// The trust that each user has earned beyond that.
    earned_tokens: BTreeMap<PartyKey, u64>,
    users: BTreeMap<PartyKey, Exposure>,
    /// The trust that is held by runs which began on an advance. Their users' balances may not be known yet.
    advanced_tokens: BTreeMap<PartyKey, u64>,
    /// Whether the [debts](Self::take_changed_debts) may have changed.
    have_debts_changed: bool,
}

/// What is remembered across a restart of a user who has defaulted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Debt {
    user: PartyKey,
    defaulted_tokens: u64,
    unpaid_tokens: u64,
    earned_tokens: u64,
    relapses: u32,
    /// How much longer its unpaid runs are held against it.
    wait_s: u64,
}

#[derive(Debug)]
struct Exposure {
    balance: Estimate,
    read_at: Instant,
    unclaimed_tokens: u64,
    unpaid_tokens: u64,
    defaulted_tokens: u64,
    forgiven_at: Instant,
    /// How often a run has gone unpaid since defaults used up all its trust.
    relapses: u32,
    repeated_tokens: u64,
    repeats_forgiven_at: Instant,
}

impl Exposure {
    fn covers(&self, price: Credits) -> bool {
        price == Credits::ZERO || self.balance.covers(price)
    }
}

impl Exposures {
    /// A user's trust grows from `starting_tokens` to `cap_tokens`.
    pub fn new(starting_tokens: u64, cap_tokens: u64) -> Self {
        Self {
            cap_tokens,
            starting_tokens,
            earned_tokens: BTreeMap::new(),
            users: BTreeMap::new(),
            advanced_tokens: BTreeMap::new(),
            have_debts_changed: false,
        }
    }

    /// The user's trust, if it had never defaulted.
    fn trust(&self, user: PartyKey) -> u64 {
        let earned = self.earned_tokens.get(&user).copied().unwrap_or(0);
        self.starting_tokens.saturating_add(earned).min(self.cap_tokens)
    }

    /// A mark for the reading, if the user's balance must be read before `risk` can be judged.
    pub fn poll_reading(&self, risk: Risk, now: Instant) -> Option<Mark> {
        let Some(exposure) = self.users.get(&risk.user) else { return Some(Mark::default()) };
        let is_known = now < exposure.read_at + BELIEVED_FOR && exposure.balance.covers(risk.price);
        (!is_known).then(|| exposure.balance.mark())
    }

    /// The same, but only if the last reading does not cover `risk`, however old it is.
    pub fn poll_shortage(&self, risk: Risk) -> Option<Mark> {
        let Some(exposure) = self.users.get(&risk.user) else { return Some(Mark::default()) };
        (!exposure.covers(risk.price)).then(|| exposure.balance.mark())
    }

    pub fn handle_reading(&mut self, user: PartyKey, asked: Mark, balance: Credits, now: Instant) {
        let exposure = self.users.entry(user).or_insert(Exposure {
            balance: Estimate::default(),
            read_at: now,
            unclaimed_tokens: 0,
            unpaid_tokens: 0,
            defaulted_tokens: 0,
            forgiven_at: now,
            relapses: 0,
            repeated_tokens: 0,
            repeats_forgiven_at: now,
        });
        exposure.balance.handle_reading(asked, balance);
        exposure.read_at = now;
    }

    /// Holds the trust for `risk` before the user's balance is read, and says whether it has. It does not if the
    /// user has lately had an order go unpaid, or is known to lack the balance or the trust.
    pub fn advance(&mut self, risk: Risk, now: Instant) -> bool {
        let exposure = self.users.get(&risk.user);
        let is_doubtful = exposure.is_some_and(|it| {
            now < it.forgiven_at.max(it.repeats_forgiven_at) || !it.covers(risk.price)
        });
        let advanced = self.advanced_to(risk.user) + risk.tokens;
        if is_doubtful
            || exposure.map_or(0, |it| it.unclaimed_tokens + it.defaulted_tokens) + advanced
                > self.trust(risk.user)
        {
            return false;
        }
        self.advanced_tokens.insert(risk.user, advanced);
        true
    }

    /// A sale that had so many `tokens` [advanced](Self::advance) is over.
    pub fn end_advance(&mut self, user: PartyKey, tokens: u64) {
        match self.advanced_to(user) - tokens {
            0 => self.advanced_tokens.remove(&user),
            rest => self.advanced_tokens.insert(user, rest),
        };
    }

    fn advanced_to(&self, user: PartyKey) -> u64 {
        self.advanced_tokens.get(&user).copied().unwrap_or(0)
    }

    /// A claim for which nothing was reserved has taken `price`.
    pub fn handle_payment(&mut self, user: PartyKey, price: Credits) {
        self.users.entry(user).and_modify(|it| it.balance.release(Credits::ZERO, price));
    }

    /// Fails if the user's unpaid runs leave too little trust for `risk`.
    pub fn check_unpaid(&self, risk: Risk, now: Instant) -> Result<(), Decline> {
        let debtor = self.users.get(&risk.user).filter(|it| now < it.forgiven_at);
        let (unpaid, defaulted) =
            debtor.map_or((0, 0), |it| (it.unpaid_tokens, it.defaulted_tokens));
        if unpaid + risk.tokens <= self.cap_tokens
            && (defaulted == 0 || defaulted + risk.tokens <= self.trust(risk.user))
        {
            return Ok(());
        }
        let wait = debtor.map_or(Duration::ZERO, |it| it.forgiven_at - now);
        Err(Decline::Capped { retry_after_ms: wait.as_millis() as u32 })
    }

    /// Takes the risk on, or says why not.
    pub fn reserve(&mut self, risk: Risk, now: Instant) -> Result<(), Decline> {
        self.check_unpaid(risk, now)?;
        let advanced = self.advanced_to(risk.user);
        let trust = self.trust(risk.user);
        let soon = Decline::Capped { retry_after_ms: SOON_MS };
        let exposure = self.users.get_mut(&risk.user).ok_or(soon.clone())?;
        if now >= exposure.forgiven_at {
            exposure.unpaid_tokens = 0;
        }
        if now >= exposure.repeats_forgiven_at {
            exposure.repeated_tokens = 0;
        }
        if exposure.balance.known() < risk.price {
            return Err(Decline::Unfunded {
                needed: risk.price,
                available: exposure.balance.known(),
            });
        }
        let under_way = exposure.unclaimed_tokens + advanced;
        let at_risk = under_way + risk.tokens;
        let is_capped = exposure.unpaid_tokens + exposure.repeated_tokens + at_risk
            > self.cap_tokens
            || under_way > 0 && exposure.defaulted_tokens + at_risk > trust;
        if (risk.tokens > 0 && is_capped) || !exposure.covers(risk.price) {
            return Err(soon);
        }
        exposure.balance.reserve(risk.price);
        exposure.unclaimed_tokens += risk.tokens;
        Ok(())
    }

    /// The sale is over: the user has `paid`, and had `unpaid_tokens` run for nothing.
    pub fn release(&mut self, risk: Risk, paid: Credits, unpaid_tokens: u64, now: Instant) {
        let trust = self.trust(risk.user);
        let exposure =
            self.users.get_mut(&risk.user).expect("an exposure with a reservation is kept");
        exposure.balance.release(risk.price, paid);
        exposure.unclaimed_tokens -= risk.tokens;
        if unpaid_tokens > 0 {
            // Whatever went wrong, the balance is no longer to be believed.
            exposure.balance.doubt();
            // The wait starts with the first unpaid run, so that rare ones never add up.
            if now >= exposure.forgiven_at {
                exposure.unpaid_tokens = 0;
                exposure.forgiven_at =
                    now + FORGIVEN_AFTER * (1 << exposure.relapses.min(MOST_DOUBLINGS));
                exposure.relapses += u32::from(exposure.defaulted_tokens >= trust);
            }
            exposure.unpaid_tokens += unpaid_tokens;
            self.have_debts_changed |= exposure.defaulted_tokens > 0;
        }
    }

    /// So many of the user's unpaid `tokens` are a default.
    pub fn handle_default(&mut self, user: PartyKey, tokens: u64) {
        if let Some(exposure) = self.users.get_mut(&user) {
            exposure.defaulted_tokens = (exposure.defaulted_tokens + tokens).min(self.cap_tokens);
            self.have_debts_changed |= tokens > 0;
        }
    }

    /// The user has paid for so many `tokens`.
    pub fn handle_sale(&mut self, user: PartyKey, tokens: u64) {
        let trust = self.trust(user);
        let mut earned = tokens.div_ceil(PAID_PER_TRUSTED);
        if let Some(exposure) = self.users.get_mut(&user) {
            let made_up = earned.min(exposure.defaulted_tokens);
            exposure.defaulted_tokens -= made_up;
            earned -= made_up;
            self.have_debts_changed |= made_up > 0;
            if exposure.defaulted_tokens == 0 {
                exposure.relapses = 0;
            }
        }
        if trust < self.cap_tokens {
            if self.earned_tokens.len() >= MOST_CUSTOMERS {
                self.earned_tokens.retain(|user, _| self.users.contains_key(user));
            }
            *self.earned_tokens.entry(user).or_default() += earned;
        }
    }

    /// The user has sent an order that it had paid for already. That counts as `tokens`, for a moment.
    pub fn handle_repeat(&mut self, user: PartyKey, tokens: u64, now: Instant) {
        let Some(exposure) = self.users.get_mut(&user) else { return };
        if now >= exposure.repeats_forgiven_at {
            exposure.repeated_tokens = 0;
            exposure.repeats_forgiven_at = now + REPEAT_FORGIVEN_AFTER;
        }
        exposure.repeated_tokens += tokens;
    }

    /// Those of all users, unless none has changed since the last call.
    pub fn take_changed_debts(&mut self, now: Instant) -> Option<Vec<Debt>> {
        std::mem::take(&mut self.have_debts_changed).then_some(())?;
        let debtors = self.users.iter().filter(|(_, it)| it.defaulted_tokens > 0);
        let debt = |(&user, it): (&PartyKey, &Exposure)| Debt {
            user,
            defaulted_tokens: it.defaulted_tokens,
            unpaid_tokens: it.unpaid_tokens,
            earned_tokens: self.earned_tokens.get(&user).copied().unwrap_or(0),
            relapses: it.relapses,
            wait_s: (it.forgiven_at - now).as_secs(),
        };
        Some(debtors.map(debt).collect())
    }

    /// Takes over a `debt` that an earlier process noted so long `ago`.
    pub fn inherit(&mut self, debt: Debt, ago: Duration, now: Instant) {
        // A balance of nothing is read again before it is believed.
        self.handle_reading(debt.user, Mark::default(), Credits::ZERO, now);
        self.earned_tokens.insert(debt.user, debt.earned_tokens.min(self.cap_tokens));
        let exposure = self.users.get_mut(&debt.user).expect("it has just had a reading");
        exposure.defaulted_tokens = debt.defaulted_tokens.min(self.cap_tokens);
        exposure.unpaid_tokens = debt.unpaid_tokens.min(self.cap_tokens);
        exposure.relapses = debt.relapses.min(MOST_DOUBLINGS);
        let wait = Duration::from_secs(debt.wait_s).min(FORGIVEN_AFTER * (1 << MOST_DOUBLINGS));
        exposure.forgiven_at = now + wait.saturating_sub(ago);
    }

    /// Whether no user has been heard from lately.
    pub fn is_empty(&self) -> bool {
        let is_only_a_debt =
            |it: &Exposure| it.defaulted_tokens > 0 && it.read_at.elapsed() > FORGIVEN_AFTER;
        self.users.values().all(is_only_a_debt)
    }

    /// Forgets the users of whom there is nothing to remember.
    pub fn sweep(&mut self, now: Instant) {
        self.users.retain(|user, exposure| {
            exposure.unclaimed_tokens + exposure.defaulted_tokens > 0
                || self.advanced_tokens.contains_key(user)
                || now < exposure.forgiven_at
                || now < exposure.read_at + 2 * BELIEVED_FOR
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const USER: PartyKey = PartyKey([1; 32]);
    const RISK: Risk = Risk { user: USER, price: Credits(40), tokens: 10 };

    fn exposures(cap_tokens: u64, balance: u64, now: Instant) -> Exposures {
        let mut exposures = Exposures::new(cap_tokens, cap_tokens);
        exposures.handle_reading(USER, Mark::default(), Credits(balance), now);
        exposures
    }

    #[test]
    fn one_balance_is_not_promised_to_two_orders() {
        let now = Instant::now();
        let mut exposures = exposures(1000, 70, now);
        assert_eq!(exposures.reserve(RISK, now), Ok(()));
        assert!(matches!(exposures.reserve(RISK, now), Err(Decline::Capped { .. })));
        exposures.release(RISK, Credits(40), 0, now);
        let unfunded = Decline::Unfunded { needed: Credits(40), available: Credits(30) };
        assert_eq!(exposures.reserve(RISK, now), Err(unfunded));
    }

    #[test]
    fn a_user_who_never_pays_gets_one_cap_of_tokens_until_forgiven() {
        let now = Instant::now();
        let mut exposures = exposures(30, 1000, now);
        for _ in 0..3 {
            exposures.reserve(RISK, now).unwrap();
            exposures.release(RISK, Credits::ZERO, RISK.tokens, now);
            let asked = exposures.poll_reading(RISK, now).unwrap();
            exposures.handle_reading(USER, asked, Credits(1000), now);
        }
        exposures.sweep(now + FORGIVEN_AFTER / 2);
        assert_eq!(exposures.reserve(RISK, now).unwrap_err().retry_after(), Some(FORGIVEN_AFTER));
        assert_eq!(exposures.reserve(RISK, now + FORGIVEN_AFTER), Ok(()));
    }

    #[test]
    fn a_user_who_has_defaulted_on_all_its_trust_gets_one_order_at_a_time_until_it_pays() {
        let mut now = Instant::now();
        let mut exposures = exposures(100, 1000, now);
        let mut crowd = |exposures: &mut Exposures| {
            now += 2 * FORGIVEN_AFTER;
            exposures.sweep(now);
            let asked = exposures.poll_reading(RISK, now).unwrap();
            exposures.handle_reading(USER, asked, Credits(1000), now);
            let orders = std::iter::from_fn(|| exposures.reserve(RISK, now).ok()).count();
            for _ in 0..orders {
                exposures.handle_default(USER, RISK.tokens);
                exposures.release(RISK, Credits::ZERO, RISK.tokens, now);
            }
            assert!(exposures.check_unpaid(RISK, now).is_err());
            orders
        };
        assert_eq!([(); 3].map(|()| crowd(&mut exposures)), [10, 1, 1]);
        exposures.handle_sale(USER, 50 * PAID_PER_TRUSTED);
        assert_eq!(crowd(&mut exposures), 5);
    }

    /// How many orders the user gets at once. It defaults on them all, or else pays for them.
    fn burst(exposures: &mut Exposures, now: Instant, defaults: bool) -> usize {
        exposures.sweep(now);
        let asked = exposures.poll_reading(RISK, now).unwrap();
        exposures.handle_reading(USER, asked, Credits(1 << 40), now);
        let orders = std::iter::from_fn(|| exposures.reserve(RISK, now).ok()).count();
        for _ in 0..orders {
            match defaults {
                true => exposures.handle_default(USER, RISK.tokens),
                false => exposures.handle_sale(USER, RISK.tokens),
            }
            exposures.release(RISK, Credits::ZERO, RISK.tokens * u64::from(defaults), now);
        }
        orders
    }

    #[test]
    fn a_new_user_has_one_order_or_its_starting_trust_and_earns_the_rest_by_paying() {
        let start = Instant::now();
        assert_eq!(burst(&mut Exposures::new(0, 100), start, false), 1);
        let mut exposures = Exposures::new(40, 100);
        let orders =
            [1, 2, 3, 4, 5, 6].map(|it| burst(&mut exposures, start + FORGIVEN_AFTER * it, false));
        assert_eq!(orders, [4, 5, 6, 8, 10, 10]);
    }

    #[test]
    fn a_user_who_never_pays_gets_its_starting_trust_and_16_more_orders_in_a_year() {
        let start = Instant::now();
        let mut exposures = Exposures::new(40, 640);
        let moments = (0..365 * 144).map(|it| start + FORGIVEN_AFTER * it);
        assert_eq!(moments.map(|now| burst(&mut exposures, now, true)).sum::<usize>(), 4 + 16);
    }

    #[test]
    fn orders_that_are_sent_again_slow_their_user_down_for_a_moment() {
        let now = Instant::now();
        let mut exposures = exposures(30, 1000, now);
        exposures.handle_repeat(USER, 30, now);
        assert_eq!(exposures.reserve(RISK, now), Err(Decline::Capped { retry_after_ms: SOON_MS }));
        assert_eq!(exposures.reserve(RISK, now + REPEAT_FORGIVEN_AFTER), Ok(()));
    }

    #[test]
    fn a_user_with_nothing_outstanding_costs_no_memory() {
        let now = Instant::now();
        let mut exposures = exposures(30, 1000, now);
        exposures.reserve(RISK, now).unwrap();
        exposures.sweep(now + FORGIVEN_AFTER);
        exposures.release(RISK, Credits(1), 0, now + FORGIVEN_AFTER);
        exposures.sweep(now + FORGIVEN_AFTER);
        assert!(exposures.users.is_empty());
    }
}
