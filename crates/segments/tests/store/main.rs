//! The store as a replica uses it.

mod crashes;
mod damage;
mod fixtures;
mod space;
