//! Disputes as people see them: names for what the judge knows by number, and evidence that can be
//! kept in a file and checked with no judge at hand. Nothing here decides a verdict.

mod legend;
mod receipt;
mod step;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tollgate_protocol::{By, Credits, GameView, Side, Status};

pub use crate::legend::{Legend, Scale};
pub use crate::receipt::{BadReceipt, SavedReceipt};
pub use crate::step::{BadStep, Operand, Ruling, SavedStep};

/// Why an answer is final or overturned, and what that means for the money.
pub fn settlement(status: Status, price: Credits, collateral: Credits) -> Option<String> {
    let why = match status {
        Status::Pending => return None,
        Status::Final => {
            return Some(format!(
                "Final: nobody proved it wrong, and the server is paid {price} credits."
            ));
        }
        Status::Overturned(By::Step) => "the judge ran one instruction and found the server wrong",
        Status::Overturned(By::Timeout) => "the server did not defend it in time",
        Status::Overturned(By::Contradiction) => "the server signed other tokens than it claimed",
    };
    Some(format!(
        "Overturned: {why}. The user gets {price} credits back, and the server loses {collateral}."
    ))
}

/// Sorts an answer's games so that those that decided it come first: the ones that their
/// challengers have not lost, and of those the longest.
pub fn precedence(game: &GameView) -> impl Ord + use<> {
    let is_lost = game.verdict.is_some_and(|verdict| verdict.winner == Side::Server);
    (is_lost, std::cmp::Reverse(game.rounds))
}

/// A value that a file holds as its one encoding, in hexadecimal.
#[derive(Clone, Debug)]
struct Hex<T>(T);

impl<T: BorshSerialize> Serialize for Hex<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&hex::encode(tollgate_protocol::encode(&self.0)))
    }
}

impl<'de, T: BorshDeserialize> Deserialize<'de> for Hex<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = <String as Deserialize>::deserialize(deserializer)?;
        let bytes = hex::decode(text).map_err(de::Error::custom)?;
        borsh::from_slice(&bytes).map(Self).map_err(de::Error::custom)
    }
}
