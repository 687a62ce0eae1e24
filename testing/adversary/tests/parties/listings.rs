//! A server wakes, and finds what another process with its key has done meanwhile.

use tempfile::TempDir;
use tokio::sync::mpsc;
use tollgate_player::manifest;
use tollgate_protocol::{
    AccountView, Economics, GameParams, Offer, PartyKey, Refusal, Root, Speed, Transaction,
};
use tollgate_server::{Confinement, Server};
use tollgate_vm::tokens_root;

use crate::hardships::server_parts;
use crate::test_market::{TINY, TestMarket, setup};

/// A test market whose offers are soon renewed, and the root of its second model.
async fn test_market() -> (TestMarket, Root) {
    let test_market = TestMarket::new(GameParams::default(), vec![]).await;
    let terms = Box::new(Economics {
        offer_lifetime_ms: 1000,
        ..test_market.client.overview().await.terms
    });
    let outcome = test_market.operator.transact(Transaction::Amend { version: 1, terms }).await;
    assert!(matches!(outcome, Ok(_) | Err(Refusal::Repeated)), "{outcome:?}");
    assert_eq!(test_market.client.overview().await.terms.offer_lifetime_ms, 1000);
    let mut other = manifest(&TINY, "other");
    other.image.root = tokens_root(&[1]);
    test_market.operator.register(other.clone()).await.unwrap();
    (test_market, other.root())
}

async fn open(test_market: &TestMarket, confinement: Confinement) -> (Server, TempDir) {
    let (outbox, jobs) = (tempfile::tempdir().unwrap(), mpsc::unbounded_channel().0);
    let (config, provider) =
        server_parts(test_market, test_market.defend(setup()), jobs, outbox.path());
    (Server::open_confined(config, provider, confinement).await.unwrap(), outbox)
}

/// What a process does as it starts.
async fn confine(test_market: &TestMarket, standby: Option<PartyKey>) -> Confinement {
    let process = test_market.server.start_process().await.unwrap();
    let version = test_market.server.confine(Some(TINY.root())).await.unwrap();
    test_market.server.name_standby(standby).await.unwrap();
    Confinement { process, version, standby }
}

async fn account(test_market: &TestMarket) -> AccountView {
    test_market.client.account(test_market.server.key()).await.unwrap()
}

async fn assert_posts_nothing(test_market: &TestMarket, server: &Server) {
    let has_looked = async || server.is_withdrawn() || account(test_market).await.offer.is_some();
    test_market.until("it had looked at its listing", has_looked).await;
    assert_eq!(account(test_market).await.offer, None, "it has undone the other's confinement");
}

/// The other process is to sell another model and has yet to make its offer, or is to retire.
#[tokio::test(flavor = "multi_thread")]
async fn a_renewal_does_not_undo_a_confinement() {
    for retires in [false, true] {
        let (test_market, other) = test_market().await;
        let (server, _outbox) = open(&test_market, confine(&test_market, None).await).await;
        test_market.server.confine((!retires).then_some(other)).await.unwrap();
        assert_posts_nothing(&test_market, &server).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_offer_of_a_server_that_stalled_as_it_started_undoes_no_confinement() {
    let (test_market, other) = test_market().await;
    let confinement = confine(&test_market, None).await;
    test_market.server.confine(Some(other)).await.unwrap();
    let (server, _outbox) = open(&test_market, confinement).await;
    assert_posts_nothing(&test_market, &server).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_takes_back_its_standby_and_its_speed_with_its_listing() {
    let ((test_market, _), standby) = (test_market().await, Some(PartyKey([7; 32])));
    let _server = open(&test_market, confine(&test_market, standby).await).await;
    let before = account(&test_market).await;

    test_market.server.name_standby(None).await.unwrap();
    test_market.server.declare(Speed::new(4)).await.unwrap();
    let stand_in = Offer { name: "stand-in".to_owned(), ..before.offer.clone().unwrap() };
    test_market.server.offer(Some(stand_in)).await.unwrap();
    test_market
        .until("it was listed again", async || account(&test_market).await.offer == before.offer)
        .await;
    let is_back = async || {
        let after = account(&test_market).await;
        (after.standby, after.speed) == (standby, before.speed)
    };
    test_market.until("it had its standby and its speed", is_back).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_live_servers_with_one_key_the_older_is_superseded_until_the_newer_has_stopped() {
    let (test_market, _) = test_market().await;
    let (older, _outbox) = open(&test_market, confine(&test_market, None).await).await;
    assert!(!older.is_superseded());
    let (newer, _outbox) = open(&test_market, confine(&test_market, None).await).await;
    test_market.until("the older had given way", async || older.is_superseded()).await;
    wait_for_renewals(&test_market).await;
    assert!(!newer.is_superseded());

    drop(newer);
    test_market.server.stop_process().await;
    test_market.until("the older was alone", async || !older.is_superseded()).await;
}

const NEW: Option<PartyKey> = Some(PartyKey([7; 32]));
const OLD: Option<PartyKey> = Some(PartyKey([8; 32]));

/// The seller starts the next process before it stops the last, which takes its listing back meanwhile.
#[tokio::test(flavor = "multi_thread")]
async fn a_server_opens_with_the_standby_that_it_was_started_with() {
    for standby in [NEW, None] {
        let (test_market, _) = test_market().await;
        let confinement = confine(&test_market, standby).await;
        test_market.server.name_standby(OLD).await.unwrap();
        let _server = open(&test_market, confinement).await;
        assert_eq!(account(&test_market).await.standby, standby);
    }
}

/// Waits until the offer has been posted three times more. One of those began and ended in that time.
async fn wait_for_renewals(test_market: &TestMarket) {
    let version = account(test_market).await.offer_version;
    test_market
        .until("it had renewed", async || account(test_market).await.offer_version > version + 2)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_with_no_standby_takes_its_listing_back_and_leaves_anothers_named() {
    let (test_market, _) = test_market().await;
    let _old = open(&test_market, confine(&test_market, None).await).await;
    confine(&test_market, NEW).await;
    wait_for_renewals(&test_market).await;
    assert_eq!(account(&test_market).await.standby, NEW);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_names_its_standby_again_though_its_offer_is_untouched() {
    let (test_market, _) = test_market().await;
    let _server = open(&test_market, confine(&test_market, NEW).await).await;
    test_market.server.name_standby(OLD).await.unwrap();
    wait_for_renewals(&test_market).await;
    assert_eq!(account(&test_market).await.standby, NEW);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_that_a_server_has_dropped_stays_dropped() {
    let (test_market, _) = test_market().await;
    let _old = open(&test_market, confine(&test_market, OLD).await).await;
    let newer = confine(&test_market, None).await;
    wait_for_renewals(&test_market).await;
    assert_eq!(account(&test_market).await.standby, None, "the older process has named it again");

    // An older process names it all the same if the newer one is paused for long.
    let _new = open(&test_market, newer).await;
    test_market.server.name_standby(OLD).await.unwrap();
    let is_dropped = async || account(&test_market).await.standby.is_none();
    test_market.until("the newer process had dropped it again", is_dropped).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_older_process_names_its_standby_again_once_the_newer_has_stopped() {
    let (test_market, _) = test_market().await;
    let _old = open(&test_market, confine(&test_market, OLD).await).await;
    confine(&test_market, None).await;
    test_market.server.stop_process().await;
    let is_named = async || account(&test_market).await.standby == OLD;
    test_market.until("it had named its standby", is_named).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_model_that_is_registered_again_keeps_its_floor_speed_and_may_differ_in_nothing_else() {
    let test_market = TestMarket::new(GameParams::default(), vec![]).await;
    let registered = test_market.client.models().await;
    let mut newer = registered[0].clone();
    newer.floor.attention_ns = 0;
    test_market.operator.register(newer.clone()).await.unwrap();
    newer.context -= 1;
    test_market.operator.register(newer).await.unwrap_err();
    assert_eq!(test_market.client.models().await, registered);
}
