//! Which answers wait, which is next, and which notes must be read from the judge. It does no I/O, and holds no
//! tokens.
//!
//! Answers that do not fit in memory wait at the judge, and are read again in two ways. The *sweep*
//! goes through them once, in order, as it has room. While the watcher is behind, a *search* runs
//! ahead of it for those that the triage would take sooner.

use std::mem;
use std::ops::Range;

use tollgate_client::News;
use tollgate_protocol::{
    AnswerNo, By, ClaimNote, Event, GameParams, Identity, LogTime, Page, Prefix, Status,
};

use crate::Checked;
use crate::answer_set::AnswerSet;
use crate::sweep::Sweep;
use crate::triage::Triage;

pub(crate) type Select = Box<dyn Fn(&ClaimNote) -> bool + Send>;

/// Something to ask the judge. Only one is under way at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Read {
    Overview,
    Sweep(AnswerNo),
    Search(AnswerNo),
}

pub(crate) struct Worklist {
    settings: GameParams,
    select: Select,
    sweep: Sweep,
    triage: Triage,
    /// Every answer before this one is known to exist.
    claimed: AnswerNo,
    /// Answers that the triage has yet to be shown.
    unsearched: Range<AnswerNo>,
    /// Answers that were claimed from this time on wait for the watcher, even after their windows.
    passed_before: LogTime,
    /// Answers that were claimed before this wait for no seat.
    seats_frontier: LogTime,
    /// The answers that were given up unchecked, and may still wait for another seat.
    given_up: AnswerSet,
    needs_overview: bool,
    is_search_next: bool,
    is_behind: bool,
    lag_ms: u64,
    missed: u64,
    /// See [`Config::first_unseen`](crate::Config::first_unseen).
    first_unseen: AnswerNo,
    /// Answers before this one need no second look, if their windows were still open at that time.
    dealt_with: (AnswerNo, LogTime),
}

impl Worklist {
    /// It holds at most six times `room` notes, and a page.
    pub fn new(
        settings: GameParams,
        watcher: &Identity,
        from: AnswerNo,
        checked: &Checked,
        select: Select,
        room: usize,
    ) -> Self {
        Self {
            settings,
            select,
            sweep: Sweep::new(from, checked.words(), room),
            triage: Triage::new(watcher, room),
            claimed: from,
            unsearched: from..from,
            passed_before: LogTime(u64::MAX),
            seats_frontier: LogTime(0),
            given_up: AnswerSet::default(),
            needs_overview: false,
            is_search_next: false,
            is_behind: false,
            lag_ms: 0,
            missed: 0,
            first_unseen: from,
            dealt_with: (AnswerNo(0), LogTime(0)),
        }
    }

    pub fn counting_misses_from(self, first_unseen: AnswerNo) -> Self {
        Self { first_unseen, ..self }
    }

    /// Begins again, for the answers whose windows have closed by `now` and those that it has yet to come to.
    /// Only a seat can challenge the former, so a watcher that had none has passed them over.
    pub fn rewind(&mut self, now: LogTime, checked: &Checked, room: usize) {
        let frontier = self.frontier();
        self.dealt_with = (frontier, now.after(self.margin_ms()));
        self.given_up = AnswerSet::default();
        self.first_unseen = self.first_unseen.max(frontier);
        self.sweep = Sweep::new(AnswerNo(0), checked.words(), room);
        self.needs_overview = true;
    }

    pub fn handle_news(&mut self, news: News) {
        match news {
            News::Gap { .. } => self.needs_overview = true,
            News::Events { events, .. } => events.into_iter().for_each(|it| self.handle_event(it)),
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Noted(notes) => notes.iter().for_each(|&note| self.handle_note(note)),
            Event::Claimed(summary) => self.handle_note(summary.note()),
            Event::Settled { answer, server, status: Status::Overturned(by), .. }
                if by != By::Loss =>
            {
                self.handle_overturned(answer, server.into());
            }
            _ => {}
        }
    }

    fn handle_note(&mut self, note: ClaimNote) {
        self.learn_of(note.answer);
        self.claimed = self.claimed.max(note.answer.next());
        self.consider(&note);
        if note.answer == self.sweep.next() && self.sweep.has_room() {
            self.sweep.push(note);
        }
    }

    pub fn handle_overturned(&mut self, answer: AnswerNo, server: Prefix) {
        self.strike(answer, server);
        self.given_up.remove(answer);
        self.suspect(server);
    }

    pub fn suspect(&mut self, server: Prefix) {
        self.triage.suspect(server);
    }

    pub fn poll_read(&mut self) -> Option<Read> {
        if mem::take(&mut self.needs_overview) {
            return Some(Read::Overview);
        }
        let sweep = self.sweep_start().filter(|&start| start < self.claimed).map(Read::Sweep);
        let search = self.poll_search().map(Read::Search);
        self.is_search_next = !self.is_search_next;
        if self.is_search_next { search.or(sweep) } else { sweep.or(search) }
    }

    /// Where the sweep goes on, if it has room for a page.
    pub fn sweep_start(&self) -> Option<AnswerNo> {
        self.sweep.is_low().then(|| self.sweep.next())
    }

    /// One search ends before the next begins, so that no run of new suspects keeps it from the end.
    fn poll_search(&mut self) -> Option<AnswerNo> {
        if !self.is_behind && self.sweep.next() < self.claimed {
            return None;
        }
        self.unsearched.start = self.unsearched.start.max(self.sweep.next());
        if self.unsearched.is_empty() && self.triage.poll_refill() {
            self.sweep.queue().for_each(|note| self.triage.put(note));
            self.unsearched = self.sweep.next()..self.claimed;
        }
        (!self.unsearched.is_empty()).then_some(self.unsearched.start)
    }

    pub fn handle_overview(&mut self, first_open: AnswerNo, claimed: AnswerNo) {
        self.learn_of(claimed);
        // A watcher that has no place yet never meant to check what closed before its time.
        let has_place = self.sweep.next().max(self.first_unseen) > AnswerNo(0);
        let unread = self.skip_to(first_open);
        self.missed += if has_place { unread } else { 0 };
    }

    /// `asked_until` is what [`claimed`](Self::claimed) was when the page was asked for.
    pub fn handle_page(&mut self, read: Read, asked_until: AnswerNo, page: Page<ClaimNote>) {
        let end = page.next.map_or(asked_until, AnswerNo);
        let is_for_sweep = matches!(read, Read::Sweep(_));
        for note in page.items {
            self.consider(&note);
            if is_for_sweep && note.answer >= self.sweep.next() {
                // What a page leaves out has been pruned.
                self.missed += self.skip_to(note.answer);
                self.sweep.push(note);
            }
        }
        if is_for_sweep {
            self.missed += self.skip_to(end);
        } else {
            self.unsearched.start = end;
        }
    }

    /// The answer to check next. It counts as dealt with.
    pub fn take(&mut self, now: LogTime) -> Option<ClaimNote> {
        loop {
            let oldest = self.sweep.oldest();
            let chosen = match oldest {
                Some(oldest) if !self.is_behind => *oldest,
                _ => self.triage.choose(oldest)?,
            };
            let is_late = self.is_late(&chosen, now);
            if self.strike(chosen.answer, chosen.server) {
                if !is_late {
                    return Some(chosen);
                }
                self.give_up(chosen.answer, chosen.window_closes_at);
            }
        }
    }

    /// Gives up on the oldest answers if it is too late for them, and sees how far behind it is.
    pub fn handle_time(&mut self, now: LogTime) {
        let window_ms = self.settings.challenge_window_ms;
        while let Some(&late) = self.sweep.oldest().filter(|it| self.is_late(it, now)) {
            self.strike(late.answer, late.server);
            self.give_up(late.answer, late.window_closes_at);
            self.lag_ms = window_ms;
            // If the queue ends in closed windows, more may follow that are not worth reading.
            self.needs_overview |= self.sweep.oldest().is_none() && self.backlog() > 0;
        }
        self.lag_ms = match self.sweep.oldest() {
            Some(oldest) => now.after(window_ms).since(oldest.window_closes_at),
            None if self.backlog() > 0 => self.lag_ms,
            None => 0,
        };
        // Two thresholds, so that a lag that hovers at one does not keep changing the order.
        let most_lag_ms = if self.is_behind { window_ms / 8 } else { window_ms / 4 };
        self.is_behind = self.lag_ms > most_lag_ms;
    }

    /// A watcher that cannot keep up would always be checking an answer in its last moment, and find
    /// each lie too late. So, while others wait, it passes over those that have next to no time left.
    fn is_late(&self, note: &ClaimNote, now: LogTime) -> bool {
        let do_others_wait = self.backlog() > 1;
        let margin_ms = if do_others_wait { self.margin_ms() } else { 0 };
        note.window_closes_at.since(now) <= margin_ms && !self.is_held(note.window_closes_at)
    }

    fn margin_ms(&self) -> u64 {
        self.settings.response_window_ms.min(self.settings.challenge_window_ms) / 20
    }

    /// It is too late for this watcher to check `answer`, unless it comes back for that with a seat.
    pub fn give_up(&mut self, answer: AnswerNo, window_closes_at: LogTime) {
        self.missed += u64::from(answer >= self.first_unseen);
        if window_closes_at >= self.seats_frontier.after(self.settings.challenge_window_ms) {
            self.given_up.insert(answer);
        }
    }

    /// Nobody can challenge the answers before `first_open`, or those that were claimed before `seats_frontier`
    /// once their windows have closed.
    pub fn handle_finality(&mut self, first_open: AnswerNo, seats_frontier: LogTime) {
        self.given_up.remove_before(first_open);
        self.seats_frontier = seats_frontier;
    }

    pub fn given_up(&self) -> &AnswerSet {
        &self.given_up
    }

    /// See [`Plan::passed_before`](crate::reports::Plan::passed_before).
    pub fn handle_reports(&mut self, passed_before: LogTime) {
        self.passed_before = passed_before;
    }

    /// Whether the watcher can still challenge an answer.
    pub fn is_open(&self, window_closes_at: LogTime, now: LogTime) -> bool {
        window_closes_at > now || self.is_held(window_closes_at)
    }

    /// Whether an answer waits for the watcher's report, so that its window does not matter.
    fn is_held(&self, window_closes_at: LogTime) -> bool {
        window_closes_at >= self.passed_before.after(self.settings.challenge_window_ms)
    }

    /// An answer that was taken has turned out to be settled.
    pub fn count_missed(&mut self) {
        self.missed += 1;
    }

    /// Whether it may yet give `answer` out, as it does again after a [rewind](Self::rewind).
    pub fn awaits(&self, answer: AnswerNo) -> bool {
        self.sweep.has_pending(answer)
    }

    pub fn claimed(&self) -> AnswerNo {
        self.claimed
    }

    /// The first answer that has been neither taken nor passed over.
    pub fn frontier(&self) -> AnswerNo {
        self.sweep.oldest().map_or(self.sweep.next(), |oldest| oldest.answer)
    }

    pub fn backlog(&self) -> u64 {
        self.sweep.backlog(self.claimed)
    }

    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    pub fn lag_ms(&self) -> u64 {
        self.lag_ms
    }

    pub fn missed(&self) -> u64 {
        self.missed
    }

    /// Has the sweep go on from `next`. Counts the answers passed that no life had dealt with.
    fn skip_to(&mut self, next: AnswerNo) -> u64 {
        self.sweep.skip_to(next.min(self.first_unseen));
        self.sweep.skip_to(next)
    }

    /// Notes that there are answers up to `claimed`, which the feed has not brought.
    fn learn_of(&mut self, claimed: AnswerNo) {
        if claimed > self.claimed {
            let is_searching = !self.unsearched.is_empty();
            let start = if is_searching { self.unsearched.start } else { self.claimed };
            (self.unsearched, self.claimed) = (start..claimed, claimed);
        }
    }

    /// Shows the triage an answer that the sweep has not reached, or strikes it if it is not selected.
    fn consider(&mut self, note: &ClaimNote) {
        if !self.sweep.awaits(note.answer) {
            return;
        }
        let (before, open_at) = self.dealt_with;
        if (note.answer >= before || note.window_closes_at <= open_at) && (self.select)(note) {
            self.triage.put(note);
        } else {
            self.sweep.strike(note.answer);
        }
    }

    /// Notes that `answer` has been dealt with, and says whether that is news.
    fn strike(&mut self, answer: AnswerNo, server: Prefix) -> bool {
        self.triage.remove(answer, server);
        self.sweep.strike(answer)
    }
}

#[cfg(test)]
mod tests;
