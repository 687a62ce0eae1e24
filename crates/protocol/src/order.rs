//! What a user asks of a server, and agrees to pay.

use std::io;
use std::num::NonZeroU64;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_vm::tokens_root;

use crate::signed::{digest, verify};
use crate::{
    AnswerId, ClusterId, Credits, EarlierOrder, Identity, LogTime, PartyKey, Refusal, Root, Salt,
    Sampling, Signable, Signed, StopFacts, StopRule, Tariff, Task, Token, WantedLogprobs, encode,
};

/// A user's signed request for one run. It fixes everything that decides the output, the seed
/// included, so the server has nothing to choose. Only its [`OrderHeader`] becomes public.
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
    /// The judge's epoch as the user signs. No claim is accepted in a [history](crate::Charter::epoch) that began
    /// later, since a restore takes log time back, and would otherwise revive every order since the backup.
    pub epoch: u64,
    /// Whether the answer is audited for certain. The user then pays the price of one replay on top, and has it back
    /// unless the audit is passed.
    pub audit: bool,
    /// The most that the user pays for that replay, as [the terms](crate::Economics::replay_per_work_s) state it. With
    /// none, it is the highest at which the tariff would be listed.
    pub replay_price: Option<Credits>,
    /// How many tokens the user has taken off the task's length limit: see [`shortened_to`](Self::shortened_to).
    pub shortened_by: u32,
    /// The [seal](StopRule::seal) of its stop strings, if it has any. The id leaves it out.
    pub stop_seal: Option<Root>,
}

/// The fields in their order, except that bit 1 of `audit` says whether there is a seal, bit 2 whether an epoch
/// other than 0 follows that, and bit 3 whether a price of a replay comes last. An order with none of those thus has the encoding that it has always had.
impl BorshSerialize for Order {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { nonce, server, model, task, tariff, expires_at, shortened_by, .. } = self;
        let flags = u8::from(self.audit)
            | u8::from(self.stop_seal.is_some()) << 1
            | ending_flags(self.epoch, self.replay_price);
        (nonce, server, model, task, tariff, expires_at, flags, shortened_by).serialize(writer)?;
        self.stop_seal.iter().try_for_each(|seal| seal.serialize(writer))?;
        write_ending(self.epoch, self.replay_price, writer)
    }
}

impl BorshDeserialize for Order {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (nonce, server, model, task, tariff, expires_at, flags @ 0_u8..16, shortened_by) =
            BorshDeserialize::deserialize_reader(reader)?
        else {
            return Err(unknown_flags());
        };
        let audit = flags & 1 != 0;
        let stop_seal = (flags & 2 != 0).then(|| Root::deserialize_reader(reader)).transpose()?;
        let (epoch, replay_price) = read_ending(flags, reader)?;
        Ok(Self {
            nonce,
            server,
            model,
            task,
            tariff,
            expires_at,
            epoch,
            audit,
            replay_price,
            shortened_by,
            stop_seal,
        })
    }
}

const HAS_EPOCH: u8 = 4;
const HAS_REPLAY_PRICE: u8 = 8;

fn ending_flags(epoch: u64, replay_price: Option<Credits>) -> u8 {
    (if epoch > 0 { HAS_EPOCH } else { 0 }) | replay_price.map_or(0, |_| HAS_REPLAY_PRICE)
}

fn write_ending(
    epoch: u64,
    replay_price: Option<Credits>,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    NonZeroU64::new(epoch).iter().try_for_each(|epoch| epoch.serialize(writer))?;
    replay_price.iter().try_for_each(|price| price.serialize(writer))
}

fn read_ending(flags: u8, reader: &mut impl io::Read) -> io::Result<(u64, Option<Credits>)> {
    let has = |flag| flags & flag != 0;
    let epoch = has(HAS_EPOCH).then(|| NonZeroU64::deserialize_reader(reader)).transpose()?;
    let price = has(HAS_REPLAY_PRICE).then(|| Credits::deserialize_reader(reader)).transpose()?;
    Ok((epoch.map_or(0, NonZeroU64::get), price))
}

fn unknown_flags() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "an order has unknown flags")
}

impl Order {
    /// The same order with a lower length limit, for a user who wants the run to end there. None if
    /// `max_tokens` is zero or no lower.
    ///
    /// Only the stop rule reads the limit, so the shorter run makes the first tokens of the longer one.
    /// Both orders have one nonce and one id. The server may claim either, and only one is paid.
    pub fn shortened_to(&self, max_tokens: u32) -> Option<Self> {
        (1..self.task.max_tokens).contains(&max_tokens).then(|| Self {
            task: Task { max_tokens, ..self.task.clone() },
            shortened_by: self.task.max_tokens.saturating_add(self.shortened_by) - max_tokens,
            ..self.clone()
        })
    }

    /// What `user` signs for it.
    pub fn header(&self, cluster: ClusterId, user: PartyKey) -> OrderHeader {
        let Self {
            nonce,
            server,
            model,
            ref task,
            tariff,
            expires_at,
            epoch,
            audit,
            replay_price,
            shortened_by,
            stop_seal,
        } = *self;
        let form = match stop_seal {
            Some(seal) => OrderForm::with_stops(seal, task.max_tokens, task.max_tokens),
            None if shortened_by > 0 => OrderForm::Shortened,
            None => OrderForm::Full,
        };
        OrderHeader {
            id: AnswerId::of_shortened(cluster, user, nonce, model, task, shortened_by),
            server,
            model,
            prompt_len: task.prompt_len,
            steering_len: task.steering_len,
            max_tokens: task.max_tokens,
            tariff,
            expires_at,
            epoch,
            audit,
            replay_price,
            form,
        }
    }
}

/// The public part of an [`Order`]. One signature serves for both.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OrderHeader {
    /// The answer's id. It commits to the nonce and the task, and the task's salt hides them.
    pub id: AnswerId,
    /// As in the order.
    pub server: PartyKey,
    /// As in the order.
    pub model: Root,
    /// As in the task.
    pub prompt_len: u32,
    /// As in the task.
    pub steering_len: u32,
    /// As in the task.
    pub max_tokens: u32,
    /// As in the order.
    pub tariff: Tariff,
    /// As in the order.
    pub expires_at: LogTime,
    /// As in the order.
    pub epoch: u64,
    /// As in the order.
    pub audit: bool,
    /// As in the order.
    pub replay_price: Option<Credits>,
    /// How the user signed it.
    pub form: OrderForm,
}

/// The fields in their order, but for the epoch and the price of a replay, which are written as in an [`Order`].
impl BorshSerialize for OrderHeader {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { id, server, model, prompt_len, steering_len, max_tokens, tariff, .. } = self;
        (id, server, model, prompt_len, steering_len, max_tokens, tariff).serialize(writer)?;
        let flags = u8::from(self.audit) | ending_flags(self.epoch, self.replay_price);
        (self.expires_at, flags, &self.form).serialize(writer)?;
        write_ending(self.epoch, self.replay_price, writer)
    }
}

impl BorshDeserialize for OrderHeader {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (id, server, model, prompt_len, steering_len, max_tokens, tariff) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (expires_at, flags, form): (_, u8, _) = BorshDeserialize::deserialize_reader(reader)?;
        if flags & !(HAS_EPOCH | HAS_REPLAY_PRICE) > 1 {
            return Err(unknown_flags());
        }
        let (epoch, replay_price) = read_ending(flags, reader)?;
        Ok(Self {
            id,
            server,
            model,
            prompt_len,
            steering_len,
            max_tokens,
            tariff,
            expires_at,
            epoch,
            replay_price,
            audit: flags & 1 != 0,
            form,
        })
    }
}

/// Which kind of order a header stands for.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum OrderForm {
    /// As it was first placed.
    Full,
    /// The user has lowered the length limit.
    Shortened,
    /// The user signed this in place of the header.
    Earlier(Box<EarlierOrder>),
    /// The server has lowered the length limit, within the range of an [`EndPermit`](crate::EndPermit).
    Ended {
        /// The lowest limit that the user allows.
        least: u32,
        /// The limit of the order that the user placed.
        most: u32,
    },
    /// The order has stop strings. No claim of it goes past the first of them.
    WithStops(Box<StopTerms>),
}

/// Where the run of an order with stop strings may end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StopTerms {
    /// The payload must bear these out.
    pub facts: StopFacts,
    /// The lowest limit for a run that no stop string has ended. Only a permit's is below `most`.
    pub least: u32,
    /// The limit of the order that the user placed.
    pub most: u32,
}

impl OrderForm {
    /// As the user signs it.
    pub(crate) fn with_stops(seal: Root, least: u32, most: u32) -> Self {
        let facts = StopFacts { seal, has_stopped: false };
        Self::WithStops(StopTerms { facts, least, most }.into())
    }

    /// What it states of the order's stop strings, if there are any.
    pub fn stop_facts(&self) -> Option<StopFacts> {
        if let Self::WithStops(terms) = self { Some(terms.facts) } else { None }
    }
}

impl StopTerms {
    fn allow(&self, limit: u32) -> bool {
        limit <= self.most && (self.facts.has_stopped || limit >= self.least)
    }
}

impl EarlierOrder {
    /// The header with which it is claimed, under the signature that `user` gave it.
    pub fn header(&self, cluster: ClusterId, user: PartyKey) -> OrderHeader {
        let Self { nonce, server, model, tariff, expires_at, audit, .. } = *self;
        let task = self.task();
        let order = Order {
            nonce,
            server,
            model,
            task,
            tariff,
            expires_at,
            epoch: 0,
            audit,
            replay_price: None,
            shortened_by: 0,
            stop_seal: None,
        };
        OrderHeader { form: OrderForm::Earlier(self.clone().into()), ..order.header(cluster, user) }
    }
}

impl Signable for OrderHeader {
    const PURPOSE: &'static str = "tollgate 2 order";

    /// An earlier order's signature serves only for the one header that follows from it. A permit's serves for
    /// every length limit in its range. That of an order with stop strings also serves for a run that one has ended.
    fn digest(&self, cluster: ClusterId, signer: PartyKey) -> [u8; 32] {
        match &self.form {
            OrderForm::Earlier(order) if order.header(cluster, signer) == *self => {
                order.digest(cluster, signer)
            }
            &OrderForm::Ended { least, most } if (least..=most).contains(&self.max_tokens) => {
                digest(Self::PURPOSE, cluster, signer, &Self { max_tokens: most, ..self.clone() })
            }
            OrderForm::WithStops(terms) if terms.allow(self.max_tokens) => {
                let form = OrderForm::with_stops(terms.facts.seal, terms.least, terms.most);
                let signed = Self { max_tokens: terms.most, form, ..self.clone() };
                digest(Self::PURPOSE, cluster, signer, &signed)
            }
            OrderForm::Full
            | OrderForm::Shortened
            | OrderForm::WithStops(_)
            | OrderForm::Earlier(_)
            | OrderForm::Ended { .. } => digest(Self::PURPOSE, cluster, signer, self),
        }
    }
}

impl Signable for Order {
    const PURPOSE: &'static str = OrderHeader::PURPOSE;

    fn digest(&self, cluster: ClusterId, signer: PartyKey) -> [u8; 32] {
        self.header(cluster, signer).digest(cluster, signer)
    }
}

impl Signed<Order> {
    /// The id of the answer that it asks for. Shortening an order does not change it.
    pub fn id(&self, cluster: ClusterId) -> AnswerId {
        self.body.header(cluster, self.signer).id
    }

    /// Its public part, under the same signature.
    pub fn header(&self, cluster: ClusterId) -> Signed<OrderHeader> {
        let Self { ref body, signer, signature } = *self;
        Signed { body: body.header(cluster, signer), signer, signature }
    }
}

/// An order as its user hands it to the server.
///
/// A claim makes the order's header public. The second signature stays with the server, so nobody who reads
/// the log can send the order again and have that held against its user.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PlacedOrder {
    /// What the server claims with.
    pub order: Signed<Order>,
    /// The user's, over the same order for another purpose.
    pub signature: [u8; 64],
    /// What the user would like besides the answer.
    pub logprobs: Option<WantedLogprobs>,
    /// The one that the order has sealed.
    pub stop_rule: Option<Arc<StopRule>>,
    /// Whether the user expects that the nonce is unspent and the balance suffices. The server may then
    /// begin before it has asked the judge, and so may decline after it has sent tokens.
    pub is_fresh: bool,
    /// Whether somebody is waiting to read the first token, which is then worth a signature of its own.
    pub is_streamed: bool,
    /// Whether the user has chosen the length limit. One that fills the context otherwise counts as a default, and
    /// its run may be sold for what is left of the balance.
    pub is_limit_stated: bool,
    /// Only those of a user's orders that have the same one may share a cached prefix, whose timing shows a prompt.
    pub cache_salt: Option<[u8; 32]>,
}

const PLACING: &str = "tollgate 1 placing";

impl Identity {
    /// The salt of this user's purchase with `nonce`. A retry finds the same one, and so keeps its id.
    pub fn salt(&self, cluster: ClusterId, nonce: [u8; 16]) -> Salt {
        let hash = blake3::derive_key("tollgate 1 salt", &encode(&(self.secret(), cluster, nonce)));
        Salt(*hash.first_chunk().expect("a hash is longer than a salt"))
    }

    /// Signs `order`, for sending to its server.
    pub fn place(&self, cluster: ClusterId, order: Order) -> PlacedOrder {
        let signature = self.sign_bytes(&digest(PLACING, cluster, self.key(), &order));
        let order = self.sign(cluster, order);
        PlacedOrder {
            order,
            signature,
            logprobs: None,
            stop_rule: None,
            is_fresh: false,
            is_streamed: false,
            is_limit_stated: false,
            cache_salt: None,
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
            salt: Salt::NONE,
        };
        let expires_at = LogTime(0);
        let order = Order {
            nonce,
            server,
            model,
            task,
            tariff,
            expires_at,
            // A server would decline it for another reason in any later history.
            epoch: u64::MAX,
            audit: false,
            replay_price: None,
            shortened_by: 0,
            stop_seal: None,
        };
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
        Self::of_shortened(cluster, user, nonce, model, task, 0)
    }

    /// The same for a `task` whose length limit has been lowered by so many tokens.
    pub(crate) fn of_shortened(
        cluster: ClusterId,
        user: PartyKey,
        nonce: [u8; 16],
        model: Root,
        task: &Task,
        shortened_by: u32,
    ) -> Self {
        let purchase = Self::of_purchase(cluster, user, nonce).0;
        let Task { prompt_len, steering_len, prompt_root, sampling, stop, max_tokens, salt } = task;
        let full_limit = max_tokens.saturating_add(shortened_by);
        let task = (prompt_len, steering_len, prompt_root, sampling, stop, full_limit);
        let mut bytes = encode(&(purchase, model, task));
        // With no salt it is the id that the first release gave.
        if *salt != Salt::NONE {
            bytes.extend(salt.0);
        }
        let mut id = Self::hash("tollgate 1 answer", bytes);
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
            salt: Salt::NONE,
        };
        Order {
            nonce: [2; 16],
            server: PartyKey([3; 32]),
            model: Root::from([5; 32]),
            task,
            tariff: Tariff { prompt_token: crate::Credits(1), output_token: crate::Credits(2) },
            expires_at: LogTime(6),
            epoch: 0,
            audit: true,
            shortened_by: 0,
            stop_seal: None,
            replay_price: None,
        }
    }

    #[test]
    fn an_order_with_no_salt_has_the_id_that_it_had_in_the_first_release() {
        let user = Identity::from_secret([7; 32]);
        let Order { nonce, model, task, .. } = order();
        let purchase =
            blake3::derive_key("tollgate 1 purchase", &encode(&(CLUSTER, user.key(), nonce)));
        let old_task = (3u32, 0u32, task.prompt_root, task.sampling, &task.stop, 100u32);
        let mut id = blake3::derive_key("tollgate 1 answer", &encode(&(purchase, model, old_task)));
        id[..8].copy_from_slice(&purchase[..8]);
        assert_eq!(user.sign(CLUSTER, order()).id(CLUSTER), AnswerId(id));

        let task = Task { salt: user.salt(CLUSTER, nonce), ..task };
        let salted = user.sign(CLUSTER, Order { task, ..order() }).id(CLUSTER);
        assert_ne!(salted, AnswerId(id));
        assert_eq!(salted.purchase(), AnswerId(id).purchase(), "only one of the two can be paid");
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
    fn a_permit_serves_for_each_length_in_its_range_and_for_nothing_else() {
        let user = Identity::from_secret([7; 32]);
        let placed = user.sign(CLUSTER, order().shortened_to(60).unwrap());
        let permit = crate::EndPermit { order: placed.body.clone(), least: 5 };
        let Signed { body, signer, signature } = user.sign(CLUSTER, permit);
        let at = |length| Signed { body: body.header(CLUSTER, signer, length), signer, signature };
        assert!((0..200).filter(|&length| at(length).verify(CLUSTER).is_ok()).eq(5..=60));
        assert_eq!(at(7).body.id, placed.id(CLUSTER));

        let alterations: [fn(&mut OrderHeader); 5] = [
            |it| it.form = OrderForm::Ended { least: 1, most: 60 },
            |it| it.form = OrderForm::Ended { least: 5, most: 100 },
            |it| it.form = OrderForm::Shortened,
            |it| it.tariff.output_token.0 += 1,
            |it| it.server.0[0] ^= 1,
        ];
        for alter in alterations {
            let mut altered = at(7);
            alter(&mut altered.body);
            assert_eq!(altered.verify(CLUSTER), Err(Refusal::BadSignature));
        }
        let with_no_permit = Signed { signature: placed.signature, ..at(7) };
        assert_eq!(with_no_permit.verify(CLUSTER), Err(Refusal::BadSignature));
    }

    #[test]
    fn an_order_and_its_header_have_only_one_encoding() {
        fn assert_unique<T: BorshSerialize + BorshDeserialize>(value: &T) {
            let sound = encode(value);
            for (place, byte) in (0..sound.len()).flat_map(|at| (0..=255).map(move |it| (at, it))) {
                for ending in [&[][..], &[0], &[0; 4]] {
                    let bytes = [&sound[..place], &[byte], &sound[place + 1..], ending].concat();
                    let decoded = borsh::from_slice::<T>(&bytes).ok();
                    assert!(decoded.is_none_or(|it| encode(&it) == bytes), "{byte} at {place}");
                }
            }
        }
        for order in [order(), Order { epoch: 9, ..order() }] {
            assert_unique(&order);
            assert_unique(&order.header(CLUSTER, PartyKey([7; 32])));
        }
    }

    #[test]
    fn one_signature_holds_for_an_order_and_its_header_and_covers_the_private_fields() {
        let signed = Identity::from_secret([7; 32]).sign(CLUSTER, order());
        assert_eq!(signed.header(CLUSTER).verify(CLUSTER), Ok(()));
        let alterations: [fn(&mut Order); 7] = [
            |order| order.epoch = 1,
            |order| order.nonce[15] ^= 1,
            |order| order.task.prompt_root = Root::default(),
            |order| order.task.sampling.seed = 1,
            |order| order.task.stop.clear(),
            |order| order.task.salt = Salt([1; 16]),
            |order| order.shortened_by = 1,
        ];
        for alter in alterations {
            let mut altered = signed.clone();
            alter(&mut altered.body);
            assert_eq!(altered.verify(CLUSTER), Err(Refusal::BadSignature));
        }
    }

    #[test]
    fn an_earlier_orders_signature_serves_for_its_own_header_and_no_other() {
        let user = Identity::from_secret([7; 32]);
        let Order { nonce, server, model, task, tariff, expires_at, audit, .. } = order();
        let task = (task.prompt_len, 0_u32, task.prompt_root, task.sampling, task.stop, 100_u32);
        let bytes = encode(&(nonce, server, model, task, tariff, expires_at, audit));
        let earlier: EarlierOrder = borsh::from_slice(&bytes).unwrap();
        let Signed { body, signer, signature } = user.sign(CLUSTER, earlier);
        let header = Signed { body: body.header(CLUSTER, signer), signer, signature };
        assert_eq!(header.verify(CLUSTER), Ok(()));

        let alterations: [fn(&mut OrderHeader); 6] = [
            |it| it.id.0[0] ^= 1,
            |it| it.server.0[0] ^= 1,
            |it| it.max_tokens += 1,
            |it| it.tariff.output_token.0 += 1,
            |it| it.expires_at.0 += 1,
            |it| it.form = OrderForm::Full,
        ];
        for alter in alterations {
            let mut altered = header.clone();
            alter(&mut altered.body);
            assert_eq!(altered.verify(CLUSTER), Err(Refusal::BadSignature));
        }
    }
}
