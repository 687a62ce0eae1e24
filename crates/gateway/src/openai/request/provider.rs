//! A request's `provider`, which says as at OpenRouter which servers it wants.

use serde::Deserialize;
use serde_json::Value;
use tollgate_protocol::{Credits, Tariff};

use super::fields::Fields;
use crate::directory::{Ranking, Sort};
use crate::openai::error::ApiError;

const SERVERS: &str = "a list of servers' names or keys";
/// Each is looked for among all the servers.
const MOST_IGNORED: usize = 128;
const MOST_NAMED: usize = 1024;

/// The servers that may be used, and which to try first. `order` allows others, unless fallbacks are off.
pub fn servers(fields: &mut Fields) -> Result<(Option<Vec<String>>, Ranking), ApiError> {
    let Some(mut provider) = fields.object("provider")? else { return Ok(Default::default()) };
    let only: Option<Vec<String>> = provider.take_filled("only", SERVERS)?;
    let order: Option<Vec<String>> = provider.take_filled("order", SERVERS)?;
    let ignored: Vec<String> = provider.take_filled("ignore", SERVERS)?.unwrap_or_default();
    let count = |list: &Option<Vec<_>>| list.as_ref().map_or(0, Vec::len);
    for (name, count, most) in [
        ("only", count(&only), MOST_NAMED),
        ("order", count(&order), MOST_NAMED),
        ("ignore", ignored.len(), MOST_IGNORED),
    ] {
        if count > most {
            return Err(provider.invalid(name, &format!("a list of at most {most} servers")));
        }
    }
    let sort = sort(&mut provider)?;
    let has_fallbacks = provider.take("allow_fallbacks", "true or false")?.unwrap_or(true);
    let only = match (only, order.clone().filter(|_| !has_fallbacks)) {
        (Some(_), Some(_)) => return Err(provider.invalid("order", "left out if `only` is given")),
        (None, None) if sort.is_some() && !has_fallbacks => {
            return Err(
                provider.invalid("allow_fallbacks", "true beside `sort`, unless servers are named")
            );
        }
        (only, order) => only.or(order),
    };
    let ranking = Ranking {
        order: order.unwrap_or_default().into(),
        sort,
        ignored: ignored.into(),
        max_price: provider.object("max_price")?.map(max_price).transpose()?,
        conversation: None,
    };
    provider.finish().map(|()| (only, ranking))
}

fn sort(provider: &mut Fields) -> Result<Option<Sort>, ApiError> {
    const SORTS: &str = "price, latency or throughput";
    let Some(sort) = provider.take_filled::<Value>("sort", SORTS)? else { return Ok(None) };
    let by = sort.get("by").unwrap_or(&sort);
    Sort::deserialize(by).map(Some).map_err(|_| provider.invalid("sort", SORTS))
}

fn max_price(mut prices: Fields) -> Result<Tariff, ApiError> {
    const EXPECTED: &str = "a number of credits for a million tokens";
    let mut of_a_token = |name| {
        let Some(given) = prices.take::<Value>(name, EXPECTED)? else {
            return Ok(Credits(u64::MAX));
        };
        let number =
            given.as_f64().or_else(|| given.as_str()?.parse().ok()).filter(|it| *it >= 0.0);
        number.map(|it| Credits((it / 1e6) as u64)).ok_or_else(|| prices.invalid(name, EXPECTED))
    };
    let tariff =
        Tariff { prompt_token: of_a_token("prompt")?, output_token: of_a_token("completion")? };
    // No server charges for these.
    for name in ["request", "image", "audio"] {
        of_a_token(name)?;
    }
    prices.finish().map(|()| tariff)
}
