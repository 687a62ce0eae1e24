//! What a purchase can cost, and how the choices of one request divide what their user can spend.
//!
//! A response has all its choices or none. If each choice looked at the whole balance, the first few would
//! be bought for a request that could never succeed. So they are funded together, before any is ordered.

use std::sync::Arc;

use futures::future::{OptionFuture, join_all};
use tokio::time::timeout;
use tollgate_protocol::{Credits, Economics, Lengths};

use super::budget::{Hold, Need};
use super::error::ApiError;
use super::idempotency::Ticket;
use super::input::Prepared;
use super::models::Model;
use super::payer::Payer;
use super::request::Request;
use super::{Gateway, LONGEST_QUEUE_WAIT, budget};
use crate::books::Nonce;
use crate::books::{Demand, PurchaseHold, Reservation, divide};
use crate::buyer::{Failure, JUDGE_PATIENCE};
use crate::directory::{Lottery, NoRoute, Ranking};

/// A purchase with a default limit holds credits for so many tokens from the start, which no faster one can take.
const ASSURED_TOKENS: u32 = 384;
/// Such a purchase starts only if it and those under way can all grow this long, or if it is alone.
const HEADROOM_TOKENS: u32 = 512;

/// Prices the purchases of one request.
pub struct Pricing<'a> {
    gateway: &'a Gateway,
    model: &'a Model,
    request: &'a Request,
    /// Only for a request that orders an audit.
    terms: Option<Economics>,
}

/// The servers that could sell one purchase, and what it can cost, with its audit.
pub struct Quote {
    pub servers: Lottery,
    pub audit: Credits,
    pub least: Credits,
    pub most: Credits,
}

impl<'a> Pricing<'a> {
    pub async fn new(gateway: &'a Gateway, model: &'a Model, request: &'a Request) -> Self {
        let overview = request.audit.then(|| timeout(budget::TIMEOUT, gateway.client.overview()));
        let terms = OptionFuture::from(overview).await.and_then(Result::ok).map(|it| it.terms);
        Self { gateway, model, request, terms }
    }

    pub fn quote(&self, lengths: Lengths) -> Result<Quote, ApiError> {
        let Model { buyer, directory, .. } = self.model;
        let servers =
            directory.route(self.request.only.as_deref(), lengths)?.ranked(&self.request.ranking);
        let Ranking { ignored, max_price, .. } = &self.request.ranking;
        if (max_price.is_some() || !ignored.is_empty()) && servers.lowest_price().is_none() {
            return Err(NoRoute::AllExcluded.into());
        }
        let audit = self.terms.map(|it| tollgate_rules::audit_price(it, buyer.manifest(), lengths));
        let audit = audit.unwrap_or_default();
        let [least, most] = [servers.lowest_live_price(), servers.highest_price()]
            .map(|price| price.unwrap_or_default() + audit);
        Ok(Quote { servers, audit, least, most })
    }

    /// What a balance must cover. A default limit gives way to it, so the user need only afford one token.
    pub fn quote_shortest(&self, lengths: Lengths) -> Result<Quote, ApiError> {
        let output = if self.request.max_tokens.is_some() { lengths.output } else { 1 };
        let quote = self.quote(Lengths { output, ..lengths })?;
        // A user who can afford only a server that is away is not short of credits.
        Ok(Quote { least: quote.servers.lowest_price().unwrap_or_default() + quote.audit, ..quote })
    }

    /// What one purchase asks of its user's balance. A stated limit is held whole.
    pub fn need(&self, lengths: Lengths) -> Result<Need, ApiError> {
        let most_for = |tokens: u32| {
            let output = self.request.max_tokens.unwrap_or(tokens).min(lengths.output);
            self.quote(Lengths { output, ..lengths }).map(|quote| quote.most)
        };
        let first = most_for(ASSURED_TOKENS)?;
        Ok(Need {
            least: self.quote_shortest(lengths)?.least,
            first,
            headroom: most_for(HEADROOM_TOKENS)?.max(first) - first,
            most: self.model.directory.highest_price(lengths) + self.quote(lengths)?.audit,
        })
    }

    fn demands(&self, all: &[(Nonce, Lengths)]) -> Result<Vec<Demand>, ApiError> {
        let demand = |&(nonce, lengths): &_| {
            let Quote { least: enough, most, .. } = self.quote(lengths)?;
            Ok(Demand { nonce, least: self.quote_shortest(lengths)?.least, enough, most })
        };
        all.iter().map(demand).collect()
    }

    /// Sets aside these purchases' parts of the API key's limit. If prices rise while they wait, they give up
    /// their parts and ask anew. Several that each kept a part and asked for more could wait for each other.
    pub async fn set_aside(
        &self,
        payer: &Payer,
        all: &[(Nonce, Lengths)],
    ) -> Result<Vec<Reservation>, ApiError> {
        let mut demands = self.demands(all)?;
        loop {
            let parts = payer.set_aside(&self.gateway.purchase_log, &demands).await?;
            if parts.is_empty() || payer.entry.arrived.elapsed() > LONGEST_QUEUE_WAIT {
                return Ok(parts);
            }
            let asked = std::mem::replace(&mut demands, self.demands(all)?);
            if demands.iter().zip(asked).all(|(now, asked)| now.enough <= asked.enough) {
                return Ok(parts);
            }
        }
    }

    /// Sets credits of the payer's user aside, once its other requests leave enough. Each purchase also has a hold in the
    /// books, unless it is alone and the balance is vast.
    pub async fn hold(
        &self,
        payer: &Payer,
        purchases: Vec<Nonce>,
        need: Need,
    ) -> Result<(Arc<Hold>, Vec<PurchaseHold>), ApiError> {
        let Gateway { client, budgets, purchase_log, .. } = self.gateway;
        let user = payer.user().key();
        let budget = budgets.of(client, user);
        let wanted = need.first + need.headroom;
        let holding = async {
            if purchases.len() == 1
                && payer.may_skip_line
                && let Some(hold) = budget.hold_if_vast(&purchases, need)
            {
                return Ok((hold, Vec::new()));
            }
            let mut line = purchase_log
                .join_line(user, purchases.clone(), payer.choices.clone(), wanted)
                .await?;
            let mut has_waited = false;
            while let Some(ahead) = line.ahead()
                && !budget.covers(ahead + wanted).await
            {
                line.advance().await?;
                has_waited = true;
            }
            if has_waited {
                budget.read(need.least).await;
            }
            Ok((budget.hold(payer.tenant.key, purchases, need).await, line.own))
        };
        let message = "this user's other requests may use the rest of its balance; try again";
        timeout(payer.funding_patience(), holding)
            .await
            .map_err(|_| ApiError::rate_limited(message))?
    }

    /// A payer for each of these purchases, with its part of the API key's limit and of a short balance.
    async fn fund(&self, payer: &Payer, all: &[(Nonce, Lengths)]) -> Result<Vec<Payer>, ApiError> {
        if all.is_empty() {
            return Ok(Vec::new());
        }
        let reservations = self.set_aside(payer, all).await?;
        let demands = self.demands(all)?;
        let shortest = Vec::from_iter(demands.iter().map(|it| it.least));
        let least = Vec::from_iter(demands.iter().map(|it| it.enough));
        let most = demands.iter().map(|it| it.most).sum();
        let sum = |parts: &[Credits]| parts.iter().copied().sum();
        let mut payers = Vec::from_iter(all.iter().map(|_| payer.again()));
        let parts = |whole| divide(whole, if whole < sum(&least) { &shortest } else { &least });
        let is_short = reservations.iter().map(|it| it.credits).sum::<Credits>() < sum(&least);
        for (payer, reservation) in payers.iter_mut().zip(reservations) {
            payer.share = is_short.then_some(reservation.credits);
            payer.reservation = Some(reservation);
        }
        let need = Need { least: sum(&shortest), first: most, headroom: Credits::ZERO, most };
        let (hold, places) = self.hold(payer, all.iter().map(|it| it.0).collect(), need).await?;
        if let Some(balance) = hold.short_balance {
            if balance < need.least {
                return Err(payer.unfunded(need.least, balance));
            }
            payers.iter_mut().zip(parts(balance)).for_each(|(payer, part)| payer.limit_to(part));
        }
        let mut places = places.into_iter();
        let company = (all.len() > 1).then(Arc::default);
        for payer in &mut payers {
            payer.hold = Some(hold.clone());
            payer.place_in_line = places.next();
            payer.company.clone_from(&company);
        }
        Ok(payers)
    }
}

/// A payer for each of these `choices`, by its index and its purchase. Those that an earlier try has bought need no funds.
pub async fn fund_choices(
    gateway: &Gateway,
    payer: &Payer,
    prepared: &Prepared,
    choices: &[(usize, &Ticket)],
) -> Result<Vec<Payer>, ApiError> {
    let model = gateway.models.named(&prepared.request().model)?;
    let pricing = Pricing::new(gateway, model, prepared.request()).await;
    let tickets = Vec::from_iter(choices.iter().map(|it| it.1));
    let all =
        Vec::from_iter(choices.iter().map(|(index, it)| (it.nonce, prepared.lengths(*index))));
    let refusal = match pricing.fund(payer, &all).await {
        Ok(payers) => return Ok(payers),
        Err(refusal) => refusal,
    };
    if !tickets.iter().any(|it| it.is_retry) {
        return Err(refusal);
    }
    let is_bought = async |ticket: &&Ticket| {
        ticket.is_retry && gateway.buyer.is_spent(payer.user().key(), ticket.nonce).await
    };
    let are_bought = join_all(tickets.iter().map(is_bought));
    let are_bought = gateway.client.patiently(JUDGE_PATIENCE, are_bought).await;
    let are_bought =
        are_bought.ok_or_else(|| ApiError::unavailable("unserved", Failure::JudgeAway))?;
    let rest = Vec::from_iter(all.iter().zip(&are_bought).filter(|it| !it.1).map(|it| *it.0));
    let mut funded =
        pricing.fund(payer, &rest).await.map_err(ApiError::of_retried_choices)?.into_iter();
    let payer_of = |(is_bought, ticket): (bool, &&Ticket)| {
        if !is_bought {
            return funded.next();
        }
        // It orders nothing, so it need not wait for the credits that the others hold.
        let mut payer = payer.again();
        if ticket.has_key() && !prepared.request().audit {
            payer.limit_to(Credits::ZERO);
        }
        Some(payer)
    };
    Ok(are_bought.into_iter().zip(&tickets).filter_map(payer_of).collect())
}
