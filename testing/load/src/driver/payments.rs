//! Users who transfer and redeem credits while they buy.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use tollgate_client::{Client, Unconfirmed};
use tollgate_protocol::{Credits, Decision, Payment, Redemption, Reference, Transaction};

use super::Run;
use crate::clock::Moment;
use crate::plan::Member;

impl Run {
    /// Makes the workload's payments until the purchases have ended, and sees each through.
    pub(super) async fn make_payments(&self, zero: Moment) -> Result<()> {
        let Some(per_s) = self.plan.workload.payments_per_s else { return Ok(()) };
        let client = self.reader();
        let opening = Decision::Window { epoch: client.charter().await.epoch, is_open: true };
        client
            .party(self.reader.clone())
            .decide(opening)
            .await
            .context("cannot open redemptions")?;
        let when_due = async |number: u32| {
            self.clock.sleep_until(zero + Duration::from_secs(number.into()) / per_s.get()).await;
            Ok(number)
        };
        stream::iter(0..)
            .then(when_due)
            .take_until(self.until(|tally| tally.done_buying == self.split.users.get()))
            .try_for_each_concurrent(None, |number| self.pay(&client, number))
            .await
    }

    /// Users pay by turns, and every other payment is a redemption.
    async fn pay(&self, client: &Client, number: u32) -> Result<()> {
        let users = self.plan.workload.users;
        let [from, to] =
            [number, number + 1].map(|it| self.cast.identity(Member::User(it % users)));
        let to = Some(to.key()).filter(|&to| to != from.key() && number.is_multiple_of(2));
        let (amount, reference) =
            (Credits(number.into()) + Credits(1), Reference::of(&number.to_string()));
        let sign = |(): &(), expiry| match to {
            Some(to) => Transaction::Transfer(Payment { to, amount, reference, expiry }),
            None => {
                let redemption = Redemption { amount, reference, memo: "cash".to_owned() }.into();
                Transaction::Redeem { redemption, expiry }
            }
        };
        let party = client.party(from);
        if let Err(Unconfirmed::Refused(why) | Unconfirmed::Unknown(why)) =
            party.pay(&[()], sign).await.remove(0)
        {
            return Err(why).with_context(|| format!("payment {number} was refused"));
        }
        let from = party.key();
        self.recorder.record(
            move || json!({ "kind": "payment", "from": from, "to": to, "credits": amount }),
        );
        Ok(())
    }
}
