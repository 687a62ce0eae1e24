//! TLS at a replica's ports, set up so that a handshake is cheap and reads no wall clock.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio_rustls::rustls::client::WantsClientCert;
use tokio_rustls::rustls::crypto::CryptoProvider;
use tokio_rustls::rustls::crypto::ring::{self, kx_group};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::server::danger::ClientCertVerifier;
use tokio_rustls::rustls::time_provider::TimeProvider;
use tokio_rustls::rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tonic::transport::ClientTlsConfig;

use crate::cluster::{tls_name, unreadable_pem};
use crate::{Cluster, LINE_PROTOCOL, PADDED_HTTP2, ReplicaId, ReplicaSecrets};

pub(crate) const HTTP2: &[u8] = b"h2";
/// What the port for parties speaks, the best first.
const PARTY_PROTOCOLS: [&[u8]; 3] = [LINE_PROTOCOL, PADDED_HTTP2, HTTP2];

/// Always says that the year 2000 begins. A cluster's certificates are valid from 1975 to 4096, and are
/// never renewed. So the true time could only shut out a host whose clock is wrong.
#[derive(Debug)]
struct FixedTime;

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(946_684_800)))
    }
}

/// The ciphers of every port. By default a client begins with P-384, which costs a replica many times as much as X25519.
pub fn provider() -> CryptoProvider {
    #[expect(deprecated, reason = "it has no post-quantum key exchange, and is what tonic uses")]
    let provider = ring::default_provider();
    CryptoProvider { kx_groups: vec![kx_group::X25519, kx_group::SECP256R1], ..provider }
}

/// Has tonic use the same key exchanges, unless the process has made a choice of its own.
fn prefer_cheap_key_exchange() {
    let _ = provider().install_default();
}

fn certificate(pem: &str) -> io::Result<CertificateDer<'static>> {
    CertificateDer::from_pem_slice(pem.as_bytes()).map_err(io::Error::other)
}

impl Cluster {
    /// For a party, to know `replica` from an impostor.
    pub fn party_tls(&self, replica: ReplicaId) -> ClientTlsConfig {
        prefer_cheap_key_exchange();
        ClientTlsConfig::new().ca_certificate(self.certificate()).domain_name(tls_name(replica))
    }

    /// For a party, to know a replica from an impostor.
    pub(crate) fn connector(&self, asks_for_line: bool) -> io::Result<TlsConnector> {
        let protocols = if asks_for_line { &PARTY_PROTOCOLS[..] } else { &PARTY_PROTOCOLS[1..] };
        Ok(speaking(self.trusting()?.with_no_client_auth(), protocols))
    }

    /// For the replica that holds `secrets`, to call another.
    pub(crate) fn peer_connector(&self, secrets: &ReplicaSecrets) -> io::Result<TlsConnector> {
        let chain = vec![certificate(&secrets.certificate)?];
        let config = self.trusting()?.with_client_auth_cert(chain, secrets.private_key()?);
        config.map(|config| speaking(config, &[HTTP2])).map_err(io::Error::other)
    }

    pub(crate) fn roots(&self) -> io::Result<RootCertStore> {
        let mut roots = RootCertStore::empty();
        roots.add(certificate(&self.authority)?).map_err(io::Error::other)?;
        Ok(roots)
    }

    fn trusting(&self) -> io::Result<ConfigBuilder<ClientConfig, WantsClientCert>> {
        let builder = ClientConfig::builder_with_details(provider().into(), Arc::new(FixedTime));
        let builder = builder.with_safe_default_protocol_versions().map_err(io::Error::other)?;
        Ok(builder.with_root_certificates(self.roots()?))
    }
}

fn speaking(mut config: ClientConfig, protocols: &[&[u8]]) -> TlsConnector {
    config.alpn_protocols = protocols.iter().map(|name| name.to_vec()).collect();
    Arc::new(config).into()
}

impl ReplicaSecrets {
    pub(crate) fn check(&self) -> Result<(), String> {
        certificate(&self.certificate).map_err(|_| unreadable_pem("certificate"))?;
        self.private_key().map(drop).map_err(|_| unreadable_pem("tls_key"))
    }

    fn private_key(&self) -> io::Result<PrivateKeyDer<'static>> {
        PrivateKeyDer::from_pem_slice(self.tls_key.as_bytes()).map_err(io::Error::other)
    }

    fn server_config(&self, callers: Arc<dyn ClientCertVerifier>) -> io::Result<ServerConfig> {
        ServerConfig::builder_with_details(provider().into(), Arc::new(FixedTime))
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .with_client_cert_verifier(callers)
            .with_single_cert(vec![certificate(&self.certificate)?], self.private_key()?)
            .map_err(io::Error::other)
    }

    /// For the port that parties call. Anyone may connect.
    pub fn party_tls(&self) -> io::Result<TlsAcceptor> {
        let mut config = self.server_config(WebPkiClientVerifier::no_client_auth())?;
        config.alpn_protocols = PARTY_PROTOCOLS.map(Vec::from).into();
        // No client resumes a session.
        config.send_tls13_tickets = 0;
        Ok(Arc::new(config).into())
    }

    /// For the port that replicas call. Only those of `cluster` may connect.
    pub fn peer_tls(&self, cluster: &Cluster) -> io::Result<TlsAcceptor> {
        let members =
            WebPkiClientVerifier::builder_with_provider(cluster.roots()?.into(), provider().into());
        let mut config = self.server_config(members.build().map_err(io::Error::other)?)?;
        config.alpn_protocols = vec![HTTP2.to_vec()];
        Ok(Arc::new(config).into())
    }
}
