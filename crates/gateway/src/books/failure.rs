//! Telling a job that has failed for its own data from a store that fails.

use rusqlite::ErrorCode::{ConstraintViolation, TooBig, TypeMismatch};

/// The context of an error that a job has returned.
#[derive(Debug, thiserror::Error)]
#[error("in a job")]
pub struct InJob;

/// The database has gone silent.
#[derive(Debug, thiserror::Error)]
#[error("the database has not answered in time")]
pub struct TimedOut;

/// The same error, from opening a store. No job is at fault, whatever a statement has said.
pub fn of_store(error: anyhow::Error) -> anyhow::Error {
    if is_jobs_own(&error) { anyhow::anyhow!("{error:#}") } else { error }
}

/// Whether other jobs can succeed beside the one that has caused `error`. Its transaction has then been rolled back.
pub fn is_jobs_own(error: &anyhow::Error) -> bool {
    if let Some(error) = error.downcast_ref::<tokio_postgres::Error>() {
        // Bad data, a broken constraint, or a value that is too large. These may show only at the commit.
        return error.code().is_some_and(|it| ["22", "23", "54"].contains(&&it.code()[..2]));
    }
    let code = error.downcast_ref().and_then(rusqlite::Error::sqlite_error_code);
    error.is::<InJob>()
        && !error.is::<TimedOut>()
        && code.is_none_or(|it| matches!(it, ConstraintViolation | TooBig | TypeMismatch))
}
