//! The API keys that a key of the file has made for its customers.
//!
//! A limit that resets is still held against all that the key has ever spent. At the key's first request in a period,
//! what it has spent so far is noted, and its limit counts from there.

use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};
use tollgate_protocol::{Credits, PartyKey};

use super::{Result, Row, Spender, Sql, params, rows};

const DAY_S: i64 = 24 * 3600;
const COLUMNS: &str =
    "key_name, user, manager, created_s, terms, is_revoked, period_s, spent_before";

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
    /// What it had spent when the present period began. None until it is [renewed](renew) for that.
    pub spent_before: Option<Credits>,
}

impl Customer {
    fn read(row: &Row, now_s: i64) -> Result<Self> {
        let terms: Terms = serde_json::from_str(&row.get::<String>(4)?)?;
        let period_s: i64 = row.get(6)?;
        let is_current = terms.limit_reset.is_none_or(|it| it.start_s(now_s) <= period_s);
        Ok(Self {
            key_name: row.get(0)?,
            manager: Spender { user: PartyKey(row.get(1)?), key_name: row.get(2)? },
            created_s: row.get(3)?,
            is_revoked: row.get(5)?,
            has_expired: terms.expires_at.is_some_and(|it| it <= now_s),
            spent_before: is_current.then_some(Credits(rows::unsigned(row, "spent_before")?)),
            terms,
        })
    }

    /// What it has spent since its limit was last reset, and ever.
    pub fn spending(&self, db: &dyn Sql) -> Result<[Credits; 2]> {
        let spender = Spender { user: self.manager.user, key_name: self.key_name.clone() };
        let ever = rows::spent(db, &spender)?;
        Ok([ever - self.spent_before.unwrap_or(ever).min(ever), ever])
    }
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

/// The key with this hash, after beginning its limit's present period if that has yet to be done.
pub fn renew(db: &dyn Sql, hash: [u8; 32]) -> Result<Option<Customer>> {
    if let Some(customer @ Customer { spent_before: None, .. }) = find(db, hash)? {
        let [_, ever] = customer.spending(db)?;
        let update = "UPDATE customers SET period_s = ?2, spent_before = ?3 WHERE hash = ?1";
        db.execute(update, params![hash, db.now_s(), rows::signed(ever.0)])?;
    }
    find(db, hash)
}

/// Up to `most` of a manager's keys, from the name `from` on.
pub fn list(db: &dyn Sql, manager: &Spender, from: &str, most: u32) -> Result<Vec<Customer>> {
    let select = format!(
        "SELECT {COLUMNS} FROM customers WHERE user = ?1 AND manager = ?2 AND key_name >= ?3 ORDER BY key_name LIMIT ?4"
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

/// Counts a request, unless the key has made the `most` in this minute. It then gives the seconds until the next.
pub fn count_request(db: &dyn Sql, key_name: &str, most: u32) -> Result<Option<i64>> {
    let update = "UPDATE customers SET requests = CASE WHEN minute = ?2 THEN requests + 1 ELSE 1 END, minute = ?2
        WHERE key_name = ?1 AND (minute != ?2 OR requests < ?3) RETURNING 1";
    let is_counted = db.exists(update, params![key_name, db.now_s() / 60, most])?;
    Ok((!is_counted).then_some(60 - db.now_s() % 60))
}

#[test]
fn periods_begin_on_the_day_on_monday_and_on_the_first() {
    let at = |text: &str| text.parse::<Timestamp>().unwrap().as_second();
    let starts = [Period::Daily, Period::Weekly, Period::Monthly]
        .map(|it| it.start_s(at("2027-01-10T23:59:59Z")));
    assert_eq!(starts, ["10", "04", "01"].map(|day| at(&format!("2027-01-{day}T00:00:00Z"))));
}
