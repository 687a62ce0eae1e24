//! What a server is made of, and why it may fail to open.

use std::sync::Arc;

use tokio::time::Instant;
use tollgate_client::Client;
use tollgate_player_runtime::{Defender, PlayerRuntime, Speeds};
use tollgate_protocol::{AnswerId, CertifiedReceipt, Lengths, Manifest, PartyKey, Refusal, Speed};
use tollgate_vm::MAX_STEERING;

use crate::outbox::Outbox;
use crate::runner::Runner;

/// All that a server is made of.
pub struct Config {
    /// Reaches the judge.
    pub client: Client,
    /// The model on sale, as the judge has it.
    pub manifest: Manifest,
    /// The URL at which buyers reach this server.
    pub endpoint: String,
    /// Runs orders.
    pub runner: Arc<dyn Runner>,
    /// Must be defending every provider already: deadlines do not wait for a server to open.
    pub player_runtime: PlayerRuntime<Defender>,
    /// Keeps unacknowledged claims across a restart.
    pub outbox: Arc<dyn Outbox>,
    /// How much it takes on.
    pub limits: Limits,
    /// Hears how each claim fared. It must not block.
    pub on_filing: Box<dyn Fn(FilingReport<'_>) + Send + Sync>,
}

/// How much a server takes on.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The most orders between arrival and receipt. They pile up while the judge is away.
    pub sales: usize,
    /// The most orders that wait at one provider for other sales to make room.
    pub queued: usize,
    /// The memory for runs on sale. By default it is as much as the player runtime has for its games.
    pub memory_bytes: Option<usize>,
    /// The most tokens that one user gets on trust.
    pub unclaimed_tokens: u64,
    /// What a new user gets of that, beyond one order. It earns the rest by paying.
    pub starting_tokens: u64,
    /// What each provider may declare, and so how much it may have pending.
    pub speeds: Speeds,
}

/// Why a server cannot open.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The judge has never heard of one of its keys.
    #[error("{0} has no account; ask the operator to issue credits to it")]
    NoAccount(PartyKey),
    /// The judge refused a stake or an offer.
    #[error("{0} cannot stake and offer: {1}")]
    Refused(PartyKey, Refusal),
}

impl Limits {
    /// Limits under which a user who has paid for many can have dozens of the longest orders under way, at the floor speed.
    pub fn for_model(manifest: &Manifest) -> Self {
        let context = u64::from(manifest.context);
        let most_steering = (MAX_STEERING as u64).div_ceil(Lengths::STEERING_A_TOKEN.into());
        Self {
            sales: 32_768,
            queued: 256,
            memory_bytes: None,
            unclaimed_tokens: (64 * context).max(context + most_steering),
            starting_tokens: (4 * context).max(1 << 16),
            speeds: Speeds::exactly(Speed::FLOOR),
        }
    }
}

/// The end of one claim's way to the judge.
#[derive(Clone, Copy, Debug)]
pub struct FilingReport<'a> {
    /// The answer.
    pub id: AnswerId,
    /// When its claim was ready to send.
    pub ready_at: Instant,
    /// What the judge said.
    pub result: &'a Result<CertifiedReceipt, Refusal>,
}
