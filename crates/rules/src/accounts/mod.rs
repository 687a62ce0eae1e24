//! Parties' accounts: their credits, their stakes and offers, and what they must stay online for.

pub(crate) mod admin;
pub(crate) mod charter;
pub(crate) mod history;
pub(crate) mod ledger;
pub(crate) mod names;
pub(crate) mod obligations;
pub(crate) mod payments;
pub(crate) mod raises;
pub(crate) mod redemptions;
