//! Reads acknowledged answers' tokens back, and holds them against what was sent.
//!
//! Every answer whose tokens must still be kept is read when the run ends. Reading all the others before
//! they are pruned would double the judge's load, so only a sample of those is read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::sleep;
use tollgate_client::Client;
use tollgate_protocol::{AnswerNo, LogTime, OutputKey, Query, Reply, Scope, Token, Transcript};

use super::Run;
use super::violations::Broken;
use crate::control::Stub;
use crate::plan::Ticket;

/// One answer in so many is read just before its tokens may be pruned.
const SAMPLE_STEP: u64 = 100;
const SAMPLE_LEAD_MS: u64 = 5000;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const ANSWERS_A_QUERY: usize = 64;
/// A page holds about ten answers of real lengths, so each query in flight reads only that many in a round trip.
const QUERIES_AT_ONCE: usize = 64;

/// Acknowledged answers whose tokens have not been read back.
pub type Unread = BTreeMap<AnswerNo, (Ticket, Stub)>;

impl Run {
    pub(super) async fn sample_tokens(self: Arc<Self>) {
        let reader = self.reader();
        loop {
            sleep(SAMPLE_INTERVAL).await;
            let soon = self.client.now().after(SAMPLE_LEAD_MS);
            let mut due = vec![];
            while let Some(first) = self.tally.lock().unread.first_entry()
                && self.kept_until(first.get().1) < soon
            {
                due.push(first.remove());
            }
            due.retain(|(_, stub)| stub.answer.0 % SAMPLE_STEP == 0);
            self.check_tokens(&reader, &due).await;
        }
    }

    pub(super) async fn read_tokens_back(self: &Arc<Self>) {
        let reader = self.reader();
        let unread = Vec::from_iter(std::mem::take(&mut self.tally.lock().unread).into_values());
        let check = async |answers: &[_]| {
            let (run, reader, answers) = (self.clone(), reader.clone(), answers.to_vec());
            let task = tokio::spawn(async move { run.check_tokens(&reader, &answers).await });
            task.await.expect("it does not panic");
        };
        let groups = stream::iter(unread.chunks(ANSWERS_A_QUERY));
        groups.for_each_concurrent(QUERIES_AT_ONCE, check).await;
    }

    fn kept_until(&self, stub: Stub) -> LogTime {
        stub.window_closes_at.after(self.cluster.genesis.settings.retention_ms)
    }

    async fn check_tokens(&self, reader: &Client, mut rest: &[(Ticket, Stub)]) {
        while !rest.is_empty() {
            let scope = Scope::Only(rest.iter().map(|(_, stub)| stub.answer).collect());
            let Reply::Transcripts(page) = reader.query(Query::Transcripts(scope)).await else {
                return self.violate(Broken::Run, "the judge would not give the driver tokens");
            };
            let (covered, later) = rest.split_at(page.next.map_or(rest.len(), |it| it as usize));
            rest = later;
            let lacks_any = page.items.len() < covered.len();
            let now = if lacks_any { reader.overview().await.now } else { LogTime(0) };
            self.tally.lock().read_back += page.items.len() as u64;
            for &(ticket, stub) in covered {
                let flaw = match page.items.iter().find(|it| it.answer == stub.answer) {
                    Some(kept) => {
                        flaw(kept, &self.plan.wish(ticket, self.manifest.vocabulary).prompt, stub)
                    }
                    None => (now < self.kept_until(stub)).then_some("has lost its tokens"),
                };
                if let Some(flaw) = flaw {
                    self.violate(Broken::Rollback, format!("answer {} {flaw}", stub.answer));
                }
            }
        }
    }
}

fn flaw(kept: &Transcript, prompt: &[Token], stub: Stub) -> Option<&'static str> {
    if kept.prompt != prompt {
        return Some("has another prompt than its user sent");
    }
    let output_root = OutputKey::of(kept.task.salt).root(&kept.output);
    (!stub.has_output(output_root)).then_some("has another output than its receipt names")
}
