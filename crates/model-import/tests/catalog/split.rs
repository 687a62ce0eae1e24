//! A model in several files.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use tollgate_model::Model;
use tollgate_model_import::{Catalog, Error, ModelName};

use crate::specimen::{Q8_0, Specimen, Tensor, count};

/// Writes `whole` as three files, and returns their paths.
fn split(mut whole: Specimen, directory: &Path) -> [PathBuf; 3] {
    let last = whole.tensors.split_off("blk.0.ffn_up.weight");
    let middle = whole.tensors.split_off("blk.0.attn_v.weight");
    let later = |tensors| Specimen { metadata: BTreeMap::new(), tensors };
    let mut numbers = 0..;
    [whole, later(middle), later(last)].map(|part| {
        let number = numbers.next().unwrap();
        let path = directory.join(format!("small-0000{}-of-00003.gguf", number + 1));
        fs::write(
            &path,
            part.with("split.no", count(number)).with("split.count", count(3)).bytes(),
        )
        .unwrap();
        path
    })
}

fn open(path: &Path) -> Result<Model, Error> {
    Catalog::at(path.with_file_name("cache")).model(&ModelName::Gguf(path.to_owned()))
}

#[test]
fn the_parts_give_the_root_of_the_whole_and_a_change_to_any_is_noticed() {
    let directory = tempfile::tempdir().unwrap();
    let [first, _, last] = split(Specimen::new(Q8_0), directory.path());
    assert_eq!(open(&first).unwrap().root(), Specimen::new(Q8_0).on_disk().model().unwrap().root());
    assert_eq!(ModelName::Gguf(first.clone()).title(), "small");

    let changed = || Specimen::new(Q8_0).with_tensor("output_norm.weight", Tensor::filled(32, 1.0));
    let elsewhere = tempfile::tempdir().unwrap();
    fs::rename(&split(changed(), elsewhere.path())[2], last).unwrap();
    assert_eq!(open(&first).unwrap().root(), changed().on_disk().model().unwrap().root());
}

#[test]
fn a_part_that_is_not_first_misplaced_or_missing_is_refused_in_one_line() {
    let directory = tempfile::tempdir().unwrap();
    let [first, middle, last] = split(Specimen::new(Q8_0), directory.path());
    let assert_refused = |path: &Path, expected: &str| {
        let error = open(path).err().unwrap().to_string();
        assert!(error.contains(expected) && !error.contains('\n'), "{error}");
    };
    assert_refused(&middle, "not the first");
    fs::copy(&last, &middle).unwrap();
    assert_refused(&first, "small-00002-of-00003.gguf is not the part");
    fs::remove_file(&middle).unwrap();
    assert_refused(&first, "small-00002-of-00003.gguf cannot be read");
}
