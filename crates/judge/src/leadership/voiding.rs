//! The leader has the rules [void](tollgate_rules::Rules::void) the pending answers whose tokens are lost.
//!
//! That takes the loss of more disks than the judge can bear, as before a salvage, or damage to every copy.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use tollgate_protocol::{AnswerNo, AnswerRef, KeptClaim, Query, Reply, Status, encode};
use tollgate_rules::{Entry, Rules, Store};

use crate::consensus::raft::{Commands, Raft};
use crate::payloads::Payloads;
use crate::state::Command;

/// Log time runs meanwhile, so this is short beside any window.
const PERIOD: Duration = Duration::from_millis(100);
/// A final answer stays among the lost until its retention ends, and is looked at again after this long.
const PASS_PAUSE: Duration = Duration::from_secs(1);
const ANSWERS_AN_ENTRY: usize = 64;

pub async fn void_lost_answers(raft: Raft, payloads: Arc<Payloads>) {
    let mut first = AnswerNo(0);
    loop {
        let lost = payloads.repair.lost_from(first, ANSWERS_AN_ENTRY);
        let Some(last) = lost.last().filter(|_| raft.is_leader()) else {
            sleep(if first == AnswerNo(0) { PERIOD } else { PASS_PAUSE }).await;
            first = AnswerNo(0);
            continue;
        };
        first = last.next();
        if let Err(why) = void(&raft, &payloads, lost).await {
            tracing::debug!("cannot void the answers whose tokens are lost: {why}");
        }
    }
}

async fn void(raft: &Raft, payloads: &Payloads, lost: Vec<AnswerNo>) -> io::Result<()> {
    let mut claims = payloads.machine().with_rules(|rules| pending_claims(rules, lost)).await?;
    if claims.is_empty() {
        return Ok(());
    }
    // Every replica is asked once more, since this cannot be taken back.
    let found = payloads.transcripts(claims.clone(), || {}).await?;
    claims.retain(|claim| found.iter().all(|it| it.answer != claim.summary.answer));
    let Some(first) = claims.first().map(|it| it.summary.answer) else { return Ok(()) };
    tracing::warn!(count = claims.len(), %first, "no replica has these answers' tokens; undoing their sales");
    let commands =
        claims.iter().map(|it| Command::Rules(Entry::Void { answer: it.summary.answer }));
    let bytes = Vec::from_iter(commands.flat_map(|command| encode(&command)));
    raft.client_write(Commands::new(bytes.into())).await.map(drop).map_err(io::Error::other)
}

fn pending_claims(rules: &Rules<impl Store>, answers: Vec<AnswerNo>) -> Vec<KeptClaim> {
    let is_pending = |&no: &AnswerNo| {
        let query = Query::Answer { answer: AnswerRef::No(no), games_from: Query::NO_GAMES };
        matches!(rules.query(&query), Reply::Answer(Some(view)) if view.status == Status::Pending)
    };
    answers.into_iter().filter(is_pending).filter_map(|no| rules.kept_claim(no)).collect()
}
