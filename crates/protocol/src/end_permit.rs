//! A user's permission to end a run before its length limit.
//!
//! The judge knows nothing of text or of readers, and nobody knows beforehand at which token a stop string
//! will end or a hang-up will be heard. So one signature stands for a whole range of
//! [shortened](Order::shortened_to) orders, and the server claims the one that holds all the tokens it has made.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{ClusterId, Order, OrderForm, OrderHeader, PartyKey, PlacedOrder, Signable, Signed};

/// Lets the server of an order claim any start of the answer that is long enough.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EndPermit {
    /// The order as it was placed.
    pub order: Order,
    /// The fewest tokens at which the run may end.
    pub least: u32,
}

impl EndPermit {
    /// The permit that goes with stop strings. Any token may complete one, so only the user can tell whether
    /// the server has ended the run at the right place.
    pub fn for_stop_strings(order: Order) -> Self {
        Self { order, least: 1 }
    }

    /// The header with which a run that has ended after `length` tokens is claimed.
    pub fn header(&self, cluster: ClusterId, user: PartyKey, length: u32) -> OrderHeader {
        let form = OrderForm::Ended { least: self.least, most: self.order.task.max_tokens };
        OrderHeader { max_tokens: length, form, ..self.order.header(cluster, user) }
    }
}

impl Signable for EndPermit {
    const PURPOSE: &'static str = OrderHeader::PURPOSE;

    fn digest(&self, cluster: ClusterId, signer: PartyKey) -> [u8; 32] {
        self.header(cluster, signer, self.order.task.max_tokens).digest(cluster, signer)
    }
}

impl PlacedOrder {
    /// What lets its run end at a stop string, if it has any. The signature has not been checked.
    pub fn stop_permit(&self) -> Option<Signed<EndPermit>> {
        let signature = self.stops.as_ref()?.permit;
        let body = EndPermit::for_stop_strings(self.order.body.clone());
        Some(Signed { body, signer: self.order.signer, signature })
    }
}
