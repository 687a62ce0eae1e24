//! The market as a whole, and the mirror that it is seen through.

use std::time::SystemTime;

use axum::Json;
use axum::extract::Query;
use serde::Deserialize;
use serde_json::{Value, json};
use tollgate_archive::{Gap, Signature};
use tollgate_protocol::{Counts, Redeemed, Redemption};

use super::view::{Failure, Reply, Result, State, View, read};

/// The most points on a chart.
const SAMPLES: u64 = 120;
/// While the totals change, the archive notes them at least this often.
const SAMPLE_INTERVAL_MS: u64 = 500;
const GAPS_LISTED: u32 = 20;
const UNCHECKED_LISTED: u32 = 20;

#[derive(Deserialize)]
pub struct Span {
    span_s: u32,
}

pub async fn totals(explorer: State, span: Query<Span>) -> Reply {
    read(explorer, move |view| {
        let counts = view.archive.head.counts;
        Ok(Json(json!({
            "claimed": counts.claimed,
            "final": counts.paid,
            "overturned": counts.overturned,
            "games": counts.games,
            "open_games": counts.open_games,
            "audits": counts.audits,
            "audits_passed": counts.audits_passed,
            "unaudited": counts.unaudited,
            "challenge_window_ms": view.archive.genesis.settings.challenge_window_ms,
            "sample_fields": ["age_ms", "claimed", "final", "overturned", "open_games"],
            "samples": view.samples(u64::from(span.span_s) * 1000)?,
        })))
    })
    .await
}

/// The terms, the supply and the latest redemptions.
pub async fn credits(explorer: State) -> Reply {
    read(explorer, |view| {
        let treasury = view.archive.head.treasury.as_ref();
        let treasury = treasury.ok_or(Failure::missing("The mirror has yet to write the terms."))?;
        let redemption = |it: &Redeemed| {
            let Redemption { amount, memo, .. } = &it.redemption;
            json!({"id": it.id().to_string(), "party": {"key": it.party}, "credits": amount, "memo": memo})
        };
        Ok(Json(json!({
            "terms": treasury.terms,
            "settings": view.archive.genesis.settings,
            "issued": treasury.issued,
            "burned": treasury.burned,
            "redeemed": treasury.redeemed,
            "is_redeeming": treasury.is_redeeming,
            "redemptions": treasury.redemptions,
            "latest": Vec::from_iter(treasury.latest.iter().rev().map(redemption)),
        })))
    })
    .await
}

/// Every page asks for this, in order to say if it is out of date.
pub async fn mirror(explorer: State) -> Reply {
    read(explorer, |view| {
        let head = &view.archive.head;
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let signature = |it: Signature| {
            json!({"entry": it.entry, "age_ms": now_ms.saturating_sub(it.heard_unix_ms)})
        };
        let models = view.models.iter().zip(&head.seats).enumerate().map(|(nth, (manifest, seats))| {
            json!({
                "name": manifest.name,
                "root": manifest.root().to_string(),
                "seats": seats.taken,
                "waiting_audits": seats.waiting_audits,
                "unreported_ms": head.frontiers.get(nth).map(|&frontier| head.now.since(frontier)),
            })
        });
        let unchecked = view.archive.unchecked(UNCHECKED_LISTED)?;
        let gaps = view.archive.gaps(GAPS_LISTED)?.into_iter().map(|gap| view.gap(gap));
        Ok(Json(json!({
            "cluster": view.archive.genesis.cluster,
            "verified": head.last_entry,
            "now": view.time(head.now)?,
            "age_ms": now_ms.saturating_sub(head.written_unix_ms),
            "deviation": head.deviation.as_ref().map(|deviation| &deviation.finding),
            "has_stopped": head.deviation.as_ref().is_some_and(|deviation| deviation.has_stopped),
            "clock_stop": head.clock_stop.as_ref().map(|it| json!({"span_ms": it.span_ms, "cause": it.cause})),
            "unchecked_verdicts": unchecked.count,
            "unchecked_answers": unchecked.latest,
            "signatures": head.signatures.map(|it| it.map(signature)),
            "uncopied": head.uncopied.end.saturating_sub(head.uncopied.start),
            "gaps": gaps.collect::<Result<Value>>()?,
            "models": Vec::from_iter(models),
            "has_playground": view.explorer.config.gateway.is_some(),
            "gateway": view.explorer.config.gateway.as_ref().map(ToString::to_string),
        })))
    })
    .await
}

impl View {
    /// The totals over the last `span_ms` that the mirror has verified, oldest first. They are at round
    /// times, so that a chart slides and does not flicker.
    fn samples(&self, span_ms: u64) -> Result<Vec<[u64; 5]>> {
        let Some(now_ms) = self.archive.unix_ms(self.archive.head.now)? else { return Ok(vec![]) };
        let step_ms = (span_ms / SAMPLES).max(SAMPLE_INTERVAL_MS);
        let round_times = (now_ms.saturating_sub(span_ms) / step_ms + 1..=now_ms / step_ms)
            .map(|step| step * step_ms)
            .filter(|at_ms| at_ms + step_ms / 2 <= now_ms);
        let mut samples = Vec::new();
        for at_ms in round_times.chain([now_ms]) {
            let Some((noted_ms, counts)) = self.archive.totals(at_ms)? else { continue };
            // Totals that were noted long before had not changed by then.
            let at_ms = if at_ms - noted_ms < SAMPLE_INTERVAL_MS { noted_ms } else { at_ms };
            let Counts { claimed, paid, overturned, open_games, .. } = counts;
            samples.push([now_ms - at_ms, claimed, paid, overturned, open_games]);
        }
        samples.dedup();
        Ok(samples)
    }

    fn gap(&self, gap: Gap) -> Result<Value> {
        Ok(json!({
            "first_entry": gap.first_entry,
            "last_entry": gap.last_entry,
            "span_ms": gap.ended_at.since(gap.began_at),
            "ended_at": self.time(gap.ended_at)?,
        }))
    }
}
