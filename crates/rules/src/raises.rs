//! Raising a running total by an exact amount, exactly once.
//!
//! A raise names the total that it starts from. Totals only grow, so at most one raise from there is
//! ever taken. A sender that finds the total moved must learn whether its own copy moved it, and equal
//! amounts look alike. So an account remembers the ids of each total's latest raises.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{Credits, PartyKey, Refusal, Total};

use crate::state::State;

/// For each total apart, so that no party can push out what the operator has issued to it.
const REMEMBERED: usize = 64;

/// The latest raises of an account's three totals. Most accounts have had none.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Raises(Option<Box<[Vec<Raise>; 3]>>);

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
struct Raise {
    from: Credits,
    id: u64,
}

impl Raises {
    fn remember(&mut self, total: Total, raise: Raise) {
        let latest = &mut self.0.get_or_insert_default()[place(total)];
        if latest.len() == REMEMBERED {
            latest.remove(0);
        }
        latest.push(raise);
    }

    /// What became of a raise whose start the total has passed.
    fn recall(&self, total: Total, raise: &Raise) -> Refusal {
        let latest = self.0.as_ref().map_or(&[][..], |all| &all[place(total)]);
        if latest.contains(raise) {
            Refusal::Repeated
        } else if latest.len() == REMEMBERED && raise.from < latest[0].from {
            Refusal::Forgotten
        } else {
            Refusal::Overtaken
        }
    }
}

fn place(total: Total) -> usize {
    match total {
        Total::Staked => 0,
        Total::Unstaked => 1,
        Total::Issued(_) => 2,
    }
}

impl State {
    pub fn raise(
        &mut self,
        signer: PartyKey,
        total: Total,
        from: Credits,
        to: Credits,
        id: u64,
    ) -> Result<(), Refusal> {
        if let Total::Issued(_) = total {
            self.require_operator(signer)?;
        }
        let owner = total.owner(signer);
        let account = self.ledger.find(owner);
        let present = total.of(self.funds(account));
        let raise = Raise { from, id };
        // An honest sender saw such a total only in entries that a restore has undone.
        if from > present {
            return Err(Refusal::Forgotten);
        }
        if let Some(account) = account.filter(|_| from < present) {
            return Err(self.ledger[account].raises.recall(total, &raise));
        }
        match total {
            Total::Staked => self.stake(account, to),
            Total::Unstaked => self.unstake(account, to),
            Total::Issued(_) => self.issue(signer, owner, to),
        }?;
        let account = self.ledger.find(owner).expect("credits have just moved in this account");
        self.ledger[account].raises.remember(total, raise);
        Ok(())
    }
}
