//! A batch's signature, which anyone can check and only its signer can use.
//!
//! The log is public, and a transaction that was refused once may be accepted later. So whoever
//! reads a batch there must not be able to send it again. A batch is sent with a **secret**, its
//! signature covers the secret's hash, and the log keeps only that hash.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::signed::{digest, hash};
use crate::{Batch, ClusterId, Identity, PartyKey, Refusal, SignedDigest};

const SECRET_BYTES: usize = 16;
/// What follows the transactions.
pub(crate) const TRAILER_BYTES: usize = SECRET_BYTES + 32 + 64;
const PURPOSE: &str = "tollgate 2 batch";

/// A batch as it is sent. Holding one proves nothing until [`verify`](Self::verify) has passed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedBatch {
    /// What was signed.
    pub body: Batch,
    /// Any bytes that nobody else can guess.
    pub secret: [u8; SECRET_BYTES],
    /// Who signed it.
    pub signer: PartyKey,
    /// Ed25519, over a digest of the cluster, the signer and the body, and then the secret's hash.
    pub signature: [u8; 64],
}

/// A batch as the log keeps it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LoggedBatch {
    /// What was signed.
    pub body: Batch,
    /// The hash of the secret that it was sent with.
    pub secret_hash: [u8; SECRET_BYTES],
    /// Who signed it.
    pub signer: PartyKey,
    /// As it was sent.
    pub signature: [u8; 64],
}

impl Identity {
    /// Signs `body` for use on `cluster` and nowhere else.
    pub fn sign_batch(&self, cluster: ClusterId, body: Batch) -> SignedBatch {
        let signer = self.key();
        let digest = digest_of(&body, cluster, signer, || ());
        let secret = short_hash("tollgate 2 batch secret", &(self.secret(), digest));
        let signature = self.sign_bytes(&message(digest, hash_of(secret)));
        SignedBatch { body, secret, signer, signature }
    }
}

impl SignedBatch {
    /// Checks that `signer` signed `body` for `cluster`, to be sent with this `secret`.
    pub fn verify(&self, cluster: ClusterId) -> Result<(), Refusal> {
        self.signed_digest(cluster).verify()
    }

    /// The signature and what it covers.
    pub fn signed_digest(&self, cluster: ClusterId) -> SignedDigest {
        self.signed_digest_in_steps(cluster, || ())
    }

    /// The same. It calls `end_step` after it has hashed each piece of evidence, which is a check of its own.
    pub fn signed_digest_in_steps(
        &self,
        cluster: ClusterId,
        end_step: impl FnMut(),
    ) -> SignedDigest {
        let message =
            message(digest_of(&self.body, cluster, self.signer, end_step), hash_of(self.secret));
        SignedDigest { signer: self.signer, message, signature: self.signature }
    }

    /// Leaves out the secret.
    pub fn for_the_log(self) -> LoggedBatch {
        let Self { body, secret, signer, signature } = self;
        LoggedBatch { body, secret_hash: hash_of(secret), signer, signature }
    }
}

impl LoggedBatch {
    /// Whether it was sent with `secret`. A reader of the log does not know that.
    pub fn was_sent_with(&self, secret: [u8; SECRET_BYTES]) -> bool {
        self.secret_hash == hash_of(secret)
    }

    /// Checks that `signer` signed `body` for `cluster`.
    pub fn verify(&self, cluster: ClusterId) -> Result<(), Refusal> {
        self.signed_digest(cluster).verify()
    }

    /// The signature and what it covers.
    pub fn signed_digest(&self, cluster: ClusterId) -> SignedDigest {
        self.signed_digest_in_steps(cluster, || ())
    }

    /// The same. It calls `end_step` after it has hashed each piece of evidence, which is a check of its own.
    pub fn signed_digest_in_steps(
        &self,
        cluster: ClusterId,
        end_step: impl FnMut(),
    ) -> SignedDigest {
        let message =
            message(digest_of(&self.body, cluster, self.signer, end_step), self.secret_hash);
        SignedDigest { signer: self.signer, message, signature: self.signature }
    }
}

/// It covers sealed evidence by its seal, so that a reader who is not given the evidence can check it too.
fn digest_of(
    body: &Batch,
    cluster: ClusterId,
    signer: PartyKey,
    end_step: impl FnMut(),
) -> [u8; 32] {
    digest(PURPOSE, cluster, signer, &*body.withheld_in_steps(end_step))
}

fn message(digest: [u8; 32], secret_hash: [u8; SECRET_BYTES]) -> Vec<u8> {
    [&digest[..], &secret_hash].concat()
}

fn hash_of(secret: [u8; SECRET_BYTES]) -> [u8; SECRET_BYTES] {
    short_hash("tollgate 2 batch secret hash", &secret)
}

fn short_hash(purpose: &str, value: &impl BorshSerialize) -> [u8; SECRET_BYTES] {
    *hash(purpose, value).first_chunk().expect("a hash is longer")
}

impl Batch {
    /// The longest that a signed batch can be: its transactions, their count, a secret, a key and a
    /// signature.
    pub const MAX_SIGNED_BYTES: usize = Self::ROOM + size_of::<u32>() + TRAILER_BYTES;

    /// Decodes a signed batch, without yet believing the signature.
    pub fn decode(bytes: &[u8]) -> Result<SignedBatch, Refusal> {
        if bytes.len() > Self::MAX_SIGNED_BYTES {
            return Err(Refusal::Oversized);
        }
        match borsh::from_slice::<SignedBatch>(bytes) {
            Ok(batch) if !batch.body.transactions.is_empty() => {
                batch.body.check_size().map(|()| batch)
            }
            _ => Err(Refusal::malformed("these bytes are not a signed batch of acts")),
        }
    }

    /// Decodes a signed batch and checks its signature.
    pub fn open(cluster: ClusterId, bytes: &[u8]) -> Result<SignedBatch, Refusal> {
        let batch = Self::decode(bytes)?;
        batch.verify(cluster).map(|()| batch)
    }
}
