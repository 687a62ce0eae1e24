//! A model that only counts, on the real VM. Its output is all zeros; a lie is a flipped bit.

use std::sync::{Arc, LazyLock};

use tollgate_merkle::{Tree, empty, root_of};
use tollgate_protocol::{
    AnswerNo, Bisection, Cut, Dissection, Fingerprint, FloorSpeed, Interval, Lengths, Manifest,
    Move, NodeIndex, PassLock, PassProof, PendingMove, Root, Salt, Sampling, Step, StepIndex,
    StepProof, Task, Token, Transaction, Turn,
};
use tollgate_vm::{
    Depths, Header, Image, Machine, Op, Program, Prover, Ram, Rom, Routine, Segment, link,
    tokens_root,
};

pub const PROMPT: [Token; 3] = [5, 6, 7];
pub const OUTPUT: [Token; 3] = [0; 3];
pub const LENGTHS: Lengths = Lengths::plain(3, 3);
pub const SALT: Salt = Salt([8; 16]);
pub const NODES: u32 = 5 * 4;

pub static TOY: LazyLock<Toy> = LazyLock::new(Toy::new);

pub struct Toy {
    pub manifest: Manifest,
    program: Program,
    nothing: Tree,
    empty_cache: Tree,
}

pub fn task() -> Task {
    let prompt_root = tokens_root(&PROMPT);
    Task {
        prompt_len: 3,
        steering_len: 0,
        prompt_root,
        sampling: Sampling::GREEDY,
        stop: vec![9],
        max_tokens: 3,
        salt: SALT,
    }
}

pub fn pass_under(lock: PassLock, answer: AnswerNo, children: [Root; 2]) -> Transaction {
    Transaction::Pass { answer, proof: PassProof::new(lock, &task(), &OUTPUT, children).into() }
}

impl Toy {
    fn new() -> Self {
        let count = Routine::new(|code| {
            let counter = code.address(Segment::Cache, 0);
            code.repeat(5, || counter.store::<u32>(0, counter.load::<u32>(0).apply(Op::Add, 1)));
        });
        let emit = Routine::new(|code| {
            let header = code.address(Segment::Header, 0);
            code.halt_if(code.position().is_below(2));
            let made = code.position().apply(Op::Sub, 1);
            header.store::<u32>(std::mem::offset_of!(Header, output_len), &made);
            code.halt_if(made.is_below(3));
            header.store::<u32>(std::mem::offset_of!(Header, finished), code.constant(1));
        });
        let (program, graph) = link(&[(3, vec![count]), (1, vec![emit])]);
        let nothing = Tree::new(&[], 0, 0);
        let depths = Depths { program: program.depth(), weights: 0, cache: 1, scratch: 0 };
        let image = Image::new(depths, program.root(), nothing.root());
        let floor = FloorSpeed {
            prefill_ns: 1_000_000,
            decode_ns: 2_000_000,
            attention_ns: 0,
            steer_ns: 0,
            step_ns: 0,
            move_ns: 0,
        };
        let manifest = Manifest {
            name: "toy".into(),
            image,
            graph,
            vocabulary: 10,
            context: 4096,
            floor,
            tokenizer: None,
        };
        Self { manifest, program, nothing, empty_cache: Tree::new(&[], 1, 1) }
    }

    fn rom(&self) -> Rom<'_> {
        Rom {
            image: &self.manifest.image,
            program: &self.program,
            weights: &[],
            rows: 0,
            past: &(),
            cache_tree: &self.empty_cache,
        }
    }
}

/// A run of [`task`], with the memory before each of its nodes.
#[derive(Clone)]
pub struct Run {
    memories: Arc<[Ram]>,
    lie: Option<(NodeIndex, StepIndex)>,
}

impl Run {
    pub fn honest() -> Self {
        Self::new(None)
    }

    /// A run in which this step also flips a bit beside the count.
    pub fn lying(node: u32, step: u32) -> Self {
        Self::new(Some((NodeIndex(node), StepIndex(step))))
    }

    fn new(lie: Option<(NodeIndex, StepIndex)>) -> Self {
        let mut ram = Ram::default();
        ram.set(Segment::Header, &Header::new(&task()).to_leaf());
        ram.set(Segment::Prompt, PROMPT.map(u32::to_le_bytes).as_flattened());
        ram.set(Segment::Cache, &[0]);
        let mut run = Self { memories: Arc::new([ram]), lie };
        for node in (0..NODES).map(NodeIndex) {
            let after = run.at(node, TOY.manifest.graph.steps(node)).ram;
            run.memories = run.memories.iter().cloned().chain([after]).collect();
        }
        run
    }

    fn at(&self, node: NodeIndex, step: u32) -> Prover {
        let ram = self.memories[node.0 as usize].clone();
        let mut prover = Prover { machine: Machine::entering(node), ram };
        let lie = self.lie.filter(|lie| lie.0 == node && lie.1.0 < step).map(|lie| lie.1.0 + 1);
        if let Some(steps) = lie {
            prover.run(TOY.rom(), steps);
            prover.ram.get_mut(Segment::Cache)[4] ^= 1;
        }
        prover.run(TOY.rom(), step - lie.unwrap_or(0));
        prover
    }

    pub fn cache_root(&self) -> Root {
        root_of(self.memories[NODES as usize].get(Segment::Cache), 1)
    }

    pub fn cache_children(&self) -> [Root; 2] {
        [root_of(self.memories[NODES as usize].get(Segment::Cache), 0), empty(0)]
    }

    /// The pass of an auditor that has made this run, if the claim's lock is honest.
    pub fn pass(&self, answer: AnswerNo) -> Transaction {
        let children = self.cache_children();
        pass_under(PassLock::new(SALT, &children), answer, children)
    }

    fn memory_root(&self, node: u32) -> Root {
        let ram = &self.memories[node as usize];
        let mut roots = TOY.manifest.image.start_memory(&task());
        roots.header = root_of(ram.get(Segment::Header), 0);
        roots.cache = root_of(ram.get(Segment::Cache), 1);
        roots.root()
    }

    pub fn machine_root(&self, node: NodeIndex, step: u32) -> Root {
        self.at(node, step).root(TOY.rom())
    }

    pub fn fingerprints(&self, bisection: Bisection<'_>, interval: Interval) -> Arc<[Fingerprint]> {
        let start_root = TOY.manifest.image.start_root(&task());
        let root = |cut| match interval {
            Interval::Nodes { .. } => self.memory_root(cut),
            Interval::Steps { node, .. } => self.machine_root(node, cut),
        };
        let fingerprint = |cut| Fingerprint::new(start_root, Cut::inside(interval, cut), root(cut));
        bisection.cuts(interval).map(fingerprint).collect()
    }

    /// The reply that picks `segment`, and dissects it as this run has it.
    pub fn pick(&self, bisection: Bisection<'_>, at: &PendingMove, segment: u8) -> Transaction {
        let is_challenge = matches!(&at.turn, Turn::Reply(stated) if stated.is_empty());
        let picked =
            if is_challenge { Some(at.interval) } else { bisection.segment(at.interval, segment) };
        let fingerprints = picked.map(|picked| self.fingerprints(bisection, picked));
        let dissection = Dissection::Stated(fingerprints.unwrap_or_default());
        Transaction::Move(Move { answer: at.answer, reply_to: at.assertion, segment, dissection })
    }

    /// The move of a party that believes in this run, if it has one to make.
    pub fn respond(&self, bisection: Bisection<'_>, at: &PendingMove) -> Option<Transaction> {
        Some(match &at.turn {
            Turn::Wait => return None,
            Turn::Audit => panic!("an audit is no move in a game"),
            Turn::Reply(stated) => {
                let own = self.fingerprints(bisection, at.interval);
                let agreed = stated.iter().zip(&*own).take_while(|(its, own)| its == own).count();
                self.pick(bisection, at, agreed as u8)
            }
            Turn::Prove => {
                let (node, step) = at.interval.lone_step().unwrap();
                let proof = self.prove(node, step);
                Transaction::Prove { answer: at.answer, assertion: at.assertion, proof }
            }
        })
    }

    pub fn prove(&self, node: NodeIndex, index: StepIndex) -> Box<StepProof> {
        let Manifest { image, graph, .. } = &TOY.manifest;
        let step = Step::new(*image, graph, image.start_root(&task()), (node, index));
        let bytes = self.at(node, index.0).prove(TOY.rom(), &TOY.nothing);
        StepProof::new(step, bytes.into()).into()
    }
}
