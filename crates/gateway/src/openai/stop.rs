//! A request's stop strings.
//!
//! They become the order's [`StopRule`], by which the server ends its run and the judge checks that. The completion
//! runs the same search on the whole text, and holds back whatever may begin one.

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use hashlink::LruCache;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tollgate_constraints::REASONING_TAGS;
use tollgate_model_import::Tokenizer;
use tollgate_protocol::{Reasoning, StopRule, StopSearch, StopString, StopText, Token, TokenKind};

use crate::buyer::{StopScanner, StopStrings};

/// Mistral's names for [`REASONING_TAGS`].
pub const OTHER_REASONING_TAGS: [&str; 2] = ["[THINK]", "[/THINK]"];

/// What ends a message's header in gpt-oss's format.
pub const END_OF_HEADER: &str = "<|message|>";
/// The control tokens that end a message of that format, or begin a header. Any other in a message means nothing.
pub const BEFORE_HEADER: [&str; 5] =
    ["<|channel|>", "<|end|>", "<|call|>", "<|return|>", "<|start|>"];
/// The word in such a header that makes its message reasoning.
pub const REASONING_CHANNEL: &str = "analysis";

/// Each has at most 512 KiB, and most have a twentieth of that.
const CACHED_RULES: usize = 128;
const COMPILED_AT_ONCE: usize = 4;

type Compiling = Shared<BoxFuture<'static, Option<(Arc<StopRule>, usize)>>>;

/// The rules of one model's recent requests. To compile one reads the whole vocabulary.
pub struct StopRules {
    tokenizer: Arc<Tokenizer>,
    recent: Mutex<LruCache<StopText, Compiling>>,
    threads: Arc<Semaphore>,
}

impl StopRules {
    pub fn new(tokenizer: Arc<Tokenizer>) -> Self {
        let threads = Semaphore::new(COMPILED_AT_ONCE).into();
        Self { tokenizer, recent: LruCache::new(CACHED_RULES).into(), threads }
    }

    /// `strings` must be within the limits of a [`StopSearch`].
    pub async fn of(&self, strings: &[String], reasoning: Option<Reasoning>) -> RequestedStops {
        let text = self.text(strings, reasoning);
        let rule = if strings.is_empty() { None } else { self.compiled(&text).await };
        let (rule, ruled) = rule.unzip();
        RequestedStops { text, rule, ruled: ruled.unwrap_or(0), tokenizer: self.tokenizer.clone() }
    }

    /// Those of `strings` that are one token, and end the run wherever that comes.
    pub fn tokens(&self, strings: &[String], reasoning: Option<Reasoning>) -> Vec<Token> {
        let tokenizer = &self.tokenizer;
        let single = |StopString { text, .. }: &StopString| {
            let last = tokenizer.encode(text).ok()?.pop()?;
            // Bytes are compared, since any part of a character decodes to U+FFFD.
            (tokenizer.literal(last) == Some(text)
                || tokenizer.piece(last).ok()? == text.as_bytes())
            .then_some(last)
        };
        let text = self.text(strings, reasoning);
        let counts_anywhere =
            |it: &&StopString| text.reasoning.is_none() || text.counts_in_reasoning(it);
        text.strings.iter().filter(counts_anywhere).filter_map(single).collect()
    }

    fn text(&self, strings: &[String], reasoning: Option<Reasoning>) -> StopText {
        let string = |text: &String| StopString {
            sees_names: names_control_token(&self.tokenizer, text),
            text: text.clone(),
        };
        StopText { strings: strings.iter().map(string).collect(), reasoning }
    }

    /// A compilation outlasts a client that hangs up. So it begins only once it has a thread, and keeps that.
    async fn compiled(&self, text: &StopText) -> Option<(Arc<StopRule>, usize)> {
        let known = self.recent.lock().get(text).cloned();
        match known {
            Some(rule) => rule.await,
            None => self.compiling(text, self.threads.clone().acquire_owned().await.ok()?).await,
        }
    }

    fn compiling(&self, text: &StopText, thread: OwnedSemaphorePermit) -> Compiling {
        let mut recent = self.recent.lock();
        if let Some(rule) = recent.get(text) {
            return rule.clone();
        }
        let tokenizer = self.tokenizer.clone();
        let wanted = text.clone();
        let task = tokio::task::spawn_blocking(move || (compile(&tokenizer, wanted), thread).0);
        let rule = task.map(|rule| rule.expect("compiling does not panic")).boxed().shared();
        recent.insert(text.clone(), rule.clone());
        rule
    }
}

/// If the rule would be too large, it leaves the later strings to the buyer. Also says how many it has.
fn compile(tokenizer: &Tokenizer, mut text: StopText) -> Option<(Arc<StopRule>, usize)> {
    text.strings.truncate(StopText::MAX_STRINGS);
    while !text.strings.is_empty() {
        match StopRule::compile(&text, tokenizer.vocabulary(), |it| spelling(tokenizer, it)) {
            Some(rule) => return Some((rule.into(), text.strings.len())),
            None => text.strings.truncate(text.strings.len() / 2),
        }
    }
    None
}

/// What kind of token this is, and its text or else its name.
pub fn spelling(tokenizer: &Tokenizer, token: Token) -> (TokenKind, &[u8]) {
    let piece = tokenizer.piece(token).unwrap_or_default();
    let Some(name) = piece.is_empty().then(|| tokenizer.literal(token)).flatten() else {
        return (TokenKind::Text, piece);
    };
    let kind = match [0, 1].map(|it| [REASONING_TAGS[it], OTHER_REASONING_TAGS[it]].contains(&name))
    {
        [true, _] => TokenKind::Opening,
        [_, true] => TokenKind::Closing,
        _ if name == END_OF_HEADER => TokenKind::Closing,
        _ if BEFORE_HEADER.contains(&name) && tokenizer.has_literal(BEFORE_HEADER[0]) => {
            TokenKind::Opening
        }
        _ => TokenKind::Control,
    };
    (kind, name.as_bytes())
}

fn names_control_token(tokenizer: &Tokenizer, stop: &str) -> bool {
    let tokens = tokenizer.encode(stop).unwrap_or_default().into_iter();
    let controls = tokens.filter(|&it| spelling(tokenizer, it).0 != TokenKind::Text);
    // Encoding may add a start token.
    controls.filter_map(|it| tokenizer.literal(it)).any(|name| stop.contains(name))
}

/// A request's stop strings, under its model's tokenizer.
pub struct RequestedStops {
    text: StopText,
    rule: Option<Arc<StopRule>>,
    /// How many of the strings the rule has.
    ruled: usize,
    tokenizer: Arc<Tokenizer>,
}

impl RequestedStops {
    /// A search through one output.
    pub fn search(&self) -> Stops {
        Stops::new(self.text.clone())
    }

    /// What the first releases looked for. They took the whole output for the answer.
    pub fn earlier_text(&self) -> StopText {
        StopText { reasoning: None, ..self.text.clone() }
    }

    fn scanner_for(&self, text: StopText) -> StopScanner {
        let mut search = StopSearch::new(text);
        let tokenizer = self.tokenizer.clone();
        Box::new(move |token| {
            let (kind, bytes) = spelling(&tokenizer, token);
            search.push(kind, bytes);
            search.has_stopped()
        })
    }
}

impl StopStrings for RequestedStops {
    fn rule(&self) -> Option<Arc<StopRule>> {
        self.rule.clone()
    }

    fn scanner(&self) -> StopScanner {
        self.scanner_for(self.text.clone())
    }

    fn is_ruled_token(&self, token: Token) -> bool {
        let (_, bytes) = spelling(&self.tokenizer, token);
        self.text.strings[..self.ruled].iter().any(|it| it.text.as_bytes() == bytes)
    }

    fn ended_earlier_run(&self, tokens: &[Token]) -> bool {
        let scanner = self.scanner_for(self.earlier_text());
        tokens.iter().copied().position(scanner).is_some_and(|last| last + 1 == tokens.len())
    }
}

impl fmt::Debug for RequestedStops {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.text.fmt(f)
    }
}

/// Cuts an output's text at its first stop string, and passes it on as soon as it cannot be the start of one.
#[derive(Debug)]
pub struct Stops {
    search: StopSearch,
    /// For each of the latest bytes, the last first, whether it is text or part of a control token's name.
    is_text: VecDeque<bool>,
    /// The text that has not been shown.
    held: String,
}

impl Stops {
    pub fn new(text: StopText) -> Self {
        Self { search: StopSearch::new(text), is_text: VecDeque::new(), held: String::new() }
    }

    /// Takes the output's next token, and gives the text that is now safe to show.
    pub fn push_token(&mut self, tokenizer: &Tokenizer, token: Token) -> String {
        let (kind, bytes) = spelling(tokenizer, token);
        self.push(kind, bytes)
    }

    pub fn push(&mut self, kind: TokenKind, spelling: &[u8]) -> String {
        let read = self.search.push(kind, spelling).to_owned();
        self.release(&read, kind == TokenKind::Text)
    }

    /// At the end, the text that was held back for a stop string that never came.
    pub fn finish(&mut self) -> String {
        let read = self.search.finish().to_owned();
        let released = self.release(&read, true);
        if self.has_stopped() { released } else { released + &self.held }
    }

    /// The stop string that has ended the text.
    pub fn found(&self) -> Option<&str> {
        self.longest_match().filter(|_| self.has_stopped()).map(|(_, string)| string)
    }

    pub fn has_stopped(&self) -> bool {
        self.search.has_stopped()
    }

    fn release(&mut self, read: &str, is_text: bool) -> String {
        read.bytes().for_each(|_| self.is_text.push_front(is_text));
        self.is_text.truncate(StopText::MAX_BYTES);
        if is_text {
            self.held += read;
        }
        let safe = self.held.len() - self.longest_match().map_or(0, |(bytes, _)| bytes);
        self.held.drain(..safe).collect()
    }

    /// The most bytes of text that a string has matched, and that string. Once one is complete, only such count.
    fn longest_match(&self) -> Option<(usize, &str)> {
        let matches = self.search.matches();
        let counted = matches.filter(|(it, bytes)| !self.has_stopped() || *bytes >= it.text.len());
        let in_text = |bytes| self.is_text.iter().take(bytes).filter(|&&it| it).count();
        counted
            .map(|(it, bytes)| (if it.sees_names { in_text(bytes) } else { bytes }, &*it.text))
            .max()
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn text_ends_before_the_first_stop_to_be_completed_however_it_is_split(
            pieces in vec("[abé]{0,4}", 0..8),
            stops in vec("[abé]{1,4}", 0..4),
        ) {
            let whole = pieces.concat();
            let stopped_at = |end: usize| {
                let text = whole.get(..end)?;
                stops.iter().filter_map(|stop| text.strip_suffix(stop)).min()
            };
            let expected = (0..=whole.len()).find_map(stopped_at);
            let mut stopper = Stops::new(StopText::plain(stops.clone()));
            let shown: String = pieces.iter().map(|piece| stopper.push(TokenKind::Text, piece.as_bytes())).collect();
            prop_assert_eq!(shown + &stopper.finish(), expected.unwrap_or(&whole));
            prop_assert_eq!(stopper.has_stopped(), expected.is_some());
        }

        /// `#` is a control token's name.
        #[test]
        fn so_it_does_among_control_tokens(whole in "[aé#]{0,12}", stops in vec("[aé#]{1,3}", 0..4)) {
            let text = |spelt: &str| spelt.replace('#', "");
            let stopped_at = |end: usize| {
                let spelt = whole.get(..end)?;
                let before = |stop: &String| match stop.contains('#') {
                    true => spelt.strip_suffix(stop).map(text),
                    false => text(spelt).strip_suffix(stop).map(str::to_owned),
                };
                stops.iter().filter_map(before).min()
            };
            let expected = (0..=whole.len()).find_map(stopped_at);
            let strings = stops.iter().map(|it| StopString { text: it.clone(), sees_names: it.contains('#') });
            let mut stopper = Stops::new(StopText { strings: strings.collect(), reasoning: None });
            let kind = |it| if it == "#" { TokenKind::Control } else { TokenKind::Text };
            let shown: String = whole.split_inclusive(|_| true).map(|it| stopper.push(kind(it), it.as_bytes())).collect();
            prop_assert_eq!(stopper.has_stopped(), expected.is_some());
            prop_assert_eq!(shown + &stopper.finish(), expected.unwrap_or(text(&whole)));
        }
    }

    proptest! {
        /// The answer is shown up to its first stop string, however the tokens split it.
        #[test]
        fn a_stop_string_cuts_the_answer_and_nothing_that_leads_up_to_it(
            stops in vec("[ab< \n]{1,2}", 1..3),
            blank in "[ \n]{0,3}",
            has_reasoning: bool,
            answer in "[ab<][ab< \n]{0,6}",
            token_bytes in 1..4_usize,
        ) {
            let (lead, answer) = match has_reasoning {
                true => (format!("{blank}<a> b\n</a>{blank}"), answer),
                false => (String::new(), blank + &answer),
            };
            let first_end = |stop: &String| answer.find(stop).map(|at| (at + stop.len(), at));
            let cut = stops.iter().filter_map(first_end).min().map(|(_, at)| at);

            let start = tollgate_protocol::ReasoningStart::InOutput;
            let reasoning = Some(Reasoning { open: "<a>".into(), close: "</a>".into(), start });
            let mut stopper = Stops::new(StopText { reasoning, ..StopText::plain(stops.clone()) });
            let mut shown = String::new();
            for token in format!("{lead}{answer}").as_bytes().chunks(token_bytes) {
                shown += &stopper.push(TokenKind::Text, token);
            }
            shown += &stopper.finish();
            prop_assert_eq!(shown, lead + &answer[..cut.unwrap_or(answer.len())]);
            prop_assert_eq!(stopper.has_stopped(), cut.is_some());
        }
    }
}
