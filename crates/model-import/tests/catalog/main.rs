//! The catalog from outside: GGUF files, sound and hostile, and the tokenizers.

mod chat;
mod digest;
mod families;
mod fidelity;
mod hostile;
mod import;
mod specimen;
mod split;
mod text;
