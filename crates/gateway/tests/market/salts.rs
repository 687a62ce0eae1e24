//! What the salt of a purchase hides, and purchases from before there were salts.

use futures::StreamExt;
use tollgate_constraints::{Calls, Constraint, Otherwise, Preferences};
use tollgate_gateway::buyer::{Bought, Failure, Purchase};
use tollgate_model::Replay;
use tollgate_model_import::{Catalog, ModelName};
use tollgate_player_runtime::PlayerRuntime;
use tollgate_protocol::{AnswerId, AnswerRef, Delivery, PassLock, Salt, encode};
use tollgate_vm::tokens_root;
use tollgate_wire::{Dial, LogPart, LogRequest};

use crate::audits::audited;
use crate::square::{PLENTY, PRICE, PROMPT, Square, purchase, run, task};

impl Square {
    /// Makes `purchase` as a gateway did before there were salts.
    async fn buy_unsalted(&self, purchase: &Purchase) -> AnswerId {
        let listing = &purchase.servers[0];
        let order = self.order(&purchase.user, listing, |order| {
            order.nonce = purchase.nonce;
            order.audit = purchase.audit.is_some();
        });
        let sent: Vec<_> = self.seller(listing).sell(order, PROMPT.to_vec()).collect().await;
        let Some(Delivery::Receipt(receipt)) = sent.last() else { panic!("{sent:?}") };
        receipt.body.id
    }

    /// It passes on the judge's refusal of a purchase that is spent.
    async fn refusing_server(&self) -> tollgate_gateway::buyer::Listing {
        let server = self.rogue("upgraded", async |deal| {
            vec![Delivery::Declined(deal.claim(&deal.truth).await.unwrap_err().into())]
        });
        server.await
    }

    /// The whole log up to now, as a stranger reads it.
    async fn public_log(&self) -> Vec<u8> {
        let last_entry = self.party(PLENTY).await.key();
        // A leader ends the stream.
        for replica in (0..5).cycle() {
            let judge = self.judge.cluster().dial(replica).await.unwrap();
            let mut parts = judge.log(LogRequest::Entries { after: 0 });
            let mut log = vec![];
            while let Some(LogPart::Entries(records)) = parts.next().await {
                log.extend(records.into_iter().flat_map(|record| record.commands));
                if holds(&log, &last_entry.0) {
                    return log;
                }
            }
        }
        unreachable!("the cycle has no end")
    }

    /// What a reader finds of all that the right guess of `purchase` leads to, its nonce included.
    async fn confirmed(&self, purchase: &Purchase, bought: &Bought) -> Vec<&'static str> {
        let view = self.client.answer(AnswerRef::Id(bought.receipt.id)).await.unwrap();
        let public = [self.public_log().await, encode(&view.receipt)].concat();

        let (engine, run) = run(&self.model, &task(), &PROMPT);
        let mut replay = Replay::of_run(&engine, run);
        let children = replay.cache_children();
        let user = purchase.user.key();
        let id = AnswerId::of(self.client.cluster(), user, purchase.nonce, view.model, &task());
        let packed = Vec::from_iter(bought.output.iter().map(|&token| token as u8));
        let guesses = [
            ("prompt", encode(&PROMPT)),
            ("output", encode(&bought.output)),
            ("packed output", packed),
            ("sampling", encode(&task().sampling)),
            ("nonce", encode(&purchase.nonce)),
            ("salt", encode(&purchase.user.salt(self.client.cluster(), purchase.nonce))),
            ("prompt's root", encode(&task().prompt_root)),
            ("cache's root", encode(&replay.cache_root())),
            ("cache's child", encode(&children[0])),
            ("id", encode(&id)),
            ("output's root", encode(&tokens_root(&bought.output))),
            ("first root", encode(&self.manifest.image.start_root(&task()))),
            ("last root", encode(&replay.root())),
            ("lock", encode(&PassLock::new(Salt::NONE, &children))),
        ];
        guesses.into_iter().filter(|(_, bytes)| holds(&public, bytes)).map(|it| it.0).collect()
    }
}

fn holds(bytes: &[u8], part: &[u8]) -> bool {
    bytes.windows(part.len()).any(|window| window == part)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_with_the_public_log_and_the_right_guess_confirms_nothing_of_an_audited_answer() {
    let square = Square::open().await;
    let user = square.party(PLENTY).await;
    let _auditor =
        PlayerRuntime::prosecute(&square.client, vec![square.auditor().await], square.setup());

    let server = square.server("server", |_| {}).await;
    let salted = Purchase { retry_for: std::time::Duration::MAX, ..audited(&user, &[&server]) };
    let bought = square.buyer.buy(salted.clone()).await.unwrap();
    assert_eq!(bought.output, square.truth());
    assert_eq!(square.confirmed(&salted, &bought).await, [""; 0]);

    // The same reader does succeed where there is no salt and no lock.
    let unsalted = audited(&user, &[&square.plain_server("plain").await]);
    square.buy_unsalted(&unsalted).await;
    let bought = square.buyer.buy_again(unsalted.clone()).await.unwrap();
    assert_eq!(
        square.confirmed(&unsalted, &bought).await,
        ["prompt's root", "cache's child", "id", "output's root", "first root", "last root"]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_of_a_purchase_from_before_salts_gets_its_answer_and_pays_once() {
    let square = Square::open().await;
    let user = square.party(PLENTY).await;
    let first = purchase(&user, &[&square.plain_server("plain").await]);
    let id = square.buy_unsalted(&first).await;

    let upgraded = vec![square.refusing_server().await];
    for servers in [upgraded.clone(), vec![]] {
        let bought = square.buyer.buy_again(Purchase { servers, ..first.clone() }).await.unwrap();
        assert_eq!((bought.receipt.id, &bought.output), (id, &square.truth()));
        assert_eq!(bought.output_key().root(&bought.output), bought.receipt.output_root);
    }
    let another = Purchase { prompt: vec![9], servers: upgraded, ..first };
    assert_eq!(square.buyer.buy_again(another).await, Err(Failure::Spent { by: id }));
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE);
}

fn constrained(square: &Square, regex: &str, top_k: i64) -> Vec<u32> {
    compiled(square, Constraint::Regex(regex.to_owned()), top_k)
}

fn compiled(square: &Square, constraint: Constraint, top_k: i64) -> Vec<u32> {
    let preferences = Preferences { constraint: Some(constraint), top_k, ..Preferences::default() };
    let revision = tollgate_party::startup::revision(&square.manifest);
    preferences.compile(1 << 16, square.manifest.vocabulary, revision).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_gets_an_answer_from_before_an_upgrade_that_fits_it_though_its_automaton_is_new() {
    let square = Square::open().await;
    let user = square.party(PLENTY).await;
    let first = purchase(&user, &[&square.plain_server("plain").await]);
    let old_words = constrained(&square, "[a-c]{400}", 0);
    let id = buy_steered(&square, &first, &old_words).await;
    let balance = square.funds(&user).await.balance;

    let tokenizer = Catalog::from_env().tokenizer(&ModelName::Tiny).unwrap();
    let buyer = square.buyer.clone().with_tokenizer(tokenizer.into());
    let servers = vec![square.server("upgraded", |_| {}).await];
    let retry = async |servers: &[_], steering| {
        let purchase = Purchase { servers: servers.to_vec(), steering, ..first.clone() };
        buyer.buy_again(purchase).await.map(|bought| bought.receipt.id)
    };
    let new_words = constrained(&square, "[a-c]{400}|z", 0);
    assert_ne!(new_words, old_words);
    for servers in [&servers[..], &[]] {
        assert_eq!(retry(servers, new_words.clone()).await, Ok(id));
    }
    let others = [("[x-z]{400}", 0), ("[a-c]*", 0), ("[a-c]{400}", 2)];
    let others = others.map(|(regex, top_k)| constrained(&square, regex, top_k));
    for steering in others.into_iter().chain([vec![]]) {
        assert_eq!(retry(&servers, steering).await, Err(Failure::Spent { by: id }));
    }
    assert_eq!(square.funds(&user).await.balance, balance);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_with_a_strict_tool_gets_the_salted_answer_that_an_earlier_automaton_steered() {
    let square = Square::open().await;
    let user = square.party(PLENTY).await;
    let server = square.server("server", |_| {}).await;
    let tokenizer = Catalog::from_env().tokenizer(&ModelName::Tiny).unwrap();
    let buyer = square.buyer.clone().with_tokenizer(tokenizer.into());
    let with_tool = |name: &str| {
        let calls = Calls {
            open: "<call>".to_owned(),
            middle: ":".to_owned(),
            between: None,
            close: String::new(),
            is_parallel: true,
            tools: vec![(name.to_owned(), Some(serde_json::json!({"const": {}})))],
            otherwise: Otherwise::Text { is_reasoning: false },
        };
        compiled(&square, Constraint::Calls(calls), 0)
    };
    let earlier_words = constrained(&square, r"[^<]*(<call>f:\{\})?", 0);
    for (steering, is_earlier) in [(earlier_words, true), (with_tool("g"), false)] {
        let first =
            Purchase { steering, nonce: [is_earlier.into(); 16], ..purchase(&user, &[&server]) };
        let id = buyer.buy(first.clone()).await.unwrap().receipt.id;
        let balance = square.funds(&user).await.balance;
        let retried = buyer.buy_again(Purchase { steering: with_tool("f"), ..first }).await;
        let expected = if is_earlier { Ok(id) } else { Err(Failure::Spent { by: id }) };
        assert_eq!(retried.map(|bought| bought.receipt.id), expected);
        assert_eq!(square.funds(&user).await.balance, balance);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_gets_the_answer_of_a_release_that_took_minus_one_for_a_seed() {
    let square = Square::open().await;
    let server = square.plain_server("plain").await;
    let user = square.party(PLENTY).await;
    let api = crate::hostile::gateway(&square, &[("sk", &user)]).await.router();
    for seed in [-1, i64::from(u32::MAX)] {
        let key = seed.to_string();
        let order = square.order(&user, &server, |order| {
            order.nonce = tollgate_gateway::openai::earlier_keyed_nonce(&user, key.as_bytes());
            order.task.sampling.seed = seed.cast_unsigned();
        });
        let id = order.order.id(square.client.cluster()).to_string();
        square.seller(&server).sell(order, PROMPT.to_vec()).count().await;
        let request = serde_json::json!({"seed": seed});
        let (_, body) = crate::hostile::post(api.clone(), "sk", Some(&key), request).await;
        assert_eq!(body["id"], id, "{body}");
    }
}

/// Buys the answer to `first` with no salt, under an earlier release's words.
async fn buy_steered(square: &Square, first: &Purchase, old_words: &[u32]) -> AnswerId {
    let input = [&PROMPT[..], old_words].concat();
    let order = square.order(&first.user, &first.servers[0], |order| {
        order.nonce = first.nonce;
        order.task.stop.clone_from(&first.stop);
        order.task.steering_len = old_words.len() as u32;
        order.task.prompt_root = tokens_root(&input);
    });
    let sent: Vec<_> = square.seller(&first.servers[0]).sell(order, input).collect().await;
    let Some(Delivery::Receipt(receipt)) = sent.last() else { panic!("{sent:?}") };
    receipt.body.id
}

/// The statuses of a keyed retry under `schema`, whose answer an earlier release bought under `regex`, and of a new request.
async fn retry_under(regex: &str, schema: serde_json::Value) -> [u16; 2] {
    let square = Square::open().await;
    let user = square.party(PLENTY).await;
    let nonce = tollgate_gateway::openai::earlier_keyed_nonce(&user, b"old");
    let mut first = Purchase { nonce, ..purchase(&user, &[&square.plain_server("plain").await]) };
    first.stop = Catalog::from_env().tokenizer(&ModelName::Tiny).unwrap().stop_tokens().to_vec();
    let id = buy_steered(&square, &first, &constrained(&square, regex, 0)).await;
    let api = crate::api::gateway(&square, &user).await;
    let ask =
        |key| crate::api::post(api.clone(), Some(key), serde_json::json!({"guided_json": schema}));
    let retry = ask("old").await;
    assert!(retry.status != 200 || retry.parts[0]["id"] == id.to_string());
    [retry.status, ask("new").await.status]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_gets_an_earlier_answer_that_its_schema_allows_and_its_automaton_does_not() {
    let list_of = |kind| serde_json::json!({"type": "array", "items": {"type": kind}});
    assert_eq!(retry_under(r"\[(-0,){200}-0\]", list_of("integer")).await, [200, 200]);
    assert_eq!(retry_under(r"\[(-0,){200}-0\]", list_of("string")).await, [422, 200]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_gets_an_earlier_answer_though_its_schema_is_now_too_large() {
    let free = serde_json::json!({"type": "object"});
    let schema = serde_json::json!({"properties": {"a": free, "b": free, "c": free, "d": free}});
    assert_eq!(retry_under(r#"\{"a":\{\},"b":\{\}\}"#, schema).await, [200, 400]);
}
