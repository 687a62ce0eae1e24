//! A mirror follows every run. It must accuse nobody, and in the end have verified everything.

use std::sync::Arc;

use tokio::sync::watch;
use tollgate_judge_state::LocalHost;
use tollgate_mirror::{Config, Mirror, Status};

use super::Actor;
use crate::checks::require;
use crate::world::{Drive, Processor};

impl Actor {
    pub(super) async fn mirror(self) {
        let Self { world, node, .. } = &self;
        let drive = Drive::new(world, *node);
        let cpu = Processor::new(world, *node);
        let config = Config {
            genesis: world.scenario.genesis.clone(),
            judge: Arc::new(self.interface()),
            is_admitted: false,
            upstream: None,
            seed: world.rng.number(),
            host: LocalHost { log: drive.clone(), state: drive.clone(), cpu },
            folder: drive,
            history: None,
        };
        let running = async {
            let mirror = Mirror::open(config).await?;
            tokio::spawn(self.clone().follow_mirror(mirror.status()));
            mirror.run().await
        };
        let result = running.await;
        require!(world.history.lock().story, Survival, result.is_ok(), "{node}: {result:?}");
    }

    async fn follow_mirror(self, mut status: watch::Receiver<Status>) {
        let mut skipped = status.borrow().skipped;
        while status.changed().await.is_ok() {
            let status = status.borrow_and_update().clone();
            let mut milestones = self.milestones.lock();
            milestones.mirrored = status.verified;
            milestones.mirror_has_heard_of = milestones.mirror_has_heard_of.max(status.signed);
            drop(milestones);
            let story = &mut self.world.history.lock().story;
            require!(story, Verifiability, status.deviation.is_none(), "{:?}", status.deviation);
            require!(story, Verifiability, !status.restored, "the mirror has stopped for no loss");
            if std::mem::replace(&mut skipped, status.skipped) < status.skipped {
                story.count("snapshots that the mirror took");
            }
        }
    }
}
