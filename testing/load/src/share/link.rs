//! A share's connection to the driver.

use std::convert::Infallible;
use std::io::{BufRead, BufReader};
use std::net::{IpAddr, TcpStream};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tollgate_client::Client;
use tollgate_protocol::TrafficClass;
use tollgate_wire::Directory;

use super::timekeeper::Timekeeper;
use super::{Replayed, ShareOptions};
use crate::clock::Clock;
use crate::control::{Briefing, Cue, Note, Phase, Spent};
use crate::history::{Recorder, Tap};
use crate::plan::Share;

/// Shares and the driver may be started in any order, and the driver may have a backlog to load.
const TIMEOUT: Duration = Duration::from_secs(3600);
const REDIAL: Duration = Duration::from_millis(200);

/// What a share has spent since it last said is lost if it is killed.
const SPENDING_INTERVAL: Duration = Duration::from_millis(250);
/// The same for shipped roles, of which there may be thousands.
const SOLO_SPENDING_INTERVAL: Duration = Duration::from_secs(2);
const REACH_POLL: Duration = Duration::from_millis(100);

pub struct Link {
    pub share: Share,
    pub briefing: Briefing,
    pub clock: Clock,
    /// Closed when the driver has gone.
    pub phase: watch::Receiver<Phase>,
    pub recorder: Recorder,
    /// This machine, as the driver sees it.
    pub host: IpAddr,
    tap: Tap,
    clients: Mutex<Vec<Client>>,
}

impl Link {
    /// Blocks until the driver has briefed it.
    pub fn open(options: &ShareOptions) -> Result<Self> {
        let (share, stream) = (options.share, dial(&options.driver)?);
        stream.set_nodelay(true)?;
        let keeper = Timekeeper::open(TcpStream::connect(stream.peer_addr()?)?)?;
        let (host, greeter) =
            (stream.local_addr()?.ip(), Recorder::start(stream.try_clone()?, false));
        let lines = BufReader::new(stream.try_clone()?).lines();
        let mut cues = lines.map_while(|line| serde_json::from_str::<Cue>(&line.ok()?).ok());

        greeter.note(Note::Hello { share, clock_error_us: keeper.error_us() });
        let (Some(Cue::Briefing(briefing)), Some(Cue::Phase(first))) = (cues.next(), cues.next())
        else {
            bail!("the driver has no share called {share}, or is of another release");
        };
        let (phases, phase) = watch::channel(first);
        thread::spawn(move || {
            while let Some(Cue::Phase(phase)) = cues.next() {
                phases.send_replace(phase);
            }
        });
        let recorder = Recorder::start(stream, briefing.keeps_history);
        let clock = keeper.clock.clone();
        // On the driver's own machine there is one clock, and a reading under load is only worse.
        if !host.is_loopback() {
            let recorder = recorder.clone();
            thread::spawn(move || keeper.keep(share, &recorder));
        }
        let tap =
            Tap::new(briefing.cluster.clone(), &share.to_string(), recorder.clone(), clock.clone())
                .timing_games(share.has_watchers() || share.has_storm_servers());
        let clients = Mutex::default();
        Ok(Self { share, briefing: *briefing, clock, phase, recorder, host, tap, clients })
    }

    /// A client whose traffic goes into the history.
    pub fn connect(&self, directory: Directory) -> Client {
        let genesis = self.briefing.cluster.genesis.clone();
        let seed = u64::from_le_bytes(tollgate_wire::random());
        let client = Client::new(genesis, self.tap.on(directory), seed);
        self.clients.lock().push(client.clone());
        client
    }

    /// Tells the driver that the share is ready, and from then on how it fares.
    pub async fn keep_reporting(&self, replays: impl Fn() -> Replayed) -> Infallible {
        self.recorder.note(Note::Ready);
        tokio::select! {
            never = self.report_spending(replays) => never,
            never = self.report_reach() => never,
        }
    }

    async fn report_spending(&self, replays: impl Fn() -> Replayed) -> Infallible {
        // What a share spends on a restart counts, and what it spends on its first start does not.
        let is_restart = self.phase.borrow().zero.is_some();
        let cpu_before_s = if is_restart { 0.0 } else { cpu_s() };
        let interval =
            if self.share.is_solo() { SOLO_SPENDING_INTERVAL } else { SPENDING_INTERVAL };
        loop {
            sleep(interval).await;
            let stats: Vec<_> = self.clients.lock().iter().map(Client::stats).collect();
            let busy = |lane| stats.iter().map(|it| it.busy(lane)).sum();
            let Replayed { runs, positions } = replays();
            self.recorder.note(Note::Spent(Spent {
                cpu_s: cpu_s() - cpu_before_s,
                replays: runs,
                replayed_positions: positions,
                received_bytes: self.tap.received_bytes(),
                batches: stats.iter().map(|it| it.batches).sum(),
                resent_batches: stats.iter().map(|it| it.unanswered).sum(),
                busy_claims: busy(TrafficClass::Claims),
                busy_challenges: busy(TrafficClass::Challenges),
                busy_moves: busy(TrafficClass::Moves),
            }));
        }
    }

    /// Goes by the first client, which is the one that plays games.
    async fn report_reach(&self) -> Infallible {
        let client = self.clients.lock()[0].clone();
        loop {
            while client.is_ready() {
                sleep(REACH_POLL).await;
            }
            self.recorder.note(Note::CutOff(self.clock.now()));
            client.ready().await;
            self.recorder.note(Note::Back(self.clock.now()));
            sleep(REACH_POLL).await;
        }
    }

    /// Does `work` until the run is over, and then hands over the rest of the history.
    pub async fn attend(&self, work: impl Future<Output = Result<Infallible>>) -> Result<()> {
        let mut phase = self.phase.clone();
        let over = async { phase.wait_for(|phase| phase.is_over).await.map(drop) };
        tokio::select! {
            Err(failure) = work => return Err(failure),
            over = over => over.context("the driver has gone")?,
        }
        self.tap.close().await;
        self.recorder.note(Note::Goodbye);
        // Only the driver may end the connection, or it could not tell this from a crash.
        while phase.changed().await.is_ok() {}
        Ok(())
    }
}

fn cpu_s() -> f64 {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default().as_secs_f64()
}

fn dial(driver: &str) -> Result<TcpStream> {
    let started = Instant::now();
    loop {
        match TcpStream::connect(driver) {
            Err(error) if error.kind() == std::io::ErrorKind::InvalidInput => {
                bail!("`{driver}` is not an address; write it as host:port")
            }
            Err(_) if started.elapsed() < TIMEOUT => thread::sleep(REDIAL),
            stream => return stream.with_context(|| format!("no driver listens at {driver}")),
        }
    }
}
