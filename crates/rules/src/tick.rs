//! What happens because time has passed, in portions of bounded size.

use tollgate_meter::{Unit, charge};
use tollgate_protocol::{AnswerNo, By, Credits, LogTime, Refusal, Side, Status};

use crate::audit::AuditDeferredWork;
use crate::dispute::Dispute;
use crate::paging::Pager;
use crate::state::State;
use crate::subgame::{Subgame, SubgameNo};
use crate::{Observer, Rules, Store};

/// One step of the work that a dispute has deferred.
#[derive(Clone, Copy)]
enum DeferredWork {
    /// Undo the next part of a dispute whose answer is settled.
    Unwind,
    /// Tell a game that this subgame has changed under it.
    Tell(SubgameNo),
    /// Call the followers of a leader that is slow.
    Call,
    /// Give a follower that has been called its game.
    Start,
    /// Move its audit on.
    Audit(AuditDeferredWork),
    /// Pay for the answer, which has become final.
    Pay,
    /// End the game in which this side's move is longest overdue, unless a standby has lodged it.
    Forfeit(Side),
}

/// The work left to one call, in units of what one game's deferred step takes: a few hundred
/// nanoseconds.
pub(crate) struct Budget {
    units: u32,
}

impl Budget {
    /// A deferred step that reads or writes an answer's row.
    pub const ROW: u32 = 16;

    /// Enough that an ordinary dispute never leaves a deferred step for later. In a large one, each
    /// deferred step may have to read three pages of its own, whatever this replica happens to have
    /// in memory.
    pub fn for_transaction(dispute: &Dispute) -> Self {
        Self { units: if dispute.pages() <= 5 { 128 } else { 1 } }
    }

    /// A tick has one of these for each of its kinds of work, so that none can starve another.
    fn for_tick() -> Self {
        Self { units: 256 }
    }

    /// A draw must keep up with all the claims that several entries can hold.
    pub fn for_draw() -> Self {
        Self { units: 4096 }
    }

    pub fn spend(&mut self, units: u32) {
        self.units = self.units.saturating_sub(units);
    }

    /// Repeats a step of `units` until there is no more of it, and says whether that was reached.
    pub fn finish<O: Observer>(
        mut self,
        units: u32,
        observer: &mut O,
        mut step: impl FnMut(&mut Self, &mut O) -> bool,
    ) -> bool {
        while self.units > 0 {
            if !step(&mut self, observer) {
                return true;
            }
            observer.checked();
            self.spend(units);
        }
        false
    }
}

impl<S: Store> Rules<S> {
    /// Moves log time on by `step_ms`, or by the settings' longest tick if that is less, and does
    /// some of what has fallen due: missed deadlines, payments, pruning. It stops short of closing the
    /// window of a claim that still waits for its [`draw`](Self::draw).
    pub fn tick(&mut self, step_ms: u64) {
        self.tick_observed(step_ms, &mut ());
    }

    /// As [`tick`](Self::tick), and tells `observer` where each step begins and ends.
    pub fn tick_observed(&mut self, step_ms: u64, observer: &mut impl Observer) {
        let step_ms = step_ms.min(self.state.genesis.settings.max_tick_ms);
        let graced_ms = step_ms.min(self.state.grace_ms);
        self.state.grace_ms -= graced_ms;
        let now = self.now().after(step_ms - graced_ms);
        let undrawn = self.state.head.undrawn.first_key_value();
        let now = undrawn.map_or(now, |(_, it)| now.min(LogTime(it.window_closes_at.0 - 1)));
        self.state.head.now = now;
        let (budget, row) = (Budget::for_tick, Budget::ROW);
        let finished = [
            budget().finish(4, observer, |budget, observer| self.ring_next(budget, observer)),
            budget().finish(row / 2, observer, |_, observer| self.pay_next(observer)),
            budget().finish(row / 2, observer, |_, observer| {
                self.run(observer, State::prune_next) == Ok(true)
            }),
            budget().finish(row / 2, observer, |_, observer| {
                self.run(observer, State::prune_next_spared) == Ok(true)
            }),
            budget().finish(4, observer, |budget, observer| self.requeue_next(budget, observer)),
            budget().finish(row, observer, |_, _| self.state.drafts.lapse_one(now)),
        ];
        self.state.head.is_behind = finished.contains(&false);
        // Finding that nothing more is due is a check too.
        observer.checked();
    }

    /// Whether work is due that a tick of no length would get on with.
    pub fn has_deferred(&self) -> bool {
        let is_due = |&(alarm, _): &(LogTime, _)| alarm <= self.now();
        self.state.head.is_behind
            || !self.state.head.ended_tenures.is_empty()
            || self.state.agenda.first().is_some_and(is_due)
    }

    /// Attends to the dispute whose alarm is longest overdue.
    fn ring_next(&mut self, budget: &mut Budget, observer: &mut impl Observer) -> bool {
        let due = self.state.agenda.first().filter(|(alarm, _)| *alarm <= self.now());
        due.copied().is_some_and(|(_, no)| self.ring(no, budget, observer))
    }

    /// Attends to the dispute of an audit whose seat is gone.
    fn requeue_next(&mut self, budget: &mut Budget, observer: &mut impl Observer) -> bool {
        let Some(&tenure) = self.state.head.ended_tenures.first() else { return false };
        match self.state.open_audits.first_held(tenure) {
            Some(no) => self.ring(no, budget, observer),
            None => self.state.head.ended_tenures.remove(&tenure),
        }
    }

    fn ring(&mut self, no: AnswerNo, budget: &mut Budget, observer: &mut impl Observer) -> bool {
        let rung = self.change(no, observer, |pager, state, dispute| {
            state.set_alarm(dispute, None);
            state.attend(dispute, budget, pager);
            Ok(())
        });
        rung.is_ok()
    }

    /// Windows close in log order, so payment is a cursor. An answer that it passes with a game or
    /// an audit still open is paid when the last of those is over.
    fn pay_next(&mut self, observer: &mut impl Observer) -> bool {
        let (now, no) = (self.now(), self.state.head.payment_cursor);
        let answer = self.run(observer, |state| state.answer(no)).ok();
        let Some(mut answer) = answer.filter(|it| it.window_closes_at <= now) else { return false };
        self.state.head.payment_cursor = no.next();
        if answer.settled != Status::Pending {
            return true;
        }
        if !self.is_disputed(no, observer) {
            self.state.pay(&mut answer);
            return true;
        }
        answer.is_overdue = true;
        let recorded = self.run(observer, |state| {
            state.record(&answer);
            Ok(())
        });
        let rung = self.change(no, observer, |_, state, dispute| {
            state.set_alarm(dispute, Some(now));
            Ok(())
        });
        recorded.and(rung).is_ok()
    }
}

impl State {
    /// Does what is due in a dispute, as far as `budget` goes, and sets its alarm for the rest.
    /// Each deferred step is a check of its own.
    pub fn attend(
        &mut self,
        dispute: &mut Dispute,
        budget: &mut Budget,
        pager: &mut Pager<impl Store, impl Observer>,
    ) {
        while budget.units > 0
            && let Some(deferred_work) = self.next_deferred_work(dispute)
        {
            pager.next_check();
            let done = pager.run(self, dispute, |state, dispute| {
                state.do_deferred_work(dispute, deferred_work)
            });
            let Ok(units) = done else { break };
            budget.spend(units);
        }
        let now = self.head.now;
        let next = match dispute.open_games {
            _ if dispute.is_closed() => None,
            _ if dispute.is_stirred() => Some(now),
            0 if dispute.status(now) != Status::Pending => Some(now),
            0 => None,
            _ => {
                let calls_at = dispute.followers.due_at().unwrap_or(LogTime(u64::MAX));
                Some(dispute.earliest().min(calls_at).after(1).max(now))
            }
        };
        let next = next.into_iter().chain(self.audit_alarm(&dispute.answer)).min();
        // An alarm that rings early does no harm, so most moves leave the agenda alone.
        if next.zip(dispute.alarm).is_none_or(|(next, alarm)| next < alarm) {
            self.set_alarm(dispute, next);
        }
    }

    /// The most pressing deferred step, if there is one.
    fn next_deferred_work(&self, dispute: &Dispute) -> Option<DeferredWork> {
        let now = self.head.now;
        if dispute.is_closed() {
            None
        } else if dispute.payout.is_some() {
            Some(DeferredWork::Unwind)
        } else if let Some(&subgame) = dispute.stirred.last() {
            Some(DeferredWork::Tell(subgame))
        } else if dispute.followers.are_called() {
            Some(DeferredWork::Start)
        } else if dispute.followers.due_at().is_some_and(|due_at| due_at < now) {
            Some(DeferredWork::Call)
        } else if let Some(deferred_work) = self.audit_deferred_work(&dispute.answer) {
            Some(DeferredWork::Audit(deferred_work))
        } else if dispute.status(now) == Status::Final {
            Some(DeferredWork::Pay)
        } else if dispute.earliest() < now {
            let is_servers = dispute.earliest() == dispute.subgames.earliest();
            Some(DeferredWork::Forfeit(if is_servers { Side::Server } else { Side::Challenger }))
        } else {
            None
        }
    }

    /// Does a deferred step, and gives its cost.
    fn do_deferred_work(
        &mut self,
        dispute: &mut Dispute,
        deferred_work: DeferredWork,
    ) -> Result<u32, Refusal> {
        charge(Unit::Step, 1);
        match deferred_work {
            DeferredWork::Unwind => return self.unwind_one(dispute),
            DeferredWork::Call => self.call_followers(dispute),
            DeferredWork::Start => self.start_follower(dispute)?,
            DeferredWork::Tell(subgame) => {
                let game = dispute.dequeue(subgame)?;
                if game.lost().is_none() {
                    self.prompt(dispute, game);
                }
            }
            DeferredWork::Audit(deferred_work) => {
                self.do_audit_deferred_work(&mut dispute.answer, deferred_work);
                return Ok(4);
            }
            DeferredWork::Pay => {
                self.pay(&mut dispute.answer);
                self.record(&dispute.answer);
                self.close(dispute, Credits::ZERO, None);
                return Ok(Budget::ROW);
            }
            DeferredWork::Forfeit(side) => {
                self.forfeit(dispute, side)?;
                return Ok(2 + (dispute.pages() / 256) as u32);
            }
        }
        Ok(1)
    }

    /// Ends the game whose move is longest overdue, or finds that the move had been made.
    fn forfeit(&mut self, dispute: &mut Dispute, side: Side) -> Result<(), Refusal> {
        let deadline = dispute.earliest();
        let loser = if side == Side::Server {
            let Some(&Subgame { no, .. }) = dispute.subgames.first_due()? else {
                dispute.subgames.tighten_earliest();
                return Ok(());
            };
            if self.add_grace(dispute, no).is_none() {
                match dispute[no].lodged_by {
                    Some(_) => self.take_over(dispute, no)?,
                    None => self.defeat(dispute, By::Timeout),
                }
            }
            dispute.answer.server
        } else {
            let Some(&game) = dispute.games.first_due()? else {
                dispute.games.tighten_earliest();
                return Ok(());
            };
            dispute.subgames.fetch(game.subgame.0)?;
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
    }
}
