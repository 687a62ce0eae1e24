//! What many pending answers cost a replica in memory and disk, and in time when it has to return.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use tollgate_client::Client;
use tollgate_protocol::Receipt;
use tollgate_wire::REPLICAS;

use crate::goods::Goods;
use crate::replicas::Replicas;
use crate::{Market, Times, beside};

/// The backlog is filed in this many parts, and the replicas are looked at after each.
const PARTS: u64 = 14;
const SAMPLE: u64 = 5000;
const PEAK_PER_SECOND: u32 = 2300;
const OUTAGES: usize = 3;
/// No token of the test market's vocabulary fits in less.
const TOKEN_BYTES: f64 = 2.0;
const MIB: f64 = (1 << 20) as f64;

struct Backlog {
    market: Arc<Market>,
    goods: Arc<Goods>,
    tokens: u64,
    /// Receipts to read back, with their nonces.
    sample: Vec<(u64, Receipt)>,
}

pub async fn run(replicas: &mut Replicas, market: &Arc<Market>, answers: u64) {
    let goods = Arc::new(Goods::fund(market).await);
    let mut backlog = Backlog { market: market.clone(), goods, tokens: 0, sample: vec![] };
    backlog.fill(replicas, answers).await;
    let ((), times) = backlog.trade(tokio::time::sleep(Duration::from_secs(20))).await;
    println!("receipts with all five up: {times}");
    backlog.read_tokens(&Client::connect(&replicas.founding.cluster)).await;
    let mut peak = replicas.highest("judge_peak_resident_bytes").await;
    for (wipe, what) in [(false, "restart"), (true, "wipe")] {
        let (mut longest, mut worst_p99) = (Duration::ZERO, Duration::ZERO);
        for place in 0..OUTAGES {
            let (took, times) = backlog.outage(replicas, place, wipe).await;
            println!("answering {took:.2?} after a {what}; receipts meanwhile: {times}");
            (longest, worst_p99) = (longest.max(took), worst_p99.max(times.percentile(99)));
            peak = peak.max(replicas.highest("judge_peak_resident_bytes").await);
        }
        let (longest_s, p99_ms) = (longest.as_secs_f64(), worst_p99.as_secs_f64() * 1e3);
        println!("worst {what}: {longest_s:.2} s, receipt p99 {p99_ms:.1} ms");
    }
    println!("peak memory {:.0} MiB; {} answers read back", peak / MIB, backlog.sample.len());
}

impl Backlog {
    /// Files `answers`, and prints what they take of the worst replica.
    async fn fill(&mut self, replicas: &Replicas, answers: u64) {
        let mib = async |gauge| replicas.highest(gauge).await / MIB;
        let part = answers.div_ceil(PARTS);
        let (mut halfway, mut memory, mut state) = (0.0, 0.0, 0.0);
        for parts in 1..=PARTS {
            let (rate, filed) = (self.file(part, answers.div_ceil(SAMPLE)).await, parts * part);
            memory = mib("judge_resident_bytes").await;
            state = mib("judge_state_disk_bytes").await;
            println!("{filed} pending: {memory:.0} MiB, state {state:.0} MiB, {rate:.0} a second");
            if parts == PARTS / 2 {
                halfway = memory;
            }
        }
        println!("memory grew by {:.0} MiB over the second half", memory - halfway);
        let [bytes, tokens] =
            [state * MIB, self.tokens as f64].map(|it| it / (PARTS * part) as f64);
        let rest = bytes - TOKEN_BYTES * tokens;
        println!("an answer takes {bytes:.0} bytes, {rest:.0} beside its {tokens:.0} tokens");
        println!("the log takes {:.0} MiB", mib("judge_log_disk_bytes").await);
    }

    /// Files `count` claims as fast as they will go, and says how many that was a second.
    async fn file(&mut self, count: u64, sample_every: u64) -> f64 {
        let (first, started) =
            (self.market.nonces.fetch_add(count, Ordering::Relaxed), Instant::now());
        let sales = stream::iter(first..first + count).map(|nonce| {
            let (market, goods) = (self.market.clone(), self.goods.clone());
            tokio::spawn(async move {
                let sale = goods.sale(nonce);
                let (receipt, _) = goods.sell(&market, &sale).await;
                (nonce, receipt, sale.prompt.len() + sale.output.len())
            })
        });
        let mut sales = sales.buffer_unordered(2000).map(Result::unwrap);
        while let Some((nonce, receipt, tokens)) = sales.next().await {
            self.tokens += tokens as u64;
            if nonce % sample_every == 0 {
                self.sample.push((nonce, receipt));
            }
        }
        count as f64 / started.elapsed().as_secs_f64()
    }

    /// Sells at the market's peak rate until `work` ends.
    async fn trade<T>(&self, work: impl Future<Output = T>) -> (T, Times) {
        let (market, goods) = (self.market.clone(), self.goods.clone());
        let sell = move || {
            let (market, goods) = (market.clone(), goods.clone());
            async move {
                let sale = goods.sale(market.nonces.fetch_add(1, Ordering::Relaxed));
                goods.sell(&market, &sale).await.1
            }
        };
        beside(PEAK_PER_SECOND, sell, work).await
    }

    /// Times the return of the follower at `place` after the leader, and reads the sample from it.
    async fn outage(&self, replicas: &mut Replicas, place: usize, wipe: bool) -> (Duration, Times) {
        let victim = (replicas.leader().await + 1 + place) % REPLICAS;
        let (victim, _) = self.trade(replicas.strike(victim, wipe)).await;
        let path = |receipt: &Receipt| format!("/v1/answers/{}", receipt.id);
        let outcome =
            self.trade(time_of(replicas.answering(victim, &path(&self.sample[0].1)))).await;
        let read = async |(_, receipt): &(u64, Receipt)| {
            let answer = replicas.json(victim, &path(receipt)).await.unwrap();
            assert_eq!(answer["status"], "pending", "{answer}");
            assert_eq!(answer["number"], receipt.answer.0);
            assert_eq!(answer["root"], receipt.root.to_string());
        };
        stream::iter(&self.sample).for_each_concurrent(8, read).await;
        outcome
    }

    async fn read_tokens(&self, client: &Client) {
        for group in self.sample.chunks(64) {
            let numbers = group.iter().map(|(_, receipt)| receipt.answer).collect();
            let found = client.transcripts_of(numbers).await;
            for (nonce, receipt) in group {
                let found = found.iter().find(|found| found.id == receipt.id).unwrap();
                let sale = self.goods.sale(*nonce);
                assert!(
                    (&found.task, &found.prompt, &found.output)
                        == (&sale.task, &sale.prompt, &sale.output)
                );
            }
        }
    }
}

async fn time_of(work: impl Future<Output = ()>) -> Duration {
    let started = Instant::now();
    work.await;
    started.elapsed()
}
