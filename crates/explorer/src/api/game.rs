//! One game, round by round.

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, Query};
use axum::http::StatusCode;
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_TYPE};
use axum::response::IntoResponse;
use serde::Deserialize;
use serde_json::{Value, json};
use tollgate_archive::{Answer, Branch, EarlierGame, Game, Party, Pick, Proof};
use tollgate_evidence::{Legend, SavedStep, Scale};
use tollgate_protocol::{AssertionNo, Bisection, Interval, LogTime, Manifest, Sealed, Side};

use super::game_name;
use super::view::{Failure, PAGE_ROWS, Reply, Result, State, View, read};

type Names = Path<(String, String)>;

#[derive(Deserialize)]
pub struct Place {
    /// The assertion to which the rounds lead, if not the game's newest. A player that has several
    /// opponents plays on several branches.
    to: Option<u32>,
}

/// A game as its page shows it.
struct Story {
    answer: Answer,
    game: Game,
    rounds: Vec<Round>,
    /// The rounds that an earlier release played, if the upgrade started the game again.
    earlier_rounds: Vec<Round>,
    step: Step,
}

/// What the archive has of the step at a game's end.
#[derive(Default)]
enum Step {
    #[default]
    Unproven,
    /// The judge has run it, and its proof was withheld from the mirror.
    Withheld,
    /// Its proof may show tokens, so it is only for those who may read the answer.
    Kept(Box<SavedStep>),
}

impl From<Option<SavedStep>> for Step {
    fn from(step: Option<SavedStep>) -> Self {
        step.map_or(Self::Unproven, |step| Self::Kept(step.into()))
    }
}

impl Step {
    fn kept(&self) -> Result<&SavedStep> {
        match self {
            Self::Kept(step) => Ok(step),
            Self::Unproven | Self::Withheld => {
                Err(Failure::missing("The mirror has no step proof for this game."))
            }
        }
    }
}

/// An interval, one player's dissection of it, and the other's pick. A gap can leave most of it unknown.
struct Round {
    interval: Interval,
    /// Who dissected it, or picked it if it is a single step.
    player: (Party, Side),
    ends: [Option<String>; 2],
    end_asserted_by: Side,
    cuts: Option<Vec<String>>,
    /// Whether anyone is known to have dissected it. Otherwise a game has only come to it, as by its challenge.
    is_cut: bool,
    /// When it was dissected, or proven.
    at: Option<LogTime>,
    pick: Option<Pick>,
}

pub async fn story(explorer: State, names: Names, place: Query<Place>) -> Reply {
    read(explorer, move |view| {
        let Story { answer, game, rounds, earlier_rounds, step } = view.story(&names, &place)?;
        let manifest = view.manifest(&answer)?;
        let bisection = Bisection::new(&manifest.graph, view.archive.genesis.settings.arity)
            .fitted_to(answer.lengths);
        let show = |round| view.round(round, bisection, Legend::new(manifest));

        let mut body = view.game(&answer, &game)?;
        body["answer"] = view.details(&answer)?;
        body["nodes"] = (answer.lengths.positions() * manifest.graph.nodes_per_position()).into();
        body["round_bound"] = bisection.round_bound(answer.lengths).into();
        body["story"] = rounds.iter().map(show).collect::<Result<_>>()?;
        body["earlier_story"] = earlier_rounds.iter().map(show).collect::<Result<_>>()?;
        let shown = step.kept().ok().filter(|_| answer.is_public);
        body["ruling"] = json!(shown.and_then(|step| step.check().ok()));
        body["is_proven"] = (!matches!(step, Step::Unproven)).into();
        body["has_proof"] = step.kept().is_ok().into();
        let shown = place.to.map(AssertionNo).or(game.newest);
        body["other_steps"] = view.other_steps(&answer, shown)?.into();
        Ok(Json(body))
    })
    .await
}

/// The file that `tollgate verify` checks.
pub async fn proof(
    explorer: State,
    names: Names,
    place: Query<Place>,
) -> Result<impl IntoResponse> {
    read(explorer, move |view| {
        let Story { answer, step, .. } = view.story(&names, &place)?;
        let step = step.kept()?;
        if !answer.is_public {
            return Err(Failure(StatusCode::FORBIDDEN, "Its step proof is private."));
        }
        let name = format!("attachment; filename=\"proof-{}.json\"", answer.receipt.answer.0);
        let headers = [(CONTENT_TYPE, "application/json".into()), (CONTENT_DISPOSITION, name)];
        Ok((headers, step.to_json()))
    })
    .await
}

/// The ruling and that file, for a private answer. The request's body is the `transcript` that a gateway gives
/// its buyer.
pub async fn step_for_buyer(
    explorer: State,
    names: Names,
    place: Query<Place>,
    body: Bytes,
) -> Reply {
    read(explorer, move |view| {
        let Story { answer, step, .. } = view.story(&names, &place)?;
        let step = step.kept()?;
        view.shown_tokens(&answer, &body)?;
        Ok(Json(json!({"ruling": step.check().ok(), "file": step.to_json()})))
    })
    .await
}

/// The rounds along a `branch`. The first move dissects all that the challenge covers, and so takes its place.
fn tree_rounds(answer: &Answer, manifest: &Manifest, branch: Branch) -> (Vec<Round>, Step) {
    let Branch { assertions, proof } = branch;
    let replies = assertions.iter().skip(1).map(Some).chain([None]);
    let shown =
        assertions.iter().zip(replies).filter(|(it, reply)| it.moves > 0 || reply.is_none());
    let rounds = Vec::from_iter(shown.map(|(it, reply)| {
        let span = it.round.span;
        let is_dissected = !it.dissection.is_empty();
        Round {
            interval: span.interval,
            player: (it.poster.clone(), it.round.side),
            ends: [span.start, span.end].map(|end| Some(end.to_string())),
            end_asserted_by: it.round.end_asserted_by,
            cuts: is_dissected.then(|| spell(&it.dissection)),
            is_cut: it.moves > 0,
            at: if is_dissected { it.at } else { proof.as_ref().and_then(|proof| proof.at) },
            pick: reply.map(|reply| Pick { segment: reply.segment, at: reply.at }),
        }
    }));
    let step = match assertions.last().zip(proof) {
        Some((last, Proof { start_root, bytes: Sealed::Open(bytes), .. })) => {
            SavedStep::new(answer.receipt.id, manifest, start_root, last.round, bytes).into()
        }
        Some(_) => Step::Withheld,
        None => Step::Unproven,
    };
    (rounds, step)
}

/// The rounds of a game that an earlier release played.
fn earlier_rounds(answer: &Answer, manifest: &Manifest, game: EarlierGame) -> (Vec<Round>, Step) {
    let picks = game.picks.into_iter().map(Some).chain([None]);
    let rounds = game.rounds.iter().zip(picks).map(|(it, pick)| Round {
        interval: it.interval,
        player: (answer.server.clone(), Side::Server),
        ends: [it.agreed, it.disputed].map(|end| end.map(|root| root.to_string())),
        end_asserted_by: Side::Server,
        cuts: it.roots.as_deref().map(spell),
        is_cut: it.roots.is_some() || pick.is_some(),
        at: it.at,
        pick,
    });
    let step = game.rounds.last().zip(game.proof).and_then(|(last, proof)| {
        let ends = [last.agreed?, last.disputed?];
        Some(SavedStep::between_roots(
            answer.receipt.id,
            manifest,
            last.interval,
            ends,
            proof.into(),
        ))
    });
    (rounds.collect(), step.into())
}

fn spell(states: &[impl ToString]) -> Vec<String> {
    states.iter().map(ToString::to_string).collect()
}

impl View {
    fn story(&self, (answer, game): &(String, String), place: &Place) -> Result<Story> {
        let missing = || Failure::missing("The mirror has no game of this party's on this answer.");
        let id = game_name::parse(game).ok_or_else(missing)?;
        let answer = self.answer(answer)?;
        let manifest = self.manifest(&answer)?;
        let game = self.archive.game(answer.receipt.answer, id)?;
        let game = game.filter(|it| [it.serial, game_name::LATEST].contains(&id.serial));
        let game = game.ok_or_else(missing)?;

        let mut earlier = Default::default();
        if game.resumptions.is_some() {
            let played = self.archive.earlier_game(&answer, manifest, &game)?;
            earlier = earlier_rounds(&answer, manifest, played);
        }
        let (rounds, step) = match place.to.map(AssertionNo).or(game.newest) {
            Some(last) => tree_rounds(&answer, manifest, self.archive.branch(game.answer, last)?),
            None => std::mem::take(&mut earlier),
        };
        if rounds.is_empty() {
            return Err(Failure::missing("The mirror does not have this game's moves."));
        }
        Ok(Story { answer, game, rounds, earlier_rounds: earlier.0, step })
    }

    /// The latest steps that the judge has run on the answer, but for the one that is `shown`.
    fn other_steps(&self, answer: &Answer, shown: Option<AssertionNo>) -> Result<Vec<Value>> {
        let (number, legend) = (answer.receipt.answer, Legend::new(self.manifest(answer)?));
        let mut steps = Vec::new();
        for no in self.archive.proven_steps(number, PAGE_ROWS)? {
            if let Some(step) = self.archive.assertion(number, no)?.filter(|_| Some(no) != shown) {
                steps.push(json!({"to": no.0, "place": legend.describe(step.round.span.interval)}));
            }
        }
        Ok(steps)
    }

    fn round(&self, at: &Round, bisection: Bisection, legend: Legend) -> Result<Value> {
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
        Ok(json!({
            "scale": scale,
            "start": range.start,
            "end": range.end,
            "span": legend.span(at.interval),
            "position": legend.position(first),
            "node": (scale == Scale::Step).then(|| legend.name(first)),
            "segments": Vec::from_iter(segments.map(label)),
            "player": self.party(&at.player.0),
            "side": at.player.1.to_string(),
            "agreed": at.ends[0],
            "disputed": at.ends[1],
            "end_asserted_by": at.end_asserted_by.to_string(),
            "roots": at.cuts,
            "is_cut": at.is_cut,
            "at": self.time(at.at)?,
            "pick": at.pick.map(|pick| pick.segment),
            "picked_at": self.time(at.pick.and_then(|pick| pick.at))?,
        }))
    }
}
