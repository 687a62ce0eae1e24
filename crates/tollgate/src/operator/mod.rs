//! `tollgate operator`: founding a cluster, looking after its replicas, and the operator's
//! transactions.

mod admit;
mod audits;
mod backup;
mod deposits;
mod file_references;
mod found;
mod hand_over;
mod hashes;
mod hosts;
mod init;
mod issue;
mod issuer;
mod permit;
mod prune;
mod record;
mod redemption_files;
mod redemptions;
mod register;
mod removals;
mod reopen;
mod replace;
mod restore;
mod retire;
mod retry;
mod salvage;
mod status;
mod terms;
mod vouch;
mod wait;

use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, anyhow, ensure};
use tollgate_client::{Client, Party};
use tollgate_judge::{HistoryId, Operator, Peers};
use tollgate_protocol::{Identity, PartyKey};
use tollgate_wire::{Addresses, Cluster, Founding, REPLICAS, ReplicaId, ReplicaSecrets, read_key};

pub use self::audits::parse_share;
use self::record::RecordFile;
pub use self::register::describe;
use crate::output::Output;
use crate::patience::patiently;

/// The share of answers that a new cluster audits, unless it is told otherwise.
pub const USUAL_SHARE: &str = "0.05";

/// A hash reads the whole state, which at a week's answers is tens of gigabytes.
const HASHING: Duration = Duration::from_secs(3600);

#[derive(clap::Args)]
pub struct Args {
    /// The directory with the cluster's file and keys
    #[arg(long, global = true, env = "TOLLGATE_DIR", default_value = ".tollgate")]
    dir: PathBuf,

    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Init(init::Args),
    /// Found the judge on five empty replicas, from a copy of the directory that `init` made
    ///
    /// In the original directory, the first `wait` does this. Never use it on a cluster that has served:
    /// the new judge would deny every claim that the old one acknowledged.
    Found,
    /// Show what each replica is doing; fails unless the judge is serving
    Status,
    /// Have every replica hash its state at the same entry; fails unless all five agree
    Hashes,
    Wait(wait::Args),
    HandOver(hand_over::Args),
    Backup(backup::Args),
    Restore(restore::Args),
    Replace(replace::Args),
    Vouch(vouch::Args),
    Salvage(salvage::Args),
    Reopen(reopen::Args),
    Issue(issue::Args),
    Issuer(issuer::Args),
    Redemptions(redemptions::Args),
    Register(register::Args),
    Retire(retire::Args),
    Terms(terms::Args),
    Prune(prune::Args),
    Audits(audits::Args),
    Permit(permit::Args),
    Admit(admit::Args),
}

/// Refuses a `key` that nobody can hold, before anything is granted to it.
fn check_typing(key: PartyKey) -> anyhow::Result<()> {
    ensure!(
        key.has_a_secret(),
        "{key} is nobody's public key; check it for a typing error against `tollgate key show`"
    );
    Ok(())
}

/// The same for a change of rights. A mistyped removal would leave the real key its rights. But a mistyped
/// key that has rights may lose them.
async fn check_reader(client: &Client, key: PartyKey, removes: bool) -> anyhow::Result<()> {
    let has_rights = removes && patiently(client, client.access(key)).await?.reads_all();
    if has_rights { Ok(()) } else { check_typing(key) }
}

pub fn execute(Args { dir, command }: Args, output: Output) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let open = || Office::open(dir.clone());
    let calls_the_judge = !matches!(
        command,
        Command::Init(_)
            | Command::Status
            | Command::Wait(_)
            | Command::Restore(_)
            | Command::Replace(_)
    );
    let works_with_no_judge =
        matches!(command, Command::Init(_) | Command::Restore(_) | Command::Replace(_));
    let outcome = runtime.block_on(async {
        match command {
            Command::Init(args) => init::execute(args, &dir, output),
            Command::Found => found::execute(&open()?, output).await,
            Command::Status => status::execute(&open()?, output),
            Command::Hashes => hashes::execute(&open()?, output).await,
            Command::Wait(args) => wait::execute(&args, &open()?, output).await,
            Command::HandOver(args) => hand_over::execute(args, &open()?, output).await,
            Command::Backup(args) => backup::execute(args, &open()?, output).await,
            Command::Restore(args) => restore::execute(args, open, output),
            Command::Replace(args) => replace::execute(args, &open()?, output),
            Command::Vouch(args) => vouch::execute(args, &open()?, output).await,
            Command::Salvage(args) => salvage::execute(args, &open()?, output).await,
            Command::Reopen(args) => reopen::execute(&args, &open()?, output).await,
            Command::Issue(args) => issue::execute(args, &open()?, output).await,
            Command::Issuer(args) => issuer::execute(args, &open()?, output).await,
            Command::Retire(args) => retire::execute(args, &open()?, output).await,
            Command::Terms(args) => terms::execute(args, &open()?, output).await,
            Command::Redemptions(args) => redemptions::execute(args, &open()?, output).await,
            Command::Prune(args) => prune::execute(args, &open()?, output).await,
            Command::Audits(args) => audits::execute(args, &open()?, output).await,
            Command::Admit(args) => admit::execute(args, &open()?, output).await,
            Command::Permit(args) => permit::execute(args, &open()?, output).await,
            Command::Register(args) => register::execute(args, &open()?, output).await,
        }
    });
    if outcome.is_ok() && !works_with_no_judge {
        // Another copy of the directory may have founded the judge. This one may be read-only.
        _ = RecordFile::note_founded(&dir);
    }
    // Every release answers over HTTP, so that can tell why the other ports would not.
    outcome.map_err(|error| {
        let office = calls_the_judge.then(open).and_then(Result::ok);
        match office.and_then(|office| status::survey(&office.cluster).other_releases()) {
            Some(note) => anyhow!("{error:#}. {note}"),
            None => error,
        }
    })
}

/// The directory that `init` wrote. A command reads only the keys that it needs.
struct Office {
    dir: PathBuf,
    cluster: Cluster,
}

impl Office {
    fn open(dir: PathBuf) -> anyhow::Result<Self> {
        let cluster = Cluster::read(&Founding::cluster_path(&dir)).context(
            "--dir must be a directory made by `tollgate operator init` or `tollgate up`",
        )?;
        Ok(Self { dir, cluster })
    }

    fn operator(&self) -> anyhow::Result<Identity> {
        let path = Founding::operator_path(&self.dir);
        let identity = read_key(&path).context("this needs the operator's key")?;
        let is_ours = identity.key() == self.cluster.genesis.operator;
        ensure!(is_ours, "{} is not the key of this cluster's operator", path.display());
        Ok(identity)
    }

    fn party(&self) -> anyhow::Result<Party> {
        let operator = self.operator()?;
        Ok(Client::connect_as(&self.cluster, &operator).party(operator))
    }

    /// The operator's side of founding and recovery. It locks the directory while it lives.
    fn recovery(&self) -> anyhow::Result<Operator<RecordFile>> {
        Ok(Operator {
            identity: self.operator()?,
            peers: self.peers()?,
            cluster: self.cluster.genesis.cluster,
            store: RecordFile::lock(&self.dir)?,
            clock_s: UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(),
        })
    }

    /// The replicas' own port, which lets in whoever holds any one of their certificates.
    fn peers(&self) -> anyhow::Result<Peers> {
        let mut paths = replicas().map(|replica| Founding::replica_path(&self.dir, replica));
        let path = paths.find(|path| path.exists()).with_context(|| {
            format!("this needs one of the replicas' key files in {}", self.dir.display())
        })?;
        let secrets = ReplicaSecrets::read(&path)?;
        // With the operator's key, no other holder of a key file can crowd these calls out.
        let caller = self.operator().unwrap_or_else(|_| secrets.identity());
        Ok(Peers::dial_as(&self.cluster, &secrets, &caller)?)
    }
}

fn replicas() -> std::ops::Range<ReplicaId> {
    0..REPLICAS as ReplicaId
}

fn new_history_id() -> HistoryId {
    HistoryId(u64::from_le_bytes(tollgate_wire::random()))
}

fn replica_parser() -> clap::builder::RangedU64ValueParser {
    clap::value_parser!(ReplicaId).range(replicas())
}

/// Reads `HOST` or `HOST:PORT`. A replica listens at that port and the next two.
fn parse_host(text: &str) -> Result<Addresses, String> {
    const FIRST_PORT: u16 = 8410;
    let (host, port) = match text.rsplit_once(':') {
        Some((host, port)) if !text.ends_with(']') => (host, port.parse().unwrap_or(0)),
        _ => (text, FIRST_PORT),
    };
    if !(1..u16::MAX - 1).contains(&port) || host.contains(':') && !host.starts_with('[') {
        return Err("write HOST or HOST:PORT, with an IPv6 address in brackets".to_owned());
    }
    let [parties, peers, http] = [0, 1, 2].map(|offset| format!("{host}:{}", port + offset));
    Ok(Addresses { parties, peers, http })
}

#[cfg(test)]
mod tests {
    use super::parse_host;

    #[test]
    fn a_host_takes_three_ports_in_a_row() {
        assert_eq!(parse_host("judge.example").unwrap().parties, "judge.example:8410");
        assert_eq!(parse_host("[::1]").unwrap().peers, "[::1]:8411");
        assert_eq!(parse_host("[::1]:9000").unwrap().http, "[::1]:9002");
    }

    #[test]
    fn a_host_without_room_for_its_ports_is_refused() {
        for text in ["a:65534", "a:0", "a:", "a:b", "::1"] {
            assert!(parse_host(text).is_err(), "{text}");
        }
    }
}
