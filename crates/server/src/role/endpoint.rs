//! The URL in a server's offer, and the check that an order sent there arrives.

use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::anyhow;
use futures::future::ready;
use futures::{FutureExt, StreamExt, stream};
use http::Uri;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tollgate_protocol::{
    ClusterId, Delivery, EndPermit, Offer, PartyKey, PlacedOrder, Signed, Token,
};
use tollgate_wire::market::{Connections, Dialler, OrderTaker, Reach, Sellers, TakenOrder};

use crate::holdings::BUSY;
use crate::server::Server;

/// The longest that the judge lists.
const MAX_BYTES: usize = 256;
/// A proxy in front of the server may take a few seconds to see that it is up.
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);
const BETWEEN_PROBES: Duration = Duration::from_millis(500);

/// A URL that gateways can dial.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Endpoint(String);

impl FromStr for Endpoint {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const FORM: &str = "write it as http://HOST:PORT";
        let url: Uri = text.parse().map_err(|_| FORM)?;
        let (host, authority) = url.host().zip(url.authority()).ok_or(FORM)?;
        let ip = host.trim_matches(['[', ']']).parse::<IpAddr>();
        let has_port = !authority.as_str().ends_with(host);
        match url.scheme_str() {
            _ if text.len() > MAX_BYTES => Err("an offer has room for only 256 bytes of it"),
            _ if ip.is_ok_and(|ip| ip.is_unspecified()) => {
                Err("gateways cannot dial that host; give this machine's public name or address")
            }
            _ if has_port && url.port_u16().is_none_or(|port| port == 0) => {
                Err("its port must be from 1 to 65535")
            }
            Some("http" | "https") if !host.is_empty() => Ok(Self(text.to_owned())),
            _ => Err(FORM),
        }
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What listens for orders. It declines them until it is given a server, but notices its own probe.
pub struct Reception {
    server: OnceLock<Server>,
    /// Tells this process's probe from any other's, so that another server at the endpoint is no success.
    nonce: [u8; 16],
    probed: Notify,
}

impl Reception {
    pub fn new() -> Self {
        Self { server: OnceLock::new(), nonce: tollgate_wire::random(), probed: Notify::new() }
    }

    pub fn open(&self, server: Server) {
        let _ = self.server.set(server);
    }

    /// Sends orders to the endpoint of `offer`, as a gateway would, until one arrives here.
    pub async fn check(
        &self,
        cluster: ClusterId,
        key: PartyKey,
        offer: &Offer,
    ) -> anyhow::Result<()> {
        let Offer { endpoint, model, tariff, .. } = offer;
        let seller = Connections::new(Reach::anywhere()).at(key, endpoint);
        let url: Uri = endpoint.parse()?;
        let mut outcome = "nothing answers there";
        let probing = async {
            loop {
                let (order, prompt) = PlacedOrder::probe(cluster, self.nonce, key, *model, *tariff);
                if seller.sell(order, prompt).next().await.is_some()
                    || Dialler::new(Reach::anywhere()).meets_another_key(key, url.clone()).await
                {
                    outcome = "another server answers there";
                }
                sleep(BETWEEN_PROBES).await;
            }
        };
        tokio::select! {
            arrival = timeout(CHECK_TIMEOUT, self.probed.notified()) => if arrival.is_ok() {
                return Ok(());
            },
            () = probing => {}
        }
        Err(anyhow!(
            "--endpoint {endpoint} does not lead to this server's --listen: {outcome}. Correct it, \
             or give --skip-endpoint-check if only other machines can reach it"
        ))
    }
}

impl OrderTaker for Reception {
    fn take(
        &self,
        order: PlacedOrder,
        prompt: Vec<Token>,
        sponsor: Option<PartyKey>,
    ) -> TakenOrder {
        if let Some(server) = self.server.get() {
            return server.take(order, prompt, sponsor);
        }
        if order.order.body.nonce == self.nonce {
            self.probed.notify_one();
        }
        let deliveries = stream::iter([Delivery::Declined(BUSY)]).boxed();
        TakenOrder { is_funded: ready(false).boxed(), deliveries }
    }

    fn take_shorter(&self, permit: Signed<EndPermit>) {
        if let Some(server) = self.server.get() {
            server.take_shorter(permit);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_url_that_gateways_dial_is_an_endpoint() {
        for good in [
            "https://a.example",
            "http://a.example:8420",
            "http://a.example",
            "http://[::1]:1",
            "http://10.0.0.1:9/",
        ] {
            assert_eq!(good.parse::<Endpoint>().unwrap().to_string(), good);
        }
        let long = format!("http://{}.example", "a".repeat(MAX_BYTES));
        for (bad, cause) in [
            ("a.example:8420", "http://HOST:PORT"),
            ("grpc://a.example:8420", "http://HOST:PORT"),
            ("http://:8420", "http://HOST:PORT"),
            ("", "http://HOST:PORT"),
            ("http://0.0.0.0:8420", "host"),
            ("http://[::]:8420", "host"),
            ("http://a.example:0", "port"),
            ("http://a.example:84200", "port"),
            (&long, "256"),
        ] {
            assert!(bad.parse::<Endpoint>().unwrap_err().contains(cause), "{bad}");
        }
    }
}
