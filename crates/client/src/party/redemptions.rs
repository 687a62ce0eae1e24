//! The operator's side of redemptions. The command line and the simulator both run this code.
//!
//! The operator pays only what it has first put in its *register*, which no restore touches. Nothing is paid twice
//! as long as the judge has burned all that is in the register before the operator adds to it.

use std::collections::BTreeMap;

use tollgate_protocol::{Credits, Decision, Redeemed, Refusal, Transaction, Window};

use super::Party;

/// How the judge's redemptions stand to the register's.
pub struct Reckoning {
    /// The epoch of the history that all of this is of.
    pub epoch: u64,
    /// Whether redemptions are taken.
    pub is_open: bool,
    /// Those that the register lacks, in order. Unless the window is open, a shortfall may be hiding in them.
    pub fresh: Vec<Redeemed>,
    /// How many of the register's the judge had lost, and has again now.
    pub reburned: usize,
    /// How much of the register's could not be burned again. Whoever has those credits could be paid for them.
    pub shortfall: Credits,
}

impl Party {
    /// As the operator, has the judge burn again whatever it lacks of the `register`. If it lacked any,
    /// redemptions are closed.
    pub async fn reckon(&self, register: &[Redeemed]) -> Result<Reckoning, Refusal> {
        let (mut reburned, mut has_burned) = (0, false);
        loop {
            let charter = self.client().charter().await;
            let listed = self.client().redemptions().await;
            // Pages of two histories must not pass for one list.
            if self.client().charter().await.epoch != charter.epoch {
                continue;
            }
            let mut unpaid =
                BTreeMap::from_iter(listed.iter().map(|it| (*it.id().as_bytes(), it.short)));
            let short = Vec::from_iter(register.iter().map(|it| unpaid.remove(it.id().as_bytes())));
            let lost = short.iter().filter(|it| it.is_none()).count();
            let close = Decision::Window { epoch: charter.epoch, is_open: false };
            let is_open = charter.window == Window::Open;
            if is_open && lost > 0 {
                // Replicas that have gone back to images begin no epoch.
                self.decide(close).await?;
            } else if lost > 0 || !(is_open || has_burned) {
                let due = register.iter().zip(&short).filter(|it| *it.1 != Some(Credits::ZERO));
                self.reburn(due.map(|it| it.0)).await?;
                (reburned, has_burned) = (reburned + lost, true);
            } else if charter.window == Window::Unopened && !register.is_empty() {
                // The backup is from before the first redemption. No register may be begun afresh now.
                self.decide(close).await?;
            } else {
                let is_fresh = |it: &Redeemed| unpaid.contains_key(it.id().as_bytes());
                let fresh = listed.into_iter().filter(is_fresh).collect();
                let shortfall = short.into_iter().flatten().sum();
                return Ok(Reckoning { epoch: charter.epoch, is_open, fresh, reburned, shortfall });
            }
        }
    }

    async fn reburn(&self, due: impl Iterator<Item = &Redeemed>) -> Result<(), Refusal> {
        let reburn = |it: &Redeemed| Transaction::Reburn {
            party: it.party,
            redemption: it.redemption.clone().into(),
        };
        let outcomes = self.transact_all(due.map(reburn).collect()).await;
        let mut refusals = outcomes.into_iter().filter_map(Result::err);
        refusals.find(|refusal| *refusal != Refusal::Repeated).map_or(Ok(()), Err)
    }
}

impl Reckoning {
    /// The redemptions to add to the register, and so to pay.
    pub fn payable(&self) -> &[Redeemed] {
        if self.is_open || self.shortfall == Credits::ZERO { &self.fresh } else { &[] }
    }
}
