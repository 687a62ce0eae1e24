//! Making a new cluster's name, keys and certificates.

use std::path::{Path, PathBuf};

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use tollgate_protocol::{ClusterId, Genesis, Identity, Settings, Terms};

use crate::cluster::{host, tls_name};
use crate::{
    Addresses, Cluster, FileError, ReplicaId, ReplicaSecrets, new_identity, random, write_key,
};

/// All that a new cluster consists of.
pub struct Founding {
    /// For everyone.
    pub cluster: Cluster,
    /// For the operator.
    pub operator: Identity,
    /// One for each replica, in order.
    pub replicas: Vec<ReplicaSecrets>,
}

/// No cluster can be made of these addresses and settings.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadCluster(pub(crate) String);

impl From<rcgen::Error> for BadCluster {
    fn from(error: rcgen::Error) -> Self {
        Self(format!("cannot make a certificate: {error}"))
    }
}

/// Makes a cluster whose replicas are at `addresses`.
///
/// The authority's key is forgotten once it has signed the five certificates. A replacement takes
/// over its predecessor's secrets, so no sixth is ever needed, and none can be forged.
pub fn found(
    addresses: Vec<Addresses>,
    settings: Settings,
    terms: Terms,
) -> Result<Founding, BadCluster> {
    let id = ClusterId(random());
    let operator = new_identity();
    let identities = std::array::from_fn(|_| new_identity());
    let replicas = identities.each_ref().map(Identity::key);
    let authority = authority(id)?;
    let genesis = Genesis { cluster: id, operator: operator.key(), replicas, settings, terms };
    let cluster =
        Cluster { authority: authority.pem(), genesis, replicas: addresses, relocations: vec![] };
    cluster.check().map_err(BadCluster)?;

    let secrets = |(replica, at): (ReplicaId, &Addresses)| {
        let key = new_key()?;
        let certificate = replica_params(replica, at)?.signed_by(&key, &authority)?.pem();
        let secret = identities[replica as usize].secret();
        Ok(ReplicaSecrets { replica, secret, certificate, tls_key: key.serialize_pem() })
    };
    let replicas = (0..).zip(&cluster.replicas).map(secrets).collect::<Result<_, BadCluster>>()?;
    Ok(Founding { cluster, operator, replicas })
}

/// Every handshake costs a replica one signature. P-256 is the cheapest that all gRPC libraries accept.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

fn authority(cluster: ClusterId) -> Result<CertifiedIssuer<'static, KeyPair>, rcgen::Error> {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, format!("Tollgate cluster {cluster:.16}"));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    CertifiedIssuer::self_signed(params, new_key()?)
}

fn replica_params(replica: ReplicaId, at: &Addresses) -> Result<CertificateParams, rcgen::Error> {
    // The host is named as well, for gRPC clients that expect the name that they dialled.
    let names = [Some(tls_name(replica)), host(&at.parties).map(str::to_owned)];
    let mut params = CertificateParams::new(names.into_iter().flatten().collect::<Vec<_>>())?;
    params.distinguished_name.push(DnType::CommonName, tls_name(replica));
    params.use_authority_key_identifier_extension = true;
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    Ok(params)
}

impl Founding {
    /// Where [`write`](Self::write) puts the cluster file.
    pub fn cluster_path(dir: &Path) -> PathBuf {
        dir.join("cluster.toml")
    }

    /// Where [`write`](Self::write) puts the operator's key.
    pub fn operator_path(dir: &Path) -> PathBuf {
        dir.join("operator.key")
    }

    /// Where [`write`](Self::write) puts a replica's secrets.
    pub fn replica_path(dir: &Path, replica: ReplicaId) -> PathBuf {
        dir.join(format!("replica-{replica}.key"))
    }

    /// Writes every file into `dir`. The cluster file comes last, so if it is there, all are.
    pub fn write(&self, dir: &Path) -> Result<(), FileError> {
        write_key(&Self::operator_path(dir), &self.operator)?;
        for secrets in &self.replicas {
            secrets.write(&Self::replica_path(dir, secrets.replica))?;
        }
        self.cluster.write(&Self::cluster_path(dir))
    }
}
