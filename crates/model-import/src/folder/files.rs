//! The files of a model in the layout of Hugging Face's `transformers`, wherever they are kept.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;

use crate::error::Error;
use crate::refusal::Refusal;

/// Gemma 3's `tokenizer.json`, which is among the largest, has 32 MiB.
pub(crate) const MAX_TEXT_BYTES: u64 = 128 << 20;

/// A folder on this machine, or one commit of a repository on the hub.
pub(crate) trait Files {
    /// What its user calls the model.
    fn model(&self) -> String;

    /// The length of a file, or none if there is no such file.
    fn size(&self, name: &str) -> Result<Option<u64>, Error>;

    /// At most the first `bytes` of a file. The rest is not fetched.
    fn prefix(&self, name: &str, bytes: u64) -> Result<Vec<u8>, Error>;

    /// Where a whole file is on this machine, once it has been fetched.
    fn path(&self, name: &str) -> Result<PathBuf, Error>;
}

impl dyn Files + '_ {
    pub fn refuse(&self, cause: Refusal) -> Error {
        Error::Refused { model: self.model(), cause }
    }

    pub fn refuse_file(&self, name: &str, cause: Refusal) -> Error {
        Error::Refused { model: format!("{name} of {}", self.model()), cause }
    }

    pub fn lacks(&self, name: &str) -> Error {
        self.refuse(Refusal::Incomplete(name.to_owned()))
    }

    /// A text file as its author wrote it, even if Windows has since added a byte-order mark or CRLF.
    pub fn text(&self, name: &str) -> Result<Option<String>, Error> {
        let Some(size) = self.size(name)? else { return Ok(None) };
        let unsupported = |what: &str, advice| {
            self.refuse_file(name, Refusal::Unsupported { what: what.into(), advice })
        };
        if size > MAX_TEXT_BYTES {
            return Err(unsupported("a text of over 128 MiB", "use the model's original file"));
        }
        let text = String::from_utf8(read_prefix(&self.path(name)?, size)?)
            .map_err(|_| unsupported("an encoding other than UTF-8", "save the file as UTF-8"))?;
        Ok(Some(text.trim_start_matches('\u{feff}').replace("\r\n", "\n")))
    }

    pub fn json<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, Error> {
        let parsed = self.text(name)?.map(|text| serde_json::from_str(&text)).transpose();
        parsed.map_err(|error| self.refuse_file(name, Refusal::bad_json(&error)))
    }

    pub fn required_json<T: DeserializeOwned>(&self, name: &str) -> Result<T, Error> {
        self.json(name)?.ok_or_else(|| self.lacks(name))
    }
}

/// A folder on this machine.
pub(crate) struct Local<'a>(pub &'a Path);

impl Files for Local<'_> {
    fn model(&self) -> String {
        self.0.display().to_string()
    }

    fn size(&self, name: &str) -> Result<Option<u64>, Error> {
        let path = self.0.join(name);
        match path.metadata() {
            // Opening a pipe would wait for ever.
            Ok(status) => Ok(status.is_file().then_some(status.len())),
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(cause) => Err(Error::unreadable(&path, cause)),
        }
    }

    fn prefix(&self, name: &str, bytes: u64) -> Result<Vec<u8>, Error> {
        read_prefix(&self.0.join(name), bytes)
    }

    fn path(&self, name: &str) -> Result<PathBuf, Error> {
        Ok(self.0.join(name))
    }
}

pub(crate) fn read_prefix(path: &Path, bytes: u64) -> Result<Vec<u8>, Error> {
    let mut prefix = Vec::new();
    let read = File::open(path).and_then(|file| file.take(bytes).read_to_end(&mut prefix));
    read.map_err(|cause| Error::unreadable(path, cause))?;
    Ok(prefix)
}
