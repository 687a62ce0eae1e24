//! A crowd that tries to keep honest parties out by taking every connection slot.

use std::time::Duration;

use futures::StreamExt;
use tokio::time::timeout;
use tollgate_client::{Client, News};
use tollgate_protocol::{Event, Identity, PartyKey, Topics, Transaction};
use tollgate_wire::{Dial, Pace, REPLICAS, ReplicaId};

use super::{Actor, sleep_ms};
use crate::scenario::Crowd;
use crate::world::Node;

const DIAL_TIMEOUT: Duration = Duration::from_secs(2);

impl Actor {
    pub(super) async fn crowd_the_ports(self, crowd: Crowd) {
        let bonded = self.world.scenario.identities(self.node);
        let greedy = (1..Crowd::CONNECTIONS_OF_A_GREEDY_KEY).flat_map(|_| &bonded[..crowd.greedy]);
        let accounts = self.world.scenario.identities(Node::GATEWAY).into_iter().rev();
        let strangers = (0..crowd.accounts).map(|_| PartyKey(self.world.rng.bytes()));
        let visitors = accounts.take(crowd.accounts).map(|it| it.key()).chain(strangers);
        let staying = bonded.iter().chain(greedy).map(|it| (it.key(), true));
        for (key, stays) in staying.chain(visitors.map(|key| (key, false))) {
            for replica in 0..REPLICAS as ReplicaId {
                tokio::spawn(self.clone().keep_dialling(crowd, key, replica, stays));
            }
        }
        let client = self.client();
        let challenging = self.challenge_and_stall(&client, &bonded[..crowd.disputants]);
        tokio::select! {
            biased;
            () = self.wait_until_healed() => {}
            () = challenging => {}
        }
        self.milestones.lock().has_attack_ended = true;
    }

    async fn wait_until_healed(&self) {
        while self.milestones.lock().healed_at_ms.is_none() {
            sleep_ms(200).await;
        }
    }

    async fn keep_dialling(self, crowd: Crowd, key: PartyKey, replica: ReplicaId, stays: bool) {
        let interface = self.interface().with_tickets_of(key);
        let dialling = async {
            loop {
                sleep_ms(self.world.rng.within(0..=crowd.redial_ms)).await;
                if let Ok(Ok(judge)) = timeout(DIAL_TIMEOUT, interface.dial(replica)).await
                    && stays
                {
                    judge.heartbeats(Pace::Resting).count().await;
                }
            }
        };
        tokio::select! {
            biased;
            () = self.wait_until_healed() => {}
            () = dialling => {}
        }
    }

    async fn challenge_and_stall(&self, client: &Client, disputants: &[Identity]) {
        let mut feed = client.feed(Topics { claims: true, ..Topics::default() });
        loop {
            let News::Events { events, .. } = feed.next().await else { continue };
            for event in events.into_iter().filter(|_| self.world.rng.one_in(3)) {
                let Event::Claimed(claim) = event else { continue };
                for disputant in disputants {
                    let party = client.party(disputant.clone());
                    let challenge = Transaction::challenge(claim.answer);
                    tokio::spawn(async move { party.transact(challenge).await });
                }
            }
        }
    }
}
