//! Flaws that audits have found in other dispute machines.

use tollgate_merkle::{LEAF_BYTES, Root, empty};
use tollgate_vm::{
    BadProof, Depths, Image, MAX_PROOF_BYTES, Machine, NodeIndex, Op, Program, Prover, Register,
    Salt, Sampling, Segment, Task, Timeline, entry_root, halted_root, tokens_root,
};

use crate::rig::{Rig, prover, word};

const SCRATCH: u64 = Segment::Scratch.address(0);
const WEIGHTS: u64 = Segment::Weights.address(0);

/// The size of [`Rig::of`]'s scratch.
const SCRATCH_BYTES: u64 = (LEAF_BYTES as u64) << 8;

fn far(segment: Segment) -> u64 {
    segment.address_within(0, usize::MAX)
}

/// Proves and checks one step, and says whether it changed anything.
fn moves(rig: &Rig, prover: &mut Prover) -> bool {
    let (before, proof, after) = rig.prove(prover);
    assert_eq!(rig.image.check_step(before, &proof), Ok(after));
    before != after
}

fn task() -> Task {
    let (prompt_root, sampling) = (tokens_root(&[5]), Sampling::GREEDY);
    Task {
        prompt_len: 1,
        steering_len: 0,
        prompt_root,
        sampling,
        stop: Vec::new(),
        max_tokens: 4,
        salt: Salt::NONE,
    }
}

fn memory_root(rig: &Rig, prover: &Prover) -> Root {
    let mut timeline = Timeline::new(&rig.image, rig.rom().cache_tree, 0);
    timeline.record(&prover.ram);
    timeline.take_roots()[0]
}

#[test]
fn padding_past_the_halt_stays_at_the_root_that_the_judge_derives() {
    let rig = Rig::of(&[word(Op::Sd, [0, 1, 1], 0), word(Op::Halt, [0; 3], 0)]);
    let mut prover = prover(&[SCRATCH]);
    assert!(moves(&rig, &mut prover) && moves(&rig, &mut prover));
    assert!(!moves(&rig, &mut prover));
    assert_eq!(prover.root(rig.rom()), halted_root(memory_root(&rig, &prover)));
}

#[test]
fn a_trap_can_be_proved_and_never_passes_for_a_halt() {
    let (load, store) = (word(Op::Ld, [3, 1, 0], 0), word(Op::Sd, [0, 1, 2], 0));
    let mac8 = word(Op::Mac8, [1, 2, 3], 0);
    let traps = [
        ("an illegal word", 0, [0; 3]),
        ("a system call", 0x73, [0; 3]),
        ("a load from no segment", load, [0; 3]),
        ("a load from beyond the last segment", load, [u64::MAX - 7, 0, 0]),
        ("a load from beyond a segment's end", load, [SCRATCH + SCRATCH_BYTES, 0, 0]),
        ("an unaligned load", load, [SCRATCH + 124, 0, 0]),
        ("a store to the weights", store, [WEIGHTS, 1, 0]),
        ("a store to the program", store, [Segment::Program.address(0), 1, 0]),
        ("a store to the prompt", store, [Segment::Prompt.address(0), 1, 0]),
        ("a block across two leaves", mac8, [SCRATCH, WEIGHTS + 64, SCRATCH]),
        ("a block whose last operand is bad", mac8, [WEIGHTS, WEIGHTS, SCRATCH]),
        (
            "a load from beyond a segment's far end",
            load,
            [far(Segment::Scratch) + SCRATCH_BYTES, 0, 0],
        ),
        ("a load from between the near addresses and the far ones", load, [1 << 39, 0, 0]),
    ];
    for (name, word, registers) in traps {
        let (rig, mut prover) = (Rig::of(&[word]), prover(&registers));
        assert!(!moves(&rig, &mut prover), "{name} did not trap");
        assert_ne!(prover.machine, Machine::HALTED, "{name}");
    }
}

#[test]
fn only_the_program_can_be_executed() {
    let rig = Rig::of(&[word(Op::Jalr, [0, 1, 0], 0)]);
    for target in [SCRATCH, Segment::Program.address(2), Segment::Program.address(128), 4] {
        let mut prover = prover(&[target]);
        prover.ram.set(Segment::Scratch, &word(Op::Halt, [0; 3], 0).to_le_bytes());
        assert!(moves(&rig, &mut prover) && !moves(&rig, &mut prover));
    }
}

#[test]
fn the_first_and_last_leaf_of_an_empty_and_of_a_full_segment_can_be_written() {
    let rig = Rig::of(&[word(Op::Sd, [0, 1, 1], 0)]);
    for fill in [0, 0xff] {
        for address in [SCRATCH, SCRATCH + SCRATCH_BYTES - 8] {
            let mut prover = prover(&[address]);
            prover
                .ram
                .set(Segment::Scratch, &vec![fill; SCRATCH_BYTES as usize * usize::from(fill > 0)]);
            assert!(moves(&rig, &mut prover));
        }
    }
}

#[test]
fn the_costliest_step_of_the_largest_valid_image_fits_the_limit() {
    let rig = |depth| {
        let mut words = vec![0; LEAF_BYTES / 4 * 256];
        words[0] = word(Op::Mac8, [1, 2, 3], 0);
        Rig::new(Program::new(&words), vec![[1; LEAF_BYTES]], depth)
    };
    assert!(rig(28).image.is_valid() && !rig(29).image.is_valid());
    let (_, proof, _) = rig(28).prove(&mut prover(&[SCRATCH, WEIGHTS, SCRATCH]));
    assert_eq!(proof.len(), rig(28).image.max_proof_bytes());
    assert!(proof.len() <= MAX_PROOF_BYTES);

    let depths = Depths { program: u8::MAX, weights: 0, cache: 0, scratch: 0 };
    assert!(!Image { root: empty(0), depths }.is_valid());
    assert!(!Image { root: empty(0), depths: Depths { program: 40, ..depths } }.is_valid());
}

#[test]
fn every_valid_image_has_a_frame_and_refuses_a_blank_proof() {
    let task = task();
    for (program, data) in (0..=u8::MAX).flat_map(|a| (0..=u8::MAX).map(move |b| (a, b))) {
        let depths = Depths { program, weights: data, cache: data, scratch: data };
        let image = Image { root: empty(0), depths };
        if image.is_valid() {
            assert_eq!(image.check_step(image.start_root(&task), &[0; 4096]), Err(BadProof::Start));
        }
    }
}

/// Registers name one another or `x0`, and operands share a leaf or lie in leaves whose paths cross.
#[test]
fn a_block_has_one_outcome_however_its_operands_overlap() {
    let bytes: Vec<_> = (0..2 * LEAF_BYTES as u32).map(|at| (at * at * 37 + at) as u8).collect();
    let triples = |n: u32| (0..n * n * n).map(move |at| [at % n, at / n % n, at / n / n]);
    for op in [Op::Mac8, Op::Dot16, Op::Axpy16] {
        for registers in triples(4) {
            let rig = Rig::of(&[word(op, registers, 0)]);
            for halves in triples(3) {
                let mut prover = prover(&halves.map(|half| SCRATCH + 64 * u64::from(half)));
                prover.ram.set(Segment::Scratch, &bytes);
                let mut runner = prover.clone();
                assert_eq!(moves(&rig, &mut prover), runner.run(rig.rom(), 1) == 1);
                assert_eq!(prover.root(rig.rom()), runner.root(rig.rom()));
            }
        }
    }
}

#[test]
fn every_byte_of_a_proof_is_bound() {
    let rig = Rig::of(&[word(Op::Mac8, [1, 2, 3], 0)]);
    let (before, mut proof, _) = rig.prove(&mut prover(&[SCRATCH, WEIGHTS, WEIGHTS + 8]));
    for at in 0..proof.len() {
        proof[at] ^= 1;
        assert!(rig.image.check_step(before, &proof).is_err(), "byte {at}");
        proof[at] ^= 1;
    }
}

#[test]
fn a_step_of_other_weights_or_another_program_proves_nothing() {
    let load = [word(Op::Ld, [3, 1, 0], 0)];
    let rig = Rig::of(&load);
    let other_weights = Rig::new(Program::new(&load), vec![[4; LEAF_BYTES]], 8);
    for mut forged in [other_weights, Rig::of(&[word(Op::Halt, [0; 3], 0)])] {
        forged.image = rig.image;
        let (before, proof, _) = forged.prove(&mut prover(&[WEIGHTS]));
        assert_eq!(before, prover(&[WEIGHTS]).root(rig.rom()));
        assert_eq!(rig.image.check_step(before, &proof), Err(BadProof::Start));
    }
}

#[test]
fn a_machine_s_root_binds_its_node_and_is_no_memory_s_root() {
    let memory = empty(0);
    let roots = [entry_root(NodeIndex(0), memory), entry_root(NodeIndex(1), memory)];
    assert!(roots[0] != roots[1] && !roots.contains(&halted_root(memory)));
    assert_ne!(halted_root(memory), memory);
    assert_eq!(Machine::entering(NodeIndex(9)).get(Register::NODE), 9);
}

#[test]
fn the_frame_binds_every_part_of_the_task_and_the_output() {
    let image = Rig::of(&[]).image;
    let changes: [fn(&mut Task); 8] = [
        |_| (),
        |task| task.prompt_len = 2,
        |task| task.prompt_root = tokens_root(&[6]),
        |task| task.sampling.seed = 1,
        |task| task.sampling.temperature_q16 = 1,
        |task| task.sampling.top_p_q16 = 1,
        |task| task.stop.push(0),
        |task| task.max_tokens = 5,
    ];
    let mut roots = std::collections::HashSet::new();
    for change in changes {
        let mut task = task();
        change(&mut task);
        assert!(roots.insert(image.start_root(&task)));
        // Trailing zeros leave a tree of tokens as it was, so the length has to be bound apart.
        for output in [&[][..], &[0], &[0, 0], &[1]] {
            let (len, root) = (output.len() as u32, tokens_root(output));
            assert!(roots.insert(image.final_root(&task, len, root, empty(8))));
        }
    }
}

#[test]
fn no_step_opens_three_paths_in_the_deepest_segments() {
    let (cache, weights) = (far(Segment::Cache), far(Segment::Weights));
    let last_leaf = (LEAF_BYTES as u64) * u64::from(u32::MAX);
    for op in [Op::Mac8, Op::Mac4, Op::Fold8, Op::Axpy16] {
        let rig = Rig::with_scratch(
            Program::new(&[word(op, [1, 2, 3], 0)]),
            vec![[1; LEAF_BYTES]],
            32,
            16,
        );
        assert!(rig.image.is_valid());
        for sums in [SCRATCH, cache] {
            let start = || prover(&[sums, weights + last_leaf, weights]);
            assert_eq!(moves(&rig, &mut start()), sums == SCRATCH, "{op:?}");
            assert!(rig.prove(&mut start()).1.len() <= rig.image.max_proof_bytes());
        }
    }
    let depths = Depths { program: 0, weights: 33, cache: 0, scratch: 0 };
    assert!(!Image { root: empty(0), depths }.is_valid());
}
