//! Checks eight signatures side by side, one in each lane of AVX-512 IFMA.
//!
//! The library spreads one point over a short vector's lanes, and spends much of its time moving limbs between
//! them. Here no lane sees another. So each signature gets its own verdict, from its own equation.
//! Only public values pass through, so nothing needs to take constant time.

mod field;
mod point;

use std::sync::OnceLock;

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;

use self::point::{Multiples, Points};

/// How many signatures are checked at once.
pub const LANES: usize = 8;

/// A signature whose points have yet to be decompressed.
#[derive(Clone, Copy, Default)]
pub struct Compressed {
    pub nonce: [u8; 32],
    pub challenge: Scalar,
    pub key: [u8; 32],
    pub response: Scalar,
}

/// Says of each signature whether its equation holds, or None if a point is missing or has small order.
pub type Check = fn(&[Compressed; LANES]) -> [Option<bool>; LANES];

/// None if this processor lacks the instructions.
pub fn detect() -> Option<Check> {
    #[expect(unsafe_code, reason = "the instructions are chosen at run time")]
    // SAFETY: The function is handed out only if the processor has its feature.
    is_x86_feature_detected!("avx512ifma").then_some(|row| unsafe { check(row) })
}

#[target_feature(enable = "avx512ifma")]
fn check(row: &[Compressed; LANES]) -> [Option<bool>; LANES] {
    static BASE: OnceLock<Multiples> = OnceLock::new();
    let base = BASE
        .get_or_init(|| Points::decompress(&[ED25519_BASEPOINT_COMPRESSED.0; LANES]).0.multiples());

    let (keys, has_key) = Points::decompress(&row.each_ref().map(|it| it.key));
    let (nonces, has_nonce) = Points::decompress(&row.each_ref().map(|it| it.nonce));
    let is_well_formed = has_key & has_nonce & !keys.has_small_order() & !nonces.has_small_order();

    let keys = keys.multiples();
    let challenges = digits(row.each_ref().map(|it| &it.challenge));
    let responses = digits(row.each_ref().map(|it| &it.response));
    let mut sum = Points::identity();
    for (challenge, response) in challenges.into_iter().zip(responses).rev() {
        (0..4).for_each(|_| sum.double());
        sum.add_multiple(&keys, challenge);
        sum.add_multiple(base, response.map(i8::wrapping_neg));
    }
    sum.add(&nonces.addend(), 0);
    let holds = sum.has_small_order();
    std::array::from_fn(|lane| (is_well_formed >> lane & 1 == 1).then_some(holds >> lane & 1 == 1))
}

/// Each of `scalars` in base 16, with digits from -8 to 7, the lowest first. A scalar has 253 bits, so the last
/// digit carries nothing.
fn digits(scalars: [&Scalar; LANES]) -> [[i8; LANES]; 64] {
    let mut digits = [[0; LANES]; 64];
    for (lane, scalar) in scalars.into_iter().enumerate() {
        let mut carry = 0;
        for (place, of_lanes) in digits.iter_mut().enumerate() {
            let digit = (scalar.as_bytes()[place / 2] >> (place % 2 * 4) & 15) as i8 + carry;
            carry = i8::from(digit >= 8);
            of_lanes[lane] = digit - 16 * carry;
        }
    }
    digits
}
