//! How many claims a second the judge takes, and how many rows of the same size etcd does.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use tollgate_protocol::encoded_len;

use crate::goods::Goods;
use crate::replicas::Replicas;
use crate::{Market, Times, etcd};

const IN_FLIGHT: usize = 2000;
/// Tokens of prompt and of output: a short answer, and a real one.
const LENGTHS: [[usize; 2]; 2] = [[100, 24], [1020, 129]];
/// The bytes in one of etcd's transactions, and the transactions in flight.
const ETCD_DRIVES: [(usize, usize); 2] = [(256 << 10, 16), (1 << 20, 8)];

/// Files `count` claims of each length. Each has its own salt and tokens, and one of 30,000 buyers.
pub async fn run(replicas: Replicas, market: &Arc<Market>, count: u64, is_beside_etcd: bool) {
    let goods = Arc::new(Goods::fund(market).await);
    let ((), times) = market.beside(2300, tokio::time::sleep(Duration::from_secs(3))).await;
    println!("receipts at 2,300 a second: {times}");

    let mut results = vec![];
    for (round, lengths @ [prompt, output]) in (1..).zip(LENGTHS) {
        let sell = |nonce| {
            let (market, goods) = (market.clone(), goods.clone());
            tokio::spawn(async move { goods.sell(&market, &goods.sale_of(nonce, lengths)).await.1 })
        };
        let (before, started) = (replicas.cpu(), Instant::now());
        let sales = stream::iter(round * count..(round + 1) * count).map(sell);
        let times =
            Times::new(sales.buffer_unordered(IN_FLIGHT).map(Result::unwrap).collect().await);
        let rate = count as f64 / started.elapsed().as_secs_f64();
        println!("{prompt} + {output} tokens: {rate:.0} claims a second; receipts: {times}");
        replicas.print(&before).await;
        let filing = goods.filing(market, &goods.sale_of(0, lengths)).1;
        results.push((rate, encoded_len(&filing.claim) + encoded_len(&*filing.payload)));
    }
    drop(replicas);
    for (rate, bytes) in results.into_iter().filter(|_| is_beside_etcd) {
        let mut best = 0.0;
        for (transaction_bytes, in_flight) in ETCD_DRIVES {
            best = etcd::rate(&[bytes], transaction_bytes / bytes, in_flight).await.max(best);
        }
        println!(
            "rows of {bytes} bytes: etcd puts {best:.0} a second, and the judge takes {rate:.0}"
        );
    }
}
