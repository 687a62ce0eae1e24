//! Books in PostgreSQL, which gateways on any hosts may share. All in this module blocks.
//!
//! Each transaction that writes first takes one lock on the market's books. So jobs run one at a time, as they do in
//! SQLite, and their logic is the same. A gateway that stands still with that lock is cut off by those that wait.
//!
//! Each such transaction also numbers itself in the table `last_commits`. A gateway that has lost its connection reads
//! there whether its last commit was made, and whether the database [has gone back](going_back).

mod address;
mod dialect;
mod going_back;
mod session;
#[cfg(test)]
mod tests;

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use tokio_postgres::error::SqlState;
use tollgate_protocol::ClusterId;

pub use self::address::DatabaseUrl;
use self::going_back::LastCommit;
use self::session::{Pooled, Session};
use super::failure::{self, TimedOut, is_jobs_own};
use super::home::seal::Purpose;
use super::worker::Store;
use super::{GatewayId, Sql, leases, params, schema, sqlite};

/// How long a job waits for a database that is away, such as one that restarts.
const PATIENCE: Duration = Duration::from_secs(10);
const BETWEEN_TRIES: Duration = Duration::from_millis(100);
/// Once a job has failed, later ones fail at once for so long.
const RECONNECT_PAUSE: Duration = Duration::from_secs(1);

/// What only these books have. A gateway of format 3 numbers its transactions in `commits`, so it can make no more.
const OWN_TABLES: &str = "
    CREATE TABLE IF NOT EXISTS format (format BIGINT NOT NULL);
    DROP TABLE IF EXISTS commits;
    CREATE TABLE last_commits (gateway BIGINT PRIMARY KEY, number BIGINT NOT NULL, made_s BIGINT NOT NULL);
    CREATE TABLE server (identity TEXT, timeline TEXT, went_back_ms BIGINT NOT NULL);
    INSERT INTO server VALUES (NULL, NULL, 0);
    CREATE FUNCTION fail_if_sealed() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        IF EXISTS (SELECT 1 FROM seal) THEN RAISE EXCEPTION 'they have been moved'; END IF;
    END $$;";

/// `pg_restore --clean` of a dump of format 3 leaves these behind, though they tell of later books.
const DROP_LATER_TABLES: &str = "
    DROP TABLE IF EXISTS last_commits, server, days, seal, arrivals, other_proofs, owed_writes;
    DROP FUNCTION IF EXISTS fail_if_sealed";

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
    /// What it knows of the last that it has reported.
    reported: Option<LastCommit>,
    purpose: Purpose,
    /// Why it will not connect again, if it will not.
    refusal: Option<String>,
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
            reported: None,
            purpose: Purpose::Selling,
            refusal: None,
            failure: None,
        }
    }

    /// The same, for either end of a move.
    pub fn for_moving(self) -> Self {
        Self { purpose: Purpose::Moving, ..self }
    }

    /// Whether the database has books of the market. This makes none.
    pub fn has_books(&self) -> Result<bool> {
        Ok(format(&self.open_session()?)?.is_some())
    }

    /// Fails unless gateways could sell on the database.
    pub fn ensure_fit(&self) -> Result<()> {
        self.open_session()?.ensure_unicode()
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
            let error = match self.connect().map_err(failure::of_store).and_then(|()| work(self)) {
                Ok(result) => {
                    self.failure = None;
                    return Ok(result);
                }
                Err(error) => error,
            };
            if is_jobs_own(&error) {
                self.session.take_if(|session| session.roll_back().is_err());
                return Err(error);
            }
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

    fn open_session(&self) -> Result<Session> {
        Session::open(&self.url, &self.name(), &format!("tollgate_{}", self.market))
    }

    fn name(&self) -> String {
        format!("tollgate {:016x}", self.gateway)
    }

    fn connect(&mut self) -> Result<()> {
        if self.session.is_some() {
            return Ok(());
        }
        if let Some(refusal) = &self.refusal {
            bail!(refusal.clone());
        }
        let session = self.open_session().inspect_err(|error| {
            // A busy pool does not show itself every time.
            self.refusal = error.downcast_ref::<Pooled>().map(Pooled::to_string);
        })?;
        // The network may still deliver a transaction that was given up, after later ones.
        let end_earlier = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity
            WHERE application_name = ?1 AND pid != pg_backend_pid()";
        session.query(end_earlier, params![self.name()])?;
        if self.purpose == Purpose::Selling {
            session.ensure_unicode()?;
        }
        if self.reported.is_none() && format(&session)? == Some(schema::FORMAT) {
            going_back::wait_for_witness(&session)?;
        }
        let Some(found) = self.locked(&session, "", || self.enter(&session))? else {
            let refusal = "they lack purchases that this gateway has made, as after a restore or a failover to a \
                replica that was behind. To go on without those, restart it";
            bail!(self.refusal.insert(refusal.to_owned()).clone());
        };
        self.found = found;
        self.session = Some(session);
        Ok(())
    }

    /// Makes the books if there are none, begins the gateway's lease, and gives the number of its last commit. None if
    /// the books have lost one that it has reported.
    fn enter(&self, session: &Session) -> Result<Option<i64>> {
        let db: &dyn Sql = session;
        // Empty tables would be in the way of a restore, and their triggers would count its rows twice.
        if self.reported.is_some() && format(db)?.is_none() {
            return Ok(None);
        }
        self.make_tables(session)?;
        let last = "SELECT number FROM last_commits WHERE gateway = ?1";
        let last = db.row(last, params![self.gateway], |row| row.get(0))?.unwrap_or(0);
        if !going_back::check(session, self.reported, last)? {
            return Ok(None);
        }
        self.purpose.ensure_allowed(db)?;
        let forget = "DELETE FROM last_commits WHERE made_s < ?1";
        db.execute(forget, params![db.now_s() - leases::FORGOTTEN_AFTER_S])?;
        if self.purpose == Purpose::Selling {
            // Gateways on different hosts may listen at the same address, so that does not tell that one has replaced another.
            leases::begin(db, self.gateway, None)?;
        }
        Ok(Some(last))
    }

    /// What each of its jobs' transactions begins with. It costs no round trip.
    fn guard(&self) -> &'static str {
        if self.purpose == Purpose::Selling { "SELECT fail_if_sealed()" } else { "" }
    }

    /// Makes the tables if there are none, or brings them to the present format.
    fn make_tables(&self, session: &Session) -> Result<()> {
        let db: &dyn Sql = session;
        let found = format(db)?;
        let is_new = found.is_none();
        let format = found.unwrap_or(0);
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
        let is_restored = has_table(db, "server")?;
        session.send_script(DROP_LATER_TABLES.into());
        for (table, column, kind) in schema::ADDED_COLUMNS {
            let add = format!("ALTER TABLE IF EXISTS {table} ADD IF NOT EXISTS {column} {kind}");
            session.send_script(dialect::tables(&add));
        }
        schema::TABLES.iter().for_each(|it| session.send_script(dialect::tables(it)));
        session.send_script(OWN_TABLES.into());
        db.execute("DELETE FROM format", params![])?;
        db.execute("INSERT INTO format VALUES (?1)", params![schema::FORMAT])?;
        if is_restored {
            going_back::note(session)?;
        }
        match is_new {
            true => db.execute(
                "INSERT INTO identity VALUES (?1, ?2, 0)",
                params![market, leases::new_id()],
            ),
            false => schema::fill_in(db),
        }
    }

    /// Runs `work` in one transaction under the books' lock, and commits.
    fn locked<T>(
        &self,
        session: &Session,
        guard: &str,
        mut work: impl FnMut() -> Result<T>,
    ) -> Result<T> {
        let began = Instant::now();
        loop {
            session.send_script(format!(
                "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT pg_advisory_xact_lock({}); {guard}",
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
            session.send_script(format!(
                "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; {}",
                books.guard()
            ));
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
            let count = "INSERT INTO last_commits VALUES (?1, ?2, ?3)
                ON CONFLICT (gateway) DO UPDATE SET number = ?2, made_s = ?3";
            books.locked(session, books.guard(), || {
                last_result = Some(work(session)?);
                session.execute(count, params![books.gateway, number, session.now_s()])
            })
        })?;
        self.reported = self.session.as_ref().map(|it| LastCommit { number, made_ms: it.now_ms() });
        Ok((last_result.expect("the work has run before its commit"), true))
    }

    fn place(&self) -> String {
        self.url.to_string()
    }

    fn close(mut self) {
        let gateway = self.gateway;
        if self.session.is_some() && self.purpose == Purpose::Selling {
            _ = self.write(true, |db| leases::end(db, gateway));
        }
    }
}

/// It asks the catalogue, since a session's cache of names can miss tables that another has made meanwhile.
fn has_table(db: &dyn Sql, name: &str) -> Result<bool> {
    let find = "SELECT 1 FROM pg_tables WHERE schemaname = current_setting('search_path') AND tablename = ?1";
    db.exists(find, params![name])
}

/// None if there are no books.
fn format(db: &dyn Sql) -> Result<Option<i64>> {
    if !has_table(db, "format")? {
        return Ok(None);
    }
    Ok(Some(db.row("SELECT format FROM format", params![], |row| row.get(0))?.unwrap_or(0)))
}

fn state(error: &anyhow::Error) -> Option<&SqlState> {
    error.downcast_ref::<tokio_postgres::Error>()?.code()
}

/// Whether the connection is lost, or the server is starting, stopping or no longer the primary. A new session
/// also finds out where sealed books have gone.
fn is_passing(error: &anyhow::Error) -> bool {
    match state(error) {
        Some(state) => ["08", "25", "57", "P0"].contains(&&state.code()[..2]),
        None => error.is::<tokio_postgres::Error>() || error.is::<TimedOut>(),
    }
}
