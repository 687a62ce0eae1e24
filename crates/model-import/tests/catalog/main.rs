//! The catalog from outside: GGUF files and folders, sound and hostile, the hub, and the tokenizers.

mod chat;
mod digest;
mod experts;
mod extras;
mod families;
mod fidelity;
mod folders;
mod hostile;
mod hub;
mod import;
mod mock_hub;
mod precision;
mod saved;
mod specimen;
mod split;
mod text;
