//! Sends a backup the payloads of the answers that are live in its snapshot.

use std::io;
use std::sync::Arc;

use futures::{Stream, stream};
use tollgate_protocol::AnswerNo;
use tollgate_rules::Rules;
use tollgate_segments::{Id, Live, Lookup, Store};

use super::disk::PayloadDisk;
use super::fetch::Fetcher;
use super::verified::to_proto;
use crate::proto::{AnswerPayload, AnswerPayloads};
use crate::state::{Buffer, Lease};

/// One message has no more than this many answers, since entries wait while their rows are read.
const STEP_ANSWERS: usize = 64;
/// It ends with the answer that takes it past this many tokens.
const STEP_TOKENS: u32 = 256 << 10;

pub(super) struct Export {
    pub disk: Arc<PayloadDisk>,
    pub fetcher: Arc<Fetcher>,
    pub live: Arc<Live>,
    pub lease: Arc<Lease>,
}

impl Export {
    /// Each message is read when the network asks for it. The last is empty.
    pub fn into_stream(self) -> impl Stream<Item = io::Result<AnswerPayloads>> {
        stream::try_unfold((self, Some(0)), async |(export, first)| {
            let Some(first) = first else { return Ok(None) };
            let answers = export.step(first).await?;
            let next = answers.last().map(|last| last.answer + 1);
            Ok(Some((AnswerPayloads { answers }, (export, next))))
        })
    }

    async fn step(&self, first: u64) -> io::Result<Vec<AnswerPayload>> {
        let live = self.live.clone();
        let name = move |rules: &Rules<Buffer>| name_payloads(rules, live.starting_at(first));
        let wanted = self.disk.machine.with_rules(name).await??;
        let read = move |store: &Store| {
            let mut lacking = vec![];
            let mut answers = vec![];
            for (answer, id) in wanted {
                let mut payload = None;
                match store.get(&id, Some(answer))? {
                    Lookup::Found(packed) => payload = Some(to_proto(&id, &packed)),
                    Lookup::Absent | Lookup::Damaged | Lookup::Unreadable => {
                        lacking.push((id, Some(answer)));
                    }
                }
                answers.push(AnswerPayload { answer, payload });
            }
            Ok((answers, lacking))
        };
        let (mut answers, lacking) = self.disk.with_store(read).await?;
        let (fetched, is_final) = self.fetcher.fetch_answers(lacking).await;
        if !is_final {
            return Err(io::Error::other(
                "it lacks some tokens, and a replica that may have them is silent or cannot read them",
            ));
        }
        if !self.lease.renew(first) {
            return Err(io::Error::other("the backup stalled, and its tokens are no longer kept"));
        }
        for lacking in answers.iter_mut().filter(|it| it.payload.is_none()) {
            let found = fetched.iter().find(|(answer, _)| *answer == lacking.answer);
            lacking.payload = found.map(|(_, payload)| payload.to_proto());
        }
        Ok(answers)
    }
}

/// The first of `answers` with their payloads' ids, as many as make one message.
fn name_payloads(
    rules: &Rules<Buffer>,
    answers: impl Iterator<Item = u64>,
) -> io::Result<Vec<(u64, Id)>> {
    let mut named = vec![];
    let mut tokens = 0;
    for answer in answers.take(STEP_ANSWERS) {
        let claim = rules.claim_of(AnswerNo(answer));
        let claim = claim.ok_or_else(|| io::Error::other(format!("answer {answer} has no row")))?;
        named.push((answer, claim.payload_id.0));
        let lengths = claim.summary.lengths;
        tokens += lengths.prompt + lengths.steering + lengths.output;
        if tokens >= STEP_TOKENS {
            break;
        }
    }
    Ok(named)
}
