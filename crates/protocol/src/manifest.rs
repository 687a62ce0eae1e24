//! All that the judge knows of a model.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_meter::{Unit, charge};
use tollgate_vm::{Graph, Image, MAX_STEERING, MAX_STOP_TOKENS, MAX_TOKENS, StepBound};

use crate::{Bisection, Lengths, Refusal, Root, Side, Task, Token, Work};

/// The operator's description of a model. The judge holds orders and claims against it, so that no
/// user can frame a server with a run that traps.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// What people call it. No other model has this name.
    pub name: String,
    /// Its root and its address space.
    pub image: Image,
    /// The nodes of one position, and the most steps that each can take.
    pub graph: Graph,
    /// Every token is below this.
    pub vocabulary: u32,
    /// The most tokens, prompt and output together, that a run may have.
    pub context: u32,
    /// The least speed of any party that sells it or challenges it.
    pub floor: FloorSpeed,
    /// The digest of all that turns text into its tokens and back. No verdict depends on it, but a
    /// right answer is nonsense under any other tokenizer. Without one, no gateway offers the model.
    pub tokenizer: Option<Root>,
}

/// The slowest that a party may be. Deadlines and fees are worked out from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FloorSpeed {
    /// For each position whose token is known, and so can be batched.
    pub prefill_ns: u64,
    /// For each position that must wait for the one before.
    pub decode_ns: u64,
    /// On top of those, for each earlier position that a position attends to.
    pub attention_ns: u64,
    /// On top of those, for each token that an order with steering samples.
    pub steer_ns: u64,
    /// For each step in the VM.
    pub step_ns: u64,
    /// For the rest of one move: reaching a node within its position, hashing, signing.
    pub move_ns: u64,
}

impl FloorSpeed {
    /// The most positions that a party is expected to replay before it looks for more urgent work.
    pub const BATCH_POSITIONS: u32 = 96;

    /// A week. No honest manifest comes near it; it keeps a mistaken one from overflowing a clock.
    const MOST_WORK: Work = Work(7 * 24 * 3600 * 1_000_000);

    /// What `side` needs to compute a move that takes `steps` in the VM, with nothing cached.
    ///
    /// An honest server knows that its output is right, and replays it as one batch. A challenger
    /// may have to find the right output again, a token at a time.
    pub fn work(&self, side: Side, lengths: Lengths, steps: u32) -> Work {
        let positions = u64::from(lengths.positions());
        let decoded = if side == Side::Challenger { u64::from(lengths.output) - 1 } else { 0 };
        // Once more, to look inside a position.
        let steered = if lengths.steering > 0 { u64::from(lengths.output) + 1 } else { 0 };
        Self::sum(&[
            (self.steer_ns, steered),
            (self.prefill_ns, positions - decoded + u64::from(lengths.steering_tokens())),
            (self.decode_ns, decoded),
            (self.attention_ns, positions * positions / 2),
            (self.step_ns, steps.into()),
            (self.move_ns, 1),
        ])
    }

    /// Adds up `(nanoseconds each, count)`.
    fn sum(parts: &[(u64, u64)]) -> Work {
        let ns = parts.iter().map(|&(each, count)| each.saturating_mul(count));
        Work(ns.fold(0, u64::saturating_add).div_ceil(1000)).min(Self::MOST_WORK)
    }
}

impl Manifest {
    /// What an upgrade adds to the name of a model that only an earlier release can run.
    pub const RETIRED: &str = "@retired";

    /// If it is retired, the name that it had. The model that now has that name has the same tokenizer.
    pub fn former_name(&self) -> Option<&str> {
        self.name.strip_suffix(Self::RETIRED).filter(|_| self.tokenizer.is_none())
    }

    /// The root by which orders name the model.
    pub fn root(&self) -> Root {
        self.image.root
    }

    /// The most that `side` has to compute for any one move on an answer of these lengths.
    pub fn worst_move(&self, side: Side, lengths: Lengths) -> Work {
        self.floor.work(side, lengths, self.most_steps(lengths))
    }

    /// The longest that a thread is kept by work on any answer before it can turn to other work: by
    /// one batch of a replay, or by the part of a move that comes after the replay.
    pub fn longest_stretch(&self) -> Work {
        let floor = &self.floor;
        let context = u64::from(self.context);
        let positions = context.min(FloorSpeed::BATCH_POSITIONS.into());
        let batch = [
            (floor.prefill_ns, positions),
            (floor.steer_ns, positions),
            (floor.attention_ns, positions * context),
        ];
        let steps = self.most_steps(Lengths::plain(self.context - 1, 1));
        let rest = [(floor.move_ns, 1), (floor.steer_ns, 1), (floor.step_ns, steps.into())];
        FloorSpeed::sum(&batch).max(FloorSpeed::sum(&rest))
    }

    fn most_steps(&self, lengths: Lengths) -> u32 {
        let nodes: usize = self.graph.stages.iter().map(|stage| stage.nodes.len()).sum();
        charge(Unit::CodedByte, nodes * size_of::<StepBound>());
        // It is the same at every arity.
        Bisection::new(&self.graph, 2).most_steps(lengths)
    }

    /// Checks that an honest run of `task` cannot trap, whatever its prompt's tokens are, so long
    /// as [`admits_tokens`](Self::admits_tokens) passes them. Its steering may be any words.
    pub fn admits(&self, task: &Task) -> Result<(), Refusal> {
        self.admits_lengths(Lengths::of(task, task.max_tokens))?;
        if task.stop.len() > MAX_STOP_TOKENS {
            return Err(Refusal::malformed("there are too many stop tokens"));
        }
        self.admits_tokens(&task.stop)
    }

    /// Checks that the `longest` answer that an order allows fits the model.
    pub fn admits_lengths(&self, longest: Lengths) -> Result<(), Refusal> {
        let Lengths { prompt, steering, output } = longest;
        if prompt == 0 || output == 0 {
            return Err(Refusal::malformed("the prompt and the length limit must not be empty"));
        }
        if prompt.saturating_add(output) > self.context {
            return Err(Refusal::malformed("the prompt and the length limit exceed the context"));
        }
        if steering as usize > MAX_STEERING || prompt.saturating_add(steering) as usize > MAX_TOKENS
        {
            return Err(Refusal::malformed("the steering is too long"));
        }
        Ok(())
    }

    /// Checks that the model knows each of `tokens`.
    pub fn admits_tokens(&self, tokens: &[Token]) -> Result<(), Refusal> {
        if tokens.iter().all(|&token| token < self.vocabulary) {
            Ok(())
        } else {
            Err(Refusal::malformed("a token is outside the model's vocabulary"))
        }
    }

    /// Checks what every game on this model relies on: all counts fit, and each phase has
    /// something to dissect.
    pub(crate) fn check(&self) -> Result<(), Refusal> {
        let stages = &self.graph.stages;
        let sound = self.image.is_valid()
            && (1..=64).contains(&self.name.len())
            && self.vocabulary > 0
            && (2..=MAX_TOKENS).contains(&(self.context as usize))
            && self.graph.is_valid(self.context)
            && self.graph.nodes_per_position() >= 2
            && stages.iter().flat_map(|stage| &stage.nodes).all(|bound| bound.base >= 2);
        if sound {
            Ok(())
        } else {
            Err(Refusal::malformed("no game can be played on this manifest"))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Credits, Tariff};

    #[test]
    fn steering_is_paid_for_and_given_time_and_a_plain_answer_is_charged_nothing_for_it() {
        let floor = FloorSpeed {
            prefill_ns: 1000,
            decode_ns: 0,
            attention_ns: 0,
            steer_ns: 100_000,
            step_ns: 0,
            move_ns: 0,
        };
        let tariff = Tariff { prompt_token: Credits(1), output_token: Credits(10) };
        let costs = |lengths| (floor.work(Side::Server, lengths, 0), tariff.price(lengths));
        let plain = Lengths::plain(3, 4);
        assert_eq!(costs(plain), (Work(6), Credits(43)));
        assert_eq!(costs(Lengths { steering: 33, ..plain }), (Work(6 + 2 + 5 * 100), Credits(45)));
    }
}
