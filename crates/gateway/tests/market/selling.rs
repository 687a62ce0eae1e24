//! What a server takes on, and what it keeps.

use std::fs;
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::BoxStream;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tollgate_gateway::buyer::{Failure, Purchase};
use tollgate_player_runtime::{PlayerRuntime, Setup, Workers};
use tollgate_protocol::{
    Credits, Decline, Delivery, Economics, Fund, Offer, Order, PlacedOrder, Refusal, Root, Token,
    Transaction, WantedLogprobs,
};
use tollgate_server::{Config, Job, Provider, Runner, Server};
use tollgate_vm::{MAX_STEERING, tokens_root};
use tollgate_wire::market::Seller;
use tollgate_wire::new_identity;

use crate::resent::TransactOnce;
use crate::square::{OUTPUT_LEN, PLENTY, PRICE, PROMPT, Square, TARIFF, eventually, purchase, run};

/// Hands each job to the test, which decides when it runs.
pub struct Held<T>(UnboundedSender<T>);

impl Runner for Held<Job> {
    fn start(&self, job: Job) -> bool {
        self.0.send(job).is_ok()
    }
}

impl Workers for Held<Box<dyn FnOnce() + Send>> {
    fn count(&self) -> NonZeroUsize {
        NonZeroUsize::MIN
    }

    fn spawn(&self, job: Box<dyn FnOnce() + Send>) {
        let _ = self.0.send(job);
    }
}

/// A server's runs, each of which waits for the test.
pub struct Runs(UnboundedReceiver<Job>, Arc<dyn Runner>);

impl Runs {
    pub fn hold(config: &mut Config) -> Self {
        let (sender, jobs) = mpsc::unbounded_channel();
        Self(jobs, std::mem::replace(&mut config.runner, Arc::new(Held(sender))))
    }

    pub async fn next(&mut self) -> Job {
        self.0.recv().await.unwrap()
    }

    pub fn release(&self, job: Job) {
        assert!(self.1.start(job));
    }

    /// How `sale` is declined. No further run may start meanwhile.
    pub async fn decline(&mut self, sale: BoxStream<'static, Delivery>) -> Decline {
        let last = tokio::select! {
            mut sent = sale.collect::<Vec<_>>() => sent.pop(),
            _ = self.next() => panic!("a run was started"),
        };
        let Some(Delivery::Declined(decline)) = last else { panic!("{last:?}") };
        decline
    }
}

async fn deliveries(seller: &dyn Seller, order: &PlacedOrder) -> Vec<Delivery> {
    seller.sell(order.clone(), PROMPT.to_vec()).collect().await
}

pub fn bytes_in(dir: &Path) -> u64 {
    let sizes =
        fs::read_dir(dir).unwrap().flat_map(|entry| entry?.metadata().map(|file| file.len()));
    sizes.sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_that_share_batches_are_those_of_runs_alone() {
    let square = Square::open().await;
    let (user, server) = (square.party(PLENTY).await, square.server("server", |_| {}).await);
    let buy = async |size: u32| {
        let prompt: Vec<Token> = (0..size * size).map(|place| place % 256).collect();
        let purchase = Purchase {
            prompt: prompt.clone(),
            max_tokens: 330 - 10 * size,
            ..purchase(&user, &[&server])
        };
        let bought = square.buyer.buy(purchase).await.unwrap();
        let transcript = square.client.transcripts_of(vec![bought.receipt.answer]).await.remove(0);
        let (engine, alone) = run(&square.model, &transcript.task, &prompt);
        assert_eq!(
            (&bought.output[..], bought.receipt.root),
            (alone.output(), engine.commit(&alone).root)
        );
    };
    join_all((1..=32).map(buy)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn steering_that_no_gateway_would_write_is_sold_and_read_back_whole() {
    let square = Square::open().await;
    let (user, server) = (square.party(PLENTY).await, square.server("server", |_| {}).await);
    // The prompt ends before, at and after a chunk's edge, and the words are far outside the vocabulary.
    for (prompt_len, words) in [(1, 1), (255, 1), (256, 7), (257, 255), (1, MAX_STEERING)] {
        for word in [0, 0x0002_0002, u32::MAX] {
            let (prompt, steering) = (vec![5; prompt_len], vec![word; words]);
            let input = [&prompt[..], &steering].concat();
            let logprobs = Some(WantedLogprobs { rivals: u32::MAX, with_prompt: true });
            let purchase = Purchase { prompt, steering, logprobs, ..purchase(&user, &[&server]) };
            let receipt = square.buyer.buy(purchase).await.unwrap().receipt;
            let transcript = square.client.transcripts_of(vec![receipt.answer]).await.remove(0);
            assert_eq!(transcript.prompt, input);
            let (engine, alone) = run(&square.model, &transcript.task, &input);
            assert_eq!(receipt.root, engine.commit(&alone).root);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_order_is_run_once_and_paid_once() {
    let square = Square::open().await;
    let (user, mut runs) = (square.party(PLENTY).await, None);
    let listing = square.server("server", |config| runs = Some(Runs::hold(config))).await;
    let (server, order, mut runs) =
        (square.seller(&listing), square.order(&user, &listing, |_| {}), runs.unwrap());

    let streams = [(); 2].map(|()| server.sell(order.clone(), PROMPT.to_vec()).collect::<Vec<_>>());
    let only_run = runs.next().await;
    runs.release(only_run);
    let sent = join_all(streams).await;
    assert_eq!(sent[1][0], Delivery::Joined(order.order.clone().into()));
    assert_eq!(sent[0], sent[1][1..]);

    let Some(Delivery::Receipt(receipt)) = sent[0].last() else { panic!("{sent:?}") };
    assert_eq!(receipt.body.output_root, tokens_root(&square.truth()));

    let later = runs.decline(server.sell(order, PROMPT.to_vec())).await;
    assert_eq!(later, Decline::Refused(Refusal::Superseded { by: receipt.body.id }));
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_that_would_not_be_paid_for_is_declined_before_it_runs() {
    let square = Square::open().await;
    let (user, mut runs) = (square.party(PLENTY).await, None);
    let listing = square.server("server", |config| runs = Some(Runs::hold(config))).await;
    let server = square.seller(&listing);
    let order = |adapt: fn(&mut Order)| square.order(&user, &listing, adapt);
    let decline = async |order| match &deliveries(&*server, &order).await[..] {
        [Delivery::Declined(decline)] => decline.clone(),
        sent => panic!("{sent:?}"),
    };

    assert_eq!(decline(order(|it| it.server = new_identity().key())).await, Decline::NotOffered);
    assert_eq!(decline(order(|it| it.model = Root::from([0; 32]))).await, Decline::NotOffered);
    let cheap = order(|it| it.tariff.output_token = Credits(1));
    assert_eq!(decline(cheap).await, Decline::WrongTariff { tariff: TARIFF });
    assert!(matches!(decline(order(|it| it.expires_at.0 = 0)).await, Decline::Expiring { .. }));
    let traps: [fn(&mut Order); 5] = [
        |it| it.task.max_tokens = u32::MAX,
        |it| it.task.max_tokens = 0,
        |it| it.task.prompt_len += 1,
        |it| it.task.prompt_root = tokens_root(&[9; 4]),
        |it| it.task.stop = vec![0; 9],
    ];
    for trap in traps {
        assert!(matches!(decline(order(trap)).await, Decline::Refused(Refusal::Malformed(_))));
    }
    let [mut forged, mut unclaimable] = [(); 2].map(|()| order(|_| {}));
    forged.order.signer = listing.server;
    unclaimable.order.signature[0] ^= 1;
    for order in [forged, unclaimable] {
        assert_eq!(decline(order).await, Decline::Refused(Refusal::BadSignature));
    }
    let stranger = square.order(&new_identity(), &listing, |_| {});
    assert_eq!(decline(stranger).await, Decline::Unfunded { needed: PRICE, available: Credits(0) });
    assert!(runs.unwrap().0.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_sells_no_more_than_its_stake_can_back() {
    let square = Square::open().await;
    let user = square.party(PLENTY).await;
    let provider =
        Provider { stake: Economics::default().min_stake, ..square.provider("server").await };
    let server = Server::open(square.config(&provider), vec![provider.clone()]).await.unwrap();
    let listing = square.list("server", &provider.identity, server);

    let results = join_all((0..64).map(|_| square.buyer.buy(purchase(&user, &[&listing])))).await;
    let (sold, declined): (Vec<_>, Vec<_>) = results.iter().partition(|result| result.is_ok());
    assert!(!sold.is_empty() && !declined.is_empty());
    assert!(declined.iter().all(|it| matches!(it, Err(Failure::Declined(Decline::Busy { .. })))));
}

#[tokio::test(flavor = "multi_thread")]
async fn one_balance_shown_to_many_servers_pays_one_and_costs_each_other_at_most_its_cap() {
    let square = Square::open().await;
    let (user, mut sales) = (square.party(PRICE).await, vec![]);
    for name in ["first", "second", "third"] {
        let mut runs = None;
        let capped = |config: &mut Config| {
            config.limits.unclaimed_tokens = PROMPT.len() as u64 + u64::from(OUTPUT_LEN);
            runs = Some(Runs::hold(config));
        };
        let listing = square.server(name, capped).await;
        let sale =
            square.seller(&listing).sell(square.order(&user, &listing, |_| {}), PROMPT.to_vec());
        let mut runs = runs.unwrap();
        sales.push((runs.next().await, runs, sale, listing));
    }
    let mut unpaid = vec![];
    for (job, runs, sale, listing) in sales {
        runs.release(job);
        match sale.collect::<Vec<_>>().await.pop().unwrap() {
            Delivery::Declined(Decline::Refused(Refusal::Unfunded {
                fund: Fund::Balance, ..
            })) => unpaid.push(listing),
            last => assert!(matches!(last, Delivery::Receipt(_)), "{last:?}"),
        }
    }
    assert_eq!((unpaid.len(), square.funds(&user).await.escrowed), (2, PRICE));

    square.client.party(square.judge.operator().clone()).issue(user.key(), PLENTY).await.unwrap();
    let again = square.buyer.buy(purchase(&user, &[&unpaid[0], &unpaid[1]])).await;
    assert!(matches!(again, Err(Failure::Declined(Decline::Capped { .. }))), "{again:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_owes_a_move_sells_nothing_until_it_has_made_it() {
    let square = Square::open().await;
    let (user, provider) = (square.party(PLENTY).await, square.provider("server").await);
    let (sender, mut work) = mpsc::unbounded_channel();
    let setup = Setup { workers: Arc::new(Held(sender)), ..square.setup() };
    let player_runtime = PlayerRuntime::defend(
        &square.client,
        vec![square.client.party(provider.identity.clone())],
        setup,
    );
    let config = Config { player_runtime, ..square.config(&provider) };
    let listing = square.list(
        "server",
        &provider.identity,
        Server::open(config, vec![provider.clone()]).await.unwrap(),
    );
    let buy = || square.buyer.buy(purchase(&user, &[&listing]));

    let answer = buy().await.unwrap().receipt.answer;
    let challenger = square.client.party(square.party(PLENTY).await);
    challenger.stake(PLENTY).await.unwrap();
    challenger.transact_once(Transaction::challenge(answer)).await.unwrap();
    let defence = work.recv().await.unwrap();
    assert!(matches!(buy().await, Err(Failure::Declined(Decline::Busy { .. }))));

    tokio::task::spawn_blocking(defence).await.unwrap();
    buy().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_is_under_way_pauses_for_a_long_defence_and_then_is_sold() {
    let square = Square::open().await;
    let (user, provider) = (square.party(PLENTY).await, square.provider("server").await);
    let (sender, mut work) = mpsc::unbounded_channel();
    let setup = Setup { workers: Arc::new(Held(sender)), ..square.setup() };
    let party = square.client.party(provider.identity.clone());
    let player_runtime = PlayerRuntime::defend(&square.client, vec![party], setup);
    let mut config = Config { player_runtime, ..square.config(&provider) };
    let mut runs = Runs::hold(&mut config);
    let server = Server::open(config, vec![provider.clone()]).await.unwrap();
    let listing = square.list("server", &provider.identity, server.clone());
    let sell = || {
        let (server, order) = (server.clone(), square.order(&user, &listing, |_| {}));
        tokio::spawn(async move { deliveries(&server, &order).await.pop() })
    };
    let (first, job) = (sell(), runs.next().await);
    runs.release(job);
    let Some(Delivery::Receipt(receipt)) = first.await.unwrap() else { panic!("nothing was sold") };

    let (second, job) = (sell(), runs.next().await);
    let challenger = square.client.party(square.party(PLENTY).await);
    challenger.stake(PLENTY).await.unwrap();
    challenger.transact_once(Transaction::challenge(receipt.body.answer)).await.unwrap();
    let defence = work.recv().await.unwrap();
    eventually("the run is paused", async || job.is_paused.load(Ordering::Relaxed)).await;
    // The lanes go on with other work, and leave alone whatever is paused.
    let start_twin = |is_paused| {
        let (progress, reports) = mpsc::unbounded_channel();
        let (order, prompt) = (job.order.clone(), job.prompt.clone());
        let early_end = Default::default();
        runs.release(Job {
            deadline: None,
            is_streamed: false,
            cache_salt: None,
            id: job.id,
            user: job.user,
            order,
            prompt,
            logprobs: None,
            progress,
            is_paused,
            early_end,
        });
        reports
    };
    let paused = start_twin(job.is_paused.clone());
    for _ in 0..8 {
        let mut reports = start_twin(Arc::default());
        while reports.recv().await.is_some() {}
    }
    assert!(paused.is_empty());

    runs.release(job);
    tokio::task::spawn_blocking(defence).await.unwrap();
    assert!(matches!(second.await.unwrap(), Some(Delivery::Receipt(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unacknowledged_claim_takes_4_bytes_a_token_and_512_more_and_survives_a_crash() {
    let mut square = Square::open().await;
    let (user, provider) = (square.party(PLENTY).await, square.provider("server").await);
    let (outbox, process) =
        (square.dir.path().join("server"), tokio::runtime::Runtime::new().unwrap());
    let mut config = {
        let _inside = process.enter();
        square.config(&provider)
    };
    let mut runs = Runs::hold(&mut config);
    let server =
        process.spawn(Server::open(config, vec![provider.clone()])).await.unwrap().unwrap();
    let listing = square.list("server", &provider.identity, server.clone());
    let order = square.order(&user, &listing, |order| {
        (order.task.stop, order.task.max_tokens) = ((280..288).collect(), 1000);
    });
    let tokens =
        PROMPT.len() + run(&square.model, &order.order.body.task, &PROMPT).1.output().len();
    let id = order.order.id(square.client.cluster());
    process.spawn(async move { deliveries(&server, &order).await });

    let job = runs.next().await;
    (0..5).for_each(|replica| square.judge.stop(replica));
    runs.release(job);
    eventually("the claim is written down", async || bytes_in(&outbox) > 0).await;
    tokio::task::block_in_place(|| drop(process));
    assert!(bytes_in(&outbox) <= 4 * tokens as u64 + 512, "{} for {tokens}", bytes_in(&outbox));

    fs::write(outbox.join("00".repeat(32)), b"torn").unwrap();
    (0..5).for_each(|replica| square.judge.restart(replica).unwrap());
    assert_eq!(square.status(id).await, None);

    // A server of another model could not defend the answer, and so must not claim it.
    let copy = square.dir.path().join("other");
    let mut other = square.config(&Provider { name: "other".to_owned(), ..provider.clone() });
    fs::copy(outbox.join(id.to_string()), copy.join(id.to_string())).unwrap();
    other.manifest.image.root = tokens_root(&[1]);
    other.manifest.name = "other".to_owned();
    let operator = square.client.party(square.judge.operator().clone());
    operator.register(other.manifest.clone()).await.unwrap();
    let other = Server::open(other, vec![provider.clone()]).await.unwrap();
    eventually("its copy is dropped", async || fs::read_dir(&copy).unwrap().count() == 0).await;
    assert_eq!(square.status(id).await, None);
    drop(other);

    let _server = Server::open(square.config(&provider), vec![provider]).await.unwrap();
    eventually("the outbox is emptied", async || fs::read_dir(&outbox).unwrap().count() == 0).await;
    assert!(square.status(id).await.is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_offer_is_renewed_while_its_server_lives_and_lapses_when_it_is_gone() {
    let square = Square::open().await;
    let terms = Box::new(Economics { offer_lifetime_ms: 1000, ..Economics::default() });
    let operator = square.client.party(square.judge.operator().clone());
    operator.transact_once(Transaction::Amend { version: 1, terms }).await.unwrap();
    let provider = square.provider("server").await;
    let server = Server::open(square.config(&provider), vec![provider]).await.unwrap();

    let offers = async || square.client.offers().await;
    let is_renewed = async || offers().await.first().is_some_and(|it| it.offer_version > 3);
    eventually("the offer is renewed", is_renewed).await;
    drop(server);
    eventually("the offer lapses", async || offers().await.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_takes_its_listing_back_from_a_stand_in_that_has_gone() {
    let square = Square::open().await;
    let provider = square.provider("first").await;
    let stand_in = Provider { name: "stand-in".to_owned(), ..provider.clone() };
    let _first = Server::open(square.config(&provider), vec![provider]).await.unwrap();
    drop(Server::open(square.config(&stand_in), vec![stand_in]).await.unwrap());

    let listed = async || square.client.offers().await.pop().and_then(|it| it.offer);
    let is_back = async || listed().await.is_some_and(|offer| offer.endpoint == "first");
    eventually("the first is listed again", is_back).await;
}

/// The witness counts the times at which the first would have renewed its offer.
#[tokio::test(flavor = "multi_thread")]
async fn a_server_does_not_undo_its_keys_change_of_model() {
    let square = Square::open().await;
    let terms = Box::new(Economics { offer_lifetime_ms: 1000, ..Economics::default() });
    let operator = square.client.party(square.judge.operator().clone());
    operator.transact_once(Transaction::Amend { version: 1, terms }).await.unwrap();
    let (provider, witness) = (square.provider("first").await, square.provider("witness").await);
    let (party, key) = (square.client.party(provider.identity.clone()), provider.identity.key());
    let witness_key = witness.identity.key();
    let mut other = square.manifest.clone();
    (other.image.root, other.name) = (tokens_root(&[1]), "other".to_owned());
    operator.register(other.clone()).await.unwrap();
    let _first = Server::open(square.config(&provider), vec![provider]).await.unwrap();
    let _witness = Server::open(square.config(&witness), vec![witness]).await.unwrap();

    let account = async |key| square.client.account(key).await.unwrap();
    let changed = Offer { model: other.root(), ..account(key).await.offer.unwrap() };
    // A renewal that is under way may land after the change, so that is made until it lasts.
    eventually("the change lasts", async || {
        party.offer(Some(changed.clone())).await.unwrap();
        let version = account(witness_key).await.offer_version;
        let has_renewed = async || account(witness_key).await.offer_version > version + 8;
        eventually("the witness renews its offer", has_renewed).await;
        account(key).await.offer.as_ref() == Some(&changed)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_is_stopping_renews_no_offer() {
    let square = Square::open().await;
    let terms = Box::new(Economics { offer_lifetime_ms: 1000, ..Economics::default() });
    let operator = square.client.party(square.judge.operator().clone());
    operator.transact_once(Transaction::Amend { version: 1, terms }).await.unwrap();
    let provider = square.provider("server").await;
    let server = Server::open(square.config(&provider), vec![provider]).await.unwrap();
    server.stop_renewing();
    eventually("the offer lapses", async || square.client.offers().await.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_restarts_at_a_new_price_serves_those_who_have_read_only_the_old_one() {
    let square = Square::open().await;
    let first = square.provider("server").await;
    drop(Server::open(square.config(&first), vec![first.clone()]).await.unwrap());
    let mut second = first.clone();
    second.name = "restarted".into();
    second.tariff.output_token.0 += 1;
    let server = Server::open(square.config(&second), vec![second]).await.unwrap();
    let listing = square.list("server", &first.identity, server);
    let mut purchase = purchase(&square.party(PLENTY).await, &[&listing]);
    purchase.retry_for = std::time::Duration::from_secs(60);
    assert_eq!(square.buyer.buy(purchase).await.unwrap().receipt.price, PRICE);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_that_joins_a_sale_with_other_log_probabilities_is_served_and_given_none() {
    let square = Square::open().await;
    // As an honest server does, whose sale began with an order that asked for no rivals.
    let server = square.rogue("server", async |deal| {
        let own = |&token| vec![tollgate_protocol::Logprob { token, surprise_q16: 1 }];
        vec![
            Delivery::Joined(deal.order.clone().into()),
            deal.says(&deal.truth),
            Delivery::Logprobs(deal.truth.iter().map(own).collect()),
            Delivery::Receipt(deal.claim(&deal.truth).await.unwrap()),
        ]
    });
    let server = server.await;
    let user = square.party(PLENTY).await;
    let ratings = Arc::default();
    let mut lists = vec![];
    for rivals in [None, Some(0), Some(3)] {
        let logprobs = rivals.map(|rivals| WantedLogprobs { rivals, with_prompt: false });
        let purchase = crate::early_end::rated(purchase(&user, &[&server]), &ratings);
        let bought = square.buyer.buy(Purchase { logprobs, ..purchase }).await;
        lists.push(bought.unwrap().logprobs.len());
    }
    assert_eq!(*ratings.lock().unwrap(), [tollgate_gateway::buyer::Service::Sold; 3]);
    assert_eq!(lists, [0, OUTPUT_LEN as usize, 0]);
}
