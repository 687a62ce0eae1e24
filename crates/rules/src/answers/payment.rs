//! Paying for answers as they become final.
//!
//! Windows close in log order, so one cursor pays nearly all answers. If it comes to one that still waits
//! for [reports](crate::answers::reports), that answer's model is *held*: it gets a cursor of its own, which follows
//! its frontier until it has caught up. So one model's absent seats delay no other model's payments.
//!
//! An answer that a cursor passes with a game or an audit still open is paid when the last of those is over.

use tollgate_meter::{Unit, charge};
use tollgate_protocol::{AnswerNo, Status};

use crate::answers::answer::Answer;
use crate::rows::numbers::ModelNo;
use crate::state::{HeldCursor, State};
use crate::{Observer, Rules, Store};

impl State {
    /// The first answer of `model` that no cursor has tried to pay for.
    pub fn payment_cursor(&self, model: ModelNo) -> AnswerNo {
        self.finality.held.get(&model).map_or(self.head.payment_cursor, |held| held.next)
    }

    /// The lowest of all the cursors.
    pub fn first_open(&self) -> AnswerNo {
        self.finality.held.values().map(|held| held.next).fold(self.head.payment_cursor, Ord::min)
    }

    /// Whether the common cursor has left `answer` to its model's.
    fn is_held(&self, answer: &Answer) -> bool {
        (self.payment_cursor(answer.model)..self.head.payment_cursor).contains(&answer.no)
    }

    /// Whether `answer` waits for reports. A seat may challenge it for as long as it does.
    pub fn awaits_reports(&self, answer: &Answer) -> bool {
        answer.settled == Status::Pending
            && !self.finality.frontiers.has_passed(answer.model, answer.claimed_at)
    }
}

impl<S: Store> Rules<S> {
    /// Moves the common cursor past one answer if its window has closed, and says whether it has.
    pub(crate) fn pay_next(&mut self, observer: &mut impl Observer) -> bool {
        let no = self.state.head.payment_cursor;
        let answer = self.run(observer, |state| state.answer(no)).ok();
        let Some(answer) = answer.filter(|it| it.window_closes_at <= self.now()) else {
            return false;
        };
        self.state.head.payment_cursor = no.next();
        if self.state.awaits_reports(&answer) {
            let held = HeldCursor { next: no, waits_for: answer.claimed_at };
            self.state.finality.held.entry(answer.model).or_insert(held);
        }
        self.state.is_held(&answer) || self.pay_or_wake(answer, observer)
    }

    /// Takes one step with the cursor of a held model whose frontier has moved, and says whether there was one.
    pub(crate) fn pay_next_held(&mut self, observer: &mut impl Observer) -> bool {
        let finality = &self.state.finality;
        charge(Unit::CodedByte, finality.held.len() * size_of::<HeldCursor>());
        let is_free = |(model, held): &(&ModelNo, &HeldCursor)| {
            finality.frontiers.has_passed(**model, held.waits_for)
        };
        let oldest = finality.held.iter().filter(is_free).min_by_key(|(_, held)| held.next);
        let Some((&model, &held)) = oldest else { return false };
        if held.next == self.state.head.payment_cursor {
            self.state.finality.held.remove(&model);
            return true;
        }
        let Ok(answer) = self.run(observer, |state| state.answer(held.next)) else {
            return false;
        };
        if answer.model == model && self.state.awaits_reports(&answer) {
            let waiting = HeldCursor { waits_for: answer.claimed_at, ..held };
            self.state.finality.held.insert(model, waiting);
            return true;
        }
        self.state.finality.held.insert(model, HeldCursor { next: held.next.next(), ..held });
        answer.model != model || self.pay_or_wake(answer, observer)
    }

    /// Pays for an answer that its cursor has just passed, or leaves that to its dispute.
    fn pay_or_wake(&mut self, mut answer: Answer, observer: &mut impl Observer) -> bool {
        if answer.settled != Status::Pending {
            return true;
        }
        answer.is_overdue = self.is_disputed(answer.no, observer);
        let recorded = self.run(observer, |state| {
            if !answer.is_overdue {
                state.pay(&mut answer);
            }
            if answer.is_overdue || answer.flags.is_late {
                state.record(&answer);
            }
            Ok(())
        });
        if !answer.is_overdue {
            return recorded.is_ok();
        }
        let woken = self.change(answer.no, observer, |_, state, dispute| {
            state.set_alarm(dispute, Some(state.head.now));
            Ok(())
        });
        recorded.and(woken).is_ok()
    }
}
