//! Giving a retry the prompt that an earlier try has ordered on another day.

use std::collections::BTreeSet;
use std::sync::Arc;

use jiff::tz::TimeZone;
use jiff::{Timestamp, ToSpan};

use super::completion::answer_id;
use super::error::ApiError;
use super::idempotency::Ticket;
use super::input::Input;
use super::payer::Payer;
use super::request::Request;
use super::{Gateway, other_prompts};

/// The input that an earlier try has ordered on another day, or else `todays`. Either order could be claimed,
/// so they must be for one answer.
pub async fn first_input(
    gateway: &Arc<Gateway>,
    payer: &Payer,
    ticket: &Ticket,
    request: &Request,
    todays: Input,
) -> Result<Input, ApiError> {
    if !ticket.is_retry || request.undated_chat.is_none() {
        return Ok(todays);
    }
    let model = gateway.models.named(&request.model)?;
    let user = payer.user().key();
    let id_of = |input: &Input| answer_id(model, request, input.clone(), ticket, payer);
    let ordered = gateway.purchase_log.ordered(user, id_of(&todays)).await?;
    let (ids, times): (Vec<_>, Vec<_>) = ordered.into_iter().unzip();
    if ids.is_empty() || ids.contains(&id_of(&todays)) {
        return Ok(todays);
    }
    let times = times.into_iter().filter_map(|it| Timestamp::from_second(it).ok());
    let days = times.map(|time| TimeZone::UTC.to_datetime(time).date());
    // A chat gets its date before its template runs, and its record afterwards.
    for day in BTreeSet::from_iter(days.flat_map(|day| [day, day.saturating_sub(1.day())])) {
        let prompt =
            other_prompts::on_day(gateway, &model.tokenizer, request, &payer.key, day).await?;
        let input = prompt.and_then(|it| todays.with_prompt(it, request, model.manifest().context));
        if let Some(input) = input.filter(|input| ids.contains(&id_of(input))) {
            return Ok(input);
        }
    }
    Ok(todays)
}
