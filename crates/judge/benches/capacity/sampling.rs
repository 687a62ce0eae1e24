//! What watchers cost the replicas at real traffic, when each follows the notes and fetches one claim in a hundred.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::sleep;
use tollgate_client::{Client, News};
use tollgate_protocol::{Event, Topics};

use crate::crowd::{FIRST_PARTY, allow_all_files, follow, measure};
use crate::goods::Goods;
use crate::replicas::Replicas;
use crate::test_market::{counting_model, identity};
use crate::{Market, beside};

const CLAIMS_PER_S: u32 = 2300;
const LENGTHS: [usize; 2] = [6250, 250];
const SPAN: Duration = Duration::from_secs(8);

pub async fn run(replicas: &Replicas, market: &Arc<Market>, watchers: u32) {
    allow_all_files();
    let goods = Arc::new(Goods::fund(market).await);
    // Gives the bytes that the replicas send for each claim.
    let trade = async |what| {
        let (market, goods) = (market.clone(), goods.clone());
        let sell = move || {
            let (market, goods) = (market.clone(), goods.clone());
            async move {
                let sale = goods.sale_of(market.nonces.fetch_add(1, Relaxed), LENGTHS);
                goods.sell(&market, &sale).await.1
            }
        };
        let before = replicas.sent_bytes().await;
        let ((), times) = measure(replicas, what, beside(CLAIMS_PER_S, sell, sleep(SPAN))).await;
        println!("{what}, receipts: {times}");
        (replicas.sent_bytes().await - before) as f64 / times.0.len() as f64
    };
    let unwatched = trade("no watchers").await;

    let fetched = Arc::new(AtomicUsize::new(0));
    let join = async |number| {
        let client = Client::connect_as(&replicas.founding.cluster, &identity(number));
        market.test_market.party(&client, number).await;
        follow(&client, Topics { games: true, late_servers: true, ..Topics::default() });
        tokio::spawn(sample(client, u64::from(number % 100), fetched.clone()));
    };
    stream::iter(FIRST_PARTY..FIRST_PARTY + watchers).for_each_concurrent(32, join).await;
    sleep(Duration::from_secs(1)).await;
    let each_bytes = (trade("watched").await - unwatched) / f64::from(watchers);
    let each_mb = each_bytes * f64::from(CLAIMS_PER_S) / 1e6;
    sleep(Duration::from_secs(1)).await;
    let fetched = fetched.load(Relaxed) / watchers as usize;
    println!("the mean watcher was sent {each_mb:.2} MB a second, and got {fetched} transcripts");
}

async fn sample(client: Client, remainder: u64, fetched: Arc<AtomicUsize>) {
    let image = counting_model().0.image;
    let mut feed = client.feed(Topics { claim_notes: true, overturnings: true, ..<_>::default() });
    loop {
        let mut sample = vec![];
        let mut next = Some(feed.next().await);
        while let Some(News::Events { events, .. }) = next {
            for event in events {
                let Event::Noted(notes) = event else { continue };
                sample.extend(notes.iter().filter(|note| note.answer.0 % 100 == remainder));
            }
            next = feed.try_next();
        }
        fetched.fetch_add(client.noted_transcripts(&sample, &image).await.found.len(), Relaxed);
    }
}
