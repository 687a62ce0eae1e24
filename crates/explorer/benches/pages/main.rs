//! What a large archive costs to write, and how long each of the explorer's pages then takes.
//!
//! `cargo bench -p tollgate-explorer -- [ANSWERS]`
//!
//! The default of 14 million answers takes some minutes, and 9 GB in `$TMPDIR`. The processor times
//! include making the market up.

mod log;
mod market;

use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, Instant};

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use tollgate_explorer::{Config, Explorer};
use tollgate_model_import::Catalog;

use crate::log::{Log, STORM_ANSWERS};
use crate::market::{Market, SERVERS, USERS, WATCHERS, id, key};

const TRADING_S: u64 = 30;
/// How often each kind of page is read, each time at another place.
const READS: usize = 40;

fn main() {
    let answers = std::env::args().find_map(|arg| arg.parse().ok()).unwrap_or(14_000_000);
    let directory = tempfile::tempdir().unwrap();
    let (catalog, tiny) = (Catalog::from_env(), "tiny".to_owned().into());
    let model = catalog.model(&tiny).unwrap();
    let market = Market::new(tollgate_player::manifest(&model, "tiny"));
    let mut log = Log::new(directory.path(), market);

    measure("fill", &mut log, |log| log.fill(answers));
    let bytes = fs::metadata(directory.path().join("archive.sqlite")).unwrap().len();
    println!("{answers} answers take {} MB, {} bytes each", bytes / 1_000_000, bytes / answers);
    measure(&format!("{TRADING_S} s of trading"), &mut log, |log| log.trade(TRADING_S));
    let moves = measure("storm", &mut log, Log::storm);
    println!("the storm had {} challenges and {moves} moves", STORM_ANSWERS * WATCHERS);
    let claimed = log.market.counts.claimed;
    measure("mob", &mut log, |log| log.mob(claimed - STORM_ANSWERS - 1));

    let config = Config {
        mirror: directory.path().to_owned(),
        models: vec![(model.into(), catalog.tokenizer(&tiny).unwrap())],
        watchers: [].into(),
        gateway: None,
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let api = format!("http://{}/api", listener.local_addr().unwrap());
    runtime.spawn(axum::serve(listener, Explorer::new(config).router()).into_future());

    println!("\nin ms: median and worst while the market trades; the same with nothing cached");
    let warm = std::thread::scope(|scope| {
        scope.spawn(|| log.trade(TRADING_S / 2));
        read_pages(&api, claimed, || ())
    });
    drop(log);
    let cold = read_pages(&api, claimed, || forget(directory.path()));
    for ((name, warm), (_, cold)) in warm.into_iter().zip(cold) {
        let [a, b, c, d] = [warm[READS / 2], warm[READS - 1], cold[READS / 2], cold[READS - 1]];
        println!("{name:24} {a:6.1} {b:6.1}   {c:6.1} {d:6.1}");
    }
}

/// Prints the time until all of `work` is durable, and the processor time in all and on this thread.
fn measure<T>(name: &str, log: &mut Log, work: impl FnOnce(&mut Log) -> T) -> T {
    let spent = || {
        let clocks = [ClockId::ProcessCPUTime, ClockId::ThreadCPUTime].map(clock_gettime);
        clocks.map(|time| Duration::try_from(time).unwrap())
    };
    let (started, before) = (Instant::now(), spent());
    let written_before = written_mb();
    let result = work(log);
    log.flush();
    let [all, own] = [0, 1].map(|clock| spent()[clock] - before[clock]);
    let wall = started.elapsed();
    println!(
        "{name}: {wall:.2?}; processor {all:.2?}, of which {own:.2?} before the writing thread"
    );
    println!("  {} MB written", written_mb() - written_before);
    result
}

/// What this process has sent to the disk. Only Linux tells.
fn written_mb() -> u64 {
    let counts = fs::read_to_string("/proc/self/io").unwrap_or_default();
    let bytes = counts.lines().find_map(|line| line.strip_prefix("write_bytes: ")?.parse().ok());
    bytes.unwrap_or(0_u64) / 1_000_000
}

/// Has the kernel drop the archive from its cache.
fn forget(directory: &Path) {
    let file = File::open(directory.join("archive.sqlite")).unwrap();
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
}

/// The sorted times of each kind of page, in milliseconds.
fn read_pages(api: &str, claimed: u64, prepare: impl Fn()) -> Vec<(&'static str, Vec<f64>)> {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut times = Vec::<(_, Vec<_>)>::new();
    for _ in 0..READS {
        for (place, (name, path)) in pages(claimed, &mut random).into_iter().enumerate() {
            prepare();
            let started = Instant::now();
            let reply = ureq::get(format!("{api}/{path}")).call();
            reply
                .unwrap_or_else(|error| panic!("{path}: {error}"))
                .body_mut()
                .read_to_vec()
                .unwrap();
            times.resize_with(times.len().max(place + 1), || (name, Vec::new()));
            times[place].1.push(started.elapsed().as_secs_f64() * 1000.0);
        }
    }
    times.iter_mut().for_each(|(_, times)| times.sort_by(f64::total_cmp));
    times
}

fn pages(claimed: u64, random: &mut ChaCha8Rng) -> Vec<(&'static str, String)> {
    let any = random.random_range(0..claimed);
    let stormed = random.random_range(claimed - STORM_ANSWERS..claimed);
    let mobbed = claimed - STORM_ANSWERS - 1;
    let (largest, leader) = (key(0), key(SERVERS));
    let small = key(random.random_range(SERVERS / 2..SERVERS));
    let user = key(SERVERS + WATCHERS + random.random_range(0..USERS));
    let list = |name: &str| format!("answers?list={name}&before={any}");
    vec![
        ("mirror", "mirror".into()),
        ("market, a minute", "market?span_s=60".into()),
        ("market, 30 days", "market?span_s=2592000".into()),
        ("answers", list("all")),
        ("pending", list("pending")),
        ("final", "answers?list=final".into()),
        ("overturned", format!("answers?list=overturned&before={stormed}")),
        ("challenged", "answers?list=challenged".into()),
        ("in audit", list("in-audit")),
        ("audit passed", list("audited")),
        ("unaudited", list("unaudited")),
        ("the largest server's", list(&format!("sold&party={largest}"))),
        ("its overturned", format!("answers?list=overturned&party={largest}")),
        ("its disputes", format!("answers?list=disputed&party={largest}")),
        ("its earnings", format!("parties/{largest}")),
        ("a small server's", list(&format!("sold&party={small}"))),
        ("a user's", list(&format!("bought&party={user}"))),
        ("an auditor's", list(&format!("audits&party={leader}"))),
        ("a watcher's games", format!("parties/{leader}/games?before={stormed}")),
        ("answer by id", format!("answers/{}", id(any))),
        ("its text", format!("answers/{any}/text")),
        ("answer with 50 games", format!("answers/{stormed}")),
        ("with 300,000 games", format!("answers/{mobbed}?after={user}")),
        ("game", format!("answers/{stormed}/games/{leader}")),
        ("servers", format!("parties?list=servers&after={small}")),
        ("watchers", "parties?list=watchers".into()),
        ("accounts", format!("parties?list=all&after={user}")),
        ("account", format!("parties/{user}")),
        ("search by 4 digits", format!("search?q={:.4}", id(any))),
        ("search by key", format!("search?q={user}")),
        ("search by name", "search?q=SERVER".into()),
    ]
}
