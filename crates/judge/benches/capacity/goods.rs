//! Claims that cost the store what real ones would: many users, tokens that do not compress, and
//! the lengths of `testing/workloads/market.json`.

use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Distribution, LogNormal};
use tollgate_client::Party;
use tollgate_protocol::{Filing, Identity, Receipt, Salt, Sampling, Task, Token};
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
        let lengths = [(64.0f64, 1.0, 1024), (16.0, 0.85, 256)].map(|(median, sigma, most)| {
            let length: f64 = LogNormal::new(median.ln(), sigma).unwrap().sample(&mut random);
            (length.round() as usize).clamp(1, most)
        });
        self.sale_of(nonce, lengths)
    }

    /// A sale with so many tokens of prompt and of output.
    pub fn sale_of(&self, nonce: u64, lengths: [usize; 2]) -> Sale {
        let mut random = ChaCha8Rng::seed_from_u64(!self.seed ^ nonce);
        let [prompt, output]: [Vec<Token>; 2] =
            lengths.map(|length| (0..length).map(|_| random.random_range(0..VOCABULARY)).collect());
        let task = Task {
            prompt_len: prompt.len() as u32,
            steering_len: 0,
            prompt_root: tokens_root(&prompt),
            sampling: Sampling { seed: random.random(), ..Sampling::GREEDY },
            stop: vec![],
            max_tokens: output.len() as u32,
            salt: Salt(random.random()),
        };
        Sale { nonce, user: random.random_range(0..self.users.len()), task, prompt, output }
    }

    /// Files `sale`, and gives its receipt and the time that this took.
    pub async fn sell(&self, market: &Market, sale: &Sale) -> (Receipt, Duration) {
        let (server, filing) = self.filing(market, sale);
        let ready = Instant::now();
        (server.claim(&filing).await.unwrap().body, ready.elapsed())
    }

    /// The server of `sale`, and what it sends the judge.
    pub fn filing<'a>(&self, market: &'a Market, sale: &Sale) -> (&'a Party, Filing) {
        let Sale { nonce, user, task, prompt, output } = sale;
        let server = &market.servers[*nonce as usize % market.servers.len()];
        let (user, nonce) = (&self.users[*user], self.seed ^ nonce);
        (server, market.test_market.claim_of(user, server.key(), nonce, task, prompt, output))
    }
}
