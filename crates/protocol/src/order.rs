//! What a user asks of a server, and agrees to pay.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::signed::{digest, verify};
use crate::{
    AnswerId, ClusterId, Credits, Identity, Lengths, LogTime, PartyKey, Refusal, Root, Signable,
    Signed, Task, WantedLogprobs, encode,
};

/// A user's signed request for one run. It fixes everything that decides the output, the seed
/// included, so the server has nothing to choose.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Order {
    /// Names the purchase. Of all the orders that a user signs with one nonce, only one is paid.
    pub nonce: [u8; 16],
    /// The only server that may claim it.
    pub server: PartyKey,
    /// The root of a registered model.
    pub model: Root,
    /// The prompt, the sampling and the stop rule.
    pub task: Task,
    /// What the user pays.
    pub tariff: Tariff,
    /// No claim is accepted from this time on.
    pub expires_at: LogTime,
    /// Whether the answer is audited for certain. The user then pays the price of one replay on top,
    /// at the terms in force when the claim is filed, and has it back unless the audit is passed.
    pub audit: bool,
}

impl Signable for Order {
    const PURPOSE: &'static str = "tollgate 1 order";
}

impl Signed<Order> {
    /// The id of the answer that it asks for.
    pub fn id(&self, cluster: ClusterId) -> AnswerId {
        let Order { nonce, model, task, .. } = &self.body;
        AnswerId::of(cluster, self.signer, *nonce, *model, task)
    }
}

/// An order as its user hands it to the server.
///
/// A claim makes the order public. The second signature stays with the server, so nobody who reads
/// the log can send the order again and have that held against its user.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PlacedOrder {
    /// What the server claims with.
    pub order: Signed<Order>,
    /// The user's, over the same order for another purpose.
    pub signature: [u8; 64],
    /// What the user would like besides the answer.
    pub logprobs: Option<WantedLogprobs>,
}

const PLACING: &str = "tollgate 1 placing";

impl Identity {
    /// Signs `order`, for sending to its server.
    pub fn place(&self, cluster: ClusterId, order: Order) -> PlacedOrder {
        let signature = self.sign_bytes(&digest(PLACING, cluster, self.key(), &order));
        PlacedOrder { order: self.sign(cluster, order), signature, logprobs: None }
    }
}

impl PlacedOrder {
    /// Checks both signatures.
    pub fn verify(&self, cluster: ClusterId) -> Result<(), Refusal> {
        let Signed { body, signer, .. } = &self.order;
        verify(*signer, &digest(PLACING, cluster, *signer, body), &self.signature)?;
        self.order.verify(cluster)
    }
}

impl AnswerId {
    /// 8 bytes of a hash of the purchase, then 24 of a hash of that and all that decides the
    /// output. One index on the first part then finds an answer by id and stops a second claim for
    /// a purchase.
    ///
    /// The server, the tariff, the expiry and the audit are left out, so that an answer keeps the id under
    /// which its first tokens were streamed even if another server has to finish it.
    pub fn of(
        cluster: ClusterId,
        user: PartyKey,
        nonce: [u8; 16],
        model: Root,
        task: &Task,
    ) -> Self {
        let purchase = Self::of_purchase(cluster, user, nonce).0;
        let mut id = Self::hash("tollgate 1 answer", encode(&(purchase, model, task)));
        id[..Self::PURCHASE_BYTES].copy_from_slice(&purchase[..Self::PURCHASE_BYTES]);
        Self(id)
    }

    /// An id that no answer has, but whose purchase is that of every answer with this nonce.
    pub fn of_purchase(cluster: ClusterId, user: PartyKey, nonce: [u8; 16]) -> Self {
        Self(Self::hash("tollgate 1 purchase", encode(&(cluster, user, nonce))))
    }

    fn hash(context: &str, bytes: Vec<u8>) -> [u8; 32] {
        tollgate_meter::charge_hashes(1, bytes.len());
        blake3::derive_key(context, &bytes)
    }
}

/// A price for each token.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Tariff {
    /// For each token of the prompt, and each that the steering counts as.
    pub prompt_token: Credits,
    /// For each token of the output.
    pub output_token: Credits,
}

impl Tariff {
    /// Whether it pays at least as much as `other` for every answer.
    pub fn covers(self, other: Self) -> bool {
        self.prompt_token >= other.prompt_token && self.output_token >= other.output_token
    }

    /// The price of an answer of these lengths.
    pub fn price(self, lengths: Lengths) -> Credits {
        self.prompt_token.times(u64::from(lengths.prompt) + u64::from(lengths.steering_tokens()))
            + self.output_token.times(lengths.output.into())
    }
}
