//! Noticing, once, that the database has gone back. Its books may then offer answers that have since been sent.
//!
//! | Sign | What it shows |
//! |---|---|
//! | A gateway misses its own last commit | Any loss, but only to a gateway that has kept running |
//! | The server or the tables are other ones | A restore from a dump |
//! | The server is on another timeline | A restore to a point in time, or a failover |
//! | It has been started from another base backup, if the account may see that | The same, and it counts as a timeline |
//!
//! A failover to a synchronous replica loses nothing. Every gateway writes each second, so one that finds its last
//! commit on the new timeline is a *witness* to that, unless its peers went on without it. With no witness, the books count as having gone back.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use super::session::Session;
use crate::books::{Sql, leases, params, schema};

/// How long a gateway that starts waits for one that was running to connect again.
const WITNESS_PATIENCE: Duration = Duration::from_secs(5);
/// A gateway that was silent for longer before a failover is not waited for.
const WITNESS_SILENCE_S: i64 = 60 * leases::LEASE_S;
/// A gateway whose last commit is older than a peer's by more than this was paused or cut off, and is no witness.
const WITNESS_LAG_S: i64 = 2;

/// A commit that a gateway has reported.
#[derive(Clone, Copy)]
pub struct LastCommit {
    pub number: i64,
    /// By the database's clock.
    pub made_ms: i64,
}

/// What the books have noted of their server, beside what it is now.
struct Server {
    is_other: bool,
    is_on_other_timeline: bool,
    /// When it was last found to have gone back.
    went_back_ms: i64,
}

/// The statement that gives the server's identity and its timeline.
fn present(db: &dyn Sql) -> Result<String> {
    let may_see_files =
        "SELECT 1 WHERE has_function_privilege('pg_stat_file(text, boolean)', 'EXECUTE')";
    // A server gives that name to the label of the base backup that it has started from.
    let backup = match db.exists(may_see_files, params![])? {
        true => "extract(epoch FROM (pg_stat_file('backup_label.old', true)).modification)",
        false => "''",
    };
    Ok(format!(
        "SELECT system_identifier || ' ' || 'purchases'::regclass::oid AS identity,
            concat(substr(pg_walfile_name(pg_current_wal_lsn()), 1, 8), {backup}) AS timeline FROM pg_control_system()"
    ))
}

fn compare(db: &dyn Sql) -> Result<Server> {
    let select = format!(
        "SELECT coalesce(server.identity != present.identity, false), coalesce(server.timeline != present.timeline, false),
            went_back_ms FROM server, ({}) AS present",
        present(db)?
    );
    let server = db.row(&select, params![], |row| {
        Ok(Server {
            is_other: row.get(0)?,
            is_on_other_timeline: row.get(1)?,
            went_back_ms: row.get(2)?,
        })
    })?;
    server.context("the table `server` has lost its row")
}

/// Gives the gateways that were running at a failover the time to show that it has lost nothing.
pub fn wait_for_witness(db: &dyn Sql) -> Result<()> {
    let began = Instant::now();
    let was_running = "SELECT 1 FROM gateways WHERE renewed_s > ?1";
    while began.elapsed() < WITNESS_PATIENCE
        && compare(db).map(|it| it.is_on_other_timeline && !it.is_other)?
        && db.exists(was_running, params![db.now_s() - WITNESS_SILENCE_S])?
    {
        std::thread::sleep(WITNESS_PATIENCE / 50);
    }
    Ok(())
}

/// Deals with a database that has gone back, unless another gateway has. This one has `reported` a commit, and `found` is
/// the number of its last in the books. Says whether they have all that it has reported.
pub fn check(session: &Session, reported: Option<LastCommit>, found: i64) -> Result<bool> {
    let server = compare(session)?;
    let lost = reported.filter(|it| found < it.number);
    let has_gone_back = server.is_other
        || match lost {
            Some(lost) => server.is_on_other_timeline || server.went_back_ms < lost.made_ms,
            None => server.is_on_other_timeline && !is_witness(session, reported)?,
        };
    if has_gone_back {
        note(session)?;
    }
    let update = format!("UPDATE server SET (identity, timeline) = ({})", present(session)?);
    session.execute(&update, params![])?;
    Ok(lost.is_none())
}

/// Whether a gateway that has found its `last` commit was writing for as long as the books show that any was.
fn is_witness(db: &dyn Sql, last: Option<LastCommit>) -> Result<bool> {
    let Some(last) = last else { return Ok(false) };
    let later = "SELECT 1 FROM last_commits WHERE made_s > ?1";
    Ok(!db.exists(later, params![last.made_ms / 1000 + WITNESS_LAG_S])?)
}

/// The database has gone back.
pub fn note(session: &Session) -> Result<()> {
    tracing::warn!(
        "the database has been restored, copied or replaced. Limits count only the purchases in it"
    );
    schema::upon_copy(session)?;
    session.execute("UPDATE server SET went_back_ms = ?1", params![session.now_ms()])
}
