//! One random sum of equations in each lane. The *rows* of a group share their doublings.

/// Defines `suspects` over the calling module's `Points`.
macro_rules! sums {
    ($feature:literal) => {
        /// The multiples of the base point, for digits of eight bits.
        #[target_feature(enable = $feature)]
        fn base_multiples() -> &'static Multiples {
            static BASE: std::sync::OnceLock<Multiples> = std::sync::OnceLock::new();
            BASE.get_or_init(|| Points::decompress(&[super::BASE_POINT; LANES]).0.multiples(128, 1))
        }

        /// Says of each of `terms` whether its lane has a malformed one, or a sum that is not zero.
        #[target_feature(enable = $feature)]
        pub(super) fn suspects(terms: &[super::Term], progress: super::Progress) -> Vec<bool> {
            use super::{Term, digits};
            // The work is counted in additions, from the hashing of the terms on. A weight has 33 digits.
            let rows = terms.len().div_ceil(LANES);
            let work_of_place = |place| 3 + rows + if place < 33 { rows - 1 } else { 0 };
            let mut work = 4 * terms.len();
            let all_work = work + rows * 3 * 20 + (0..64).map(work_of_place).sum::<usize>();
            let mut begin = |more_work| {
                progress(work, all_work);
                work += more_work;
            };
            let mut products = vec![];
            let mut of_base = [curve25519_dalek::Scalar::ZERO; LANES];
            let mut are_well_formed = Mask::MAX;
            for (place, terms) in terms.chunks(LANES).enumerate() {
                let mut row = [Term::NOTHING; LANES];
                row[..terms.len()].copy_from_slice(terms);
                begin(20);
                let (keys, has_key) = Points::decompress(&row.map(|it| it.key));
                begin(20);
                let (nonces, has_nonce) = Points::decompress(&row.map(|it| it.nonce));
                begin(20);
                are_well_formed &= has_key & !keys.has_small_order();
                are_well_formed &= has_nonce & !nonces.has_small_order();
                // The first row needs no weights: its errors can be cancelled only by others, which have them.
                let most = if place == 0 { 1 } else { 8 };
                if place > 0 {
                    row = row.map(Term::weighted);
                }
                let of_nonces = digits::<64, LANES>(row.map(|it| it.of_nonce));
                let of_keys = digits::<64, LANES>(row.map(|it| it.of_key));
                products.push((nonces.multiples(most, LANES), of_nonces));
                products.push((keys.multiples(8, LANES), of_keys));
                of_base.iter_mut().zip(&row).for_each(|(sum, it)| *sum += it.of_base);
            }
            let of_base = digits::<32, LANES>(of_base);
            let mut sum = Points::identity();
            for place in (0..64).rev() {
                begin(work_of_place(place));
                (0..4).for_each(|_| sum.double());
                for (multiples, digits) in &products {
                    sum.add_multiple(multiples, digits[place]);
                }
                if place % 2 == 0 {
                    sum.add_multiple(base_multiples(), of_base[place / 2]);
                }
            }
            let are_valid = are_well_formed & sum.has_small_order();
            (0..terms.len()).map(|place| are_valid >> (place % LANES) & 1 == 0).collect()
        }
    };
}
