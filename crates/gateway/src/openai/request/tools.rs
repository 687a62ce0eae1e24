//! The tools that a request offers, and how far its answer is held to them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde_json::{Value, json};
use tollgate_constraints::{Calls, Constraint, Otherwise};
use tollgate_model_import::{CallFormat, Json};

use super::fields::Fields;
use super::parameter_types::ParameterTypes;
use crate::openai::error::ApiError;

/// OpenAI's limits.
const MAX_TOOLS: usize = 128;
pub const MAX_NAME_BYTES: usize = 128;

/// The tools that the answer may call. There is at least one.
#[derive(Clone, Debug, PartialEq)]
pub struct Tools {
    pub callable: Vec<Tool>,
    /// Whether the answer must call one.
    pub is_forced: bool,
    /// Whether it may make several calls.
    pub is_parallel: bool,
    /// The order's steering, which stands for the schemas once those have been shed.
    pub steering: Arc<[u32]>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Tool {
    pub name: String,
    pub parameters: Value,
    pub is_strict: bool,
    /// What stays known of `parameters` once they have been shed.
    pub types: Arc<ParameterTypes>,
}

/// All that the model is told of tools. See [`Conversation`](tollgate_model_import::Conversation).
#[derive(Default)]
pub struct Described {
    pub tools: Vec<Json>,
    pub examples: BTreeMap<String, Json>,
}

impl Tools {
    /// The tools that may be called, and all that the model is told of. With `none` it hears of no tool.
    pub fn read(fields: &mut Fields) -> Result<(Option<Self>, Described), ApiError> {
        let mut described = Described::default();
        let tools = fields.list("tools")?.into_iter().map(|it| tool(it, &mut described));
        let mut callable: Vec<_> = tools.collect::<Result<_, _>>()?;
        let names = BTreeSet::from_iter(callable.iter().map(|tool| tool.name.clone()));
        if names.len() < callable.len() || callable.len() > MAX_TOOLS {
            return Err(fields
                .invalid("tools", &format!("at most {MAX_TOOLS} tools, each with its own name")));
        }
        let mut is_parallel = fields.take("parallel_tool_calls", "true or false")?.unwrap_or(true);
        let choice =
            fields.take_filled("tool_choice", "a string or an object")?.unwrap_or(json!("auto"));
        let expected = "none, auto, or required or a function if `tools` has it";
        let (mode, allowed) = match choice["type"].as_str() {
            Some("function") => {
                is_parallel = false;
                (Some("required"), Some(std::slice::from_ref(&choice)))
            }
            Some("allowed_tools") => {
                let allowed = choice.get("allowed_tools").unwrap_or(&choice);
                (
                    allowed["mode"].as_str(),
                    Some(allowed["tools"].as_array().map_or(&[][..], Vec::as_slice)),
                )
            }
            _ => (choice.as_str(), None),
        };
        if let Some(allowed) = allowed {
            let allowed =
                allowed.iter().map(|it| it.get("function").unwrap_or(it)["name"].as_str());
            let allowed = allowed.map(|name| name.filter(|&name| names.contains(name)));
            let allowed: Option<BTreeSet<_>> = allowed.collect();
            let allowed = allowed.ok_or_else(|| fields.invalid("tool_choice", expected))?;
            callable.retain(|tool| allowed.contains(tool.name.as_str()));
        }
        match mode {
            Some("none") => Ok((None, Described::default())),
            Some("auto") if callable.is_empty() => Ok((None, Described::default())),
            Some(mode @ ("auto" | "required")) if !callable.is_empty() => {
                let is_forced = mode == "required";
                Ok((
                    Some(Self { callable, is_forced, is_parallel, steering: Arc::default() }),
                    described,
                ))
            }
            _ => Err(fields.invalid("tool_choice", expected)),
        }
    }

    /// Whether an automaton holds the calls even if nothing else is asked of the answer.
    pub fn are_held(&self) -> bool {
        self.is_forced || self.callable.iter().any(|tool| tool.is_strict)
    }

    /// What holds the answer. `schema` is for an answer that calls no tool, and `is_reasoning` says
    /// whether the prompt has opened the reasoning.
    pub fn constraint(
        &self,
        format: &CallFormat,
        schema: Option<Value>,
        is_reasoning: bool,
    ) -> Option<Constraint> {
        let otherwise = match schema {
            _ if self.is_forced => Otherwise::Nothing,
            Some(schema) => Otherwise::Schema(schema),
            None if self.are_held() => Otherwise::Text { is_reasoning },
            None => return None,
        };
        let held = |tool: &Tool| {
            let is_held = self.is_forced || tool.is_strict;
            (tool.name.clone(), is_held.then(|| tool.parameters.clone()))
        };
        let CallFormat { open, middle, between, close, .. } = format.clone();
        let is_parallel = self.is_parallel;
        let tools = self.callable.iter().map(held).collect();
        Some(Constraint::Calls(Calls {
            open,
            middle,
            between,
            close,
            is_parallel,
            tools,
            otherwise,
        }))
    }
}

/// One tool. It is added to those that are `described`.
fn tool(mut fields: Fields, described: &mut Described) -> Result<Tool, ApiError> {
    require_function(&mut fields)?;
    let function = fields.object("function")?;
    let mut function =
        function.ok_or_else(|| fields.invalid("function", "an object with a name"))?;
    let expected = format!("1 to {MAX_NAME_BYTES} letters, digits or any of _-.:/");
    let name: String = function.require("name", &expected)?;
    let is_allowed = |it: char| it.is_alphanumeric() || "_-.:/".contains(it);
    if !(1..=MAX_NAME_BYTES).contains(&name.len()) || !name.chars().all(is_allowed) {
        return Err(function.invalid("name", &expected));
    }
    let description: Option<String> = function.take("description", "a string")?;
    let parameters =
        function.take_filled::<serde_json::Map<_, _>>("parameters", "a JSON schema")?;
    let none = || json!({"type": "object", "properties": {}, "additionalProperties": false});
    let parameters = parameters.map_or_else(none, Value::Object);
    let told = json!({"name": name, "description": description.unwrap_or_default(), "parameters": parameters});
    described.tools.push(json!({"type": "function", "function": told}).into());
    if let Some(examples) = function.take_filled::<Vec<Value>>("input_examples", "a list")? {
        described.examples.insert(name.clone(), Value::from(examples).into());
    }
    // The model is told of every tool from the start.
    function.flag("defer_loading")?;
    let types = Arc::new(ParameterTypes::of(&parameters));
    let tool = Tool { name, parameters, is_strict: function.flag("strict")?, types };
    function.finish_item()?;
    fields.finish_item().map(|()| tool)
}

pub fn require_function(tool: &mut Fields) -> Result<(), ApiError> {
    const EXPECTED: &str = "`function`, since the gateway runs no tools itself";
    let is_function = tool.require::<String>("type", EXPECTED)? == "function";
    if is_function { Ok(()) } else { Err(tool.invalid("type", EXPECTED)) }
}
