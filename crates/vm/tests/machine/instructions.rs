//! What no other emulator can check: the encoding's edges, our own instructions, and traps.

use bytemuck::{cast, cast_slice, pod_read_unaligned};
use proptest::prelude::*;
use tollgate_vm::{Instruction, LANES, Machine, Op, Program, Register, Segment, describe_step};

use crate::rig::{Rig, prover, word};

const SCRATCH: u64 = Segment::Scratch.address(0);

fn lanes() -> impl Strategy<Value = [i16; LANES]> {
    let lane = prop_oneof![any::<i16>(), Just(i16::MIN), Just(i16::MAX)];
    prop_oneof![prop::array::uniform(lane), Just([i16::MIN; LANES])]
}

/// Runs `op x1, x2, x3` on scratch that holds `leaves`, and returns those registers and leaf 0.
fn block(op: Op, registers: [u64; 3], leaves: &[&[u8]]) -> ([u64; 3], [i32; LANES]) {
    let mut prover = prover(&registers);
    prover.ram.set(Segment::Scratch, &leaves.concat());
    assert_eq!(prover.run(Rig::of(&[word(op, [1, 2, 3], 0)]).rom(), 1), 1);
    let registers = [1, 2, 3].map(|number| prover.machine.get(Register::new(number)));
    (registers, pod_read_unaligned(&prover.ram.get(Segment::Scratch)[..128]))
}

proptest! {
    #[test]
    fn every_instruction_decodes_to_itself(op in prop::sample::select(Op::ALL), bits: u32) {
        let instruction = Instruction::with_operands(op, bits);
        prop_assert_eq!(instruction.encode().and_then(Instruction::decode), Some(instruction));
    }

    #[test]
    fn mac4_adds_a_tile_of_nibbles_times_eight_numbers(sums: [i32; LANES], tile: [u8; 128], x in lanes()) {
        let row = |row: usize| {
            let nibble = |column: usize| tile[4 * row + column % 2 * 2 + column / 4] >> (column / 2 % 2 * 4) & 15;
            (0..8).map(|column| (i64::from(nibble(column) ^ 8) - 8) * i64::from(x[column])).sum::<i64>()
        };
        let expected = std::array::from_fn(|at| (i64::from(sums[at]) + row(at)) as i32);
        let leaves = [cast_slice(&sums), &tile[..], cast_slice(&x)];
        let after = block(Op::Mac4, [SCRATCH, SCRATCH + 128, SCRATCH + 256], &leaves);
        prop_assert_eq!(after, ([SCRATCH, SCRATCH + 256, SCRATCH + 272], expected));
    }

    #[test]
    fn fold8_adds_each_term_times_its_own_byte(sums: [i32; LANES], bytes: [i8; 128], terms: [i32; LANES]) {
        let exact = |at: usize| i64::from(sums[at]) + i64::from(bytes[at]) * i64::from(terms[at]);
        let expected = std::array::from_fn(|at| exact(at) as i32);
        let leaves = [cast_slice(&sums), cast_slice(&bytes), cast_slice(&terms)];
        let after = block(Op::Fold8, [SCRATCH, SCRATCH + 128, SCRATCH + 256], &leaves);
        prop_assert_eq!(after, ([SCRATCH, SCRATCH + 160, SCRATCH + 256], expected));
    }

    #[test]
    fn mac8_adds_a_tile_times_four_numbers(sums: [i32; LANES], tile: [i8; 128], x in lanes()) {
        let row = |row: usize| {
            let weight = |column: usize| i64::from(tile[column / 2 * 64 + row * 2 + column % 2]);
            (0..4).map(|column| weight(column) * i64::from(x[column])).sum::<i64>()
        };
        let expected = std::array::from_fn(|at| (i64::from(sums[at]) + row(at)) as i32);
        let leaves = [cast_slice(&sums), cast_slice(&tile), cast_slice(&x)];
        let after = block(Op::Mac8, [SCRATCH, SCRATCH + 128, SCRATCH + 256], &leaves);
        prop_assert_eq!(after, ([SCRATCH, SCRATCH + 256, SCRATCH + 264], expected));
    }

    #[test]
    fn dot16_adds_to_a_sum_of_32_bits(sum: u64, a in lanes(), b in lanes()) {
        let exact: i64 = a.iter().zip(b).map(|(&a, b)| i64::from(a) * i64::from(b)).sum();
        let expected = sum.wrapping_add_signed(exact) as i32 as u64;
        let after = block(Op::Dot16, [sum, SCRATCH, SCRATCH + 64], &[cast_slice(&[a, b])]);
        prop_assert_eq!(after, ([expected, SCRATCH + 64, SCRATCH + 128], cast([a, b])));
    }

    #[test]
    fn axpy16_adds_a_multiple(sums: [i32; LANES], x in lanes(), factor: u64) {
        let exact = |at: usize| i128::from(sums[at]) + i128::from(factor) * i128::from(x[at]);
        let leaves = [cast_slice(&sums), cast_slice(&x)];
        let after = block(Op::Axpy16, [SCRATCH, SCRATCH + 128, factor], &leaves);
        let expected = std::array::from_fn(|at| exact(at) as i32);
        prop_assert_eq!(after, ([SCRATCH, SCRATCH + 192, factor], expected));
    }
}

#[test]
fn a_listing_reads_like_a_disassembler_s() {
    let words = [0xfe01_0113, 0x0011_3c23, 0xfeb5_1ee3, 0x8000_00b7, 0x0031_108b, 0x0b, 0x73];
    let listing = "\
        0x0000: addi x2, x2, -32\n0x0004: sd x1, 24(x2)\n0x0008: bne x10, x11, .-4\n\
        0x000c: lui x1, 0x80000\n0x0010: mac8 x1, x2, x3\n0x0014: halt\n0x0018: illegal\n";
    assert_eq!(Program::new(&words).to_string(), listing);
}

#[test]
fn a_proof_names_its_instruction() {
    let rig = Rig::of(&[word(Op::Addi, [1, 0, 0], 7), word(Op::Halt, [0; 3], 0)]);
    let mut prover = prover(&[]);
    let names = [(); 3].map(|()| describe_step(&rig.prove(&mut prover).1));
    assert_eq!(names, ["0x0000: addi x1, x0, 7", "0x0004: halt", "the machine has halted"]);
    assert_eq!(prover.machine, Machine::HALTED);
}
