//! Where a replica keeps *payloads*: the prompts and outputs that travel beside the log.
//!
//! A payload arrives before its claim is in the log, so at first it is known only by its [`Id`].
//! It goes through these steps:
//!
//! | When | Call | Effect |
//! |---|---|---|
//! | It arrives | [`Store::append`], [`Store::flush`] | It is a record in a segment file, and in a table in memory |
//! | Its claim is appended to the log | [`Store::hold`] | It stays in that table until a checkpoint has passed the entry |
//! | Its claim is accepted | [`Store::bind`] | An index on disk leads from the answer's number to the record |
//! | Before each checkpoint | [`Store::sync`] | The index is durable |
//! | After each checkpoint | [`Store::collect`] | Segments that are mostly dead are deleted, and what lives in them is copied |
//!
//! A start reads only the records that were in the table. The entries after the checkpoint are then
//! applied again, and bind them again. So a crash between any two steps loses nothing that was flushed.
//!
//! The store never checks that an id fits its content. Its checksums find accidents, and not forgeries.
//! `journal/decisions/segments.md` has the reasons for this design.

mod files;
mod index;
mod packed;
mod recent;
mod record;
mod store;
mod summary;
mod writer;

pub use self::files::Files;
pub use self::files::directory::Directory;
pub use self::files::memory::MemoryFiles;
pub use self::packed::{Packed, Unpacked};
pub use self::record::Id;
pub use self::store::scrub::Scrubbed;
pub use self::store::upkeep::Live;
pub use self::store::{Config, Lookup, Presence, Store};
