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
use tollgate_client::Client;
use tollgate_protocol::{AnswerId, Credits, EndPermit, Signed, StopRule, Token};
use tollgate_wire::Backoff;
use tollgate_wire::market::Seller;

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

    pub(super) fn ended_earlier_run(&self, tokens: &[Token]) -> bool {
        self.stop_strings.as_ref().is_some_and(|it| it.ended_earlier_run(tokens))
    }
}

/// Sends `permit` until its server has heard it, or its order has expired. The run outlasts a broken link.
pub(super) async fn deliver(client: Client, seller: Arc<dyn Seller>, permit: Signed<EndPermit>) {
    let mut backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(1));
    while !seller.shorten(permit.clone()).await && client.now() < permit.body.order.expires_at {
        tokio::time::sleep(backoff.next_wait()).await;
    }
}
