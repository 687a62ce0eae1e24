//! What happens because time has passed, in portions of bounded size.

use tollgate_protocol::{By, LogTime, Status};

use crate::Rules;
use crate::answer::Answer;
use crate::court::Court;
use crate::dispute::{Dispute, Owed, Unwinding};
use crate::ledger::AccountNo;
use crate::store::{Store, Table};

/// The work left to one call, in units of what one game's chore takes: a few hundred nanoseconds.
pub(crate) struct Budget(u32);

impl Budget {
    /// A chore that reads or writes an answer's row.
    const ROW: u32 = 16;

    /// Enough that an ordinary dispute never leaves a chore for later.
    pub fn for_act() -> Self {
        Self(128)
    }

    /// A tick has one of these for each of its kinds of work, so that none can starve another.
    fn for_tick() -> Self {
        Self(256)
    }

    fn spend(&mut self, units: u32) {
        self.0 = self.0.saturating_sub(units);
    }

    /// Repeats a chore of `units` until there is no more of it, and says whether that was reached.
    fn finish(mut self, units: u32, mut chore: impl FnMut(&mut Self) -> bool) -> bool {
        while self.0 > 0 {
            if !chore(&mut self) {
                return true;
            }
            self.spend(units);
        }
        false
    }
}

impl<S: Store> Rules<S> {
    /// Moves log time on by `step_ms`, or by the settings' longest tick if that is less, and does
    /// some of what has fallen due: missed deadlines, payments, pruning.
    pub fn tick(&mut self, step_ms: u64) {
        let now = self.now().after(step_ms.min(self.court.genesis.settings.max_tick_ms));
        self.court.head.now = now;
        let finished = [
            Budget::for_tick().finish(4, |budget| self.ring_next(budget)),
            Budget::for_tick().finish(Budget::ROW / 2, |_| self.pay_next()),
            Budget::for_tick().finish(Budget::ROW / 2, |_| self.court.prune_next()),
            Budget::for_tick().finish(Budget::ROW, |_| self.court.drafts.lapse_one(now)),
        ];
        self.court.head.is_behind = finished.contains(&false);
    }

    /// Whether work is due that a tick of no length would get on with.
    pub fn has_chores(&self) -> bool {
        let is_due = |&(alarm, _): &(LogTime, _)| alarm <= self.now();
        self.court.head.is_behind || self.court.agenda.first().is_some_and(is_due)
    }

    /// Attends to the dispute whose alarm is longest overdue.
    fn ring_next(&mut self, budget: &mut Budget) -> bool {
        let due = self.court.agenda.first().filter(|(alarm, _)| *alarm <= self.now());
        let Some(&(_, no)) = due else { return false };
        let dispute = self.disputes.get_mut(&no).expect("a closed dispute has no alarm");
        self.court.set_alarm(dispute, None);
        self.court.attend(dispute, budget);
        true
    }

    /// Windows close in log order, so payment is a cursor. An answer that it passes with a game
    /// still open is paid when the last one is lost.
    fn pay_next(&mut self) -> bool {
        let court = &mut self.court;
        let (now, no) = (court.head.now, court.head.payment_cursor);
        let answer = court.answer(no).ok().filter(|answer| answer.window_closes_at <= now);
        let Some(mut answer) = answer else { return false };
        court.head.payment_cursor = no.next();
        if answer.settled == Status::Pending {
            match self.disputes.get_mut(&no) {
                Some(dispute) => court.set_alarm(dispute, Some(now)),
                None => court.pay(&mut answer),
            }
        }
        true
    }
}

impl<S: Store> Court<S> {
    /// Does what is due in a dispute, as far as `budget` goes, and sets its alarm for the rest.
    pub fn attend(&mut self, dispute: &mut Dispute, budget: &mut Budget) {
        dispute.unsaved = true;
        while budget.0 > 0 {
            let Some(units) = self.do_chore(dispute) else { break };
            budget.spend(units);
        }
        let next = if budget.0 == 0 {
            Some(self.head.now)
        } else {
            dispute.deadlines.first().map(|(deadline, _)| deadline.after(1))
        };
        // An alarm that rings early does no harm, so most moves leave the agenda alone.
        if dispute.is_closed() {
            self.set_alarm(dispute, None);
        } else if next.is_some_and(|next| dispute.alarm.is_none_or(|alarm| next < alarm)) {
            self.set_alarm(dispute, next);
        }
    }

    /// Does the most pressing chore, if there is one, and gives its cost.
    fn do_chore(&mut self, dispute: &mut Dispute) -> Option<u32> {
        let now = self.head.now;
        if dispute.is_closed() {
            return None;
        } else if dispute.unwinding.is_some() {
            self.unwind_one(dispute);
        } else if dispute.status(now) == Status::Final {
            self.pay(&mut dispute.answer);
            self.close(dispute, Unwinding::default());
            return Some(Budget::ROW);
        } else {
            let &(_, game) = dispute.deadlines.first().filter(|(deadline, _)| *deadline < now)?;
            self.forfeit(dispute, game);
            return Some(Budget::ROW / 4);
        }
        Some(1)
    }

    fn forfeit(&mut self, dispute: &mut Dispute, challenger: AccountNo) {
        let board = dispute.games[&challenger].board.as_ref().expect("the game is open");
        let (loser, deadline) = (dispute.debtor(challenger, board), board.debt.deadline);
        match board.owed {
            Owed::Dissection => self.overturn_in(dispute, challenger, By::Timeout),
            Owed::Pick(_) | Owed::Proof => self.dismiss(dispute, challenger, By::Timeout),
        }
        self.ledger[loser].clock.allowance.spend(&self.genesis.settings, self.head.now, deadline);
    }

    fn set_alarm(&mut self, dispute: &mut Dispute, alarm: Option<LogTime>) {
        let no = dispute.answer.no;
        if let Some(old) = std::mem::replace(&mut dispute.alarm, alarm) {
            self.agenda.remove(&(old, no));
        }
        self.agenda.extend(alarm.map(|alarm| (alarm, no)));
        dispute.unsaved = true;
    }

    /// An answer that this passes while it is still disputed is pruned when it is settled.
    fn prune_next(&mut self) -> bool {
        let (now, no) = (self.head.now, self.head.pruning_cursor);
        let retention_ms = self.genesis.settings.retention_ms;
        let is_due = |answer: &Answer| answer.window_closes_at.after(retention_ms) <= now;
        let answer = (no < self.head.payment_cursor).then(|| self.answer(no).ok()).flatten();
        let Some(answer) = answer.filter(is_due) else { return false };
        self.head.pruning_cursor = no.next();
        if answer.settled != Status::Pending {
            self.store.delete(Table::Tokens, &answer.key());
        }
        true
    }
}
