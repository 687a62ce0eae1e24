//! More pending answers than five replicas have disk for, on the store of one.
//!
//! A process on two cores files them, and is killed. Its files are dropped from the system's cache,
//! and another process has to answer from them. Signatures cost the same at any size, and are left out.

use std::fs::{self, File};
use std::ops::Range;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, thread};

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use rustix::fs::{Advice, fadvise};
use rustix::process::{Signal, getpid, kill_process};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::mpsc;
use tollgate_judge::Solo;
use tollgate_protocol::{
    AnswerNo, AnswerRef, Batch, ClusterId, Credits, Effect, Filing, LogTime, LoggedBatch, Manifest,
    Order, PartyKey, Query, Reply, Salt, Sampling, Scope, Signed, Status, Tariff, Task,
    Transaction,
};
use tollgate_rules::Entry;
use tollgate_vm::tokens_root;
use tollgate_wire::{Cluster, Founding, ReplicaSecrets};

use crate::SERVERS;
use crate::replicas::{found, on_cores_of};
use crate::test_market::{FORTUNE, VOCABULARY, counting_model};

/// Few accounts and large batches, so that a claim's cost is mostly the store's, which is what can grow.
const USERS: u32 = 100;
const CLAIMS_PER_BATCH: usize = 50;
const CLAIMS_PER_ENTRY: u64 = 1000;
/// The store is looked at after every so many claims.
const PART: u64 = 2_000_000;
const RESTARTS: u64 = 4;
/// How many are filed after each restart. Each number leaves another length of log to apply again.
const CLAIMS_PER_RESTART: u64 = 103_000;
const SAMPLE: u64 = 1000;

pub fn run(answers: u64, tokens: u64) {
    let answers = answers.next_multiple_of(CLAIMS_PER_ENTRY);
    let directory = tempfile::tempdir().unwrap();
    found().write(directory.path()).unwrap();
    let mut filed = 0;
    for count in [answers].into_iter().chain((0..RESTARTS).map(|_| CLAIMS_PER_RESTART)) {
        let mut command = Command::new(env::current_exe().unwrap());
        command.arg("solo").args([filed, count, tokens].map(|number| number.to_string()));
        let mut solo = on_cores_of(0, || command.arg(directory.path()).spawn()).unwrap();
        assert_eq!(solo.wait().unwrap().code(), None, "it ends by being killed");
        filed += count;
        if filed == answers + (RESTARTS - 1) * CLAIMS_PER_RESTART {
            println!("the last start reads every row, as one after an error does");
            File::create(directory.path().join("0/state/check-all-rows")).unwrap();
        }
        for_each_file(directory.path(), &mut |file| {
            file.sync_all().unwrap();
            fadvise(file, 0, None, Advice::DontNeed).unwrap();
        });
    }
}

/// Checks that `filed` answers are there, files `count` more, and kills this process.
pub async fn be_solo([filed, count, tokens]: [u64; 3], directory: &Path) {
    let started = Instant::now();
    rustix::thread::disable_transparent_huge_pages(true).unwrap();
    let cluster = Cluster::read(&Founding::cluster_path(directory)).unwrap();
    let secrets = ReplicaSecrets::read(&Founding::replica_path(directory, 0)).unwrap();
    let data = directory.join("0");
    let mut solo = Solo::open(&data, &cluster, &secrets).await.unwrap();
    let shop = Shop { cluster: cluster.genesis.cluster, manifest: counting_model().0, tokens };
    if filed == 0 {
        shop.open(&mut solo, cluster.genesis.operator).await;
    } else {
        shop.read_back(&solo, filed - 1).await;
        println!("answering {:.2} s after a power cut", started.elapsed().as_secs_f64());
        for no in (0..filed).step_by(filed.div_ceil(SAMPLE) as usize) {
            shop.read_back(&solo, no).await;
        }
    }
    for first in (filed..filed + count).step_by(PART as usize) {
        let part = first..(first + PART).min(filed + count);
        let (claims, pending) = ((part.end - first) as f64, part.end);
        let (before, started) = (used(ClockId::ProcessCPUTime), Instant::now());
        let making = shop.file(&mut solo, part).await;
        let judging = used(ClockId::ProcessCPUTime) - before - making;
        let [judging_us, making_us] = [judging, making].map(|it| it.as_secs_f64() * 1e6 / claims);
        let mut disk_bytes = 0;
        for_each_file(&data, &mut |file| disk_bytes += file.metadata().unwrap().len());
        // Making a claim is the same work throughout, so it shows when the machine itself is slower.
        println!(
            "{pending} pending: {judging_us:.1} us a claim ({making_us:.1} to make it), \
             {:.0} a second, {} MiB, peak {} MiB, disk {} MiB",
            claims / started.elapsed().as_secs_f64(),
            memory_mib("VmRSS:"),
            memory_mib("VmHWM:"),
            disk_bytes >> 20,
        );
    }
    kill_process(getpid(), Signal::KILL).unwrap();
}

/// Makes the claim for any answer's number.
#[derive(Clone)]
struct Shop {
    cluster: ClusterId,
    manifest: Manifest,
    /// In each answer, its prompt included.
    tokens: u64,
}

fn party(number: u32) -> PartyKey {
    PartyKey(*blake3::hash(&number.to_le_bytes()).as_bytes())
}

fn server_of(no: u64) -> PartyKey {
    party((no / CLAIMS_PER_ENTRY) as u32 % SERVERS)
}

/// A [`Solo`] checks no signatures.
fn unsigned(signer: PartyKey, transactions: Vec<Transaction>) -> Entry {
    let batch = LoggedBatch {
        body: Batch { transactions },
        secret_hash: [0; 16],
        signer,
        signature: [0; 64],
    };
    Entry::Transactions { batch, skipped: vec![] }
}

impl Shop {
    async fn open(&self, solo: &mut Solo, operator: PartyKey) {
        let issue = |number| Transaction::Issue { to: party(number), total: FORTUNE };
        let register = Transaction::Register(Box::new(self.manifest.clone()));
        let transactions =
            (0..SERVERS + USERS).map(issue).chain([register, Transaction::MakePublic]).collect();
        let stake = |server| unsigned(party(server), vec![Transaction::Stake { total: FORTUNE }]);
        let commands = [unsigned(operator, transactions)].into_iter();
        let outcomes = solo.commit(commands.chain((0..SERVERS).map(stake)).collect(), &[]).await;
        assert!(outcomes.unwrap().iter().all(Result::is_ok));
    }

    fn claim(&self, no: u64) -> Filing {
        let mut random = ChaCha8Rng::seed_from_u64(no);
        let mut prompt =
            Vec::from_iter((0..self.tokens).map(|_| random.random_range(0..VOCABULARY)));
        let output = prompt.split_off(prompt.len() * 4 / 5);
        let task = Task {
            prompt_len: prompt.len() as u32,
            steering_len: 0,
            prompt_root: tokens_root(&prompt),
            sampling: Sampling { seed: random.random(), ..Sampling::GREEDY },
            stop: vec![],
            max_tokens: output.len() as u32,
            salt: Salt(random.random()),
        };
        let cache_root = random.random::<[u8; 32]>().into();
        let body = Order {
            nonce: random.random(),
            server: server_of(no),
            model: self.manifest.root(),
            task,
            tariff: Tariff { prompt_token: Credits(1), output_token: Credits(4) },
            expires_at: LogTime(u64::MAX),
            epoch: 0,
            audit: false,
            shortened_by: 0,
            stop_seal: None,
            replay_price: None,
        };
        let signer = party(SERVERS + random.random_range(0..USERS));
        let order = Signed { body, signer, signature: [0; 64] };
        Filing::new(self.cluster, &order, &self.manifest, &prompt, &output, cache_root)
    }

    /// Files these answers, and gives the processor time that it took to make their claims.
    async fn file(&self, solo: &mut Solo, answers: Range<u64>) -> Duration {
        let (entries, mut made) = mpsc::channel(4);
        let (shop, mut next) = (self.clone(), answers.start);
        let make = move || {
            for first in answers.clone().step_by(CLAIMS_PER_ENTRY as usize) {
                let filings =
                    (first..answers.end.min(first + CLAIMS_PER_ENTRY)).map(|no| shop.claim(no));
                let (claims, payloads): (Vec<_>, Vec<_>) =
                    filings.map(|it| (Transaction::from(it.claim), it.payload)).unzip();
                let batches = claims.chunks(CLAIMS_PER_BATCH);
                let entry = batches.map(|claims| unsigned(server_of(first), claims.into()));
                entries.blocking_send((entry.collect(), payloads)).unwrap();
            }
            used(ClockId::ThreadCPUTime)
        };
        let maker = on_cores_of(1, || thread::spawn(make));
        while let Some((entry, payloads)) = made.recv().await {
            for outcome in solo.commit(entry, &payloads).await.unwrap() {
                if let Effect::Claimed(receipt) = outcome.unwrap() {
                    assert_eq!(receipt.answer, AnswerNo(next));
                    next += 1;
                }
            }
        }
        maker.join().unwrap()
    }

    async fn read_back(&self, solo: &Solo, no: u64) {
        let Filing { claim, payload } = self.claim(no);
        let answer = AnswerRef::Id(claim.id());
        let reply = solo.query(Query::Answer { answer, games_from: 0 }).await.unwrap();
        let Reply::Answer(Some(view)) = reply else { panic!("answer {no} is lost") };
        assert_eq!((view.receipt.answer.0, view.receipt.root), (no, claim.root));
        assert_eq!(view.status, Status::Pending);
        let reply = solo.query(Query::Transcripts(Scope::Only(vec![AnswerNo(no)]))).await.unwrap();
        assert!(
            matches!(reply, Reply::Transcripts(page) if page.items[0].prompt == payload.prompt)
        );
    }
}

fn used(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap()
}

fn memory_mib(field: &str) -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let kib = status.split_once(field).unwrap().1.split_whitespace().next().unwrap();
    kib.parse::<u64>().unwrap() >> 10
}

/// Files may come and go meanwhile.
fn for_each_file(directory: &Path, visit: &mut impl FnMut(&File)) {
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        if entry.path().is_dir() {
            for_each_file(&entry.path(), visit);
        } else if let Ok(file) = File::open(entry.path()) {
            visit(&file);
        }
    }
}
