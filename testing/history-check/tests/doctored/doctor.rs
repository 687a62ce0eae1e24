//! Ways to find a line of the real history, and to change it.

use serde_json::{Value, json};
use tollgate_history_check::{Report, check};

pub const REAL: &str = include_str!("../testdata/history.jsonl");
pub const OTHER: &str = "abababababababababababababababababababababababababababababababab";

pub struct History(pub Vec<Value>);

/// Whether `value` has all that `pattern` has. In a list, any item will do.
fn matches(value: &Value, pattern: &Value) -> bool {
    match (value, pattern) {
        (Value::Array(items), Value::Object(_)) => items.iter().any(|it| matches(it, pattern)),
        (_, Value::Object(fields)) => fields.iter().all(|(name, it)| matches(&value[name], it)),
        _ => value == pattern,
    }
}

/// Overwrites what `changes` names. In a list, it changes every item.
fn overwrite(value: &mut Value, changes: &Value) {
    match (value, changes) {
        (Value::Array(items), Value::Object(_)) => {
            items.iter_mut().for_each(|it| overwrite(it, changes));
        }
        (value, Value::Object(fields)) => {
            fields.iter().for_each(|(name, it)| overwrite(&mut value[name], it));
        }
        (value, _) => *value = changes.clone(),
    }
}

impl History {
    pub fn real() -> Self {
        Self::parse(REAL)
    }

    pub fn parse(text: &str) -> Self {
        Self(text.lines().map(|line| serde_json::from_str(line).unwrap()).collect())
    }

    /// The last line that matches.
    fn line(&mut self, pattern: &Value) -> &mut Value {
        let found = self.0.iter_mut().rfind(|line| matches(line, pattern));
        found.unwrap_or_else(|| panic!("no line is like {pattern}"))
    }

    pub fn field(mut self, pattern: Value, pointer: &str) -> Value {
        self.line(&pattern).pointer(pointer).unwrap().clone()
    }

    pub fn change(mut self, pattern: Value, changes: Value) -> Self {
        overwrite(self.line(&pattern), &changes);
        self
    }

    /// Adds a changed copy of a line, as of a second after all the others.
    pub fn repeat(mut self, pattern: Value, changes: Value) -> Self {
        let at_us =
            self.line(&json!({ "kind": "overview" }))["at_us"].as_i64().unwrap() + 1_000_000;
        let mut copy = self.line(&pattern).clone();
        overwrite(&mut copy, &json!({ "sent_us": at_us, "returned_us": at_us + 1 }));
        overwrite(&mut copy, &changes);
        self.0.push(copy);
        self
    }

    pub fn without(mut self, pattern: Value) -> Self {
        self.0.retain(|line| !matches(line, &pattern));
        self
    }

    pub fn report(&self) -> Report {
        let text: String = self.0.iter().map(|line| format!("{line}\n")).collect();
        check(text.as_bytes()).unwrap()
    }

    pub fn keeps(self, name: &str) -> bool {
        self.report().checks.iter().any(|finding| finding.name == name && finding.broken == 0)
    }

    #[track_caller]
    pub fn breaks(self, name: &str) {
        let report = self.report();
        let finding = report.checks.iter().find(|finding| finding.name == name).unwrap();
        assert!(finding.broken > 0 && !report.violations.is_empty(), "{report}");
    }
}

pub fn change(pattern: Value, changes: Value) -> History {
    History::real().change(pattern, changes)
}

pub fn repeat(pattern: Value, changes: Value) -> History {
    History::real().repeat(pattern, changes)
}

pub fn field(pattern: Value, pointer: &str) -> Value {
    History::real().field(pattern, pointer)
}

pub fn read(status: &str) -> Value {
    json!({ "kind": "read", "status": status })
}

pub fn transaction(name: &str, outcome: &str) -> Value {
    json!({ "acts": { "act": name, "outcome": outcome } })
}

pub fn refusing(why: &str) -> Value {
    json!({ "acts": { "outcome": "refused", "refusal": why, "receipt": null } })
}

pub fn event(name: &str) -> Value {
    json!({ "events": { "event": name } })
}

pub fn kind(name: &str) -> Value {
    json!({ "kind": name })
}

pub fn won_by_step() -> Value {
    json!({ "kind": "read", "by": "step" })
}
