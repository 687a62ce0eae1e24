//! The standby that both servers name.

use std::sync::Arc;

use tollgate_client::{News, Party};
use tollgate_player::{Honest, Vouching};
use tollgate_player_runtime::PlayerRuntime;
use tollgate_protocol::{Event, PartyKey, Root, Topics, Transaction};

use super::Actor;
use crate::scenario::{MODEL, Standby};
use crate::world::Node;

impl Actor {
    pub(super) async fn stand_by(self) {
        let (client, mut parties) = self.connect();
        let party = parties.remove(0);
        let scenario = &self.world.scenario;
        let keys = |node| scenario.identities(node).into_iter().map(|it| it.key());
        let mut servers = Vec::from_iter(keys(Node::SERVER));
        if scenario.standby == Some(Standby::Lying) {
            servers.extend(keys(Node::CHEATER));
            return self.lodge_lies(party, servers).await;
        }
        let mut setup = self.setup(&client).await;
        // A standby that is only as fast as one server has no time for another.
        if scenario.party_machine.is_none() {
            servers.extend(keys(Node::CHEATER));
            setup.strategy = Arc::new(Vouching(Honest::single_threaded(MODEL.clone())));
        }
        let servers = servers.into_iter().map(|server| (server, party.clone())).collect();
        let _player_runtime = PlayerRuntime::stand_by(&client, servers, setup);
        std::future::pending().await
    }

    async fn lodge_lies(&self, party: Party, servers: Vec<PartyKey>) {
        let topics = Topics { servers: servers.into_iter().collect(), ..Topics::default() };
        let mut feed = party.client().feed(topics);
        loop {
            let News::Events { events, .. } = feed.next().await else { continue };
            for event in events {
                let Event::Demanded { answer, interval, .. } = event else { continue };
                let cuts = self.world.scenario.bisection().cuts(interval);
                let roots = cuts.map(|_| Root::from(self.world.rng.bytes::<32>())).collect();
                let party = party.clone();
                tokio::spawn(async move {
                    party.transact(Transaction::Dissect { answer, interval, roots }).await
                });
            }
        }
    }
}
