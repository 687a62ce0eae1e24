//! What happens because time has passed, in portions of bounded size.

use tollgate_game_tree::PlayerId;
use tollgate_meter::{Unit, charge};
use tollgate_protocol::{AnswerNo, Event, LogTime, Refusal, Status};

use crate::audit::AuditDeferredWork;
use crate::budget::Budget;
use crate::disputes::dispute::Dispute;
use crate::disputes::players::{Owed, Stance};
use crate::paging::Pager;
use crate::state::State;
use crate::{Observer, Rules, Store};

/// One step of the work that a dispute has deferred.
#[derive(Clone, Copy)]
enum DeferredWork {
    /// Take a step of the tree's newest task.
    Task,
    /// Undo the next part of a dispute whose answer is settled.
    Unwind,
    /// Call the backups of a lead that is slow.
    Call,
    /// Move its audit on.
    Audit(AuditDeferredWork),
    /// Hand out a forfeit on the answer, which has become final, or else pay for it.
    Pay,
    /// Deal with the move whose alarm is longest overdue.
    Overdue,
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
            budget().finish(row, observer, |_, _| self.state.unseat_next_overdue()),
            budget().finish(1, observer, |budget, _| {
                let State { genesis, finality, .. } = &mut self.state;
                let seats = finality.frontiers.advance_one(&genesis.settings, now);
                seats.inspect(|&seats| budget.spend(seats as u32 / 32)).is_some()
            }),
            budget().finish(row / 2, observer, |_, observer| self.pay_next(observer)),
            // It gets further in a tick than the common cursor, which it has to catch up with.
            budget().finish(row / 4, observer, |_, observer| self.pay_next_held(observer)),
            budget().finish(row / 2, observer, |_, observer| {
                self.run(observer, State::prune_next) == Ok(true)
            }),
            budget().finish(row / 2, observer, |_, observer| {
                self.run(observer, State::prune_next_spared) == Ok(true)
            }),
            budget().finish(4, observer, |budget, observer| self.requeue_next(budget, observer)),
        ];
        self.state.head.is_behind = finished.contains(&false);
        // Finding that nothing more is due is a check too.
        observer.checked();
    }

    /// Whether work is due that a tick of no length would get on with.
    pub fn has_deferred(&self) -> bool {
        let is_due = |&(alarm, _): &(LogTime, _)| alarm <= self.now();
        self.state.head.is_behind
            || self.state.finality.frontiers.is_any_stale()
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
        if self.duel(no, observer, |state, duel| state.ring_early(duel)).is_some() {
            return true;
        }
        let rung = self.change(no, observer, |pager, state, dispute| {
            state.set_alarm(dispute, None);
            state.attend(dispute, budget, pager);
            Ok(())
        });
        rung.is_ok()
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
        let next = match dispute.open_games() {
            _ if dispute.is_closed() => None,
            _ if !dispute.tasks.is_empty() => Some(now),
            0 if dispute.status(self) != Status::Pending => Some(now),
            0 => None,
            _ => {
                let calls_at = dispute.backups.called_after().unwrap_or(LogTime(u64::MAX));
                Some(dispute.stances.earliest().min(calls_at).after(1).max(now))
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
        } else if !dispute.tasks.is_empty() {
            Some(DeferredWork::Task)
        } else if dispute.payout.is_some() {
            Some(DeferredWork::Unwind)
        } else if dispute.backups.called_after().is_some_and(|due_at| due_at < now) {
            Some(DeferredWork::Call)
        } else if let Some(deferred_work) = self.audit_deferred_work(&dispute.answer) {
            Some(DeferredWork::Audit(deferred_work))
        } else if dispute.status(self) == Status::Final {
            Some(DeferredWork::Pay)
        } else if dispute.stances.earliest() < now {
            Some(DeferredWork::Overdue)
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
            DeferredWork::Call => self.with_tree(dispute, |tree, host| tree.call_backups(host)),
            DeferredWork::Task => {
                self.perform_task(dispute)?;
                if dispute.payout.is_none() {
                    self.note_pending(&mut dispute.answer);
                }
            }
            DeferredWork::Audit(deferred_work) => {
                self.do_audit_deferred_work(&mut dispute.answer, deferred_work);
                return Ok(4);
            }
            DeferredWork::Pay if !dispute.forfeits.is_empty() => self.settle_forfeit(dispute)?,
            DeferredWork::Pay => {
                self.pay_disputed(dispute);
                return Ok(Budget::ROW);
            }
            DeferredWork::Overdue => {
                self.ring_overdue(dispute)?;
                return Ok(2 + (dispute.pages() / 256) as u32);
            }
        }
        Ok(1)
    }

    fn perform_task(&mut self, dispute: &mut Dispute) -> Result<(), Refusal> {
        let Some(task) = dispute.tasks.pop() else {
            return dispute.tasks.refill(&mut self.rows, dispute.answer.no);
        };
        let performed = self.ask_tree(dispute, |tree, host| tree.perform(host, task));
        performed.inspect_err(|_| dispute.tasks.put_back(task))
    }

    /// Expires the move whose alarm is longest overdue, or demands it, or asks for volunteers because
    /// of it, or finds that it had been made.
    fn ring_overdue(&mut self, dispute: &mut Dispute) -> Result<(), Refusal> {
        let Some(&stance @ Stance { debt: Some(owed), .. }) = dispute.stances.first_due()? else {
            dispute.stances.tighten_earliest();
            return Ok(());
        };
        let mut stance = stance;
        let Some((debt, _)) = owed.demand else {
            let player = dispute.player(stance.player)?.ok_or(Refusal::OutOfTurn)?;
            let at = *dispute.assertion(stance.assertion)?;
            let answer = &dispute.answer;
            let effort = self.effort(answer, self.bisection_of(answer), &player, &at);
            stance.debt = Some(self.demand(answer, &player, &at, effort));
            dispute.stances.put(stance);
            return Ok(());
        };
        if owed.alarm >= debt.deadline {
            let Some(alarm) = self.next_look_for_seats(dispute, stance.player, debt.deadline)
            else {
                return self.ask_tree(dispute, |tree, host| {
                    tree.expire(host, stance.player, stance.assertion)
                });
            };
            stance.debt = Some(Owed { alarm, ..owed });
            dispute.stances.put(stance);
            return Ok(());
        }
        stance.debt = Some(Owed { alarm: debt.deadline, ..owed });
        dispute.stances.put(stance);
        if let Some(contest) = dispute.tree.contest()
            && !std::mem::replace(&mut dispute.is_server_late, true)
        {
            dispute.called_at = self.head.now;
            let (answer, server) = (dispute.answer.no, self.ledger[dispute.answer.server].key);
            self.events.push(Event::ServerLate { answer, server, contest: contest.claim });
        }
        Ok(())
    }

    /// If `player` is the server, and its timeout waits for the seats, the time after which to look again. Looks
    /// grow rarer, so that a storm which waits for hours keeps no tick busy.
    fn next_look_for_seats(
        &self,
        dispute: &Dispute,
        player: PlayerId,
        deadline: LogTime,
    ) -> Option<LogTime> {
        let (settings, now) = (&self.genesis.settings, self.head.now);
        let frontier = self.finality.frontiers.of(dispute.answer.model);
        let waits = dispute.tree.contest()?.server == Some(player)
            && frontier.holds_timeout(settings, now, dispute.called_at, deadline);
        let pause_ms = (now.since(deadline) / 4).max(settings.response_window_ms / 8);
        waits.then(|| now.after(pause_ms).min(deadline.after(settings.allowance_ms)))
    }

    pub fn set_alarm(&mut self, dispute: &mut Dispute, alarm: Option<LogTime>) {
        self.move_alarm(dispute.answer.no, &mut dispute.alarm, alarm);
    }
}
