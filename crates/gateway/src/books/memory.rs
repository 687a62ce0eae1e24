//! Books in memory, for tests and the simulator. A job runs in its caller, so there is no thread and no real clock.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::future::{BoxFuture, ready};
use parking_lot::Mutex;
use rusqlite::Connection;

use super::{
    Access, Books, Database, GatewayId, Job, Output, Param, Result, Row, Sql, Unavailable,
};
use super::{leases, schema, sql};

/// One database, which any number of gateways may share or outlive. Clones are the same database.
#[derive(Clone)]
pub struct Memory(Arc<Mutex<State>>);

/// How a write fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The write has no effect.
    Refuse,
    /// The write takes effect, and its caller is told that it has failed.
    LoseAcknowledgement,
}

struct State {
    /// A transaction is always open, and holds the writes that have not been flushed.
    db: Connection,
    clock: Box<dyn Fn() -> i64 + Send>,
    faults: VecDeque<Fault>,
    /// The [owed writes](Access::OwedWrite) that have been refused.
    owed: Vec<Job>,
}

impl Memory {
    /// Empty books, whose `clock` gives seconds since 1970.
    pub fn new(clock: impl Fn() -> i64 + Send + 'static) -> Self {
        let db = Connection::open_in_memory().expect("there is memory");
        sql::equip(&db).and_then(|()| schema::create(&db)).expect("the schema is sound");
        let state = State { db, clock: Box::new(clock), faults: VecDeque::new(), owed: Vec::new() };
        state.control("BEGIN");
        Self(Arc::new(state.into()))
    }

    /// The handle of a `gateway` that starts now.
    pub fn books(&self, gateway: GatewayId) -> Books {
        leases::begin(&*self.0.lock(), gateway, None).expect("the statement is sound");
        Books { database: Arc::new(self.clone()), gateway }
    }

    /// Has the next write fail, after those that are to fail already.
    pub fn fail_next(&self, fault: Fault) {
        self.0.lock().faults.push_back(fault);
    }

    /// Loses the writes that have not been flushed.
    pub fn cut_power(&self) {
        self.0.lock().control("ROLLBACK; BEGIN");
    }

    /// Does what a gateway does when it finds that its books have been restored or copied.
    pub fn mark_as_copy(&self) {
        let state = self.0.lock();
        schema::upon_copy(&*state).expect("the statements are sound");
        state.control("COMMIT; BEGIN");
    }
}

impl Database for Memory {
    fn run(&self, access: Access, job: Job) -> BoxFuture<'static, Result<Output, Unavailable>> {
        let mut state = self.0.lock();
        let fault = if access == Access::Read { None } else { state.faults.pop_front() };
        if fault == Some(Fault::Refuse) {
            state.owed.extend((access == Access::OwedWrite).then_some(job));
            return Box::pin(ready(Err(Unavailable)));
        }
        if access != Access::Read {
            for owed in std::mem::take(&mut state.owed) {
                owed(&*state).expect("the job is sound");
            }
        }
        // No disk can fail here, so an error is a mistake in a statement.
        let output = job(&*state).expect("the job is sound");
        if access == Access::Write {
            state.control("COMMIT; BEGIN");
        }
        Box::pin(ready(fault.map_or(Ok(output), |_| Err(Unavailable))))
    }

    fn health(&self) -> Result<(), String> {
        Ok(())
    }

    fn close(&self) {}
}

impl State {
    fn control(&self, statements: &str) {
        self.db.execute_batch(statements).expect("no other connection has the database");
    }
}

impl Sql for State {
    fn execute(&self, sql: &str, params: &[&dyn Param]) -> Result<()> {
        Sql::execute(&self.db, sql, params)
    }

    fn query(&self, sql: &str, params: &[&dyn Param]) -> Result<Vec<Row>> {
        self.db.query(sql, params)
    }

    fn now_s(&self) -> i64 {
        (self.clock)()
    }
}
