//! Reading a call that is one JSON object, but has other keys than its format, or has them in another order.
//!
//! Llama 3's template writes `name` and `parameters`. Its models also add `"type": "function"`, say `arguments`, and
//! nest the call under `function`.

use std::collections::BTreeMap;

use serde_json::value::RawValue;

const NAME: &[&str] = &["name", "function", "tool"];
const ARGUMENTS: &[&str] = &["arguments", "parameters", "args", "input"];
const LABELS: &[&str] = &["type", "id"];

fn keys() -> impl Iterator<Item = &'static str> {
    [NAME, ARGUMENTS, LABELS].into_iter().flatten().copied()
}

/// Whether an object may still be a call, if `character` follows `text` outside its members' keys and values.
pub fn may_go_on(text: &str, character: char) -> bool {
    let key = || text.rsplit('"').nth(1);
    match character {
        ':' => keys().any(|known| Some(known) == key()),
        _ => character.is_ascii_whitespace() || "\",{}".contains(character),
    }
}

/// The tool that `object` calls, and the arguments as they were written.
pub fn read(object: &str) -> Option<(String, &str)> {
    let (name, arguments) = match members(object)? {
        (function, None) => members(function)?,
        call => call,
    };
    Some((serde_json::from_str(name).ok()?, arguments.filter(|it| it.starts_with('{'))?))
}

/// The JSON of its name and of its arguments. An object with any other member, such as a description, is no call.
fn members(object: &str) -> Option<(&str, Option<&str>)> {
    let mut members: BTreeMap<&str, &RawValue> = serde_json::from_str(object).ok()?;
    let mut take =
        |keys: &[&str]| keys.iter().find_map(|&key| members.remove(key)).map(RawValue::get);
    let call = (take(NAME)?, take(ARGUMENTS));
    members.keys().all(|key| LABELS.contains(key)).then_some(call)
}
