//! The certificate under which the API is served.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use parking_lot::RwLock;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::server::{ClientHello, ResolvesServerCert};
use tokio_rustls::rustls::sign::CertifiedKey;
use tollgate_wire::{check_secret, read_text, tls_provider};

#[derive(Debug)]
pub struct Certificate {
    files: Files,
    current: RwLock<Arc<CertifiedKey>>,
}

#[derive(Debug)]
pub struct Files {
    pub chain: PathBuf,
    pub key: PathBuf,
}

impl Certificate {
    pub fn open(files: Files) -> anyhow::Result<Arc<Self>> {
        Ok(Arc::new(Self { current: Arc::new(files.read()?).into(), files }))
    }

    /// Reads its files again. If they are faulty, the last certificate stays. It blocks.
    pub fn reload(&self) {
        match self.files.read() {
            Ok(renewed) => *self.current.write() = renewed.into(),
            Err(error) => tracing::error!("keeping the last certificate: {error:#}"),
        }
    }

    pub fn acceptor(self: Arc<Self>) -> TlsAcceptor {
        let config = ServerConfig::builder_with_provider(tls_provider().into())
            .with_safe_default_protocol_versions();
        let config = config.expect("the provider has ciphers for them");
        Arc::new(config.with_no_client_auth().with_cert_resolver(self)).into()
    }
}

impl ResolvesServerCert for Certificate {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.current.read().clone())
    }
}

impl Files {
    fn read(&self) -> anyhow::Result<CertifiedKey> {
        let chain = || {
            let text = read_text(&self.chain)?;
            let chain: Vec<_> =
                CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>()?;
            ensure!(!chain.is_empty(), "it holds no certificate in PEM");
            Ok(chain)
        };
        let chain =
            chain().with_context(|| format!("cannot use --tls-cert {}", self.chain.display()))?;
        let key = || {
            check_secret(&self.key)?;
            // The parser's own message could quote the key.
            let key = PrivateKeyDer::from_pem_slice(read_text(&self.key)?.as_bytes()).ok();
            let key = key.context("it holds no unencrypted private key in PEM")?;
            let provider = tls_provider();
            (provider.key_provider.load_private_key(key.clone_key())).context(
                "it must be an RSA key of 2048 to 4096 bits, or P-256, P-384 or Ed25519",
            )?;
            CertifiedKey::from_der(chain, key, &provider).context("it is not the certificate's")
        };
        key().with_context(|| format!("cannot use --tls-key {}", self.key.display()))
    }
}

#[test]
fn a_key_of_an_unsupported_kind_is_not_said_to_be_another_certificates() {
    let [chain, key] = ["CERTIFICATE", "EC PRIVATE KEY"].map(|label| {
        let file = tempfile::NamedTempFile::new().unwrap();
        // The key 1 on the curve P-521.
        let body = "MA8CAQEEAQGgBwYFK4EEACM=";
        let pem = format!("-----BEGIN {label}-----\n{body}\n-----END {label}-----\n");
        std::fs::write(&file, pem).unwrap();
        file
    });
    let error = Files { chain: chain.path().into(), key: key.path().into() }.read().unwrap_err();
    assert!(format!("{error:#}").contains("P-256, P-384"), "{error:#}");
}
