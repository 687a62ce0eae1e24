//! Refusing, at the start, to listen where no peer could call.
//!
//! Such a replica would run, and hear nothing. Only what cannot work is refused: a proxy or a tunnel may
//! well lead from a replica's listed address to another interface.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};

use tollgate_wire::Addresses;

/// Fails if the replica that is listed at `own` cannot be called when it listens on `interface`, or with
/// none at its listed addresses. `all` are the five replicas' addresses.
pub fn check_binding(
    own: &Addresses,
    all: &[Addresses],
    interface: Option<IpAddr>,
) -> Result<(), String> {
    // A name need not resolve yet, or on its own host.
    let resolve = |address: &str| Vec::from_iter(address.to_socket_addrs().into_iter().flatten());
    check_with(resolve, own, all, interface)
}

fn check_with(
    resolve: impl Fn(&str) -> Vec<SocketAddr>,
    own: &Addresses,
    all: &[Addresses],
    interface: Option<IpAddr>,
) -> Result<(), String> {
    let ips =
        |address: &str| Vec::from_iter(resolve(address).iter().map(|it| it.ip().to_canonical()));
    let interface = interface.map(|it| it.to_canonical());
    let is_broadcast = |it: IpAddr| matches!(it, IpAddr::V4(it) if it.is_broadcast());
    if let Some(group) = interface.filter(|&it| it.is_multicast() || is_broadcast(it)) {
        return Err(format!("--bind {group} is not the address of one host; use --bind 0.0.0.0"));
    }
    for address in [&own.parties, &own.peers, &own.http] {
        if address.rsplit(':').next().is_some_and(|port| port.parse() == Ok(0u16)) {
            return Err(format!(
                "the cluster file lists this replica at {address}, but nobody can call port 0"
            ));
        }
    }
    for address in [&own.peers, &own.parties] {
        let listed = ips(address);
        let Some(first) = listed.first() else { continue };
        // Many systems give their own name a loopback address, which says nothing of what others find.
        let is_local_alias = listed.iter().all(IpAddr::is_loopback)
            && address.parse::<SocketAddr>().is_err()
            && !address.starts_with("localhost:");
        let is_remote = |at: &Addresses| ips(&at.peers).iter().any(|it| !it.is_loopback());
        match interface {
            None if is_local_alias && all.iter().any(is_remote) => {
                return Err(format!(
                    "{address} is {first} on this host, where no other host can call it; add \
                     --bind 0.0.0.0, or mend /etc/hosts"
                ));
            }
            Some(interface)
                if !is_local_alias && !listed.iter().any(|&it| can_serve(interface, it)) =>
            {
                let (family, any) =
                    if first.is_ipv4() { ("IPv4", "0.0.0.0") } else { ("IPv6", "::") };
                return Err(format!(
                    "--bind {interface} takes no {family} calls, but the cluster file lists this \
                     replica at {address}, which has only an {family} address; use --bind {any}"
                ));
            }
            _ => {}
        }
    }
    Ok(())
}

/// Whether a socket on `interface` takes calls of the family of `listed`. One on `::` takes both.
fn can_serve(interface: IpAddr, listed: IpAddr) -> bool {
    interface.is_ipv4() == listed.is_ipv4() || interface.is_ipv6() && interface.is_unspecified()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(host: &str, peer: &str, interface: Option<&str>) -> Result<(), String> {
        let resolve = |address: &str| {
            let ips: &[&str] = match address.split(':').next() {
                Some("both") => &["192.0.2.1", "2001:db8::1"],
                Some("six") => &["2001:db8::1"],
                Some("self") => &["127.0.1.1"],
                _ => return Vec::from_iter(address.parse()),
            };
            Vec::from_iter(ips.iter().map(|ip| SocketAddr::new(ip.parse().unwrap(), 1)))
        };
        let at = |host: &str| {
            let [parties, peers, http] = [1, 2, 3].map(|port| format!("{host}:{port}"));
            Addresses { parties, peers, http }
        };
        check_with(
            resolve,
            &at(host),
            &[at(host), at(peer)],
            interface.map(|it| it.parse().unwrap()),
        )
    }

    #[test]
    fn an_interface_that_no_listed_address_leads_to_is_refused_by_name() {
        for (host, interface, advice) in [
            ("[::1]", "0.0.0.0", "--bind ::"),
            ("six", "192.0.2.1", "--bind ::"),
            ("six", "::ffff:192.0.2.1", "--bind ::"),
            ("127.0.0.1", "::1", "--bind 0.0.0.0"),
            ("both", "224.0.0.1", "not the address of one host"),
            ("both", "255.255.255.255", "not the address of one host"),
        ] {
            let refusal = check(host, "both", Some(interface)).unwrap_err();
            assert!(refusal.starts_with("--bind") && refusal.contains(advice), "{refusal}");
        }
    }

    #[test]
    fn an_interface_that_can_work_is_taken() {
        for (host, interface) in [
            ("192.0.2.1", "::"),
            ("192.0.2.1", "127.0.0.1"),
            ("both", "0.0.0.0"),
            ("both", "2001:db8::1"),
            ("self", "2001:db8::1"),
            ("unknown", "0.0.0.0"),
        ] {
            assert_eq!(check(host, "both", Some(interface)), Ok(()));
        }
    }

    #[test]
    fn a_name_that_is_loopback_on_its_own_host_needs_an_interface_unless_all_replicas_are_local() {
        assert!(check("self", "both", None).unwrap_err().contains("add --bind 0.0.0.0"));
        assert_eq!(check("self", "127.0.0.1", None), Ok(()));
        assert_eq!(check("127.0.0.1", "both", None), Ok(()));
    }
}
