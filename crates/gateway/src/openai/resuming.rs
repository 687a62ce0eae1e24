//! What a retry makes of the orders that earlier tries have left open.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use jiff::tz::TimeZone;
use jiff::{Timestamp, ToSpan};
use tokio::time::sleep;

use super::completion::{answer_id, close, is_used_up};
use super::error::ApiError;
use super::idempotency::{Records, Ticket};
use super::input::Input;
use super::payer::Payer;
use super::records::RecordsOf;
use super::request::Request;
use super::{Gateway, other_prompts};

/// How often, and at what interval, a request looks for the end of a closed stream. That may be under way at a peer.
const LOOKS: u32 = 10;
const BETWEEN_LOOKS: Duration = Duration::from_millis(200);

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
        let prompt = other_prompts::on_day(gateway, &model.tokenizer, request, user, day).await?;
        let input = prompt.and_then(|it| todays.with_prompt(it, request, model.manifest().context));
        if let Some(input) = input.filter(|input| ids.contains(&id_of(input))) {
            return Ok(input);
        }
    }
    Ok(todays)
}

/// Whether the purchase is that of a stream which was closed in mid-answer. If it has no claim yet, its server may
/// claim it short at any time, so none of it can be streamed again. A server that has missed the permit may also
/// claim it whole, so it is not passed over until that has been ruled out.
pub async fn was_cut_short(
    gateway: &Arc<Gateway>,
    payer: &Payer,
    ticket: &Ticket,
    request: &Request,
    input: Input,
) -> Result<bool, ApiError> {
    let model = gateway.models.named(&request.model)?;
    let input = first_input(gateway, payer, ticket, request, input).await?;
    let id = answer_id(model, request, input.clone(), ticket, payer);
    let records = RecordsOf(gateway, payer.user().key());
    let mut has_expired = false;
    for _ in 0..LOOKS {
        let Some(note) = model.buyer.hang_up_of(id).await? else { return Ok(false) };
        has_expired = gateway.client.now() >= note.expires_at;
        if records.is_claimed(ticket.nonce).await? {
            return Box::pin(is_used_up(model, request, input, ticket, payer)).await;
        }
        if note.was_made_whole {
            return Ok(false);
        }
        sleep(BETWEEN_LOOKS).await;
    }
    Ok(has_expired || Box::pin(close(gateway, request, input, ticket, payer)).await?)
}
