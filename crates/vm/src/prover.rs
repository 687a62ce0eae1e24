//! Running the machine over a whole memory, to find its roots and to prove its steps.

use tollgate_merkle::{LEAF_BYTES, Leaf, Root, Tree};

use crate::memory::{Leaves, Place, Sizes};
use crate::{Image, Instruction, Machine, Program, Ram, Segment, Timeline};

/// Fewer roots would leave the lanes of a hash idle, and more would run far past the first false one.
const COMPARED_TOGETHER: usize = 8;

/// The cache of the earlier positions, a row for each. It may be gigabytes, and need not lie as the
/// machine sees it, so a prover asks for one leaf at a time.
pub trait Past {
    /// Leaf number `index` of `row`.
    fn leaf(&self, row: usize, index: usize) -> Leaf;
}

/// Rows of zeros, or none.
impl Past for () {
    fn leaf(&self, _: usize, _: usize) -> Leaf {
        [0; LEAF_BYTES]
    }
}

/// What a node can read but not change: the model, and the cache of the earlier positions.
#[derive(Clone, Copy)]
pub struct Rom<'a> {
    /// The model's image.
    pub image: &'a Image,
    /// Its program.
    pub program: &'a Program,
    /// Its weights.
    pub weights: &'a [Leaf],
    /// A tree that starts with the cache of the earlier positions.
    pub cache_tree: &'a Tree,
    /// How many nodes of its floor they fill. The machine would let a program change them, but a
    /// prover runs only its own model's, which does not; it panics if that program does.
    pub rows: usize,
    /// What they hold.
    pub past: &'a dyn Past,
}

impl Rom<'_> {
    /// A timeline of no moments, for the position that follows its rows.
    pub fn timeline(self) -> Timeline {
        Timeline::new(self.image, self.cache_tree, self.rows)
    }

    /// The whole of the earlier row that `leaf` of the cache lies in, or nothing.
    fn row_around(self, leaf: usize) -> Vec<Leaf> {
        let row_depth = self.cache_tree.floor();
        let row = leaf >> row_depth;
        let leaves = if row < self.rows { 1 << row_depth } else { 0 };
        (0..leaves).map(|index| self.past.leaf(row, index)).collect()
    }
}

/// A machine with all that it can change.
#[derive(Clone, Debug)]
pub struct Prover {
    /// The registers.
    pub machine: Machine,
    /// The memory.
    pub ram: Ram,
}

impl Prover {
    /// Takes `steps` steps. Returns how many moved the machine, which is fewer if it halts or traps.
    pub fn run(&mut self, rom: Rom<'_>, steps: u32) -> u32 {
        let mut leaves = Arrays::new(rom, &mut self.ram);
        let mut machine = self.machine;
        let taken = (0..steps).take_while(|_| machine.step(&mut leaves).is_ok()).count();
        self.machine = machine;
        taken as u32
    }

    /// The root of the machine and its memory.
    pub fn root(&self, rom: Rom<'_>) -> Root {
        self.machine.root(self.timeline(rom).take_roots()[0])
    }

    /// The root after each of `legs`, which moves the prover on from the last. `timeline` is any of this position.
    pub fn roots_after<Leg: FnOnce(&mut Self)>(
        &mut self,
        timeline: &mut Timeline,
        legs: impl IntoIterator<Item = Leg>,
    ) -> Vec<Root> {
        self.ram.mark_all();
        Machine::root_of_each(&self.states_after(timeline, legs), &timeline.take_roots())
    }

    /// Goes through `legs` for as long as the opponent agrees with the root after each, and says how many
    /// that is. `agreeing` counts that for some of the roots, and is given the place of the first.
    pub fn run_while_agreed<Leg: FnOnce(&mut Self)>(
        &mut self,
        timeline: &mut Timeline,
        legs: impl IntoIterator<Item = Leg>,
        agreeing: impl Fn(usize, &[Root]) -> usize,
    ) -> usize {
        let mut legs = legs.into_iter().peekable();
        let mut agreed = 0;
        self.ram.mark_all();
        while legs.peek().is_some() {
            // The state before the legs is a moment too, so that the prover can go back to it.
            timeline.follow(&mut self.ram);
            let before = self.machine;
            let machines = self.states_after(timeline, legs.by_ref().take(COMPARED_TOGETHER));
            let count =
                agreeing(agreed, &Machine::root_of_each(&machines, &timeline.take_roots()[1..]));
            agreed += count;
            if count < machines.len() {
                let machine = count.checked_sub(1).map_or(before, |last| machines[last]);
                *self = Self { machine, ram: timeline.ram_at(count) };
                break;
            }
        }
        agreed
    }

    fn states_after<Leg: FnOnce(&mut Self)>(
        &mut self,
        timeline: &mut Timeline,
        legs: impl IntoIterator<Item = Leg>,
    ) -> Vec<Machine> {
        let machines = legs.into_iter().map(|leg| {
            leg(self);
            timeline.follow(&mut self.ram);
            self.machine
        });
        machines.collect()
    }

    /// Takes one step, and returns its proof for [`Image::check_step`].
    pub fn prove(&mut self, rom: Rom<'_>, weights_tree: &Tree) -> Vec<u8> {
        let mut timeline = self.timeline(rom);
        let memory = timeline.take_memories()[0];
        let model = [rom.program.root(), weights_tree.root()];
        let own = [memory.prompt, memory.header, memory.output, memory.cache, memory.scratch];
        let mut proof = Vec::with_capacity(rom.image.max_proof_bytes());
        proof.extend(self.machine.to_bytes());
        proof.extend(model.iter().chain(&own).flat_map(Root::as_bytes));

        let mut witness = Witness { leaves: Arrays::new(rom, &mut self.ram), touched: Vec::new() };
        // A trap is proved like any other step: by the leaves that led to it.
        let _ = self.machine.step(&mut witness);
        for (Place { segment, leaf }, bytes) in witness.touched {
            let path = match segment {
                Segment::Program => rom.program.tree.path(rom.program.leaves.as_flattened(), leaf),
                Segment::Weights => weights_tree.path(rom.weights.as_flattened(), leaf),
                _ => {
                    let row = if segment == Segment::Cache { rom.row_around(leaf) } else { vec![] };
                    let earlier = |level, at| rom.cache_tree.node(row.as_flattened(), level, at);
                    timeline.history(segment).path(leaf, earlier)
                }
            };
            proof.extend(bytes);
            proof.extend_from_slice(bytemuck::cast_slice(&path));
        }
        proof
    }

    fn timeline(&self, rom: Rom<'_>) -> Timeline {
        let mut timeline = rom.timeline();
        timeline.record(&self.ram);
        timeline
    }
}

/// Each segment is its part of the ROM, then its part of the RAM, then zeros.
struct Arrays<'a> {
    sizes: Sizes,
    instructions: &'a [Option<Instruction>],
    /// The cache's part is not here, but in `past`.
    rom: [&'a [Leaf]; Segment::ALL.len()],
    past: &'a dyn Past,
    row_depth: u8,
    /// The leaf that was last read from there.
    gathered: Leaf,
    /// The leaf at which each one's RAM begins.
    starts: [usize; Segment::ALL.len()],
    ram: &'a mut Ram,
}

impl<'a> Arrays<'a> {
    fn new(
        Rom { image, program, weights, cache_tree, rows, past }: Rom<'a>,
        ram: &'a mut Ram,
    ) -> Self {
        let mut rom = [&[][..]; _];
        let mut starts = [0; _];
        for (segment, leaves) in
            [(Segment::Program, &program.leaves[..]), (Segment::Weights, weights)]
        {
            rom[segment.index()] = leaves;
            starts[segment.index()] = leaves.len();
        }
        starts[Segment::Cache.index()] = rows << cache_tree.floor();
        let (sizes, instructions) = (Sizes::new(image.depths), &program.instructions);
        let (row_depth, gathered) = (cache_tree.floor(), [0; LEAF_BYTES]);
        Self { sizes, instructions, rom, past, row_depth, gathered, starts, ram }
    }
}

impl Leaves for Arrays<'_> {
    #[inline]
    fn sizes(&self) -> &Sizes {
        &self.sizes
    }

    #[inline]
    fn read(&mut self, Place { segment, leaf }: Place) -> &Leaf {
        match leaf.checked_sub(self.starts[segment.index()]) {
            Some(at) => self.ram.segments[segment.index()].get(at).unwrap_or(&[0; LEAF_BYTES]),
            None => self.rom[segment.index()].get(leaf).unwrap_or_else(|| {
                self.gathered = gather(self.past, self.row_depth, leaf);
                &self.gathered
            }),
        }
    }

    #[inline]
    fn write(&mut self, Place { segment, leaf }: Place) -> &mut Leaf {
        let (start, ram) = (self.starts[segment.index()], &mut self.ram.segments[segment.index()]);
        let at = leaf.checked_sub(start).expect("no routine changes an earlier position");
        if at >= ram.len() {
            grow(ram, at + 1);
        }
        self.ram.marks[segment.index()].insert(at);
        &mut ram[at]
    }

    #[inline]
    fn instruction(&mut self, word: usize) -> Option<Instruction> {
        *self.instructions.get(word)?
    }
}

/// Out of line, so that the steps of other nodes pay nothing for it.
#[cold]
#[inline(never)]
fn gather(past: &dyn Past, row_depth: u8, leaf: usize) -> Leaf {
    past.leaf(leaf >> row_depth, leaf % (1 << row_depth))
}

/// Grows by an eighth at a time. Doubling would double what every open game keeps, for the sake of the
/// few leaves that most routines work in.
#[cold]
#[inline(never)]
fn grow(leaves: &mut Vec<Leaf>, len: usize) {
    if len > leaves.capacity() {
        leaves.reserve_exact((len - leaves.len()).max(leaves.len() / 8));
    }
    leaves.resize(len, [0; LEAF_BYTES]);
}

/// Memory that notes each leaf that a step touches, as it was beforehand.
struct Witness<'a> {
    leaves: Arrays<'a>,
    touched: Vec<(Place, Leaf)>,
}

impl Leaves for Witness<'_> {
    fn sizes(&self) -> &Sizes {
        self.leaves.sizes()
    }

    fn read(&mut self, place: Place) -> &Leaf {
        let leaf = self.leaves.read(place);
        self.touched.push((place, *leaf));
        leaf
    }

    fn write(&mut self, place: Place) -> &mut Leaf {
        self.read(place);
        self.leaves.write(place)
    }
}
