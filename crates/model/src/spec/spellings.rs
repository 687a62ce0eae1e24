//! The bytes that each token stands for, as the weights hold them. An automaton reads bytes, so with
//! these under the model's root an order need say nothing of the vocabulary.

use tollgate_vm::Token;

/// The longest spelling. A longer token has none, and so no automaton allows it.
pub const MAX_SPELLING: usize = 31;

/// A token's length in bytes, and then those bytes.
pub type Spelling = [u8; MAX_SPELLING + 1];

/// The low bits of a trie's entry are its byte, and the next are how many bytes come before that.
pub const DEPTH_SHIFT: u32 = 8;
/// The rest is the token that ends there, plus one. It is 0 if none does.
pub const TOKEN_SHIFT: u32 = 13;

/// The same spellings in two forms.
#[derive(Clone, Copy, Debug)]
pub struct Spellings<'a> {
    /// By token.
    pub by_token: &'a [Spelling],
    /// A trie of them all, each entry after its parent and before its parent's next child. Zeros follow.
    pub trie: &'a [u32],
}

impl<'a> Spellings<'a> {
    /// The bytes of `token`. One outside the vocabulary counts as the last in it.
    pub fn of(&self, token: Token) -> &'a [u8] {
        let [len, bytes @ ..] = &self.by_token[(token as usize).min(self.by_token.len() - 1)];
        &bytes[..usize::from(*len).min(MAX_SPELLING)]
    }
}

/// The room in the trie. The first 256 tokens get an entry each, as single bytes need, and others get three.
pub fn trie_entries(vocabulary: usize) -> usize {
    vocabulary + 2 * vocabulary.saturating_sub(256)
}

/// Both forms for a `vocabulary` that starts with `texts`. The longest are left out until the trie fits.
pub fn tabulate(texts: &[Box<[u8]>], vocabulary: usize) -> (Vec<Spelling>, Vec<u32>) {
    let mut sorted: Vec<(&[u8], Token)> =
        texts.iter().map(AsRef::as_ref).take(vocabulary).zip(0..).collect();
    sorted.sort_unstable();
    let mut trie = Vec::new();
    for longest in (1..=MAX_SPELLING).rev() {
        sorted.retain(|(text, _)| (1..=longest).contains(&text.len()));
        trie = trie_of(&sorted);
        if trie.len() <= trie_entries(vocabulary) {
            break;
        }
    }
    trie.resize(trie_entries(vocabulary), 0);
    let mut by_token = vec![Spelling::default(); vocabulary];
    for (text, token) in sorted {
        let [len, bytes @ ..] = &mut by_token[token as usize];
        *len = text.len() as u8;
        bytes[..text.len()].copy_from_slice(text);
    }
    (by_token, trie)
}

fn trie_of(sorted: &[(&[u8], Token)]) -> Vec<u32> {
    let mut trie = Vec::new();
    let mut previous: &[u8] = &[];
    for &(text, token) in sorted {
        let last = text.len() - 1;
        // Two tokens may have one spelling, and each needs an entry.
        let shared = text[..last].iter().zip(previous).take_while(|(a, b)| a == b).count();
        trie.extend((shared..=last).map(|depth| {
            let ending = if depth == last { token + 1 } else { 0 };
            ending << TOKEN_SHIFT | (depth as u32) << DEPTH_SHIFT | u32::from(text[depth])
        }));
        previous = text;
    }
    trie
}
