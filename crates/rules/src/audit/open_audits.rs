//! An index of the audits that are open.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_protocol::{AnswerNo, SequenceNo};

use crate::answers::answer::Answer;
use crate::audit::stage::Stage;
use crate::rows::numbers::{ModelNo, TenureNo};

/// The open audits, by what they depend on. It mirrors their stages, and is not saved.
#[derive(Default)]
pub(crate) struct OpenAudits {
    pub waiting: BTreeMap<ModelNo, BTreeSet<AnswerNo>>,
    pub deferred: BTreeMap<ModelNo, BTreeMap<SequenceNo, AnswerNo>>,
    held: BTreeSet<(TenureNo, AnswerNo)>,
}

impl OpenAudits {
    pub fn insert(&mut self, answer: &Answer) {
        let Some(audit) = &answer.audit else { return };
        if let Stage::Waiting = audit.stage {
            self.waiting.entry(answer.model).or_default().insert(answer.no);
        }
        if let Stage::Deferred(turn) = audit.stage {
            self.deferred.entry(answer.model).or_default().insert(turn, answer.no);
        }
        self.held.extend(audit.tenure().map(|tenure| (tenure, answer.no)));
    }

    pub fn remove(&mut self, answer: &Answer) {
        if let Some(waiting) = self.waiting.get_mut(&answer.model) {
            waiting.remove(&answer.no);
        }
        let Some(audit) = &answer.audit else { return };
        if let Stage::Deferred(turn) = audit.stage {
            self.deferred.entry(answer.model).or_default().remove(&turn);
        }
        if let Some(tenure) = audit.tenure() {
            self.held.remove(&(tenure, answer.no));
        }
    }

    /// The next deferred audit for a seat that has `tried` those up to there.
    pub fn deferred_after(
        &self,
        model: ModelNo,
        tried: SequenceNo,
    ) -> Option<(SequenceNo, AnswerNo)> {
        let mut untried = self.deferred.get(&model)?.range(SequenceNo(tried.0 + 1)..);
        untried.next().map(|(&turn, &answer)| (turn, answer))
    }

    pub fn count_waiting(&self, model: ModelNo) -> u64 {
        self.waiting.get(&model).map_or(0, |waiting| waiting.len() as u64)
    }

    /// Whether a draw has an audit for a seat that has `tried` the deferred ones up to there.
    pub fn has_any_for(&self, model: ModelNo, tried: SequenceNo) -> bool {
        self.count_waiting(model) > 0 || self.deferred_after(model, tried).is_some()
    }

    pub fn first_held(&self, tenure: TenureNo) -> Option<AnswerNo> {
        let all = (tenure, AnswerNo(0))..=(tenure, AnswerNo(u64::MAX));
        self.held.range(all).next().map(|&(_, answer)| answer)
    }
}
