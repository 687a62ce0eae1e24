//! Holding a seat for the model's audits, for as long as this machine is fit for one.
//!
//! A seat that misses an audit or loses a game costs its bond. But answers stop waiting for a seat that is
//! left. So a watcher that is stopping or is too slow suspends its seat: it is given no audits, and lies still
//! wait for it. It leaves the seat only if it is told to, or computes wrongly.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::try_join_all;
use tollgate_client::{Client, Party};
use tollgate_protocol::{AccountView, MOST_SEAT_LOAD_MS, Refusal, Root, Speed};

/// How long a process that is stopping tries to leave its seat.
const LEAVING_TIMEOUT: Duration = Duration::from_secs(2);
/// It gets so many round trips more: a read, the transaction and another read, and one to spare.
const LEAVING_TRIPS: u32 = 4;

/// Leaves the seats that `party` has for any model but `model`, whose audits this process could not do.
pub async fn leave_others(party: &Party, model: Root) -> Result<(), Refusal> {
    let seats = party.client().account(party.key()).await.into_iter().flat_map(|it| it.seats);
    for seat in seats.filter(|seat| seat.is_held() && seat.model != model) {
        party.seat(seat.model, false).await?;
        tracing::warn!("it has left this key's seat for model {:.16}", seat.model);
    }
    Ok(())
}

/// Suspends every seat that `party` has, for a process that is stopping before it knows its model.
pub async fn suspend_all(party: &Party) {
    let leaving = async {
        let seats = party.client().account(party.key()).await.into_iter().flat_map(|it| it.seats);
        let taken = seats.filter(|seat| seat.is_taken);
        try_join_all(taken.map(|seat| party.suspend_seat(seat.model))).await
    };
    if !matches!(
        party.client().within(LEAVING_TIMEOUT, LEAVING_TRIPS + 1, leaving).await,
        Some(Ok(_))
    ) {
        tracing::warn!(
            "it could not leave any seat that it has; start it again, or the bond may be lost"
        );
    }
}

pub struct Seat {
    party: Party,
    model: Root,
    is_wanted: bool,
    has_lost_a_step: AtomicBool,
    is_stopping: AtomicBool,
    /// Whether a transaction that takes it may be on its way.
    is_being_taken: AtomicBool,
    /// Why it has none, if it has none. It starts with no reason.
    absence: Mutex<Option<String>>,
}

impl Seat {
    pub fn new(party: Party, model: Root, is_wanted: bool) -> Self {
        let (has_lost_a_step, is_stopping, is_being_taken) = Default::default();
        let absence = Mutex::new(Some(String::new()));
        Self { party, model, is_wanted, has_lost_a_step, is_stopping, is_being_taken, absence }
    }

    pub fn client(&self) -> &Client {
        self.party.client()
    }

    pub fn is_taken(&self) -> bool {
        self.absence.lock().expect("no holder panics").is_none()
    }

    /// The judge has shown that this machine computed wrongly, so a new seat would go the same way.
    pub fn handle_lost_step(&self) {
        self.has_lost_a_step.store(true, Ordering::Relaxed);
    }

    /// Takes the seat out of the draws. Answers go on waiting for it if this machine may yet check them.
    async fn withdraw(&self) -> Result<(), Refusal> {
        if self.is_wanted && !self.has_lost_a_step.load(Ordering::Relaxed) {
            self.party.suspend_seat(self.model).await
        } else {
            self.party.seat(self.model, false).await
        }
    }

    /// Takes the seat or withdraws it, as `account` and the `measured` speed call for.
    pub async fn review(&self, account: &AccountView, measured: Speed, is_too_slow: bool) {
        if self.is_stopping.load(Ordering::Relaxed) {
            return;
        }
        let mut absence = self.objection(account, measured, is_too_slow).map(str::to_owned);
        let seat = account.seats.iter().find(|seat| seat.model == self.model);
        let is_to_take = absence.is_none() && !seat.is_some_and(|it| it.is_taken);
        self.is_being_taken.store(is_to_take, Ordering::Relaxed);
        let changed = if is_to_take {
            self.party.seat(self.model, true).await
        } else if absence.is_some() && seat.is_some_and(|it| it.is_held()) {
            self.withdraw().await
        } else {
            Ok(())
        };
        if let Err(refusal) = changed {
            absence = Some(match refusal {
                Refusal::Unfunded { needed, .. } => format!(
                    "a seat's bond needs {needed} credits of free stake; see `tollgate stake`"
                ),
                refusal => refusal.to_string(),
            });
        }
        let mut last = self.absence.lock().expect("no holder panics");
        match &absence {
            _ if *last == absence => {}
            None => tracing::info!("it has a seat, and takes audits"),
            Some(why) if self.is_wanted => tracing::warn!("it has no seat for audits: {why}"),
            Some(_) => {}
        }
        *last = absence;
        self.is_being_taken.store(false, Ordering::Relaxed);
    }

    fn objection(
        &self,
        account: &AccountView,
        measured: Speed,
        is_too_slow: bool,
    ) -> Option<&'static str> {
        if !self.is_wanted {
            Some("it was started with --no-seat")
        } else if self.has_lost_a_step.load(Ordering::Relaxed) {
            Some("it has lost a game on a step; check this machine, and start it again")
        } else if is_too_slow || account.speed > measured {
            Some("it is slower than the speed that it is held to")
        } else if account.speed.time_for(account.load).ms() > MOST_SEAT_LOAD_MS {
            Some("it has days of work in hand, and is given no more audits")
        } else {
            None
        }
    }

    /// Withdraws the seat of a process that is ending. The audits that it has been given are still owed.
    pub async fn leave(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        let is_being_taken = self.is_being_taken.load(Ordering::Relaxed);
        // Before its first review it may have the seat of its last life.
        let is_surely_absent = self
            .absence
            .lock()
            .expect("no holder panics")
            .as_ref()
            .is_some_and(|it| !it.is_empty());
        let leaving = async {
            // Or that transaction could land after the read that finds no seat to leave.
            if is_being_taken {
                _ = self.party.seat(self.model, true).await;
            }
            self.withdraw().await
        };
        let trips = LEAVING_TRIPS * (1 + u32::from(is_being_taken));
        let leaving = self.client().within(LEAVING_TIMEOUT, trips, leaving);
        if (is_being_taken || !is_surely_absent) && leaving.await != Some(Ok(())) {
            tracing::warn!("it could not leave its seat; start it again, or the bond may be lost");
        }
    }
}
