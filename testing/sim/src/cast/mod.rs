//! What runs on each node: the real roles, put together as their commands do it.

mod accomplices;
mod amender;
mod auditor;
mod cashier;
mod challengers;
mod consents;
mod crowd;
mod customer;
mod flooders;
mod freeloader;
mod gateway;
mod mirror;
mod operator;
mod paced;
mod payers;
mod schemer;
mod seats;
mod server;
mod standby;
mod thief;
mod two_faced;

use std::num::NonZeroUsize;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tollgate_client::{Client, Party};
use tollgate_judge::host::Cpu;
use tollgate_judge::{Boot, Config, Host, Replica, Stopped, restore_onto};
use tollgate_player::Honest;
use tollgate_player_runtime::Setup;
use tollgate_protocol::{Side, Speed};

use self::paced::Paced;
use crate::checks::Knowledge;
use crate::scenario::{Attack, Kind, MODEL, PartyMachine};
use crate::world::links::Interface;
use crate::world::{Cores, Disk, Drive, Node, Port, Processor, WeakProcessor, World};

/// How far the roles have got. It outlives their processes.
#[derive(Default)]
pub struct Milestones {
    /// Whether the honest server is to be killed now, in mid-stream.
    pub is_server_doomed: bool,
    /// When every party had been given its credits.
    pub opened_at_ms: Option<u64>,
    /// When the last fault ended.
    pub healed_at_ms: Option<u64>,
    /// The replicas that have stopped of their own accord since this was last emptied.
    pub stopped: Vec<(Node, Stopped)>,
    /// The errands that the gateway has begun, and whether each has ended.
    pub errands: std::collections::BTreeMap<usize, bool>,
    /// Whether each was first asked for as a stream.
    pub streams: std::collections::BTreeMap<usize, bool>,
    /// What the judge has taken for each answer of a hostile customer.
    pub customers_prices:
        std::collections::BTreeMap<tollgate_protocol::AnswerId, tollgate_protocol::Credits>,
    /// Whether the reader of any stream has had a token.
    pub has_streamed: bool,
    /// The operator's backup, from when it is time to lose the disks until they are lost.
    pub backup: Option<(Vec<u8>, Knowledge)>,
    /// The replica that is to be restored before it starts, and from what.
    pub restoring: Option<(Node, Vec<u8>)>,
    /// Whether the operator has decided on a salvage, and has yet to get it through.
    pub is_salvage_due: bool,
    /// The parties that have heard of a new epoch since this was last emptied. Each starts again.
    pub outlived: Vec<Node>,
    /// Whether the attacker has nothing more to begin.
    pub has_attack_ended: bool,
    /// The last entry that the mirror has verified.
    pub mirrored: u64,
    /// The last entry that the mirror has ever heard three replicas sign.
    pub mirror_has_heard_of: u64,
    /// The entry at which all five replicas had the same state, in the end.
    pub hashed_at: u64,
    /// What the auditor is waiting for.
    pub awaited: String,
    pub is_audited: bool,
}

/// One process's view of the world.
#[derive(Clone)]
pub struct Actor {
    pub world: Arc<World>,
    pub milestones: Arc<Mutex<Milestones>>,
    pub node: Node,
}

impl Actor {
    pub fn main(self) -> BoxFuture<'static, ()> {
        match self.node {
            node if node.replica().is_some() => self.judge().boxed(),
            Node::AUDITOR => self.audit().boxed(),
            Node::GATEWAY => self.buy().boxed(),
            Node::SERVER | Node::CHEATER => self.sell().boxed(),
            Node::STANDBY => self.stand_by().boxed(),
            Node::MIRROR => self.mirror().boxed(),
            Node::MOB => self.harass().boxed(),
            Node::ATTACKER => self.attack().boxed(),
            node if self.world.scenario.watchers.contains(&node) => self.watch().boxed(),
            _ => std::future::pending().boxed(),
        }
    }

    async fn judge(self) {
        let Self { world, node, .. } = &self;
        let drive = Drive::new(world, *node);
        self.restore_if_due(&drive).await;
        let cpu: Arc<dyn Cpu> = match world.scenario.judge_machine {
            Some(machine) => WeakProcessor::new(world, *node, machine),
            None => Processor::new(world, *node),
        };
        let boot = Boot(world.rng.number());
        let host = Host {
            log: drive.clone(),
            payloads: drive.payload_files(),
            state: drive,
            network: Arc::new(self.interface()),
            cpu,
            consensus: Handle::current(),
            boot,
            draw_secret: blake3::hash(&boot.0.to_le_bytes()).into(),
            started_us: world.now_ms() * 1000,
            wall_clock_s: None,
            relocation: None,
        };
        let id = node.index() as u64;
        let config = Config {
            id,
            genesis: world.scenario.genesis.clone(),
            identity: world.scenario.replicas[id as usize].clone(),
            log_retention_bytes: world.scenario.log_retention_bytes,
        };
        let why = match Replica::start(config, host).await {
            Ok(replica) => {
                Port::open(world, *node, &replica);
                world.network.listen(*node, replica.clone());
                replica.stopped().await
            }
            Err(why) => why,
        };
        self.milestones.lock().stopped.push((*node, why));
    }

    async fn restore_if_due(&self, drive: &Drive) {
        let due = self.milestones.lock().restoring.clone().filter(|(node, _)| *node == self.node);
        let Some((_, file)) = due else { return };
        // An earlier try may have been cut short.
        *self.world.disks[self.node.index()].lock() = Disk::default();
        let genesis = &self.world.scenario.genesis;
        restore_onto(genesis, &file[..], drive, drive, drive.payload_files())
            .await
            .expect("the backup is whole");
        self.milestones.lock().restoring = None;
    }

    async fn attack(self) {
        match &self.world.clone().scenario.attack {
            Some(Attack::Scheme(scheme)) => self.scheme(scheme).await,
            Some(Attack::Crowd(crowd)) => self.crowd_the_ports(*crowd).await,
            Some(Attack::Flood(flood)) => self.overload(flood).await,
            None => self.abet().await,
        }
    }

    fn interface(&self) -> Interface {
        Interface::new(&self.world, self.node)
    }

    fn client(&self) -> Client {
        self.client_on(self.interface())
    }

    fn client_on(&self, interface: Interface) -> Client {
        let World { scenario, rng, .. } = &*self.world;
        let client = Client::new(scenario.genesis.clone(), interface, rng.number());
        if scenario.kind.has_recovery() && self.node != Node::AUDITOR {
            let (milestones, node) = (self.milestones.clone(), self.node);
            tokio::spawn(
                client.keep_to_epoch().map(move |()| milestones.lock().outlived.push(node)),
            );
        }
        client
    }

    /// A client, and this node's identities on it.
    fn connect(&self) -> (Client, Vec<Party>) {
        let client = self.client();
        let parties =
            self.world.scenario.identities(self.node).into_iter().map(|it| client.party(it));
        (client.clone(), parties.collect())
    }

    /// Takes a number for this process from the log, in the runs in which parties come and go most.
    async fn number_process(&self, party: &Party) {
        if matches!(self.world.scenario.kind, Kind::Orphans | Kind::Finality) {
            let number = party.start_process().await.expect("it has an account");
            self.world.history.lock().handle_process_number(self.node, number);
        }
    }

    /// What an honest party with these means declares.
    fn speed(&self, setup: &Setup, side: Side) -> Speed {
        let workers = (setup.sure_workers(side) / self.machines().get()).max(1);
        self.world.scenario.party_machine.map_or(Speed::FLOOR, |it| it.speed(workers))
    }

    /// How many of the scenario's machines this node has the cores of.
    fn machines(&self) -> NonZeroUsize {
        let scenario = &self.world.scenario;
        let has_more = Node::WATCHERS.contains(&self.node)
            && scenario.party_machine.is_some_and(|it| it.has_cores_for_each_key);
        let keys = NonZeroUsize::new(scenario.identities(self.node).len());
        keys.filter(|_| has_more).unwrap_or(NonZeroUsize::MIN)
    }

    /// An honest player runtime's means, once the judge has named the model. Some have no cache at
    /// all.
    async fn setup(&self, client: &Client) -> Setup {
        let manifest = client.models().await.pop().expect("the market is open");
        if let Some(machine) = self.world.scenario.party_machine
            && (Node::HONEST_PLAYERS.contains(&self.node) || self.node == Node::STANDBY)
        {
            let PartyMachine { cores, percent, cache_bytes, .. } = machine;
            let side =
                if Node::WATCHERS.contains(&self.node) { Side::Challenger } else { Side::Server };
            let strategy = Arc::new(Paced { floor: manifest.floor, side, percent });
            let workers = Arc::new(Cores::new(cores.saturating_mul(self.machines())));
            // Not the host's memory, on which no run may depend.
            return Setup {
                workers,
                cache_bytes,
                hand_bytes: 1 << 30,
                ..Setup::new(manifest, strategy)
            };
        }
        Setup {
            workers: Processor::new(&self.world, self.node),
            cache_bytes: self.world.rng.choose(&[0, 1 << 30, 1 << 30, 1 << 30]),
            ..Setup::new(manifest, Arc::new(Honest::single_threaded(MODEL.clone())))
        }
    }
}

async fn sleep_ms(ms: u64) {
    tokio::time::sleep(std::time::Duration::from_millis(ms)).await;
}
