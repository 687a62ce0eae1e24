//! Fetching the transcripts of claims that a party has the notes of.
//!
//! Each transcript is held against its note. So whichever replica serves it can neither hide a lie behind other
//! tokens, nor frame a right answer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::{sleep, timeout};
use tollgate_protocol::{AnswerNo, ClaimNote, Image, Page, Reply, Transcript};
use tollgate_wire::ReplicaId;

use crate::Client;
use crate::query::ADMISSION_POLL;

/// What the judge has of some claims' tokens. A claim that is in neither list has been pruned.
#[derive(Debug, Default)]
pub struct Noted {
    /// In the order of the notes.
    pub found: Vec<Transcript>,
    /// The claims whose tokens no replica can get just now. Each will be found, or voided.
    pub missing: Vec<ClaimNote>,
}

impl Client {
    /// The transcripts of the claims with these `notes` on the model of `image`. If any is withheld, it waits
    /// until the connection's key has been admitted.
    ///
    /// What one replica leaves out or gets wrong is asked of another. That one has a response window, since
    /// the party may be able to reach only the first.
    pub async fn noted_transcripts(&self, notes: &[ClaimNote], image: &Image) -> Noted {
        let patience = Duration::from_millis(self.genesis().settings.response_window_ms);
        let (found, missing, is_refused) = Default::default();
        let mut sample = Sample { client: self, image, found, missing, is_refused };
        let mut rest = notes.to_vec();
        while !rest.is_empty() {
            let (replica, covered) = sample.fetch_page(&mut rest, &[]).await;
            let is_left_out = |note: &ClaimNote| !sample.found.contains_key(&note.answer);
            let left_out = Vec::from_iter(covered.iter().copied().filter(is_left_out));
            let second_opinion = timeout(patience, sample.fetch_all(&left_out, &[replica])).await;
            // The judge refuses a query only if it withholds every answer.
            if second_opinion.is_err() && left_out.len() < covered.len() {
                sample.fetch_all(&left_out, &[]).await;
            }
            if sample.is_refused {
                sleep(ADMISSION_POLL).await;
                rest.splice(..0, covered);
            }
        }
        let mut noted = Noted::default();
        for &note in notes {
            match sample.found.remove(&note.answer) {
                Some(transcript) => noted.found.push(transcript),
                None => noted.missing.extend(sample.missing.remove(&note.answer).then_some(note)),
            }
        }
        noted
    }
}

struct Sample<'a> {
    client: &'a Client,
    image: &'a Image,
    found: BTreeMap<AnswerNo, Transcript>,
    missing: BTreeSet<AnswerNo>,
    /// Whether the last query was refused.
    is_refused: bool,
}

impl Sample<'_> {
    async fn fetch_all(&mut self, notes: &[ClaimNote], barred: &[ReplicaId]) {
        let mut notes = notes.to_vec();
        while !notes.is_empty() {
            self.fetch_page(&mut notes, barred).await;
        }
    }

    /// Asks a replica that is not `barred`. Returns that, and the notes that its page covers. Those are taken
    /// out of `notes`, and so are any whose tokens it is missing.
    async fn fetch_page(
        &mut self,
        notes: &mut Vec<ClaimNote>,
        barred: &[ReplicaId],
    ) -> (ReplicaId, Vec<ClaimNote>) {
        let answers = Vec::from_iter(notes.iter().map(|it| it.answer));
        let (connection, reply) = self.client.query_transcripts(barred, &answers).await;
        self.is_refused = matches!(reply, Reply::Refused(_));
        let Page { items, next } = match reply {
            Reply::Transcripts(page) => page,
            Reply::Missing(missing) => {
                self.missing.extend(missing);
                notes.retain(|note| !self.missing.contains(&note.answer));
                return (connection.replica, vec![]);
            }
            other => {
                if let Reply::Refused(refusal) = other {
                    self.client.warn_once(&refusal);
                }
                Page { items: vec![], next: None }
            }
        };
        let count = next.map_or(notes.len(), |next| (next as usize).clamp(1, notes.len()));
        let covered = Vec::from_iter(notes.drain(..count));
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
