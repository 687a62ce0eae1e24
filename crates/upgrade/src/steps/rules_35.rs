//! From version 35 of the rules to 36.

use std::io;

use tollgate_protocol::encode;

use super::State;

/// Version 36 adds the row that counts down the grace. Every other row keeps its bytes.
pub fn convert(mut state: State) -> io::Result<State> {
    state.put(b"grace", encode(&0_u64));
    Ok(state)
}
