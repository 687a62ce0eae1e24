//! A model's settings, under GGUF's keys.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::refusal::Refusal;

#[derive(Default)]
pub(crate) struct Metadata(BTreeMap<String, Value>);

pub(crate) enum Value {
    Integer(i128),
    FloatBits(u32),
    Flag(bool),
    Text(String),
    /// Only the tokenizer needs the elements, so they are left in the file.
    Array {
        element_type: u32,
        len: u32,
        place: Range<u64>,
    },
    Unused,
}

/// What a list in the metadata holds.
#[derive(Clone, Copy)]
#[repr(u32)]
pub(crate) enum Element {
    U32 = 4,
    I32 = 5,
    F32 = 6,
    Text = 8,
}

impl Metadata {
    /// Returns the value that the key had before.
    pub fn insert(&mut self, key: String, value: Value) -> Option<Value> {
        self.0.insert(key, value)
    }

    /// In alphabetical order.
    pub fn keys(&self) -> impl Iterator<Item = &str> {
        self.0.keys().map(String::as_str)
    }

    pub fn flag(&self, key: &str) -> Result<Option<bool>, Refusal> {
        self.get(key, |value| match value {
            Value::Flag(flag) => Some(*flag),
            _ => None,
        })
    }

    pub fn text(&self, key: &str) -> Result<Option<&str>, Refusal> {
        self.get(key, |value| match value {
            Value::Text(text) => Some(text.as_str()),
            _ => None,
        })
    }

    pub fn count(&self, key: &str) -> Result<Option<u32>, Refusal> {
        self.get(key, |value| match value {
            Value::Integer(integer) => u32::try_from(*integer).ok(),
            _ => None,
        })
    }

    /// The bit pattern of a 32-bit float.
    pub fn float_bits(&self, key: &str) -> Result<Option<u32>, Refusal> {
        self.get(key, |value| match value {
            Value::FloatBits(bits) => Some(*bits),
            _ => None,
        })
    }

    pub fn array_len(&self, key: &str, element: Element) -> Result<Option<u32>, Refusal> {
        self.get(key, |value| match value {
            Value::Array { element_type, len, .. } if *element_type == element as u32 => Some(*len),
            _ => None,
        })
    }

    pub(super) fn get<'a, T>(
        &'a self,
        key: &str,
        extract: impl FnOnce(&'a Value) -> Option<T>,
    ) -> Result<Option<T>, Refusal> {
        let wrong = || Refusal::Damaged(format!("{key} has the wrong type or range"));
        self.0.get(key).map(|value| extract(value).ok_or_else(wrong)).transpose()
    }
}
