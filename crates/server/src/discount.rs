//! What a server takes off the price of a cached prefix.
//!
//! An auditor has no cache, so a drawn audit costs the server a whole replay. The discount therefore never goes so far
//! that the answer would lose it money on average, or that the cached tokens would not pay for their part of that.

use tollgate_protocol::{CachedPrefix, Economics, Lengths, Manifest, Tariff};
use tollgate_rules::audit_price;

/// As much of the `offered` discount as an answer of these `lengths` can bear.
pub(crate) fn affordable(
    offered: CachedPrefix,
    (tariff, lengths): (Tariff, Lengths),
    terms: Economics,
    manifest: &Manifest,
) -> Option<CachedPrefix> {
    offered.fits(lengths.prompt).then_some(())?;
    let uncached = Lengths { prompt: (lengths.prompt - offered.tokens).max(1), ..lengths };
    let [of_whole, of_uncached] =
        [lengths, uncached].map(|it| terms.expected_cost_of(audit_price(terms, manifest, it)));
    let free = tariff.price_with(lengths, Some(CachedPrefix { discount: 100, ..offered }));
    let least = of_whole.max(free + of_whole - of_uncached.min(of_whole));
    let discounts =
        (1..=offered.discount).rev().map(|discount| CachedPrefix { discount, ..offered });
    discounts.into_iter().find(|&it| tariff.price_with(lengths, Some(it)) >= least)
}

#[test]
fn a_cached_sale_at_the_default_price_loses_nothing_on_average_at_any_audit_share() {
    let manifest = tollgate_player::outline(&tollgate_model::Shape::LLAMA_2_7B, "large").unwrap();
    for audit_share_ppm in [0, 50_000, 190_000, 500_000, 1_000_000] {
        let terms = Economics { audit_share_ppm, ..Economics::default() };
        let tariff = tollgate_rules::default_tariff(terms, &manifest);
        for prompt in [65, 1000, manifest.context - 2] {
            let lengths = Lengths::plain(prompt, 2);
            let offered = CachedPrefix { tokens: prompt - 1, discount: 90 };
            let cached = affordable(offered, (tariff, lengths), terms, &manifest);
            let audits = terms.expected_cost_of(audit_price(terms, &manifest, lengths));
            assert!(tariff.price_with(lengths, cached) >= audits, "{audit_share_ppm}: {lengths:?}");
            assert!(audit_share_ppm > 50_000 || cached == Some(offered), "{lengths:?}: {cached:?}");
        }
    }
}
