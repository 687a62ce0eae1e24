//! What is drawn, and how often.

use proptest::prelude::*;
use tollgate_model::fixed::ACTIVATION_BITS;
use tollgate_model::spec::sampling::sample;
use tollgate_model::spec::tables::Tables;
use tollgate_vm::Sampling;

use crate::cases::samplings;

const DRAWS: usize = 20_000;

fn assert_shares(probabilities: &[f64], temperature: f64, top_p: f64, expected: &[f64]) {
    let logit = |p: &f64| (p.ln() * f64::from(1 << ACTIVATION_BITS)) as i32;
    let logits: Vec<_> = probabilities.iter().map(logit).collect();
    let (temperature_q16, top_p_q16) = ((temperature * 65_536.0) as u32, (top_p * 65_536.0) as u32);
    let sampling = Sampling { temperature_q16, top_p_q16, seed: 1 };
    let mut counts = vec![0_u32; logits.len()];
    for index in 0..DRAWS {
        counts[sample(Tables::get(), &logits, &sampling, index).token as usize] += 1;
    }
    for (&count, weight) in counts.iter().zip(expected) {
        let (seen, share) =
            (f64::from(count) / DRAWS as f64, weight / expected.iter().sum::<f64>());
        let deviation = (share * (1.0 - share) / DRAWS as f64).sqrt();
        assert!((seen - share).abs() <= 4.0 * deviation, "{counts:?} for {expected:?}");
    }
}

#[test]
fn greedy_takes_the_first_of_the_likeliest() {
    assert_shares(&[0.1, 0.4, 0.4, 0.1], 0.0, 1.0, &[0.0, 1.0, 0.0, 0.0]);
}

#[test]
fn temperature_is_a_power_of_the_probabilities() {
    assert_shares(&[0.1, 0.4, 0.2, 0.3], 1.0, 1.0, &[1.0, 4.0, 2.0, 3.0]);
    assert_shares(&[0.1, 0.4, 0.2, 0.3], 0.5, 1.0, &[1.0, 16.0, 4.0, 9.0]);
    assert_shares(&[0.1, 0.4, 0.2, 0.3], 60_000.0, 1.0, &[1.0; 4]);
}

#[test]
fn top_p_keeps_the_fewest_tokens_that_reach_it_and_their_ties() {
    assert_shares(&[0.1, 0.4, 0.2, 0.3], 1.0, 0.0, &[0.0, 1.0, 0.0, 0.0]);
    assert_shares(&[0.1, 0.4, 0.2, 0.3], 1.0, 0.69, &[0.0, 4.0, 0.0, 3.0]);
    assert_shares(&[0.1, 0.4, 0.2, 0.3], 1.0, 0.71, &[0.0, 4.0, 2.0, 3.0]);
    assert_shares(&[0.2, 0.5, 0.1, 0.2], 1.0, 0.6, &[2.0, 5.0, 0.0, 2.0]);
}

proptest! {
    #[test]
    fn any_settings_and_logits_give_a_token_in_the_vocabulary(
        logits in prop::collection::vec(prop_oneof![Just(i32::MIN), Just(i32::MAX), any::<i32>()], 1..40),
        sampling in samplings(),
    ) {
        prop_assert!((sample(Tables::get(), &logits, &sampling, 0).token as usize) < logits.len());
    }
}
