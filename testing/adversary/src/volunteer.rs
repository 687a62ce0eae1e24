//! Volunteers that defend wrong answers, or spoil the defence of right ones.

use std::sync::Arc;

use tollgate_player::{Line, Strategy, Trace, respond};
use tollgate_player_runtime::Setup;
use tollgate_protocol::{Bisection, PartyKey, PendingMove, Root, Transaction, Transcript, encode};

use crate::tamperer::Tamperer;
use crate::{Cheat, Play, Rng, made_up_reply};

/// The [`Strategy`] of a party that volunteers for every late server, without checking the answer.
pub(crate) struct FalseVolunteer {
    cheat: Arc<Cheat>,
    play: Play,
    lot: [u8; 16],
}

impl FalseVolunteer {
    /// Turns the setup of an honest watcher's player runtime into such a party's.
    pub fn setup(cheat: Arc<Cheat>, play: Play, key: PartyKey, honest: Setup) -> Setup {
        let lot = Rng::new(cheat.seed, &[b"lot", &key.0]).bytes();
        Setup {
            strategy: Arc::new(Self { cheat, play, lot }),
            courier: Tamperer::before(honest.courier.clone(), None, move |_, _| play),
            lot: Some(lot),
            ..honest
        }
    }
}

impl Strategy for FalseVolunteer {
    fn trace(&self, transcript: &Transcript) -> Box<dyn Trace> {
        self.cheat.trace(transcript)
    }

    /// A game tracker volunteers for an answer that it would pass.
    fn audit(&self, transcript: &Transcript, _: &mut dyn Trace) -> Option<Transaction> {
        Some(transcript.pass([Root::default(); 2]))
    }

    fn respond(
        &self,
        _: Line,
        transcript: &Transcript,
        bisection: Bisection<'_>,
        trace: &mut dyn Trace,
        pending_move: &PendingMove,
    ) -> Option<Transaction> {
        let subject = [&self.lot[..], &transcript.id.0, &encode(&pending_move.interval)];
        match self.play {
            Play::Prompt => respond(bisection, trace, pending_move),
            Play::Silent => None,
            Play::Throw | Play::Scatter | Play::Vary | Play::LastMoment | Play::Garbage => {
                Some(made_up_reply(bisection, pending_move, &mut Rng::new(0, &subject)))
            }
        }
    }
}
