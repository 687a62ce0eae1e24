//! Which challengers are told of a game's rounds, and when.
//!
//! A follower owes nothing until it is called, and has no use for the assertions of a game that is
//! soon won without it. So the assertions of a young dispute go only to its *insiders*:
//! its first few challengers, and any other that has a game of its own. One that joins them is sent
//! what it has missed. So is everybody else once the dispute is made *public*, which happens when
//!
//! - its challengers let a tenth of a response window go by without a move,
//! - it is a response window old,
//! - its followers are called, or
//! - it would cost too much to keep private.
//!
//! All this follows from the log and its time, so replicas agree. But it is no part of the state. A
//! replica that starts from a snapshot takes the disputes in it for public.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use crate::{AnswerNo, Event, Fingerprint, GameParams, LogTime, PartyKey, Side, Topics};

/// The leader, and the followers that would step in for it one after another.
pub const FIRST_CHALLENGERS: u32 = 4;
/// Each subscriber may have to look through them for each event.
const MOST_INSIDERS: usize = 16;
/// What all private disputes may hold between them.
const MOST_HELD_BYTES: usize = 48 << 20;
/// About so much is told again with one entry, since an event batch holds whole entries.
const REPEATED_BYTES: usize = 512 << 10;

/// A challenger who needs to hear of a dispute's rounds as they are played.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Insider {
    /// The disputed answer.
    pub answer: AnswerNo,
    /// Who it is.
    pub challenger: PartyKey,
    /// Whether its challenge began the dispute.
    pub is_leader: bool,
}

/// An event, and whom it is for.
#[derive(Clone, Debug)]
pub struct Addressed {
    /// What happened.
    pub event: Event,
    /// None if it is for all whose topics include it.
    audience: Option<Audience>,
}

/// A subscriber's rank is the place of its first key among the insiders, or else their number.
#[derive(Clone, Debug)]
struct Audience {
    insiders: Arc<[PartyKey]>,
    /// The [`bit`] of each, which spares most subscribers a look at the keys.
    bits: u64,
    ranks: Range<u8>,
}

fn bit(key: &PartyKey) -> u64 {
    1 << (key.0[0] % 64)
}

/// The memory that an assertion's `event` holds.
fn size(event: &Event) -> usize {
    let cuts =
        if let Event::Asserted { assertion, .. } = event { assertion.dissection.len() } else { 0 };
    size_of::<Event>() + cuts * size_of::<Fingerprint>()
}

impl Addressed {
    /// Whether it has been told before, to others.
    pub fn is_repeat(&self) -> bool {
        self.audience.as_ref().is_some_and(|audience| audience.ranks.start > 0)
    }
}

impl Topics {
    /// Says which events a subscriber to these topics is sent.
    pub fn filter(&self) -> impl Fn(&Addressed) -> bool {
        let bits = self.challengers.iter().map(bit).fold(0, |bits, bit| bits | bit);
        move |addressed| {
            let event = &addressed.event;
            match &addressed.audience {
                Some(audience) if bits != 0 && self.games && !self.include_for_servers(event) => {
                    audience.ranks.contains(&audience.rank(&self.challengers, bits))
                }
                _ => !addressed.is_repeat() && self.include(event),
            }
        }
    }
}

impl Audience {
    fn rank(&self, keys: &BTreeSet<PartyKey>, bits: u64) -> u8 {
        let candidates = if self.bits & bits == 0 { &[] } else { &self.insiders[..] };
        let first = candidates.iter().position(|insider| keys.contains(insider));
        first.unwrap_or(self.insiders.len()) as u8
    }
}

/// The disputes that have not been told to everybody.
pub struct Audiences {
    window_ms: u64,
    disputes: BTreeMap<AnswerNo, Dispute>,
    held_bytes: usize,
    /// When each dispute is a window old. Both lists are in order of time.
    ages: VecDeque<(LogTime, AnswerNo)>,
    /// When each will have stood still for too long, unless it has moved on.
    stalls: VecDeque<(LogTime, AnswerNo)>,
    repeats: VecDeque<Repeat>,
}

struct Dispute {
    /// That of its next event, while it is private.
    audience: Audience,
    is_public: bool,
    /// Those that were made while it was private.
    assertions: Vec<Event>,
    stalls_at: Option<LogTime>,
}

/// Those of one rank are still to be sent a dispute's first `assertions`.
struct Repeat {
    answer: AnswerNo,
    rank: u8,
    assertions: usize,
}

impl Audiences {
    /// Knows of no dispute.
    pub fn new(settings: &GameParams) -> Self {
        Self {
            window_ms: settings.response_window_ms,
            disputes: BTreeMap::new(),
            held_bytes: 0,
            ages: VecDeque::new(),
            stalls: VecDeque::new(),
            repeats: VecDeque::new(),
        }
    }

    /// What to tell of the next entry, which has brought about these `events` and `insiders`.
    pub fn address(
        &mut self,
        now: LogTime,
        events: Vec<Event>,
        insiders: &[Insider],
    ) -> Vec<Addressed> {
        insiders.iter().for_each(|&insider| self.admit(now, insider));
        let address = |event| Addressed { audience: self.note(now, &event), event };
        let mut told: Vec<_> = events.into_iter().map(address).collect();
        while let Some((_, answer)) = self.ages.pop_front_if(|(at, _)| *at <= now) {
            self.make_public(answer);
        }
        while let Some((at, answer)) = self.stalls.pop_front_if(|(at, _)| *at <= now) {
            if self.disputes.get(&answer).is_some_and(|dispute| dispute.stalls_at == Some(at)) {
                self.make_public(answer);
            }
        }
        let mut bytes = 0;
        while bytes < REPEATED_BYTES
            && let Some(repeat) = self.repeats.pop_front()
        {
            bytes += self.repeat(repeat, &mut told);
        }
        told
    }

    fn admit(&mut self, now: LogTime, Insider { answer, challenger, is_leader }: Insider) {
        if is_leader {
            let audience =
                Audience { insiders: [challenger].into(), bits: bit(&challenger), ranks: 0..1 };
            let dispute =
                Dispute { audience, is_public: false, assertions: Vec::new(), stalls_at: None };
            // A repeat from an earlier contest would be taken for this one's.
            if self.disputes.contains_key(&answer) {
                self.forget(answer);
                self.repeats.retain(|repeat| repeat.answer != answer);
            }
            self.disputes.insert(answer, dispute);
            return self.ages.push_back((now.after(self.window_ms), answer));
        }
        let Some(dispute) = self.disputes.get_mut(&answer) else { return };
        let Audience { insiders, bits, ranks } = &mut dispute.audience;
        if dispute.is_public || insiders.contains(&challenger) {
            return;
        }
        if insiders.len() == MOST_INSIDERS {
            return self.make_public(answer);
        }
        if !dispute.assertions.is_empty() {
            let assertions = dispute.assertions.len();
            self.repeats.push_back(Repeat { answer, rank: ranks.end, assertions });
        }
        *insiders = insiders.iter().copied().chain([challenger]).collect();
        *bits |= bit(&challenger);
        ranks.end += 1;
    }

    fn note(&mut self, now: LogTime, event: &Event) -> Option<Audience> {
        let answer = event.answer();
        match event {
            Event::Asserted { assertion, .. } => {
                if self.held_bytes > MOST_HELD_BYTES {
                    self.make_public(answer);
                }
                let dispute = self.disputes.get_mut(&answer).filter(|it| !it.is_public)?;
                self.held_bytes += size(event);
                dispute.assertions.push(event.clone());
                let awaits_challenger =
                    assertion.side == Side::Server || assertion.interval.lone_step().is_some();
                dispute.stalls_at = awaits_challenger.then(|| now.after(self.window_ms / 10));
                self.stalls.extend(dispute.stalls_at.map(|stalls_at| (stalls_at, answer)));
                Some(dispute.audience.clone())
            }
            Event::Called { .. } => {
                self.make_public(answer);
                None
            }
            Event::Settled { .. } => {
                self.forget(answer);
                None
            }
            Event::Claimed(_)
            | Event::Noted(_)
            | Event::Demanded { .. }
            | Event::ServerLate { .. }
            | Event::Refunded { .. }
            | Event::Audit { .. }
            | Event::Dismissed { .. }
            | Event::Cleared { .. } => None,
        }
    }

    fn make_public(&mut self, answer: AnswerNo) {
        if let Some(dispute) = self.disputes.get_mut(&answer).filter(|it| !it.is_public) {
            dispute.is_public = true;
            let (rank, assertions) = (dispute.audience.ranks.end, dispute.assertions.len());
            self.repeats.push_back(Repeat { answer, rank, assertions });
        }
    }

    /// Says how many bytes it has added to `told`.
    fn repeat(&mut self, repeat: Repeat, told: &mut Vec<Addressed>) -> usize {
        let Repeat { answer, rank, assertions } = repeat;
        let Some(dispute) = self.disputes.get(&answer) else { return 0 };
        let missed = dispute.assertions.iter().take(assertions);
        let audience = Some(Audience { ranks: rank..rank + 1, ..dispute.audience.clone() });
        let address =
            |event: &Event| Addressed { event: event.clone(), audience: audience.clone() };
        told.extend(missed.clone().map(address));
        let bytes = missed.map(size).sum();
        if rank == dispute.audience.ranks.end {
            self.forget(answer);
        }
        bytes
    }

    fn forget(&mut self, answer: AnswerNo) {
        if let Some(dispute) = self.disputes.remove(&answer) {
            self.held_bytes -= dispute.assertions.iter().map(size).sum::<usize>();
        }
    }
}
