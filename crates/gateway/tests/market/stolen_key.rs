//! A server that holds one replica's key file.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, TryFutureExt};
use tollgate_client::{Client, Party};
use tollgate_gateway::buyer::{Buyer, Failure, Purchase};
use tollgate_protocol::{
    AnswerNo, AnswerRef, AnswerView, AuditStatus, By, CertifiedReceipt, Credits, Delivery,
    GameParams, LogTime, Query, Receipt, Reply, Status, Topics, Transaction,
};
use tollgate_wire::{
    Ack, Cluster, Cursor, Dial, EventBatch, Heartbeat, Judge, Pace, ReplicaId, Submission,
    Unavailable,
};

use crate::resent::TransactOnce;
use crate::square::{PLENTY, PRICE, Square, eventually, purchase};

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_that_was_never_claimed_is_not_delivered_on_any_one_replicas_receipt() {
    let square = Square::open().await;
    let (user, honest) = (square.party(PLENTY).await, square.server("honest", |_| {}).await);
    for replica in 0..5 {
        let (key, cluster) = (square.judge.secrets(replica).identity(), square.client.cluster());
        let thief = square.rogue("thief", move |deal| {
            let claim = deal.claim_of(&deal.falsehood()).claim;
            let receipt = Receipt {
                id: deal.order.id(cluster),
                answer: AnswerNo(0),
                root: claim.root,
                output_len: claim.output_len,
                output_root: claim.output_root,
                price: PRICE,
                claimed_at: LogTime(0),
                window_closes_at: LogTime(20_000),
            };
            let forged = CertifiedReceipt::signed_by([&key; 3], cluster, receipt, deal.party.key());
            let sent = [deal.says(&deal.falsehood()), Delivery::Receipt(forged)];
            async { sent.into() }
        });
        let thief = thief.await;
        assert_eq!(square.buyer.buy(purchase(&user, &[&thief])).await, Err(Failure::Unserved));
        let (sender, _tokens) = tokio::sync::mpsc::unbounded_channel();
        let streamed = Purchase { stream: Some(sender), ..purchase(&user, &[&thief]) };
        assert_eq!(square.buyer.buy(streamed).await, Err(Failure::Unserved));
        let bought = square.buyer.buy(purchase(&user, &[&thief, &honest])).await.unwrap();
        assert_eq!((bought.server, bought.output), (honest.server, square.truth()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_true_receipt_is_taken_though_two_of_its_signers_are_down() {
    let mut square = Square::open().await;
    let (user, cluster) = (square.party(PLENTY).await, square.client.cluster());
    [0, 1].into_iter().for_each(|replica: ReplicaId| square.judge.stop(replica));
    let keys = [0, 1, 2].map(|replica| square.judge.secrets(replica).identity());
    let server = square.rogue("server", move |deal| {
        let keys = keys.clone();
        async move {
            let body = deal.claim(&deal.truth).await.unwrap().body;
            let receipt =
                CertifiedReceipt::signed_by(keys.each_ref(), cluster, body, deal.party.key());
            vec![deal.says(&deal.truth), Delivery::Receipt(receipt)]
        }
    });
    let client = Client::connect(square.judge.cluster());
    let buyer = Buyer::new(client, square.endpoints.clone(), square.manifest.clone());
    let receipt = buyer.buy(purchase(&user, &[&server.await])).await.unwrap().signed.unwrap();
    assert!(receipt.holds(square.client.genesis()));
    assert_eq!(receipt.certificate.map(|it| it.replica), [0, 1, 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_purchase_gets_three_signatures_with_two_replicas_down_and_its_buyer_reads_nothing() {
    let mut square = Square::open().await;
    let (user, server) = (square.party(PLENTY).await, square.plain_server("server").await);
    [0, 1].into_iter().for_each(|replica: ReplicaId| square.judge.stop(replica));
    let cluster = square.judge.cluster();
    let never_read = Restored(cluster.clone(), |it| alter_answer(it, |_| panic!("it was read")));
    let client = Client::new(cluster.genesis.clone(), never_read, 0);
    let buyer = Buyer::new(client, square.endpoints.clone(), square.manifest.clone());
    let receipt = buyer.buy(purchase(&user, &[&server])).await.unwrap().signed.unwrap();
    assert!(receipt.holds(&cluster.genesis));
    assert_eq!(receipt.certificate.map(|it| it.replica), [2, 3, 4]);
}

type Lie = fn(&mut Reply);

/// The connections to one replica go to a thief.
struct Diverted(Cluster, ReplicaId, Lie);

impl Square {
    fn misled_buyer(&self, thief: ReplicaId, lie: Lie) -> Buyer {
        let cluster = self.judge.cluster();
        let client = Client::new(cluster.genesis.clone(), Diverted(cluster.clone(), thief, lie), 0);
        Buyer::new(client, self.endpoints.clone(), self.manifest.clone())
    }

    /// One whose only auditor never moves.
    async fn with_idle_auditor() -> Self {
        Self::with_auditor().await.0
    }

    /// One whose only auditor is played by the test.
    async fn with_auditor() -> (Self, Party) {
        let settings = GameParams { response_window_ms: 600_000, ..GameParams::default() };
        let square = Self::open_with(settings).await;
        let auditor = square.client.party(square.party(PLENTY).await);
        auditor.stake(Credits(PLENTY.0 / 2)).await.unwrap();
        auditor.seat(square.manifest.root(), true).await.unwrap();
        (square, auditor)
    }
}

impl Dial for Diverted {
    fn replicas(&self) -> u64 {
        self.0.replicas()
    }

    fn dial(&self, replica: ReplicaId) -> BoxFuture<'static, Result<Arc<dyn Judge>, Unavailable>> {
        let (is_diverted, lie) = (replica == self.1, self.2);
        let divert = move |judge| if is_diverted { Arc::new(Liar(judge, lie)) as _ } else { judge };
        self.0.dial(replica).map_ok(divert).boxed()
    }
}

struct Liar(Arc<dyn Judge>, Lie);

impl Judge for Liar {
    fn heartbeats(&self, pace: Pace) -> BoxStream<'static, Heartbeat> {
        self.0.heartbeats(pace)
    }

    fn submit(&self, submissions: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        self.0.submit(submissions)
    }

    fn query(&self, query: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        let lie = self.1;
        let alter = move |mut reply| {
            lie(&mut reply);
            reply
        };
        self.0.query(query).map_ok(alter).boxed()
    }

    fn feed(&self, after: Option<Cursor>, topics: Topics) -> BoxStream<'static, EventBatch> {
        self.0.feed(after, topics)
    }
}

fn alter_answer(reply: &mut Reply, change: impl FnOnce(&mut AnswerView)) {
    if let Reply::Answer(Some(view)) = reply {
        change(view);
    }
}

const PASSED: Lie = |reply| {
    alter_answer(reply, |it| it.audit.iter_mut().for_each(|it| it.status = AuditStatus::Passed));
};
const OVERTURNED: Lie = |reply| alter_answer(reply, |it| it.status = Status::Overturned(By::Step));
const REFUNDED: Lie = |reply| {
    alter_answer(reply, |view| {
        view.refunded_by = Some(view.server);
        view.audit = None;
    });
};

#[tokio::test(flavor = "multi_thread")]
async fn an_audited_answer_is_not_delivered_on_any_one_replicas_word_that_it_has_passed() {
    let square = Square::with_idle_auditor().await;
    let (user, server) = (square.party(PLENTY).await, square.server("honest", |_| {}).await);
    for replica in 0..5 {
        let buyer = square.misled_buyer(replica, PASSED);
        let audit = Some(Duration::from_millis(300));
        let bought = buyer.buy(Purchase { audit, ..purchase(&user, &[&server]) }).await;
        assert!(matches!(bought, Err(Failure::AuditOverdue { .. })), "{bought:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audited_answer_is_not_bought_again_on_any_one_replicas_word_that_it_was_refunded() {
    let square = Square::with_idle_auditor().await;
    let user = square.party(PLENTY).await;
    let servers = [square.server("a", |_| {}).await, square.server("b", |_| {}).await];
    for (replica, lie) in (0..5).flat_map(|replica| [(replica, REFUNDED), (replica, OVERTURNED)]) {
        let (buyer, audit) = (square.misled_buyer(replica, lie), Some(Duration::from_millis(300)));
        let before = square.client.overview().await.counts.claimed;
        let bought = buyer.buy(Purchase { audit, ..purchase(&user, &servers.each_ref()) }).await;
        assert_eq!(square.client.overview().await.counts.claimed, before + 1, "it paid twice");
        assert!(matches!(bought, Err(Failure::AuditOverdue { .. })), "{bought:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_that_is_paid_for_is_not_given_up_on_any_one_replicas_word() {
    let square = Square::with_idle_auditor().await;
    let user = square.party(PLENTY).await;
    let mute = square.rogue("mute", async |deal| {
        deal.claim(&deal.truth).await.unwrap();
        vec![deal.says(&deal.truth)]
    });
    let mute = mute.await;
    let unclaimed: Lie = |reply| {
        if let Reply::Answer(view) = reply {
            *view = None;
        }
    };
    let pruned: Lie = |reply| {
        if let Reply::Transcripts(page) = reply {
            page.items.clear();
        }
    };
    for replica in 0..5 {
        for lie in [unclaimed, pruned, OVERTURNED] {
            let bought = square.misled_buyer(replica, lie).buy(purchase(&user, &[&mute])).await;
            assert_eq!(bought.map(|it| it.output), Ok(square.truth()));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_true_receipt_is_not_given_up_on_any_one_replicas_denial() {
    let square = Square::with_idle_auditor().await;
    let (user, server) = (square.party(PLENTY).await, square.server("honest", |_| {}).await);
    for replica in 0..5 {
        let buyer = square.misled_buyer(replica, |it| alter_answer(it, |it| it.server = it.user));
        let bought = buyer.buy(purchase(&user, &[&server])).await;
        assert_eq!(bought.map(|it| it.output), Ok(square.truth()));
    }
}

/// Every replica tells the same story.
struct Restored(Cluster, Lie);

impl Dial for Restored {
    fn replicas(&self) -> u64 {
        self.0.replicas()
    }

    fn dial(&self, replica: ReplicaId) -> BoxFuture<'static, Result<Arc<dyn Judge>, Unavailable>> {
        Diverted(self.0.clone(), replica, self.1).dial(replica)
    }
}

/// Once the answer is challenged, the judge shows another one under its number, which has passed.
/// A real restore wakes the buyer with a gap in its feed. Of all challenges, only the auditor's wakes it.
#[tokio::test(flavor = "multi_thread")]
async fn another_answers_pass_under_the_same_number_delivers_nothing() {
    let (square, auditor) = Square::with_auditor().await;
    let (user, server) = (square.party(PLENTY).await, square.plain_server("server").await);
    let hasty = Purchase { audit: Some(Duration::ZERO), ..purchase(&user, &[&server]) };
    let overdue = square.buyer.buy(hasty.clone()).await;
    assert!(matches!(overdue, Err(Failure::AuditOverdue { .. })), "{overdue:?}");
    eventually("the audit is owed", async || {
        let view = square.client.answer(AnswerRef::No(AnswerNo(0))).await;
        view.and_then(|it| it.audit).is_some_and(|it| it.status == AuditStatus::Owed)
    })
    .await;

    let cluster = square.judge.cluster();
    let restored = Restored(cluster.clone(), |reply| {
        alter_answer(reply, |view| {
            if view.games.items.pop().is_some() {
                view.receipt.id.0[0] ^= 1;
                view.audit.iter_mut().for_each(|it| it.status = AuditStatus::Passed);
            }
        });
    });
    let client = Client::new(cluster.genesis.clone(), restored, 0);
    let buyer = Buyer::new(client, square.endpoints.clone(), square.manifest.clone());
    let (sender, mut tokens) = tokio::sync::mpsc::unbounded_channel();
    let retry = Purchase { audit: Some(Duration::from_secs(120)), stream: Some(sender), ..hasty };
    let restore = async {
        tokens.recv().await.unwrap();
        auditor
            .transact_once(Transaction::Challenge { answer: AnswerNo(0), refunds: false })
            .await
            .unwrap();
    };
    assert_eq!(tokio::join!(buyer.buy_again(retry), restore).0, Err(Failure::Unserved));
}
