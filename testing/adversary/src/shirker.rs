//! Auditors that do not do their job.

use std::sync::Arc;

use tollgate_merkle::empty;
use tollgate_player::{Strategy, Trace};
use tollgate_player_runtime::Setup;
use tollgate_protocol::{Transaction, Transcript};

use crate::Cheat;

/// How a dishonest auditor deals with its audits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shirk {
    /// It passes every answer on its best guess: the state of a run that stops one token short.
    Lazy,
    /// It makes no move.
    Absent,
    /// It passes the cheat's lies with the children that the cheat tells it, and audits the rest honestly.
    Accomplice,
}

/// The [`Strategy`] of such auditors.
pub struct Shirker {
    cheat: Arc<Cheat>,
    shirk: Shirk,
}

impl Shirker {
    /// Turns the setup of an honest watcher's player runtime into that of one who will `shirk`, and
    /// who knows which answers `cheat` lies in.
    pub fn setup(cheat: Arc<Cheat>, shirk: Shirk, honest: Setup) -> Setup {
        Setup { strategy: Arc::new(Self { cheat, shirk }), ..honest }
    }
}

impl Strategy for Shirker {
    fn plays_again(&self) -> bool {
        false
    }

    fn trace(&self, transcript: &Transcript) -> Box<dyn Trace> {
        match self.shirk {
            Shirk::Accomplice => self.cheat.trace(transcript),
            Shirk::Lazy | Shirk::Absent => {
                let output = transcript.output[..transcript.output.len().max(2) - 1].to_vec();
                self.cheat.honest.trace(&Transcript { output, ..transcript.clone() })
            }
        }
    }

    fn audit(&self, transcript: &Transcript, trace: &mut dyn Trace) -> Option<Transaction> {
        let children = match self.shirk {
            Shirk::Absent => return None,
            Shirk::Lazy if transcript.output.len() == 1 => [empty(0); 2],
            Shirk::Lazy => trace.cache_children(),
            Shirk::Accomplice if self.cheat.plot(transcript.id, &transcript.task).is_some() => {
                trace.cache_children()
            }
            Shirk::Accomplice => return self.cheat.honest.audit(transcript, trace),
        };
        Some(transcript.pass(children))
    }
}
