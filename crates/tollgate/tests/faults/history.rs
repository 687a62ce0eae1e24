//! All that parties were told, and the promises to hold it against.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tollgate_protocol::{AnswerNo, AnswerView, Interval, Receipt, Status};

#[derive(Default)]
pub struct History {
    pub answers: BTreeMap<AnswerNo, Told>,
    /// When each receipt arrived.
    pub receipts_at: Vec<Instant>,
    /// How many reads each replica has answered.
    pub reads: [u64; 5],
    pub violations: Vec<String>,
}

/// What has been acknowledged about one answer. No later read may show less.
#[derive(Clone, Debug)]
pub struct Told {
    pub receipt: Receipt,
    pub game: Stage,
    pub status: Status,
}

/// How far an answer's one game has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Unchallenged,
    Challenged,
    Picked(Interval),
}

impl History {
    pub fn record_receipt(&mut self, receipt: &Receipt) {
        self.receipts_at.push(Instant::now());
        let told =
            Told { receipt: receipt.clone(), game: Stage::Unchallenged, status: Status::Pending };
        if let Some(earlier) = self.answers.insert(receipt.answer, told) {
            self.violations.push(format!("one number, two receipts: {receipt:?}, {earlier:?}"));
        }
    }

    pub fn record_stage(&mut self, answer: AnswerNo, stage: Stage) {
        self.answers.get_mut(&answer).expect("a receipt comes first").game = stage;
    }

    pub fn record_status(&mut self, answer: AnswerNo, status: Status) {
        let Some(told) = self.answers.get_mut(&answer).filter(|_| status != Status::Pending) else {
            return;
        };
        let earlier = std::mem::replace(&mut told.status, status);
        if earlier != Status::Pending && earlier != status {
            self.violations.push(format!("answer {answer} was {earlier}, and then {status}"));
        }
    }

    /// Checks a read against what had been `told` before the read began.
    pub fn record_read(&mut self, told: &Told, view: Option<&AnswerView>) {
        match view.filter(|view| told.is_kept_by(view)) {
            Some(view) => self.record_status(told.receipt.answer, view.status),
            None => self.violations.push(format!("told {told:?}, and then read {view:?}")),
        }
    }

    /// The longest that no receipt arrived, from `start` to the latest.
    pub fn longest_outage(&self, start: Instant) -> Duration {
        let later = || self.receipts_at.iter().copied().filter(|&at| at > start);
        let gaps = [start].into_iter().chain(later()).zip(later());
        gaps.map(|(before, after)| after - before).max().expect("a receipt since the start")
    }
}

impl Told {
    fn is_kept_by(&self, view: &AnswerView) -> bool {
        let game = view.games.items.first();
        let stage = game.map_or(Stage::Unchallenged, |game| match game.moves {
            0 | 1 => Stage::Challenged,
            _ => Stage::Picked(game.interval),
        });
        let may_be_final = view.now >= view.receipt.window_closes_at
            && game.is_none_or(|game| game.verdict.is_some());
        view.receipt == self.receipt
            && stage >= self.game
            && [Status::Pending, view.status].contains(&self.status)
            && (view.status != Status::Final || may_be_final)
    }
}
