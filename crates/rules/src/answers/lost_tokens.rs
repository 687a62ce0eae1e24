//! What becomes of a pending answer whose tokens every replica has lost.
//!
//! Nobody can check or defend it. Left alone it would become final unchecked, or cost an honest server or auditor
//! its stake by a timeout. So the sale is undone: the price, the collateral and every bond in play go back. Fees
//! have been burned, and stay so. A pass is never taken back, so the collateral pays for one, as on any answer that falls.

use tollgate_protocol::{AnswerNo, By, Credits, Status};

use crate::disputes::dispute::Dispute;
use crate::state::State;
use crate::{Observer, Rules, Store};

impl<S: Store> Rules<S> {
    /// Overturns `answer` with no penalty, if it is pending. The rules never see tokens, so it is for the
    /// replicas to check that these are lost.
    pub fn void(&mut self, answer: AnswerNo, observer: &mut impl Observer) {
        _ = self.play(answer, observer, |state, dispute| {
            state.void(dispute);
            Ok(())
        });
        observer.checked();
    }
}

impl State {
    fn void(&mut self, dispute: &mut Dispute) {
        let answer = &mut dispute.answer;
        self.fail_audit(answer);
        self.note_pending(answer);
        self.repay_pass(answer);
        self.ledger.release(answer.payer(), answer.payer(), answer.price);
        self.ledger.unlock(answer.server, answer.collateral);
        self.ledger[answer.server].write_off_fees(Self::audit_price_advanced(answer));
        self.head.counts.overturned += 1;
        self.settle(answer, Status::Overturned(By::Loss));
        self.record(answer);
        if !dispute.is_empty() {
            self.close(dispute, Credits::ZERO, None);
            self.with_tree(dispute, |tree, host| tree.abandon(host, By::Loss));
        }
    }
}
