//! What the judge says, by its feed and in its replies, and what is to be sent to it.

use std::collections::BTreeSet;
use std::mem;

use tollgate_protocol::{
    AnswerNo, AssertionNo, AssertionView, By, Event, FIRST_CHALLENGERS, LateServer, LogTime, Move,
    Outcome, PendingMove, Scope, Side, StepProof, Topics, Transaction, Turn,
};

use super::dispute::Dispute;
use super::games::{Game, Stage};
use super::moves::Demand;
use super::request::{Arrival, PartyNo, Request};
use super::state::{GameTracker, Role};
use crate::Line;

/// A larger crowd is likely to be among the first on any answer, and its keys make a long request.
const MOST_NAMED_WATCHERS: usize = 64;

impl GameTracker {
    /// The part of the feed that it needs.
    pub fn topics(&self) -> Topics {
        let keys = BTreeSet::from_iter(self.keys.iter().copied());
        match &self.role {
            Role::Servers => Topics { servers: keys, ..Topics::default() },
            Role::Standby(servers) => Topics { servers: servers.clone(), ..Topics::default() },
            Role::Watchers { lot } => {
                let audits = keys.len() > MOST_NAMED_WATCHERS;
                let auditors = if audits { BTreeSet::new() } else { keys };
                // One that would not wait for the lead needs every assertion at once.
                let waits =
                    self.strategy.stagger_ms(FIRST_CHALLENGERS, self.params.response_window_ms) > 0;
                let challengers = if waits { auditors.clone() } else { BTreeSet::new() };
                let late_servers = lot.is_some();
                Topics {
                    games: true,
                    challengers,
                    audits,
                    auditors,
                    late_servers,
                    ..Topics::default()
                }
            }
        }
    }

    /// The feed has started, or has skipped events. It runs unbroken from `now` on.
    pub fn handle_gap(&mut self, now: LogTime) {
        self.gaps += 1;
        self.gap_at = now;
        self.knows_late_servers = false;
        self.doubt_all_games();
        self.audits.values_mut().for_each(|audit| audit.is_in_doubt = true);
        self.orphans.values_mut().for_each(|orphan| orphan.is_in_doubt = true);
        self.handle_feed_time(now);
        self.handle_time(now);
        self.look_for_games();
        // A challenge that we sent before a crash may still be on its way to the log.
        self.look_at = self.is_watching().then(|| now.after(self.patience_ms()));
    }

    fn doubt_all_games(&mut self) {
        let games = self.disputes.values_mut().flat_map(|dispute| dispute.games.iter_mut());
        games.for_each(|game| game.is_in_doubt = true);
    }

    pub(super) fn look_for_games(&mut self) {
        self.looked_at = self.now;
        let reread = |&party| Request::Reread(party, Scope::From(AnswerNo(0)));
        self.requests.extend(self.parties.values().map(reread));
        self.requests.extend(self.volunteers().then_some(Request::ListLateServers(self.gaps)));
    }

    /// The feed has brought every event from its last gap up to `now`.
    pub fn handle_feed_time(&mut self, now: LogTime) {
        self.heard_until = self.heard_until.max(now);
    }

    /// Log time has reached `now`.
    pub fn handle_time(&mut self, now: LogTime) {
        self.now = self.now.max(now);
        let now = self.now;
        self.moves.handle_time(now);
        self.challenges.handle_time(now);
        self.passes.handle_time(now);
        self.enrolments.handle_time(now);
        self.unpark();
        self.replay_due_orphans();
        while let Some(&(_, answer, at)) = self.alarms.first().filter(|(due, ..)| *due <= now) {
            self.alarms.pop_first();
            match at {
                Some(at) => self.advance_all(answer, at),
                None => self.handle_alarm(answer),
            }
        }
        // The demands of a feed that lags come too late, and so does its news of games that end.
        let is_feed_late = now.since(self.heard_until) > self.patience_ms();
        if !self.disputes.is_empty() && is_feed_late {
            self.look_at.get_or_insert(self.looked_at.after(self.patience_ms()));
        }
        if self.look_at.take_if(|at| *at <= now).is_some() {
            if is_feed_late && self.is_watching() {
                self.doubt_all_games();
            }
            self.look_for_games();
        }
        for (party, answer, at) in mem::take(&mut self.unheard) {
            if self.heard.get(answer, at).is_none() {
                self.doubt(party, answer);
            }
        }
        for (party, answers) in mem::take(&mut self.doubts) {
            let answers =
                Vec::from_iter(answers.into_iter().filter(|it| self.disputes.contains_key(it)));
            self.requests.extend(
                (!answers.is_empty()).then_some(Request::Reread(party, Scope::Only(answers))),
            );
        }
    }

    /// The next event of the feed.
    pub fn handle_event(&mut self, event: &Event) {
        match *event {
            Event::Asserted { answer, ref assertion, .. } => self.hear(answer, assertion.clone()),
            Event::Demanded {
                answer,
                party,
                side,
                assertion,
                deadline,
                sequence,
                is_standbys,
                ..
            } => {
                let party = match &self.role {
                    Role::Standby(servers) => {
                        (is_standbys && servers.contains(&party)).then_some(PartyNo(0))
                    }
                    Role::Servers | Role::Watchers { .. } => self.parties.get(&party).copied(),
                };
                if let Some(party) = party.filter(|_| self.plays(side)) {
                    let clock = (deadline, sequence);
                    self.owe(party, Demand { answer, side, at: assertion, clock, is_fresh: true });
                }
            }
            Event::ServerLate { answer, server, contest } => {
                self.adopt(LateServer { answer, server, contest }, true);
            }
            Event::Called { answer } => {
                self.disputes.entry(answer).and_modify(Dispute::call_backups);
            }
            Event::Dismissed { answer, party, side, by, .. } => {
                match self.parties.get(&party).filter(|_| self.plays(side)) {
                    // The news may be of an earlier game. Only the judge can say.
                    Some(&party) if by == By::Timeout => self.doubt_game(party, answer),
                    Some(&party) => self.leave(party, answer),
                    None => {}
                }
            }
            Event::Cleared { answer, .. } => self.clear(answer),
            Event::Settled { answer, status, .. } => self.close(answer, Some(status)),
            Event::Audit { answer, ref audit, .. } => self.handle_audit(answer, audit),
            Event::Claimed(_) | Event::Noted(_) | Event::Refunded { .. } => {}
        }
    }

    /// The party's game has ended, unless the judge or a later event says that it has one.
    fn doubt_game(&mut self, party: PartyNo, answer: AnswerNo) {
        if let Some(game) = self.disputes.get_mut(&answer).and_then(|it| it.games.get_mut(party)) {
            game.is_in_doubt = true;
            self.doubt(party, answer);
        }
    }

    /// A server that challenges does so with a watcher's game tracker.
    fn plays(&self, side: Side) -> bool {
        side == Side::Server || self.is_watching()
    }

    /// A stranger may name any key as its standby. Its game would take time that no deadline of ours allows
    /// for, and would take the place of our challenge of that answer.
    fn is_ours(&self, pending_move: &PendingMove) -> bool {
        let stands_by_for =
            |server| matches!(&self.role, Role::Standby(it) if it.contains(&server));
        self.plays(pending_move.side) && pending_move.standby_for.is_none_or(stands_by_for)
    }

    fn hear(&mut self, answer: AnswerNo, assertion: AssertionView) {
        let (no, parent) = (assertion.no, assertion.parent);
        self.heard.insert(answer, assertion);
        self.note_reply(answer, no, parent);
        self.advance_all(answer, no);
        self.advance_all(answer, parent);
        self.steer_all(answer);
    }

    /// A contest is over, and so are our games as defenders.
    fn clear(&mut self, answer: AnswerNo) {
        self.heard.forget(answer);
        let was_orphan = self.orphans.remove(&answer).is_some();
        let games = self.disputes.get(&answer).into_iter().flat_map(|it| it.games.iter());
        let defenders = games.filter(|game| game.side == Side::Server).map(|game| game.party);
        let defenders = BTreeSet::from_iter(defenders);
        if was_orphan && defenders.is_empty() {
            self.forget_replay(answer);
        }
        // A reply may have told of the next contest already.
        defenders.into_iter().for_each(|party| self.doubt_game(party, answer));
    }

    /// Some of the moves that a party owes. It says nothing of the party's other games.
    pub fn handle_owed_moves(&mut self, party: PartyNo, moves: Vec<PendingMove>) {
        self.take_in(party, moves);
    }

    /// A page of the judge's reply to a [`Request::Reread`] of all a party's games.
    /// [`handle_pending_moves`](Self::handle_pending_moves) must end the list before another begins.
    pub fn handle_page_of_games(&mut self, party: PartyNo, moves: Vec<PendingMove>) {
        let open = self.take_in(party, moves);
        self.listed.entry(party).or_default().extend(open);
    }

    /// Gives the answers on which the party has games.
    fn take_in(&mut self, party: PartyNo, moves: Vec<PendingMove>) -> BTreeSet<AnswerNo> {
        let mut open = BTreeSet::new();
        for pending_move in moves {
            if !self.settled.contains(pending_move.answer) && self.is_ours(&pending_move) {
                open.extend((pending_move.turn != Turn::Audit).then_some(pending_move.answer));
                self.handle_pending_move(party, pending_move);
            }
        }
        open
    }

    /// The judge's reply to a [`Request::Reread`], or what is left of it after the earlier
    /// [pages](Self::handle_page_of_games).
    pub fn handle_pending_moves(&mut self, party: PartyNo, scope: &Scope, moves: Vec<PendingMove>) {
        let mut open = self.take_in(party, moves);
        if matches!(scope, Scope::From(_)) {
            open.append(&mut self.listed.remove(&party).unwrap_or_default());
        }
        // A challenger that is wrongly taken to be out challenges again, and is told that it is not. A
        // defender would drop a demand that is newer than the reply.
        let was_asked = matches!(scope, Scope::Only(_));
        let has_ended = |answer: &AnswerNo| {
            let game = self.disputes.get(answer).and_then(|dispute| dispute.games.get(party));
            let is_unlisted = |game: &&Game| {
                !open.contains(answer) && !matches!(game.stage, Stage::Challenging(_))
            };
            game.filter(is_unlisted)
                .is_some_and(|it| it.is_in_doubt || (was_asked && it.side == Side::Challenger))
        };
        let mut ended: Vec<_> = match scope {
            Scope::Only(asked) => asked.iter().copied().filter(has_ended).collect(),
            Scope::From(_) => self.disputes.keys().copied().filter(has_ended).collect(),
        };
        ended.sort();
        ended.into_iter().for_each(|answer| self.end_game(party, answer));
        if matches!(scope, Scope::From(_)) {
            self.end_doubted_audits(party);
        }
    }

    fn handle_pending_move(&mut self, party: PartyNo, pending_move: PendingMove) {
        let PendingMove { answer, side, assertion: no, interval, deadline, sequence, .. } =
            pending_move;
        let dissection = match pending_move.turn {
            Turn::Audit => return self.owe_audit(party, answer, sequence.unwrap_or_default()),
            Turn::Reply(dissection) => Some(dissection),
            Turn::Prove => Some([].into()),
            Turn::Wait => None,
        };
        let is_known = self.disputes.get(&answer).and_then(|it| it.games.get(party));
        let is_new = is_known.is_none_or(|game| matches!(game.stage, Stage::Challenging(_)));
        let is_backup = pending_move.following.is_some() && side == Side::Challenger;
        let game = self.open_game(party, answer, side);
        let was_backup = game.is_backup;
        if is_new {
            // The judge does not say who was first, so our own games line up in order.
            game.stage = Stage::Playing;
            game.ahead = party.0 + u32::from(is_backup);
            // The reply may be older than news of that game's end.
            if side == Side::Challenger {
                self.doubt(party, answer);
            }
        }
        // A backup is shown the challenge, or the server's reply to that. Nobody else needs the parent.
        let parent = pending_move.following.filter(|_| is_backup).unwrap_or(AssertionNo(u32::MAX));
        if let Some(dissection) = dissection.filter(|_| self.heard.get(answer, no).is_none()) {
            let side = if side == Side::Server { Side::Challenger } else { Side::Server };
            self.heard.insert(
                answer,
                AssertionView { no, parent, segment: 0, side, interval, dissection },
            );
        }
        if let Some(clock) = deadline.zip(sequence) {
            self.owe(party, Demand { answer, side, at: no, clock, is_fresh: false });
        } else if is_backup && (is_new || was_backup) {
            self.add_backup(party, answer, parent);
        }
    }

    /// The move for a [`Request::Respond`].
    pub fn handle_move(&mut self, line: Line, transaction: Transaction) {
        match transaction {
            Transaction::Pass { answer, .. } | Transaction::Challenge { answer, .. } => {
                self.replayed(answer, transaction);
            }
            Transaction::Move(Move { answer, reply_to: at, .. })
            | Transaction::Prove { answer, assertion: at, .. } => {
                self.solved(line, answer, at, transaction)
            }
            _ => {}
        }
    }

    /// The same for a challenger's pick of a single step, with the `proof` of that step. The two are sent
    /// together where they can be, which saves the game a round trip.
    pub fn handle_last_pick(&mut self, line: Line, pick: Transaction, proof: Box<StepProof>) {
        if let Transaction::Move(Move { answer, reply_to, .. }) = pick
            && let Some(dispute) = self.disputes.get_mut(&answer)
        {
            dispute.early_proof = Some(((reply_to, line), proof));
        }
        self.handle_move(line, pick);
    }

    /// What became of a transaction from [`poll_transactions`](Self::poll_transactions). Each must
    /// come back exactly once; [`Refusal::Busy`](tollgate_protocol::Refusal::Busy) has it sent again.
    pub fn handle_outcome(&mut self, party: PartyNo, transaction: Transaction, outcome: Outcome) {
        match transaction {
            Transaction::ChallengeMany { answers, .. } => {
                self.challenged_many(party, &answers, outcome)
            }
            Transaction::ChallengeAgain { answer, .. } => self.challenged(party, answer, outcome),
            Transaction::Move(Move { answer, reply_to: at, .. }) => {
                self.moved(party, answer, at, outcome)
            }
            Transaction::Prove { answer, assertion: at, .. } => {
                self.proved(party, (answer, at), &transaction, outcome)
            }
            Transaction::StandBy { answer, contest } | Transaction::Defend { answer, contest } => {
                self.enrolled(party, answer, contest, outcome)
            }
            Transaction::Pass { answer, .. } => self.passed(party, answer, outcome),
            _ => {}
        }
    }

    /// The next thing to have done.
    pub fn poll_request(&mut self) -> Option<Request> {
        self.requests.pop_front()
    }

    /// The next news of who owes the moves that are asked for.
    pub fn poll_arrival(&mut self) -> Option<Arrival> {
        self.arrivals.as_mut()?.pop_front()
    }

    /// The next transactions for a party to send, in order.
    pub fn poll_transactions(&mut self) -> Option<(PartyNo, Vec<Transaction>)> {
        let timed = self.poll_moves().or_else(|| self.poll_enrolments());
        timed.or_else(|| self.poll_passes()).or_else(|| self.poll_challenges())
    }

    /// How many answers it has games on.
    pub fn open_answers(&self) -> usize {
        self.disputes.len()
    }

    /// Whether nothing in it waits for a time, so that it need be told the time only with events.
    pub fn is_idle(&self) -> bool {
        self.disputes.is_empty()
            && self.audits.is_empty()
            && self.lots.is_empty()
            && self.orphans.is_empty()
    }
}
