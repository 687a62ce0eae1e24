//! What a buyer makes of servers that fail or cheat.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::mpsc;
use tollgate_gateway::buyer::{Bought, Failure, Purchase};
use tollgate_protocol::{
    BadPayload, BusyCause, By, CertifiedReceipt, Credits, Decline, Delivery, OutputKey, Receipt,
    Refusal, Status, Token,
};
use tollgate_wire::new_identity;

use crate::square::{OUTPUT_LEN, PLENTY, PRICE, Square, eventually, purchase};

/// How the purchase ended, and what was streamed.
async fn stream(square: &Square, purchase: Purchase) -> (Result<Bought, Failure>, Vec<Token>) {
    let (sender, mut tokens) = mpsc::unbounded_channel();
    let result = square.buyer.buy(Purchase { stream: Some(sender), ..purchase }).await;
    (result, std::iter::from_fn(|| tokens.try_recv().ok()).flatten().collect())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_broken_stream_carries_on_from_another_server_under_its_id_and_is_paid_once() {
    let square = Square::open().await;
    let (user, (keep, mut deals)) = (square.party(PLENTY).await, mpsc::unbounded_channel());
    let quitter = square.rogue("quitter", move |deal| {
        let sent = vec![deal.says(&deal.truth[..5])];
        keep.send(deal).unwrap();
        async { sent }
    });
    let purchase = purchase(&user, &[&quitter.await, &square.server("honest", |_| {}).await]);
    let (id, honest) = (square.buyer.id(&purchase), purchase.servers[1].server);

    let (bought, streamed) = stream(&square, purchase).await;
    let bought = bought.unwrap();
    assert_eq!((bought.receipt.id, bought.server), (id, honest));
    assert_eq!((streamed, bought.output), (square.truth(), square.truth()));

    let late = deals.recv().await.unwrap();
    assert_eq!(late.claim(&late.truth).await, Err(Refusal::Superseded { by: id }));
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_streams_one_answer_and_claims_another_is_overturned_at_purchase() {
    let square = Square::open().await;
    let user = square.party(PLENTY).await;
    let liar = square.rogue("liar", async |deal| {
        vec![
            deal.says(&deal.falsehood()),
            Delivery::Receipt(deal.claim(&deal.truth).await.unwrap()),
        ]
    });
    let purchase = purchase(&user, &[&liar.await]);
    let id = square.buyer.id(&purchase);

    assert_eq!(square.buyer.buy(purchase.clone()).await, Err(Failure::Contradicted));
    assert_eq!(square.status(id).await, Some(Status::Overturned(By::Contradiction)));
    assert_eq!(square.funds(&user).await.balance, PLENTY + square.reward().await);
    assert_eq!(square.buyer.buy_again(purchase).await, Err(Failure::Overturned));
}

#[tokio::test(flavor = "multi_thread")]
async fn so_is_one_that_hangs_up_and_claims_once_the_buyer_has_given_up() {
    let square = Square::open().await;
    let (user, (keep, mut deals)) = (square.party(PLENTY).await, mpsc::unbounded_channel());
    let liar = square.rogue("liar", move |deal| {
        let sent = vec![deal.says(&deal.falsehood()[..3])];
        keep.send(deal).unwrap();
        async { sent }
    });
    assert_eq!(square.buyer.buy(purchase(&user, &[&liar.await])).await, Err(Failure::Unserved));

    let late = deals.recv().await.unwrap();
    let id = late.claim(&late.truth).await.unwrap().body.id;
    eventually("the claim is settled", async || square.status(id).await != Some(Status::Pending))
        .await;
    assert_eq!(square.status(id).await, Some(Status::Overturned(By::Contradiction)));
    assert_eq!(square.funds(&user).await.balance, PLENTY + square.reward().await);
}

#[tokio::test(flavor = "multi_thread")]
async fn so_is_one_that_claims_once_the_buyer_has_been_restarted() {
    let square = Square::open().await;
    let (user, (keep, mut deals)) = (square.party(PLENTY).await, mpsc::unbounded_channel());
    let liar = square.rogue("liar", move |deal| {
        let sent = vec![deal.says(&deal.falsehood()[..3])];
        keep.send(deal).unwrap();
        async { sent }
    });
    let books = crate::stores::new_books();
    let buyer = square.buyer_on(&books, &[]);
    let purchase = purchase(&user, &[&liar.await]);
    // The tasks of the buyer's first life end with its runtime.
    let first_life = move || tokio::runtime::Runtime::new().unwrap().block_on(buyer.buy(purchase));
    assert_eq!(tokio::task::spawn_blocking(first_life).await.unwrap(), Err(Failure::Unserved));
    let _restarted = square.buyer_on(&books, &[&user]);

    let late = deals.recv().await.unwrap();
    let id = late.claim(&late.truth).await.unwrap().body.id;
    eventually("the claim is settled", async || square.status(id).await != Some(Status::Pending))
        .await;
    let overturned = Some(Status::Overturned(By::Contradiction));
    assert_eq!(
        square.status(id).await,
        overturned,
        "the evidence was lost with the buyer's process"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_that_was_claimed_while_its_buyer_paused_is_not_sent_again() {
    let square = Square::open().await;
    let (user, (keep, deals)) = (square.party(PLENTY).await, mpsc::unbounded_channel());
    let keep = Mutex::new(Some(keep));
    let slow = square.rogue("slow", move |deal| {
        keep.lock().unwrap().take().expect("it is ordered from once").send(deal).unwrap();
        async { vec![] }
    });
    // The buyer comes here only once the judge has told it that there is no claim.
    let deals = Mutex::new(deals);
    let busy = square.rogue("busy", move |_| {
        let late = deals.lock().unwrap().try_recv().unwrap();
        async move {
            late.claim(&late.truth).await.unwrap();
            vec![Delivery::Declined(Decline::busy(BusyCause::Other, 1))]
        }
    });
    let purchase = purchase(&user, &[&slow.await, &busy.await]);
    let bought = square.buyer.buy(Purchase { retry_for: Duration::MAX, ..purchase }).await;
    assert_eq!(bought.unwrap().output, square.truth());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_that_is_far_back_in_the_queue_finds_the_answer_that_another_buyer_has_bought() {
    /// As many as have places at the front of a user's line.
    const AHEAD: usize = 16;
    let square = Square::open().await;
    let user = square.party(PLENTY).await;
    let orders = Arc::new(Mutex::new(BTreeMap::<_, usize>::new()));
    let counted = orders.clone();
    let full = square.rogue("full", move |deal| {
        *counted.lock().unwrap().entry(deal.order.body.nonce).or_default() += 1;
        async { vec![Delivery::Declined(Decline::busy(BusyCause::Sales, 250))] }
    });
    let (full, free) = (full.await, square.plain_server("free").await);
    let orders_of = |it: &Purchase| orders.lock().unwrap().get(&it.nonce).copied().unwrap_or(0);
    let buyer = square.new_buyer().with_queue(Duration::from_secs(3600));
    let ahead = [(); AHEAD].map(|()| purchase(&user, &[&full]));
    let retry = purchase(&user, &[&full]);

    let buy_elsewhere = async {
        eventually("the retry is declined", async || orders_of(&retry) > 0).await;
        Box::pin(square.buyer.buy(Purchase { servers: vec![free], ..retry.clone() })).await.unwrap()
    };
    let wait_behind = async {
        let have_places = async || ahead.iter().all(|it| orders_of(it) > 1);
        eventually("the front of the line is taken", have_places).await;
        let waiting = tokio::time::timeout(
            Duration::from_secs(120),
            Box::pin(buyer.buy_again(retry.clone())),
        );
        waiting.await.expect("the retry waits for an answer that has been bought").unwrap()
    };
    let (bought, found) = tokio::select! {
        ended = futures::future::join_all(ahead.iter().map(|it| Box::pin(buyer.buy(it.clone())))) => panic!("{ended:?}"),
        both = async { tokio::join!(buy_elsewhere, wait_behind) } => both,
    };
    assert_eq!(found.receipt, bought.receipt);
    assert_eq!(orders_of(&retry), 1, "it has come to the front");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_output_that_is_claimed_but_withheld_is_read_from_the_judge() {
    let square = Square::open().await;
    let user = square.party(PLENTY).await;
    let mute = square.rogue("mute", async |deal| {
        deal.claim(&deal.truth).await.unwrap();
        vec![]
    });
    let stingy = square.rogue("stingy", async |deal| {
        vec![deal.says(&deal.truth[..3]), Delivery::Receipt(deal.claim(&deal.truth).await.unwrap())]
    });
    for server in [mute.await, stingy.await] {
        let (bought, streamed) = stream(&square, purchase(&user, &[&server])).await;
        assert_eq!((streamed, bought.unwrap().output), (square.truth(), square.truth()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nobody_pays_for_a_ground_seed_a_wrong_length_or_a_withheld_prompt() {
    let square = Square::open().await;
    let user = square.party(PLENTY).await;
    let rogue = square.rogue("rogue", async |mut deal| {
        let (short, long) = (&deal.truth[..5], [&deal.truth[..], &[0]].concat());
        assert_eq!(deal.claim(short).await, Err(BadPayload::StopRule.into()));
        assert_eq!(deal.claim(&long).await, Err(BadPayload::StopRule.into()));

        let mut withheld = deal.claim_of(&deal.truth);
        std::sync::Arc::make_mut(&mut withheld.payload).prompt.clear();
        assert_eq!(deal.party.claim(&withheld).await, Err(BadPayload::WrongPrompt.into()));
        assert!(deal.party.transact(withheld.claim.into()).await.is_err());

        let sent = vec![deal.says(&deal.truth)];
        deal.order.body.task.sampling.seed += 1;
        assert_eq!(deal.claim(&deal.truth).await, Err(Refusal::BadSignature));
        sent
    });
    assert_eq!(square.buyer.buy(purchase(&user, &[&rogue.await])).await, Err(Failure::Unserved));
    assert_eq!(square.funds(&user).await.balance, PLENTY);
}

#[tokio::test(flavor = "multi_thread")]
async fn tokens_that_could_not_be_held_against_the_server_never_reach_the_user() {
    let square = Square::open().await;
    let user = square.party(PLENTY).await;
    for trick in 0..6 {
        let rogue = square.rogue("rogue", move |deal| async move {
            let (cluster, mut excerpt) = (deal.party.client().cluster(), deal.excerpt(0, &[1]));
            match trick {
                0 => excerpt.body.tokens[0] = 2,
                1 => excerpt = new_identity().sign(cluster, excerpt.body),
                2 => {
                    excerpt.body.id.0[31] ^= 1;
                    excerpt = deal.party.identity().sign(cluster, excerpt.body);
                }
                3 => excerpt = deal.excerpt(1, &[1]),
                4 => excerpt = deal.excerpt(0, &[Token::MAX]),
                _ => excerpt = deal.excerpt(0, &[1; OUTPUT_LEN as usize + 1]),
            }
            vec![Delivery::Excerpt(excerpt)]
        });
        let result = stream(&square, purchase(&user, &[&rogue.await])).await;
        assert_eq!(result, (Err(Failure::Unserved), vec![]), "trick {trick}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_servers_word_for_what_the_judge_said_is_never_taken() {
    let square = Square::open().await;
    let user = square.party(PLENTY).await;
    let forger = square.rogue("forger", async |deal| {
        let (cluster, claim) = (deal.party.client().cluster(), deal.claim_of(&deal.truth).claim);
        let receipt = Receipt {
            id: deal.order.id(cluster),
            answer: Default::default(),
            root: claim.root,
            output_len: claim.output_len,
            output_root: OutputKey::of(deal.order.body.task.salt).root(&deal.truth),
            price: Credits::ZERO,
            claimed_at: Default::default(),
            window_closes_at: Default::default(),
        };
        vec![
            deal.says(&deal.truth),
            Delivery::Receipt(CertifiedReceipt::signed_by(
                [deal.party.identity(); 3],
                cluster,
                receipt,
                deal.party.key(),
            )),
        ]
    });
    let spoiler = square.rogue("spoiler", async |deal| {
        let mut by = deal.order.id(deal.party.client().cluster());
        by.0[31] ^= 1;
        vec![Delivery::Declined(Decline::Refused(Refusal::Superseded { by }))]
    });
    let slanderer = square.rogue("slanderer", async |_| {
        vec![Delivery::Declined(Decline::Unfunded { needed: PRICE, available: Credits::ZERO })]
    });
    assert_eq!(
        square.buyer.buy(purchase(&user, &[&slanderer.await])).await,
        Err(Failure::Unserved)
    );
    let servers = [&forger.await, &spoiler.await, &square.plain_server("honest").await];
    assert_eq!(
        square.buyer.buy(purchase(&user, &servers)).await.unwrap().server,
        servers[2].server
    );

    // A real server takes the order after those two as well, unless the judge keeps it waiting.
    let servers = [servers[0], servers[1], &square.server("real", |_| {}).await];
    for tries in 1.. {
        match square.beside_reads(square.buyer.buy(purchase(&user, &servers))).await {
            (Ok(bought), _) => return assert_eq!(bought.server, servers[2].server),
            (
                Err(why @ (Failure::Spent { .. } | Failure::Declined(Decline::Unfunded { .. }))),
                _,
            ) => {
                panic!("{why}")
            }
            (Err(why), was_slow) => assert!(was_slow && tries < 40, "{why}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_tokens_from_a_server_that_never_claims_fail_a_stream_but_not_a_whole_answer() {
    let square = Square::open().await;
    let user = square.party(PLENTY).await;
    let liar = square.rogue("liar", async |deal| vec![deal.says(&deal.falsehood()[..3])]);
    let servers = [&liar.await, &square.server("honest", |_| {}).await];
    assert_eq!(square.buyer.buy(purchase(&user, &servers)).await.unwrap().output, square.truth());

    let streamed = purchase(&user, &servers);
    assert_eq!(stream(&square, streamed.clone()).await.0, Err(Failure::Diverged));
    assert_eq!(square.buyer.buy_again(streamed).await.unwrap().output, square.truth());
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE.times(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_gets_its_receipt_under_three_signatures() {
    let square = Square::open().await;
    let (user, server) = (square.party(PLENTY).await, square.server("server", |_| {}).await);
    let first = purchase(&user, &[&server]);
    let nonce = first.nonce;
    let receipt = square.buyer.buy(first).await.unwrap().receipt;

    let retry = async || square.buyer.buy_again(Purchase { nonce, ..purchase(&user, &[]) }).await;
    let is_signed = async || {
        let bought = retry().await.unwrap();
        bought.signed.is_some_and(|it| it.body == receipt && it.holds(square.client.genesis()))
    };
    crate::square::eventually("three replicas have signed", is_signed).await;
}
