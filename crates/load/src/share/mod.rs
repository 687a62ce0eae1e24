//! One process's part in a run.

mod challengers;
mod dam;
mod link;
mod servers;
mod targets;
mod timekeeper;
mod users;

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::watch;
use tollgate_adversary::{Cheat, Plot};
use tollgate_advocate::Setup;
use tollgate_catalog::Catalog;
use tollgate_client::{Client, Party};
use tollgate_model::Model;
use tollgate_player::Honest;
use tollgate_protocol::{AnswerId, Lane, Manifest};

use self::link::Link;
use crate::clock::{Clock, Moment};
use crate::control::{Briefing, Note, Phase, Spent};
use crate::history::{Scribe, Tap};
use crate::plan::{Contest, Member, Plan, Share};

/// What a share has spent since it last said is lost if it is killed.
const SPENDING_INTERVAL: Duration = Duration::from_millis(250);

/// Which part to play, and where.
#[derive(Clone, Debug)]
pub struct ShareOptions {
    /// The part.
    pub share: Share,
    /// Where the driver listens, as `host:port`.
    pub driver: String,
    /// Where servers take orders. The default is any port on the interface that faces the driver.
    pub listen: Option<SocketAddr>,
    /// Where servers keep the claims that are not acknowledged yet.
    pub data: PathBuf,
}

/// All that a share's parties have in common.
struct Stage {
    briefing: Briefing,
    plan: Plan,
    members: Vec<Member>,
    model: Arc<Model>,
    manifest: Manifest,
    client: Client,
    /// The clients that the parties take in turn. The first is `client`.
    clients: Vec<Client>,
    clock: Clock,
    phase: watch::Receiver<Phase>,
    scribe: Scribe,
    /// This machine, as the driver sees it.
    host: IpAddr,
}

/// Keeps a share's parties alive, and tells how many runs they have re-executed.
type Troupe = Box<dyn Fn() -> u64 + Send>;

/// Plays a share of whatever workload the driver runs, until that is over.
pub async fn play(options: ShareOptions) -> Result<()> {
    let Link { briefing, clock, mut phase, scribe, host } = Link::open(&options).await?;
    let plan = Plan::new(briefing.workload.clone())?;
    let members = plan.shares(briefing.split).remove(&options.share).unwrap_or_default();
    let model = Arc::new(Catalog::from_env().model(&plan.workload.model)?);
    let tap = Tap::new(
        briefing.cluster.clone(),
        &options.share.to_string(),
        scribe.clone(),
        clock.clone(),
    );
    // A connection belongs to the first of the members that share it.
    let connect = |number: u32| {
        let owner = members.get(number as usize).map(|member| briefing.cast.identity(*member));
        let tap = owner.map_or_else(|| tap.clone(), |owner| tap.as_party(&owner));
        let seed = u64::from_le_bytes(tollgate_wire::random());
        Client::new(briefing.cluster.genesis.clone(), tap, seed)
    };
    let is_mob = matches!(options.share, Share::Challengers(_));
    let connections = if is_mob { briefing.conduct.mob_connections.get() } else { 1 };
    let clients: Vec<_> = (0..connections).map(connect).collect();
    let client = clients[0].clone();

    let perform = {
        let clients = clients.clone();
        let (client, phase, scribe) = (client.clone(), phase.clone(), scribe.clone());
        async move {
            let manifest = client.models().await.into_iter().find(|it| it.root() == model.root());
            let manifest = manifest.context("this build's model is not the driver's")?;
            let stage = Stage {
                briefing,
                plan,
                members,
                model,
                manifest,
                client,
                clients,
                clock,
                phase,
                scribe,
                host,
            };
            Arc::new(stage).perform(&options).await
        }
    };
    tokio::select! {
        failure = perform => return failure,
        over = phase.wait_for(|phase| phase.is_over) => over.map(drop).context("the driver has gone")?,
    }
    tap.close().await;
    scribe.note(Note::Goodbye);
    // Only the driver may end the connection, or it could not tell this from a crash.
    while phase.changed().await.is_ok() {}
    Ok(())
}

impl Stage {
    /// Returns only if it fails.
    async fn perform(self: Arc<Self>, options: &ShareOptions) -> Result<()> {
        let replays = match options.share {
            Share::Users(turn) => users::start(self.clone(), turn).await,
            Share::Servers(_) => servers::start(&self, options, None).await?,
            Share::Storm(storm) => servers::start(&self, options, Some(self.cheat(storm))).await?,
            Share::Standby(_) => servers::start_standbys(&self),
            Share::Watchers(_) => challengers::start_watchers(&self).await,
            Share::Challengers(storm) => challengers::start_mob(&self, storm).await,
        };
        self.scribe.note(Note::Ready);
        // What a share spends on a restart counts, and what it spends on its first start does not.
        let is_restart = self.phase.borrow().zero.is_some();
        let cpu_before_s = if is_restart { 0.0 } else { cpu_s() };
        loop {
            tokio::time::sleep(SPENDING_INTERVAL).await;
            let stats: Vec<_> = self.clients.iter().map(Client::stats).collect();
            let busy = |lane| stats.iter().map(|it| it.busy(lane)).sum();
            self.scribe.note(Note::Spent(Spent {
                cpu_s: cpu_s() - cpu_before_s,
                replays: replays(),
                batches: stats.iter().map(|it| it.batches).sum(),
                resent_batches: stats.iter().map(|it| it.unanswered).sum(),
                busy_claims: busy(Lane::Claims),
                busy_challenges: busy(Lane::Challenges),
                busy_moves: busy(Lane::Moves),
            }));
        }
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

    fn parties(&self) -> Vec<Party> {
        let identities = self.members.iter().map(|member| self.briefing.cast.identity(*member));
        identities.zip(self.clients.iter().cycle()).map(|(it, client)| client.party(it)).collect()
    }

    fn honest_setup(&self) -> Setup {
        let setup = Setup::new(self.manifest.clone(), Arc::new(Honest(self.model.clone())));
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
        Cheat::new(self.model.clone(), self.plan.workload.seed, plot)
    }
}

fn cpu_s() -> f64 {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default().as_secs_f64()
}
