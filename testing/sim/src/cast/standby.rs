//! The standby that both servers name.

use std::sync::Arc;

use tollgate_adversary::{Rng, made_up_reply};
use tollgate_client::{News, Party};
use tollgate_player::{Honest, Vouching};
use tollgate_player_runtime::PlayerRuntime;
use tollgate_protocol::{
    AnswerNo, AnswerRef, Bisection, Event, PartyKey, Scope, Side, Topics, Transaction, Turn,
};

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
            return self.volunteer_and_lie(party, servers).await;
        }
        let mut setup = self.setup(&client).await;
        // A standby that is only as fast as one server has no time for another.
        if scenario.party_machine.is_none() {
            servers.extend(keys(Node::CHEATER));
            setup.strategy = Arc::new(Vouching(Honest::single_threaded(MODEL.clone())));
        }
        let _player_runtime = PlayerRuntime::stand_by(&client, party, &servers, setup);
        std::future::pending().await
    }

    /// Enrols in every contest, and sends a made-up move for its servers' demands as well as its own.
    async fn volunteer_and_lie(&self, party: Party, servers: Vec<PartyKey>) {
        let topics = Topics { servers: servers.into_iter().collect(), ..Topics::default() };
        let mut feed = party.client().feed(topics);
        loop {
            let News::Events { events, .. } = feed.next().await else { continue };
            for event in events {
                match event {
                    Event::Asserted { answer, assertion, .. }
                        if assertion.dissection.is_empty() =>
                    {
                        let enrolment = Transaction::StandBy { answer, contest: assertion.parent };
                        let party = party.clone();
                        tokio::spawn(async move { party.transact(enrolment).await });
                    }
                    Event::Demanded { answer, server, side: Side::Server, .. } => {
                        tokio::spawn(self.clone().lie_for(server, answer, party.clone()));
                    }
                    _ => {}
                }
            }
        }
    }

    async fn lie_for(self, server: PartyKey, answer: AnswerNo, standby: Party) {
        let owed = standby.client().pending_moves(server, Scope::Only(vec![answer])).await;
        let mut bisection = self.world.scenario.bisection();
        if self.world.scenario.genesis.settings.arity > Bisection::HIGHEST_FIXED_ARITY
            && let Some(view) = standby.client().answer(AnswerRef::No(answer)).await
        {
            bisection = bisection.fitted_to(view.lengths);
        }
        let rng = &mut Rng::new(self.world.rng.number(), &[]);
        let replies = owed.iter().filter(|it| matches!(it.turn, Turn::Reply(_)));
        let lies = replies.map(|it| made_up_reply(bisection, it, rng));
        let lies = Vec::from_iter(lies);
        self.world.history.lock().story.count_many("lies of a standby", lies.len() as u64);
        standby.transact_all(lies).await;
    }
}
