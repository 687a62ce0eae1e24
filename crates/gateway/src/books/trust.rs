//! Whom a gateway believes when it calls a webhook or a database under TLS.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};
use tollgate_wire::tls_provider;

/// A client that believes the `authorities` in a PEM file, or else this system's.
pub fn client(authorities: Option<&Path>) -> Result<ClientConfig> {
    let certificates = match authorities {
        Some(path) => CertificateDer::pem_file_iter(path)
            .and_then(Iterator::collect)
            .with_context(|| format!("cannot read the certificates in {}", path.display()))?,
        None => rustls_native_certs::load_native_certs().certs,
    };
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    let source =
        authorities.map_or("this system, or in $SSL_CERT_FILE".into(), Path::to_string_lossy);
    ensure!(!roots.is_empty(), "there are no CA certificates in {source}");
    let config = ClientConfig::builder_with_provider(tls_provider().into())
        .with_safe_default_protocol_versions()?;
    Ok(config.with_root_certificates(roots).with_no_client_auth())
}
