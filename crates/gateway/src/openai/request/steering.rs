//! The fields of a request that become its order's steering.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use tollgate_constraints::{Constraint, Preferences};

use super::fields::Fields;
use crate::openai::error::ApiError;

/// Their ranges are checked when they are compiled.
pub fn preferences(fields: &mut Fields) -> Result<Preferences, ApiError> {
    let mut number =
        |name, default| Ok::<_, ApiError>(fields.take(name, "a number")?.unwrap_or(default));
    let plain = Preferences::default();
    Ok(Preferences {
        min_p: number("min_p", plain.min_p)?,
        presence_penalty: number("presence_penalty", plain.presence_penalty)?,
        frequency_penalty: number("frequency_penalty", plain.frequency_penalty)?,
        repetition_penalty: number("repetition_penalty", plain.repetition_penalty)?,
        top_k: fields.take("top_k", "a whole number")?.unwrap_or(plain.top_k),
        logit_bias: logit_bias(fields)?,
        constraint: constraint(fields)?,
    })
}

/// The field that asked for `constraint`.
pub fn param_of(constraint: Option<&Constraint>) -> &'static str {
    match constraint {
        Some(Constraint::Regex(_)) => "structured_outputs.regex",
        _ => "response_format",
    }
}

fn logit_bias(fields: &mut Fields) -> Result<BTreeMap<u32, f64>, ApiError> {
    Ok(fields.take_filled("logit_bias", "an object from token ids to numbers")?.unwrap_or_default())
}

fn constraint(fields: &mut Fields) -> Result<Option<Constraint>, ApiError> {
    let regex = fields.inner("structured_outputs", "regex", "a regular expression")?;
    match (regex, response_format(fields)?) {
        (Some(_), Some(_)) => {
            Err(fields.invalid("structured_outputs", "left out if response_format asks for JSON"))
        }
        (regex, schema) => Ok(regex.map(Constraint::Regex).or(schema.map(Constraint::Schema))),
    }
}

fn response_format(fields: &mut Fields) -> Result<Option<Value>, ApiError> {
    const TYPES: &str = "text, json_object or json_schema";
    let Some(format) = fields.take_filled("response_format", "an object")? else { return Ok(None) };
    let mut format = Fields::of("response_format", format)?;
    let schema = match format.require::<String>("type", TYPES)?.as_str() {
        "text" => None,
        "json_object" => Some(json!({"type": "object"})),
        "json_schema" => {
            let described = format.require("json_schema", "an object with a schema")?;
            let mut described = Fields::of("response_format.json_schema", described)?;
            // Every schema is enforced strictly, and the model sees neither label.
            for label in ["name", "description", "strict"] {
                described.take::<Value>(label, "any value")?;
            }
            let schema = described.require("schema", "a JSON schema")?;
            described.finish()?;
            Some(schema)
        }
        _ => return Err(format.invalid("type", TYPES)),
    };
    format.finish().map(|()| schema)
}
