//! Claims that cost the store what real ones would: many users, tokens that do not compress, and
//! the lengths of `testing/workloads/market.json`.

use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Distribution, LogNormal};
use tollgate_protocol::{Identity, Receipt, Salt, Sampling, Task, Token};
use tollgate_vm::tokens_root;

use crate::Market;
use crate::test_market::{VOCABULARY, identity};

const USERS: u32 = 30_000;
/// Clear of the servers' and the watchers' numbers.
const FIRST_USER: u32 = 1 << 20;

pub struct Goods {
    seed: u64,
    users: Vec<Identity>,
}

/// One purchase, which follows from its nonce.
pub struct Sale {
    pub nonce: u64,
    user: usize,
    pub task: Task,
    pub prompt: Vec<Token>,
    pub output: Vec<Token>,
}

impl Goods {
    pub async fn fund(market: &Market) -> Self {
        let users = Vec::from_iter((FIRST_USER..FIRST_USER + USERS).map(identity));
        stream::iter(&users)
            .for_each_concurrent(2000, |user| market.test_market.fund(user.key()))
            .await;
        Self { seed: u64::from_le_bytes(tollgate_wire::random()), users }
    }

    pub fn sale(&self, nonce: u64) -> Sale {
        let mut random = ChaCha8Rng::seed_from_u64(self.seed ^ nonce);
        let mut tokens = |median: f64, sigma, most| -> Vec<Token> {
            let length: f64 = LogNormal::new(median.ln(), sigma).unwrap().sample(&mut random);
            let length = (length.round() as usize).clamp(1, most);
            (0..length).map(|_| random.random_range(0..VOCABULARY)).collect()
        };
        let (prompt, output) = (tokens(64.0, 1.0, 1024), tokens(16.0, 0.85, 256));
        let task = Task {
            prompt_len: prompt.len() as u32,
            steering_len: 0,
            prompt_root: tokens_root(&prompt),
            sampling: Sampling { seed: random.random(), ..Sampling::GREEDY },
            stop: vec![],
            max_tokens: output.len() as u32,
            salt: Salt::NONE,
        };
        Sale { nonce, user: random.random_range(0..self.users.len()), task, prompt, output }
    }

    /// Files `sale`, and gives its receipt and the time that this took.
    pub async fn sell(&self, market: &Market, sale: &Sale) -> (Receipt, Duration) {
        let Sale { nonce, user, task, prompt, output } = sale;
        let server = &market.servers[*nonce as usize % market.servers.len()];
        let (user, nonce) = (&self.users[*user], self.seed ^ nonce);
        let claim = market.test_market.claim_of(user, server.key(), nonce, task, prompt, output);
        let ready = Instant::now();
        (server.claim(&claim).await.unwrap().body, ready.elapsed())
    }
}
