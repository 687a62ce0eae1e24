//! The backend against the reference, on hostile models.
//!
//! The GPU is emulated, unless `TOLLGATE_TEST_GPU` is set. Then these tests run on the first real one, with
//! each build of the kernels.

mod batches;
mod caches;
#[allow(dead_code)]
#[path = "../../../model/tests/engine/cases.rs"]
mod cases;
mod devices;
mod games;
mod nodes;
mod refusals;
