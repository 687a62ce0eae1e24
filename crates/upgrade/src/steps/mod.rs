//! The migration of the judge's rows, as steps from one released version of the rules to a later one.
//!
//! To add a step, name its module after the version that it reads, and list it in [`STEPS`]. A step
//! decodes rows with its own frozen copies of the types that have changed, and passes all other rows on.
//! A step that leads to this release may write rows through the rules themselves. It first takes
//! the old rows to the last release's form, and then through that release's step.
//! It must be deterministic, since every replica and mirror runs it and must get the same rows. It must
//! also stream, since a state may be far larger than memory.

mod frozen;
mod rewriter;
pub mod rules_10;
mod rules_30;
mod rules_35;
mod rules_38;
mod rules_39;
mod rules_40;
mod scratch;
mod spill;

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use tollgate_judge_state::host::Rows;
use tollgate_rules::FORMAT;
use tollgate_segments::{Id, Packed};
use tollgate_wire::Row;

use self::spill::Source;
use crate::backup::damaged;

/// The number of the table of single values, in every version.
const SINGLES: u8 = 0;

struct Step {
    from: u32,
    to: u32,
    convert: fn(State) -> io::Result<State>,
}

/// In order. Each leads to [`FORMAT`], or to where a later one begins.
const STEPS: [Step; 6] = [
    Step { from: 10, to: 30, convert: rules_10::convert },
    Step { from: 30, to: 35, convert: rules_30::convert },
    Step { from: 35, to: FORMAT, convert: rules_35::convert },
    Step { from: 38, to: FORMAT, convert: rules_38::convert },
    Step { from: 39, to: FORMAT, convert: rules_39::convert },
    Step { from: 40, to: FORMAT, convert: rules_40::convert },
];

/// Each answer's number with its payload's id and stored form, in ascending order.
pub type Payloads = Box<dyn Iterator<Item = io::Result<(u64, Id, Packed)>> + Send>;

const _: () = assert!(STEPS[STEPS.len() - 1].to == FORMAT, "new rules need a step from the last");

/// A judge's rows, on their way through the steps.
pub struct State {
    /// The first table, by key. It is small, and says how to read the others.
    pub singles: BTreeMap<Bytes, Bytes>,
    /// The other tables, in order of table and key.
    others: Source,
    /// Gives none while the tokens are in the rows.
    payloads: Box<dyn Fn() -> io::Result<Payloads> + Send + Sync>,
}

impl State {
    /// Reads the first table of the rows that `open` gives. They must be the same each time.
    pub fn new(open: impl Fn() -> io::Result<Rows> + Send + Sync + 'static) -> io::Result<Self> {
        let (singles, _) = split(open()?)?;
        let expected = singles.clone();
        let others = move || match split(open()?)? {
            (singles, others) if singles == expected => Ok(others),
            _ => Err(io::Error::other("the backup has been replaced meanwhile")),
        };
        let payloads = Box::new(|| Ok(Box::new(std::iter::empty()) as Payloads));
        Ok(Self { singles, others: Box::new(others), payloads })
    }

    /// The same state, with the payloads that `open` gives.
    pub fn with_payloads(
        self,
        open: impl Fn() -> io::Result<Payloads> + Send + Sync + 'static,
    ) -> Self {
        Self { payloads: Box::new(open), ..self }
    }

    /// Removes a single value that every judge has.
    pub fn take(&mut self, key: &[u8]) -> io::Result<Bytes> {
        self.singles.remove(key).ok_or_else(damaged)
    }

    /// Adds or replaces a single value.
    pub fn put(&mut self, key: &'static [u8], value: Vec<u8>) {
        self.singles.insert(key.into(), value.into());
    }

    /// The same state, with each row passed through `convert`.
    fn map_rows(self, convert: fn(Row) -> io::Result<Row>) -> io::Result<Self> {
        let singles = self.singles.into_iter().map(|(key, value)| {
            convert(Row { table: SINGLES, key, value }).map(|row| (row.key, row.value))
        });
        let old = self.others;
        let others = move || Ok(Box::new(old()?.map(move |row| convert(row?))) as _);
        Ok(Self { singles: singles.collect::<io::Result<_>>()?, others: Box::new(others), ..self })
    }

    /// Takes the rows from `version` of the rules to this release's.
    pub fn migrate(self, version: u32) -> io::Result<Self> {
        let Some(step) = STEPS.iter().find(|step| step.from == version) else {
            let advice = match version.cmp(&FORMAT) {
                std::cmp::Ordering::Less => {
                    "nothing converts that version, so run the release that wrote it"
                }
                std::cmp::Ordering::Equal => "it needs no upgrade",
                std::cmp::Ordering::Greater => "use the later release that wrote it",
            };
            return Err(io::Error::other(format!(
                "it is in version {version} of the rules, and this release has {FORMAT}; {advice}"
            )));
        };
        let state = (step.convert)(self)?;
        if step.to == FORMAT { Ok(state) } else { state.migrate(step.to) }
    }

    /// The payload of every answer whose tokens are kept.
    pub fn payloads(&self) -> io::Result<Payloads> {
        (self.payloads)()
    }

    /// All the rows, in order of table and key.
    pub fn rows(&self) -> io::Result<Rows> {
        let single = |(key, value)| Ok(Row { table: SINGLES, key, value });
        Ok(Box::new(self.singles.clone().into_iter().map(single).chain((self.others)()?)))
    }
}

/// The first table, and the rows after it.
fn split(rows: Rows) -> io::Result<(BTreeMap<Bytes, Bytes>, Rows)> {
    let mut rows = rows.peekable();
    let mut singles = BTreeMap::new();
    while let Some(row) = rows.next_if(|row| !matches!(row, Ok(row) if row.table != SINGLES)) {
        let Row { key, value, .. } = row?;
        singles.insert(key, value);
    }
    Ok((singles, Box::new(rows)))
}

#[test]
fn each_step_leads_to_this_release_or_to_a_later_step() {
    for (place, step) in STEPS.iter().enumerate() {
        assert!(step.to == FORMAT || STEPS[place + 1..].iter().any(|later| later.from == step.to));
    }
}
