//! A crowd that sends the judge all that its clients let it.

use std::sync::Arc;

use tollgate_adversary::{Mob, Play};
use tollgate_advocate::{Advocate, PartyNo};
use tollgate_client::{News, Party};
use tollgate_protocol::{
    Act, AnswerNo, Batch, Event, Interval, NodeIndex, Root, Settings, StepIndex, Topics,
    encoded_len,
};

use super::{Actor, sleep_ms};
use crate::scenario::{Flood, Junk};

/// How many full batches each party keeps waiting for an answer.
const OUTSTANDING_BATCHES: usize = 48;

impl Actor {
    pub(super) async fn overload(self, flood: &Flood) {
        let identities = self.world.scenario.identities(self.node);
        let junk = Vec::from_iter(flood.junk.iter().cycle().take(flood.parties));
        let share = flood.parties / flood.connections;
        for (identities, junk) in identities.chunks(share).zip(junk.chunks(share)) {
            let client = self.client();
            let parties = Vec::from_iter(identities.iter().map(|it| client.party(it.clone())));
            for (party, &&junk) in parties.iter().zip(junk) {
                for _ in 0..OUTSTANDING_BATCHES {
                    tokio::spawn(self.clone().send_junk(party.clone(), junk));
                }
            }
            if flood.plays_games {
                tokio::spawn(self.clone().challenge_everything(parties));
            }
        }
        self.milestones.lock().has_attack_ended = true;
    }

    async fn send_junk(self, party: Party, junk: Junk) {
        let act = junk.act();
        let acts = vec![act.clone(); Batch::ROOM / Batch::room_for(encoded_len(&act))];
        while self.milestones.lock().healed_at_ms.is_none() {
            if self.world.conditions.lock().is_flooded {
                party.act_all(acts.clone()).await;
            } else {
                sleep_ms(200).await;
            }
        }
    }

    async fn challenge_everything(self, parties: Vec<Party>) {
        let client = parties[0].client().clone();
        let mob = Mob::new(self.world.scenario.cheat());
        let setup = mob.setup(self.setup(&client).await);
        let advocate = Advocate::prosecute(&client, parties.clone(), setup);
        let mut feed = client.feed(Topics { claims: true, ..Topics::default() });
        loop {
            let News::Events { events, .. } = feed.next().await else { continue };
            for event in events {
                let Event::Claimed(claim) = event else { continue };
                for party in &parties {
                    let play = self.world.luck.choose(&[Play::Prompt, Play::Prompt, Play::Scatter]);
                    mob.enrol(party.key(), claim.answer, play);
                }
                advocate.challenge(claim, (0..parties.len() as u32).map(PartyNo).collect());
            }
        }
    }
}

impl Junk {
    pub(super) fn act(self) -> Act {
        let answer = AnswerNo(u64::MAX);
        match self {
            Self::Dissections => Act::Dissect {
                answer,
                interval: Interval::of_step(NodeIndex(0), StepIndex(0)),
                roots: Arc::from(vec![Root::from([0; 32]); Settings::MAX_ARITY.into()]),
            },
            Self::Picks => Act::Pick { answer, round: 0, segment: 0 },
            Self::Challenges => Act::Challenge { answer },
        }
    }
}
