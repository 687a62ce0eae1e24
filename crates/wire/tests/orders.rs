//! A server's port under a flood of orders.

mod unfinished;

use std::future::{pending, ready};
use std::sync::Arc;

use futures::{FutureExt, StreamExt, stream};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tollgate_listener::Listener;
use tollgate_protocol::{
    ClusterId, Credits, Decline, Delivery, Identity, LogTime, Order, PartyKey, PlacedOrder, Salt,
    Sampling, Tariff, Task, Token,
};
use tollgate_vm::tokens_root;
use tollgate_wire::market::{
    Connections, MAX_CHECKS, OrderTaker, Reach, Sellers, TakenOrder, serve,
};
use tollgate_wire::new_identity;

use self::unfinished::{unfinished_call, until};

/// A server whose judge knows one customer, and never answers about anyone else.
struct Doubter {
    customer: PartyKey,
    in_doubt: watch::Sender<usize>,
}

impl OrderTaker for Doubter {
    fn take(&self, order: PlacedOrder, _: Vec<Token>) -> TakenOrder {
        if order.order.signer == self.customer {
            let deliveries = stream::iter([Delivery::Declined(Decline::NotOffered)]).boxed();
            return TakenOrder { is_funded: ready(true).boxed(), deliveries };
        }
        self.in_doubt.send_modify(|count| *count += 1);
        TakenOrder { is_funded: pending().boxed(), deliveries: stream::empty().boxed() }
    }

    fn take_shorter(&self, _: tollgate_protocol::Signed<Order>) {}
}

fn order(user: &Identity) -> PlacedOrder {
    let (prompt_root, sampling) = (tokens_root(&[1]), Sampling::GREEDY);
    let order = Order {
        nonce: [0; 16],
        server: user.key(),
        model: prompt_root,
        task: Task {
            prompt_len: 1,
            steering_len: 0,
            prompt_root,
            sampling,
            stop: vec![],
            max_tokens: 1,
            salt: Salt::NONE,
        },
        tariff: Tariff { prompt_token: Credits(1), output_token: Credits(1) },
        expires_at: LogTime(0),
        audit: false,
        shortened_by: 0,
    };
    user.place(ClusterId([0; 32]), order)
}

#[tokio::test]
async fn strangers_orders_wait_for_each_other_and_a_customers_do_not_wait_for_them() {
    let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", socket.local_addr().unwrap());
    let (customer, stranger) = (new_identity(), new_identity());
    let server = Arc::new(Doubter { customer: customer.key(), in_doubt: <_>::default() });
    tokio::spawn(serve(Listener::for_many(socket, 64 << 20), server.clone(), pending()));
    let [known, unknown] = [(); 2].map(|()| Connections::new(Reach::anywhere()).at(&endpoint));
    let buy = async || known.sell(order(&customer), vec![1]).next().await;
    assert_eq!(buy().await, Some(Delivery::Declined(Decline::NotOffered)));

    let flood = stream::select_all((0..1000).map(|_| unknown.sell(order(&stranger), vec![1])));
    let declined: Vec<_> = flood.collect().await;
    let in_doubt = *server.in_doubt.borrow();
    assert!(in_doubt > 0 && in_doubt <= MAX_CHECKS / 3);
    assert_eq!(declined.len(), 1000 - in_doubt);
    assert!(declined.iter().all(|it| matches!(it, Delivery::Declined(Decline::Busy { .. }))));
    assert_eq!(buy().await, Some(Delivery::Declined(Decline::NotOffered)));
}

#[tokio::test]
async fn an_order_that_is_never_finished_is_charged_for_its_prompt_as_decoded() {
    const TOKENS: usize = 1_000_000;
    let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", socket.local_addr().unwrap());
    let customer = new_identity();
    let server = Arc::new(Doubter { customer: customer.key(), in_doubt: <_>::default() });
    let listener = Listener::for_many(socket, 64 << 20);
    let held_bytes = listener.held_bytes();
    tokio::spawn(serve(listener, server, pending()));

    let seller = Connections::new(Reach::anywhere()).at(&endpoint);
    let delivery = seller.sell(order(&customer), vec![1; TOKENS]).next().await;
    assert_eq!(delivery, Some(Delivery::Declined(Decline::NotOffered)));

    let mut message = vec![];
    prost::encoding::uint32::encode_packed(2, &vec![1; TOKENS], &mut message);
    let _call = unfinished_call(&endpoint, "/tollgate.v1.Seller/Sell", &message).await;
    until(|| held_bytes() > 2 * message.len() + TOKENS * size_of::<Token>()).await;
}
