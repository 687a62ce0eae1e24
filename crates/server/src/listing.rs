//! Keeping an offer listed, beside any other process that has the same key.
//!
//! An offer confines the key to its model. After another process has changed the model or retired, that
//! would let claims land which nobody defends. So an offer is posted only over one of the same model, or
//! over this process's own last word. It names the very next version, so nothing can come in between.
//!
//! The newest process, by its number from the log, decides on the standby. An older one names its own again
//! only once the newest has gone. It cannot tell that from a hang, so it still takes its listing back. But it is
//! *superseded*, and says that it is not ready, for as long as the newest does the same.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tollgate_client::Party;
use tollgate_protocol::{AccountView, Offer, PartyKey, Processes, Refusal, Tariff, Transaction};

use crate::capacity::Capacity;
use crate::tariffs::Tariffs;

/// How soon an offer that the judge has refused is posted again.
const RETRY: Duration = Duration::from_secs(10);
/// How often it reads whether another process with its key has taken its listing.
const BETWEEN_LOOKS: Duration = Duration::from_secs(15);
/// A process that has not taken its listing back for this long has gone.
const GONE_AFTER: Duration = BETWEEN_LOOKS.saturating_mul(2);
/// Each of two processes looks once in a round, so this is a round with some slack.
const SUPERSEDED_FOR: Duration = BETWEEN_LOOKS.saturating_mul(3);

/// What a process told the judge as it started.
#[derive(Clone, Copy, Debug)]
pub struct Confinement {
    /// Its [number](Party::start_process).
    pub process: u64,
    /// The version of its offer that its [confinement](Party::confine) counts as.
    pub version: u64,
    /// The standby that it was started with.
    pub standby: Option<PartyKey>,
}

pub(crate) struct Listing {
    pub party: Party,
    pub offer: Offer,
    pub tariffs: Arc<Mutex<Tariffs>>,
    /// With none, it leaves the standby alone.
    pub confinement: Option<Confinement>,
    /// When it last found another process's offer in place of its own.
    pub contested_at: Instant,
    pub capacity: Arc<Capacity>,
    /// That of this process's last offer, or of its confinement.
    pub version: u64,
    pub is_withdrawn: Arc<AtomicBool>,
    pub supersession: Arc<Supersession>,
}

/// When a newer process that had not stopped was last found to have taken the listing.
#[derive(Default)]
pub(crate) struct Supersession(Mutex<Option<Instant>>);

impl Supersession {
    pub fn lasts(&self) -> bool {
        self.0.lock().is_some_and(|at| at.elapsed() < SUPERSEDED_FOR)
    }
}

impl Listing {
    /// Posts the offer about halfway through each lifetime. Log time is never ahead of real time, so
    /// sleeping cannot make that late. It also posts each tariff that is `wanted`.
    pub async fn keep(mut self, is_fresh: bool, mut wanted: watch::Receiver<Tariff>) {
        let mut posted = if is_fresh { Ok(()) } else { self.post().await };
        let key = self.party.key();
        // From a third to two thirds, so that servers that opened together do not renew together.
        let (part, whole) = (256 + u32::from(key.0[0]), 3 * 256);
        loop {
            let pause = match posted {
                Ok(()) => {
                    let terms = self.party.client().overview().await.terms;
                    Duration::from_millis(terms.offer_lifetime_ms) / whole * part
                }
                Err(refusal) => {
                    tracing::warn!(%key, %refusal, "cannot renew the offer");
                    RETRY
                }
            };
            posted = tokio::select! {
                biased;
                Ok(()) = wanted.changed() => {
                    let tariff = *wanted.borrow_and_update();
                    self.reprice(tariff).await
                }
                _ = timeout(pause, self.until_displaced()) => self.post().await,
            };
        }
    }

    /// Posts the offer at this `tariff`, or else at the one that it has.
    async fn reprice(&mut self, tariff: Tariff) -> Result<(), Refusal> {
        let listed = std::mem::replace(&mut self.offer.tariff, tariff);
        self.tariffs.lock().propose(tariff);
        let posted = self.post().await;
        self.tariffs.lock().handle_reply(posted.is_ok());
        let Err(refusal) = posted else { return Ok(()) };
        tracing::error!(%refusal, "the new prices are refused, so the old ones stay");
        self.offer.tariff = listed;
        self.post().await
    }

    /// Posts the offer, unless it has been withdrawn or is of another model now.
    pub async fn post(&mut self) -> Result<(), Refusal> {
        let (mut is_posted, mut was_displaced) = (false, false);
        loop {
            let Some(account) = self.account().await.filter(|it| self.may_replace(it)) else {
                if !self.is_withdrawn.swap(true, Relaxed) {
                    tracing::error!(
                        key = %self.party.key(),
                        "this key has changed model or withdrawn its offer; stop this process, or \
                         start it again if it is to sell"
                    );
                }
                return Ok(());
            };
            let version = account.offer_version;
            if is_posted && account.offer.as_ref() == Some(&self.offer) {
                self.version = version;
                break;
            }
            if version != self.version {
                was_displaced = true;
                self.contested_at = Instant::now();
            }
            let Processes { started, stopped } = account.processes;
            if stopped >= started || self.confinement.is_none_or(|it| it.process >= started) {
                *self.supersession.0.lock() = None;
            } else if version != self.version {
                *self.supersession.0.lock() = Some(Instant::now());
            }
            self.restore_standby(&account).await?;
            let offer = Some(Box::new(self.offer.clone()));
            match self.party.transact(Transaction::Offer { version: version + 1, offer }).await {
                // The version was taken, by this offer or by another: look again.
                Err(Refusal::Repeated) => is_posted = true,
                Err(refusal) => return Err(refusal),
                Ok(_) => {
                    self.version = version + 1;
                    break;
                }
            }
        }
        self.is_withdrawn.store(false, Relaxed);
        if was_displaced {
            self.capacity.take_back().await;
        }
        Ok(())
    }

    /// Names its own standby if that is due, unless the naming in `account` has been replaced meanwhile.
    pub async fn restore_standby(&self, account: &AccountView) -> Result<(), Refusal> {
        let Some(standby) = self.due_standby(account) else { return Ok(()) };
        let version = account.standby_version.saturating_add(1);
        match self.party.transact(Transaction::NameStandby { version, standby }).await {
            Ok(_) | Err(Refusal::Repeated) => Ok(()),
            Err(refusal) => Err(refusal),
        }
    }

    /// What this process should name in place of the present standby. An older process drops none, since
    /// a standby can do no harm.
    fn due_standby(&self, account: &AccountView) -> Option<Option<PartyKey>> {
        let Confinement { process, standby, .. } = self.confinement?;
        let Processes { started, stopped } = account.processes;
        let is_alone = stopped == started || self.contested_at.elapsed() >= GONE_AFTER;
        let decides = process == started || (is_alone && standby.is_some());
        (decides && account.standby != standby).then_some(standby)
    }

    fn is_displaced(&self, account: &AccountView) -> bool {
        account.offer_version != self.version || self.due_standby(account).is_some()
    }

    pub fn may_replace(&self, account: &AccountView) -> bool {
        account.offer_version == self.version
            || account.offer.as_ref().is_some_and(|listed| listed.model == self.offer.model)
    }

    async fn account(&self) -> Option<AccountView> {
        self.party.client().account(self.party.key()).await
    }

    /// Waits until another process has had the last word. That one may have gone since. If it has not,
    /// the two take turns, and either can sell.
    async fn until_displaced(&self) {
        loop {
            sleep(BETWEEN_LOOKS).await;
            let account = self.account().await.filter(|it| self.is_displaced(it));
            if account.is_some_and(|it| self.may_replace(&it) || !self.is_withdrawn.load(Relaxed)) {
                let key = self.party.key();
                return tracing::warn!(%key, "another process with this key has changed its offer");
            }
        }
    }
}
