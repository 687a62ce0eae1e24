//! The catalog from outside: GGUF files and folders, sound and hostile, the hub, and the tokenizers.

mod chat;
mod digest;
mod families;
mod fidelity;
mod folders;
mod hostile;
mod hub;
mod import;
mod mock_hub;
mod saved;
mod specimen;
mod split;
mod text;
