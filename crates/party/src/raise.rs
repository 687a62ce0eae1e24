//! Issuing, staking or unstaking an amount exactly once, whatever other commands overlap.

use anyhow::{Context, ensure};
use tollgate_client::{Party, Unconfirmed};
use tollgate_protocol::{Credits, Funds, Refusal, Total};

use crate::patience::patiently;

const CHANGED: &str = "the stake that is free has changed meanwhile";

/// Adds to `total` the `amount` that the account's funds call for. Returns the funds just before, and that amount.
///
/// An error carries `unknown`'s advice if the credits may have moved all the same. That is given the total
/// that they would lead to.
pub async fn raise(
    party: &Party,
    total: Total,
    amount: impl Fn(Funds) -> anyhow::Result<Credits>,
    unknown: impl Fn(Credits) -> String,
) -> anyhow::Result<(Funds, Credits)> {
    let read = async || {
        let account =
            patiently(party.client(), party.client().account(total.owner(party.key()))).await?;
        Ok(account.map(|account| account.funds).unwrap_or_default())
    };
    let send =
        async |from, amount| patiently(party.client(), party.raise(total, from, amount)).await;
    raise_by(read, send, total, amount, unknown).await
}

/// [`raise`], at a judge that `read` and `send` reach.
async fn raise_by(
    read: impl AsyncFn() -> anyhow::Result<Funds>,
    send: impl AsyncFn(Credits, Credits) -> anyhow::Result<Result<(), Unconfirmed>>,
    total: Total,
    amount: impl Fn(Funds) -> anyhow::Result<Credits>,
    unknown: impl Fn(Credits) -> String,
) -> anyhow::Result<(Funds, Credits)> {
    // An unstaking asks only for what was free when it was read. Open games burn fees, and new ones lock stake.
    let has_shrunk = |why: &Refusal| {
        total == Total::Unstaked
            && matches!(why, Refusal::Unfunded { .. } | Refusal::NotBonded { .. })
    };
    // Where a refused transaction starts and ends, if another copy of it may yet be taken. At most
    // one raise from there is ever taken, so it is safe to try again from there, and from nowhere
    // else.
    let mut doubted = None;
    let raised = async {
        loop {
            let funds = read().await?;
            let amount = amount(funds)?;
            let from = total.of(funds);
            if let Some((start, _)) = doubted {
                ensure!(from == start && amount > Credits::ZERO, CHANGED);
            }
            if amount == Credits::ZERO {
                return Ok((funds, amount));
            }
            let advice = || unknown(from + amount);
            match send(from, amount).await.with_context(advice)? {
                Ok(()) => return Ok((funds, amount)),
                Err(Unconfirmed::Refused(Refusal::Overtaken)) => {}
                Err(Unconfirmed::Refused(why)) if has_shrunk(&why) => {
                    ensure!(read().await? != funds, CHANGED);
                }
                Err(Unconfirmed::Unknown(why)) if has_shrunk(&why) => {
                    doubted = Some((from, from + amount));
                    ensure!(read().await? != funds, CHANGED);
                }
                Err(Unconfirmed::Refused(why)) => return Err(why.into()),
                Err(Unconfirmed::Unknown(why)) => return Err(why).with_context(advice),
            }
        }
    }
    .await;
    match doubted {
        Some((_, end)) => raised.with_context(|| unknown(end)),
        None => raised,
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::far_judge::FarJudge;

    const MIN_STAKE: Credits = Credits(100);
    const NOT_BONDED: Refusal = Refusal::NotBonded { min_stake: MIN_STAKE };
    const BEFORE: Funds = funds(30, 0);

    const fn funds(locked: u64, unstaked: u64) -> Funds {
        Funds {
            balance: Credits(unstaked),
            escrowed: Credits::ZERO,
            stake: Credits(470 - unstaked),
            locked: Credits(locked),
            total_issued: Credits(500),
            total_staked: Credits(500),
            total_unstaked: Credits(unstaked),
        }
    }

    /// Unstakes all but the least stake. The first transaction gets `first`, and the funds are then
    /// `after`. A second is taken.
    async fn unstake_all(first: Unconfirmed, after: Funds) -> anyhow::Result<Credits> {
        let is_sent = Cell::new(false);
        let read = async || Ok(if is_sent.get() { after } else { BEFORE });
        let send = async |_, _| Ok(if is_sent.replace(true) { Ok(()) } else { Err(first.clone()) });
        let free = |funds: Funds| Ok(funds.stake + funds.locked - MIN_STAKE);
        Ok(raise_by(read, send, Total::Unstaked, free, |_| "look first".into()).await?.1)
    }

    #[tokio::test]
    async fn an_unstaking_that_a_fee_has_overtaken_takes_what_is_then_free() {
        for first in [Unconfirmed::Refused(NOT_BONDED), Unconfirmed::Unknown(NOT_BONDED)] {
            assert_eq!(unstake_all(first, funds(28, 0)).await.unwrap(), Credits(398));
        }
    }

    #[tokio::test]
    async fn an_unstaking_is_not_sent_again_if_no_funds_have_changed() {
        let error = unstake_all(Unconfirmed::Refused(NOT_BONDED), BEFORE).await.unwrap_err();
        assert_eq!(error.to_string(), CHANGED);
    }

    #[tokio::test]
    async fn an_unstaking_that_may_have_been_taken_is_not_sent_again() {
        let error =
            unstake_all(Unconfirmed::Unknown(NOT_BONDED), funds(50, 400)).await.unwrap_err();
        assert_eq!(format!("{error:#}"), format!("look first: {CHANGED}"));
    }

    #[tokio::test(start_paused = true)]
    async fn an_unstaking_on_a_slow_link_outlasts_the_loss_of_its_connection() {
        for trip in [2500, 4000].map(Duration::from_millis) {
            let judge = FarJudge::new(trip);
            let party = judge.client().party(tollgate_wire::new_identity());
            party.client().ready().await;
            sleep(Duration::from_secs(30)).await;
            let cut = async {
                sleep(2 * trip - trip / 10).await;
                *judge.cut_at.lock().unwrap() = Some(Instant::now());
            };
            let unstaking = raise(&party, Total::Unstaked, |_| Ok(Credits(1)), |_| String::new());
            let (unstaked, ()) = tokio::join!(unstaking, cut);
            assert!(unstaked.is_ok(), "at {trip:?}: {unstaked:?}");
        }
    }
}
