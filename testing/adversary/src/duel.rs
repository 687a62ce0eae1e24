//! One whole game in an arena.

use std::sync::Arc;

use tollgate_player::{Strategy, Trace};
use tollgate_protocol::{
    Bisection, Dissection, Fingerprint, Identity, Interval, PendingMove, Refusal, Side,
    Transaction, Transcript, Turn, Verdict,
};

use crate::garbage::garbage;
use crate::moves::picked;
use crate::{Arena, Play};

/// One side of a duel.
pub struct Duellist {
    /// Who it is.
    pub identity: Identity,
    /// How it chooses its moves.
    pub strategy: Arc<dyn Strategy>,
    /// The run, as it sees it.
    pub trace: Box<dyn Trace>,
    /// How it sends its moves. Plays that lie in the choice of moves are the strategy's business.
    pub play: Play,
}

/// What happened in a game.
#[derive(Clone, Debug)]
pub struct Chronicle {
    /// Each dissection that the judge accepted.
    pub rounds: Vec<Round>,
    /// Where the game ended.
    pub end: Interval,
    /// The step proof, if the judge accepted one there.
    pub proof: Option<Arc<[u8]>>,
    /// How it ended.
    pub verdict: Verdict,
}

/// A dissection, and the other side's pick from it.
#[derive(Clone, Debug)]
pub struct Round {
    /// Who dissected. The server does first, and then the sides alternate.
    pub side: Side,
    /// What was in dispute.
    pub interval: Interval,
    /// The dissector's fingerprints at the cuts.
    pub fingerprints: Arc<[Fingerprint]>,
    /// The segment that the other side picked, if it did.
    pub segment: Option<u8>,
}

impl Arena {
    /// Has `challenger` challenge an answer, unless it has, and plays its game to the end.
    ///
    /// # Panics
    /// If the judge accepts garbage.
    pub fn duel(
        &mut self,
        transcript: &Transcript,
        server: &mut Duellist,
        challenger: &mut Duellist,
    ) -> Result<Chronicle, Refusal> {
        let (answer, key) = (transcript.answer, challenger.identity.key());
        match self.transact(&challenger.identity, Transaction::challenge(answer)) {
            Ok(_) | Err(Refusal::Repeated) => {}
            Err(refusal) => return Err(refusal),
        }
        let mut rounds: Vec<Round> = Vec::new();
        while let Some(pending_move) = self.pending_moves(key, answer).pop() {
            let (party, owed) = match pending_move.turn {
                Turn::Wait => {
                    let mut owed = self.pending_moves(server.identity.key(), answer).into_iter();
                    (&mut *server, owed.find(|owed| owed.assertion == pending_move.assertion))
                }
                _ => (&mut *challenger, Some(pending_move)),
            };
            let Some(owed) = owed else {
                // The judge has left the demand for the next move to a tick.
                self.rules.tick(1);
                continue;
            };
            let Some(Transaction::Move(made)) = self.take_turn(transcript, party, &owed) else {
                continue;
            };
            if let Some(round) = rounds.last_mut() {
                round.segment = Some(made.segment);
            }
            let bisection = Bisection::new(&self.manifest.graph, self.genesis.settings.arity)
                .fitted_to(transcript.lengths());
            let interval = picked(bisection, &owed, made.segment).expect("the judge accepted it");
            if let (Dissection::Stated(fingerprints), None) =
                (made.dissection, interval.lone_step())
            {
                rounds.push(Round { side: owed.side, interval, fingerprints, segment: None });
            }
        }
        let story = self.story(answer, key).expect("the challenge was accepted");
        let verdict = story.game.verdict.expect("a game with no duty is over");
        Ok(Chronicle { rounds, end: story.game.interval, proof: story.open_proof(), verdict })
    }

    /// Has `party` make the move for `pending_move`, and returns it, or else lets its time run out.
    pub fn take_turn(
        &mut self,
        transcript: &Transcript,
        party: &mut Duellist,
        pending_move: &PendingMove,
    ) -> Option<Transaction> {
        let Duellist { identity, strategy, trace, play } = party;
        let bisection = Bisection::new(&self.manifest.graph, self.genesis.settings.arity)
            .fitted_to(transcript.lengths());
        let line = strategy.line(identity.key(), pending_move.answer);
        let transaction =
            strategy.respond(line, transcript, bisection, trace.as_mut(), pending_move);
        let deadline = pending_move.deadline.unwrap_or(self.rules.now());
        if *play == Play::LastMoment {
            self.wait_until(deadline);
        }
        match transaction {
            Some(transaction) if *play == Play::Garbage => self.litter(identity, &transaction),
            Some(transaction) if self.transact(identity, transaction.clone()).is_ok() => {
                return Some(transaction);
            }
            _ => {}
        }
        self.wait_until(deadline.after(1));
        None
    }

    /// Has `party` send ten bad messages in place of the move `due`.
    ///
    /// # Panics
    /// If the judge accepts any.
    pub fn litter(&mut self, party: &Identity, due: &Transaction) {
        for message in garbage(party, self.genesis.cluster, due) {
            let outcomes = self.submit(&message).unwrap_or_default();
            assert!(outcomes.iter().all(Result::is_err), "the judge accepted garbage");
        }
    }
}
