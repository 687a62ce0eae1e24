//! Users and sellers who redeem under a new reference each time, and the operator who pays them.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use tollgate_client::{Bookmark, Client, Party};
use tollgate_protocol::{Credits, Decision, Redemption, Reference, Refusal, Transaction};

use super::{Actor, sleep_ms};
use crate::checks::require;
use crate::world::Node;

const ROUND_MS: u64 = 400;

impl Actor {
    pub(super) async fn redeem(self, client: Client) {
        let (scenario, rng) = (&self.world.scenario, &self.world.rng);
        let parties =
            [self.node, Node::SERVER, Node::CHEATER].map(|it| scenario.identities(it)).concat();
        loop {
            sleep_ms(ROUND_MS).await;
            let (amount, reference) = (Credits(rng.within(1..=1000)), Reference(rng.bytes()));
            let redemption = Box::new(Redemption { amount, reference, memo: "cash".to_owned() });
            let party = client.party(parties[rng.number() as usize % parties.len()].clone());
            let sign = |(): &(), expiry| {
                let redeem = Transaction::Redeem { redemption: redemption.clone(), expiry };
                let copy = (party.identity().clone(), redeem.clone());
                self.world.history.lock().signed_redemptions.push(copy);
                redeem
            };
            party.pay(&[()], sign).await;
        }
    }

    /// Acts as a replica that has kept every redemption of the histories before `epoch`, and sends them again.
    async fn send_copies(&self, client: &Client, epoch: u64) {
        let is_older = |it: &mut (_, Transaction)| matches!(it.1, Transaction::Redeem { expiry, .. } if expiry.epoch < epoch);
        let copies =
            Vec::from_iter(self.world.history.lock().signed_redemptions.extract_if(.., is_older));
        join_all(copies.into_iter().map(|(signer, copy)| async move {
            let outcome = client.party(signer).transact(copy).await;
            let story = &mut self.world.history.lock().story;
            require!(
                story,
                Conservation,
                outcome.is_err(),
                "an undone redemption is made from a copy"
            );
            story.count_many("undone payments refused", (outcome == Err(Refusal::Late)).into());
        }))
        .await;
    }

    /// Pays what is redeemed until trade is over, and then closes redemptions and pays the rest.
    pub(super) async fn pay_out(self, operator: Party) {
        let mut bookmark = None;
        loop {
            sleep_ms(ROUND_MS).await;
            let is_wanted = !self.is_trade_over();
            let round = timeout(
                Duration::from_secs(10),
                self.pay_once(&operator, is_wanted, &mut bookmark),
            );
            if round.await == Ok(Some(false)) && !is_wanted {
                return;
            }
        }
    }

    /// Says whether redemptions were open, and then sees that they are if that `is_wanted`.
    async fn pay_once(
        &self,
        operator: &Party,
        is_wanted: bool,
        bookmark: &mut Option<Bookmark>,
    ) -> Option<bool> {
        let register = self.world.history.lock().paid_out.clone();
        let reckoning = operator.reckon(&register, *bookmark).await.ok()?;
        {
            let history = &mut *self.world.history.lock();
            let is_whole = reckoning.shortfall == Credits::ZERO;
            require!(history.story, Conservation, is_whole, "rich users have a shortfall");
            history.paid_out.extend_from_slice(&reckoning.fresh);
            history.story.count_many("redemptions paid", reckoning.fresh.len() as u64);
            history.story.count_many("redemptions burned again", reckoning.reburned as u64);
        }
        *bookmark = Some(Bookmark { epoch: reckoning.epoch, shortfall: reckoning.shortfall });
        if reckoning.is_open {
            self.send_copies(operator.client(), reckoning.epoch).await;
        }
        let decision = Decision::Window { epoch: reckoning.epoch, is_open: is_wanted };
        operator.decide(decision).await.ok().map(|()| reckoning.is_open)
    }
}
