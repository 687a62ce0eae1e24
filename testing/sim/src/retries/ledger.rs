//! What was paid for and who has seen it, held against the rule for retries.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_gateway::books::Nonce;
use tollgate_gateway::books::keyless::{Fingerprint, Tenure};

use super::calls::Call;
use crate::checks::{RunRecord, require};

#[derive(Default)]
pub struct Ledger {
    ordered: BTreeMap<Nonce, Fingerprint>,
    paid: BTreeSet<Nonce>,
    refunded: BTreeSet<Nonce>,
    cut_short: BTreeSet<Nonce>,
    made_whole: BTreeSet<Nonce>,
    /// The first call that each answer has gone out to, and whether that was in a response.
    seen_by: BTreeMap<Nonce, (usize, bool)>,
    /// How many more answers than calls each body may pay for.
    excuses: BTreeMap<Fingerprint, usize>,
}

impl Ledger {
    pub fn is_paid(&self, nonce: Nonce) -> bool {
        self.paid.contains(&nonce) && !self.is_refunded(nonce)
    }

    pub fn is_refunded(&self, nonce: Nonce) -> bool {
        self.refunded.contains(&nonce)
    }

    pub fn is_cut_short(&self, nonce: Nonce) -> bool {
        self.cut_short.contains(&nonce)
    }

    pub fn note_whole(&mut self, nonce: Nonce) {
        self.made_whole.insert(nonce);
    }

    pub fn note_order(
        &mut self,
        record: &mut RunRecord,
        call: usize,
        tenure: &Tenure,
        is_claimed: bool,
    ) {
        let Tenure { nonce, request, .. } = *tenure;
        let may_repeat = request.is_text_fixed && request.retry_count > Some(0);
        let seen_by = self.seen_by.get(&nonce);
        record.count_many("repeated purchases", seen_by.is_some().into());
        require!(
            record,
            Retries,
            seen_by.is_none() || may_repeat,
            "call {call} took the answer of {seen_by:?}"
        );
        require!(
            record,
            Retries,
            !self.is_cut_short(nonce) || tenure.may_be_cut_short,
            "call {call} took a closed stream's answer"
        );
        self.ordered.insert(nonce, request.fingerprint);
        self.paid.extend(is_claimed.then_some(nonce));
    }

    pub fn note_claim(&mut self, tenure: &Tenure) {
        self.paid.insert(tenure.nonce);
    }

    pub fn note_response(&mut self, record: &mut RunRecord, call: usize, tenure: &Tenure) {
        let earlier = self.seen_by.insert(tenure.nonce, (call, true));
        let is_own = earlier.is_none_or(|earlier| earlier == (call, false));
        require!(
            record,
            Retries,
            is_own || tenure.request.is_text_fixed,
            "call {call} got the sample of {earlier:?}"
        );
    }

    /// An answer that has been fetched goes to no later call, so its body may pay again.
    pub fn note_fetch(&mut self, record: &mut RunRecord, call: usize, tenure: &Tenure) {
        record.count("fetches by id");
        self.excuse(tenure.request.fingerprint);
        self.seen_by.entry(tenure.nonce).or_insert((call, false));
    }

    pub fn note_refund(&mut self, record: &mut RunRecord, nonce: Nonce) {
        record.count("refunds");
        self.refunded.insert(nonce);
    }

    /// Ends the run, unless the answer has been made already. Another call may have lost its response for this answer,
    /// and can then no longer have it again.
    pub fn note_close(&mut self, record: &mut RunRecord, tenure: &Tenure) {
        record.count("closed streams");
        if !self.made_whole.contains(&tenure.nonce) {
            self.cut_short.insert(tenure.nonce);
            self.excuse(tenure.request.fingerprint);
        }
    }

    /// A response has gone out and is lost. Only a marked retry of a fixed text is promised that answer.
    pub fn note_loss(&mut self, record: &mut RunRecord, call: &Call) {
        record.count("lost responses");
        if !(call.is_text_fixed && call.counts_retries) {
            self.excuse(call.fingerprint);
        }
    }

    /// Restored books offer none of the earlier purchases.
    pub fn note_restore(&mut self) {
        self.ordered.values().for_each(|&body| *self.excuses.entry(body).or_default() += 1);
    }

    fn excuse(&mut self, body: Fingerprint) {
        *self.excuses.entry(body).or_default() += 1;
    }

    pub fn check_bills(&self, record: &mut RunRecord, calls: &[Call]) {
        for (number, Call { fingerprint, .. }) in calls.iter().enumerate() {
            let like = calls.iter().filter(|it| it.fingerprint == *fingerprint).count();
            let paid =
                self.ordered.iter().filter(|it| it.1 == fingerprint && self.is_paid(*it.0)).count();
            let excused = self.excuses.get(fingerprint).unwrap_or(&0);
            let is_fair = paid <= like + excused;
            require!(
                record,
                Retries,
                is_fair,
                "{like} calls like {number} paid for {paid}, with {excused} excused"
            );
        }
    }
}
