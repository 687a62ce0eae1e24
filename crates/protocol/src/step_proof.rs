//! A step proof, with the public statement of what it shows.
//!
//! The judge cannot turn a fingerprint of memory into one of the machine around that memory. So a
//! node's steps keep the two fingerprints of memory between which the node was picked, and the
//! hand-over from the graph to the VM is checked in the proof, which carries the whole machine.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_vm::{BadProof, Graph, Image, Machine, Stepped};

use crate::{Cut, Fingerprint, NodeIndex, Refusal, Root, Sealed, StepIndex};

/// One step of one run: all that running its proof takes. None of it is secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Step {
    /// The model's address space.
    pub image: Image,
    /// The root that the run starts with.
    pub start_root: Root,
    /// The node.
    pub node: NodeIndex,
    /// The step's place in the node.
    pub index: StepIndex,
    /// Whether it is the last that the node may take.
    pub is_last: bool,
}

/// What running a step's proof shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Transition {
    /// Nothing, since the proof is bad.
    Unproven,
    /// The node's last step, from this state, leaves a machine that has not halted.
    Overrun(Fingerprint),
    /// The step leads from the first state to the second.
    Between(Fingerprint, Fingerprint),
}

/// The proof of one step.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StepProof {
    /// The step.
    pub step: Step,
    /// What its sender says that `bytes` show.
    pub transition: Transition,
    /// The parts of the machine that the step touches.
    pub bytes: Sealed<Arc<[u8]>>,
}

impl Step {
    /// A step of a node of `graph`, in the run that begins with `start_root`.
    pub fn new(
        image: Image,
        graph: &Graph,
        start_root: Root,
        (node, index): (NodeIndex, StepIndex),
    ) -> Self {
        let is_last = index.0.checked_add(1) == Some(graph.steps(node));
        Self { image, start_root, node, index, is_last }
    }

    /// Runs `proof`, and gives the fingerprints before and after it. A node's first step must begin with the
    /// machine that enters the node. Its last step has a fingerprint after it only if the machine has halted.
    pub(crate) fn run(
        self,
        proof: &[u8],
    ) -> Result<(Stepped, Fingerprint, Option<Fingerprint>), BadProof> {
        let Self { image, start_root, node, index, is_last } = self;
        let fingerprint = |cut, root| Fingerprint::new(start_root, cut, root);
        let mut start = None;
        let is_start = |machine: &Machine, memory| {
            start = match index {
                StepIndex(0) => (*machine == Machine::entering(node))
                    .then(|| fingerprint(Cut::Node(node), memory)),
                _ => Some(fingerprint(Cut::Step(node, index), machine.root(memory))),
            };
            start.is_some()
        };
        let stepped = image.run_step_from(is_start, proof)?;

        let end = if is_last {
            let next = NodeIndex(node.0.checked_add(1).ok_or(BadProof::Start)?);
            let has_halted = stepped.after == Machine::HALTED;
            has_halted.then(|| fingerprint(Cut::Node(next), stepped.memory))
        } else {
            let next = StepIndex(index.0.checked_add(1).ok_or(BadProof::Start)?);
            Some(fingerprint(Cut::Step(node, next), stepped.root))
        };
        Ok((stepped, start.ok_or(BadProof::Start)?, end))
    }

    /// The step may come from anyone, so its image need not be valid.
    fn transition(self, proof: &[u8]) -> Transition {
        match self.image.is_valid().then(|| self.run(proof)) {
            Some(Ok((_, start, Some(end)))) => Transition::Between(start, end),
            Some(Ok((_, start, None))) => Transition::Overrun(start),
            Some(Err(_)) | None => Transition::Unproven,
        }
    }
}

impl StepProof {
    /// Runs `bytes`, and states what they show.
    pub fn new(step: Step, bytes: Arc<[u8]>) -> Self {
        Self { step, transition: step.transition(&bytes), bytes: Sealed::Open(bytes) }
    }

    /// Bytes that are tied to no model's step, and so prove nothing.
    pub fn of_no_step(bytes: &[u8]) -> Self {
        let zeros = [0; size_of::<Step>()];
        let step = Step::deserialize(&mut &zeros[..]).expect("zeros are a value of every field");
        Self { step, transition: Transition::Unproven, bytes: Sealed::Open(bytes.into()) }
    }

    /// Fails unless its bytes are there, and show the transition that it states.
    pub fn check(&self) -> Result<(), Refusal> {
        let shown = self.bytes.open().map(|bytes| self.step.transition(bytes));
        if shown == Some(self.transition) { Ok(()) } else { Err(Refusal::BadProof) }
    }

    /// The form that strangers get.
    pub fn withheld(&self) -> Self {
        Self { bytes: self.bytes.withheld(), ..*self }
    }
}
