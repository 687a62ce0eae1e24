//! X16. A server wakes, and finds what another process with its key has done meanwhile.

use tempfile::TempDir;
use tokio::sync::mpsc;
use tollgate_player::manifest;
use tollgate_protocol::{AccountView, Act, Offer, PartyKey, Refusal, Root, Settings, Speed, Terms};
use tollgate_server::{Confinement, Server};
use tollgate_vm::tokens_root;

use crate::hardships::server_parts;
use crate::town::{TINY, Town, setup};

/// A town whose offers are soon renewed, and the root of its second model.
async fn town() -> (Town, Root) {
    let town = Town::new(Settings::default(), vec![]).await;
    let terms = Box::new(Terms { offer_lifetime_ms: 1000, ..town.client.overview().await.terms });
    let outcome = town.operator.act(Act::Amend { version: 1, terms }).await;
    assert!(matches!(outcome, Ok(_) | Err(Refusal::Repeated)), "{outcome:?}");
    assert_eq!(town.client.overview().await.terms.offer_lifetime_ms, 1000);
    let mut other = manifest(&TINY, "other");
    other.image.root = tokens_root(&[1]);
    town.operator.register(other.clone()).await.unwrap();
    (town, other.root())
}

async fn open(town: &Town, confinement: Confinement) -> (Server, TempDir) {
    let (outbox, jobs) = (tempfile::tempdir().unwrap(), mpsc::unbounded_channel().0);
    let (config, provider) = server_parts(town, town.defend(setup()), jobs, outbox.path());
    (Server::open_confined(config, provider, confinement).await.unwrap(), outbox)
}

/// What a process does as it starts.
async fn confine(town: &Town, standby: Option<PartyKey>) -> Confinement {
    let version = town.server.confine(Some(TINY.root())).await.unwrap();
    town.server.name_standby(standby).await.unwrap();
    Confinement { version, standby }
}

async fn account(town: &Town) -> AccountView {
    town.client.account(town.server.key()).await.unwrap()
}

async fn assert_posts_nothing(town: &Town, server: &Server) {
    let has_looked = async || server.is_withdrawn() || account(town).await.offer.is_some();
    town.until("it had looked at its listing", has_looked).await;
    assert_eq!(account(town).await.offer, None, "it has undone the other's confinement");
}

/// The other process is to sell another model and has yet to make its offer, or is to retire.
#[tokio::test(flavor = "multi_thread")]
async fn a_renewal_does_not_undo_a_confinement() {
    for retires in [false, true] {
        let (town, other) = town().await;
        let (server, _outbox) = open(&town, confine(&town, None).await).await;
        town.server.confine((!retires).then_some(other)).await.unwrap();
        assert_posts_nothing(&town, &server).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_the_first_offer_of_a_server_that_stalled_as_it_started() {
    let (town, other) = town().await;
    let confinement = confine(&town, None).await;
    town.server.confine(Some(other)).await.unwrap();
    let (server, _outbox) = open(&town, confinement).await;
    assert_posts_nothing(&town, &server).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_takes_back_its_standby_and_its_speed_with_its_listing() {
    let ((town, _), standby) = (town().await, Some(PartyKey([7; 32])));
    let _server = open(&town, confine(&town, standby).await).await;
    let before = account(&town).await;

    town.server.name_standby(None).await.unwrap();
    town.server.declare(Speed::new(4)).await.unwrap();
    let stand_in = Offer { name: "stand-in".to_owned(), ..before.offer.clone().unwrap() };
    town.server.offer(Some(stand_in)).await.unwrap();
    town.until("it was listed again", async || account(&town).await.offer == before.offer).await;
    let is_back = async || {
        let after = account(&town).await;
        (after.standby, after.speed) == (standby, before.speed)
    };
    town.until("it had its standby and its speed", is_back).await;
}

const NEW: Option<PartyKey> = Some(PartyKey([7; 32]));
const OLD: Option<PartyKey> = Some(PartyKey([8; 32]));

/// The seller starts the next process before it stops the last, which takes its listing back meanwhile.
#[tokio::test(flavor = "multi_thread")]
async fn a_server_opens_with_the_standby_that_it_was_started_with() {
    for standby in [NEW, None] {
        let (town, _) = town().await;
        let confinement = confine(&town, standby).await;
        town.server.name_standby(OLD).await.unwrap();
        let _server = open(&town, confinement).await;
        assert_eq!(account(&town).await.standby, standby);
    }
}

/// Waits until the offer has been posted three times more. One of those began and ended in that time.
async fn wait_for_renewals(town: &Town) {
    let version = account(town).await.offer_version;
    town.until("it had renewed", async || account(town).await.offer_version > version + 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_with_no_standby_takes_its_listing_back_and_leaves_anothers_named() {
    let (town, _) = town().await;
    let _old = open(&town, confine(&town, None).await).await;
    town.server.name_standby(NEW).await.unwrap();
    confine(&town, NEW).await;
    wait_for_renewals(&town).await;
    assert_eq!(account(&town).await.standby, NEW);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_names_its_standby_again_though_its_offer_is_untouched() {
    let (town, _) = town().await;
    let _server = open(&town, confine(&town, NEW).await).await;
    town.server.name_standby(OLD).await.unwrap();
    wait_for_renewals(&town).await;
    assert_eq!(account(&town).await.standby, NEW);
}

/// W53. The older process has named its standby again, and has then been stopped.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the standby that it dropped is named")]
async fn a_standby_that_a_server_has_dropped_stays_dropped() {
    let (town, _) = town().await;
    town.server.name_standby(OLD).await.unwrap();
    let _server = open(&town, confine(&town, None).await).await;
    confine(&town, OLD).await;
    wait_for_renewals(&town).await;
    assert!(account(&town).await.standby.is_none(), "the standby that it dropped is named");
}
