//! What a sale sets aside, so that its claim is sure to be taken.
//!
//! A stated length limit is held whole from the start, and so is the user's trust for any limit. A chat's limit is
//! the whole context by default, and most chats end long before. So such a sale holds only the room and the credits
//! that its output so far calls for, and a stretch more. A run makes no token that is not covered.
//!
//! The balance is an exception, since several such runs can reach its end together. To stop them would lose the
//! server all their work. They go on, on trust, and their claims take what is left.

use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};
use tollgate_protocol::{
    AccountView, AnswerId, BusyCause, Credits, Decline, Lack, Lengths, Order, PurchaseView,
    Receipt, Signed, Speed,
};
use tollgate_rules::{Quote, audit_price};

use crate::capacity::{NoRoom, Reservation};
use crate::exposure::Risk;
use crate::provider::OpenProvider;
use crate::queue::CROWDED;
use crate::shared::{Shared, steering_room};

pub const BUSY: Decline = Decline::busy(BusyCause::Other, 250);
pub const NO_JUDGE: Decline = Decline::busy(BusyCause::Judge, 250);
/// Stake, and room under the cap, come free only as answers are settled.
const NO_STAKE: Decline = Decline::busy(BusyCause::Stake, 5000);
const AT_CAP: Decline = Decline::busy(BusyCause::Speed, 5000);

/// How long an order waits for each thing that it asks the judge.
pub const JUDGE_PATIENCE: Duration = Duration::from_secs(3);
/// How far ahead of its output a run holds the server's memory, stake and cap. With less, a crowd
/// would all get in, and most would be stopped halfway.
pub const ROOM_AHEAD: u32 = 512;
/// The same for a user's balance, if that is small.
const BALANCE_AHEAD: u32 = 64;
/// A balance that covers an order so many times over is held for all of it at once.
const AMPLE_BALANCE: u64 = 16;

/// How long a run at the end of its user's balance waits for a permit to end there, before it goes on on trust.
const PERMIT_PATIENCE: Duration = Duration::from_millis(500);

/// An order at a server.
#[derive(Clone, Copy)]
pub(crate) struct Deal<'a> {
    pub shared: &'a Shared,
    pub id: AnswerId,
    pub order: &'a Signed<Order>,
    pub is_limit_stated: bool,
}

/// A sale's part of its user's balance, and of the tokens that the user gets on trust.
pub(crate) struct Credit<'a> {
    deal: Deal<'a>,
    risk: Risk,
    /// How many tokens of output the run may make.
    funded: u32,
    /// Since when the balance has kept it from making more.
    stopped_at: Option<Instant>,
    /// What the claim has taken.
    pub paid: Credits,
    /// What was run for nothing, and counts against the user.
    pub unpaid_tokens: u64,
}

/// The trust that a sale holds in place of its [`Credit`], if its run begins before the judge has been read.
pub(crate) struct AdvancedTrust<'a>(Deal<'a>);

/// A sale's part of the server's memory, stake and cap. The memory is held until the receipt, because
/// traces pile up while the judge is away.
pub(crate) struct Room<'a> {
    deal: Deal<'a>,
    /// How many tokens of output it is for.
    pub covered: u32,
    memory: SemaphorePermit<'a>,
    _steering_memory: SemaphorePermit<'a>,
    reservation: Reservation,
    collateral: Credits,
    locked: Credits,
}

impl<'a> Deal<'a> {
    pub fn provider(self) -> &'a OpenProvider {
        &self.shared.providers[&self.order.body.server]
    }

    pub fn lengths(self, output: u32) -> Lengths {
        Lengths::of(&self.order.body.task, output)
    }

    pub fn tokens(self, output: u32) -> u64 {
        let lengths = self.lengths(output);
        u64::from(lengths.prompt + lengths.steering_tokens() + output)
    }

    pub async fn read_purchase(self, places: &Semaphore) -> Result<PurchaseView, Decline> {
        ask(places, self.shared.config.client.purchase(self.order.signer, self.id)).await
    }

    /// The server's own.
    async fn read_account(self) -> Result<AccountView, Decline> {
        let account = self.shared.config.client.account(self.order.body.server);
        ask(&self.shared.customer_queries, account).await?.ok_or(NO_STAKE)
    }

    /// What a claim with so much `output` takes from the user's balance.
    pub fn charge(self, output: u32) -> Credits {
        let (order, lengths) = (&self.order.body, self.lengths(output));
        let terms = *self.shared.terms.lock();
        let audit = order.audit.then(|| audit_price(terms, &self.shared.config.manifest, lengths));
        order.tariff.price(lengths) + audit.unwrap_or_default()
    }

    fn collateral(self, output: u32, speed: Speed) -> Credits {
        let (order, lengths) = (&self.order.body, self.lengths(output));
        let config = &self.shared.config;
        let terms = *self.shared.terms.lock();
        let (settings, least_move) =
            (&config.client.genesis().settings, self.provider().least_move);
        Quote::with_least_move(settings, terms, &config.manifest, lengths, speed, least_move)
            .collateral_for(order.tariff.price(lengths), order.audit)
    }

    /// A limit that ends before the context was stated, so the run may well reach it, and it is held whole.
    /// Otherwise a crowd of long runs would all get in, and block each other halfway.
    fn room_ahead(self) -> u32 {
        if self.is_open_ended() { ROOM_AHEAD } else { self.order.body.task.max_tokens }
    }

    /// Whether it is for the rest of the context, or for as much of that as its user can afford.
    pub fn is_open_ended(self) -> bool {
        let Order { task, shortened_by, .. } = &self.order.body;
        let end = (task.prompt_len + task.max_tokens).saturating_add(*shortened_by);
        end >= self.shared.config.manifest.context
    }

    /// Whether its limit is only a default, so that its buyer may have counted on credits that others have taken.
    pub fn fits_balance(self) -> bool {
        !self.is_limit_stated && (self.is_open_ended() || self.order.body.shortened_by > 0)
    }

    /// How much output to cover, once so much is `made`. That rises when half of what lay `ahead` is used.
    fn to_cover(self, made: u32, covered: u32, ahead: u32) -> u32 {
        if covered > made + ahead / 2 {
            return covered;
        }
        (made + ahead).min(self.order.body.task.max_tokens)
    }
}

impl<'a> AdvancedTrust<'a> {
    /// None if what the server knows of the user speaks against running the order before a read.
    pub fn take(deal: Deal<'a>) -> Option<Self> {
        let limit = deal.order.body.task.max_tokens;
        let price = deal.charge(limit).times(AMPLE_BALANCE);
        let ample = Risk { user: deal.order.signer, price, tokens: deal.tokens(limit) };
        let is_held = deal.shared.exposures.lock().advance(ample, Instant::now());
        is_held.then(|| Self(deal))
    }
}

impl Drop for AdvancedTrust<'_> {
    fn drop(&mut self) {
        let Deal { shared, order, .. } = self.0;
        shared
            .exposures
            .lock()
            .end_advance(order.signer, self.0.tokens(order.body.task.max_tokens));
    }
}

impl<'a> Credit<'a> {
    /// Asks the judge only if in doubt, and then returns its reply too.
    pub async fn open(
        deal: Deal<'a>,
        trust: Option<&AdvancedTrust<'a>>,
    ) -> Result<(Self, Option<PurchaseView>), Decline> {
        let Shared { exposures, stranger_queries, .. } = deal.shared;
        let (user, limit) = (deal.order.signer, deal.order.body.task.max_tokens);
        let most = Risk { user, price: deal.charge(limit), tokens: deal.tokens(limit) };
        let reading = exposures.lock().poll_reading(most, Instant::now());
        let mut purchase = None;
        if let Some(asked) = reading {
            let balance = purchase.insert(deal.read_purchase(stranger_queries).await?).balance;
            // Only its user can end a run early. One who could not pay for all of it would get its start free.
            // And not even a free answer can be claimed from a key that has no account.
            let available = balance.unwrap_or_default();
            if balance.is_none() || available < most.price {
                return Err(Decline::Unfunded { needed: most.price, available });
            }
            exposures.lock().handle_reading(user, asked, available, Instant::now());
        }
        let mut exposures = exposures.lock();
        exposures.check_unpaid(most, Instant::now())?;
        let ample = Risk { price: most.price.times(AMPLE_BALANCE), ..most };
        let is_ample = exposures.poll_shortage(ample).is_none();
        let funded = if is_ample { limit } else { limit.min(BALANCE_AHEAD) };
        let tokens = if trust.is_some() { 0 } else { most.tokens };
        let mut risk = Risk { user, price: deal.charge(funded), tokens };
        // If it waited for the others, it might find nothing left.
        if deal.fits_balance() && exposures.poll_shortage(risk).is_some() {
            risk.price = Credits::ZERO;
        }
        exposures.reserve(risk, Instant::now())?;
        Ok((
            Self { deal, risk, funded, stopped_at: None, paid: Credits::ZERO, unpaid_tokens: 0 },
            purchase,
        ))
    }

    /// How many tokens of output it is for.
    pub fn covered(&self) -> u32 {
        self.funded
    }

    /// Stays ahead of a run that has `made` so many tokens.
    pub async fn grow(&mut self, made: u32) -> Result<(), Decline> {
        let held = self.hold_more(made).await;
        let is_short = matches!(held, Err(Decline::Unfunded { .. } | Decline::Capped { .. }));
        if !(is_short && made >= self.funded && self.deal.fits_balance()) {
            self.stopped_at = None;
            return held;
        }
        let waited = self.stopped_at.get_or_insert_with(Instant::now).elapsed();
        if made == self.funded && waited < PERMIT_PATIENCE {
            return held;
        }
        self.funded = self.deal.order.body.task.max_tokens;
        Ok(())
    }

    async fn hold_more(&mut self, made: u32) -> Result<(), Decline> {
        let deal = self.deal;
        let funded = deal.to_cover(made, self.funded, BALANCE_AHEAD);
        if funded == self.funded {
            return Ok(());
        }
        let Shared { exposures, customer_queries, .. } = deal.shared;
        let more_for = |funded| Risk {
            user: self.risk.user,
            price: deal.charge(funded).max(self.risk.price) - self.risk.price,
            tokens: 0,
        };
        let shortage = exposures.lock().poll_shortage(more_for(funded));
        if let Some(asked) = shortage {
            let balance = deal.read_purchase(customer_queries).await?.balance.unwrap_or_default();
            exposures.lock().handle_reading(self.risk.user, asked, balance, Instant::now());
        }
        // The user may have shortened the order to just what is left, so a part of the stretch is taken too.
        // It must let the run go on, even past an advance, or nothing would wake the sale again.
        let mut exposures = exposures.lock();
        let is_affordable = |&funded: &u32| exposures.poll_shortage(more_for(funded)).is_none();
        let funded = (self.funded.max(made) + 1..=funded).rfind(is_affordable).unwrap_or(funded);
        let more = more_for(funded);
        exposures.reserve(more, Instant::now())?;
        self.risk.price += more.price;
        self.funded = funded;
        Ok(())
    }
}

impl Drop for Credit<'_> {
    fn drop(&mut self) {
        let mut exposures = self.deal.shared.exposures.lock();
        exposures.release(self.risk, self.paid, self.unpaid_tokens, Instant::now());
    }
}

impl<'a> Room<'a> {
    /// Takes all that a run needs to begin, or nothing.
    pub async fn take(deal: Deal<'a>) -> Result<Self, Decline> {
        let Shared { config, memory, steering_memory, .. } = deal.shared;
        let task = &deal.order.body.task;
        let steering = steering_room(config, task.steering_len);
        let mut room = Self {
            deal,
            covered: 0,
            memory: take_memory(memory, task.prompt_len)?,
            _steering_memory: take_memory(steering_memory, steering)
                .or_else(|_| take_memory(memory, steering))?,
            reservation: deal.provider().capacity.reservation(),
            collateral: Credits::ZERO,
            locked: Credits::ZERO,
        };
        let expected = deal.shared.losses.lock().expected_output(deal.order.signer, deal.id);
        room.grow(expected.min(task.max_tokens)).await.map(|()| room)
    }

    /// Stays ahead of a run that has `made` so many tokens.
    pub async fn grow(&mut self, made: u32) -> Result<(), Decline> {
        let mut output = self.deal.to_cover(made, self.covered, self.deal.room_ahead());
        if output == self.covered {
            return Ok(());
        }
        let lengths = self.deal.lengths(output);
        let capacity = &self.deal.provider().capacity;
        if !capacity.could_ever_hold(lengths, Speed::FLOOR)
            && !capacity.could_ever_hold(lengths, self.deal.read_account().await?.speed)
        {
            return Err(Decline::TooLarge(Lack::Speed));
        }
        let positions = lengths.prompt + output - self.memory.num_permits() as u32;
        self.memory.merge(take_memory(&self.deal.shared.memory, positions)?);

        let why_full = |why| match why {
            NoRoom::Full(_) if !capacity.will_fit_soon(lengths) => AT_CAP,
            NoRoom::Full(_) | NoRoom::Rationed => CROWDED,
        };
        let speed = timeout(JUDGE_PATIENCE, self.reservation.extend(lengths)).await;
        let speed = speed.map_err(|_| NO_JUDGE)?.map_err(why_full)?;
        let mut held = self.hold_stake(self.deal.collateral(output, speed)).await;
        // A run that has begun goes on with half a stretch, since it may end within that.
        if held.is_err() && self.covered > 0 {
            output = self.covered + (output - self.covered).div_ceil(2);
            held = self.hold_stake(self.deal.collateral(output, speed)).await;
        }
        held?;
        self.covered = output;
        Ok(())
    }

    /// What its claim of so much `output` is to state as [its speed](tollgate_protocol::Claim::speed).
    pub fn own_speed(&self, output: u32) -> Option<Speed> {
        self.reservation.own_speed(self.deal.lengths(output))
    }

    /// The sale has ended in a claim that `is_new` to the judge or is not.
    pub fn claim(&mut self, &Receipt { output_len: output, .. }: &Receipt, is_new: bool) {
        if is_new {
            self.locked =
                self.deal.collateral(output, self.reservation.speed_for(self.deal.lengths(output)));
        }
        self.reservation.claim(self.deal.lengths(output));
    }

    async fn hold_stake(&mut self, collateral: Credits) -> Result<(), Decline> {
        let more = collateral.max(self.collateral) - self.collateral;
        let stake = &self.deal.provider().stake;
        let estimate = *stake.lock();
        let mut coming_free = Credits::ZERO;
        if !estimate.covers(more) {
            let funds = self.deal.read_account().await?.funds;
            stake.lock().handle_reading(estimate.mark(), funds.stake);
            if collateral > funds.stake + funds.locked {
                return Err(Decline::TooLarge(Lack::Stake));
            }
            if self.deal.provider().capacity.is_settling() {
                coming_free = funds.locked;
            }
        }
        let mut stake = stake.lock();
        if !stake.covers(more) {
            return Err(if collateral <= stake.known() + coming_free { CROWDED } else { NO_STAKE });
        }
        stake.reserve(more);
        self.collateral += more;
        Ok(())
    }
}

impl Drop for Room<'_> {
    fn drop(&mut self) {
        self.deal.provider().stake.lock().release(self.collateral, self.locked);
    }
}

fn take_memory(memory: &Semaphore, positions: u32) -> Result<SemaphorePermit<'_>, Decline> {
    memory.try_acquire_many(positions).map_err(|_| CROWDED)
}

/// The judge's reply, if one of the `places` is free. In a queue, every query would be given up on
/// just as the judge came to it.
pub(crate) async fn ask<T>(
    places: &Semaphore,
    query: impl Future<Output = T>,
) -> Result<T, Decline> {
    let _place = places.try_acquire().map_err(|_| BUSY)?;
    timeout(JUDGE_PATIENCE, query).await.map_err(|_| NO_JUDGE)
}
