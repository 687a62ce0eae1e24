//! The seam between selling and computing. Honest threads, a simulator and a cheater all fit it.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

use tokio::sync::mpsc;
use tollgate_player::Trace;
use tollgate_protocol::{
    AnswerId, EndPermit, Logprob, Order, PartyKey, Root, Signed, Token, WantedLogprobs,
};

use crate::early_end::EarlyEnd;

/// Runs orders.
pub trait Runner: Send + Sync {
    /// Starts on `job` without blocking, or returns false if there is no room for it.
    fn start(&self, job: Job) -> bool;

    /// Does `work` while every run stands still.
    fn while_paused(&self, work: &mut dyn FnMut()) {
        work();
    }
}

/// An order that the model's manifest admits.
pub struct Job {
    /// The answer to make.
    pub id: AnswerId,
    /// Who has ordered it.
    pub user: PartyKey,
    /// What was ordered.
    pub order: Order,
    /// The tokens under the order's prompt root.
    pub prompt: Arc<[Token]>,
    /// What the user would like besides the answer.
    pub logprobs: Option<WantedLogprobs>,
    /// Whether somebody is waiting to read the first token.
    pub is_streamed: bool,
    /// Keeps its cached prefixes apart from those of its user's other orders.
    pub cache_salt: Option<[u8; 32]>,
    /// The run goes unpaid if it is not over by then.
    pub deadline: Option<Instant>,
    /// Once this is closed, nobody needs the run.
    pub progress: mpsc::UnboundedSender<Progress>,
    /// While this is set, the server's defence needs the processors.
    pub is_paused: Arc<AtomicBool>,
    /// Says before each token whether the user wants more.
    pub early_end: EarlyEnd,
}

impl Job {
    /// Runs share cached prefixes only if they have the same one.
    pub(crate) fn prefix_owner(&self) -> [u8; 32] {
        self.cache_salt.map_or(self.user.0, |salt| blake3::keyed_hash(&self.user.0, &salt).into())
    }
}

/// What a run has come to.
pub enum Progress {
    /// The next tokens for the user.
    Tokens(Vec<Token>),
    /// All the log-probabilities that were wanted.
    Logprobs(Vec<Vec<Logprob>>),
    /// So many tokens of the prompt were cached, and are to be billed as such.
    Reused(u32),
    /// The run will finish before its length limit, and is to be claimed under this permit.
    Shortened(Box<Signed<EndPermit>>),
    /// The runner has slowed down too much to finish it, and has dropped it.
    HandedBack,
    /// The run is over, and all its tokens have been reported.
    Finished(Finished),
}

/// What to claim.
pub struct Finished {
    /// The whole output.
    pub output: Vec<Token>,
    /// The root of the final KV cache.
    pub cache_root: Root,
    /// Its two children, from which the claim's lock for auditors is made.
    pub cache_children: [Root; 2],
    /// The run itself, which saves a replay if the answer is challenged while it is still cached.
    pub trace: Box<dyn Trace>,
}
