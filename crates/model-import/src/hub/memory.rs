//! What the hub answered when it was first asked about something, kept with a checksum.

#![expect(
    clippy::disallowed_types,
    reason = "a flattened field makes serde name floats, and no answer has one"
)]

use std::path::Path;
use std::{fs, io};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::repository::segment;
use crate::cache::Entry;
use crate::error::Error;

/// The place of one answer.
pub(super) struct Memory(Entry);

#[derive(Serialize, Deserialize)]
struct Sealed<T> {
    #[serde(flatten)]
    answer: T,
    /// Earlier releases wrote none.
    checksum: Option<String>,
}

impl Memory {
    pub fn new(directory: &Path, subject: &str) -> Self {
        Self(Entry::new(directory, &segment(subject), "answer.json"))
    }

    pub fn path(&self) -> &Path {
        self.0.file()
    }

    /// The answer that is kept. If there is no sound one, that of `ask` is kept from now on.
    pub fn recall_or<T: Serialize + DeserializeOwned>(
        &self,
        ask: impl FnOnce() -> Result<T, Error>,
    ) -> Result<T, Error> {
        let make = |draft: &Path| write(draft, &ask()?).map_err(|cause| self.0.error(cause));
        let Sealed { answer, checksum } = self.0.open_or_make(read, make)?;
        if checksum.is_none() {
            // A cache that is read-only stays usable as it is.
            _ = self.replace(&answer);
        }
        Ok(answer)
    }

    pub fn replace(&self, answer: &impl Serialize) -> Result<(), Error> {
        self.0.replace(|draft| write(draft, answer)).map_err(|cause| self.0.error(cause))
    }
}

fn read<T: Serialize + DeserializeOwned>(path: &Path) -> io::Result<Sealed<T>> {
    let sealed: Sealed<T> = serde_json::from_slice(&fs::read(path)?)?;
    let expected = checksum(&sealed.answer)?;
    if sealed.checksum.as_ref().is_some_and(|found| *found != expected) {
        return Err(io::Error::other("its checksum is wrong"));
    }
    Ok(sealed)
}

fn write(path: &Path, answer: &impl Serialize) -> io::Result<()> {
    fs::write(path, serde_json::to_vec(&Sealed { answer, checksum: Some(checksum(answer)?) })?)
}

fn checksum(answer: &impl Serialize) -> io::Result<String> {
    Ok(blake3::hash(&serde_json::to_vec(answer)?).to_string())
}
