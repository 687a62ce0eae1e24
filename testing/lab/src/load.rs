//! `tollgate load`: runs a workload.

use std::fs::File;
use std::io::Write;
use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;

use anyhow::{Context, ensure};
use tempfile::TempDir;
use tollgate_load::{Conduct, Cores, Options, Report, Split, Venue, Workload};
use tollgate_protocol::GameParams;
use tollgate_wire::{Cluster, read_key};

use crate::check::check;
use tollgate::output::{Output, span};

// Neither crate may know the other. If `load` gave a batch less time than `check` does, sound runs
// would fail, and if it gave more, slow ones would pass.
const _: () = assert!(
    tollgate_load::BATCH_PATIENCE.as_micros() == tollgate_history_check::PATIENCE_US as u128
);

#[derive(clap::Args)]
pub struct Args {
    /// The workload: see testing/workloads/README.md
    workload: PathBuf,
    /// Where to write the report
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    // A history lets the run be held to each promise. The cost of recording was not measured, but
    // the history of `flood.json` can pass 1 GB (testing/workloads/README.md). It is off until a file is
    // named. Turn it on for any run that tests correctness. See journal/decisions/load.md.
    /// Where to write what clients sent and got back; it is then checked as by `tollgate check`
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Keep the cluster's keys, data and logs here [default: a temporary directory]
    #[arg(long, value_name = "DIR", conflicts_with = "cluster")]
    dir: Option<PathBuf>,
    /// The most segments in a dissection
    #[arg(long, value_name = "K", default_value_t = GameParams::default().arity, conflicts_with = "cluster")]
    arity: u8,
    /// How long an answer's tokens are kept once its window has closed and it is settled
    #[arg(long, value_name = "DURATION", default_value_t = span(GameParams::default().retention_ms), conflicts_with = "cluster")]
    retention: humantime::Duration,
    // Lets one machine overload the judge: on one core it took about 3,000 purchases a second. It
    // is off by default, since the benchmarks give each replica two cores. Set it to 1 for
    // `overload.json`, `flood.json` and `surge.json`. See journal/runs/second-check.md and
    // journal/decisions/overload.md.
    /// Make the five replicas share this many cores, to overload them [default: two each]
    #[arg(long, value_name = "N", conflicts_with = "cluster")]
    judge_cores: Option<NonZeroUsize>,
    // Shows how the judge does between sites: at 80 ms, log time ran at 1.00 of real time on a
    // quiet machine. It is off by default, since the delay and its relays would be in every timing.
    // Turn it on to test the clock or failover between sites. See journal/decisions/ticks-between-sites.md.
    /// Delay every link to a replica by this much, there and back, as if each had a site of its own
    #[arg(long, value_name = "DURATION", default_value = "0ms", conflicts_with = "cluster")]
    round_trip: humantime::Duration,
    // Gives the times of replicas as they are shipped. It is off by default, since the run then holds
    // the 1 ms only to the work meter. Turn it on to measure speed. See journal/decisions/storm-judge.md.
    /// Run the replicas as they are shipped, without --time-checks; the work meter still holds
    #[arg(long, conflicts_with = "cluster")]
    untimed: bool,
    // Shows what an explorer costs a storm. In three pairs it moved verdict p99 by -48, +18 and
    // +60 ms, which is within the spread. No reason is recorded for its being off by default. Turn
    // it on to watch a run, or to measure that again. See journal/decisions/explorer.md.
    /// Run an explorer too, with a viewer who keeps all its pages open
    #[arg(long, conflicts_with = "cluster")]
    explorer: bool,
    // Shows what shared processes hide: 4,000 shipped servers first jammed the judge with
    // handshakes. It is off by default because it takes a process for each party, and shares are
    // cheap. Turn it on to test the roles that ship, or what their connections cost. See
    // journal/decisions/fleet.md.
    /// Run each server, standby and watcher as a process of the shipped role, and buy through gateways
    #[arg(long, conflicts_with_all = ["server_shares", "watcher_shares"])]
    shipped: bool,
    /// The share of answers that a watcher checks, besides those that it is to challenge
    #[arg(long, value_name = "SHARE", default_value = "1", value_parser = tollgate_watcher::role::share)]
    checked_share: f64,
    /// The threads of each watcher, to give it more than it can replay [default: all]
    #[arg(long, value_name = "N", requires = "shipped")]
    watcher_threads: Option<NonZeroU32>,
    /// Processes that make the purchases; with --shipped, each has a gateway
    #[arg(long, value_name = "N", default_value = "1")]
    user_shares: NonZeroU32,
    /// Processes for the servers that are in no storm
    #[arg(long, value_name = "N", default_value = "1")]
    server_shares: NonZeroU32,
    /// Processes for the watchers; only watchers in one process share their replays
    #[arg(long, value_name = "N", default_value = "1")]
    watcher_shares: NonZeroU32,
    /// Spread each storm's false challengers over this many connections to each replica
    #[arg(long, value_name = "N", default_value = "1")]
    mob_connections: NonZeroU32,
    /// The memory that each process of parties keeps traces in [default: a sixteenth of all]
    #[arg(long, value_name = "MIB")]
    cache_mib: Option<u32>,
    // Shows a replica's memory with all of a storm's games open at once: 259 to 265 MiB. It is off
    // by default, since the servers' wait would be in the verdict times. Turn it on to measure that
    // memory. No journal entry covers this flag; see testing/load/README.md and journal/runs/benchmarks.md.
    /// Have a storm's servers make no move until all its games are open
    #[arg(long)]
    hold_back: bool,
    // Shows that a run fails when right answers fall beside a live watcher; it gains nothing else. Turn it
    // on to test that check. See journal/decisions/load-on-the-tree.md.
    /// Have watchers defend no answer whose server is late
    #[arg(long)]
    no_volunteers: bool,
    // Times the parties' computing alone, which no judge can beat; it gains no speed. It is off by
    // default because it runs no judge. Turn it on to compare changes to the engine or to traces,
    // as in journal/decisions/traces.md and journal/decisions/node-size.md.
    /// Run no judge, and time only what the parties compute in the games on wrong answers
    #[arg(long, conflicts_with_all = ["cluster", "history", "dir", "explorer", "hold_back"])]
    floor: bool,
    // Lets a workload span machines, as the fleet of 4,000 servers did; it gains no speed of its
    // own. It is off by default because it needs a running judge and its operator's key. Turn it on
    // when one machine is too small, and only on a trusted network. See journal/decisions/fleet.md and
    // testing/load/README.md.
    /// Use the running judge of this cluster file, and wait for `tollgate load-share` to call in
    #[arg(long, value_name = "FILE", requires_all = ["operator", "listen"])]
    cluster: Option<PathBuf>,
    /// That cluster's operator key, to fund the parties with
    #[arg(long, value_name = "FILE", requires = "cluster")]
    operator: Option<PathBuf>,
    /// Where shares call in; anyone who can reach it is given the parties' keys
    #[arg(long, value_name = "ADDRESS", requires = "cluster")]
    listen: Option<SocketAddr>,
}

pub fn execute(args: Args, output: Output) -> anyhow::Result<()> {
    let workload = Workload::read(&args.workload)?;
    // A report that cannot be written should be known of now, and not after the run.
    let create = |path: &PathBuf| {
        File::create(path).with_context(|| format!("cannot write {}", path.display()))
    };
    let report_file = args.report.as_ref().map(create).transpose()?;
    if args.floor {
        Cores::reserve(args.judge_cores);
        let floor = tollgate_load::floor(workload, args.arity)?;
        report_file.map(|file| serde_json::to_writer_pretty(file, &floor)).transpose()?;
        return output.print(&floor);
    }
    let (dir, _temporary) = or_temporary(args.dir.clone())?;
    let options = args.options(dir)?;
    tollgate_service::run(async {
        let mut report =
            tollgate_load::drive(workload, options, tollgate_service::stop_signal()?).await?;
        let save = |report: &Report| {
            let file = args.report.as_ref().map(create).transpose()?;
            let text = serde_json::to_vec_pretty(report)?;
            anyhow::Ok(file.map(|mut file| file.write_all(&text)).transpose()?)
        };
        if let Some(history) = &args.history {
            // The check of a long history can run out of memory, and the figures should outlast that.
            report.violations.push("run: the check of its history has not ended".to_owned());
            save(&report)?;
            report.violations.pop();
            eprintln!("checking the history");
            match check(history) {
                Ok(checked) => report.violations.extend(checked.violations),
                Err(why) => report.violations.push(format!("{why:#}")),
            }
        }
        save(&report)?;
        output.print(&report)?;
        ensure!(report.violations.is_empty(), "the run failed: {}", report.violations[0]);
        Ok(())
    })
}

impl Args {
    fn options(&self, dir: PathBuf) -> anyhow::Result<Options> {
        Ok(Options {
            venue: self.venue(dir)?,
            split: Split {
                users: self.user_shares,
                servers: self.server_shares,
                watchers: self.watcher_shares,
                shipped: self.shipped,
            },
            conduct: Conduct {
                cache_mib: self.cache_mib,
                watcher_threads: self.watcher_threads,
                checked_share: self.checked_share,
                hold_back: self.hold_back,
                volunteers: !self.no_volunteers,
                mob_connections: self.mob_connections,
            },
            history: self.history.clone(),
            explorer: self.explorer,
        })
    }

    fn venue(&self, dir: PathBuf) -> anyhow::Result<Venue> {
        if let (Some(cluster), Some(operator), Some(listen)) =
            (&self.cluster, &self.operator, self.listen)
        {
            let (cluster, operator) = (Cluster::read(cluster)?.into(), read_key(operator)?.into());
            return Ok(Venue::Elsewhere { cluster, operator, listen });
        }
        let retention_ms = self.retention.as_millis().try_into()?;
        let settings = GameParams {
            arity: self.arity,
            retention_ms,
            horizon_ms: GameParams::NO_HORIZON_MS,
            ..GameParams::default()
        };
        let cores = Cores::reserve(self.judge_cores);
        Ok(Venue::Here {
            dir,
            cores,
            settings,
            round_trip: self.round_trip.into(),
            time_checks: !self.untimed,
        })
    }
}

pub fn or_temporary(dir: Option<PathBuf>) -> anyhow::Result<(PathBuf, Option<TempDir>)> {
    if let Some(dir) = dir {
        return Ok((dir, None));
    }
    let temporary =
        TempDir::with_prefix("tollgate-load-").context("cannot make a temporary directory")?;
    Ok((temporary.path().to_owned(), Some(temporary)))
}
