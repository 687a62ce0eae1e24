//! The buyer's end of the service. An endpoint is a stranger's text, and is dialled with suspicion.

use std::collections::BTreeMap;
use std::error::Error;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_rustls::{TlsConnector, rustls};
use tollgate_protocol::{Delivery, EndPermit, PartyKey, PlacedOrder, Signed, Token, encode};
use tonic::transport::{Channel, Endpoint, Uri};
use tonic::{ConnectError, Response, Status, Streaming};

use super::tls::connector;
use super::unproven::Unproven;
use super::{OnUnsent, Reach, Seller, Sellers};
use crate::convert::Convert;
use crate::proto::seller_client::SellerClient;
use crate::proto::{self, SellRequest, ShortenRequest};

/// Room for the longest excerpt, and not for a novel passed off as a reason.
const MAX_DELIVERY_BYTES: usize = 4096;
/// How long a server may take over a connection or a ping, which even a busy one answers at once.
const TIMEOUT: Duration = Duration::from_secs(3);
/// Offers can name any number of endpoints over time.
const MAX_CONNECTIONS: usize = 8192;
/// A lookup holds a thread for as long as its name server likes, even after it has timed out here.
const MAX_LOOKUPS: usize = 128;

/// One TLS connection to each server, made when it is first needed and again whenever it breaks.
pub struct Connections {
    dialler: Arc<Dialler>,
    remotes: Mutex<BTreeMap<(PartyKey, String), Arc<Remote>>>,
}

impl Connections {
    /// Connections to whatever is within `reach`. Any other endpoint is like one where nobody answers.
    pub fn new(reach: Reach) -> Self {
        Self { dialler: Dialler::new(reach), remotes: Mutex::default() }
    }
}

impl Sellers for Connections {
    fn at(&self, server: PartyKey, endpoint: &str) -> Arc<dyn Seller> {
        let name = (server, endpoint.to_owned());
        let mut remotes = self.remotes.lock().expect("no holder panics");
        if let Some(remote) = remotes.get(&name) {
            return remote.clone();
        }
        if remotes.len() == MAX_CONNECTIONS {
            remotes.clear();
        }
        let remote = Arc::new(Remote::new(server, endpoint, self.dialler.clone()));
        remotes.entry(name).or_insert(remote).clone()
    }
}

/// Opens connections to addresses that are within reach, and to no others.
pub struct Dialler {
    reach: Reach,
    lookups: Arc<Semaphore>,
    unproven: Mutex<Unproven>,
}

impl Dialler {
    /// One that dials whatever is within `reach`.
    pub fn new(reach: Reach) -> Arc<Self> {
        Arc::new(Self {
            reach,
            lookups: Arc::new(Semaphore::new(MAX_LOOKUPS)),
            unproven: Mutex::default(),
        })
    }

    /// The address that is checked is the one that is dialled. So a name gains nothing by resolving
    /// to a public address at one time, and to a private one at another.
    pub async fn dial(self: Arc<Self>, uri: Uri) -> io::Result<TokioIo<TcpStream>> {
        self.connect(&uri, |_| true).await.map(TokioIo::new)
    }

    /// Tries each address in turn, if it `is_admitted` by then.
    async fn connect(
        &self,
        uri: &Uri,
        is_admitted: impl Fn(SocketAddr) -> bool,
    ) -> io::Result<TcpStream> {
        let mut addresses = self.resolve(uri).await?;
        addresses.retain(|address| self.reach.allows(address.ip()));
        if addresses.is_empty() {
            tracing::warn!(%uri, "not dialled: the address is neither public nor in an allowed network");
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let admitted = addresses.into_iter().filter(|&address| is_admitted(address));
        let refusal =
            || io::Error::other("this key has named too many addresses that are not its own");
        crate::dial::connect_to_any(admitted).await.ok_or_else(refusal)?
    }

    async fn dial_tls(
        self: Arc<Self>,
        server: PartyKey,
        uri: Uri,
        tls: TlsConnector,
    ) -> io::Result<TlsStream<TcpStream>> {
        // The name is only for proxies. A host that TLS cannot spell is left out, as an address is.
        let name = ServerName::try_from(host(&uri).to_owned());
        let name = name.unwrap_or(Ipv4Addr::UNSPECIFIED.into());
        let unproven = || self.unproven.lock().expect("no holder panics");
        let socket = self.connect(&uri, |address| unproven().admit(server, address)).await?;
        let address = socket.peer_addr()?;
        tls.connect(name, socket).await.inspect(|_| unproven().prove(server, address))
    }

    /// Whether a handshake at `uri` is signed by a key other than that of `server`.
    pub async fn meets_another_key(self: Arc<Self>, server: PartyKey, uri: Uri) -> bool {
        let Ok(Err(error)) =
            timeout(2 * TIMEOUT, self.dial_tls(server, uri, connector(server))).await
        else {
            return false;
        };
        matches!(error.downcast(), Ok(rustls::Error::InvalidCertificate(_)))
    }

    async fn resolve(&self, uri: &Uri) -> io::Result<Vec<SocketAddr>> {
        let host = host(uri).to_owned();
        let port =
            uri.port_u16().unwrap_or(if uri.scheme_str() == Some("https") { 443 } else { 80 });
        if let Ok(ip) = host.parse() {
            return Ok(vec![SocketAddr::new(ip, port)]);
        }
        let place = self.lookups.clone().acquire_owned().await.map_err(io::Error::other)?;
        let look_up = move || {
            let _place = place;
            (host, port).to_socket_addrs().map(Vec::from_iter)
        };
        tokio::task::spawn_blocking(look_up).await?
    }
}

fn host(uri: &Uri) -> &str {
    uri.host().unwrap_or_default().trim_matches(['[', ']'])
}

/// None for an endpoint that is no `http://` or `https://` URL. Both are dialled with TLS.
struct Remote(Option<SellerClient<Channel>>);

impl Remote {
    fn new(server: PartyKey, endpoint: &str, dialler: Arc<Dialler>) -> Self {
        let is_http = |uri: &Uri| matches!(uri.scheme_str(), Some("http" | "https"));
        let Some(uri) = endpoint.parse().ok().filter(is_http) else { return Self(None) };
        let tls = connector(server);
        // The connector ignores this address. With `https` in it, tonic would add TLS of its own.
        let endpoint = Endpoint::from_static("http://server").origin(uri.clone());
        let connect = move |_| {
            // A round trip for TCP, and one for TLS.
            let dialling =
                timeout(2 * TIMEOUT, dialler.clone().dial_tls(server, uri.clone(), tls.clone()));
            dialling.map(|stream| stream?.map(TokioIo::new))
        };
        let channel = endpoint
            .http2_keep_alive_interval(TIMEOUT)
            .keep_alive_timeout(TIMEOUT)
            .connect_with_connector_lazy(tower::service_fn(connect));
        Self(Some(SellerClient::new(channel).max_decoding_message_size(MAX_DELIVERY_BYTES)))
    }
}

impl Seller for Remote {
    fn sell(&self, order: PlacedOrder, prompt: Vec<Token>) -> BoxStream<'static, Delivery> {
        self.sell_if_reached(order, prompt, Box::new(|| {}))
    }

    fn sell_if_reached(
        &self,
        order: PlacedOrder,
        prompt: Vec<Token>,
        on_unsent: OnUnsent,
    ) -> BoxStream<'static, Delivery> {
        let mut client = self.0.clone();
        let PlacedOrder { is_fresh, is_streamed, is_limit_stated, cache_salt, .. } = order;
        let placing = order.signature.to_vec().into();
        let logprobs = (order.logprobs)
            .map(|it| proto::WantedLogprobs { rivals: it.rivals, with_prompt: it.with_prompt });
        let stop_rule = order.stop_rule.as_ref().map(encode).unwrap_or_default().into();
        let order = encode(&order.order).into();
        let request = SellRequest {
            order,
            prompt,
            placing,
            logprobs,
            stop_rule,
            stop_strings: vec![],
            is_fresh,
            is_streamed,
            is_limit_stated,
            cache_salt: cache_salt.into_iter().flatten().collect(),
        };
        let call = async move {
            let response = OptionFuture::from(client.as_mut().map(|it| it.sell(request))).await;
            if response.as_ref().is_none_or(|it| it.as_ref().is_err_and(is_unconnected)) {
                on_unsent();
            }
            response?.inspect_err(|error| tracing::debug!(%error, "an order was not taken")).ok()
        };
        let deliveries = |response: Option<Response<_>>| {
            stream::unfold(response.map(Response::into_inner), next)
        };
        call.map(deliveries).flatten_stream().boxed()
    }

    fn shorten(&self, permit: Signed<EndPermit>) -> BoxFuture<'static, bool> {
        let client = self.0.clone();
        let request = ShortenRequest { permit: encode(&permit).into() };
        let call = async move { timeout(TIMEOUT, client?.shorten(request)).await.ok()?.ok() };
        call.map(|reply| reply.is_some()).boxed()
    }
}

/// A status that a server sends has no source, so no server can feign this.
fn is_unconnected(status: &Status) -> bool {
    std::iter::successors(status.source(), |&error| error.source())
        .any(|error| error.is::<ConnectError>())
}

type Messages = Option<Streaming<proto::Delivery>>;

async fn next(messages: Messages) -> Option<(Delivery, Messages)> {
    let mut messages = messages?;
    let delivery = Delivery::from_proto(messages.message().await.ok()??).ok()?;
    if !matches!(delivery, Delivery::Receipt(_) | Delivery::Declined(_)) {
        return Some((delivery, Some(messages)));
    }
    // A stream dropped before its end is reset, and HTTP/2 takes thousands of resets for an attack.
    let _ = messages.message().await;
    Some((delivery, None))
}
