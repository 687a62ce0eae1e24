//! Buyers who want to choose what a server risks, or to have it work for nothing.

use futures::StreamExt;
use futures::stream::BoxStream;
use tollgate_gateway::buyer::{Listing, Purchase};
use tollgate_protocol::{
    CROWDING, Credits, Decline, Delivery, Fund, Identity, Lengths, Order, PartyKey, PlacedOrder,
    Refusal, Side, Tariff, Token,
};
use tollgate_server::{Limits, Next, Provider, Server};
use tollgate_wire::market::{OrderTaker, Seller};
use tollgate_wire::{new_identity, random};

use crate::selling::Runs;
use crate::square::{PLENTY, PRICE, PROMPT, Square, TARIFF, purchase};

/// An honest server whose runs wait for the test.
struct Victim {
    square: Square,
    listing: Listing,
    server: Server,
    runs: Runs,
}

impl Victim {
    async fn open(tariff: Tariff, trusted_tokens: u64) -> Self {
        Self::open_with(tariff, |limits| limits.unclaimed_tokens = trusted_tokens).await
    }

    async fn open_with(tariff: Tariff, limit: impl FnOnce(&mut Limits)) -> Self {
        let square = Square::open().await;
        if !tariff.covers(TARIFF) {
            square.allow_free_offers().await;
        }
        let provider = Provider { tariff, ..square.provider("server").await };
        let mut config = square.config(&provider);
        limit(&mut config.limits);
        let runs = Runs::hold(&mut config);
        let server = Server::open(config, vec![provider.clone()]).await.unwrap();
        let listing =
            Listing { tariff, ..square.list("server", &provider.identity, server.clone()) };
        Self { server, square, listing, runs }
    }

    fn order(
        &self,
        user: &Identity,
        adapt: impl FnOnce(&mut Order),
    ) -> BoxStream<'static, Delivery> {
        self.server.sell(self.square.order(user, &self.listing, adapt), PROMPT.to_vec())
    }

    async fn decline(&mut self, user: &Identity, adapt: impl FnOnce(&mut Order)) -> Decline {
        self.runs.decline(self.order(user, adapt)).await
    }

    async fn buy(&mut self, user: &Identity, adapt: impl FnOnce(&mut Order)) -> Delivery {
        let sale = self.order(user, adapt);
        let job = self.runs.next().await;
        self.runs.release(job);
        last(sale).await
    }
}

async fn last(sale: BoxStream<'static, Delivery>) -> Delivery {
    sale.collect::<Vec<_>>().await.pop().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_buyer_cannot_put_a_servers_whole_stake_on_one_token_by_overpaying() {
    let mut victim = Victim::open(TARIFF, 1 << 20).await;
    let user = victim.square.party(PLENTY).await;
    let (huge, tokens) = (Credits(PLENTY.0 / 101), PROMPT.len() as u64);
    let tariffs = [
        Tariff { prompt_token: Credits(huge.0 / tokens), ..TARIFF },
        Tariff { output_token: huge, ..TARIFF },
    ];
    for tariff in tariffs {
        let decline = victim.decline(&user, |it| (it.tariff, it.task.max_tokens) = (tariff, 1));
        assert_eq!(decline.await, Decline::WrongTariff { tariff: TARIFF });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_spent_nonce_gets_no_run_and_soon_no_hearing_while_others_are_served() {
    let mut victim = Victim::open(TARIFF, 4096).await;
    let (user, nonce) = (victim.square.party(PLENTY).await, random());
    let Delivery::Receipt(first) = victim.buy(&user, |it| it.nonce = nonce).await else { panic!() };

    let mut declines = vec![];
    for _ in 0..8 {
        declines
            .push(victim.decline(&user, |it| (it.nonce, it.task.max_tokens) = (nonce, 999)).await);
    }
    assert_eq!(declines[0], Decline::Refused(Refusal::Superseded { by: first.body.id }));
    assert!(matches!(declines[7], Decline::Capped { .. }), "{declines:?}");
    let other = victim.square.party(PLENTY).await;
    assert!(matches!(victim.buy(&other, |_| {}).await, Delivery::Receipt(_)));
}

/// A buyer does this when the judge was away as the order was claimed.
#[tokio::test(flavor = "multi_thread")]
async fn a_buyer_who_sends_paid_orders_again_is_not_shut_out() {
    let mut victim = Victim::open(TARIFF, 1024).await;
    let (user, nonce) = (victim.square.party(PLENTY).await, random());
    assert!(matches!(victim.buy(&user, |it| it.nonce = nonce).await, Delivery::Receipt(_)));
    for _ in 0..8 {
        let wait = victim.decline(&user, |it| it.nonce = nonce).await.retry_after();
        assert!(wait.is_none_or(|wait| wait.as_secs() == 0), "it must wait {wait:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_that_is_copied_from_the_log_is_not_held_against_its_user() {
    let mut victim = Victim::open(TARIFF, 4096).await;
    let (user, nonce) = (victim.square.party(PLENTY).await, random());
    assert!(matches!(victim.buy(&user, |it| it.nonce = nonce).await, Delivery::Receipt(_)));

    let placed = victim.square.order(&user, &victim.listing, |it| it.nonce = nonce);
    let copy = PlacedOrder { signature: placed.order.signature, ..placed };
    for _ in 0..8 {
        let decline = victim.runs.decline(victim.server.sell(copy.clone(), PROMPT.to_vec())).await;
        assert_eq!(decline, Decline::Refused(Refusal::BadSignature));
    }
    assert!(matches!(victim.buy(&user, |_| {}).await, Delivery::Receipt(_)));
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_orders_with_one_nonce_only_the_first_is_run() {
    let mut victim = Victim::open(TARIFF, 1 << 20).await;
    let (user, nonce) = (victim.square.party(PLENTY).await, random());
    let _first = victim.order(&user, |it| it.nonce = nonce);
    let _held = victim.runs.next().await;
    let second = victim.decline(&user, |it| (it.nonce, it.task.sampling.seed) = (nonce, 8)).await;
    assert!(matches!(second, Decline::Busy { .. }));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_must_outlast_its_run_on_a_crowded_server() {
    let mut victim = Victim::open(TARIFF, 1 << 20).await;
    let (user, manifest) = (victim.square.party(PLENTY).await, &victim.square.manifest);
    let lengths = Lengths::plain(PROMPT.len() as u32, manifest.context / 2);
    let crowded_ms = CROWDING * manifest.floor.work(Side::Challenger, lengths, 0).ms();
    let expires_at = victim.square.client.now().after(9000 + crowded_ms);
    let tight = |it: &mut Order| (it.task.max_tokens, it.expires_at) = (lengths.output, expires_at);
    assert!(matches!(victim.decline(&user, tight).await, Decline::Expiring { .. }));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_token_is_sent_once_an_order_has_expired() {
    let mut victim = Victim::open(TARIFF, 1 << 20).await;
    let user = victim.square.party(PLENTY).await;
    let expires_at = victim.square.client.now().after(13_000);
    let sale = victim.order(&user, |it| it.expires_at = expires_at);
    let job = victim.runs.next().await;
    victim.square.client.clock().wait_for(|now| *now >= expires_at.after(2000)).await.unwrap();
    victim.runs.release(job);
    assert_eq!(sale.collect::<Vec<_>>().await, [Delivery::Declined(Refusal::Expired.into())]);
}

#[tokio::test(flavor = "multi_thread")]
async fn even_a_free_server_runs_nothing_for_a_key_with_no_account() {
    let free = Tariff { prompt_token: Credits::ZERO, output_token: Credits::ZERO };
    let mut victim = Victim::open(free, 1 << 20).await;
    assert!(matches!(victim.decline(&new_identity(), |_| {}).await, Decline::Unfunded { .. }));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_user_who_moves_its_balance_during_a_run_loses_far_more_trust_than_the_run() {
    let mut victim = Victim::open(TARIFF, 256).await;
    let user = victim.square.party(PRICE).await;
    let party = victim.square.client.party(user.clone());
    let sale = victim.order(&user, |_| {});
    let job = victim.runs.next().await;
    party.stake(PRICE).await.unwrap();
    victim.runs.release(job);
    let Delivery::Declined(Decline::Refused(refusal)) = last(sale).await else { panic!() };
    assert!(matches!(refusal, Refusal::Unfunded { fund: Fund::Balance, .. }));

    party.unstake(PRICE).await.unwrap();
    assert!(matches!(victim.decline(&user, |_| {}).await, Decline::Capped { .. }));
}

impl Victim {
    /// It comes on a connection that has had a sale.
    fn fresh_order(
        &self,
        user: &Identity,
        adapt: impl FnOnce(&mut Order),
    ) -> BoxStream<'static, Delivery> {
        self.sponsored(self.square.order(user, &self.listing, adapt), SPONSOR)
    }

    fn fresh_stream(&self, user: &Identity, max_tokens: u32) -> BoxStream<'static, Delivery> {
        let placed = self.square.order(user, &self.listing, |it| it.task.max_tokens = max_tokens);
        self.sponsored(PlacedOrder { is_streamed: true, ..placed }, SPONSOR)
    }

    fn sponsored(&self, placed: PlacedOrder, sponsor: PartyKey) -> BoxStream<'static, Delivery> {
        let fresh = PlacedOrder { is_fresh: true, ..placed };
        self.server.take(fresh, PROMPT.to_vec(), Some(sponsor)).deliveries
    }

    /// The first excerpt of a `sale` of 600 tokens, whose run may make only so many.
    async fn advance(&mut self, mut sale: BoxStream<'static, Delivery>) -> Vec<Token> {
        let mut job = self.runs.next().await;
        let next = [511, 512].map(|made| job.early_end.next(&vec![0; made]));
        assert_eq!(next, [Next::Run, Next::Wait]);
        self.runs.release(job);
        let Some(Delivery::Excerpt(first)) = sale.next().await else { panic!("it sends no token") };
        first.body.tokens
    }
}

const SPONSOR: PartyKey = PartyKey([1; 32]);

#[tokio::test(flavor = "multi_thread")]
async fn a_fresh_order_gets_its_first_tokens_with_no_replica_up_but_only_so_many() {
    let mut victim = Victim::open(TARIFF, 1 << 20).await;
    let user = victim.square.party(PLENTY).await;
    (0..5).for_each(|replica| victim.square.judge.stop(replica));
    for is_streamed in [false, true] {
        let placed = victim.square.order(&user, &victim.listing, |it| it.task.max_tokens = 600);
        victim.advance(victim.sponsored(PlacedOrder { is_streamed, ..placed }, user.key())).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_customers_stream_gets_one_token_on_anothers_advance_with_no_replica_up() {
    let mut victim = Victim::open(TARIFF, 1 << 20).await;
    let user = victim.square.party(PLENTY).await;
    let first = victim.fresh_order(&user, |_| {});
    let job = victim.runs.next().await;
    victim.runs.release(job);
    assert!(matches!(last(first).await, Delivery::Receipt(_)));
    (0..5).for_each(|replica| victim.square.judge.stop(replica));
    assert_eq!(victim.advance(victim.fresh_stream(&user, 600)).await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_with_no_account_have_their_runs_stopped_and_soon_get_none() {
    let mut victim = Victim::open(TARIFF, 4096).await;
    let is_unfunded = |last| matches!(last, Delivery::Declined(Decline::Unfunded { .. }));
    assert!(is_unfunded(last(victim.fresh_order(&new_identity(), |_| {})).await));
    assert!(victim.runs.next().await.progress.is_closed(), "the run goes on");

    let next = victim.fresh_order(&new_identity(), |_| {});
    assert!(is_unfunded(Delivery::Declined(victim.runs.decline(next).await)));
    let sale = victim.fresh_order(&victim.square.party(PLENTY).await, |_| {});
    let job = victim.runs.next().await;
    victim.runs.release(job);
    assert!(matches!(last(sale).await, Delivery::Receipt(_)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fresh_order_with_a_spent_nonce_has_its_run_stopped_and_its_user_gets_no_other() {
    let mut victim = Victim::open(TARIFF, 1 << 20).await;
    let (user, nonce) = (victim.square.party(PLENTY).await, random());
    let elsewhere = purchase(&user, &[&victim.square.plain_server("other").await]);
    let first = victim.square.buyer.buy(Purchase { nonce, ..elsewhere }).await.unwrap();
    let spent = Decline::Refused(Refusal::Superseded { by: first.receipt.id });
    let reuse = |it: &mut Order| (it.nonce, it.task.max_tokens) = (nonce, 999);
    assert_eq!(last(victim.fresh_order(&user, reuse)).await, Delivery::Declined(spent.clone()));
    assert!(victim.runs.next().await.progress.is_closed(), "the run goes on");
    let again = victim.fresh_order(&user, reuse);
    assert_eq!(victim.runs.decline(again).await, spent);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_with_no_account_gets_no_run_on_a_connection_that_has_had_no_sale() {
    let mut victim = Victim::open(TARIFF, 1 << 20).await;
    let placed = victim.square.order(&new_identity(), &victim.listing, |_| {});
    let sale = victim.server.take(PlacedOrder { is_fresh: true, ..placed }, PROMPT.to_vec(), None);
    assert!(matches!(victim.runs.decline(sale.deliveries).await, Decline::Unfunded { .. }));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sponsor_cannot_lend_an_answer_to_a_key_with_no_account() {
    let mut victim = Victim::open(TARIFF, 1 << 20).await;
    for limit in [1, 2, 12, 100].repeat(5) {
        let sale = victim.fresh_stream(&new_identity(), limit);
        let job = victim.runs.next().await;
        victim.runs.release(job);
        let sent = sale.collect::<Vec<_>>().await;
        assert!(matches!(sent[..], [Delivery::Declined(_)]), "at a limit of {limit}: {sent:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_user_of_a_wary_server_can_default_on_one_order_and_gets_no_other() {
    let mut victim = Victim::open_with(TARIFF, |limits| limits.starting_tokens = 0).await;
    let user = victim.square.party(PRICE.times(100)).await;
    let order =
        || victim.server.sell(victim.square.order(&user, &victim.listing, |_| {}), PROMPT.to_vec());
    let (sale, job) = crate::batches::start(&mut victim.runs, order).await;
    assert!(matches!(
        victim.decline(&user, |_| {}).await,
        Decline::Capped { .. } | Decline::Busy { .. }
    ));

    let party = victim.square.client.party(user.clone());
    party.stake(PRICE.times(100)).await.unwrap();
    victim.runs.release(job);
    assert!(matches!(last(sale).await, Delivery::Declined(_)));
    party.unstake(PRICE.times(100)).await.unwrap();
    let wait = victim.decline(&user, |_| {}).await.retry_after();
    assert!(wait.is_some_and(|it| it.as_secs() > 60), "it must wait {wait:?}");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a run was started")]
async fn a_sponsor_cannot_have_a_run_started_for_a_key_with_no_account() {
    let mut victim = Victim::open(TARIFF, 1 << 20).await;
    let end = last(victim.fresh_order(&new_identity(), |_| {})).await;
    assert!(matches!(end, Delivery::Declined(Decline::Unfunded { .. })));
    assert!(futures::FutureExt::now_or_never(victim.runs.next()).is_none(), "a run was started");
}
