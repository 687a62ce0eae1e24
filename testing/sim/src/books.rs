//! Two gateways' workers on one set of books, whose commits stall, fail, lose their replies and are undone.
//!
//! Each job adds its own number to a list in the books, so that list shows which took effect, how often and in what order.

use std::collections::{BTreeMap, BTreeSet};

use futures::FutureExt;
use futures::future::BoxFuture;
use tollgate_gateway::books::{Books, Fault, Memory, Sql, Unavailable, keyless, params};

use crate::checks::{RunRecord, require};
use crate::rng::SharedRng;

const STEPS: u64 = 400;
const GATEWAYS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Access {
    Flushed,
    Unflushed,
    Owed,
}

struct Job {
    /// Which start of a gateway has given it.
    gateway: i64,
    access: Access,
    /// Whether it fails for its own data, after it has written.
    is_bad: bool,
    /// Whether nothing excuses its failure.
    must_succeed: bool,
    /// Whether the books must have it.
    is_kept: bool,
}

struct Run {
    rng: SharedRng,
    record: RunRecord,
    memory: Memory,
    gateways: [Books; GATEWAYS],
    jobs: Vec<Job>,
    replies: BTreeMap<usize, BoxFuture<'static, Result<(), Unavailable>>>,
    /// What the last backup has.
    backed_up: BTreeSet<usize>,
    /// Whether a commit may yet fail, or a queue be full.
    is_troubled: bool,
}

/// Plays out `seed`, up to the first broken promise.
pub fn simulate(seed: u64) -> RunRecord {
    let rng = SharedRng::new(seed, "books");
    let memory = Memory::new(|| 0);
    let mut run = Run {
        gateways: std::array::from_fn(|_| memory.books(rng.number().cast_signed())),
        rng,
        record: RunRecord::default(),
        memory,
        jobs: Vec::new(),
        replies: BTreeMap::new(),
        backed_up: BTreeSet::new(),
        is_troubled: false,
    };
    while run.record.violation.is_none() && run.record.now_ms < STEPS {
        run.record.now_ms += 1;
        run.step();
        run.take_replies();
    }
    run.settle();
    run.record
}

fn add(db: &dyn Sql, number: usize, is_bad: bool) -> tollgate_gateway::books::Result<()> {
    db.execute("INSERT INTO earlier_notices VALUES (?1, '')", params![number as i64])?;
    if is_bad { Err(std::io::Error::other("its data is bad").into()) } else { Ok(()) }
}

impl Run {
    fn step(&mut self) {
        match self.rng.within(0..=39) {
            0..3 => {
                self.record.count("failed commits");
                self.is_troubled = true;
                self.memory
                    .fail_next(self.rng.choose(&[Fault::Refuse, Fault::LoseAcknowledgement]));
            }
            3 => {
                self.record.count("full queues");
                self.is_troubled = true;
                self.memory.stall(true);
                (0..30).for_each(|_| self.give_job());
                self.memory.stall(false);
            }
            4 | 5 => {
                self.settle();
                self.record.count("shared commits");
                self.memory.stall(true);
                (0..6).for_each(|_| self.give_job());
                self.memory.stall(false);
                self.settle();
            }
            6 => {
                self.record.count("power cuts");
                self.memory.cut_power();
                self.restart(|_, job| job.access == Access::Flushed);
            }
            7 => {
                self.backed_up = self.settle().into_iter().collect();
                let offer = |db: &dyn Sql| keyless::import(db, [0; 32], [0; 16], false);
                drop(self.gateways[0].write(offer));
                self.memory.back_up();
            }
            8 => {
                self.record.count("restores of the books");
                self.memory.restore();
                let backed_up = self.backed_up.clone();
                self.restart(|number, _| backed_up.contains(&number));
                let offered = self.gateways[0].read(keyless::unsent).now_or_never();
                require!(
                    self.record,
                    Retries,
                    offered == Some(Ok(0)),
                    "restored books offer an answer"
                );
            }
            _ => self.give_job(),
        }
    }

    fn give_job(&mut self) {
        let books = &self.gateways[self.rng.within(0..=GATEWAYS as u64 - 1) as usize];
        let access = self.rng.choose(&[Access::Flushed, Access::Unflushed, Access::Owed]);
        let is_bad = self.rng.one_in(8);
        let number = self.jobs.len();
        let job = move |db: &dyn Sql| add(db, number, is_bad);
        match access {
            Access::Flushed => _ = self.replies.insert(number, books.write(job)),
            Access::Unflushed => _ = self.replies.insert(number, books.write_unflushed(job)),
            Access::Owed => books.write_eventually(job),
        }
        self.record.tell(format_args!("job {number} is {access:?}, and bad: {is_bad}"));
        self.jobs.push(Job {
            gateway: books.gateway(),
            access,
            is_bad,
            must_succeed: !is_bad && !self.is_troubled,
            is_kept: !is_bad && access == Access::Owed,
        });
    }

    fn take_replies(&mut self) {
        self.replies.retain(|&number, reply| {
            let Some(result) = reply.now_or_never() else { return true };
            let job = &mut self.jobs[number];
            job.is_kept = result.is_ok();
            require!(
                self.record,
                Response,
                job.is_kept || !job.must_succeed,
                "job {number} has failed for another's data"
            );
            false
        });
    }

    /// Both gateways die. The books must still have the jobs that had to be kept, and that `outlast` that.
    fn restart(&mut self, outlasts: impl Fn(usize, &Job) -> bool) {
        self.replies.clear();
        for (number, job) in self.jobs.iter_mut().enumerate() {
            job.is_kept &= outlasts(number, job);
        }
        self.gateways = std::array::from_fn(|_| self.memory.books(self.rng.number().cast_signed()));
    }

    /// Has every gateway commit once more, and checks the list of the jobs that have taken effect.
    fn settle(&mut self) -> Vec<usize> {
        for books in &self.gateways {
            while books.write(|_| Ok(())).now_or_never() != Some(Ok(())) {}
        }
        self.is_troubled = false;
        self.take_replies();
        let select = "SELECT id FROM earlier_notices ORDER BY rowid";
        let read = |db: &dyn Sql| db.rows(select, params![], |row| Ok(row.get::<u32>(0)? as usize));
        let made = self.gateways[0].read(read).now_or_never().expect("nothing is stalled");
        let made = made.expect("reads do not fail");
        let mut last = BTreeMap::new();
        for &number in &made {
            let job = &self.jobs[number];
            let before = last.insert(job.gateway, number);
            require!(
                self.record,
                Durability,
                before < Some(number),
                "job {number} took effect after {before:?}"
            );
            require!(
                self.record,
                Durability,
                !job.is_bad,
                "job {number} has failed, and taken effect"
            );
        }
        let found = BTreeSet::from_iter(&made);
        let lost = (0..self.jobs.len()).find(|it| self.jobs[*it].is_kept && !found.contains(it));
        require!(self.record, Durability, lost.is_none(), "job {lost:?} has been lost");
        made
    }
}
