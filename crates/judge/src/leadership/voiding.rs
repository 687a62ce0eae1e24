//! The leader has the rules [void](tollgate_rules::Rules::void) the pending answers whose tokens are lost.
//!
//! That takes the loss of more disks than the judge can bear, as before a salvage, or damage to every copy.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use tollgate_protocol::{AnswerNo, encode};
use tollgate_rules::Entry;

use crate::consensus::raft::{Commands, Raft};
use crate::payloads::Payloads;
use crate::state::Command;

/// Log time runs meanwhile, so this is short beside any window.
const PERIOD: Duration = Duration::from_millis(100);
/// A final answer stays among the lost until its retention ends, and is looked at again after this long.
const PASS_PAUSE: Duration = Duration::from_secs(1);
const ANSWERS_AN_ENTRY: usize = 64;

pub async fn void_lost_answers(raft: Raft, payloads: Arc<Payloads>) {
    tokio::join!(void_what_sweeps_miss(&raft, &payloads), void_what_readers_miss(&raft, &payloads));
}

async fn void_what_sweeps_miss(raft: &Raft, payloads: &Payloads) {
    let mut first = AnswerNo(0);
    loop {
        let lost = payloads.repair.lost_from(first, ANSWERS_AN_ENTRY);
        let Some(last) = lost.last().filter(|_| raft.is_leader()) else {
            sleep(if first == AnswerNo(0) { PERIOD } else { PASS_PAUSE }).await;
            first = AnswerNo(0);
            continue;
        };
        first = last.next();
        void(raft, payloads, lost).await;
    }
}

async fn void_what_readers_miss(raft: &Raft, payloads: &Payloads) {
    loop {
        sleep(PERIOD).await;
        for missed in payloads.take_misses().chunks(ANSWERS_AN_ENTRY) {
            if raft.is_leader() {
                void(raft, payloads, missed.to_vec()).await;
            }
        }
    }
}

async fn void(raft: &Raft, payloads: &Payloads, answers: Vec<AnswerNo>) {
    if let Err(why) = try_void(raft, payloads, answers).await {
        tracing::debug!("cannot void the answers whose tokens are lost: {why}");
    }
}

async fn try_void(raft: &Raft, payloads: &Payloads, answers: Vec<AnswerNo>) -> io::Result<()> {
    // Every replica is asked once more, since this cannot be taken back.
    let lost = payloads.lost_and_pending(answers).await?;
    let Some(first) = lost.first() else { return Ok(()) };
    tracing::warn!(count = lost.len(), %first, "no replica has these answers' tokens; undoing their sales");
    let commands = lost.iter().map(|&answer| Command::Rules(Entry::Void { answer }));
    let bytes = Vec::from_iter(commands.flat_map(|command| encode(&command)));
    raft.client_write(Commands::new(bytes.into())).await.map(drop).map_err(io::Error::other)
}
