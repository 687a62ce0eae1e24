//! The operator's side of redemptions. The command line and the simulator both run this code.
//!
//! The operator pays only what it has first put in its *register*, which no restore touches. Nothing is paid twice
//! as long as the judge has burned all that is in the register before the operator adds to it.

use std::collections::BTreeSet;

use tollgate_protocol::{Charter, Credits, Decision, Redeemed, Refusal, Transaction, Window};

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
    /// How much the judge could not burn again, whether the register knows of those redemptions or not. Whoever has
    /// those credits could be paid for them.
    pub shortfall: Credits,
}

/// What was so when a register last held just what the judge lists.
#[derive(Clone, Copy)]
pub struct Bookmark {
    /// As in that [`Reckoning`].
    pub epoch: u64,
    /// Likewise.
    pub shortfall: Credits,
}

type Ids = BTreeSet<[u8; 32]>;

fn ids_of(redemptions: &[Redeemed]) -> Ids {
    redemptions.iter().map(|it| *it.id().as_bytes()).collect()
}

fn is_among(ids: &Ids, redeemed: &Redeemed) -> bool {
    ids.contains(redeemed.id().as_bytes())
}

impl Party {
    /// As the operator, has the judge burn again whatever it lacks of the `register`. If it lacked any,
    /// redemptions are closed. With a `bookmark` that still holds, only the later ones are read.
    pub async fn reckon(
        &self,
        register: &[Redeemed],
        bookmark: Option<Bookmark>,
    ) -> Result<Reckoning, Refusal> {
        let registered = ids_of(register);
        if let Some(bookmark) = bookmark
            && let Some(reckoning) = self.reckon_since(register, &registered, bookmark).await
        {
            return Ok(reckoning);
        }
        let (mut reburned, mut has_burned) = (0, false);
        loop {
            let charter = self.client().charter().await;
            let listed = self.client().redemptions(0).await;
            // Pages of two histories must not pass for one list.
            if self.client().charter().await.epoch != charter.epoch {
                continue;
            }
            let known = ids_of(&listed);
            let lost = Vec::from_iter(register.iter().filter(|it| !is_among(&known, it)));
            let close = Decision::Window { epoch: charter.epoch, is_open: false };
            let is_open = charter.window == Window::Open;
            if is_open && !lost.is_empty() {
                // Replicas that have gone back to images begin no epoch.
                self.decide(close).await?;
            } else if !lost.is_empty() || !(is_open || has_burned) {
                (reburned, has_burned) = (reburned + lost.len(), true);
                let short = listed.iter().filter(|it| it.short > Credits::ZERO);
                self.reburn(short.chain(lost)).await?;
            } else if charter.window == Window::Unopened && !register.is_empty() {
                // The backup is from before the first redemption. No register may be begun afresh now.
                self.decide(close).await?;
            } else {
                let shortfall = listed.iter().map(|it| it.short).sum();
                let fresh = listed.into_iter().filter(|it| !is_among(&registered, it)).collect();
                return Ok(Reckoning { epoch: charter.epoch, is_open, fresh, reburned, shortfall });
            }
        }
    }

    /// None unless the judge's list still begins with the register's, and nothing is waiting to be burned again.
    async fn reckon_since(
        &self,
        register: &[Redeemed],
        registered: &Ids,
        Bookmark { epoch, shortfall }: Bookmark,
    ) -> Option<Reckoning> {
        let client = self.client();
        let before = client.overview().await.redeemed;
        let mut listed =
            client.redemptions(register.len().checked_sub(1)? as u64).await.into_iter();
        let after = client.overview().await.redeemed;
        let Charter { epoch: now, window, .. } = client.charter().await;
        let is_open = window == Window::Open;
        let has_same_end = listed.next().is_some_and(|it| is_among(registered, &it));
        let fresh = Vec::from_iter(listed);
        // Replicas that have gone back to images begin no epoch, but they have burned less.
        let sum: Credits = register.iter().chain(&fresh).map(|it| it.redemption.amount).sum();
        let holds = now == epoch
            && (is_open || shortfall == Credits::ZERO)
            && has_same_end
            && (before + shortfall..=after + shortfall).contains(&sum)
            && !fresh.iter().any(|it| is_among(registered, it));
        holds.then_some(Reckoning { epoch, is_open, fresh, reburned: 0, shortfall })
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
