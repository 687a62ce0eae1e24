//! From sampling settings, a JSON schema or a regular expression to the words of an order's
//! [steering](tollgate_model::spec::steering).
//!
//! Only the user runs this. The order carries the result, so nothing here can decide a verdict.

mod automaton;
mod calls;
mod counting;
mod error;
mod json;
mod nfa;
mod regex;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde_json::Value;
pub use tollgate_model::Revision;
use tollgate_model::fixed::ACTIVATION_BITS;
use tollgate_model::spec::automaton::{DEAD, START, SYMBOL_BITS};
use tollgate_model::spec::steering::{MAX_BIASES, Settings, Steering};
use tollgate_vm::Token;

pub use self::calls::{Calls, Otherwise, REASONING_TAGS, is_name_byte};
use self::error::Deadline;
pub use self::error::Error;
use self::json::Limits;
pub use self::nfa::Grammar;
use self::nfa::{Nfa, State};

/// An automaton that earlier releases compiled otherwise ends in its edition, so that a retry can tell theirs from
/// that of another request. These are the words for the editions. Each is an entry for no symbol, and changes no output.
const EDITIONS: [u32; 2] = [1 << SYMBOL_BITS, 2 << SYMBOL_BITS];

/// What a user asks for besides the temperature and `top_p`, with vLLM's names and meanings.
#[derive(Clone, Debug, PartialEq)]
pub struct Preferences {
    /// Only so many of the likeliest tokens are drawn from. 0 and -1 mean all.
    pub top_k: i64,
    /// Only tokens that have this share of the likeliest one's probability are drawn from.
    pub min_p: f64,
    /// Taken from the logit of each token that the output has.
    pub presence_penalty: f64,
    /// The same, for each time that it is there.
    pub frequency_penalty: f64,
    /// Divides the positive logit of a token of the prompt or the output, and multiplies a negative one.
    pub repetition_penalty: f64,
    /// Added to these tokens' logits.
    pub logit_bias: BTreeMap<Token, f64>,
    /// What the whole output must fit.
    pub constraint: Option<Constraint>,
    /// How that is read.
    pub grammar: Grammar,
}

/// A set of texts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Constraint {
    /// Those that a regular expression matches from end to end.
    Regex(String),
    /// JSON that is valid under a schema.
    Schema(Value),
    /// These texts.
    Choice(Vec<String>),
    /// Calls of tools.
    Calls(Calls),
}

impl Constraint {
    /// The words of its automaton.
    fn compile(&self, revision: Revision, grammar: Grammar) -> Result<Vec<u32>, Error> {
        let deadline = Deadline::start();
        match self {
            Self::Regex(regex) => {
                let words = automaton::words(regex::to_nfa(regex::parse(regex)?)?, &[], deadline)?;
                words.ok_or_else(|| Error::Regex("no text matches it".to_owned()))
            }
            Self::Choice(texts) => {
                first_that_fits(revision, grammar, deadline, &[()], |nfa, ()| {
                    let options = texts.iter().map(|text| nfa.text(text, nfa.end));
                    let options = options.collect::<Result<Vec<_>, _>>()?;
                    nfa.either(options)
                })
            }
            Self::Schema(schema) => first_that_fits(
                revision,
                grammar,
                deadline,
                &Limits::ladder(grammar),
                |nfa, limits| json::write(nfa, schema, false, limits, deadline, nfa.end),
            ),
            Self::Calls(calls) => {
                let write =
                    |nfa: &mut _, (limits, watch)| calls.write(nfa, limits, watch, deadline);
                first_that_fits(revision, grammar, deadline, &calls.ladder(grammar), write)
            }
        }
    }
}

/// The words of what `write` builds, under the first limits of the `ladder` that leave it small enough.
fn first_that_fits<L: Copy>(
    revision: Revision,
    grammar: Grammar,
    deadline: Deadline,
    ladder: &[L],
    write: impl Fn(&mut Nfa, L) -> Result<State, Error>,
) -> Result<Vec<u32>, Error> {
    let attempt = |nfa: &mut Nfa, limits| {
        let start = write(nfa, limits)?;
        let words = automaton::words(nfa.finish(start)?, &nfa.marks, deadline)?;
        let mut words = words.ok_or_else(|| Error::schema("conditions that no value fits"))?;
        words.extend(nfa.is_revised.then_some(EDITIONS[nfa.edition]));
        let has_room = words.len() + size_of::<Settings>() / 4 <= tollgate_vm::MAX_STEERING;
        if has_room { Ok(words) } else { Err(Error::TooLarge) }
    };
    // Once the deadline has passed every attempt fails, so a slow machine never picks other limits.
    let descend = |why_uncounted: Option<Error>| {
        let mut misses_counter = false;
        for &limits in ladder {
            let mut nfa = Nfa::new(why_uncounted.is_none())?;
            nfa.grammar = grammar;
            nfa.is_revised = grammar == Grammar::Earlier;
            match attempt(&mut nfa, limits) {
                Err(Error::TooLarge) => misses_counter |= nfa.misses_counter,
                other => return other,
            }
        }
        Err(why_uncounted.filter(|_| misses_counter).unwrap_or(Error::TooLarge))
    };
    match descend((!revision.has_counter()).then_some(Error::NoCounter)) {
        Err(Error::Uncountable) => descend(Some(Error::Uncountable)),
        other => other,
    }
}

impl Default for Preferences {
    fn default() -> Self {
        Self {
            top_k: 0,
            min_p: 0.0,
            presence_penalty: 0.0,
            frequency_penalty: 0.0,
            repetition_penalty: 1.0,
            logit_bias: BTreeMap::new(),
            constraint: None,
            grammar: Grammar::Current,
        }
    }
}

impl Preferences {
    /// The steering of an order at this temperature, for a model of this revision with so many tokens.
    /// It is empty if all is at its default. The time and memory that it takes are bounded, whatever the constraint.
    pub fn compile(
        &self,
        temperature_q16: u32,
        vocabulary: u32,
        revision: Revision,
    ) -> Result<Vec<u32>, Error> {
        let settings = self.settings(temperature_q16, vocabulary)?;
        let biases = self.biases(vocabulary)?;
        let automaton = self
            .constraint
            .as_ref()
            .map_or(Ok(Vec::new()), |it| it.compile(revision, self.grammar))?;
        let words = Steering::encode(settings, &biases, &automaton);
        if words.len() > tollgate_vm::MAX_STEERING { Err(Error::TooLarge) } else { Ok(words) }
    }

    fn settings(&self, temperature_q16: u32, vocabulary: u32) -> Result<Settings, Error> {
        let top_k = match self.top_k {
            ..-1 => return Err(invalid("top_k", "-1, 0, or a number of tokens".to_owned())),
            top_k if top_k >= vocabulary.into() => 0,
            top_k => top_k.max(0) as u32,
        };
        let repetition = within("repetition_penalty", self.repetition_penalty, 0.01..=100.0)?;
        let min_p = within("min_p", self.min_p, 0.0..=1.0)?;
        // A probability is `min_p` of the best one's where its logit is this far behind.
        let behind = -min_p.ln() * f64::from(temperature_q16) / 65_536.0;
        Ok(Settings {
            repetition_q16: if repetition == 1.0 {
                0
            } else {
                (repetition * 65_536.0).round() as u32
            },
            presence: activation(within("presence_penalty", self.presence_penalty, -2.0..=2.0)?),
            frequency: activation(within("frequency_penalty", self.frequency_penalty, -2.0..=2.0)?),
            top_k,
            reach: if min_p == 0.0 { 0 } else { activation(behind).cast_unsigned() + 1 },
            ..Settings::default()
        })
    }

    fn biases(&self, vocabulary: u32) -> Result<Vec<(Token, i32)>, Error> {
        let is_valid =
            |(&token, bias): (&Token, &f64)| token < vocabulary && (-100.0..=100.0).contains(bias);
        if self.logit_bias.len() > MAX_BIASES || !self.logit_bias.iter().all(is_valid) {
            let expected = format!(
                "at most {MAX_BIASES} tokens below {vocabulary}, each with a number from -100 to 100"
            );
            return Err(invalid("logit_bias", expected));
        }
        Ok(self.logit_bias.iter().map(|(&token, &bias)| (token, activation(bias))).collect())
    }
}

/// Whether `text` is the whole of an output that the `steering` of an order allows.
pub fn fits(steering: &[u32], text: impl IntoIterator<Item = u8>) -> bool {
    // Words that were compiled for an earlier revision mean the same to the latest.
    Steering::new(steering, Revision::LATEST).as_ref().and_then(Steering::automaton).is_none_or(
        |automaton| {
            automaton
                .accepts(text.into_iter().fold(START, |state, byte| automaton.step(state, byte)))
        },
    )
}

/// Whether an earlier release made other words than `now` of the same preferences, and `then` may be those.
pub fn may_predate(then: &[u32], now: &[u32]) -> bool {
    let edition = |words: &[u32]| EDITIONS.iter().position(|word| words.last() == Some(word));
    edition(then) < edition(now)
}

/// Whether an earlier steering and a later one differ at most in their automata, and both allow `text` as
/// a start. They must also agree on whether it is a whole output, unless it was cut short and the later
/// automaton is a revised one, which may end in the middle of a call's opening.
pub fn agree_on(steerings: [&[u32]; 2], text: &[u8], has_ended: bool) -> bool {
    const SETTINGS_WORDS: usize = size_of::<Settings>() / size_of::<u32>();
    const BIASES_AT: usize = std::mem::offset_of!(Settings, biases) / size_of::<u32>();
    let weighs_end = has_ended || !may_predate(steerings[0], steerings[1]);
    let [one, other] = steerings.map(|words| {
        let steering = Steering::new(words, Revision::LATEST)?;
        let automaton = steering.automaton()?;
        let before_automaton = words.get(..SETTINGS_WORDS + 2 * words[BIASES_AT] as usize)?;
        let end = automaton.read(START, text);
        (end != DEAD).then(|| (before_automaton, weighs_end && automaton.accepts(end)))
    });
    one.is_some() && one == other
}

fn activation(value: f64) -> i32 {
    (value * f64::from(1 << ACTIVATION_BITS)).round() as i32
}

fn within(name: &'static str, value: f64, range: RangeInclusive<f64>) -> Result<f64, Error> {
    let expected = || format!("a number from {} to {}", range.start(), range.end());
    if range.contains(&value) { Ok(value) } else { Err(invalid(name, expected())) }
}

fn invalid(name: &'static str, expected: String) -> Error {
    Error::Setting { name, expected }
}
