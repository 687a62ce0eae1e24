//! Writing and opening model files.

use std::fs;
use std::path::Path;

use proptest::prelude::*;
use tollgate_merkle::{climb, depth_for, leaf_at, root_of};
use tollgate_model::{
    Architecture, Blueprint, ImportError, Model, Rope, Shape, Source, Tensor, Weights, Windows,
};

use crate::cases::{Hostile, prompt, recipes};

fn write(path: &Path, shape: Shape) -> Result<Weights, ImportError> {
    Weights::seeded_file(path, shape, 0, &|_, _| {})
}

#[test]
fn a_file_opens_to_the_weights_and_the_tree_that_memory_has() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("model");
    let shape = Shape { layers: 5, ..Shape::TINY };
    write(&path, shape).unwrap();
    let opened = Weights::open(&path).unwrap();
    let bytes = opened.bytes();
    assert!(bytes == Weights::seeded(shape, 0).unwrap().bytes() && opened.verify().is_ok());
    assert_eq!(opened.root(), root_of(bytes, depth_for(bytes.len())));
    assert_eq!(climb(&leaf_at(bytes, 9000), 9000, &opened.tree().path(bytes, 9000)), opened.root());
}

#[test]
fn damage_anywhere_in_a_file_is_noticed() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("model");
    let weights = write(&path, Shape::TINY).unwrap().bytes().len();
    let whole = fs::read(&path).unwrap();
    let flip =
        |index: usize| [&whole[..index], &[whole[index] ^ 0x10], &whole[index + 1..]].concat();
    let flips = (0..90).chain([weights / 2, weights + 5, whole.len() - 1]).map(flip);
    let cuts = [0, 10, weights, whole.len() - 1].map(|length| whole[..length].to_vec());
    for damaged in flips.chain(cuts) {
        fs::write(&path, damaged).unwrap();
        let checked = Weights::open(&path).and_then(|weights| weights.verify());
        assert!(matches!(checked, Err(ImportError::Damaged)));
    }
}

/// The engine has its own tables and the VM reads the file's, so every honest answer would lose.
#[test]
fn a_file_with_other_tables_is_refused_even_if_its_root_is_right() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("model");
    let weights = write(&path, Shape::TINY).unwrap();
    let reseal_with_flip = |at: usize| {
        let forged = weights.altered(|bytes| bytes[at] ^= 1).unwrap();
        let nodes = [forged.tree().clone().into_floor(), vec![forged.root()]].concat();
        let path = directory.path().join(at.to_string());
        fs::write(&path, [forged.bytes(), bytemuck::cast_slice(&nodes)].concat()).unwrap();
        Weights::open(&path).and_then(|weights| weights.verify())
    };
    let tables = weights.layout().tables.clone();
    assert!(reseal_with_flip(tables.end).is_ok(), "that is only another model");
    assert!(matches!(reseal_with_flip(tables.end - 1), Err(ImportError::Damaged)));
}

#[test]
fn a_failed_import_leaves_no_file() {
    struct CutShort;
    impl Source for CutShort {
        type Error = ImportError;

        fn row(&self, tensor: Tensor, _: usize, _: &mut [i64]) -> Result<(), ImportError> {
            if tensor == Tensor::Output { Err(ImportError::Damaged) } else { Ok(()) }
        }
    }
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("model");
    let rope = Rope { theta_q32: 0, dimensions: 0, factors_q32: Vec::new() };
    assert!(
        Weights::import(&path, &Blueprint::new(Shape::TINY, rope), &CutShort, &|_, _| {}).is_err()
    );

    let tiny = Shape::TINY;
    let windowed = |positions, period| Architecture {
        windows: Some(Windows { positions, period }),
        ..Architecture::LLAMA
    };
    for shape in [
        Shape { layers: 0, ..tiny },
        Shape { width: usize::MAX, ..tiny },
        Shape { heads: usize::MAX, ..tiny },
        Shape { head_size: usize::MAX, ..tiny },
        Shape { head_size: 33, ..tiny },
        Shape { kv_heads: 3, ..tiny },
        Shape { score_bits: 0, ..tiny },
        Shape { score_bits: 19, ..tiny },
        Shape { architecture: windowed(0, 2), ..tiny },
        Shape { architecture: windowed(2, 0), ..tiny },
        Shape { layers: 256, width: 1 << 16, hidden: 1 << 16, ..tiny },
    ] {
        assert!(matches!(write(&path, shape), Err(ImportError::Shape(_))), "{shape:?}");
    }
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn any_weights_can_be_fitted_to_any_sample(recipe in recipes(), length in 0_usize..8) {
        let directory = tempfile::tempdir().unwrap();
        let rope = Rope { theta_q32: 0, dimensions: 0, factors_q32: Vec::new() };
        let (blueprint, source) = (Blueprint::new(recipe.shape, rope), Hostile(recipe.seed));
        let sample = prompt(recipe.seed, length, recipe.shape.vocabulary + 2);
        Model::import(&directory.path().join("model"), &blueprint, &source, &sample, &|_, _| {}).unwrap();
    }
}
