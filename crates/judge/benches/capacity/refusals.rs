//! Bonded parties send full batches of moves that cost them nothing, as fast as they are answered.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::Semaphore;
use tokio::time::sleep;
use tollgate_client::{Client, Listener};
use tollgate_protocol::{AnswerNo, AssertionNo, Dissection, Move, Outcome, Transaction};

use crate::Market;
use crate::replicas::Replicas;

const TRANSACTIONS_IN_FLIGHT: usize = 2048;
const SPAN: Duration = Duration::from_secs(5);

struct MemoryBudget(Semaphore);

impl Listener for MemoryBudget {
    fn hear(&self, answered: Vec<(Transaction, Outcome)>) {
        self.0.add_permits(answered.len());
    }
}

pub async fn run(replicas: &Replicas, market: &Arc<Market>, parties: usize) {
    for party in 0..parties.min(market.servers.len()) {
        let market = market.clone();
        let room = Arc::new(MemoryBudget(Semaphore::new(TRANSACTIONS_IN_FLIGHT)));
        let listener: Arc<dyn Listener> = room.clone();
        let pick = Transaction::Move(Move {
            answer: AnswerNo(0),
            reply_to: AssertionNo(0),
            segment: 0,
            dissection: Dissection::Stated(Arc::default()),
        });
        tokio::spawn(async move {
            loop {
                room.0.acquire_many(TRANSACTIONS_IN_FLIGHT as u32 / 4).await.unwrap().forget();
                market.servers[party]
                    .send(vec![pick.clone(); TRANSACTIONS_IN_FLIGHT / 4], &listener);
            }
        });
    }
    let client = Client::connect(&replicas.founding.cluster);
    for span in ["first", "second", "third"] {
        let (before, started) = (client.overview().await.now, Instant::now());
        sleep(SPAN).await;
        let passed = Duration::from_millis(client.overview().await.now.since(before));
        println!(
            "{span} {SPAN:?}: log time ran at {:.2}",
            passed.div_duration_f64(started.elapsed())
        );
    }
}
