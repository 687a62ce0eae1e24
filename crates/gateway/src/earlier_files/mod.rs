//! Reads the files in which earlier releases kept what is now in the gateway's database. All of this blocks.

mod logs;

pub use self::logs::{logged_files, twin_copies};
