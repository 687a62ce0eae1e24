//! The GGUF files that `smollm2` and `gemma3` stood for before they came from the hub.
//!
//! A judge keeps a model's root for good, so a market that was founded on one of these still needs it.
//! They are never fetched. Each is where an earlier release left it in the cache, or where a variable says.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use crate::cache::Entry;
use crate::error::Error;
use crate::fingerprint::Fingerprint;

/// A GGUF file, and how to know it.
pub(crate) struct Legacy {
    /// The name that it had.
    pub name: &'static str,
    /// The root of the model that it is imported as.
    pub root: &'static str,
    /// Names a copy of the file.
    pub variable: &'static str,
    sha256: &'static str,
    bytes: u64,
}

/// SmolLM2-135M-Instruct in Q4_1.
pub(crate) const SMOLLM2: Legacy = Legacy {
    name: "smollm2",
    root: "c13d6cf11a8a4403282dde445a65feb1533f5c0769c0ee77bee8a23e67453eaa",
    variable: "TOLLGATE_SMOLLM2",
    sha256: "b179c9523d0e6a0f98a330c7562b682750a6f8c8c15e5bc70ea373728110db53",
    bytes: 98_362_432,
};

/// Gemma 3 270M in Q4_K_M.
pub(crate) const GEMMA3: Legacy = Legacy {
    name: "gemma3",
    root: "036df0fb5b0e5e8800f9b01b4cf2aa3dd2bf161ca0b45c347da0e2b01b23fc0f",
    variable: "TOLLGATE_GEMMA3",
    sha256: "a5fd3b62230aa5ec60212297dc9d20eaa70578ac519e00d93a17e44c087a6818",
    bytes: 253_113_024,
};

impl Legacy {
    /// The file's path in the cache, which takes a copy of `supplied` if it has no sound one. It is checked
    /// on every use: with one bit changed it would be imported as another model.
    pub fn gguf(&self, cache: &Path, supplied: Option<&Path>) -> Result<PathBuf, Error> {
        let Self { name, variable, sha256, bytes, .. } = *self;
        let fingerprint = Fingerprint { bytes, hash: sha256.to_owned() };
        let folder = format!("{name}-download");
        let entry = Entry::new(cache, &folder, &format!("{sha256}.gguf"));
        let open = |path: &Path| fingerprint.check(path).map(|()| path.to_owned());
        entry.open_or_make(open, |draft| {
            let copied = copy(supplied, draft).and_then(|()| fingerprint.check(draft));
            copied.map_err(|cause| Error::Download {
                name: format!("the GGUF file that earlier releases used as {name}"),
                cause: cause.to_string(),
                advice: format!(
                    "copy it from {folder} in another party's cache, and set {variable} to its path"
                ),
            })
        })
    }
}

fn copy(supplied: Option<&Path>, draft: &Path) -> io::Result<()> {
    let supplied = supplied.ok_or_else(|| io::Error::other("the cache has no sound copy"))?;
    let about = |error: io::Error| io::Error::other(format!("{}: {error}", supplied.display()));
    fs::copy(supplied, draft).map(drop).map_err(about)
}

#[cfg(test)]
mod tests {
    use sha2::{Digest, Sha256};

    use super::*;

    #[test]
    fn a_download_with_a_flipped_bit_is_not_used() {
        let sha256: &str = hex::encode(Sha256::digest("model")).leak();
        let legacy = Legacy { sha256, bytes: 5, ..SMOLLM2 };
        let cache = tempfile::tempdir().unwrap();
        let file = cache.path().join(format!("smollm2-download/{sha256}.gguf"));
        fs::create_dir(file.parent().unwrap()).unwrap();
        fs::write(&file, "model").unwrap();
        assert_eq!(legacy.gguf(cache.path(), None).unwrap(), file);
        fs::write(&file, "modem").unwrap();
        assert!(matches!(legacy.gguf(cache.path(), None), Err(Error::Download { .. })));
    }
}
