//! Whole games on a real model, against the real rules.

mod attacks;
mod edits;
mod formats;
mod lies;
mod outlook;
mod plays;
mod steering;
mod table;
mod transcripts;
