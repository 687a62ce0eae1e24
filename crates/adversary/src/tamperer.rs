//! The plays that lie in how a move is sent. To the advocate they look like a busy judge.

use std::sync::Arc;

use tollgate_advocate::Courier;
use tollgate_client::{Client, Listener, Party};
use tollgate_protocol::{Act, AnswerNo, Duty, PartyKey, Refusal, Scope, Settings, Turn};

use crate::Play;
use crate::garbage::garbage;

/// A courier that tampers with the moves of some games.
pub(crate) struct Tamperer<F> {
    honest: Arc<dyn Courier>,
    play: F,
    /// The way that garbage goes, if not that of its party's moves.
    drain: Option<Client>,
}

impl<F: Fn(PartyKey, AnswerNo) -> Play + Send + Sync + 'static> Tamperer<F> {
    pub fn before(honest: Arc<dyn Courier>, drain: Option<Client>, play: F) -> Arc<dyn Courier> {
        Arc::new(Self { honest, play, drain })
    }
}

impl<F: Fn(PartyKey, AnswerNo) -> Play + Send + Sync> Courier for Tamperer<F> {
    fn send(&self, party: &Party, mut acts: Vec<Act>, listener: &Arc<dyn Listener>) {
        let play = |act: &Act| {
            let moved_in = act.answer().filter(|_| !matches!(act, Act::Challenge { .. }));
            moved_in.map_or(Play::Prompt, |answer| (self.play)(party.key(), answer))
        };
        let late: Vec<_> = acts.extract_if(.., |act| play(act) == Play::LastMoment).collect();
        let spoiled: Vec<_> = acts.extract_if(.., |act| play(act) == Play::Garbage).collect();
        if !late.is_empty() {
            tokio::spawn(dawdle(self.honest.clone(), party.clone(), late, listener.clone()));
        }
        if !spoiled.is_empty() {
            let client = self.drain.as_ref().unwrap_or(party.client()).clone();
            tokio::spawn(litter(client, party.clone(), spoiled, listener.clone()));
        }
        self.honest.send(party, acts, listener);
    }
}

/// Sends the moves whose deadlines are at hand, and has the rest come back when theirs are.
async fn dawdle(
    honest: Arc<dyn Courier>,
    party: Party,
    acts: Vec<Act>,
    listener: Arc<dyn Listener>,
) {
    let client = party.client();
    let mut answers: Vec<_> = acts.iter().filter_map(Act::answer).collect();
    answers.sort();
    answers.dedup();
    let duties = client.duties(party.key(), Scope::Only(answers)).await;
    let settings = &client.genesis().settings;
    let send_by = client.now().after(margin_ms(settings));

    let (mut due, mut held) = (Vec::new(), Vec::new());
    for act in acts {
        let from = duties.partition_point(|duty| Some(duty.answer) < act.answer());
        let mut own = duties[from..].iter().take_while(|duty| Some(duty.answer) == act.answer());
        let duty = own.find(|duty| holds_up(duty, &act));
        let wait_ms = duty.and_then(|duty| duty.deadline).map_or(0, |at| at.since(send_by));
        // A follower has no deadline until it is called, and then at least a window.
        let is_following = duty.is_some_and(|duty| duty.is_following);
        let wait_ms = if is_following { settings.response_window_ms / 2 } else { wait_ms };
        let is_a_later_move = duty.is_some_and(|duty| is_after(&act, duty));
        if wait_ms == 0 && !is_a_later_move {
            due.push(act);
        } else {
            let retry_after_ms = wait_ms.try_into().unwrap_or(u32::MAX).max(1);
            held.push((act, Err(Refusal::Busy { retry_after_ms })));
        }
    }
    listener.hear(held);
    honest.send(&party, due, &listener);
}

/// Time for a tick to be heard of, for the deadline to be read again, and for the move to land.
fn margin_ms(settings: &Settings) -> u64 {
    settings.response_window_ms / 25 + 2 * settings.max_tick_ms
}

/// Whether `act` is the move for `duty`, or one that must follow it.
fn holds_up(duty: &Duty, act: &Act) -> bool {
    match *act {
        Act::Dissect { interval, .. } => duty.interval == interval,
        Act::Pick { round, .. } => duty.round <= round,
        Act::Prove { .. } | Act::Contradict(_) => duty.turn == Turn::Prove,
        Act::Claim(_)
        | Act::Challenge { .. }
        | Act::ChallengeMany { .. }
        | Act::Resume { .. }
        | Act::Stake { .. }
        | Act::Unstake { .. }
        | Act::Raise { .. }
        | Act::Declare { .. }
        | Act::Offer { .. }
        | Act::Confine { .. }
        | Act::NameStandby { .. }
        | Act::Issue { .. }
        | Act::Register(_)
        | Act::Pass { .. }
        | Act::Seat { .. }
        | Act::Permit { .. }
        | Act::Prune { .. }
        | Act::Amend { .. } => false,
    }
}

fn is_after(act: &Act, duty: &Duty) -> bool {
    matches!(*act, Act::Pick { round, .. } if round > duty.round)
}

async fn litter(client: Client, party: Party, acts: Vec<Act>, listener: Arc<dyn Listener>) {
    // Of a run of picks, only the first is due.
    let due = acts.chunk_by(|a, b| matches!(a, Act::Pick { .. }) && a.answer() == b.answer());
    for run in due {
        for message in garbage(party.identity(), client.cluster(), &run[0]) {
            _ = client.submit(message).await;
        }
    }
    let never = Err(Refusal::Busy { retry_after_ms: u32::MAX });
    listener.hear(acts.into_iter().map(|act| (act, never.clone())).collect());
}
