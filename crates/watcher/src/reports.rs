//! What a seat reports, and when. It does no I/O.
//!
//! A seat reports answers only as far as it has checked, so a lie waits for it. But every honest answer waits
//! too, and lateness spends the seat's allowance. So a seat that is behind holds its report back for a
//! limited time, and then reports past what it has not checked:
//!
//! - After an absence, for three quarters of the allowance that it has left.
//! - If it is merely slower than the market, for a quarter. It may never catch up, and it needs the rest for
//!   an outage. It holds nothing back again until it has caught up, or has been away.
//!
//! It never reports past a call for volunteers that it has not answered. The judge limits that wait itself.

use tollgate_protocol::{GameParams, LogTime, Reach, ReportView};

/// However long the window, so that a machine that was suspended soon finds out how late it is.
const LONGEST_WAIT_MS: u64 = 60_000;

/// Plans one seat's reports.
pub(crate) struct ReportPlanner {
    params: GameParams,
    planned_at: Option<LogTime>,
    pace: Pace,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pace {
    /// It has checked every answer that is half a window old.
    OnTime,
    /// It is behind, and holds its report back until it has only this much allowance left.
    Holding { reserve_ms: u64 },
    /// It is behind, and reports past every answer that is half a window old.
    Yielding,
}

/// What to do now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Plan {
    /// The report to send, if there is anything new to say.
    pub report: Option<Reach>,
    /// Answers that were claimed before this are given up once their windows have closed.
    pub passed_before: LogTime,
    /// When to plan again.
    pub wait_ms: u64,
}

impl ReportPlanner {
    pub fn new(params: GameParams) -> Self {
        Self { params, planned_at: None, pace: Pace::OnTime }
    }

    fn usual_wait_ms(&self) -> u64 {
        // A call for volunteers comes half an allowance before the timeout that waits for this report.
        let for_calls_ms = (self.params.allowance_ms / 8).max(self.params.response_window_ms / 2);
        (self.params.challenge_window_ms / 4).min(for_calls_ms).min(LONGEST_WAIT_MS)
    }

    /// The watcher has got as far as `done`, and the judge has answered its challenge of each wrong answer up to
    /// there. `seat` is none if the party has no seat.
    pub fn plan(&mut self, now: LogTime, done: Reach, seat: Option<ReportView>) -> Plan {
        let GameParams { challenge_window_ms: window_ms, response_window_ms, .. } = self.params;
        let was_away = self.planned_at.replace(now).is_none_or(|at| now.since(at) > window_ms / 2);
        let usual_wait_ms = self.usual_wait_ms();
        let Some(seat) = seat else {
            self.pace = Pace::OnTime;
            // It may take a seat at any moment, and later answers would wait for that.
            return Plan { report: None, passed_before: now, wait_ms: usual_wait_ms };
        };

        let half_window_ago = LogTime(now.0.saturating_sub(window_ms / 2));
        let allowance_ms = seat.deadline.since(seat.checked_before.after(window_ms).max(now));
        self.pace = match self.pace {
            _ if done.checked_before >= half_window_ago => Pace::OnTime,
            _ if was_away => Pace::Holding { reserve_ms: allowance_ms / 4 },
            Pace::OnTime => Pace::Holding { reserve_ms: allowance_ms - allowance_ms / 4 },
            pace @ (Pace::Holding { .. } | Pace::Yielding) => pace,
        };
        // Even with no allowance, a report needs time to reach the judge.
        let delivery_ms = usual_wait_ms.min(response_window_ms);
        if let Pace::Holding { reserve_ms } = self.pace
            && seat.deadline.since(now) <= reserve_ms.max(delivery_ms)
        {
            self.pace = Pace::Yielding;
        }

        let (checked_before, wait_ms) = match self.pace {
            Pace::OnTime => (done.checked_before, usual_wait_ms),
            Pace::Holding { .. } => (done.checked_before, delivery_ms.div_ceil(4)),
            Pace::Yielding => (half_window_ago, usual_wait_ms),
        };
        let reach = Reach { checked_before, answered_before: done.answered_before };
        let is_news = reach.checked_before > seat.checked_before
            || reach.answered_before > seat.answered_before;
        Plan {
            report: is_news.then_some(reach),
            // A new seat counts as having reported up to its start, but may challenge what others still hold.
            passed_before: checked_before.max(seat.frontier),
            wait_ms,
        }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_game_tree::{Allowance, Frontier, Reporter};

    use super::*;

    const WINDOW_MS: u64 = 16_000;
    const ALLOWANCE_MS: u64 = 64_000;

    /// A planner, and the judge's own account of its seat.
    struct Seat {
        planner: ReportPlanner,
        reporter: Reporter,
        now: LogTime,
        reports: u64,
    }

    impl Seat {
        fn new(allowance_ms: u64) -> Self {
            let params = GameParams {
                challenge_window_ms: WINDOW_MS,
                allowance_ms,
                ..GameParams::default()
            };
            let now = LogTime(0);
            let reporter = Frontier::default().seat(&params, now, Allowance::default());
            Self { planner: ReportPlanner::new(params), reporter, now, reports: 0 }
        }

        /// Follows one plan, whose report the judge must accept, and waits for the next.
        fn step(&mut self, checked_before: LogTime) {
            self.step_with(Reach { checked_before, answered_before: self.now });
        }

        fn step_with(&mut self, done: Reach) {
            let view = ReportView {
                checked_before: self.reporter.checked_before(),
                answered_before: self.reporter.answered_before(),
                deadline: self.reporter.deadline(),
                frontier: self.reporter.checked_before(),
            };
            let plan = self.planner.plan(self.now, done, Some(view));
            if let Some(report) = plan.report {
                self.reporter.report(&self.planner.params, self.now, report).unwrap();
                self.reports += 1;
            }
            assert_eq!(plan.passed_before, self.reporter.checked_before());
            self.now = self.now.after(plan.wait_ms);
        }

        /// Checks nothing more, and gives the age of the oldest unchecked answer when it is given up.
        fn stall(&mut self) -> u64 {
            let stuck_at = self.reporter.checked_before();
            loop {
                let age_ms = self.now.since(stuck_at);
                self.step(stuck_at);
                if self.reporter.checked_before() > stuck_at {
                    return age_ms;
                }
            }
        }

        fn allowance_ms(&self) -> u64 {
            let params = &self.planner.params;
            self.reporter.leave(params, self.now).left_ms(params, self.now)
        }
    }

    #[test]
    fn a_seat_that_keeps_up_reports_four_times_a_window_and_spends_no_allowance() {
        let mut seat = Seat::new(ALLOWANCE_MS);
        while seat.now.0 <= 10 * WINDOW_MS {
            seat.step(seat.now);
        }
        assert_eq!((seat.reports, seat.allowance_ms()), (40, ALLOWANCE_MS));
    }

    #[test]
    fn after_an_absence_it_holds_its_report_for_three_quarters_of_what_is_left() {
        for late_ms in [0, ALLOWANCE_MS / 2, ALLOWANCE_MS * 3 / 4] {
            let mut seat = Seat::new(ALLOWANCE_MS);
            seat.step(seat.now);
            seat.now = LogTime(WINDOW_MS + late_ms);
            assert_eq!(seat.stall(), WINDOW_MS + late_ms + (ALLOWANCE_MS - late_ms) * 3 / 4);
        }
    }

    #[test]
    fn a_seat_that_never_catches_up_delays_payments_once_and_regains_its_allowance() {
        let mut seat = Seat::new(ALLOWANCE_MS);
        assert_eq!(seat.stall(), WINDOW_MS + ALLOWANCE_MS / 4);
        while seat.now.0 < ALLOWANCE_MS * Allowance::REFILL_RATIO / 2 {
            seat.step(LogTime(seat.now.0 - WINDOW_MS));
            assert!(seat.now.since(seat.reporter.checked_before()) < WINDOW_MS);
        }
        assert_eq!(seat.allowance_ms(), ALLOWANCE_MS);

        seat.step(seat.now);
        assert_eq!(seat.stall(), WINDOW_MS + ALLOWANCE_MS / 4, "once it has caught up");
    }

    #[test]
    fn a_seat_with_no_allowance_reports_in_time_however_far_behind_it_is() {
        let mut seat = Seat::new(0);
        (0..100).for_each(|_| seat.step(LogTime(0)));
        assert!(seat.now <= seat.reporter.deadline());
    }

    #[test]
    fn a_new_seat_goes_on_checking_the_answers_that_an_older_one_holds() {
        let now = LogTime(50_000);
        let frontier = LogTime(1000);
        let seat = ReportView {
            checked_before: now,
            answered_before: now,
            deadline: now.after(WINDOW_MS + ALLOWANCE_MS),
            frontier,
        };
        let plan =
            Seat::new(ALLOWANCE_MS).planner.plan(now, Reach::all_before(frontier), Some(seat));
        assert_eq!((plan.report, plan.passed_before), (None, frontier));
    }

    #[test]
    fn a_seat_that_gives_up_its_backlog_reports_past_no_call_that_it_has_not_answered() {
        let mut seat = Seat::new(ALLOWANCE_MS);
        while seat.now.0 < 2 * ALLOWANCE_MS {
            seat.step_with(Reach::all_before(LogTime(0)));
        }
        assert!(seat.now.since(seat.reporter.checked_before()) < WINDOW_MS);
        assert_eq!(seat.reporter.answered_before(), LogTime(0));
    }

    #[test]
    fn a_backlog_of_one_kind_does_not_hold_up_the_report_of_the_other() {
        let (start, now) = (LogTime(0), LogTime(WINDOW_MS));
        for (checked_before, answered_before) in [(start, now), (now, start)] {
            let mut seat = Seat { now, ..Seat::new(ALLOWANCE_MS) };
            seat.step_with(Reach { checked_before, answered_before });
            assert_eq!(seat.reporter.checked_before(), checked_before);
            assert_eq!(seat.reporter.answered_before(), answered_before);
        }
    }

    #[test]
    fn answers_that_other_seats_have_passed_are_not_waited_for() {
        let mut planner = Seat::new(ALLOWANCE_MS).planner;
        let frontier = LogTime(20_000);
        let seat = ReportView {
            checked_before: LogTime(0),
            answered_before: LogTime(0),
            deadline: LogTime(80_000),
            frontier,
        };
        let plan = planner.plan(LogTime(30_000), Reach::default(), Some(seat));
        assert_eq!((plan.report, plan.passed_before), (None, frontier));
    }
}
