//! What a mirror's archive copies of a dispute's tree. No party needs it, so it is not on the wire.

use std::sync::Arc;

use tollgate_game_tree::{Assertion, PlayerId};
use tollgate_protocol::{
    AnswerNo, AssertionNo, Fingerprint, HistoryRound, LogTime, PartyKey, Root, Sealed, Side,
};

use super::games::{LAST_ASSERTION, imported_assertion, newest_assertion};
use crate::disputes::players::{account, defender_id, stance_key, standby_id};
use crate::rows::Key;
use crate::{Rules, Store};

/// [`Rules::next_move`] looks at no more owed moves than this.
const MOST_OWED_MOVES: usize = 16;

/// One assertion, with all that the state keeps for it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AssertionCopy {
    /// The assertion that it replies to, and the segment of that which it picks. A claim has none.
    pub reply: Option<(AssertionNo, u8)>,
    /// How many moves lead from the challenge to it.
    pub moves: u8,
    /// What it asserts.
    pub round: HistoryRound,
    /// Who stated it first. A standby's moves are its server's.
    pub poster: PartyKey,
    /// Whether it was made in the server's own game, and not in its standby's.
    pub is_servers_own: bool,
    /// Its fingerprints at the cuts. A challenge and a single step have none, and those of a settled
    /// answer are dropped.
    pub dissection: Arc<[Fingerprint]>,
    /// The proof of its step, with the root that the run starts with.
    pub proof: Option<(Root, Sealed<Arc<[u8]>>)>,
}

/// A move that a dispute waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NextMove {
    /// Who owes it. A standby's moves are its server's.
    pub party: PartyKey,
    /// The side that it plays.
    pub side: Side,
    /// The last moment for it.
    pub deadline: LogTime,
    /// Whether the dispute has deferred work, which may make the move needless with no event.
    pub is_provisional: bool,
}

impl<S: Store> Rules<S> {
    /// An assertion on an answer that is not pruned. They are numbered from 0, with none left out.
    pub fn assertion(&self, answer: AnswerNo, no: AssertionNo) -> Option<AssertionCopy> {
        let state = &self.state;
        self.unpruned(answer, |dispute| {
            let assertion = self.read(dispute, || dispute.assertion(no))?;
            let round = self.round(dispute, assertion);
            self.read(dispute, || {
                let poster = dispute.player(assertion.poster)?;
                let dissection =
                    assertion.dissection().map(|it| state.find_dissection(dispute, it));
                let proof = if assertion.is_proven { state.proof(dispute, no)? } else { None };
                Ok(AssertionCopy {
                    reply: assertion.reply.map(|reply| (reply.to, reply.segment)),
                    moves: assertion.depth.saturating_sub(Assertion::CHALLENGE_DEPTH),
                    round,
                    poster: state.ledger[account(assertion.poster)].key,
                    is_servers_own: poster
                        .is_some_and(|it| it.id == defender_id(dispute.answer.server, it.contest)),
                    dissection: dissection.transpose()?.flatten().unwrap_or_default(),
                    proof: proof.map(|proof| (dispute.answer.start_root, proof)),
                })
            })
        })?
    }

    /// The last assertion that one game has backed or has had to answer. If an upgrade had the game
    /// start again, the one that it had come to by then is given too.
    pub fn newest_assertions(
        &self,
        answer: AnswerNo,
        party: PartyKey,
        side: Side,
        serial: u32,
    ) -> Vec<AssertionNo> {
        let found = self.unpruned(answer, |dispute| {
            let id = PlayerId { party: self.state.ledger.find(party)?.0, side, serial };
            let player = self.read(dispute, || dispute.player(id))??;
            let imported = self.read(dispute, || imported_assertion(dispute, &player))?;
            let newest = self.read(dispute, || newest_assertion(dispute, &player))?;
            Some(imported.into_iter().chain([newest]).map(|it| it.no).collect())
        });
        found.flatten().unwrap_or_default()
    }

    /// The move that the server owes on an answer, or else one that another player owes.
    pub fn next_move(&self, answer: AnswerNo) -> Option<NextMove> {
        self.unpruned(answer, |dispute| {
            let (server, claim) = (dispute.answer.server, dispute.tree.contest()?.claim);
            let servers = stance_key(defender_id(server, claim), claim)
                ..=stance_key(standby_id(server, claim), LAST_ASSERTION);
            let (deadline, id) = [servers, 0..=Key::MAX].into_iter().find_map(|keys| {
                let owing = dispute.stances.iter_owing(&self.store, keys).take(MOST_OWED_MOVES);
                let needed = |stance| self.read(dispute, || self.owed_move(dispute, stance))?;
                owing.filter_map(|stance| Some((needed(stance)?.deadline?, stance.player))).min()
            })?;
            Some(NextMove {
                party: self.state.ledger[account(id)].key,
                side: id.side,
                deadline,
                is_provisional: !dispute.tasks.is_empty(),
            })
        })?
    }
}
