//! Books in memory, for tests and the simulator.
//!
//! Each gateway has the real queue and worker. They run in the caller, so there is no thread and no real clock.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::ensure;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use rusqlite::Connection;

use super::queue::Queue;
use super::worker::{Condition, Store, Worker};
use super::{
    Access, Books, Database, GatewayId, Job, Output, Param, Result, Row, Sql, Unavailable,
};
use super::{leases, schema, sql};

/// It is small, so that a [stall](Memory::stall) soon fills it.
const WAITING_JOBS: usize = 8;

/// One database, which any number of gateways may share or outlive. Clones are the same database.
#[derive(Clone)]
pub struct Memory(Arc<Mutex<State>>);

/// How a commit fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// It has no effect.
    Refuse,
    /// It takes effect, and its caller is told that it has failed.
    LoseAcknowledgement,
}

struct State {
    /// A transaction is always open. Its savepoints are the last backup and the last flush.
    db: Connection,
    clock: Box<dyn Fn() -> i64 + Send>,
    faults: VecDeque<Fault>,
    is_stalled: bool,
}

/// One gateway's queue and worker.
struct InCaller {
    memory: Memory,
    queue: Mutex<Queue>,
    worker: Mutex<Worker<Memory>>,
}

impl Memory {
    /// Empty books, whose `clock` gives seconds since 1970.
    pub fn new(clock: impl Fn() -> i64 + Send + 'static) -> Self {
        let db = Connection::open_in_memory().expect("there is memory");
        sql::equip(&db).and_then(|()| schema::create(&db)).expect("the schema is sound");
        let state =
            State { db, clock: Box::new(clock), faults: VecDeque::new(), is_stalled: false };
        state.control("SAVEPOINT backup; SAVEPOINT flush");
        Self(Arc::new(state.into()))
    }

    /// The handle of a `gateway` that starts now.
    pub fn books(&self, gateway: GatewayId) -> Books {
        let state = self.0.lock();
        // Tests give a gateway's name again.
        let forget = "DELETE FROM owed_writes WHERE gateway = ?1";
        let begun = state.execute(forget, super::params![gateway]);
        begun.and(leases::begin(&*state, gateway, None)).expect("the statements are sound");
        let worker = Worker::new(self.clone(), gateway, Arc::<Mutex<Condition>>::default());
        let queue = Queue::new(WAITING_JOBS).into();
        Books {
            database: Arc::new(InCaller { memory: self.clone(), queue, worker: worker.into() }),
            gateway,
        }
    }

    /// Has the next commit fail, after those that are to fail already.
    pub fn fail_next(&self, fault: Fault) {
        self.0.lock().faults.push_back(fault);
    }

    /// While the books are stalled, jobs wait. A gateway runs them as one batch with its first job afterwards.
    pub fn stall(&self, is_stalled: bool) {
        self.0.lock().is_stalled = is_stalled;
    }

    /// Loses the writes that have not been flushed.
    pub fn cut_power(&self) {
        self.0.lock().control("ROLLBACK TO flush");
    }

    /// Flushes the books, and keeps them as they are now.
    pub fn back_up(&self) {
        self.0.lock().control("RELEASE backup; SAVEPOINT backup; SAVEPOINT flush");
    }

    /// Goes back to the last backup, or to empty books. A gateway then [notices that](Self::mark_as_copy).
    pub fn restore(&self) {
        self.0.lock().control("ROLLBACK TO backup; SAVEPOINT flush");
        self.mark_as_copy();
    }

    /// Does what a gateway does when it finds that its books have been restored or copied.
    pub fn mark_as_copy(&self) {
        let state = self.0.lock();
        schema::upon_copy(&*state).expect("the statements are sound");
        state.flush();
    }
}

impl Store for Memory {
    fn read<T>(&mut self, work: impl Fn(&dyn Sql) -> Result<T>) -> Result<T> {
        work(&*self.0.lock())
    }

    fn write<T>(
        &mut self,
        must_flush: bool,
        work: impl Fn(&dyn Sql) -> Result<T>,
    ) -> Result<(T, bool)> {
        let mut state = self.0.lock();
        let fault = state.faults.pop_front();
        ensure!(fault != Some(Fault::Refuse), "the disk has refused the write");
        state.control("SAVEPOINT work");
        let result = work(&*state).inspect_err(|_| state.control("ROLLBACK TO work"));
        state.control("RELEASE work");
        let result = result?;
        if must_flush {
            state.flush();
        }
        ensure!(fault.is_none(), "the reply to the commit has been lost");
        Ok((result, true))
    }

    fn place(&self) -> String {
        "memory".to_owned()
    }

    fn close(self) {}
}

impl Database for InCaller {
    fn run(&self, access: Access, job: Job) -> BoxFuture<'static, Result<Output, Unavailable>> {
        let mut worker = self.worker.lock();
        let mut queue = self.queue.lock();
        let result = queue.push(access, job, false);
        while queue.len() > 0 && !self.memory.0.lock().is_stalled {
            worker.run(queue.take_batch());
        }
        // Tokio may put a task off that has had many results at once.
        tokio::task::unconstrained(result).map_err(|_| Unavailable).boxed()
    }

    fn health(&self) -> Result<(), String> {
        Ok(())
    }

    fn is_backlogged(&self) -> bool {
        false
    }

    fn close(&self) {}
}

impl State {
    fn control(&self, statements: &str) {
        self.db.execute_batch(statements).expect("no other connection has the database");
    }

    fn flush(&self) {
        self.control("RELEASE flush; SAVEPOINT flush");
    }
}

/// No disk can fail here, so an error is a mistake in a statement.
impl Sql for State {
    fn execute(&self, sql: &str, params: &[&dyn Param]) -> Result<()> {
        Sql::execute(&self.db, sql, params).expect("the statement is sound");
        Ok(())
    }

    fn query(&self, sql: &str, params: &[&dyn Param]) -> Result<Vec<Row>> {
        Ok(self.db.query(sql, params).expect("the statement is sound"))
    }

    fn now_s(&self) -> i64 {
        (self.clock)()
    }
}
