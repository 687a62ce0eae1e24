//! One commit of a repository, whose files are fetched into the cache as they are asked for.
//!
//! Under `hub/ORG/NAME`, `revisions` says which commit each revision was pinned to, `fingerprints` has what
//! the hub stated of each file, and `files` has the files, whole or in part.

use std::cell::RefCell;
use std::collections::HashSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use super::client::{Client, Failure, Listing};
use super::memory::Memory;
use super::repository::{Repository, segment};
use crate::cache;
use crate::error::Error;
use crate::fingerprint::{Fingerprint, GIT_DIGITS, is_hash};
use crate::folder::files::{Files, read_prefix};
use crate::progress;

pub(crate) struct Snapshot<'a> {
    client: &'a Client,
    id: &'a str,
    directory: PathBuf,
    listing: Listing,
    /// The files that have been hashed already.
    checked: RefCell<HashSet<String>>,
    /// The files whose fingerprints have been used.
    asked: RefCell<HashSet<String>>,
}

impl<'a> Snapshot<'a> {
    /// `name` is what follows `hf:`.
    pub fn open(client: &'a Client, cache: &Path, name: &'a str) -> Result<Self, Error> {
        let repository = Repository::parse(name)?;
        let directory = cache.join("hub").join(repository.id);
        let revisions = directory.join("revisions");
        let pin = Memory::new(&revisions, repository.revision);
        let list = |revision: &str| {
            let listed = client.list(Repository { revision, ..repository });
            listed.map_err(|why| failed(format!("hf:{name}"), why))
        };
        let pinned = pin.recall_or(|| {
            if pin.path().exists() && !is_hash(repository.revision, GIT_DIGITS) {
                return Err(damaged_pin(name, pin.path(), &revisions));
            }
            list(repository.revision)
        })?;
        // From now on the commit's own name needs no hub either.
        let of_commit = Memory::new(&revisions, &pinned.commit);
        let mut listing = of_commit.recall_or(|| Ok(pinned.clone()))?;
        // Then one of the two rotted before it had a checksum.
        if listing != pinned {
            listing = list(&pinned.commit)?;
            // A cache that is read-only stays usable with a hub.
            _ = of_commit.replace(&listing).and_then(|()| pin.replace(&listing));
        }
        Ok(Self {
            client,
            id: repository.id,
            directory,
            listing,
            checked: RefCell::default(),
            asked: RefCell::default(),
        })
    }

    /// The name that means these files on any machine, for good.
    pub fn pinned_name(&self) -> String {
        format!("hf:{}@{}", self.id, self.listing.commit)
    }

    fn fingerprint(&self, name: &str) -> Result<Fingerprint, Error> {
        self.asked.borrow_mut().insert(name.to_owned());
        self.kept_fingerprint(name).recall_or(|| self.ask_fingerprint(name))
    }

    fn kept_fingerprint(&self, name: &str) -> Memory {
        Memory::new(&self.directory.join("fingerprints").join(&self.listing.commit), name)
    }

    fn ask_fingerprint(&self, name: &str) -> Result<Fingerprint, Error> {
        self.client.fingerprint(&self.remote(name)).map_err(|why| self.failed(name, why))
    }

    /// If a file is there and wrong, the fault may be that of a fingerprint which rotted before it had a checksum.
    fn fetch(&self, name: &str, kept: &Fingerprint) -> Result<(), Error> {
        let is_in_doubt = self.local(name).exists() && kept.check(&self.local(name)).is_err();
        let stated = is_in_doubt.then(|| self.ask_fingerprint(name)).transpose()?;
        if let Some(stated) = &stated {
            self.kept_fingerprint(name).replace(stated)?;
        }
        self.download(name, stated.as_ref().unwrap_or(kept)).map_err(|why| self.failed(name, why))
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
        Ok(tollgate_durable::publish(&partial_path, &path)?)
    }

    fn failed(&self, name: &str, why: Failure) -> Error {
        failed(format!("{name} of {}", self.model()), why)
    }
}

/// Only its file can show that a fingerprint is right. A wrong one that was kept would refuse the file for good.
impl Drop for Snapshot<'_> {
    fn drop(&mut self) {
        for name in self.asked.take().iter().filter(|name| !self.local(name).exists()) {
            _ = fs::remove_file(self.kept_fingerprint(name).path());
        }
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
                self.fetch(name, &expected)?;
            }
            self.checked.borrow_mut().insert(name.to_owned());
        }
        Ok(path)
    }
}

/// To ask again would move the name to the newest commit, which may be another model.
fn damaged_pin(name: &str, pin: &Path, revisions: &Path) -> Error {
    let names = fs::read_dir(revisions).into_iter().flatten().flatten();
    let names = names.filter_map(|entry| entry.file_name().into_string().ok());
    let commits = Vec::from_iter(names.filter(|it| is_hash(it, GIT_DIGITS))).join(", ");
    Error::Download {
        name: format!("hf:{name}"),
        cause: format!("{}, which names its commit, is damaged", pin.display()),
        advice: format!(
            "give the commit as @REVISION (the cache has {commits}), or delete that file to take the newest"
        ),
    }
}

fn failed(name: String, why: Failure) -> Error {
    Error::Download { name, advice: why.advice().into(), cause: why.to_string() }
}
