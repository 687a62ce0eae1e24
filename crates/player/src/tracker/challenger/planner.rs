//! Moves a dispute along: from a dissection to a request for the pick, from the pick to the outbox,
//! and from its acknowledgement to the next place.
//!
//! Each move is asked for under the sequence number that the judge gave it. One that is worked out
//! ahead of our games has none until a game gets there.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tollgate_protocol::{
    AnswerNo, Bisection, FIRST_CHALLENGERS, GameParams, Interval, LogTime, PartyKey, PendingMove,
    Refusal, SequenceNo, Transaction, Turn,
};
use tollgate_vm::Graph;

use super::dispute::{Dispute, Game, GameState, NextMove, Place, PlaceNo};
use super::followers::{Advice, Followers};
use super::overheard::{Dissection, EarlyEvents};
use crate::tracker::outbox::Outbox;
use crate::{Arrival, Line, PartyNo, Request, Strategy};

/// A larger crowd is likely to be among the first on any answer, and its keys make a long request.
pub(super) const MOST_NAMED_CHALLENGERS: usize = 64;

/// A game's place in the outbox. Moves that are owed go first: by when they fell due, and then as the
/// judge counted them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Queued {
    is_follower: bool,
    since: LogTime,
    sequence: Option<SequenceNo>,
    answer: AnswerNo,
}

/// All that the disputes of one game tracker share.
pub(super) struct Planner {
    graph: Graph,
    settings: GameParams,
    pub strategy: Arc<dyn Strategy>,
    /// Whether the feed is asked to leave out the rounds of brisk games that we only follow.
    pub is_told_late: bool,
    pub overheard: EarlyEvents,
    pub followers: Followers,
    pub moves: Outbox<Queued>,
    pub requests: VecDeque<Request>,
    /// Kept only if somebody asks for them.
    pub arrivals: Option<VecDeque<Arrival>>,
    pub now: LogTime,
}

impl Planner {
    pub fn new(
        parties: usize,
        graph: Graph,
        settings: GameParams,
        strategy: Arc<dyn Strategy>,
    ) -> Self {
        let would_wait = strategy.stagger_ms(FIRST_CHALLENGERS, settings.response_window_ms) > 0;
        Self {
            graph,
            settings,
            is_told_late: would_wait && parties <= MOST_NAMED_CHALLENGERS,
            followers: Followers::new(strategy.clone(), settings.response_window_ms),
            strategy,
            overheard: EarlyEvents::default(),
            moves: Outbox::new(parties),
            requests: VecDeque::new(),
            arrivals: None,
            now: LogTime(0),
        }
    }

    pub fn bisection(&self) -> Bisection<'_> {
        Bisection::new(&self.graph, self.settings.arity)
    }

    /// How long a game may stand still before the judge is asked. It leaves most of the response
    /// window for the move, should that turn out to have been owed all along.
    pub fn patience_ms(&self) -> u64 {
        self.settings.response_window_ms / 4
    }

    /// How soon a challenge that could not be afforded may be tried again.
    pub fn retry_ms(&self) -> u64 {
        self.patience_ms() / 4
    }

    pub fn note_arrival(&mut self, party: PartyNo, answer: AnswerNo, sequence: SequenceNo) {
        if let Some(arrivals) = &mut self.arrivals {
            arrivals.push_back(Arrival { party, answer, sequence });
        }
    }

    /// A dispute in which we have no game yet.
    pub fn open(&self, answer: AnswerNo) -> Dispute {
        let mut dispute = Dispute::new(answer);
        dispute.called = self.overheard.call(answer);
        dispute.review_at = self.now.after(self.patience_ms());
        dispute
    }

    /// Gives a challenger a game, unless it has one. Says whether it is new.
    pub fn admit(
        &mut self,
        dispute: &mut Dispute,
        (party, key): (PartyNo, PartyKey),
        interval: Interval,
        round: u8,
        state: GameState,
    ) -> bool {
        let Err(index) = dispute.game_of(party) else { return false };
        let place = self.reach(dispute, self.strategy.line(key, dispute.answer), interval, round);
        let game = Game {
            party,
            place,
            ahead: 0,
            state,
            is_follower: false,
            is_pressed: false,
            resumes: false,
            is_hopeless: false,
        };
        dispute.games.insert(index, game);
        true
    }

    /// The place at `interval` on `line`. If it is new, its move is asked for as soon as can be.
    pub fn reach(
        &mut self,
        dispute: &mut Dispute,
        line: Line,
        interval: Interval,
        round: u8,
    ) -> PlaceNo {
        if let Some(place) = dispute.find_place(line, interval) {
            return place;
        }
        let place = dispute.add_place(line, interval, round);
        if interval.lone_step().is_some() {
            self.ask(dispute, place, Turn::Prove);
        } else {
            self.recall_dissection(dispute, place);
        }
        place
    }

    /// The judge has said that a game is at `place`, and owes the move there under `sequence`. With
    /// none, the game came before the dissection.
    pub fn counted(
        &mut self,
        dispute: &mut Dispute,
        party: PartyNo,
        place: PlaceNo,
        sequence: Option<SequenceNo>,
    ) {
        self.note_arrival(party, dispute.answer, sequence.unwrap_or_default());
        let (at, came) = (&mut dispute[place], sequence.unwrap_or(SequenceNo(0)));
        let reached = Some(at.reached.map_or(came, |first| first.min(came)));
        // No move is owed before its dissection.
        let dissected = sequence.map_or(at.dissected, |owed| owed.min(at.dissected));
        if (reached, dissected) == (at.reached, at.dissected) {
            return;
        }
        (at.reached, at.dissected) = (reached, dissected);
        dispute.has_begun = true;
        let at @ &Place { line, interval, .. } = &dispute[place];
        if let (NextMove::Undecided, Some(sequence)) = (&at.next_move, at.sequence()) {
            self.requests.push_back(Request::Promote(line, dispute.answer, interval, sequence));
        }
        self.recall_dissection(dispute, place);
    }

    fn recall_dissection(&mut self, dispute: &mut Dispute, place: PlaceNo) {
        let interval = dispute[place].interval;
        if dispute.wants_dissection(place)
            && let Some(dissection) = self.overheard.get(dispute.answer, interval)
        {
            self.dissected(dispute, interval, &dissection);
        }
    }

    /// Takes in a dissection. Says whether any place was waiting for it.
    pub fn dissected(
        &mut self,
        dispute: &mut Dispute,
        interval: Interval,
        dissection: &Dissection,
    ) -> bool {
        let is_waiting = |&place: &PlaceNo| dispute.wants_dissection(place);
        let waiting: Vec<_> = dispute.places_at(interval).filter(is_waiting).collect();
        for &place in &waiting {
            dispute[place].dissected = dissection.sequence;
            self.ask(dispute, place, Turn::Pick(dissection.roots.clone()));
        }
        !waiting.is_empty()
    }

    /// Takes in the move for a place, and sends on their way the games that were waiting for it.
    pub fn decided(&mut self, dispute: &mut Dispute, place: PlaceNo, transaction: Transaction) {
        let Place { line, interval, round, next_move: NextMove::Undecided, .. } = dispute[place]
        else {
            return;
        };
        dispute[place].next_move = if let Transaction::Pick { segment, .. } = transaction {
            let next = self.bisection().segment(interval, segment);
            let next = next.expect("a strategy picks one of the interval's segments");
            NextMove::Pick(transaction, self.reach(dispute, line, next, round + 1))
        } else {
            dispute.has_proof = true;
            NextMove::Proof(transaction)
        };
        dispute.decided_at = self.now;
        for game in &mut dispute.games {
            if (game.place, game.state) == (place, GameState::Waiting) {
                game.state = GameState::Holding(self.now);
            }
        }
        self.reconsider(dispute);
    }

    /// One of our challenges has had its outcome. A proof may have been waiting for the last.
    pub fn challenge_answered(&mut self, dispute: &mut Dispute) {
        dispute.unanswered_challenges = dispute.unanswered_challenges.saturating_sub(1);
        if dispute.unanswered_challenges == 0 && dispute.has_proof {
            dispute.decided_at = self.now;
            self.reconsider(dispute);
        }
    }

    /// Looks again at every game that stays behind.
    pub fn reconsider(&mut self, dispute: &mut Dispute) {
        (0..dispute.games.len()).for_each(|index| self.consider(dispute, index));
    }

    fn consider(&mut self, dispute: &mut Dispute, index: usize) {
        let game @ Game { state: GameState::Holding(since), .. } = dispute.games[index] else {
            return;
        };
        if let Advice::Stay(until) = self.followers.advise(dispute, game, since, self.now) {
            self.followers.set_alarm(dispute, until);
        } else {
            dispute.games[index].state = GameState::Queued;
            let (sequence, answer) = (dispute[game.place].sequence(), dispute.answer);
            let queued = Queued { is_follower: game.is_follower, since, sequence, answer };
            self.moves.push(game.party, self.now, queued);
        }
    }

    /// The judge has said that a challenger is a follower at `top`. The call may have overtaken that.
    pub fn enrolled(&mut self, dispute: &mut Dispute, index: usize, top: PlaceNo, ahead: u32) {
        if dispute.called.is_some() {
            self.counted(dispute, dispute.games[index].party, top, dispute.called);
        } else {
            dispute.has_begun = true;
            if self.is_told_late {
                let wait_ms = self.settings.response_window_ms + self.patience_ms();
                dispute.public_by = self.now.after(wait_ms);
            }
            self.recall_dissection(dispute, top);
        }
        dispute.games[index].is_follower = dispute.called.is_none();
        self.wait_at(dispute, index, top, ahead);
    }

    /// The judge has called the followers, who owe their picks under `sequence`.
    pub fn called(&mut self, dispute: &mut Dispute, sequence: SequenceNo) {
        dispute.called = Some(sequence);
        for index in 0..dispute.games.len() {
            let game = &mut dispute.games[index];
            let Game { party, place, state, .. } = *game;
            let was_follower = mem::take(&mut game.is_follower);
            if was_follower && matches!(state, GameState::Holding(_) | GameState::Queued) {
                game.state = GameState::Holding(self.followers.heard_at);
            }
            // One that has acted as if called since a gap in the feed has had no number either.
            if was_follower || (state == GameState::Waiting && dispute[place].round == 0) {
                self.counted(dispute, party, place, Some(sequence));
                self.consider(dispute, index);
            }
        }
    }

    /// The judge has said that a game is at `place`.
    pub fn arrived(&mut self, dispute: &mut Dispute, index: usize, place: PlaceNo, ahead: u32) {
        dispute.games[index].is_follower = false;
        self.wait_at(dispute, index, place, ahead);
    }

    fn wait_at(&mut self, dispute: &mut Dispute, index: usize, place: PlaceNo, ahead: u32) {
        let game = &mut dispute.games[index];
        *game = Game { place, ahead, state: GameState::Waiting, ..*game };
        match dispute[place].next_move {
            NextMove::Pick(..) | NextMove::Proof(_) => {
                dispute.games[index].state = GameState::Holding(self.now);
                self.consider(dispute, index);
            }
            NextMove::Undissected if dispute.is_catching_up && ahead > 0 => {
                (dispute.review_at, dispute.is_catching_up) = (self.now, false);
            }
            NextMove::Undissected | NextMove::Undecided => {}
        }
    }

    /// The next party's moves.
    pub fn poll_moves(
        &mut self,
        disputes: &mut FxHashMap<AnswerNo, Dispute>,
    ) -> Option<(PartyNo, Vec<Transaction>)> {
        self.moves.poll(|party, Queued { since, answer, .. }, transactions| {
            let Some(dispute) = disputes.get_mut(&answer) else { return };
            let is_queued = |&index: &usize| dispute.games[index].state == GameState::Queued;
            let Some(index) = dispute.game_of(party).ok().filter(is_queued) else { return };
            // The others may have moved on while this game was in the outbox.
            match self.followers.advise(dispute, dispute.games[index], since, self.now) {
                Advice::MakeAll => dispute.write_moves(index, usize::MAX, transactions),
                Advice::MakeOne => dispute.write_moves(index, 1, transactions),
                Advice::Stay(until) => {
                    dispute.games[index].state = GameState::Holding(since);
                    self.followers.set_alarm(dispute, until);
                }
            }
        })
    }

    /// Sends again the moves that the judge was too busy for.
    pub fn resend(&mut self, answer: AnswerNo, game: &mut Game, delay_ms: u64) {
        // It has waited for the others once already.
        game.ahead = 0;
        game.state = GameState::Queued;
        let queued = Queued { is_follower: false, since: self.now, sequence: None, answer };
        self.moves.push(game.party, self.now.after(delay_ms), queued);
    }

    pub fn report(&mut self, party: PartyNo, answer: AnswerNo, refusal: Refusal) {
        self.requests.push_back(Request::Report(party, answer, refusal));
    }

    fn ask(&mut self, dispute: &mut Dispute, place: PlaceNo, turn: Turn) {
        let Place { line, interval, round, .. } = dispute[place];
        let sequence = dispute[place].sequence();
        // Each of a crowd has its own deadline, so the feed gives none. The order is all that matters.
        let pending_move = PendingMove {
            answer: dispute.answer,
            interval,
            round,
            turn,
            deadline: None,
            sequence,
            grace_ms: 0,
            is_lodged: false,
            is_following: false,
        };
        dispute[place].next_move = NextMove::Undecided;
        self.requests.push_back(Request::Respond(line, pending_move));
    }
}
