//! Plain HTTP, for operators, probes and scripts.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use serde_json::{Value, json};
use tokio::sync::Semaphore;
use tollgate_protocol::{AnswerRef, AnswerView, AuditView, GameView, Query, Reply, Side};
use tollgate_service::Probes;

use crate::consensus::reads::Asker;
use crate::host::os::AddressBook;
use crate::{Reading, Replica, Role, Status};

/// The most games listed with an answer. `more_games` says whether some were left out.
const MAX_GAMES: usize = 10_000;
/// Shown in place of the games of an answer that has been pruned.
const PRUNED: &str = "any games that it had have been pruned; a mirror's explorer keeps them";
/// A replica that lags by more is not ready.
const LONGEST_LAG: Duration = Duration::from_secs(5);
/// Limits how many requests gather an answer's games at once, since those can come to megabytes.
static GATHERING: Semaphore = Semaphore::const_new(16);

type Failure = (StatusCode, Json<Value>);

pub(crate) fn routes(replica: Replica, probes: &Probes) -> Router {
    Router::new()
        .route("/v1/status", get(status))
        .route("/v1/answers/{id}", get(answer))
        .with_state(replica)
        .merge(probes.router())
}

fn failure(status: StatusCode, why: impl ToString) -> Failure {
    (status, Json(json!({ "error": why.to_string() })))
}

async fn read(replica: &Replica, query: Query) -> Result<Reply, Failure> {
    replica
        .reads
        .read(query, Asker::Stranger(None))
        .await
        .map_err(|why| failure(StatusCode::SERVICE_UNAVAILABLE, why))
}

async fn status(State(replica): State<Replica>) -> Json<Value> {
    let status = replica.status();
    let mut body = json!({
        "cluster": replica.machine.genesis.cluster,
        "format": crate::OUR_FORMAT,
        "version": tollgate_service::RELEASE,
        "replica": replica.id,
        "boot": format!("{:016x}", replica.host.boot.0),
        "history": replica.roster.disk().history.map(|it| it.id.to_string()),
        "role": status.role,
        "waiting_because": status.waiting_because,
        "refilling": status.is_refilling,
        "closed": status.is_closed,
        "term": status.term,
        "leader": status.leader,
        "applied": status.applied,
        "anchor": replica.machine.anchoring().borrow().index(),
        "purged": replica.host.log.state().purged.index,
        "log_time_ms": status.now,
        "clock_paused_because": status.clock_pause.map(crate::Pause::name),
    });
    for Reading { name, value, .. } in status.readings {
        body[name] = value.into();
    }
    body["slow_checks"] = json!(*replica.machine.meters.slow_checks.lock());
    tollgate_judge_state::describe_footprint(&mut body);
    Json(body)
}

impl Replica {
    /// Whether parties should be sent here, or else what it lacks.
    pub fn readiness(&self) -> Result<(), String> {
        let lack = match self.status() {
            Status { waiting_because: Some(why), .. } => &format!("rejoining: {why}"),
            _ if !self.stall_guard.is_confirmed() => "it has stalled, and may have been replaced",
            Status { is_cut_off: true, .. } => "no quorum can exchange large messages with it",
            Status { leader: None, .. } => "there is no leader",
            Status { is_unheard: true, .. } => "it cannot call the leader",
            Status { lag, .. } if lag > LONGEST_LAG => &format!("it lags by {} s", lag.as_secs()),
            Status { is_refilling: true, .. } => "it is fetching tokens from its peers",
            _ => return Ok(()),
        };
        Err(lack.to_owned())
    }
}

pub(crate) fn probes(replica: &Replica, book: Arc<AddressBook>) -> Probes {
    let probes = Probes::default();
    replica.admission.latencies.publish(&probes);
    replica.clock.publish(&probes);
    let probed = replica.clone();
    probes.ready_when(move || match book.is_shut_out() {
        true => Err("a peer has this replica at another address".to_owned()),
        false => probed.readiness(),
    });
    for (place, Reading { name, help, is_total, .. }) in readings(replica).enumerate() {
        let (name, replica) = (format!("judge_{name}"), replica.clone());
        let read = move || readings(&replica).nth(place).map_or(0, |reading| reading.value);
        let (name, per_unit) = in_base_unit(name);
        match is_total {
            true if per_unit == 1.0 => probes.counter(&name, help, read),
            true => probes.seconds(&name, help, move || read() as f64 / per_unit),
            false => probes.gauge(&name, help, move || read() as f64 / per_unit),
        }
    }
    probes
}

/// Prometheus wants times in seconds. Returns the name to publish, and what to divide a reading by.
fn in_base_unit(name: String) -> (String, f64) {
    match name.rsplit_once('_') {
        Some((stem, "ms")) => (format!("{stem}_seconds"), 1e3),
        Some((stem, "us")) => (format!("{stem}_seconds"), 1e6),
        _ => (name, 1.0),
    }
}

fn readings(replica: &Replica) -> impl Iterator<Item = Reading> {
    let Status {
        role,
        term,
        leader,
        applied,
        now,
        readings,
        lag,
        is_unheard,
        is_cut_off,
        is_refilling,
        is_closed,
        ..
    } = replica.status();
    let level = |name, help, value| Reading { name, help, is_total: false, value };
    let levels = [
        level("leading", "1 while this replica leads", (role == Role::Leader).into()),
        level(
            "rejoining",
            "1 until it knows that its disk is whole",
            (role == Role::Rejoining).into(),
        ),
        level("refilling", "1 while it lacks tokens that a peer may have", is_refilling.into()),
        level("closed", "1 while a new history waits to be reopened", is_closed.into()),
        level("has_leader", "1 while it hears a leader that has a quorum", leader.is_some().into()),
        level(
            "lag_ms",
            "How long ago the leader may have had what this replica lacks",
            lag.as_millis() as u64,
        ),
        level(
            "links_broken",
            "1 while its calls to the leader go unanswered, or it has given way for want of a quorum's",
            (is_unheard || is_cut_off).into(),
        ),
        level("term", "Raft's term, which grows with every election", term),
        level("applied", "The index of the last entry applied", applied),
        level("log_time_ms", "Log time", now.0),
    ];
    levels.into_iter().chain(readings)
}

async fn answer(
    State(replica): State<Replica>,
    Path(id): Path<String>,
) -> Result<Json<Value>, Failure> {
    let id =
        id.parse().map_err(|bad| failure(StatusCode::NOT_FOUND, format!("no such id: {bad}")))?;
    let page = async |games_from| match read(
        &replica,
        Query::Answer { answer: AnswerRef::Id(id), games_from },
    )
    .await?
    {
        Reply::Answer(Some(view)) => Ok(view),
        _ => Err(failure(StatusCode::NOT_FOUND, "no claim with this id has been acknowledged")),
    };
    let mut view = page(0).await?;
    let _turn = match view.games.next {
        Some(_) => Some(GATHERING.acquire().await),
        None => None,
    };
    while let Some(next) = view.games.next.filter(|_| view.games.items.len() < MAX_GAMES) {
        let mut games = std::mem::take(&mut view.games.items);
        view = page(next).await?;
        games.append(&mut view.games.items);
        view.games.items = games;
    }
    Ok(Json(describe_answer(&view)))
}

fn describe_answer(view: &AnswerView) -> Value {
    json!({
        "id": view.receipt.id,
        "number": view.receipt.answer,
        "status": view.status.to_string(),
        "user": view.user,
        "server": view.server,
        "model": view.model.to_string(),
        "root": view.receipt.root.to_string(),
        "price": view.receipt.price,
        "refunded": view.is_refunded(),
        "refunded_by": view.refunded_by,
        "audit": view.audit.as_ref().map(describe_audit),
        "claimed_at_ms": view.receipt.claimed_at,
        "window_closes_at_ms": view.receipt.window_closes_at,
        "log_time_ms": view.now,
        "games": Vec::from_iter(view.games.items.iter().map(describe_game)),
        "pruned": view.is_pruned.then_some(PRUNED),
        "more_games": view.games.next.is_some(),
    })
}

fn describe_audit(audit: &AuditView) -> Value {
    json!({
        "status": audit.status.to_string(),
        "ordered": audit.is_ordered,
        "forced_by": audit.forced_by,
        "auditor": audit.auditor,
        "deadline_ms": audit.deadline,
    })
}

fn describe_game(game: &GameView) -> Value {
    json!({
        "party": game.party,
        "side": game.side.to_string(),
        "challenger": (game.side == Side::Challenger).then_some(game.party),
        "moves": game.moves,
        "rounds": game.moves / 2,
        "resumptions": if game.side == Side::Challenger { game.serial } else { 0 },
        "excused": game.is_excused,
        "winner": game.verdict.map(|verdict| verdict.winner.to_string()),
        "by": game.verdict.map(|verdict| verdict.by.to_string()),
    })
}
