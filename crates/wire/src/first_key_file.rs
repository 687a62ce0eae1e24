//! A replica's key file as the first release wrote it, with the key that all five shared.

use std::path::Path;

use serde::Deserialize;

use crate::{ReplicaId, file};

pub const VERSION: i64 = 1;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Secrets {
    pub replica: ReplicaId,
    #[serde(with = "hex")]
    pub judge_secret: [u8; 32],
    pub certificate: String,
    pub tls_key: String,
}

impl file::Versioned for Secrets {
    const VERSION: i64 = VERSION;
}

impl Secrets {
    /// The replica's own key, which is derived from its TLS key.
    pub fn own_secret(&self) -> [u8; 32] {
        // An editor that changes the ends of lines must not change the key.
        let material = String::from_iter(self.tls_key.split_whitespace());
        blake3::derive_key("tollgate 1 replica key", material.as_bytes())
    }
}

/// Whether the cluster file or replica's key file at `path` is of this version.
pub fn is_of_file(path: &Path) -> bool {
    file::version(path) == Some(VERSION)
}
