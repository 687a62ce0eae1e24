//! Random draws that a seed and a subject fix for good, so that a cheater need remember nothing.

/// A stream of draws.
pub struct Rng(blake3::OutputReader);

impl Rng {
    /// The generator for one `subject`. Those for any other are independent.
    pub fn new(seed: u64, subject: &[&[u8]]) -> Self {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&seed.to_le_bytes());
        for part in subject {
            hasher.update(&part.len().to_le_bytes()).update(part);
        }
        Self(hasher.finalize_xof())
    }

    /// `N` bytes.
    pub fn bytes<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        self.0.fill(&mut bytes);
        bytes
    }

    /// A number from 0 up to `end`, which is not 0, and never `end` itself.
    pub fn below(&mut self, end: u32) -> u32 {
        (u64::from_le_bytes(self.bytes()) % u64::from(end)) as u32
    }

    /// A number below `end` other than `not`.
    pub fn other_than(&mut self, not: u32, end: u32) -> u32 {
        (not + 1 + self.below(end - 1)) % end
    }

    /// One of `choices`, of which there are some.
    pub fn choose<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u32) as usize]
    }
}
