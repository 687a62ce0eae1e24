//! Text from a stream of tokens, which may split a character between them.

use tollgate_vm::Token;

use super::{TextError, Tokenizer};

/// Turns one answer's tokens into text as they arrive.
#[derive(Debug, Default)]
pub struct Decoder {
    /// The start of a character whose end has not come yet.
    unfinished: Vec<u8>,
}

impl Decoder {
    /// The text that `token` completes, perhaps none. Bytes that can never be UTF-8 become U+FFFD.
    pub fn push(&mut self, tokenizer: &Tokenizer, token: Token) -> Result<String, TextError> {
        self.unfinished.extend_from_slice(tokenizer.piece(token)?);
        let tail = self.unfinished.utf8_chunks().last().map_or(&[][..], |chunk| chunk.invalid());
        let may_continue = str::from_utf8(tail).is_err_and(|error| error.error_len().is_none());
        let ready = self.unfinished.len() - if may_continue { tail.len() } else { 0 };
        let text = String::from_utf8_lossy(&self.unfinished[..ready]).into_owned();
        self.unfinished.drain(..ready);
        Ok(text)
    }

    /// What is left when the answer ends: U+FFFD if that was inside a character, else nothing.
    pub fn finish(self) -> String {
        String::from_utf8_lossy(&self.unfinished).into_owned()
    }
}
