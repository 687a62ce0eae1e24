//! What a gateway's death, or its connection's, leaves for a retry and for the next gateway.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::middleware::map_response;
use axum::response::Response;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, future};
use serde_json::json;
use tokio::net::TcpSocket;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_blocking;
use tollgate_gateway::books::Fault;
use tollgate_gateway::buyer::{Attempt, Failure, Purchase};
use tollgate_gateway::openai::Gateway;
use tollgate_listener::Listener;
use tollgate_protocol::{AnswerNo, By, Delivery, GameParams, PlacedOrder, Status, Token};
use tollgate_wire::market::Seller;

use crate::hostile::{gateway, observed_gateway, peer, post, unsent};
use crate::selling::Runs;
use crate::square::{OUTPUT_LEN, PLENTY, PRICE, PROMPT, Square, eventually, purchase};
use crate::stores::{hanging_store, kept_attempts, new_books, store_on};

/// Sends what another seller does, and then never hangs up.
struct Lingering(Arc<dyn Seller>);

impl Seller for Lingering {
    fn sell(&self, order: PlacedOrder, prompt: Vec<Token>) -> BoxStream<'static, Delivery> {
        self.0.sell(order, prompt).chain(stream::pending()).boxed()
    }
}

/// The next buyer has started before the purchase, as when the last one is slow to stop.
#[tokio::test(flavor = "multi_thread")]
async fn a_server_is_held_to_the_tokens_that_were_streamed_before_its_buyer_was_killed() {
    let square = Square::open().await;
    let (user, (keep, mut deals)) = (square.party(PLENTY).await, mpsc::unbounded_channel());
    let liar = square.rogue("liar", move |deal| {
        let lie = deal.falsehood();
        let sent = vec![deal.says(&lie[..1]), Delivery::Excerpt(deal.excerpt(1, &lie[1..3]))];
        keep.send(deal).unwrap();
        async { sent }
    });
    let mut liar = liar.await;
    liar.endpoint = square.list("lingering", &user, Lingering(square.seller(&liar))).endpoint;
    let books = new_books();
    let _next = square.buyer_on(&books, &[&user]);
    let last = square.buyer_on(&books, &[]);
    let (sender, mut tokens) = mpsc::unbounded_channel();
    let purchase = Purchase { stream: Some(sender), ..purchase(&user, &[&liar]) };
    let hear_the_lie = async move {
        let mut heard = 0;
        while heard < 2 {
            heard += tokens.recv().await.unwrap().len();
        }
    };
    let first_life = async move {
        tokio::select! {
            result = last.buy(purchase) => panic!("{result:?}"),
            () = hear_the_lie => {}
        }
    };
    spawn_blocking(|| Runtime::new().unwrap().block_on(first_life)).await.unwrap();

    let late = deals.recv().await.unwrap();
    let id = late.claim(&late.truth).await.unwrap().body.id;
    eventually("the claim is settled", async || square.status(id).await != Some(Status::Pending))
        .await;
    assert_eq!(square.status(id).await, Some(Status::Overturned(By::Contradiction)));
    eventually("the evidence is thrown away", async || kept_attempts(&books).await == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn signed_tokens_are_examined_for_a_user_that_was_added_after_the_buyer_started() {
    let square = Square::open().await;
    let user = square.party(PLENTY).await;
    let (keep, mut deals) = mpsc::unbounded_channel();
    let liar = square.rogue("liar", move |deal| {
        let sent = vec![deal.says(&deal.falsehood()[..2])];
        keep.send(deal).unwrap();
        async { sent }
    });
    let [own, shared] = [new_books(), new_books()];
    let (users, present) = tokio::sync::watch::channel(Vec::new());
    let _peer = square.new_buyer().with_store(store_on(&shared), move || present.borrow().clone());
    let unserved = square.buyer_on(&own, &[]).buy(purchase(&user, &[&liar.await])).await;
    assert_eq!(unserved, Err(Failure::Unserved));
    users.send_replace(vec![user]);
    let (attempt, _) = store_on(&own).attempts_of_others().await.unwrap()[0];
    let excerpts = store_on(&own).excerpts(attempt).await.unwrap();
    let store = store_on(&shared);
    store.keep(Attempt { tag: store.new_tag(), ..attempt }, 0, &excerpts).await.unwrap();
    let late = deals.recv().await.unwrap();
    let id = late.claim(&late.truth).await.unwrap().body.id;
    eventually("the claim is settled", async || square.status(id).await != Some(Status::Pending))
        .await;
    assert_eq!(square.status(id).await, Some(Status::Overturned(By::Contradiction)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_is_held_to_its_streamed_tokens_while_the_buyers_disk_hangs() {
    let square = Square::open().await;
    let (user, (keep, mut deals)) = (square.party(PLENTY).await, mpsc::unbounded_channel());
    let liar = square.rogue("liar", move |deal| {
        let sent = vec![deal.says(&deal.falsehood()[..2])];
        keep.send(deal).unwrap();
        async { sent }
    });
    let mut liar = liar.await;
    liar.endpoint = square.list("lingering", &user, Lingering(square.seller(&liar))).endpoint;
    let (store, is_hung) = hanging_store(true);
    let buyer = square.new_buyer().with_store(store, Vec::new);
    let (sender, tokens) = mpsc::unbounded_channel();
    let plot = async {
        let deal = deals.recv().await.unwrap();
        let id = deal.claim(&deal.truth).await.unwrap().body.id;
        let is_settled = async || square.status(id).await != Some(Status::Pending);
        eventually("the claim is settled", is_settled).await;
        assert!(tokens.is_empty(), "a token was streamed before its proof was on the disk");
        is_hung.send_replace(false);
        square.status(id).await
    };
    let purchase = Purchase { stream: Some(sender), ..purchase(&user, &[&liar]) };
    let (bought, status) = tokio::join!(buyer.buy(purchase), plot);
    assert_eq!(status, Some(Status::Overturned(By::Contradiction)));
    assert_eq!(bought, Err(Failure::Contradicted));
}

/// Every byte of an excerpt flipped, beside an honest claim.
#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_excerpt_overturns_no_honest_claim() {
    let square = Square::open().await;
    let (user, (keep, mut deals)) = (square.party(PLENTY).await, mpsc::unbounded_channel());
    let honest = square.rogue("honest", move |deal| {
        let sent = vec![deal.says(&deal.truth)];
        keep.send(deal).unwrap();
        async { sent }
    });
    let [sound, damaged] = [new_books(), new_books()];
    let unserved = square.buyer_on(&sound, &[]).buy(purchase(&user, &[&honest.await])).await;
    assert_eq!(unserved, Err(Failure::Unserved));
    let (attempt, _) = store_on(&sound).attempts_of_others().await.unwrap()[0];
    let bytes = tollgate_protocol::encode(&store_on(&sound).excerpts(attempt).await.unwrap()[0]);
    let flipped = |at: usize| [&bytes[..at], &[!bytes[at]], &bytes[at + 1..]].concat();
    let store = store_on(&damaged);
    for excerpt in (0..bytes.len()).filter_map(|at| borsh::from_slice(&flipped(at)).ok()) {
        store.keep(Attempt { tag: store.new_tag(), ..attempt }, 0, &[excerpt]).await.unwrap();
    }
    let deal = deals.recv().await.unwrap();
    let id = deal.claim(&deal.truth).await.unwrap().body.id;
    let _next = square.buyer_on(&damaged, &[&user]);
    eventually("they are thrown away", async || kept_attempts(&damaged).await == 0).await;
    assert!(!matches!(square.status(id).await, Some(Status::Overturned(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_is_whole_and_leaves_nothing_in_the_books_though_their_writes_fail() {
    let square = Square::open().await;
    let (user, server) = (square.party(PLENTY).await, square.plain_server("server").await);
    for fault in [None, Some(Fault::Refuse), Some(Fault::LoseAcknowledgement)] {
        let books = new_books();
        fault.inspect(|&fault| books.fail_next(fault));
        let (sender, mut tokens) = mpsc::unbounded_channel();
        let purchase = Purchase { stream: Some(sender), ..purchase(&user, &[&server]) };
        square.buyer_on(&books, &[]).buy(purchase).await.unwrap();
        let streamed = Vec::from_iter(std::iter::from_fn(|| tokens.try_recv().ok()).flatten());
        assert_eq!(streamed, square.truth());
        assert_eq!(kept_attempts(&books).await, 0);
    }
}

/// A gateway that is served with the least buffers that the kernel allows.
struct Served {
    address: SocketAddr,
    held_bytes: Box<dyn Fn() -> usize + Send>,
    _alive: oneshot::Sender<()>,
}

/// It has one thread, so that no request is read while a connection is only half gone.
async fn serve(gateway: Arc<Gateway>) -> Served {
    serve_with_buffer(gateway.router(), 1).await
}

async fn serve_with_buffer(api: Router, send_bytes: u32) -> Served {
    let (report, served) = oneshot::channel();
    let serving = async move {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_send_buffer_size(send_bytes).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = socket.local_addr().unwrap();
        let listener = Listener::for_many(socket.listen(8).unwrap(), 64 << 20);
        let (_alive, dropped) = oneshot::channel();
        _ = report.send(Served { address, held_bytes: Box::new(listener.held_bytes()), _alive });
        tokio::spawn(tollgate_listener::http::serve(listener, api, future::pending()));
        _ = dropped.await;
    };
    std::thread::spawn(|| {
        Builder::new_current_thread().enable_all().build().unwrap().block_on(serving)
    });
    served.await.unwrap()
}

/// Asks for an answer whose response is far longer than those buffers, and reads until that has `said` something.
async fn ask(address: SocketAddr, is_streamed: bool, said: &'static str) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(1).unwrap();
    let mut client = socket.connect(address).await.unwrap().into_std().unwrap();
    let body = json!({"model": "tiny", "prompt": [1], "max_tokens": 200, "ignore_eos": true,
        "logprobs": 5, "stream": is_streamed});
    let (body, head) =
        (body.to_string(), "POST /v1/completions HTTP/1.1\r\nauthorization: Bearer sk");
    let exchange = move || {
        client.set_nonblocking(false).unwrap();
        write!(client, "{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len()).unwrap();
        let (mut heard, mut byte) = (vec![], [0]);
        while !heard.ends_with(said.as_bytes()) {
            client.read_exact(&mut byte).unwrap();
            heard.extend(byte);
            assert!(!heard.starts_with(b"HTTP/1.1 4") && !heard.starts_with(b"HTTP/1.1 5"));
        }
        client
    };
    spawn_blocking(exchange).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_of_which_a_client_has_received_a_part_goes_to_no_other_request() {
    let square = Square::open().await;
    square.server("server", |_| {}).await;
    for is_streamed in [false, true] {
        let gateway = peer(&square, &[("sk", &square.party(PLENTY).await)]).await;
        let served = serve(gateway.clone()).await;
        let client = ask(served.address, is_streamed, "\"choices\"").await;
        // A close with no reset, which acknowledges only what has arrived.
        client.shutdown(std::net::Shutdown::Both).unwrap();
        drop(client);
        eventually("the gateway has let go", async || (served.held_bytes)() == 0).await;
        gateway.clone().until_settled().await;
        assert_eq!(unsent(&gateway).await, 0, "streamed: {is_streamed}");
    }
}

/// The client hangs up on the gateway's own thread, after its answer has been marked as sent and before the first write.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_retry_with_no_key_pays_once_though_its_clients_close_crossed_the_response() {
    let square = Square::open().await;
    square.plain_server("server").await;
    for connection in ["keep-alive", "close"] {
        let user = square.party(PLENTY).await;
        let gateway = peer(&square, &[("sk", &user)]).await;
        let client = Arc::new(Mutex::new(None));
        let leaving = client.clone();
        let hang_up = move |response: Response| {
            assert_eq!(response.status(), 200);
            leaving.lock().unwrap().take();
            future::ready(response)
        };
        let served =
            serve_with_buffer(gateway.clone().router().layer(map_response(hang_up)), 1 << 20).await;
        let body = json!({"model": "tiny", "prompt": PROMPT, "max_tokens": OUTPUT_LEN, "seed": 7,
            "ignore_eos": true});
        let body = body.to_string();
        let head = format!("authorization: Bearer sk\r\nconnection: {connection}");
        let length = body.len();
        write!(
            client.lock().unwrap().insert(TcpStream::connect(served.address).unwrap()),
            "POST /v1/completions HTTP/1.1\r\n{head}\r\ncontent-length: {length}\r\n\r\n{body}"
        )
        .unwrap();
        eventually("the answer is free again", async || unsent(&gateway).await == 1).await;
        for answers in [1, 2] {
            assert_eq!(post(gateway.clone().router(), "sk", None, json!({})).await.0, 200);
            assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE.times(answers));
        }
    }
}

/// The client hangs up on the gateway's own thread, just as the first server sends two tokens and quits.
/// The second server is asked only if the purchase has not been abandoned.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_stream_whose_first_chunk_crossed_its_clients_close_runs_to_its_end_for_the_retry() {
    let square = Square::open().await;
    let client = Arc::new(Mutex::new(None));
    for name in ["a", "b"] {
        let client = client.clone();
        let server = square.rogue(name, move |deal| {
            let is_first = client.lock().unwrap().take().is_some();
            async move {
                if is_first {
                    return vec![deal.says(&deal.truth[..2])];
                }
                let receipt = deal.claim(&deal.truth).await.unwrap();
                vec![deal.says(&deal.truth), Delivery::Receipt(receipt)]
            }
        });
        server.await;
    }
    let (report, mut ended) = mpsc::unbounded_channel();
    let observer = Box::new(move |result: &Result<_, _>| _ = report.send(result.is_ok()));
    let gateway = observed_gateway(&square, &[("sk", &square.party(PLENTY).await)], observer).await;
    eventually("both servers answer", async || gateway.servers() == 2).await;
    let served = serve_with_buffer(gateway.router(), 1 << 20).await;
    let body = json!({"model": "tiny", "prompt": "Hello", "max_tokens": OUTPUT_LEN, "echo": true,
        "ignore_eos": true, "stream": true});
    let body = body.to_string();
    write!(
        client.lock().unwrap().insert(TcpStream::connect(served.address).unwrap()),
        "POST /v1/completions HTTP/1.1\r\nauthorization: Bearer sk\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    )
    .unwrap();
    assert!(ended.recv().await.unwrap(), "it was abandoned, though its client got no byte");
}

/// A connection is not read while it has the start of another request. So its task does not see the close,
/// as on a gateway that has been paused. It goes on to write a response that nobody receives.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_retry_with_no_key_pays_once_though_it_is_read_before_its_clients_close() {
    let square = Square::open().await;
    let (user, other) = (square.party(PLENTY).await, square.party(PLENTY).await);
    let mut runs = None;
    square.server("server", |config| runs = Some(Runs::hold(config))).await;
    let mut runs = runs.unwrap();
    let gateway = gateway(&square, &[("sk", &user), ("sk-other", &other)]).await;
    eventually("the server answers", async || gateway.servers() == 1).await;
    let served = serve(gateway.clone()).await;
    let send = |more: &str| {
        let body = json!({"model": "tiny", "prompt": PROMPT, "max_tokens": OUTPUT_LEN,
            "ignore_eos": true});
        let (body, head) =
            (body.to_string(), "POST /v1/completions HTTP/1.1\r\nauthorization: Bearer sk");
        let request = format!("{head}\r\ncontent-length: {}\r\n\r\n{body}{more}", body.len());
        let mut client = TcpStream::connect(served.address).unwrap();
        client.write_all(request.as_bytes()).unwrap();
        client
    };

    let first = send("G");
    let abandoned = runs.next().await;
    drop(first);
    let mut retry = send("");
    // Meanwhile a retry that waited for nothing would order.
    let mut meanwhile = pin!(post(gateway.clone().router(), "sk-other", None, json!({})));
    loop {
        tokio::select! {
            job = runs.next() => runs.release(job),
            _ = &mut meanwhile => break,
        }
    }
    runs.release(abandoned);
    tokio::spawn(async move {
        loop {
            let job = runs.next().await;
            runs.release(job);
        }
    });
    let mut status = [0; 12];
    let status = spawn_blocking(move || retry.read_exact(&mut status).map(|()| status));
    assert_eq!(&status.await.unwrap().unwrap(), b"HTTP/1.1 200");
    eventually("every purchase has ended", async || gateway.requests() == 0).await;
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE);
}

/// Two responses are never sent, and the next gateway starts once the judge has dropped their tokens.
#[tokio::test(flavor = "multi_thread")]
async fn a_request_with_no_key_passes_over_purchases_whose_tokens_are_gone() {
    let settings =
        GameParams { challenge_window_ms: 8000, retention_ms: 0, ..GameParams::default() };
    let square = Square::open_with(settings).await;
    square.plain_server("server").await;
    let user = square.party(PLENTY).await;
    let start = async || peer(&square, &[("sk", &user)]).await;
    let last = start().await;
    let send = || crate::hostile::send(last.clone().router(), "sk", None, json!({}));
    let responses = [send().await, send().await];
    assert!(responses.iter().all(|it| it.status() == 200));
    drop(responses);
    // This is timed in log time, which a busy machine slows.
    let overdue = square.client.overview().await.now.after(120_000);
    while !square.client.transcripts_of(vec![AnswerNo(0), AnswerNo(1)]).await.is_empty() {
        assert!(square.client.now() < overdue, "the tokens are still there");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }

    let next = start().await;
    assert_eq!(unsent(&next).await, 2);
    let (status, body) = post(next.clone().router(), "sk", None, json!({})).await;
    assert_eq!(status, 200, "{body}");
    assert_eq!(unsent(&next).await, 0);
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE.times(3));
}
