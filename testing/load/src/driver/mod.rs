//! The process that sets a run up, makes its faults and passes judgement on it.

mod audits;
mod awaited;
mod backlog;
mod census;
mod faults;
mod figures;
mod freeze;
mod http;
mod hub;
mod mirror;
mod monitor;
mod options;
mod payments;
mod phases;
mod prepare;
mod readback;
mod report;
mod sampler;
mod storm_log;
mod surge;
mod tally;
mod timing;
mod tokens;
mod transfer;
mod viewer;
mod violations;

use std::fs::File;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::FutureExt;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use serde_json::json;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tollgate_client::Client;
use tollgate_model::Model;
use tollgate_model_import::Catalog;
use tollgate_protocol::{Identity, Manifest};
use tollgate_wire::Cluster;

use self::backlog::Backlog;
use self::monitor::Monitor;
pub use self::options::{Options, Venue};
pub use self::report::Report;
use self::tally::Tally;
use self::viewer::Viewer;
use self::violations::Broken;
use crate::clock::{Clock, Moment};
use crate::control::{Conduct, Phase};
use crate::history::{Recorder, Tap};
use crate::plan::{Cast, Plan, Split};
use crate::site::Site;
use crate::workload::{Harm, Workload};

const READS_AT_ONCE: usize = 512;

const POLL: Duration = Duration::from_millis(50);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
/// Time for every share to hear when time 0 is.
const COUNTDOWN: Duration = Duration::from_millis(300);

/// All that the driver's tasks have in common.
struct Run {
    plan: Plan,
    cast: Cast,
    /// The key with which tokens are read back.
    reader: Identity,
    split: Split,
    conduct: Conduct,
    cluster: Cluster,
    model: Arc<Model>,
    manifest: Manifest,
    clock: Clock,
    recorder: Recorder,
    /// The driver's own way to the judge, which no fault cuts.
    tap: Tap,
    client: Client,
    phase: watch::Sender<Phase>,
    tally: Mutex<Tally>,
    monitor: Mutex<Monitor>,
    /// None if the processes are not the driver's, or have been ended.
    site: Arc<Mutex<Option<Site>>>,
}

/// Ends the processes as soon as [`drive`] returns or is dropped, whoever still holds the run.
struct Curtain(Arc<Mutex<Option<Site>>>);

impl Drop for Curtain {
    fn drop(&mut self) {
        drop(self.0.lock().take());
    }
}

/// Runs `workload`, with progress on stderr. It fails only if the run cannot begin: whatever goes
/// wrong from time 0 on is among the report's violations. If `stop` comes first, the report has what is known by then.
pub async fn drive(
    workload: Workload,
    options: Options,
    stop: impl Future<Output = ()>,
) -> Result<Report> {
    let mut stop = pin!(stop);
    let has_explorer = options.explorer;
    let (run, operator, listen) = Run::open(Plan::new(workload)?, options)?;
    // In this order, the driver's client is gone before the replicas are, and does not miss them.
    let (_curtain, run, mut tasks) = (Curtain(run.site.clone()), run, JoinSet::new());
    let backlog = tokio::select! {
        biased;
        () = &mut stop => bail!("interrupted"),
        backlog = run.set_up(operator, listen, has_explorer, &mut tasks) => backlog?,
    };
    let mirror = run.on_site(|site| site.mirror);

    let zero = run.clock.now() + COUNTDOWN;
    run.recorder.record(move || json!({ "kind": "start", "at_us": zero }));
    run.monitor.lock().forget_cpu();
    run.phase.send_modify(|phase| phase.zero = Some(zero));
    tasks.spawn(run.clone().sample_reads());
    tasks.spawn(run.clone().sample_tokens());
    tasks.spawn(run.clone().follow_audits());
    let (sightings, seen) = watch::channel(Default::default());
    mirror.inspect(|&at| _ = tasks.spawn(run.clone().watch_mirror(at, sightings)));
    let stop = stop.shared();
    let ended = run.see_through(zero, stop.clone()).await;
    let judge = run.monitor.lock().report();
    let wind_up = async {
        run.dismiss_shares().await;
        let mirror = OptionFuture::from(mirror.map(|_| run.hear_mirror(seen))).await;
        tasks.shutdown().await;
        // The ticks that were on their way arrive all at once, which no read should take for a leap of the clock.
        tokio::time::sleep(4 * run.on_site(Site::end_delay).unwrap_or_default()).await;
        eprintln!("reading back every acknowledged answer");
        (mirror, run.read_back(&backlog).await)
    };
    let (mirror, findings) = tokio::select! {
        biased;
        () = stop => {
            run.violate(Broken::Run, "it was interrupted before every answer was read back");
            Default::default()
        }
        found = wind_up => found,
    };
    ensure!(run.recorder.flush().await, "cannot write the history; is the disk full?");
    Ok(run.report(zero, ended, judge, mirror, findings))
}

impl Run {
    fn open(plan: Plan, options: Options) -> Result<(Arc<Self>, Identity, SocketAddr)> {
        let Options { venue, split, conduct, history, .. } = options;
        let clock = Clock::start();
        let recorder = match &history {
            Some(path) => {
                let file =
                    File::create(path).with_context(|| format!("cannot write {}", path.display()));
                Recorder::start(file?, true)
            }
            None => Recorder::start(io::sink(), false),
        };
        let name = &plan.workload.model;
        let model = Arc::new(Catalog::from_env().model(name)?);
        let tokenizer = Some(Catalog::from_env().tokenizer(name)?.digest());
        let manifest = Manifest { tokenizer, ..tollgate_player::manifest(&model, &name.title()) };
        let (cluster, operator, listen, site) = match venue {
            Venue::Here { dir, cores, settings, round_trip, time_checks } => {
                let settings = plan.workload.clocks(settings);
                let cuttable = faults::exposed(&plan, split, Harm::Cut);
                let site = Site::open(&dir, settings, cores, cuttable, round_trip, time_checks)?;
                let (cluster, operator) = (site.layout.cluster().clone(), site.layout.operator()?);
                (cluster, operator, (Ipv4Addr::LOCALHOST, 0).into(), Some(site))
            }
            Venue::Elsewhere { cluster, operator, listen } => {
                check_elsewhere(&plan.workload, &cluster)?;
                (*cluster, *operator, listen, None)
            }
        };
        let tap = Tap::new(cluster.clone(), "driver", recorder.clone(), clock.clone());
        let run = Self {
            client: Client::new(cluster.genesis.clone(), tap.clone(), 0),
            tally: Tally::new(&plan, split).into(),
            cast: Cast::new(),
            reader: operator.clone(),
            phase: watch::Sender::default(),
            monitor: Mutex::default(),
            site: Arc::new(site.into()),
            plan,
            split,
            conduct,
            cluster,
            model,
            manifest,
            clock,
            recorder,
            tap,
        };
        Ok((Arc::new(run), operator, listen))
    }

    /// Returns when every share is ready. What must go on during the run is added to `tasks`.
    async fn set_up(
        self: &Arc<Self>,
        operator: Identity,
        listen: SocketAddr,
        has_explorer: bool,
        tasks: &mut JoinSet<()>,
    ) -> Result<Backlog> {
        let shares = hub::listen(listen).with_context(|| format!("cannot listen at {listen}"))?;
        tasks.spawn(self.clone().monitor());
        let backlog = self.while_alive(self.prepare(operator)).await??;
        let mirror = self.on_site(|site| site.mirror);
        if let Some(at) = mirror.filter(|_| self.plan.workload.backlog > 0) {
            self.while_alive(self.until_mirror_has_backlog(at)).await?;
        }
        let start_explorer = |site: &mut Site| site.start_explorer(&self.plan.workload.model);
        if has_explorer && let Some(explorer) = self.on_site(start_explorer).transpose()? {
            eprintln!("the explorer is at http://{explorer}");
            tasks.spawn(Viewer::new(explorer).watch());
        }
        let briefings = self.start_shares(shares.local_addr()?).await?;
        tasks.spawn(self.clone().hear_shares(shares, briefings));
        self.while_alive(self.until_ready()).await?;
        self.while_alive(self.back_up()).await??;
        Ok(backlog)
    }

    /// A client that may read every answer's tokens. The history does not have its reads.
    fn reader(&self) -> Client {
        Client::connect_as(&self.tap.cluster(), &self.reader)
    }

    fn violate(&self, kind: Broken, what: impl Into<String>) {
        self.tally.lock().violations.add(kind, what);
    }

    /// Does something to the processes, if they are the driver's.
    fn on_site<T>(&self, work: impl FnOnce(&mut Site) -> T) -> Option<T> {
        tokio::task::block_in_place(|| self.site.lock().as_mut().map(work))
    }

    /// Fails if a process ends by itself before `work` does.
    async fn while_alive<T>(&self, work: impl Future<Output = T>) -> Result<T> {
        let mut work = pin!(work);
        loop {
            if let Ok(done) = tokio::time::timeout(POLL, &mut work).await {
                return Ok(done);
            }
            self.on_site(Site::check_alive).transpose()?;
        }
    }

    async fn until(&self, holds: impl Fn(&Tally) -> bool) {
        while !holds(&self.tally.lock()) {
            sleep(POLL).await;
        }
    }

    async fn until_ready(&self) {
        let is_ready = |tally: &Tally| tally.ready.len() == tally.shares.len();
        while tokio::time::timeout(5 * PROGRESS_INTERVAL, self.until(is_ready)).await.is_err() {
            let usage = self.monitor.lock().usage(false);
            let Tally { shares, ready, .. } = &*self.tally.lock();
            if let Some(late) = shares.difference(ready).next() {
                let (ready, all) = (ready.len(), shares.len());
                eprintln!("{ready} of {all} shares are ready, but not {late}; {usage}");
            }
        }
    }

    async fn back_up(&self) -> Result<()> {
        for host in faults::exposed(&self.plan, self.split, Harm::Restore) {
            self.on_site(|site| site.back_up(host)).transpose()?;
        }
        // Freezing the leader for that may have brought on an election.
        self.client.overview().await;
        Ok(())
    }

    /// Returns when the run has ended, or has failed to.
    async fn see_through(self: &Arc<Self>, zero: Moment, stop: impl Future<Output = ()>) -> Moment {
        let limit = self.plan.workload.limit_s.0;
        let end = async {
            let parties = async {
                self.until(Tally::storms_are_settled).await;
                self.until_lies_are_drawn().await;
                self.until(Tally::storms_are_settled).await;
                self.phase.send_modify(|phase| phase.storms_are_settled = true);
                self.until(|tally| tally.done_buying == self.split.users.get()).await;
                Ok(())
            };
            tokio::try_join!(
                self.make_faults(zero),
                self.surge(zero),
                self.make_payments(zero),
                parties
            )?;
            self.tally.lock().last_wait = Some("audits and settlements to end".to_owned());
            self.until_audits_end().await;
            let last = self.tally.lock().last_answer();
            while self.plan.workload.outlasts_windows()
                && let first_open = self.client.overview().await.first_open
                && Some(first_open) <= last
            {
                self.tally.lock().last_wait = Some(format!("finality, from answer {first_open}"));
                sleep(POLL).await;
            }
            Ok(())
        };
        let ended: Result<()> = tokio::select! {
            () = stop => Err(anyhow::anyhow!("it was interrupted")),
            ended = self.while_alive(end) => ended.flatten(),
            () = self.clock.sleep_until(zero + limit) => {
                Err(anyhow::anyhow!("the run had not ended by its limit of {limit:?}"))
            }
            () = self.show_progress(zero) => Ok(()),
        };
        if let Err(why) = ended {
            let stuck = awaited::describe_end(&self.tally.lock(), self.client.now());
            self.violate(Broken::Run, format!("{why:#}{stuck}"));
        }
        self.clock.now()
    }

    async fn show_progress(&self, zero: Moment) {
        for beat in 1.. {
            self.clock.sleep_until(zero + PROGRESS_INTERVAL * beat).await;
            let elapsed = self.clock.now().since(zero);
            if elapsed >= PROGRESS_INTERVAL * (beat + 1) {
                continue;
            }
            let log_time_s = self.client.now().0 as f64 / 1e3;
            let usage = self
                .monitor
                .lock()
                .usage(PROGRESS_INTERVAL * beat <= self.plan.workload.idle_span());
            let progress = self.tally.lock().beat(elapsed.as_secs_f64(), log_time_s, usage);
            let awaited = awaited::describe(&self.tally.lock(), self.client.now());
            eprintln!("{progress}{awaited}");
        }
    }
}

fn check_elsewhere(workload: &Workload, cluster: &Cluster) -> Result<()> {
    ensure!(
        workload.faults.is_empty(),
        "the driver cannot harm processes that it did not start; take `faults` out of the workload \
         and make them by other means"
    );
    let (has, needs) = (cluster.genesis.settings, workload.clocks(cluster.genesis.settings));
    ensure!(has == needs, "the cluster has {has:?}; make one with {needs:?}");
    Ok(())
}
