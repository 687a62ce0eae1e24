//! A receipt, as its buyer keeps it.

use serde::Deserialize;
use tollgate_protocol::{AnswerId, Credits, Genesis, LogTime, Receipt, Root, Signed};

use crate::Hex;

/// The part of a completion that the judge vouches for. Any JSON object with a completion's `id`
/// and `receipt` is one, so a response of the gateway can be saved as it is.
#[derive(Debug, Deserialize)]
pub struct SavedReceipt {
    id: AnswerId,
    receipt: Fields,
}

#[derive(Debug, Deserialize)]
struct Fields {
    root: Hex<Root>,
    price: Credits,
    claimed_at_ms: LogTime,
    window_closes_at_ms: LogTime,
    signed: Option<Hex<Signed<Receipt>>>,
}

/// Why a saved receipt shows nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadReceipt {
    /// The gateway had to read it from the judge, which signs only for the server.
    #[error("its server did not pass the judge's signature on; ask the judge with `answer`")]
    Unsigned,
    /// It is forged, or from another cluster.
    #[error("the judge of this cluster did not sign it; is it from another cluster?")]
    Signature,
    /// What people read in the file is not what was signed.
    #[error("the judge signed another id, root, price or window than the file states")]
    Altered,
}

impl SavedReceipt {
    /// What the judge of the cluster with this `genesis` signed.
    pub fn check(&self, genesis: &Genesis) -> Result<&Receipt, BadReceipt> {
        let Fields { root, price, claimed_at_ms, window_closes_at_ms, signed } = &self.receipt;
        let Hex(signed) = signed.as_ref().ok_or(BadReceipt::Unsigned)?;
        if genesis.replica_that_signed(signed).is_none() {
            return Err(BadReceipt::Signature);
        }
        let body = &signed.body;
        let stated = (self.id, root.0, *price, *claimed_at_ms, *window_closes_at_ms);
        if stated != (body.id, body.root, body.price, body.claimed_at, body.window_closes_at) {
            return Err(BadReceipt::Altered);
        }
        Ok(body)
    }
}
