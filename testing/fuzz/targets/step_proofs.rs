//! Any instruction on any machine, since two accomplices can agree on whatever root they like.
//! Altered proofs of true roots are the business of `vm`'s own tests.

#![no_main]

use borsh::BorshDeserialize;
use libfuzzer_sys::fuzz_target;
use tollgate_merkle::{LEAF_BYTES, Leaf, leaf};
use tollgate_protocol::encode;
use tollgate_vm::{
    Depths, Image, Instruction, Machine, MemoryRoots, Op, Register, Segment, describe_step,
};

/// The program counter and the other registers, the program's one leaf, and every other segment's.
type State = ([u64; 32], Leaf, Leaf);

fuzz_target!(init: tollgate_fuzz::sow("step_proofs", Op::ALL.iter().map(seed)), |bytes: &[u8]| {
    describe_step(bytes);
    let mut tail = bytes;
    if let Ok(state) = State::deserialize(&mut tail) {
        check(state, tail);
    }
});

fn check((words, program, data): State, tail: &[u8]) {
    let mut machine = Machine::HALTED;
    machine.pc = words[0];
    (0..).zip(words).for_each(|(number, word)| machine.set(Register::new(number), word));
    let (code, root) = (leaf(&program), leaf(&data));
    let image = Image::new(Depths { program: 0, weights: 0, cache: 0, scratch: 0 }, code, root);
    let [prompt, header, output, cache, scratch] = [root; 5];
    let memory = MemoryRoots { model: image.root, prompt, header, output, cache, scratch };
    let before = machine.root(memory.root());

    let head = encode(&(words, code, [root; 6]));
    let openings = [program, data, data, data];
    let passes = |&count: &usize| {
        let proof = [&head, openings[..count].as_flattened()].concat();
        let passes = image.check_step(before, &proof).is_ok();
        let longer_passes = image.check_step(before, &[&proof, tail].concat()).is_ok();
        assert!(!(passes && longer_passes) || tail.is_empty(), "a step has two proofs");
        passes
    };
    assert!((0..=openings.len()).filter(passes).count() <= 1, "a step has two proofs");
}

fn seed(&op: &Op) -> Vec<u8> {
    let mut words = [Segment::Scratch.address(0); 32];
    words[0] = Segment::Program.address(0);
    let operands = 1 << 7 | 2 << 15 | 8 << 20;
    let word = Instruction::with_operands(op, operands).encode().unwrap();
    encode(&(words, [word; LEAF_BYTES / 4], [0x80u8; LEAF_BYTES]))
}
