//! The last step of a game, with all that it takes to run it again.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tollgate_protocol::{AnswerId, GameHistory, HistoryRound, Manifest, Root, Side};
use tollgate_vm::{BadProof, Image, Register, Stepped, describe_step, step_instruction};

use crate::{Hex, Legend};

/// A step proof, between the two roots that the game had come to.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SavedStep {
    format: Format,
    /// The answer in dispute. Only the judge's log ties the roots to it.
    pub answer: AnswerId,
    /// The step's place in the run, in words.
    pub place: String,
    image: Hex<Image>,
    agreed: Hex<Root>,
    disputed: Hex<Root>,
    proof: Hex<Arc<[u8]>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Format {
    #[serde(rename = "tollgate step proof 1")]
    First,
}

/// Why a saved step proof shows nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadStep {
    /// No judge would have registered it.
    #[error("no model has such an address space; save the proof again")]
    Image,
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
    /// The state before it, which both players accept.
    pub agreed: String,
    /// The state after it, according to the server.
    pub claimed: String,
    /// The state after it.
    pub result: String,
    /// `server` if those two are the same, and else `challenger`.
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
    /// The last step of `story`, if it has been proven.
    pub fn of(answer: AnswerId, manifest: &Manifest, story: &GameHistory) -> Option<Self> {
        Some(Self::new(answer, manifest, *story.rounds.last()?, story.proof.clone()?))
    }

    /// The step that is all of the `last` round's interval, with its `proof`.
    pub fn new(
        answer: AnswerId,
        manifest: &Manifest,
        last: HistoryRound,
        proof: Arc<[u8]>,
    ) -> Self {
        Self {
            format: Format::First,
            answer,
            place: Legend::new(manifest).describe(last.interval),
            image: Hex(manifest.image),
            agreed: Hex(last.agreed),
            disputed: Hex(last.disputed),
            proof: Hex(proof),
        }
    }

    /// The text of its file.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("it holds only text") + "\n"
    }

    /// Runs the step, with the code that the judge runs it with.
    pub fn check(&self) -> Result<Ruling, BadStep> {
        let (Hex(image), Hex(agreed), Hex(disputed), Hex(proof)) =
            (&self.image, &self.agreed, &self.disputed, &self.proof);
        if !image.is_valid() {
            return Err(BadStep::Image);
        }
        let stepped = image.run_step(*agreed, proof)?;
        let winner = if stepped.root == *disputed { Side::Server } else { Side::Challenger };
        Ok(Ruling {
            model: image.root.to_string(),
            instruction: describe_step(proof),
            operands: operands(proof, &stepped),
            written: stepped.written.map(|segment| format!("{segment:?}").to_lowercase()),
            agreed: agreed.to_string(),
            claimed: disputed.to_string(),
            result: stepped.root.to_string(),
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
