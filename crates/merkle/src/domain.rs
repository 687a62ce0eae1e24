//! Keyed BLAKE3, one input at a time or many side by side.

use blake3::IncrementCounter;
use blake3::platform::{Platform, words_from_le_bytes_32};
use bytemuck::Zeroable;
use tollgate_meter::charge_hashes;

use crate::Root;

// The flags of the BLAKE3 specification, section 2.2.
const CHUNK_START: u8 = 1 << 0;
const CHUNK_END: u8 = 1 << 1;
const ROOT: u8 = 1 << 3;
const KEYED_HASH: u8 = 1 << 4;

/// Inputs handed over in one call: a multiple of every SIMD width.
const BATCH: usize = 16;

/// A kind of thing that is hashed. Each has its own key, so that none can pass for another.
#[derive(Clone, Copy, Debug)]
pub struct Domain([u8; blake3::KEY_LEN]);

impl Domain {
    /// The domain whose key is `name`, padded with zeros.
    pub const fn new(name: &str) -> Self {
        let mut key = [0; blake3::KEY_LEN];
        key.split_at_mut(name.len()).0.copy_from_slice(name.as_bytes());
        Self(key)
    }

    /// The hash of one input.
    pub fn hash(&self, input: &[u8]) -> Root {
        charge_hashes(1, input.len());
        Root::from(*blake3::keyed_hash(&self.0, input).as_bytes())
    }

    /// [`Domain::hash`] of each input, one in each SIMD lane.
    ///
    /// BLAKE3's documented interface spreads only one long input over the lanes, which is no use
    /// to a tree with short leaves. A step proof is checked without it.
    pub fn hash_each<const N: usize>(&self, inputs: &[[u8; N]]) -> Vec<Root> {
        let mut roots = Vec::with_capacity(inputs.len());
        self.append_hashes(inputs, &mut roots);
        roots
    }

    /// [`Domain::hash_each`], onto the end of `roots`.
    pub(crate) fn append_hashes<const N: usize>(&self, inputs: &[[u8; N]], roots: &mut Vec<Root>) {
        let start = roots.len();
        roots.resize(start + inputs.len(), Root::zeroed());
        self.hash_into(inputs, &mut roots[start..]);
    }

    /// [`Domain::hash_each`], into as many `roots`.
    pub(crate) fn hash_into<const N: usize>(&self, inputs: &[[u8; N]], roots: &mut [Root]) {
        const { assert!(N.is_multiple_of(blake3::BLOCK_LEN) && N <= blake3::CHUNK_LEN) };
        charge_hashes(inputs.len(), N);
        let (platform, key) = (Platform::detect(), words_from_le_bytes_32(&self.0));
        let hash = |lanes: &[&[u8; N]], roots: &mut [Root]| {
            let (last, roots) = (CHUNK_END | ROOT, bytemuck::cast_slice_mut(roots));
            let counter = IncrementCounter::No;
            platform.hash_many(lanes, &key, 0, counter, KEYED_HASH, CHUNK_START, last, roots);
        };
        let (batches, rest) = inputs.as_chunks::<BATCH>();
        let (outputs, last_roots) = roots.as_chunks_mut::<BATCH>();
        batches.iter().zip(outputs).for_each(|(batch, roots)| hash(&batch.each_ref(), roots));
        if let Some(first) = rest.first() {
            // Seven inputs would go as four and three ones, each of which takes as long as eight.
            let width = platform.simd_degree().min(rest.len().next_power_of_two());
            let mut lanes = [first; BATCH];
            lanes.iter_mut().zip(rest).for_each(|(lane, input)| *lane = input);
            let mut hashes = [Root::zeroed(); BATCH];
            hash(&lanes[..rest.len().next_multiple_of(width)], &mut hashes);
            last_roots.copy_from_slice(&hashes[..rest.len()]);
        }
    }
}
