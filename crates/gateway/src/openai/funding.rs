//! What a purchase can cost, and how the choices of one request divide what their user can spend.
//!
//! A response has all its choices or none. If each choice looked at the whole balance, the first few would
//! be bought for a request that could never succeed. So they are funded together, before any is ordered.

use futures::future::{OptionFuture, join_all};
use tokio::time::timeout;
use tollgate_protocol::{Credits, Economics, Lengths, PartyKey};

use super::error::ApiError;
use super::idempotency::Ticket;
use super::input::Prepared;
use super::models::Model;
use super::payer::Payer;
use super::request::Request;
use super::{Gateway, budget};
use crate::buyer::{Failure, JUDGE_PATIENCE};
use crate::directory::Lottery;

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
        let servers = directory.route(self.request.only.as_deref(), lengths)?;
        let audit = self.terms.map(|it| tollgate_rules::audit_price(it, buyer.manifest(), lengths));
        let audit = audit.unwrap_or_default();
        let [least, most] = [servers.lowest_price(), servers.highest_price()]
            .map(|price| price.unwrap_or_default() + audit);
        Ok(Quote { servers, audit, least, most })
    }

    /// What a balance must cover. A default limit gives way to it, so the user need only afford one token.
    pub fn quote_shortest(&self, lengths: Lengths) -> Result<Quote, ApiError> {
        let output = if self.request.max_tokens.is_some() { lengths.output } else { 1 };
        self.quote(Lengths { output, ..lengths })
    }

    /// The balance of `user`, if it is under the `most` that a request can cost. The request needs `least`.
    pub async fn short_balance(
        &self,
        user: PartyKey,
        least: Credits,
        most: Credits,
    ) -> Option<Credits> {
        let Gateway { client, budgets, .. } = self.gateway;
        let balance =
            async { client.account(user).await.map_or(Credits::ZERO, |it| it.funds.balance) };
        budgets.limit(user, least, most, balance).await
    }

    /// A payer for each purchase of these lengths, with its part of the API key's limit and of a short balance.
    async fn fund(&self, payer: &Payer, all: &[Lengths]) -> Result<Vec<Payer>, ApiError> {
        let (mut least, mut most, mut shortest) = (vec![], Credits::ZERO, vec![]);
        for &lengths in all {
            let quote = self.quote(lengths)?;
            least.push(quote.least);
            most += quote.most;
            shortest.push(self.quote_shortest(lengths)?.least);
        }
        let sum = |parts: &[Credits]| parts.iter().copied().sum();
        let mut payers = Vec::from_iter(all.iter().map(|_| payer.again()));
        if let Some(mut whole) =
            payer.set_aside(&self.gateway.purchase_log, sum(&least), most).await?
        {
            for (payer, part) in payers.iter_mut().zip(divide(whole.credits, &least)) {
                payer.reservation = Some(whole.split_off(part));
            }
        }
        if let Some(balance) = self.short_balance(payer.user().key(), sum(&least), most).await {
            if balance < sum(&shortest) {
                return Err(ApiError::unfunded(sum(&shortest), balance));
            }
            let needs = if balance < sum(&least) { &shortest } else { &least };
            for (payer, part) in payers.iter_mut().zip(divide(balance, needs)) {
                payer.share = Some(part);
            }
        }
        Ok(payers)
    }
}

/// Gives each its need, and an equal part of the rest.
fn divide(whole: Credits, needs: &[Credits]) -> impl Iterator<Item = Credits> {
    let rest = whole - needs.iter().copied().sum();
    needs.iter().map(move |&need| need + Credits(rest.0 / needs.len() as u64))
}

/// A payer for each choice, whose purchases these `tickets` name. Those that an earlier try has bought need no funds.
pub async fn fund_choices(
    gateway: &Gateway,
    payer: &Payer,
    prepared: &Prepared,
    tickets: &[&Ticket],
) -> Result<Vec<Payer>, ApiError> {
    let model = gateway.models.named(&prepared.request().model)?;
    let pricing = Pricing::new(gateway, model, prepared.request()).await;
    let all = Vec::from_iter((0..tickets.len()).map(|choice| prepared.lengths(choice)));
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
    let payer_of = |is_bought: bool| if is_bought { Some(payer.again()) } else { funded.next() };
    Ok(are_bought.into_iter().filter_map(payer_of).collect())
}
