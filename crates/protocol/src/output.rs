//! The public commitment to an output, which confirms no guess and opens a few tokens at a time.
//!
//! Each leaf of its tree holds 16 tokens and a *mask* of 16 secret bytes. The masks come from the
//! output's key, and that from the task's salt. So an opened leaf says nothing of the others, and the
//! key, which a saved receipt holds, says nothing of the prompt.
//!
//! An output with no salt is committed to by its plain [`tokens_root`].

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_merkle::{Domain, LEAF_BYTES, Leaf, Tree, climb, depth_for, leaf_at};
use tollgate_meter::{Unit, charge};
use tollgate_vm::{MAX_TOKENS, TOKEN_DEPTH, tokens_root};

use crate::steps::{STEP_LEAVES, Steps};
use crate::{Root, Salt, Token};

const KEY: Domain = Domain::new("tollgate output key");
const MASKED: Domain = Domain::new("tollgate masked output");

const MASKED_LEAF_TOKENS: usize = 16;
const MASK_BYTES: usize = 16;

/// Lets its holder confirm that tokens are an answer's output. All zeros stand for no salt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutputKey(pub [u8; 32]);

impl OutputKey {
    /// The key of the output of a task with this `salt`.
    pub fn of(salt: Salt) -> Self {
        if salt == Salt::NONE { Self::default() } else { Self(*KEY.hash(&salt.0).as_bytes()) }
    }

    /// The `output_root` of a claim or a receipt. It does not bind the output's length.
    ///
    /// # Panics
    /// If there are more than [`MAX_TOKENS`](tollgate_vm::MAX_TOKENS).
    pub fn root(self, output: &[Token]) -> Root {
        self.masked_root(output, &mut Steps::new(&mut || ())).unwrap_or_else(|| tokens_root(output))
    }

    /// The same, in `steps`. None if there is no salt.
    pub(crate) fn masked_root(self, output: &[Token], steps: &mut Steps) -> Option<Root> {
        let mut masks = self.masks()?;
        let depth = masked_depth(output.len());
        let floor = depth.min(1);
        let mut nodes = vec![];
        for tokens in output.chunks(STEP_LEAVES * MASKED_LEAF_TOKENS) {
            steps.make_room(tokens.len().div_ceil(MASKED_LEAF_TOKENS) * LEAF_BYTES);
            nodes.extend(Tree::floor_of(&masked_leaves(tokens, &mut masks), floor));
        }
        Some(MASKED.hash(steps.root_above(nodes, floor, depth).as_bytes()))
    }

    /// Opens the leaf that holds the token at `place`.
    pub(crate) fn open(self, output: &[Token], place: usize) -> OutputLeaf {
        let masked = self.masks().map(|mut masks| masked_leaves(output, &mut masks));
        let is_masked = masked.is_some();
        let leaves = masked.as_deref().unwrap_or(bytemuck::cast_slice(output));
        let (leaf_tokens, depth) = shape(is_masked, output.len());
        let index = place / leaf_tokens;
        let path = Tree::new(leaves, depth, 0).path(leaves, index);
        OutputLeaf { is_masked, index: index as u32, bytes: leaf_at(leaves, index), path }
    }

    fn masks(self) -> Option<blake3::OutputReader> {
        (self != Self::default()).then(|| blake3::Hasher::new_keyed(&self.0).finalize_xof())
    }
}

fn masked_depth(tokens: usize) -> u8 {
    depth_for(tokens.div_ceil(MASKED_LEAF_TOKENS) * LEAF_BYTES)
}

/// The tokens in a leaf, and the depth of the tree.
fn shape(is_masked: bool, tokens: usize) -> (usize, u8) {
    match is_masked {
        true => (MASKED_LEAF_TOKENS, masked_depth(tokens)),
        false => (LEAF_BYTES / size_of::<Token>(), TOKEN_DEPTH),
    }
}

/// Each leaf is its tokens, then zeros, and last its mask.
fn masked_leaves(tokens: &[Token], masks: &mut blake3::OutputReader) -> Vec<u8> {
    let groups = tokens.chunks(MASKED_LEAF_TOKENS);
    let mut secret = vec![0; groups.len() * MASK_BYTES];
    charge(Unit::HashedByte, secret.len());
    masks.fill(&mut secret);
    let mut leaves = vec![0; groups.len() * LEAF_BYTES];
    charge(Unit::CopiedByte, leaves.len());
    let contents = groups.zip(secret.chunks_exact(MASK_BYTES));
    for (leaf, (tokens, mask)) in leaves.chunks_exact_mut(LEAF_BYTES).zip(contents) {
        leaf[..size_of_val(tokens)].copy_from_slice(bytemuck::cast_slice(tokens));
        leaf[LEAF_BYTES - MASK_BYTES..].copy_from_slice(mask);
    }
    leaves
}

/// One leaf of an output's tree, with the path that ties it to the claim.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutputLeaf {
    /// Whether the task has a salt. The leaf then holds 16 tokens, and otherwise 32.
    pub is_masked: bool,
    /// Its place among the leaves.
    pub index: u32,
    /// It begins with its tokens.
    pub bytes: Leaf,
    /// Its siblings, from the lowest up.
    pub path: Vec<Root>,
}

/// The tree that an [`OutputLeaf`] is part of. It tells nothing of the leaf's tokens that the claim does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LeafPlace {
    root: Root,
    is_masked: bool,
    depth: u8,
}

impl LeafPlace {
    /// Whether that tree is the output of `len` tokens under `root`.
    pub fn is_in(self, root: Root, len: u32) -> bool {
        self.root == root && self.depth == shape(self.is_masked, len as usize).1
    }
}

impl OutputLeaf {
    /// Its tokens, each with its place. Those past the output's end are padding.
    pub(crate) fn tokens(&self) -> impl Iterator<Item = (u32, Token)> {
        let (leaf_tokens, _) = shape(self.is_masked, 0);
        let first = u64::from(self.index) * leaf_tokens as u64;
        let places = (first..).map_while(|place| u32::try_from(place).ok());
        let tokens = self.bytes.as_chunks().0.iter().copied().map(Token::from_le_bytes);
        places.zip(tokens).take(leaf_tokens)
    }

    /// Where its path leads. None if no output has so long a path.
    pub(crate) fn place(&self) -> Option<LeafPlace> {
        let depth = u8::try_from(self.path.len()).ok();
        let depth = depth.filter(|&depth| depth <= masked_depth(MAX_TOKENS))?;
        let top = climb(&self.bytes, self.index as usize, &self.path);
        let root = if self.is_masked { MASKED.hash(top.as_bytes()) } else { top };
        Some(LeafPlace { root, is_masked: self.is_masked, depth })
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    impl OutputLeaf {
        fn tokens_under(&self, root: Root, len: u32) -> Option<Vec<(u32, Token)>> {
            let tokens = Vec::from_iter(self.tokens().filter(|&(place, _)| place < len));
            (self.place()?.is_in(root, len) && !tokens.is_empty()).then_some(tokens)
        }
    }

    proptest! {
        #[test]
        fn a_leaf_opens_to_its_own_tokens_and_no_altered_one_opens(
            output in vec(1..u32::MAX, 1..5000),
            place in any::<prop::sample::Index>(),
            salt in 0..2u8,
        ) {
            let key = OutputKey::of(Salt([salt; 16]));
            let (root, len) = (key.root(&output), output.len() as u32);
            prop_assert_eq!(root == tokens_root(&output), salt == 0);
            let place = place.index(output.len());
            let leaf = key.open(&output, place);
            let size = if salt == 0 { 32 } else { 16 };
            let expected = (0..).zip(output).skip(place / size * size).take(size);
            prop_assert_eq!(leaf.tokens_under(root, len), Some(expected.collect()));

            let alterations: [fn(&mut OutputLeaf); 5] = [
                |leaf| leaf.index ^= 1,
                |leaf| leaf.index += 1 << leaf.path.len(),
                |leaf| leaf.bytes[0] ^= 1,
                |leaf| leaf.is_masked ^= true,
                |leaf| leaf.path.push(Root::default()),
            ];
            for alter in alterations {
                let mut altered = leaf.clone();
                alter(&mut altered);
                prop_assert_eq!(altered.tokens_under(root, len), None);
            }
        }
    }

    #[test]
    fn equal_tokens_make_other_leaves_so_an_opened_leaf_confirms_no_neighbour() {
        let key = OutputKey::of(Salt([1; 16]));
        let [first, second] = [0, 16].map(|place| key.open(&[7; 32], place));
        assert_ne!(first.bytes, second.bytes);
    }
}
