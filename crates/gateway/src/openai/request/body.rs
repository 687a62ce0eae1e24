//! From the bytes of a body to JSON, within bounded memory.

use axum::http::StatusCode;
use serde_json::Value;
use tollgate_model_import::Json;

use super::bounds::{is_long_integer, is_misread, round_inwards};
use crate::openai::error::ApiError;

/// Once it is parsed, an object takes over 400 bytes, however few it has in the body.
const MAX_CONTAINERS: usize = 16_384;
/// Twice the tokens of the longest context. Each takes 72 bytes, or about 120 with a name.
const MAX_VALUES: usize = 1 << 18;
/// A template's process reads a conversation as JSON again, some levels further down, and reads 128.
const MAX_DEPTH: usize = 100;

/// How much JSON has been parsed for one request.
#[derive(Default)]
pub struct Room {
    containers: usize,
    values: usize,
}

impl Room {
    pub fn parse(&mut self, body: &[u8]) -> Result<Value, ApiError> {
        // Some tools on Windows write a byte-order mark.
        let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
        self.take_up(body)?;
        serde_json::from_slice(&without_lone_surrogates(body)).map_err(|error| {
            let message = format!("the body is not JSON: {error}");
            ApiError::new(StatusCode::BAD_REQUEST, "invalid_json", message)
        })
    }

    /// Refuses a body that would take far more memory than its length, before it does.
    fn take_up(&mut self, body: &[u8]) -> Result<(), ApiError> {
        let (mut depth, mut deepest) = (0_usize, 0);
        let mut is_in_string = false;
        let mut bytes = body.iter();
        while let Some(byte) = bytes.next() {
            match byte {
                b'"' => is_in_string = !is_in_string,
                b'\\' => _ = bytes.next(),
                _ if is_in_string => {}
                b'{' | b'[' => {
                    self.containers += 1;
                    depth += 1;
                    deepest = deepest.max(depth);
                }
                b'}' | b']' => depth = depth.saturating_sub(1),
                b',' => self.values += 1,
                _ => {}
            }
        }
        if self.containers > MAX_CONTAINERS || self.values > MAX_VALUES {
            let message = format!(
                "the body may have at most {MAX_CONTAINERS} objects and lists, and {MAX_VALUES} values"
            );
            return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "request_too_large", message));
        }
        if deepest > MAX_DEPTH {
            let message = format!("the body may nest at most {MAX_DEPTH} deep");
            return Err(ApiError::new(StatusCode::BAD_REQUEST, "invalid_json", message));
        }
        Ok(())
    }
}

/// A whole body or schema, in which long integers are floats, and bounds are [rounded inwards](round_inwards).
///
/// If either has changed anything, there is a second reading for the template. It has the bounds as they were, and
/// [all the digits](with_exact_integers) of integers.
pub fn readings(json: &[u8]) -> Result<(Value, Option<Value>), ApiError> {
    let parse = |json: &[u8]| Room::default().parse(json);
    let mut rounded = parse(json)?;
    let has_moved = match with_marks(json, is_misread) {
        Some(marked) => round_inwards(&mut rounded, &parse(&marked)?),
        None => false,
    };
    let exact = with_exact_integers(json).or_else(|| has_moved.then(|| json.to_vec()));
    Ok((rounded, exact.as_deref().map(parse).transpose()?))
}

/// A schema that stands alone, read as one in a request is.
pub fn read_schema(text: &str) -> Result<Value, String> {
    readings(text.as_bytes()).map(|(rounded, _)| rounded).map_err(|error| error.message)
}

/// The same `json` with each integer that would be rounded [as a marked string](Json::INTEGER_MARK), if it has any.
pub fn with_exact_integers(json: &[u8]) -> Option<Vec<u8>> {
    with_marks(json, is_long_integer)
}

/// The same `json` with each number that `is_wanted` as a marked string, if it has any.
fn with_marks(json: &[u8], is_wanted: fn(&str) -> bool) -> Option<Vec<u8>> {
    let mut marked = Vec::new();
    let mut is_in_string = false;
    let mut rest = json;
    while let Some(&first) = rest.first() {
        is_in_string ^= first == b'"';
        let length = match first {
            b'\\' => rest.len().min(2),
            _ if is_in_string => 1,
            _ => rest.iter().take_while(|it| b"0123456789+-.eE".contains(it)).count().max(1),
        };
        let word;
        (word, rest) = rest.split_at(length);
        match str::from_utf8(word).ok().filter(|word| is_wanted(word)) {
            Some(digits) => marked.extend(format!("\"{}{digits}\"", Json::INTEGER_MARK).bytes()),
            None => marked.extend(word),
        }
    }
    (marked.len() > json.len()).then_some(marked)
}

/// JavaScript that cuts a string within an emoji writes half a surrogate pair. Each becomes U+FFFD.
fn without_lone_surrogates(body: &[u8]) -> Vec<u8> {
    const ESCAPE: usize = r"\ud83d".len();
    let unit = |at: usize| {
        let digits = body.get(at..at + ESCAPE)?.strip_prefix(br"\u")?;
        u16::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
    };
    let mut mended = body.to_vec();
    let mut at = 0;
    while at < body.len() {
        at += match (body[at], unit(at)) {
            (_, Some(0xd800..=0xdbff)) if matches!(unit(at + ESCAPE), Some(0xdc00..=0xdfff)) => {
                2 * ESCAPE
            }
            (_, Some(0xd800..=0xdfff)) => {
                mended[at..at + ESCAPE].copy_from_slice(br"\ufffd");
                ESCAPE
            }
            (b'\\', _) => 2,
            _ => 1,
        };
    }
    mended
}
