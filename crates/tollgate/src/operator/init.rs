//! Makes a new cluster's keys and settings.

use std::path::{Path, PathBuf};
use std::{fmt, fs};

use anyhow::{Context, ensure};
use tollgate_protocol::{ClusterId, Economics, GameParams};
use tollgate_wire::{Addresses, Founding};

use super::{USUAL_SHARE, admit, hosts, parse_host, parse_share, replicas};
use crate::output::{Output, span};

/// Make the keys and the cluster file for five hosts
///
/// The clocks and the arity can never be changed afterwards.
#[derive(clap::Args)]
pub struct Args {
    /// Each replica listens for parties at PORT (8410), and for its peers and HTTP at the next two
    #[arg(required = true, value_name = "HOST[:PORT]", value_parser = parse_host)]
    hosts: Vec<Addresses>,

    /// The share of answers that are drawn for an audit, from 0 to 1; it can be changed later
    #[arg(long, value_name = "X", value_parser = parse_share, default_value = USUAL_SHARE)]
    audit_share: u32,

    /// How long an answer can be challenged [default: 1h, or 7days with an audit share of 0]
    #[arg(long, value_name = "DURATION")]
    challenge_window: Option<humantime::Duration>,

    /// The least time given for a move
    #[arg(long, value_name = "DURATION", default_value_t = span(GameParams::default().response_window_ms))]
    response_window: humantime::Duration,

    /// The longest cut-off that a party survives
    #[arg(long, value_name = "DURATION", default_value_t = span(GameParams::default().allowance_ms))]
    allowance: humantime::Duration,

    /// The most that a server's pending answers may take to replay at its declared speed. A shorter
    /// one brings verdicts sooner, and lets servers sell less [default: twice the challenge window]
    #[arg(long, value_name = "DURATION")]
    horizon: Option<humantime::Duration>,

    /// The most log time that one tick adds; keep it above twice the time that a disk takes to flush
    #[arg(long, value_name = "DURATION", default_value_t = span(GameParams::default().max_tick_ms))]
    max_tick: humantime::Duration,

    /// How long an answer's tokens are kept once its window has closed and it is settled; the rest of it is kept for good
    #[arg(long, value_name = "DURATION", default_value_t = span(GameParams::default().retention_ms))]
    retention: humantime::Duration,

    /// The most segments in a dissection
    #[arg(long, value_name = "K", default_value_t = GameParams::default().arity)]
    arity: u8,

    // A public market needs no admitted watchers, and its explorer shows every text. It is off by default,
    // since buyers expect their prompts to be private. Turn it on for a showcase. See journal/decisions/private-prompts.md.
    /// Let anyone read every prompt and answer; it can never be changed afterwards
    #[arg(long)]
    public: bool,
}

#[derive(serde::Serialize)]
struct Report {
    cluster: ClusterId,
    cluster_file: PathBuf,
    operator_key: PathBuf,
    public: bool,
    replicas: Vec<Replica>,
}

#[derive(serde::Serialize)]
struct Replica {
    address: String,
    key: PathBuf,
}

pub fn execute(args: Args, dir: &Path, output: Output) -> anyhow::Result<()> {
    let cluster_file = Founding::cluster_path(dir);
    // `up` would take the keys for its own.
    let is_taken = cluster_file.exists() || crate::up::Plan::read(dir)?.is_some();
    ensure!(!is_taken, "{} holds a cluster already; use another --dir", dir.display());
    for (count, at) in args.hosts.iter().enumerate() {
        hosts::refuse_shared(at, replicas().zip(&args.hosts).take(count))?;
    }
    // A cheater with many accounts could take nearly all open seats, and pass its own lies.
    let terms = Economics { audit_share_ppm: args.audit_share, ..Economics::default() };
    let window_ms = args.challenge_window.map(|it| it.as_millis().try_into()).transpose()?;
    let challenge_window_ms = window_ms.unwrap_or(terms.usual_challenge_window_ms());
    let horizon_ms = args.horizon.map(|horizon| horizon.as_millis().try_into()).transpose()?;
    let settings = GameParams {
        arity: args.arity,
        challenge_window_ms,
        response_window_ms: args.response_window.as_millis().try_into()?,
        allowance_ms: args.allowance.as_millis().try_into()?,
        max_tick_ms: args.max_tick.as_millis().try_into()?,
        retention_ms: args.retention.as_millis().try_into()?,
        horizon_ms: horizon_ms.unwrap_or(GameParams::usual_horizon_ms(challenge_window_ms)),
    };
    let founding = tollgate_wire::found(args.hosts, settings, terms)?;
    // Before the cluster file, which says that all is written. A marker may be left from an `init` that was killed.
    let marker = admit::public_marker(dir);
    let marked = match args.public {
        true => fs::create_dir_all(dir).and_then(|()| fs::write(&marker, "")),
        false if marker.exists() => fs::remove_file(&marker),
        false => Ok(()),
    };
    marked.with_context(|| format!("cannot write {}", marker.display()))?;
    founding.write(dir)?;
    let replica = |(id, at): (_, Addresses)| Replica {
        address: at.parties,
        key: Founding::replica_path(dir, id),
    };
    output.print(&Report {
        cluster: founding.cluster.genesis.cluster,
        cluster_file,
        operator_key: Founding::operator_path(dir),
        public: args.public,
        replicas: replicas().zip(founding.cluster.replicas).map(replica).collect(),
    })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cluster_file = self.cluster_file.display();
        writeln!(f, "Made cluster {:.16}.", self.cluster)?;
        writeln!(f, "{cluster_file} is public: every replica and every party needs it.")?;
        writeln!(f, "{} issues credits: keep it to yourself.", self.operator_key.display())?;
        if self.public {
            writeln!(f, "Anyone can read every prompt and answer.")?;
        } else {
            writeln!(f, "Prompts are private, so each watcher needs `tollgate operator admit`.")?;
        }
        writeln!(f, "Only watchers that you name can audit: see `tollgate operator permit`.")?;
        write!(f, "Give each host its own key, and start all five:")?;
        for Replica { address, key } in &self.replicas {
            let key = key.display();
            write!(
                f,
                "\n  {address}  tollgate judge --cluster {cluster_file} --secrets {key} --data DIR"
            )?;
        }
        write!(f, "\nThen run `tollgate operator wait` here, which founds the judge.")
    }
}
