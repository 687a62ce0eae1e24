//! Taking claims from a mirror, without trusting it.
//!
//! The feed costs the judge a little for each claim and each watcher. So claims may come from a mirror, and
//! wait here until the judge's [hash of all claims](tollgate_protocol::Overview::claims_hash) has
//! confirmed them. Nothing else that the mirror says is used, not even the time.
//!
//! All that a mirror can do is therefore to be late, and it is left when it is. The judge's own feed
//! then takes its place for a while. That begins with a gap, so the reader asks for what it has missed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::{AnswerNo, ClaimSummary, Event, Overview, Root, Topics};
use tollgate_wire::{Dial, EventBatch, Pace};

use crate::{Client, Feed, Landmark, News};

/// A claim waits for at most two confirmations, so a mirror can use up an eighth of its window.
const PATIENCES_PER_WINDOW: u64 = 16;
const MOST_PATIENCE: Duration = Duration::from_secs(30);
/// A mirror that has been left is tried again after twice the patience, then four times, and so on.
const MOST_DOUBLINGS: u32 = 7;
/// So many claims may wait to be confirmed, in about 128 MiB.
const ROOM: usize = 1 << 19;

/// A mirror that claims are taken from, and how that has gone.
pub struct Relay {
    mirror: Box<dyn Dial>,
    is_in_use: AtomicBool,
    departures: AtomicU64,
}

impl Relay {
    /// The mirror that `mirror` dials as its replica 0.
    pub fn new(mirror: impl Dial) -> Arc<Self> {
        let (is_in_use, departures) = Default::default();
        Arc::new(Self { mirror: Box::new(mirror), is_in_use, departures })
    }

    /// Whether claims now come from the mirror.
    pub fn is_in_use(&self) -> bool {
        self.is_in_use.load(Relaxed)
    }

    /// How often the mirror has been left for the judge.
    pub fn departures(&self) -> u64 {
        self.departures.load(Relaxed)
    }
}

/// Why a mirror is left.
#[derive(Debug, thiserror::Error)]
enum Fault {
    #[error("it is out of reach")]
    Unreachable,
    #[error("it is late with claims that the judge has")]
    Late,
    #[error("it has left out a claim")]
    Omission,
    #[error("it has sent claims that the judge does not confirm")]
    Forgery,
    #[error("it has sent more than there is room for")]
    Excess,
}

impl Client {
    /// Every claim and every overturning. Claims come as summaries while `relay` serves, and otherwise as
    /// notes. All of it is the judge's word. An overturning may come ahead of its claim.
    pub fn claims_via(&self, relay: Arc<Relay>) -> Feed {
        let client = self.clone();
        self.spawn_feed(|reader| async move {
            let window_ms = client.genesis().settings.challenge_window_ms;
            let patience = Duration::from_millis(window_ms / PATIENCES_PER_WINDOW);
            let follower =
                Follower { client, relay, reader, patience: patience.min(MOST_PATIENCE) };
            tokio::join!(follower.follow_claims(), follower.follow_overturnings());
        })
    }
}

struct Follower {
    client: Client,
    relay: Arc<Relay>,
    reader: mpsc::Sender<News>,
    patience: Duration,
}

impl Follower {
    async fn follow_overturnings(&self) {
        let mut feed = self.client.feed(Topics { overturnings: true, ..Topics::default() });
        loop {
            match feed.next().await {
                News::Events { events, .. } if events.is_empty() => {}
                news => self.tell(news).await,
            }
        }
    }

    async fn follow_claims(&self) {
        let mut doublings = 0;
        loop {
            let began = Instant::now();
            let Err(fault) = self.follow_mirror().await;
            self.relay.is_in_use.store(false, Relaxed);
            self.relay.departures.fetch_add(1, Relaxed);
            let has_served_long = began.elapsed() > self.patience * (1 << MOST_DOUBLINGS);
            doublings = if has_served_long { 1 } else { MOST_DOUBLINGS.min(doublings + 1) };
            let pause = self.patience * (1 << doublings);
            tracing::warn!("leaving the mirror for {pause:?}, since {fault}");
            let _ = timeout(pause, self.follow_judge()).await;
        }
    }

    async fn follow_judge(&self) {
        let mut feed = self.client.feed(Topics { claim_notes: true, ..Topics::default() });
        loop {
            self.tell(feed.next().await).await;
        }
    }

    async fn follow_mirror(&self) -> Result<std::convert::Infallible, Fault> {
        let subscribing = async {
            let mirror = self.relay.mirror.dial(0).await.ok()?;
            let mut event_batches =
                mirror.feed(None, Topics { claims: true, resting: true, ..Topics::default() });
            event_batches.next().await.map(|_| event_batches)
        };
        let event_batches = timeout(self.patience, subscribing).await.ok().flatten();
        let event_batches = event_batches.ok_or(Fault::Unreachable)?;
        // An honest mirror is never ahead of the judge, so its feed has every claim after these.
        let start = self.client.overview().await;
        let mut waiting = Unconfirmed::new(event_batches, &start);
        self.tell(News::Gap { now: start.now }).await;
        let rest = Pace::Resting.period(&self.client.genesis().settings);
        loop {
            let mut asking = std::pin::pin!(async {
                sleep(rest).await;
                self.client.overview_with_connection().await
            });
            let (connection, overview) = loop {
                tokio::select! {
                    biased;
                    overview = &mut asking => break overview,
                    read = waiting.read(), if waiting.claims.len() < ROOM / 2 => read?,
                }
            };
            let events = timeout(self.patience, waiting.confirm(&overview)).await;
            let events = events.map_err(|_| Fault::Late)??;
            self.client.0.router.handle_claim(&connection, Landmark::in_events(&events));
            self.relay.is_in_use.store(true, Relaxed);
            self.tell(News::Events { now: overview.now, events }).await;
        }
    }

    async fn tell(&self, news: News) {
        // A reader that has gone has aborted this task too.
        let _ = self.reader.send(news).await;
    }
}

/// What a mirror has sent since the last confirmation.
struct Unconfirmed {
    event_batches: BoxStream<'static, EventBatch>,
    /// In order, from the first answer that is not confirmed.
    claims: VecDeque<Arc<ClaimSummary>>,
    confirmed: u64,
    /// That of the confirmed claims.
    hash: Root,
}

impl Unconfirmed {
    fn new(event_batches: BoxStream<'static, EventBatch>, start: &Overview) -> Self {
        let (confirmed, hash) = (start.counts.claimed, start.claims_hash);
        Self { event_batches, claims: VecDeque::new(), confirmed, hash }
    }

    fn next(&self) -> AnswerNo {
        AnswerNo(self.confirmed + self.claims.len() as u64)
    }

    /// Takes in one event batch. If the future is dropped, none is lost.
    async fn read(&mut self) -> Result<(), Fault> {
        // A mirror that always has something to say must not keep the timers from running.
        tokio::task::coop::consume_budget().await;
        for event in self.event_batches.next().await.ok_or(Fault::Unreachable)?.events {
            let Event::Claimed(claim) = event else { continue };
            if claim.answer > self.next() {
                return Err(Fault::Omission);
            } else if claim.answer == self.next() {
                self.claims.push_back(claim);
            }
        }
        if self.claims.len() > ROOM { Err(Fault::Excess) } else { Ok(()) }
    }

    /// Waits for all the claims that `overview` counts, and gives them up if they have its hash.
    async fn confirm(&mut self, overview: &Overview) -> Result<Vec<Event>, Fault> {
        while self.next().0 < overview.counts.claimed {
            self.read().await?;
        }
        let count = overview.counts.claimed.saturating_sub(self.confirmed);
        let mut events = vec![];
        for claim in self.claims.drain(..count as usize) {
            self.hash = claim.hash_after(self.hash);
            events.push(Event::Claimed(claim));
        }
        self.confirmed += count;
        if self.hash == overview.claims_hash { Ok(events) } else { Err(Fault::Forgery) }
    }
}
