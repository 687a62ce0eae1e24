//! An answer's life outside any dispute: its claim, its readers, its finality, its payment, and its end.

pub(crate) mod answer;
pub(crate) mod claim;
pub(crate) mod late_refund;
pub(crate) mod lost_tokens;
pub(crate) mod payment;
pub(crate) mod pruning;
pub(crate) mod readers;
pub(crate) mod recent;
pub(crate) mod reports;
pub(crate) mod retention;
pub(crate) mod status;
