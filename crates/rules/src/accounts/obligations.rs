//! What each party must stay online for, by model.
//!
//! A party that restarts has to know whether it is leaving answers or games behind, and its disk
//! may be empty. Finding them could take a scan of millions of rows, so they are counted as they
//! come and go.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{LogTime, Obligation, Root, Side, Speed, Work};

use crate::answers::answer::Answer;
use crate::clock::narrow;
use crate::rows::inline_vec::InlineVec;
use crate::rows::numbers::ModelNo;

/// One party's. It has an entry only for the models on which something is open.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Obligations {
    entries: InlineVec<Entry>,
    load_us: u128,
    /// The time for one worst move on each answer whose claim has stated a speed. Those are not in `load_us`.
    timed_us: u128,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Entry {
    model: ModelNo,
    answers: u64,
    games: u64,
    last_window_closes_at: LogTime,
}

/// What some answers on one model add to the obligations of their server, or of a challenger.
#[derive(Clone, Copy)]
pub(crate) struct Burden {
    model: ModelNo,
    pub count: u64,
    pub load_us: u128,
    last_window_closes_at: LogTime,
}

impl Burden {
    pub fn of(side: Side, answer: &Answer) -> Self {
        Self::of_one(answer.model, answer.load(side).0, answer.window_closes_at)
    }

    /// That of one answer, on which the party's dearest move is `worst_move`.
    #[inline]
    pub fn of_one(model: ModelNo, worst_move: Work, window_closes_at: LogTime) -> Self {
        Self {
            model,
            count: 1,
            load_us: worst_move.0.into(),
            last_window_closes_at: window_closes_at,
        }
    }

    /// Both together, if they are on the same model.
    #[inline]
    pub fn and(self, other: Self) -> Option<Self> {
        (self.model == other.model).then(|| Self {
            model: self.model,
            count: self.count + other.count,
            load_us: self.load_us + other.load_us,
            last_window_closes_at: self.last_window_closes_at.max(other.last_window_closes_at),
        })
    }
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
        self.open_all(side, Burden::of(side, answer));
        self.timed_us += u128::from(answer.load(side).1.0);
    }

    /// The same for several answers at once.
    pub fn open_all(&mut self, side: Side, burden: Burden) {
        let Burden { model, count, load_us, last_window_closes_at } = burden;
        let place = self.place(model).unwrap_or_else(|| {
            self.entries.push(Entry { model, answers: 0, games: 0, last_window_closes_at });
            self.entries.len() - 1
        });
        let entry = &mut self.entries[place];
        *entry.count(side) += count;
        self.load_us += load_us;
        entry.last_window_closes_at = entry.last_window_closes_at.max(last_window_closes_at);
    }

    /// The party's `answer` is settled, or its game or its audit is over.
    #[inline]
    pub fn close(&mut self, side: Side, answer: &Answer) {
        let place = self.place(answer.model).expect("only what was opened is closed");
        let entry = &mut self.entries[place];
        *entry.count(side) -= 1;
        let (work, time) = answer.load(side);
        self.load_us -= u128::from(work.0);
        self.timed_us -= u128::from(time.0);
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

    /// One worst move for each pending answer and each open game, at floor speed. An answer with a speed of its
    /// own counts as the work that would take as long at the `declared` one.
    pub fn load(&self, declared: Speed) -> Work {
        narrow(
            self.load_us
                + self.timed_us.saturating_mul(declared.floors().into()).min(u64::MAX.into()),
        )
    }

    pub fn timed_load(&self) -> Work {
        narrow(self.timed_us)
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
