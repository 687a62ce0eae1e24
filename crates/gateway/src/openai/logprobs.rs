//! Log-probabilities, in the shapes of the two endpoints. They are the server's word, and say so.
//!
//! Each token's part is written out at once. As a tree of values, a long answer's took 200 MiB.

use std::time::Duration;

use serde_json::{Map, Value, json};
use tokio::time::sleep;
use tollgate_model_import::{Decoder, Tokenizer};
use tollgate_protocol::{Logprob, Token, WantedLogprobs};

use crate::books::{Books, Unavailable, logprobs as stored};
use crate::buyer::Bought;

/// How far ahead a token is looked for in a prompt, if it is not where the last one ended.
const MOST_SKIPPED_BYTES: usize = 64;

/// A retry can find an answer at the judge just before the first try has its receipt. It looks so often, this far apart.
const LOOKS: u32 = 10;
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

/// Gives what was `bought` the log-probabilities that another try has saved, unless it has its own.
pub async fn recover(
    books: &Books,
    wanted: WantedLogprobs,
    bought: &mut Bought,
) -> Result<(), Unavailable> {
    let id = bought.receipt.id;
    if !bought.logprobs.is_empty() {
        return Ok(());
    }
    for _ in 0..LOOKS {
        let packed = books.read(move |db| stored::read(db, id)).await?;
        // They may have been saved before any claim, from a server that sent other tokens.
        let is_of_output = |lists: &stored::Lists| {
            let tokens = Vec::from_iter(lists.iter().map(|list| list[0].token));
            if wanted.with_prompt {
                tokens.ends_with(&bought.output)
            } else {
                tokens == bought.output
            }
        };
        if let Some(lists) = packed.and_then(|it| stored::unpack(wanted, &it)).filter(is_of_output)
        {
            bought.logprobs = lists;
            break;
        }
        sleep(BETWEEN_LOOKS).await;
    }
    Ok(())
}

/// `scored` has a list for each token: that token first, and then its rivals.
pub fn of_chat(tokenizer: &Tokenizer, scored: &[Vec<Logprob>]) -> String {
    let entry = |it: &Logprob| {
        let bytes = tokenizer.piece(it.token).unwrap_or_default();
        json!({"token": spelt(tokenizer, it.token), "logprob": nats(it), "bytes": bytes})
    };
    let with_rivals = |list: &Vec<Logprob>| {
        let mut own = entry(&list[0]);
        own["top_logprobs"] = list[1..].iter().map(entry).collect();
        own
    };
    let content = list(scored.iter().map(with_rivals));
    format!(r#"{{"content":{content},"refusal":null,"unchecked":true}}"#)
}

/// A prompt that is given back before its completion.
pub struct Echo {
    pub text: String,
    pub tokens: Vec<Token>,
}

/// With an `echo`, the prompt's first token comes before those that are `scored`, and has no probability.
pub fn of_text(tokenizer: &Tokenizer, echo: Option<&Echo>, scored: &[Vec<Logprob>]) -> String {
    let first = echo.map(|echo| echo.tokens[0]);
    let tokens = Vec::from_iter(first.into_iter().chain(scored.iter().map(|list| list[0].token)));
    let offsets = offsets(tokenizer, echo, &tokens[echo.map_or(0, |echo| echo.tokens.len())..]);
    let tokens: Vec<_> = tokens.iter().map(|&token| unambiguous(tokenizer, token)).collect();
    let column = |cell: &dyn Fn(&Vec<Logprob>) -> Value| {
        list(first.map(|_| Value::Null).into_iter().chain(scored.iter().map(cell)))
    };
    // Of two tokens with one text, the later pair wins: the token itself, or else the likelier.
    let rivals = |list: &Vec<Logprob>| {
        let pairs = list.iter().rev().map(|it| (unambiguous(tokenizer, it.token), nats(it).into()));
        Map::from_iter(pairs).into()
    };
    format!(
        r#"{{"text_offset":{},"token_logprobs":{},"tokens":{},"top_logprobs":{},"unchecked":true}}"#,
        json!(offsets),
        column(&|list| nats(&list[0]).into()),
        json!(tokens),
        column(&rivals),
    )
}

fn list(items: impl Iterator<Item = Value>) -> String {
    format!("[{}]", Vec::from_iter(items.map(|item| item.to_string())).join(","))
}

/// For each token, how many characters of the response's text come before it.
fn offsets(tokenizer: &Tokenizer, echo: Option<&Echo>, output: &[Token]) -> Vec<usize> {
    let (mut rest, prompt) = echo.map_or(("", &[][..]), |it| (&it.text[..], &it.tokens[..]));
    let (mut offsets, mut offset, mut decoder) = (vec![], 0, Decoder::default());
    for &token in prompt {
        offsets.push(offset);
        let decoded = decoder.push(tokenizer, token).unwrap_or_default();
        let text = tokenizer.literal(token).unwrap_or(&decoded);
        // The tokenizer may have added a start token or a space, or dropped or composed a character.
        let at_start = [text, text.strip_prefix(' ').unwrap_or(text)]
            .into_iter()
            .find(|it| rest.starts_with(it));
        let near = &rest[..rest.floor_char_boundary(decoded.len() + MOST_SKIPPED_BYTES)];
        let width = at_start.map(str::len).or_else(|| Some(near.find(&decoded)? + decoded.len()));
        let (passed, after) = rest.split_at(width.unwrap_or(0));
        offset += passed.chars().count();
        rest = after;
    }
    offset += rest.chars().count();
    let mut decoder = Decoder::default();
    for &token in output {
        offsets.push(offset);
        offset += decoder.push(tokenizer, token).unwrap_or_default().chars().count();
    }
    offsets
}

fn spelt(tokenizer: &Tokenizer, token: Token) -> String {
    String::from_utf8_lossy(tokenizer.spelling(token).unwrap_or_default()).into_owned()
}

/// A part of a character is written as OpenAI does, since all such parts would otherwise share one key.
fn unambiguous(tokenizer: &Tokenizer, token: Token) -> String {
    let piece = tokenizer.spelling(token).unwrap_or_default();
    let escaped = || String::from_iter(piece.iter().map(|byte| format!("\\x{byte:02x}")));
    str::from_utf8(piece).map_or_else(|_| format!("bytes:{}", escaped()), str::to_owned)
}

fn nats(logprob: &Logprob) -> f64 {
    f64::from(logprob.surprise_q16) / -65_536.0
}
