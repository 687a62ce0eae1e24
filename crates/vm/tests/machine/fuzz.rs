//! Any step of any machine has a proof, and nothing else passes for it.
//!
//! `PROPTEST_CASES` lengthens a run.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use tollgate_merkle::{Leaf, Root};
use tollgate_vm::{Instruction, Op, Program, Prover, Segment, describe_step};

use crate::rig::{Rig, extreme, prover};

/// Mostly addresses that an instruction can use; also ones just outside, unaligned, or wild.
fn register() -> impl Strategy<Value = u64> {
    let address = |offsets: Vec<usize>| {
        (select(&Segment::ALL), select(offsets)).prop_map(|(segment, at)| segment.address(at))
    };
    let scratch = (0..4_usize).prop_map(|leaf| Segment::Scratch.address(128 * leaf));
    let odd = address(vec![1, 4, 8, 64, 127, 256, 384, 512, 1024, 1 << 19]);
    prop_oneof![4 => scratch, 4 => address(vec![0, 128]), 1 => odd, 1 => extreme()]
}

/// Mostly legal, with small offsets and few registers, so that operands often coincide.
fn word() -> impl Strategy<Value = u32> {
    let blocks = select(vec![Op::Mac8, Op::Mac4, Op::Fold8, Op::Dot16, Op::Axpy16, Op::Clear]);
    let op = prop_oneof![3 => select(Op::ALL), 1 => blocks];
    let legal = (op, any::<u32>(), 0..3).prop_map(|(op, bits, offset)| {
        let wild = Instruction::with_operands(op, bits & 0x0073_8380);
        Instruction { imm: 8 * offset, ..wild }.encode().or(wild.encode()).unwrap()
    });
    prop_oneof![20 => legal, 1 => any::<u32>()]
}

fn machine() -> impl Strategy<Value = (Rig, Prover)> {
    let leaves = |most| vec(any::<u8>().prop_map(pattern), 0..=most);
    let model = (vec(word(), 1..70), leaves(4), 2..5_u8);
    (model, vec(register(), 7), [leaves(2), leaves(1), leaves(2), leaves(4), leaves(4)]).prop_map(
        |((words, weights, depth), registers, own)| {
            let mut prover = prover(&registers);
            for (&segment, leaves) in Segment::ALL[2..].iter().zip(own) {
                prover.ram.set(segment, leaves.as_flattened());
            }
            (Rig::new(Program::new(&words), weights, depth), prover)
        },
    )
}

fn pattern(seed: u8) -> Leaf {
    std::array::from_fn(|at| (at as u8).wrapping_mul(seed).rotate_left(seed.into()))
}

/// The first few steps, as root before, proof and root after.
fn steps(rig: &Rig, mut prover: Prover) -> Vec<(Root, Vec<u8>, Root)> {
    (0..6).map(|_| rig.prove(&mut prover)).collect()
}

#[derive(Clone, Debug)]
enum Mutation {
    Flip(Index, u8),
    Cut(Index),
    Append(Vec<u8>),
    /// Proofs are made of 32-byte units, which these move whole.
    Swap(Index, Index),
    Remove(Index),
    Zero(Index),
    /// The rest comes from the proof of another step.
    Graft(Index, Index),
}

impl Mutation {
    fn any() -> impl Strategy<Value = Self> {
        let at = any::<Index>;
        prop_oneof![
            (at(), 1..=u8::MAX).prop_map(|(at, bits)| Self::Flip(at, bits)),
            at().prop_map(Self::Cut),
            vec(any::<u8>(), 1..200).prop_map(Self::Append),
            (at(), at()).prop_map(|(a, b)| Self::Swap(a, b)),
            at().prop_map(Self::Remove),
            at().prop_map(Self::Zero),
            (at(), at()).prop_map(|(at, other)| Self::Graft(at, other)),
        ]
    }

    fn apply(&self, proof: &[u8], others: &[&[u8]]) -> Vec<u8> {
        let mut proof = proof.to_vec();
        let (len, units) = (proof.len(), proof.len() / 32);
        match self {
            Self::Flip(at, bits) => proof[at.index(len)] ^= bits,
            Self::Cut(at) => proof.truncate(at.index(len)),
            Self::Append(more) => proof.extend(more),
            Self::Swap(a, b) => proof.as_chunks_mut::<32>().0.swap(a.index(units), b.index(units)),
            Self::Remove(at) => drop(proof.drain(32 * at.index(units)..32 * (at.index(units) + 1))),
            Self::Zero(at) => proof.as_chunks_mut().0[at.index(units)] = [0; 32],
            Self::Graft(at, other) => {
                proof.truncate(32 * at.index(units));
                proof.extend(other.get(others).iter().skip(proof.len()));
            }
        }
        proof
    }
}

proptest! {
    #[test]
    fn the_checker_takes_the_step_that_the_prover_took((rig, prover) in machine()) {
        let mut runner = prover.clone();
        for (before, proof, after) in steps(&rig, prover) {
            prop_assert!(proof.len() <= rig.image.max_proof_bytes());
            prop_assert_eq!(rig.image.check_step(before, &proof), Ok(after));
            runner.run(rig.rom(), 1);
            prop_assert_eq!(runner.root(rig.rom()), after);
        }
    }

    #[test]
    fn no_altered_proof_passes((rig, prover) in machine(), mutations in vec(Mutation::any(), 50)) {
        let steps = steps(&rig, prover);
        let proofs: Vec<_> = steps.iter().map(|(_, proof, _)| &proof[..]).collect();
        for (before, proof, _) in &steps {
            for altered in mutations.iter().map(|mutation| mutation.apply(proof, &proofs)) {
                prop_assert_eq!(rig.image.check_step(*before, &altered).is_ok(), altered == *proof);
                describe_step(&altered);
            }
        }
    }

    #[test]
    fn noise_after_a_true_head_neither_passes_nor_panics(
        (rig, mut prover) in machine(),
        (kept, noise) in (any::<Index>(), vec(any::<u8>(), 16..4096)),
    ) {
        let (before, proof, _) = rig.prove(&mut prover);
        let forged = [&proof[..kept.index(proof.len())], &noise].concat();
        prop_assert!(rig.image.check_step(before, &forged).is_err());
    }
}
