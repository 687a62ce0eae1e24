//! Checks signatures side by side, in the eight lanes of AVX-512 IFMA or the four of AVX2.
//!
//! The library spreads one point over a vector's lanes, spends much of its time moving limbs between them, and takes
//! square roots one at a time. Here no lane sees another. Each adds up the equations of its own signatures.
//! Only public values pass through, so nothing needs to take constant time.

#[macro_use]
mod curve;
#[macro_use]
mod sums;
mod avx2;
mod ifma;

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;

use super::{SignedDigest, Suspects};

const BASE_POINT: [u8; 32] = ED25519_BASEPOINT_COMPRESSED.0;

/// A set of lanes, with a bit for each.
type Mask = u8;

/// `of_nonce * nonce + of_key * key + of_base * B`, whose points have yet to be decompressed.
#[derive(Clone, Copy)]
struct Term {
    nonce: [u8; 32],
    key: [u8; 32],
    of_nonce: Scalar,
    of_key: Scalar,
    of_base: Scalar,
    weight: u128,
}

impl Term {
    /// Fills up a row.
    const NOTHING: Self = Self {
        nonce: BASE_POINT,
        key: BASE_POINT,
        of_nonce: Scalar::ZERO,
        of_key: Scalar::ZERO,
        of_base: Scalar::ZERO,
        weight: 0,
    };

    /// The left side of the equation of `signed`. If that is malformed, one with a key of small order.
    fn of(signed: &SignedDigest, weight: u128) -> Self {
        let Some((nonce, of_key, response)) = signed.parts() else {
            return Self { key: [0; 32], ..Self::NOTHING };
        };
        let key = signed.signer.0;
        Self { nonce, key, of_nonce: Scalar::ONE, of_key, of_base: -response, weight }
    }

    fn weighted(self) -> Self {
        let weight = Scalar::from(self.weight);
        Self {
            of_nonce: weight,
            of_key: weight * self.of_key,
            of_base: weight * self.of_base,
            ..self
        }
    }
}

/// Is told how much of the work is done, and how much there is in all.
type Progress<'a> = &'a mut dyn FnMut(usize, usize);

type Check = fn(&[Term], Progress) -> Suspects;

/// The arithmetic of one instruction set.
#[derive(Clone, Copy)]
pub struct Lanes {
    check: Check,
    /// A row takes as long however few of its lanes are used, so the library checks a smaller group.
    pub fewest: usize,
}

impl Lanes {
    /// Those that this processor has, fastest first.
    #[expect(unsafe_code, reason = "the instructions are chosen at run time")]
    pub fn detect() -> impl Iterator<Item = Self> {
        // SAFETY: It is handed out only if the processor has its features.
        let ifma: Check = |terms, progress| unsafe { ifma::suspects(terms, progress) };
        // SAFETY: Likewise.
        let avx2: Check = |terms, progress| unsafe { avx2::suspects(terms, progress) };
        let ifma = Self { check: ifma, fewest: 3 };
        let avx2 = Self { check: avx2, fewest: 7 };
        let has_ifma =
            is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512dq");
        has_ifma.then_some(ifma).into_iter().chain(is_x86_feature_detected!("avx2").then_some(avx2))
    }

    /// Makes the table of the base point now, which would overrun the first check that needed it.
    pub fn prepare(self) {
        (self.check)(&[Term::NOTHING], &mut |_, _| {});
    }

    pub fn suspects<'a>(
        self,
        weighted: impl Iterator<Item = (&'a SignedDigest, u128)>,
        progress: Progress,
    ) -> Suspects {
        (self.check)(
            &Vec::from_iter(weighted.map(|(signed, weight)| Term::of(signed, weight))),
            progress,
        )
    }
}

/// Each of `scalars` in so many signed digits, the lowest first: 64 from -8 to 7, or 32 from -128 to 127.
/// A scalar has 253 bits, so the last digit carries nothing.
fn digits<const COUNT: usize, const LANES: usize>(
    scalars: [Scalar; LANES],
) -> [[i8; LANES]; COUNT] {
    let bits = 256 / COUNT;
    let mut digits = [[0; LANES]; COUNT];
    for (lane, scalar) in scalars.iter().enumerate() {
        let mut carry = 0;
        for (place, of_lanes) in digits.iter_mut().enumerate() {
            let byte = i16::from(scalar.as_bytes()[place * bits / 8]);
            let digit = (byte >> (place * bits % 8) & ((1 << bits) - 1)) + carry;
            carry = i16::from(digit >= 1 << (bits - 1));
            of_lanes[lane] = (digit - (carry << bits)) as i8;
        }
    }
    digits
}
