//! A server that holds one replica's key file.

use tollgate_client::Client;
use tollgate_gateway::buyer::{Buyer, Failure, Purchase};
use tollgate_protocol::{AnswerNo, Delivery, LogTime, Receipt};
use tollgate_wire::ReplicaId;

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
