//! Running a gateway's jobs on a [`Store`], in batches that share a commit.
//!
//! It has no thread and no clock, so the simulator runs it too. Three rules hold whatever the store does:
//!
//! 1. A job that fails for its own data fails alone. The rest of its batch is run again without it.
//! 2. If the store fails, so does the whole batch, and its commit may have been made all the same.
//! 3. An owed write takes effect once, before any later write. Its number is committed with it, so it is passed over
//!    if a commit that seemed to fail has made it.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::Context;
use parking_lot::Mutex;

use super::failure::{InJob, is_jobs_own};
use super::queue::{BATCH, Queued};
use super::{Access, GatewayId, Job, Result, Sql, params};

/// A database that blocks its caller.
pub trait Store {
    /// Runs `work` on one state of the books.
    fn read<T>(&mut self, work: impl Fn(&dyn Sql) -> Result<T>) -> Result<T>;

    /// Has `work` take effect once, if it succeeds. Also says whether that changed anything, and so tried the disk.
    fn write<T>(
        &mut self,
        must_flush: bool,
        work: impl Fn(&dyn Sql) -> Result<T>,
    ) -> Result<(T, bool)>;

    /// Where the books are, for a message.
    fn place(&self) -> String;

    /// Ends the gateway's lease.
    fn close(self);
}

/// What a worker tells its gateway.
#[derive(Default)]
pub struct Condition {
    /// Why the store has failed, unless a write has succeeded since.
    pub fault: Option<String>,
    /// How many owed writes have failed, and are yet to be made.
    pub owed: usize,
}

pub struct Worker<S> {
    store: S,
    gateway: GatewayId,
    condition: Arc<Mutex<Condition>>,
    /// How many owed writes it has been given.
    numbered: i64,
    /// Those that have failed, the oldest first.
    owed: VecDeque<Write>,
}

struct Write {
    queued: Queued,
    /// Only an owed write has one.
    number: Option<i64>,
}

impl<S: Store> Worker<S> {
    pub fn new(store: S, gateway: GatewayId, condition: Arc<Mutex<Condition>>) -> Self {
        Self { store, gateway, condition, numbered: 0, owed: VecDeque::new() }
    }

    /// Runs a batch's writes, and then its reads.
    pub fn run(&mut self, batch: Vec<Queued>) {
        let (reads, writes): (Vec<_>, Vec<_>) =
            batch.into_iter().partition(|it| it.access == Access::Read);
        let writes = Vec::from_iter(writes.into_iter().map(|queued| {
            let is_owed = queued.access == Access::OwedWrite;
            self.numbered += i64::from(is_owed);
            Write { queued, number: is_owed.then_some(self.numbered) }
        }));
        if !writes.is_empty() {
            let failed = if self.make_owed_writes() { self.commit(writes, false) } else { writes };
            self.owed.extend(failed.into_iter().filter(|it| it.number.is_some()));
            self.condition.lock().owed = self.owed.len();
        }
        for Queued { job, reply, .. } in reads {
            match self.store.read(|db| run_job(&job, db)) {
                Ok(output) => _ = reply.send(output),
                Err(error) => self.note_failure(&error),
            }
        }
    }

    pub fn close(mut self) {
        self.make_owed_writes();
        self.store.close();
    }

    /// Says whether none is left.
    fn make_owed_writes(&mut self) -> bool {
        while !self.owed.is_empty() {
            let oldest = self.owed.drain(..self.owed.len().min(BATCH)).collect();
            let failed = self.commit(oldest, true);
            if !failed.is_empty() {
                failed.into_iter().rev().for_each(|write| self.owed.push_front(write));
                return false;
            }
        }
        true
    }

    /// Makes and reports the `writes`, in order, and gives back those that the store has failed.
    fn commit(&mut self, mut writes: Vec<Write>, may_be_made: bool) -> Vec<Write> {
        let must_flush = writes.iter().any(|it| it.queued.access == Access::Write);
        let gateway = self.gateway;
        let work = |db: &dyn Sql| {
            let made = if may_be_made { last_owed_write(db, gateway)? } else { None };
            let due = writes.iter().filter(|it| it.number.is_none() || it.number > made);
            if let Some(last) = due.clone().filter_map(|it| it.number).max() {
                note_owed_write(db, gateway, last)?;
            }
            due.map(|it| run_job(&it.queued.job, db)).collect::<Result<Vec<_>>>()
        };
        match self.store.write(must_flush, work) {
            Ok((outputs, has_written)) => {
                if has_written && must_flush && self.condition.lock().fault.take().is_some() {
                    tracing::info!("the books can be used again");
                }
                // Only owed writes are passed over, and nobody waits for those.
                for (write, output) in writes.into_iter().zip(outputs) {
                    _ = write.queued.reply.send(output);
                }
                Vec::new()
            }
            // The transaction has been rolled back. Which job was at fault may not be known.
            Err(error) if is_jobs_own(&error) && writes.len() > 1 => {
                let later = writes.split_off(writes.len() / 2);
                let mut failed = self.commit(writes, may_be_made);
                let later = if failed.is_empty() { self.commit(later, may_be_made) } else { later };
                failed.extend(later);
                failed
            }
            Err(error) => {
                self.note_failure(&error);
                if is_jobs_own(&error) { Vec::new() } else { writes }
            }
        }
    }

    fn note_failure(&self, error: &anyhow::Error) {
        if is_jobs_own(error) {
            return tracing::error!("the books have refused one job, and go on: {error:#}");
        }
        let fault = format!("cannot use the books in {}: {error:#}", self.store.place());
        if self.condition.lock().fault.replace(fault.clone()).as_ref() != Some(&fault) {
            tracing::error!("nothing is ordered until this is mended: {fault}");
        }
    }
}

fn run_job(job: &Job, db: &dyn Sql) -> Result<super::Output> {
    job(db).context(InJob)
}

fn last_owed_write(db: &dyn Sql, gateway: GatewayId) -> Result<Option<i64>> {
    db.row("SELECT number FROM owed_writes WHERE gateway = ?1", params![gateway], |row| row.get(0))
}

fn note_owed_write(db: &dyn Sql, gateway: GatewayId, number: i64) -> Result<()> {
    let upsert = "INSERT INTO owed_writes VALUES (?1, ?2, ?3)
        ON CONFLICT (gateway) DO UPDATE SET number = ?2, made_s = ?3";
    db.execute(upsert, params![gateway, number, db.now_s()])
}
