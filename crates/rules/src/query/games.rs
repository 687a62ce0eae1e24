//! Queries about games: their verdicts, their histories, and the moves that they owe.

use std::iter;
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use tollgate_game_tree::{Assertion, Ending, PlayerId, Standing};
use tollgate_protocol::{
    AnswerNo, AssertionNo, GameHistory, GameView, HistoryRound, LateServer, OwedMoves, Page,
    PartyKey, PendingMove, Refusal, Scope, Sealed, SequenceNo, Side, Status, Turn, Verdict,
};

use super::{PAGE_UNITS, account_from, page};
use crate::disputes::dispute::Dispute;
use crate::disputes::duel::Duel;
use crate::disputes::players::{Player, Stance, account, defender_id, player_key, stance_key};
use crate::rows::Item;
use crate::rows::numbers::AccountNo;
use crate::{Rules, Store};

pub(super) const LAST_ASSERTION: AssertionNo = AssertionNo(u32::MAX);

/// What a move costs of a page, if it comes with a dissection.
const REPLY_UNITS: usize = 5;
/// How many later pages a page of owed moves marks out.
const PAGES_AHEAD: usize = 32;

impl<S: Store> Rules<S> {
    /// A page of all games but the server's own. Its cursor is a player's key.
    pub(super) fn games(&self, dispute: &Dispute, from: u64) -> Page<GameView> {
        let players = dispute.players.iter_from(&self.store, from.into()).copied();
        let backups = dispute.backups.iter_from(account_from(from >> 32));
        let backups = backups.filter(|backup| player_key(backup.id) >= from);
        let players = players.merge_by(backups, |player, backup| player.key() < backup.key());
        page(players.map(|player| (player_key(player.id), player)), |player| {
            let is_servers = player.id == defender_id(dispute.answer.server, player.contest);
            (1, (!is_servers).then(|| self.game(dispute, &player)).flatten())
        })
    }

    fn game(&self, dispute: &Dispute, player: &Player) -> Option<GameView> {
        let side = player.id.side;
        let opponent = if side == Side::Server { Side::Challenger } else { Side::Server };
        let is_defending = side == Side::Server && player.standing == Standing::Playing;
        let mut release = None;
        if is_defending && !dispute.tree.is_in_play(player) {
            release = self.read(dispute, || self.state.ending(dispute, player.contest))?;
        }
        let standing = release.map_or(player.standing, Standing::Ended);
        let verdict = match (standing, dispute.answer.settled) {
            (Standing::Ended(Ending::Lost(by)), _) => Some(Verdict { winner: opponent, by }),
            (Standing::Ended(Ending::Won(by)), _) => Some(Verdict { winner: side, by }),
            // A task has yet to release it, or it is a backup.
            (Standing::Playing | Standing::Backup, Status::Overturned(by))
                if side == Side::Challenger =>
            {
                Some(Verdict { winner: side, by })
            }
            _ => None,
        };
        let newest = self.read(dispute, || newest_assertion(dispute, player))?;
        let imported = self.read(dispute, || imported_assertion(dispute, player))?;
        let moves = |at: &Assertion| at.depth.saturating_sub(Assertion::CHALLENGE_DEPTH);
        Some(GameView {
            party: self.state.ledger[account(player.id)].key,
            side,
            serial: player.id.serial,
            moves: moves(newest).saturating_add(imported.map_or(0, moves)),
            // A volunteer that has not been called backs only the claim, and is at the challenge.
            newest: newest.no.max(AssertionNo(player.contest.0 + 1)),
            interval: newest.span.interval,
            verdict,
            is_excused: standing == Standing::Ended(Ending::Excused),
            fees: dispute.fees_of(player),
        })
    }

    pub(super) fn game_history(&self, no: AnswerNo, challenger: PartyKey) -> Option<GameHistory> {
        let challenger = self.state.ledger.find(challenger)?;
        self.unpruned(no, |dispute| {
            let player = self.read(dispute, || dispute.last_challenge(challenger))??;
            let newest = self.read(dispute, || newest_assertion(dispute, &player))?;
            let fetch = |no| self.read(dispute, || dispute.assertion(no));
            let path = |last| iter::successors(last, |it: &&Assertion| fetch(it.parent()?));
            let imported = self.read(dispute, || imported_assertion(dispute, &player))?;
            let path = path(Some(newest)).chain(path(imported));
            let round = |at| self.round(dispute, at);
            let mut rounds: Vec<_> = path.filter(|it| it.reply.is_some()).map(round).collect();
            rounds.reverse();
            Some(GameHistory {
                game: self.game(dispute, &player)?,
                start_root: dispute.answer.start_root,
                rounds,
                proof: self.read(dispute, || self.state.proof(dispute, newest.no))?,
            })
        })?
    }

    pub(super) fn step_proof(
        &self,
        answer: AnswerNo,
        no: AssertionNo,
    ) -> Option<Sealed<Arc<[u8]>>> {
        self.unpruned(answer, |dispute| self.read(dispute, || self.state.proof(dispute, no))?)?
    }

    pub(super) fn late_servers(&self, from: AnswerNo) -> Page<LateServer> {
        let late = |dispute: &Dispute| {
            let contest = dispute.tree.contest().filter(|it| it.server.is_some())?.claim;
            let (answer, server) =
                (dispute.answer.no, self.state.ledger[dispute.answer.server].key);
            dispute.is_server_late.then_some(LateServer { answer, server, contest })
        };
        page(self.dispute_cache.live(from).map(|no| (no.0, no)), |no| {
            (1, self.dispute_cache.read_if(&self.store, no, |_| false, late).flatten())
        })
    }

    pub(super) fn pending_moves(&self, party: PartyKey, scope: &Scope) -> Page<PendingMove> {
        let party = self.state.ledger.find(party);
        let read = |no| {
            let party = party.filter(|_| self.dispute_cache.is_live(no));
            let read = |party| {
                let plays = |duel: &Duel| {
                    party == duel.answer.server
                        || duel.has_challenger(party)
                        || self.state.is_standby(&duel.answer, party)
                };
                let moves = |it: &Dispute| self.pending_moves_in(it, party, None);
                self.dispute_cache.read_if(&self.store, no, plays, moves)
            };
            let (passed_over, moves) = party.and_then(read).unwrap_or_default();
            let replies = moves.iter().filter(|it| matches!(it.turn, Turn::Reply(_))).count();
            let units = moves.len() + (REPLY_UNITS - 1) * replies;
            (1 + units + passed_over / Stance::PER_PAGE, moves)
        };
        match scope {
            Scope::Only(answers) => page((0..).zip(answers.iter().copied()), read),
            Scope::From(from) => page(self.dispute_cache.live(*from).map(|no| (no.0, no)), read),
        }
    }

    pub(super) fn owed_moves(
        &self,
        party: PartyKey,
        debtor: PartyKey,
        sequences: Range<SequenceNo>,
    ) -> OwedMoves {
        const PAGE_MOVES: usize = PAGE_UNITS / REPLY_UNITS;
        let ledger = &self.state.ledger;
        let Some((party, debtor)) = ledger.find(party).zip(ledger.find(debtor)) else {
            return OwedMoves::default();
        };
        // Later demands are in the feed, and a listing that took them in might never end.
        let end = sequences.end.min(SequenceNo(self.state.head.sequence.0 + 1));
        let mut demands = self.state.demands.of(debtor, sequences.start..end);
        let read = |(sequence, answer, at)| {
            let moves = |it: &Dispute| self.pending_moves_in(it, party, Some(at)).1;
            let moves = self.dispute_cache.read(&self.store, answer, moves)?;
            moves.into_iter().find(|it| it.sequence == Some(sequence))
        };
        let items = demands.by_ref().take(PAGE_MOVES).filter_map(read).collect();
        let starts = demands.step_by(PAGE_MOVES).take(PAGES_AHEAD);
        let mut bounds = Vec::from_iter(starts.map(|(sequence, ..)| sequence));
        if !bounds.is_empty() {
            bounds.push(end);
        }
        OwedMoves { items, bounds }
    }

    /// Also says among how many stances, at most, they were looked for. It may look `only` at one assertion.
    fn pending_moves_in(
        &self,
        dispute: &Dispute,
        party: AccountNo,
        only: Option<AssertionNo>,
    ) -> (usize, Vec<PendingMove>) {
        let answer = &dispute.answer;
        let is_standby = self.state.is_standby(answer, party);
        let players = self.read(dispute, || {
            Ok([dispute.defender(party, is_standby)?, dispute.last_challenge(party)?])
        });
        let players = players.into_iter().flatten().flatten();
        let mut moves = Vec::new();
        let mut passed_over = 0;
        for player in players.filter(|player| dispute.tree.is_in_play(player)) {
            let owner = account(player.id);
            let standby_for = (owner != party).then(|| self.state.ledger[owner].key);
            let owed = self.pending_moves_of(dispute, &player, only).into_iter();
            let allowance_ms = self.volunteers_allowance_ms(dispute, &player);
            moves.extend(owed.map(|owed| PendingMove { standby_for, allowance_ms, ..owed }));
            let contest = dispute.tree.contest();
            // Against the server alone, a challenger has only one path.
            if player.id.side == Side::Server || contest.is_some_and(|it| it.server.is_none()) {
                passed_over = dispute.assertions.len() as usize;
            }
        }
        if let Some((debt, sequence)) = self.state.audit_owed_by(answer, party) {
            moves.push(PendingMove {
                answer: answer.no,
                side: Side::Challenger,
                assertion: AssertionNo::default(),
                interval: self.state.bisection(answer.model).whole(answer.lengths),
                turn: Turn::Audit,
                deadline: Some(debt.deadline),
                sequence: Some(sequence),
                following: None,
                standby_for: None,
                allowance_ms: None,
            });
        }
        (passed_over, moves)
    }

    /// Never more than it has when it is called, however much has grown back since it enrolled.
    fn volunteers_allowance_ms(&self, dispute: &Dispute, player: &Player) -> Option<u64> {
        let defence = player.deposit.defence()?;
        let settings = &self.state.genesis.settings;
        let left_ms = defence.allowance.allowance.left_ms(settings, self.state.head.now);
        let is_servers = player.id == defender_id(dispute.answer.server, player.contest);
        (!is_servers).then(|| left_ms.min(settings.standby_allowance_ms()))
    }

    /// The moves that a player in play owes. With none, any but the server is told that it waits.
    fn pending_moves_of(
        &self,
        dispute: &Dispute,
        player: &Player,
        only: Option<AssertionNo>,
    ) -> Vec<PendingMove> {
        let id = player.id;
        let (first, last) = only.map_or((player.contest, LAST_ASSERTION), |at| (at, at));
        let keys = stance_key(id, first)..=stance_key(id, last);
        let owing = dispute.stances.iter_owing(&self.store, keys);
        let owed = |stance| self.read(dispute, || self.owed_move(dispute, stance)).flatten();
        let mut moves: Vec<_> = owing.filter_map(owed).collect();
        let server = dispute.tree.contest().and_then(|contest| contest.server);
        if moves.is_empty() && server != Some(id) {
            moves
                .extend(self.read(dispute, || self.unowed_move(dispute, player, server.is_some())));
        }
        moves
    }

    pub(super) fn owed_move(
        &self,
        dispute: &Dispute,
        stance: &Stance,
    ) -> Result<Option<PendingMove>, Refusal> {
        let at = dispute.assertion(stance.assertion)?;
        let parent = dispute.assertion(at.parent().ok_or(Refusal::OutOfTurn)?)?;
        let demand = stance.debt.and_then(|owed| owed.demand);
        let Some((debt, sequence)) = demand.filter(|_| at.is_live() && parent.is_live()) else {
            return Ok(None);
        };
        Ok(Some(PendingMove {
            deadline: Some(debt.deadline),
            sequence: Some(sequence),
            ..pending_move(dispute, stance.player, at, self.turn_at(dispute, at)?)
        }))
    }

    /// A backup is shown the server's first dissection, to which it may reply.
    fn unowed_move(
        &self,
        dispute: &Dispute,
        player: &Player,
        has_server: bool,
    ) -> Result<PendingMove, Refusal> {
        let is_backup = player.standing == Standing::Backup;
        let mut at = newest_assertion(dispute, player)?;
        let mut turn = Turn::Wait;
        if let Some(child) = at.last_child().filter(|_| is_backup && has_server) {
            at = dispute.assertion(child)?;
            turn = self.turn_at(dispute, at)?;
        }
        let is_following = is_backup || (player.id.side == Side::Server && has_server);
        let following = is_following.then_some(AssertionNo(player.contest.0 + 1));
        Ok(PendingMove { following, ..pending_move(dispute, player.id, at, turn) })
    }

    fn turn_at(&self, dispute: &Dispute, at: &Assertion) -> Result<Turn, Refusal> {
        Ok(match at.dissection() {
            Some(hash) => Turn::Reply(self.state.dissection(dispute, hash)?),
            None if at.is_step() => Turn::Prove,
            None => Turn::Reply(Arc::default()),
        })
    }

    pub(super) fn round(&self, dispute: &Dispute, at: &Assertion) -> HistoryRound {
        HistoryRound {
            side: at.side(),
            span: at.span,
            end_asserted_by: at.end_asserted_by,
            roots: self.read(dispute, || self.state.roots(dispute, at.no)).flatten(),
        }
    }
}

/// The last that a player has backed or has had to answer. A backup is at the challenge.
pub(super) fn newest_assertion<'a>(
    dispute: &'a Dispute,
    player: &Player,
) -> Result<&'a Assertion, Refusal> {
    let stance = dispute.stances.last_up_to(stance_key(player.id, LAST_ASSERTION))?;
    let newest = stance.filter(|stance| stance.player == player.id).map(|it| it.assertion);
    let newest = newest.filter(|&no| no >= player.contest);
    dispute.assertion(newest.unwrap_or(AssertionNo(player.contest.0 + 1)))
}

/// Where a game stood when an upgrade had it start again.
pub(super) fn imported_assertion<'a>(
    dispute: &'a Dispute,
    player: &Player,
) -> Result<Option<&'a Assertion>, Refusal> {
    let Some(last) = dispute.imported.0.checked_sub(1).filter(|&it| it < player.contest.0) else {
        return Ok(None);
    };
    let stance = dispute.stances.last_up_to(stance_key(player.id, AssertionNo(last)))?;
    let stance = stance.filter(|stance| stance.player == player.id);
    stance.map(|stance| dispute.assertion(stance.assertion)).transpose()
}

fn pending_move(dispute: &Dispute, id: PlayerId, at: &Assertion, turn: Turn) -> PendingMove {
    PendingMove {
        answer: dispute.answer.no,
        side: id.side,
        assertion: at.no,
        interval: at.span.interval,
        turn,
        deadline: None,
        sequence: None,
        following: None,
        standby_for: None,
        allowance_ms: None,
    }
}
