//! One process's part in a run.

mod challengers;
mod files;
mod gateway;
mod hold_back;
mod link;
mod overheard;
mod servers;
mod solo;
mod targets;
mod timekeeper;
mod users;

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde_json::json;
use tokio::sync::watch;
use tokio::task::block_in_place;
use tollgate_adversary::{Cheat, Plot};
use tollgate_client::{Client, Party};
use tollgate_model::Engine;
use tollgate_model_import::Catalog;
use tollgate_player_runtime::{Setup, equip};
use tollgate_protocol::{AnswerId, GameParams, Manifest};

use self::link::Link;
pub use self::solo::Solo;
use crate::clock::{Clock, Moment};
use crate::control::{Briefing, Phase};
use crate::history::Recorder;
use crate::plan::{Contest, Member, Plan, Share, Wish};

/// Which part to play, and where.
#[derive(Clone, Debug)]
pub struct ShareOptions {
    /// The part.
    pub share: Share,
    /// Where the driver listens, as `host:port`.
    pub driver: String,
    /// Where servers take orders. The default is any port on the interface that faces the driver.
    pub listen: Option<SocketAddr>,
    /// Where it keeps claims that are not acknowledged yet, and the files that shipped roles read.
    pub data: PathBuf,
}

/// All that a share's parties have in common.
struct Stage {
    briefing: Briefing,
    plan: Plan,
    members: Vec<Member>,
    engine: Engine,
    manifest: Manifest,
    client: Client,
    /// The clients that the parties take in turn. The first is `client`.
    clients: Vec<Client>,
    /// A stranger's client, for servers that send garbage.
    drain: Option<Client>,
    clock: Clock,
    phase: watch::Receiver<Phase>,
    recorder: Recorder,
    /// This machine, as the driver sees it.
    host: IpAddr,
}

/// What a share's parties have re-executed.
#[derive(Clone, Copy, Default)]
pub struct Replayed {
    /// The times that a check or a move began without the whole of its run at hand.
    pub runs: u64,
    /// The positions that those ran.
    pub positions: u64,
}

/// Keeps a share's parties alive, and tells how many runs they have re-executed.
type PartyGroup = Box<dyn Fn() -> u64 + Send>;

/// Plays a share of whatever workload the driver runs, until that is over. A shipped role is
/// played by a [`Solo`] instead.
pub async fn play(options: ShareOptions) -> Result<()> {
    let link = block_in_place(|| Link::open(&options))?;
    let Briefing { workload, split, cast, cluster, conduct, .. } = &link.briefing;
    let plan = Plan::new(workload.clone())?;
    let members = plan.shares(*split).remove(&options.share).unwrap_or_default();
    let model = Arc::new(Catalog::from_env().model(&workload.model)?);
    // A connection belongs to the first of the members that share it.
    let connect = |number: u32| {
        let owner = members.get(number as usize).map(|member| cast.identity(*member));
        link.connect(owner.map_or_else(|| cluster.clone().into(), |owner| cluster.as_party(&owner)))
    };
    let connections = connections(options.share, members.len(), conduct.mob_connections.get());
    let clients: Vec<_> = (0..connections).map(connect).collect();
    link.attend(async {
        let manifest = clients[0].models().await.into_iter().find(|it| it.root() == model.root());
        let manifest = manifest.context("this build's model is not the driver's")?;
        let engine = equip(Engine::single_threaded(model), cores(), conduct.cache_mib, None);
        let stage = Stage::new(&link, plan, members, engine.clone(), manifest, clients);
        let runs = stage.start(&options).await?;
        Ok(link
            .keep_reporting(|| Replayed { runs: runs(), positions: engine.positions_run() })
            .await)
    })
    .await
}

/// How many connections a share has to each replica. A judge guarantees its rate of moves to the owner
/// of a connection, and each besieged server's deadlines count on all of that.
fn connections(share: Share, members: usize, of_a_mob: u32) -> u32 {
    match share {
        Share::Storm(_) | Share::Standby(_) => members.max(1) as u32,
        Share::Challengers(_) => of_a_mob,
        _ => 1,
    }
}

fn cores() -> NonZeroUsize {
    std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN)
}

impl Stage {
    fn new(
        link: &Link,
        plan: Plan,
        members: Vec<Member>,
        engine: Engine,
        manifest: Manifest,
        clients: Vec<Client>,
    ) -> Arc<Self> {
        let litters = |member: &Member| match *member {
            Member::Server(server) => plan.storm_of(server).is_some_and(|it| plan.has_garbage(it)),
            _ => false,
        };
        let stranger = || link.connect(link.briefing.cluster.clone().into());
        Arc::new(Self {
            drain: members.iter().any(litters).then(stranger),
            briefing: link.briefing.clone(),
            client: clients[0].clone(),
            clock: link.clock.clone(),
            phase: link.phase.clone(),
            recorder: link.recorder.clone(),
            host: link.host,
            plan,
            members,
            engine,
            manifest,
            clients,
        })
    }

    async fn start(self: Arc<Self>, options: &ShareOptions) -> Result<PartyGroup> {
        Ok(match options.share {
            Share::Users(turn) => users::start(self, turn, &options.data).await?,
            Share::Servers(_) => servers::start(&self, options, None).await?,
            Share::Storm(storm) => servers::start(&self, options, Some(storm)).await?,
            Share::Standby(_) => servers::start_standbys(&self),
            Share::Watchers(_) => challengers::start_watchers(&self).await,
            Share::Challengers(storm) => challengers::start_mob(&self, storm).await,
            Share::Accomplices(storm) => challengers::start_accomplices(&self, storm),
            Share::Server(_)
            | Share::StormServer(_)
            | Share::StormStandby(_)
            | Share::Watcher(_) => {
                bail!("{} is a shipped role", options.share)
            }
        })
    }

    /// The moment that is `offset` after time 0, once that is known.
    async fn moment(&self, offset: Duration) -> Moment {
        let phase = self.phase_when(|phase| phase.zero.is_some()).await;
        phase.zero.unwrap_or_default() + offset
    }

    async fn phase_when(&self, holds: impl FnMut(&Phase) -> bool) -> Phase {
        let phase = self.phase.clone().wait_for(holds).await.map(|phase| *phase);
        match phase {
            Ok(phase) => phase,
            // The driver has gone, and `play` is about to return.
            Err(_) => std::future::pending().await,
        }
    }

    /// Puts a purchase in the history before anything is sent, since it may never end. Once the run
    /// is over, no more begin.
    async fn begin_purchase(&self, wish: &Wish) {
        if self.phase.borrow().is_over {
            std::future::pending::<()>().await;
        }
        let (cast, user) = (self.briefing.cast, Member::User(wish.user));
        self.recorder.record(move || json!({ "kind": "wish", "user": cast.identity(user).key() }));
    }

    fn is_capped(&self) -> bool {
        self.client.genesis().settings.horizon_ms < GameParams::NO_HORIZON_MS
    }

    fn parties(&self) -> Vec<Party> {
        let identities = self.members.iter().map(|member| self.briefing.cast.identity(*member));
        identities.zip(self.clients.iter().cycle()).map(|(it, client)| client.party(it)).collect()
    }

    fn honest_setup(&self) -> Setup {
        let setup = Setup::honest(self.manifest.clone(), &self.engine, cores());
        setup.with_cache(self.briefing.conduct.cache_mib)
    }

    /// The storms' answers that are `wanted`, by the ids that they will have.
    fn contests(&self, wanted: impl Fn(&Contest) -> bool) -> BTreeMap<AnswerId, Contest> {
        let named = |contest: Contest| {
            let wish = self.plan.wish(contest.ticket, self.manifest.vocabulary);
            (self.briefing.cast.id(self.client.cluster(), self.manifest.root(), &wish), contest)
        };
        self.plan.contests().filter(wanted).map(named).collect()
    }

    /// A storm's lies, which its servers and their accomplices both know.
    fn cheat(&self, storm: u32) -> Arc<Cheat> {
        let contests = self.contests(|contest| contest.storm == storm && contest.cheat.is_some());
        let plot = move |id, _: &_| {
            let contest = contests.get(&id)?;
            contest.cheat.map(|(lie, play)| Plot { lie, play })
        };
        Cheat::new(self.engine.clone(), self.plan.workload.seed, plot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_server_of_a_storm_and_each_standby_has_a_connection_of_its_own() {
        assert_eq!([Share::Storm(0), Share::Standby(0)].map(|it| connections(it, 4, 1)), [4, 4]);
    }
}
