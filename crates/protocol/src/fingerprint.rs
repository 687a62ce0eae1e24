//! Fingerprints: what a dissection states of the run at each cut, in half the bytes of a root.
//!
//! ```text
//! fingerprint = first 16 bytes of H("tollgate fingerprint", start root, cut, root at the cut, zeros)
//! ```
//!
//! # Why 16 bytes are enough
//!
//! A fingerprint is never opened. An honest player compares stated ones with its own, and the judge
//! compares the two at the ends of one step with the states in a proof of that step. An honest player
//! reaches only steps whose start has the *true* fingerprint. If the end is false, the true proof
//! shows that. So to beat it, a cheater needs a false state that has the true fingerprint of its cut.
//! Two false states that share a fingerprint gain nothing, since no honest player accepts either.
//!
//! The start root fixes the model, the prompt and the sampling, and so the true root at every cut.
//! Each input of the hash therefore names the one fingerprint that it would have to match. That is
//! a second preimage: 2^128 tries, however many answers, cuts and clusters the cheater attacks at once.
//!
//! Each part of the input is needed:
//!
//! - Without the start root, a cheater that buys from itself lists 2^64 true runs and 2^64 false
//!   states, and sells the run of a pair that matches. An answer's id would do in its place only
//!   for as long as it covered every input of the run. The start root does so by construction.
//! - Without the cut, one try is a try at each of a run's 2^40 or so steps.
//!
//! A Merkle root over the cuts, opened when one is picked, would not save more: the opening of a short
//! hash that the cheater has chosen needs only a collision.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use bytemuck::{Pod, Zeroable};
use tollgate_merkle::Domain;

use crate::{Interval, NodeIndex, Root, StepIndex};

const FINGERPRINT: Domain = Domain::new("tollgate fingerprint");

/// Stands for the state of one run at one cut.
#[derive(
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Pod,
    Zeroable,
    BorshSerialize,
    BorshDeserialize,
)]
#[repr(transparent)]
pub struct Fingerprint(pub [u8; 16]);

/// A place in a run at which it has a root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Cut {
    /// Before this node of the graph. The root there is the memory's.
    Node(NodeIndex),
    /// Before this step of a node, which is not its first. The root there is the machine's.
    Step(NodeIndex, StepIndex),
}

impl Cut {
    /// The cut that is one of the [`cuts`](crate::Bisection::cuts) of `interval`.
    pub fn inside(interval: Interval, index: u32) -> Self {
        match interval {
            Interval::Nodes { .. } => Self::Node(NodeIndex(index)),
            Interval::Steps { node, .. } => Self::Step(node, StepIndex(index)),
        }
    }
}

impl Fingerprint {
    /// That of `root` at `cut`, in the run that begins with `start_root`.
    pub fn new(start_root: Root, cut: Cut, root: Root) -> Self {
        Self::of_hash(FINGERPRINT.hash(&preimage(start_root, cut, root)))
    }

    /// [`Fingerprint::new`] of each root at its cut, hashed side by side.
    pub fn of_each(start_root: Root, roots: impl Iterator<Item = (Cut, Root)>) -> Vec<Self> {
        let preimages = Vec::from_iter(roots.map(|(cut, root)| preimage(start_root, cut, root)));
        FINGERPRINT.hash_each(&preimages).into_iter().map(Self::of_hash).collect()
    }

    fn of_hash(hash: Root) -> Self {
        Self(*hash.as_bytes().first_chunk().expect("a hash is longer than a fingerprint"))
    }
}

/// Zeros pad it to whole blocks, since only those can be hashed side by side.
fn preimage(start_root: Root, cut: Cut, root: Root) -> [u8; 128] {
    let (phase, node, step) = match cut {
        Cut::Node(node) => (0u8, node, StepIndex(0)),
        Cut::Step(node, step) => (1, node, step),
    };
    let mut bytes = [0; _];
    bytes[..32].copy_from_slice(start_root.as_bytes());
    bytes[32] = phase;
    bytes[33..37].copy_from_slice(&node.0.to_le_bytes());
    bytes[37..41].copy_from_slice(&step.0.to_le_bytes());
    bytes[41..73].copy_from_slice(root.as_bytes());
    bytes
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for Fingerprint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_fingerprint_is_the_documented_hash() {
        let cut = Cut::Step(NodeIndex(3), StepIndex(4));
        let input = [&[1; 32][..], &[1, 3, 0, 0, 0, 4, 0, 0, 0], &[2; 32], &[0; 55]].concat();
        let hash = blake3::keyed_hash(b"tollgate fingerprint\0\0\0\0\0\0\0\0\0\0\0\0", &input);
        let fingerprint = Fingerprint::new(Root::from([1; 32]), cut, Root::from([2; 32]));
        assert_eq!(fingerprint.0, hash.as_bytes()[..16]);
        let roots = std::iter::repeat_n((cut, Root::from([2; 32])), 19);
        assert_eq!(Fingerprint::of_each(Root::from([1; 32]), roots), [fingerprint; 19]);
    }

    #[test]
    fn the_same_root_has_another_fingerprint_in_each_run_and_at_each_cut() {
        let roots = [Root::from([1; 32]), Root::from([2; 32])];
        let mut cuts = vec![Cut::Node(NodeIndex(0)), Cut::Node(NodeIndex(1))];
        for (node, step) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            cuts.push(Cut::Step(NodeIndex(node), StepIndex(step)));
        }
        let mut seen = BTreeSet::new();
        for start_root in roots {
            for &cut in &cuts {
                seen.extend(roots.map(|root| Fingerprint::new(start_root, cut, root)));
            }
        }
        assert_eq!(seen.len(), 2 * cuts.len() * 2);
    }
}
