//! The built-in seeded models.

use std::collections::HashSet;
use std::sync::Arc;

use tollgate_model::{
    Architecture, Engine, Experts, Kernels, Model, Precision, Revision, Shape, Weights, Windows,
};
use tollgate_vm::Sampling;

use crate::cases::{engine, finished, prompt, task};

/// If these change, every answer that is pending under the old ones can no longer be defended.
/// The last depends on the VM's program as well as on the arithmetic.
#[test]
fn tiny_has_its_golden_roots() {
    let (model, prompt) = (Arc::new(Model::tiny()), prompt(0, 200, 256));
    let task = task(&prompt, Sampling { temperature_q16: 52_429, top_p_q16: 58_982, seed: 1 }, 40);
    for (kernels, threads) in Kernels::available().zip([2, 1, 3].into_iter().cycle()) {
        let engine = Engine::new(model.clone(), kernels, threads);
        let commitment = engine.commit(&finished(&engine, &task, &prompt));
        let roots = [model.weights().root(), commitment.cache_root, commitment.root];
        assert_eq!(
            roots.map(|root| root.to_string()),
            [
                "824cb425010f0b8fe0ed35feb4db477df3dcf4984f31adfb7e96972b80527e52",
                "4c6f121059823e6f8fbc76ec48074986e4ee0f0afe6715387ad5f14e1ed6273e",
                "fa9921f5c86f0bccf213de2d914dba3a66e5742237ae7a2094158a90039c1870"
            ]
        );
    }
}

#[test]
fn tinys_answer_depends_on_all_of_its_prompt() {
    let engine = engine(&Arc::new(Model::tiny()));
    let answer = |prompt: &[u32]| {
        finished(&engine, &task(prompt, Sampling::GREEDY, 16), prompt).output().to_vec()
    };
    let mut answers = HashSet::new();
    for changed in 0..32 {
        let mut prompt = prompt(0, 32, 256);
        prompt[changed] ^= 1;
        answers.insert(answer(&prompt));
    }
    assert!(answers.len() >= 28, "{} different answers", answers.len());
    assert!(answers.iter().flatten().collect::<HashSet<_>>().len() > 100);
}

#[cfg(target_os = "linux")]
#[test]
#[ignore = "writes a 7 GB file and needs as much memory; run it alone"]
fn seven_billion_weights_need_under_a_gibibyte_besides_themselves_and_the_cache() {
    let directory = tempfile::tempdir().unwrap();
    let weights =
        Weights::seeded_file(&directory.path().join("model"), Shape::LLAMA_2_7B, 0, &|_, _| {});
    let model = Arc::new(Model::new(weights.unwrap()).unwrap());
    let threads = std::thread::available_parallelism().unwrap().get().min(16);
    let (engine, prompt) =
        (Engine::new(model.clone(), Kernels::best(), threads), prompt(0, 1000, 32_000));
    let run = finished(&engine, &task(&prompt, Sampling::GREEDY, 40), &prompt);
    engine.commit(&run);

    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let peak_kib = status.split("VmHWM:").nth(1).and_then(|rest| rest.split_whitespace().next());
    let peak = peak_kib.unwrap().parse::<usize>().unwrap() << 10;
    let needed = model.weights().bytes().len() + run.position() * model.cache_layout().row_bytes;
    println!("peak {} MiB; weights and cache {} MiB", peak >> 20, needed >> 20);
    assert!(peak <= needed + (1 << 30));
}

/// A root binds every instruction of the program, down to which registers it uses.
#[test]
fn the_program_of_every_shape_that_a_release_could_register_is_unchanged() {
    let mut digest = 0_u64;
    for precision in [Precision::Rows, Precision::Blocks, Precision::Nibbles] {
        for (parts, revision) in (0..64).flat_map(|parts| Revision::ALL.map(|it| (parts, it))) {
            let has = |part: u32| parts >> part & 1 == 1;
            let architecture = Architecture {
                biases: has(0),
                head_norms: has(0),
                post_norms: has(1) && !has(2),
                windows: has(3).then_some(Windows { positions: 64, period: 2 }),
                ..Architecture::LLAMA
            };
            let shape = Shape {
                architecture,
                precision,
                revision,
                experts: has(2).then_some(Experts { count: 8, active: 2 }),
                tied_output: has(4),
                context: if has(5) && precision != Precision::Rows { 1 << 17 } else { 4096 },
                ..if has(1) { Shape::LLAMA_2_7B } else { Shape::TINY }
            };
            let (image, graph) = Model::outline(&shape).unwrap();
            let fold = |digest: u64, byte: u8| digest.wrapping_mul(257).wrapping_add(byte.into());
            digest = format!("{} {graph:?}", image.root).bytes().fold(digest, fold);
        }
    }
    assert_eq!(digest, 0x513b_266c_59e2_ab44);
}
