//! The last step of a game, with all that it takes to run it again.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tollgate_protocol::{
    AnswerId, Fingerprint, GameHistory, HistoryRound, Interval, Manifest, NodeIndex, Root, Side,
    Span, StepIndex,
};
use tollgate_vm::{BadProof, Image, Register, Stepped, describe_step, step_instruction};

use crate::hex_value::Hex;
use crate::legend::Legend;

/// A step proof, between the two states that the game had come to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedStep {
    #[serde(flatten)]
    ends: Ends,
    /// The answer in dispute. Only the judge's log ties the states to it.
    pub answer: AnswerId,
    /// The step's place in the run, in words.
    pub place: String,
    image: Hex<Image>,
    proof: Hex<Arc<[u8]>>,
}

/// The states before and after the step, as each format of the file names them.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "format", deny_unknown_fields)]
enum Ends {
    /// From a game in which only the server dissected, and stated whole roots.
    #[serde(rename = "tollgate step proof 1")]
    Roots { agreed: Hex<Root>, disputed: Hex<Root> },
    #[serde(rename = "tollgate step proof 2")]
    Fingerprints {
        start_root: Hex<Root>,
        agreed: Hex<Fingerprint>,
        disputed: Hex<Fingerprint>,
        node: u32,
        step: u32,
        /// The most steps that the node may take.
        node_steps: u32,
        #[serde(with = "SideName")]
        end_asserted_by: Side,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Side", rename_all = "lowercase")]
enum SideName {
    Server,
    Challenger,
}

/// Why a saved step proof shows nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadStep {
    /// No judge would have registered it.
    #[error("no model has such an address space; save the proof again")]
    Image,
    /// No game could have come to it.
    #[error("no run has such a step; save the proof again")]
    Place,
    /// The judge would have refused it.
    #[error(transparent)]
    Proof(#[from] BadProof),
}

/// What comes of running a step.
#[derive(Clone, Debug, Serialize)]
pub struct Ruling {
    /// The root of the model whose program and weights the step ran on.
    pub model: String,
    /// Its offset in the program, and its disassembly.
    pub instruction: String,
    /// The registers that it names.
    pub operands: Vec<Operand>,
    /// The segment of memory that it wrote to.
    pub written: Option<String>,
    /// The state before it, which both players accept. Each state is a fingerprint, or a root in format 1.
    pub agreed: String,
    /// The state after it, according to one side.
    pub claimed: String,
    /// That side: `server` or `challenger`.
    pub claimed_by: String,
    /// The state after it.
    pub result: String,
    /// The side that made the claim if the result is the same, and else the other.
    pub winner: String,
    /// The size of the proof.
    pub proof_bytes: usize,
}

/// One register of an instruction. Values are text, since JSON's numbers have only 53 bits.
#[derive(Clone, Debug, Serialize)]
pub struct Operand {
    /// Such as `x5`.
    pub register: String,
    /// Its value before the step, in hexadecimal.
    pub before: String,
    /// And after it.
    pub after: String,
}

impl SavedStep {
    /// The last step of a game's `history`, if it has been proven.
    pub fn of(answer: AnswerId, manifest: &Manifest, history: &GameHistory) -> Option<Self> {
        let last = *history.rounds.last()?;
        Self::new(answer, manifest, history.start_root, last, history.open_proof()?)
    }

    /// The step that the `last` assertion of a game has picked, with its `proof`. None if it has
    /// picked more than a step.
    pub fn new(
        answer: AnswerId,
        manifest: &Manifest,
        start_root: Root,
        last: HistoryRound,
        proof: Arc<[u8]>,
    ) -> Option<Self> {
        let (node, step) = last.span.interval.lone_step()?;
        if let Some(roots) = last.roots {
            return Some(Self::between_roots(answer, manifest, last.span.interval, roots, proof));
        }
        let ends = Ends::Fingerprints {
            start_root: Hex(start_root),
            agreed: Hex(last.span.start),
            disputed: Hex(last.span.end),
            node: node.0,
            step: step.0,
            node_steps: manifest.graph.steps(node),
            end_asserted_by: last.end_asserted_by,
        };
        Some(Self::with_ends(answer, manifest, last.span.interval, ends, proof))
    }

    /// A `step` of a game that an earlier release played, between two roots that the server stated.
    pub fn between_roots(
        answer: AnswerId,
        manifest: &Manifest,
        step: Interval,
        [agreed, disputed]: [Root; 2],
        proof: Arc<[u8]>,
    ) -> Self {
        let ends = Ends::Roots { agreed: Hex(agreed), disputed: Hex(disputed) };
        Self::with_ends(answer, manifest, step, ends, proof)
    }

    fn with_ends(
        answer: AnswerId,
        manifest: &Manifest,
        step: Interval,
        ends: Ends,
        proof: Arc<[u8]>,
    ) -> Self {
        let place = Legend::new(manifest).describe(step);
        Self { ends, answer, place, image: Hex(manifest.image), proof: Hex(proof) }
    }

    /// The text of its file.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("it holds only text") + "\n"
    }

    /// The fields that [`check`](Self::check) takes as they are. Only the judge's log can confirm them.
    pub fn unchecked(&self) -> &'static [&'static str] {
        match self.ends {
            Ends::Roots { .. } => &["answer", "disputed", "place"],
            Ends::Fingerprints { .. } => {
                &["answer", "disputed", "end_asserted_by", "node_steps", "place"]
            }
        }
    }

    /// Runs the step, with the code that the judge runs it with.
    pub fn check(&self) -> Result<Ruling, BadStep> {
        let Self { image: Hex(image), proof: Hex(proof), .. } = self;
        if !image.is_valid() {
            return Err(BadStep::Image);
        }
        let (stepped, [agreed, claimed, result], claimed_by) = match self.ends {
            Ends::Roots { agreed: Hex(agreed), disputed: Hex(disputed) } => {
                let stepped = image.run_step(agreed, proof)?;
                let states = [agreed, disputed, stepped.root].map(|root| root.to_string());
                (stepped, states, Side::Server)
            }
            Ends::Fingerprints {
                start_root: Hex(start_root),
                agreed: Hex(start),
                disputed: Hex(end),
                node,
                step,
                node_steps,
                end_asserted_by,
            } => {
                // The judge makes its own spans, but a file's may have any numbers.
                if node == u32::MAX || step >= node_steps {
                    return Err(BadStep::Place);
                }
                let interval = Interval::of_step(NodeIndex(node), StepIndex(step));
                let span = Span { interval, start, end };
                let (stepped, reached) = span.run_step(image, |_| node_steps, start_root, proof)?;
                let result = reached.map_or("not halted".into(), |reached| reached.to_string());
                (stepped, [start.to_string(), end.to_string(), result], end_asserted_by)
            }
        };
        let server_wins = (result == claimed) == (claimed_by == Side::Server);
        let winner = if server_wins { Side::Server } else { Side::Challenger };
        Ok(Ruling {
            model: image.root.to_string(),
            instruction: describe_step(proof),
            operands: operands(proof, &stepped),
            written: stepped.written.map(|segment| format!("{segment:?}").to_lowercase()),
            agreed,
            claimed,
            claimed_by: claimed_by.to_string(),
            result,
            winner: winner.to_string(),
            proof_bytes: proof.len(),
        })
    }
}

fn operands(proof: &[u8], Stepped { before, after, .. }: &Stepped) -> Vec<Operand> {
    let mut registers = vec![];
    for register in step_instruction(proof).into_iter().flat_map(|it| [it.rd, it.rs1, it.rs2]) {
        if register != Register::ZERO && !registers.contains(&register) {
            registers.push(register);
        }
    }
    let operand = |register: Register| Operand {
        register: register.to_string(),
        before: format!("{:#x}", before.get(register)),
        after: format!("{:#x}", after.get(register)),
    };
    registers.into_iter().map(operand).collect()
}
