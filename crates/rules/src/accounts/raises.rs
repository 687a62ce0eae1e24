//! Raising a running total by an exact amount, exactly once.
//!
//! A raise names the total that it starts from. Totals only grow, so at most one raise from there is
//! ever taken. A sender that finds the total moved must learn whether its own copy moved it, and equal
//! amounts look alike. So an account remembers the ids of each total's latest raises.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{Credits, Refusal, Total};

/// For each total apart, so that no party can push out what the operator has issued to it.
const REMEMBERED: usize = 64;

/// The latest raises of an account's three totals. Most accounts have had none.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Raises(Option<Box<[Vec<Raise>; 3]>>);

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Raise {
    pub from: Credits,
    pub id: u64,
}

impl Raises {
    pub fn remember(&mut self, total: Total, raise: Raise) {
        let latest = &mut self.0.get_or_insert_default()[place(total)];
        if latest.len() == REMEMBERED {
            latest.remove(0);
        }
        latest.push(raise);
    }

    /// What became of a raise whose start the total has passed.
    pub fn recall(&self, total: Total, raise: &Raise) -> Refusal {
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
