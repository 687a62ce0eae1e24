//! Which addresses a buyer may dial.
//!
//! Anyone with a stake can post an offer, and so make every buyer connect to the endpoint in it. That
//! must not be a way into the buyer's own machine or network.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::LazyLock;

pub use ipnet::IpNet as Network;

use crate::Cluster;
use crate::cluster::host;

/// What is reserved for special purposes, in IPv4 and in IPv6's global unicast range.
static SPECIAL: LazyLock<Vec<Network>> = LazyLock::new(|| {
    networks(&[
        "0.0.0.0/8",       // this host
        "10.0.0.0/8",      // private
        "100.64.0.0/10",   // carriers' NAT, and overlay networks
        "127.0.0.0/8",     // loopback
        "169.254.0.0/16",  // link-local, with clouds' metadata services
        "172.16.0.0/12",   // private
        "192.0.0.0/24",    // protocol assignments
        "192.0.2.0/24",    // documentation
        "192.168.0.0/16",  // private
        "198.18.0.0/15",   // benchmarks
        "198.51.100.0/24", // documentation
        "203.0.113.0/24",  // documentation
        "224.0.0.0/3",     // multicast, reserved and broadcast
        "2001::/23",       // protocol assignments, with Teredo tunnels
        "2001:db8::/32",   // documentation
        "2002::/16",       // 6to4 tunnels
    ])
});

/// The public addresses, and some networks besides.
#[derive(Clone, Debug, Default)]
pub struct Reach {
    allowed: Vec<Network>,
}

impl Reach {
    /// For a buyer in `cluster` whose operator allows these networks. Loopback is allowed too if all
    /// the replicas are there, since such a cluster is one machine's. Private replicas prove nothing
    /// of the kind: their servers may be anyone's.
    pub fn for_cluster(cluster: &Cluster, mut allowed: Vec<Network>) -> Self {
        let is_loopback = |host: &str| {
            host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
        };
        if cluster.replicas.iter().all(|replica| host(&replica.parties).is_some_and(is_loopback)) {
            allowed.extend(networks(&["127.0.0.0/8", "::1/128"]));
        }
        Self { allowed }
    }

    /// For a buyer that dials only servers of its own.
    pub fn anywhere() -> Self {
        Self { allowed: networks(&["0.0.0.0/0", "::/0"]) }
    }

    /// Whether `ip` may be dialled.
    pub fn allows(&self, ip: IpAddr) -> bool {
        let ip = ip.to_canonical();
        is_public(ip) || self.allowed.iter().any(|network| network.contains(&ip))
    }
}

fn is_public(ip: IpAddr) -> bool {
    const NAT64: u128 = Ipv6Addr::new(0x64, 0xff9b, 0, 0, 0, 0, 0, 0).to_bits();
    match ip {
        // A translator passes these on to the IPv4 address in their last four bytes.
        IpAddr::V6(ip) if ip.to_bits() >> 32 == NAT64 >> 32 => {
            is_public(Ipv4Addr::from_bits(ip.to_bits() as u32).into())
        }
        // Only 2000::/3 is global unicast.
        IpAddr::V6(ip) if ip.to_bits() >> 125 != 1 => false,
        _ => !SPECIAL.iter().any(|network| network.contains(&ip)),
    }
}

fn networks(texts: &[&str]) -> Vec<Network> {
    texts.iter().map(|text| text.parse().expect("it is written rightly")).collect()
}
