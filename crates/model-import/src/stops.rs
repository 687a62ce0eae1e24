//! Cutting an output's text at the first of its stop strings.
//!
//! A server ends its run where this search does, and a gateway holds the claim to the same search.

use std::collections::VecDeque;
use std::sync::Arc;

use tollgate_vm::Token;

use crate::tokenizer::{Decoder, Tokenizer};

/// Takes an output's tokens one by one, and says whether they hold a stop string by now.
pub type StopScanner = Box<dyn FnMut(Token) -> bool + Send>;

/// How a text spells `token` out, if it has no text of its own.
fn control_name(tokenizer: &Tokenizer, token: Token) -> Option<&str> {
    tokenizer.literal(token).filter(|_| tokenizer.piece(token).is_ok_and(<[u8]>::is_empty))
}

fn names_control_token(tokenizer: &Tokenizer, stop: &str) -> bool {
    let tokens = tokenizer.encode(stop).unwrap_or_default();
    // Encoding may add a start token.
    tokens.into_iter().filter_map(|it| control_name(tokenizer, it)).any(|name| stop.contains(name))
}

/// A control token has no text. So stop strings that name one are looked for with control tokens spelt
/// out, and the others without them. Both searches take one character at a time, so that the first to end decides.
#[derive(Debug)]
pub struct Stops {
    spelt: Stopper,
    plain: Stopper,
    /// For each character that `spelt` has taken and not passed on, whether it is text.
    is_text: VecDeque<bool>,
    /// The text that has not been shown.
    held: String,
    /// How many bytes of that `spelt` and `plain` have passed on.
    passed: [usize; 2],
}

impl Stops {
    /// A search through one output of the model that has this `tokenizer`.
    pub fn under(tokenizer: &Tokenizer, stops: &[String]) -> Self {
        Self::new(stops.to_vec(), |stop| names_control_token(tokenizer, stop))
    }

    /// The same search, for one who needs only to know at which token it ends.
    pub fn scanner(tokenizer: Arc<Tokenizer>, stops: &[String]) -> StopScanner {
        let mut stops = Self::under(&tokenizer, stops);
        let mut decoder = Decoder::default();
        Box::new(move |token| {
            stops.push_token(&tokenizer, &mut decoder, token);
            stops.has_stopped()
        })
    }

    /// A search for `stops`, none of which may be empty.
    pub fn new(stops: Vec<String>, names_control_token: impl Fn(&String) -> bool) -> Self {
        let (spelt, plain) = stops.into_iter().partition(names_control_token);
        let (is_text, held, passed) = Default::default();
        Self { spelt: Stopper::new(spelt), plain: Stopper::new(plain), is_text, held, passed }
    }

    /// Takes the output's next token, and gives the text that is now safe to show.
    pub fn push_token(
        &mut self,
        tokenizer: &Tokenizer,
        decoder: &mut Decoder,
        token: Token,
    ) -> String {
        match control_name(tokenizer, token) {
            Some(name) => self.push(name, false),
            None => self.push(&decoder.push(tokenizer, token).unwrap_or_default(), true),
        }
    }

    /// Takes some text, or a control token's name, and gives the text that is now safe to show.
    pub fn push(&mut self, piece: &str, is_text: bool) -> String {
        if self.has_stopped() {
            return String::new();
        }
        for character in piece.split_inclusive(|_| true) {
            self.is_text.push_back(is_text);
            let mut spelt = self.spelt.push(character);
            spelt.retain(|_| self.is_text.pop_front() == Some(true));
            self.passed[0] += spelt.len();
            if is_text {
                self.held += character;
                self.passed[1] += self.plain.push(character).len();
            }
            let stopped = self.passed.into_iter().zip([&self.spelt, &self.plain]);
            if let Some(end) = stopped.filter(|(_, it)| it.has_stopped()).map(|it| it.0).min() {
                self.held.truncate(end);
                return self.flush();
            }
        }
        let safe = self.passed[0].min(self.passed[1]);
        self.passed = self.passed.map(|bytes| bytes - safe);
        self.held.drain(..safe).collect()
    }

    /// At the end, the text that was held back for a stop string that never came.
    pub fn flush(&mut self) -> String {
        std::mem::take(&mut self.held)
    }

    /// The stop string that has ended the text.
    pub fn found(&self) -> Option<&str> {
        self.plain.found.as_deref().or(self.spelt.found.as_deref())
    }

    /// Whether a stop string has been found.
    pub fn has_stopped(&self) -> bool {
        self.found().is_some()
    }
}

/// Passes text on as soon as it cannot be the start of a stop string.
#[derive(Debug)]
struct Stopper {
    stops: Vec<String>,
    held: String,
    /// The stop string that has been found.
    found: Option<String>,
}

impl Stopper {
    fn new(stops: Vec<String>) -> Self {
        Self { stops, held: String::new(), found: None }
    }

    /// The text that is now safe to show. It never depends on how the text was split.
    fn push(&mut self, text: &str) -> String {
        if self.has_stopped() {
            return String::new();
        }
        self.held += text;
        let span = |stop: &String| self.held.find(stop).map(|start| (start + stop.len(), start));
        if let Some((end, start)) = self.stops.iter().filter_map(span).min() {
            self.found = Some(self.held[start..end].to_owned());
            self.held.truncate(start);
            return std::mem::take(&mut self.held);
        }
        let may_stop =
            |&start: &usize| self.stops.iter().any(|s| s.starts_with(&self.held[start..]));
        let safe = self.held.char_indices().map(|(start, _)| start).find(may_stop);
        self.held.drain(..safe.unwrap_or(self.held.len())).collect()
    }

    fn has_stopped(&self) -> bool {
        self.found.is_some()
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
            let mut stopper = Stops::new(stops.clone(), |_| false);
            let shown: String = pieces.iter().map(|piece| stopper.push(piece, true)).collect();
            prop_assert_eq!(shown + &stopper.flush(), expected.unwrap_or(&whole));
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
            let mut stopper = Stops::new(stops.clone(), |stop| stop.contains('#'));
            let shown: String = whole.split_inclusive(|_| true).map(|it| stopper.push(it, it != "#")).collect();
            prop_assert_eq!(stopper.has_stopped(), expected.is_some());
            prop_assert_eq!(shown + &stopper.flush(), expected.unwrap_or(text(&whole)));
        }
    }
}
