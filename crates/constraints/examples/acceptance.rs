//! How many schemas of a collection compile, and whether random outputs of those are valid.
//!
//! `cargo run -p tollgate-constraints --example acceptance -- FOLDER...`, where each folder has a
//! schema in each file. It prints a line for each schema that is refused or has an invalid output.

#[path = "../tests/constraints/walk.rs"]
mod walk;

use std::path::Path;

use rand::SeedableRng;
use rand::rngs::ChaCha8Rng;
use rayon::prelude::*;
use serde_json::Value;
use tollgate_constraints::{Constraint, Preferences};
use tollgate_model::Revision;

const OUTPUTS: usize = 20;

fn main() -> std::io::Result<()> {
    for folder in std::env::args().skip(1) {
        let paths = std::fs::read_dir(&folder)?.map(|entry| Ok(entry?.path()));
        let paths = paths.collect::<std::io::Result<Vec<_>>>()?;
        let outcomes: Vec<_> = paths.par_iter().filter_map(|path| try_schema(path)).collect();
        let invalid: usize = outcomes.iter().sum();
        let (accepted, all) = (outcomes.len(), paths.len());
        println!("{folder}: {accepted} of {all} accepted, {invalid} with an invalid output");
    }
    Ok(())
}

/// None if the schema is refused, and otherwise 1 if an output was invalid.
fn try_schema(path: &Path) -> Option<usize> {
    let schema: Value = serde_json::from_slice(&std::fs::read(path).ok()?).ok()?;
    let constraint = Some(Constraint::Schema(schema.clone()));
    let words = Preferences { constraint, ..Preferences::default() }.compile(
        1 << 16,
        288,
        Revision::LATEST,
    );
    let words = words.inspect_err(|why| println!("refused {}: {why}", path.display())).ok()?;
    let Ok(validator) = jsonschema::options().should_validate_formats(true).build(&schema) else {
        println!("unchecked {}: the validator refuses the schema", path.display());
        return Some(0);
    };
    let walker = walk::Walker::new(&words);
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let fault = (0..OUTPUTS).find_map(|round| {
        let text = walker.text(&mut rng, 50 * round);
        match serde_json::from_slice(&text) {
            Ok(value) => validator.validate(&value).err().map(|why| why.to_string()),
            Err(why) => Some(why.to_string()),
        }
    });
    Some(fault.inspect(|why| println!("invalid {}: {why:.300}", path.display())).is_some().into())
}
