//! Who sits for audits: honest watchers, and some of the mob.

use tollgate_adversary::Shirker;
use tollgate_client::Party;
use tollgate_player_runtime::PlayerRuntime;

use super::{Actor, sleep_ms};

const REVIEW_MS: u64 = 1000;

impl Actor {
    /// Keeps a seat for each of an honest watcher's `parties`.
    pub(super) fn hold_seats(&self, parties: &[Party]) {
        let scenario = &self.world.scenario;
        if scenario.auditing.is_none_or(|auditing| auditing.has_no_honest_seat) {
            return;
        }
        let model = scenario.manifest.root();
        for party in parties {
            let party = party.clone();
            tokio::spawn(async move {
                loop {
                    // One that has lost a bond may be unable to afford another.
                    let _ = party.seat(model, true).await;
                    sleep_ms(REVIEW_MS).await;
                }
            });
        }
    }

    /// Seats those of the mob that are to sit, and takes the shirker out of its `parties`.
    pub(super) fn seat_rogues(&self, parties: &mut Vec<Party>) {
        let Some(auditing) = self.world.scenario.auditing else { return };
        if auditing.has_mob_seat {
            tokio::spawn(self.clone().sit_for_a_while(parties[0].clone()));
        }
        if let Some(shirk) = auditing.shirk {
            let (actor, party) = (self.clone(), parties.pop().expect("the shirker is last"));
            tokio::spawn(async move {
                let client = party.client().clone();
                let honest = actor.setup(&client).await;
                let setup = Shirker::setup(actor.world.scenario.cheat(), shirk, honest);
                let _player_runtime = PlayerRuntime::prosecute(&client, vec![party.clone()], setup);
                actor.sit_for_a_while(party).await;
                std::future::pending::<()>().await;
            });
        }
    }

    /// A rogue takes no new seat once the faults are over, or it could keep a run from ending.
    async fn sit_for_a_while(self, party: Party) {
        let (rng, model) = (&self.world.rng, self.world.scenario.manifest.root());
        while self.milestones.lock().healed_at_ms.is_none() {
            let _ = party.seat(model, !rng.one_in(4)).await;
            sleep_ms(rng.within(1..=4 * REVIEW_MS)).await;
        }
    }
}
