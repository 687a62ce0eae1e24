//! Checks a few answers, a batch of positions at a time, so that a move can always come in between.

use std::collections::VecDeque;
use std::sync::Arc;

use tollgate_advocate::{Advocate, Prosecution};
use tollgate_player::Trace;
use tollgate_protocol::{PartyKey, Transcript};

pub(crate) struct Handful {
    advocate: Advocate<Prosecution>,
    accuse: Arc<dyn Fn(Arc<Transcript>) + Send + Sync>,
    unchecked: VecDeque<Arc<Transcript>>,
    /// That of the first of them, as far as it has got.
    trace: Option<Box<dyn Trace>>,
    /// The server of each that was wrong.
    pub liars: Vec<PartyKey>,
}

impl Handful {
    pub fn new(
        answers: Vec<Arc<Transcript>>,
        advocate: Advocate<Prosecution>,
        accuse: Arc<dyn Fn(Arc<Transcript>) + Send + Sync>,
    ) -> Self {
        Self { advocate, accuse, unchecked: answers.into(), trace: None, liars: vec![] }
    }

    /// Does one batch, and says whether more is left.
    pub fn advance(&mut self) -> bool {
        let Some(transcript) = self.unchecked.pop_front() else { return false };
        let strategy = &self.advocate.setup().strategy;
        let mut trace = self.trace.take().unwrap_or_else(|| strategy.trace(&transcript));
        if trace.advance_to_end() && !trace.refutes_claim() {
            self.trace = Some(trace);
            self.unchecked.push_front(transcript);
        } else if !trace.ends_in(transcript.root) {
            self.liars.push(transcript.server);
            self.advocate.keep(transcript.clone(), trace);
            (self.accuse)(transcript);
        }
        !self.unchecked.is_empty()
    }
}
