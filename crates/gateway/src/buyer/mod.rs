//! Buying one answer: token ids in, a checked receipt out.
//!
//! All the orders of a purchase share a nonce, so the judge lets only one of them be paid, and they
//! share an id. That is what makes it safe to turn to another server at any moment, even in
//! mid-stream and without knowing whether the first will claim after all.

mod audit;
mod buying;
mod cost;
mod driver;
mod earlier;
mod early_end;
mod evidence;
mod inherited;
mod open_tries;
mod order_book;
mod outcome;
mod probe;
mod queue;
mod route;
mod silence;

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tollgate_client::Client;
use tollgate_listener::Owner;
use tollgate_model_import::Tokenizer;
use tollgate_protocol::{
    AnswerId, AuditView, CertifiedReceipt, ClusterId, Decline, Identity, Logprob, Manifest,
    OutputKey, PartyKey, Receipt, Salt, Sampling, Task, Token, WantedLogprobs, encode,
};
use tollgate_vm::tokens_root;
use tollgate_wire::market::Sellers;

use self::audit::AuditFeed;
pub use self::audit::{costs_nothing, next_audited_nonce};
pub use self::cost::audit_price;
pub use self::early_end::{
    EarlyEnd, FUNDED_AHEAD_TOKENS, HeldCredits, StopScanner, StopStrings, Surplus,
};
use self::open_tries::OpenTries;
pub use self::order_book::{
    Attempt, Denial, Intent, OrderBook, OrderStore, Recorded, Stored, Unrecorded,
};
use self::queue::Queue;
pub use self::route::{Listing, OtherPrompts, Route, Service};
pub(crate) use self::silence::JUDGE_PATIENCE;

/// Buys one model's answers for any number of users. Clones share their connections.
#[derive(Clone)]
pub struct Buyer {
    client: Client,
    sellers: Arc<dyn Sellers>,
    manifest: Arc<Manifest>,
    tokenizer: Option<Arc<Tokenizer>>,
    audits: Arc<AuditFeed>,
    audited_tries: Arc<OpenTries>,
    store: Option<Arc<dyn OrderStore>>,
    queue: Arc<Queue>,
    sender: Option<Owner>,
    written_seed: Option<u64>,
    cache_salt: Option<[u8; 32]>,
    shape: Option<[u8; 8]>,
    order_book: Option<Arc<dyn OrderBook>>,
}

/// What a user wants, and from whom.
#[derive(Clone, Debug)]
pub struct Purchase<R = Vec<Listing>> {
    /// Who signs and pays.
    pub user: Identity,
    /// However often it is used, the user pays once.
    pub nonce: [u8; 16],
    /// What the model is to continue.
    pub prompt: Vec<Token>,
    /// The words that change its logits, if any.
    pub steering: Vec<u32>,
    /// How tokens are drawn.
    pub sampling: Sampling,
    /// Tokens that end the output.
    pub stop: Vec<Token>,
    /// The length at which it ends in any case.
    pub max_tokens: u32,
    /// What may end it sooner. That changes neither its id nor its tokens.
    pub early_end: EarlyEnd,
    /// What to ask of the server besides the answer.
    pub logprobs: Option<WantedLogprobs>,
    /// The servers to try: a [`Route`].
    pub servers: R,
    /// How long to go round them again while they are busy or away.
    pub retry_for: Duration,
    /// Gets each token once, as soon as a server has signed it and so before there is a receipt.
    pub stream: Option<mpsc::UnboundedSender<Vec<Token>>>,
    /// Orders an audit, and waits so long for it to pass. Unless it is streamed, an answer that is refunded
    /// is bought again from another server, and so has another id.
    pub audit: Option<Duration>,
}

/// An answer whose claim the judge holds, and whose claimed tokens are the ones delivered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bought {
    /// The server that claimed it.
    pub server: PartyKey,
    /// The whole output.
    pub output: Vec<Token>,
    /// For each token that was wanted, its own and then its rivals'. They are only the server's word. It is empty
    /// if the server did not send them all, or the answer was read from the judge.
    pub logprobs: Vec<Vec<Logprob>>,
    /// How many tokens of its prompt were billed as cached.
    pub cached_tokens: u32,
    /// The salt of its task.
    pub salt: Salt,
    /// The judge's word for it.
    pub receipt: Receipt,
    /// The same under three replicas' signatures. A purchase fails if it cannot get them.
    pub signed: Option<CertifiedReceipt>,
    /// The audit that it has passed, if the purchase waited for one.
    pub audit: Option<AuditView>,
}

impl Bought {
    /// What ties the output to the receipt.
    pub fn output_key(&self) -> OutputKey {
        OutputKey::of(self.salt)
    }
}

/// Why a purchase has no answer to show.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// The most telling of the servers' reasons.
    #[error(transparent)]
    Declined(Decline),
    /// Every server was out of reach, hung up, fell silent or broke the protocol.
    #[error("no server finished it")]
    Unserved,
    /// Whether there is a claim cannot be known for now.
    #[error("the judge cannot be reached")]
    JudgeAway,
    /// Its next order could not be recorded. Earlier ones may stand.
    #[error(transparent)]
    Unrecorded(Unrecorded),
    /// The buyer has shown the judge the server's own signature against its claim.
    #[error("the server sent other tokens than it claimed; it is overturned, and you are refunded")]
    Contradicted,
    /// The answer was overturned before it could be delivered.
    #[error("it has been overturned and refunded; buy it anew")]
    Overturned,
    /// One server's tokens were streamed, and then another claimed different ones.
    #[error("the tokens sent so far are not those claimed; discard them and try again, at no cost")]
    Diverged,
    /// The nonce has bought something else, or only a part of this answer, or bought it so long ago that
    /// its tokens are gone.
    #[error("this purchase was used up by answer {by}")]
    Spent {
        /// The answer that it bought.
        by: AnswerId,
    },
    /// The model has no seat, so an audit could only wait. Nothing has been ordered.
    #[error("this model has no auditor; ask the operator for one, or buy without an audit")]
    NoAuditor,
    /// Challengers have refunded its price and its audit's, or it has been overturned.
    #[error("it has failed its audit; discard it. You have been refunded its price")]
    Challenged {
        /// The answer.
        id: AnswerId,
    },
    /// It is paid for, and its audit is still open.
    #[error("it is bought, but its audit has not ended in time")]
    AuditOverdue {
        /// The answer.
        id: AnswerId,
    },
    /// It was first bought without an audit, or no seat took that in time.
    #[error("it is bought, but will not be audited; buy it anew")]
    Unaudited {
        /// The answer.
        id: AnswerId,
    },
}

impl<R> Purchase<R> {
    fn input(&self) -> Vec<Token> {
        [&self.prompt[..], &self.steering].concat()
    }

    fn task(&self, cluster: ClusterId) -> Task {
        Task {
            prompt_len: self.prompt.len() as u32,
            steering_len: self.steering.len() as u32,
            prompt_root: tokens_root(&self.input()),
            sampling: self.sampling,
            stop: self.stop.clone(),
            max_tokens: self.max_tokens,
            salt: self.user.salt(cluster, self.nonce),
        }
    }
}

impl Buyer {
    /// A buyer of the model that `manifest` describes.
    pub fn new(client: Client, sellers: Arc<dyn Sellers>, manifest: Manifest) -> Self {
        Self {
            client,
            sellers,
            manifest: Arc::new(manifest),
            tokenizer: None,
            audits: Arc::default(),
            audited_tries: Arc::default(),
            store: None,
            queue: Arc::default(),
            sender: None,
            written_seed: None,
            cache_salt: None,
            shape: None,
            order_book: None,
        }
    }

    /// The same buyer, but its purchases wait up to `longest_wait` while their servers are full with other orders.
    pub fn with_queue(self, longest_wait: Duration) -> Self {
        Self { queue: Queue::new(longest_wait).into(), ..self }
    }

    /// The same buyer, which can also hold an answer from before an upgrade against a retry's schema.
    pub fn with_tokenizer(self, tokenizer: Arc<Tokenizer>) -> Self {
        Self { tokenizer: Some(tokenizer), ..self }
    }

    /// The same buyer, for a request that wrote this seed. Releases with no salts used even one that asks for a random seed.
    pub(crate) fn with_written_seed(&self, written_seed: Option<u64>) -> Self {
        Self { written_seed, ..self.clone() }
    }

    /// The same buyer, but in the queue its purchases take turns with those of their user's other senders.
    pub(crate) fn with_sender(self, sender: Owner) -> Self {
        Self { sender: Some(sender), ..self }
    }

    /// The same buyer, but its orders share cached prefixes only with those that have this salt.
    pub(crate) fn with_cache_salt(self, salt: [u8; 32]) -> Self {
        Self { cache_salt: Some(salt), ..self }
    }

    /// The same buyer, but its answers' ids also cover `shape`, which stands for what else their request asks.
    pub(crate) fn with_shape(self, shape: Option<[u8; 8]>) -> Self {
        Self { shape, ..self }
    }

    /// The same buyer, but it signs no order that `book` has not recorded.
    pub fn with_order_book(self, book: Arc<dyn OrderBook>) -> Self {
        Self { order_book: Some(book), ..self }
    }

    /// A buyer of another model, with a queue of its own. The two keep their signed tokens together.
    pub fn for_model(&self, manifest: Manifest) -> Self {
        let queue = Queue::new(self.queue.longest_wait).into();
        Self { manifest: manifest.into(), tokenizer: None, queue, ..self.clone() }
    }

    /// The same buyer, but it keeps in `store` the signed tokens of answers that have no claim yet. For as long as it
    /// lives, it also holds servers to the tokens that other buyers have left there for any of its present `users`.
    pub fn with_store(
        self,
        store: Arc<dyn OrderStore>,
        users: impl Fn() -> Vec<Identity> + Send + 'static,
    ) -> Self {
        tokio::spawn(inherited::await_claims(self.client.clone(), users, Arc::downgrade(&store)));
        Self { store: Some(store), ..self }
    }

    /// The model that it buys.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// How many seats the model's audits are drawn among.
    pub async fn auditors(&self) -> u32 {
        let staffing = self.client.staffing().await;
        staffing.iter().find(|it| it.model == self.manifest.root()).map_or(0, |it| it.seats)
    }

    /// The id that the answer will have, whoever serves it.
    ///
    /// # Panics
    /// If the prompt is longer than any model's context, as do the other methods.
    pub fn id(&self, purchase: &Purchase<impl Route>) -> AnswerId {
        self.id_of(purchase, &self.task(purchase))
    }

    /// The id that the answer has if it was bought under a release that had no salts.
    fn unsalted_id(&self, purchase: &Purchase<impl Route>) -> AnswerId {
        self.id_of(purchase, &Task { salt: Salt::NONE, ..self.task(purchase) })
    }

    fn task<R>(&self, purchase: &Purchase<R>) -> Task {
        let task = purchase.task(self.client.cluster());
        let Some(shape) = self.shape else { return task };
        let hash = blake3::derive_key("tollgate 1 salt of a shape", &encode(&(task.salt, shape)));
        Task { salt: Salt(*hash.first_chunk().expect("a hash is longer than a salt")), ..task }
    }

    fn id_of(&self, purchase: &Purchase<impl Route>, task: &Task) -> AnswerId {
        let user = purchase.user.key();
        AnswerId::of(self.client.cluster(), user, purchase.nonce, self.manifest.root(), task)
    }

    /// Whether two replicas say that `user` has bought anything with `nonce`.
    pub(crate) async fn is_spent(&self, user: PartyKey, nonce: [u8; 16]) -> bool {
        let id = AnswerId::of_purchase(self.client.cluster(), user, nonce);
        self.client.agreed_spending(user, id).await.is_some()
    }

    /// Makes a new purchase. Once signed, an order may be claimed whether or not anyone waits for
    /// it, so the caller should drive this to its end.
    pub async fn buy(&self, purchase: Purchase<impl Route>) -> Result<Bought, Failure> {
        self.make(purchase, false, || true).await.1
    }

    /// Like [`buy`](Self::buy) for a purchase that may have been made before. If it was, the judge
    /// has the answer, and no server need run it again unpaid.
    pub async fn buy_again(&self, purchase: Purchase<impl Route>) -> Result<Bought, Failure> {
        self.make(purchase, true, || true).await.1
    }

    /// Also gives the id of the answer that it ended on, which in an audited purchase need not be the first.
    /// It waits in the queue, or goes on to another answer, only while it `is_awaited`.
    pub(crate) async fn make(
        &self,
        purchase: Purchase<impl Route>,
        is_retry: bool,
        is_awaited: impl Fn() -> bool + Sync,
    ) -> (AnswerId, Result<Bought, Failure>) {
        let mut id = self.id(&purchase);
        let result = match purchase.audit {
            Some(patience) => {
                self.buy_audited(purchase, is_retry, patience, is_awaited, &mut id).await
            }
            None => driver::run(self, &purchase, is_retry, &is_awaited).await,
        };
        (result.as_ref().map_or(id, |bought| bought.receipt.id), result)
    }
}
