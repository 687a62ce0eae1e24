//! What a sender is told of a payment.

use std::time::Duration;

use tokio::time::sleep;
use tollgate_protocol::{Credits, Fund, Reference, Refusal, Transaction};

use crate::stage::Stage;

/// Its first copy is refused for now, and another sender uses the reference before that copy has expired.
#[tokio::test(start_paused = true)]
async fn a_payment_that_another_has_made_meanwhile_is_not_called_the_first() {
    let (stage, party) = Stage::open().await;
    let unfunded =
        Refusal::Unfunded { fund: Fund::Balance, needed: Credits(5), available: Credits(0) };
    stage.edit(|it| (it.repeating, it.repeat) = ((0..5).collect(), Some(Err(unfunded))));
    let (to, amount, reference) = (party.key(), Credits(5), Reference::of("rent"));
    let sign = |(): &(), expiry| Transaction::Redeem {
        redemption: tollgate_protocol::Redemption { amount, reference, memo: to.to_string() }
            .into(),
        expiry,
    };
    let overtake = async {
        while stage.seen.lock().unwrap().batches.is_empty() {
            sleep(Duration::from_millis(10)).await;
        }
        sleep(Duration::from_secs(1)).await;
        stage.edit(|it| it.repeat = None);
    };
    assert_eq!(tokio::join!(party.pay(&[()], sign), overtake).0, [Ok(true)]);
}
