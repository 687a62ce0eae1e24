//! What a watcher checks next when it may not get to everything.
//!
//! Its work goes in equal parts to three kinds of answer, so that a flood of one cannot shut out
//! another:
//!
//! - The oldest, so that a watcher that is only late still misses nothing.
//! - Any at all, by secret lot. Each has the same chance whoever sold it and whenever, because a
//!   cheater would put its lies wherever the chance was least.
//! - Those of *suspects*, which are servers that have been caught. They take turns, or one that got
//!   caught on purpose could shield the rest.

use std::collections::VecDeque;

use tollgate_protocol::{AnswerNo, ClaimNote, Identity, Prefix};

use crate::shortlist::{Lottery, Shortlist};

/// Those caught longest ago give way. Pushing one out costs the collateral of this many answers.
const MAX_SUSPECTS: usize = 64;

pub(crate) struct Triage {
    lottery: Lottery,
    oldest_turn: Turn,
    anyone: Shortlist,
    anyone_turn: Turn,
    suspects: VecDeque<Suspect>,
    suspect_room: usize,
    /// The turn that was taken last.
    now: Turn,
}

struct Suspect {
    server: Prefix,
    shortlist: Shortlist,
    turn: Turn,
}

/// When a kind of answer is next served, on a clock that counts tokens replayed. Counting answers
/// would favour whoever made its own long.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Turn(u64);

impl Triage {
    /// The suspects together have four times `room`.
    pub fn new(watcher: &Identity, room: usize) -> Self {
        Self {
            lottery: Lottery::new(watcher),
            oldest_turn: Turn::default(),
            anyone: Shortlist::new(room),
            anyone_turn: Turn::default(),
            suspects: VecDeque::new(),
            suspect_room: 4 * room / MAX_SUSPECTS,
            now: Turn::default(),
        }
    }

    pub fn suspect(&mut self, server: Prefix) {
        let place = self.suspects.iter().position(|it| it.server == server);
        let known = place.and_then(|place| self.suspects.remove(place));
        let new =
            || Suspect { server, shortlist: Shortlist::new(self.suspect_room), turn: self.now };
        self.suspects.push_front(known.unwrap_or_else(new));
        self.suspects.truncate(MAX_SUSPECTS);
    }

    pub fn put(&mut self, note: &ClaimNote) {
        let lot = self.lottery.lot(note.answer);
        self.shortlists(note.server).for_each(|shortlist| shortlist.put(lot, note));
    }

    pub fn remove(&mut self, answer: AnswerNo, server: Prefix) {
        let lot = self.lottery.lot(answer);
        self.shortlists(server).for_each(|shortlist| shortlist.remove(lot));
    }

    /// Whether every answer that waits should be put in again.
    pub fn poll_refill(&mut self) -> bool {
        // Every one is polled, since one refill serves them all.
        let suspects = self.suspects.iter_mut().map(|it| &mut it.shortlist);
        suspects
            .fold(self.anyone.poll_refill(), |is_due, shortlist| shortlist.poll_refill() | is_due)
    }

    /// The answer whose turn it is. It stays until it is removed.
    pub fn choose(&mut self, oldest: Option<&ClaimNote>) -> Option<ClaimNote> {
        // The suspects share one part, so each waits as many times longer as there are of them.
        let sharers =
            self.suspects.iter().filter(|it| it.shortlist.first().is_some()).count() as u64;
        let suspects =
            self.suspects.iter_mut().map(|it| (it.shortlist.first(), &mut it.turn, sharers));
        let others =
            [(self.anyone.first(), &mut self.anyone_turn, 1), (oldest, &mut self.oldest_turn, 1)];
        let (note, turn, sharers) = (suspects.chain(others))
            .filter_map(|(first, turn, sharers)| Some((first?, turn, sharers)))
            .min_by_key(|(_, turn, _)| **turn)?;
        // Turns that went unused are not saved up.
        self.now = self.now.max(*turn);
        *turn = Turn(self.now.0 + sharers * u64::from(note.tokens));
        Some(*note)
    }

    fn shortlists(&mut self, server: Prefix) -> impl Iterator<Item = &mut Shortlist> {
        let suspect = self.suspects.iter_mut().find(|it| it.server == server);
        suspect.map(|it| &mut it.shortlist).into_iter().chain([&mut self.anyone])
    }
}
