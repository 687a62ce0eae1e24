//! A model's tokenizer, and its weights from the cache, quantised into it first if they are not there.

use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::LazyLock;

use tollgate_model::{
    Blueprint, FITTING_VERSION, FORMAT, ImportError, Model, Precision, Revision, Shape, Weights,
};

use crate::cache::Entry;
use crate::folder::config::Config;
use crate::folder::files::{Files, Local};
use crate::folder::shards::Shards;
use crate::gguf::{Element, Gguf};
use crate::hub::snapshot::Snapshot;
use crate::reader::{ImportFailure, Outline, Reader};
use crate::refusal::Refusal;
use crate::sample::Sample;
use crate::{Error, ModelName, Tokenizer, progress, sample};

/// Raise this when the same GGUF file would hand the engine other numbers.
const READER_VERSION: u32 = 1;
/// Raise this when a file that used to be imported would be refused. An import is kept only if it
/// passed the checks, and its name says which, so one that predates a check is never opened.
const CHECKS_VERSION: u32 = 2;

/// The files of a folder, besides its weights, on which the root may depend.
const SETTINGS_FILES: [&str; 4] =
    ["config.json", "special_tokens_map.json", "tokenizer.json", "tokenizer_config.json"];

pub(crate) fn seeded(cache: &Path, name: &ModelName, shape: Shape) -> Result<Weights, Error> {
    let entry = Entry::new(cache, &name.to_string(), &version(&format!("{shape:?}")));
    entry.open_or_make(open, |draft| {
        let made = Weights::seeded_file(draft, shape, 0, &progress::bar(format!("making {name}")));
        made.map(drop).map_err(|cause| entry.error(into_io(cause)))
    })
}

pub(crate) fn gguf(
    cache: &Path,
    path: &Path,
    revision: Revision,
    precision: Precision,
) -> Result<Weights, Error> {
    let refuse = |cause| Error::in_file(path, cause);
    let gguf = Gguf::open(path).map_err(refuse)?;
    let mut reader = read_gguf(&gguf, path, precision).map_err(refuse)?;
    reader.outline.blueprint.shape.revision = revision;
    let stamps: Vec<_> = gguf.statuses().map(stamp).collect();
    let entry = entry(
        cache,
        revision,
        precision,
        &format!("gguf-{}", digest_of_path(path)?),
        &format!("{stamps:?}"),
    );
    entry.open_or_make(open, |draft| {
        let context = reader.outline.blueprint.shape.context;
        let tokenizer = Tokenizer::from_gguf(&gguf, context).map_err(refuse)?;
        quantise(&reader, &tokenizer, draft).map_err(|failure| explain(failure, &entry, refuse))
    })
}

pub(crate) fn gguf_tokenizer(path: &Path, precision: Precision) -> Result<Tokenizer, Error> {
    let read = || {
        let gguf = Gguf::open(path)?;
        Tokenizer::from_gguf(
            &gguf,
            read_gguf(&gguf, path, precision)?.outline.blueprint.shape.context,
        )
    };
    read().map_err(|cause| Error::in_file(path, cause))
}

/// Refuses a file in which only Ollama's list says that some token ends an answer. That list is not read.
pub(crate) fn check_gguf_meaning(path: &Path, precision: Precision) -> Result<(), Error> {
    const ENDS: &str = "tokenizer.ggml.eos_token_ids";
    let tokenizer = gguf_tokenizer(path, precision)?;
    let check = || {
        let gguf = Gguf::open(path)?;
        let is_signed = gguf.metadata().array_len(ENDS, Element::I32).is_ok();
        let ends = gguf.words(ENDS, if is_signed { Element::I32 } else { Element::U32 })?;
        let unread = ends.into_iter().flatten().find(|it| !tokenizer.stop_tokens().contains(it));
        unread.map_or(Ok(()), |token| {
            Err(Refusal::Unsupported {
                what: format!("the end token {token}, which only {ENDS} names,"),
                advice: "name it in tokenizer.ggml.eot_token_id too, or use the model's original files",
            })
        })
    };
    check().map_err(|cause| Error::in_file(path, cause))
}

fn read_gguf<'a>(gguf: &'a Gguf, path: &Path, precision: Precision) -> Result<Reader<'a>, Refusal> {
    let reader = Reader::of_gguf(gguf, precision)?;
    reader.outline.warn_of_a_cut_context(&path.to_string_lossy());
    Ok(reader)
}

pub(crate) fn folder(cache: &Path, path: &Path, precision: Precision) -> Result<Weights, Error> {
    let files = &Local(path);
    let config = read_config(files)?;
    let shards = Shards::names(files)?;
    let names = SETTINGS_FILES.into_iter().chain(shards.iter().map(String::as_str));
    let stamps =
        Vec::from_iter(names.map(|name| path.join(name).metadata().ok().as_ref().map(stamp)));
    let entry = entry(
        cache,
        Revision::LATEST,
        precision,
        &format!("folder-{}", digest_of_path(path)?),
        &format!("{stamps:?}"),
    );
    safetensors(&entry, files, &config, precision)
}

pub(crate) fn snapshot(
    cache: &Path,
    snapshot: &Snapshot,
    precision: Precision,
) -> Result<Weights, Error> {
    let entry = entry(
        cache,
        Revision::LATEST,
        precision,
        &format!("hf-{}", digest(snapshot.pinned_name().as_bytes())),
        "",
    );
    safetensors(&entry, snapshot, &read_config(snapshot)?, precision)
}

pub(crate) fn folder_tokenizer(
    files: &dyn Files,
    precision: Precision,
) -> Result<Tokenizer, Error> {
    let config = read_config(files)?;
    let outline = Outline::of_config(&config, config.may_tie_output, precision)
        .map_err(|cause| files.refuse(cause))?;
    let tokenizer = Tokenizer::from_folder(files, &config, outline.blueprint.shape.context)?;
    outline.warn_of_a_cut_context(&files.model());
    Ok(tokenizer)
}

pub(crate) fn check_meaning(files: &dyn Files, precision: Precision) -> Result<(), Error> {
    let mut config = read_config(files)?;
    if let Some(cause) = config.misreading.take() {
        return Err(files.refuse(cause));
    }
    if let Some(named) = &config.weights_file {
        Shards::check_named(files, named)?;
    }
    if files.size("adapter_config.json")?.is_some() {
        return Err(files.refuse(Refusal::Unsupported {
            what: "an adapter beside the weights".into(),
            advice: "merge it into them, or remove adapter_config.json, in a copy of the model",
        }));
    }
    // This bounds the size of the vocabulary.
    Outline::of_config(&config, config.may_tie_output, precision)
        .map_err(|cause| files.refuse(cause))?;
    crate::tokenizer::check_declared_tokens(files, &config)
}

fn read_config(files: &dyn Files) -> Result<Config, Error> {
    Config::new(files.required_json("config.json")?).map_err(|cause| files.refuse(cause))
}

fn safetensors(
    entry: &Entry,
    files: &dyn Files,
    config: &Config,
    precision: Precision,
) -> Result<Weights, Error> {
    let refuse = |cause| files.refuse(cause);
    let outline = Outline::of_config(config, config.may_tie_output, precision).map_err(refuse)?;
    let weights = entry.open_or_make(open, |draft| {
        // All that can be refused without the weights is refused before they are downloaded.
        let shards = Shards::read_headers(files)?;
        let read = |opened| {
            Reader::of_safetensors(config, shards.tensors(opened, config.quantisation)?, precision)
        };
        read(&[]).map_err(refuse)?;
        let tokenizer = Tokenizer::from_folder(files, config, outline.blueprint.shape.context)?;
        let opened = shards.open(files)?;
        let reader = read(&opened).map_err(refuse)?;
        quantise(&reader, &tokenizer, draft).map_err(|failure| explain(failure, entry, refuse))
    })?;
    outline.warn_of_a_cut_context(&files.model());
    Ok(weights)
}

/// Writes the engine's weights to `draft`, and tries them on a sample.
fn quantise(reader: &Reader, tokenizer: &Tokenizer, draft: &Path) -> Result<(), ImportFailure> {
    let sample = Sample::new(tokenizer)?;
    let bar = progress::bar("importing the model".into());
    let spellings = tokenizer.pieces().to_vec();
    let blueprint = Blueprint { spellings, ..reader.outline.blueprint.clone() };
    let engine = sample::engine(Model::import(draft, &blueprint, reader, &sample.text, &bar)?);
    sample.check_saturation(&engine)?;
    // What an earlier release could register must still run, however well.
    if blueprint.shape.revision > Revision::First {
        let distance = sample.check_distance(&engine, &blueprint, reader)?;
        drop(bar);
        progress::note(&format!("imported the model: {distance}"));
    }
    Ok(())
}

fn explain(failure: ImportFailure, entry: &Entry, refuse: impl Fn(Refusal) -> Error) -> Error {
    match failure {
        ImportFailure::Reading(cause) => refuse(cause),
        ImportFailure::Writing(cause) => entry.error(into_io(cause)),
    }
}

/// Where the import of a trained model is kept. `stamps` change whenever its files do.
fn entry(
    cache: &Path,
    revision: Revision,
    precision: Precision,
    name: &str,
    stamps: &str,
) -> Entry {
    let source = format!("{stamps} {CHECKS_VERSION} {FITTING_VERSION} {}", sample::TEXT);
    // One machine may serve a file in markets of different revisions, so neither import replaces the other.
    let name = match revision {
        Revision::First => name.to_owned(),
        later => format!("{name}-r{}", later as u8 + 1),
    };
    let suffix = match precision {
        Precision::Rows => "",
        Precision::Blocks => "-q8",
        Precision::Nibbles => "-q4",
        Precision::ByteInputs => "-a8",
    };
    Entry::new(cache, &(name + suffix), &version(&source))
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

fn digest_of_path(path: &Path) -> Result<String, Error> {
    let full_path = path.canonicalize().map_err(|cause| Error::unreadable(path, cause))?;
    Ok(digest(full_path.as_os_str().as_encoded_bytes()))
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
