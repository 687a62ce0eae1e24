//! What must hold of any answer that anyone reads.

#[cfg(test)]
mod tests;

use tollgate_protocol::{
    AnswerView, By, GameView, LogTime, PartyKey, PendingMove, Receipt, Side, Status, Turn, Verdict,
};

use super::record::Moment;
use super::{History, require};
use crate::scenario::{Kind, STAKE, Scenario, Standby};
use crate::world::Node;

impl History {
    pub(super) fn check_answer(&mut self, scenario: &Scenario, asked: Moment, view: &AnswerView) {
        self.learn_receipt(&view.receipt);
        self.learn_status(view.receipt.answer, view.status);
        self.check_nothing_is_forgotten(asked, view);
        view.games.items.iter().for_each(|game| self.check_game(scenario, view, game));
        self.check_servers_game(scenario, asked, view);
        self.check_standby(scenario, view);
        self.check_refund(view);
        self.check_frontier(scenario, view);
        self.check_audit(scenario, asked, view);
        match view.status {
            Status::Pending => {}
            Status::Final => self.check_final(scenario, view),
            Status::Overturned(by) => {
                self.check_loss(scenario, view, (view.server, Side::Server), by);
                if by == By::Timeout {
                    self.check_orphan(scenario, view);
                }
            }
        }
    }

    fn check_nothing_is_forgotten(&mut self, asked: Moment, view: &AnswerView) {
        let no = view.receipt.answer;
        let moments = (asked, self.moment());
        let standby = self.standby();
        let known = self.answers.entry(no).or_default();
        let story = &mut self.story;
        let was_settled = known.settled.is_some_and(|(_, learned)| learned <= asked);
        let is_settled = view.status != Status::Pending;
        require!(story, Linearizability, is_settled || !was_settled, "{no} is pending again");
        let checked = known.games.check_view(moments, standby, view);
        self.require_durable(no, checked);
    }

    /// Volunteers can save the answer of a server that has lost, so its status would not show the loss.
    fn check_servers_game(&mut self, scenario: &Scenario, asked: Moment, view: &AnswerView) {
        let Receipt { answer: no, claimed_at, .. } = view.receipt;
        let Some(by) = self.answers[&no].games.servers_loss(asked, view) else { return };
        let settings = scenario.genesis.settings;
        let away_ms = self.away_since(Node::SERVER, claimed_at);
        let is_lost_for_good = self.away_since(Node::SERVER, LogTime(u64::MAX)) > 0;
        let spare_ms = settings.allowance_ms.max(settings.response_window_ms / 4);
        let is_excused = by == By::Timeout && (is_lost_for_good || away_ms > spare_ms);
        require!(
            self.story,
            Fairness,
            is_excused || self.hosts[&view.server] != Node::SERVER,
            "the server has lost its own game on {no} by {by}, after being cut off for {away_ms} ms"
        );
    }

    /// An honest standby sends no move for a wrong answer.
    fn check_standby(&mut self, scenario: &Scenario, view: &AnswerView) {
        let no = view.receipt.answer;
        let is_honest = matches!(scenario.standby, Some(Standby::Honest { .. }));
        let backs_a_lie = self.answers[&no].has_standby_moved && !self.is_right(&view.receipt);
        require!(self.story, Fairness, !(is_honest && backs_a_lie), "standby moved for lie {no}");
    }

    /// The party that answers for a game. A standby's game is listed under its server's key, and both can
    /// sign its moves. On a wrong answer for which the standby has sent none, only the server has played.
    fn player_of(&self, view: &AnswerView, game: &GameView) -> PartyKey {
        let is_standbys = game.party == view.server
            && (self.is_right(&view.receipt)
                || self.answers[&view.receipt.answer].has_standby_moved);
        self.standby().filter(|_| is_standbys).unwrap_or(game.party)
    }

    /// Only a challenger pays a refund, and an honest watcher's balance always covers one.
    fn check_refund(&mut self, view: &AnswerView) {
        let (no, payer) = (view.receipt.answer, view.refunded_by);
        let challenges = view.games.items.iter().filter(|game| game.side == Side::Challenger);
        let mut challengers = challenges.map(|game| game.party);
        let is_sound = match payer {
            // It was contradicted after finality, which no honest server can be.
            Some(payer) if payer == view.server && view.status == Status::Final => {
                self.hosts[&payer] != Node::SERVER
            }
            Some(payer) => challengers.any(|challenger| challenger == payer),
            None => {
                !challengers.any(|challenger| Node::WATCHERS.contains(&self.hosts[&challenger]))
            }
        };
        require!(self.story, Conservation, is_sound, "{no} is refunded by {payer:?}: {view:?}");
    }

    pub(super) fn check_pending_move(
        &mut self,
        asked: Moment,
        party: PartyKey,
        pending_move: &PendingMove,
    ) {
        let Some(known) = self.answers.get(&pending_move.answer) else { return };
        let has_ended = known.audit_end.is_some_and(|(_, learned)| learned <= asked);
        let is_stale = pending_move.turn == Turn::Audit && has_ended;
        require!(self.story, Durability, !is_stale, "an ended audit is owed: {pending_move:?}");
        let party = (party, self.has_standby(party));
        let checked = known.games.check_pending_move(asked, party, pending_move);
        self.require_durable(pending_move.answer, checked);
    }

    fn check_game(&mut self, scenario: &Scenario, view: &AnswerView, game: &GameView) {
        let no = view.receipt.answer;
        // The bound includes the step proof, which a view does not count.
        let bound = scenario.bisection().move_bound(view.lengths);
        require!(self.story, RoundBound, game.moves < bound, "{no}: {game:?} is past {bound}");
        if let Some(Verdict { by, .. }) = game.verdict.filter(|it| it.winner != game.side) {
            self.check_loss(scenario, view, (self.player_of(view, game), game.side), by);
        }
        let lets_it_stand =
            game.verdict.is_some_and(|it| game.side == Side::Server || it.winner == Side::Server);
        let is_final = view.status == Status::Final;
        require!(self.story, Finality, lets_it_stand || !is_final, "{no} has {game:?}");
    }

    /// A watcher hears of a late server a replay and over half an allowance ahead. Its lot may take half of the latter.
    /// A seat may be away for its whole allowance before it volunteers.
    fn check_orphan(&mut self, scenario: &Scenario, view: &AnswerView) {
        let Receipt { answer: no, claimed_at, .. } = view.receipt;
        let spare_ms = scenario.genesis.settings.allowance_ms / 6;
        let is_awaited = |node| {
            scenario.first_seats().any(|seat| seat.0 == node)
                && self.is_within_allowance(scenario, node)
                && view.games.items.iter().all(|game| self.hosts[&game.party] != node)
        };
        let is_live =
            |&&node: &&Node| self.away_since(node, claimed_at) <= spare_ms || is_awaited(node);
        // A volunteer is given the time of one replay, so it needs a core to spare.
        let has_time = scenario.party_machine.is_none()
            || matches!(scenario.kind, Kind::Orphans | Kind::Backlogs);
        if let Some(watcher) = scenario
            .watchers
            .iter()
            .find(is_live)
            .filter(|_| has_time && scenario.watchers_volunteer())
        {
            let is_right = self.is_right(&view.receipt);
            require!(
                self.story,
                OpenDefence,
                !is_right,
                "{no} is right, and fell beside {watcher}"
            );
        }
    }

    fn check_final(&mut self, scenario: &Scenario, view: &AnswerView) {
        let Receipt { answer: no, claimed_at, .. } = view.receipt;
        let (age_ms, window_ms) =
            (view.now.since(claimed_at), scenario.genesis.settings.challenge_window_ms);
        require!(self.story, Finality, age_ms >= window_ms, "{no} is final after {age_ms} ms");
        // Only a poor watcher, or one whose moves take its only core, may never find a lie.
        let is_ample = scenario.party_machine.is_none_or(|machine| {
            scenario.kind == Kind::Siege
                || (scenario.watcher_stake >= STAKE && machine.cores.get() > 1)
        });
        let has_means = |node| {
            is_ample || self.has_no_excuse(node, no) || self.could_challenge(scenario, node, no)
        };
        // One that challenged and lost answers for that in `check_loss`.
        let has_played = |node| view.games.items.iter().any(|game| self.hosts[&game.party] == node);
        let was_there = |node| {
            self.is_within_allowance(scenario, node)
                || (!has_played(node)
                    && self.away_since(node, claimed_at) <= scenario.genesis.settings.allowance_ms)
        };
        // Only a seat can count on more than the window.
        let spare_ms = window_ms - scenario.genesis.settings.response_window_ms;
        let was_in_time = |node| self.away_since(node, claimed_at) <= spare_ms;
        let is_watching = |&node: &Node| was_there(node) && was_in_time(node) && has_means(node);
        let is_watched =
            scenario.watchers_check_unasked() && scenario.watchers.iter().any(is_watching);
        let is_right = self.is_right(&view.receipt);
        require!(self.story, Soundness, is_right || !is_watched, "{no} is wrong, and final");
    }

    /// An honest party can lose only to the clock, and only once it has been away for too long. A
    /// server with an honest standby may be away for any time.
    fn check_loss(
        &mut self,
        scenario: &Scenario,
        view: &AnswerView,
        (loser, side): (PartyKey, Side),
        by: By,
    ) {
        let no = view.receipt.answer;
        let node = self.hosts[&loser];
        let has_honest_standby = matches!(scenario.standby, Some(Standby::Honest { .. }));
        let is_honest =
            Node::HONEST_PLAYERS.contains(&node) || (node == Node::STANDBY && has_honest_standby);
        let settings = scenario.genesis.settings;
        let spare_ms = settings.response_window_ms / 4;
        let away_since_claim = |node| self.away_since(node, view.receipt.claimed_at);
        // With no allowance left, a party still has its window.
        let is_past = |allowance_ms| away_since_claim(node) > spare_ms.max(allowance_ms);
        let is_excused = by == By::Timeout
            && match (node, side) {
                // A server has an allowance for each answer, and a volunteer half of one.
                (Node::SERVER, _) => {
                    is_past(settings.allowance_ms)
                        && (!has_honest_standby
                            || away_since_claim(Node::STANDBY)
                                > settings.standby_allowance_ms().max(spare_ms))
                }
                (_, Side::Server) => is_past(settings.standby_allowance_ms()),
                (_, Side::Challenger) => is_past(0) && !self.is_within_allowance(scenario, node),
            };
        let (away_ms, since_ms) = (self.cut_off_ms[node.index()], away_since_claim(node));
        require!(
            self.story,
            Fairness,
            !is_honest || is_excused,
            "{node} has lost on {no} by {by}, after being cut off for {away_ms} ms of log time, \
             {since_ms} of them since its claim"
        );
    }

    pub(super) fn is_within_allowance(&self, scenario: &Scenario, node: Node) -> bool {
        self.cut_off_ms[node.index()] <= scenario.genesis.settings.allowance_ms
    }
}
