//! Ending a purchase before its length limit: at a stop string, when its reader has gone or has all that it asked for, or
//! at its user's last credit.
//!
//! Stop strings are in the order, and the judge holds a claim to them. For the rest the buyer signs a permit when
//! the need arises. Nobody can prove that a server has heard one, so a server that runs on only counts as having failed.

use std::fmt::Debug;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::sync::watch;
use tokio::time::Instant;
use tollgate_client::Client;
use tollgate_protocol::{AnswerId, Credits, EndPermit, Signed, StopRule, Task, Token};
use tollgate_wire::Backoff;
use tollgate_wire::market::Seller;

/// How many unwanted tokens a server may send before it has run on.
const EXCUSED_TOKENS: usize = 64;
/// A server cannot foresee a hang-up. Tokens that come this soon after one are all excused.
const NOTICE: Duration = Duration::from_secs(2);

/// How far ahead of its output a purchase with a default limit holds credits. A permit to end has that long to arrive.
pub const FUNDED_AHEAD_TOKENS: u32 = 128;

/// The part of its user's balance that is set aside for a purchase.
pub trait HeldCredits: Debug + Send + Sync {
    /// Takes what it can of `total`, and says how much it now has.
    fn grow_to(&self, total: Credits) -> BoxFuture<'_, Credits>;

    /// The judge has taken this `price` for answer `id`, so the balance no longer has it.
    fn note_claim(&self, id: AnswerId, price: Credits);

    /// That price has come back, and is set aside again for the next answer.
    fn note_refund(&self, id: AnswerId);
}

/// Takes an output's tokens one by one, and says whether they hold a stop string by now.
pub type StopScanner = Box<dyn FnMut(Token) -> bool + Send>;

/// The strings at which an answer's text ends.
pub trait StopStrings: Debug + Send + Sync {
    /// What the server and the judge are to apply. It may miss a string, but must find none that the scanner does not.
    fn rule(&self) -> Option<Arc<StopRule>>;

    /// A new scanner. It decides where the text ends, whatever the server finds.
    fn scanner(&self) -> StopScanner;

    /// Whether `token` is exactly one of the strings that the rule has.
    fn is_ruled_token(&self, _token: Token) -> bool {
        false
    }

    /// Whether a release that looked for them in reasoning too would have ended a run just after `tokens`.
    fn ended_earlier_run(&self, _tokens: &[Token]) -> bool {
        false
    }
}

/// Output that its request has no use for, though no stop string marks where it begins.
pub trait Surplus: Debug + Send + Sync {
    /// A new scanner, which says whether there is any by now.
    fn scanner(&self) -> StopScanner;
}

/// Why a purchase may end early. By default it never does.
#[derive(Clone, Debug, Default)]
pub struct EarlyEnd {
    /// Where its text ends.
    pub stop_strings: Option<Arc<dyn StopStrings>>,
    /// What the server is asked to make no more of.
    pub surplus: Option<Arc<dyn Surplus>>,
    /// Becomes true when nobody wants any more of the answer, now or in a retry. None if no try of this
    /// purchase can be abandoned.
    pub is_abandoned: Option<watch::Receiver<bool>>,
    /// Is set once a retry cannot mistake the answer: its hang-up has been noted, or its server has made all of it.
    pub is_resumable: watch::Sender<bool>,
    /// Whether an earlier try may have been abandoned. A short claim is then only the start of the answer, unless it
    /// reaches the length that this try can afford.
    pub may_be_cut_short: bool,
    /// Whether the length limit is only a default, which gives way to what the user can afford.
    pub fits_balance: bool,
    /// The most of the balance that such a limit may come to, if other purchases need the rest.
    pub share: Option<Credits>,
    /// Under such a limit these grow with the output, which ends where they cannot.
    pub credits: Option<Arc<dyn HeldCredits>>,
    /// Whether to tell servers that the user has chosen the limit. They take one that fills the context for a default.
    pub is_limit_stated: bool,
    /// Whether it is made only to close an abandoned purchase that has no claim. It orders one token under the same
    /// nonce. The judge takes one claim for a nonce, so no server that missed the permit can claim the whole answer later.
    pub is_closing: bool,
}

impl EarlyEnd {
    pub(super) fn is_abandoned(&self) -> bool {
        self.is_abandoned.as_ref().is_some_and(|it| *it.borrow())
    }

    /// Waits until it is abandoned, which may be never.
    pub(super) async fn abandoned(&self) {
        if let Some(mut is_abandoned) = self.is_abandoned.clone()
            && is_abandoned.wait_for(|&it| it).await.is_ok()
        {
            return;
        }
        pending().await
    }

    /// The part of a claimed `output` that the user wants. None if the claim was cut short for another
    /// request with the same nonce: one that was abandoned, or had other stop strings.
    pub(super) fn wanted<'a>(&self, task: &Task, output: &'a [Token]) -> Option<&'a [Token]> {
        match Shortening::new(self, task).stop_in(output) {
            // No run of this request goes past a token that is a stop string by itself.
            Some(end) if end < output.len() && self.is_ruled_token(output[end - 1]) => None,
            None if self.has_surplus(output) => Some(output),
            Some(end) => Some(&output[..end]),
            None if is_whole(task, output) || self.is_abandoned() => Some(output),
            // A hang-up could have come at such a token by chance.
            None => {
                (self.is_abandoned.is_none() && self.ended_earlier_run(output)).then_some(output)
            }
        }
    }

    fn has_surplus(&self, output: &[Token]) -> bool {
        self.surplus.as_ref().is_some_and(|it| output.iter().copied().any(it.scanner()))
    }

    fn is_ruled_token(&self, token: Token) -> bool {
        self.stop_strings.as_ref().is_some_and(|it| it.is_ruled_token(token))
    }

    pub(super) fn ended_earlier_run(&self, tokens: &[Token]) -> bool {
        self.stop_strings.as_ref().is_some_and(|it| it.ended_earlier_run(tokens))
    }
}

fn is_whole(task: &Task, output: &[Token]) -> bool {
    output.len() >= task.max_tokens as usize
        || output.last().is_some_and(|it| task.stop.contains(it))
}

/// Finds where a scanner first fires, in an output that only grows.
struct FirstFind {
    scanner: Option<StopScanner>,
    scanned: usize,
    length: Option<usize>,
}

impl FirstFind {
    fn new(scanner: Option<StopScanner>) -> Self {
        Self { scanner, scanned: 0, length: None }
    }

    fn length_in(&mut self, output: &[Token]) -> Option<usize> {
        if let (Some(scanner), None) = (&mut self.scanner, self.length) {
            let from = std::mem::replace(&mut self.scanned, output.len());
            self.length = output[from..].iter().position(|&it| scanner(it)).map(|at| from + at + 1);
        }
        self.length
    }
}

/// Follows one server's output, and says when to send it a permit to end.
pub(super) struct Shortening<'a> {
    early_end: &'a EarlyEnd,
    task: &'a Task,
    stop: FirstFind,
    surplus: FirstFind,
    /// The lowest length that the server has been asked to end at.
    asked: u32,
    /// When the reader left, or the output passed the last credit.
    unwanted_since: Option<Instant>,
    /// The length beyond which tokens are held against the server.
    wanted_len: usize,
}

impl<'a> Shortening<'a> {
    pub fn new(early_end: &'a EarlyEnd, task: &'a Task) -> Self {
        Self {
            early_end,
            task,
            stop: FirstFind::new(early_end.stop_strings.as_ref().map(|it| it.scanner())),
            surplus: FirstFind::new(early_end.surplus.as_ref().map(|it| it.scanner())),
            asked: task.max_tokens,
            unwanted_since: None,
            wanted_len: 0,
        }
    }

    /// How many tokens of `output`, which only grows, reach to its first stop string.
    pub fn stop_in(&mut self, output: &[Token]) -> Option<usize> {
        self.stop.length_in(output)
    }

    /// Whether a run with this length `limit` has nothing to add to `output`.
    pub fn has_ended(&mut self, output: &[Token], limit: u32) -> bool {
        is_whole(self.task, output)
            || output.len() >= limit as usize
            || self.stop_in(output).is_some()
    }

    /// The least length of a new permit, if the `output` so far calls for one. The user has had `streamed` tokens,
    /// which may be more if an earlier server sent them. Its credits may have `funded` no more than so many.
    pub fn poll_limit(
        &mut self,
        output: &[Token],
        streamed: usize,
        funded: Option<u32>,
        now: Instant,
    ) -> Option<u32> {
        let stop = self.stop_in(output);
        let hang_up = self.early_end.is_abandoned().then_some(streamed.max(1));
        let hang_up = hang_up.or(self.surplus.length_in(output).map(|first| first.max(streamed)));
        let last_credit = funded.map(|funded| funded as usize);
        let is_unwanted = hang_up.is_some() || last_credit.is_some_and(|it| output.len() > it);
        let is_overdue = is_unwanted && now >= *self.unwanted_since.get_or_insert(now) + NOTICE;
        self.wanted_len = stop.unwrap_or(if is_overdue { self.wanted_len } else { output.len() });

        // A rule that is at its limits may miss a stop string.
        let missed_stop = stop.filter(|&stop| output.len() > stop);
        let least = [missed_stop, hang_up, last_credit].into_iter().flatten().min()? as u32;
        if least >= self.asked || is_whole(self.task, output) {
            return None;
        }
        self.asked = least;
        Some(least)
    }

    /// The permits so far may have overtaken the order, or have named another than the sale began with.
    pub fn ask_again(&mut self) {
        self.asked = u32::MAX;
    }

    /// Whether the server has sent far more than it knew to be wanted.
    pub fn has_run_on(&self, output: &[Token]) -> bool {
        output.len() > self.wanted_len + EXCUSED_TOKENS
    }
}

/// Sends `permit` until its server has heard it, or its order has expired. The run outlasts a broken link.
pub(super) async fn deliver(client: Client, seller: Arc<dyn Seller>, permit: Signed<EndPermit>) {
    let mut backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(1));
    while !seller.shorten(permit.clone()).await && client.now() < permit.body.order.expires_at {
        tokio::time::sleep(backoff.next_wait()).await;
    }
}
