//! Caches: their rows, their roots, and the pages that they share.

use std::sync::Arc;

use bytemuck::{cast_slice, pod_collect_to_vec};
use tollgate_cuda::Cuda;
use tollgate_merkle::{Root, root_of};
use tollgate_model::backend::{Backend, Cache};
use tollgate_model::{Model, Shape};

use crate::cases::hostile_bytes;
use crate::devices::open;

pub fn filled(gpu: &Cuda, shape: &Shape, rows: &[Vec<i16>]) -> Box<dyn Cache> {
    let mut cache = gpu.new_cache();
    cache.reserve(rows.len()).unwrap();
    for (position, row) in rows.iter().enumerate() {
        for (layer, part) in row.chunks(2 * shape.kv_width()).enumerate() {
            cache.write(position, layer, part).unwrap();
        }
    }
    cache
}

pub fn roots_of(model: &Model, rows: &[Vec<i16>]) -> Vec<Root> {
    rows.iter().map(|row| root_of(cast_slice(row), model.cache_layout().half_depth())).collect()
}

fn rows(model: &Model, count: u64) -> Vec<Vec<i16>> {
    let row = |seed| pod_collect_to_vec(&hostile_bytes(seed, model.cache_layout().row_bytes));
    (0..count).map(row).collect()
}

#[test]
fn any_rows_and_layers_read_as_they_were_written_and_hash_as_they_read() {
    let model = Arc::new(Model::tiny());
    let (gpu, rows) = (open(&model, false), rows(&model, 70));
    let cache = filled(&gpu, model.shape(), &rows);

    let second_layers = rows[5..67].iter().flat_map(|row| &row[row.len() / 2..]);
    assert!(cache.read(5..67, 1..2).unwrap().iter().eq(second_layers));
    assert_eq!(gpu.row_roots(&*cache, 5..67).unwrap(), roots_of(&model, &rows[5..67]));
    assert_eq!(gpu.row_roots(&*cache, 9..9).unwrap(), []);
}

#[test]
fn writing_to_a_fork_or_to_its_parent_leaves_the_other_alone() {
    let model = Arc::new(Model::tiny());
    let (gpu, rows) = (open(&model, false), rows(&model, 140));
    let mut parent = filled(&gpu, model.shape(), &rows);
    let mut fork = parent.fork(130).unwrap();
    let part = vec![7; rows[0].len() / 2];

    for position in [3, 129] {
        fork.write(position, 0, &part).unwrap();
    }
    assert_eq!(parent.read(0..140, 0..2).unwrap(), rows.concat());
    parent.write(70, 0, &part).unwrap();
    drop(parent);
    assert_eq!(fork.read(4..129, 0..2).unwrap(), rows[4..129].concat());
    assert_eq!(fork.read(3..4, 0..1).unwrap(), part);
}
