//! What the rules keep beside their accounts, games and subgames, and the row in which each thing
//! lies.
//!
//! Whatever here returns a `Result` may miss.

use std::sync::Arc;

use bytes::Bytes;
use tollgate_protocol::{AnswerId, AnswerNo, Interval, Refusal, Root, encode};

use super::store::decode;
use super::{Item, Table};
use crate::answer::{Answer, Tokens};
use crate::dispute::Dispute;
use crate::packed;
use crate::retention::Expiry;
use crate::state::State;
use crate::subgame::{Subgame, SubgameNo};

pub(super) fn answer_key(no: AnswerNo) -> [u8; 8] {
    no.0.to_be_bytes()
}

/// The key of a subgame's dissection or proof.
pub(super) fn subgame_key(answer: AnswerNo, subgame: SubgameNo) -> [u8; 12] {
    let mut key = [0; 12];
    key[..8].copy_from_slice(&answer_key(answer));
    key[8..].copy_from_slice(&subgame.0.to_be_bytes());
    key
}

/// The key of the row that gives the number of the subgame at `interval`.
fn signpost_key(answer: AnswerNo, interval: Interval) -> Vec<u8> {
    encode(&(answer_key(answer), b'i', interval))
}

/// The key of a place in the [queue](crate::retention) of spared tokens. It is longer than an answer's.
fn expiry_key(place: u64) -> Vec<u8> {
    encode(&(b'e', place.to_be_bytes()))
}

impl State {
    pub fn answer(&self, no: AnswerNo) -> Result<Answer, Refusal> {
        let row = self.rows.read(Table::Answers, &answer_key(no))?;
        row.map(|row| self.up_to_date(row)).ok_or(Refusal::UnknownAnswer)
    }

    /// The answer to the purchase that `id` is an order for. It may be to another of its orders.
    pub fn purchased(&self, id: AnswerId) -> Result<Option<Answer>, Refusal> {
        let Some(no) = self.rows.read(Table::Purchases, id.purchase())? else { return Ok(None) };
        Ok(Some(self.up_to_date(decode(&self.rows.get_kept(Table::Answers, &answer_key(no))?))))
    }

    /// Keeps an answer that has just been claimed.
    pub fn keep_claim(&mut self, answer: &Answer, tokens: Bytes) {
        self.rows.write(Table::Answers, &answer_key(answer.no), answer);
        self.rows.put(Table::Tokens, &answer_key(answer.no), tokens);
        self.rows.write(Table::Purchases, answer.id.purchase(), &answer.no);
    }

    /// Keeps an answer that a dispute has settled, or has held up past its window.
    pub fn record(&mut self, answer: &Answer) {
        self.rows.write(Table::Answers, &answer_key(answer.no), answer);
    }

    pub fn tokens(&self, no: AnswerNo) -> Result<Option<Tokens>, Refusal> {
        let table = if no < self.head.pruning_cursor { Table::KeptTokens } else { Table::Tokens };
        Ok(self.rows.get(table, &answer_key(no))?.map(|row| packed::read(&row)))
    }

    /// Spares the tokens of the answer at the pruning cursor, until their [`Expiry`].
    pub fn spare_tokens(&mut self, no: AnswerNo) -> Result<(), Refusal> {
        if let Some(tokens) = self.rows.get(Table::Tokens, &answer_key(no))? {
            self.rows.put(Table::KeptTokens, &answer_key(no), tokens);
        }
        Ok(())
    }

    pub fn discard_spared_tokens(&mut self, no: AnswerNo) {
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

    /// Adds a subgame. Most disputes have only a page of them, which is searched. Each later one
    /// gets a row under its interval, since a walk down from the top would read a page for every
    /// round.
    pub fn add_subgame(&mut self, dispute: &mut Dispute, subgame: Subgame) {
        if subgame.no.0 as usize >= Subgame::PER_PAGE {
            let key = signpost_key(dispute.answer.no, subgame.interval);
            self.rows.write(Table::Pages, &key, &subgame.no);
        }
        dispute.subgames.put(subgame);
    }

    /// The subgame at `interval`, if any game has reached it.
    pub fn locate(&self, dispute: &Dispute, interval: Interval) -> Result<SubgameNo, Refusal> {
        let first_page = dispute.subgames.page_with(SubgameNo::TOP.0)?;
        if let Some(subgame) = first_page.iter().rfind(|subgame| subgame.interval == interval) {
            return Ok(subgame.no);
        }
        let key = signpost_key(dispute.answer.no, interval);
        let subgame: Option<SubgameNo> = self.rows.read(Table::Pages, &key)?;
        Ok(dispute.subgames.fetch(subgame.ok_or(Refusal::OutOfTurn)?.0)?.no)
    }

    /// The server's roots at a subgame that it has dissected, or else those that are lodged there.
    pub fn roots(&self, dispute: &Dispute, subgame: SubgameNo) -> Result<Arc<[Root]>, Refusal> {
        dispute.dissections.get(&self.rows, dispute.answer.no, subgame)
    }

    /// Keeps the roots for a subgame that has none.
    pub fn post(&mut self, dispute: &mut Dispute, subgame: SubgameNo, roots: Arc<[Root]>) {
        dispute.dissections.post(&mut self.rows, dispute.answer.no, subgame, roots);
    }

    /// Forgets the roots at a subgame.
    pub fn discard(&mut self, dispute: &mut Dispute, subgame: SubgameNo) {
        dispute.dissections.remove(&mut self.rows, dispute.answer.no, subgame);
    }

    /// The proof that decided the games at a subgame, if one has.
    pub fn proof(
        &self,
        dispute: &Dispute,
        subgame: SubgameNo,
    ) -> Result<Option<Arc<[u8]>>, Refusal> {
        let row = self.rows.get(Table::Proofs, &subgame_key(dispute.answer.no, subgame))?;
        Ok(row.map(|row| row[..].into()))
    }

    pub fn keep_proof(&mut self, dispute: &Dispute, subgame: SubgameNo, proof: &Arc<[u8]>) {
        let row = Bytes::from_owner(proof.clone());
        self.rows.put(Table::Proofs, &subgame_key(dispute.answer.no, subgame), row);
    }
}
