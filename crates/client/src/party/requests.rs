//! Transactions whose outcome the caller waits for.

use std::sync::Arc;

use futures::future::join_all;
use tokio::sync::mpsc;
use tollgate_protocol::{
    Admission, AnswerId, CertifiedReceipt, Claim, Credits, Decision, Economics, Effect, Filing,
    Manifest, Offer, Outcome, PartyKey, Permit, Receipt, Refusal, Root, SeatView, Speed, Total,
    Transaction, Work,
};

use tollgate_wire::random;

use super::{Listener, Party};

/// Wants its one transaction for as long as the caller waits.
struct Caller(mpsc::Sender<Outcome>);

impl Listener for Caller {
    fn wants(&self, _: &Transaction) -> bool {
        !self.0.is_closed()
    }

    fn hear(&self, answered: Vec<(Transaction, Outcome)>) {
        for (_, outcome) in answered {
            // The caller may have stopped waiting since the transaction was sent.
            let _ = self.0.try_send(outcome);
        }
    }
}

/// Waits for the outcome of the one transaction that `send` sends.
async fn outcome_of(send: impl FnOnce(&Arc<dyn Listener>)) -> Outcome {
    let (sender, mut outcome) = mpsc::channel(1);
    send(&(Arc::new(Caller(sender)) as _));
    match outcome.recv().await {
        Some(outcome) => outcome,
        // Only a runtime that is shutting down drops a wanted transaction, and this task goes next.
        None => std::future::pending().await,
    }
}

/// Why a [raise](Party::raise) or a [payment](Party::pay) is not confirmed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Unconfirmed {
    /// It has not taken effect, and never will. If a raise was [overtaken](Refusal::Overtaken), read the total
    /// and raise it from there.
    Refused(Refusal),
    /// One copy was refused so. Another may have taken effect, or may do so yet.
    Unknown(Refusal),
}

impl Party {
    /// Sends `transaction` until it has an outcome other than [`Refusal::Busy`]. Dropping the
    /// future withdraws the transaction, unless it is already on its way.
    pub async fn transact(&self, transaction: Transaction) -> Outcome {
        outcome_of(|caller| self.send([transaction], caller)).await
    }

    /// [`transact`](Self::transact) for each of `transactions`, all at once.
    pub async fn transact_all(&self, transactions: Vec<Transaction>) -> Vec<Outcome> {
        join_all(transactions.into_iter().map(|transaction| self.transact(transaction))).await
    }

    /// As [`transact`](Self::transact), for a claim and its payload.
    pub async fn file(&self, filing: Filing) -> Outcome {
        outcome_of(|caller| self.send_claims([filing], caller)).await
    }

    /// Files a claim, and checks that the receipt is the judge's and is for it.
    pub async fn claim(&self, filing: &Filing) -> Result<CertifiedReceipt, Refusal> {
        match self.file(filing.clone()).await? {
            Effect::Claimed(receipt) => self.check_receipt(&filing.claim, *receipt),
            _ => Err(Refusal::malformed("the replica accepted a claim, and gave no receipt")),
        }
    }

    fn check_receipt(
        &self,
        claim: &Claim,
        receipt: CertifiedReceipt,
    ) -> Result<CertifiedReceipt, Refusal> {
        if !self.client().is_certified(&receipt) {
            return Err(Refusal::BadSignature);
        }
        let Receipt { id, root, output_len, output_root, .. } = receipt.body;
        let is_for_claim = id == claim.id()
            && (root, output_len, output_root) == (claim.root, claim.output_len, claim.output_root);
        if is_for_claim { Ok(receipt) } else { Err(Refusal::Superseded { by: id }) }
    }

    /// Sees that the party has staked at least `total` in all its life.
    pub async fn stake(&self, total: Credits) -> Result<(), Refusal> {
        self.ensure(Transaction::Stake { total }).await
    }

    /// Sees that the party has unstaked at least `total` in all its life.
    pub async fn unstake(&self, total: Credits) -> Result<(), Refusal> {
        self.ensure(Transaction::Unstake { total }).await
    }

    /// As the operator, sees that `to` has been issued at least `total` in all its life.
    pub async fn issue(&self, to: PartyKey, total: Credits) -> Result<(), Refusal> {
        self.ensure(Transaction::Issue { to, total }).await
    }

    /// Adds exactly `amount` to a `total` that stands at `from`, once, however often the
    /// transaction is sent.
    pub async fn raise(
        &self,
        total: Total,
        from: Credits,
        amount: Credits,
    ) -> Result<(), Unconfirmed> {
        let overflow = || Unconfirmed::Refused(Refusal::malformed("no total can be so high"));
        let to = Credits(from.0.checked_add(amount.0).ok_or_else(overflow)?);
        let batches = || self.client().stats().batches;
        let batches_before = batches();
        match self
            .transact(Transaction::Raise { total, from, to, id: u64::from_le_bytes(random()) })
            .await
        {
            Ok(_) | Err(Refusal::Repeated) => Ok(()),
            Err(why @ Refusal::Forgotten) => Err(Unconfirmed::Unknown(why)),
            // The credits may be there when a copy that was held up arrives.
            Err(why @ (Refusal::Unfunded { .. } | Refusal::NotBonded { .. }))
                if batches() - batches_before > 1 =>
            {
                Err(Unconfirmed::Unknown(why))
            }
            Err(why) => Err(Unconfirmed::Refused(why)),
        }
    }

    /// As the operator, sees that a model is registered. One that is keeps its floor speed, which an earlier
    /// release may have worked out differently.
    pub async fn register(&self, manifest: Manifest) -> Result<(), Refusal> {
        let register = |manifest| self.ensure(Transaction::Register(Box::new(manifest)));
        let Err(refusal) = register(manifest.clone()).await else { return Ok(()) };
        let mut models = self.client().models().await.into_iter();
        let known = models.find(|it| it.root() == manifest.root() && it.floor != manifest.floor);
        register(Manifest { floor: known.ok_or(refusal)?.floor, ..manifest }).await
    }

    /// As the operator, makes `change` to the terms, [once at most](Self::revise).
    pub async fn amend(&self, change: impl Fn(Economics) -> Economics) -> Result<(), Refusal> {
        self.revise(|| async {
            let overview = self.client().overview().await;
            let (version, terms) = (overview.terms_version + 1, Box::new(change(overview.terms)));
            (*terms != overview.terms).then_some((version, Transaction::Amend { version, terms }))
        })
        .await
    }

    /// As the operator, sees that the charter has `decision`, which it makes [once at most](Self::revise).
    pub async fn decide(&self, decision: Decision) -> Result<(), Refusal> {
        self.revise(|| async {
            let charter = self.client().charter().await;
            let version = charter.version + 1;
            let transaction = Transaction::Decide { version, decision: decision.clone().into() };
            (!charter.has(&decision)).then_some((version, transaction))
        })
        .await
    }

    /// As the operator, grants `to` a permit or denies it one, [once at most](Self::revise). A grant also
    /// admits, so it is made again for a key that has been removed since its last.
    pub async fn permit(&self, to: PartyKey, is_granted: bool) -> Result<(), Refusal> {
        let admission = || async { self.client().access(to).await.admission };
        let removal = Some(admission().await).filter(|it| is_granted && !it.is_admitted);
        self.revise(|| async {
            let last = self.client().account(to).await.and_then(|it| it.permit);
            let version = last.map_or(0, |last| last.version) + 1;
            let transaction = Transaction::Permit { to, permit: Permit { version, is_granted } };
            let is_due = last.is_none_or(|last| last.is_granted != is_granted)
                || removal == Some(admission().await);
            is_due.then_some((version, transaction))
        })
        .await
    }

    /// As the operator, admits `to` as a reader or removes it, [once at most](Self::revise).
    pub async fn admit(&self, to: PartyKey, is_admitted: bool) -> Result<(), Refusal> {
        self.revise(|| async {
            let last = self.client().access(to).await.admission;
            let version = last.version + 1;
            let transaction =
                Transaction::Admit { to, admission: Admission { version, is_admitted } };
            (last.is_admitted != is_admitted).then_some((version, transaction))
        })
        .await
    }

    /// As the operator, sees that anyone may read every answer. None must have been claimed yet.
    pub async fn make_public(&self) -> Result<(), Refusal> {
        self.ensure(Transaction::MakePublic).await
    }

    /// As the buyer of answer `id`, sees that anyone may read it.
    pub async fn publish(&self, id: AnswerId) -> Result<(), Refusal> {
        self.ensure(Transaction::Publish { id }).await
    }

    /// Changes something that has versions. `next` reads it, and gives the next version and the
    /// transaction that makes it, unless none is needed.
    ///
    /// A change that was made twice would undo whatever came between. So this fails with
    /// [`Refusal::Repeated`] if a copy of its transaction may have taken a version that has since
    /// been replaced.
    pub async fn revise<F: Future<Output = Option<(u64, Transaction)>>>(
        &self,
        next: impl Fn() -> F,
    ) -> Result<(), Refusal> {
        let (batches, mut perhaps_own) = (|| self.client().stats().batches, None);
        while let Some((version, transaction)) = next().await {
            if perhaps_own.is_some_and(|own| version > own + 1) {
                return Err(Refusal::Repeated);
            }
            let batches_before = batches();
            match self.transact(transaction).await {
                Err(Refusal::Repeated) => {}
                outcome => return outcome.map(drop),
            }
            perhaps_own = (batches() - batches_before > 1).then_some(version);
        }
        Ok(())
    }

    /// Sees that the party's listing is `offer`, and gives that a whole lifetime from now.
    pub async fn offer(&self, offer: Option<Offer>) -> Result<(), Refusal> {
        let mut is_posted = false;
        loop {
            let account = self.client().account(self.key()).await;
            let (version, listed) = account.map_or((0, None), |it| (it.offer_version, it.offer));
            if listed == offer && (is_posted || offer.is_none()) {
                return Ok(());
            }
            let transaction =
                Transaction::Offer { version: version + 1, offer: offer.clone().map(Box::new) };
            match self.transact(transaction).await {
                // The version was taken, by this offer or by another: look again.
                Err(Refusal::Repeated) => is_posted = true,
                outcome => return outcome.map(drop),
            }
        }
    }

    /// Sees that no claim of the party's lands from now on, but on `model`. One with no account can have none on its way.
    /// Gives the version of its offer that this counts as.
    pub async fn confine(&self, model: Option<Root>) -> Result<u64, Refusal> {
        while let Some(account) = self.client().account(self.key()).await {
            let version = account.offer_version + 1;
            match self.transact(Transaction::Confine { version, model }).await {
                // The version was taken, perhaps by an offer of the party's last process.
                Err(Refusal::Repeated) => {}
                outcome => return outcome.map(|_| version),
            }
        }
        Ok(0)
    }

    /// Takes a number for this process from the log, higher than that of any earlier one with its key.
    /// Call it once, for the party that the client's connections belong to.
    pub async fn start_process(&self) -> Result<u64, Refusal> {
        loop {
            let account = self.client().account(self.key()).await;
            let number = account.map_or(0, |it| it.processes.started) + 1;
            match self.transact(Transaction::Process { number, is_running: true }).await {
                // Another process may have taken it.
                Err(Refusal::Repeated) => {}
                Err(refusal) => return Err(refusal),
                Ok(_) => {
                    self.client().0.router.process.send_replace(number);
                    return Ok(number);
                }
            }
        }
    }

    /// Tells the judge that this process is ending, if it has a number. That only saves the judge a wait, so
    /// it gives up after a second.
    pub async fn stop_process(&self) {
        let number = *self.client().0.router.process.borrow();
        if number > 0 {
            let stop = self.transact(Transaction::Process { number, is_running: false });
            _ = tokio::time::timeout(std::time::Duration::from_secs(1), stop).await;
        }
    }

    /// Sees that the party's declared speed is `speed`.
    pub async fn declare(&self, speed: Speed) -> Result<(), Refusal> {
        loop {
            let account = self.client().account(self.key()).await;
            let (version, declared) =
                account.map_or((0, Speed::FLOOR), |it| (it.speed_version, it.speed));
            if declared == speed {
                return Ok(());
            }
            match self.transact(Transaction::Declare { version: version + 1, speed }).await {
                // The version was taken, by this declaration or by another: look again.
                Err(Refusal::Repeated) => {}
                outcome => return outcome.map(drop),
            }
        }
    }

    /// Sees that the [least time](tollgate_protocol::LeastMove) of the party's further moves is `time`.
    pub async fn declare_least_move(&self, time: Work) -> Result<(), Refusal> {
        loop {
            let account = self.client().account(self.key()).await;
            if account.as_ref().is_some_and(|it| it.least_move.time == time) {
                return Ok(());
            }
            let version = account.map_or(0, |it| it.speed_version) + 1;
            match self.transact(Transaction::DeclareLeastMove { version, time }).await {
                Err(Refusal::Repeated) => {}
                outcome => return outcome.map(drop),
            }
        }
    }

    /// Sees that the party's standby is `standby`.
    pub async fn name_standby(&self, standby: Option<PartyKey>) -> Result<(), Refusal> {
        loop {
            let account = self.client().account(self.key()).await;
            let (version, named) = account.map_or((0, None), |it| (it.standby_version, it.standby));
            if named == standby {
                return Ok(());
            }
            self.ensure(Transaction::NameStandby { version: version.saturating_add(1), standby })
                .await?;
        }
    }

    /// Sees that the party has a seat for the audits of `model`, or that it has left it.
    pub async fn seat(&self, model: Root, is_taken: bool) -> Result<(), Refusal> {
        loop {
            let seat = self.read_seat(model).await;
            if seat.map_or(!is_taken, |it| if is_taken { it.is_taken } else { !it.is_held() }) {
                return Ok(());
            }
            let version = seat.map_or(0, |it| it.version).saturating_add(1);
            self.ensure(Transaction::Seat { version, model, is_taken }).await?;
        }
    }

    /// Sees that any seat that the party has for `model` is [suspended](Transaction::SuspendSeat).
    pub async fn suspend_seat(&self, model: Root) -> Result<(), Refusal> {
        while let Some(seat) = self.read_seat(model).await.filter(|it| it.is_taken) {
            let version = seat.version.saturating_add(1);
            self.ensure(Transaction::SuspendSeat { version, model }).await?;
        }
        Ok(())
    }

    async fn read_seat(&self, model: Root) -> Option<SeatView> {
        let account = self.client().account(self.key()).await?;
        account.seats.into_iter().find(|seat| seat.model == model)
    }

    async fn ensure(&self, transaction: Transaction) -> Result<(), Refusal> {
        match self.transact(transaction).await {
            Ok(_) | Err(Refusal::Repeated) => Ok(()),
            Err(refusal) => Err(refusal),
        }
    }
}
