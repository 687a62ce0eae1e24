//! Finding out whether an order will be paid for: before its run, or beside one that has an [advance](crate::advance).

use std::future::pending;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::{Credits, Decline, Delivery, Overview, PurchaseView, Refusal};
use tollgate_rules::pays_for_a_replay;

use crate::advance::{Advance, Sponsor};
use crate::holdings::{AdvancedTrust, Credit, Deal, JUDGE_PATIENCE, NO_JUDGE, ROOM_AHEAD, ask};

/// How many unpaid tokens an order with a spent nonce counts as. It takes a place among the queries to
/// the judge, which its user must not be able to fill for nothing.
const SPENT_NONCE_TOKENS: u64 = 512;
/// A run that ends sooner needs no read, since the judge checks its claim as quickly.
const READ_AFTER: Duration = Duration::from_millis(20);
/// A run that has begun is not given up for an obstacle that may be gone within this long.
const BRIEF: Duration = Duration::from_secs(1);

/// What stands behind one sale.
pub(crate) struct Funding<'a> {
    deal: Deal<'a>,
    /// None until the judge has been read.
    credit: tokio::sync::Mutex<Option<Credit<'a>>>,
    /// Dropped after `credit`, whose user it keeps from being forgotten.
    trust: Option<AdvancedTrust<'a>>,
    /// Until the order is known to be good: who is to be told of that, and any advance.
    unconfirmed: Mutex<Option<(oneshot::Sender<()>, Option<Advance<'a>>)>>,
    sent: &'a watch::Sender<Vec<Delivery>>,
    /// What a run on another user's advance has made, until its own order is known to be good.
    withheld: Mutex<Option<Vec<Delivery>>>,
}

impl<'a> Funding<'a> {
    /// Waits for the judge, unless the order `is_fresh` and its `sponsor` can have an advance. `funded` is
    /// told once the user is known to be good for the price.
    pub async fn open(
        deal: Deal<'a>,
        is_fresh: bool,
        sponsor: Option<Sponsor>,
        funded: oneshot::Sender<()>,
        sent: &'a watch::Sender<Vec<Delivery>>,
    ) -> Result<Self, Decline> {
        let may_advance =
            is_fresh && !deal.order.body.audit && !deal.shared.advances.was_sold(deal.id);
        let tokens = deal.tokens(advanced_output(deal));
        let sponsor = sponsor.filter(|_| may_advance);
        let advanced = sponsor.and_then(|it| {
            Some((AdvancedTrust::take(deal)?, deal.shared.advances.take(it, tokens)?))
        });
        let (trust, advance) = advanced.unzip();
        let must_wait = advance.is_none();
        let is_lent = !must_wait && sponsor != Some(deal.order.signer);
        let funding = Self {
            deal,
            credit: None.into(),
            trust,
            unconfirmed: Some((funded, advance)).into(),
            sent,
            withheld: is_lent.then(Vec::new).into(),
        };
        if must_wait {
            funding.check().await?;
        }
        Ok(funding)
    }

    /// Does `run`, and gives it up if the judge says meanwhile that the order cannot be paid.
    pub async fn check_beside<T>(
        &self,
        run: impl Future<Output = Result<T, Decline>>,
    ) -> Result<T, Decline> {
        let checking = async {
            if self.is_unconfirmed() {
                sleep(READ_AFTER).await;
                self.check_patiently().await?;
            }
            pending().await
        };
        let result = tokio::select! {
            biased;
            refused = checking => return refused,
            result = run => result,
        };
        // A sale may fail through no fault of its sponsor's.
        if result.is_err() && self.is_unconfirmed() {
            timeout(JUDGE_PATIENCE, self.check_patiently()).await.unwrap_or(Ok(()))?;
        }
        result
    }

    /// Whether what is [sent](Self::send) now has to wait, but a first token need not.
    pub fn lends_first_token(&self) -> bool {
        self.withheld.lock().is_some()
            && self.deal.shared.advances.is_customer(self.deal.order.signer)
    }

    /// Sends a part of the answer, once that cannot give it to a key with no credits.
    pub fn send(&self, delivery: Delivery) {
        match &mut *self.withheld.lock() {
            Some(withheld) => withheld.push(delivery),
            None => self.sent.send_modify(|sent| sent.push(delivery)),
        }
    }

    /// Sends all that has waited, and withholds nothing more.
    pub fn release(&self) {
        if let Some(withheld) = self.withheld.lock().take() {
            self.sent.send_modify(|sent| sent.extend(withheld));
        }
    }

    /// How many tokens of output the run may make.
    pub async fn covered(&self) -> u32 {
        self.credit.lock().await.as_ref().map_or(advanced_output(self.deal), Credit::covered)
    }

    /// Stays ahead of a run that has `made` so many tokens. An advance does not grow.
    pub async fn grow(&self, made: u32) -> Result<(), Decline> {
        let advanced = advanced_output(self.deal);
        match &mut *self.credit.lock().await {
            Some(credit) => credit.grow(made).await,
            None if made < advanced || advanced == self.deal.order.body.task.max_tokens => Ok(()),
            None => Err(NO_JUDGE),
        }
    }

    /// Whether the claim should take what is left of the balance. A user who was never good for the order gets no answer.
    pub fn takes_less(&self) -> bool {
        self.deal.fits_balance() && !self.is_unconfirmed()
    }

    /// The judge has taken the claim at this `price`, which pays for so many `tokens`.
    pub async fn handle_payment(&self, price: Credits, tokens: u64) {
        self.deal.shared.exposures.lock().handle_sale(self.deal.order.signer, tokens);
        self.deal.shared.advances.handle_sale(self.deal.id);
        match &mut *self.credit.lock().await {
            Some(credit) => credit.paid = price,
            None => self.deal.shared.exposures.lock().handle_payment(self.deal.order.signer, price),
        }
        self.confirm();
    }

    /// So many `tokens` were run for nothing, and count against the user. With no read yet, the advance is lost instead.
    pub async fn handle_unpaid(&self, tokens: u64) {
        self.credit.lock().await.iter_mut().for_each(|credit| credit.unpaid_tokens = tokens);
    }

    /// The same, if the user has paid nobody for them.
    pub async fn handle_default(&self, tokens: u64) {
        self.handle_unpaid(tokens).await;
        self.deal.shared.exposures.lock().handle_default(self.deal.order.signer, tokens);
    }

    fn is_unconfirmed(&self) -> bool {
        self.unconfirmed.lock().is_some()
    }

    fn confirm(&self) {
        self.release();
        if let Some((funded, advance)) = self.unconfirmed.lock().take() {
            self.deal.shared.advances.handle_customer(self.deal.order.signer);
            let _ = funded.send(());
            advance.into_iter().for_each(Advance::repay);
        }
    }

    async fn check_patiently(&self) -> Result<(), Decline> {
        // Most sales end before this begins, and should not have room for it.
        while let Err(decline) = Box::pin(self.check()).await {
            let wait = decline.retry_after().filter(|wait| !wait.is_zero() && *wait < BRIEF);
            sleep(wait.ok_or(decline)?).await;
        }
        Ok(())
    }

    async fn check(&self) -> Result<(), Decline> {
        let (mut credit, purchase) = Credit::open(self.deal, self.trust.as_ref()).await?;
        self.check_nonce(purchase, &mut credit).await?;
        if self.deal.order.body.audit {
            self.check_audit().await?;
        }
        *self.credit.lock().await = Some(credit);
        self.confirm();
        Ok(())
    }

    async fn check_nonce(
        &self,
        purchase: Option<PurchaseView>,
        credit: &mut Credit<'_>,
    ) -> Result<(), Decline> {
        let Deal { shared, id, order, .. } = self.deal;
        let purchase = match purchase {
            Some(purchase) => purchase,
            None => self.deal.read_purchase(&shared.customer_queries).await?,
        };
        let Some(by) = purchase.spent_on else { return Ok(()) };
        if by == id {
            shared.exposures.lock().handle_repeat(order.signer, SPENT_NONCE_TOKENS, Instant::now());
        } else {
            credit.unpaid_tokens = SPENT_NONCE_TOKENS;
        }
        Err(Refusal::Superseded { by }.into())
    }

    /// With no seat, an ordered audit would hold the collateral for a week and cost its buyer nothing. And the judge
    /// would refuse the claim of an order that does not allow the audit's price, which would make the answer free.
    async fn check_audit(&self) -> Result<(), Decline> {
        let (shared, order) = (self.deal.shared, &self.deal.order.body);
        let client = &shared.config.client;
        let reads = async { tokio::join!(client.staffing(), client.overview()) };
        let (staffing, Overview { terms, .. }) = ask(&shared.customer_queries, reads).await?;
        if !staffing.iter().any(|it| it.model == order.model && it.seats > 0) {
            return Err(Decline::no_auditor());
        }
        let allows_price = match order.replay_price {
            Some(most) => most >= terms.replay_per_work_s,
            None => pays_for_a_replay(order.tariff, terms, &shared.config.manifest),
        };
        if allows_price { Ok(()) } else { Err(Refusal::Expired.into()) }
    }
}

fn advanced_output(deal: Deal<'_>) -> u32 {
    deal.order.body.task.max_tokens.min(ROOM_AHEAD)
}
