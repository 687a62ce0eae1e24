//! The cluster file: all that anyone needs to find the judge and to know it for the real one.
//!
//! A node whose genesis differs from the judge's by one digit plays by other rules. So the name in the
//! authority's certificate holds a digest of the genesis, and a file that does not match it is refused.
//! The replicas' certificates repeat that name, so a file in which both are changed reaches nobody.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use tollgate_protocol::{Genesis, REPLICAS, encode};
use tonic::transport::Certificate;

use crate::{Addresses, FileError, Relocation, ReplicaId, file, first_key_file};

/// What comes before the digest of the genesis, in the authority's name.
const GENESIS_LABEL: &str = "genesis ";

/// What is wrong with a file whose `field` should hold a certificate or a key.
pub(crate) fn unreadable_pem(field: &str) -> String {
    format!(
        "`{field}` is not valid PEM; remove any indent from its lines, or get a new copy of this file"
    )
}

/// The public description of a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    /// The certificate that every replica's is signed with, in PEM.
    pub authority: String,
    /// Its name, its keys and its settings.
    pub genesis: Genesis,
    /// Where its replicas are.
    pub replicas: Vec<Addresses>,
    /// The latest relocation of each replica that has moved. It dates the address in `replicas`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relocations: Vec<Relocation>,
}

impl file::Versioned for Cluster {
    const VERSION: i64 = 2;
}

impl Cluster {
    /// Reads and checks a cluster file.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        if first_key_file::is_of_file(path) {
            let problem = "expected `version = 2`; an earlier release wrote it, so run \
                `tollgate upgrade` first, or get the new file from the operator";
            return Err(FileError::new(path, problem));
        }
        let cluster: Self = file::read(path)?;
        cluster.check().map_err(|problem| FileError::new(path, problem))?;
        Ok(cluster)
    }

    /// Writes a cluster file, replacing any that is there.
    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        file::write(path, self)
    }

    /// Moves `replica` on the word of `operator`, who says so at `now`.
    ///
    /// The serial is the time, unless that is too low. So it also outdoes relocations that this copy
    /// of the file has missed, as one from a backup has.
    pub fn relocate(
        &mut self,
        operator: &tollgate_protocol::Identity,
        replica: ReplicaId,
        to: Addresses,
        now: SystemTime,
    ) -> Result<(), BadCluster> {
        let now_s = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
        let serial = now_s.max(self.serial(replica) + 1);
        let mut moved = self.clone();
        moved.replicas[replica as usize] = to.clone();
        moved.relocations.retain(|it| it.replica != replica);
        moved.relocations.push(Relocation::sign(&self.genesis, operator, replica, serial, to));
        moved.relocations.sort_by_key(|it| it.replica);
        moved.check().map(|()| *self = moved).map_err(BadCluster)
    }

    /// How new its address for `replica` is.
    pub(crate) fn serial(&self, replica: ReplicaId) -> u64 {
        self.relocations.iter().find(|it| it.replica == replica).map_or(0, |it| it.serial)
    }

    /// Tells its genesis from any other.
    pub fn genesis_digest(&self) -> String {
        digest(&self.genesis)
    }

    /// Whether [`read`](Self::read) can check its genesis. Not so if an earlier release founded it.
    pub fn is_genesis_certified(&self) -> bool {
        self.authority_name_has(GENESIS_LABEL)
    }

    fn authority_name_has(&self, text: &str) -> bool {
        let has = |name: &[u8]| name.windows(text.len()).any(|it| it == text.as_bytes());
        self.roots().is_ok_and(|store| store.roots.iter().any(|root| has(&root.subject)))
    }

    pub(crate) fn certificate(&self) -> Certificate {
        Certificate::from_pem(&self.authority)
    }

    pub(crate) fn check(&self) -> Result<(), String> {
        if self.replicas.len() != REPLICAS {
            return Err(format!("a cluster has {REPLICAS} replicas, not {}", self.replicas.len()));
        }
        if BTreeSet::from(self.genesis.replicas).len() != REPLICAS {
            return Err("each replica needs a key of its own".to_owned());
        }
        self.roots().map_err(|_| unreadable_pem("authority"))?;
        let mut addresses = self.replicas.iter().flat_map(|at| [&at.parties, &at.peers, &at.http]);
        if let Some(address) = addresses.find(|address| host(address).is_none()) {
            return Err(format!("`{address}` is not an address; write it as host:port"));
        }
        if !self.relocations.is_sorted_by(|a, b| a.replica < b.replica) {
            return Err("list at most one relocation for each replica, in their order".to_owned());
        }
        if let Some(forged) = self.relocations.iter().find(|it| !it.is_valid(&self.genesis)) {
            let replica = forged.replica;
            return Err(format!(
                "the operator has not signed this relocation of replica {replica}"
            ));
        }
        let Genesis { settings, terms, .. } = &self.genesis;
        settings.check().and(terms.check()).map_err(|refusal| refusal.to_string())?;
        if self.is_genesis_certified() && !self.authority_name_has(&genesis_name(&self.genesis)) {
            return Err("[genesis] is not what this cluster was founded with, and can never \
                change; get a new copy of this file from the operator"
                .to_owned());
        }
        Ok(())
    }
}

/// 128 bits in hex, since a part of a certificate's name has at most 64 characters.
fn digest(genesis: &Genesis) -> String {
    hex::encode(&blake3::derive_key("tollgate 1 genesis digest", &encode(genesis))[..16])
}

/// The part of the authority's name that stands for `genesis`.
pub(crate) fn genesis_name(genesis: &Genesis) -> String {
    format!("{GENESIS_LABEL}{}", digest(genesis))
}

/// A certificate names a replica's place and not its host, so a replica can move without a new one.
pub(crate) fn tls_name(replica: ReplicaId) -> String {
    format!("replica-{replica}.tollgate.internal")
}

pub(crate) fn host(address: &str) -> Option<&str> {
    let (host, port) = address.rsplit_once(':')?;
    let host = host.trim_matches(['[', ']']);
    let is_plain = |c: char| c.is_ascii_alphanumeric() || "-._:".contains(c);
    (port.parse::<u16>().is_ok() && !host.is_empty() && host.chars().all(is_plain)).then_some(host)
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
