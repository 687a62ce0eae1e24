//! The API keys that a key of the file has made for its customers.
//!
//! A limit that resets is held against the purchases that were ordered in its present period.

use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};
use tollgate_protocol::{Credits, PartyKey};

use super::{Result, Row, Spender, Sql, params, rows};

const DAY_S: i64 = 24 * 3600;
/// For how many days the books know what was spent on each. No period is as long.
const DAYS_KEPT: i64 = 40;
const COLUMNS: &str = "key_name, user, manager, created_s, terms, is_revoked";

/// What a customer's key may do.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Terms {
    /// Only a label.
    pub name: Option<String>,
    pub limit: Option<Credits>,
    pub limit_reset: Option<Period>,
    /// In seconds since 1970.
    pub expires_at: Option<i64>,
    pub requests_per_minute: Option<u32>,
    pub models: Option<Vec<String>>,
}

/// Each begins at midnight in UTC, and a week on a Monday.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Period {
    Daily,
    Weekly,
    Monthly,
}

impl Period {
    fn start_s(self, now_s: i64) -> i64 {
        let today = TimeZone::UTC.to_datetime(Timestamp::from_second(now_s).unwrap_or_default());
        let days_gone = match self {
            Self::Daily => 0,
            Self::Weekly => today.weekday().to_monday_zero_offset(),
            Self::Monthly => today.day() - 1,
        };
        (now_s.div_euclid(DAY_S) - i64::from(days_gone)) * DAY_S
    }
}

/// One row of the table.
#[derive(Clone, Debug)]
pub struct Customer {
    pub key_name: String,
    pub manager: Spender,
    pub created_s: i64,
    pub terms: Terms,
    pub is_revoked: bool,
    pub has_expired: bool,
}

impl Customer {
    fn read(row: &Row, now_s: i64) -> Result<Self> {
        let terms: Terms = serde_json::from_str(&row.get::<String>(4)?)?;
        Ok(Self {
            key_name: row.get(0)?,
            manager: Spender { user: PartyKey(row.get(1)?), key_name: row.get(2)? },
            created_s: row.get(3)?,
            is_revoked: row.get(5)?,
            has_expired: terms.expires_at.is_some_and(|it| it <= now_s),
            terms,
        })
    }

    /// What it has spent since its limit was last reset, and ever.
    pub fn spending(&self, db: &dyn Sql) -> Result<[Credits; 2]> {
        let spender = Spender { user: self.manager.user, key_name: self.key_name.clone() };
        Ok([spent_in_period(db, &spender)?, rows::spent(db, &spender)?])
    }
}

/// What counts against a spender's limit: all that it has spent, unless that limit resets.
pub fn spent_in_period(db: &dyn Sql, spender: &Spender) -> Result<Credits> {
    let Spender { user, key_name } = spender;
    let select = "SELECT credits, (SELECT CASE WHEN user = ?1 THEN terms END FROM customers WHERE key_name = ?2)
        FROM spending WHERE user = ?1 AND key_name = ?2";
    let read = |row: &Row| {
        let terms = row.get::<Option<String>>(1)?.map(|it| serde_json::from_str::<Terms>(&it));
        Ok((rows::unsigned(row, "credits")?, terms.transpose()?.and_then(|it| it.limit_reset)))
    };
    let (ever, period) = db.row(select, params![user.0, key_name], read)?.unwrap_or_default();
    let Some(period) = period else { return Ok(Credits(ever)) };
    let select = "SELECT credits FROM days WHERE user = ?1 AND key_name = ?2 AND day >= ?3";
    let values = params![user.0, key_name, period.start_s(db.now_s()) / DAY_S];
    let days = db.rows(select, values, |row| row.get::<i64>(0))?;
    Ok(Credits(days.into_iter().sum::<i64>().max(0).cast_unsigned()))
}

/// Forgets the days that are in no present period.
pub fn prune_days(db: &dyn Sql) -> Result<()> {
    db.execute("DELETE FROM days WHERE day < ?1", params![db.now_s() / DAY_S - DAYS_KEPT])
}

pub fn add(
    db: &dyn Sql,
    hash: [u8; 32],
    key_name: &str,
    manager: &Spender,
    terms: &Terms,
) -> Result<()> {
    let insert = "INSERT INTO customers (hash, key_name, user, manager, created_s, terms)
        VALUES (?1, ?2, ?3, ?4, ?5, ?6)";
    let terms = serde_json::to_string(terms)?;
    db.execute(insert, params![hash, key_name, manager.user.0, manager.key_name, db.now_s(), terms])
}

/// The key with this hash, unless it has been revoked or has expired.
pub fn find(db: &dyn Sql, hash: [u8; 32]) -> Result<Option<Customer>> {
    let select = format!("SELECT {COLUMNS} FROM customers WHERE hash = ?1 AND NOT is_revoked");
    Ok(db
        .row(&select, params![hash], |row| Customer::read(row, db.now_s()))?
        .filter(|it| !it.has_expired))
}

/// Whether there is a key with this hash, and it has been revoked or has expired.
pub fn has_ended(db: &dyn Sql, hash: [u8; 32]) -> Result<bool> {
    Ok(db.exists("SELECT 1 FROM customers WHERE hash = ?1", params![hash])?
        && find(db, hash)?.is_none())
}

/// Up to `most` of a manager's keys, from the name `from` on.
pub fn list(db: &dyn Sql, manager: &Spender, from: &str, most: u32) -> Result<Vec<Customer>> {
    // Only the managers' index has this order, so no other manager's keys are walked.
    let select = format!(
        "SELECT {COLUMNS} FROM (
            SELECT * FROM customers WHERE (user, manager, key_name) >= (?1, ?2, ?3) ORDER BY user, manager, key_name LIMIT ?4
        ) AS page WHERE user = ?1 AND manager = ?2 ORDER BY key_name"
    );
    db.rows(&select, params![manager.user.0, manager.key_name, from, most], |row| {
        Customer::read(row, db.now_s())
    })
}

/// Gives the key's hash, if it is the manager's.
pub fn revoke(db: &dyn Sql, manager: &Spender, key_name: &str) -> Result<Option<[u8; 32]>> {
    let update =
        "UPDATE customers SET is_revoked = true WHERE user = ?1 AND manager = ?2 AND key_name = ?3
        RETURNING hash";
    db.row(update, params![manager.user.0, manager.key_name, key_name], |row| row.get(0))
}

#[test]
fn periods_begin_on_the_day_on_monday_and_on_the_first() {
    let at = |text: &str| text.parse::<Timestamp>().unwrap().as_second();
    let starts = [Period::Daily, Period::Weekly, Period::Monthly]
        .map(|it| it.start_s(at("2027-01-10T23:59:59Z")));
    assert_eq!(starts, ["10", "04", "01"].map(|day| at(&format!("2027-01-{day}T00:00:00Z"))));
}
