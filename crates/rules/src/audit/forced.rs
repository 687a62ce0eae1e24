//! A challenger's timeout forces an audit.
//!
//! A timeout says nothing of the answer: the challenger may have been right, and cut off. So a seat replays
//! the answer, and finality waits for that. The price comes out of the part of the lost bond that would be
//! burned, so it costs the server and the user nothing.

use tollgate_protocol::Credits;

use crate::answers::answer::Answer;
use crate::audit::stage::{Cause, Commission, Stage};
use crate::prices::quote::audit_price;
use crate::rows::numbers::AccountNo;
use crate::state::State;

impl State {
    /// `challenger` has timed out, and stands to have `forfeit` burned. Gives the part of that which
    /// pays for the audit instead.
    ///
    /// An answer is audited once at most. On a model that nobody means to audit, an audit would only wait.
    pub fn force_audit(
        &mut self,
        answer: &mut Answer,
        challenger: AccountNo,
        forfeit: Credits,
    ) -> Credits {
        let undrawn = self.head.undrawn.get(&answer.no);
        if answer.audit.is_some()
            || undrawn.is_some_and(|it| it.commission.cause == Cause::Ordered)
            || !self.expects_a_seat(answer)
        {
            return Credits::ZERO;
        }
        self.head.undrawn.remove(&answer.no);
        let price = audit_price(self.terms_of(answer), self.manifest(answer.model), answer.lengths);
        let commission = Commission {
            unused: [0; 32],
            price: price.min(forfeit),
            cause: Cause::Forced { by: challenger },
            refunded_by: None,
        };
        self.open_audit(answer, commission);
        self.advance_audit(answer, Stage::Waiting);
        commission.price
    }
}
