//! All that passes between a purchase and its driver.

use std::time::{Duration, Instant};

use tollgate_protocol::{
    AccountView, AnswerId, CertifiedReceipt, Credits, Delivery, Economics, Lengths, LogTime,
    Logprob, Order, PartyKey, Receipt, Signed, SignedTokens, Task, Token,
};

use crate::buyer::{Bought, Failure, Listing, Service};

/// A time by both clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Moment {
    pub log: LogTime,
    pub real: Instant,
}

impl Moment {
    pub fn after(self, ms: u64) -> Self {
        Self { log: self.log.after(ms), real: self.real + Duration::from_millis(ms) }
    }

    pub fn min(self, other: Self) -> Self {
        Self { log: self.log.min(other.log), real: self.real.min(other.real) }
    }
}

/// How things stand when an event comes.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    pub moment: Moment,
    /// The judge's epoch, as far as the gateway has heard.
    pub epoch: u64,
    /// Whether the reader of the stream has left for good.
    pub has_hung_up: bool,
    /// Whether the judge was read so recently that a false token could still be proved false.
    pub is_clear: bool,
}

/// Something for the driver to do.
#[derive(Debug, PartialEq)]
pub enum Action {
    /// Do this, and give the reply to [`handle`](super::Buying::handle).
    Ask(Request),
    /// From now on, look for a claim beside the purchase.
    StartLookout,
    /// Sign and send the order that has just been recorded.
    Place { listing: Listing, order: Box<Order>, is_fresh: bool },
    /// Keep these tokens as evidence against their signer.
    Keep(Signed<SignedTokens>),
    /// Keep these log-probabilities for a retry.
    KeepLogprobs(Vec<Vec<Logprob>>),
    /// Give the reader these tokens.
    Stream(Vec<Token>),
    /// Permit the server to end the run of `order` once it has `least` tokens.
    Permit { listing: Listing, order: Box<Order>, least: u32 },
    /// Give up the place at the front of the queue.
    LeaveQueue,
    /// Tell the route how long a first token took.
    ReportFirstToken(Duration),
    /// Tell the route how a server did.
    Rate { server: PartyKey, service: Service, took: Duration },
    /// Tell the route that an earlier try bought the answer under another id.
    Recall { id: AnswerId, lengths: Lengths },
    /// The purchase is over. If an order may yet be claimed, watch for that until it expires.
    Finish { result: Box<Result<Bought, Failure>>, watch_until: Option<LogTime> },
}

/// A question or a wait. Each names the events that answer it. Any that can fail may also get [`Event::Failed`].
#[derive(Debug, PartialEq)]
pub enum Request {
    /// Read the claim from two replicas, and hold the evidence against it: [`Event::Claim`].
    Examine(AnswerId),
    /// Gather the replicas' signatures: [`Event::Certified`].
    Certify(Box<Receipt>, PartyKey),
    /// [`Event::Auditors`].
    CountAuditors,
    /// [`Event::Server`].
    ChooseServer { tried: Vec<PartyKey> },
    /// Ask the route for the server that another try is at: [`Event::Server`].
    FollowServer(PartyKey),
    /// Read the user's balance: [`Event::Balance`].
    ReadBalance,
    /// Wait until the judge serves, and perhaps until the buyer has examined the claims that are due: [`Event::JudgeReady`].
    AwaitJudge { must_keep_up: bool },
    /// Record an order, which may cost up to `most`: [`Event::Recorded`].
    Record { order: Box<Order>, most: Credits },
    /// Hold up to this much of the balance in all: [`Event::Held`].
    HoldCredits(Credits),
    /// Wait for the server until this deadline: [`Event::Delivered`], [`Event::LinkLost`], [`Event::HungUp`] or
    /// [`Event::PermitUnheard`].
    Listen(Moment),
    /// Store all the evidence: [`Event::Saved`].
    SaveEvidence,
    /// [`Event::IsClaimed`].
    ConfirmClaim(AnswerId),
    /// If the judge lists another price than this, give that to the route: [`Event::Relisted`].
    Relist(Listing),
    /// Read a server's account: [`Event::Stake`].
    ReadStake(PartyKey),
    /// [`Event::Waited`].
    Sleep(Duration),
    /// Wait for a place at the front of the queue, as a purchase that `arrived` then: [`Event::Waited`]. If it
    /// `must_look` for another try's claim meanwhile, [`Event::ClaimIsStale`] says that there is one.
    JoinQueue { arrived: Instant, must_look: bool },
    /// Ask what the nonce has bought: [`Event::Spending`].
    ReadSpending,
    /// Ask whether this answer was bought for the same request: [`Event::EarlierTask`].
    ReadEarlierTask(AnswerId),
}

impl Request {
    /// Whether [`Event::ClaimIsStale`] may come in place of the reply. A server must not be able to keep a purchase
    /// from the judge by keeping it busy.
    pub fn yields_to_claim(&self) -> bool {
        use Request::{AwaitJudge, HoldCredits, Listen, Record, SaveEvidence};
        matches!(
            self,
            AwaitJudge { .. } | Record { .. } | HoldCredits(_) | Listen(_) | SaveEvidence
        )
    }
}

/// The reply to a [`Request`].
#[derive(Debug)]
pub enum Event {
    Claim(Option<Box<Claim>>),
    Certified(Box<CertifiedReceipt>),
    Auditors(u32),
    Server(Option<Listing>),
    /// The `audit_terms` here and below are the judge's present terms. They are read only for an audited purchase.
    Balance {
        balance: Credits,
        audit_terms: Option<Economics>,
    },
    JudgeReady {
        audit_terms: Option<Economics>,
    },
    /// Other tries may have streamed so many tokens.
    Recorded {
        sent_elsewhere: u32,
    },
    Held(Credits),
    /// All the messages that have come from the server.
    Delivered(Vec<Delivery>),
    /// The server has hung up, or has been silent until the deadline.
    LinkLost,
    /// The reader has just left.
    HungUp,
    /// The server has not confirmed a permit in the time that it has to act on one.
    PermitUnheard,
    Saved(bool),
    IsClaimed(bool),
    Relisted(bool),
    /// The server's account, if it has one, and the judge's terms.
    Stake(Option<Box<(AccountView, Economics)>>),
    /// After a wait in the queue, `is_awaited` also says that the purchase has a place.
    Waited {
        is_awaited: bool,
    },
    Spending(Option<AnswerId>),
    EarlierTask(Option<Task>),
    /// There is a claim, which has been contradicted or whose server has not passed its receipt on in time.
    ClaimIsStale,
    Failed(Failure),
}

impl Event {
    pub(super) fn is_unexpected(&self) -> ! {
        unreachable!("the purchase has not asked for {self:?}")
    }
}

/// A claim that two replicas show, and that the evidence has not overturned.
#[derive(Debug)]
pub struct Claim {
    pub receipt: Receipt,
    pub server: PartyKey,
    pub output: Vec<Token>,
    pub cached_tokens: u32,
}
