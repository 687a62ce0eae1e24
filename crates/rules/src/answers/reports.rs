//! Finality waits for the watchers: each model's [`Frontier`], and the seats' reports that move it.
//!
//! A report only marks its model. The next tick moves the frontier, since that takes time in proportion
//! to the number of seats.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_game_tree::{Allowance, BadReport, Frontier, Reporter};
use tollgate_meter::{Unit, charge};
use tollgate_protocol::{GameParams, LogTime, Reach, Refusal, ReportView};

use crate::rows::numbers::{AccountNo, ModelNo};

/// Names a seat.
pub(crate) type SeatId = (ModelNo, AccountNo);

/// What a seat's row holds of its reports.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum Reports {
    /// The seat is neither taken nor suspended. To take it again does not restore its allowance.
    Idle(Allowance),
    Owed(Reporter),
}

impl Default for Reports {
    fn default() -> Self {
        Self::Idle(Allowance::default())
    }
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Frontiers {
    /// One for each model that has ever had a seat.
    by_model: BTreeMap<ModelNo, Frontier>,
    /// When each frontier last moved on from a time whose answers' windows had closed.
    late_moves: BTreeMap<ModelNo, LogTime>,
    /// The models whose frontier may be able to move. They take turns.
    stale: VecDeque<ModelNo>,
    /// This and the next two mirror the seats that are held.
    #[borsh(skip)]
    reporters: BTreeMap<SeatId, Reporter>,
    #[borsh(skip)]
    deadlines: BTreeSet<(LogTime, SeatId)>,
    #[borsh(skip)]
    counts: BTreeMap<ModelNo, usize>,
}

impl Frontiers {
    /// Whether an answer that was claimed at this time no longer waits for reports.
    pub fn has_passed(&self, model: ModelNo, claimed_at: LogTime) -> bool {
        self.of(model).has_passed(claimed_at)
    }

    pub fn of(&self, model: ModelNo) -> Frontier {
        self.by_model.get(&model).copied().unwrap_or_default()
    }

    /// See [`Staffing::frontier`](tollgate_protocol::Staffing::frontier).
    pub fn position(&self, model: ModelNo, now: LogTime) -> LogTime {
        self.by_model.get(&model).map_or(now, |frontier| frontier.before().min(now))
    }

    /// Whether the frontier may have passed an answer only after its window had closed.
    pub fn was_late_for(&self, model: ModelNo, window_closes_at: LogTime) -> bool {
        self.late_moves.get(&model).is_some_and(|&moved_at| moved_at > window_closes_at)
    }

    /// How many of a model's seats are taken or suspended.
    pub fn seats_held(&self, model: ModelNo) -> usize {
        self.counts.get(&model).copied().unwrap_or(0)
    }

    /// Who holds a model's seat, if just one is taken or suspended.
    pub fn only_seat(&self, model: ModelNo) -> Option<AccountNo> {
        let (&(_, party), _) = self.reporters.range((model, AccountNo(0))..).next()?;
        (self.seats_held(model) == 1).then_some(party)
    }

    pub fn view(&self, model: ModelNo, reports: Reports, now: LogTime) -> Option<ReportView> {
        let Reports::Owed(reporter) = reports else { return None };
        Some(ReportView {
            checked_before: reporter.checked_before(),
            answered_before: reporter.answered_before(),
            deadline: reporter.deadline(),
            frontier: self.position(model, now),
        })
    }

    /// Starts or ends the `reports` of a seat, if it has just been taken or left.
    pub fn set_taken(
        &mut self,
        params: &GameParams,
        now: LogTime,
        seat @ (model, _): SeatId,
        reports: &mut Reports,
        is_taken: bool,
    ) {
        let changed = match *reports {
            Reports::Idle(allowance) if is_taken => {
                Reports::Owed(self.by_model.entry(model).or_default().seat(params, now, allowance))
            }
            Reports::Owed(reporter) if !is_taken => Reports::Idle(reporter.leave(params, now)),
            Reports::Idle(_) | Reports::Owed(_) => return,
        };
        self.replace(seat, reports, changed);
    }

    pub fn report(
        &mut self,
        params: &GameParams,
        now: LogTime,
        seat: SeatId,
        reports: &mut Reports,
        reach: Reach,
    ) -> Result<(), Refusal> {
        let Reports::Owed(mut reporter) = *reports else { return Err(Refusal::OutOfTurn) };
        reporter.report(params, now, reach).map_err(|bad| match bad {
            BadReport::Repeated => Refusal::Repeated,
            BadReport::Early => Refusal::Malformed(bad.to_string()),
            BadReport::Late => Refusal::Late,
        })?;
        self.replace(seat, reports, Reports::Owed(reporter));
        Ok(())
    }

    /// See [`Frontier::reopen`].
    pub fn reopen(
        &mut self,
        params: &GameParams,
        now: LogTime,
        seat: SeatId,
        reports: &mut Reports,
    ) {
        if let Reports::Owed(mut reporter) = *reports {
            self.by_model.entry(seat.0).or_default().reopen(params, now, &mut reporter);
            self.replace(seat, reports, Reports::Owed(reporter));
        }
    }

    fn replace(&mut self, seat: SeatId, reports: &mut Reports, changed: Reports) {
        charge(Unit::Step, 2);
        if let Some(old) = self.reporters.remove(&seat) {
            self.deadlines.remove(&(old.deadline(), seat));
            self.counts.entry(seat.0).and_modify(|count| *count -= 1);
        }
        *reports = changed;
        self.mirror(seat, changed);
        self.mark_stale(seat.0);
    }

    fn mark_stale(&mut self, model: ModelNo) {
        if !self.stale.contains(&model) {
            self.stale.push_back(model);
        }
    }

    /// Takes note of a seat as its row has it.
    pub fn mirror(&mut self, seat: SeatId, reports: Reports) {
        if let Reports::Owed(reporter) = reports {
            self.reporters.insert(seat, reporter);
            self.deadlines.insert((reporter.deadline(), seat));
            *self.counts.entry(seat.0).or_default() += 1;
        }
    }

    /// A seat that has missed the deadline for its next report.
    pub fn first_overdue(&self, now: LogTime) -> Option<SeatId> {
        self.deadlines.first().filter(|(deadline, _)| *deadline < now).map(|&(_, seat)| seat)
    }

    pub fn is_any_stale(&self) -> bool {
        !self.stale.is_empty()
    }

    /// Moves one frontier on, if any may move. Gives the number of seats that it has looked at.
    pub fn advance_one(&mut self, params: &GameParams, now: LogTime) -> Option<usize> {
        let model = self.stale.pop_front()?;
        let count = self.seats_held(model);
        let frontier = self.by_model.get_mut(&model).expect("a stale model has had a seat");
        let seats = self.reporters.range((model, AccountNo(0))..=(model, AccountNo(u32::MAX)));
        let from = frontier.before();
        frontier.advance(seats.map(|(_, &reporter)| reporter));
        if frontier.before() > from && from.after(params.challenge_window_ms) < now {
            self.late_moves.insert(model, now);
        }
        charge(Unit::CodedByte, count * 3 * size_of::<LogTime>());
        Some(count)
    }
}
