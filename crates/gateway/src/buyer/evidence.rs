//! Holding servers to the tokens that they signed.
//!
//! A server streams an answer as *excerpts*: runs of tokens, each under its signature. One that its claim
//! contradicts is an equivocation, which overturns the answer with no game. If the answer is final by
//! then, it refunds the user instead.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};
use tollgate_client::Client;
use tollgate_protocol::{
    AnswerId, AnswerRef, AnswerView, Equivocation, Identity, LogTime, Outcome, Signed,
    SignedTokens, Status, Token, Transaction, Transcript,
};

use super::Failure;

/// The longest between two looks for a late claim.
const BETWEEN_LOOKS_MS: u64 = 5000;
/// However short the window is, an honest server has this long to pass its receipt on.
const LEAST_GRACE: Duration = Duration::from_secs(2);

/// The tokens that servers have signed for one answer. It only grows, and all its clones are the same list.
pub type Excerpts = watch::Sender<Vec<Signed<SignedTokens>>>;

/// Every excerpt that any server has signed for one answer.
#[derive(Clone)]
pub struct Evidence {
    pub client: Client,
    pub user: Identity,
    pub id: AnswerId,
    pub excerpts: Excerpts,
}

impl Evidence {
    pub fn count(&self) -> usize {
        self.excerpts.borrow().len()
    }

    pub fn add(&self, excerpt: Signed<SignedTokens>) {
        self.excerpts.send_modify(|excerpts| excerpts.push(excerpt));
    }

    /// The claim and its output, if the judge holds one and it survives the evidence.
    pub async fn examine(&self) -> Result<Option<(AnswerView, Vec<Token>)>, Failure> {
        let claim = match self.count() {
            0 => self.read_claim().await,
            _ => self.owed_claim().await,
        };
        let Some((view, transcript)) = claim else { return Ok(None) };
        let transcript = transcript.ok_or(match view.status {
            Status::Overturned(_) => Failure::Overturned,
            Status::Pending | Status::Final => Failure::Spent { by: self.id },
        })?;
        let found = contradiction(&self.excerpts.borrow(), &view, &transcript);
        let view = match found {
            Some(found) => self.file(found).await?,
            None => view,
        };
        match view.status {
            Status::Overturned(_) => Err(Failure::Overturned),
            Status::Pending | Status::Final => Ok(Some((view, transcript.output))),
        }
    }

    async fn owed_claim(&self) -> Option<(AnswerView, Option<Transcript>)> {
        self.client.owed(part_of_window(&self.client), self.read_claim()).await
    }

    async fn read_claim(&self) -> Option<(AnswerView, Option<Transcript>)> {
        let view = self.client.agreed_answer(AnswerRef::Id(self.id)).await?;
        let transcript = self.client.bought_transcript(view.receipt.answer, &self.user).await;
        Some((view, transcript))
    }

    async fn submit(&self, contradiction: Equivocation) -> Outcome {
        self.client
            .party(self.user.clone())
            .transact(Transaction::Contradict(contradiction.into()))
            .await
    }

    /// Sends a contradiction. A claim that is final survives it, and is the user's unless other tokens
    /// have been streamed.
    async fn file(&self, contradiction: Equivocation) -> Result<AnswerView, Failure> {
        let outcome = self.submit(contradiction).await;
        // That is one replica's word, and the purchase may go on to pay for another answer.
        match self.client.agreed_answer(AnswerRef::Id(self.id)).await {
            Some(AnswerView { status: Status::Overturned(_), .. }) => {
                tracing::info!(id = %self.id, "overturned a claim by its server's own signature");
                Err(Failure::Contradicted)
            }
            Some(view @ AnswerView { status: Status::Final, .. }) => {
                let is_refunded = view.is_refunded();
                tracing::warn!(id = %self.id, is_refunded, "contradicted a claim that was final");
                Ok(view)
            }
            _ => {
                tracing::error!(id = %self.id, ?outcome, "a contradiction had no effect");
                Err(Failure::Diverged)
            }
        }
    }

    /// Looks out for a claim until none can come. Otherwise a server could stream one answer, hang
    /// up, and claim another once the user had gone.
    pub async fn await_late_claim(&self, last_expiry: LogTime) {
        while !self.look(last_expiry).await {
            sleep(between_looks(&self.client)).await;
        }
    }

    /// Examines any claim, and says whether the evidence is of no further use.
    pub async fn look(&self, last_expiry: LogTime) -> bool {
        let is_last_look = self.client.now() >= last_expiry;
        !matches!(self.examine().await, Ok(None)) || is_last_look
    }
}

/// The first of `excerpts` in which the claim's own server signed other tokens than it claimed.
///
/// A buyer keeps no token past its own length limit. So if it has some past a claim's limit, that claim is
/// of a shortened order, and they are no evidence.
fn contradiction(
    excerpts: &[Signed<SignedTokens>],
    view: &AnswerView,
    Transcript { task, output, .. }: &Transcript,
) -> Option<Equivocation> {
    let is_at_limit = output.len() == task.max_tokens as usize;
    let find = if is_at_limit { Equivocation::find_within } else { Equivocation::find };
    let mut own = excerpts.iter().filter(|excerpt| excerpt.signer == view.server);
    own.find_map(|excerpt| find(view.receipt.answer, excerpt, output, task.salt))
}

/// Looks for a claim beside a purchase, which servers could keep waiting until the window had closed.
///
/// They choose when to speak and when to hang up, so nothing that they do delays or restarts a look.
/// And a token goes to the user only while any claim must be young enough for the next look to overturn.
#[derive(Clone)]
pub struct Lookout {
    evidence: Evidence,
    sight: watch::Sender<Sight>,
}

struct Sight {
    /// A pause after the last time at which there was surely no claim.
    clear_until: Instant,
    is_claim_stale: bool,
}

impl Lookout {
    pub fn new(evidence: Evidence) -> Self {
        let clear_until = Instant::now() + pause(&evidence.client);
        Self { evidence, sight: watch::Sender::new(Sight { clear_until, is_claim_stale: false }) }
    }

    /// Whether a false token could still be proved false.
    pub fn is_clear(&self) -> bool {
        Instant::now() < self.sight.borrow().clear_until
    }

    /// Waits until a claim is contradicted, or its server has had a pause in which to pass its receipt on.
    pub async fn until_claim_is_stale(&self) {
        _ = self.sight.subscribe().wait_for(|sight| sight.is_claim_stale).await;
    }

    /// Does the looking.
    pub async fn run(self) -> Infallible {
        // A retry has just read the judge. If that was slow, nothing is streamed, and more reads would only slow others.
        if !self.is_clear() {
            sleep(pause(&self.evidence.client)).await;
        }
        let (view, transcript, due) = loop {
            let due = self.sight.borrow().clear_until;
            sleep_until(due).await;
            let due = Instant::now() + pause(&self.evidence.client);
            match self.look().await {
                Some((view, transcript)) => break (view, transcript, due),
                None => self.sight.send_modify(|sight| sight.clear_until = due),
            }
        };
        let leave = || self.sight.send_modify(|sight| sight.is_claim_stale = true);
        let grace = async {
            sleep_until(due.max(Instant::now() + LEAST_GRACE)).await;
            leave();
        };
        let proof = async {
            if let (Status::Pending | Status::Final, Some(transcript)) = (view.status, &transcript)
            {
                self.contradict(&view, transcript).await;
                leave();
            }
        };
        join(grace, proof).await;
        std::future::pending().await
    }

    async fn look(&self) -> Option<(AnswerView, Option<Transcript>)> {
        let Evidence { client, id, .. } = &self.evidence;
        let look = async {
            match client.either_shows(AnswerRef::Id(*id)).await {
                true => self.evidence.owed_claim().await,
                false => None,
            }
        };
        // What is sent before the look is late stands between its first read and its next.
        client.look(part_of_window(client) / 4, look).await
    }

    /// Holds each excerpt against the claim as it comes, with no more reads. The purchase then finds out what came of that.
    async fn contradict(&self, view: &AnswerView, claimed: &Transcript) {
        let (mut excerpts, mut checked) = (self.evidence.excerpts.subscribe(), 0);
        loop {
            let found = {
                let all = excerpts.borrow_and_update();
                contradiction(&all[std::mem::replace(&mut checked, all.len())..], view, claimed)
            };
            if let Some(found) = found {
                return drop(self.evidence.submit(found).await);
            }
            _ = excerpts.changed().await;
        }
    }
}

/// The time from one of a lookout's looks to the next.
fn pause(client: &Client) -> Duration {
    LEAST_GRACE.max(2 * part_of_window(client))
}

pub fn between_looks(client: &Client) -> Duration {
    Duration::from_millis(BETWEEN_LOOKS_MS).min(part_of_window(client))
}

/// As much of a claim's window as one wait may take.
fn part_of_window(client: &Client) -> Duration {
    Duration::from_millis(client.genesis().settings.challenge_window_ms / 8)
}
