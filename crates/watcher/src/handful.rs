//! Checks a few answers, a batch of positions at a time, so that a move can always come in between.

use std::collections::VecDeque;
use std::sync::Arc;

use tollgate_player::Trace;
use tollgate_player_runtime::{Challenger, Check, PlayerRuntime};
use tollgate_protocol::{ClaimNote, PartyKey, Transcript};

use crate::{Checked, Config};

pub(crate) struct Handful {
    player_runtime: PlayerRuntime<Challenger>,
    accuse: Arc<dyn Fn(Arc<Transcript>) + Send + Sync>,
    checked: Checked,
    unchecked: VecDeque<Arc<Transcript>>,
    /// That of the first of them, as far as it has got.
    trace: Option<Box<dyn Trace>>,
    /// The server of each that was wrong.
    pub liars: Vec<PartyKey>,
    /// Those that were left to their audits.
    pub audited: Vec<ClaimNote>,
}

impl Handful {
    pub fn new(
        answers: Vec<Arc<Transcript>>,
        player_runtime: PlayerRuntime<Challenger>,
        config: &Config,
    ) -> Self {
        let Config { accuse, checked, .. } = config.clone();
        let (trace, liars, audited) = Default::default();
        Self { player_runtime, accuse, checked, unchecked: answers.into(), trace, liars, audited }
    }

    /// Does one batch, and says whether more is left.
    pub fn advance(&mut self) -> bool {
        let Some(transcript) = self.unchecked.pop_front() else { return false };
        match self.player_runtime.check(&transcript, self.trace.take()) {
            Check::Unfinished(trace) => {
                self.trace = Some(trace);
                self.unchecked.push_front(transcript);
            }
            Check::Wrong => {
                self.liars.push(transcript.server);
                (self.accuse)(transcript);
            }
            Check::Audited => {
                let summary = transcript.summary(&self.player_runtime.setup().manifest.image);
                self.audited.push(summary.expect("it was held against its note").note());
            }
            Check::Right => self.checked.insert(transcript.answer),
            // That game may time out, and a later life must then find the lie again.
            Check::Challenged => {}
        }
        !self.unchecked.is_empty()
    }
}
