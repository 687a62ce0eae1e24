//! How much of their past two sets of books share. Only spending whose rows have been pruned needs that: every other
//! row has a name, by which it counts once.
//!
//! Books begin a *branch* when they are made or copied. `imports` has each branch that they have come from or taken in,
//! with the time of the last order that they have of it.

use std::collections::BTreeMap;

use anyhow::Context;

use crate::books::{Result, Row, Sql, params};

/// For each branch's name, the time up to which the books have its orders.
pub type Lineage = BTreeMap<String, i64>;

fn branches(db: &dyn Sql) -> Result<Vec<String>> {
    let name = |row: &Row| Ok(format!("books {}", row.get::<i64>(0)?));
    db.rows("SELECT origin FROM identity ORDER BY since", params![], name)
}

/// The name of the branch with which the books began.
pub fn first_name(db: &dyn Sql) -> Result<String> {
    branches(db)?.into_iter().next().context("the books have no identity")
}

/// Format 3 did not note when a branch was copied, so such a one counts as known to its end, like the present one.
pub fn read(db: &dyn Sql) -> Result<Lineage> {
    let select = "SELECT file, last_order_s FROM imports WHERE file LIKE 'books %'";
    let mut lineage =
        Lineage::from_iter(db.rows(select, params![], |row| Ok((row.get(0)?, row.get(1)?)))?);
    let mut own = branches(db)?;
    lineage.extend(own.pop().map(|present| (present, i64::MAX)));
    for earlier in own {
        lineage.entry(earlier).or_insert(i64::MAX);
    }
    Ok(lineage)
}

/// The time of the last order that both have had. None if they have nothing in common.
pub fn shared_until_s(one: &Lineage, other: &Lineage) -> Option<i64> {
    one.iter().filter_map(|(name, &until_s)| Some(until_s.min(*other.get(name)?))).max()
}

/// The time of the last order that the books have had.
pub fn last_order_s(db: &dyn Sql) -> Result<i64> {
    let select =
        "SELECT greatest(pruned_until_s, (SELECT max(created_s) FROM purchases), 0) FROM history";
    Ok(db.row(select, params![], |row| row.get(0))?.unwrap_or(0))
}

/// The books have taken in others of this `lineage`, whose last order was at `last_order_s`.
pub fn add(db: &dyn Sql, lineage: &Lineage, last_order_s: i64) -> Result<()> {
    let upsert = "INSERT INTO imports VALUES (?1, 0, ?2)
        ON CONFLICT (file) DO UPDATE SET last_order_s = greatest(imports.last_order_s, ?2)";
    lineage.iter().try_for_each(|(name, &until_s)| {
        db.execute(upsert, params![name, until_s.min(last_order_s)])
    })
}

/// The books are a copy, and go their own way from this `revision`. Books with no branch get their first.
pub fn branch(db: &dyn Sql, market: &str, revision: i64) -> Result<()> {
    add(db, &read(db)?, last_order_s(db)?)?;
    let insert = "INSERT INTO identity VALUES (?1, ?2, ?3)";
    db.execute(insert, params![market, crate::books::leases::new_id(), revision])
}
