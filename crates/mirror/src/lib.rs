//! A mirror: it checks the judge by running the judge's log, and needs no key.
//!
//! ```text
//! sources -> tally -> fetching -> log -> checking -> state, history, feed -> relay
//!                        `-> snapshots <-'    `-> accusing -> evidence
//! ```
//!
//! | Module | Its part |
//! |---|---|
//! | `sources`, `tally` | hearing what each replica has signed |
//! | `fetching`, `stretch`, `log` | keeping the entries that three replicas have signed, and no others |
//! | `checking` | checking their signatures, running them, and comparing the heads |
//! | `accusing`, `evidence` | turning a wrong signature into a file that anyone can [`verify`] |
//! | `snapshots`, `base` | the signed state from which such a file's entries are run |
//! | `relay`, `history` | passing the log and the feed on, and keeping the archive |
//! | `tokens`, `proofs` | fetching and checking the tokens of public answers, and their withheld step proofs |
//!
//! In a private market, only a mirror with an admitted key gets step proofs and contradictions. Any other takes the
//! replicas' word for what they show, and [lists](Status::unchecked_verdicts) the verdicts that rest on that.
//!
//! Nothing that a source sends is believed. Like a replica, a mirror reaches its machine only through
//! traits, so the simulator runs it unchanged.

mod accusing;
mod base;
mod checking;
mod evidence;
mod fetching;
mod folder;
mod frames;
mod history;
mod log;
mod parts;
mod proofs;
mod quorum;
mod reader;
mod relay;
mod snapshots;
mod sources;
mod status;
mod stretch;
mod tally;
#[cfg(test)]
mod tests;
mod tokens;

use std::io;
use std::sync::Arc;

use tokio::sync::watch;
use tollgate_judge_state::LocalHost;
use tollgate_protocol::Genesis;
use tollgate_wire::{Dial, Judge};

pub use crate::base::install_upgrade;
pub use crate::evidence::{Finding, Kind, MAGIC, Rejection, verify};
pub use crate::folder::{Directory, Draft, Folder};
pub use crate::history::History;
use crate::parts::Parts;
use crate::sources::Sources;
pub use crate::status::{Deviation, Status};

/// What a mirror is started with.
pub struct Config {
    /// The judge's keys and settings.
    pub genesis: Genesis,
    /// The way to its replicas.
    pub judge: Arc<dyn Dial>,
    /// Whether that way proves a key which the operator has admitted. The mirror then takes no entry without its
    /// step proofs and contradictions, and so checks every verdict.
    pub is_admitted: bool,
    /// Another mirror, which is asked for entries first. It need not be honest.
    pub upstream: Option<Arc<dyn Dial>>,
    /// Mirrors with different seeds take their entries from different replicas.
    pub seed: u64,
    /// Its two stores and its threads.
    pub host: LocalHost,
    /// Where its snapshot and its evidence are kept.
    pub folder: Arc<dyn Folder>,
    /// The archive, if it is to keep one.
    pub history: Option<Arc<History>>,
}

/// A mirror. It does nothing until it is [run](Self::run).
pub struct Mirror {
    parts: Arc<Parts>,
    sources: Sources,
}

impl Mirror {
    /// Takes up what is on its disk, wherever the last process was killed.
    pub async fn open(config: Config) -> io::Result<Self> {
        let Config { genesis, judge, is_admitted, upstream, seed, host, folder, history } = config;
        let parts = Arc::new(Parts::open(genesis, is_admitted, host, folder, history).await?);
        Ok(Self { parts, sources: Sources::new(upstream, judge, seed) })
    }

    /// How far it has got, now and from now on.
    pub fn status(&self) -> watch::Receiver<Status> {
        self.parts.status.subscribe()
    }

    /// Its log and its feed, as a replica offers them. It takes no transactions and answers no
    /// queries.
    pub fn relay(&self) -> Arc<dyn Judge> {
        Arc::new(relay::Relay::new(self.parts.clone()))
    }

    /// Verifies the log until a deviation [stops](Status::stopped) it. An error means that its own
    /// disk has failed.
    pub async fn run(&self) -> io::Result<()> {
        let Self { parts, sources } = self;
        let mut status = self.status();
        if status.borrow().stopped {
            return checking::complete_archive(parts).await;
        }
        tokio::select! {
            biased;
            _ = status.wait_for(|status| status.stopped) => {}
            why = parts.log_replayer.stopped() => return Err(io::Error::other(why)),
            () = sources.listen(parts) => {}
            result = fetching::run(parts, sources) => result?,
            result = fetching::mind_epoch(parts, sources) => result?,
            result = checking::run(parts) => result?,
            result = snapshots::keep_base_recent(parts) => result?,
            result = tokens::keep_fetching(parts, sources) => result?,
            result = proofs::keep_fetching(parts, sources) => result?,
        }
        Ok(())
    }
}
