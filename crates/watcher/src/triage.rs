//! What a watcher checks next when it may not get to everything.
//!
//! The judge's audits see to it that no place in a flood is safe. What they cannot do is follow a catch up.
//! So a watcher's own work goes in equal parts to two kinds of answer:
//!
//! - The oldest, so that a watcher that is only late still misses nothing.
//! - Those of *suspects*, which are servers that have been caught. They take turns, or one that got
//!   caught on purpose could shield the rest.

use std::collections::VecDeque;
use std::sync::Arc;

use tollgate_protocol::{AnswerNo, PartyKey, Transcript};

use crate::shortlist::Shortlist;

/// Those caught longest ago give way. Pushing one out costs the collateral of this many answers.
const MAX_SUSPECTS: usize = 64;

pub(crate) struct Triage {
    oldest_turn: Turn,
    suspects: VecDeque<Suspect>,
    suspect_room_tokens: usize,
    /// The turn that was taken last.
    now: Turn,
}

struct Suspect {
    server: PartyKey,
    shortlist: Shortlist,
    turn: Turn,
}

/// When a kind of answer is next served, on a clock that counts positions replayed. Counting answers
/// would favour whoever made its own long.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Turn(u64);

impl Triage {
    /// The suspects together have four times `room_tokens`.
    pub fn new(room_tokens: usize) -> Self {
        Self {
            oldest_turn: Turn::default(),
            suspects: VecDeque::new(),
            suspect_room_tokens: 4 * room_tokens / MAX_SUSPECTS,
            now: Turn::default(),
        }
    }

    pub fn suspect(&mut self, server: PartyKey) {
        let place = self.suspects.iter().position(|it| it.server == server);
        let known = place.and_then(|place| self.suspects.remove(place));
        let new = || Suspect {
            server,
            shortlist: Shortlist::new(self.suspect_room_tokens),
            turn: self.now,
        };
        self.suspects.push_front(known.unwrap_or_else(new));
        self.suspects.truncate(MAX_SUSPECTS);
    }

    pub fn put(&mut self, transcript: &Arc<Transcript>) {
        if let Some(shortlist) = self.shortlist(transcript.server) {
            shortlist.put(transcript);
        }
    }

    pub fn remove(&mut self, answer: AnswerNo, server: PartyKey) {
        if let Some(shortlist) = self.shortlist(server) {
            shortlist.remove(answer);
        }
    }

    pub fn has_suspects(&self) -> bool {
        !self.suspects.is_empty()
    }

    /// Whether every answer that waits should be put in again.
    pub fn poll_refill(&mut self) -> bool {
        // Every one is polled, since one refill serves them all.
        let suspects = self.suspects.iter_mut().map(|it| &mut it.shortlist);
        suspects.fold(false, |is_due, shortlist| shortlist.poll_refill() | is_due)
    }

    /// The answer whose turn it is. It stays until it is removed.
    pub fn choose(&mut self, oldest: Option<&Arc<Transcript>>) -> Option<Arc<Transcript>> {
        // The suspects share one part, so each waits as many times longer as there are of them.
        let sharers =
            self.suspects.iter().filter(|it| it.shortlist.first().is_some()).count() as u64;
        let suspects =
            self.suspects.iter_mut().map(|it| (it.shortlist.first(), &mut it.turn, sharers));
        let (transcript, turn, sharers) = (suspects.chain([(oldest, &mut self.oldest_turn, 1)]))
            .filter_map(|(first, turn, sharers)| Some((first?, turn, sharers)))
            .min_by_key(|(_, turn, _)| **turn)?;
        // Turns that went unused are not saved up.
        self.now = self.now.max(*turn);
        *turn = Turn(self.now.0 + sharers * u64::from(transcript.lengths().positions()));
        Some(transcript.clone())
    }

    fn shortlist(&mut self, server: PartyKey) -> Option<&mut Shortlist> {
        let suspect = self.suspects.iter_mut().find(|it| it.server == server);
        suspect.map(|it| &mut it.shortlist)
    }
}
