//! The tokens of the oldest open answers, which a restarted watcher asks for before it has their notes.
//!
//! Their windows are the next to close, and on a slow link the wait for the notes is seconds long.

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use tollgate_client::Client;
use tollgate_protocol::{AnswerNo, ClaimNote, Manifest, Transcript};

/// Some may not be in the watcher's share, and are then fetched in vain.
const ANSWERS: u64 = 16;

#[derive(Clone)]
pub(crate) struct HeadStart {
    end: AnswerNo,
    transcripts: Shared<BoxFuture<'static, Vec<Transcript>>>,
}

impl HeadStart {
    /// Asks for the answers from `first` on, as soon as it is [waited for](Self::arrived).
    pub fn new(client: Client, first: AnswerNo) -> Self {
        let end = AnswerNo(first.0.saturating_add(ANSWERS));
        let answers = (first.0..end.0).map(AnswerNo).collect();
        let read = async move { client.try_transcripts_of(answers).await.unwrap_or_default() };
        Self { end, transcripts: read.boxed().shared() }
    }

    pub async fn arrived(self) {
        self.transcripts.await;
    }

    /// Whether it may have `answer`, or a later one.
    pub fn reaches(&self, answer: AnswerNo) -> bool {
        answer < self.end
    }

    /// The transcripts of `notes`, if it has them all and each fits its note.
    pub async fn transcripts_of(
        self,
        notes: &[ClaimNote],
        manifest: &Manifest,
    ) -> Option<Vec<Transcript>> {
        if !notes.iter().all(|note| self.reaches(note.answer)) {
            return None;
        }
        let mut transcripts = self.transcripts.await;
        let take = |note: &ClaimNote| {
            let place = transcripts.iter().position(|it| it.answer == note.answer)?;
            let transcript = transcripts.swap_remove(place);
            (transcript.summary(&manifest.image)?.note() == *note).then_some(transcript)
        };
        notes.iter().map(take).collect()
    }
}
