//! What the store costs on real files: processor time, bytes, and the time to start.
//!
//! ```text
//! cargo bench -p tollgate-segments -- short|market|agents [PAYLOADS] [SEGMENT_MIB]
//! ```

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use rand_distr::{LogNormal, Zipf};
use rustix::time::{ClockId, clock_gettime};
use tollgate_segments::{Config, Directory, Id, Live, Packed, Store};

const VOCABULARY: u32 = 100_000;
const FLUSHES_PER_SECOND: u64 = 200;

/// Users who continue their conversations often enough that a given share of all tokens is repeated.
struct Traffic {
    per_second: u64,
    prompt_len: LogNormal<f64>,
    output_len: usize,
    repeat_share: f64,
    conversations: Vec<Vec<u32>>,
    rng: ChaCha8Rng,
    tokens: usize,
    fresh_tokens: usize,
}

impl Traffic {
    fn named(name: &str) -> Self {
        let (per_second, median, spread, output_len, repeat_share, users) = match name {
            "short" => (25_000, 100_f64, 0.0, 28, 0.0, 30_000),
            "market" => (2300, 2800.0, 1.27, 250, 0.33, 30_000),
            "agents" => (200, 60_000.0, 0.5, 400, 0.86, 500),
            other => panic!("there is no traffic `{other}`"),
        };
        Self {
            per_second,
            prompt_len: LogNormal::new(median.ln(), spread).unwrap(),
            output_len,
            repeat_share,
            conversations: vec![vec![]; users],
            rng: ChaCha8Rng::seed_from_u64(0),
            tokens: 0,
            fresh_tokens: 0,
        }
    }

    /// An id, an owner, and a prompt followed by its output.
    fn next(&mut self) -> (Id, [u8; 32], Vec<u32>) {
        let users = Zipf::new(self.conversations.len() as f64, 1.05).unwrap();
        let user = self.rng.sample(users) as usize - 1;
        let drawn_len = (self.rng.sample(self.prompt_len) as usize).min(128_000);
        let conversation = &mut self.conversations[user];
        let goes_on = (1..120_000).contains(&conversation.len())
            && self.fresh_tokens as f64 > (1.0 - self.repeat_share) * self.tokens as f64;
        if !goes_on {
            *conversation = vec![];
        }
        let added = if goes_on { drawn_len / 50 } else { drawn_len };
        let len = conversation.len() + added + self.output_len;
        self.tokens += len;
        self.fresh_tokens += len - conversation.len();
        conversation.resize_with(len, || self.rng.random_range(0..VOCABULARY));
        (self.rng.random(), ChaCha8Rng::seed_from_u64(user as u64).random(), conversation.clone())
    }
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// Stores `count` payloads, with a checkpoint for each second of traffic. Returns the processor time taken.
fn fill(store: &Store, traffic: &mut Traffic, count: u64) -> Duration {
    let group = traffic.per_second.div_ceil(FLUSHES_PER_SECOND);
    let mut used = Duration::ZERO;
    for entry in 1..=count.div_ceil(group) {
        let answers = (entry - 1) * group..count.min(entry * group);
        let drawn = Vec::from_iter(answers.clone().map(|_| traffic.next()));
        let before = processor_time();
        let payloads = Vec::from_iter(drawn.iter().map(|(id, owner, tokens)| {
            let (prompt, output) = tokens.split_at(tokens.len() - traffic.output_len);
            (*id, Packed::new(owner, &[0; 200], &[prompt, output]))
        }));
        store.append(&payloads).unwrap();
        store.flush().unwrap();
        for (answer, (id, _)) in answers.clone().zip(&payloads) {
            store.hold(id, entry);
            assert!(store.bind(answer, id));
        }
        if entry.is_multiple_of(FLUSHES_PER_SECOND) || answers.end == count {
            store.sync().unwrap();
            let live = Live { answers: 0..answers.end, late: vec![] };
            store.collect(&live, entry, Duration::from_secs(entry / FLUSHES_PER_SECOND)).unwrap();
        }
        used += processor_time() - before;
    }
    used
}

fn drop_from_cache(folder: &Path) {
    for entry in fs::read_dir(folder).unwrap() {
        let _file = File::open(entry.unwrap().path()).unwrap();
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(_file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    }
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let before = (Instant::now(), processor_time());
    let result = work();
    println!(
        "{what}: {:.2?}, {:.2?} of processor",
        before.0.elapsed(),
        processor_time() - before.1
    );
    result
}

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1).filter(|arg| arg != "--bench"));
    let mut traffic = Traffic::named(args.first().map_or("agents", String::as_str));
    let count = args.get(1).map_or(60 * traffic.per_second, |it| it.parse().expect("a count"));
    let mut config = Config::default();
    if let Some(mib) = args.get(2) {
        config.segment_bytes = mib.parse::<u32>().expect("a size") << 20;
    }
    let folder = tempfile::tempdir().unwrap();
    let open =
        || Store::open(Arc::new(Directory::open(folder.path()).unwrap()), config, 0).unwrap();
    let each_s = fill(&open(), &mut traffic, count).as_secs_f64() / count as f64;
    let share = 100.0 * each_s * traffic.per_second as f64;
    println!(
        "{:.1} us a payload: {share:.1}% of a core at {} a second",
        each_s * 1e6,
        traffic.per_second
    );
    drop_from_cache(folder.path());
    let store = timed("a start after a power cut", open);
    let bytes = store.disk_bytes();
    let per_token = bytes as f64 / traffic.fresh_tokens as f64;
    let fresh = 100 * traffic.fresh_tokens / traffic.tokens;
    println!(
        "{} bytes a payload, {per_token:.2} a fresh token ({fresh}% are fresh)",
        bytes / count
    );
    let live = Live { answers: 0..count, late: vec![] };
    assert!(timed("listing what is missing", || store.missing(&live, 0, 1)).unwrap().is_empty());
    assert_eq!(timed("a scrub", || store.scrub(&live, 0, usize::MAX)).unwrap(), <_>::default());
}
