//! The GPUs that the tests run on.

use std::path::Path;
use std::process::Command;
use std::sync::{Arc, Once};

use proptest::test_runner::Config;
use tollgate_cuda::{Cuda, Instructions};
use tollgate_model::Model;

/// The emulator's devices, by number; see `Flaw` in `emulator/driver.cpp`.
#[derive(Clone, Copy)]
pub enum Emulated {
    Sound = 0,
    Small = 1,
    Old = 2,
    Wide = 5,
    WrongWhenBusy = 6,
}

// `TOLLGATE_TEST_GPU` runs these tests on a real GPU, with many more cases; what that finds beyond
// the emulator was not measured. It is off by default because CI has no GPU. Turn it on, by
// `testing/bench/gpu.sh`, after any change to the kernels. See journal/decisions/cuda.md.
pub fn is_real() -> bool {
    std::env::var_os("TOLLGATE_TEST_GPU").is_some()
}

/// A real GPU is quick enough for many more cases.
pub fn config(emulated_cases: u32) -> Config {
    let cases = if is_real() { 8 * emulated_cases } else { emulated_cases };
    Config { cases, max_shrink_iters: 16, ..Config::default() }
}

/// Builds and loads the emulated driver. Whoever then asks for `libcuda.so` gets it.
#[allow(unsafe_code)]
pub fn emulate() {
    static LOADED: Once = Once::new();
    LOADED.call_once(|| {
        let directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("emulated-gpu");
        let build = Path::new(env!("CARGO_MANIFEST_DIR")).join("emulator/build");
        assert!(Command::new(build).arg(&directory).status().unwrap().success());
        // SAFETY: its initialisers only fill a table.
        std::mem::forget(
            unsafe { libloading::Library::new(directory.join("libcuda.so")) }.unwrap(),
        );
    });
}

/// One of the two kinds of GPU that should give right answers.
pub fn open(model: &Arc<Model>, is_second: bool) -> Cuda {
    if is_real() {
        let most = if is_second { Instructions::Ampere } else { Instructions::Hopper };
        return Cuda::open_with(0, model, most).unwrap();
    }
    emulate();
    Cuda::open(if is_second { Emulated::Wide } else { Emulated::Sound } as usize, model).unwrap()
}

/// The digest of each file of kernels that has passed these tests on a real GPU, as `testing/bench/gpu.sh`
/// runs them. An H200 runs the builds for Ampere too.
const PASSED_ON_A_GPU: [(&str, u64); 4] = [
    ("ampere.ptx.zlib", 0xe2ba_6891_3fb8_6e95),
    ("hopper.ptx.zlib", 0xc095_66f6_365c_3525),
    ("ampere-blocks.ptx.zlib", 0x6004_4a39_5cdd_039b),
    ("hopper-blocks.ptx.zlib", 0xdcb0_fc1e_c963_609d),
];

/// The files in `ptx/` whose digests are not among the `known`.
fn kernels_besides(known: &[(&str, u64)]) -> Vec<String> {
    let fold = |digest: u64, &byte: &u8| digest.wrapping_mul(257).wrapping_add(byte.into());
    let files = Path::new(env!("CARGO_MANIFEST_DIR")).join("ptx").read_dir().unwrap();
    let unknown = files.map(Result::unwrap).filter_map(|file| {
        let name = file.file_name().into_string().unwrap();
        let digest = std::fs::read(file.path()).unwrap().iter().fold(0, fold);
        let is_unknown = !name.starts_with('.') && !known.contains(&(&name, digest));
        is_unknown.then(|| format!("{name}: {digest:#x}"))
    });
    unknown.collect()
}

#[test]
fn the_kernels_are_those_that_last_passed_on_a_real_gpu() {
    let changed = kernels_besides(&PASSED_ON_A_GPU);
    assert!(changed.is_empty(), "run these on a real GPU, and note their digests: {changed:?}");
}
