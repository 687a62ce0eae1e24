//! X16. A server wakes, and finds what another process with its key has done meanwhile.

use tempfile::TempDir;
use tokio::sync::mpsc;
use tollgate_player::manifest;
use tollgate_protocol::{AccountView, Act, Offer, PartyKey, Refusal, Root, Settings, Speed, Terms};
use tollgate_server::Server;
use tollgate_vm::tokens_root;

use crate::hardships::server_parts;
use crate::town::{TINY, Town, setup};

/// A town whose offers are soon renewed, and the root of its second model.
async fn town() -> (Town, Root) {
    let town = Town::new(Settings::default(), vec![]).await;
    let terms = Box::new(Terms { offer_lifetime_ms: 1000, ..town.client.overview().await.terms });
    let outcome = town.operator.act(Act::Amend { version: 1, terms }).await;
    assert!(matches!(outcome, Ok(_) | Err(Refusal::Repeated)), "{outcome:?}");
    let mut other = manifest(&TINY, "other");
    other.image.root = tokens_root(&[1]);
    town.operator.register(other.clone()).await.unwrap();
    (town, other.root())
}

async fn open(town: &Town, confined_at: u64) -> (Server, TempDir) {
    let (outbox, jobs) = (tempfile::tempdir().unwrap(), mpsc::unbounded_channel().0);
    let (config, provider) = server_parts(town, town.defend(setup()), jobs, outbox.path());
    (Server::open_confined(config, provider, confined_at).await.unwrap(), outbox)
}

async fn confine(town: &Town) -> u64 {
    town.server.confine(Some(TINY.root())).await.unwrap()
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
        let (server, _outbox) = open(&town, confine(&town).await).await;
        town.server.confine((!retires).then_some(other)).await.unwrap();
        assert_posts_nothing(&town, &server).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_the_first_offer_of_a_server_that_stalled_as_it_started() {
    let (town, other) = town().await;
    let confined_at = confine(&town).await;
    town.server.confine(Some(other)).await.unwrap();
    let (server, _outbox) = open(&town, confined_at).await;
    assert_posts_nothing(&town, &server).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_takes_back_its_standby_and_its_speed_with_its_listing() {
    let ((town, _), standby) = (town().await, Some(PartyKey([7; 32])));
    town.server.name_standby(standby).await.unwrap();
    let _server = open(&town, confine(&town).await).await;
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
