//! Wrong answers, made so as to get past the judge at purchase wherever that can be done.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tollgate_model::{Engine, Model, NodeKind, Replay, Run};
use tollgate_protocol::{NodeIndex, Root, StepIndex, Task, Token};
use tollgate_vm::tokens_root;

use crate::{Edit, EditedReplay, Rng, Word};

/// High enough to outlast rounding, whether a word is one number or two.
const FLIP: u32 = 1 << 14;

/// A way for an answer to be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Lie {
    /// One value is corrupted in the run's first node, and the run goes on correctly from there.
    First,
    /// The same, in its last node.
    Last,
    /// The same, in a random node.
    Anywhere,
    /// The whole run uses more coarsely rounded weights.
    Weights,
    /// The run ignores the order's steering. If there is none, it uses another prompt.
    Input,
    /// The run is right, but the user gets other tokens. The claim holds the one or the other.
    Output,
    /// The output runs past its stop token, or is cut short. Workloads have no stop tokens.
    #[serde(skip)]
    Stop,
}

/// What a server is asked to run. The model's manifest must admit it.
#[derive(Clone, Copy)]
pub struct Assignment<'a> {
    /// The model, and what runs it.
    pub engine: &'a Engine,
    /// The order's task.
    pub task: &'a Task,
    /// Its prompt, and then its steering.
    pub prompt: &'a [Token],
}

/// An answer as a server tells it.
pub struct Forgery {
    /// The tokens for the user.
    pub streamed: Vec<Token>,
    /// The tokens for the claim.
    pub output: Vec<Token>,
    /// The cache's root for the claim.
    pub cache_root: Root,
    /// The run to defend it with.
    pub trace: EditedReplay,
    /// The one change that makes the run wrong, if that is all there is to it.
    pub edit: Option<Edit>,
}

impl Lie {
    /// Every lie.
    pub const ALL: [Self; 7] = [
        Self::First,
        Self::Last,
        Self::Anywhere,
        Self::Weights,
        Self::Input,
        Self::Output,
        Self::Stop,
    ];
}

impl Forgery {
    /// The answer that tells of `trace` just as it is.
    pub fn of(mut trace: EditedReplay, edit: Option<Edit>) -> Self {
        let (output, cache_root) = (trace.output().to_vec(), trace.cache_root());
        Self { streamed: output.clone(), output, cache_root, trace, edit }
    }
}

impl Assignment<'_> {
    /// The right answer.
    pub fn truth(self) -> Forgery {
        Forgery::of(self.replay(&[]).into(), None)
    }

    /// The run in which `edit` happens. A `guess` at its output makes it faster.
    pub fn edited(self, guess: &[Token], edit: Edit) -> EditedReplay {
        EditedReplay::new(self.replay(guess), edit)
            .expect("the edit names a word that its position writes")
    }

    fn replay(self, guess: &[Token]) -> Replay {
        let run = Run::new(self.engine.model(), self.task.clone(), self.prompt.to_vec());
        let mut run = run.expect("the manifest admits the task");
        run.expect(guess.to_vec());
        Replay::of_run(self.engine, run)
    }

    /// How many nodes the run of `answer` has.
    pub fn nodes(self, answer: &Forgery) -> u32 {
        self.engine.model().shape().first_node(self.prompt_len() + answer.output.len() - 1).0
    }

    /// An answer that goes wrong in `node`, at `step` if that can be made to count, else as it halts.
    ///
    /// A change to the node's own result may be overwritten or rounded away, and in the prompt's last
    /// layer nothing reads it. A change to what the position has put in the cache always counts.
    pub fn corrupt(
        self,
        truth: &Forgery,
        node: NodeIndex,
        step: StepIndex,
        rng: &mut Rng,
    ) -> Forgery {
        let (own, cached) =
            (Word::results(self.engine.model(), node, self.prompt_len()), self.cached_before(node));
        let first_tries = [(&own, step), (&cached, step)];
        let tries = first_tries.into_iter().chain(std::iter::repeat((&own, Edit::END)));
        let attempt = |(words, step): (&Vec<Word>, StepIndex)| {
            let word = rng.choose(words);
            let xor = match word {
                Word::Token => self.token_flips(truth, node, rng),
                _ => FLIP,
            };
            let edit = Edit { node, step, word, xor };
            Forgery::of(self.edited(&truth.output, edit), Some(edit))
        };
        let differs =
            |lie: &Forgery| (&lie.output, lie.cache_root) != (&truth.output, truth.cache_root);
        let mut lies = tries.filter(|(words, _)| !words.is_empty()).map(attempt);
        lies.find(differs).expect("the tries never run out")
    }

    /// Tells `lie`. Only [`Lie::Weights`] asks for the `altered` model.
    pub fn forge(self, lie: Lie, altered: impl FnOnce() -> Arc<Model>, rng: &mut Rng) -> Forgery {
        match lie {
            Lie::Weights => {
                let engine = &Engine::single_threaded(altered());
                self.pass_off(Assignment { engine, ..self }.truth())
            }
            Lie::Input => self.pass_off(self.on_another_prompt(rng)),
            Lie::Output => self.with_other_tokens(rng),
            Lie::Stop => self.stopping_elsewhere(rng),
            Lie::First | Lie::Last | Lie::Anywhere => {
                let truth = self.truth();
                let node = NodeIndex(match lie {
                    Lie::First => 0,
                    Lie::Last => self.nodes(&truth) - 1,
                    _ => rng.below(self.nodes(&truth)),
                });
                let step = StepIndex(rng.below(self.engine.model().graph().steps(node)));
                self.corrupt(&truth, node, step, rng)
            }
        }
    }

    /// Binds the fingerprints of another assignment's run to this one's start root.
    pub fn pass_off(self, mut other: Forgery) -> Forgery {
        other.trace.start_root = self.engine.model().image().start_root(self.task);
        other
    }

    fn on_another_prompt(self, rng: &mut Rng) -> Forgery {
        let mut prompt = self.task.prompt_in(self.prompt).to_vec();
        if self.task.steering_len == 0 {
            let place = rng.below(self.task.prompt_len) as usize;
            prompt[place] = rng.other_than(prompt[place], self.vocabulary());
        }
        let task = Task { steering_len: 0, prompt_root: tokens_root(&prompt), ..self.task.clone() };
        Assignment { task: &task, prompt: &prompt, ..self }.truth()
    }

    fn with_other_tokens(self, rng: &mut Rng) -> Forgery {
        let mut answer = self.truth();
        let place = rng.below(answer.output.len() as u32) as usize;
        answer.streamed[place] = rng.other_than(answer.output[place], self.vocabulary());
        // The judge would refuse a claim that has gained or lost a stop token. That is `Lie::Stop`'s part.
        let stops = |tokens: &[Token]| self.task.stop.contains(&tokens[place]);
        if rng.below(2) == 0 && stops(&answer.streamed) == stops(&answer.output) {
            answer.output = answer.streamed.clone();
        }
        answer
    }

    /// The judge sees at purchase whether an output ends where the stop rule says. To get past it a
    /// liar must hide a stop token or make one up.
    fn stopping_elsewhere(self, rng: &mut Rng) -> Forgery {
        let mut truth = self.truth();
        let (stop, last) = (&self.task.stop, truth.output.len() - 1);
        let (place, token) = if stop.contains(&truth.output[last]) && rng.below(2) == 0 {
            (last, rng.other_than(truth.output[last], self.vocabulary()))
        } else if last > 0 && !stop.is_empty() {
            (rng.below(last as u32) as usize, rng.choose(stop))
        } else {
            truth.output.resize(if last > 0 { last } else { 2 }, 0);
            return Forgery { streamed: truth.output.clone(), ..truth };
        };
        let shape = self.engine.model().shape();
        let nodes = (shape.first_node(self.prompt_len() - 1 + place).0..).map(NodeIndex);
        let node = { nodes }.find(|&node| shape.node(node).kind == NodeKind::Sample);
        let (node, xor) = (node.expect("every position samples"), token ^ truth.output[place]);
        let edit = Edit { node, step: Edit::END, word: Word::Token, xor };
        Forgery::of(self.edited(&truth.output, edit), Some(edit))
    }

    /// The words that the position of `node` has put in the cache by the time that it starts.
    fn cached_before(self, node: NodeIndex) -> Vec<Word> {
        let shape = self.engine.model().shape();
        let earlier = (shape.first_node(shape.node(node).position).0..node.0).map(NodeIndex);
        let writer = earlier.rev().find(|&node| shape.node(node).kind == NodeKind::Rotate);
        writer.map_or(Vec::new(), |writer| {
            Word::results(self.engine.model(), writer, self.prompt_len())
        })
    }

    /// The bits that turn the token that `node` samples into another of the vocabulary.
    fn token_flips(self, truth: &Forgery, node: NodeIndex, rng: &mut Rng) -> u32 {
        let token =
            truth.output[self.engine.model().shape().node(node).position + 1 - self.prompt_len()];
        token ^ rng.other_than(token, self.vocabulary())
    }

    fn prompt_len(self) -> usize {
        self.task.prompt_len as usize
    }

    fn vocabulary(self) -> u32 {
        self.engine.model().shape().vocabulary as u32
    }
}

/// `model` with two bits dropped from each weight of its attention's projections, as a server might
/// do to save memory. Every position's keys and values then differ.
pub(crate) fn coarsened(model: &Model) -> Model {
    let coarsen = |bytes: &mut [u8]| {
        for layer in &model.weights().layout().layers {
            bytes[layer.qkv.panels.clone()]
                .iter_mut()
                .for_each(|weight| *weight = *weight & !3 | 2);
        }
    };
    let weights = model.weights().altered(coarsen).expect("there is memory for a second model");
    Model::new(weights).expect("the shape is the same")
}
