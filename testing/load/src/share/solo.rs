//! A share of one party, which a shipped role plays.
//!
//! The process reads the role's own command line and files, and starts as the role always does. A
//! [`Solo`] adds only what a workload needs: the tap on its connections, a storm's lies, and the
//! times at which challenges fall due.

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use tollgate_client::Client;
use tollgate_devnet::{Node, Role};
use tollgate_model::Engine;
use tollgate_player_runtime::{Challenger, PlayerRuntime, Setup, Speeds};
use tollgate_server::{FilingReport, Runner};
use tollgate_watcher::Config;
use tollgate_wire::Directory;

use super::files::Files;
use super::link::Link;
use super::targets::Targets;
use super::{Replayed, ShareOptions, Stage, challengers, servers};
use crate::plan::{Member, Plan, STAKE};

const READINESS_POLL: Duration = Duration::from_millis(100);

/// The workload's hold on one shipped role.
pub struct Solo {
    link: Link,
    plan: Plan,
    member: Member,
    targets: OnceLock<Arc<Targets>>,
}

impl Solo {
    /// Waits for the driver's briefing, and returns the command line of the role that is to run.
    pub fn join(options: &ShareOptions) -> Result<(Self, Vec<String>)> {
        let link = Link::open(options)?;
        let plan = Plan::new(link.briefing.workload.clone())?;
        let members = plan.shares(link.briefing.split).remove(&options.share);
        let member =
            members.and_then(|it| it.first().copied()).context("the share has no party")?;
        let solo = Self { link, plan, member, targets: OnceLock::new() };
        let argv = solo.command(options)?.argv;
        Ok((solo, argv))
    }

    fn command(&self, options: &ShareOptions) -> Result<Node> {
        let briefing = &self.link.briefing;
        let files = Files::create(&options.data, briefing)?;
        let key = |member| briefing.cast.identity(member).key();
        let base = |subcommand: &str, role| {
            let node = Node::new("", role, ["tollgate", subcommand], PathBuf::new())
                .flag("cluster", files.cluster().display())
                .flag("key", files.write_key("party", self.member)?.display())
                .flag("model", &briefing.workload.model)
                .flag("stake", STAKE)
                .flag("http", "127.0.0.1:0");
            anyhow::Ok(node.optional_flag("cache-mib", briefing.conduct.cache_mib))
        };
        Ok(match self.member {
            Member::Server(_) => {
                let listen = match options.listen {
                    Some(listen) => listen,
                    None => TcpListener::bind(SocketAddr::new(self.link.host, 0))?.local_addr()?,
                };
                base("server", Role::Server)?
                    .flag("name", options.share)
                    .flag("data", options.data.display())
                    .flag("listen", listen)
                    .flag("endpoint", servers::endpoint(briefing, self.link.host, listen))
                    .optional_flag("standby", self.plan.standby_of(self.member).map(key))
            }
            Member::Standby(server) => {
                base("standby", Role::Server)?.flag("server", key(Member::Server(server)))
            }
            _ => base("watcher", Role::Watcher)?
                .flag("data", options.data.display())
                .optional_flag("threads", briefing.conduct.watcher_threads)
                .flag("share", briefing.conduct.checked_share),
        })
    }

    /// A client whose traffic goes into the history.
    pub fn connect(&self, directory: &Directory) -> Client {
        self.link.connect(directory.clone())
    }

    /// Keeps the driver informed until the run is over. `replays` counts the runs made again.
    pub async fn attend(
        &self,
        is_ready: impl Fn() -> bool,
        replays: impl Fn() -> Replayed,
    ) -> Result<()> {
        let report = async {
            while !is_ready() {
                tokio::time::sleep(READINESS_POLL).await;
            }
            Ok(self.link.keep_reporting(replays).await)
        };
        self.link.attend(report).await
    }

    /// Has a storm's server tell its lies. Returns what it declares, if that is not what it measures.
    pub fn adapt_server(
        &self,
        client: &Client,
        engine: &Engine,
        setup: &mut Setup,
        runner: &mut Arc<dyn Runner>,
    ) -> Option<Speeds> {
        let Member::Server(server) = self.member else { return None };
        let storm = self.plan.storm_of(server)?;
        servers::join_storm(&self.stage(client, engine, setup), storm, setup, runner);
        self.plan.has_lies(storm).then(Speeds::least_admitted)
    }

    /// Tells the driver how a claim fared.
    pub fn note_filing(&self, filing: FilingReport<'_>) {
        servers::note_filing(&self.link.recorder, &self.link.clock, filing);
    }

    /// Has the driver hear of a watcher's verdicts.
    pub fn adapt_games(&self, client: &Client, engine: &Engine, setup: Setup) -> Setup {
        let targets = || challengers::honest_targets(&self.stage(client, engine, &setup));
        let targets = self.targets.get_or_init(targets);
        targets.overhear(challengers::with_lot(&targets.stage, setup))
    }

    /// Has a watcher check the answers that it is to challenge, and accuse them on schedule.
    ///
    /// # Panics
    /// Before [`adapt_games`](Self::adapt_games).
    pub fn adapt_checks(
        &self,
        player_runtime: &PlayerRuntime<Challenger>,
        config: Config,
    ) -> Config {
        let targets = self.targets.get().expect("a watcher's games are set up first");
        tokio::spawn(targets.clone().sweep(player_runtime.clone()));
        challengers::on_schedule(targets, player_runtime.clone(), config)
    }

    fn stage(&self, client: &Client, engine: &Engine, setup: &Setup) -> Arc<Stage> {
        let (plan, manifest) = (self.plan.clone(), (*setup.manifest).clone());
        Stage::new(
            &self.link,
            plan,
            vec![self.member],
            engine.clone(),
            manifest,
            vec![client.clone()],
        )
    }
}
