//! Credits that go to an account outside any sale.
//!
//! A payment is an increment, and whatever causes one may come twice: a webhook, a script that is run again.
//! So each has a [`Reference`], and the judge makes at most one payment under it, for good.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Credits, LogTime, PartyKey};

/// The sender's name for a payment. The log shows only this hash of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Reference(pub [u8; 16]);

impl Reference {
    /// The reference that people write as `text`.
    pub fn of(text: &str) -> Self {
        let hash = blake3::derive_key("tollgate 1 reference", Self::plain(text).as_bytes());
        Self(*hash.first_chunk().expect("a hash is longer"))
    }

    /// The part of `text` that counts. White space around it does not, and nor do the zeros that a spreadsheet drops
    /// from a whole number or adds to it.
    pub fn plain(text: &str) -> &str {
        let text = text.trim();
        let (whole, fraction) = text.split_once(['.', ',']).unwrap_or((text, ""));
        let is_number =
            whole.bytes().all(|byte| byte.is_ascii_digit()) && matches!(fraction, "" | "0" | "00");
        if is_number { whole.trim_start_matches('0') } else { text }
    }
}

/// What an [issuer](crate::Transaction::Deposit) or an [owner](crate::Transaction::Transfer) gives a party.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payment {
    /// The party.
    pub to: PartyKey,
    /// What its balance gains. It is not zero.
    pub amount: Credits,
    /// The same party and amount again are [`Repeated`](crate::Refusal::Repeated), and others are
    /// [`ReferenceUsed`](crate::Refusal::ReferenceUsed).
    pub reference: Reference,
    /// When it can no longer be made.
    pub expiry: Expiry,
}

/// When a payment becomes [late](crate::Refusal::Late), unless it has been made.
///
/// A refusal uses up no reference, and a restore frees the references that it undoes. So a replica could otherwise
/// keep a payment, and send it again whenever it would pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Expiry {
    /// It is late from this time on.
    pub at: LogTime,
    /// The judge's epoch as it is signed. It is late in any [history](crate::Charter::epoch) that began later.
    pub epoch: u64,
}

impl Expiry {
    /// For a sender that wants the payment made, whenever that may be.
    pub const NEVER: Self = Self { at: LogTime(u64::MAX), epoch: u64::MAX };
}

#[test]
fn a_reference_is_the_same_after_a_spreadsheet_has_saved_it() {
    assert_eq!(Reference::of(" 00120\u{a0}"), Reference::of("120"));
    assert_eq!(Reference::of("120.0"), Reference::of("120"));
    assert_ne!(Reference::of("120.5"), Reference::of("120"));
    assert_ne!(Reference::of("120"), Reference::of("12"));
    assert_ne!(Reference::of("0a"), Reference::of("a"));
}
