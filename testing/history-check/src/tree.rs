//! The assertions on one answer, as far as clients were told of them, and the games that moves belong to.

use std::collections::BTreeMap;

use crate::dossier::{Attempt, Dossier};
use crate::history::Log;
use crate::line::{AssertionNo, Deed, GameId, Name, News, Role, Side};
use crate::time::Micros;

/// What makes an assertion: its parent, the segment of that which it picks, and its dissection's hash.
pub type Reply = (AssertionNo, u8, u32);

/// One client's word that an assertion exists.
#[derive(Clone, Copy)]
pub struct Sighting {
    pub assertion: AssertionNo,
    /// None for a challenge.
    pub reply: Option<Reply>,
}

pub struct Tree<'a> {
    log: &'a Log,
    server: Option<Name>,
    /// How many moves lead from the challenge to each assertion.
    depths: BTreeMap<AssertionNo, u32>,
    /// By challenger and serial.
    starts: BTreeMap<Name, BTreeMap<u32, Start>>,
    /// A volunteer or a standby has moved, so a challenger may have several opponents.
    pub has_volunteers: bool,
}

/// A challenger's game began between these times, if at all.
#[derive(Clone, Copy)]
struct Start {
    earliest_us: Micros,
    latest_us: Micros,
}

pub fn sightings<'a>(dossier: &'a Dossier) -> impl Iterator<Item = Sighting> + 'a {
    let backed = dossier.attempts.iter().filter_map(|Attempt { transaction, .. }| {
        let reply = match transaction.deed {
            Deed::Move { reply_to, segment, dissection, .. } => {
                Some((reply_to, segment, dissection))
            }
            _ => None,
        };
        Some(Sighting { assertion: transaction.backs?, reply })
    });
    let heard = dossier.news.iter().filter_map(|(_, news)| match **news {
        News::Asserted { assertion, parent, segment, dissection, interval, cuts } => {
            let is_challenge = cuts == 0 && interval.0.is_none();
            let reply = (!is_challenge).then_some((parent, segment, dissection));
            Some(Sighting { assertion, reply })
        }
        _ => None,
    });
    backed.chain(heard)
}

impl<'a> Tree<'a> {
    pub fn of(log: &'a Log, dossier: &Dossier) -> Self {
        let replies = BTreeMap::from_iter(sightings(dossier).map(|it| (it.assertion, it.reply)));
        let mut depths = BTreeMap::<_, u32>::new();
        for (assertion, reply) in replies {
            let depth = reply.map_or(Some(0), |(parent, ..)| Some(depths.get(&parent)? + 1));
            depths.extend(depth.map(|depth| (assertion, depth)));
        }
        Self {
            log,
            server: dossier.server(),
            depths,
            starts: starts(dossier),
            has_volunteers: dossier
                .games()
                .any(|game| game.id.side == Side::Server && game.moves > 0),
        }
    }

    pub fn depth(&self, assertion: AssertionNo) -> Option<u32> {
        self.depths.get(&assertion).copied()
    }

    /// The least depth of an assertion that is newer than `assertion`.
    pub fn least_depth_after(&self, assertion: AssertionNo) -> Option<u32> {
        self.depths.range(assertion.saturating_add(1)..).map(|(_, depth)| *depth).min()
    }

    pub fn has_played_again(&self, challenger: &Name) -> bool {
        self.games_of(challenger) > 1
    }

    /// The most games that a party can have had on one side of one contest.
    pub fn games_of(&self, party: &Name) -> usize {
        let last = self.starts.get(party).and_then(|games| games.keys().max());
        last.map_or(1, |&serial| serial as usize + 1)
    }

    /// Reads list every game but the server's own. That of its standby has a challenge's number.
    pub fn may_be_the_servers(&self, game: &GameId) -> bool {
        game.side == Side::Server
            && self.server.is_none_or(|server| server == game.party)
            && self.depth(game.serial) != Some(0)
    }

    /// The game that a challenge, an enrolment or a move is part of, if the history tells.
    pub fn game_of(&self, attempt: &Attempt) -> Option<GameId> {
        let signer = attempt.batch.signer?;
        match attempt.transaction.deed {
            Deed::Challenge { serial, .. } => {
                Some(GameId { party: signer, side: Side::Challenger, serial })
            }
            Deed::Volunteer { contest, .. } => self.defence(signer, contest),
            Deed::Move { reply_to, .. } if self.depth(reply_to)? % 2 == 0 => {
                let (challenge, _) = self.depths.range(..=reply_to).rfind(|(_, it)| **it == 0)?;
                self.defence(signer, challenge.checked_sub(1)?)
            }
            Deed::Move { .. } => {
                let span = attempt.batch.span;
                let mut games = self.starts.get(&signer)?.iter();
                let (&serial, start) = games.rfind(|(_, it)| it.earliest_us <= span.returned_us)?;
                let is_certain = serial == 0 || start.latest_us < span.sent_us;
                is_certain.then_some(GameId { party: signer, side: Side::Challenger, serial })
            }
            _ => None,
        }
    }

    /// A defender's serial is its contest's number. A standby plays under its server's key, with the next.
    fn defence(&self, signer: Name, contest: AssertionNo) -> Option<GameId> {
        Some(match self.log.parties.get(&signer) {
            Some((Role::Standby, _)) => {
                GameId { party: self.server?, side: Side::Server, serial: contest.checked_add(1)? }
            }
            _ => GameId { party: signer, side: Side::Server, serial: contest },
        })
    }
}

fn starts(dossier: &Dossier) -> BTreeMap<Name, BTreeMap<u32, Start>> {
    let mut starts = BTreeMap::<_, BTreeMap<_, _>>::new();
    for attempt in dossier.attempts.iter().filter(|it| it.may_have_taken_effect()) {
        if let Deed::Challenge { serial, .. } = attempt.transaction.deed
            && let Some(signer) = attempt.batch.signer
        {
            let span = attempt.batch.span;
            let unanswered = Start { earliest_us: span.sent_us, latest_us: Micros::MAX };
            let start = starts.entry(signer).or_default().entry(serial).or_insert(unanswered);
            if attempt.is_acknowledged() {
                start.latest_us = start.latest_us.min(span.returned_us);
            }
        }
    }
    // A process that was killed may have left no line of its challenge.
    for game in dossier.games().filter(|game| game.id.side == Side::Challenger) {
        let unknown = Start { earliest_us: Micros::MIN, latest_us: Micros::MAX };
        starts.entry(game.id.party).or_default().entry(game.id.serial).or_insert(unknown);
    }
    starts
}
