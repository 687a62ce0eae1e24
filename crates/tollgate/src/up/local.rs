//! Starting a whole market on this machine.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use tollgate_client::Client;
use tollgate_devnet::{Layout, Node, Ports, Role, Roster, Supervisor};
use tollgate_protocol::{
    Admission, Credits, Economics, Lengths, MILLION, Manifest, Overview, Permit, Refusal,
    Transaction,
};
use tollgate_wire::{Founding, REPLICAS, ReplicaId};

use super::plan::{Plan, Wishes, write_whole};
use crate::cheater::CheaterPlay;

/// The name of the key whose credits the API key spends.
pub const USER: &str = "user";

const USER_CREDITS: Credits = Credits(1_000_000_000);
/// What each server and watcher is issued, to stake: enough never to be what an experiment runs
/// out of.
const STAKE: Credits = Credits(1_000_000_000_000);
/// A server's share follows its stake, so a request that names no server hardly ever meets a cheater.
const CHEATER_STAKE: Credits = Credits(STAKE.0 / 1000);
/// Long enough to read a large model from a slow disk. A node that fails ends the wait at once.
const TIMEOUT: Duration = Duration::from_secs(600);
/// More threads than this make a small model no faster.
const MAX_THREADS: usize = 8;

/// A running local cluster, which stops when this is dropped.
pub struct Local {
    pub roster: Roster,
    pub client: Client,
    supervisor: Supervisor,
    layout: Layout,
    _ports: Ports,
}

impl Local {
    /// Returns once every node is ready that the market lets work.
    pub async fn start(dir: &Path, mut ports: Ports, wishes: &Wishes) -> anyhow::Result<Self> {
        let (api, plan) = (ports.take()?, wishes.plan(dir)?);
        let (layout, manifest) = lay_out(dir, &mut ports, wishes, &plan)?;

        let mut supervisor = Supervisor::new(layout.dir().join("logs"))?;
        layout.judges().into_iter().try_for_each(|node| supervisor.start(node))?;
        layout.wait_for_judge(&mut supervisor, TIMEOUT)?;
        let client = Client::connect_as(layout.cluster(), &layout.identity(USER)?);
        if wishes.public {
            let operator = client.party(layout.operator()?);
            operator.make_public().await.context("cannot make the market public")?;
        }
        let mirror = layout.mirror(ports.take()?).flag("relay", ports.take()?);
        let mirror = admit_mirror(&client, &layout, mirror).await?;
        let parties = parties(&layout, &plan, &mut ports)?;
        endow(&client, &layout, manifest.clone(), &parties, &plan).await?;
        if let Some(share) = wishes.audit_share {
            let audit_share_ppm = (share * f64::from(MILLION)).round() as u32;
            let operator = client.party(layout.operator()?);
            let amended = operator.amend(|terms| Economics { audit_share_ppm, ..terms }).await;
            amended.context("cannot set the audit share")?;
        }
        let (gateway_url, pages) = (format!("http://{api}/v1"), ports.take()?);
        let explorer = explorer(&layout, &plan, ports.take()?)?;
        let (parties, hindered) = set_hindered_apart(&client, &layout, &manifest, parties).await?;
        // A gateway is not ready until somebody sells, so then it need only listen.
        let has_sellers = parties.iter().any(|node| node.role != Role::Watcher);
        let will_do = |node: &Node| {
            node.role == Role::Gateway && !has_sellers && std::net::TcpStream::connect(api).is_ok()
        };
        let mut start = |nodes: Vec<Node>| {
            nodes.into_iter().try_for_each(|node| supervisor.start(node))?;
            supervisor.wait_ready_or(TIMEOUT, will_do)
        };
        start([mirror].into_iter().chain(parties).collect())?;
        let (api_key, api_keys) = api_key(&layout)?;
        let gateway = layout.party(Role::Gateway, "gateway", ports.take()?);
        start(vec![
            gateway
                .flag("model", &plan.model)
                .flag("api-keys", api_keys.display())
                // A node's `data` may be emptied, and nothing could replace the books.
                .flag("data", layout.dir().join("books").display())
                .flag("listen", api),
            explorer.flag("gateway", &gateway_url).flag("listen", pages),
        ])?;
        // They may have games to play. But the market is there for the operator whether they wait or end.
        hindered.into_iter().try_for_each(|node| supervisor.start(node))?;

        let roster = Roster {
            gateway: gateway_url,
            api_key,
            model: plan.model.title(),
            explorer: format!("http://{pages}"),
            nodes: supervisor.nodes().filter(|node| node.role != Role::Explorer).cloned().collect(),
        };
        Ok(Self { roster, client, supervisor, layout, _ports: ports })
    }

    /// Writes `cluster.json`, which tells other programs that the cluster is ready.
    pub fn write_roster(&self) -> anyhow::Result<()> {
        self.roster.write(&Layout::roster_path(self.layout.dir()))
    }

    /// Stays until `stop`, saying so whenever a node ends.
    pub async fn watch(mut self, stop: impl Future<Output = ()>) {
        let mut stop = std::pin::pin!(stop);
        while tokio::time::timeout(Duration::from_millis(100), &mut stop).await.is_err() {
            for (name, status) in self.supervisor.reap() {
                let log = self.supervisor.log(&name);
                tollgate_service::say(format!(
                    "{name} ended ({status}); see {}, and run its argv to restart it",
                    log.display()
                ));
            }
        }
    }
}

impl Drop for Local {
    fn drop(&mut self) {
        // Its pids are about to be anyone's.
        let _ = fs::remove_file(Layout::roster_path(self.layout.dir()));
    }
}

/// Founds a cluster in `dir`, or takes up the local one that is there.
fn lay_out(
    dir: &Path,
    ports: &mut Ports,
    wishes: &Wishes,
    plan: &Plan,
) -> anyhow::Result<(Layout, Manifest)> {
    if Plan::read(dir)?.is_none() {
        // To take it up would be to overwrite its replicas' addresses with this machine's.
        ensure!(
            !Founding::cluster_path(dir).exists(),
            "{} holds a cluster that `tollgate up` did not make; use a new --dir",
            dir.display()
        );
        tollgate_model_import::Catalog::from_env().check_meaning(&plan.registered_model())?;
    }
    // A model that cannot be had must not leave half a cluster behind.
    let manifest = crate::party::manifest(&plan.registered_model(), &plan.model.title())?;
    let program = std::env::current_exe()?;
    let (settings, prepare) = (wishes.settings(&manifest), || prepare_to_found(dir, plan));
    let layout = Layout::open_with(dir, program, ports, settings, Economics::default(), prepare)?;
    let _ = fs::remove_file(Layout::roster_path(dir));
    wishes.check_settings(dir, layout.cluster().genesis.settings)?;
    plan.write(dir)?;
    Ok((layout, manifest))
}

/// The plan is written first and the cluster file last. So keys beside a plan, with no cluster file
/// and no node's data, are those of a start that was cut short, and nothing rests on them.
fn prepare_to_found(dir: &Path, plan: &Plan) -> anyhow::Result<()> {
    let was_cut_short = Plan::read(dir)?.is_some() && !dir.join("data").try_exists()?;
    let replicas = (0..REPLICAS as ReplicaId).map(|replica| Founding::replica_path(dir, replica));
    for key in replicas.chain([Founding::operator_path(dir)]).filter(|key| key.exists()) {
        ensure!(was_cut_short, "{} is another cluster's key; use a new --dir", key.display());
        fs::remove_file(key)?;
    }
    plan.write(dir)
}

fn parties(layout: &Layout, plan: &Plan, ports: &mut Ports) -> anyhow::Result<Vec<Node>> {
    let counts = [
        (Role::Server, plan.servers),
        (Role::Cheater, plan.cheaters),
        (Role::Watcher, plan.watchers),
    ];
    let roles: Vec<_> = counts
        .iter()
        .flat_map(|&(role, count)| (0..count.into()).map(move |index| (role, index)))
        .collect();
    let cores = std::thread::available_parallelism()?.get();
    let threads = (cores / roles.len().max(1)).clamp(1, MAX_THREADS);
    let node = |(role, index): (Role, usize)| {
        let name = role.name(index);
        let node = (layout.party(role, &name, ports.take()?))
            .flag("key", Layout::key_path(layout.dir(), &name).display())
            .flag("model", &plan.model)
            .flag("threads", threads);
        Ok(match role {
            Role::Watcher => {
                let data = node.data.clone();
                node.flag("data", data.display())
            }
            Role::Cheater => {
                let node = selling(node, ports.take()?).flag("stake", CHEATER_STAKE);
                let node = plan.cheater_lie.iter().fold(node, |node, lie| node.flag("lie", lie));
                match plan.cheater_play {
                    Some(play @ CheaterPlay::Alone(_)) => node.flag("play", play),
                    Some(play) => {
                        let key = Layout::key_path(layout.dir(), &accomplice_name(index));
                        node.flag("play", play).flag("accomplice-key", key.display())
                    }
                    None => node,
                }
            }
            _ => selling(node, ports.take()?).flag("stake", STAKE),
        })
    };
    roles.into_iter().map(node).collect()
}

fn accomplice_name(cheater: usize) -> String {
    format!("accomplice-{cheater}")
}

fn explorer(layout: &Layout, plan: &Plan, http: SocketAddr) -> anyhow::Result<Node> {
    let node = layout.explorer(http).flag("model", plan.registered_model());
    (0..plan.watchers.into()).try_fold(node, |node, index| {
        let name = Role::Watcher.name(index);
        Ok(node.flag("watcher", format!("{name}={}", layout.identity(&name)?.key())))
    })
}

fn selling(node: Node, listen: SocketAddr) -> Node {
    let (name, data) = (node.name.clone(), node.data.clone());
    node.flag("name", name).flag("data", data.display()).flag("listen", listen)
}

/// Registers the model, issues credits and permits the watchers, which admits them too. Each transaction names a
/// total, so a resumed cluster gets no more.
async fn endow(
    client: &Client,
    layout: &Layout,
    manifest: Manifest,
    parties: &[Node],
    plan: &Plan,
) -> anyhow::Result<()> {
    let operator = client.party(layout.operator()?);
    operator.register(manifest.clone()).await.context("cannot register the model")?;
    let source =
        tollgate_model_import::Catalog::from_env().portable_name(&plan.registered_model())?;
    crate::operator::describe(&operator, &manifest, source.map(String::from)).await?;
    let has_help = matches!(plan.cheater_play, Some(CheaterPlay::With(_)));
    let accomplices =
        Vec::from_iter((0..plan.cheaters.into()).filter(|_| has_help).map(accomplice_name));
    let watchers = parties.iter().filter(|node| node.role == Role::Watcher);
    let watchers = watchers.map(|node| &node.name).chain(&accomplices);
    let parties = parties.iter().map(|node| &node.name).chain(&accomplices);
    let parties = parties.map(|name| (name.as_str(), STAKE));
    for (name, total) in parties.chain([(USER, USER_CREDITS)]) {
        operator
            .issue(layout.identity(name)?.key(), total)
            .await
            .context("cannot issue credits")?;
    }
    for watcher in watchers {
        let to = layout.identity(watcher)?.key();
        // A resumed cluster has this version already, and keeps what its operator has decided since.
        match operator
            .transact(Transaction::Permit { to, permit: Permit { version: 1, is_granted: true } })
            .await
        {
            Ok(_) | Err(Refusal::Repeated) => {}
            Err(refusal) => return Err(refusal).context("cannot permit a watcher's seat"),
        }
    }
    Ok(())
}

/// The `parties` that the market lets work, and those that it does not. It says what hinders each of those.
async fn set_hindered_apart(
    client: &Client,
    layout: &Layout,
    manifest: &Manifest,
    parties: Vec<Node>,
) -> anyhow::Result<(Vec<Node>, Vec<Node>)> {
    let is_retired = client.charter().await.closes_at(manifest.root()).is_some();
    let Overview { settings, terms, .. } = client.overview().await;
    let min_stake = terms.min_stake;
    let shortest = Lengths::plain(1, 1);
    let price = tollgate_rules::default_tariff(terms, manifest).price(shortest);
    let (mut free, mut hindered) = (vec![], vec![]);
    for node in parties {
        let key = layout.identity(&node.name)?.key();
        let account = client.account(key).await.context("a party has no account")?;
        // A party stakes at its first start. What it has lost or taken out since is not put back.
        let can_stake =
            account.funds.total_staked == Credits::ZERO && account.funds.balance >= min_stake;
        let quote = tollgate_rules::Quote::new(&settings, terms, manifest, shortest, account.speed);
        let backs_an_answer = can_stake || account.funds.stake >= quote.collateral(price);
        let why = match node.role {
            _ if !account.is_bonded && !can_stake => "it has too little stake",
            Role::Watcher if !client.access(key).await.reads_all() => "it is not admitted",
            Role::Server | Role::Cheater if is_retired => "its model is retired",
            Role::Server | Role::Cheater if !backs_an_answer => "its stake backs no answer",
            _ => {
                free.push(node);
                continue;
            }
        };
        tollgate_service::say(format!("not waiting for {}: {why}", node.name));
        hindered.push(node);
    }
    Ok((free, hindered))
}

/// Gives `mirror` an admitted key, so that it checks every verdict and its explorer can show buyers their own step
/// proofs. It goes without one if the operator of a resumed cluster has removed that key.
async fn admit_mirror(client: &Client, layout: &Layout, mirror: Node) -> anyhow::Result<Node> {
    let to = layout.identity(&mirror.name)?.key();
    let admission = Admission { version: 1, is_admitted: true };
    match client.party(layout.operator()?).transact(Transaction::Admit { to, admission }).await {
        Ok(_) | Err(Refusal::Repeated) => {}
        Err(refusal) => return Err(refusal).context("cannot admit the mirror"),
    }
    let key_file = Layout::key_path(layout.dir(), &mirror.name);
    let is_admitted = client.access(to).await.reads_all();
    Ok(mirror.optional_flag("key", is_admitted.then(|| key_file.display())))
}

/// The user's API key, which is made the first time, and the file that holds it.
fn api_key(layout: &Layout) -> anyhow::Result<(String, PathBuf)> {
    let (path, user) = (layout.dir().join("api-keys.json"), Layout::key_path(Path::new(""), USER));
    if !path.exists() {
        let key = format!("sk-tollgate-{}", hex::encode(tollgate_wire::random::<16>()));
        write_whole(&path, &serde_json::json!({key: user}))?;
    }
    let found = tollgate_gateway::api_keys::read_entries(&path)?
        .into_iter()
        .find(|entry| entry.key_file == user);
    let entry =
        found.with_context(|| format!("{} has no key for {USER}; delete it", path.display()))?;
    Ok((entry.api_key, path))
}
