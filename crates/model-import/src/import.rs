//! Weights from the cache, quantised into it first if they are not there.

use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::LazyLock;

use tollgate_model::{Blueprint, FITTING_VERSION, FORMAT, ImportError, Model, Shape, Weights};

use crate::cache::Entry;
use crate::gguf::Gguf;
use crate::reader::ImportFailure;
use crate::sample::Sample;
use crate::{Error, ModelName, Tokenizer, progress, read_model, sample};

/// Raise this when the same GGUF file would hand the engine other numbers.
const READER_VERSION: u32 = 1;
/// Raise this when a file that used to be imported would be refused. An import is kept only if it
/// passed the checks, and its name says which, so one that predates a check is never opened.
const CHECKS_VERSION: u32 = 2;

pub(crate) fn seeded(cache: &Path, name: &ModelName, shape: Shape) -> Result<Weights, Error> {
    let entry = Entry::new(cache, &name.to_string(), &version(&format!("{shape:?}")));
    entry.open_or_make(open, |draft| {
        let made = Weights::seeded_file(draft, shape, 0, &progress::bar(format!("making {name}")));
        made.map(drop).map_err(|cause| entry.error(into_io(cause)))
    })
}

pub(crate) fn gguf(cache: &Path, path: &Path) -> Result<Weights, Error> {
    let in_file = |cause| Error::in_file(path, cause);
    let gguf = Gguf::open(path).map_err(in_file)?;
    let reader = read_model(&gguf, path).map_err(in_file)?;
    let full_path = path.canonicalize().map_err(|cause| in_file(cause.into()))?;
    let name = format!("gguf-{}", digest(full_path.as_os_str().as_encoded_bytes()));
    let stamps: Vec<_> = gguf.statuses().map(stamp).collect();
    let source = format!("{stamps:?} {CHECKS_VERSION} {FITTING_VERSION} {}", sample::TEXT);
    let entry = Entry::new(cache, &name, &version(&source));
    entry.open_or_make(open, |draft| {
        let tokenizer =
            Tokenizer::from_gguf(&gguf, reader.blueprint.shape.context).map_err(in_file)?;
        let sample = Sample::new(&tokenizer).map_err(in_file)?;
        let bar = progress::bar("importing the model".into());
        let spellings = tokenizer.pieces().to_vec();
        let blueprint = Blueprint { spellings, ..reader.blueprint.clone() };
        match Model::import(draft, &blueprint, &reader, &sample.text, &bar) {
            Ok(model) => sample.check(model).map_err(in_file),
            Err(ImportFailure::Reading(cause)) => Err(in_file(cause)),
            Err(ImportFailure::Writing(cause)) => Err(entry.error(into_io(cause))),
        }
    })
}

/// Whoever opens weights stakes credits on them, and is about to read them all anyway. So they
/// are hashed, and a file that has rotted is imported again.
fn open(path: &Path) -> io::Result<Weights> {
    let weights = Weights::open(path).map_err(into_io)?;
    weights.verify().map_err(into_io)?;
    Ok(weights)
}

/// `tiny` goes through the same quantiser, tables and layout as every model, so its root changes
/// with them even if nobody remembers to raise a version. The program is never cached.
fn version(source: &str) -> String {
    static CANARY: LazyLock<String> = LazyLock::new(|| Weights::tiny().root().to_string());
    digest(format!("{FORMAT} {READER_VERSION} {} {source}", *CANARY).as_bytes()) + ".weights"
}

/// Changes when the file does, without gigabytes being read. No program can set the change time.
fn stamp(status: &Metadata) -> String {
    let times = [status.mtime(), status.mtime_nsec(), status.ctime(), status.ctime_nsec()];
    format!("{} {} {times:?}", status.ino(), status.len())
}

fn digest(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_hex()[..32].to_owned()
}

fn into_io(error: ImportError) -> io::Error {
    match error {
        ImportError::System(error) => error,
        other => io::Error::other(other),
    }
}
