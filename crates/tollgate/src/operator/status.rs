//! Shows what each replica says of itself. It needs no key.

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tollgate_judge::{HistoryId, OUR_FORMAT};
use tollgate_protocol::ClusterId;
use tollgate_wire::{Addresses, Cluster, REPLICAS, ReplicaId};

use super::{Office, replicas};
use crate::output::Output;

/// A status takes no disk and no peer, so a replica that is slower than this is paused or cut off.
const TIMEOUT: Duration = Duration::from_secs(2);
/// Time for an election, and for distant replicas to hear who has won it.
const ELECTION: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(100);

#[derive(Serialize)]
pub struct Report {
    /// The leader, if a majority follow it.
    pub leader: Option<ReplicaId>,
    pub replicas: Vec<Replica>,
}

#[derive(Serialize)]
pub struct Replica {
    replica: ReplicaId,
    address: String,
    /// None if it does not answer.
    pub status: Option<Status>,
    /// Who answers at its address in its place. That is so after a slip in a host's name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub occupant: Option<Occupant>,
}

/// The replica that listens at an address.
#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Occupant {
    Replica(ReplicaId),
    OtherCluster,
}

/// The part of a replica's `/v1/status` that is shown.
#[derive(Serialize, Deserialize)]
pub struct Status {
    #[serde(skip_serializing)]
    replica: ReplicaId,
    /// Earlier releases do not say.
    #[serde(skip_serializing)]
    cluster: Option<ClusterId>,
    /// Nor do they say this.
    format: Option<u64>,
    /// Nor this. They all call themselves 0.1.0.
    version: Option<String>,
    /// Which founding, restore or salvage its disk goes on from. An empty disk has none.
    history: Option<String>,
    role: String,
    pub term: u64,
    leader: Option<ReplicaId>,
    pub applied: u64,
    log_time_ms: u64,
    waiting_because: Option<String>,
    /// Whether it lacks tokens that a peer may have. Earlier releases never do.
    #[serde(default)]
    pub refilling: bool,
    /// Whether a new history waits to be reopened. Those of earlier releases never do.
    #[serde(default)]
    closed: bool,
}

impl Status {
    pub fn history_id(&self) -> Option<HistoryId> {
        u64::from_str_radix(self.history.as_ref()?, 16).ok().map(HistoryId)
    }

    fn occupant(&self, cluster: &Cluster) -> Occupant {
        match self.cluster {
            Some(id) if id != cluster.genesis.cluster => Occupant::OtherCluster,
            _ => Occupant::Replica(self.replica),
        }
    }
}

impl Report {
    /// This cluster's replicas that answer, at their own addresses or at another's.
    pub fn running(&self) -> impl Iterator<Item = ReplicaId> {
        self.replicas.iter().filter_map(|it| match it.occupant {
            Some(Occupant::Replica(other)) => Some(other),
            _ => it.status.as_ref().map(|_| it.replica),
        })
    }

    pub fn leader(&self) -> anyhow::Result<ReplicaId> {
        self.leader.context("the judge has no leader; see `tollgate operator status`")
    }

    /// Whether the leader says that the market waits for `operator reopen`.
    pub fn is_closed(&self) -> bool {
        let leader = self.leader.and_then(|it| self.replicas[it as usize].status.as_ref());
        leader.is_some_and(|it| it.closed)
    }

    /// A sentence on the replicas that run another release than this program, if any do.
    pub fn other_releases(&self) -> Option<String> {
        let is_other = |status: &Status| status.format != Some(OUR_FORMAT);
        let others = self.replicas.iter().filter(|it| it.status.as_ref().is_some_and(is_other));
        let others = Vec::from_iter(others.map(|it| it.replica.to_string())).join(", ");
        (!others.is_empty()).then(|| {
            format!(
                "These replicas run another release than this program: {others}. Parties, \
                 replicas and commands should all run the judge's"
            )
        })
    }

    /// The replicas that have rejoined and follow the leader, which is one of them.
    pub fn serving(&self) -> impl Iterator<Item = (ReplicaId, &Status)> {
        let known = self.replicas.iter().filter_map(|it| Some((it.replica, it.status.as_ref()?)));
        known.filter(|(_, status)| {
            status.waiting_because.is_none()
                && self.leader.is_some_and(|it| status.leader == Some(it))
        })
    }
}

pub fn execute(office: &Office, output: Output) -> anyhow::Result<()> {
    let report = settled_survey(&office.cluster);
    output.print(&report)?;
    ensure!(report.leader.is_some(), "the judge is not serving: no leader has a majority");
    Ok(())
}

/// A [`survey`] that waits out a change of leader. The last command may itself have begun one.
pub fn settled_survey(cluster: &Cluster) -> Report {
    survey_within(cluster, ELECTION)
}

/// A [`survey`] that waits up to this long for a leader.
pub fn survey_within(cluster: &Cluster, patience: Duration) -> Report {
    let began = Instant::now();
    loop {
        let report = survey(cluster);
        if report.leader.is_some() || began.elapsed() >= patience {
            return report;
        }
        std::thread::sleep(POLL);
    }
}

pub fn survey(cluster: &Cluster) -> Report {
    let ask = |replica, at: &Addresses| {
        let status = status(&at.http);
        let occupant = status.as_ref().map(|it| it.occupant(cluster));
        let occupant = occupant.filter(|&it| it != Occupant::Replica(replica));
        let status = status.filter(|_| occupant.is_none());
        Replica { replica, address: at.parties.clone(), status, occupant }
    };
    let all: Vec<_> = std::thread::scope(|scope| {
        let asking =
            replicas().zip(&cluster.replicas).map(|(id, at)| scope.spawn(move || ask(id, at)));
        Vec::from_iter(asking)
            .into_iter()
            .map(|it| it.join().expect("asking cannot panic"))
            .collect()
    });
    let followed = || all.iter().filter_map(|replica| replica.status.as_ref()?.leader);
    let has_majority = |&id: &ReplicaId| followed().filter(|&it| it == id).count() > REPLICAS / 2;
    let leads =
        |&id: &ReplicaId| all[id as usize].status.as_ref().is_some_and(|it| it.role == "leader");
    Report { leader: replicas().filter(leads).find(has_majority), replicas: all }
}

/// Who answers at `at`, if any replica does.
pub fn occupant(cluster: &Cluster, at: &Addresses) -> Option<Occupant> {
    status(&at.http).map(|status| status.occupant(cluster))
}

fn status(http: &str) -> Option<Status> {
    let request = ureq::get(format!("http://{http}/v1/status"));
    // A lookup has the system's own limit, since a dead name server costs each one 5 s.
    let limit = Some(TIMEOUT);
    let config = request.config().proxy(None).timeout_connect(limit).timeout_send_request(limit);
    let response = config.timeout_recv_response(limit).timeout_recv_body(limit).build().call();
    serde_json::from_reader(response.ok()?.into_body().into_reader()).ok()
}

impl fmt::Display for Occupant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Replica(replica) => write!(f, "replica {replica}"),
            Self::OtherCluster => write!(f, "a replica of another cluster"),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let width = self.replicas.iter().map(|replica| replica.address.len()).max().unwrap_or(0);
        write!(
            f,
            "replica  {:width$}  release  role         term     applied  log time",
            "address"
        )?;
        for Replica { replica, address, status, .. } in &self.replicas {
            write!(f, "\n{replica:<7}  {address:width$}  ")?;
            let Some(Status { version, role, term, applied, log_time_ms, .. }) = status else {
                write!(f, "unreachable")?;
                continue;
            };
            let log_time = humantime::format_duration(Duration::from_secs(log_time_ms / 1000));
            let version = version.as_deref().unwrap_or("0.1.0");
            write!(f, "{version:7}  {role:11}  {term:4}  {applied:10}  {log_time}")?;
        }
        for Replica { replica, status, occupant, .. } in &self.replicas {
            if let Some(occupant) = occupant {
                write!(
                    f,
                    "\nReplica {replica} is not at its address, where {occupant} answers: mend the \
                     host's name, or see `tollgate operator replace --at`."
                )?;
            }
            if let Some(Status { waiting_because: Some(why), .. }) = status {
                write!(f, "\nReplica {replica} is rejoining: {why}.")?;
            } else if let Some(Status { refilling: true, .. }) = status {
                write!(f, "\nReplica {replica} is still fetching tokens from its peers.")?;
            }
        }
        let history = |it: &Replica| Some((it.replica, it.status.as_ref()?.history.clone()?));
        let histories = Vec::from_iter(self.replicas.iter().filter_map(history));
        if histories.iter().any(|(_, history)| *history != histories[0].1) {
            for (replica, history) in histories {
                write!(f, "\nReplica {replica} is in history {history}.")?;
            }
        }
        if self.is_closed() {
            write!(f, "\nA new history has begun, and is closed; run `tollgate operator reopen`.")?;
        }
        self.other_releases().map_or(Ok(()), |note| write!(f, "\n{note}."))
    }
}
