//! A user's permission to end a run before its length limit.
//!
//! Nobody knows beforehand at which token a hang-up will be heard. So one signature stands for a whole range of
//! [shortened](Order::shortened_to) orders, and the server claims the one that holds all the tokens it has made.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{ClusterId, Order, OrderForm, OrderHeader, PartyKey, Signable, Signed};

/// Lets the server of an order claim any start of the answer that is long enough, and goes past no stop string.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EndPermit {
    /// The order as it was placed.
    pub order: Order,
    /// The fewest tokens at which the run may end.
    pub least: u32,
}

impl EndPermit {
    /// The header with which a run that has ended after `length` tokens is claimed.
    pub fn header(&self, cluster: ClusterId, user: PartyKey, length: u32) -> OrderHeader {
        let most = self.order.task.max_tokens;
        let form = match self.order.stop_seal {
            Some(seal) => OrderForm::with_stops(seal, self.least, most),
            None => OrderForm::Ended { least: self.least, most },
        };
        OrderHeader { max_tokens: length, form, ..self.order.header(cluster, user) }
    }
}

impl Signable for EndPermit {
    const PURPOSE: &'static str = OrderHeader::PURPOSE;

    fn digest(&self, cluster: ClusterId, signer: PartyKey) -> [u8; 32] {
        self.header(cluster, signer, self.order.task.max_tokens).digest(cluster, signer)
    }
}

impl Signed<Order> {
    /// An order with stop strings is its own permit to end at one, and nowhere else before its limit.
    pub fn stop_permit(&self) -> Signed<EndPermit> {
        let body = EndPermit { order: self.body.clone(), least: self.body.task.max_tokens };
        Signed { body, signer: self.signer, signature: self.signature }
    }
}
