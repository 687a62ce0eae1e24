//! Loopback ports for the nodes of a local cluster.

use std::hash::{BuildHasher, RandomState};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;

use anyhow::Context;

/// Below the range from which most systems number outgoing connections. A port in that range can be
/// given away in the moment between a node's death and its restart.
const QUIET: Range<u16> = 10_240..32_768;
const BLOCK: u16 = 256;

/// A run of ports, handed out in order.
#[derive(Debug)]
pub struct Ports {
    left: Range<u16>,
    /// Holding a block's first port keeps other local clusters out of all of it.
    claims: Vec<TcpListener>,
}

impl Ports {
    /// The ports from `first` on, or any free ones if it is 0. They are this cluster's for as long
    /// as the value lives.
    pub fn starting_at(first: u16) -> anyhow::Result<Self> {
        if first != 0 {
            return Ok(Self { left: first..u16::MAX, claims: vec![] });
        }
        blocks(first_outgoing().unwrap_or(QUIET.end))
            .into_iter()
            .find_map(Self::claim)
            .context("no block of ports is free; name one with --port")
    }

    /// The free ports from `first` on, or any free ones if another cluster has asked for those too.
    pub fn preferably_at(first: u16) -> anyhow::Result<Self> {
        Self::claim(first - 1).map_or_else(|| Self::starting_at(0), Ok)
    }

    /// Whether some cluster still holds the block that `address` is in.
    pub fn is_claimed(address: SocketAddr) -> bool {
        listen(address.port() / BLOCK * BLOCK).is_err()
    }

    fn claim(start: u16) -> Option<Self> {
        Some(Self { left: start + 1..start + BLOCK, claims: vec![listen(start).ok()?] })
    }

    /// The next address. Ports that were asked for by number are never skipped.
    pub fn take(&mut self) -> anyhow::Result<SocketAddr> {
        loop {
            if self.left.is_empty() && !self.claims.is_empty() {
                let mut more = Self::starting_at(0)?;
                self.claims.append(&mut more.claims);
                self.left = more.left;
            }
            let port = self.left.next().context("too many nodes; name a first port with --port")?;
            match listen(port) {
                Ok(listener) => return Ok(listener.local_addr()?),
                Err(_) if !self.claims.is_empty() => {}
                Err(error) => anyhow::bail!("port {port}: {error}; try --port 0 for free ones"),
            }
        }
    }

    /// The first of `count` addresses in a row, as a replica's host needs.
    pub fn take_run(&mut self, count: u16) -> anyhow::Result<SocketAddr> {
        loop {
            let first = self.take()?;
            let last = (1..count).try_fold(first, |_, _| self.take())?;
            if last.port().checked_sub(first.port()) == Some(count - 1) {
                return Ok(first);
            }
        }
    }
}

/// Where each block starts, in random order, but first those that end by `first_outgoing`.
fn blocks(first_outgoing: u16) -> Vec<u16> {
    let (mut blocks, shuffle) = (Vec::from_iter(QUIET.step_by(BLOCK.into())), RandomState::new());
    blocks.sort_by_key(|start| (start + BLOCK > first_outgoing, shuffle.hash_one(start)));
    blocks
}

/// The lowest port that this system gives to outgoing connections, if it says.
fn first_outgoing() -> Option<u16> {
    let range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    range.split_whitespace().next()?.parse().ok()
}

fn listen(port: u16) -> std::io::Result<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_clusters_never_get_the_same_port_though_neither_has_bound_it() {
        let (mut one, mut other) = (Ports::starting_at(0).unwrap(), Ports::starting_at(0).unwrap());
        assert_ne!(one.take().unwrap().port() / BLOCK, other.take().unwrap().port() / BLOCK);
    }

    #[test]
    fn two_clusters_that_prefer_the_same_ports_get_different_ones() {
        let [mut one, mut other] = [8400; 2].map(|first| Ports::preferably_at(first).unwrap());
        assert_ne!(one.take().unwrap().port() / BLOCK, other.take().unwrap().port() / BLOCK);
    }

    #[test]
    fn ports_that_outgoing_connections_may_take_are_the_last_resort() {
        assert!(blocks(16_384).is_sorted_by_key(|&start| start >= 16_384));
    }

    #[test]
    fn a_named_port_that_is_taken_is_an_error_that_says_what_to_do() {
        let taken = listen(0).unwrap();
        let mut ports = Ports::starting_at(taken.local_addr().unwrap().port()).unwrap();
        assert!(ports.take().unwrap_err().to_string().contains("--port 0"));
    }
}
