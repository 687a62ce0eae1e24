//! An interval with the fingerprints at its ends, and the check of its one step.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_vm::{BadProof, Image, Stepped};

use crate::{
    Bisection, Cut, Fingerprint, Interval, Manifest, NodeIndex, Root, Step, StepProof, Transition,
};

/// A stretch of a run. Both sides accept the state at its start, and only one that at its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Span {
    /// The stretch.
    pub interval: Interval,
    /// The state before it. Before a node's first step, that is the memory before the node.
    pub start: Fingerprint,
    /// The state after it. After a node's last step, that is the memory after the node.
    pub end: Fingerprint,
}

impl Span {
    /// A whole run of so many `nodes`, from the root that its order implies to the one that is claimed.
    pub fn of_run(nodes: NodeIndex, start_root: Root, claimed_root: Root) -> Self {
        Self {
            interval: Interval::Nodes { start: NodeIndex(0), end: nodes },
            start: Fingerprint::new(start_root, Cut::Node(NodeIndex(0)), start_root),
            end: Fingerprint::new(start_root, Cut::Node(nodes), claimed_root),
        }
    }

    /// Segment `index` of its `dissection`. With an empty dissection, it is its own only segment.
    pub fn segment(
        self,
        bisection: Bisection<'_>,
        dissection: &[Fingerprint],
        index: u8,
    ) -> Option<Self> {
        if dissection.is_empty() {
            return (index == 0).then_some(self);
        }
        let interval = bisection.segment(self.interval, index)?;
        let index = usize::from(index);
        let start = match index.checked_sub(1) {
            Some(before) => *dissection.get(before)?,
            None => self.start,
        };
        Some(Self { interval, start, end: dissection.get(index).copied().unwrap_or(self.end) })
    }

    /// Whether its one step leads to its end, in the run that begins with `start_root`, by the transition that
    /// `proof` states. None if that is no proof of this step from this start.
    pub fn reaches_end(
        self,
        manifest: &Manifest,
        start_root: Root,
        proof: &StepProof,
    ) -> Option<bool> {
        let step =
            Step::new(manifest.image, &manifest.graph, start_root, self.interval.lone_step()?);
        let (start, end) = match proof.transition {
            Transition::Unproven => return None,
            Transition::Overrun(start) => (start, None),
            Transition::Between(start, end) => (start, Some(end)),
        };
        (proof.step == step && start == self.start).then_some(end == Some(self.end))
    }

    /// The same, by running the bytes of a proof.
    ///
    /// A node's first step must begin with the machine that enters the node, or the proof is bad. Its
    /// last step reaches the end only if the machine has halted.
    pub fn check_step(
        self,
        manifest: &Manifest,
        start_root: Root,
        proof: &[u8],
    ) -> Result<bool, BadProof> {
        let steps = |node| manifest.graph.steps(node);
        let (_, reached) = self.run_step(&manifest.image, steps, start_root, proof)?;
        Ok(reached == Some(self.end))
    }

    /// Runs its one step, and gives the fingerprint that its end should have. There is none if the
    /// machine has not halted after all the `steps` that its node may take.
    pub fn run_step(
        self,
        image: &Image,
        steps: impl FnOnce(NodeIndex) -> u32,
        start_root: Root,
        proof: &[u8],
    ) -> Result<(Stepped, Option<Fingerprint>), BadProof> {
        let (node, index) = self.interval.lone_step().ok_or(BadProof::Start)?;
        let is_last = index.0.checked_add(1) == Some(steps(node));
        let step = Step { image: *image, start_root, node, index, is_last };
        let (stepped, start, end) = step.run(proof)?;
        if start == self.start { Ok((stepped, end)) } else { Err(BadProof::Start) }
    }
}

#[cfg(test)]
mod tests;
