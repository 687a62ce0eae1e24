//! Which Ed25519 signatures are valid, and checking many of them at once.
//!
//! A signature `(R, s)` by the key `A` is valid if `s` is canonical, neither point has small order, and
//!
//! ```text
//! 8 (R + k A - s B) = 0,  where k = SHA-512(R, A, message)
//! ```
//!
//! That is the *cofactored* equation of RFC 8032 and ZIP 215. A random sum of such equations holds exactly if each
//! does, but for a chance of 2^-128. Without the factor of 8 it would not, and replicas that cut their batches
//! differently could disagree on a signature. Whatever passes the equation without the factor passes this one.
//!
//! So signatures are checked in sums, and a signature is refused only once it has failed alone. A processor with AVX2
//! or AVX-512 IFMA makes several sums side by side. The work meter charges the same on every processor, in the same
//! steps. `journal/decisions/signatures-in-lanes.md` has the costs.

#[cfg(target_arch = "x86_64")]
mod lanes;
mod recent;
mod steps;
#[cfg(test)]
mod tests;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};
use tollgate_meter::{Unit, charge, charge_hashes};

use self::recent::Recent;
use self::steps::PaidSteps;
use crate::{PartyKey, Refusal};

/// A signature, with the short message that it covers. Holding one proves nothing until it has been verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedDigest {
    /// The key that is said to have signed.
    pub signer: PartyKey,
    /// All the bytes that were signed.
    pub message: Vec<u8>,
    /// `R`, and then `s`.
    pub signature: [u8; 64],
}

impl SignedDigest {
    /// Checks it alone. A [`Verifier`] comes to the same result.
    pub fn verify(&self) -> Result<(), Refusal> {
        charge(Unit::Signature, 1);
        let equation = point(self.signer.0).and_then(|key| Equation::of(self, key));
        all_valid(&[equation.is_some_and(|it| it.holds())])
    }

    /// The encoding of `R`, and the scalars `k` and `s`. None if `s` is not canonical.
    fn parts(&self) -> Option<([u8; 32], Scalar, Scalar)> {
        let [nonce, response]: [[u8; 32]; 2] = bytemuck::cast(self.signature);
        let response = Scalar::from_canonical_bytes(response).into_option()?;
        let hash = Sha512::new().chain_update(nonce).chain_update(self.signer.0);
        let hash = hash.chain_update(&self.message).finalize();
        Some((nonce, Scalar::from_bytes_mod_order_wide(&hash.into()), response))
    }

    fn hash(&self) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.signature).update(&self.signer.0).update(&self.message);
        charge_hashes(1, hasher.count() as usize);
        hasher.finalize().into()
    }
}

/// Checks signatures in batches, and remembers the latest valid ones and their keys. Threads may share it.
/// The default remembers nothing.
pub struct Verifier {
    valid: Recent<()>,
    /// To decompress a key takes a quarter of a batched signature's time.
    keys: Recent<EdwardsPoint>,
    #[cfg(target_arch = "x86_64")]
    lanes: Option<lanes::Lanes>,
}

impl Default for Verifier {
    fn default() -> Self {
        Self::remembering(0, 0)
    }
}

/// Says of each signature of a group whether it is in a sum that has failed. The others are valid.
type Suspects = Vec<bool>;

/// A signature that is not remembered.
struct Unknown<'a, 'v> {
    signed: &'a SignedDigest,
    hash: [u8; 32],
    is_valid: &'v mut bool,
}

impl Verifier {
    /// The most signatures in one sum.
    pub const BATCH: usize = steps::BATCH;
    /// How many signatures are checked together, and so are worth gathering for one call: a batch in each of four
    /// lanes.
    pub const GROUP: usize = 4 * Self::BATCH;

    /// One that remembers so many signatures, at about 100 bytes each, and so many keys, at about 350.
    pub fn remembering(signatures: usize, keys: usize) -> Self {
        Self {
            valid: Recent::new(signatures),
            keys: Recent::new(keys),
            #[cfg(target_arch = "x86_64")]
            lanes: lanes::Lanes::detect().next().inspect(|it| {
                if signatures > 0 {
                    it.prepare();
                }
            }),
        }
    }

    /// One for each arithmetic that this processor has, the library's first. Tests compare them.
    pub fn of_each_arithmetic(signatures: usize, keys: usize) -> Vec<Self> {
        let new = || Self::remembering(signatures, keys);
        #[cfg(target_arch = "x86_64")]
        let each = [None].into_iter().chain(lanes::Lanes::detect().map(Some));
        #[cfg(target_arch = "x86_64")]
        return each.map(|lanes| Self { lanes, ..new() }).collect();
        #[cfg(not(target_arch = "x86_64"))]
        vec![new()]
    }

    /// Says of each signature whether it is valid.
    pub fn verify(&self, signatures: &[SignedDigest]) -> Vec<bool> {
        self.verify_in_steps(signatures, || {})
    }

    /// The same. It calls `end_step` after each piece of the work, none of which passes the work meter's limit.
    pub fn verify_in_steps(
        &self,
        signatures: &[SignedDigest],
        mut end_step: impl FnMut(),
    ) -> Vec<bool> {
        const LOOKUPS_A_STEP: usize = 64;
        let mut verdicts = vec![false; signatures.len()];
        let mut unknown = vec![];
        for (count, (signed, is_valid)) in (1..).zip(signatures.iter().zip(&mut verdicts)) {
            charge(Unit::Row, 1);
            let hash = signed.hash();
            *is_valid = self.valid.get(&hash).is_some();
            if !*is_valid {
                unknown.push(Unknown { signed, hash, is_valid });
            }
            if count % LOOKUPS_A_STEP == 0 {
                end_step();
            }
        }
        for group in unknown.chunks_mut(Self::GROUP) {
            self.verify_group(group, &mut end_step);
        }
        verdicts
    }

    /// A bad signature costs a batch of lone checks.
    fn verify_group(&self, group: &mut [Unknown], end_step: &mut dyn FnMut()) {
        let mut steps = PaidSteps::of(group.len(), &mut *end_step);
        let suspects = self.suspects(group, &mut steps);
        steps.keep_up_with(1, 1);

        let mut end_lone_check = || {
            charge(Unit::Signature, 1);
            end_step();
        };
        let mut lone_checks = 0;
        for (unknown, is_suspect) in group.iter_mut().zip(suspects) {
            *unknown.is_valid =
                !is_suspect || self.decode(unknown.signed).is_some_and(|it| it.holds());
            if is_suspect {
                lone_checks += 1;
                end_lone_check();
            }
        }
        // How many are suspect depends on the processor, and the charge must not.
        let bad = group.iter().filter(|it| !*it.is_valid).count();
        (lone_checks..group.len().min(bad * Self::BATCH)).for_each(|_| end_lone_check());
        for valid in group.iter().filter(|it| *it.is_valid) {
            charge(Unit::Row, 2);
            self.valid.insert(valid.hash, ());
        }
    }

    fn suspects(&self, group: &[Unknown], steps: &mut PaidSteps) -> Suspects {
        // The weights follow from every byte of the group. So no signer can know them before it signs, and
        // nothing here is random.
        let mut hasher = blake3::Hasher::new_derive_key("tollgate 1 weights of signatures");
        group.iter().for_each(|it| _ = hasher.update(&it.hash));
        let mut weights = vec![0_u128; group.len()];
        hasher.finalize_xof().fill(bytemuck::cast_slice_mut(&mut weights));
        #[cfg(target_arch = "x86_64")]
        if let Some(lanes) = self.lanes.filter(|it| group.len() >= it.fewest) {
            let weighted = group.iter().map(|it| it.signed).zip(weights);
            return lanes.suspects(weighted, &mut |done, all| steps.keep_up_with(done, all));
        }
        let mut suspects = vec![];
        for (batch, weights) in group.chunks(Self::BATCH).zip(weights.chunks(Self::BATCH)) {
            let equations: Option<Vec<_>> = batch.iter().map(|it| self.decode(it.signed)).collect();
            steps.end_next();
            let holds = equations.is_some_and(|equations| sum_holds(&equations, weights));
            steps.end_next();
            suspects.resize(suspects.len() + batch.len(), !holds);
        }
        suspects
    }

    fn decode(&self, signed: &SignedDigest) -> Option<Equation> {
        let signer = signed.signer.0;
        let decompress = || point(signer).inspect(|&key| self.keys.insert(signer, key));
        Equation::of(signed, self.keys.get(&signer).or_else(decompress)?)
    }
}

/// Refuses something that has these `verdicts` on its signatures, unless every one is valid.
pub fn all_valid(verdicts: &[bool]) -> Result<(), Refusal> {
    if verdicts.contains(&false) { Err(Refusal::BadSignature) } else { Ok(()) }
}

/// `8 (nonce + challenge * key - response * B) = 0`.
struct Equation {
    nonce: EdwardsPoint,
    challenge: Scalar,
    key: EdwardsPoint,
    response: Scalar,
}

impl Equation {
    /// None if the signature is malformed. `key` must be the signer's.
    fn of(signed: &SignedDigest, key: EdwardsPoint) -> Option<Self> {
        let (nonce, challenge, response) = signed.parts()?;
        Some(Self { nonce: point(nonce)?, challenge, key, response })
    }

    fn holds(&self) -> bool {
        let Self { nonce, challenge, key, response } = self;
        let expected =
            EdwardsPoint::vartime_double_scalar_mul_basepoint(challenge, &-key, response);
        (nonce - expected).is_small_order()
    }
}

/// Whether the `equations` add up to zero, each times its one of `weights`.
fn sum_holds(equations: &[Equation], weights: &[u128]) -> bool {
    if let [equation] = equations {
        return equation.holds();
    }
    let mut terms = Vec::with_capacity(2 * Verifier::BATCH + 1);
    let mut of_base = Scalar::ZERO;
    for (Equation { nonce, challenge, key, response }, &weight) in equations.iter().zip(weights) {
        let weight = Scalar::from(weight);
        terms.extend([(weight, nonce), (weight * challenge, key)]);
        of_base -= weight * response;
    }
    terms.push((of_base, &ED25519_BASEPOINT_POINT));
    let scalars = terms.iter().map(|term| term.0);
    EdwardsPoint::vartime_multiscalar_mul(scalars, terms.iter().map(|term| term.1)).is_small_order()
}

/// None if `bytes` are no point, or one of small order. Anyone could sign for such a key.
fn point(bytes: [u8; 32]) -> Option<EdwardsPoint> {
    CompressedEdwardsY(bytes).decompress().filter(|point| !point.is_small_order())
}
