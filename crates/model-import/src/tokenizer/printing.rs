//! Fractions as Python prints them: `1e-07`, where `minijinja` has `0.0000001`.
//!
//! A fraction is respelt only as it is printed, so that a template can still compare it and compute with it.

use minijinja::value::ValueKind;
use minijinja::{Environment, Error, State, Value};

use super::json::{MAX_DEPTH, SpeltNumber, fraction};

/// The variable that keeps `minijinja`'s spelling. No template can name it.
pub(super) const PLAIN_FRACTIONS: &str = "plain fractions";
/// More than any request has. By sharing their parts, a template can build values of any size.
const MAX_VALUES: usize = 1 << 19;

pub(super) fn install(jinja: &mut Environment) {
    jinja.set_formatter(|out, state, value| {
        let value = printed(state, value)?;
        minijinja::escape_formatter(out, state, &value)
    });
    jinja.add_filter("string", |state: &State, value: &Value| {
        minijinja::filters::string(state, &printed(state, value)?)
    });
}

fn printed(state: &State, value: &Value) -> Result<Value, Error> {
    let is_plain = value.kind() == ValueKind::String
        || state.lookup(PLAIN_FRACTIONS).is_some_and(|it| it.is_true());
    if is_plain { Ok(value.clone()) } else { respelt(value.clone(), 0, &mut 0) }
}

fn respelt(value: Value, depth: usize, visited: &mut usize) -> Result<Value, Error> {
    *visited += 1;
    Ok(match value.kind() {
        _ if depth > MAX_DEPTH || *visited > MAX_VALUES => value,
        ValueKind::Number if !value.is_integer() => {
            Value::from_object(SpeltNumber(fraction(&value)?))
        }
        ValueKind::Seq if !value.is_tuple() => {
            let items = value.try_iter()?.map(|item| respelt(item, depth + 1, visited));
            items.collect::<Result<Vec<_>, _>>()?.into()
        }
        ValueKind::Map => {
            let member =
                |key: Value| Ok((key.clone(), respelt(value.get_item(&key)?, depth + 1, visited)?));
            Value::from_pairs(value.try_iter()?.map(member).collect::<Result<Vec<_>, Error>>()?)
        }
        _ => value,
    })
}
