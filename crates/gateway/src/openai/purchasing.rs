//! From a request that has been read to its response. Each choice is a purchase of its own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::response::Response;
use futures::future::{join_all, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use tollgate_listener::Usage;
use tollgate_protocol::{Credits, Status};

use super::completion::{self, Completion};
use super::concurrency_limit::Place;
use super::dispatch::Dispatch;
use super::error::{ApiError, KEY_REUSED, LAPSED, REJECTED};
use super::idempotency::{Call, Ticket, replacement_nonce};
use super::input::Prepared;
use super::payer::Payer;
use super::records::RecordsOf;
use super::{Gateway, choices, funding, resuming};
use crate::books::PurchaseHold;
use crate::buyer::{Unrecorded, costs_nothing, next_audited_nonce};

/// How long a request waits for another with its `Idempotency-Key` to be claimed, or to give up.
const RIVAL_PATIENCE: Duration = Duration::from_secs(5);
/// Nothing wakes it then.
const RIVAL_POLL: Duration = Duration::from_millis(500);

/// How often one choice may begin again, in search of an answer that is funded, stands, and is its own to send.
const MOST_REPLACED: usize = 16;

/// A request that is about to buy.
pub struct Purchasing {
    pub gateway: Arc<Gateway>,
    pub call: Call,
    pub payer: Payer,
    pub prepared: Prepared,
}

/// A choice that has no response yet.
struct Choice {
    index: usize,
    ticket: Arc<Ticket>,
    place: Place,
}

/// The index of a choice, and how its purchase went. A stream's response has its first event.
type Outcome = (usize, Result<Response, ApiError>);

impl Purchasing {
    /// The `place` and any `keyed` ticket are the first choice's.
    pub async fn respond(
        mut self,
        place: Place,
        keyed: Option<Ticket>,
        connection: Option<Usage>,
    ) -> Result<Response, ApiError> {
        let count = self.prepared.choices();
        let mut places = vec![place];
        for _ in 1..count {
            places.push(self.admit()?);
        }
        let turn = self.call.wait_turn(&self.gateway, connection.as_ref()).await?;
        let dispatch = Dispatch::new(&self.gateway, turn, connection);
        let mut keyed = keyed.into_iter();
        let tickets =
            Vec::from_iter((0..count).map(|index| self.first_ticket(index, keyed.next())));
        // A marked retry can wait for a like request's choice. Two that each held some would wait for each other.
        let at_once = if self.call.is_marked_keyless_retry() { 1 } else { count };
        let mut tickets: Vec<_> = stream::iter(tickets).buffered(at_once).try_collect().await?;
        let mut parts = BTreeMap::new();
        let mut replaced = vec![0; count];
        loop {
            if replaced.iter().any(|&it| it >= MOST_REPLACED) {
                let message =
                    "this request has lost its answer or its funds to others too often; try again";
                let error = ApiError::unavailable("unserved", message);
                return Err(choices::with_others_noted(error, parts.len()));
            }
            self.payer.choices = tickets.iter().map(|ticket| ticket.nonce).collect();
            let mut open = Vec::new();
            for index in (0..count).filter(|index| !parts.contains_key(index)) {
                let place = places.pop().map_or_else(|| self.admit(), Ok)?;
                open.push(Choice { index, ticket: tickets[index].clone(), place });
            }
            let mut failure = None;
            for (index, result) in self.buy_round(open, &dispatch).await? {
                match result {
                    Ok(response) => drop(parts.insert(index, response)),
                    Err(error) if error.code == LAPSED => {
                        self.payer.may_skip_line = false;
                        replaced[index] += 1;
                    }
                    Err(error) => match self.pass_over(index, &tickets[index], &error).await? {
                        Some(next) => {
                            tickets[index] = next;
                            replaced[index] += 1;
                        }
                        None => failure = failure.or(Some(error)),
                    },
                }
            }
            if let Some(error) = failure {
                return Err(choices::with_others_noted(error, parts.len()));
            }
            if parts.len() < count {
                continue;
            }
            let lost = dispatch.mark_sent(&tickets).await?;
            if lost.is_empty() {
                let parts = parts.into_values().collect();
                return Ok(dispatch.send(choices::merge(parts, self.prepared.is_stream()).await));
            }
            if tickets[0].tenure().is_some_and(|it| !it.request.may_buy_after_lost_race()) {
                let message = "this request's answer has gone to a like request, or been fetched by its id; try again";
                return Err(ApiError::unavailable("unserved", message));
            }
            for index in lost {
                parts.remove(&index);
                replaced[index] += 1;
                tickets[index] = self.keyless_ticket(index).await?;
            }
        }
    }

    async fn first_ticket(
        &self,
        index: usize,
        keyed: Option<Ticket>,
    ) -> Result<Arc<Ticket>, ApiError> {
        let keyed = match keyed {
            Some(ticket) => Some(ticket),
            None => self.call.keyed_ticket(&self.gateway, index).await?,
        };
        let Some(ticket) = keyed else { return self.keyless_ticket(index).await };
        let ticket = self.replacement(&ticket).await?.unwrap_or(ticket);
        self.payer.check_reuse(&self.gateway, ticket.nonce).await?;
        Ok(ticket.into())
    }

    async fn keyless_ticket(&self, index: usize) -> Result<Arc<Ticket>, ApiError> {
        loop {
            let request = self.prepared.request();
            let ticket = self.call.keyless_ticket(&self.gateway, request, index).await?;
            let is_stuck = ticket.tenure().is_some_and(|it| it.is_stuck);
            if !is_stuck || self.records().owner(ticket.nonce).await?.is_some() {
                return Ok(ticket.into());
            }
            // Its orders have all expired.
            ticket.void();
        }
    }

    /// The purchase to try next, if `error` shows that an earlier try has left this choice no answer to give.
    async fn pass_over(
        &self,
        index: usize,
        ticket: &Ticket,
        error: &ApiError,
    ) -> Result<Option<Arc<Ticket>>, ApiError> {
        if ticket.has_key() && error.is_fallen() {
            return Ok(self.replacement(ticket).await?.map(Arc::new));
        }
        if ticket.has_key() || !ticket.is_retry || !(error.is_fallen() || error.code == KEY_REUSED)
        {
            return Ok(None);
        }
        self.keyless_ticket(index).await.map(Some)
    }

    /// The purchase that replaces a keyed choice whose answer has fallen, or the other choices could never be delivered.
    /// Every gateway works out the same one. A lone choice is not replaced, since nothing is then paid for.
    async fn replacement(&self, ticket: &Ticket) -> Result<Option<Ticket>, ApiError> {
        let request = self.prepared.request();
        // An audited purchase goes along a chain of its own, unless it is streamed.
        if self.prepared.choices() == 1 || request.audit && !request.stream {
            return Ok(None);
        }
        let user = self.payer.user();
        let mut nonce = ticket.nonce;
        for _ in 0..MOST_REPLACED {
            let answer = self.records().answer(nonce).await?;
            let has_fallen = answer.is_some_and(|it| {
                let is_overturned = matches!(it.status, Status::Overturned(_));
                match request.audit {
                    true => {
                        it.audit.is_some_and(|it| it.is_ordered)
                            && (is_overturned || costs_nothing(&it))
                    }
                    false => is_overturned,
                }
            });
            if !has_fallen {
                return Ok((nonce != ticket.nonce).then(|| Ticket::keyed(nonce, false)));
            }
            let next = if request.audit { next_audited_nonce } else { replacement_nonce };
            nonce = next(user, nonce);
        }
        Ok(None)
    }

    /// Buys the `open` choices, or as many as it can before one fails.
    async fn buy_round(
        &self,
        open: Vec<Choice>,
        dispatch: &Arc<Dispatch>,
    ) -> Result<Vec<Outcome>, ApiError> {
        let Self { gateway, payer, prepared, .. } = self;
        let buy = |choice: Choice, payer| {
            let index = choice.index;
            self.buy(choice, payer, dispatch).map(move |result| (index, result))
        };
        if prepared.choices() == 1 {
            return Ok(
                join_all(Vec::from_iter(open.into_iter().map(|it| buy(it, payer.again())))).await
            );
        }
        // The claimed go first. If the key has bought something else, the rest are then never ordered.
        let (are_claimed, _nonces) = self.keep_nonces(&open).await?;
        let (mut claimed, mut rest) = (Vec::new(), Vec::new());
        for (choice, is_claimed) in open.into_iter().zip(are_claimed) {
            if is_claimed { claimed.push(choice) } else { rest.push(choice) }
        }
        let unbought = Vec::from_iter(rest.iter().map(|it| (it.index, &*it.ticket)));
        let mut of_claimed = payer.again();
        if !prepared.request().audit {
            of_claimed.limit_to(Credits::ZERO);
        } else if !claimed.is_empty() {
            // One that fails its audit is bought again, and must not wait for credits that the rest hold.
            drop(funding::fund_choices(gateway, payer, prepared, &unbought).await?);
        }
        let mut outcomes = Vec::new();
        for group in self.unaudited_first(claimed).await? {
            let purchases = Vec::from_iter(group.into_iter().map(|it| buy(it, of_claimed.again())));
            outcomes.extend(join_all(purchases).await);
            if outcomes.iter().any(|(_, result)| result.is_err()) {
                return Ok(outcomes);
            }
        }
        // The wait for funds can be long, and another try with the same key may buy a choice meanwhile.
        let keyed =
            Vec::from_iter(rest.iter().filter(|it| it.ticket.has_key()).map(|it| it.ticket.nonce));
        let records = self.records();
        let payers = tokio::select! {
            biased;
            payers = funding::fund_choices(gateway, payer, prepared, &unbought) => payers?,
            () = records.until_any_is_claimed(&keyed) => return Ok(outcomes),
        };
        let purchases =
            Vec::from_iter(rest.into_iter().zip(payers).map(|(it, payer)| buy(it, payer)));
        outcomes.extend(join_all(purchases).await);
        Ok(outcomes)
    }

    /// Finds which choices an `Idempotency-Key` has bought, and keeps the others' nonces for this request.
    /// Two requests that raced under one key would each win some choices, and both fail.
    async fn keep_nonces(
        &self,
        open: &[Choice],
    ) -> Result<(Vec<bool>, Vec<PurchaseHold>), ApiError> {
        let Self { gateway, payer, prepared, .. } = self;
        if !open[0].ticket.has_key() {
            return Ok((vec![false; open.len()], Vec::new()));
        }
        let model = gateway.models.named(&prepared.request().model)?;
        let mut answers = Vec::new();
        for Choice { index, ticket, .. } in open {
            let (request, input) = prepared.choice(*index);
            let input = resuming::first_input(gateway, payer, ticket, &request, input).await?;
            answers
                .push((ticket.nonce, completion::answer_id(model, &request, input, ticket, payer)));
        }
        let records = self.records();
        let deadline = Instant::now() + RIVAL_PATIENCE;
        loop {
            let is_last_look = Instant::now() >= deadline;
            let are_claimed =
                try_join_all(answers.iter().map(|it| records.is_claimed(it.0))).await?;
            let unclaimed = answers.iter().zip(&are_claimed).filter(|it| !it.1).map(|it| *it.0);
            let spender = payer.spender().clone();
            match gateway
                .purchase_log
                .keep_nonces(spender, unclaimed.collect(), self.call.hash())
                .await?
            {
                Some(holds) => return Ok((are_claimed, holds)),
                None if is_last_look => return Err(Unrecorded::Contested.into()),
                None => sleep(RIVAL_POLL).await,
            }
        }
    }

    /// Puts first the `claimed` choices that lack the audit which their request wants. They will most likely fail it, and
    /// the others must not have been bought again by then.
    async fn unaudited_first(&self, claimed: Vec<Choice>) -> Result<[Vec<Choice>; 2], ApiError> {
        if !self.prepared.request().audit {
            return Ok([claimed, Vec::new()]);
        }
        let records = self.records();
        let asking = Vec::from_iter(claimed.iter().map(|it| records.lacks_audit(it.ticket.nonce)));
        let lack_audits = try_join_all(asking).await?;
        let mut groups = [Vec::new(), Vec::new()];
        for (choice, lacks_audit) in claimed.into_iter().zip(lack_audits) {
            groups[usize::from(!lacks_audit)].push(choice);
        }
        Ok(groups)
    }

    async fn buy(
        &self,
        choice: Choice,
        payer: Payer,
        dispatch: &Arc<Dispatch>,
    ) -> Result<Response, ApiError> {
        let Choice { index, ticket, place } = choice;
        let (mut request, input) = self.prepared.choice(index);
        let input = resuming::first_input(&self.gateway, &payer, &ticket, &request, input).await?;
        // Each new order would meet the same fault, and keep the purchase open. So its orders are left to expire.
        if ticket.tenure().is_some_and(|it| it.is_stuck) {
            let message =
                "the server's claim is unsound; a retry buys anew once its order has expired";
            request.refusal.get_or_insert(ApiError::unavailable(REJECTED, message));
        }
        let gateway = self.gateway.clone();
        let completion =
            Completion::start(gateway, request, input, payer, ticket, dispatch.clone(), place);
        completion.await?.respond().await
    }

    fn admit(&self) -> Result<Place, ApiError> {
        self.gateway.admit(&self.payer.key)
    }

    fn records(&self) -> RecordsOf<'_> {
        RecordsOf(&self.gateway, self.payer.user().key())
    }
}
