//! A model of any program and weights, to run and prove without a transformer.

use proptest::prelude::*;
use tollgate_merkle::{Leaf, Root, Tree};
use tollgate_vm::{
    Depths, Image, Instruction, Machine, NodeIndex, Op, Program, Prover, Ram, Register, Rom,
};

#[derive(Debug)]
pub struct Rig {
    pub image: Image,
    program: Program,
    weights: Vec<Leaf>,
    weights_tree: Tree,
    cache_tree: Tree,
}

impl Rig {
    pub fn new(program: Program, weights: Vec<Leaf>, depth: u8) -> Self {
        Self::with_scratch(program, weights, depth, depth)
    }

    pub fn with_scratch(program: Program, weights: Vec<Leaf>, depth: u8, scratch: u8) -> Self {
        let depths = Depths { program: program.depth(), weights: depth, cache: depth, scratch };
        let weights_tree = Tree::new(weights.as_flattened(), depth, 0);
        let image = Image::new(depths, program.root(), weights_tree.root());
        Self { image, program, weights, weights_tree, cache_tree: Tree::new(&[], depth, 0) }
    }

    pub fn of(words: &[u32]) -> Self {
        Self::new(Program::new(words), vec![[3; 128]], 8)
    }

    pub fn rom(&self) -> Rom<'_> {
        let Self { image, program, weights, cache_tree, .. } = self;
        Rom { image, program, weights, rows: 0, past: &(), cache_tree }
    }

    /// Takes one step, and returns the root before it, its proof and the root after it.
    pub fn prove(&self, prover: &mut Prover) -> (Root, Vec<u8>, Root) {
        let before = prover.root(self.rom());
        let proof = prover.prove(self.rom(), &self.weights_tree);
        (before, proof, prover.root(self.rom()))
    }
}

/// A machine at the program's entry over empty memory, with `x1` and those after it set.
pub fn prover(registers: &[u64]) -> Prover {
    let mut machine = Machine::entering(NodeIndex(0));
    (1..).zip(registers).for_each(|(number, &value)| machine.set(Register::new(number), value));
    Prover { machine, ram: Ram::default() }
}

pub fn word(op: Op, [rd, rs1, rs2]: [u32; 3], imm: i32) -> u32 {
    let [rd, rs1, rs2] = [rd, rs1, rs2].map(Register::new);
    let instruction = Instruction { op, rd, rs1, rs2, imm };
    instruction.encode().unwrap_or_else(|| panic!("{instruction:?} has no encoding"))
}

/// Numbers at and next to the edges of every width, as well as any others.
pub fn extreme() -> impl Strategy<Value = u64> {
    let edge = (0..64_u32, -2..=2_i64, any::<bool>()).prop_map(|(bit, off, negative)| {
        let value = (1_u64 << bit).wrapping_add_signed(off);
        if negative { value.wrapping_neg() } else { value }
    });
    let notorious = vec![0, u64::MAX, i64::MIN as u64, i32::MIN as u64, u32::MAX.into()];
    prop_oneof![any::<u64>(), edge, prop::sample::select(notorious)]
}
