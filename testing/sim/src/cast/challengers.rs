//! Honest watchers, and the mob.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join;
use futures::{StreamExt, stream};
use tollgate_adversary::Mob;
use tollgate_client::{News, Party};
use tollgate_player_runtime::{PartyNo, PlayerRuntime, Setup};
use tollgate_protocol::{
    AnswerNo, AnswerRef, Batch, By, Event, GameView, Side, Speed, Status, Topics, Transaction,
    Transcript, encode,
};
use tollgate_watcher::{Checked, Config, Watcher};
use tollgate_wire::{MIN_CREDIT, Submission};

use super::{Actor, sleep_ms};
use crate::scenario::{Junk, Kind};
use crate::world::Node;

/// How many batches a flood sends at once, five times a second.
const FLOOD_BATCHES: usize = 40;

impl Actor {
    /// It keeps no bookmark, so every start is one on an empty disk.
    pub(super) async fn watch(self) {
        let (client, parties) = self.connect();
        self.number_process(&parties[0]).await;
        let lot = self.world.scenario.watchers_volunteer().then(|| self.world.rng.bytes());
        let setup = Setup { lot, ..self.setup(&client).await };
        let all = (0..parties.len() as u32).map(PartyNo);
        let identity = parties[0].identity().clone();
        let keys = Vec::from_iter(parties.iter().map(Party::key));
        let speed = self.speed(&setup, Side::Challenger);
        let player_runtime = PlayerRuntime::prosecute(&client, parties.clone(), setup);
        for party in parties.iter().filter(|_| speed > Speed::FLOOR) {
            // It is refused only before the market is open, and is then tried again.
            while player_runtime.declare(party, speed).await.is_err() {
                sleep_ms(100).await;
            }
        }
        self.hold_seats(&parties);
        let checks_unasked = self.world.scenario.watchers_check_unasked();
        let (accuser, world) = (player_runtime.clone(), self.world.clone());
        let accuse = move |wrong: Arc<Transcript>| {
            for &key in &keys {
                world.history.lock().handle_finding(&world.scenario, key, &wrong);
            }
            accuser.challenge(wrong, all.clone().collect());
        };
        let config = Config {
            identity,
            seats: parties,
            from: AnswerNo(0),
            first_unseen: AnswerNo(0),
            checked: Checked::default(),
            mirror: None,
            select: Arc::new(move |_| checks_unasked),
            replays: Arc::new(|_| true),
            accuse: Arc::new(accuse),
        };
        let _watcher = Watcher::start(&client, player_runtime, config);
        std::future::pending().await
    }

    /// Challenges right answers and wrong ones alike, at once or at any time in their windows.
    pub(super) async fn harass(self) {
        let ((client, mut parties), world) = (self.connect(), &self.world);
        self.seat_rogues(&mut parties);
        let (scenario, rng, mob) = (&world.scenario, &world.rng, Mob::new(world.scenario.cheat()));
        let setup = mob.setup(self.setup(&client).await);
        let player_runtime = PlayerRuntime::prosecute(&client, parties.clone(), setup);
        if scenario.attack.is_none() {
            tokio::spawn(self.clone().flood(parties[0].clone()));
            tokio::spawn(self.clone().overdraw(parties[0].clone()));
        }
        let has_orphans = scenario.server_lost_at_ms.is_some() || scenario.consents.is_some();
        let cheater = scenario.identities(Node::CHEATER)[0].key();
        let mut feed = client.feed(Topics { claims: true, ..Topics::default() });
        loop {
            let News::Events { events, .. } = feed.next().await else { continue };
            for event in events {
                let Event::Claimed(claim) = event else { continue };
                // Its challenge of a lie would cover for the watchers.
                if scenario.consents.is_some() && claim.server == cheater {
                    continue;
                }
                let challenged_at_ms = scenario.comeback.as_ref().map(|it| it.challenged_at_ms);
                if challenged_at_ms == Some(None) {
                    continue;
                }
                let opened_at_ms = self.milestones.lock().opened_at_ms.unwrap_or_default();
                let together_ms = challenged_at_ms
                    .flatten()
                    .map(|it| (opened_at_ms + it).saturating_sub(world.now_ms()));
                let fetched = fetch(client.clone(), claim.answer).shared();
                for (no, party) in (0..).zip(&parties).filter(|_| {
                    scenario.is_siege() || has_orphans || together_ms.is_some() || rng.one_in(4)
                }) {
                    mob.enrol(party.key(), claim.answer, rng.choose(&scenario.plays));
                    let window_ms = scenario.genesis.settings.challenge_window_ms;
                    let delay_ms =
                        if has_orphans || rng.one_in(4) { rng.within(0..=window_ms) } else { 0 };
                    let delay_ms = together_ms.unwrap_or(delay_ms);
                    if scenario.kind == Kind::Rematches {
                        tokio::spawn(self.clone().play_again(party.clone(), claim.answer));
                    }
                    let (player_runtime, fetched) = (player_runtime.clone(), fetched.clone());
                    tokio::spawn(async move {
                        if let (Some(transcript), ()) = join(fetched, sleep_ms(delay_ms)).await {
                            player_runtime.challenge(transcript, vec![PartyNo(no)]);
                        }
                    });
                }
            }
        }
    }

    /// Begins a second game once the party's first has timed out, if the window is still open.
    async fn play_again(self, party: Party, answer: AnswerNo) {
        let is_timeout = |game: &GameView| {
            game.party == party.key() && game.verdict.is_some_and(|it| it.by == By::Timeout)
        };
        let read = || party.client().answer_in_full(AnswerRef::No(answer));
        while let Some(view) = read().await.filter(|it| it.status == Status::Pending) {
            if view.games.items.iter().any(is_timeout) {
                let again = Transaction::ChallengeAgain { answer, refunds: false, serial: 1 };
                if party.transact(again).await.is_ok() {
                    self.world.history.lock().story.count("second games");
                }
                return;
            }
            sleep_ms(1000).await;
        }
    }

    /// Sends full batches of moves that pass every check before the log, and fail in the rules.
    async fn flood(self, party: Party) {
        let (client, batch) =
            (party.client(), Batch { transactions: vec![Junk::Dissections.transact()] });
        let batch = Bytes::from(encode(&party.identity().sign_batch(client.cluster(), batch)));
        loop {
            if self.world.conditions.lock().is_flooded {
                for _ in 0..FLOOD_BATCHES {
                    let (client, batch) = (client.clone(), batch.clone());
                    // A flooder does not try again, and so adds no more than this at a failover.
                    let attempt = async move { client.submit(batch).await };
                    tokio::spawn(tokio::time::timeout(std::time::Duration::from_secs(1), attempt));
                }
            }
            sleep_ms(200).await;
        }
    }

    /// Once the faults are over, sends a replica far more than a stream's first credit, and waits for
    /// every answer. A client never does the one, and a rogue never does the other.
    async fn overdraw(self, party: Party) {
        while self.milestones.lock().healed_at_ms.is_none() {
            sleep_ms(200).await;
        }
        let batch = Batch { transactions: vec![Junk::Dissections.transact()] };
        let count = 3 * MIN_CREDIT / batch.cost();
        let batch =
            Bytes::from(encode(&party.identity().sign_batch(party.client().cluster(), batch)));
        let submit = move |id| Submission::new(id, None, batch.clone());
        let submissions = stream::iter(0..count).map(submit).chain(stream::pending());
        let judge = self
            .interface()
            .with_tickets_of(party.key())
            .judge(self.world.rng.choose(&Node::REPLICAS));
        let answered = judge.submit(submissions.boxed()).take(count as usize).count().await;
        if answered as u64 == count {
            self.world.history.lock().story.count("overdrawn streams");
        }
    }
}

/// An answer's transcript, unless that has been pruned.
pub(super) async fn fetch(
    client: tollgate_client::Client,
    answer: AnswerNo,
) -> Option<Arc<Transcript>> {
    client.transcripts_of(vec![answer]).await.pop().map(Arc::new)
}
