//! The digest by which a manifest names its model's tokenizer.
//!
//! Judges keep it for good, so what goes into it must not change from one release to the next.

use tollgate_merkle::Root;

/// Each part goes in after its length, so no two sequences of parts give the same bytes.
pub(super) struct Digest(blake3::Hasher);

impl Digest {
    /// Each `kind` of tokenizer has its own sequence of parts.
    pub fn of(kind: &str) -> Self {
        Self(blake3::Hasher::new_derive_key("tollgate 1 tokenizer")).text(kind)
    }

    pub fn text(self, text: impl AsRef<[u8]>) -> Self {
        self.texts(&[text])
    }

    pub fn texts(mut self, texts: &[impl AsRef<[u8]>]) -> Self {
        self.length(texts.len());
        for text in texts {
            self.length(text.as_ref().len());
            self.0.update(text.as_ref());
        }
        self
    }

    pub fn numbers(self, numbers: &[u32]) -> Self {
        self.text(Vec::from_iter(numbers.iter().flat_map(|number| number.to_le_bytes())))
    }

    pub fn finish(self) -> Root {
        Root::from(*self.0.finalize().as_bytes())
    }

    fn length(&mut self, length: usize) {
        self.0.update(&(length as u64).to_le_bytes());
    }
}
