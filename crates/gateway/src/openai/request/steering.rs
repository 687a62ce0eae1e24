//! The fields of a request that become its order's steering.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use tollgate_constraints::{Constraint, Preferences};

use super::body::read_schema;
use super::fields::Fields;
use crate::openai::error::ApiError;

/// All but the constraint. Their ranges are checked when they are compiled.
pub fn preferences(fields: &mut Fields) -> Result<Preferences, ApiError> {
    // That is llama.cpp's name for it.
    fields.rename("repeat_penalty", "repetition_penalty")?;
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
        ..plain
    })
}

fn logit_bias(fields: &mut Fields) -> Result<BTreeMap<u32, f64>, ApiError> {
    Ok(fields.take_filled("logit_bias", "an object from token ids to numbers")?.unwrap_or_default())
}

/// The constraint, and the field that asked for it. vLLM has two spellings of its own.
pub fn constraint(fields: &mut Fields) -> Result<Option<(&'static str, Constraint)>, ApiError> {
    const STRUCTURED: [&str; 3] =
        ["structured_outputs.json", "structured_outputs.regex", "structured_outputs.choice"];
    const GUIDED: [&str; 3] = ["guided_json", "guided_regex", "guided_choice"];
    let mut asked = Vec::from_iter(
        response_format(fields)?.map(|it| ("response_format", Constraint::Schema(it))),
    );
    if let Some(mut inner) = fields.object("structured_outputs")? {
        asked.extend(vllm_constraints(&mut inner, STRUCTURED)?);
        if inner.flag("json_object")? {
            asked.push((
                "structured_outputs.json_object",
                Constraint::Schema(json!({"type": "object"})),
            ));
        }
        inner.finish()?;
    }
    asked.extend(vllm_constraints(fields, GUIDED)?);
    if let [(first, _), (second, _), ..] = asked[..] {
        return Err(fields.invalid(second, &format!("left out if `{first}` constrains the output")));
    }
    Ok(asked.pop())
}

/// `params` are the paths of the fields for a schema, a regular expression and a choice.
fn vllm_constraints(
    fields: &mut Fields,
    params: [&'static str; 3],
) -> Result<impl Iterator<Item = (&'static str, Constraint)> + use<>, ApiError> {
    let [json, regex, choice] = params.map(|path| path.rsplit('.').next().unwrap_or(path));
    let schema = match fields.take(json, "a JSON schema")? {
        Some(Value::String(text)) if text.is_empty() => None,
        Some(Value::String(text)) => {
            Some(read_schema(&text).map_err(|_| fields.invalid(json, "a JSON schema"))?)
        }
        schema => schema,
    };
    let constraints = [
        schema.map(Constraint::Schema),
        fields.take_filled(regex, "a regular expression")?.map(Constraint::Regex),
        fields.take_filled(choice, "a list of strings")?.map(Constraint::Choice),
    ];
    Ok(params.into_iter().zip(constraints).filter_map(|(param, it)| Some((param, it?))))
}

fn response_format(fields: &mut Fields) -> Result<Option<Value>, ApiError> {
    const TYPES: &str = "text, json_object or json_schema";
    let Some(mut format) = fields.object("response_format")? else { return Ok(None) };
    let schema = match format.require::<String>("type", TYPES)?.as_str() {
        "text" => None,
        // llama.cpp takes a schema here.
        "json_object" => {
            Some(format.take("schema", "a JSON schema")?.unwrap_or(json!({"type": "object"})))
        }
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
