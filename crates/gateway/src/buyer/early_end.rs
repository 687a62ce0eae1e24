//! Ending a purchase before its length limit: at a stop string, when its reader has gone, or at its user's last credit.
//!
//! The judge knows nothing of text or of readers. So the buyer signs the order again, shortened to the
//! tokens that it has been sent, and an honest server claims that one. If more tokens were on their way,
//! it signs for those too. Nothing can force a server to stop, so one that runs on counts as having failed.

use std::fmt::Debug;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::sync::watch;
use tokio::time::Instant;
use tollgate_protocol::{Credits, Task, Token};

/// How many unwanted tokens a server may send before it has run on.
const EXCUSED_TOKENS: usize = 64;
/// A server cannot foresee a hang-up, or a stop string that it cannot see. Tokens that come this soon after one are all excused.
const NOTICE: Duration = Duration::from_secs(2);

/// How far ahead of its output a purchase with a default limit holds credits. A shorter order has that long to arrive.
pub const FUNDED_AHEAD_TOKENS: u32 = 128;

/// The part of its user's balance that is set aside for a purchase.
pub trait HeldCredits: Debug + Send + Sync {
    /// Takes what it can of `total`, and says how much it now has.
    fn grow_to(&self, total: Credits) -> BoxFuture<'_, Credits>;
}

/// Takes an output's tokens one by one, and says whether each completes a stop string.
pub type StopScanner = Box<dyn FnMut(Token) -> bool + Send>;

/// The strings at which an answer's text ends.
pub trait StopStrings: Debug + Send + Sync {
    /// Their bytes, for the server to wait at.
    fn bytes(&self) -> Vec<Vec<u8>>;

    /// A new scanner. It decides where the text ends, whatever the server finds.
    fn scanner(&self) -> StopScanner;

    /// Whether a server, which has only the bytes of short tokens, can find one in an `output` that ends with one.
    fn is_visible_in(&self, _output: &[Token]) -> bool {
        true
    }
}

/// Why a purchase may end early. By default it never does.
#[derive(Clone, Debug, Default)]
pub struct EarlyEnd {
    /// Where its text ends.
    pub stop_strings: Option<Arc<dyn StopStrings>>,
    /// Becomes true when nobody wants any more of the answer, now or in a retry. None if no try of this
    /// purchase can be abandoned.
    pub is_abandoned: Option<watch::Receiver<bool>>,
    /// Whether the length limit is only a default, which gives way to what the user can afford.
    pub fits_balance: bool,
    /// The most of the balance that such a limit may come to, if other purchases need the rest.
    pub share: Option<Credits>,
    /// Under such a limit these grow with the output, which ends where they cannot.
    pub credits: Option<Arc<dyn HeldCredits>>,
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
            Some(end) => Some(&output[..end]),
            None => (is_whole(task, output) || self.is_abandoned()).then_some(output),
        }
    }
}

fn is_whole(task: &Task, output: &[Token]) -> bool {
    output.len() >= task.max_tokens as usize
        || output.last().is_some_and(|it| task.stop.contains(it))
}

/// Follows one server's output, and says when to shorten its order.
pub(super) struct Shortening<'a> {
    early_end: &'a EarlyEnd,
    task: &'a Task,
    scanner: Option<StopScanner>,
    scanned: usize,
    /// The length of the output at its first stop string.
    stop: Option<usize>,
    /// Whether the server could find that string by itself.
    is_stop_visible: bool,
    /// The last limit that was asked for, and when the first was.
    asked: Option<(usize, Instant)>,
    /// The length beyond which tokens are held against the server.
    wanted_len: usize,
}

impl<'a> Shortening<'a> {
    pub fn new(early_end: &'a EarlyEnd, task: &'a Task) -> Self {
        let scanner = early_end.stop_strings.as_ref().map(|it| it.scanner());
        Self {
            early_end,
            task,
            scanner,
            scanned: 0,
            stop: None,
            is_stop_visible: false,
            asked: None,
            wanted_len: 0,
        }
    }

    /// How many tokens of `output`, which only grows, reach to its first stop string.
    pub fn stop_in(&mut self, output: &[Token]) -> Option<usize> {
        if let (Some(scanner), None) = (&mut self.scanner, self.stop) {
            let from = std::mem::replace(&mut self.scanned, output.len());
            self.stop = output[from..].iter().position(|&it| scanner(it)).map(|at| from + at + 1);
            let found = self.stop.zip(self.early_end.stop_strings.as_ref());
            self.is_stop_visible = found.is_some_and(|(end, it)| it.is_visible_in(&output[..end]));
        }
        self.stop
    }

    /// A new limit to sign, if the `output` so far calls for one. The user has had `streamed` tokens, which
    /// may be more if an earlier server sent them. Its credits may have `funded` no more than so many.
    pub fn poll_limit(
        &mut self,
        output: &[Token],
        streamed: usize,
        funded: Option<u32>,
        now: Instant,
    ) -> Option<u32> {
        let first_asked_at = self.asked.map_or(now, |(_, at)| at);
        let stop = self.stop_in(output);
        let limit = match stop {
            Some(_) => output.len(),
            None if self.early_end.is_abandoned() => output.len().max(streamed),
            None if funded.is_some_and(|funded| output.len() > funded as usize) => output.len(),
            None => 0,
        };
        let wanted_len = match stop {
            Some(stop) if self.is_stop_visible => stop,
            _ if now < first_asked_at + NOTICE => output.len(),
            _ => self.wanted_len,
        };
        self.wanted_len = wanted_len;
        let is_new = limit > self.asked.map_or(0, |(limit, _)| limit);
        if !is_new || is_whole(self.task, output) {
            return None;
        }
        self.asked = Some((limit, first_asked_at));
        Some(limit as u32)
    }

    /// Whether the server has sent far more than it knew to be wanted.
    pub fn has_run_on(&self, output: &[Token]) -> bool {
        output.len() > self.wanted_len + EXCUSED_TOKENS
    }
}
