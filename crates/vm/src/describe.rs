//! Reading a step proof for people. Nothing is checked here, and no verdict depends on it.

use tollgate_merkle::LEAF_BYTES;

use crate::proof::{HEAD_BYTES, take};
use crate::{Instruction, Machine, Segment};

const WORD_BYTES: usize = size_of::<u32>();

/// The instruction that `proof` executes, as a line of a listing.
pub fn describe_step(proof: &[u8]) -> String {
    let offset = match machine(proof) {
        None => return "no instruction".to_owned(),
        Some(Machine::HALTED) => return "the machine has halted".to_owned(),
        Some(machine) => machine.pc.wrapping_sub(Segment::Program.address(0)),
    };
    match step_instruction(proof) {
        Some(instruction) => format!("{offset:#06x}: {instruction}"),
        None => format!("{offset:#06x}: an illegal instruction"),
    }
}

/// The instruction that `proof` executes, if it is a legal one. The first opening holds it.
pub fn step_instruction(proof: &[u8]) -> Option<Instruction> {
    let words: [u32; LEAF_BYTES / WORD_BYTES] = take(&mut proof.get(HEAD_BYTES..)?).ok()?;
    Instruction::decode(words[machine(proof)?.pc as usize % LEAF_BYTES / WORD_BYTES])
}

fn machine(mut proof: &[u8]) -> Option<Machine> {
    take(&mut proof).ok().map(Machine::from_bytes)
}
