//! One answer, with a page of its games.

use axum::Json;
use axum::extract::{Path, Query};
use serde::Deserialize;
use serde_json::{Value, json};
use tollgate_archive::{Answer, Audit, Game, GameId};
use tollgate_evidence::{Legend, settlement};
use tollgate_protocol::{By, LogTime, Side, Status};

use super::game_name;
use super::view::{Failure, PAGE_ROWS, Reply, Result, State, View, cut_page, read};

#[derive(Deserialize)]
pub struct Place {
    after: Option<String>,
}

pub async fn standing(explorer: State, Path(name): Path<String>, place: Query<Place>) -> Reply {
    let after = place.after.as_deref().map(|it| game_name::parse(it).ok_or(Failure::BAD_PAGE));
    let after = after.transpose()?;
    read(explorer, move |view| {
        let answer = view.answer(&name)?;
        let number = answer.receipt.answer;
        let mut games = view.archive.games_on(number, after, PAGE_ROWS + 1)?;
        let next = cut_page(&mut games, |game| game_name::spell(game.id()));
        // An answer may have thousands of games. The one that matters on each side heads the first page.
        for side in [Side::Server, Side::Challenger] {
            if let Some(leading) = view.archive.leading_game(number, side)? {
                games.retain(|game| game.id() != leading.id());
                games.splice(..0, after.is_none().then_some(leading));
            }
        }
        let mut body = view.details(&answer)?;
        body["games"] = games.iter().map(|game| view.game(&answer, game)).collect::<Result<_>>()?;
        body["next"] = json!(next);
        Ok(Json(body))
    })
    .await
}

impl View {
    /// What a list shows of an answer.
    pub(super) fn summary(&self, answer: &Answer) -> Result<Value> {
        let turn = (answer.open_games > 0).then(|| self.turn(answer)).transpose()?;
        Ok(json!({
            "id": answer.receipt.id,
            "number": answer.receipt.answer,
            "status": answer.status.to_string(),
            "server": self.party(&answer.server),
            "prompt_tokens": answer.lengths.prompt,
            "output_tokens": answer.lengths.output,
            "price": answer.receipt.price,
            "claimed_at": self.time(answer.receipt.claimed_at)?,
            "audit": answer.audit.as_ref().map(|audit| self.audit(audit)),
            "game_count": answer.games,
            "open_games": answer.open_games,
            "turn": turn,
            "awaits_watchers": self.awaits_watchers(answer),
            "is_contradicted": self.is_contradicted(answer)?,
        }))
    }

    /// Whether its window has closed, and too few of its model's watchers have reported past it.
    fn awaits_watchers(&self, Answer { status, receipt, model, .. }: &Answer) -> bool {
        let head = &self.archive.head;
        let is_unreported = head.frontiers.get(*model).is_some_and(|&it| it <= receipt.claimed_at);
        *status == Status::Pending && receipt.window_closes_at <= head.now && is_unreported
    }

    /// Whether it is final, and its server has since had to refund it for signing other tokens. The only
    /// other refund that a server can pay is as the challenger of its own answer.
    fn is_contradicted(&self, answer: &Answer) -> Result<bool> {
        let id =
            GameId { party: answer.server.key, side: Side::Challenger, serial: game_name::LATEST };
        Ok(answer.status == Status::Final
            && answer.refunded_by.as_ref() == Some(&answer.server)
            && self.archive.game(answer.receipt.answer, id)?.is_none())
    }

    fn turn(&self, answer: &Answer) -> Result<Value> {
        let Some(turn) = self.archive.turn(answer.receipt.answer)? else { return Ok(Value::Null) };
        Ok(json!({
            "party": self.party(&turn.party),
            "side": turn.side.to_string(),
            "deadline": self.time(turn.deadline)?,
            "left_ms": turn.deadline.since(self.archive.head.now),
        }))
    }

    /// All of an answer but its games and its tokens.
    pub(super) fn details(&self, answer: &Answer) -> Result<Value> {
        let (receipt, head) = (&answer.receipt, &self.archive.head);
        let manifest = self.manifest(answer)?;
        let is_overturned = matches!(answer.status, Status::Overturned(_));
        let last_moment = answer.settled_at.unwrap_or(LogTime(u64::MAX));
        let has_gap = self.archive.has_gap(receipt.claimed_at, last_moment)?;
        let more = json!({
            "settlement": settlement(answer.status, receipt.price, answer.collateral),
            "user": self.party(&answer.user),
            "model": {
                "name": manifest.name,
                "root": manifest.root().to_string(),
                "seats": head.seats.get(answer.model).map(|seats| seats.taken),
            },
            "root": receipt.root.to_string(),
            "output_root": receipt.output_root.to_string(),
            "collateral": answer.collateral,
            "refunded": is_overturned || answer.refunded_by.is_some(),
            "was_sent_otherwise": answer.status == Status::Overturned(By::Contradiction)
                || self.is_contradicted(answer)?,
            "refunded_by": answer.refunded_by.as_ref().map(|challenger| self.party(challenger)),
            "window_closes_at": self.time(receipt.window_closes_at)?,
            "settled_at": self.time(answer.settled_at)?,
            "log_time_ms": head.now,
            "has_gap": has_gap,
            "has_unchecked_verdict": self.archive.has_unchecked(receipt.answer)?,
            "text_expires_at": self.time(self.text_expiry(answer))?,
            "is_public": answer.is_public,
            "is_uncopied": head.uncopied.contains(&receipt.answer.0),
            "was_pruned": answer.was_pruned && has_gap,
        });
        let mut body = self.summary(answer)?;
        more.as_object().into_iter().flatten().for_each(|(name, it)| body[name] = it.clone());
        Ok(body)
    }

    /// When the judge drops a settled answer's tokens: the retention after its window has closed, or after it was
    /// settled if that is later. None while it is pending, or if the mirror does not know when it was settled.
    fn text_expiry(&self, answer: &Answer) -> Option<LogTime> {
        let kept_from = answer.settled_at?.max(answer.receipt.window_closes_at);
        Some(kept_from.after(self.archive.genesis.settings.retention_ms))
    }

    fn audit(&self, audit: &Audit) -> Value {
        json!({
            "status": audit.status.to_string(),
            "is_ordered": audit.is_ordered,
            "price": audit.price,
            "auditor": audit.auditor.as_ref().map(|auditor| self.party(auditor)),
            "forced_by": audit.forced_by.as_ref().map(|challenger| self.party(challenger)),
        })
    }

    pub(super) fn game(&self, answer: &Answer, game: &Game) -> Result<Value> {
        let manifest = self.manifest(answer)?;
        let interval = match game.newest {
            Some(no) => self.archive.assertion(game.answer, no)?.map(|it| it.round.span.interval),
            None => {
                let earlier = self.archive.earlier_game(answer, manifest, game)?;
                earlier.rounds.last().map(|round| round.interval)
            }
        };
        let verdict = game.verdict(answer);
        Ok(json!({
            "id": game_name::spell(game.id()),
            "challenger": self.party(&game.party),
            "side": game.side.to_string(),
            "serial": game.serial,
            "started_at": self.time(game.started_at)?,
            "rounds": game.rounds(),
            "moves": game.moves,
            "resumptions": game.resumptions.unwrap_or(0),
            "place": interval.map(|interval| Legend::new(manifest).describe(interval)),
            "winner": verdict.map(|verdict| verdict.winner.to_string()),
            "by": verdict.map(|verdict| verdict.by.to_string()),
            "is_excused": game.is_excused(answer),
            "is_outcome_unknown": game.is_outcome_unknown(answer),
        }))
    }
}
