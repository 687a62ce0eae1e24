//! What a user asks of a server, and agrees to pay.

use std::io;
use std::num::NonZeroU32;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_vm::tokens_root;

use crate::signed::{digest, verify};
use crate::{
    AnswerId, ClusterId, Identity, LogTime, PartyKey, Refusal, Root, Sampling, Signable, Signed,
    Tariff, Task, Token, WantedLogprobs, encode,
};

/// A user's signed request for one run. It fixes everything that decides the output, the seed
/// included, so the server has nothing to choose.
#[derive(Clone, Debug, PartialEq, Eq)]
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
    /// How many tokens the user has taken off the task's length limit: see [`shortened_to`](Self::shortened_to).
    pub shortened_by: u32,
}

impl Order {
    /// The bits of the byte that follows `expires_at` in the encoding. `shortened_by` follows only if
    /// it is not zero, so an order at its full length has the same bytes in every release.
    const AUDIT: u8 = 1;
    const SHORTENED: u8 = 2;

    /// The same order with a lower length limit, for a user who wants the run to end there. None if
    /// `max_tokens` is zero or no lower.
    ///
    /// Only the stop rule reads the limit, so the shorter run makes the first tokens of the longer one.
    /// Both orders have one nonce and one id. The server may claim either, and only one is paid.
    pub fn shortened_to(&self, max_tokens: u32) -> Option<Self> {
        (1..self.task.max_tokens).contains(&max_tokens).then(|| Self {
            task: Task { max_tokens, ..self.task.clone() },
            shortened_by: self.full_limit() - max_tokens,
            ..self.clone()
        })
    }

    /// The length limit before any shortening.
    fn full_limit(&self) -> u32 {
        self.task.max_tokens.saturating_add(self.shortened_by)
    }
}

impl BorshSerialize for Order {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { nonce, server, model, task, tariff, expires_at, audit, shortened_by } = self;
        let is_shortened = *shortened_by > 0;
        let flags = u8::from(*audit) * Self::AUDIT + u8::from(is_shortened) * Self::SHORTENED;
        BorshSerialize::serialize(
            &(nonce, server, model, task, tariff, expires_at, flags),
            writer,
        )?;
        if is_shortened { BorshSerialize::serialize(shortened_by, writer) } else { Ok(()) }
    }
}

impl BorshDeserialize for Order {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (nonce, server, model, task, tariff, expires_at) = <_>::deserialize_reader(reader)?;
        let flags = u8::deserialize_reader(reader)?;
        if flags > Self::AUDIT | Self::SHORTENED {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "an order has unknown flags"));
        }
        let shortened_by = match flags & Self::SHORTENED {
            0 => 0,
            _ => NonZeroU32::deserialize_reader(reader)?.get(),
        };
        let audit = flags & Self::AUDIT != 0;
        Ok(Self { nonce, server, model, task, tariff, expires_at, audit, shortened_by })
    }
}

impl Signable for Order {
    const PURPOSE: &'static str = "tollgate 1 order";
}

impl Signed<Order> {
    /// The id of the answer that it asks for. Shortening an order does not change it.
    pub fn id(&self, cluster: ClusterId) -> AnswerId {
        let Order { nonce, model, task, .. } = &self.body;
        let task = Task { max_tokens: self.body.full_limit(), ..task.clone() };
        AnswerId::of(cluster, self.signer, *nonce, *model, &task)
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
    /// Text after which the user will shorten the order. An honest server waits for that once its
    /// output holds one of these. They are in no signature and no claim.
    pub stop_strings: Vec<Vec<u8>>,
    /// Whether the user expects that the nonce is unspent and the balance suffices. The server may then
    /// begin before it has asked the judge, and so may decline after it has sent tokens.
    pub is_fresh: bool,
    /// Whether somebody is waiting to read the first token, which is then worth a signature of its own.
    pub is_streamed: bool,
}

const PLACING: &str = "tollgate 1 placing";

impl Identity {
    /// Signs `order`, for sending to its server.
    pub fn place(&self, cluster: ClusterId, order: Order) -> PlacedOrder {
        let signature = self.sign_bytes(&digest(PLACING, cluster, self.key(), &order));
        let order = self.sign(cluster, order);
        PlacedOrder {
            order,
            signature,
            logprobs: None,
            stop_strings: Vec::new(),
            is_fresh: false,
            is_streamed: false,
        }
    }
}

impl PlacedOrder {
    /// An order that has already expired, and its prompt. It goes the way of any other and meets the same
    /// checks, but nobody can claim it.
    pub fn probe(
        cluster: ClusterId,
        nonce: [u8; 16],
        server: PartyKey,
        model: Root,
        tariff: Tariff,
    ) -> (Self, Vec<Token>) {
        let prompt = vec![0];
        let task = Task {
            prompt_len: 1,
            steering_len: 0,
            prompt_root: tokens_root(&prompt),
            sampling: Sampling::GREEDY,
            stop: vec![],
            max_tokens: 1,
        };
        let expires_at = LogTime(0);
        let order =
            Order { nonce, server, model, task, tariff, expires_at, audit: false, shortened_by: 0 };
        (Identity::from_secret([0; 32]).place(cluster, order), prompt)
    }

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

#[cfg(test)]
mod tests {
    use super::*;

    const CLUSTER: ClusterId = ClusterId([1; 32]);

    fn order() -> Order {
        let task = Task {
            prompt_len: 3,
            steering_len: 0,
            prompt_root: Root::from([4; 32]),
            sampling: Sampling::GREEDY,
            stop: vec![2],
            max_tokens: 100,
        };
        Order {
            nonce: [2; 16],
            server: PartyKey([3; 32]),
            model: Root::from([5; 32]),
            task,
            tariff: Tariff { prompt_token: crate::Credits(1), output_token: crate::Credits(2) },
            expires_at: LogTime(6),
            audit: true,
            shortened_by: 0,
        }
    }

    #[test]
    fn an_order_at_its_full_length_has_the_bytes_and_the_id_that_it_had_in_the_first_release() {
        let user = Identity::from_secret([7; 32]);
        let Order { nonce, server, model, task, tariff, expires_at, audit, .. } = order();
        let bytes = encode(&(nonce, server, model, &task, tariff, expires_at, audit));
        assert_eq!(encode(&order()), bytes);
        assert_eq!(borsh::from_slice::<Order>(&bytes).unwrap(), order());
        let id = AnswerId::of(CLUSTER, user.key(), nonce, model, &task);
        assert_eq!(user.sign(CLUSTER, order()).id(CLUSTER), id);
    }

    #[test]
    fn a_shortened_order_keeps_its_id_and_needs_a_signature_of_its_own() {
        let user = Identity::from_secret([7; 32]);
        let full = user.sign(CLUSTER, order());
        let short = order().shortened_to(60).unwrap().shortened_to(7).unwrap();
        assert_eq!((short.task.max_tokens, short.shortened_by), (7, 93));
        assert_eq!(borsh::from_slice::<Order>(&encode(&short)).unwrap(), short);
        assert_eq!(user.sign(CLUSTER, short.clone()).id(CLUSTER), full.id(CLUSTER));
        assert_eq!(Signed { body: short, ..full }.verify(CLUSTER), Err(Refusal::BadSignature));
        assert_eq!([0, 100, 101].map(|limit| order().shortened_to(limit)), [None, None, None]);
    }

    #[test]
    fn an_order_has_only_one_encoding() {
        let bytes = encode(&order());
        let fields = &bytes[..bytes.len() - 1];
        for ending in [&[3, 0, 0, 0, 0][..], &[4], &[6, 1, 0, 0, 0], &[2]] {
            assert!(borsh::from_slice::<Order>(&[fields, ending].concat()).is_err());
        }
    }
}
