//! Books in PostgreSQL, which gateways on any hosts may share. All in this module blocks.
//!
//! Each transaction that writes first takes one lock on the market's books. So jobs run one at a time, as they do in
//! SQLite, and their logic is the same. A gateway that stands still with that lock is cut off by those that wait.
//!
//! Each such transaction also numbers itself in the table `commits`. A gateway that has lost its connection reads there
//! whether its last commit was made, and whether the database still has all that it had flushed.

mod address;
mod dialect;
mod session;
#[cfg(test)]
mod tests;

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use tokio_postgres::error::SqlState;
use tollgate_protocol::ClusterId;

pub use self::address::DatabaseUrl;
use self::session::{Session, TimedOut};
use super::worker::Store;
use super::{GatewayId, Sql, leases, params, schema, sqlite};

/// How long a job waits for a database that is away, such as one that restarts.
const PATIENCE: Duration = Duration::from_secs(10);
const BETWEEN_TRIES: Duration = Duration::from_millis(100);
/// Once a job has failed, later ones fail at once for so long.
const RECONNECT_PAUSE: Duration = Duration::from_secs(1);
/// A gateway that has not written for so long must be started again.
const COMMITS_KEPT_S: i64 = 30 * 24 * 3600;

/// The tables that only these books have.
const OWN_TABLES: &str = "
    CREATE TABLE IF NOT EXISTS format (format BIGINT NOT NULL);
    CREATE TABLE IF NOT EXISTS commits (gateway BIGINT PRIMARY KEY, number BIGINT NOT NULL, made_s BIGINT NOT NULL);";

/// Ends the session that holds the lock `?1`, if the database has waited a second for that session's gateway.
const END_STUCK_HOLDER: &str =
    "SELECT pg_terminate_backend(pid) FROM pg_locks JOIN pg_stat_activity USING (pid)
    WHERE locktype = 'advisory' AND granted AND (classid::bigint << 32 | objid::bigint) = ?1
        AND datname = current_database() AND wait_event_type = 'Client'
        AND state_change < clock_timestamp() - interval '1 second'";

/// One gateway's way to the books.
pub struct Postgres {
    url: DatabaseUrl,
    market: String,
    gateway: GatewayId,
    /// The key of the books' advisory lock.
    lock: i64,
    session: Option<Session>,
    /// The number of the last transaction that it has tried to commit.
    tried: i64,
    /// That of the last which was made, as of the start of the session.
    found: i64,
    /// That of the last which it has reported as flushed.
    flushed: i64,
    /// When and why a job last failed, unless one has succeeded since.
    failure: Option<(Instant, String)>,
}

impl Postgres {
    pub fn new(url: DatabaseUrl, cluster: ClusterId, gateway: GatewayId) -> Self {
        let lock =
            i64::from_le_bytes(*cluster.0.first_chunk().expect("an id is longer")) & i64::MAX;
        let market = sqlite::market(cluster);
        Self {
            url,
            market,
            gateway,
            lock,
            session: None,
            tried: 0,
            found: 0,
            flushed: 0,
            failure: None,
        }
    }

    /// Runs `work` until it succeeds, with a new session after each failure, for as long as that may help.
    fn persist<T>(&mut self, mut work: impl FnMut(&mut Self) -> Result<T>) -> Result<T> {
        let patience = match &self.failure {
            Some((at, why)) if at.elapsed() < RECONNECT_PAUSE => return Err(anyhow!(why.clone())),
            Some(_) => Duration::ZERO,
            None => PATIENCE,
        };
        let mut first_failed_at = None;
        loop {
            let error = match self.connect().and_then(|()| work(self)) {
                Ok(result) => {
                    self.failure = None;
                    return Ok(result);
                }
                Err(error) => error,
            };
            self.session = None;
            if !is_passing(&error)
                || first_failed_at.get_or_insert_with(Instant::now).elapsed() >= patience
            {
                self.failure = Some((Instant::now(), format!("{error:#}")));
                return Err(error);
            }
            tracing::debug!("trying the database again: {error:#}");
            std::thread::sleep(BETWEEN_TRIES);
        }
    }

    fn connect(&mut self) -> Result<()> {
        if self.session.is_some() {
            return Ok(());
        }
        let name = format!("tollgate {:016x}", self.gateway);
        let session = Session::open(&self.url, &name, &format!("tollgate_{}", self.market))?;
        // The network may still deliver a transaction that was given up, after later ones.
        let end_earlier = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity
            WHERE application_name = ?1 AND pid != pg_backend_pid()";
        session.query(end_earlier, params![name])?;
        self.found = self.locked(&session, || self.enter(&session))?;
        ensure!(
            self.found >= self.flushed,
            "they lack purchases that this gateway has made, as after a restore or a failover to a replica that was \
             behind. To go on without those, restart it"
        );
        self.session = Some(session);
        Ok(())
    }

    /// Makes the books if there are none, begins the gateway's lease, and gives the number of its last commit.
    fn enter(&self, session: &Session) -> Result<i64> {
        let db: &dyn Sql = session;
        self.make_tables(session)?;
        let last = "SELECT number FROM commits WHERE gateway = ?1";
        let last = db.row(last, params![self.gateway], |row| row.get(0))?.unwrap_or(0);
        if last < self.flushed {
            schema::upon_copy(db)?;
        }
        db.execute("DELETE FROM commits WHERE made_s < ?1", params![db.now_s() - COMMITS_KEPT_S])?;
        // Gateways on different hosts may listen at the same address, so that does not tell that one has replaced another.
        leases::begin(db, self.gateway, None)?;
        Ok(last)
    }

    /// Makes the tables if there are none, or brings them to the present format.
    fn make_tables(&self, session: &Session) -> Result<()> {
        let db: &dyn Sql = session;
        let is_new = !db.exists("SELECT 1 WHERE to_regclass('format') IS NOT NULL", params![])?;
        let format = match is_new {
            true => 0,
            false => db.row("SELECT format FROM format", params![], |row| row.get(0))?.unwrap_or(0),
        };
        ensure!(
            is_new || (schema::FORMAT_WITH_IDENTITY..=schema::FORMAT).contains(&format),
            "they have format {format}, and this release reads {}; run the release that wrote them",
            schema::FORMAT
        );
        if format == schema::FORMAT {
            return Ok(());
        }
        let market = &self.market;
        if is_new {
            session.send_script(format!("CREATE SCHEMA IF NOT EXISTS tollgate_{market}"));
        }
        for (table, column, kind) in schema::ADDED_COLUMNS {
            let add = format!("ALTER TABLE IF EXISTS {table} ADD IF NOT EXISTS {column} {kind}");
            session.send_script(dialect::tables(&add));
        }
        schema::TABLES.iter().for_each(|it| session.send_script(dialect::tables(it)));
        session.send_script(OWN_TABLES.into());
        db.execute("DELETE FROM format", params![])?;
        db.execute("INSERT INTO format VALUES (?1)", params![schema::FORMAT])?;
        match is_new {
            true => db.execute(
                "INSERT INTO identity VALUES (?1, ?2, 0)",
                params![market, leases::new_id()],
            ),
            false => schema::fill_in(db),
        }
    }

    /// Runs `work` in one transaction under the books' lock, and commits.
    fn locked<T>(&self, session: &Session, mut work: impl FnMut() -> Result<T>) -> Result<T> {
        let began = Instant::now();
        loop {
            session.send_script(format!(
                "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT pg_advisory_xact_lock({})",
                self.lock
            ));
            match work().and_then(|result| session.commit().map(|()| result)) {
                Err(error)
                    if state(&error) == Some(&SqlState::LOCK_NOT_AVAILABLE)
                        && began.elapsed() < PATIENCE =>
                {
                    session.roll_back()?;
                    if !session.query(END_STUCK_HOLDER, params![self.lock])?.is_empty() {
                        tracing::warn!(
                            "another gateway was stuck with the books locked, so its session has been ended"
                        );
                    }
                }
                outcome => return outcome,
            }
        }
    }
}

impl Store for Postgres {
    fn read<T>(&mut self, work: impl Fn(&dyn Sql) -> Result<T>) -> Result<T> {
        self.persist(|books| {
            let session = books.session.as_ref().expect("it has connected");
            session.send_script("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY".into());
            let result = work(session)?;
            session.end_read();
            Ok(result)
        })
    }

    /// Every write is flushed. A gateway outlives its database's crash, and its requests rely on what they have written.
    fn write<T>(
        &mut self,
        _must_flush: bool,
        work: impl Fn(&dyn Sql) -> Result<T>,
    ) -> Result<(T, bool)> {
        self.tried += 1;
        let number = self.tried;
        let mut last_result = None;
        self.persist(|books| {
            // A new session has flushed whatever it found.
            if books.found == number {
                return Ok(());
            }
            let session = books.session.as_ref().expect("it has connected");
            let count = "INSERT INTO commits VALUES (?1, ?2, ?3)
                ON CONFLICT (gateway) DO UPDATE SET number = ?2, made_s = ?3";
            books.locked(session, || {
                last_result = Some(work(session)?);
                session.execute(count, params![books.gateway, number, session.now_s()])
            })
        })?;
        self.flushed = number;
        Ok((last_result.expect("the work has run before its commit"), true))
    }

    fn place(&self) -> String {
        self.url.to_string()
    }

    fn close(mut self) {
        let gateway = self.gateway;
        if self.session.is_some() {
            _ = self.write(true, |db| leases::end(db, gateway));
        }
    }
}

fn state(error: &anyhow::Error) -> Option<&SqlState> {
    error.downcast_ref::<tokio_postgres::Error>()?.code()
}

/// Whether the connection is lost, or the server is starting, stopping or no longer the primary.
fn is_passing(error: &anyhow::Error) -> bool {
    match state(error) {
        Some(state) => ["08", "25", "57"].contains(&&state.code()[..2]),
        None => error.is::<tokio_postgres::Error>() || error.is::<TimedOut>(),
    }
}
