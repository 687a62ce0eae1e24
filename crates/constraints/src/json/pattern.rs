//! A schema's `pattern` and `format`, as automata over a string's characters before they are escaped.

use std::cell::RefCell;

use regex_automata::hybrid::LazyStateID;
use regex_syntax::hir::{Class, ClassUnicode, ClassUnicodeRange, Dot, Hir, HirKind, Repetition};

use crate::automaton::LazyDfa;
use crate::error::{Deadline, Error};
use crate::regex;

const MAX_DFA_BYTES: usize = 1 << 20;
/// Each look-ahead takes an automaton of its own.
pub const MAX_PATTERNS: usize = 16;
/// Any longer source has a part that is too long for an expression. Translating it may make it 20 times longer.
const MAX_SOURCE_BYTES: usize = 1 << 17;

/// A regular expression that a string must have a match of, or must not.
pub struct Pattern {
    dfa: RefCell<LazyDfa>,
    is_negated: bool,
    /// It tells two characters apart only if one of these does.
    pub classes: Vec<ClassUnicode>,
}

impl Pattern {
    /// The patterns that together mean the ECMAScript expression `source`. A look-ahead that directly
    /// follows a leading `^` becomes a pattern of its own. zod and pydantic write those.
    pub fn of_ecmascript(source: &str, deadline: Deadline) -> Result<Vec<Self>, Error> {
        deadline.check()?;
        let source = to_rust_syntax(source)?;
        let mut rest = source.strip_prefix('^').unwrap_or(&source);
        let anchor = &source[..source.len() - rest.len()];
        let mut patterns = Vec::new();
        while !anchor.is_empty()
            && patterns.len() < MAX_PATTERNS
            && (rest.starts_with("(?!") || rest.starts_with("(?="))
            && let Some((end, _)) = outer_marks(rest).next()
        {
            patterns.push(Self::new(&format!("^(?:{})", &rest[3..end]), rest.starts_with("(?!"))?);
            rest = &rest[end + 1..];
            deadline.check()?;
        }
        if !patterns.is_empty() && outer_marks(rest).any(|(_, mark)| mark == b'|') {
            return Err(Error::schema(
                "a pattern with a look-ahead in only one of its alternatives",
            ));
        }
        patterns.push(Self::new(&format!("{anchor}(?:){rest}"), false)?);
        Ok(patterns)
    }

    /// The strings in which the ECMAScript expression `source` has no match.
    pub fn excluding(source: &str) -> Result<Self, Error> {
        Self::new(&to_rust_syntax(source)?, true)
    }

    /// `source` is in Rust's syntax, and may match any part of a string.
    pub fn new(source: &str, is_negated: bool) -> Result<Self, Error> {
        let parsed = regex::parse(source).map_err(|error| match error {
            Error::Regex(why) => Error::schema(format!("a pattern that is not supported ({why})")),
            other => other,
        })?;
        let mut classes = Vec::new();
        collect_classes(&parsed, &mut classes);
        let sub = Box::new(Hir::dot(Dot::AnyChar));
        let anything = Hir::repetition(Repetition { min: 0, max: None, greedy: true, sub });
        let is_anchored =
            parsed.properties().look_set_prefix().contains(regex_syntax::hir::Look::Start);
        let before = if is_anchored { Hir::empty() } else { anything.clone() };
        let nfa = regex::to_nfa(Hir::concat(vec![before, parsed, anything]))?;
        Ok(Self { dfa: RefCell::new(LazyDfa::new(nfa, MAX_DFA_BYTES)?), is_negated, classes })
    }

    pub fn start(&self) -> LazyStateID {
        self.dfa.borrow().start
    }

    /// The state after `text`, unless no string that goes on so can fit.
    pub fn read(&self, state: LazyStateID, text: &str) -> Result<Option<LazyStateID>, Error> {
        let mut dfa = self.dfa.borrow_mut();
        let state = text.bytes().try_fold(state, |state, byte| dfa.step(state, byte))?;
        Ok((self.is_negated || !state.is_dead()).then_some(state))
    }

    pub fn accepts(&self, state: LazyStateID) -> Result<bool, Error> {
        Ok(self.dfa.borrow_mut().accepts(state)? != self.is_negated)
    }

    pub fn fits(&self, text: &str, deadline: Deadline) -> Result<bool, Error> {
        let mut state = self.start();
        // Any byte may visit the whole NFA.
        for (index, byte) in text.bytes().enumerate() {
            if index % 64 == 63 {
                deadline.check()?;
            }
            state = self.dfa.borrow_mut().step(state, byte)?;
        }
        self.accepts(state)
    }
}

pub fn class(ranges: &[(char, char)]) -> ClassUnicode {
    ClassUnicode::new(ranges.iter().map(|&(start, end)| ClassUnicodeRange::new(start, end)))
}

fn collect_classes(part: &Hir, classes: &mut Vec<ClassUnicode>) {
    let found = match part.kind() {
        HirKind::Literal(bytes) => {
            String::from_utf8_lossy(&bytes.0).chars().map(|it| class(&[(it, it)])).collect()
        }
        HirKind::Class(Class::Unicode(class)) => vec![class.clone()],
        HirKind::Class(Class::Bytes(class)) => Vec::from_iter(class.to_unicode_class()),
        // An assertion looks for the end of a word or of a line.
        HirKind::Look(look) if !matches!(look.as_char(), 'A' | 'z') => {
            let word = class(&[('0', '9'), ('A', 'Z'), ('_', '_'), ('a', 'z')]);
            vec![word, class(&[('\n', '\n')]), class(&[('\r', '\r')])]
        }
        other => return other.subs().iter().for_each(|sub| collect_classes(sub, classes)),
    };
    for class in found {
        if !classes.contains(&class) {
            classes.push(class);
        }
    }
}

/// In ECMAScript `\d`, `\w` and `\b` are of ASCII alone, and fewer characters are special in a class.
/// Validators disagree about `\s` beyond ASCII, so the characters in doubt fit neither it nor `\S`.
fn to_rust_syntax(source: &str) -> Result<String, Error> {
    if source.len() > MAX_SOURCE_BYTES {
        return Err(Error::schema(format!("a pattern of over {MAX_SOURCE_BYTES} bytes")));
    }
    let anything = ["[^]", r"[\s\S]", r"[\S\s]"];
    let source = anything.iter().fold(source.to_owned(), |it, any| it.replace(any, r"\p{Any}"));
    let mut rust = String::new();
    let mut is_in_class = false;
    let mut is_negated = false;
    let mut characters = source.chars();
    while let Some(character) = characters.next() {
        match character {
            '\\' => match characters.next() {
                Some('d') => rust += "[0-9]",
                Some('D') => rust += "[^0-9]",
                Some('w') => rust += "[0-9A-Z_a-z]",
                Some('W') => rust += "[^0-9A-Z_a-z]",
                Some(kind @ ('s' | 'S')) => {
                    let caret = if kind == 'S' { "^" } else { "" };
                    let is_allowed = (kind == 's') != (is_in_class && is_negated);
                    let spaces = if is_allowed { r"\t-\r " } else { r"\s\x1c-\x1f\ufeff" };
                    rust += &format!("[{caret}{spaces}]");
                }
                Some('0') => rust += r"\x00",
                Some('b') if is_in_class => rust += r"\x08",
                Some(kind @ ('b' | 'B')) => rust += &format!(r"(?-u:\{kind})"),
                Some(plain) if "<>".contains(plain) || !plain.is_ascii() => rust.push(plain),
                other => rust.extend(std::iter::once('\\').chain(other)),
            },
            '[' | '&' | '~' if is_in_class => rust.extend(['\\', character]),
            '-' if is_in_class && rust.ends_with('-') && !rust.ends_with(r"\-") => rust += r"\-",
            '.' if !is_in_class => rust += r"[^\n\r\u2028\u2029]",
            _ => {
                if character == '[' {
                    is_negated = characters.as_str().starts_with('^');
                }
                is_in_class = character == '[' || is_in_class && character != ']';
                rust.push(character);
            }
        }
    }
    Ok(rust)
}

/// Each `|` that is in no group, and each `)` that closes an outermost one, with its place.
fn outer_marks(source: &str) -> impl Iterator<Item = (usize, u8)> {
    let (mut groups, mut classes) = (0, 0);
    let mut is_escaped = false;
    source.bytes().enumerate().filter(move |&(_, byte)| {
        if std::mem::take(&mut is_escaped) {
            return false;
        }
        match byte {
            b'\\' => is_escaped = true,
            b'[' => classes += 1,
            b']' if classes > 0 => classes -= 1,
            b'(' if classes == 0 => groups += 1,
            b')' if classes == 0 => groups -= 1,
            _ => {}
        }
        (groups, classes) == (0, 0) && matches!(byte, b')' | b'|')
    })
}

/// The pattern for a `format`. One that JSON Schema does not define asserts nothing.
pub fn of_format(format: &str) -> Result<Option<String>, Error> {
    const LEAP_YEAR: &str =
        r"(?:\d\d(?:0[48]|[2468][048]|[13579][26])|(?:0[48]|[2468][048]|[13579][26])00)";
    const YEAR: &str = r"(?:[1-9]\d\d\d|0[1-9]\d\d|00[1-9]\d|000[1-9])";
    const DAY: &str = r"(?:(?:0[1-9]|1[0-2])-(?:0[1-9]|1\d|2[0-8])|(?:0[13-9]|1[0-2])-(?:29|30)|(?:0[13578]|1[02])-31)";
    const MINUTE: &str = r"(?:[01]\d|2[0-3]):[0-5]\d";
    const OCTET: &str = r"(?:25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d)";
    const HEX: &str = "[0-9A-Fa-f]";
    const LABEL: &str = "[0-9A-Za-z]+(?:-[0-9A-Za-z]+)*";
    const WORD: &str = "[0-9A-Za-z!#$%&'*+/=?^_`{|}~-]+";
    const POINTER: &str = "(?:/(?:[^~/]|~[01])*)*";
    let date = format!("(?:{YEAR}-{DAY}|{LEAP_YEAR}-02-29)");
    let time = format!(r"{MINUTE}:[0-5]\d(?:\.\d{{1,9}})?(?:Z|[+-]{MINUTE})");
    let plain = format!("(?:[0-9A-Za-z._~!$&'()*+,;=-]|%{HEX}{HEX})");
    let step = format!("(?:{plain}|[:@])");
    let query = format!(r"(?:\?(?:{step}|[/?])*)?(?:#(?:{step}|[/?])*)?");
    let host = format!(r"//(?:(?:{plain}|:)*@)?{plain}*(?::\d{{1,5}})?(?:/{step}*)*");
    let uri = format!("[A-Za-z][0-9A-Za-z+.-]*:(?:{host}|/?{step}+(?:/{step}*)*){query}");
    let pattern = match format {
        "date" => date,
        "time" => time,
        "date-time" => format!("{date}T{time}"),
        "duration" => {
            let units =
                |[a, b, c]: [char; 3]| format!("(?:#{a}(?:#{b}(?:#{c})?)?|#{b}(?:#{c})?|#{c})");
            let (days, hours) = (units(['Y', 'M', 'D']), units(['H', 'M', 'S']));
            format!("P(?:{days}(?:T{hours})?|T{hours}|#W)").replace('#', r"\d{1,9}")
        }
        "uuid" => format!("{HEX}{{8}}(?:-{HEX}{{4}}){{3}}-{HEX}{{12}}"),
        "ipv4" => format!(r"{OCTET}(?:\.{OCTET}){{3}}"),
        "ipv6" => {
            let groups = |least: usize, most: usize| match most {
                0 => String::new(),
                _ => format!(
                    "(?:#(?::#){{{},{}}}){{{},1}}",
                    least.max(1) - 1,
                    most - 1,
                    least.min(1)
                ),
            };
            let short = (0..8).map(|n| format!("|{}::{}", groups(n, n), groups(0, 7 - n)));
            (groups(8, 8) + &String::from_iter(short)).replace('#', &format!("{HEX}{{1,4}}"))
        }
        "hostname" | "idn-hostname" => format!(r"{LABEL}(?:\.{LABEL})*"),
        "email" | "idn-email" => format!(r"{WORD}(?:\.{WORD})*@{LABEL}(?:\.{LABEL})+"),
        "uri" | "iri" => uri,
        "uri-reference" | "iri-reference" => {
            format!("{uri}|(?:{host}|/?(?:{plain}+(?:/{step}*)*)?){query}")
        }
        "uri-template" => {
            format!(r"(?:[0-9A-Za-z._~!$&()*+,;=:@/?#-]|%{HEX}{HEX}|\{{[+#./;?&]?\w+(?:,\w+)*\}})*")
        }
        "json-pointer" => POINTER.to_owned(),
        "relative-json-pointer" => format!(r"(?:0|[1-9]\d{{0,8}})(?:#|{POINTER})"),
        "regex" => return Err(Error::schema("the format \"regex\"")),
        _ => return Ok(None),
    };
    Ok(Some(format!("^(?:{pattern})$")))
}

#[test]
fn a_look_ahead_is_never_applied_to_another_alternative_than_its_own() {
    let count = |source| Pattern::of_ecmascript(source, Deadline::start()).map(|it| it.len()).ok();
    assert_eq!(count("^(?!_)[a-z]+$|^_id$"), None);
    assert_eq!(count(r"^(?!_|-)(?:a|b)[|]\|$"), Some(2));
    assert_eq!(count("^a$|^b$"), Some(1));
}
