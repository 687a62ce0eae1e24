//! What must hold of any answer that anyone reads.

use tollgate_protocol::{
    AnswerView, By, GameView, PartyKey, PendingMove, Receipt, Side, Status, Turn, Verdict,
};

use super::history::Moment;
use super::{History, require};
use crate::scenario::{Kind, STAKE, Scenario, Standby};
use crate::world::Node;

impl History {
    pub(super) fn check_answer(&mut self, scenario: &Scenario, asked: Moment, view: &AnswerView) {
        self.learn_receipt(&view.receipt);
        self.learn_status(view.receipt.answer, view.status);
        self.check_nothing_is_forgotten(asked, view);
        view.games.items.iter().for_each(|game| self.check_game(scenario, view, game));
        self.check_refund(view);
        self.check_audit(scenario, asked, view);
        match view.status {
            Status::Pending => {}
            Status::Final => self.check_final(scenario, view),
            Status::Overturned(by) => self.check_loss(scenario, view, view.server, by),
        }
    }

    /// No page is too short for the games of a simulated answer.
    fn check_nothing_is_forgotten(&mut self, asked: Moment, view: &AnswerView) {
        let no = view.receipt.answer;
        let (known, story) = (&self.answers[&no], &mut self.story);
        let was_settled = known.settled.is_some_and(|(_, learned)| learned <= asked);
        let is_settled = view.status != Status::Pending;
        require!(story, Linearizability, is_settled || !was_settled, "{no} is pending again");
        for (&(challenger, picks), _) in known.moves.iter().filter(|(_, at)| **at <= asked) {
            let shows = |game: &GameView| game.challenger == challenger && game.rounds >= picks;
            let (is_there, party) = (view.games.items.iter().any(shows), self.hosts[&challenger]);
            require!(story, Durability, is_there, "{no} lacks {party}'s move number {picks}");
        }
    }

    /// Only a challenger pays a refund, and an honest watcher's balance always covers one.
    fn check_refund(&mut self, view: &AnswerView) {
        let (no, payer) = (view.receipt.answer, view.refunded_by);
        let mut challengers = view.games.items.iter().map(|game| game.challenger);
        let is_sound = match payer {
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
        let dissection = known.dissections.get(&pending_move.interval);
        let was_made = match pending_move.turn {
            Turn::Dissect | Turn::Wait => dissection.map(|(_, learned)| learned),
            Turn::Audit => known.audit_end.as_ref().map(|(_, learned)| learned),
            Turn::Pick(_) | Turn::Prove => known.moves.get(&(party, pending_move.round + 1)),
        };
        let is_stale = was_made.is_some_and(|learned| *learned <= asked);
        require!(
            self.story,
            Durability,
            !is_stale,
            "an accepted move is owed again: {pending_move:?}"
        );
        if let (Turn::Pick(roots), Some((accepted, _))) = (&pending_move.turn, dissection) {
            require!(
                self.story,
                Durability,
                roots == accepted,
                "other roots are in {pending_move:?}"
            );
        }
    }

    fn check_game(&mut self, scenario: &Scenario, view: &AnswerView, game: &GameView) {
        let (no, bound) = (view.receipt.answer, scenario.bisection().round_bound(view.lengths));
        require!(self.story, RoundBound, game.rounds <= bound, "{no}: {game:?} is past {bound}");
        if game.resumptions > 0 {
            self.check_loss(scenario, view, game.challenger, By::Timeout);
        }
        match game.verdict {
            Some(Verdict { winner: Side::Server, by }) => {
                self.check_loss(scenario, view, game.challenger, by);
            }
            _ => require!(self.story, Finality, view.status != Status::Final, "{no} has {game:?}"),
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
            is_ample || self.last_lie == Some(no) || self.could_challenge(scenario, node, no)
        };
        // One that challenged and lost answers for that in `check_loss`.
        let has_played =
            |node| view.games.items.iter().any(|game| self.hosts[&game.challenger] == node);
        let was_there = |node| {
            self.is_within_allowance(scenario, node)
                || (!has_played(node)
                    && self.away_since(node, claimed_at) <= scenario.genesis.settings.allowance_ms)
        };
        let is_watching = |&node: &Node| was_there(node) && has_means(node);
        let is_watched = scenario.has_volunteers() && scenario.watchers.iter().any(is_watching);
        let is_right = self.is_right(&view.receipt);
        require!(self.story, Soundness, is_right || !is_watched, "{no} is wrong, and final");
    }

    /// An honest party can lose only to the clock, and only once it has been away for too long. A
    /// server with an honest standby may be away for any time, and a lying one may lose in its place.
    fn check_loss(&mut self, scenario: &Scenario, view: &AnswerView, loser: PartyKey, by: By) {
        let (no, node) = (view.receipt.answer, self.hosts[&loser]);
        let is_honest = Node::HONEST_PLAYERS.contains(&node);
        let settings = scenario.genesis.settings;
        let spare_ms = settings.response_window_ms / 4;
        let away_since_claim = |node| self.away_since(node, view.receipt.claimed_at);
        // A server has an allowance for each answer. With none left, a party still has its window.
        let least_ms = spare_ms.max(if node == Node::SERVER { settings.allowance_ms } else { 0 });
        let is_excused = !self.is_within_allowance(scenario, node)
            && away_since_claim(node) > least_ms
            && match scenario.standby.filter(|_| node == Node::SERVER) {
                None => by == By::Timeout,
                // Once it has taken an answer over, it has only the response window to be away in.
                Some(Standby::Honest { .. }) => {
                    by == By::Timeout && away_since_claim(Node::STANDBY) > spare_ms
                }
                Some(Standby::Lying) => by != By::Contradiction,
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
