//! Fetching the transcripts of claims that a party has the notes of.
//!
//! Each transcript is held against its note. So whichever replica serves it can neither hide a lie behind other
//! tokens, nor frame a right answer.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use tollgate_protocol::{AnswerNo, ClaimNote, Image, Page, Query, Reply, Scope, Transcript};
use tollgate_wire::ReplicaId;

use crate::Client;
use crate::query::ADMISSION_POLL;

impl Client {
    /// The transcripts of the claims with these `notes` on the model of `image`, in their order. Those that
    /// have been pruned are left out. If any is withheld, it waits until the connection's key has been admitted.
    ///
    /// What one replica leaves out or gets wrong is asked of another. That one has a response window, since
    /// the party may be able to reach only the first.
    pub async fn noted_transcripts(&self, notes: &[ClaimNote], image: &Image) -> Vec<Transcript> {
        let patience = Duration::from_millis(self.genesis().settings.response_window_ms);
        let mut sample = Sample { client: self, image, found: BTreeMap::new(), is_refused: false };
        let mut rest = notes;
        while !rest.is_empty() {
            let before = rest;
            let (replica, covered) = sample.fetch_page(&mut rest, &[]).await;
            let is_missing = |note: &ClaimNote| !sample.found.contains_key(&note.answer);
            let missing = Vec::from_iter(covered.iter().copied().filter(is_missing));
            let second_opinion = timeout(patience, sample.fetch_all(&missing, &[replica])).await;
            // The judge refuses a query only if it withholds every answer.
            if second_opinion.is_err() && missing.len() < covered.len() {
                sample.fetch_all(&missing, &[]).await;
            }
            if sample.is_refused {
                sleep(ADMISSION_POLL).await;
                rest = before;
            }
        }
        notes.iter().filter_map(|note| sample.found.remove(&note.answer)).collect()
    }
}

struct Sample<'a> {
    client: &'a Client,
    image: &'a Image,
    found: BTreeMap<AnswerNo, Transcript>,
    /// Whether the last query was refused.
    is_refused: bool,
}

impl Sample<'_> {
    async fn fetch_all(&mut self, mut notes: &[ClaimNote], barred: &[ReplicaId]) {
        while !notes.is_empty() {
            self.fetch_page(&mut notes, barred).await;
        }
    }

    /// Asks a replica that is not `barred`. Returns that, and the notes that its page covers, which are taken off
    /// the front of `notes`.
    async fn fetch_page<'n>(
        &mut self,
        notes: &mut &'n [ClaimNote],
        barred: &[ReplicaId],
    ) -> (ReplicaId, &'n [ClaimNote]) {
        let query = Query::Transcripts(Scope::Only(notes.iter().map(|it| it.answer).collect()));
        let (connection, reply) = self.client.query_apart_from(barred, query).await;
        self.is_refused = matches!(reply, Reply::Refused(_));
        let Page { items, next } = match reply {
            Reply::Transcripts(page) => page,
            other => {
                if let Reply::Refused(refusal) = other {
                    self.client.warn_once(&refusal);
                }
                Page { items: vec![], next: None }
            }
        };
        let count = next.map_or(notes.len(), |next| (next as usize).clamp(1, notes.len()));
        let covered = notes.split_off(..count).expect("it has so many");
        let wanted = BTreeMap::from_iter(covered.iter().map(|note| (note.answer, note)));
        for transcript in items {
            if let Some(&&note) = wanted.get(&transcript.answer)
                && transcript.summary(self.image).is_some_and(|it| it.note() == note)
            {
                self.found.insert(note.answer, transcript);
            } else {
                let answer = transcript.answer;
                tracing::warn!(replica = connection.replica, %answer, "a transcript does not fit its claim");
            }
        }
        (connection.replica, covered)
    }
}
