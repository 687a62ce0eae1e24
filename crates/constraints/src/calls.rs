//! The automaton for calls of tools, each held to its tool's schema.

use serde_json::Value;

use crate::error::{Deadline, Error};
use crate::json::{self, Limits};
use crate::nfa::{Nfa, State};

/// An output that calls tools. It reads `open`, a name, `middle` and the arguments. Each further call
/// reads `between`, a name, `middle` and the arguments. Then comes `close`, and the end.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Calls {
    /// What comes before the first name.
    pub open: String,
    /// What comes between a name and its arguments.
    pub middle: String,
    /// What comes between one call's arguments and the next name. With none there is only one call.
    pub between: Option<String>,
    /// What comes after the last arguments.
    pub close: String,
    /// Each tool's name, and the schema of its arguments.
    pub tools: Vec<(String, Value)>,
    /// What the output may be instead.
    pub otherwise: Otherwise,
}

/// What an output that calls no tool may be.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Otherwise {
    /// A call is forced.
    Nothing,
    /// Any text. Once it has the first `marker` bytes of `open`, the rest must be calls.
    Text {
        /// It is above zero.
        marker: usize,
    },
    /// JSON that is valid under this schema.
    Schema(Value),
}

impl Calls {
    pub(crate) fn write(
        &self,
        nfa: &mut Nfa,
        limits: Limits,
        deadline: Deadline,
    ) -> Result<State, Error> {
        let (call, after) = (nfa.junction()?, nfa.junction()?);
        let close = nfa.text(&self.close, nfa.end)?;
        nfa.link(after, close)?;
        if let Some(between) = &self.between {
            let again = nfa.text(between, call)?;
            nfa.link(after, again)?;
        }
        for (name, schema) in &self.tools {
            let arguments = json::write(nfa, schema, true, limits, deadline, after).map_err(
                |error| match error {
                    Error::Schema(what) => Error::Schema(format!("{what} in the tool `{name}`")),
                    other => other,
                },
            )?;
            if arguments == nfa.dead {
                return Err(Error::schema(format!("no object that fits the tool `{name}`")));
            }
            let named = nfa.text(&format!("{name}{}", self.middle), arguments)?;
            nfa.link(call, named)?;
        }
        let instead = match &self.otherwise {
            Otherwise::Nothing => nfa.dead,
            Otherwise::Schema(schema) => {
                json::write(nfa, schema, false, limits, deadline, nfa.end)?
            }
            Otherwise::Text { marker } => {
                let (marker, rest) = self.open.split_at(*marker);
                let rest = nfa.text(rest, call)?;
                return text_until(nfa, marker.as_bytes(), rest);
            }
        };
        let calls = nfa.text(&self.open, call)?;
        nfa.either([calls, instead])
    }
}

/// Any text without `marker`, or else the text up to the end of the first `marker` and then `next`.
fn text_until(nfa: &mut Nfa, marker: &[u8], next: State) -> Result<State, Error> {
    // One state for each count of the marker's bytes with which the text ends.
    let states = marker.iter().map(|_| nfa.junction()).chain([Ok(next)]);
    let states = states.collect::<Result<Vec<_>, _>>()?;
    for matched in 0..marker.len() {
        nfa.link(states[matched], nfa.end)?;
        let matched_after = |&byte: &u8| {
            let text = [&marker[..matched], &[byte]].concat();
            (0..=text.len()).rfind(|&count| text.ends_with(&marker[..count])).unwrap_or(0)
        };
        let bytes = Vec::from_iter(0..=u8::MAX);
        for run in bytes.chunk_by(|a, b| matched_after(a) == matched_after(b)) {
            let step = nfa.byte(run[0]..=run[run.len() - 1], states[matched_after(&run[0])])?;
            nfa.link(states[matched], step)?;
        }
    }
    Ok(states[0])
}
