//! Signatures, each bound to one purpose and one cluster.

use std::cell::RefCell;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use tollgate_meter::charge_hashes;

use crate::{ClusterId, PartyKey, Refusal, SignedDigest};

/// Something that parties sign.
pub trait Signable: BorshSerialize {
    /// Differs for every type, so that a signature over one can never pass for another.
    const PURPOSE: &'static str;

    /// The message that `signer` signs for it.
    fn digest(&self, cluster: ClusterId, signer: PartyKey) -> [u8; 32] {
        digest(Self::PURPOSE, cluster, signer, &self)
    }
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
        self.signed_digest(cluster).verify()
    }

    /// The signature and what it covers, for a [`Verifier`](crate::Verifier) to check among others.
    pub fn signed_digest(&self, cluster: ClusterId) -> SignedDigest {
        let message = self.body.digest(cluster, self.signer).to_vec();
        SignedDigest { signer: self.signer, message, signature: self.signature }
    }
}

pub(crate) fn verify(
    signer: PartyKey,
    message: &[u8],
    signature: &[u8; 64],
) -> Result<(), Refusal> {
    SignedDigest { signer, message: message.into(), signature: *signature }.verify()
}

pub(crate) fn digest(
    purpose: &str,
    cluster: ClusterId,
    signer: PartyKey,
    body: &impl BorshSerialize,
) -> [u8; 32] {
    hash(purpose, &(cluster, signer, body))
}

/// BLAKE3 of the encoding of `value`, in the mode that derives a key for `purpose`.
pub(crate) fn hash(purpose: &str, value: &impl BorshSerialize) -> [u8; 32] {
    thread_local! {
        static BUFFER: RefCell<[u8; RUN_BYTES]> = const { RefCell::new([0; RUN_BYTES]) };
    }
    BUFFER.with_borrow_mut(|buffer| {
        let hasher = blake3::Hasher::new_derive_key(purpose);
        let mut digester = Digester { hasher, buffer, filled: 0 };
        value.serialize(&mut digester).expect("hashing cannot fail");
        let hasher = digester.hasher.update(&digester.buffer[..digester.filled]);
        charge_hashes(1, hasher.count() as usize);
        hasher.finalize().into()
    })
}

/// BLAKE3 hashes chunks side by side only in runs that begin at a multiple of their length.
const RUN_BYTES: usize = 8 << 10;

/// Hashes through a buffer that its thread keeps. To encode a whole batch first would touch up to
/// 16 fresh pages, and a virtual machine can take a millisecond to find those.
struct Digester<'a> {
    hasher: blake3::Hasher,
    buffer: &'a mut [u8; RUN_BYTES],
    filled: usize,
}

impl Digester<'_> {
    #[cold]
    fn absorb(&mut self, mut bytes: &[u8]) {
        while let Some((fit, rest)) = bytes.split_at_checked(RUN_BYTES - self.filled) {
            self.buffer[self.filled..].copy_from_slice(fit);
            self.hasher.update(self.buffer);
            self.filled = 0;
            bytes = rest;
        }
        self.buffer[self.filled..][..bytes.len()].copy_from_slice(bytes);
        self.filled += bytes.len();
    }
}

impl io::Write for Digester<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    /// Most fields are a few bytes, and fit. A call for each would take a full batch past a check's limit.
    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        let end = self.filled + bytes.len();
        match self.buffer.get_mut(self.filled..end) {
            Some(room) => {
                room.copy_from_slice(bytes);
                self.filled = end;
            }
            None => self.absorb(bytes),
        }
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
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
        let signature = self.sign_bytes(&body.digest(cluster, signer));
        Signed { body, signer, signature }
    }

    pub(crate) fn sign_bytes(&self, message: &[u8]) -> [u8; 64] {
        self.0.sign(message).to_bytes()
    }

    /// A secret that only this identity and the holder of `other` can work out: X25519 on their
    /// keys. Hash it before use. None if `other` is no sound key.
    pub fn shared_secret(&self, other: PartyKey) -> Option<[u8; 32]> {
        let other = VerifyingKey::from_bytes(&other.0).ok().filter(|key| !key.is_weak())?;
        Some(other.to_montgomery().mul_clamped(self.0.to_scalar_bytes()).to_bytes())
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Identity({:.12})", self.key())
    }
}

impl PartyKey {
    /// Whether some secret has this public key. Only one string of digits in 16 is such a key, so this
    /// catches most typing errors.
    pub fn has_a_secret(&self) -> bool {
        VerifyingKey::from_bytes(&self.0)
            .is_ok_and(|key| !key.is_weak() && key.to_edwards().is_torsion_free())
    }

    /// Its first eight bytes, by which replicas tell each other who is present.
    pub fn short_id(self) -> u64 {
        u64::from_le_bytes(std::array::from_fn(|at| self.0[at]))
    }
}
