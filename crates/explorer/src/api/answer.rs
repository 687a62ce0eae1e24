//! One answer.

use axum::Json;
use axum::extract::Path;
use serde_json::{Value, json};
use tollgate_catalog::{Decoder, Tokenizer};
use tollgate_protocol::{AnswerView, GameView, Token};
use tollgate_story::{Legend, precedence, settlement};

use super::{Failure, Reply, State};
use crate::Explorer;

/// An answer may have thousands of games, and nearly all take the same course.
const GAMES_LISTED: usize = 50;

pub async fn standing(explorer: State, Path(name): Path<String>) -> Reply {
    let view = explorer.answer(&name).await?;
    explorer.monitor.meet(&view);
    let manifest = explorer.manifest(view.model).await?;
    let mut games: Vec<_> = view.games.items.iter().collect();
    games.sort_by_key(|game| precedence(game));
    let legend = Legend::new(&manifest);
    let games = games.into_iter().take(GAMES_LISTED).map(|game| explorer.game(game, legend));

    let mut body = explorer.summary(&view).await;
    body["games"] = games.collect();
    body["model"] = json!({"name": manifest.name, "root": view.model.to_string()});
    Ok(Json(body))
}

/// The tokens, each as the text that it adds. They never change, so a page asks once.
pub async fn text(explorer: State, Path(name): Path<String>) -> Reply {
    let view = explorer.answer(&name).await?;
    let transcript = explorer.records.transcript(view.receipt.answer).await?;
    let pruned = "It was settled so long ago that the judge has dropped its tokens.";
    let transcript = Option::as_ref(&transcript).ok_or(Failure::missing(pruned))?;
    let tokenizer = explorer.config.tokenizers.get(&explorer.manifest(view.model).await?.name);
    Ok(Json(json!({
        "prompt": pieces(&transcript.prompt, tokenizer),
        "output": pieces(&transcript.output, tokenizer),
    })))
}

fn pieces(tokens: &[Token], tokenizer: Option<&Tokenizer>) -> Vec<String> {
    let mut decoder = Decoder::default();
    let piece = |&token: &Token| {
        let text = tokenizer.and_then(|tokenizer| decoder.push(tokenizer, token).ok());
        text.unwrap_or_else(|| format!("#{token} "))
    };
    let mut pieces: Vec<_> = tokens.iter().map(piece).collect();
    if let Some(last) = pieces.last_mut() {
        *last += &decoder.finish();
    }
    pieces
}

impl Explorer {
    /// All of an answer but its games and its tokens.
    pub(super) async fn summary(&self, view: &AnswerView) -> Value {
        let (receipt, games) = (&view.receipt, &view.games);
        json!({
            "id": receipt.id,
            "number": receipt.answer,
            "status": view.status.to_string(),
            "settlement": settlement(view.status, receipt.price, view.collateral),
            "user": view.user,
            "server": self.server(view.server).await,
            "root": receipt.root.to_string(),
            "output_root": receipt.output_root.to_string(),
            "prompt_tokens": view.lengths.prompt,
            "output_tokens": view.lengths.output,
            "price": receipt.price,
            "collateral": view.collateral,
            "refunded": view.is_refunded(),
            "refunded_by": view.refunded_by.map(|challenger| self.challenger(challenger)),
            "claimed_at_ms": receipt.claimed_at,
            "window_closes_at_ms": receipt.window_closes_at,
            "log_time_ms": view.now,
            "game_count": games.items.len(),
            "open_games": games.items.iter().filter(|game| game.verdict.is_none()).count(),
            "has_uncounted_games": games.next.is_some(),
        })
    }

    pub(super) fn game(&self, game: &GameView, legend: Legend) -> Value {
        json!({
            "challenger": self.challenger(game.challenger),
            "rounds": game.rounds,
            "place": legend.describe(game.interval),
            "winner": game.verdict.map(|verdict| verdict.winner.to_string()),
            "by": game.verdict.map(|verdict| verdict.by.to_string()),
        })
    }
}
