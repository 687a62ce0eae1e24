//! The user's side of a purchase.
//!
//! [`buyer`] turns token ids into a checked receipt, and knows nothing of text or HTTP.
//! [`directory`] chooses its servers. [`openai`] puts the OpenAI API in front of both. All
//! three act for the user and trust no server. [`books`] holds all that must outlast a restart.
//! [`role`] is the process, which serves the holders of
//! [`api_keys`].

pub mod api_keys;
pub mod books;
pub mod buyer;
pub mod directory;
#[allow(dead_code)]
mod disk;
#[allow(dead_code, unused_imports, reason = "the imports that use it follow")]
mod earlier_files;
#[allow(dead_code)]
mod file_log;
pub mod openai;
pub mod role;
mod twin_file;
mod watchdog;

pub use books::{Folders, Webhook};
