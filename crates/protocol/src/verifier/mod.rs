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
//! A processor with AVX-512 IFMA checks eight equations side by side, and needs no sum. The work meter charges
//! the same on every processor. `journal/signatures.md` and `journal/cost-of-a-claim.md` have the costs.

#[cfg(target_arch = "x86_64")]
mod lanes;
mod recent;
#[cfg(test)]
mod tests;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};
use tollgate_meter::{Unit, charge, charge_hashes};

use self::recent::Recent;
use crate::{PartyKey, Refusal};

/// A signature, with the short message that it covers. Holding one proves nothing until it has been verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedDigest {
    pub(crate) signer: PartyKey,
    pub(crate) message: Vec<u8>,
    pub(crate) signature: [u8; 64],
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
#[derive(Default)]
pub struct Verifier {
    valid: Recent<()>,
    /// To decompress a key takes a quarter of a batched signature's time.
    keys: Recent<EdwardsPoint>,
}

/// A signature that is not remembered.
struct Unknown<'a, 'v> {
    signed: &'a SignedDigest,
    hash: [u8; 32],
    is_valid: &'v mut bool,
}

impl Verifier {
    /// The most signatures whose sum fits in one check of the judge's. A sum of more gains under a tenth.
    pub const BATCH: usize = 6;
    /// How many signatures are worth gathering for one call. They fill four sums, or the lanes three times.
    pub const GROUP: usize = 24;

    /// One that remembers so many signatures, at about 100 bytes each, and so many keys, at about 350.
    pub fn remembering(signatures: usize, keys: usize) -> Self {
        Self { valid: Recent::new(signatures), keys: Recent::new(keys) }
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
        let signatures = Vec::from_iter(unknown.iter().map(|it| it.signed));
        let mut settled = settle_in_lanes(&signatures);
        for batch in unknown.chunks_mut(Self::BATCH) {
            self.verify_batch(batch, &mut settled, &mut end_step);
        }
        verdicts
    }

    /// If the sum fails, each is checked alone. So a bad signature costs its neighbours one lone check each.
    /// No arithmetic is done here for as long as `settled` has verdicts.
    fn verify_batch(
        &self,
        batch: &mut [Unknown],
        settled: &mut impl Iterator<Item = Option<bool>>,
        end_step: &mut impl FnMut(),
    ) {
        charge(Unit::SignatureDecoding, batch.len());
        // The weights follow from every byte of the batch. So no signer can know them before it signs, and
        // nothing here is random.
        let mut weights = blake3::Hasher::new_derive_key("tollgate 1 weights of signatures");
        let mut decoded = Vec::with_capacity(batch.len());
        for unknown in batch {
            weights.update(&unknown.hash);
            let progress = match settled.next() {
                Some(verdict) => verdict.map(Progress::Settled),
                None => self.decode(unknown.signed).map(|it| Progress::Decoded(it.into())),
            };
            decoded.extend(progress.map(|progress| (progress, unknown)));
        }
        end_step();

        let do_all_hold = decoded.len() > 1 && {
            charge(Unit::SignatureSum, 1);
            charge(Unit::SignatureTerm, decoded.len());
            let equations = decoded.iter().filter_map(|it| it.0.equation());
            let holds = !decoded.iter().any(|it| matches!(it.0, Progress::Settled(false)))
                && sum_holds(equations, weights.finalize_xof());
            end_step();
            holds
        };
        for (progress, unknown) in decoded {
            *unknown.is_valid = do_all_hold || progress.holds();
            if *unknown.is_valid {
                charge(Unit::Row, 2);
                self.valid.insert(unknown.hash, ());
                if let Some(equation) = progress.equation() {
                    self.keys.insert(unknown.signed.signer.0, equation.key);
                }
            }
            if !do_all_hold {
                charge(Unit::SignatureSum, 1);
                charge(Unit::SignatureTerm, 1);
                end_step();
            }
        }
    }

    fn decode(&self, signed: &SignedDigest) -> Option<Equation> {
        let signer = signed.signer.0;
        Equation::of(signed, self.keys.get(&signer).or_else(|| point(signer))?)
    }
}

/// How far the check of a well-formed signature has come.
enum Progress {
    Decoded(Box<Equation>),
    Settled(bool),
}

impl Progress {
    fn equation(&self) -> Option<&Equation> {
        if let Self::Decoded(equation) = self { Some(equation) } else { None }
    }

    fn holds(&self) -> bool {
        match self {
            Self::Decoded(equation) => equation.holds(),
            Self::Settled(holds) => *holds,
        }
    }
}

/// The verdicts on as many of the first `signatures` as are quicker in lanes. None stands for a malformed one.
///
/// A row of eight is checked when its first verdict is taken, so a batch's step has at most one row.
#[cfg(target_arch = "x86_64")]
fn settle_in_lanes(signatures: &[&SignedDigest]) -> impl Iterator<Item = Option<bool>> {
    /// A row takes as long however few of its lanes are used. It runs fewer instructions than the meter
    /// charges for decoding this many.
    const FEWEST: usize = 3;
    let rows = signatures.chunks(lanes::LANES).take_while(|row| row.len() >= FEWEST);
    rows.zip(std::iter::from_fn(lanes::detect)).flat_map(|(row, check)| {
        // The default's points have small order, so it counts as malformed.
        let mut compressed = [lanes::Compressed::default(); lanes::LANES];
        for (lane, signed) in compressed.iter_mut().zip(row) {
            if let Some((nonce, challenge, response)) = signed.parts() {
                *lane = lanes::Compressed { nonce, challenge, key: signed.signer.0, response };
            }
        }
        check(&compressed).into_iter().take(row.len())
    })
}

#[cfg(not(target_arch = "x86_64"))]
fn settle_in_lanes(_: &[&SignedDigest]) -> impl Iterator<Item = Option<bool>> {
    std::iter::empty()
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

/// Whether the `equations` add up to zero, each times the next 128 bits of `weights`.
fn sum_holds<'a>(
    equations: impl Iterator<Item = &'a Equation>,
    mut weights: blake3::OutputReader,
) -> bool {
    let mut terms = Vec::with_capacity(2 * Verifier::BATCH + 1);
    let mut of_base = Scalar::ZERO;
    for Equation { nonce, challenge, key, response } in equations {
        let mut bytes = [0; 16];
        weights.fill(&mut bytes);
        let weight = Scalar::from(u128::from_le_bytes(bytes));
        terms.extend([(weight, nonce), (weight * challenge, key)]);
        of_base -= weight * response;
    }
    if terms.is_empty() {
        return true;
    }
    terms.push((of_base, &ED25519_BASEPOINT_POINT));
    let scalars = terms.iter().map(|term| term.0);
    EdwardsPoint::vartime_multiscalar_mul(scalars, terms.iter().map(|term| term.1)).is_small_order()
}

/// None if `bytes` are no point, or one of small order. Anyone could sign for such a key.
fn point(bytes: [u8; 32]) -> Option<EdwardsPoint> {
    CompressedEdwardsY(bytes).decompress().filter(|point| !point.is_small_order())
}
