use std::fs;

use tollgate_merkle::Root;

use crate::specimen::{F32, Q8_0, Specimen, Tensor, VOCABULARY, count, float};

fn root(specimen: Specimen) -> Root {
    specimen.on_disk().model().unwrap().root()
}

#[test]
fn the_root_depends_on_the_numbers_and_not_on_their_encoding() {
    assert_eq!(root(Specimen::new(F32)), root(Specimen::new(Q8_0)));
}

#[test]
fn the_embedding_makes_the_logits_unless_the_file_has_an_output_matrix() {
    let untied = Specimen::new(Q8_0).with_tensor("output.weight", Tensor::new(VOCABULARY, 32, F32));
    assert!(!untied.on_disk().model().unwrap().shape().tied_output);
    assert!(Specimen::new(Q8_0).on_disk().model().unwrap().shape().tied_output);
}

#[test]
fn rope_factors_and_linear_scaling_both_divide_the_frequencies() {
    let fastest =
        |specimen: Specimen| specimen.on_disk().model().unwrap().weights().frequencies(0)[0];
    let factored = || Specimen::new(Q8_0).with_tensor("rope_freqs.weight", Tensor::filled(8, 4.0));
    let plain = fastest(Specimen::new(Q8_0));
    assert_eq!(fastest(factored()), plain / 4);
    assert_eq!(fastest(factored().with("llama.rope.scaling.factor", float(2.0))), plain / 8);
}

#[test]
fn a_context_beyond_the_engines_is_shortened_for_model_and_tokenizer_alike() {
    let file = Specimen::new(Q8_0).with("llama.context_length", count(1 << 20)).on_disk();
    assert_eq!(file.model().unwrap().shape().context, tollgate_vm::MAX_TOKENS);
    assert_eq!(file.tokenizer().unwrap().context() as usize, tollgate_vm::MAX_TOKENS);
}

#[test]
fn the_tokenizer_opens_without_an_import() {
    let file = Specimen::new(Q8_0).on_disk();
    file.tokenizer().unwrap();
    assert!(file.cached().is_empty());
}

#[test]
fn a_changed_file_is_imported_again_in_place_of_the_old_one() {
    let file = Specimen::new(Q8_0).on_disk();
    let before = file.model().unwrap();
    let changed = Specimen::new(Q8_0).with_tensor("output_norm.weight", Tensor::filled(32, 1.0));
    fs::write(file.path(), changed.bytes()).unwrap();
    assert_ne!(file.model().unwrap().root(), before.root());
    assert_eq!(file.cached().len(), 1);
    before.weights().verify().expect("an open model outlives its file");
}

#[test]
fn a_cached_model_with_a_flipped_bit_is_imported_again() {
    let file = Specimen::new(Q8_0).on_disk();
    file.model().unwrap();
    let cached = file.cached().remove(0);
    let sound = fs::read(&cached).unwrap();
    let mut rotten = sound.clone();
    rotten[sound.len() / 2] ^= 1;
    fs::write(&cached, rotten).unwrap();
    file.model().unwrap();
    assert!(fs::read(&cached).unwrap() == sound);
}
