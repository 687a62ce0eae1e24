//! An answer's tokens, each as the text that it adds.

use axum::Json;
use axum::body::Bytes;
use axum::extract::Path;
use axum::http::StatusCode;
use serde_json::json;
use tollgate_archive::{Answer, Tokens};
use tollgate_model_import::{Decoder, Tokenizer};
use tollgate_protocol::{MAX_PAYLOAD_BYTES, Status, Token};

use super::view::{Failure, Reply, Result, State, View, read};

/// The longest transcript, with four bytes for each token, in hex.
pub const MAX_TRANSCRIPT_BYTES: usize = 2 * MAX_PAYLOAD_BYTES;

/// They never change, so a page asks once.
pub async fn claimed(explorer: State, Path(name): Path<String>) -> Reply {
    read(explorer, move |view| {
        let answer = view.answer(&name)?;
        let tokens = view.tokens(&answer)?;
        let tokenizer = view.explorer.model(view.manifest(&answer)?.root()).map(|model| &model.1);
        Ok(Json(json!({
            "prompt": pieces(tokens.task.prompt_in(&tokens.prompt), tokenizer),
            "output": pieces(&tokens.output, tokenizer),
        })))
    })
    .await
}

/// What the model says to an overturned answer's order, as far as the explorer has run it.
pub async fn right(explorer: State, Path(name): Path<String>) -> Reply {
    run_again(explorer, name, View::tokens).await
}

/// The same for a private answer. The request's body is the `transcript` that a gateway gives its buyer.
pub async fn right_for_buyer(explorer: State, Path(name): Path<String>, body: Bytes) -> Reply {
    run_again(explorer, name, move |view, answer| view.shown_tokens(answer, &body)).await
}

/// Results are shared, so every request must show through `tokens` that it may read the answer.
async fn run_again(
    explorer: State,
    name: String,
    tokens: impl FnOnce(&View, &Answer) -> Result<Tokens> + Send + 'static,
) -> Reply {
    read(explorer, move |view| {
        let answer = view.answer(&name)?;
        if !matches!(answer.status, Status::Overturned(_)) {
            return Err(Failure::missing("Only an overturned answer is run again."));
        }
        let model = view.explorer.model(view.manifest(&answer)?.root());
        let (model, tokenizer) = model.ok_or(Failure::missing(
            "This explorer does not have the model, so it cannot show the right text.",
        ))?;
        let tokens = tokens(view, &answer)?;
        let claimed = tokens.output.clone();
        let rerun = view.explorer.reruns.follow(answer.receipt.id, model, tokens);
        let same_tokens = claimed.iter().zip(&rerun.output).take_while(|(a, b)| a == b).count();
        Ok(Json(json!({
            "output": pieces(&rerun.output, Some(tokenizer)),
            "claimed": pieces(&claimed, Some(tokenizer)),
            "same_tokens": same_tokens,
            "is_over": rerun.is_over,
            "is_whole": rerun.root.is_some(),
            "has_claimed_root": rerun.root == Some(answer.receipt.root),
        })))
    })
    .await
}

impl View {
    /// The tokens in a `transcript`, if they are the answer's. Whoever has them may read all about it.
    pub(super) fn shown_tokens(&self, answer: &Answer, transcript: &[u8]) -> Result<Tokens> {
        let tokens = hex::decode(transcript).ok().and_then(|bytes| borsh::from_slice(&bytes).ok());
        match tokens {
            Some(tokens) if self.archive.are_claimed(answer.receipt.answer, &tokens)? => Ok(tokens),
            _ => Err(Failure(StatusCode::FORBIDDEN, "That is not this answer's transcript.")),
        }
    }

    fn tokens(&self, answer: &Answer) -> Result<Tokens> {
        if !answer.is_public {
            return Err(Failure(StatusCode::FORBIDDEN, "Its text is private."));
        }
        self.archive.tokens(answer.receipt.answer)?.ok_or(Failure::missing(
            "Its tokens are missing: the mirror has yet to fetch them, or the judge dropped them first.",
        ))
    }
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
