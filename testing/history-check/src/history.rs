//! Reading a history into memory.

use std::collections::BTreeMap;
use std::io::{self, BufRead};

use rayon::prelude::*;

use crate::line::{
    Account, Batch, Contest, EventBatch, Fault, Line, Name, Overview, Payment, Probe, Purchase,
    Read, Receipt, Role, Run, Sale,
};
use crate::time::{LogTime, Micros, Span};

/// Lines are parsed in parallel, this many at a time.
const CHUNK_LINES: usize = 4096;

/// Why a history cannot be checked.
#[derive(Debug, thiserror::Error)]
pub enum Unreadable {
    /// The file could not be read.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// A line is not of the format.
    #[error("line {0} is not as testing/history-check/README.md has it: {1}")]
    Line(u64, serde_json::Error),
    /// It does not say what was run.
    #[error("it has no `run` line of version 2; make one with `tollgate load --history`")]
    NoRun,
    /// Without the final reads, what was lost cannot be told from what was not looked for.
    #[error("it has no `end` line; the run was cut short, so run it again")]
    NoEnd,
}

/// A whole history.
pub struct History {
    pub run: Run,
    pub end_us: Micros,
    pub lines: u64,
    pub log: Log,
}

/// Its lines, by kind. Every span has been widened by the error of its client's clock.
#[derive(Default)]
pub struct Log {
    pub parties: BTreeMap<Name, (Role, String)>,
    /// By the server that names each.
    pub standbys: BTreeMap<Name, Name>,
    /// The watchers that the driver gave a seat, each with a log time by which it had done so.
    pub seated: BTreeMap<Name, LogTime>,
    pub contests: BTreeMap<Name, Contest>,
    /// The root of the right output, for some answers that were meant to be misdelivered.
    pub truths: BTreeMap<Name, Name>,
    pub faults: Vec<Fault>,
    pub heals: Vec<Fault>,
    /// How many purchases each user began.
    pub wishes: BTreeMap<Name, u64>,
    pub purchases: Vec<Purchase>,
    pub batches: Vec<Batch>,
    pub reads: Vec<Read>,
    pub event_batches: Vec<EventBatch>,
    pub probes: Vec<Probe>,
    pub backlog: Vec<Receipt>,
    pub overviews: Vec<Overview>,
    pub accounts: Vec<Account>,
    pub payments: Vec<Payment>,
    /// The most by which each client's clock was out.
    pub clock_errors_us: BTreeMap<String, Micros>,
    run: Option<Run>,
    end_us: Option<Micros>,
}

impl History {
    pub fn read(input: impl BufRead) -> Result<Self, Unreadable> {
        let (mut log, mut lines, mut input) = (Log::default(), 0, input.lines());
        loop {
            let chunk: Vec<_> = input.by_ref().take(CHUNK_LINES).collect::<Result<_, _>>()?;
            if chunk.is_empty() {
                break;
            }
            let parsed: Vec<_> = chunk.par_iter().map(|text| serde_json::from_str(text)).collect();
            for line in parsed {
                lines += 1;
                log.add(line.map_err(|error| Unreadable::Line(lines, error))?);
            }
        }
        log.widen();
        log.sort();
        log.forgive_undelivered_lies();
        let run = log.run.take().filter(|run| run.version == 2).ok_or(Unreadable::NoRun)?;
        Ok(Self { run, end_us: log.end_us.ok_or(Unreadable::NoEnd)?, lines, log })
    }
}

impl Log {
    pub fn worst_clock_error_us(&self) -> Micros {
        self.clock_errors_us.values().copied().max().unwrap_or(0)
    }

    /// The purchases that ended with a receipt.
    pub fn bought(&self) -> impl Iterator<Item = (Span, &Receipt)> {
        self.purchases.iter().filter_map(|purchase| match &purchase.result {
            Sale::Bought { receipt, .. } => Some((purchase.span, &**receipt)),
            _ => None,
        })
    }

    fn add(&mut self, line: Line) {
        match line {
            Line::Run(run) => self.run = Some(run),
            Line::Party { key, role, client, standby } => {
                self.parties.insert(key, (role, client));
                self.standbys.extend(standby.map(|standby| (key, standby)));
            }
            Line::Seat { key, taken_by_ms } => drop(self.seated.insert(key, taken_by_ms)),
            Line::Contest(contest) => drop(self.contests.insert(contest.id, contest)),
            Line::Truth { id, output_root } => drop(self.truths.insert(id, output_root)),
            Line::Client { client, clock_error_us } => {
                let worst = self.clock_errors_us.entry(client).or_default();
                *worst = Micros::from(clock_error_us).max(*worst);
            }
            Line::Fault(fault) => self.faults.push(fault),
            Line::Heal(heal) => self.heals.push(heal),
            Line::End { at_us } => self.end_us = Some(at_us),
            Line::Wish { user } => *self.wishes.entry(user).or_default() += 1,
            Line::Purchase(purchase) => self.purchases.push(purchase),
            Line::Batch(batch) => self.batches.push(batch),
            Line::Read(read) => self.reads.push(read),
            Line::EventBatch(event_batch) => self.event_batches.push(event_batch),
            Line::Status(probe) => self.probes.push(probe),
            Line::Backlog { receipt } => self.backlog.push(receipt),
            Line::Overview(overview) => self.overviews.push(overview),
            Line::Account(account) => self.accounts.push(account),
            Line::Payment(payment) => self.payments.push(payment),
            Line::Other => {}
        }
    }

    /// An `output` lie whose claim is right, and whose user got the right tokens, was never told.
    fn forgive_undelivered_lies(&mut self) {
        for Purchase { id, result, .. } in &self.purchases {
            if let Sale::Bought { receipt, delivered_root, .. } = result
                && self.truths.get(id) == Some(delivered_root)
                && receipt.output_root == *delivered_root
                && let Some(contest) = self.contests.get_mut(id)
            {
                contest.lie.take_if(|lie| lie == "output");
            }
        }
    }

    fn widen(&mut self) {
        let error = |client: &str| self.clock_errors_us.get(client).copied().unwrap_or(0);
        // A purchase does not name its client.
        let worst = self.worst_clock_error_us();
        self.purchases.iter_mut().for_each(|purchase| purchase.span.widen(worst));
        self.batches.iter_mut().for_each(|batch| batch.span.widen(error(&batch.client)));
        self.reads.iter_mut().for_each(|read| read.span.widen(error(&read.client)));
        for event_batch in &mut self.event_batches {
            event_batch.returned_us =
                event_batch.returned_us.saturating_add(error(&event_batch.client));
        }
    }

    fn sort(&mut self) {
        self.heals.sort_by_key(|heal| heal.at_us);
        self.batches.sort_by_key(|batch| batch.span.sent_us);
        self.reads.sort_by_key(|read| read.span.sent_us);
        self.event_batches.sort_by_key(|event_batch| (event_batch.returned_us, event_batch.cursor));
        self.overviews.sort_by_key(|overview| overview.at_us);
    }
}
