//! Narrowing a shape until none of its values fits a schema that is excluded by `oneOf`, `not` or `if`.
//!
//! An automaton cannot test its output against a second schema, so the two must differ in something that
//! it can enforce: the type, a constant, or a property that is present, absent or different.

use serde_json::Value;

use super::shape::{Document, Fit, Shape, types};
use crate::error::Error;

/// Past so many narrowed shapes, only one way of differing is kept for each.
const MAX_SHAPES: usize = 32;

/// The shapes that are left of `shape`, which has no constants, once its exclusions are applied.
pub fn apply<'a>(document: &Document<'a>, mut shape: Shape<'a>) -> Result<Vec<Shape<'a>>, Error> {
    // A shape that still listed them would seem to differ from them already.
    let excluded = std::mem::take(&mut shape.excluded);
    let mut shapes = vec![shape];
    for schema in excluded {
        for other in document.shapes(&[schema])? {
            let is_crowded = shapes.len() > MAX_SHAPES;
            let mut narrowed = Vec::new();
            for shape in shapes {
                let ways = ways_to_differ(document, shape, &other)?;
                narrowed.extend(ways.into_iter().take(if is_crowded { 2 } else { usize::MAX }));
            }
            shapes = narrowed;
        }
    }
    Ok(shapes)
}

fn ways_to_differ<'a>(
    document: &Document<'a>,
    shape: Shape<'a>,
    other: &Shape<'a>,
) -> Result<Vec<Shape<'a>>, Error> {
    document.spend(shape.size())?;
    if are_disjoint(document, &shape, other)? {
        return Ok(vec![shape]);
    }
    let overlap = || Error::schema("a oneOf, not or if whose cases cannot be told apart");
    let shared = shape.types & other.types;
    let is_total = other.constant_lists().next().is_none() && other.excluded.is_empty();
    // A number may always be written as an integer.
    let splits_numbers =
        shared & types::NUMBER == types::INTEGER && shape.types & types::FRACTION != 0;
    if !is_total && shared != types::OBJECT
        || splits_numbers
        || other.speaks_of(shared & !types::OBJECT)
    {
        return Err(overlap());
    }
    let unshared = Shape { types: shape.types & !shared, ..shape.clone() };
    let mut ways = Vec::from_iter((unshared.types != 0).then_some(unshared));
    if shared & types::OBJECT != 0 {
        let objects = objects_unlike(document, Shape { types: types::OBJECT, ..shape }, other)?;
        let only_requires = is_total && !has_more_than_required(other);
        if objects.is_empty() && !only_requires {
            return Err(overlap());
        }
        ways.extend(objects);
    }
    Ok(ways)
}

fn has_more_than_required(shape: &Shape) -> bool {
    let mut keywords = super::shape::KEYWORDS[0].1.split(' ').filter(|it| *it != "required");
    keywords.any(|keyword| shape.values(keyword).next().is_some())
}

fn objects_unlike<'a>(
    document: &Document<'a>,
    shape: Shape<'a>,
    other: &Shape<'a>,
) -> Result<Vec<Shape<'a>>, Error> {
    let named = document.named(&shape)?;
    let required = document.required(&shape)?;
    let mut ways = Vec::new();
    for name in document.required(other)?.difference(&required) {
        document.spend(shape.size() + named.len() / 16)?;
        // An object that names any properties is written with no others.
        if shape.omitted.contains(name) || !named.is_empty() && !named.contains(name) {
            return Ok(vec![shape]);
        }
        ways.push(Shape { omitted: [&shape.omitted[..], &[name]].concat(), ..shape.clone() });
    }
    for &name in &named {
        let (ours, theirs) = (document.property(&shape, name)?, document.property(other, name)?);
        let is_forbidden = other.omitted.contains(&name);
        if theirs.is_empty() && !is_forbidden {
            continue;
        }
        let ours = document.shapes(&ours)?;
        document.spend(shape.size())?;
        let mut way = shape.clone();
        way.required.push(name);
        if is_forbidden || are_all_disjoint(document, &ours, &theirs)? {
            if required.contains(name) {
                return Ok(vec![shape]);
            }
            ways.push(way);
        } else if has_constant_outside(document, &ours, &theirs)? {
            way.unlike.push((name, theirs));
            ways.push(way);
        }
    }
    Ok(ways)
}

fn are_all_disjoint<'a>(
    document: &Document<'a>,
    ours: &[Shape<'a>],
    theirs: &[&'a Value],
) -> Result<bool, Error> {
    let theirs = document.shapes(theirs)?;
    document.spend(ours.len() * theirs.len())?;
    let mut pairs = ours.iter().flat_map(|a| theirs.iter().map(move |b| (a, b)));
    pairs.try_fold(true, |all, (a, b)| Ok(all && are_disjoint(document, a, b)?))
}

/// Whether `ours` are all lists of constants, of which one does not fit `theirs`.
fn has_constant_outside<'a>(
    document: &Document<'a>,
    ours: &[Shape<'a>],
    theirs: &[&'a Value],
) -> Result<bool, Error> {
    let mut is_found = false;
    for shape in ours {
        let Some(constants) = constants(document, shape)? else { return Ok(false) };
        for value in constants {
            is_found = is_found || !document.admits(theirs, value, Fit::Possibly, 0)?;
        }
    }
    Ok(is_found)
}

/// True only if no value fits both. It looks at types and constants alone.
fn are_disjoint<'a>(document: &Document<'a>, a: &Shape<'a>, b: &Shape<'a>) -> Result<bool, Error> {
    if a.types & b.types == 0 {
        return Ok(true);
    }
    document.spend((a.parts.len() + b.parts.len()) / 8)?;
    for (listing, other) in [(a, b), (b, a)] {
        if let Some(constants) = constants_that_fit(document, listing, Fit::Possibly)? {
            let mut each = constants.into_iter();
            return each
                .try_fold(true, |all, it| Ok(all && !document.fits(other, it, Fit::Possibly, 0)?));
        }
    }
    Ok(false)
}

/// All the values of `shape`, if it lists them or is only of booleans and null.
pub fn constants<'a>(
    document: &Document<'a>,
    shape: &Shape<'a>,
) -> Result<Option<Vec<&'a Value>>, Error> {
    constants_that_fit(document, shape, Fit::Surely)
}

fn constants_that_fit<'a>(
    document: &Document<'a>,
    shape: &Shape<'a>,
    how: Fit,
) -> Result<Option<Vec<&'a Value>>, Error> {
    static WORDS: [Value; 3] = [Value::Null, Value::Bool(true), Value::Bool(false)];
    let listed = match shape.constant_lists().next() {
        Some(listed) => listed?,
        None if shape.types & !(types::NULL | types::BOOLEAN) == 0 => &WORDS,
        None => return Ok(None),
    };
    let mut constants = Vec::new();
    for value in listed {
        document.spend(shape.size())?;
        constants.extend(document.fits(shape, value, how, 0)?.then_some(value));
    }
    Ok(Some(constants))
}
