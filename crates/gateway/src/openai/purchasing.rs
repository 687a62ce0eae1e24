//! From a request that has been read to its purchases, one for each choice.

use std::sync::Arc;
use std::time::Duration;

use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};
use tollgate_listener::Usage;
use tollgate_protocol::{Credits, Status};

use super::choices::{self, Responses};
use super::completion::{self, Completion};
use super::concurrency_limit::Place;
use super::dispatch::Dispatch;
use super::error::{ApiError, KEY_REUSED, REJECTED};
use super::idempotency::{Arrival, Records};
use super::input::{Input, Prepared};
use super::payer::Payer;
use super::records::RecordsOf;
use super::request::Request;
use super::retry_table::Nonce;
use super::{Gateway, funding, other_prompts, resuming};
use crate::books::Hold;
use crate::buyer::Unrecorded;

/// How long a request waits for another with its `Idempotency-Key` to be claimed, or to give up.
const RIVAL_PATIENCE: Duration = Duration::from_secs(5);
/// Nothing wakes it then.
const RIVAL_POLL: Duration = Duration::from_millis(500);

/// The most answers that one keyed choice buys in search of one that stands.
const MOST_REPLACED: usize = 16;

/// A choice whose purchase has been found.
struct Choice<'a> {
    index: usize,
    arrival: Arrival<'a>,
    dispatch: Arc<Dispatch>,
    place: Place,
    /// Whether its `Idempotency-Key` is known to have bought something.
    is_claimed: bool,
}

/// Makes a purchase for each choice. The `first` has the request's own arrival and place.
pub async fn purchase_each(
    gateway: &Arc<Gateway>,
    payer: &Payer,
    first: (Arrival<'_>, Place),
    (headers, body): (&HeaderMap, &[u8]),
    connection: Option<Usage>,
    prepared: Prepared,
) -> Result<Response, ApiError> {
    let user = payer.user();
    let records = RecordsOf(gateway, user.key());
    let body = blake3::hash(body);
    let later = 1..prepared.choices();
    let identities = Vec::from_iter(later.map(|index| choices::identity(headers, &body, index)));
    let mut arrivals = vec![first.0];
    for (headers, body) in &identities {
        let mut arrival = gateway.idempotency.arrive(user, payer.key_name(), headers);
        if arrivals[0].has_inherited {
            arrival.inherit_keyless(body, &records).await?;
        }
        arrival.note_choice(&arrivals[0], body);
        arrivals.push(arrival);
    }
    try_join_all(arrivals[1..].iter_mut().map(|it| it.inherit_keyed(&records))).await?;
    // An audited choice that falls is bought again by its own purchase.
    if arrivals[0].has_key() && !prepared.request().audit {
        replace_fallen(&records, &mut arrivals).await?;
    }
    let places = identities.iter().map(|_| gateway.admit(user.key()));
    let places = [Ok(first.1)].into_iter().chain(places).collect::<Result<Vec<_>, _>>()?;
    let finding = arrivals
        .iter_mut()
        .zip(0..)
        .map(|(it, index)| find(gateway, payer, it, connection.clone(), (&prepared, index)));
    let dispatches = try_join_all(finding).await?;
    let parts = arrivals.into_iter().zip(dispatches).zip(places).enumerate();
    let mut all = Vec::from_iter(parts.map(|(index, ((arrival, dispatch), place))| Choice {
        index,
        arrival,
        dispatch,
        place,
        is_claimed: false,
    }));
    let _nonces = keep_nonces(gateway, payer, &prepared, &mut all).await?;
    Ok(buy_all(gateway, payer, &prepared, all).await?.merge(prepared.is_stream()).await)
}

/// Has each keyed choice that was overturned and refunded bought anew, or the others could never be delivered.
/// If none stands or is on order, nothing is paid for, and the request ends as one with a single choice does.
async fn replace_fallen(
    records: &RecordsOf<'_>,
    arrivals: &mut [Arrival<'_>],
) -> Result<(), ApiError> {
    let chains = arrivals.iter().map(|it| Vec::from_iter(it.keyed_nonces().take(MOST_REPLACED)));
    let latest = Vec::from_iter(chains.map(|chain| first_not_fallen(records, chain)));
    let latest = try_join_all(latest).await?;
    let mut may_be_paid = latest.iter().flatten().any(|&(_, stands)| stands);
    let has_fallen = arrivals
        .iter()
        .zip(&latest)
        .any(|(arrival, latest)| arrival.keyed_nonces().next() != latest.map(|it| it.0));
    // An order stands though its request has failed.
    for &(nonce, _) in latest.iter().flatten().filter(|_| has_fallen) {
        may_be_paid = may_be_paid || records.owner(nonce).await?.is_some();
    }
    if may_be_paid {
        for (arrival, latest) in arrivals.iter_mut().zip(latest) {
            latest.into_iter().for_each(|(nonce, _)| arrival.replace_keyed_nonce(nonce));
        }
    }
    Ok(())
}

/// Also says whether that one has been claimed.
async fn first_not_fallen(
    records: &RecordsOf<'_>,
    nonces: Vec<Nonce>,
) -> Result<Option<(Nonce, bool)>, ApiError> {
    for nonce in nonces {
        match records.status(nonce).await? {
            Some(Status::Overturned(_)) => {}
            status => return Ok(Some((nonce, status.is_some()))),
        }
    }
    Ok(None)
}

/// Finds which choices an `Idempotency-Key` has bought, and keeps the others' nonces for this request.
/// Two requests that raced under one key would each win some choices, and both fail.
async fn keep_nonces(
    gateway: &Arc<Gateway>,
    payer: &Payer,
    prepared: &Prepared,
    all: &mut [Choice<'_>],
) -> Result<Vec<Hold>, ApiError> {
    if !all[0].arrival.has_key() {
        return Ok(Vec::new());
    }
    let model = gateway.models.named(&prepared.request().model)?;
    let mut answers = Vec::new();
    for Choice { index, dispatch, .. } in &*all {
        let ticket = &dispatch.ticket;
        let (request, input) = prepared.choice(*index);
        let input = resuming::first_input(gateway, payer, ticket, &request, input).await?;
        answers.push((ticket.nonce, completion::answer_id(model, &request, input, ticket, payer)));
    }
    let records = RecordsOf(gateway, payer.user().key());
    let since_s = other_prompts::unchanged_since_s(prepared.request());
    let deadline = Instant::now() + RIVAL_PATIENCE;
    loop {
        let is_last_look = Instant::now() >= deadline;
        let are_claimed = try_join_all(answers.iter().map(|it| records.is_claimed(it.0))).await?;
        all.iter_mut()
            .zip(are_claimed)
            .for_each(|(choice, is_claimed)| choice.is_claimed = is_claimed);
        let open = all.iter().filter(|it| !it.is_claimed).map(|it| answers[it.index]).collect();
        match gateway.purchase_log.keep_nonces(payer.spender().clone(), open, since_s).await? {
            Some(holds) => return Ok(holds),
            None if is_last_look => return Err(Unrecorded::Contested.into()),
            None => sleep(RIVAL_POLL).await,
        }
    }
}

/// Those that are claimed go first. If the key has bought something else, the rest are then never ordered.
async fn buy_all(
    gateway: &Arc<Gateway>,
    payer: &Payer,
    prepared: &Prepared,
    all: Vec<Choice<'_>>,
) -> Result<Responses, ApiError> {
    let (claimed, rest): (Vec<_>, Vec<_>) = all.into_iter().partition(|it| it.is_claimed);
    let buy = |choice, payer| {
        let Choice { index, arrival, dispatch, place, .. } = choice;
        let (request, input) = prepared.choice(index);
        (index, purchase(gateway, payer, arrival, dispatch, place, (request, input), true))
    };
    let unbought = Vec::from_iter(rest.iter().map(|it| (it.index, &it.dispatch.ticket)));
    let mut of_claimed = payer.again();
    if !prepared.request().audit {
        of_claimed.limit_to(Credits::ZERO);
    } else if !claimed.is_empty() {
        // One that fails its audit is bought again, and must not wait for credits that the rest hold.
        drop(funding::fund_choices(gateway, payer, prepared, &unbought).await?);
    }
    let mut responses = Responses::default();
    for group in in_turn(gateway, payer, prepared, claimed).await? {
        if !responses.has_failed() {
            responses
                .add(Vec::from_iter(group.into_iter().map(|it| buy(it, of_claimed.again()))))
                .await;
        }
    }
    if !responses.has_failed() {
        let payers = funding::fund_choices(gateway, payer, prepared, &unbought).await?;
        let purchases = rest.into_iter().zip(payers).map(|(choice, payer)| buy(choice, payer));
        let purchases = Vec::from_iter(purchases);
        responses.add(purchases).await;
    }
    Ok(responses)
}

/// Puts first the `claimed` choices that lack the audit which their request wants. They will most likely fail it, and
/// the others must not have been bought again by then.
async fn in_turn<'a>(
    gateway: &Gateway,
    payer: &Payer,
    prepared: &Prepared,
    claimed: Vec<Choice<'a>>,
) -> Result<[Vec<Choice<'a>>; 2], ApiError> {
    let mut groups = [Vec::new(), Vec::new()];
    if !prepared.request().audit {
        return Ok([claimed, Vec::new()]);
    }
    let records = RecordsOf(gateway, payer.user().key());
    let nonces = Vec::from_iter(claimed.iter().map(|it| it.dispatch.ticket.nonce));
    let lack_audits = try_join_all(nonces.into_iter().map(|it| records.lacks_audit(it))).await?;
    for (choice, lacks_audit) in claimed.into_iter().zip(lack_audits) {
        groups[usize::from(!lacks_audit)].push(choice);
    }
    Ok(groups)
}

/// Finds the purchase that a request belongs to, which may be a new one.
pub async fn find(
    gateway: &Arc<Gateway>,
    payer: &Payer,
    arrival: &mut Arrival<'_>,
    connection: Option<Usage>,
    (prepared, choice): (&Prepared, usize),
) -> Result<Arc<Dispatch>, ApiError> {
    let user = payer.user();
    let turn = arrival.wait_turn(connection.as_ref()).await?;
    arrival.survey(|nonce| gateway.buyer.is_spent(user.key(), nonce)).await?;
    let ticket = arrival.take().await?;
    if ticket.has_key {
        payer.check_reuse(gateway, ticket.nonce).await?;
    }
    // Only the request's future and its response hold the ticket, so it is free for a retry once the connection is dropped.
    let mut dispatch = Dispatch::new(gateway.clone(), ticket, turn, connection);
    // These are passed over before any choice is funded, so that the new purchases are funded together.
    while prepared.is_stream() && dispatch.ticket.is_retry && !dispatch.ticket.has_key {
        let (request, input) = prepared.choice(choice);
        if !resuming::was_cut_short(gateway, payer, &dispatch.ticket, &request, input).await? {
            break;
        }
        dispatch.ticket.void();
        let next = arrival.take().await?;
        Arc::get_mut(&mut dispatch).expect("nothing else has it yet").pass_on_to(next);
    }
    Ok(dispatch)
}

/// Makes or resumes the purchase.
pub async fn purchase(
    gateway: &Arc<Gateway>,
    mut payer: Payer,
    mut arrival: Arrival<'_>,
    mut dispatch: Arc<Dispatch>,
    mut permit: Place,
    (request, input): (Request, Input),
    is_one_of_several: bool,
) -> Result<Response, ApiError> {
    // An SDK does not retry a 410, so the other choices would be paid for in vain.
    let replaces_fallen = is_one_of_several && !request.audit;
    let user = payer.user().key();
    let start = |request, input, payer: &mut Payer, dispatch: Arc<Dispatch>, permit| {
        let payer = std::mem::replace(payer, payer.again());
        Completion::start(gateway.clone(), request, input, payer, dispatch, permit)
    };
    // A purchase that was left long ago, or cut short, has no whole answer to give. Such a one is passed over.
    while !arrival.has_key() && dispatch.ticket.is_retry {
        let ticket = &dispatch.ticket;
        let mut request = request.clone();
        let input = resuming::first_input(gateway, &payer, ticket, &request, input.clone()).await?;
        // Each new order would meet the same fault, and keep the purchase open. So its orders are left to expire.
        let is_stuck = ticket.is_stuck();
        if is_stuck && RecordsOf(gateway, user).owner(ticket.nonce).await?.is_none() {
            ticket.void();
            // It is for this nonce, and would count against the next.
            payer.reservation = None;
            drop(permit);
        } else {
            let message =
                "the server's claim is unsound; a retry buys anew once its order has expired";
            request.refusal =
                request.refusal.or(is_stuck.then(|| ApiError::unavailable(REJECTED, message)));
            match start(request, input, &mut payer, dispatch.clone(), permit).await?.respond().await
            {
                Err(error) if error.code == KEY_REUSED => {}
                Err(error) if replaces_fallen && error.status == StatusCode::GONE => {}
                response => return Ok(dispatch.send(response.into_response())),
            }
        }
        permit = gateway.admit(user)?;
        let next = arrival.take().await?;
        Arc::get_mut(&mut dispatch).expect("its completion has ended").pass_on_to(next);
    }
    let input = resuming::first_input(gateway, &payer, &dispatch.ticket, &request, input).await?;
    let completion = start(request, input, &mut payer, dispatch.clone(), permit).await?;
    Ok(dispatch.send(completion.respond().await.into_response()))
}
