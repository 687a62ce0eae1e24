//! One game, round by round.

use axum::Json;
use axum::extract::Path;
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_TYPE};
use axum::response::IntoResponse;
use serde_json::{Value, json};
use tollgate_archive::{Answer, GameHistory, Pick, Round};
use tollgate_evidence::{Legend, SavedStep, Scale};
use tollgate_protocol::{Bisection, HistoryRound, Interval, Manifest, Root};

use super::{Failure, Reply, Result, State, View, read};

type Names = Path<(String, String)>;

pub async fn story(explorer: State, names: Names) -> Reply {
    read(explorer, move |view| {
        let (answer, story) = view.story(&names)?;
        let manifest = view.manifest(&answer)?;
        let bisection = Bisection::new(&manifest.graph, view.archive.genesis.settings.arity);
        let picks = story.game.picks.iter().map(Some).chain([None]);
        let rounds = story.rounds.iter().zip(picks);
        let rounds =
            rounds.map(|(at, pick)| view.round(at, pick, bisection, Legend::new(manifest)));

        let mut body = view.game(&answer, &story.game)?;
        body["answer"] = view.details(&answer)?;
        body["nodes"] = (answer.lengths.positions() * manifest.graph.nodes_per_position()).into();
        body["round_bound"] = bisection.round_bound(answer.lengths).into();
        body["story"] = rounds.collect::<Result<_>>()?;
        body["ruling"] = json!(step(&answer, manifest, &story).and_then(|step| step.check().ok()));
        Ok(Json(body))
    })
    .await
}

/// The file that `tollgate verify` checks.
pub async fn proof(explorer: State, names: Names) -> Result<impl IntoResponse> {
    read(explorer, move |view| {
        let (answer, story) = view.story(&names)?;
        let step = step(&answer, view.manifest(&answer)?, &story);
        let step = step.ok_or(Failure::missing("The mirror has no step proof for this game."))?;
        let name = format!("attachment; filename=\"proof-{}.json\"", answer.receipt.answer.0);
        let headers = [(CONTENT_TYPE, "application/json".into()), (CONTENT_DISPOSITION, name)];
        Ok((headers, step.to_json()))
    })
    .await
}

fn step(answer: &Answer, manifest: &Manifest, story: &GameHistory) -> Option<SavedStep> {
    let &Round { interval, agreed, disputed, .. } = story.rounds.last()?;
    let last = HistoryRound { interval, agreed: agreed?, disputed: disputed? };
    Some(SavedStep::new(answer.receipt.id, manifest, last, story.proof.as_deref()?.into()))
}

impl View {
    fn story(&self, (answer, challenger): &(String, String)) -> Result<(Answer, GameHistory)> {
        let missing = || Failure::missing("The mirror has no game of this party's on this answer.");
        let challenger = challenger.parse().map_err(|_| missing())?;
        let answer = self.answer(answer)?;
        let story = self.archive.story(&answer, self.manifest(&answer)?, challenger)?;
        Ok((answer, story.ok_or_else(missing)?))
    }

    /// An interval, its segments, the server's roots between them, and the challenger's pick.
    fn round(
        &self,
        at: &Round,
        pick: Option<&Pick>,
        bisection: Bisection,
        legend: Legend,
    ) -> Result<Value> {
        let (scale, range) = legend.measure(at.interval);
        let count =
            if at.interval.lone_step().is_some() { 0 } else { bisection.segments(at.interval) };
        let segments = (0..count).filter_map(|nth| bisection.segment(at.interval, nth));
        let label = |segment: Interval| match segment {
            Interval::Steps { node, .. } if scale != Scale::Step => legend.name(node),
            _ => legend.span(segment),
        };
        let (Interval::Nodes { start: first, .. } | Interval::Steps { node: first, .. }) =
            at.interval;
        let spell = |root: &Root| root.to_string();
        Ok(json!({
            "scale": scale,
            "start": range.start,
            "end": range.end,
            "span": legend.span(at.interval),
            "position": legend.position(first),
            "node": (scale == Scale::Step).then(|| legend.name(first)),
            "segments": Vec::from_iter(segments.map(label)),
            "agreed": at.agreed.as_ref().map(spell),
            "disputed": at.disputed.as_ref().map(spell),
            "roots": at.roots.as_ref().map(|roots| Vec::from_iter(roots.iter().map(spell))),
            "at": self.time(at.at)?,
            "pick": pick.map(|pick| pick.segment),
            "picked_at": self.time(pick.and_then(|pick| pick.at))?,
        }))
    }
}
