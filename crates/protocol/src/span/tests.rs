//! Step proofs on the real VM, for a routine that counts.

use std::sync::LazyLock;

use tollgate_merkle::{Tree, root_of};
use tollgate_vm::{
    Depths, Image, Machine, Op, Program, Prover, Ram, Register, Rom, Routine, Sampling, Segment,
    Task, link, tokens_root,
};

use super::*;
use crate::{FloorSpeed, StepIndex};

const NODE: NodeIndex = NodeIndex(1);
static RUN: LazyLock<Root> = LazyLock::new(|| Root::from([7; 32]));

struct Counter {
    manifest: Manifest,
    program: Program,
    nothing: Tree,
}

impl Counter {
    fn new() -> Self {
        let count = Routine::new(|code| {
            let counter = code.address(Segment::Cache, 0);
            code.repeat(2, || counter.store::<u32>(0, counter.load::<u32>(0).apply(Op::Add, 1)));
        });
        let (program, graph) = link(&[(2, vec![count])]);
        let nothing = Tree::new(&[], 0, 0);
        let depths = Depths { program: program.depth(), weights: 0, cache: 0, scratch: 0 };
        let manifest = Manifest {
            name: "counter".into(),
            image: Image::new(depths, program.root(), nothing.root()),
            graph,
            vocabulary: 1,
            context: 2,
            floor: FloorSpeed::try_from_slice(&[0; size_of::<FloorSpeed>()]).unwrap(),
            tokenizer: None,
        };
        Self { manifest, program, nothing }
    }

    fn rom(&self) -> Rom<'_> {
        Rom {
            image: &self.manifest.image,
            program: &self.program,
            weights: &[],
            rows: 0,
            past: &(),
            cache_tree: &self.nothing,
        }
    }

    fn steps(&self) -> u32 {
        self.manifest.graph.steps(NODE)
    }

    fn after(&self, steps: u32) -> Prover {
        let mut ram = Ram::default();
        ram.set(Segment::Cache, &[0]);
        let mut prover = Prover { machine: Machine::entering(NODE), ram };
        prover.run(self.rom(), steps);
        prover
    }

    fn memory_root(&self, prover: &Prover) -> Root {
        let task = Task {
            prompt_len: 0,
            steering_len: 0,
            prompt_root: tokens_root(&[]),
            sampling: Sampling::GREEDY,
            stop: vec![],
            max_tokens: 0,
            salt: crate::Salt::NONE,
        };
        let mut roots = self.manifest.image.start_memory(&task);
        roots.header = root_of(&[], 0);
        roots.cache = root_of(prover.ram.get(Segment::Cache), 0);
        roots.root()
    }

    /// The true fingerprint before `step`.
    fn fingerprint(&self, step: u32) -> Fingerprint {
        let prover = self.after(step);
        let (cut, root) = match step {
            0 => (Cut::Node(NODE), self.memory_root(&prover)),
            _ if step == self.steps() => (Cut::Node(NodeIndex(2)), self.memory_root(&prover)),
            _ => (Cut::Step(NODE, StepIndex(step)), prover.root(self.rom())),
        };
        Fingerprint::new(*RUN, cut, root)
    }

    fn span(&self, step: u32) -> Span {
        let interval = Interval::of_step(NODE, StepIndex(step));
        Span { interval, start: self.fingerprint(step), end: self.fingerprint(step + 1) }
    }

    fn check(&self, span: Span, mut prover: Prover) -> Result<bool, BadProof> {
        span.check_step(&self.manifest, *RUN, &prover.prove(self.rom(), &self.nothing))
    }
}

#[test]
fn every_step_of_a_node_reaches_its_true_end_and_no_other() {
    let counter = Counter::new();
    for step in 0..counter.steps() {
        let span = counter.span(step);
        assert_eq!(counter.check(span, counter.after(step)), Ok(true), "step {step}");
        let false_end = Span { end: Fingerprint([0; 16]), ..span };
        assert_eq!(counter.check(false_end, counter.after(step)), Ok(false), "step {step}");
    }
}

#[test]
fn a_proof_from_other_memory_or_other_registers_is_bad_at_every_step() {
    let counter = Counter::new();
    for step in 0..counter.steps() {
        let mut other_memory = counter.after(step);
        other_memory.ram.get_mut(Segment::Cache)[9] ^= 1;
        assert_eq!(counter.check(counter.span(step), other_memory), Err(BadProof::Start));
        // At step 0 the fingerprint covers only the memory, so this is the hand-over's check.
        let mut other_registers = counter.after(step);
        other_registers.machine.set(Register::NODE, 77);
        assert_eq!(counter.check(counter.span(step), other_registers), Err(BadProof::Start));
    }
}

#[test]
fn a_proof_for_one_run_is_bad_in_another() {
    let counter = Counter::new();
    let proof = counter.after(1).prove(counter.rom(), &counter.nothing);
    let checked = counter.span(1).check_step(&counter.manifest, Root::from([8; 32]), &proof);
    assert_eq!(checked, Err(BadProof::Start));
}

/// A cheater states that a node leaves the memory as it was, and that the machine is still at its
/// first instruction before the last step. That step leaves the memory as claimed.
#[test]
fn a_last_step_that_leaves_the_machine_running_does_not_reach_the_end() {
    let counter = Counter::new();
    let last = StepIndex(counter.steps() - 1);
    let stalled = counter.after(0);
    assert_eq!(counter.memory_root(&counter.after(1)), counter.memory_root(&stalled));
    let span = Span {
        interval: Interval::of_step(NODE, last),
        start: Fingerprint::new(*RUN, Cut::Step(NODE, last), stalled.root(counter.rom())),
        end: Fingerprint::new(*RUN, Cut::Node(NodeIndex(2)), counter.memory_root(&stalled)),
    };
    assert_eq!(counter.check(span, stalled), Ok(false));
}

#[test]
fn a_segment_lies_between_two_neighbours_of_the_start_the_cuts_and_the_end() {
    let counter = Counter::new();
    let bisection = Bisection::new(&counter.manifest.graph, 3);
    let whole = Span::of_run(NodeIndex(6), *RUN, Root::from([8; 32]));
    let cuts = [Fingerprint([1; 16]), Fingerprint([2; 16])];
    let ends = |index| whole.segment(bisection, &cuts, index).map(|it| (it.start, it.end));
    assert_eq!(ends(0), Some((whole.start, cuts[0])));
    assert_eq!(ends(1), Some((cuts[0], cuts[1])));
    assert_eq!(ends(2), Some((cuts[1], whole.end)));
    assert_eq!(ends(3), None);
    assert_eq!([0, 1].map(|index| whole.segment(bisection, &[], index)), [Some(whole), None]);
}
