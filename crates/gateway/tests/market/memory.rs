//! The runs on sale share a budget of memory.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::BoxStream;
use tollgate_gateway::buyer::Listing;
use tollgate_player_runtime::{PlayerRuntime, Setup};
use tollgate_protocol::{Decline, Delivery, Identity, Token};
use tollgate_server::{Config, Job, Progress};
use tollgate_vm::tokens_root;
use tollgate_wire::market::Seller;

use crate::selling::{Runs, bytes_in};
use crate::square::{PLENTY, Square, eventually};

type Sale = BoxStream<'static, Delivery>;

/// The shortest wait after which a server gives an order up.
const LEAST_PATIENCE: Duration = Duration::from_secs(1);

/// A server with the least memory that there can be, which is one context's, and no queue.
struct Stall {
    square: Square,
    listing: Listing,
    server: Arc<dyn Seller>,
    runs: Runs,
    context: u32,
}

impl Stall {
    async fn open() -> Self {
        let (square, mut runs) = (Square::open().await, None);
        square.reader().await;
        let context = square.manifest.context;
        let shrink = |config: &mut Config| {
            let setup = Setup { hand_bytes: 0, ..square.setup() };
            config.player_runtime = PlayerRuntime::defend(&square.client, vec![], setup);
            config.limits.unclaimed_tokens = 3 * u64::from(context) / 2;
            config.limits.queued = 0;
            runs = Some(Runs::hold(config));
        };
        let listing = square.server("server", shrink).await;
        Self { server: square.seller(&listing), runs: runs.unwrap(), square, listing, context }
    }

    fn order(&self, user: &Identity, prompt_len: u32, max_tokens: u32) -> Sale {
        let prompt: Vec<Token> = vec![1; prompt_len as usize];
        let order = self.square.order(user, &self.listing, |order| {
            (order.task.prompt_len, order.task.max_tokens) = (prompt_len, max_tokens);
            order.task.prompt_root = tokens_root(&prompt);
        });
        self.server.sell(order, prompt)
    }

    /// An order that must be run. A server also declines one that the judge has kept waiting, as in an
    /// election. Only such an order is made again: one that does not fit is declined with no wait.
    async fn start(&mut self, user: &Identity, prompt_len: u32, max_tokens: u32) -> (Sale, Job) {
        for _ in 0..40 {
            let ordered_at = Instant::now();
            let mut sale = self.order(user, prompt_len, max_tokens);
            let job_or_word = async {
                tokio::select! {
                    job = self.runs.next() => Ok(job),
                    word = sale.next() => Err(word),
                }
            };
            let (word, was_slow) = match self.square.beside_reads(job_or_word).await {
                (Ok(job), _) => return (sale, job),
                (Err(word), was_slow) => (word, was_slow),
            };
            let is_busy = matches!(word, Some(Delivery::Declined(Decline::Busy { .. })));
            assert!(is_busy && was_slow && ordered_at.elapsed() >= LEAST_PATIENCE, "{word:?}");
        }
        panic!("every order was declined");
    }

    async fn complete(&mut self, user: &Identity, prompt_len: u32, max_tokens: u32) {
        let (sale, job) = self.start(user, prompt_len, max_tokens).await;
        self.runs.release(job);
        expect_receipt(sale).await;
    }
}

async fn expect_receipt(sale: Sale) {
    let last = sale.collect::<Vec<_>>().await.pop();
    assert!(matches!(last, Some(Delivery::Receipt(_))), "{last:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_that_does_not_fit_is_declined_until_the_run_before_it_has_its_receipt() {
    let mut stall = Stall::open().await;
    let (user, half) = (stall.square.party(PLENTY).await, stall.context / 2);
    let (first, job) = stall.start(&user, half, 1).await;
    // `start` relies on this to tell a want of room from a slow judge.
    for tries in 1.. {
        let (ordered_at, sale) = (Instant::now(), stall.order(&user, half, 1));
        let (decline, was_slow) = stall.square.beside_reads(stall.runs.decline(sale)).await;
        assert!(matches!(decline, Decline::Busy { .. }));
        if ordered_at.elapsed() < LEAST_PATIENCE {
            break;
        }
        assert!(was_slow && tries < 40, "an order that does not fit is kept waiting");
    }

    (0..5).for_each(|replica| stall.square.judge.stop(replica));
    stall.runs.release(job);
    let outbox = stall.square.dir.path().join("server");
    eventually("the claim is written down", async || bytes_in(&outbox) > 0).await;
    assert!(matches!(stall.runs.decline(stall.order(&user, half, 1)).await, Decline::Busy { .. }));

    (0..5).for_each(|replica| stall.square.judge.restart(replica).unwrap());
    expect_receipt(first).await;
    stall.complete(&user, half, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn room_that_comes_free_goes_to_a_growing_run_before_a_new_order() {
    let mut stall = Stall::open().await;
    let (user, other) = (stall.square.party(PLENTY).await, stall.square.party(PLENTY).await);
    let (mut chat, job) = stall.start(&user, 1, stall.context - 1).await;
    // The chat starts with room for 513 positions, and this takes the rest.
    let rest = stall.context - 513;
    let (neighbour, neighbours_job) = stall.start(&other, rest - 1, 1).await;
    job.progress.send(Progress::Tokens(vec![1; 300])).unwrap();
    chat.next().await;
    stall.runs.release(neighbours_job);
    expect_receipt(neighbour).await;

    let decline = stall.runs.decline(stall.order(&other, rest - 1, 1)).await;
    assert!(matches!(decline, Decline::Busy { .. }), "{decline:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_outgrows_the_memory_is_stopped_at_no_cost_to_its_users_trust_and_fits_alone() {
    let mut stall = Stall::open().await;
    let (user, other) = (stall.square.party(PLENTY).await, stall.square.party(PLENTY).await);
    let (half, rest) = (stall.context / 2, stall.context - 1);
    let (neighbour, neighbours_job) = stall.start(&other, half, 1).await;

    // A length limit alone takes no room, or few chats could be served at once.
    let (chat, job) = stall.start(&user, 1, rest).await;
    job.progress.send(Progress::Tokens(vec![1; half as usize])).unwrap();
    eventually("the run is stopped", async || job.progress.is_closed()).await;
    assert!(matches!(stall.runs.decline(chat).await, Decline::Busy { .. }));
    assert!(matches!(
        stall.runs.decline(stall.order(&user, 1, rest - 1)).await,
        Decline::Busy { .. }
    ));

    stall.runs.release(neighbours_job);
    expect_receipt(neighbour).await;
    stall.complete(&user, 1, rest).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "its work is lost")]
async fn a_run_that_has_begun_is_claimed_though_another_holds_the_memory_that_it_grows_into() {
    let mut stall = Stall::open().await;
    let user = stall.square.party(PLENTY).await;
    let other = stall.square.party(PLENTY).await;
    let _neighbour = stall.start(&other, stall.context - 600, 1).await;
    let (chat, job) = stall.start(&user, 1, stall.context - 1).await;
    stall.runs.release(job);
    let last = chat.collect::<Vec<_>>().await.pop();
    assert!(matches!(last, Some(Delivery::Receipt(_))), "its work is lost");
}
