//! Checks answers by running them again, and has the wrong ones challenged.
//!
//! A watcher needs nothing from any server: the judge has the prompts and outputs. The feed gives it a short note
//! of each claim, from which it draws its sample, and it fetches the tokens of that sample alone. It checks them
//! in log order, which is also the order in which their windows close. If it falls behind it also
//! checks by secret lot, and favours the answers of servers that have been caught. Its audits come before
//! all that: they are moves that it owes, so its player runtime makes them.
//!
//! The `checker` does all the I/O, and replays what the `worklist` gives it. That keeps the answers in
//! log order in a `sweep`, and leaves the choice to the `triage` when there is not time for all.
//! The `prefetch` has their tokens ready in time, and those that cannot be checked yet are `set_aside`.
//! Finality waits for a seat's `reports` of how far it has got, which `reporting` sends.
//! The [`role`] is the process around them.

mod answer_set;
mod checked;
mod checker;
mod handful;
mod head_start;
mod prefetch;
mod reporting;
mod reports;
pub mod role;
mod set_aside;
mod shortlist;
mod sweep;
mod triage;
mod worklist;

use std::sync::Arc;

use tokio::sync::{oneshot, watch};
use tokio::task::AbortHandle;
use tollgate_client::{Client, Party, Relay};
use tollgate_player_runtime::{Challenger, PlayerRuntime};
use tollgate_protocol::{AnswerNo, ClaimNote, Identity, LogTime, Overview, Transcript};

pub use crate::checked::{Checked, Words};
use crate::checker::Checker;
use crate::reporting::Marks;

/// Says yes or no to an answer. It must not block.
pub type Filter<T> = Arc<dyn Fn(&T) -> bool + Send + Sync>;

/// What a watcher checks, and what it does with what it finds.
#[derive(Clone)]
pub struct Config {
    /// Its secret decides which answers come first when there is not time for all.
    pub identity: Identity,
    /// The parties whose reports it sends, whenever they have a seat for its model.
    pub seats: Vec<Party>,
    /// Answers before this one are passed over, as are all that it can no longer challenge.
    pub from: AnswerNo,
    /// An earlier life has come to every answer before this one, so none of those counts as missed. It is
    /// beyond `from` if that life left lies that still stood.
    pub first_unseen: AnswerNo,
    /// Later answers to pass over. The watcher adds those that it finds right, for the next to start with.
    pub checked: Checked,
    /// A mirror to take the claims from, which spares the judge. It need not be honest.
    pub mirror: Option<Arc<Relay>>,
    /// Whether to check an answer. It may be asked again about one that it has said yes to.
    pub select: Filter<ClaimNote>,
    /// Whether to replay a selected answer, once its tokens have been fetched and found to be the claim's.
    pub replays: Filter<Arc<Transcript>>,
    /// Called with each wrong answer, to [challenge](PlayerRuntime::challenge) it. It must not
    /// block.
    pub accuse: Arc<dyn Fn(Arc<Transcript>) + Send + Sync>,
}

/// How far a watcher has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// Whether it has begun to follow the feed.
    pub is_following: bool,
    /// Every answer before this one has been dealt with.
    pub frontier: AnswerNo,
    /// The same, but it also stops at an answer that was given up and may still be pending. The next life
    /// starts here, since that may have a seat to challenge it with.
    pub first_undecided: AnswerNo,
    /// Answers that it knows of and has not dealt with.
    pub backlog: u64,
    /// Answers that it has given up unchecked, and that may still wait for another seat.
    pub given_up: u64,
    /// No answer before this one can be challenged any more.
    pub first_open: AnswerNo,
    /// The age of the oldest answer that waits to be checked, in log time.
    pub lag_ms: u64,
    /// Answers checked.
    pub checked: u64,
    /// Those of them that were wrong.
    pub wrong: u64,
    /// Answers that it did not get to while their windows were open. Any that it never read count,
    /// selected or not.
    pub missed: u64,
}

/// A running watcher, which stops when it is dropped.
pub struct Watcher {
    progress: watch::Receiver<Progress>,
    task: AbortHandle,
    /// Reports wait until this is dropped.
    mute: Option<oneshot::Sender<()>>,
}

impl Watcher {
    /// Starts on the current runtime. It checks the answers of the model that `player_runtime`
    /// plays on, in that one's [spare](PlayerRuntime::spare) time, and leaves the traces of wrong
    /// ones with it.
    pub fn start(
        client: &Client,
        player_runtime: PlayerRuntime<Challenger>,
        config: Config,
    ) -> Self {
        let mut watcher = Self::start_muted(client, player_runtime, config, None);
        watcher.unmute();
        watcher
    }

    /// Starts the checks alone, for a caller that has yet to confirm what `config` passes over. With a
    /// recent `overview` they do not wait for the feed.
    pub(crate) fn start_muted(
        client: &Client,
        player_runtime: PlayerRuntime<Challenger>,
        config: Config,
        overview: Option<Overview>,
    ) -> Self {
        let (publisher, progress) = watch::channel(Progress::default());
        let (mute, unmuted) = oneshot::channel();
        let client = client.clone();
        let seats = config.seats.clone();
        let marks = Arc::<Marks>::default();
        if seats.is_empty() {
            marks.set_passed_before(LogTime(u64::MAX));
            // It can never go back for what it gives up.
            marks.set_first_open(AnswerNo(u64::MAX));
        }
        let checker = Checker::new(client.clone(), player_runtime.clone(), config, marks.clone());
        let reports = async move {
            _ = unmuted.await;
            reporting::run(&client, &player_runtime, &seats, &marks).await;
        };
        let task = tokio::spawn(futures::future::join(checker.run(publisher, overview), reports));
        Self { progress, task: task.abort_handle(), mute: Some(mute) }
    }

    /// Starts the reports.
    pub(crate) fn unmute(&mut self) {
        self.mute = None;
    }

    /// How far it has got, now and from now on.
    pub fn progress(&self) -> watch::Receiver<Progress> {
        self.progress.clone()
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Selects about `share` of all answers, from 0 to 1. Only one who knows the watcher's secret key can
/// tell which, and they are the same after a restart. It goes by the answer's number, which no server can use twice.
pub fn secret_share(watcher: &Identity, share: f64) -> impl Fn(AnswerNo) -> bool + use<> {
    let key = blake3::derive_key("tollgate 1 share of answers to check", &watcher.secret());
    move |answer| {
        let [a, b, c, d, ..] = *blake3::keyed_hash(&key, &answer.0.to_le_bytes()).as_bytes();
        f64::from(u32::from_le_bytes([a, b, c, d])) < share * 2f64.powi(32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_secret_share_is_about_that_share_and_independent_of_other_watchers() {
        let all = || (0..4000).map(AnswerNo);
        let share = |secret, share| secret_share(&Identity::from_secret([secret; 32]), share);
        let (one, other) = (share(1, 0.25), share(2, 0.25));
        assert!((900..1100).contains(&all().filter(|&no| one(no)).count()));
        assert!((200..300).contains(&all().filter(|&no| one(no) && other(no)).count()));
        assert!(all().all(share(1, 1.0)) && !all().any(share(1, 0.0)));
    }
}
