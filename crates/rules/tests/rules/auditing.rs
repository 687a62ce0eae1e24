//! What the tests of audits do again and again.

use tollgate_protocol::{
    Act, AnswerNo, AuditStatus, AuditView, Credits, Done, Entropy, MILLION, Order, Permit, Query,
    Reply, SeatView, Settings, Staffing,
};
use tollgate_rules::{Store, audit_price, seat_bond};

use crate::courtroom::*;
use crate::toy::{LENGTHS, OUTPUT, PROMPT, Run, TOY, task};

pub const THIRD: Party = Party(5);
/// Long enough for a week to pass in a few thousand ticks.
pub const LONG_TICKS: Settings = Settings { max_tick_ms: 1_000_000, ..SETTINGS };

/// A judge that audits every answer, with these parties seated.
pub fn audited(seated: &[Party]) -> Courtroom {
    audited_with(SETTINGS, seated)
}

pub fn audited_with(settings: Settings, seated: &[Party]) -> Courtroom {
    let mut room = Courtroom::with(settings, 8);
    room.amend(|terms| terms.audit_share_ppm = MILLION);
    seated.iter().for_each(|&party| room.sit(party));
    room
}

pub fn entropy(seed: u64) -> Entropy {
    Entropy(*[seed.to_le_bytes(); 4].as_flattened().as_array().unwrap())
}

pub fn pass(answer: AnswerNo, run: &Run) -> Act {
    Act::Pass { answer, children: run.cache_children() }
}

pub fn permit(party: Party, version: u64, is_granted: bool) -> Act {
    Act::Permit { to: party.key(), permit: Permit { version, is_granted } }
}

impl<S: Store> Courtroom<S> {
    pub fn seat(&self, party: Party) -> Option<SeatView> {
        self.account(party).seats.first().copied()
    }

    pub fn seat_act(&self, party: Party, is_taken: bool) -> Act {
        let version = self.seat(party).map_or(0, |seat| seat.version) + 1;
        Act::Seat { version, model: TOY.manifest.root(), is_taken }
    }

    pub fn sit(&mut self, party: Party) {
        self.must(party, self.seat_act(party, true));
    }

    pub fn leave(&mut self, party: Party) {
        self.must(party, self.seat_act(party, false));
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

    pub fn audited_claim(&mut self, run: &Run) -> Act {
        let order = Order { audit: true, ..self.order(task()) };
        claim(order, &OUTPUT, run).pieces(&PROMPT, &OUTPUT).remove(0)
    }

    pub fn sell_with_audit_ordered(&mut self, run: &Run) -> AnswerNo {
        let claim = self.audited_claim(run);
        let Done::Claimed(receipt) = self.must(SERVER, claim) else { panic!("no receipt") };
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
