//! The precisions that a name can ask for, and an import's distance from float.

use tollgate_model::{MAX_ATTENDED, Precision};
use tollgate_model_import::{Error, Refusal};
use tollgate_vm::MAX_TOKENS;

use crate::specimen::{F32, Specimen, Tensor, VOCABULARY, count};

#[test]
fn each_precision_is_a_model_of_its_own_and_all_stay_in_the_cache() {
    let file = Specimen::new(F32).with("llama.context_length", count(1 << 20)).on_disk();
    for (suffix, precision, context) in [
        ("", Precision::ByteInputs, MAX_TOKENS),
        ("+q8", Precision::Blocks, MAX_TOKENS),
        ("+a8", Precision::ByteInputs, MAX_TOKENS),
        ("+q4", Precision::Nibbles, MAX_TOKENS),
        ("+rows", Precision::Rows, MAX_ATTENDED),
        ("@legacy", Precision::Rows, MAX_ATTENDED),
    ] {
        let (catalog, name) = file.named(suffix);
        let shape = *catalog.model(&name).unwrap().shape();
        assert_eq!((shape.precision, shape.context), (precision, context));
        assert_eq!(catalog.tokenizer(&name).unwrap().context() as usize, context);
    }
    assert_eq!(file.cached().len(), 5);
}

/// Every token's row of the output is the same but for its last bits, which are all that tell tokens apart.
#[test]
fn a_model_that_its_rounding_would_ruin_is_refused_unless_an_earlier_release_could_register_it() {
    let mut output = Tensor::new(VOCABULARY, 32, F32);
    for bytes in output.data.as_chunks_mut().0 {
        *bytes = (1.0 + f32::from_le_bytes(*bytes) / 1000.0).to_le_bytes();
    }
    output.scale(100.0);
    let file = (Specimen::new(F32).with_tensor("output.weight", output))
        .with_tensor("output_norm.weight", Tensor::filled(32, 10.0))
        .on_disk();
    let error = file.model().err().expect("it was imported");
    assert!(matches!(error, Error::Refused { cause: Refusal::Inexact(_), .. }), "{error}");
    assert!(error.to_string().contains("KL divergence") && error.to_string().lines().count() == 1);
    assert!(file.cached().is_empty());
    let (catalog, name) = file.named("@legacy");
    catalog.model(&name).unwrap();
}
