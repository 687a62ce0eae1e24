use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::traits::Identity as _;
use ed25519_dalek::{Signature, VerifyingKey};
use tollgate_meter::{LIMIT_NS, Meter};

use super::*;

/// Signs as Ed25519 does, with these secrets for the key and for R, and a point of small order added to each.
fn forge(secrets: [u64; 2], torsion: [EdwardsPoint; 2], message: &[u8]) -> SignedDigest {
    let [a, r] = secrets.map(Scalar::from);
    let key = (EdwardsPoint::mul_base(&a) + torsion[0]).compress().0;
    let nonce = (EdwardsPoint::mul_base(&r) + torsion[1]).compress().0;
    with_encodings([a, r], [key, nonce], message)
}

fn with_encodings(
    [a, r]: [Scalar; 2],
    [key, nonce]: [[u8; 32]; 2],
    message: &[u8],
) -> SignedDigest {
    let hash = Sha512::digest([&nonce[..], &key, message].concat());
    let s = r + Scalar::from_bytes_mod_order_wide(&hash.into()) * a;
    let signature = bytemuck::cast([nonce, s.to_bytes()]);
    SignedDigest { signer: PartyKey(key), message: message.into(), signature }
}

fn honest(numbers: std::ops::Range<u64>) -> Vec<SignedDigest> {
    let none = [EdwardsPoint::identity(); 2];
    numbers.map(|it| forge([100 + it, 1000 + it], none, &it.to_le_bytes())).collect()
}

/// Its verdict, which must be the same alone, in every place of a batch, and when it is remembered.
fn verdict(signed: &SignedDigest) -> bool {
    let is_valid = signed.verify().is_ok();
    for place in 0..Verifier::BATCH {
        let mut batch = honest(0..(place as u64).next_multiple_of(2));
        batch.insert(place, signed.clone());
        let expected = Vec::from_iter((0..batch.len()).map(|at| at != place || is_valid));
        for verifier in Verifier::of_each_arithmetic(64, 64) {
            assert_eq!(verifier.verify(&batch), expected);
            assert_eq!(verifier.verify(&batch), expected);
        }
    }
    is_valid
}

/// What earlier releases said.
fn is_strictly_valid(signed: &SignedDigest) -> bool {
    let signature = Signature::from_bytes(&signed.signature);
    VerifyingKey::from_bytes(&signed.signer.0)
        .is_ok_and(|key| key.verify_strict(&signed.message, &signature).is_ok())
}

fn is_valid_by_zip_215(signed: &SignedDigest) -> bool {
    let key = ed25519_zebra::VerificationKey::try_from(signed.signer.0);
    key.is_ok_and(|key| key.verify(&signed.signature.into(), &signed.message).is_ok())
}

/// Cases 0 to 5 of "Taming the many EdDSAs" are of these kinds: a key or an R of small or of mixed order.
#[test]
fn points_of_mixed_order_get_one_verdict_alone_and_in_any_batch_and_those_of_small_order_are_refused()
 {
    let mut strictly_valid = 0;
    for secrets in [[0, 0], [0, 7], [5, 0], [5, 7]] {
        for torsion in EIGHT_TORSION.map(|a| EIGHT_TORSION.map(|r| [a, r])).as_flattened() {
            let signed = forge(secrets, *torsion, b"message");
            assert!(is_valid_by_zip_215(&signed));
            assert_eq!(verdict(&signed), secrets == [5, 7]);
            if is_strictly_valid(&signed) {
                strictly_valid += 1;
                assert_eq!(signed.verify(), Ok(()), "an earlier release accepted it");
            }
        }
    }
    assert!((2..64).contains(&strictly_valid), "the two equations must differ on some");
}

/// Cases 8 to 11, and the vectors of ZIP 215: a y that is not reduced, or an x of zero with its sign set.
#[test]
fn no_other_spelling_of_a_point_of_small_order_passes() {
    let unreduced = (0xed..=0xff).map(|low| {
        let mut bytes = [0xff; 32];
        (bytes[0], bytes[31]) = (low, 0x7f);
        bytes
    });
    let with_both_signs = |bytes: [u8; 32]| {
        let mut negated = bytes;
        negated[31] ^= 0x80;
        [bytes, negated]
    };
    let all = unreduced.chain(EIGHT_TORSION.map(|it| it.compress().0)).flat_map(with_both_signs);
    let is_small =
        |bytes: &_| CompressedEdwardsY(*bytes).decompress().is_some_and(|it| it.is_small_order());
    let small = std::collections::BTreeSet::from_iter(all.filter(is_small));
    assert_eq!(small.len(), 14);
    let sound = (Scalar::ONE, ED25519_BASEPOINT_POINT.compress().0);
    let points = Vec::from_iter(small.into_iter().map(|it| (Scalar::ZERO, it)).chain([sound]));
    for key in &points {
        for nonce in &points {
            let signed = with_encodings([key.0, nonce.0], [key.1, nonce.1], b"Zcash");
            assert!(is_valid_by_zip_215(&signed));
            assert_eq!(verdict(&signed), [*key, *nonce] == [sound; 2]);
        }
    }
}

/// Cases 6 and 7: anyone could make these from a signature that they have seen.
#[test]
fn a_response_with_the_groups_order_added_is_refused() {
    let mut signed = honest(0..1).remove(0);
    for _ in 0..14 {
        let mut carry = 1;
        for (byte, of_order_less_one) in
            signed.signature[32..].iter_mut().zip((-Scalar::ONE).to_bytes())
        {
            carry += u16::from(*byte) + u16::from(of_order_less_one);
            *byte = carry as u8;
            carry >>= 8;
        }
        assert!(!verdict(&signed));
    }
}

#[test]
fn no_bit_of_a_remembered_signature_its_key_or_its_message_can_be_changed() {
    let verifier = Verifier::remembering(64, 64);
    let signed = honest(0..1).remove(0);
    let mut batch = vec![signed.clone()];
    assert_eq!(verifier.verify(&batch), [true]);
    for bit in 0..8 * (64 + 32 + signed.message.len()) {
        let mut other = signed.clone();
        let mut bytes =
            other.signature.iter_mut().chain(&mut other.signer.0).chain(&mut other.message);
        *bytes.nth(bit / 8).unwrap() ^= 1 << (bit % 8);
        batch.push(other);
    }
    assert!(verifier.verify(&batch).into_iter().eq((0..batch.len()).map(|place| place == 0)));
}

#[test]
fn two_bad_signatures_whose_errors_cancel_are_both_refused() {
    let mut batch = honest(0..3);
    for (signed, error) in batch.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
        let response = signed.signature.last_chunk_mut().unwrap();
        *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
    }
    for verifier in Verifier::of_each_arithmetic(0, 0) {
        assert_eq!(verifier.verify(&batch), [false, false, true]);
    }
}

#[test]
fn errors_that_would_cancel_in_one_lane_are_refused_and_their_neighbours_are_not() {
    for [first, second] in [[0, 8], [9, 17], [7, 23], [16, 20]] {
        let mut group = honest(0..32);
        for (place, error) in [(first, Scalar::ONE), (second, -Scalar::ONE)] {
            let response = group[place].signature.last_chunk_mut().unwrap();
            *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
        }
        let expected = Vec::from_iter((0..32).map(|place| place != first && place != second));
        for verifier in Verifier::of_each_arithmetic(0, 0) {
            assert_eq!(verifier.verify(&group), expected);
        }
    }
}

/// What the work meter charges for each step of `signatures`. None may pass its limit.
fn steps_ns(verifier: &Verifier, signatures: &[SignedDigest]) -> Vec<u64> {
    let mut meter = Meter::start();
    let mut steps = vec![];
    verifier.verify_in_steps(signatures, || steps.push(meter.lap()));
    steps.push(meter.lap());
    assert!(steps.iter().all(|&ns| ns < LIMIT_NS), "{steps:?}");
    steps
}

fn cost_ns(verifier: &Verifier, signatures: &[SignedDigest]) -> u64 {
    steps_ns(verifier, signatures).iter().sum()
}

#[test]
fn a_bad_signature_costs_only_its_own_batch_and_a_remembered_one_next_to_nothing() {
    let mut signatures = honest(0..600);
    let verifier = Verifier::remembering(600, 0);
    let fresh_ns = cost_ns(&verifier, &signatures);
    assert!(cost_ns(&verifier, &signatures) < fresh_ns / 30);
    verifier.verify(&honest(600..1200));
    assert_eq!(cost_ns(&verifier, &signatures), fresh_ns, "it has room for only 600");
    signatures[300].message[0] ^= 1;
    assert!(cost_ns(&Verifier::default(), &signatures) < fresh_ns + fresh_ns / 30);
}

/// Where the processor has lanes, this compares them with the library's arithmetic.
#[test]
fn a_group_of_any_size_gets_the_verdicts_that_its_signatures_get_alone() {
    let mut noise = blake3::Hasher::new().finalize_xof();
    let mut any_signature = || {
        let mut bytes = [0; 48];
        noise.fill(&mut bytes);
        let [key, nonce, torsion, other_torsion, fault, bit]: [u64; 6] = bytemuck::cast(bytes);
        let torsion = [torsion, other_torsion].map(|it| EIGHT_TORSION[it as usize % 8]);
        let secrets = [key * u64::from(fault % 16 != 0), nonce * u64::from(fault % 16 != 1)];
        let mut signed = forge(secrets, torsion, &bytes);
        let (place, mask) = (bit as usize / 8, 1 << (bit % 8));
        match fault % 16 {
            2 | 3 => signed.signature[place % 64] ^= mask,
            4 => signed.signer.0[place % 32] ^= mask,
            5 => signed.signature[31] ^= 0x80,
            6 => signed.signer.0[1..].fill(0xff),
            _ => {}
        }
        (signed, fault % 16 > 6)
    };
    for size in 0..100 {
        let (group, expected): (Vec<_>, Vec<_>) = (0..size).map(|_| any_signature()).unzip();
        assert_eq!(Vec::from_iter(group.iter().map(|it| it.verify().is_ok())), expected);
        let valid = group.iter().zip(&expected).filter(|it| *it.1).map(|it| it.0.clone());
        let valid = Vec::from_iter(valid);
        for verifier in Verifier::of_each_arithmetic(0, 0) {
            assert_eq!(verifier.verify(&group), expected);
            // The simulator turns charges into time, so they must be alike on every processor.
            assert_eq!(steps_ns(&verifier, &group), steps_ns(&Verifier::default(), &group));
            // A sum that failed for nothing would add steps, and change no verdict.
            let steps = 2 * valid.len().div_ceil(Verifier::BATCH) + valid.len() / 64 + 1;
            assert_eq!(steps_ns(&verifier, &valid).len(), steps);
        }
    }
}
