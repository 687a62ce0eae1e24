//! What a schema means, as a list of shapes that have no references or alternatives left in them.
//!
//! A value fits the schema if it fits any one shape, and it fits a shape if it fits all the shape's parts.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, HashMap, HashSet};
use std::rc::Rc;

use percent_encoding::percent_decode_str;
use serde_json::{Map, Value};

use super::multiples::Decimal;
use super::number::{Bound, Range, compare, float};
use super::pattern::{self, Pattern};
use super::string::Strings;
use crate::error::{Deadline, Error};

/// Sets of JSON's types.
pub mod types {
    pub const NULL: u8 = 1;
    pub const BOOLEAN: u8 = 2;
    pub const INTEGER: u8 = 4;
    /// The numbers that are not integers.
    pub const FRACTION: u8 = 8;
    pub const NUMBER: u8 = INTEGER | FRACTION;
    pub const STRING: u8 = 16;
    pub const ARRAY: u8 = 32;
    pub const OBJECT: u8 = 64;
    pub const ANY: u8 = 127;
}

/// The keywords that say something about one type only. Those that are not named in this module
/// are annotations, as JSON Schema has it.
pub const KEYWORDS: [(u8, &str); 4] = [
    (
        types::OBJECT,
        "properties required additionalProperties patternProperties propertyNames minProperties \
         maxProperties unevaluatedProperties dependencies dependentRequired dependentSchemas",
    ),
    (
        types::ARRAY,
        "items prefixItems additionalItems unevaluatedItems minItems maxItems uniqueItems contains",
    ),
    (types::STRING, "minLength maxLength pattern format"),
    (types::NUMBER, "minimum maximum exclusiveMinimum exclusiveMaximum multipleOf"),
];
const IN_PLACE: [&str; 6] = ["$ref", "allOf", "anyOf", "oneOf", "if", "dependentSchemas"];

/// How deep references and alternatives may nest with no array or object between them.
const MAX_INDIRECTIONS: usize = 24;
/// The steps that reading one schema may take. References could make their number exponential.
const MAX_STEPS: usize = 500_000;
/// Each may take 2 MiB.
const MAX_CACHED_PATTERNS: usize = 32;
/// So many bytes are hashed, compared or copied in one step.
const BYTES_A_STEP: usize = 256;

pub type Part = Map<String, Value>;

/// Which way a test of a value may err. A format's pattern has only its usual spellings, so a string
/// outside the pattern may have the format or not.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fit {
    /// For a value that is to be written.
    Surely,
    /// For a value that is to be kept out.
    Possibly,
}

#[derive(Clone)]
pub struct Shape<'a> {
    pub types: u8,
    /// Schemas whose keywords about single types and constants all apply.
    pub parts: Vec<&'a Part>,
    /// Schemas that the value must not fit.
    pub excluded: Vec<&'a Value>,
    /// Properties that an object must have, besides those that the parts require.
    pub required: Vec<&'a str>,
    /// Properties that an object must not have.
    pub omitted: Vec<&'a str>,
    /// Properties, each with schemas that its value must not fit all of.
    pub unlike: Vec<(&'a str, Vec<&'a Value>)>,
    /// The targets of the references that led here.
    pub references: Vec<&'a Value>,
}

/// What a value within a schema is.
#[derive(Clone, Copy, PartialEq)]
enum Role {
    Schema,
    /// Its keys are names, and its values schemas.
    Names,
    Data,
}

impl Role {
    fn of_member(self, key: &str) -> Self {
        match (self, key) {
            (Self::Data, _) | (Self::Schema, "const" | "default" | "enum" | "examples") => {
                Self::Data
            }
            (
                Self::Schema,
                "$defs" | "definitions" | "dependentSchemas" | "patternProperties" | "properties",
            ) => Self::Names,
            _ => Self::Schema,
        }
    }
}

/// A whole schema, into which references point.
pub struct Document<'a> {
    root: &'a Value,
    anchors: HashMap<&'a str, &'a Value>,
    /// The references under an `$id` other than the root's, which are not into the root.
    rebased: HashSet<*const Part>,
    patterns: RefCell<HashMap<String, Vec<Rc<Pattern>>>>,
    recursions: RefCell<HashMap<*const Value, bool>>,
    steps: Cell<usize>,
    /// Whether earlier releases may have read any of it otherwise.
    pub is_revised: Cell<bool>,
    pub deadline: Deadline,
}

impl<'a> Document<'a> {
    pub fn new(root: &'a Value, deadline: Deadline) -> Self {
        let (anchors, rebased, patterns, recursions, steps, is_revised) = Default::default();
        let mut document =
            Self { root, anchors, rebased, patterns, recursions, steps, is_revised, deadline };
        document.index(root, false, Role::Schema);
        document
    }

    fn index(&mut self, value: &'a Value, was_rebased: bool, role: Role) {
        let Value::Object(part) = value else {
            return value
                .as_array()
                .into_iter()
                .flatten()
                .for_each(|it| self.index(it, was_rebased, role));
        };
        let id = id_of(value).filter(|_| !std::ptr::eq(value, self.root));
        let is_rebased = was_rebased || id.is_some_and(|id| !id.is_empty() && !id.starts_with('#'));
        if is_rebased {
            self.rebased.extend(part.contains_key("$ref").then_some(std::ptr::from_ref(part)));
        } else if let Some(name) = value["$anchor"].as_str().or(id.and_then(|it| it.get(1..))) {
            match role {
                Role::Data => self.is_revised.set(true),
                _ => _ = self.anchors.insert(name, value),
            }
        }
        part.iter().for_each(|(key, inner)| self.index(inner, is_rebased, role.of_member(key)));
    }

    /// Counts work against the limits. References let a small schema repeat any part of itself, so
    /// whatever goes over a list or a text of the schema must pay for its length, and before it allocates.
    pub fn spend(&self, steps: usize) -> Result<(), Error> {
        let before = self.steps.replace(self.steps.get() + steps);
        if before + steps > MAX_STEPS {
            return Err(Error::TooLarge);
        }
        if before / 64 == (before + steps) / 64 { Ok(()) } else { self.deadline.check() }
    }

    /// The shapes of the values that fit all of `schemas`.
    pub fn shapes(&self, schemas: &[&'a Value]) -> Result<Vec<Shape<'a>>, Error> {
        let (parts, excluded, required, omitted, unlike, references) = Default::default();
        let any =
            Shape { types: types::ANY, parts, excluded, required, omitted, unlike, references };
        schemas.iter().try_fold(vec![any], |shapes, schema| self.narrow(shapes, schema, 0))
    }

    /// What is left of `shapes` if the value must also fit `schema`.
    fn narrow(
        &self,
        mut shapes: Vec<Shape<'a>>,
        schema: &'a Value,
        depth: usize,
    ) -> Result<Vec<Shape<'a>>, Error> {
        self.spend(1 + shapes.iter().map(Shape::size).sum::<usize>())?;
        let part = match schema {
            Value::Bool(fits) => return Ok(if *fits { shapes } else { Vec::new() }),
            Value::Object(_) if depth > MAX_INDIRECTIONS => {
                return Err(Error::schema("recursion that never reaches an array or an object"));
            }
            Value::Object(part) => part,
            _ => return Err(Error::schema("a part that is neither an object nor true or false")),
        };
        check_supported(part)?;
        let allowed = declared_types(part)?;
        for shape in &mut shapes {
            shape.types &= allowed;
            shape.parts.push(part);
            shape.excluded.extend(part.get("not"));
        }
        shapes.retain(|shape| shape.types != 0);
        if part.contains_key("$ref") {
            let target = self.target(part)?;
            shapes.iter_mut().for_each(|shape| shape.references.push(target));
            shapes = self.narrow(shapes, target, depth + 1)?;
        }
        for inner in list(part, "allOf")? {
            shapes = self.narrow(shapes, inner, depth + 1)?;
        }
        for keyword in ["anyOf", "oneOf"].into_iter().filter(|it| part.contains_key(*it)) {
            let options = list(part, keyword)?;
            let mut chosen = Vec::new();
            for option in options {
                let mut shapes = shapes.clone();
                if keyword == "oneOf" {
                    self.spend(options.len() * shapes.len())?;
                    let others = options.iter().filter(|&other| !std::ptr::eq(other, option));
                    shapes.iter_mut().for_each(|shape| shape.excluded.extend(others.clone()));
                }
                chosen.extend(self.narrow(shapes, option, depth + 1)?);
            }
            shapes = chosen;
        }
        self.apply_conditions(shapes, part, depth + 1)
    }

    /// Splits `shapes` by whether each condition of `part` holds.
    fn apply_conditions(
        &self,
        mut shapes: Vec<Shape<'a>>,
        part: &'a Part,
        depth: usize,
    ) -> Result<Vec<Shape<'a>>, Error> {
        if let Some(condition) = part.get("if") {
            let branch = |keyword| part.get(keyword).unwrap_or(&Value::Bool(true));
            let holding = self.narrow(shapes.clone(), condition, depth)?;
            shapes.iter_mut().for_each(|shape| shape.excluded.push(condition));
            let failing = self.narrow(shapes, branch("else"), depth)?;
            shapes = [self.narrow(holding, branch("then"), depth)?, failing].concat();
        }
        for keyword in ["dependencies", "dependentRequired", "dependentSchemas"] {
            for (name, consequence) in members(part, keyword)? {
                let mut having = shapes.clone();
                having.retain(|shape| shape.types & types::OBJECT != 0);
                let also = consequence.as_array().map(|it| names(it)).transpose()?;
                self.spend((1 + having.len()) * also.as_ref().map_or(0, Vec::len) / 8)?;
                for shape in &mut having {
                    shape.required.push(name);
                    shape.required.extend(also.iter().flatten());
                }
                let schema = if also.is_some() { &Value::Bool(true) } else { consequence };
                shapes.iter_mut().for_each(|shape| shape.omitted.push(name));
                shapes.extend(self.narrow(having, schema, depth)?);
            }
        }
        Ok(shapes)
    }

    fn target(&self, part: &Part) -> Result<&'a Value, Error> {
        let nowhere = || Error::schema("a $ref to no part of itself");
        let reference = part["$ref"].as_str().ok_or_else(nowhere)?;
        let base = id_of(self.root).unwrap_or_default().trim_end_matches('#');
        let local = reference.strip_prefix(base).unwrap_or(reference);
        let fragment = local.strip_prefix('#').ok_or_else(nowhere)?;
        if self.rebased.contains(&std::ptr::from_ref(part)) {
            return Err(Error::schema("a $ref under an $id that is not the root's"));
        }
        self.spend(fragment.len() / 64)?;
        let fragment = &*percent_decode_str(fragment).decode_utf8_lossy();
        let anchor = || self.anchors.get(fragment).copied();
        self.root.pointer(fragment).or_else(anchor).ok_or_else(nowhere)
    }

    /// Whether references lead from `schema` back to itself.
    pub fn is_recursive(&self, schema: &'a Value) -> Result<bool, Error> {
        let key = std::ptr::from_ref(schema);
        if let Some(&known) = self.recursions.borrow().get(&key) {
            return Ok(known);
        }
        let mut reached = HashSet::new();
        let mut unvisited = vec![schema];
        while let Some(value) = unvisited.pop().filter(|_| !reached.contains(&key)) {
            let before = unvisited.len();
            unvisited.extend(value.as_array().into_iter().flatten());
            if let Value::Object(part) = value {
                let target = part.contains_key("$ref").then(|| self.target(part).ok()).flatten();
                unvisited.extend(
                    part.values()
                        .chain(target.filter(|&it| reached.insert(std::ptr::from_ref(it)))),
                );
            }
            self.spend(1 + (unvisited.len() - before) / 8)?;
        }
        let is_recursive = reached.contains(&key);
        self.is_revised.set(self.is_revised.get() || !is_recursive);
        self.recursions.borrow_mut().insert(key, is_recursive);
        Ok(is_recursive)
    }

    pub fn patterns(&self, source: &Value) -> Result<Vec<Rc<Pattern>>, Error> {
        let source = source.as_str().ok_or_else(|| Error::schema("a pattern that is no string"))?;
        let mut cache = self.patterns.borrow_mut();
        if let Some(known) = cache.get(source) {
            return Ok(known.clone());
        }
        let patterns = Pattern::of_ecmascript(source, self.deadline)?;
        let patterns = Vec::from_iter(patterns.into_iter().map(Rc::new));
        if cache.values().chain([&patterns]).map(Vec::len).sum::<usize>() > MAX_CACHED_PATTERNS {
            cache.clear();
        }
        cache.insert(source.to_owned(), patterns.clone());
        Ok(patterns)
    }

    /// What `shape` asks of a string, but for its format.
    pub fn strings(&self, shape: &Shape) -> Result<Strings, Error> {
        let (least, most) = shape.counts("minLength", "maxLength")?;
        let patterns = self.all_patterns(shape.values("pattern").cloned())?;
        Ok(Strings { least, most, patterns })
    }

    pub fn formats(&self, shape: &Shape) -> Result<Vec<Rc<Pattern>>, Error> {
        let sources = shape.values("format").filter_map(Value::as_str).map(pattern::of_format);
        let sources = sources.collect::<Result<Vec<_>, _>>()?;
        self.all_patterns(sources.into_iter().flatten().map(Value::from))
    }

    fn all_patterns(
        &self,
        sources: impl Iterator<Item = Value>,
    ) -> Result<Vec<Rc<Pattern>>, Error> {
        let mut patterns = Vec::new();
        for source in sources {
            patterns.extend(self.patterns(&source)?);
            if patterns.len() > pattern::MAX_PATTERNS {
                return Err(Error::TooLarge);
            }
        }
        Ok(patterns)
    }

    /// The properties that an object of `shape` must have.
    pub fn required(&self, shape: &Shape<'a>) -> Result<BTreeSet<&'a str>, Error> {
        Ok(self.each_once(shape.required_lists())?.into_iter().collect())
    }

    /// The properties that `shape` names, in the order of `properties` and then of `required`.
    pub fn named(&self, shape: &Shape<'a>) -> Result<Vec<&'a str>, Error> {
        let declared = |part: &&'a Part| {
            Ok(members(part, "properties")?.map(|(name, _)| name.as_str()).collect())
        };
        self.each_once(shape.parts.iter().map(declared).chain(shape.required_lists()))
    }

    fn each_once(
        &self,
        lists: impl Iterator<Item = Result<Vec<&'a str>, Error>>,
    ) -> Result<Vec<&'a str>, Error> {
        let mut names = Vec::new();
        let mut seen = HashSet::new();
        for list in lists {
            let list = list?;
            self.spend(list.iter().map(|name| 16 + name.len()).sum::<usize>() / BYTES_A_STEP)?;
            names.extend(list.into_iter().filter(|name| seen.insert(*name)));
        }
        Ok(names)
    }

    /// The schemas that the value of the property `name` must fit.
    pub fn property(&self, shape: &Shape<'a>, name: &str) -> Result<Vec<&'a Value>, Error> {
        let mut schemas = Vec::new();
        for part in &shape.parts {
            self.spend(1 + name.len() / BYTES_A_STEP)?;
            let before = schemas.len();
            schemas.extend(part.get("properties").and_then(|it| it.get(name)));
            for (source, schema) in members(part, "patternProperties")? {
                self.spend(1 + name.len() / 64)?;
                let patterns = self.patterns(&source.as_str().into())?;
                let names = Strings { least: 0, most: None, patterns };
                schemas.extend(names.contain(name, self.deadline)?.then_some(schema));
            }
            if schemas.len() == before {
                schemas.extend(other_properties(part));
            }
        }
        Ok(schemas)
    }

    /// Whether `value` fits all of `schemas`. It must be no array or object that they say much about.
    pub fn admits(
        &self,
        schemas: &[&'a Value],
        value: &Value,
        how: Fit,
        depth: usize,
    ) -> Result<bool, Error> {
        if depth > MAX_INDIRECTIONS {
            return Err(Error::schema("recursion that never reaches an array or an object"));
        }
        let shapes = self.shapes(schemas)?;
        shapes
            .iter()
            .try_fold(false, |fits, shape| Ok(fits || self.fits(shape, value, how, depth)?))
    }

    /// Whether `value` fits `shape`, under the same condition.
    pub fn fits(
        &self,
        shape: &Shape<'a>,
        value: &Value,
        how: Fit,
        depth: usize,
    ) -> Result<bool, Error> {
        self.spend(shape.size() + value.as_str().map_or(0, str::len) / BYTES_A_STEP)?;
        let kind = type_of(value);
        let mut fits = shape.types & kind != 0;
        for listed in shape.constant_lists() {
            let listed = listed?;
            // A member of the list itself is not looked for, which would take quadratic time.
            if fits && !listed.as_ptr_range().contains(&std::ptr::from_ref(value)) {
                self.spend(1 + listed.len() / 16)?;
                fits = listed.iter().any(|it| are_equal(it, value));
            }
        }
        fits = fits
            && match value {
                Value::String(text) => {
                    let mut strings = self.strings(shape)?;
                    if how == Fit::Surely {
                        strings.patterns.extend(self.formats(shape)?);
                    }
                    strings.contain(text, self.deadline)?
                }
                Value::Number(number) => {
                    let divides = |step: &Value| {
                        self.is_revised.set(true);
                        step.as_number()
                            .is_none_or(|step| Decimal::of(step).divides(Decimal::of(number)))
                    };
                    shape.range()?.contains(number) && shape.values("multipleOf").all(divides)
                }
                Value::Array(_) | Value::Object(_) if shape.speaks_of(kind) => {
                    return Err(Error::schema("a constant array or object beside other keywords"));
                }
                _ => true,
            };
        let opposite = if how == Fit::Surely { Fit::Possibly } else { Fit::Surely };
        let mut excluded = shape.excluded.iter();
        excluded.try_fold(fits, |fits, other| {
            Ok(fits && !self.admits(&[other], value, opposite, depth + 1)?)
        })
    }
}

impl<'a> Shape<'a> {
    /// The work of copying it.
    pub fn size(&self) -> usize {
        let lists = self.parts.len() + self.excluded.len() + self.required.len();
        let unlike: usize = self.unlike.iter().map(|(_, schemas)| schemas.len()).sum();
        1 + (lists + self.omitted.len() + unlike) / 8
    }

    /// Each part's value for `keyword`.
    pub fn values(&self, keyword: &str) -> impl Iterator<Item = &'a Value> {
        self.parts.iter().filter_map(move |part| part.get(keyword))
    }

    /// Whether any part has a keyword about one of these types.
    pub fn speaks_of(&self, kinds: u8) -> bool {
        let lists = KEYWORDS.iter().filter(|(kind, _)| kind & kinds != 0);
        let mut keywords = lists.flat_map(|(_, keywords)| keywords.split(' '));
        keywords.any(|keyword| self.values(keyword).next().is_some())
    }

    /// Each `const` and `enum`.
    pub fn constant_lists(&self) -> impl Iterator<Item = Result<&'a [Value], Error>> {
        let lists = self.parts.iter().filter(|part| part.contains_key("enum"));
        let singles = self.values("const").map(|it| Ok(std::slice::from_ref(it)));
        singles.chain(lists.map(|part| list(part, "enum")))
    }

    fn required_lists(&self) -> impl Iterator<Item = Result<Vec<&'a str>, Error>> {
        let lists = self.parts.iter().map(|part| names(list(part, "required")?));
        lists.chain([Ok(self.required.clone())])
    }

    pub fn counts(&self, least: &str, most: &str) -> Result<(u64, Option<u64>), Error> {
        let read = |keyword| {
            let whole = |it: &Value| it.as_f64().filter(|it| *it >= 0.0 && it.fract() == 0.0);
            let counts = self.values(keyword).map(|it| whole(it).map(|count| count as u64));
            let wrong = || Error::schema(format!("a {keyword} that is not a whole number"));
            counts.collect::<Option<Vec<_>>>().ok_or_else(wrong)
        };
        // No context holds 2^31 tokens, and some generators write that for "no limit".
        let most = read(most)?.into_iter().filter(|&most| most < i32::MAX as u64).min();
        Ok((read(least)?.into_iter().max().unwrap_or(0), most))
    }

    pub fn range(&self) -> Result<Range<'a>, Error> {
        let bounds = |inclusive, exclusive| {
            let mut bounds = Vec::new();
            for part in &self.parts {
                // Draft 4 has a flag where later drafts have a second bound.
                let is_flagged = part.get(exclusive) == Some(&Value::Bool(true));
                for (keyword, is_exclusive) in [(inclusive, is_flagged), (exclusive, true)] {
                    match part.get(keyword) {
                        Some(Value::Number(value)) => bounds.push(Bound { value, is_exclusive }),
                        Some(Value::Bool(_)) if keyword == exclusive => {}
                        Some(_) => {
                            return Err(Error::schema(format!("a {keyword} that is no number")));
                        }
                        None => {}
                    }
                }
            }
            Ok(bounds)
        };
        let lower = bounds("minimum", "exclusiveMinimum")?;
        Ok(Range { lower, upper: bounds("maximum", "exclusiveMaximum")? })
    }
}

/// The schema for the properties that `part` neither names nor has a pattern for.
pub fn other_properties(part: &Part) -> Option<&Value> {
    part.get("additionalProperties").or(part.get("unevaluatedProperties"))
}

fn check_supported(part: &Part) -> Result<(), Error> {
    let has = |keyword: &&str| part.contains_key(*keyword);
    let unevaluated = ["unevaluatedProperties", "unevaluatedItems"].into_iter().find(has);
    let dynamic = ["$dynamicRef", "$recursiveRef"].into_iter().find(has);
    match dynamic.or(unevaluated.filter(|_| IN_PLACE.iter().any(has))) {
        Some(keyword) => Err(Error::schema(format!("the keyword \"{keyword}\" where it stands"))),
        None => Ok(()),
    }
}

fn id_of(schema: &Value) -> Option<&str> {
    schema["$id"].as_str().or(schema["id"].as_str())
}

fn declared_types(part: &Part) -> Result<u8, Error> {
    let names = match part.get("type") {
        None => return Ok(types::ANY),
        Some(Value::Array(names)) => &names[..],
        Some(name) => std::slice::from_ref(name),
    };
    let of_name = |name: &Value| match name.as_str()? {
        _ if names.len() > 7 => None,
        "null" => Some(types::NULL),
        "boolean" => Some(types::BOOLEAN),
        "integer" => Some(types::INTEGER),
        "number" => Some(types::NUMBER),
        "string" => Some(types::STRING),
        "array" => Some(types::ARRAY),
        "object" => Some(types::OBJECT),
        _ => None,
    };
    let all = names.iter().try_fold(0, |all, name| Some(all | of_name(name)?));
    all.ok_or_else(|| Error::schema("a type that JSON does not have"))
}

fn type_of(value: &Value) -> u8 {
    match value {
        Value::Null => types::NULL,
        Value::Bool(_) => types::BOOLEAN,
        Value::Number(number) if float(number).fract() == 0.0 => types::INTEGER,
        Value::Number(_) => types::FRACTION,
        Value::String(_) => types::STRING,
        Value::Array(_) => types::ARRAY,
        Value::Object(_) => types::OBJECT,
    }
}

/// JSON Schema holds 1 and 1.0 equal.
pub fn are_equal(a: &Value, b: &Value) -> bool {
    match (a, b) {
        (Value::Number(a), Value::Number(b)) => compare(a, b).is_eq(),
        (Value::Array(a), Value::Array(b)) => {
            a.len() == b.len() && a.iter().zip(b).all(|(a, b)| are_equal(a, b))
        }
        (Value::Object(a), Value::Object(b)) => {
            a.len() == b.len() && a.iter().all(|(k, a)| b.get(k).is_some_and(|b| are_equal(a, b)))
        }
        _ => a == b,
    }
}

fn list<'a>(part: &'a Part, keyword: &str) -> Result<&'a [Value], Error> {
    match part.get(keyword) {
        None => Ok(&[]),
        Some(Value::Array(values)) => Ok(values),
        Some(_) => Err(Error::schema(format!("a value of {keyword} that is not a list"))),
    }
}

pub fn members<'a>(
    part: &'a Part,
    keyword: &str,
) -> Result<impl Iterator<Item = (&'a String, &'a Value)> + use<'a>, Error> {
    let wrong = || Error::schema(format!("a value of {keyword} that is not an object"));
    let members = part.get(keyword).map(|it| it.as_object().ok_or_else(wrong)).transpose()?;
    Ok(members.into_iter().flatten())
}

fn names(values: &[Value]) -> Result<Vec<&str>, Error> {
    let names = values.iter().map(Value::as_str).collect::<Option<_>>();
    names.ok_or_else(|| Error::schema("a required name that is not a string"))
}
