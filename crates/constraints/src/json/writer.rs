//! Writes the automaton for each shape of a schema.

use std::rc::Rc;

use serde_json::Value;

use super::multiples::{self, Decimal, MAX_MULTIPLES};
use super::pattern::{MAX_PATTERNS, Pattern};
use super::shape::{self, Document, Fit, KEYWORDS, Part, Shape, types};
use super::{exclusion, string};
use crate::error::{Deadline, Error};
use crate::nfa::{Grammar, Nfa, State};

/// How many arrays and objects may nest in all.
const MAX_DEPTH: usize = 64;

/// How much room the automaton gives to spellings. Nesting is never given up for size, since the
/// output would silently lose what the model meant to put there.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// How many times a reference may be followed within its own target.
    recursion: usize,
    /// How many arrays and objects may nest within a value that has no schema.
    free_depth: usize,
    /// The most digits after a number's point.
    places: u32,
    /// See [`Strings::write`](string::Strings::write).
    escape_stride: u64,
}

impl Limits {
    /// From the most generous to the least. The first whose automaton fits an order is used.
    pub const LADDER: [Self; 3] = [
        Self { recursion: 4, free_depth: 2, places: 17, escape_stride: 1 },
        Self { recursion: 4, free_depth: 2, places: 17, escape_stride: 8 },
        Self { recursion: 4, free_depth: 2, places: 8, escape_stride: 16 },
    ];

    /// Earlier releases went on to these.
    const SHALLOW: [Self; 3] = [
        Self { recursion: 2, ..Self::LADDER[1] },
        Self { recursion: 1, free_depth: 1, ..Self::LADDER[1] },
        Self { recursion: 1, free_depth: 1, ..Self::LADDER[2] },
    ];

    /// What to try under `grammar`.
    pub fn ladder(grammar: Grammar) -> Vec<Self> {
        match grammar {
            Grammar::Current => Self::LADDER.to_vec(),
            Grammar::Earlier => [&Self::LADDER[..2], &Self::SHALLOW].concat(),
        }
    }
}

/// The values that fit `schema`. If `is_object`, they are objects whatever else it allows.
pub fn write(
    nfa: &mut Nfa,
    schema: &Value,
    is_object: bool,
    limits: Limits,
    deadline: Deadline,
    next: State,
) -> Result<State, Error> {
    deadline.check()?;
    // Earlier releases gave up nesting before decimals.
    nfa.is_revised |= limits.places < Limits::LADDER[0].places;
    let document = Document::new(schema, deadline);
    let mut shapes = document.shapes(&[schema])?;
    shapes.iter_mut().filter(|_| is_object).for_each(|shape| shape.types &= types::OBJECT);
    let open = vec![schema];
    let mut writer = Writer { nfa, document: &document, limits, open, depth: 0, free_depth: 0 };
    let start = writer.any_of(shapes, next)?;
    nfa.is_revised |= document.is_revised.get();
    Ok(start)
}

/// A part, and one of its `patternProperties`.
type Patterned<'a> = (&'a Part, (&'a String, &'a Value));

struct Writer<'w, 'a> {
    nfa: &'w mut Nfa,
    document: &'w Document<'a>,
    limits: Limits,
    /// The root, and the targets of the references that led to the current value.
    open: Vec<&'a Value>,
    depth: usize,
    free_depth: usize,
}

impl<'a> Writer<'_, 'a> {
    fn value(&mut self, schemas: &[&'a Value], next: State) -> Result<State, Error> {
        self.any_of(self.document.shapes(schemas)?, next)
    }

    fn any_of(&mut self, shapes: Vec<Shape<'a>>, next: State) -> Result<State, Error> {
        if self.depth == MAX_DEPTH {
            return Err(Error::TooLarge);
        }
        let mut options = Vec::new();
        for shape in shapes {
            if next == self.nfa.dead || self.recurses_too_deep(&shape)? {
                continue;
            }
            let outer = (self.open.len(), self.depth, self.free_depth);
            self.open.extend(&shape.references);
            self.depth += 1;
            options.push(self.shape(shape, next)?);
            self.open.truncate(outer.0);
            (self.depth, self.free_depth) = (outer.1, outer.2);
        }
        self.nfa.either(options)
    }

    fn recurses_too_deep(&self, shape: &Shape<'a>) -> Result<bool, Error> {
        self.document.spend(shape.references.len() * self.open.len() / 256)?;
        let entries = |target| self.open.iter().filter(|&&it| std::ptr::eq(it, target)).count();
        let mut repeated =
            shape.references.iter().filter(|&&it| entries(it) > self.limits.recursion);
        repeated.try_fold(false, |any, it| Ok(any || self.document.is_recursive(it)?))
    }

    fn shape(&mut self, mut shape: Shape<'a>, next: State) -> Result<State, Error> {
        let mut options = Vec::new();
        if let Some(constants) = exclusion::constants(self.document, &shape)? {
            for value in constants {
                options.push(self.constant(value, next)?);
            }
            return self.nfa.either(options);
        }
        if shape.types == types::ANY {
            shape.types = self.implied_types(&shape);
        }
        for shape in exclusion::apply(self.document, shape)? {
            let has = |kind| shape.types & kind != 0;
            for (kind, word) in
                [(types::NULL, "null"), (types::BOOLEAN, "true"), (types::BOOLEAN, "false")]
            {
                options.extend(has(kind).then(|| self.nfa.text(word, next)).transpose()?);
            }
            options.extend(has(types::NUMBER).then(|| self.number(&shape, next)).transpose()?);
            options.extend(has(types::STRING).then(|| self.string(&shape, &[], next)).transpose()?);
            options.extend(has(types::ARRAY).then(|| self.array(&shape, next)).transpose()?);
            options.extend(has(types::OBJECT).then(|| self.object(&shape, next)).transpose()?);
        }
        self.nfa.either(options)
    }

    /// With no `type`, a schema means the first type that its other keywords speak of, or else any value.
    fn implied_types(&mut self, shape: &Shape) -> u8 {
        if let Some(&(kind, _)) = KEYWORDS.iter().find(|(kind, _)| shape.speaks_of(*kind)) {
            return kind;
        }
        self.free_depth += 1;
        let may_nest = self.free_depth <= self.limits.free_depth;
        if may_nest { types::ANY } else { types::ANY & !(types::ARRAY | types::OBJECT) }
    }

    fn constant(&mut self, value: &Value, next: State) -> Result<State, Error> {
        let (members, [open, close]): (Vec<_>, _) = match value {
            Value::String(text) => return self.quoted(text, next),
            // A whole number that fits no 64 bits has been read as the nearest float.
            Value::Number(it)
                if it.is_f64() && super::number::float(it).abs() >= i64::MAX as f64 =>
            {
                return Err(Error::schema("a constant with a number beyond 64 bits"));
            }
            Value::Array(items) => (items.iter().map(|it| (None, it)).collect(), ["[", "]"]),
            Value::Object(members) => {
                (members.iter().map(|(k, v)| (Some(k), v)).collect(), ["{", "}"])
            }
            _ => return self.nfa.text(&value.to_string(), next),
        };
        self.document.spend(members.len())?;
        let mut state = self.nfa.text(close, next)?;
        for (index, (name, value)) in members.into_iter().enumerate().rev() {
            state = self.constant(value, state)?;
            if let Some(name) = name {
                state = self.key(name, state)?;
            }
            if index > 0 {
                state = self.nfa.punctuation(",", state)?;
            }
        }
        self.nfa.text(open, state)
    }

    fn key(&mut self, name: &str, value: State) -> Result<State, Error> {
        let colon = self.nfa.punctuation(":", value)?;
        self.quoted(name, colon)
    }

    fn quoted(&mut self, text: &str, next: State) -> Result<State, Error> {
        self.document.spend(text.len().div_ceil(16))?;
        string::constant(self.nfa, text, next)
    }

    fn number(&mut self, shape: &Shape, next: State) -> Result<State, Error> {
        self.document.spend(16)?;
        let range = shape.range()?;
        let is_integer = shape.types & types::FRACTION == 0;
        let steps = Vec::from_iter(shape.values("multipleOf").map(|it| it.as_f64().unwrap_or(0.0)));
        if steps.is_empty() {
            let places = if is_integer { 0 } else { self.limits.places };
            return range.write(self.nfa, places, !is_integer, next);
        }
        let is_step =
            |places: &u32| steps.iter().all(|&it| it == 1.0 / 10_f64.powi(*places as i32));
        if let Some(places) = (0..=self.limits.places).find(is_step) {
            return range.write(self.nfa, if is_integer { 0 } else { places }, false, next);
        }
        let steps = shape.values("multipleOf").map(|it| it.as_number().map(Decimal::of));
        let steps: Option<Vec<_>> = steps.chain(is_integer.then_some(Some(Decimal::ONE))).collect();
        let texts =
            steps.and_then(|steps| multiples::spellings(&range, &steps, self.limits.places));
        let texts = texts.ok_or_else(|| {
            Error::schema(format!(
                "a \"multipleOf\" that is no power of a tenth, and leaves over {MAX_MULTIPLES} values"
            ))
        })?;
        self.document.spend(texts.len() / 16)?;
        let options = texts.iter().map(|text| self.nfa.text(text, next));
        let options = options.collect::<Result<Vec<_>, _>>()?;
        self.nfa.either(options)
    }

    fn string(&mut self, shape: &Shape, more: &[Rc<Pattern>], next: State) -> Result<State, Error> {
        let mut strings = self.document.strings(shape)?;
        strings.patterns.extend(self.document.formats(shape)?);
        strings.patterns.extend_from_slice(more);
        strings.write(self.nfa, self.limits.escape_stride, self.document.deadline, next)
    }

    fn array(&mut self, shape: &Shape<'a>, next: State) -> Result<State, Error> {
        let (least, mut most) = shape.counts("minItems", "maxItems")?;
        let layouts = Vec::from_iter(shape.parts.iter().map(|part| items_of(part)));
        let leading = layouts.iter().map(|(leading, _)| leading.len() as u64).max().unwrap_or(0);
        // A tuple is written with no further items, unless they have a schema.
        if leading > 0 && layouts.iter().all(|(_, rest)| rest.is_none()) {
            most = Some(most.unwrap_or(u64::MAX).min(leading.max(least)));
        }
        let schemas = |index: u64| {
            let each =
                layouts.iter().filter_map(|(leading, rest)| leading.get(index as usize).or(*rest));
            Vec::from_iter(each)
        };
        if shape.values("contains").next().is_some() {
            return Err(Error::schema("the keyword \"contains\""));
        }
        let close = self.nfa.text("]", next)?;
        let inside = if shape.values("uniqueItems").any(|it| it == true)
            && most.is_none_or(|it| it > 1)
        {
            let items = if leading == 0 { self.document.shapes(&schemas(0))? } else { Vec::new() };
            self.distinct(&items, (least, most), close)?
        } else {
            self.sequence((least, most), leading, close, |writer, index, next| {
                writer.value(&schemas(index), next)
            })?
        };
        self.nfa.text("[", inside)
    }

    /// From the least to the most items with commas between, and then `close`. All items after the
    /// `leading` ones are alike.
    fn sequence(
        &mut self,
        (least, most): (u64, Option<u64>),
        leading: u64,
        close: State,
        mut item: impl FnMut(&mut Self, u64, State) -> Result<State, Error>,
    ) -> Result<State, Error> {
        let count = most.unwrap_or(least.max(leading + 1));
        let mut later = self.nfa.dead;
        for index in (0..count).rev() {
            self.document.spend(1)?;
            let after = self.nfa.junction()?;
            if index + 1 >= least {
                self.nfa.link(after, close)?;
            }
            let this = item(self, index, after)?;
            let repeats = most.is_none() && index + 1 == count;
            let comma = self.nfa.punctuation(",", if repeats { this } else { later })?;
            self.nfa.link(after, comma)?;
            later = this;
        }
        self.nfa.either([later].into_iter().chain((least == 0).then_some(close)))
    }

    /// A set of listed constants, in any order. Each subset that has been written is a state.
    fn distinct(
        &mut self,
        items: &[Shape<'a>],
        (least, most): (u64, Option<u64>),
        close: State,
    ) -> Result<State, Error> {
        const MAX_CONSTANTS: usize = 8;
        let unlisted = || {
            Error::schema(format!(
                "\"uniqueItems\" on items that are no enum of up to {MAX_CONSTANTS}"
            ))
        };
        let mut constants = Vec::new();
        for shape in items {
            for value in exclusion::constants(self.document, shape)?.ok_or_else(unlisted)? {
                if constants.len() <= MAX_CONSTANTS
                    && !constants.iter().any(|it| shape::are_equal(it, value))
                {
                    constants.push(value.clone());
                }
            }
        }
        if !(1..=MAX_CONSTANTS).contains(&constants.len()) {
            return Err(unlisted());
        }
        let mut after = vec![self.nfa.dead; 1 << constants.len()];
        for written in (0..after.len()).rev() {
            let count = u64::from(written.count_ones());
            let mut options = Vec::new();
            for (bit, value) in constants.iter().enumerate() {
                if written >> bit & 1 == 0 && most.is_none_or(|most| count < most) {
                    options.push(self.constant(value, after[written | 1 << bit])?);
                }
            }
            let mut more = self.nfa.either(options)?;
            if count > 0 {
                more = self.nfa.punctuation(",", more)?;
            }
            after[written] =
                self.nfa.either([more].into_iter().chain((count >= least).then_some(close)))?;
        }
        Ok(after[0])
    }

    fn object(&mut self, shape: &Shape<'a>, next: State) -> Result<State, Error> {
        let named = self.document.named(shape)?;
        self.document.spend(named.len())?;
        let close = self.nfa.text("}", next)?;
        let inside = match named.is_empty() {
            true => self.dictionary(shape, close)?,
            false => self.record(shape, &named, close)?,
        };
        self.nfa.text("{", inside)
    }

    /// The named properties in their order, and no others.
    fn record(
        &mut self,
        shape: &Shape<'a>,
        named: &[&'a str],
        close: State,
    ) -> Result<State, Error> {
        let required = self.document.required(shape)?;
        let (least, most) = shape.counts("minProperties", "maxProperties")?;
        let is_single = most == Some(1);
        if least > required.len().max(1) as u64
            || most.is_some_and(|it| !is_single && it < named.len() as u64)
        {
            return Err(Error::schema(
                "a \"minProperties\" or \"maxProperties\" that needs counting",
            ));
        }
        let of_names = Vec::from_iter(shape.values("propertyNames"));
        // The state before the next property that is written, and the state if none is.
        let (mut later, mut finish) = (self.nfa.dead, close);
        for &name in named.iter().rev() {
            let mut member = self.nfa.dead;
            if !shape.omitted.contains(&name)
                && self.document.admits(&of_names, &name.into(), Fit::Surely, 0)?
            {
                let comma =
                    self.nfa.punctuation(",", if is_single { self.nfa.dead } else { later })?;
                let after = self.nfa.either([comma, finish])?;
                let value = self.member(shape, name, after)?;
                member = self.key(name, value)?;
            }
            (later, finish) = match required.contains(name) {
                true => (member, self.nfa.dead),
                false => (self.nfa.either([member, later])?, finish),
            };
        }
        self.nfa.either([later].into_iter().chain((least == 0).then_some(finish)))
    }

    fn member(&mut self, shape: &Shape<'a>, name: &str, next: State) -> Result<State, Error> {
        let shapes = self.document.shapes(&self.document.property(shape, name)?)?;
        let unlike = Vec::from_iter(shape.unlike.iter().filter(|(other, _)| *other == name));
        if unlike.is_empty() {
            return self.any_of(shapes, next);
        }
        let mut options = Vec::new();
        for shape in &shapes {
            for value in exclusion::constants(self.document, shape)?.unwrap_or_default() {
                let is_excluded = unlike.iter().try_fold(false, |any, (_, schemas)| {
                    Ok::<_, Error>(any || self.document.admits(schemas, value, Fit::Possibly, 0)?)
                })?;
                options.extend((!is_excluded).then(|| self.constant(value, next)).transpose()?);
            }
        }
        self.nfa.either(options)
    }

    /// Properties whose names the model chooses.
    fn dictionary(&mut self, shape: &Shape<'a>, close: State) -> Result<State, Error> {
        let counts = shape.counts("minProperties", "maxProperties")?;
        let mut patterned = Vec::new();
        for part in &shape.parts {
            let members = shape::members(part, "patternProperties")?.take(MAX_PATTERNS);
            patterned.extend(members.map(|member| (*part, member)));
        }
        // The model may write one name twice.
        if counts.0 > 1 {
            return Err(Error::schema("a \"minProperties\" above 1 with no named properties"));
        }
        if patterned.len() > MAX_PATTERNS / 2 {
            return Err(Error::TooLarge);
        }
        let mut names = self.document.shapes(&Vec::from_iter(shape.values("propertyNames")))?;
        names.retain(|name| name.types & types::STRING != 0);
        let mut kinds = Vec::new();
        for chosen in 0..patterned.len().max(1) {
            kinds.push(self.kind_of_member(shape, &patterned, chosen)?);
        }
        self.sequence(counts, 0, close, |writer, _, next| {
            let mut options = Vec::new();
            for (patterns, schemas) in &kinds {
                let value = writer.value(schemas, next)?;
                let colon = writer.nfa.punctuation(":", value)?;
                options.push(writer.names(&names, patterns, colon)?);
            }
            writer.nfa.either(options)
        })
    }

    /// The patterns for a name that matches only the `chosen` one of `patterned`, and its value's schemas.
    fn kind_of_member(
        &self,
        shape: &Shape<'a>,
        patterned: &[Patterned<'a>],
        chosen: usize,
    ) -> Result<(Vec<Rc<Pattern>>, Vec<&'a Value>), Error> {
        let mut patterns = Vec::new();
        let mut schemas = Vec::new();
        for (index, &(_, (source, schema))) in patterned.iter().enumerate() {
            self.document.deadline.check()?;
            if index == chosen {
                patterns.extend(self.document.patterns(&source.as_str().into())?);
                schemas.push(schema);
            } else {
                patterns.push(Rc::new(Pattern::excluding(source)?));
            }
        }
        let is_other =
            |part: &&&Part| patterned.get(chosen).is_none_or(|(it, _)| !std::ptr::eq(*it, **part));
        schemas.extend(
            shape.parts.iter().filter(is_other).filter_map(|it| shape::other_properties(it)),
        );
        if !shape.omitted.is_empty() {
            self.document.spend(shape.omitted.iter().map(|name| name.len()).sum::<usize>() / 16)?;
            let names = Vec::from_iter(shape.omitted.iter().map(|name| regex_syntax::escape(name)));
            patterns.push(Rc::new(Pattern::new(&format!("^(?:{})$", names.join("|")), true)?));
        }
        Ok((patterns, schemas))
    }

    fn names(
        &mut self,
        shapes: &[Shape<'a>],
        patterns: &[Rc<Pattern>],
        next: State,
    ) -> Result<State, Error> {
        let mut options = Vec::new();
        if next == self.nfa.dead {
            return Ok(next);
        }
        for shape in shapes {
            self.document.spend(shape.size())?;
            let shape = Shape { types: types::STRING, ..shape.clone() };
            if let Some(constants) = exclusion::constants(self.document, &shape)? {
                let allowed = string::Strings { least: 0, most: None, patterns: patterns.to_vec() };
                for name in constants.into_iter().filter_map(Value::as_str) {
                    let fits = allowed.contain(name, self.document.deadline)?;
                    options.extend(fits.then(|| self.quoted(name, next)).transpose()?);
                }
                continue;
            }
            for shape in exclusion::apply(self.document, shape)? {
                options.push(self.string(&shape, patterns, next)?);
            }
        }
        self.nfa.either(options)
    }
}

/// The schemas for an array's first items, and the one for the rest.
fn items_of(part: &Part) -> (&[Value], Option<&Value>) {
    let (leading, rest) = match (part.get("prefixItems"), part.get("items")) {
        (_, Some(Value::Array(leading))) => (&leading[..], part.get("additionalItems")),
        (Some(Value::Array(leading)), rest) => (&leading[..], rest),
        (_, rest) => (&[][..], rest),
    };
    (leading, rest.or(part.get("unevaluatedItems")))
}
