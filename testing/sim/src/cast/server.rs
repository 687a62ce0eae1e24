//! The honest server and the cheater.

use std::sync::Arc;

use tollgate_adversary::{Assignment, Forger, Forgery};
use tollgate_model::Engine;
use tollgate_player::Trace;
use tollgate_player_runtime::{PlayerRuntime, Speeds, Workers};
use tollgate_protocol::{Identity, Side, Task};
use tollgate_server::{Config, Finished, Job, Limits, Next, Progress, Provider, Runner, Server};

use super::{Actor, sleep_ms};
use crate::checks::{Promise, require};
use crate::scenario::{MODEL, STAKE};
use crate::world::{Drive, Node, World};

impl Actor {
    pub(super) async fn sell(self) {
        let (Self { world, node, .. }, (client, parties)) = (&self, self.connect());
        self.number_process(&parties[0]).await;
        let mut setup = self.setup(&client).await;
        let mut runner: Arc<dyn Runner> = Arc::new(Dripper(world.clone()));
        let mut speeds = Speeds::exactly(self.speed(&setup, Side::Server));
        if *node == Node::CHEATER {
            speeds = Speeds::least_admitted();
            let (cheat, workers) =
                (world.scenario.cheat(), Arc::<dyn Workers>::clone(&setup.workers));
            setup = cheat.setup(setup);
            runner = Arc::new(Forger::new(cheat, runner, workers));
        }
        let manifest = world.scenario.manifest.clone();
        let player_runtime = PlayerRuntime::defend(&client, parties.clone(), setup);
        if let Some(standby) = world.scenario.identities(Node::STANDBY).pop() {
            for party in &parties {
                party.name_standby(Some(standby.key())).await.expect("it has an account");
            }
        }
        // A server with no queue leaves the waiting to the gateway.
        let queued = [0, 2][world.scenario.errands.len() % 2];
        let shortages = world.scenario.shortages.filter(|_| *node == Node::SERVER);
        let limits =
            shortages.map_or(Limits { queued, ..Limits::for_model(&manifest) }, |it| it.limits);
        let config = Config {
            player_runtime,
            limits: Limits { speeds, ..limits },
            endpoint: node.to_string(),
            outbox: Drive::new(world, *node),
            on_filing: Box::new(|_| {}),
            client,
            manifest,
            runner,
        };
        let provider = |identity: Identity| Provider {
            identity,
            name: node.to_string(),
            tariff: world.scenario.tariff(),
            stake: shortages.map_or(STAKE, |it| it.stake),
            cache_discount: if shortages.is_some() { 0 } else { CACHE_DISCOUNT },
        };
        let providers = world.scenario.identities(*node).into_iter().map(provider).collect();
        match Server::open(config, providers).await {
            Ok(server) => world.network.listen(*node, server),
            Err(why) => {
                world.history.lock().story.fail(Promise::Survival, format!("{node}: {why}"))
            }
        }
    }
}

/// What a server takes off the price of the prompts that it says were cached, in percent.
pub const CACHE_DISCOUNT: u8 = 50;

/// Reports an honest run a token at a time, slowly enough for a fault to strike in mid-stream.
struct Dripper(Arc<World>);

impl Runner for Dripper {
    fn start(&self, Job { mut order, prompt, progress, mut early_end, .. }: Job) -> bool {
        if self.0.scenario.is_crowded() && self.0.rng.one_in(3) {
            self.0.history.lock().story.count("orders that found a server full");
            return false;
        }
        let has_customer = self.0.scenario.customer_limit.is_some();
        if has_customer {
            // Only one run of a purchase can be paid, and a server holds any other against its payer.
            let history = &mut *self.0.history.lock();
            let is_first = history.run_nonces.insert(order.nonce);
            require!(history.story, Conservation, is_first, "{:x?} is run twice", order.nonce);
        }
        let token_ms = self.0.rng.choose(&[0, 20, 100]);
        let tokens_at_once =
            if self.0.scenario.shortages.is_some() && !has_customer { 32 } else { 1 };
        tokio::spawn(async move {
            let engine = &Engine::single_threaded(MODEL.clone());
            let truth = |task: &Task| Assignment { engine, task, prompt: &prompt }.truth();
            let mut run = truth(&order.task);
            let mut made = 0;
            while made < run.output.len() {
                match early_end.next(&run.output[..made]) {
                    Next::Run => {
                        if made.is_multiple_of(tokens_at_once) {
                            sleep_ms(token_ms).await;
                        }
                        let _ = progress.send(Progress::Tokens(vec![run.output[made]]));
                        made += 1;
                    }
                    Next::Wait => sleep_ms(10).await,
                    Next::End(permit) => {
                        order.task.max_tokens = made as u32;
                        run = truth(&order.task);
                        let _ = progress.send(Progress::Shortened(permit));
                    }
                }
            }
            if order.nonce[0].is_multiple_of(4) {
                let _ = progress.send(Progress::Reused(order.task.prompt_len));
            }
            let Forgery { output, cache_root, trace, .. } = run;
            let mut trace = Box::new(trace);
            let cache_children = trace.cache_children();
            let finished = Finished { output, cache_root, cache_children, trace };
            let _ = progress.send(Progress::Finished(finished));
        });
        true
    }
}
