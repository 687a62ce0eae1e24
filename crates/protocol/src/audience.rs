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

use std::collections::VecDeque;
use std::hint::black_box;
use std::ops::Range;

use rustc_hash::FxHashMap;

use crate::{
    AnswerNo, AssertionView, Event, Fingerprint, GameParams, LogTime, PartyKey, Side, Topics,
};

/// The leader, and the followers that would step in for it one after another.
pub const FIRST_CHALLENGERS: u32 = 4;
/// Each subscriber may have to look through them for each event.
const MOST_INSIDERS: usize = 16;
/// The challenge, six dissections and the pick of a step.
const USUAL_ASSERTIONS: usize = 8;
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
    /// The first `count` are the insiders'.
    tags: [Tag; MOST_INSIDERS],
    count: u8,
    ranks: Range<u8>,
}

/// Two bytes of a key, so that an event carries its audience and points to nothing. A subscriber whose key has
/// an insider's tag is told all that the insider is. That harms nobody, since anyone may subscribe under any key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Tag(u16);

impl Tag {
    fn of(key: &PartyKey) -> Self {
        Self(u16::from_be_bytes([key.0[2], key.0[3]]))
    }

    /// The bit that stands for it in an [`Interest`].
    fn bit(self) -> u64 {
        4 << (self.0 % 62)
    }
}

/// Who may want an event, or which events a subscriber may want. A subscriber is sent no event whose interest
/// does not [meet](Self::meets) its own. So it can pass over a storm's events without reading them.
#[derive(Clone, Copy, Debug)]
pub struct Interest(u64);

impl Interest {
    /// Every subscriber has this bit.
    const ANYONE: u64 = 1;
    /// Those have this one who follow all games, and name no challenger.
    const ONLOOKERS: u64 = 2;

    /// Whether the two have anything in common.
    #[inline]
    pub fn meets(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }
}

fn bits(tags: impl IntoIterator<Item = Tag>) -> u64 {
    tags.into_iter().fold(0, |bits, tag| bits | tag.bit())
}

/// The memory that the event of an `assertion` holds.
fn size(assertion: &AssertionView) -> usize {
    size_of::<Event>() + assertion.dissection.len() * size_of::<Fingerprint>()
}

impl Addressed {
    /// Whether it has been told before, to others.
    pub fn is_repeat(&self) -> bool {
        self.audience.as_ref().is_some_and(|audience| audience.ranks.start > 0)
    }

    /// Who may want it.
    pub fn interest(&self) -> Interest {
        let (server, challengers) = match (&self.event, &self.audience) {
            (Event::Demanded { server, party, .. } | Event::Dismissed { server, party, .. }, _) => {
                (server, Tag::of(party).bit())
            }
            (Event::Asserted { server, .. }, Some(Audience { tags, count, ranks }))
                if ranks.end <= *count =>
            {
                (server, bits(tags[ranks.start.into()..ranks.end.into()].iter().copied()))
            }
            _ => return Interest(Interest::ANYONE),
        };
        Interest(Interest::ONLOOKERS | Tag::of(server).bit() | challengers)
    }
}

impl Topics {
    /// Which events a subscriber to these topics may want.
    pub fn interest(&self) -> Interest {
        let is_onlooker = self.games && self.challengers.is_empty();
        let keys = bits(self.challengers.iter().chain(&self.servers).map(Tag::of));
        Interest(Interest::ANYONE | keys | if is_onlooker { Interest::ONLOOKERS } else { 0 })
    }

    /// Says which events a subscriber to these topics is sent.
    pub fn filter(&self) -> impl Fn(&Addressed) -> bool {
        let mut tags = Vec::from_iter(self.challengers.iter().map(Tag::of));
        tags.sort_unstable();
        let bits = bits(tags.iter().copied());
        move |addressed| {
            let event = &addressed.event;
            match &addressed.audience {
                Some(audience) if bits != 0 && self.games && !self.include_for_servers(event) => {
                    audience.ranks.contains(&audience.rank(&tags, bits))
                }
                _ => !addressed.is_repeat() && self.include(event),
            }
        }
    }
}

impl Audience {
    fn insiders(&self) -> &[Tag] {
        &self.tags[..self.count.into()]
    }

    /// That of a subscriber with these sorted `tags`, which have these `bits`.
    fn rank(&self, tags: &[Tag], bits: u64) -> u8 {
        let is_own = |tag: &Tag| tag.bit() & bits != 0 && tags.binary_search(tag).is_ok();
        self.insiders().iter().position(is_own).map_or(self.count, |first| first as u8)
    }

    fn admit(&mut self, insider: Tag) {
        self.tags[usize::from(self.count)] = insider;
        self.count += 1;
        self.ranks.end += 1;
    }
}

/// The disputes that have not been told to everybody.
pub struct Audiences {
    window_ms: u64,
    /// Nothing goes through it in order, so replicas agree. Its keys are numbers of pending answers, of which
    /// too few can be made to collide to slow it.
    disputes: FxHashMap<AnswerNo, Dispute>,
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
    /// Those that were made while it was private, and the server on whose answer they are.
    assertions: Vec<AssertionView>,
    server: Option<PartyKey>,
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
            disputes: FxHashMap::default(),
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
        self.warm(&events, insiders);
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

    /// Reads what will be changed. A storm's disputes are not in the processor's cache, and only in so short
    /// a loop do the waits for them overlap.
    fn warm(&self, events: &[Event], insiders: &[Insider]) {
        let is_noted = |it: &&Event| matches!(it, Event::Asserted { .. } | Event::Settled { .. });
        let answers = events.iter().filter(is_noted).map(Event::answer);
        for answer in answers.chain(insiders.iter().map(|insider| insider.answer)) {
            black_box(self.disputes.get(&answer).map(|dispute| {
                let newest = dispute.assertions.last().map(|assertion| assertion.no);
                (dispute.audience.count, dispute.stalls_at, dispute.server, newest)
            }));
        }
    }

    fn admit(&mut self, now: LogTime, Insider { answer, challenger, is_leader }: Insider) {
        let tag = Tag::of(&challenger);
        if is_leader {
            let mut audience = Audience { tags: <_>::default(), count: 0, ranks: 0..0 };
            audience.admit(tag);
            let dispute = Dispute {
                audience,
                is_public: false,
                assertions: Vec::with_capacity(USUAL_ASSERTIONS),
                server: None,
                stalls_at: None,
            };
            // A repeat from an earlier contest would be taken for this one's.
            if self.disputes.contains_key(&answer) {
                self.forget(answer);
                self.repeats.retain(|repeat| repeat.answer != answer);
            }
            self.disputes.insert(answer, dispute);
            return self.ages.push_back((now.after(self.window_ms), answer));
        }
        let Some(dispute) = self.disputes.get_mut(&answer) else { return };
        let audience = &mut dispute.audience;
        if dispute.is_public || audience.insiders().contains(&tag) {
            return;
        }
        if audience.insiders().len() == MOST_INSIDERS {
            return self.make_public(answer);
        }
        if !dispute.assertions.is_empty() {
            let assertions = dispute.assertions.len();
            self.repeats.push_back(Repeat { answer, rank: audience.ranks.end, assertions });
        }
        audience.admit(tag);
    }

    fn note(&mut self, now: LogTime, event: &Event) -> Option<Audience> {
        let answer = event.answer();
        match event {
            Event::Asserted { assertion, server, .. } => {
                if self.held_bytes > MOST_HELD_BYTES {
                    self.make_public(answer);
                }
                let dispute = self.disputes.get_mut(&answer).filter(|it| !it.is_public)?;
                self.held_bytes += size(assertion);
                dispute.assertions.push(assertion.clone());
                dispute.server = Some(*server);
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
        told.extend(missed.clone().cloned().filter_map(|assertion| {
            let event = Event::Asserted { answer, server: dispute.server?, assertion };
            Some(Addressed { event, audience: audience.clone() })
        }));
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
