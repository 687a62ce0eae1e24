//! From version 38 of the rules to this release's.
//!
//! Only what some transactions do has changed. So every row passes as it is, and open games go on from
//! their last move.

use std::io;

use tollgate_protocol::{Genesis, encode};
use tollgate_rules::{FORMAT, GENESIS};

use super::State;

pub fn convert(mut state: State) -> io::Result<State> {
    let (_, genesis): (u32, Genesis) = borsh::from_slice(&state.take(GENESIS)?)?;
    state.put(GENESIS, encode(&(FORMAT, genesis)));
    Ok(state)
}
