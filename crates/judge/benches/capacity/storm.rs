//! The most that a storm can ask of the judge: the proof waits for the last challenger, so every
//! game makes every move, and states each of its dissections in full.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Instant;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::sync::mpsc;
use tollgate_client::{Client, Feed, Listener, News, Party};
use tollgate_protocol::{AnswerNo, Event, Outcome, Refusal, Side, Topics, Transaction};

use crate::replicas::Replicas;
use crate::test_market::TestMarket;
use crate::{Market, SERVERS, Times};

const WATCHERS: u32 = 50;

pub struct Ear(pub mpsc::UnboundedSender<Vec<(Transaction, Outcome)>>);

impl Listener for Ear {
    fn hear(&self, answered: Vec<(Transaction, Outcome)>) {
        let _ = self.0.send(answered);
    }
}

pub async fn run(replicas: &Replicas, market: &Arc<Market>, answers: u64) {
    let join = async |number: u32, topics: &dyn Fn(&Party) -> Topics| {
        let owner = crate::test_market::identity(SERVERS + number);
        let client = Client::connect_as(&replicas.founding.cluster, &owner);
        let party = market.test_market.party(&client, SERVERS + number).await;
        let mut feed = client.feed(topics(&party));
        feed.next().await;
        (party, feed)
    };
    let (server, demands) =
        join(WATCHERS, &|me| Topics { servers: [me.key()].into(), ..Topics::default() }).await;
    let sell = async |nonce| {
        let claim = market.test_market.claim(server.key(), u64::MAX - nonce);
        server.claim(&claim).await.unwrap();
    };
    stream::iter(0..answers).for_each_concurrent(256, sell).await;
    let watchers = (0..WATCHERS).map(|n| join(n, &|_| Topics { games: true, ..Topics::default() }));
    let watchers = join_all(watchers).await;

    let before = replicas.cpu();
    tokio::spawn(defend(market.clone(), server, demands));
    let finished: Arc<[_]> = (0..answers).map(|_| AtomicU32::new(0)).collect();
    let games = watchers.into_iter().map(|(party, feed)| {
        tokio::spawn(prosecute(market.clone(), party, feed, finished.clone()))
    });
    let (verdicts, receipts) = market.beside(230, join_all(games)).await;
    let moves = market.test_market.path.len() as u64;
    let verdicts = Times::new(verdicts.into_iter().flat_map(Result::unwrap).collect());
    println!(
        "{} moves of the server's and {} of the challengers'",
        answers * moves.div_ceil(2),
        answers * (moves / 2) * u64::from(WATCHERS)
    );
    println!("verdicts: {verdicts}\nreceipts meanwhile: {receipts}");
    replicas.print(&before).await;
}

fn events(news: News) -> Vec<Event> {
    let News::Events { events, .. } = news else { panic!("a party fell off the feed") };
    events
}

async fn defend(market: Arc<Market>, server: Party, mut feed: Feed) {
    let deaf: Arc<dyn Listener> = Arc::new(Ear(mpsc::unbounded_channel().0));
    loop {
        let dissections = events(feed.next().await).into_iter().filter_map(|event| match event {
            Event::Demanded { answer, assertion, .. } => {
                Some(market.test_market.reply(answer, assertion.0 as usize - 1))
            }
            _ => None,
        });
        server.send(dissections, &deaf);
    }
}

/// How far one game has come.
#[derive(Clone, Copy, Default)]
struct Game {
    /// The server's moves that it has heard of.
    heard: usize,
    /// Its own transactions that are acknowledged, the challenge first.
    acknowledged: usize,
    /// Its own moves that it has sent.
    sent: usize,
}

impl Game {
    /// Called when `heard` or `acknowledged` has gone up. `finished` counts the games at the last step.
    fn next(
        &mut self,
        market: &TestMarket,
        answer: AnswerNo,
        finished: &AtomicU32,
    ) -> Option<Transaction> {
        if self.heard + self.acknowledged == market.path.len() + 1 {
            let is_last = finished.fetch_add(1, Ordering::Relaxed) == WATCHERS - 1;
            return is_last.then(|| market.proof(answer));
        }
        let number = 2 * self.sent + 1;
        let is_due = self.sent < self.heard.min(self.acknowledged) && number < market.path.len();
        self.sent += usize::from(is_due);
        is_due.then(|| market.reply(answer, number))
    }
}

/// Gives the time to each verdict. `finished` counts, for each answer, the games at its last step.
async fn prosecute(
    market: Arc<Market>,
    party: Party,
    mut feed: Feed,
    finished: Arc<[AtomicU32]>,
) -> Vec<std::time::Duration> {
    let answers = finished.len() as u64;
    let (ear, mut heard) = mpsc::unbounded_channel();
    let ear: Arc<dyn Listener> = Arc::new(Ear(ear));
    let (mut games, mut verdicts) = (vec![Game::default(); answers as usize], vec![]);
    let started = Instant::now();
    party.send((0..answers).map(|no| Transaction::challenge(AnswerNo(no))), &ear);
    while verdicts.len() < games.len() {
        let mut moves = vec![];
        tokio::select! {
            news = feed.next() => for event in events(news) {
                if let Event::Asserted { answer, assertion, .. } = &event && assertion.side == Side::Server {
                    let at = answer.0 as usize;
                    games[at].heard += 1;
                    moves.extend(games[at].next(&market.test_market, *answer, &finished[at]));
                } else if matches!(event, Event::Settled { .. }) {
                    verdicts.push(started.elapsed());
                }
            },
            Some(answered) = heard.recv() => for (transaction, outcome) in answered {
                if matches!(transaction, Transaction::Prove { .. }) {
                    continue;
                }
                assert!(matches!(outcome, Ok(_) | Err(Refusal::Repeated)), "{outcome:?}");
                let answer = transaction.answer().unwrap();
                let at = answer.0 as usize;
                games[at].acknowledged += 1;
                moves.extend(games[at].next(&market.test_market, answer, &finished[at]));
            },
        }
        party.send(moves, &ear);
    }
    verdicts
}
