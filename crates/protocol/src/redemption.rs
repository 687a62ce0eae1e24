//! Credits that leave the market, to be paid out by the operator.
//!
//! A restore can undo a redemption, but not its payout. So the operator keeps every redemption that it may have
//! paid, and has those [burned again](crate::Transaction::Reburn) before it [reopens](crate::Decision::Reopen) the market.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Credits, PartyKey, Reference, Refusal, Root, encode};

/// A party's request to be paid for some of its balance.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Redemption {
    /// What its balance loses. It is not zero.
    pub amount: Credits,
    /// Each party has a set of these for its redemptions, apart from that of its transfers.
    pub reference: Reference,
    /// Where to pay, in the operator's terms. Anyone can read it.
    pub memo: String,
}

/// A redemption that the judge has taken.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Redeemed {
    /// Whose it is.
    pub party: PartyKey,
    /// What it asked for.
    pub redemption: Redemption,
    /// How much of the amount its account lacked, when the redemption was burned again after a restore.
    pub short: Credits,
}

/// Whether the judge takes redemptions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Window {
    // Redemptions let sellers be paid. They are off by default, since somebody must then pay them, and since a buyer
    // who defaults can get its deposit back. Open them once each account costs more than servers lend it.
    // See journal/decisions/redemptions.md.
    /// It never has.
    #[default]
    Unopened,
    /// It does.
    Open,
    /// It has, and does not now. Each new history closes it.
    Closed,
}

impl Redemption {
    /// The longest memo.
    pub const MEMO_BYTES: usize = 256;

    /// Its name as a redemption of `party`'s. That covers all of it, so no restore can give it to another.
    pub fn id(&self, party: PartyKey) -> Root {
        blake3::derive_key("tollgate 1 redemption", &encode(&(party, self))).into()
    }

    pub(crate) fn check(&self) -> Result<(), Refusal> {
        if self.amount == Credits::ZERO || self.amount > Credits::SUPPLY {
            return Err(Refusal::malformed("a redemption is of 1 to 2^62 credits"));
        }
        let memo = &self.memo;
        if memo.trim().is_empty()
            || memo.len() > Self::MEMO_BYTES
            || memo.contains(char::is_control)
        {
            return Err(Refusal::malformed(
                "a memo says where to pay, in one line of at most 256 bytes",
            ));
        }
        Ok(())
    }
}

impl Redeemed {
    /// See [`Redemption::id`].
    pub fn id(&self) -> Root {
        self.redemption.id(self.party)
    }
}

#[test]
fn a_memo_is_one_short_line() {
    let check = |memo: &str| {
        Redemption { amount: Credits(1), reference: Reference::of("a"), memo: memo.into() }.check()
    };
    assert_eq!(check("Zoë, account 7"), Ok(()));
    assert!([" ", "a\0b", "a\nb", &"a".repeat(257)].iter().all(|memo| check(memo).is_err()));
}
