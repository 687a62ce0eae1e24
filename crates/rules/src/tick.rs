//! What happens because time has passed, in portions of bounded size.

use tollgate_protocol::{By, LogTime, Refusal, Status};

use crate::Rules;
use crate::answer::Answer;
use crate::court::Court;
use crate::dispute::Dispute;
use crate::store::{Rows, Store, Table};
use crate::unwinding::Unwinding;

/// The work left to one call, in units of what one game's chore takes: a few hundred nanoseconds.
pub(crate) struct Budget(u32);

impl Budget {
    /// A chore that reads or writes an answer's row.
    const ROW: u32 = 16;

    /// Enough that an ordinary dispute never leaves a chore for later. In a large one, each chore
    /// may have to read three pages of its own, whatever this replica happens to have in memory.
    /// Either way, an act reads at most eight rows: beside its pages, the dispute's own, the
    /// answer's, and a signpost or a dissection.
    pub fn for_act(dispute: &Dispute) -> Self {
        Self(if dispute.games.pages() + dispute.spots.pages() <= 5 { 128 } else { 1 })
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
        let rung = self.shelf.change(&mut self.court, no, |court, dispute| {
            court.set_alarm(dispute, None);
            court.attend(dispute, budget);
            Ok(())
        });
        rung.is_ok()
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
            if self.shelf.read(&court.store, no, |_| ()).is_some() {
                answer.is_overdue = true;
                court.store.write(Table::Answers, &answer.key(), &answer);
                let ring = |court: &mut Court<S>, dispute: &mut _| {
                    court.set_alarm(dispute, Some(now));
                    Ok(())
                };
                return self.shelf.change(court, no, ring).is_ok();
            }
            court.pay(&mut answer);
        }
        true
    }
}

impl<S: Store> Court<S> {
    /// Does what is due in a dispute, as far as `budget` goes, and sets its alarm for the rest.
    pub fn attend(&mut self, dispute: &mut Dispute, budget: &mut Budget) {
        dispute.unsaved = true;
        while budget.0 > 0 {
            let Ok(Some(units)) = self.do_chore(dispute) else { break };
            budget.spend(units);
        }
        let now = self.head.now;
        let next = match dispute.open_games {
            _ if dispute.is_closed() => None,
            _ if !dispute.stirred.is_empty() => Some(now),
            0 if dispute.status(now) != Status::Pending => Some(now),
            0 => None,
            _ => Some(dispute.earliest().after(1).max(now)),
        };
        // An alarm that rings early does no harm, so most moves leave the agenda alone.
        if next.zip(dispute.alarm).is_none_or(|(next, alarm)| next < alarm) {
            self.set_alarm(dispute, next);
        }
    }

    /// Does the most pressing chore, if there is one, and gives its cost.
    fn do_chore(&mut self, dispute: &mut Dispute) -> Result<Option<u32>, Refusal> {
        let now = self.head.now;
        if dispute.is_closed() {
            return Ok(None);
        } else if dispute.unwinding.is_some() {
            self.unwind_one(dispute)?;
        } else if let Some(&spot) = dispute.stirred.last() {
            let game = dispute.dequeue(&self.store, spot)?;
            if game.lost().is_none() {
                self.prompt(dispute, game);
            }
        } else if dispute.status(now) == Status::Final {
            self.pay(&mut dispute.answer);
            self.record(&dispute.answer);
            self.close(dispute, Unwinding::default());
            return Ok(Some(Budget::ROW));
        } else if dispute.earliest() < now {
            self.forfeit(dispute)?;
            let pages = dispute.spots.pages() + dispute.games.pages();
            return Ok(Some(2 + (pages / 256) as u32));
        } else {
            return Ok(None);
        }
        Ok(Some(1))
    }

    /// Ends the game whose move is longest overdue, or finds that the move had been made.
    fn forfeit(&mut self, dispute: &mut Dispute) -> Result<(), Refusal> {
        let deadline = dispute.earliest();
        let loser = if deadline == dispute.spots.earliest() {
            let Some(spot) = dispute.spots.first_due(&self.store)? else { return Ok(()) };
            let spot = spot.no;
            self.overturn_at(dispute, spot, By::Timeout);
            dispute.answer.server
        } else {
            let Some(&game) = dispute.games.first_due(&self.store)? else { return Ok(()) };
            dispute.spots.fetch(&self.store, game.spot.0)?;
            self.dismiss(dispute, game, By::Timeout);
            game.challenger
        };
        self.ledger[loser].clock.allowance.spend(&self.genesis.settings, self.head.now, deadline);
        Ok(())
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
        if answer.settled == Status::Pending
            && let Some(tokens) = self.store.get(Table::Tokens, &answer.key())
        {
            self.store.put(Table::KeptTokens, &answer.key(), tokens);
        }
        true
    }
}
