//! Starting several shares on a machine that is not the driver's.

use std::fmt::Display;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use tollgate_devnet::{Node, Ports, Role, Supervisor};

use super::cores::{Place, lend_slice};
use super::last_words;
use crate::plan::Share;

const POLL: Duration = Duration::from_millis(200);

/// Runs each of `shares` as a process of its own, on a slice of the cores, with its data and its log
/// under `dir`. It blocks until all have ended, and then fails if any has failed.
pub fn launch(shares: &[Share], driver: &str, dir: &Path) -> Result<()> {
    let mut ports = Ports::starting_at(0)?;
    let mut supervisor = Supervisor::new(dir.join("logs"))?;
    for (index, &share) in shares.iter().enumerate() {
        let listen = SocketAddr::new(Ipv4Addr::UNSPECIFIED.into(), ports.take()?.port());
        let node = node(share, driver, listen, dir.join(share.to_string()))?;
        lend_slice(Some(Place { index, count: shares.len() }), || supervisor.start(node))?;
    }
    let (mut running, mut first_failure) = (shares.len(), None);
    while running > 0 {
        std::thread::sleep(POLL);
        for ended in supervisor.reap() {
            running -= 1;
            if !ended.1.success() {
                let failure = last_words(&supervisor, ended);
                eprintln!("{failure}");
                first_failure.get_or_insert(failure);
            }
        }
    }
    first_failure.map_or(Ok(()), Err)
}

pub(super) fn node(
    share: Share,
    driver: impl Display,
    listen: SocketAddr,
    data: PathBuf,
) -> Result<Node> {
    let role = match share {
        Share::Users(_) => Role::Gateway,
        Share::Servers(_) | Share::Server(_) | Share::Standby(_) | Share::StormStandby(_) => {
            Role::Server
        }
        Share::Watchers(_) | Share::Watcher(_) => Role::Watcher,
        Share::Storm(_) | Share::StormServer(_) | Share::Challengers(_) | Share::Accomplices(_) => {
            Role::Cheater
        }
    };
    let (name, program) = (share.to_string(), std::env::current_exe()?.display().to_string());
    let node = Node::new(&name, role, [&program, "load-share", &name], data.clone());
    Ok(node.flag("driver", driver).flag("listen", listen).flag("data", data.display()))
}
