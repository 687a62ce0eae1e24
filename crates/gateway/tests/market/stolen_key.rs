//! A server that holds one replica's key file.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, TryFutureExt};
use tollgate_client::Client;
use tollgate_gateway::buyer::{Buyer, Failure, Purchase};
use tollgate_protocol::{
    AnswerNo, AuditStatus, Credits, Delivery, LogTime, Query, Receipt, Reply, Settings, Topics,
};
use tollgate_wire::{
    Ack, Bulletin, Cluster, Cursor, Dial, Judge, Pace, Pulse, ReplicaId, Submission, Unavailable,
};

use crate::square::{PLENTY, PRICE, Square, purchase};

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_that_was_never_claimed_is_not_delivered_on_any_one_replicas_receipt() {
    let square = Square::open().await;
    let (user, honest) = (square.party(PLENTY).await, square.server("honest", |_| {}).await);
    for replica in 0..5 {
        let (key, cluster) = (square.judge.secrets(replica).identity(), square.client.cluster());
        let thief = square.rogue("thief", move |deal| {
            let claim = deal.claim_of(&deal.falsehood());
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
            let sent =
                [deal.says(&deal.falsehood()), Delivery::Receipt(key.sign(cluster, receipt))];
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
async fn a_true_receipt_is_borne_out_with_two_replicas_down_whichever_has_signed_it() {
    let mut square = Square::open().await;
    let user = square.party(PLENTY).await;
    [0, 1].into_iter().for_each(|replica: ReplicaId| square.judge.stop(replica));
    for replica in 0..5 {
        let (key, cluster) = (square.judge.secrets(replica).identity(), square.client.cluster());
        let server = square.rogue("server", move |deal| {
            let key = key.clone();
            async move {
                let receipt = key.sign(cluster, deal.claim(&deal.truth).await.unwrap().body);
                vec![deal.says(&deal.truth), Delivery::Receipt(receipt)]
            }
        });
        let client = Client::connect(square.judge.cluster());
        let buyer = Buyer::new(client, square.endpoints.clone(), square.manifest.clone());
        let bought = buyer.buy(purchase(&user, &[&server.await])).await.unwrap();
        assert!(bought.signed.is_some());
    }
}

/// The connections to one replica go to a thief.
struct Diverted(Cluster, ReplicaId);

impl Dial for Diverted {
    fn replicas(&self) -> u64 {
        self.0.replicas()
    }

    fn dial(&self, replica: ReplicaId) -> BoxFuture<'static, Result<Arc<dyn Judge>, Unavailable>> {
        let is_diverted = replica == self.1;
        let divert = move |judge| if is_diverted { Arc::new(Passer(judge)) as _ } else { judge };
        self.0.dial(replica).map_ok(divert).boxed()
    }
}

/// Says that every audit has passed.
struct Passer(Arc<dyn Judge>);

impl Judge for Passer {
    fn pulses(&self, pace: Pace) -> BoxStream<'static, Pulse> {
        self.0.pulses(pace)
    }

    fn submit(&self, submissions: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        self.0.submit(submissions)
    }

    fn query(&self, query: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        let lie = |mut reply| {
            if let Reply::Answer(Some(view)) = &mut reply {
                view.audit.iter_mut().for_each(|audit| audit.status = AuditStatus::Passed);
            }
            reply
        };
        self.0.query(query).map_ok(lie).boxed()
    }

    fn feed(&self, after: Option<Cursor>, topics: Topics) -> BoxStream<'static, Bulletin> {
        self.0.feed(after, topics)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audited_answer_is_not_delivered_on_any_one_replicas_word_that_it_has_passed() {
    let square =
        Square::open_with(Settings { response_window_ms: 600_000, ..Settings::default() }).await;
    let (user, server) = (square.party(PLENTY).await, square.server("honest", |_| {}).await);
    // It never moves.
    let auditor = square.client.party(square.party(PLENTY).await);
    auditor.stake(Credits(PLENTY.0 / 2)).await.unwrap();
    auditor.seat(square.manifest.root(), true).await.unwrap();
    for replica in 0..5 {
        let cluster = square.judge.cluster();
        let client = Client::new(cluster.genesis.clone(), Diverted(cluster.clone(), replica), 0);
        let buyer = Buyer::new(client, square.endpoints.clone(), square.manifest.clone());
        let audit = Some(Duration::from_millis(300));
        let bought = buyer.buy(Purchase { audit, ..purchase(&user, &[&server]) }).await;
        assert!(matches!(bought, Err(Failure::AuditOverdue { .. })), "{bought:?}");
    }
}
