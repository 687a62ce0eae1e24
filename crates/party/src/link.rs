//! A party's way to the judge: where the replicas are, and how many of them it reaches.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tollgate_client::{Client, Relay};
use tollgate_model_import::Catalog;
use tollgate_protocol::{GameParams, Query, Reply};
use tollgate_service::{Probes, Stop};
use tollgate_wire::{
    Backoff, Dial, Directory, FileError, Jitter, MirrorUrl, Pace, REPLICAS, ReplicaId,
};

/// A client stays connected to one replica. To know that it could turn to the others, a party
/// visits each about this often.
const VISIT_PAUSE: Duration = Duration::from_secs(300);
/// One that was of no use is visited again after about this long, then twice as long, and so on.
const FIRST_REVISIT: Duration = Duration::from_secs(1);
const SLOWEST_REVISIT: Duration = Duration::from_secs(30);
/// Longer than an election, so that one is seldom worth a line in the log.
const VISIT_TIMEOUT: Duration = Duration::from_secs(3);
/// It gets the round trips of a connection and a first heartbeat too.
const VISIT_TRIPS: u32 = 3;
/// Long enough for a connection and a read on a slow link.
const SETTINGS_TIMEOUT: Duration = Duration::from_secs(30);

/// The cluster in `file`. Replicas' new addresses are remembered in the cache, which every role and
/// command has, and in the role's `data` if it has that, so that either may be emptied.
pub fn directory(file: &Path, data: Option<&Path>) -> Result<Directory, FileError> {
    let catalog = Catalog::from_env();
    Directory::open(file, data.into_iter().chain(catalog.cache().ok()).map(Path::to_owned))
}

/// Starts this process again if the judge is restored. It must be called before `client` is used.
///
/// Nearly all that a role holds is void then: its games, its traces by number, its seat, its offer and
/// its stake. A start already rebuilds them all from the judge. The process replaces itself and keeps
/// its id, so it needs no supervisor.
pub fn restart_at_a_restore(client: &Client, stop: Stop) {
    forget_at_a_restore(client, stop, || {});
}

/// The same, for a role that must first `forget` something that it keeps on disk.
pub fn forget_at_a_restore(client: &Client, stop: Stop, forget: impl FnOnce() + Send + 'static) {
    let restored = client.keep_to_epoch();
    tokio::spawn(async move {
        tokio::select! {
            biased;
            () = stop.clone() => return,
            () = restored => tracing::warn!("the judge has begun a new epoch, or lost entries; starting again"),
        }
        forget();
        // With a log that has stalled this takes seconds, and the next program would not know of a stop in those.
        tokio::select! {
            biased;
            () = stop => return,
            _ = tokio::task::spawn_blocking(tollgate_service::flush_stderr) => {}
        }
        // The second is this very program, even if its file has since been removed.
        for program in std::env::current_exe().into_iter().chain([PathBuf::from("/proc/self/exe")])
        {
            let error = Command::new(&program).args(std::env::args_os().skip(1)).exec();
            tracing::error!(%error, "cannot run {}", program.display());
        }
        tollgate_service::flush_stderr();
        std::process::exit(1);
    });
}

/// Ends this process if most replicas have other settings than its cluster file. Nothing waits for this.
///
/// Only a file that cannot show its own genesis to be right needs it.
pub fn exit_at_other_settings(directory: &Directory) {
    if directory.cluster().is_genesis_certified() {
        return;
    }
    let directory = directory.clone();
    tokio::spawn(async move {
        if let Err(error) = check_settings(&directory).await {
            tracing::error!("{error}");
            tollgate_service::flush_stderr();
            std::process::exit(1);
        }
    });
}

/// Fails if most replicas have other settings than the cluster file. It waits until most have answered.
pub async fn check_settings(directory: &Directory) -> anyhow::Result<()> {
    let asked = (0..REPLICAS as ReplicaId).map(|replica| settings_of(directory, replica));
    match majority(FuturesUnordered::from_iter(asked)).await {
        Some(theirs) if theirs != directory.cluster().genesis.settings => anyhow::bail!(
            "the settings in the cluster file are not the judge's, which has {theirs:?}; get a new \
             copy of the file from the operator"
        ),
        _ => Ok(()),
    }
}

/// What most replicas say, as soon as they have. One or two may lie.
async fn majority(mut answers: impl Stream<Item = GameParams> + Unpin) -> Option<GameParams> {
    let mut heard = vec![];
    while let Some(answer) = answers.next().await {
        heard.push(answer);
        if heard.iter().filter(|&&it| it == answer).count() > REPLICAS / 2 {
            return Some(answer);
        }
    }
    None
}

/// Asks until `replica` answers.
async fn settings_of(directory: &Directory, replica: ReplicaId) -> GameParams {
    let mut backoff = revisits();
    loop {
        let ask = async { directory.dial(replica).await?.query(Query::Overview).await };
        if let Ok(Ok(Reply::Overview(overview))) = timeout(SETTINGS_TIMEOUT, ask).await {
            return overview.settings;
        }
        sleep(backoff.next_wait()).await;
    }
}

/// Publishes how much of the judge `client` reaches, and logs it whenever that changes. It also
/// [holds the cluster file to the judge's settings](exit_at_other_settings).
pub fn publish(probes: &Probes, client: &Client, directory: &Directory) {
    exit_at_other_settings(directory);
    let probed = client.clone();
    probes.gauge("connected", "1 while it hears a replica that has a leader", move || {
        u8::from(probed.is_ready()).into()
    });
    let (visits, reached) = watch::channel([None; REPLICAS]);
    tokio::spawn(visit_all(client.clone(), directory.clone(), visits));
    tokio::spawn(log_changes(reached.clone()));
    probes.gauge("replicas_reached", "Replicas that kept up when last visited", move || {
        reached.borrow().iter().filter(|&&it| it == Some(true)).count() as f64
    });
    let directory = directory.clone();
    probes.gauge("outdated_addresses", "Replicas that its cluster file misplaces", move || {
        (0..REPLICAS as ReplicaId).filter(|&replica| directory.is_outdated(replica)).count() as f64
    });
}

/// The mirror at `url`, if there is one. Publishes whether it is of use.
pub fn relay(probes: &Probes, url: Option<MirrorUrl>) -> Option<Arc<Relay>> {
    let relay = url.map(Relay::new);
    let [used, left] = [(); 2].map(|()| relay.clone());
    probes.gauge("mirror_in_use", "1 while claims come from its mirror", move || {
        u8::from(used.as_ref().is_some_and(|it| it.is_in_use())).into()
    });
    let help = "Times that it left its mirror for lying, lagging or being out of reach";
    probes
        .counter("mirror_departures", help, move || left.as_ref().map_or(0, |it| it.departures()));
    relay
}

/// Whether each replica was of use at its last visit.
type Reached = [Option<bool>; REPLICAS];

/// Starts again whenever a replica moves.
async fn visit_all(client: Client, directory: Directory, reached: watch::Sender<Reached>) {
    let keep_visiting = async |replica: usize| {
        let mut backoff = revisits();
        sleep(backoff.wait()).await;
        loop {
            let is_reached = visit(&client, &directory, replica).await;
            reached.send_modify(|all| all[replica] = Some(is_reached));
            if is_reached {
                backoff.reset();
            }
            sleep(if is_reached { around(VISIT_PAUSE) } else { backoff.next_wait() }).await;
        }
    };
    loop {
        let addresses = directory.cluster().replicas;
        tokio::select! {
            _ = join_all((0..REPLICAS).map(&keep_visiting)) => {}
            () = directory.differs_from(&addresses) => {}
        }
        reached.send_replace([None; REPLICAS]);
    }
}

/// A process that has been replaced may still answer, but it does not keep up.
async fn visit(client: &Client, network: &impl Dial, replica: usize) -> bool {
    let tolerated_ms = client.genesis().settings.tolerated_lag_ms();
    let keeps_up = async {
        let Ok(judge) = network.dial(replica as ReplicaId).await else { return false };
        let heartbeats = judge.heartbeats(Pace::Resting);
        heartbeats
            .any(async |heartbeat| heartbeat.leader.is_some() && heartbeat.lag_ms <= tolerated_ms)
            .await
    };
    client.within(VISIT_TIMEOUT, VISIT_TRIPS, keeps_up).await == Some(true)
}

/// Parties that started together must not go on visiting together.
fn around(pause: Duration) -> Duration {
    Jitter::new(u64::from_le_bytes(tollgate_wire::random())).around(pause)
}

fn revisits() -> Backoff {
    let seed = u64::from_le_bytes(tollgate_wire::random());
    Backoff::new(FIRST_REVISIT, SLOWEST_REVISIT).with_jitter(seed)
}

async fn log_changes(mut visits: watch::Receiver<Reached>) {
    let mut logged = vec![];
    while visits.changed().await.is_ok() {
        let all = *visits.borrow_and_update();
        let missing = Vec::from_iter((0..REPLICAS).filter(|&it| all[it] == Some(false)));
        let reached = REPLICAS - missing.len();
        match reached {
            _ if missing == logged || all.contains(&None) => continue,
            REPLICAS => tracing::info!("reaches all {REPLICAS} replicas again"),
            _ => tracing::warn!(?missing, "reaches {reached} of {REPLICAS} replicas"),
        }
        logged = missing;
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_replica_at_the_end_of_a_slow_link_counts_as_reached() {
    let judge = crate::far_judge::FarJudge::new(Duration::from_millis(2500));
    let client = judge.client();
    client.ready().await;
    assert!(visit(&client, &judge, 0).await);
}

#[tokio::test]
async fn two_replicas_do_not_speak_for_the_judges_settings() {
    use futures::stream::{iter, pending};

    let (right, wrong) = (GameParams::default(), GameParams { arity: 9, ..GameParams::default() });
    assert_eq!(majority(iter([wrong, wrong, right, right])).await, None);
    assert_eq!(majority(iter([wrong, wrong, right, right, right])).await, Some(right));
    assert_eq!(majority(iter([right; 3]).chain(pending())).await, Some(right));
}
