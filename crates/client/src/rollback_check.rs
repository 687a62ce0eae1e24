//! Whether the judge still gives each answer's number to the claim that a client was told of.
//!
//! Terms and indexes do not show every loss. Replicas that go back to images can use both again, and a
//! party that was away meanwhile then finds a log as long as the one that it knew. But a log that has
//! lost any claim has lost the last, so to ask for that one is enough.
//!
//! A replica cannot lose what it has told without ending its connections. So each connection has a landmark,
//! the last claim that it has told of, and the judge is asked for that once the connection has ended.
//!
//! A log may also lose a verdict and no claim, or be given the last claim again. A running party's feed shows
//! that. One that stops must save its *place*, the furthest cursor of its feeds, and ask for that too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use tokio::time::error::Elapsed;
use tokio::time::{sleep, timeout};
use tollgate_protocol::{
    AnswerId, AnswerNo, AnswerRef, ClaimNote, Effect, Event, LogTime, Prefix, Query, Receipt,
    Reply, Root, Topics, Transcript,
};
use tollgate_wire::{Backoff, Cursor, ReplicaId, Response};

use crate::connection::Connection;
use crate::{Client, RETRY_PAUSE};

/// Enough for a call on the slowest link over which a party can connect.
const LONGEST_PATIENCE: Duration = Duration::from_secs(20);

/// One claim in its place in the log. The greater is the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Landmark {
    /// Its number.
    pub answer: AnswerNo,
    /// This tells it from the same claim, if that is made again at another moment.
    pub window_closes_at: LogTime,
    /// The start of its id.
    pub id: Prefix,
    /// The first four bytes of the state that was claimed.
    pub root: u32,
}

impl Landmark {
    fn new(answer: AnswerNo, window_closes_at: LogTime, id: AnswerId, root: Root) -> Self {
        Self { answer, window_closes_at, id: id.into(), root: Prefix::from(root).half() }
    }

    fn of_receipt(it: &Receipt) -> Self {
        Self::new(it.answer, it.window_closes_at, it.id, it.root)
    }

    fn of_transcript(it: &Transcript) -> Self {
        Self::new(it.answer, it.window_closes_at, it.id, it.root)
    }

    fn of_note(&ClaimNote { answer, window_closes_at, id, root, .. }: &ClaimNote) -> Self {
        Self { answer, window_closes_at, id, root }
    }

    pub(crate) fn in_events(events: &[Event]) -> Option<Self> {
        events.iter().rev().find_map(|event| match event {
            Event::Claimed(it) => Some(Self::new(it.answer, it.window_closes_at, it.id, it.root)),
            Event::Noted(notes) => notes.last().map(Self::of_note),
            _ => None,
        })
    }

    pub(crate) fn in_reply(reply: &Reply) -> Option<Self> {
        match reply {
            Reply::Answer(Some(view)) => Some(Self::of_receipt(&view.receipt)),
            Reply::Transcripts(page) => page.items.iter().map(Self::of_transcript).max(),
            Reply::ClaimNotes(page) => page.items.last().map(Self::of_note),
            _ => None,
        }
    }

    pub(crate) fn in_response(response: &Response) -> Option<Self> {
        let Response::Outcomes(outcomes) = response else { return None };
        let claims = outcomes.iter().filter_map(|outcome| match outcome {
            Ok(Effect::Claimed(receipt)) => Some(Self::of_receipt(&receipt.body)),
            _ => None,
        });
        claims.max()
    }
}

#[derive(Default)]
pub(crate) struct Landmarks {
    of_connections: BTreeMap<ReplicaId, Landmark>,
    /// Those of connections that have ended, until the judge has borne them out.
    pub(crate) in_doubt: BTreeSet<Landmark>,
    pub(crate) place: Option<Cursor>,
}

impl Landmarks {
    /// The open connection to `replica` has told of a claim.
    pub(crate) fn handle_claim(&mut self, replica: ReplicaId, landmark: Landmark) {
        let last = self.of_connections.entry(replica).or_insert(landmark);
        *last = landmark.max(*last);
    }

    pub(crate) fn handle_loss(&mut self, replica: ReplicaId) {
        self.in_doubt.extend(self.of_connections.remove(&replica));
    }

    pub(crate) fn handle_borne_out(&mut self, landmark: Landmark) {
        if self.of_connections.values().any(|&later| later >= landmark) {
            self.in_doubt.remove(&landmark);
        }
    }

    pub(crate) fn all(&self) -> BTreeSet<Landmark> {
        self.of_connections.values().chain(&self.in_doubt).copied().collect()
    }
}

impl Client {
    /// A judge that [still has](Self::still_has) each of these has every claim that this client has been told
    /// of. Whoever saves answers' numbers must save these with them, and read these last. There are none unless
    /// the client [keeps to its epoch](Self::keep_to_epoch).
    pub fn landmarks(&self) -> BTreeSet<Landmark> {
        self.0.router.landmarks()
    }

    /// Whether the judge has that claim under that number. If so, the client has now been told of it.
    pub async fn still_has(&self, landmark: Landmark) -> bool {
        self.landmark_at(landmark.answer).await == Some(landmark)
    }

    /// The furthest that its feeds have come. It is to be saved with the [landmarks](Self::landmarks).
    pub fn place(&self) -> Option<Cursor> {
        self.0.router.place()
    }

    /// Whether the judge's log is still the one that had that place, as far as a replica can tell.
    pub async fn still_has_place(&self, place: Cursor) -> bool {
        let window = Duration::from_millis(self.genesis().settings.response_window_ms);
        let mut timeouts = Backoff::new(window, window.max(LONGEST_PATIENCE));
        loop {
            // The replica has then applied all that is committed.
            let (connection, _) = self.overview_with_connection().await;
            match has_place(&connection, place, timeouts.wait()).await {
                Ok(Some(has_place)) => return has_place,
                Ok(None) => sleep(RETRY_PAUSE).await,
                // The link may be slow, and then every replica is.
                Err(_) => timeouts.lengthen(),
            }
            self.0.router.shun([connection.replica], None);
        }
    }

    /// Has the client told of the claim that is `answer`, if there is one.
    pub async fn landmark_at(&self, answer: AnswerNo) -> Option<Landmark> {
        let answer = AnswerRef::No(answer);
        Landmark::in_reply(&self.query(Query::Answer { answer, games_from: Query::NO_GAMES }).await)
    }

    /// Returns once the judge has denied the landmark of a connection that has ended.
    pub(crate) async fn find_lost_claim(&self) {
        loop {
            let landmark = self.0.router.landmark_in_doubt().await;
            if !self.still_has(landmark).await {
                return;
            }
            self.0.router.handle_borne_out(landmark);
        }
    }
}

/// None if the connection's feed ends. Each of the two calls gets the `patience`.
async fn has_place(
    connection: &Connection,
    place: Cursor,
    patience: Duration,
) -> Result<Option<bool>, Elapsed> {
    let first_after = async |after| {
        let first =
            timeout(patience, connection.judge.feed(after, Topics::default()).next()).await?;
        Ok::<_, Elapsed>(first.map(|event_batch| event_batch.cursor))
    };
    let mut own = first_after(None).await?;
    if own.is_some_and(|own| own.index > place.index) {
        own = first_after(Some(place)).await?;
    }
    Ok(own.map(|own| own.index >= place.index && !own.is_at_odds_with(place)))
}
