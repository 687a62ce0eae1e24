//! What the rules keep beside their accounts, games and assertions, and the row in which each thing
//! lies.
//!
//! Whatever here returns a `Result` may miss.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use tollgate_game_tree::{Assertion, Ending, Reply};
use tollgate_protocol::{
    AnswerId, AnswerNo, AssertionNo, Credits, DissectionHash, Fingerprint, PartyKey, Payment,
    Redeemed, Reference, Refusal, Root, Sealed, encode,
};

use crate::answers::answer::Answer;
use crate::disputes::dispute::Dispute;
use crate::rows::numbers::AccountNo;
use crate::rows::{Item, Store, Table, decode};
use crate::state::{Expiry, State};

pub(super) fn answer_key(no: AnswerNo) -> [u8; 8] {
    no.0.to_be_bytes()
}

fn proof_key(answer: AnswerNo, assertion: AssertionNo) -> [u8; 12] {
    let mut key = [0; 12];
    key[..8].copy_from_slice(&answer_key(answer));
    key[8..].copy_from_slice(&assertion.0.to_be_bytes());
    key
}

fn ending_key(answer: AnswerNo, contest: AssertionNo) -> Vec<u8> {
    encode(&(answer_key(answer), b'c', contest.0.to_be_bytes()))
}

fn roots_key(answer: AnswerNo, assertion: AssertionNo) -> Vec<u8> {
    encode(&(answer_key(answer), b'e', assertion.0.to_be_bytes()))
}

/// The key of the row that gives the number of the newest assertion that `reply` has made.
fn reply_key(answer: AnswerNo, reply: Reply) -> Vec<u8> {
    encode(&(answer_key(answer), b'r', reply))
}

/// The reply under which an assertion has such a row, while it lives.
fn indexed_reply(assertion: &Assertion) -> Option<Reply> {
    assertion.reply.filter(|_| assertion.no.0 as usize >= Assertion::PER_PAGE)
}

/// The key of a place in the [queue](crate::answers::retention) of spared tokens. It is longer than an answer's.
fn expiry_key(place: u64) -> Vec<u8> {
    encode(&(b'e', place.to_be_bytes()))
}

/// A spared answer's row holds only its number. The table's other rows are each an [`Expiry`].
pub(super) fn spared_answers(store: &impl Store) -> BTreeSet<AnswerNo> {
    let mut spared = BTreeSet::new();
    store.scan(Table::KeptTokens, |row| {
        spared.extend((row.len() == size_of::<AnswerNo>()).then(|| decode::<AnswerNo>(row)));
    });
    spared
}

/// The key of the row that says that an answer is published. It is shorter than a purchase's.
fn publication_key(no: AnswerNo) -> Vec<u8> {
    encode(&(b'p', answer_key(no)))
}

/// The key of the row that says which answer was the `nth` to be published.
fn nth_publication_key(nth: u64) -> Vec<u8> {
    encode(&(b'n', nth.to_be_bytes()))
}

/// The key of the row of a transfer from `payer`, or else of a deposit. It is longer than a purchase's.
fn payment_key(payer: Option<AccountNo>, reference: Reference) -> Vec<u8> {
    encode(&(b'r', payer, reference))
}

/// The key of the row of the redemption at this `place` in the list.
fn redemption_key(place: u64) -> Vec<u8> {
    encode(&(b'l', place.to_be_bytes()))
}

impl State {
    pub fn redemption(&self, place: u64) -> Result<Redeemed, Refusal> {
        Ok(decode(&self.rows.get_kept(Table::Purchases, &redemption_key(place))?))
    }

    pub fn redemption_place(&self, id: Root) -> Result<Option<u64>, Refusal> {
        self.rows.read(Table::Purchases, &encode(&(b'i', id)))
    }

    pub fn has_redeemed_under(
        &self,
        party: AccountNo,
        reference: Reference,
    ) -> Result<bool, Refusal> {
        Ok(self.rows.get(Table::Purchases, &encode(&(b'u', party, reference)))?.is_some())
    }

    pub fn keep_redemption(&mut self, place: u64, redeemed: &Redeemed) {
        self.rows.write(Table::Purchases, &redemption_key(place), redeemed);
    }

    pub fn add_redemption(&mut self, party: AccountNo, redeemed: &Redeemed) {
        let place = self.charter.redemptions;
        self.charter.redemptions += 1;
        self.keep_redemption(place, redeemed);
        self.rows.write(Table::Purchases, &encode(&(b'i', redeemed.id())), &place);
        self.rows.write(
            Table::Purchases,
            &encode(&(b'u', party, redeemed.redemption.reference)),
            &place,
        );
    }

    pub fn answer(&self, no: AnswerNo) -> Result<Answer, Refusal> {
        let row = self.rows.read(Table::Answers, &answer_key(no))?;
        row.map(|row| self.up_to_date(row)).ok_or(Refusal::UnknownAnswer)
    }

    /// The answer to the purchase that `id` is an order for. It may be to another of its orders.
    pub fn purchased(&self, id: AnswerId) -> Result<Option<Answer>, Refusal> {
        let Some(no) = self.rows.read(Table::Purchases, id.purchase())? else { return Ok(None) };
        Ok(Some(self.up_to_date(decode(&self.rows.get_kept(Table::Answers, &answer_key(no))?))))
    }

    pub fn is_published(&self, no: AnswerNo) -> Result<bool, Refusal> {
        Ok(self.rows.get(Table::Purchases, &publication_key(no))?.is_some())
    }

    pub fn keep_publication(&mut self, no: AnswerNo) {
        self.rows.write(Table::Purchases, &publication_key(no), &no);
        self.rows.write(Table::Purchases, &nth_publication_key(self.readers.publications), &no);
        self.readers.publications += 1;
    }

    pub fn nth_publication(&self, nth: u64) -> Result<Option<AnswerNo>, Refusal> {
        self.rows.read(Table::Purchases, &nth_publication_key(nth))
    }

    /// The receiver and the amount of the payment that has been made under `reference`.
    pub fn payment(
        &self,
        payer: Option<AccountNo>,
        reference: Reference,
    ) -> Result<Option<(PartyKey, Credits)>, Refusal> {
        let row = self.rows.read(Table::Purchases, &payment_key(payer, reference))?;
        Ok(row.map(|(to, amount)| (self.ledger[to].key, amount)))
    }

    pub fn keep_payment(&mut self, payer: Option<AccountNo>, payment: &Payment) {
        let to = self.ledger.find(payment.to).expect("the account has just been paid");
        let key = payment_key(payer, payment.reference);
        self.rows.write(Table::Purchases, &key, &(to, payment.amount));
    }

    /// Keeps an answer that has just been claimed.
    pub fn keep_claim(&mut self, answer: &Answer) {
        self.rows.write(Table::Answers, &answer_key(answer.no), answer);
        self.rows.write(Table::Purchases, answer.id.purchase(), &answer.no);
    }

    /// Keeps an answer that a dispute has settled, or has held up past its window.
    pub fn record(&mut self, answer: &Answer) {
        self.rows.write(Table::Answers, &answer_key(answer.no), answer);
    }

    /// Spares the tokens of the answer at the pruning cursor, until their [`Expiry`].
    pub fn spare_tokens(&mut self, no: AnswerNo) {
        self.spared.insert(no);
        self.rows.write(Table::KeptTokens, &answer_key(no), &no);
    }

    pub fn discard_spared_tokens(&mut self, no: AnswerNo) {
        self.spared.remove(&no);
        self.rows.delete(Table::KeptTokens, &answer_key(no));
    }

    pub fn expiry(&self, place: u64) -> Result<Expiry, Refusal> {
        Ok(decode(&self.rows.get_kept(Table::KeptTokens, &expiry_key(place))?))
    }

    pub fn keep_expiry(&mut self, place: u64, expiry: &Expiry) {
        self.rows.write(Table::KeptTokens, &expiry_key(place), expiry);
    }

    pub fn discard_expiry(&mut self, place: u64) {
        self.rows.delete(Table::KeptTokens, &expiry_key(place));
    }

    /// Adds an assertion. Most disputes have only a page of them, which is searched. Each later one gets
    /// a row under its reply, since a parent may have any number of children.
    pub fn add_assertion(
        &mut self,
        dispute: &mut Dispute,
        assertion: Assertion,
        dissection: &Arc<[Fingerprint]>,
    ) {
        let answer = dispute.answer.no;
        if let Some(reply) = indexed_reply(&assertion) {
            self.rows.write(Table::Pages, &reply_key(answer, reply), &assertion.no);
        }
        if let Some(hash) = assertion.dissection() {
            dispute.dissections.post(&mut self.rows, answer, hash, dissection.clone());
        }
        dispute.assertions.put(assertion);
    }

    /// Replaces an assertion that has been fetched. One that dies loses its row, so that no later move
    /// reads its page.
    pub fn put_assertion(&mut self, dispute: &mut Dispute, assertion: Assertion) {
        if let Some(reply) = indexed_reply(&assertion)
            && !assertion.is_live()
            && dispute.assertion(assertion.no).is_ok_and(Assertion::is_live)
        {
            self.rows.delete(Table::Pages, &reply_key(dispute.answer.no, reply));
        }
        dispute.assertions.put(assertion);
    }

    pub fn assertion_made_by(
        &self,
        dispute: &Dispute,
        reply: Reply,
    ) -> Result<Option<Assertion>, Refusal> {
        if dispute.assertions.len() as usize > Assertion::PER_PAGE
            && let Some(no) = self.rows.read(Table::Pages, &reply_key(dispute.answer.no, reply))?
        {
            return Ok(Some(*dispute.assertion(no)?));
        }
        // A child comes after its parent.
        if reply.to.0 as usize >= Assertion::PER_PAGE {
            return Ok(None);
        }
        Ok(dispute.assertions.page_with(0)?.iter().rfind(|it| it.reply == Some(reply)).copied())
    }

    /// The dissection of an assertion on an answer that is not settled.
    pub fn dissection(
        &self,
        dispute: &Dispute,
        hash: DissectionHash,
    ) -> Result<Arc<[Fingerprint]>, Refusal> {
        let row = |key: &[u8]| self.rows.get_kept(Table::Dissections, key).map(Some);
        Ok(dispute.dissections.get(dispute.answer.no, hash, row)?.expect("a kept row is there"))
    }

    pub fn find_dissection(
        &self,
        dispute: &Dispute,
        hash: DissectionHash,
    ) -> Result<Option<Arc<[Fingerprint]>>, Refusal> {
        dispute
            .dissections
            .get(dispute.answer.no, hash, |key| self.rows.get(Table::Dissections, key))
    }

    pub fn discard_dissection(&mut self, dispute: &mut Dispute, hash: DissectionHash) {
        dispute.dissections.remove(&mut self.rows, dispute.answer.no, hash);
    }

    /// The proof of an assertion's step, if it has been proven.
    pub fn proof(
        &self,
        dispute: &Dispute,
        no: AssertionNo,
    ) -> Result<Option<Sealed<Arc<[u8]>>>, Refusal> {
        let row = self.rows.get(Table::Proofs, &proof_key(dispute.answer.no, no))?;
        Ok(row.map(|row| Sealed::from_stored(&row)))
    }

    /// The whole roots at the ends of an assertion, if it has been imported.
    pub fn roots(&self, dispute: &Dispute, no: AssertionNo) -> Result<Option<[Root; 2]>, Refusal> {
        if no >= dispute.imported {
            return Ok(None);
        }
        self.rows.read(Table::Pages, &roots_key(dispute.answer.no, no))
    }

    pub fn keep_roots(&mut self, dispute: &Dispute, no: AssertionNo, roots: [Root; 2]) {
        self.rows.write(Table::Pages, &roots_key(dispute.answer.no, no), &roots);
    }

    /// How the games of a contest's volunteers have ended. Their own rows say so only once a task has come to them.
    pub fn ending(
        &self,
        dispute: &Dispute,
        contest: AssertionNo,
    ) -> Result<Option<Ending>, Refusal> {
        self.rows.read(Table::Pages, &ending_key(dispute.answer.no, contest))
    }

    pub fn keep_ending(&mut self, dispute: &Dispute, contest: AssertionNo, ending: Ending) {
        self.rows.write(Table::Pages, &ending_key(dispute.answer.no, contest), &ending);
    }

    pub fn keep_proof(&mut self, answer: AnswerNo, no: AssertionNo, stored: &[u8]) {
        let row = Bytes::copy_from_slice(stored);
        self.rows.put(Table::Proofs, &proof_key(answer, no), row);
    }
}
