//! One connection to PostgreSQL, on which only a statement that gives rows costs a round trip.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::error::Error;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::BytesMut;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, MaybeDone, maybe_done};
use rusqlite::types::Value;
use tokio::runtime::{Builder, Runtime};
use tokio::time::{sleep, timeout};
use tokio_postgres::types::{IsNull, ToSql, Type, to_sql_checked};
use tokio_postgres::{Client, SimpleQueryMessage, Statement};

use super::address::CONNECT_TIMEOUT;
use super::{DatabaseUrl, dialect};
use crate::books::failure::TimedOut;
use crate::books::sql::{Kind, Param, Row, Sql};

/// TCP finds a link that is cut much sooner. This is for a server that hangs, and leaves time to update every purchase.
const REPLY_TIMEOUT: Duration = Duration::from_secs(300);
/// While a reply takes longer, the URL is asked as often whether it still leads to this session's server.
const SLOW_REPLY: Duration = Duration::from_secs(2);

/// Every statement of the books has an index. A plan that was made for an empty table must not read all of a full one.
const SETTINGS: &str = "SET plan_cache_mode = force_generic_plan; SET enable_seqscan = off; SET enable_bitmapscan = off;
    SET jit = off; SET lock_timeout = '1s'; SET statement_timeout = 0; SET idle_in_transaction_session_timeout = '5min';
    SET client_min_messages = warning;
    SELECT set_config('synchronous_commit', 'on', false) WHERE current_setting('synchronous_commit') != 'remote_apply'";
const READ_CLOCK: &str = "SELECT (extract(epoch FROM clock_timestamp()) * 1000)::bigint";
/// The name of a connection that only asks where it has got to.
const PROBE: &str = "tollgate probe";
/// These tell one run of a server from any other, and one of its sessions.
const OWN_SERVER: &str = "SELECT extract(epoch FROM pg_postmaster_start_time())";
const OWN_SESSION: &str = "SELECT pg_backend_pid()";
const BETWEEN_CLOCK_READINGS: Duration = Duration::from_secs(10);

type Reply = LocalBoxFuture<'static, Result<(), tokio_postgres::Error>>;

#[derive(Debug, thiserror::Error)]
#[error(
    "a pooler, such as PgBouncer in transaction mode, shares the database's sessions among its clients. Name the \
     database itself, and restart this gateway"
)]
pub struct Pooled;

pub struct Session {
    url: DatabaseUrl,
    /// See [`OWN_SERVER`].
    server: String,
    client: Rc<Client>,
    /// What has been sent, in order, and whose outcome nobody has looked at.
    unread: RefCell<VecDeque<MaybeDone<Reply>>>,
    statements: RefCell<BTreeMap<String, Prepared>>,
    /// The database's time in milliseconds since 1970, and when it was read. Gateways' own clocks may differ.
    clock: Cell<(i64, Instant)>,
    /// It runs the connection only while the caller waits, so no other thread has to wake.
    runtime: Detached,
}

/// A runtime whose end does not wait for a lookup of a host's name.
struct Detached(Option<Runtime>);

impl Detached {
    fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.0.as_ref().expect("it has not been dropped").block_on(future)
    }
}

impl Drop for Detached {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

#[derive(Clone)]
struct Prepared {
    statement: Statement,
    columns: Rc<[String]>,
}

impl Session {
    /// Connects under this application `name`, to the tables of one `schema`.
    pub fn open(url: &DatabaseUrl, name: &str, schema: &str) -> Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let connecting = async {
            let client = url.connect(name).await?;
            let server =
                timeout(CONNECT_TIMEOUT, identify(url, &client)).await.map_err(|_| TimedOut)??;
            anyhow::Ok((Rc::new(client), server))
        };
        let runtime = Detached(Some(runtime));
        let (client, server) = runtime.block_on(connecting)?;
        let clock = Cell::new((0, Instant::now()));
        let url = url.clone();
        let session = Self {
            url,
            server,
            client,
            unread: <_>::default(),
            statements: <_>::default(),
            clock,
            runtime,
        };
        session.send_script(format!("SET search_path = {schema}; {SETTINGS}"));
        session.read_clock()?;
        Ok(session)
    }

    /// Fails unless the database can store any text.
    pub fn ensure_unicode(&self) -> Result<()> {
        let encoding: String = self.query("SHOW server_encoding", &[])?[0].get(0)?;
        ensure!(
            ["UTF8", "SQL_ASCII"].contains(&&*encoding),
            "its encoding is {encoding}, in which some prompts and names cannot be stored. Make a database in UTF8, \
             and take any books there with `tollgate books move`"
        );
        Ok(())
    }

    /// The database's time, in milliseconds since 1970.
    pub fn now_ms(&self) -> i64 {
        let (reading_ms, read_at) = self.clock.get();
        reading_ms + read_at.elapsed().as_millis() as i64
    }

    /// Sends statements that take no parameters. Any failure shows at the next wait.
    pub fn send_script(&self, script: String) {
        let client = self.client.clone();
        self.send(async move { client.batch_execute(&script).await }.boxed_local());
    }

    pub fn commit(&self) -> Result<()> {
        self.send_script("COMMIT".into());
        self.wait(async { Ok(()) })?;
        if self.clock.get().1.elapsed() > BETWEEN_CLOCK_READINGS {
            // The commit stands in any case.
            _ = self.read_clock();
        }
        Ok(())
    }

    /// Ends a transaction that has only read, and does not wait for that.
    pub fn end_read(&self) {
        self.send_script("COMMIT".into());
        self.runtime.block_on(tokio::task::yield_now());
    }

    pub fn roll_back(&self) -> Result<()> {
        self.unread.take();
        self.wait(self.client.batch_execute("ROLLBACK"))
    }

    fn read_clock(&self) -> Result<()> {
        let reading = self.query(READ_CLOCK, &[])?[0].get(0)?;
        self.clock.set((reading, Instant::now()));
        Ok(())
    }

    /// The driver queues a request when its future is first polled, and keeps them in that order.
    fn send(&self, reply: Reply) {
        let mut reply = maybe_done(reply);
        (&mut reply).now_or_never();
        self.unread.borrow_mut().push_back(reply);
    }

    /// Sends `request` behind all that is unread, and gives its result or the first failure.
    fn wait<T>(
        &self,
        request: impl Future<Output = Result<T, tokio_postgres::Error>>,
    ) -> Result<T> {
        let earlier = async {
            for mut reply in self.unread.take() {
                (&mut reply).await;
                std::pin::Pin::new(&mut reply).take_output().expect("it is done")?;
            }
            Ok::<_, tokio_postgres::Error>(())
        };
        let both = async {
            tokio::select! {
                biased;
                replies = futures::future::join(earlier, request) => Some(replies),
                _ = timeout(REPLY_TIMEOUT, self.until_replaced()) => None,
            }
        };
        let (earlier, result) = self.runtime.block_on(both).ok_or(TimedOut)?;
        Ok(earlier.and(result)?)
    }

    /// Waits until the URL leads to another server that takes writes. A frozen primary keeps its connections open.
    async fn until_replaced(&self) {
        loop {
            sleep(SLOW_REPLY).await;
            let ask = async { ask(&self.url.connect(PROBE).await?, OWN_SERVER).await };
            if timeout(2 * CONNECT_TIMEOUT, ask)
                .await
                .is_ok_and(|it| it.is_ok_and(|it| it != self.server))
            {
                return;
            }
        }
    }

    /// The statement, and the values of its `params`. Those must be of the same kinds each time.
    fn prepare(&self, sql: &str, params: &[&dyn Param]) -> Result<(Prepared, Vec<Argument>)> {
        let arguments =
            params.iter().map(|it| Ok(Argument(it.value().try_into()?))).collect::<Result<_>>()?;
        if let Some(prepared) = self.statements.borrow().get(sql) {
            return Ok((prepared.clone(), arguments));
        }
        let types = Vec::from_iter(params.iter().map(|param| match param.kind() {
            Kind::Boolean => Type::BOOL,
            Kind::Integer => Type::INT8,
            Kind::Text => Type::TEXT,
            Kind::Bytes => Type::BYTEA,
            Kind::OfItsColumn => Type::UNKNOWN,
        }));
        let statement = self.wait(self.client.prepare_typed(&dialect::statement(sql), &types))?;
        let columns = statement.columns().iter().map(|it| it.name().to_owned()).collect();
        let prepared = Prepared { statement, columns };
        self.statements.borrow_mut().insert(sql.to_owned(), prepared.clone());
        Ok((prepared, arguments))
    }
}

impl Sql for Session {
    fn execute(&self, sql: &str, params: &[&dyn Param]) -> Result<()> {
        let (Prepared { statement, .. }, arguments) = self.prepare(sql, params)?;
        let client = self.client.clone();
        self.send(
            async move { client.execute_raw(&statement, arguments).await.map(drop) }.boxed_local(),
        );
        Ok(())
    }

    fn query(&self, sql: &str, params: &[&dyn Param]) -> Result<Vec<Row>> {
        let (Prepared { statement, columns }, arguments) = self.prepare(sql, params)?;
        let arguments = Vec::from_iter(arguments.iter().map(|it| it as &(dyn ToSql + Sync)));
        let rows = self.wait(self.client.query(&statement, &arguments))?;
        let read = |row: &tokio_postgres::Row| {
            let values = (0..columns.len()).map(|column| value(row, column));
            Ok(Row::new(columns.clone(), values.collect::<Result<_>>()?))
        };
        rows.iter().map(read).collect()
    }

    fn now_s(&self) -> i64 {
        self.now_ms() / 1000
    }
}

/// Gives the server of a new `client`, unless a pooler lends its session to others between transactions.
async fn identify(url: &DatabaseUrl, client: &Client) -> Result<String> {
    let first = ask(client, OWN_SESSION).await?;
    // A pool either gives this client the first one's session, or has it hold one while the first asks again.
    let second = async {
        let other = url.connect(PROBE).await?;
        anyhow::Ok((
            ask(&other, OWN_SERVER).await?,
            ask(&other, &format!("BEGIN; {OWN_SESSION}")).await?,
            other,
        ))
    };
    let second = timeout(SLOW_REPLY, second).await.ok().and_then(Result::ok);
    if let Some((server, _, other)) = second.as_ref().filter(|it| it.1 == first) {
        // A pool of one has no other session to lend.
        other.batch_execute("ROLLBACK").await?;
        ensure!(ask(client, OWN_SERVER).await? != *server, Pooled);
    }
    ensure!(ask(client, OWN_SESSION).await? == first, Pooled);
    ask(client, OWN_SERVER).await
}

/// The one value that `script` gives. It prepares no statement, which a pooler would lose.
async fn ask(client: &Client, script: &str) -> Result<String> {
    let value = client.simple_query(script).await?.into_iter().find_map(|message| match message {
        SimpleQueryMessage::Row(row) => row.get(0).map(str::to_owned),
        _ => None,
    });
    value.context("the database has given no row")
}

fn value(row: &tokio_postgres::Row, column: usize) -> Result<Value> {
    Ok(match *row.columns()[column].type_() {
        Type::BOOL => row.try_get::<_, Option<bool>>(column)?.into(),
        Type::INT4 => row.try_get::<_, Option<i32>>(column)?.into(),
        Type::INT8 => row.try_get::<_, Option<i64>>(column)?.into(),
        Type::TEXT => row.try_get::<_, Option<String>>(column)?.into(),
        Type::BYTEA => row.try_get::<_, Option<Vec<u8>>>(column)?.into(),
        ref other => bail!("no job reads a column of the type {other}"),
    })
}

/// SQLite's values have no booleans, so the statement says which integers are those.
#[derive(Debug)]
struct Argument(Value);

impl ToSql for Argument {
    fn to_sql(
        &self,
        of: &Type,
        out: &mut BytesMut,
    ) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        match &self.0 {
            Value::Null => Ok(IsNull::Yes),
            Value::Integer(number) if *of == Type::BOOL => (*number != 0).to_sql(of, out),
            Value::Integer(number) => number.to_sql_checked(of, out),
            Value::Real(number) => number.to_sql_checked(of, out),
            Value::Text(text) => text.to_sql_checked(of, out),
            Value::Blob(bytes) => bytes.to_sql_checked(of, out),
        }
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    to_sql_checked!();
}
