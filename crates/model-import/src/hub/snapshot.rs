//! One commit of a repository, whose files are fetched into the cache as they are asked for.
//!
//! Under `hub/ORG/NAME`, `revisions` says which commit each revision was pinned to, `fingerprints` has what
//! the hub stated of each file, and `files` has the files, whole or in part.

use std::cell::RefCell;
use std::collections::HashSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::client::{Client, Failure, Listing};
use super::repository::{Repository, segment};
use crate::cache::{self, Entry};
use crate::error::Error;
use crate::fingerprint::Fingerprint;
use crate::folder::files::{Files, read_prefix};
use crate::progress;

pub(crate) struct Snapshot<'a> {
    client: &'a Client,
    id: &'a str,
    directory: PathBuf,
    listing: Listing,
    /// The files that have been hashed already.
    checked: RefCell<HashSet<String>>,
}

impl<'a> Snapshot<'a> {
    /// `name` is what follows `hf:`.
    pub fn open(client: &'a Client, cache: &Path, name: &'a str) -> Result<Self, Error> {
        let repository = Repository::parse(name)?;
        let directory = cache.join("hub").join(repository.id);
        let list = || client.list(repository).map_err(|why| failed(format!("hf:{name}"), why));
        let revisions = directory.join("revisions");
        let listing = remembered(&revisions, repository.revision, list)?;
        // From now on the commit's own name needs no hub either.
        let listing = remembered(&revisions, &listing.commit.clone(), || Ok(listing))?;
        Ok(Self { client, id: repository.id, directory, listing, checked: RefCell::default() })
    }

    /// The name that means these files on any machine, for good.
    pub fn pinned_name(&self) -> String {
        format!("hf:{}@{}", self.id, self.listing.commit)
    }

    fn fingerprint(&self, name: &str) -> Result<Fingerprint, Error> {
        let ask =
            || self.client.fingerprint(&self.remote(name)).map_err(|why| self.failed(name, why));
        remembered(&self.directory.join("fingerprints").join(&self.listing.commit), name, ask)
    }

    fn remote(&self, name: &str) -> String {
        let name = Vec::from_iter(name.split('/').map(segment)).join("/");
        format!("/{}/resolve/{}/{name}", self.id, self.listing.commit)
    }

    fn local(&self, name: &str) -> PathBuf {
        self.directory.join("files").join(&self.listing.commit).join(name)
    }

    /// One process downloads while the others wait. The file gets its name only once its hash is right.
    fn download(&self, name: &str, expected: &Fingerprint) -> Result<(), Failure> {
        let path = self.local(name);
        let _lock = cache::lock(&path.with_added_extension("lock"))?;
        if expected.check(&path).is_ok() {
            return Ok(());
        }
        if name.ends_with(".safetensors") {
            let megabytes = expected.bytes.div_ceil(1_000_000);
            progress::note(&format!("fetching {name} ({megabytes} MB) of {}", self.pinned_name()));
        }
        let progress = progress::download(name, expected.bytes);
        let partial_path = path.with_added_extension("partial");
        let partial = File::options().append(true).create(true).open(&partial_path)?;
        let complete = || {
            self.client.resume(&self.remote(name), &partial, expected.bytes, &progress)?;
            expected.check(&partial_path).or_else(|damage| {
                partial.set_len(0)?;
                Err(Failure::Damaged(damage))
            })
        };
        let was_begun = partial.metadata()?.len() > 0;
        match complete() {
            // The damage may be in what an earlier process left, as after a power cut.
            Err(Failure::Damaged(_)) if was_begun => complete()?,
            result => result?,
        }
        partial.sync_all()?;
        Ok(fs::rename(&partial_path, path)?)
    }

    fn failed(&self, name: &str, why: Failure) -> Error {
        failed(format!("{name} of {}", self.model()), why)
    }
}

impl Files for Snapshot<'_> {
    fn model(&self) -> String {
        format!("hf:{}", self.id)
    }

    fn size(&self, name: &str) -> Result<Option<u64>, Error> {
        let is_listed = self.listing.files.iter().any(|file| file.name == name);
        is_listed.then(|| Ok(self.fingerprint(name)?.bytes)).transpose()
    }

    fn prefix(&self, name: &str, bytes: u64) -> Result<Vec<u8>, Error> {
        if self.local(name).exists() {
            return read_prefix(&self.path(name)?, bytes);
        }
        let bytes = bytes.min(self.fingerprint(name)?.bytes);
        self.client.prefix(&self.remote(name), bytes).map_err(|why| self.failed(name, why))
    }

    /// A file is hashed before it is used, and fetched again if it has rotted: with one bit changed it
    /// would be imported as another model.
    fn path(&self, name: &str) -> Result<PathBuf, Error> {
        let path = self.local(name);
        if !self.checked.borrow().contains(name) {
            let expected = self.fingerprint(name)?;
            if expected.check(&path).is_err() {
                self.download(name, &expected).map_err(|why| self.failed(name, why))?;
            }
            self.checked.borrow_mut().insert(name.to_owned());
        }
        Ok(path)
    }
}

/// What the hub answered when it was first asked about `subject`.
fn remembered<T: Serialize + DeserializeOwned>(
    directory: &Path,
    subject: &str,
    ask: impl FnOnce() -> Result<T, Error>,
) -> Result<T, Error> {
    let entry = Entry::new(directory, &segment(subject), "answer.json");
    let open = |path: &Path| Ok(serde_json::from_slice(&fs::read(path)?)?);
    entry.open_or_make(open, |draft| {
        let json = serde_json::to_vec(&ask()?).expect("it has only strings and numbers");
        fs::write(draft, json).map_err(|cause| entry.error(cause))
    })
}

fn failed(name: String, why: Failure) -> Error {
    Error::Download { name, advice: why.advice().into(), cause: why.to_string() }
}
