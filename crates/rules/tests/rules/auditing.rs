//! What the tests of audits do again and again.

use tollgate_protocol::{
    AnswerNo, AuditStatus, AuditView, Credits, Effect, Entropy, GameParams, MILLION, Order, Permit,
    Query, Reply, SeatView, Staffing, Transaction,
};
use tollgate_rules::{Store, audit_price, seat_bond};

use crate::harness::*;
use crate::toy::{LENGTHS, OUTPUT, Run, TOY, task};

pub const THIRD: Party = Party(5);
/// Long enough for a week to pass in a few thousand ticks.
pub const LONG_TICKS: GameParams = GameParams { max_tick_ms: 1_000_000, ..SETTINGS };

/// A judge that audits every answer, with these parties seated.
pub fn audited(seated: &[Party]) -> Harness {
    audited_with(SETTINGS, seated)
}

pub fn audited_with(settings: GameParams, seated: &[Party]) -> Harness {
    let mut room = Harness::with(settings, 8);
    room.amend(|terms| terms.audit_share_ppm = MILLION);
    seated.iter().for_each(|&party| room.sit(party));
    room
}

pub fn entropy(seed: u64) -> Entropy {
    Entropy(*[seed.to_le_bytes(); 4].as_flattened().as_array().unwrap())
}

pub fn pass(answer: AnswerNo, run: &Run) -> Transaction {
    run.pass(answer)
}

pub fn permit(party: Party, version: u64, is_granted: bool) -> Transaction {
    Transaction::Permit { to: party.key(), permit: Permit { version, is_granted } }
}

impl<S: Store> Harness<S> {
    pub fn seat(&self, party: Party) -> Option<SeatView> {
        self.account(party).seats.first().copied()
    }

    pub fn seat_transaction(&self, party: Party, is_taken: bool) -> Transaction {
        let version = self.seat(party).map_or(0, |seat| seat.version) + 1;
        Transaction::Seat { version, model: TOY.manifest.root(), is_taken }
    }

    pub fn sit(&mut self, party: Party) {
        self.must(party, self.seat_transaction(party, true));
    }

    pub fn leave(&mut self, party: Party) {
        self.must(party, self.seat_transaction(party, false));
    }

    /// Makes all the draws that are due, with entropy that differs from moment to moment.
    pub fn draw(&mut self) {
        let mut seed = self.rules.now().0 << 16;
        while let Some(before) = self.rules.awaits_draw() {
            self.rules.draw(before, entropy(seed));
            seed += 1;
            assert!(seed & 0xffff != 0, "the draws never end");
        }
    }

    pub fn sell_and_draw(&mut self, run: &Run) -> AnswerNo {
        let answer = self.sell(run);
        self.draw();
        answer
    }

    pub fn audited_claim(&mut self, run: &Run) -> Transaction {
        let order = Order { audit: true, ..self.order(task()) };
        claim(order, &OUTPUT, run)
    }

    pub fn sell_with_audit_ordered(&mut self, run: &Run) -> AnswerNo {
        let claim = self.audited_claim(run);
        let Effect::Claimed(receipt) = self.must(SERVER, claim) else { panic!("no receipt") };
        receipt.answer
    }

    pub fn audit(&self, answer: AnswerNo) -> AuditView {
        self.answer(answer).audit.expect("the answer has an audit")
    }

    pub fn audit_status(&self, answer: AnswerNo) -> AuditStatus {
        self.audit(answer).status
    }

    pub fn is_auditor(&self, party: Party, answer: AnswerNo) -> bool {
        let is_held =
            |audit: &AuditView| matches!(audit.status, AuditStatus::Owed | AuditStatus::Challenged);
        self.answer(answer).audit.filter(is_held).is_some_and(|it| it.auditor == Some(party.key()))
    }

    pub fn staffing(&self) -> Staffing {
        ask!(self, Staffing)[0]
    }

    pub fn audit_price(&self) -> i64 {
        audit_price(self.overview().terms, &TOY.manifest, LENGTHS).0 as i64
    }

    pub fn seat_bond(&self) -> Credits {
        seat_bond(self.overview().terms, &TOY.manifest)
    }

    pub fn close_windows(&mut self) {
        self.wait(self.genesis.settings.challenge_window_ms);
    }
}
