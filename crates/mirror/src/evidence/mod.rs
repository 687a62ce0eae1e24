//! Files that prove a deviation to someone who has only the cluster file.
//!
//! | Charge | The file holds | It is checked by |
//! |---|---|---|
//! | a fork or a rollback | two signed heads | seeing that no one log has both |
//! | a forged entry | a signed head, and the stretch before it | the checks that need no state |
//! | wrong results or rows | a signed head or snapshot, a signed base, and the entries between | running them |
//!
//! A file is [`MAGIC`], the version of the rules, and then frames: the charge, the base's rows if it has
//! a base, and the entries if it needs any.

mod charge;
mod header;
mod rejection;
mod verify;

pub use self::charge::{Charge, Finding, Kind, is_fork, is_same_log};
pub use self::header::{MAGIC, write_header};
pub use self::rejection::Rejection;
pub use self::verify::verify;
