//! No two replicas may be given the same port of the same host.
//!
//! This is checked when an address is given, and not when a cluster file is read. A file that has
//! the fault must stay readable, or `replace` could not mend it.

use std::collections::BTreeSet;
use std::net::{SocketAddr, ToSocketAddrs};

use anyhow::ensure;
use tollgate_wire::{Addresses, ReplicaId};

/// Fails if any port of `at` is also one of `others`, by name or by what the names resolve to here.
pub fn refuse_shared<'a>(
    at: &Addresses,
    others: impl IntoIterator<Item = (ReplicaId, &'a Addresses)>,
) -> anyhow::Result<()> {
    let own = spellings(at);
    for (other, theirs) in others {
        ensure!(
            own.is_disjoint(&spellings(theirs)),
            "{} shares a port with replica {other}, at {}; each replica needs three ports of its \
             own, so give another HOST:PORT",
            at.parties,
            theirs.parties
        );
    }
    Ok(())
}

/// The three addresses as they are written, and as they resolve. A name need not resolve yet.
fn spellings(at: &Addresses) -> BTreeSet<String> {
    let written = [&at.parties, &at.peers, &at.http];
    let resolved = written.iter().flat_map(|it| it.to_socket_addrs().into_iter().flatten());
    let resolved =
        resolved.map(|it| SocketAddr::new(it.ip().to_canonical(), it.port()).to_string());
    resolved.chain(written.map(|it| it.to_ascii_lowercase())).collect()
}
