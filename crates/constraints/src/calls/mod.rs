//! The automaton for calls of tools. It holds each call to its tool's schema, and nothing else that the
//! request has left free.

mod free_text;
mod leads;
mod unlike;

use serde_json::{Value, json};

use self::free_text::{FreeText, Spot};
pub use self::leads::is_name_byte;
use self::leads::{Leads, Watch};
use self::unlike::unlike_calls;
use crate::error::{Deadline, Error};
use crate::json::{self, Limits};
use crate::nfa::{Grammar, Nfa, State};

/// The tags between which a model reasons, before it answers.
pub const REASONING_TAGS: [&str; 2] = ["<think>", "</think>"];

/// An output that calls tools. It reads `open`, a name, `middle` and the arguments. Each further call
/// reads `between`, a name, `middle` and the arguments. Then comes `close`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Calls {
    /// What comes before the first name. It is not empty, and begins with no white space.
    pub open: String,
    /// What comes between a name and its arguments.
    pub middle: String,
    /// What comes between one call's arguments and the next name, if the format has a way to go on.
    pub between: Option<String>,
    /// What comes after the last arguments.
    pub close: String,
    /// Whether there may be several calls.
    pub is_parallel: bool,
    /// Each tool's name, and the schema of its arguments. With none, they are whatever the model writes.
    pub tools: Vec<(String, Option<Value>)>,
    /// What the output may be instead.
    pub otherwise: Otherwise,
}

/// What an output that calls no tool may be.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Otherwise {
    /// A call is forced.
    Nothing,
    /// Any text, which may also surround calls. Reasoning at its start has no calls.
    Text {
        /// Whether the prompt has opened the reasoning.
        is_reasoning: bool,
    },
    /// JSON that is valid under this schema, and does not begin exactly as a call does.
    Schema(Value),
}

impl Calls {
    /// What to try until the automaton fits an order, from the most exact to the smallest.
    pub(crate) fn ladder(&self, grammar: Grammar) -> Vec<(Limits, Watch)> {
        let (exact, smallest): (&[_], _) = if !self.has_free_arguments() && !self.is_among_text() {
            (&[], Watch::HeldCalls)
        } else if self.is_tagged() {
            (&[Watch::HeldCalls], Watch::Opening)
        } else {
            (&[Watch::HeldCalls], Watch::Initials)
        };
        let exact = exact.iter().map(|&watch| (Limits::LADDER[0], watch));
        exact.chain(Limits::ladder(grammar).into_iter().map(|limits| (limits, smallest))).collect()
    }

    fn has_free_arguments(&self) -> bool {
        self.tools.iter().any(|(_, schema)| schema.is_none())
    }

    fn is_among_text(&self) -> bool {
        matches!(self.otherwise, Otherwise::Text { .. })
    }

    /// Whether free calls must be found in the text, so that a call which their arguments quote is not held. A quoted
    /// tag is in a string, where the escapes keep it from beginning a call.
    fn follows_free_calls(&self) -> bool {
        self.has_free_arguments() && self.is_among_text() && !self.is_tagged()
    }

    /// Whether every call opens with a tag such as `<tool_call>` or `[TOOL_CALLS]`, and so is unlike any JSON.
    fn is_tagged(&self) -> bool {
        matches!(self.open.as_bytes(), [b'<', ..] | [b'[', b'A'..=b'Z', ..])
            && leads::later_opening(self).is_none()
    }

    /// Whether a call stands alone as one JSON object, and the output may be any such.
    fn is_every_call_an_answer(&self) -> bool {
        let call = format!("{}f{}{{}}{}", self.open, self.middle, self.close);
        self.otherwise == Otherwise::Schema(json!({"type": "object"}))
            && self.between.is_none()
            && call.parse().is_ok_and(|it: Value| it.is_object())
    }

    pub(crate) fn write(
        &self,
        nfa: &mut Nfa,
        limits: Limits,
        watch: Watch,
        deadline: Deadline,
    ) -> Result<State, Error> {
        nfa.is_revised = true;
        nfa.edition = usize::from(self.has_free_arguments() && !self.is_tagged());
        let names = nfa.junction()?;
        let arguments = self.tools.iter().map(|_| nfa.junction()).collect::<Result<Vec<_>, _>>()?;
        let rest = self.rest(nfa, names)?;
        let leads = Leads::new(self, watch, names, &arguments);
        let is_among_text = self.is_among_text();
        let mut free = FreeText::new(leads, (!is_among_text).then_some(rest));
        // Each byte of a name takes a whole row, so the smallest automaton leaves free calls to the schema if it can.
        let leaves_free_calls = watch == Watch::Initials && self.is_every_call_an_answer();
        let has_branch = |(_, schema): &(_, Option<_>)| schema.is_some() || !leaves_free_calls;
        let start = match &self.otherwise {
            Otherwise::Nothing => nfa.text(&self.open, names)?,
            Otherwise::Text { is_reasoning } => free.write(nfa, Spot::first(*is_reasoning))?,
            Otherwise::Schema(schema) => {
                let calls = nfa.text(&self.open, names)?;
                let instead = json::write(nfa, schema, false, limits, deadline, nfa.end)?;
                let lead =
                    |(name, _): &(String, _)| format!("{}{name}{}{{", self.open, self.middle);
                let leads = Vec::from_iter(self.tools.iter().filter(|it| has_branch(it)).map(lead));
                let instead = unlike_calls(nfa, &leads, deadline, instead)?;
                nfa.either([calls, instead])?
            }
        };
        let after =
            if is_among_text && self.is_parallel { free.write(nfa, Spot::TEXT)? } else { rest };
        for ((name, schema), junction) in
            self.tools.iter().zip(arguments).filter(|it| has_branch(it.0))
        {
            let arguments = match schema {
                Some(schema) => held(nfa, name, schema, limits, deadline, after)?,
                None => {
                    let spot = if is_among_text { Spot::TEXT } else { Spot::ARGUMENTS };
                    let inside = free.write(nfa, spot)?;
                    nfa.text("{", inside)?
                }
            };
            nfa.link(junction, arguments)?;
            let named = nfa.text(&format!("{name}{}", self.middle), arguments)?;
            nfa.link(names, named)?;
        }
        Ok(start)
    }

    /// What follows a call's arguments where no text may: the way back to the `names`, or `close` and the end.
    fn rest(&self, nfa: &mut Nfa, names: State) -> Result<State, Error> {
        let close = nfa.text(&self.close, nfa.end)?;
        let between = self.between.as_ref().filter(|_| self.is_parallel);
        let again = between.map(|between| nfa.text(between, names)).transpose()?;
        nfa.either(again.into_iter().chain([close]))
    }
}

/// The arguments of the tool `name`, as an object that fits its `schema`.
fn held(
    nfa: &mut Nfa,
    name: &str,
    schema: &Value,
    limits: Limits,
    deadline: Deadline,
    next: State,
) -> Result<State, Error> {
    match json::write(nfa, schema, true, limits, deadline, next) {
        Err(Error::Schema(what)) => Err(Error::Schema(format!("{what} in the tool `{name}`"))),
        Ok(arguments) if arguments == nfa.dead => {
            Err(Error::schema(format!("no object that fits the tool `{name}`")))
        }
        other => other,
    }
}
