//! Key files, which only their owner may read.

use std::path::Path;

use serde::{Deserialize, Serialize};
use tollgate_protocol::{Identity, PartyKey};

use crate::{FileError, ReplicaId, file, first_key_file};

/// Bytes from the operating system that nobody can guess.
pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the operating system supplies random bytes");
    bytes
}

/// An identity that nobody has had before.
pub fn new_identity() -> Identity {
    Identity::from_secret(random())
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    /// For people to copy, and to notice a damaged secret by.
    key: PartyKey,
    #[serde(with = "hex")]
    secret: [u8; 32],
}

impl file::Versioned for KeyFile {
    const VERSION: i64 = 1;
}

/// Reads a party's key file, unless others can read it too.
pub fn read_key(path: &Path) -> Result<Identity, FileError> {
    let KeyFile { key, secret } = file::read_secret(path)?;
    let identity = Identity::from_secret(secret);
    if identity.key() != key {
        return Err(FileError::new(path, "the secret is not this key's; restore it from a backup"));
    }
    Ok(identity)
}

/// Writes a party's key file, unless there is a file at `path` already.
pub fn write_key(path: &Path, identity: &Identity) -> Result<(), FileError> {
    file::write_secret(path, &KeyFile { key: identity.key(), secret: identity.secret() })
}

/// All that one replica must keep to itself.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaSecrets {
    /// Which replica they make their holder.
    pub replica: ReplicaId,
    #[serde(with = "hex")]
    pub(crate) secret: [u8; 32],
    pub(crate) certificate: String,
    pub(crate) tls_key: String,
}

impl file::Versioned for ReplicaSecrets {
    const VERSION: i64 = 2;
}

impl ReplicaSecrets {
    /// Reads a replica's key file, unless others can read it too.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let secrets = Self::read_any_version(path)?;
        secrets.check().map_err(|problem| FileError::new(path, problem))?;
        Ok(secrets)
    }

    fn read_any_version(path: &Path) -> Result<Self, FileError> {
        if first_key_file::is_of_file(path) {
            let old: first_key_file::Secrets = file::read_secret(path)?;
            let secret = old.own_secret();
            let first_key_file::Secrets { replica, certificate, tls_key, .. } = old;
            return Ok(Self { replica, secret, certificate, tls_key });
        }
        file::read_secret(path)
    }

    /// Writes a replica's key file, unless there is a file at `path` already.
    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        file::write_secret(path, self)
    }

    /// Signs receipts, heads and snapshots. No other replica has it.
    pub fn identity(&self) -> Identity {
        Identity::from_secret(self.secret)
    }
}
