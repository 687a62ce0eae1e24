//! What answers cost, and what claims and challenges put at risk. Nothing here reads the state.

pub(crate) mod quote;
pub(crate) mod tariff;
pub(crate) mod terms;
