//! A crowd that sends the judge all that its clients let it, and rogues that send more.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::time::timeout;
use tollgate_adversary::{Mob, Play};
use tollgate_client::{Client, News, Party};
use tollgate_player_runtime::{PartyNo, PlayerRuntime};
use tollgate_protocol::{
    AnswerId, AnswerNo, AssertionNo, Batch, ClusterId, Dissection, Equivocation, Event,
    Fingerprint, GameParams, Identity, Move, PartyKey, SignedTokens, Topics, Transaction, encode,
    encoded_len,
};
use tollgate_wire::Submission;

use super::{Actor, sleep_ms};
use crate::scenario::{Flood, Junk, Rogue};
use crate::world::Node;

/// How many full batches each party keeps waiting for an answer.
const OUTSTANDING_BATCHES: usize = 48;

impl Actor {
    pub(super) async fn overload(self, flood: &Flood) {
        let identities = self.world.scenario.identities(self.node);
        let junk = Vec::from_iter(flood.junk.iter().cycle().take(flood.parties));
        let share = flood.parties / flood.connections;
        for (identities, junk) in identities.chunks(share).zip(junk.chunks(share)) {
            let client = self.client_on(self.interface().with_tickets_of(identities[0].key()));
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
        let client = self.client();
        for (&rogue, party) in flood.rogues.iter().zip(identities.iter().step_by(share).cycle()) {
            let stranger = Identity::from_secret(self.world.rng.bytes());
            let signer = if rogue.is_bonded { party } else { &stranger };
            let batch = signer
                .sign_batch(client.cluster(), Batch { transactions: rogue.junk.full_batch() });
            tokio::spawn(self.clone().go_rogue(
                client.clone(),
                rogue,
                signer.key(),
                encode(&batch).into(),
            ));
        }
        self.milestones.lock().has_attack_ended = true;
    }

    async fn send_junk(self, party: Party, junk: Junk) {
        let transactions = junk.full_batch();
        while self.milestones.lock().healed_at_ms.is_none() {
            if self.world.conditions.lock().is_flooded {
                party.transact_all(transactions.clone()).await;
            } else {
                sleep_ms(200).await;
            }
        }
    }

    /// `client` only says who leads.
    async fn go_rogue(self, client: Client, rogue: Rogue, signer: PartyKey, batch: Bytes) {
        while self.milestones.lock().healed_at_ms.is_none() {
            let leader = client.leader().map(|leader| leader as usize);
            let Some(leader) = leader.filter(|_| self.world.conditions.lock().is_flooded) else {
                sleep_ms(200).await;
                continue;
            };
            let (batches, for_ms) =
                if rogue.hangs_up { (8, 100) } else { (OUTSTANDING_BATCHES, 2000) };
            let submit = |id| Submission::new(id as u64, None, batch.clone());
            let submissions = stream::iter(Vec::from_iter((0..batches).map(submit)));
            let judge = self.interface().with_tickets_of(signer).judge(Node::REPLICAS[leader]);
            let acks = judge.submit(submissions.chain(stream::pending()).boxed());
            _ = timeout(Duration::from_millis(for_ms), acks.take(batches).count()).await;
            self.world.history.lock().story.count("rogue streams");
        }
    }

    async fn challenge_everything(self, parties: Vec<Party>) {
        let client = parties[0].client().clone();
        let mob = Mob::new(self.world.scenario.cheat());
        let setup = mob.setup(self.setup(&client).await);
        let player_runtime = PlayerRuntime::prosecute(&client, parties.clone(), setup);
        let mut feed = client.feed(Topics { claims: true, ..Topics::default() });
        loop {
            let News::Events { events, .. } = feed.next().await else { continue };
            for event in events {
                let Event::Claimed(claim) = event else { continue };
                for party in &parties {
                    let play = self.world.rng.choose(&[Play::Prompt, Play::Prompt, Play::Scatter]);
                    mob.enrol(party.key(), claim.answer, play);
                }
                let everyone = (0..parties.len() as u32).map(PartyNo).collect();
                let fetched = super::challengers::fetch(client.clone(), claim.answer);
                let player_runtime = player_runtime.clone();
                tokio::spawn(async move {
                    if let Some(transcript) = fetched.await {
                        player_runtime.challenge(transcript, everyone);
                    }
                });
            }
        }
    }
}

impl Junk {
    fn full_batch(self) -> Vec<Transaction> {
        let transaction = self.transact();
        let count = Batch::ROOM / Batch::room_for(encoded_len(&transaction));
        vec![transaction; count]
    }

    pub(crate) fn transact(self) -> Transaction {
        let answer = AnswerNo(u64::MAX);
        let stating = |fingerprints| {
            let dissection = Dissection::Stated(vec![Fingerprint([0; 16]); fingerprints].into());
            Transaction::Move(Move { answer, reply_to: AssertionNo(0), segment: 0, dissection })
        };
        match self {
            // It nearly fills a transaction, and so still reaches the log.
            Self::Dissections => stating(usize::from(GameParams::MAX_ARITY) - 10),
            Self::Picks => stating(0),
            Self::Challenges => Transaction::challenge(answer),
            Self::Contradictions => {
                let excerpt = SignedTokens { id: AnswerId([0; 32]), start: 0, tokens: vec![0] };
                // It is signed for another cluster, which takes a whole check to find out.
                let excerpt =
                    Identity::from_secret([0; 32]).sign(ClusterId(<_>::default()), excerpt);
                Transaction::Contradict(Equivocation { answer, excerpt, leaf: None }.into())
            }
        }
    }
}
