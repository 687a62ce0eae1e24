//! What an entry tells of games. A move that only backs an assertion is no event, so games are read from
//! the transactions' outcomes as well as from the events.

use std::collections::HashMap;
use std::sync::Arc;

use tollgate_protocol::{
    AnswerNo, AnswerView, AssertionNo, Effect, Event, PartyKey, Query, Side, Transaction,
};
use tollgate_rules::AssertionCopy;

use super::changes::{Batch, GameFact};
use super::state::{self, State};
use crate::records::{Ending, GameId};

/// The facts of an entry's `batches` and `events`. `state` is as the entry has left it.
pub fn gather(batches: &[Batch], events: &[Event], state: &dyn State) -> Vec<(AnswerNo, GameFact)> {
    let mut entry = Entry { state, assertions: HashMap::new(), facts: Vec::new() };
    for &(signer, transactions, outcomes) in batches {
        for (transaction, outcome) in transactions.iter().zip(outcomes) {
            if let Ok(effect) = outcome {
                entry.take_transaction(signer, transaction, effect);
            }
        }
    }
    let mut last_loss = None;
    for event in events {
        let answer = event.answer();
        let fact = match *event {
            // The state has dropped the dissection already if this entry has settled the answer.
            Event::Asserted { ref assertion, .. } => {
                entry.assertion(answer, assertion.no).map(|it| {
                    let dissection = assertion.dissection.clone();
                    let whole = AssertionCopy { dissection, ..Arc::unwrap_or_clone(it) };
                    GameFact::Asserted(assertion.no, whole.into())
                })
            }
            Event::Demanded { server, party, side, is_standbys, assertion, .. }
                if party != server || side == Side::Challenger || is_standbys =>
            {
                let moves = entry.assertion(answer, assertion).map(|it| it.moves);
                moves.map(|moves| GameFact::Reached {
                    party,
                    standby_for: None,
                    side,
                    assertion,
                    moves,
                })
            }
            Event::Dismissed { party, side, serial, by, .. } => {
                last_loss = Some(by);
                Some(GameFact::Ended(GameId { party, side, serial }, Ending::Lost(by)))
            }
            // It comes right after the dismissal of the last challenger.
            Event::Cleared { .. } => last_loss.map(GameFact::Cleared),
            _ => None,
        };
        entry.facts.extend(fact.map(|fact| (answer, fact)));
    }
    entry.facts
}

struct Entry<'a> {
    state: &'a dyn State,
    /// Those that have been read from the state. A crowd comes to the same few.
    assertions: HashMap<(AnswerNo, AssertionNo), Option<Arc<AssertionCopy>>>,
    facts: Vec<(AnswerNo, GameFact)>,
}

impl Entry<'_> {
    fn take_transaction(&mut self, signer: PartyKey, transaction: &Transaction, effect: &Effect) {
        let challenged = |serial| {
            let (Effect::Backed { assertion: at, .. } | Effect::Following { challenge: at, .. }) =
                *effect
            else {
                return None;
            };
            let id = GameId { party: signer, side: Side::Challenger, serial };
            Some(GameFact::Entered { id, at: Some(at), moves: 0 })
        };
        let (answer, fact) = match *transaction {
            Transaction::Challenge { answer, .. } => (answer, challenged(0)),
            Transaction::ChallengeAgain { answer, serial, .. } => (answer, challenged(serial)),
            Transaction::ChallengeMany { .. } => {
                let Effect::Each(outcomes) = effect else { return };
                for (part, outcome) in transaction.parts().into_iter().flatten().zip(outcomes) {
                    if let Ok(effect) = outcome {
                        self.take_transaction(signer, &part, effect);
                    }
                }
                return;
            }
            Transaction::StandBy { answer, contest } | Transaction::Defend { answer, contest } => {
                let challenge = AssertionNo(contest.0 + 1);
                let standby_for = match transaction {
                    // The server may have dropped it later in this entry.
                    Transaction::StandBy { .. } => self.answer(answer).map(|it| it.server),
                    _ => None,
                };
                let (party, serial) = match standby_for {
                    Some(server) => (server, challenge.0),
                    None => (signer, contest.0),
                };
                let id = GameId { party, side: Side::Server, serial };
                (answer, Some(GameFact::Entered { id, at: Some(challenge), moves: 0 }))
            }
            Transaction::Move(ref made) => (made.answer, self.moved(made.answer, signer, effect)),
            Transaction::Prove { answer, assertion, .. } => (
                answer,
                self.assertion(answer, assertion).map(|it| GameFact::Proved(assertion, it)),
            ),
            Transaction::Contradict(ref contradiction) if transaction.is_withheld() => {
                (contradiction.discrepancy.answer, Some(GameFact::ContradictedUnseen))
            }
            _ => return,
        };
        self.facts.extend(fact.map(|fact| (answer, fact)));
    }

    /// The server's own game is not listed, since it is part of each of its challengers'.
    fn moved(&mut self, answer: AnswerNo, signer: PartyKey, effect: &Effect) -> Option<GameFact> {
        let Effect::Backed { assertion, ahead } = *effect else { return None };
        let backed =
            self.assertion(answer, assertion).filter(|it| ahead > 0 || !it.is_servers_own)?;
        let side = backed.round.side;
        let standby_for = match side {
            Side::Server => self.server_of_standby(answer, signer),
            Side::Challenger => None,
        };
        Some(GameFact::Reached { party: signer, standby_for, side, assertion, moves: backed.moves })
    }

    fn assertion(&mut self, answer: AnswerNo, no: AssertionNo) -> Option<Arc<AssertionCopy>> {
        let read = || self.state.assertion(answer, no).map(Arc::new);
        self.assertions.entry((answer, no)).or_insert_with(read).clone()
    }

    fn answer(&self, answer: AnswerNo) -> Option<AnswerView> {
        state::answer(self.state, answer, Query::NO_GAMES)
    }

    /// The answer's server, if `signer` is its standby.
    fn server_of_standby(&self, answer: AnswerNo, signer: PartyKey) -> Option<PartyKey> {
        let server = self.answer(answer)?.server;
        (state::account(self.state, server)?.standby == Some(signer)).then_some(server)
    }
}
