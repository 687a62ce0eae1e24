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
mod disk;
mod earlier_files;
pub mod openai;
pub mod role;

pub use books::{Folders, Webhook};
