//! What a real storm costs the thread that applies entries: decoding, the rules, the hash chain, the feed and saving.
//!
//! ```sh
//! tollgate load WORKLOAD.json --untimed --dir run
//! cargo bench -p tollgate-judge-state --bench replay -- run/cluster.toml run/judge-0/log
//! ```
//!
//! The storm is the log from its first challenge to its last proof. The thread is named `storm` while it applies
//! that, so a profiler can tell it from the rest. The hashes that are printed last show whether two builds have done the same.

use std::io;
use std::path::Path;
use std::sync::Arc;

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use tollgate_allocator as _;
use tollgate_judge_state::LocalHost;
use tollgate_judge_state::halt::Halt;
use tollgate_judge_state::host::{Cpu, Job, LogDisk, LogEntry, Pool};
use tollgate_judge_state::state::{Command, LOG_RETENTION_BYTES, Machine};
use tollgate_judge_state::store::{FileLog, FileState};
use tollgate_protocol::{Transaction, encode};
use tollgate_rules::Entry;
use tollgate_wire::Cluster;

/// Does each job at once, on the caller's thread.
struct Inline;

impl Cpu for Inline {
    fn spawn(&self, _: Pool, job: Job) {
        job();
    }

    fn times_checks(&self) -> bool {
        false
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> io::Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1).filter(|it| it != "--bench"));
    let [cluster, log] = &arguments[..] else {
        println!("give a cluster file, and the log of a stopped replica of that cluster");
        return Ok(());
    };
    // As a replica does.
    rustix::thread::disable_transparent_huge_pages(true)?;
    let genesis = Cluster::read(Path::new(cluster)).map_err(io::Error::other)?.genesis;
    let recorded = FileLog::open(Path::new(log))?;
    let mut before = recorded.read(1..recorded.state().last.index + 1, usize::MAX)?;
    let is_whole = before.first().is_some_and(|entry| entry.position.index == 1);
    assert!(is_whole, "the start of this log has been purged; record a shorter run");
    let is_proof = |it: &Transaction| matches!(it, Transaction::Prove { .. });
    let is_challenge = |it: &Transaction| {
        matches!(it, Transaction::Challenge { .. } | Transaction::ChallengeMany { .. })
    };
    let first = before.iter().position(|entry| count(entry, is_challenge) > 0);
    let last = before.iter().rposition(|entry| count(entry, is_proof) > 0);
    let (first, last) = first.zip(last).expect("the log has a storm");
    let after = before.split_off(last + 1);
    let storm = before.split_off(first);
    let sum = |is_counted: fn(&Transaction) -> bool| {
        storm.iter().map(|entry| count(entry, is_counted)).sum::<usize>()
    };
    println!(
        "{} entries of {} bytes: {} challenges in {} acts, {} moves, {} proofs",
        storm.len(),
        storm.iter().map(|entry| entry.commands.len()).sum::<usize>(),
        storm.iter().map(challenges).sum::<usize>(),
        sum(is_challenge),
        sum(|it| matches!(it, Transaction::Move(_))),
        sum(is_proof),
    );

    let data = tempfile::tempdir()?;
    let host = LocalHost {
        log: Arc::new(FileLog::open(&data.path().join("log"))?),
        state: Arc::new(FileState::open(&data.path().join("state"))?),
        cpu: Arc::new(Inline),
    };
    let machine = Machine::open(&genesis, 0, LOG_RETENTION_BYTES, host, Halt::default());
    let machine = Arc::new(machine.map_err(io::Error::other)?);
    for (name, entries) in [(c"before", before), (c"storm", storm), (c"after", after)] {
        rustix::thread::set_name(name)?;
        apply(&machine, &name.to_string_lossy(), &entries).await?;
    }
    let heads = machine.heads();
    let head = heads.borrow().from(0).last().map(|kept| kept.head).expect("a second has passed");
    println!("log {:.12}, results {:.12}", head.log, head.results);
    let ledger = blake3::hash(&encode(&machine.rules().ledger_page(0)));
    println!("ledger {:.12}", ledger.to_hex().as_str());
    Ok(())
}

/// Also prints what that has taken. A replica writes its checkpoints on another thread, so they are left out.
async fn apply(machine: &Arc<Machine>, name: &str, entries: &[LogEntry]) -> io::Result<()> {
    let used = || {
        let used = getrusage(UsageWho::RUSAGE_THREAD)?;
        let ms = (used.user_time() + used.system_time()).num_milliseconds();
        io::Result::Ok((ms, used.minor_page_faults()))
    };
    let (before, mut checkpoints) = (used()?, vec![]);
    for entry in entries {
        checkpoints.extend(machine.apply(vec![entry.clone()]).await?.1);
    }
    let after = used()?;
    let (ms, faults) = (after.0 - before.0, after.1 - before.1);
    println!("{name}: {ms} ms, {faults} page faults, {} checkpoints", checkpoints.len());
    rustix::thread::set_name(c"checkpoints")?;
    for checkpoint in checkpoints {
        machine.clone().write(checkpoint).await?;
    }
    Ok(())
}

fn transactions(entry: &LogEntry) -> impl Iterator<Item = Transaction> {
    Command::all_in(&entry.commands).flatten().flat_map(|command| match command {
        Command::Rules(Entry::Transactions { batch, skipped }) => {
            batch.body.without(&skipped).flatten().cloned().collect()
        }
        _ => vec![],
    })
}

fn count(entry: &LogEntry, is_counted: fn(&Transaction) -> bool) -> usize {
    transactions(entry).filter(is_counted).count()
}

fn challenges(entry: &LogEntry) -> usize {
    let each = |transaction| match transaction {
        Transaction::Challenge { .. } => 1,
        Transaction::ChallengeMany { answers, .. } => answers.count(),
        _ => 0,
    };
    transactions(entry).map(each).sum()
}
