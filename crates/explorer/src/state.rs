//! The explorer's settings, and what its requests share.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use axum::http::Uri;
use tokio::sync::Semaphore;
use tollgate_archive::Archive;
use tollgate_model::Model;
use tollgate_model_import::Tokenizer;
use tollgate_protocol::{PartyKey, Root};

use crate::reruns::Reruns;

/// The most requests that read the archive at once, and so the most cores that pages take.
const READERS: usize = 2;

/// Where the archive is, and what the explorer knows beside it.
pub struct Config {
    /// The mirror's data directory.
    pub mirror: PathBuf,
    /// The models that it can show as text, and run. Other models' tokens show as numbers.
    pub models: Vec<(Arc<Model>, Tokenizer)>,
    /// Names for watchers, which have none on the judge.
    pub watchers: BTreeMap<PartyKey, String>,
    /// The base URL at which browsers reach a gateway, for the playground and for buyers' own texts.
    pub gateway: Option<Uri>,
}

/// The state behind the pages.
pub struct Explorer {
    pub(crate) config: Config,
    pub(crate) readers: Arc<Semaphore>,
    pub(crate) reruns: Reruns,
}

impl Explorer {
    /// It needs no archive until a page is asked for.
    pub fn new(config: Config) -> Arc<Self> {
        Arc::new(Self { config, readers: Semaphore::new(READERS).into(), reruns: Reruns::start() })
    }

    /// Whether there is an archive to read. Its mirror may have stopped, which the pages then say.
    pub fn readiness(&self) -> Result<(), String> {
        Archive::open(&self.config.mirror).map(drop).map_err(|error| error.to_string())
    }

    pub(crate) fn model(&self, root: Root) -> Option<&(Arc<Model>, Tokenizer)> {
        self.config.models.iter().find(|(model, _)| model.root() == root)
    }
}
