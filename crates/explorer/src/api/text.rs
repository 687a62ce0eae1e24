//! An answer's tokens, each as the text that it adds.

use axum::Json;
use axum::extract::Path;
use serde_json::json;
use tollgate_archive::{Answer, Tokens};
use tollgate_model_import::{Decoder, Tokenizer};
use tollgate_protocol::{Status, Token};

use super::view::{Failure, Reply, Result, State, View, read};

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
    read(explorer, move |view| {
        let answer = view.answer(&name)?;
        if !matches!(answer.status, Status::Overturned(_)) {
            return Err(Failure::missing("Only an overturned answer is run again."));
        }
        let model = view.explorer.model(view.manifest(&answer)?.root());
        let (model, tokenizer) = model.ok_or(Failure::missing(
            "This explorer does not have the model, so it cannot show the right text.",
        ))?;
        let tokens = view.tokens(&answer)?;
        let claimed = tokens.output.clone();
        let rerun = view.explorer.reruns.follow(answer.receipt.id, model, tokens);
        let same_tokens = claimed.iter().zip(&rerun.output).take_while(|(a, b)| a == b).count();
        Ok(Json(json!({
            "output": pieces(&rerun.output, Some(tokenizer)),
            "same_tokens": same_tokens,
            "is_over": rerun.is_over,
            "is_whole": rerun.root.is_some(),
            "has_claimed_root": rerun.root == Some(answer.receipt.root),
        })))
    })
    .await
}

impl View {
    fn tokens(&self, answer: &Answer) -> Result<Tokens> {
        let number = answer.receipt.answer;
        let why = if self.archive.head.uncopied.contains(&number.0) {
            "The mirror has not copied its tokens from the snapshot yet."
        } else {
            "Its tokens are missing: the judge had dropped them before the mirror's snapshot."
        };
        self.archive.tokens(number)?.ok_or(Failure::missing(why))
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
