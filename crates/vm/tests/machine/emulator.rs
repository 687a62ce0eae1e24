//! The standard instructions against QEMU, on random programs.
//!
//! Both run the same words at the same addresses, and log each result to scratch. The program ends
//! by printing scratch with a system call, at which our machine traps.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use bytemuck::cast_slice;
use proptest::collection::vec;
use proptest::prelude::*;
use tollgate_vm::{Instruction, Op, Segment};

use crate::rig::{Rig, extreme, prover, word};

const QEMU: &str = "qemu-riscv64";
const OURS: [Op; 7] = [Op::Mac8, Op::Mac4, Op::Fold8, Op::Dot16, Op::Axpy16, Op::Clear, Op::Halt];
const ECALL: u32 = 0x73;
const READ: i32 = 63;
const WRITE: i32 = 64;
const EXIT: i32 = 93;
const MMAP: i32 = 222;

/// Random instructions use only the registers below these three.
const TRAIL: u32 = 29;
const LOG: u32 = 30;
const DATA: u32 = 31;

/// Scratch is the data, which every offset from its middle reaches, and then the log.
const DATA_BYTES: usize = 4096;
const SCRATCH_BYTES: usize = 4 * DATA_BYTES;
const TRIALS: usize = 500;

/// An operation, the bits of its operands, and where its sources' values come from.
type Trial = (Op, u32, [i32; 2]);

#[test]
fn standard_instructions_agree_with_qemu() {
    if Command::new(QEMU).arg("--version").output().is_err() {
        assert!(std::env::var_os("CI").is_none(), "install qemu-user");
        // Not `eprintln!`, which the test harness would swallow.
        let _ = writeln!(std::io::stderr(), "SKIPPED: install qemu-user to check the VM with it");
        return;
    }
    let standard: Vec<_> = Op::ALL.iter().copied().filter(|op| !OURS.contains(op)).collect();
    let trial = (prop::sample::select(standard), any::<u32>(), [-256..256, -256..256]);
    let config = ProptestConfig { max_shrink_iters: 500, ..ProptestConfig::default() };
    proptest!(config, |(trials in vec(trial, 1..TRIALS), data in vec(extreme(), DATA_BYTES / 8))| {
        let (words, data) = (program(&trials), cast_slice(&data));
        let mut prover = prover(&[]);
        prover.ram.set(Segment::Scratch, &[data, &[0; SCRATCH_BYTES - DATA_BYTES]].concat());
        prover.run(Rig::of(&words).rom(), u32::MAX);
        prop_assert!(prover.ram.get(Segment::Scratch) == qemu(&words, data));
    });
}

fn program(trials: &[Trial]) -> Vec<u32> {
    let zeroed = (1..32).map(|register| word(Op::Addi, [register, 0, 0], 0));
    let mut words: Vec<_> = zeroed.collect();
    words.extend(scratch_address(DATA, 0));
    words.extend([word(Op::Addi, [DATA, DATA, 0], DATA_BYTES as i32 / 4); 2]);
    words.extend(scratch_address(LOG, DATA_BYTES as i32));
    words.extend(trials.iter().flat_map(trial));
    words.extend(scratch_address(11, 0));
    words.push(word(Op::Lui, [12, 0, 0], SCRATCH_BYTES as i32));
    words.extend(system_call(WRITE, &[(10, 1)]));
    words.extend(system_call(EXIT, &[(10, 0)]));
    words
}

/// Sets each of `arguments`' registers to its value, and calls Linux.
fn system_call(number: i32, arguments: &[(u32, i32)]) -> Vec<u32> {
    let set = |&(register, value): &(u32, i32)| word(Op::Addi, [register, 0, 0], value);
    arguments.iter().chain(&[(17, number)]).map(set).chain([ECALL]).collect()
}

fn scratch_address(register: u32, pages: i32) -> [u32; 4] {
    [
        word(Op::Addi, [register, 0, 0], (Segment::Scratch.address(0) >> 32) as i32),
        word(Op::Slli, [register, register, 0], 32),
        word(Op::Lui, [TRAIL, 0, 0], pages),
        word(Op::Add, [register, register, TRAIL], 0),
    ]
}

/// Loads the sources, runs the instruction, and logs its result and the way that control took.
fn trial(&(op, bits, slots): &Trial) -> Vec<u32> {
    let Instruction { rd, rs1, rs2, imm, .. } = Instruction::with_operands(op, bits);
    let [rd, rs1, rs2] = [rd, rs1, rs2].map(|register| register.index() as u32 % TRAIL);
    let mut words = vec![word(Op::Ld, [rs1, DATA, 0], slots[0] * 8)];
    words.push(word(Op::Ld, [rs2, DATA, 0], slots[1] * 8));
    let access = |size: i32| vec![word(op, [rd, DATA, rs2], imm & -size)];
    words.extend(match op {
        Op::Lb | Op::Lbu | Op::Sb => access(1),
        Op::Lh | Op::Lhu | Op::Sh => access(2),
        Op::Lw | Op::Lwu | Op::Sw => access(4),
        Op::Ld | Op::Sd => access(8),
        Op::Beq | Op::Bne | Op::Blt | Op::Bge | Op::Bltu | Op::Bgeu => leap(op, [0, rs1, rs2], imm),
        Op::Jal => leap(op, [rd, 0, 0], imm % (1 << 14)),
        Op::Jalr => {
            let imm = imm.clamp(-2000, 2000);
            let base = word(Op::Addi, [TRAIL, TRAIL, 0], 16 - (imm & !1));
            vec![word(Op::Auipc, [TRAIL, 0, 0], 0), base, word(op, [rd, TRAIL, 0], imm), 0]
        }
        _ => vec![word(op, [rd, rs1, rs2], imm)],
    });
    words.extend([word(Op::Sd, [0, LOG, rd], 0), word(Op::Sd, [0, LOG, TRAIL], 8)]);
    words.push(word(Op::Addi, [LOG, LOG, 0], 16));
    words
}

/// A branch or jump of about `distance` over illegal words, which leaves a mark if it is not taken.
fn leap(op: Op, registers: [u32; 3], distance: i32) -> Vec<u32> {
    let gap = (distance.abs() / 4).max(3);
    let jump = |words: i32| word(Op::Jal, [0; 3], 4 * words);
    let mark = word(Op::Addi, [TRAIL, TRAIL, 0], 1);
    if distance >= 0 {
        let start = [word(op, registers, 4 * gap), mark, jump(gap - 2)];
        [&start[..], &vec![0; gap as usize - 3]].concat()
    } else {
        let (start, end) = ([jump(gap + 1), jump(gap + 2)], [word(op, registers, -4 * gap), mark]);
        [&start[..], &vec![0; gap as usize - 1], &end].concat()
    }
}

fn qemu(words: &[u32], data: &[u8]) -> Vec<u8> {
    let directory = tempfile::tempdir().unwrap();
    let [program, input] = ["program", "input"].map(|name| directory.path().join(name));
    fs::write(&program, executable(words)).unwrap();
    fs::set_permissions(&program, PermissionsExt::from_mode(0o700)).unwrap();
    fs::write(&input, data).unwrap();
    let output =
        Command::new(QEMU).arg(program).stdin(File::open(input).unwrap()).output().unwrap();
    assert!(output.status.success(), "{}: {}", output.status, output.stderr.escape_ascii());
    output.stdout
}

/// An ELF file whose first page ends in code that maps scratch and reads the data into it. As a
/// segment of the file, so far from the program, scratch would take QEMU seconds to load.
fn executable(words: &[u32]) -> Vec<u8> {
    let prelude = [
        &scratch_address(10, 0)[..],
        &[word(Op::Lui, [11, 0, 0], SCRATCH_BYTES as i32)],
        // Readable and writable; private, fixed and anonymous.
        &system_call(MMAP, &[(12, 3), (13, 0x32), (14, -1), (15, 0)]),
        &scratch_address(11, 0),
        &[word(Op::Lui, [12, 0, 0], DATA_BYTES as i32)],
        &system_call(READ, &[(10, 0)]),
    ]
    .concat();
    let (page, program) = (4096, Segment::Program.address(0));
    let (entry, len) =
        (program - size_of_val(&prelude[..]) as u64, page + size_of_val(words) as u64);
    let identity = [u64::from_le_bytes(*b"\x7fELF\x02\x01\x01\0"), 0];
    // An executable for RISC-V, with headers of 64 and 56 bytes and one segment of code.
    let file = [2 | 243 << 16 | 1 << 32, entry, 64, 0, 64 << 32 | 56 << 48, 1];
    let segment = [1 | 5 << 32, 0, program - page, program - page, len, len, page];
    let mut headers = cast_slice(&[&identity[..], &file, &segment].concat()).to_vec();
    headers.resize(page as usize / 4 - prelude.len(), 0_u32);
    cast_slice(&[&headers, &prelude, words].concat()).to_vec()
}
