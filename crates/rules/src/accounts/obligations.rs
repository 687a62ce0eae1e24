//! What each party must stay online for, by model.
//!
//! A party that restarts has to know whether it is leaving answers or games behind, and its disk
//! may be empty. Finding them could take a scan of millions of rows, so they are counted as they
//! come and go.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{LogTime, Obligation, Root, Side, Work};

use crate::answers::answer::Answer;
use crate::clock::narrow;
use crate::rows::inline_vec::InlineVec;
use crate::rows::numbers::ModelNo;

/// One party's. It has an entry only for the models on which something is open.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Obligations {
    entries: InlineVec<Entry>,
    load_us: u128,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Entry {
    model: ModelNo,
    answers: u64,
    games: u64,
    last_window_closes_at: LogTime,
}

impl Entry {
    fn count(&mut self, side: Side) -> &mut u64 {
        match side {
            Side::Server => &mut self.answers,
            Side::Challenger => &mut self.games,
        }
    }
}

impl Obligations {
    /// The party has claimed `answer`, has challenged it, or owes its audit.
    pub fn open(&mut self, side: Side, answer: &Answer) {
        let place = self.place(answer.model).unwrap_or_else(|| {
            let (model, last_window_closes_at) = (answer.model, answer.window_closes_at);
            self.entries.push(Entry { model, answers: 0, games: 0, last_window_closes_at });
            self.entries.len() - 1
        });
        let entry = &mut self.entries[place];
        *entry.count(side) += 1;
        self.load_us += u128::from(answer.worst_move(side).0);
        entry.last_window_closes_at = entry.last_window_closes_at.max(answer.window_closes_at);
    }

    /// The party's `answer` is settled, or its game or its audit is over.
    pub fn close(&mut self, side: Side, answer: &Answer) {
        let place = self.place(answer.model).expect("only what was opened is closed");
        let entry = &mut self.entries[place];
        *entry.count(side) -= 1;
        self.load_us -= u128::from(answer.worst_move(side).0);
        if entry.answers + entry.games == 0 {
            self.entries.remove(place);
        }
    }

    pub fn has_answers(&self) -> bool {
        self.entries.iter().any(|entry| entry.answers > 0)
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// One worst move for each pending answer and each open game, at floor speed.
    pub fn load(&self) -> Work {
        narrow(self.load_us)
    }

    pub fn view(&self, root_of: impl Fn(ModelNo) -> Root) -> Vec<Obligation> {
        let view = |&Entry { model, answers, games, last_window_closes_at }| Obligation {
            model: root_of(model),
            answers,
            games,
            last_window_closes_at,
        };
        self.entries.iter().map(view).collect()
    }

    fn place(&self, model: ModelNo) -> Option<usize> {
        self.entries.iter().position(|entry| entry.model == model)
    }
}
