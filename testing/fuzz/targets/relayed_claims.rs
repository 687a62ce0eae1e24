//! What a mirror sends a watcher. The watcher must hear of the judge's claims, and of no others.

#![no_main]

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::future::{BoxFuture, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use libfuzzer_sys::{fuzz_mutator, fuzz_target};
use tollgate_client::{Client, News, Relay};
use tollgate_fuzz::harness::Harness;
use tollgate_fuzz::toy::Run;
use tollgate_fuzz::{join, paused, split};
use tollgate_protocol::{Event, GameParams, Genesis, LogTime, Overview, Query, Reply, Topics};
use tollgate_wire::fuzzing::Message;
use tollgate_wire::{
    Ack, Cursor, Dial, EventBatch, Heartbeat, Judge, Pace, ReplicaId, Submission, Unavailable,
};

struct Market {
    genesis: Genesis,
    claims: Vec<Event>,
    /// Before the claims, and after them.
    overviews: [Overview; 2],
}

static MARKET: LazyLock<Market> = LazyLock::new(|| {
    let mut room = Harness::new();
    let before = room.overview();
    for run in [Run::honest(), Run::lying(4, 4), Run::honest()] {
        room.sell(&run);
    }
    let claims = room.rules.events().into_iter().filter(|it| matches!(it, Event::Claimed(_)));
    let genesis = Genesis { settings: GameParams::default(), ..room.genesis.clone() };
    Market { genesis, claims: claims.collect(), overviews: [before, room.overview()] }
});

fuzz_mutator!(|data: &mut [u8], size: usize, most: usize, seed: u32| {
    tollgate_fuzz::fields::mutate(1, data, size, most, seed)
});

fuzz_target!(init: sow(), |input: &[u8]| {
    paused(watch(input));
});

fn sow() {
    let event_batch = |events: &[Event]| {
        let events = events.to_vec();
        Message::EventBatch(EventBatch {
            cursor: Cursor::at(1),
            now: LogTime(1),
            gap: false,
            events,
        })
    };
    let honest = [&[], &MARKET.claims[..1], &MARKET.claims[1..]];
    let honest = join(honest.map(|events| event_batch(events).encode()));
    assert!(paused(watch(&honest)), "an honest mirror is believed");
    tollgate_fuzz::sow("relayed_claims", [honest]);
}

/// Says whether the mirror was believed.
async fn watch(input: &[u8]) -> bool {
    let event_batches = split(input).filter_map(|bytes| match Message::decode(bytes)? {
        Message::EventBatch(event_batch) => Some(event_batch),
        _ => None,
    });
    let relay = Relay::new(Source { event_batches: event_batches.collect(), ..Source::default() });
    let client = Client::new(MARKET.genesis.clone(), Source::default(), 0);
    let mut feed = client.claims_via(relay.clone());
    while relay.departures() == 0 {
        let news = tokio::time::timeout(Duration::from_secs(1), feed.next()).await;
        if let Ok(News::Events { events, .. }) = news {
            assert_eq!(events, MARKET.claims);
            return true;
        }
    }
    false
}

/// The judge, or the mirror.
#[derive(Clone, Default)]
struct Source {
    event_batches: Vec<EventBatch>,
    has_been_asked: Arc<AtomicBool>,
}

impl Dial for Source {
    fn replicas(&self) -> u64 {
        1
    }

    fn dial(&self, _: ReplicaId) -> BoxFuture<'static, Result<Arc<dyn Judge>, Unavailable>> {
        ready(Ok(Arc::new(self.clone()) as _)).boxed()
    }
}

impl Judge for Source {
    fn heartbeats(&self, _: Pace) -> BoxStream<'static, Heartbeat> {
        let heartbeat =
            || Heartbeat { term: 1, leader: Some(0), now: LogTime(1), lag_ms: 0, history: None, pause: None };
        let later =
            move |()| tokio::time::sleep(Duration::from_millis(500)).map(move |()| heartbeat());
        stream::iter([heartbeat()]).chain(stream::repeat(()).then(later)).boxed()
    }

    fn submit(&self, _: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        stream::pending().boxed()
    }

    fn query(&self, _: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        let is_later = self.has_been_asked.swap(true, Ordering::Relaxed);
        ready(Ok(Reply::Overview(MARKET.overviews[usize::from(is_later)].clone()))).boxed()
    }

    fn feed(&self, _: Option<Cursor>, _: Topics) -> BoxStream<'static, EventBatch> {
        stream::iter(self.event_batches.clone()).chain(stream::pending()).boxed()
    }
}
