//! Groups of signatures, against `ed25519-zebra`.
//!
//! Replicas check a signature in different groups, and with different arithmetic. Each must get the verdict that
//! the library gives it alone, but for the points of small order, which Tollgate refuses.

#![no_main]

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use libfuzzer_sys::fuzz_target;
use sha2::{Digest, Sha512};
use tollgate_fuzz::sow;
use tollgate_protocol::{PartyKey, SignedDigest, Verifier};

/// One signature's part of the input: see [`forge`].
const RECIPE_BYTES: usize = 68;

fuzz_target!(init: sow("signatures", seeds()), |input: &[u8]| {
    let group = Vec::from_iter(input.as_chunks().0.iter().take(80).map(forge));
    let expected = Vec::from_iter(group.iter().map(is_valid));
    for verifier in Verifier::of_each_arithmetic(16, 16) {
        assert_eq!(verifier.verify(&group), expected);
        assert_eq!(verifier.verify(&group), expected, "with some of them remembered");
    }
});

fn seeds() -> [Vec<u8>; 4] {
    let recipe = |number: u8| [&[0; 4][..], &[number; RECIPE_BYTES - 4]].concat();
    [3, 8, 20, 40].map(|size| (1..=size).flat_map(recipe).collect())
}

/// Random bytes are never a valid signature. So this signs, and then spoils the result as `recipe` says.
fn forge(recipe: &[u8; RECIPE_BYTES]) -> SignedDigest {
    let [fault, key_torsion, nonce_torsion, amount, secrets @ ..] = *recipe;
    let secrets: [[u8; 32]; 2] = secrets.as_chunks().0.try_into().unwrap();
    let [a, r] = secrets.map(Scalar::from_bytes_mod_order);
    let encode = |secret, torsion: u8| {
        (EdwardsPoint::mul_base(&secret) + EIGHT_TORSION[usize::from(torsion % 8)]).compress().0
    };
    let key = if fault == 1 { secrets[0] } else { encode(a, key_torsion) };
    let nonce = if fault == 2 { secrets[1] } else { encode(r, nonce_torsion) };
    let message = vec![amount];
    let hash = Sha512::digest([&nonce[..], &key, &message].concat());
    let response = r + Scalar::from_bytes_mod_order_wide(&hash.into()) * a;
    let response = match fault {
        // The errors of two such signatures can cancel in a sum.
        3 => (response + Scalar::from(amount)).to_bytes(),
        4 => (response - Scalar::from(amount)).to_bytes(),
        5 => secrets[1],
        _ => response.to_bytes(),
    };
    let mut signature: [u8; 64] = [nonce, response].concat().try_into().unwrap();
    if fault >= 128 {
        signature[usize::from(fault % 64)] ^= amount;
    }
    SignedDigest { signer: PartyKey(key), message, signature }
}

fn is_valid(signed: &SignedDigest) -> bool {
    let is_small =
        |bytes| CompressedEdwardsY(bytes).decompress().is_some_and(|it| it.is_small_order());
    let key = ed25519_zebra::VerificationKey::try_from(signed.signer.0);
    key.is_ok_and(|key| key.verify(&signed.signature.into(), &signed.message).is_ok())
        && !is_small(signed.signer.0)
        && !is_small(*signed.signature.first_chunk().unwrap())
}
