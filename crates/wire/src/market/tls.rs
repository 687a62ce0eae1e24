//! TLS between a buyer and a server, bound to the key in the server's offer.
//!
//! The server signs each handshake with that very key, so there is no authority, and nothing to issue, renew or
//! revoke. The certificate only carries the key. No such signature can pass for one on a transaction: TLS 1.3
//! signs at least 130 bytes, and a party signs nothing else that is longer than 48.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, LazyLock};

use rcgen::{CertificateParams, KeyPair};
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::rustls::client::danger::{
    HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier,
};
use tokio_rustls::rustls::crypto::{CryptoProvider, verify_tls13_signature_with_raw_key};
use tokio_rustls::rustls::pki_types::{
    CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime,
};
use tokio_rustls::rustls::server::{ClientHello, ResolvesServerCert};
use tokio_rustls::rustls::sign::CertifiedKey;
use tokio_rustls::rustls::version::TLS13;
use tokio_rustls::rustls::{
    ClientConfig, DigitallySignedStruct, Error, PeerIncompatible, ServerConfig, SignatureScheme,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tollgate_protocol::{Identity, PartyKey};

use crate::tls::{HTTP2, provider};

/// What RFC 8410 puts before the 32 bytes of an Ed25519 secret.
const SECRET_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// The same for a public key.
const KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// The smallest cache in which rustls keeps one server's sessions. A gateway has one for each server.
const SESSIONS: usize = 16;

static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| provider().into());

/// For a port at which these `servers` take orders. A buyer that names none of them meets the first.
pub fn acceptor(servers: &[Identity]) -> io::Result<TlsAcceptor> {
    let named = |server: &Identity| Ok((protocol_name(server.key()), certify(server)?));
    let keys: Vec<_> = servers.iter().map(named).collect::<io::Result<_>>()?;
    let first = keys.first().map(|(_, key)| key.clone());
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .map_err(io::Error::other)?
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(Keys { first, by_name: keys.into_iter().collect() }));
    config.alpn_protocols = vec![HTTP2.to_vec()];
    config.send_tls13_tickets = 1;
    Ok(Arc::new(config).into())
}

/// For a buyer. A handshake fails unless the other end has the secret of `server`.
pub fn connector(server: PartyKey) -> TlsConnector {
    let key = [KEY_PREFIX, &server.0].concat().into();
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(PinnedKey(key)))
        .with_no_client_auth();
    config.alpn_protocols = vec![HTTP2.to_vec(), protocol_name(server)];
    config.resumption = Resumption::in_memory_sessions(SESSIONS);
    Arc::new(config).into()
}

/// How a hello says which key it wants. That leaves the host's name (SNI) for proxies to route by.
fn protocol_name(server: PartyKey) -> Vec<u8> {
    format!("tollgate-{server}").into_bytes()
}

fn certify(server: &Identity) -> io::Result<Arc<CertifiedKey>> {
    let secret = PrivatePkcs8KeyDer::from([SECRET_PREFIX, &server.secret()].concat());
    let pair = KeyPair::try_from(&secret).map_err(io::Error::other)?;
    let certificate = CertificateParams::default().self_signed(&pair).map_err(io::Error::other)?;
    let certified = CertifiedKey::from_der(vec![certificate.into()], secret.into(), &PROVIDER);
    certified.map(Arc::new).map_err(io::Error::other)
}

#[derive(Debug)]
struct Keys {
    first: Option<Arc<CertifiedKey>>,
    by_name: BTreeMap<Vec<u8>, Arc<CertifiedKey>>,
}

impl ResolvesServerCert for Keys {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        let named = hello.alpn().into_iter().flatten().find_map(|name| self.by_name.get(name));
        named.or(self.first.as_ref()).cloned()
    }
}

/// Holds the handshake's signature against one key, whatever the certificate says.
#[derive(Debug)]
struct PinnedKey(SubjectPublicKeyInfoDer<'static>);

impl ServerCertVerifier for PinnedKey {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        _: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = &PROVIDER.signature_verification_algorithms;
        verify_tls13_signature_with_raw_key(message, &self.0, signature, algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }
}
