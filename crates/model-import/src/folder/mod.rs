//! A model as Hugging Face's `transformers` saves it: `config.json`, safetensors and a tokenizer.
//!
//! Nothing here knows how a model runs. The configuration is restated in GGUF's keys, and the tensors are
//! only located, so that `reader` serves both formats.

pub(crate) mod config;
pub(crate) mod files;
mod needs;
pub(crate) mod quantised;
pub(crate) mod shards;
