//! A judge with `tiny` registered, and the means to put parties in front of it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::stream::{self, BoxStream, StreamExt};
use tempfile::TempDir;
use tokio::sync::{OnceCell, watch};
use tollgate_client::Client;
use tollgate_gateway::books::Memory;
use tollgate_gateway::buyer::{Buyer, Listing, Purchase};
use tollgate_gateway::openai::ModelConfig;
use tollgate_judge::LocalJudge;
use tollgate_model::{Engine, Kernels, Model, Run};
use tollgate_model_import::Tokenizer;
use tollgate_player::Honest;
use tollgate_player_runtime::{PlayerRuntime, Setup};
use tollgate_protocol::{
    AnswerId, AnswerNo, AnswerRef, Credits, Delivery, Economics, Equivocation, Funds, GameParams,
    Identity, Manifest, Order, PartyKey, PlacedOrder, Refusal, Root, Salt, Sampling, Status,
    Tariff, Task, Token, Transaction,
};
use tollgate_server::{Batcher, Config, FileOutbox, Limits, Provider, Server};
use tollgate_vm::tokens_root;
use tollgate_wire::market::{Seller, Sellers};
use tollgate_wire::{new_identity, random};

use crate::stores::store_on;

pub const TARIFF: Tariff = Tariff { prompt_token: Credits(1), output_token: Credits(2) };
pub const PROMPT: [Token; 4] = [1, 2, 3, 4];
pub const OUTPUT_LEN: u32 = 12;
/// Of an answer of those lengths.
pub const PRICE: Credits = Credits(28);
pub const PLENTY: Credits = Credits(1 << 40);

thread_local! {
    /// Clients of the judges that this thread's test has started.
    static CLOCKS: RefCell<Vec<Weak<Client>>> = RefCell::default();
}

pub struct Square {
    pub judge: LocalJudge,
    pub client: Client,
    pub model: Arc<Model>,
    pub manifest: Manifest,
    pub buyer: Buyer,
    pub dir: TempDir,
    pub endpoints: Arc<Endpoints>,
    reader: OnceCell<Client>,
    _clock: Arc<Client>,
}

#[derive(Default)]
pub struct Endpoints(watch::Sender<Listed>);

type Listed = BTreeMap<String, Arc<dyn Seller>>;

impl Endpoints {
    pub fn set(&self, endpoint: &str, seller: Arc<dyn Seller>) {
        self.0.send_modify(|listed| _ = listed.insert(endpoint.to_owned(), seller));
    }
}

impl Sellers for Endpoints {
    fn at(&self, _: PartyKey, endpoint: &str) -> Arc<dyn Seller> {
        let seller = self.0.borrow().get(endpoint).cloned();
        seller.unwrap_or_else(|| Arc::new(Opening(self.0.subscribe(), endpoint.to_owned())))
    }
}

/// A server that has made its offer, and is not listed yet. Orders wait for it, as at a bound port.
struct Opening(watch::Receiver<Listed>, String);

impl Seller for Opening {
    fn sell(&self, order: PlacedOrder, prompt: Vec<Token>) -> BoxStream<'static, Delivery> {
        let (mut listed, endpoint) = (self.0.clone(), self.1.clone());
        let sale = async move {
            let listed = listed.wait_for(|listed| listed.contains_key(&endpoint)).await;
            let seller = listed.ok().map(|listed| listed[&endpoint].clone());
            stream::iter(seller.map(|seller| seller.sell(order, prompt))).flatten()
        };
        stream::once(sale).flatten().boxed()
    }
}

impl Square {
    pub async fn open() -> Self {
        Self::open_with(GameParams { challenge_window_ms: 20_000, ..GameParams::default() }).await
    }

    pub async fn open_with(settings: GameParams) -> Self {
        Self::open_for(Model::tiny(), settings).await
    }

    /// The `model` is registered as `tiny`.
    pub async fn open_for(model: Model, settings: GameParams) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let judge = LocalJudge::start(
            dir.path(),
            settings,
            Economics { seat_ration: 64, ..Economics::default() },
        )
        .unwrap();
        judge.ready().await;
        let (client, model) = (Client::connect(judge.cluster()), Arc::new(model));
        let manifest = tollgate_player::manifest(&model, "tiny");
        client.party(judge.operator().clone()).make_public().await.unwrap();
        client.party(judge.operator().clone()).register(manifest.clone()).await.unwrap();
        let endpoints = Arc::<Endpoints>::default();
        let buyer = Buyer::new(client.clone(), endpoints.clone(), manifest.clone());
        let _clock = Arc::new(client.clone());
        CLOCKS.with_borrow_mut(|clocks| clocks.push(Arc::downgrade(&_clock)));
        let reader = OnceCell::new();
        Self { judge, client, model, manifest, buyer, dir, endpoints, reader, _clock }
    }

    /// A buyer that shares no memory with any other, as after a restart.
    pub fn new_buyer(&self) -> Buyer {
        Buyer::new(self.client.clone(), self.endpoints.clone(), self.manifest.clone())
    }

    /// The buyer of a gateway that has just started on these `books`, with the keys of `users`.
    pub fn buyer_on(&self, books: &Memory, users: &[&Identity]) -> Buyer {
        let users = Vec::from_iter(users.iter().copied().cloned());
        self.new_buyer().with_store(store_on(books), move || users.clone())
    }

    /// Its model, as a gateway offers it.
    pub fn offered_with(&self, tokenizer: Tokenizer) -> ModelConfig {
        ModelConfig { manifest: self.manifest.clone(), tokenizer, ceiling: Some(TARIFF) }
    }

    /// The operator puts no price on work, so that answers may be given away.
    pub async fn allow_free_offers(&self) {
        let (replay_per_work_s, fee_per_work_ms) = (Credits::ZERO, Credits::ZERO);
        let terms = Box::new(Economics {
            replay_per_work_s,
            fee_per_work_ms,
            seat_ration: 64,
            ..Economics::default()
        });
        let operator = self.client.party(self.judge.operator().clone());
        let outcome = operator.transact(Transaction::Amend { version: 1, terms }).await;
        assert!(matches!(outcome, Ok(_) | Err(Refusal::Repeated)));
    }

    /// A new party with this balance.
    pub async fn party(&self, balance: Credits) -> Identity {
        let (party, operator) = (new_identity(), self.client.party(self.judge.operator().clone()));
        operator.issue(party.key(), balance).await.unwrap();
        party
    }

    /// A new identity that can stake all that it needs.
    pub async fn provider(&self, name: &str) -> Provider {
        Provider {
            identity: self.party(PLENTY).await,
            name: name.to_owned(),
            tariff: TARIFF,
            stake: PLENTY,
            cache_discount: 0,
        }
    }

    pub fn setup(&self) -> Setup {
        Setup::new(self.manifest.clone(), Arc::new(Honest::single_threaded(self.model.clone())))
    }

    /// An honest server's parts, on the current runtime.
    pub fn config(&self, provider: &Provider) -> Config {
        let client = Client::connect(self.judge.cluster());
        Config {
            player_runtime: PlayerRuntime::defend(
                &client,
                vec![client.party(provider.identity.clone())],
                self.setup(),
            ),
            manifest: self.manifest.clone(),
            endpoint: provider.name.clone(),
            runner: Arc::new(Batcher::new(
                &Engine::single_threaded(self.model.clone()),
                self.manifest.floor,
                NonZeroUsize::MIN,
            )),
            outbox: Arc::new(FileOutbox::open(self.dir.path().join(&provider.name)).unwrap()),
            limits: Limits::for_model(&self.manifest),
            on_filing: Box::new(|_| {}),
            client,
        }
    }

    /// Opens a server, after `adapt` has had its way with an honest one's parts.
    pub async fn server(&self, name: &str, adapt: impl FnOnce(&mut Config)) -> Listing {
        let provider = self.provider(name).await;
        let (mut config, identity) = (self.config(&provider), provider.identity.clone());
        adapt(&mut config);
        self.list(name, &identity, Server::open(config, vec![provider]).await.unwrap())
    }

    pub fn list(
        &self,
        endpoint: &str,
        server: &Identity,
        seller: impl Seller + 'static,
    ) -> Listing {
        self.endpoints.set(endpoint, Arc::new(seller));
        Listing { server: server.key(), endpoint: endpoint.to_owned(), tariff: TARIFF }
    }

    pub fn seller(&self, listing: &Listing) -> Arc<dyn Seller> {
        self.endpoints.at(listing.server, &listing.endpoint)
    }

    /// An order for the same answer as [`purchase`]'s, after `adapt`.
    pub fn order(
        &self,
        user: &Identity,
        listing: &Listing,
        adapt: impl FnOnce(&mut Order),
    ) -> PlacedOrder {
        let mut order = Order {
            nonce: random(),
            server: listing.server,
            model: self.manifest.root(),
            task: task(),
            tariff: listing.tariff,
            expires_at: self.client.now().after(600_000),
            epoch: 0,
            audit: false,
            shortened_by: 0,
            stop_seal: None,
            replay_price: None,
        };
        adapt(&mut order);
        user.place(self.client.cluster(), order)
    }

    /// The right output for [`purchase`].
    pub fn truth(&self) -> Vec<Token> {
        run(&self.model, &task(), &PROMPT).1.output().to_vec()
    }

    /// A client that no party shares, once it has been served.
    pub async fn reader(&self) -> &Client {
        let connect = async || {
            let client = Client::connect(self.judge.cluster());
            client.overview().await;
            client
        };
        self.reader.get_or_init(connect).await
    }

    /// Does `work`, and says whether another client's reads were held up meanwhile. Only then may a
    /// server decline for want of a judge.
    pub async fn beside_reads<T>(&self, work: impl Future<Output = T>) -> (T, bool) {
        const SLOW: Duration = Duration::from_millis(250);
        let client = self.reader().await;
        let (mut read_at, mut was_slow) = (std::time::Instant::now(), false);
        let reading = async {
            loop {
                client.overview().await;
                was_slow |= read_at.elapsed() >= SLOW;
                read_at = std::time::Instant::now();
                tokio::time::sleep(SLOW / 10).await;
            }
        };
        let done = tokio::select! {
            done = work => done,
            never = reading => never,
        };
        (done, was_slow || read_at.elapsed() >= SLOW)
    }

    pub async fn funds(&self, party: &Identity) -> Funds {
        self.client.account(party.key()).await.unwrap().funds
    }

    /// What the user is given, on top of the refund, for overturning the cluster's first answer.
    pub async fn reward(&self) -> Credits {
        let collateral = self.client.answer(AnswerRef::No(AnswerNo(0))).await.unwrap().collateral;
        let overview = self.client.overview().await;
        // Worked out from the terms, so that a judge that burned too much or too little would differ.
        let burned = Credits(collateral.0 * u64::from(overview.terms.burn_percent) / 100);
        assert_eq!(overview.burned, burned);
        assert!(collateral - burned > PRICE, "a reward must not pass for a refund");
        collateral - burned
    }

    /// The root that the answer in this completion would have with no salt. Its claim must be right.
    pub async fn unsalted_root(&self, completion: &serde_json::Value) -> Root {
        let id = completion["id"].as_str().unwrap().parse().unwrap();
        let answer = self.client.answer(AnswerRef::Id(id)).await.unwrap().receipt.answer;
        let claimed = self.client.transcripts_of(vec![answer]).await.remove(0);
        let root_with = |salt| {
            let (engine, run) =
                run(&self.model, &Task { salt, ..claimed.task.clone() }, &claimed.prompt);
            engine.commit(&run).root
        };
        assert_eq!(claimed.root, root_with(claimed.task.salt));
        assert_eq!(completion["receipt"]["root"], claimed.root.to_string());
        root_with(Salt::NONE)
    }

    /// Overturns an answer. A client sends again when the judge is slow, and the outcome may be that of the repeat.
    pub async fn contradict(&self, user: &Identity, evidence: Equivocation) {
        let answer = AnswerRef::No(evidence.answer);
        let party = self.client.party(user.clone());
        let outcome = party.transact(Transaction::Contradict(evidence.into())).await;
        let status = self.client.answer(answer).await.map(|view| view.status);
        assert!(matches!(status, Some(Status::Overturned(_))), "{outcome:?}");
    }

    pub async fn status(&self, id: AnswerId) -> Option<Status> {
        self.client.answer(AnswerRef::Id(id)).await.map(|view| view.status)
    }
}

pub fn task() -> Task {
    Task {
        prompt_len: PROMPT.len() as u32,
        steering_len: 0,
        prompt_root: tokens_root(&PROMPT),
        sampling: Sampling { temperature_q16: 1 << 16, top_p_q16: 1 << 16, seed: 7 },
        stop: vec![],
        max_tokens: OUTPUT_LEN,
        salt: Salt::NONE,
    }
}

pub fn purchase(user: &Identity, servers: &[&Listing]) -> Purchase {
    Purchase {
        user: user.clone(),
        nonce: random(),
        prompt: PROMPT.to_vec(),
        steering: Vec::new(),
        logprobs: None,
        sampling: task().sampling,
        stop: vec![],
        max_tokens: OUTPUT_LEN,
        early_end: Default::default(),
        servers: servers.iter().copied().cloned().collect(),
        retry_for: Duration::ZERO,
        stream: None,
        audit: None,
    }
}

pub fn run(model: &Arc<Model>, task: &Task, prompt: &[Token]) -> (Engine, Run) {
    let engine = Engine::new(model.clone(), Kernels::best(), 1);
    let mut run = Run::new(model, task.clone(), prompt.to_vec()).unwrap();
    engine.finish(&mut run);
    (engine, run)
}

/// Waits for a condition, failing only after far longer than it can rightly take.
///
/// Orders expire and windows close in log time, which runs slow on a slow machine. So the wait is two minutes of the
/// test's log time, or of real time if that stands still.
pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    const PATIENCE_MS: u64 = 120_000;
    let mut wait = std::pin::pin!(async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    });
    let clocks = CLOCKS.with_borrow(|it| Vec::from_iter(it.iter().filter_map(Weak::upgrade)));
    let began = Vec::from_iter(clocks.iter().map(|clock| clock.now()));
    let mut left_ms = PATIENCE_MS;
    while tokio::time::timeout(Duration::from_millis(left_ms), &mut wait).await.is_err() {
        let passed_ms = clocks.iter().zip(&began).map(|(clock, &at)| clock.now().since(at)).max();
        let still_left_ms = PATIENCE_MS.saturating_sub(passed_ms.unwrap_or(0));
        assert!((1..left_ms).contains(&still_left_ms), "{what}: it has not come to pass");
        left_ms = still_left_ms;
    }
}
