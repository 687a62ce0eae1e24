//! Prices that follow from a model's cost.
//!
//! Fees follow from that cost too, and bonds and collateral from the fees. So an answer that is sold
//! far below it would lock up a server's stake for next to nothing, and be too dear to challenge.

use tollgate_protocol::{Credits, Economics, Manifest, Speed, Tariff, Work};

const NS_A_SECOND: u128 = 1_000_000_000;

/// A listed server's time for one move costs at most so many times the price of the answer.
const MOST_PRICES_A_MOVE: u128 = 10;

/// The operator's price of a replay that is this much work.
pub(crate) fn replay_price(terms: Economics, work: Work) -> Credits {
    cost(u128::from(terms.replay_per_work_s.0), work.0.saturating_mul(1000))
}

/// What a server asks unless it is told otherwise: twice the price of a replay.
pub fn default_tariff(terms: Economics, manifest: &Manifest) -> Tariff {
    at_rate(2 * u128::from(terms.replay_per_work_s.0), manifest)
}

/// The lowest tariff that the judge lists for a server of this speed. It pays for a replay, and is in
/// proportion to the server's time, so that a slow seller is never far dearer to challenge than to buy from.
pub fn least_tariff(terms: Economics, manifest: &Manifest, speed: Speed) -> Tariff {
    let time_per_s = u128::from(terms.fee_per_work_ms.0) * 1000;
    let for_time = time_per_s / (MOST_PRICES_A_MOVE * u128::from(speed.floors()));
    at_rate(for_time.max(terms.replay_per_work_s.0.into()), manifest)
}

/// Whether an order that states no price of a replay may have an audit under these `terms`.
pub fn pays_for_a_replay(tariff: Tariff, terms: Economics, manifest: &Manifest) -> bool {
    tariff.covers(at_rate(terms.replay_per_work_s.0.into(), manifest))
}

/// Attention is counted as for the average token of a run that fills half the context.
fn at_rate(per_work_s: u128, manifest: &Manifest) -> Tariff {
    let floor = manifest.floor;
    let attention_ns = floor.attention_ns.saturating_mul(u64::from(manifest.context) / 4);
    let price = |token_ns: u64| cost(per_work_s, token_ns.saturating_add(attention_ns));
    Tariff { prompt_token: price(floor.prefill_ns), output_token: price(floor.decode_ns) }
}

fn cost(per_work_s: u128, work_ns: u64) -> Credits {
    let credits = per_work_s.saturating_mul(work_ns.into()).div_ceil(NS_A_SECOND);
    Credits(credits.try_into().unwrap_or(u64::MAX))
}
