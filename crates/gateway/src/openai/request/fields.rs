//! Taking a JSON object apart, with errors that name the field at fault.

use serde::de::DeserializeOwned;
use serde_json::{Map, Value, json};

use crate::openai::error::ApiError;

/// The fields of a JSON object that have not been read yet.
pub struct Fields {
    /// How errors name the object; empty for the body itself.
    path: String,
    unread: Map<String, Value>,
}

impl Fields {
    pub fn of(path: &str, value: Value) -> Result<Self, ApiError> {
        let Value::Object(unread) = value else {
            let name = if path.is_empty() { "body" } else { path };
            return Err(ApiError::bad(name, "invalid_type", format!("`{name}` must be an object")));
        };
        Ok(Self { path: path.to_owned(), unread })
    }

    fn param(&self, name: &str) -> String {
        if self.path.is_empty() { name.to_owned() } else { format!("{}.{name}", self.path) }
    }

    pub fn invalid(&self, name: &str, expected: &str) -> ApiError {
        let param = self.param(name);
        ApiError::bad(&param, "invalid_value", format!("`{param}` must be {expected}"))
    }

    pub fn take<T: DeserializeOwned>(
        &mut self,
        name: &str,
        expected: &str,
    ) -> Result<Option<T>, ApiError> {
        let value = match self.unread.swap_remove(name).unwrap_or_default() {
            // Languages with one type of number write 40 as `40.0`.
            Value::Number(it) if it.is_f64() => match it.as_f64() {
                Some(it) if it.fract() == 0.0 && it.abs() < 1e15 => (it as i64).into(),
                _ => it.into(),
            },
            value => value,
        };
        serde_json::from_value(value).map_err(|_| self.invalid(name, expected))
    }

    /// The same, but an empty string, list or object is none.
    pub fn take_filled<T: DeserializeOwned>(
        &mut self,
        name: &str,
        expected: &str,
    ) -> Result<Option<T>, ApiError> {
        if self.unread.get(name).is_some_and(is_empty) {
            self.unread.swap_remove(name);
        }
        self.take(name, expected)
    }

    pub fn require<T: DeserializeOwned>(
        &mut self,
        name: &str,
        expected: &str,
    ) -> Result<T, ApiError> {
        self.take(name, expected)?.ok_or_else(|| {
            let param = self.param(name);
            let message = format!("`{param}` is missing; it must be {expected}");
            ApiError::bad(&param, "missing_required_parameter", message)
        })
    }

    /// The one field that is honoured inside the object `outer`.
    pub fn inner<T: DeserializeOwned>(
        &mut self,
        outer: &str,
        name: &str,
        expected: &str,
    ) -> Result<Option<T>, ApiError> {
        let Some(object) = self.take_filled(outer, "an object")? else { return Ok(None) };
        let mut fields = Self::of(outer, object)?;
        let value = fields.take_filled(name, expected)?;
        fields.finish().map(|()| value)
    }

    /// Fails if a field that is left over would have changed the answer.
    pub fn finish(self) -> Result<(), ApiError> {
        let Some((name, _)) = self.unread.iter().find(|(name, v)| !changes_nothing(name, v)) else {
            return Ok(());
        };
        let param = self.param(name);
        let message = format!("`{param}` cannot be honoured in a run that can be checked; omit it");
        Err(ApiError::bad(&param, "unsupported_parameter", message))
    }
}

fn is_empty(value: &Value) -> bool {
    *value == json!("") || *value == json!([]) || *value == json!({})
}

/// Whether leaving this field out would mean the same. Clients send many settings at their
/// defaults, and labels that are not settings at all.
fn changes_nothing(name: &str, value: &Value) -> bool {
    value.is_null()
        || match name {
            // Not any field that is empty: an empty schema asks for JSON.
            "tools"
            | "functions"
            | "tool_calls"
            | "annotations"
            | "stop_token_ids"
            | "bad_words"
            | "chat_template_kwargs"
            | "extra_body" => is_empty(value),
            "min_tokens" => value == 0,
            "user" | "metadata" | "safety_identifier" | "prompt_cache_key" => true,
            "parallel_tool_calls" => true,
            "n" | "best_of" => value == 1,
            "echo" | "store" | "include_obfuscation" => value == false,
            "suffix" => value == "",
            "tool_choice" | "function_call" => value == "none" || value == "auto",
            "service_tier" => value == "auto" || value == "default",
            "modalities" => *value == json!(["text"]),
            _ => false,
        }
}
