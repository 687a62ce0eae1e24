//! GPUs that a model cannot go on. These are always emulated.

use std::sync::Arc;

use tollgate_cuda::{Cuda, OpenError};
use tollgate_model::{Model, Shape};

use crate::cases::Recipe;
use crate::devices::{Emulated, emulate, is_real};

fn refusal(ordinal: usize, model: &Arc<Model>) -> OpenError {
    emulate();
    let error = Cuda::open(ordinal, model).err().expect("it is refused");
    assert_eq!(error.to_string().lines().count(), 1);
    error
}

#[test]
fn a_gpu_that_is_missing_old_small_or_inconsistent_is_refused_in_one_line() {
    if is_real() {
        return;
    }
    let model = Arc::new(Model::tiny());
    assert_eq!(refusal(9, &model), OpenError::NoSuchDevice { ordinal: 9, count: 7 });
    let old = refusal(Emulated::Old as usize, &model);
    assert!(matches!(old, OpenError::OldDevice { major: 7, minor: 5, .. }), "{old}");
    let small = refusal(Emulated::Small as usize, &model);
    assert!(matches!(small, OpenError::TooSmall { free_mib: 2, needed_mib: 3.., .. }), "{small}");
    let wrong = refusal(Emulated::WrongWhenBusy as usize, &model);
    assert!(matches!(wrong, OpenError::Inconsistent { .. }), "{wrong}");
}

#[test]
fn a_model_that_the_kernels_cannot_run_is_refused_in_one_line() {
    if is_real() {
        return;
    }
    let narrow = Shape { width: 32, layers: 1, ..Shape::TINY };
    let shapes = [
        ("head size", Shape { head_size: 130, ..narrow }),
        ("longest vector", Shape { hidden: 30_000, ..narrow }),
    ];
    for (culprit, shape) in shapes {
        let model = Recipe { shape, seed: 0, hostile: false }.model();
        let error = refusal(Emulated::Wide as usize, &model);
        assert!(matches!(error, OpenError::Unsupported { what, .. } if what == culprit), "{error}");
    }
}
