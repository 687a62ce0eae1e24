//! Log-probabilities, in the shapes of the two endpoints. They are the server's word, and say so.

use serde_json::{Map, Value, json};
use tollgate_catalog::Tokenizer;
use tollgate_protocol::{Logprob, Token};

/// `scored` has a list for each token: that token first, and then its rivals.
pub fn of_chat(tokenizer: &Tokenizer, scored: &[Vec<Logprob>]) -> Value {
    let entry = |it: &Logprob| {
        let bytes = tokenizer.piece(it.token).unwrap_or_default();
        json!({"token": spelt(tokenizer, it.token), "logprob": nats(it), "bytes": bytes})
    };
    let with_rivals = |list: &Vec<Logprob>| {
        let mut own = entry(&list[0]);
        own["top_logprobs"] = list[1..].iter().map(entry).collect();
        own
    };
    json!({"content": Vec::from_iter(scored.iter().map(with_rivals)), "refusal": null, "unchecked": true})
}

/// With `echo`, the `first` token of the prompt comes before those that are `scored`, and has no probability.
pub fn of_text(tokenizer: &Tokenizer, first: Option<Token>, scored: &[Vec<Logprob>]) -> Value {
    let tokens = first.into_iter().chain(scored.iter().map(|list| list[0].token));
    let tokens: Vec<_> = tokens.map(|token| spelt(tokenizer, token)).collect();
    let offsets = tokens
        .iter()
        .scan(0, |offset, text| Some(std::mem::replace(offset, *offset + text.chars().count())));
    let column = |cell: &dyn Fn(&Vec<Logprob>) -> Value| {
        Vec::from_iter(first.map(|_| Value::Null).into_iter().chain(scored.iter().map(cell)))
    };
    // Of two tokens with one text, the later pair wins: the token itself, or else the likelier.
    let rivals = |list: &Vec<Logprob>| {
        let pairs = list.iter().rev().map(|it| (spelt(tokenizer, it.token), nats(it).into()));
        Map::from_iter(pairs).into()
    };
    json!({
        "text_offset": Vec::from_iter(offsets),
        "tokens": tokens,
        "token_logprobs": column(&|list| nats(&list[0]).into()),
        "top_logprobs": column(&rivals),
        "unchecked": true,
    })
}

fn spelt(tokenizer: &Tokenizer, token: Token) -> String {
    String::from_utf8_lossy(tokenizer.piece(token).unwrap_or_default()).into_owned()
}

fn nats(logprob: &Logprob) -> f64 {
    f64::from(logprob.surprise_q16) / -65_536.0
}
