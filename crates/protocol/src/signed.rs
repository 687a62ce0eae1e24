//! Signatures, each bound to one purpose and one cluster.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};

use crate::{ClusterId, PartyKey, Refusal, encode};

/// What follows the body of a signed thing: a key and a signature.
pub(crate) const SEAL_BYTES: usize = 32 + 64;

/// Something that parties sign.
pub trait Signable: BorshSerialize {
    /// Differs for every type, so that a signature over one can never pass for another.
    const PURPOSE: &'static str;
}

/// A value, who vouches for it, and their signature. Holding one proves nothing until
/// [`verify`](Self::verify) has passed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signed<T> {
    /// What was signed.
    pub body: T,
    /// Who signed it.
    pub signer: PartyKey,
    /// Ed25519, over a BLAKE3 digest of the purpose, the cluster, the signer and the body.
    pub signature: [u8; 64],
}

impl<T: Signable> Signed<T> {
    /// Checks that `signer` signed `body` for `cluster`.
    pub fn verify(&self, cluster: ClusterId) -> Result<(), Refusal> {
        let signature = Signature::from_bytes(&self.signature);
        VerifyingKey::from_bytes(&self.signer.0)
            .and_then(|key| key.verify_strict(&self.digest(cluster), &signature))
            .map_err(|_| Refusal::BadSignature)
    }

    fn digest(&self, cluster: ClusterId) -> [u8; 32] {
        digest(cluster, self.signer, &self.body)
    }
}

fn digest<T: Signable>(cluster: ClusterId, signer: PartyKey, body: &T) -> [u8; 32] {
    blake3::derive_key(T::PURPOSE, &encode(&(cluster, signer, body)))
}

/// A party's secret key.
#[derive(Clone)]
pub struct Identity(SigningKey);

impl Identity {
    /// The identity with this secret, which must be random and stay secret.
    pub fn from_secret(secret: [u8; 32]) -> Self {
        Self(SigningKey::from_bytes(&secret))
    }

    /// The secret, for writing to a key file.
    pub fn secret(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// The name by which everyone else knows this party.
    pub fn key(&self) -> PartyKey {
        PartyKey(self.0.verifying_key().to_bytes())
    }

    /// Signs `body` for use on `cluster` and nowhere else.
    pub fn sign<T: Signable>(&self, cluster: ClusterId, body: T) -> Signed<T> {
        let signer = self.key();
        let signature = self.0.sign(&digest(cluster, signer, &body)).to_bytes();
        Signed { body, signer, signature }
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Identity({:.12})", self.key())
    }
}
