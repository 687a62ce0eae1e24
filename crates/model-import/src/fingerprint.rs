//! What a downloaded file is known by.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use ring::digest::{Context, SHA1_FOR_LEGACY_USE_ONLY, SHA256};
use serde::{Deserialize, Serialize};

/// The hexadecimal digits in the name of a Git object.
pub(crate) const GIT_DIGITS: usize = 40;

/// A file's length and hash.
#[derive(Serialize, Deserialize)]
pub(crate) struct Fingerprint {
    pub bytes: u64,
    /// In hexadecimal: a SHA-256, or the name of a Git blob, which is all that the hub gives for a small file.
    pub hash: String,
}

impl Fingerprint {
    /// Reads the whole file at `path`, and fails unless it is this one.
    pub fn check(&self, path: &Path) -> io::Result<()> {
        let mut file = File::open(path)?;
        let (kind, algorithm, preamble) = match self.hash.len() {
            GIT_DIGITS => ("Git hash", &SHA1_FOR_LEGACY_USE_ONLY, format!("blob {}\0", self.bytes)),
            _ => ("SHA-256", &SHA256, String::new()),
        };
        let mut hasher = Context::new(algorithm);
        hasher.update(preamble.as_bytes());
        let mut buffer = vec![0; 1 << 20];
        while let read @ 1.. = file.read(&mut buffer)? {
            hasher.update(&buffer[..read]);
        }
        match hex::encode(hasher.finish()) {
            found if found == self.hash => Ok(()),
            found => {
                Err(io::Error::other(format!("the file's {kind} is {found}, not {}", self.hash)))
            }
        }
    }
}

/// Whether `text` is a hash of so many hexadecimal digits.
pub(crate) fn is_hash(text: &str, digits: usize) -> bool {
    text.len() == digits && text.bytes().all(|byte| byte.is_ascii_hexdigit())
}
