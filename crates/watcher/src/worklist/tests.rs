//! A worklist against a log, a clock and a fixed number of checks a second.

use std::collections::BTreeSet;

use tollgate_game_tree::{Allowance, Frontier};
use tollgate_protocol::{AnswerId, By, PartyKey, Reach, ReportView};

use super::*;
use crate::reports::ReportPlanner;

const WINDOW_S: u64 = 20;
const PAGE: usize = 50;
const PAGES_A_SECOND: usize = 100;
const ROOM_ANSWERS: usize = 320;

struct Market {
    worklist: Worklist,
    now: LogTime,
    log: Vec<ClaimNote>,
    lies: BTreeSet<AnswerNo>,
    checked: Vec<AnswerNo>,
    /// What a restart is given besides the frontier.
    kept: Checked,
    checks_a_second: usize,
    is_feed_up: bool,
    /// The frontier. Later answers wait for the watcher.
    passed_before: LogTime,
}

impl Market {
    fn new(watcher: u8, checks_a_second: usize) -> Self {
        let (now, log, lies, checked, kept) = Default::default();
        let worklist = worklist(watcher, 0, &kept);
        Self {
            worklist,
            now,
            log,
            lies,
            checked,
            kept,
            checks_a_second,
            is_feed_up: true,
            passed_before: LogTime(u64::MAX),
        }
    }

    fn sell(&mut self, server: u8, count: usize) -> Vec<AnswerNo> {
        let first = self.log.len() as u64;
        let answers = Vec::from_iter((first..).map(AnswerNo).take(count));
        for &answer in &answers {
            self.log.push(note(answer, server, self.now));
            self.tell(Event::Noted([self.log[answer.0 as usize]].into()));
        }
        answers
    }

    fn lie(&mut self, server: u8, count: usize) -> Vec<AnswerNo> {
        let answers = self.sell(server, count);
        self.lies.extend(&answers);
        answers
    }

    fn overturn(&mut self, answer: AnswerNo, server: u8) {
        let (id, server) = (AnswerId([0; 32]), PartyKey([server; 32]));
        self.tell(Event::Settled { answer, id, server, status: Status::Overturned(By::Step) });
    }

    fn tell(&mut self, event: Event) {
        if self.is_feed_up {
            self.worklist.handle_news(News::Events { now: self.now, events: vec![event] });
        }
    }

    fn end_gap(&mut self) {
        self.is_feed_up = true;
        self.worklist.handle_news(News::Gap { now: self.now });
    }

    fn pass(&mut self, seconds: u64) {
        for _ in 0..seconds {
            for step in 0..PAGES_A_SECOND {
                self.now.0 += 1000 / PAGES_A_SECOND as u64;
                self.worklist.handle_time(self.now);
                self.ask_judge();
                let due = |step| step * self.checks_a_second / PAGES_A_SECOND;
                (due(step)..due(step + 1)).for_each(|_| self.check());
            }
            assert!(self.worklist.sweep.queue().len() <= ROOM_ANSWERS + PAGE);
        }
    }

    fn ask_judge(&mut self) {
        let claimed = AnswerNo(self.log.len() as u64);
        match self.worklist.poll_read() {
            None => {}
            Some(Read::Overview) => {
                let closed = self.log.partition_point(|it| self.is_final(it));
                self.worklist.handle_overview(AnswerNo(closed as u64), claimed);
            }
            Some(read @ (Read::Sweep(from) | Read::Search(from))) => {
                let items = self.log[from.0 as usize..].iter().take(PAGE);
                let items = items.copied().collect();
                let next = Some(from.0 + PAGE as u64).filter(|&next| next < claimed.0);
                self.worklist.handle_page(read, self.worklist.claimed(), Page { items, next });
            }
        }
    }

    fn is_final(&self, note: &ClaimNote) -> bool {
        let closes_at = note.window_closes_at;
        closes_at <= self.now && closes_at < self.passed_before.after(WINDOW_S * 1000)
    }

    fn check(&mut self) {
        let Some(note) = self.worklist.take(self.now) else { return };
        assert!(!self.is_final(&note), "it checked a closed answer");
        self.checked.push(note.answer);
        if self.lies.contains(&note.answer) {
            self.worklist.suspect(note.server);
        } else {
            self.kept.insert(note.answer);
        }
        self.kept.forget_before(self.worklist.frontier());
    }

    fn checked_of(&self, answers: &[AnswerNo]) -> usize {
        let checked = BTreeSet::from_iter(&self.checked);
        assert_eq!(checked.len(), self.checked.len(), "it checked an answer twice");
        answers.iter().filter(|it| checked.contains(it)).count()
    }
}

fn worklist(watcher: u8, from: u64, checked: &Checked) -> Worklist {
    let settings = GameParams { challenge_window_ms: WINDOW_S * 1000, ..GameParams::default() };
    let watcher = Identity::from_secret([watcher; 32]);
    Worklist::new(settings, &watcher, AnswerNo(from), checked, Box::new(|_| true), ROOM_ANSWERS)
}

fn note(answer: AnswerNo, server: u8, now: LogTime) -> ClaimNote {
    ClaimNote {
        answer,
        server: PartyKey([server; 32]).into(),
        tokens: 2,
        window_closes_at: LogTime(now.0 + WINDOW_S * 1000),
        ..ClaimNote::default()
    }
}

#[test]
fn a_watcher_that_keeps_up_checks_everything_in_order_though_it_does_not_fit_in_memory() {
    let mut market = Market::new(1, 500);
    let answers = [market.lie(1, 10), market.sell(2, 1000), market.lie(1, 10)].concat();
    market.pass(3);
    assert_eq!(market.checked, answers);
}

#[test]
fn a_watcher_that_was_away_for_most_of_a_window_still_misses_nothing() {
    let mut market = Market::new(1, 0);
    market.is_feed_up = false;
    for second in 0..3 * WINDOW_S {
        if second == WINDOW_S - 2 {
            market.checks_a_second = 200;
            market.end_gap();
        }
        market.sell(1, 100);
        market.pass(1);
    }
    assert_eq!((market.checked.len(), market.worklist.missed()), (market.log.len(), 0));
}

#[test]
fn a_server_that_has_been_caught_cannot_bury_lies_under_the_answers_of_others() {
    let mut market = Market::new(1, 100);
    market.lie(1, 1);
    for second in 0..40 {
        market.is_feed_up = !(20..23).contains(&second);
        if second == 23 {
            market.end_gap();
        }
        market.sell(2, 500);
        market.lie(1, 5);
        market.pass(1);
    }
    market.pass(WINDOW_S);
    let lies = Vec::from_iter(market.lies.iter().copied());
    assert_eq!(market.checked_of(&lies), lies.len());
}

#[test]
fn one_lie_that_another_watcher_finds_leads_to_those_that_are_buried_before_and_after_it() {
    let mut market = Market::new(1, 100);
    market.sell(2, 5000);
    let lies = market.lie(1, 41);
    market.sell(2, 5000);
    market.overturn(lies[20], 1);
    market.pass(WINDOW_S);
    assert_eq!((market.checked_of(&lies), market.checked_of(&lies[20..=20])), (40, 0));
}

#[test]
fn a_server_that_gets_caught_on_purpose_shields_no_other_suspect() {
    let mut market = Market::new(1, 100);
    market.lie(1, 1);
    market.lie(2, 1);
    market.sell(1, 5000);
    let (suspects, strangers) = (market.lie(2, 100), market.sell(3, 5000));
    market.pass(WINDOW_S);
    assert_eq!(market.checked_of(&suspects), 100);
    assert!(market.checked_of(&strangers) > 200);
}

#[test]
fn no_place_in_a_flood_is_safe_and_each_watcher_checks_other_answers() {
    let [one, other] = [1, 2].map(|watcher| {
        let mut market = Market::new(watcher, 100);
        market.sell(1, 10_000);
        market.pass(WINDOW_S);
        market
    });
    let all = Vec::from_iter(one.log.iter().map(|it| it.answer));
    // A quarter of its time passes before it is behind, and half of the rest goes by lot: 7%.
    for tenth in all.chunks(1000).skip(2) {
        assert!((45..110).contains(&one.checked_of(tenth)));
    }
    let by_lot = Vec::from_iter(other.checked.into_iter().filter(|it| it.0 >= 2000));
    assert!(one.checked_of(&by_lot) < by_lot.len() / 5);
}

#[test]
fn a_server_that_gets_caught_on_purpose_takes_at_most_half_of_the_work_from_strangers() {
    let mut market = Market::new(1, 100);
    market.lie(1, 1);
    let (strangers, decoys) = (market.sell(3, 5000), market.sell(1, 5000));
    // A quarter of the window passes before it is behind.
    market.pass(WINDOW_S / 2);
    market.checked.clear();
    market.pass(WINDOW_S / 4);
    assert!(market.checked_of(&strangers) >= 250 && market.checked_of(&decoys) > 0);
}

#[test]
fn the_frontier_passes_only_answers_that_were_checked_or_counted_as_missed() {
    let mut market = Market::new(1, 100);
    for second in 0..60 {
        market.sell(1, if second < 30 { 1000 } else { 0 });
        market.pass(1);
        let frontier = market.worklist.frontier();
        let checked = market.checked.iter().filter(|&&it| it < frontier).count() as u64;
        assert!(checked + market.worklist.missed() >= frontier.0);
    }
    let dealt_with = market.checked.len() as u64 + market.worklist.missed();
    assert_eq!((dealt_with, market.worklist.frontier().0), (30_000, 30_000));
    assert_eq!((market.worklist.backlog(), market.worklist.is_behind()), (0, false));
}

#[test]
fn a_watcher_that_is_behind_keeps_what_it_has_checked_through_restarts() {
    let mut market = Market::new(1, 100);
    let answers = market.sell(1, 1500);
    market.pass(WINDOW_S / 2);
    for _ in 0..WINDOW_S / 2 {
        market.worklist = worklist(1, market.worklist.frontier().0, &market.kept);
        market.end_gap();
        market.pass(1);
    }
    assert_eq!(market.checked_of(&answers), answers.len());
}

#[test]
fn a_watcher_that_goes_back_for_an_old_lie_misses_nothing_that_it_had_checked_since() {
    for (lie, first_open, missed) in [(0, 100, 10), (5, 100, 10), (5, 80, 0)] {
        let mut worklist = worklist(1, lie, &Checked::default()).counting_misses_from(AnswerNo(90));
        worklist.handle_overview(AnswerNo(first_open), AnswerNo(200));
        assert_eq!((worklist.missed(), worklist.frontier()), (missed, AnswerNo(first_open)));
    }
}

#[test]
fn windows_that_closed_while_a_watcher_was_down_count_as_missed_unless_it_is_new() {
    for (from, missed) in [(30, 70), (0, 0)] {
        let mut worklist = worklist(1, from, &Checked::default());
        worklist.handle_overview(AnswerNo(100), AnswerNo(200));
        assert_eq!((worklist.missed(), worklist.frontier()), (missed, AnswerNo(100)));
    }
}

/// Nothing tells the lies from the rest before their replays, and the window has time for only half of those.
#[test]
fn a_watcher_with_too_little_processor_time_in_a_window_finds_every_lie() {
    let mut market = Market::new(1, 0);
    let mut lies = vec![];
    for _ in 0..40 {
        market.sell(1, 9);
        lies.extend(market.lie(1, 1));
    }
    let params = market.worklist.settings;
    let mut reporter = Frontier::default().seat(&params, market.now, Allowance::default());
    let mut planner = ReportPlanner::new(params);
    for second in 0..2 * WINDOW_S {
        let checked_before = if market.worklist.backlog() == 0 { market.now } else { LogTime(0) };
        let reported = reporter.checked_before();
        let seat = ReportView {
            checked_before: reported,
            answered_before: reporter.answered_before(),
            deadline: reporter.deadline(),
            frontier: reported,
        };
        let plan = planner.plan(market.now, Reach::all_before(checked_before), Some(seat));
        if let Some(report) = plan.report {
            reporter.report(&params, market.now, report).unwrap();
        }
        market.passed_before = reporter.checked_before();
        market.worklist.handle_reports(plan.passed_before);
        market.checks_a_second = if second % 10 == 0 { 100 } else { 0 };
        market.pass(1);
    }
    assert_eq!(market.checked_of(&lies), lies.len(), "a lie was never checked");
}

/// How many of 1,000 answers a seat checks if it is awake for one second in every `period_s`, in which it can
/// check `pace`. It cannot plan or report while it sleeps. The allowance is four windows, as by default.
fn checked_by_a_dozing_seat(period_s: u64, pace: usize) -> usize {
    let mut market = Market::new(1, 0);
    let answers = market.sell(1, 1000);
    let params = GameParams { allowance_ms: 4 * WINDOW_S * 1000, ..market.worklist.settings };
    let mut reporter = Frontier::default().seat(&params, market.now, Allowance::default());
    let mut planner = ReportPlanner::new(params);
    while market.now <= reporter.deadline() && market.worklist.backlog() > 0 {
        let (checked_before, deadline) = (reporter.checked_before(), reporter.deadline());
        let seat = ReportView {
            checked_before,
            answered_before: LogTime(0),
            deadline,
            frontier: checked_before,
        };
        let plan = planner.plan(market.now, Reach::default(), Some(seat));
        if let Some(report) = plan.report {
            reporter.report(&params, market.now, report).unwrap();
        }
        market.passed_before = reporter.checked_before();
        market.worklist.handle_reports(plan.passed_before);
        market.checks_a_second = pace;
        market.pass(1);
        market.now = market.now.after((period_s - 1) * 1000);
    }
    market.checked_of(&answers)
}

#[test]
fn a_starved_seat_has_a_quarter_of_its_allowance_or_after_long_pauses_three() {
    // A window and a quarter of the allowance are 40 s. With three quarters they are 80 s.
    assert_eq!([125, 100].map(|pace| checked_by_a_dozing_seat(5, pace)), [1000, 800]);
    assert_eq!(checked_by_a_dozing_seat(16, 200), 1000);
}
