//! A second copy of a log whose own directory may be cleaned. All of this blocks.
//!
//! The log lists the answers whose rows have lately changed. The spare has that list too, and so knows what it lacks.

use rusqlite::Connection;
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER;

use super::file::{Location, OpenFile};
use super::pairing;

/// Tables with rows for each answer, and those that stay small.
const OF_ANSWERS: [&str; 2] = ["purchases", "notices"];
const SMALL: [&str; 4] = ["webhooks", "imports", "earlier_notices", "history"];

/// The spare's file, with the log attached to it as `log`.
pub struct Spare(OpenFile);

impl Spare {
    pub fn open(location: &Location, log: &Location) -> anyhow::Result<Self> {
        let file = location.open(|| Ok(None))?;
        file.db.set_db_config(SQLITE_DBCONFIG_ENABLE_TRIGGER, false)?;
        file.db.execute("ATTACH ? AS log", [pairing::uri(&log.path(), "mode=ro")])?;
        Ok(Self(file))
    }

    /// Flushes all that `log` has and the spare has not. It changes nothing, and is false, if the spare has got further.
    pub fn catch_up(&mut self, log: &mut OpenFile) -> anyhow::Result<bool> {
        let catch_up = |db: &Connection| {
            let select = "SELECT 1 FROM main.changes WHERE revision > (SELECT ifnull(max(revision), 0) FROM log.changes)";
            let is_ahead = db.prepare_cached(select)?.exists([])?;
            if !is_ahead && log.is_in_place()? {
                copy_changes(db)?;
            }
            Ok(!is_ahead)
        };
        Ok(self.0.commit(catch_up)?.0)
    }

    pub fn db(&self) -> &Connection {
        &self.0.db
    }

    pub fn close(self) {
        self.0.close();
    }
}

fn copy_changes(db: &Connection) -> rusqlite::Result<()> {
    let select = "SELECT max(revision) FROM log.changes WHERE (revision, mark) =
        (SELECT revision, mark FROM main.changes ORDER BY revision DESC LIMIT 1)";
    let last_shared: Option<i64> = db.query_row(select, [], |row| row.get(0))?;
    let copy = |table: &str, rows: &str| {
        db.execute_batch(&format!(
            "DELETE FROM main.{table} WHERE {rows}; REPLACE INTO main.{table} SELECT * FROM log.{table} WHERE {rows}"
        ))
    };
    SMALL.iter().try_for_each(|table| copy(table, "true"))?;
    db.execute_batch(
        "DELETE FROM main.unfinished WHERE nonce NOT IN (SELECT nonce FROM log.unfinished);
         REPLACE INTO main.unfinished SELECT * FROM log.unfinished EXCEPT SELECT * FROM main.unfinished",
    )?;
    let Some(last) = last_shared else {
        let mut tables = OF_ANSWERS.iter().chain(&["spending", "changes"]);
        return tables.try_for_each(|table| copy(table, "true"));
    };
    let news = format!("log.changes WHERE revision > {last}");
    OF_ANSWERS
        .iter()
        .try_for_each(|table| copy(table, &format!("id IN (SELECT id FROM {news})")))?;
    copy("spending", &format!("(user, key_name) IN (SELECT user, key_name FROM {news})"))?;
    db.execute("DELETE FROM main.changes WHERE revision < ?", [last])?;
    copy("changes", &format!("revision > {last}"))
}
