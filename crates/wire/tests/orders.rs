//! A server's port: who can read what is sent there, and how it bears a flood of orders.

mod unfinished;

use std::future::{pending, ready};
use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;

use futures::{FutureExt, StreamExt, stream};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::HandshakeKind;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tollgate_listener::Listener;
use tollgate_protocol::{
    BusyCause, ClusterId, Credits, Decline, Delivery, EndPermit, Identity, LogTime, Order,
    PartyKey, PlacedOrder, Salt, Sampling, Signed, StopRule, StopText, Tariff, Task, Token,
    TokenKind,
};
use tollgate_vm::tokens_root;
use tollgate_wire::market::{
    Connections, MAX_CHECKS, OrderTaker, Reach, Sellers, TakenOrder, acceptor, connector, serve,
};
use tollgate_wire::new_identity;
use tonic::transport::{Endpoint, Uri};

use self::unfinished::{unfinished_call, until};

/// A server whose judge knows one customer, and never answers about anyone else.
struct Doubter {
    customer: PartyKey,
    in_doubt: watch::Sender<usize>,
}

impl OrderTaker for Doubter {
    fn take(&self, order: PlacedOrder, _: Vec<Token>, _: Option<PartyKey>) -> TakenOrder {
        if order.order.signer == self.customer {
            let deliveries = stream::iter([Delivery::Declined(Decline::NotOffered)]).boxed();
            return TakenOrder { is_funded: ready(true).boxed(), deliveries };
        }
        self.in_doubt.send_modify(|count| *count += 1);
        TakenOrder { is_funded: pending().boxed(), deliveries: stream::empty().boxed() }
    }

    fn take_shorter(&self, _: Signed<EndPermit>) {}
}

fn seller(number: u8) -> Identity {
    Identity::from_secret([number; 32])
}

/// For a port that sellers 1 and 2 share.
fn tls() -> TlsAcceptor {
    acceptor(&[seller(1), seller(2)]).unwrap()
}

async fn handshake(tls: &TlsConnector, port: u16) -> io::Result<TlsStream<TcpStream>> {
    tls.connect(Ipv4Addr::LOCALHOST.into(), TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await?)
        .await
}

/// The port of a server that knows `customer`.
async fn open_port(customer: &Identity) -> u16 {
    let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = socket.local_addr().unwrap().port();
    let server = Arc::new(Doubter { customer: customer.key(), in_doubt: <_>::default() });
    tokio::spawn(serve(Listener::for_many(socket, 64 << 20), tls(), server, pending()));
    port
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
        epoch: 0,
        audit: false,
        shortened_by: 0,
        stop_seal: None,
        replay_price: None,
    };
    user.place(ClusterId([0; 32]), order)
}

#[tokio::test]
async fn strangers_orders_wait_for_each_other_and_a_customers_do_not_wait_for_them() {
    let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", socket.local_addr().unwrap());
    let (customer, stranger) = (new_identity(), new_identity());
    let server = Arc::new(Doubter { customer: customer.key(), in_doubt: <_>::default() });
    tokio::spawn(serve(Listener::for_many(socket, 64 << 20), tls(), server.clone(), pending()));
    let [known, unknown] =
        [(); 2].map(|()| Connections::new(Reach::anywhere()).at(seller(1).key(), &endpoint));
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
    tokio::spawn(serve(listener, tls(), server, pending()));

    let remote = Connections::new(Reach::anywhere()).at(seller(1).key(), &endpoint);
    let delivery = remote.sell(order(&customer), vec![1; TOKENS]).next().await;
    assert_eq!(delivery, Some(Delivery::Declined(Decline::NotOffered)));

    let mut message = vec![];
    prost::encoding::uint32::encode_packed(2, &vec![1; TOKENS], &mut message);
    let connect = tower::service_fn(async |uri: Uri| {
        handshake(&connector(seller(1).key()), uri.port_u16().unwrap()).await.map(TokioIo::new)
    });
    let channel = Endpoint::from_shared(endpoint).unwrap().connect_with_connector_lazy(connect);
    let _call = unfinished_call(channel, "/tollgate.v1.Seller/Sell", &message);
    until(|| held_bytes() > 2 * message.len() + TOKENS * size_of::<Token>()).await;
}

/// A server whose sales last until it is told to end them.
#[derive(Default)]
struct Dawdler {
    sales: watch::Sender<usize>,
    is_done: watch::Sender<bool>,
}

const ENDED: Delivery = Delivery::Declined(Decline::NotOffered);

impl OrderTaker for Dawdler {
    fn take(&self, _: PlacedOrder, _: Vec<Token>, _: Option<PartyKey>) -> TakenOrder {
        self.sales.send_modify(|count| *count += 1);
        let mut is_done = self.is_done.subscribe();
        let end = async move { is_done.wait_for(|&it| it).await.map(|_| ENDED).unwrap() };
        TakenOrder { is_funded: ready(true).boxed(), deliveries: end.into_stream().boxed() }
    }

    fn take_shorter(&self, _: Signed<EndPermit>) {}
}

#[tokio::test]
async fn a_full_port_declines_the_orders_that_do_not_fit_and_cuts_no_sale() {
    const ORDERS: usize = 240;
    let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", socket.local_addr().unwrap());
    let server = Arc::<Dawdler>::default();
    tokio::spawn(serve(Listener::for_many(socket, 32 << 20), tls(), server.clone(), pending()));
    let gateways =
        [(); 3].map(|()| Connections::new(Reach::anywhere()).at(seller(1).key(), &endpoint));
    let order = order(&new_identity());
    let buy = |nth: usize| {
        tokio::spawn(gateways[nth % 3].sell(order.clone(), vec![1; 50_000]).collect::<Vec<_>>())
    };

    let calls = Vec::from_iter((0..ORDERS).map(buy));
    let ended = || calls.iter().filter(|call| call.is_finished()).count();
    until(|| ended() + *server.sales.borrow() >= ORDERS).await;
    let sales = *server.sales.borrow();
    server.is_done.send_replace(true);
    let ends = futures::future::try_join_all(calls).await.unwrap();
    let count = |end: Delivery| ends.iter().filter(|it| it[..] == [end.clone()]).count();
    assert_eq!(count(ENDED), sales, "sales were cut");
    assert!(0 < sales && sales < ORDERS);
    assert_eq!(count(Delivery::Declined(Decline::busy(BusyCause::Sales, 250))), ORDERS - sales);
    assert_eq!(buy(0).await.unwrap(), [ENDED]);
}

#[tokio::test]
async fn an_order_reaches_only_the_holder_of_the_offers_key() {
    let customer = new_identity();
    let port = open_port(&customer).await;
    let connections = Connections::new(Reach::anywhere());
    for scheme in ["http", "https"] {
        for (number, is_there) in [(1, true), (2, true), (3, false)] {
            let remote =
                connections.at(seller(number).key(), &format!("{scheme}://127.0.0.1:{port}"));
            assert_eq!(remote.sell(order(&customer), vec![1]).next().await.is_some(), is_there);
        }
    }
}

#[tokio::test]
async fn orders_share_one_connection_on_which_no_prompt_can_be_read() {
    const PROMPT: &[u8] = b"marmalade";
    let customer = new_identity();
    let port = open_port(&customer).await;
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", proxy.local_addr().unwrap());
    let remote = Connections::new(Reach::anywhere()).at(seller(1).key(), &endpoint);
    let mut overheard = Vec::new();
    let relay_one_connection = async {
        let (mut from_buyer, mut to_buyer) = proxy.accept().await.unwrap().0.into_split();
        let onward = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await.unwrap();
        let (mut from_server, mut to_server) = onward.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_server, &mut to_buyer).await });
        while let Ok(read @ 1..) = from_buyer.read_buf(&mut overheard).await {
            to_server.write_all(&overheard[overheard.len() - read..]).await.unwrap();
        }
    };
    let buy = async {
        for _ in 0..3 {
            let prompt = PROMPT.repeat(100).into_iter().map(Token::from).collect();
            assert!(remote.sell(order(&customer), prompt).next().await.is_some());
        }
    };
    tokio::select! { () = relay_one_connection => panic!("the buyer has hung up"), () = buy => {} }
    assert!(overheard.len() > 300 * PROMPT.len());
    assert!(!overheard.windows(PROMPT.len()).any(|it| it == PROMPT));
}

#[tokio::test]
async fn a_later_connection_resumes_the_session() {
    let port = open_port(&new_identity()).await;
    let tls = connector(seller(2).key());
    for kind in [HandshakeKind::Full, HandshakeKind::Resumed, HandshakeKind::Resumed] {
        let mut stream = handshake(&tls, port).await.unwrap();
        // The session's ticket comes ahead of the server's first bytes.
        stream.read_u8().await.unwrap();
        assert_eq!(stream.get_ref().1.handshake_kind(), Some(kind));
    }
}

/// Joins every order that has come with these stop strings to a sale, which then fails.
struct Joiner(Arc<StopRule>);

impl OrderTaker for Joiner {
    fn take(&self, placed: PlacedOrder, _: Vec<Token>, _: Option<PartyKey>) -> TakenOrder {
        assert_eq!(placed.stop_rule.as_ref(), Some(&self.0));
        let sent = [Delivery::Joined(placed.order.into()), Delivery::Declined(Decline::NotOffered)];
        TakenOrder { is_funded: ready(true).boxed(), deliveries: stream::iter(sent).boxed() }
    }

    fn take_shorter(&self, _: Signed<EndPermit>) {}
}

#[tokio::test]
async fn stop_strings_reach_the_server_and_a_sale_goes_on_after_its_buyer_has_joined_it() {
    let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", socket.local_addr().unwrap());
    let text = StopText::plain(["é\n".into(), "b".into()]);
    let stops = Arc::new(StopRule::compile(&text, 300, |_| (TokenKind::Text, b"\n")).unwrap());
    let server = Arc::new(Joiner(stops.clone()));
    tokio::spawn(serve(Listener::for_many(socket, 64 << 20), tls(), server, pending()));
    let placed = PlacedOrder { stop_rule: Some(stops), ..order(&new_identity()) };
    let remote = Connections::new(Reach::anywhere()).at(seller(1).key(), &endpoint);
    let sent: Vec<_> = remote.sell(placed.clone(), vec![1]).collect().await;
    assert_eq!(
        sent,
        [Delivery::Joined(placed.order.into()), Delivery::Declined(Decline::NotOffered)]
    );
}
