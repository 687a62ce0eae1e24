//! Taking a JSON object apart, with errors that name the field at fault.

use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

use super::leftovers::{is_empty, objection, objection_in_item};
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

    pub fn flag(&mut self, name: &str) -> Result<bool, ApiError> {
        Ok(self.take(name, "true or false")?.unwrap_or(false))
    }

    /// The fields of the object `name`, unless it is missing or empty.
    pub fn object(&mut self, name: &str) -> Result<Option<Self>, ApiError> {
        let object = self.take_filled(name, "an object")?;
        object.map(|object| Self::of(&self.param(name), object)).transpose()
    }

    /// The fields of each object in the list `name`.
    pub fn list(&mut self, name: &str) -> Result<Vec<Self>, ApiError> {
        let items: Vec<Value> = self.take_filled(name, "a list of objects")?.unwrap_or_default();
        let path = self.param(name);
        let read = |(index, item)| Self::of(&format!("{path}[{index}]"), item);
        items.into_iter().enumerate().map(read).collect()
    }

    /// A field that is there and not null. It stays unread.
    pub fn peek(&self, name: &str) -> Option<&Value> {
        self.unread.get(name).filter(|value| !value.is_null())
    }

    /// Adds a field that another one has been rewritten as. The client must not have sent two values.
    pub fn put(&mut self, name: &str, value: Value) -> Result<(), ApiError> {
        if value.is_null() {
            return Ok(());
        }
        if self.peek(name).is_some_and(|given| *given != value) {
            return Err(
                self.invalid(name, "left out, since another field of this request says the same")
            );
        }
        self.unread.insert(name.to_owned(), value);
        Ok(())
    }

    pub fn rename(&mut self, old: &str, new: &str) -> Result<(), ApiError> {
        let value = self.unread.swap_remove(old).unwrap_or_default();
        self.put(new, value)
    }

    /// The object of the fields that have not been read.
    pub fn into_value(self) -> Value {
        self.unread.into()
    }

    /// Fails if a field that is left over would have changed the answer.
    pub fn finish(self) -> Result<(), ApiError> {
        self.finish_by(objection)
    }

    /// The same for a message, a call, a tool or a part of one.
    pub fn finish_item(self) -> Result<(), ApiError> {
        self.finish_by(objection_in_item)
    }

    /// Fails if any field is left over.
    pub fn finish_exactly(self) -> Result<(), ApiError> {
        self.finish_by(|_, _| Some("the gateway does not know it"))
    }

    fn finish_by(
        self,
        objection: fn(&str, &Value) -> Option<&'static str>,
    ) -> Result<(), ApiError> {
        for (name, value) in &self.unread {
            if let Some(why) = objection(name, value) {
                let param = self.param(&format!("{name:.64}"));
                let message = format!("`{param}` is not supported: {why}");
                return Err(ApiError::bad(&param, "unsupported_parameter", message));
            }
        }
        Ok(())
    }
}
