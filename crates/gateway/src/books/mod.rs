//! The books: one transactional database with all that a gateway must remember.
//!
//! The logic is written once, as jobs: closures that run statements through [`Sql`]. [`Books`] runs each job as one
//! transaction on a `Database`, which is an SQLite file or PostgreSQL in production, and [`Memory`] in the simulator.

mod balances;
mod cursor;
pub(crate) mod customers;
mod failure;
mod follow;
mod holds;
mod home;
pub mod keyless;
pub mod leases;
mod limits;
pub(crate) mod logprobs;
mod memory;
mod notices;
pub mod orders;
mod postgres;
pub(crate) mod proofs;
mod purchases;
mod queue;
pub(crate) mod rates;
mod rows;
mod schema;
mod shared;
pub(crate) mod signed_tokens;
mod sql;
mod sqlite;
#[cfg(test)]
#[path = "../../tests/support/postgres.rs"]
mod test_server;
#[cfg(test)]
mod tests;
mod thread;
mod trust;
pub mod visits;
mod webhook;
mod worker;

use std::any::Any;
use std::sync::Arc;
use std::time::SystemTime;

use futures::TryFutureExt;
use futures::future::BoxFuture;
use tollgate_protocol::ClusterId;

pub(crate) use self::balances::BalanceLine;
pub(crate) use self::holds::{Company, PurchaseHold};
use self::home::Home;
pub use self::home::{Location, Moved, reopen, transfer};
pub use self::leases::GatewayId;
pub(crate) use self::limits::{Demand, OverLimit, Reservation, divide};
pub use self::memory::{Fault, Memory};
pub use self::postgres::DatabaseUrl;
use self::postgres::Postgres;
pub(crate) use self::purchases::PurchaseLog;
pub(crate) use self::rows::{Answer, Claim};
pub use self::rows::{Nonce, Order, Origin, Spender};
pub use self::schema::is_first_import;
pub use self::sql::{Param, Result, Row, Sql, params};
use self::sqlite::Sqlite;
pub use self::sqlite::{Folders, backup};
use self::thread::StoreThread;
pub use self::webhook::Webhook;

/// One gateway's handle on its books. Clones are the same handle.
///
/// A job is queued when it is given, unless the books are far behind, and runs whether or not anyone waits for its result.
/// It sees every write that
/// was queued before it. A write may be rolled back and run again, but it takes effect at most once.
#[derive(Clone)]
pub struct Books {
    database: Arc<dyn Database>,
    gateway: GatewayId,
}

/// A job has failed, and [`Books::health`] says why unless the fault was in its own data. A write may have taken effect all the same.
#[derive(Debug, PartialEq, Eq)]
pub struct Unavailable;

type Output = Box<dyn Any + Send>;
type Job = Box<dyn Fn(&dyn Sql) -> Result<Output> + Send>;

#[derive(Clone, Copy, PartialEq)]
enum Access {
    Read,
    UnflushedWrite,
    Write,
    /// Unflushed too. If it fails, it is tried again ahead of every later write, and those fail while it does.
    OwedWrite,
}

/// Runs each job as one serializable transaction. Several writes may share a commit.
trait Database: Send + Sync {
    fn run(&self, access: Access, job: Job) -> BoxFuture<'static, Result<Output, Unavailable>>;
    fn health(&self) -> Result<(), String>;
    fn is_backlogged(&self) -> bool;
    fn close(&self);
}

impl Books {
    /// The books of the market `cluster` in these `folders`. If they cannot be used, jobs fail until they can.
    pub async fn open(folders: Folders, cluster: ClusterId) -> Self {
        let gateway = leases::new_id();
        let open = move || {
            Home::new(Sqlite::new(folders.clone(), cluster, gateway), cluster, None, folders)
        };
        Self::start(StoreThread::start(gateway, open), gateway).await
    }

    /// The same in a database. That first takes over the books in these `folders`, if they have any.
    pub async fn connect(url: DatabaseUrl, folders: Folders, cluster: ClusterId) -> Self {
        let gateway = leases::new_id();
        let open = move || {
            Home::new(Postgres::new(url.clone(), cluster, gateway), cluster, Some(url), folders)
        };
        Self::start(StoreThread::start(gateway, open), gateway).await
    }

    async fn start(thread: StoreThread, gateway: GatewayId) -> Self {
        let books = Self { database: Arc::new(thread), gateway };
        _ = books.read(|_| Ok(())).await;
        books
    }

    /// Books that end with the process.
    pub fn in_memory() -> Self {
        Memory::new(unix_s).books(leases::new_id())
    }

    /// This gateway's name among those that share the books. It is new at each start.
    pub fn gateway(&self) -> GatewayId {
        self.gateway
    }

    /// Why the books cannot be used, if they cannot.
    pub fn health(&self) -> Result<(), String> {
        self.database.health()
    }

    /// Whether so many jobs wait that no request should be begun. Each leaves writes that cannot be refused.
    pub fn is_backlogged(&self) -> bool {
        self.database.is_backlogged()
    }

    /// Ends the gateway's lease, and blocks until the books are all in one file. Later jobs fail.
    pub fn close(&self) {
        self.database.close();
    }

    /// Runs a `job` that changes nothing.
    pub fn read<T, J>(&self, job: J) -> BoxFuture<'static, Result<T, Unavailable>>
    where
        T: Send + 'static,
        J: FnOnce(&dyn Sql) -> Result<T> + Clone + Send + 'static,
    {
        self.run(Access::Read, job)
    }

    /// Runs `job`, and reports its result once that is committed and flushed.
    pub fn write<T, J>(&self, job: J) -> BoxFuture<'static, Result<T, Unavailable>>
    where
        T: Send + 'static,
        J: FnOnce(&dyn Sql) -> Result<T> + Clone + Send + 'static,
    {
        self.run(Access::Write, job)
    }

    /// The same, for a write that may die with its gateway. In a file it outlasts a kill at once, and a power cut after
    /// the next [`write`](Self::write). A database can crash alone, so there it is flushed too.
    pub fn write_unflushed<T, J>(&self, job: J) -> BoxFuture<'static, Result<T, Unavailable>>
    where
        T: Send + 'static,
        J: FnOnce(&dyn Sql) -> Result<T> + Clone + Send + 'static,
    {
        self.run(Access::UnflushedWrite, job)
    }

    /// Has `job` take effect once, and before any later write of this gateway, however long the books fail.
    pub fn write_eventually<J>(&self, job: J)
    where
        J: FnOnce(&dyn Sql) -> Result<()> + Clone + Send + 'static,
    {
        drop(self.run(Access::OwedWrite, job));
    }

    fn run<T, J>(&self, access: Access, job: J) -> BoxFuture<'static, Result<T, Unavailable>>
    where
        T: Send + 'static,
        J: FnOnce(&dyn Sql) -> Result<T> + Clone + Send + 'static,
    {
        let job: Job = Box::new(move |db| Ok(Box::new(job.clone()(db)?)));
        let typed = |output: Output| *output.downcast().expect("the job has returned this type");
        Box::pin(self.database.run(access, job).map_ok(typed))
    }
}

/// Seconds since 1970.
pub(crate) fn unix_s() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs().cast_signed()
}
