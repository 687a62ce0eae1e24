//! Whether an answer is pending, final or overturned at present. Its row may lag behind that.

use tollgate_protocol::{Refusal, Status};

use crate::answers::answer::Answer;
use crate::disputes::dispute::Dispute;
use crate::state::State;

impl State {
    /// The status of an answer on which no game and no audit is open. Finality is a comparison, and no write.
    pub fn undisputed_status(&self, answer: &Answer) -> Status {
        let is_closed = self.head.now >= answer.window_closes_at;
        match answer.settled {
            Status::Pending if is_closed && !self.awaits_reports(answer) => Status::Final,
            status @ (Status::Pending | Status::Final | Status::Overturned(_)) => status,
        }
    }

    /// An answer as it is now, given its row.
    pub fn up_to_date(&self, row: Answer) -> Answer {
        let is_passed = row.no < self.payment_cursor(row.model);
        match row.settled {
            Status::Pending if is_passed && !row.is_overdue => {
                Answer { settled: Status::Final, ..row }
            }
            Status::Pending | Status::Final | Status::Overturned(_) => row,
        }
    }
}

impl Dispute {
    /// An open game or audit keeps its answer pending, even past the window.
    pub fn status(&self, state: &State) -> Status {
        let is_open =
            self.open_games() > 0 || self.answer.audit.as_ref().is_some_and(|it| it.is_open());
        if is_open { Status::Pending } else { state.undisputed_status(&self.answer) }
    }
}

/// Refuses a transaction on an answer that is settled.
pub(crate) fn pending(status: Status) -> Result<(), Refusal> {
    if status == Status::Pending { Ok(()) } else { Err(Refusal::Settled(status)) }
}
