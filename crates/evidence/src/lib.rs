//! Disputes as people see them: names for what the judge knows by number, and evidence that can be
//! kept in a file and checked with no judge at hand. Nothing here decides a verdict.

pub mod earlier_receipts;
mod hex_value;
mod legend;
mod proof;
mod receipt;
mod response;
mod step;

use tollgate_protocol::{By, Credits, GameView, Side, Status};

pub use crate::legend::{Legend, Scale};
pub use crate::proof::{BadProof, SavedProof, Texts};
pub use crate::receipt::{BadReceipt, SavedReceipt, Vouched};
pub use crate::response::{BadResponse, SavedResponse};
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
        Status::Overturned(By::Loss) => {
            return Some(format!(
                "Overturned: the judge lost its tokens, so nobody could check it. The user gets \
                 {price} credits back, and the server keeps its collateral."
            ));
        }
        Status::Overturned(By::Step) => "the judge ran one instruction and found the server wrong",
        Status::Overturned(By::Timeout) => "the server did not defend it in time",
        Status::Overturned(By::Contradiction) => "the server signed other tokens than it claimed",
    };
    let reward = match status {
        Status::Overturned(By::Contradiction) => {
            " What is not burned of that goes to the user, unless a challenger or an auditor was in play."
        }
        _ => "",
    };
    Some(format!(
        "Overturned: {why}. The user gets {price} credits back, and the server loses {collateral}.{reward}"
    ))
}

/// Sorts an answer's games so that those that decided it come first: the ones that their
/// challengers have not lost, and of those the longest. Volunteers' games come last.
pub fn precedence(game: &GameView) -> impl Ord + use<> {
    let is_lost = game.verdict.is_some_and(|verdict| verdict.winner == Side::Server);
    (game.side == Side::Server, is_lost, std::cmp::Reverse(game.moves))
}
