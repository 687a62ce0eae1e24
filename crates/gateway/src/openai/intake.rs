//! From a body to a request that has been checked.

use std::sync::Arc;

use axum::body::Bytes;
use axum::http::StatusCode;
use tollgate_constraints::Grammar;

use super::Gateway;
use super::error::ApiError;
use super::idempotency::{Call, Ticket};
use super::input::Prepared;
use super::records::RecordsOf;
use super::request::{Endpoint, Request};
use crate::buyer::Failure;

/// Also gives the purchase that an `Idempotency-Key` names for the first choice.
/// The retry of an earlier release's purchase is read by that release's grammar, where this one's will not do.
pub async fn prepare(
    gateway: &Arc<Gateway>,
    endpoint: Endpoint,
    call: &Call,
    body: &Bytes,
) -> Result<(Prepared, Option<Ticket>), ApiError> {
    let user = &call.api_key.user;
    let read = |grammar| {
        let body = body.clone();
        gateway.read(&call.api_key, move |gateway| {
            let mut request = Request::parse(endpoint, &body)?;
            request.preferences.grammar = grammar;
            let is_constrained = request.needs_automaton();
            let model = gateway.models.named(&request.model)?;
            let manifest = model.manifest();
            let prepared = Prepared::new(
                request,
                &model.tokenizer,
                &gateway.steering,
                manifest.context,
                manifest.vocabulary,
                model.revision,
            );
            match prepared {
                Err(error) if !is_constrained || error.status != StatusCode::BAD_REQUEST => {
                    Err(error)
                }
                prepared => Ok(prepared),
            }
        })
    };
    let prepared = read(Grammar::Current).await?;
    let keyed = call.keyed_ticket(gateway, 0).await?;
    let inherited = keyed.as_ref().filter(|it| it.is_inherited).map(|it| it.nonce);
    let refusal = match (&prepared, inherited) {
        (Err(refusal), Some(_)) => Some(refusal.clone()),
        // Any other request may have more to order.
        (Ok(it), Some(nonce))
            if it.request().is_constrained && it.choices() == 1 && !it.request().audit =>
        {
            let by = RecordsOf(gateway, user.key()).unsalted_answer(user, nonce).await?;
            by.map(|by| ApiError::of_purchase(by, &Failure::Spent { by }))
        }
        _ => None,
    };
    let prepared = match refusal {
        Some(refusal) => read(Grammar::Earlier).await??.refusing(refusal),
        None => prepared?,
    };
    Ok((prepared, keyed))
}
