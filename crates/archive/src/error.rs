//! How a use of the archive fails.

/// Why the archive cannot be written or read.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// SQLite has failed.
    #[error("the archive has failed: {0}")]
    Database(#[source] rusqlite::Error),
    /// Its files are not as they were written.
    #[error(
        "the archive is damaged; stop the mirror, move archive.sqlite and the files beside it with \
         that name aside, and the mirror starts another"
    )]
    Damaged,
    /// Its directory or its thread could not be made.
    #[error("the archive has failed: {0}")]
    Io(#[from] std::io::Error),
    /// No mirror has written to the directory.
    #[error("there is no archive yet; start a mirror with this data directory")]
    Absent,
    /// It was written for another cluster, or in another format.
    #[error(
        "the archive belongs to another cluster or version; use its cluster file, and run \
         `tollgate upgrade` if an earlier release wrote it. Or else move the directory aside and keep it, since it may hold the last \
         copy of games that the judge has pruned"
    )]
    Foreign,
    /// An earlier write has failed, for this reason.
    #[error("{1}")]
    Stopped(std::io::ErrorKind, String),
}

impl Error {
    /// Tells a lack of room, a write that may have failed for that, and another's lock from damage.
    pub fn kind(&self) -> std::io::ErrorKind {
        use std::io::ErrorKind;

        use rusqlite::ErrorCode;
        match self {
            Self::Database(error) => match error.sqlite_error_code() {
                Some(ErrorCode::DiskFull) => ErrorKind::StorageFull,
                Some(ErrorCode::SystemIoFailure | ErrorCode::CannotOpen) => ErrorKind::WriteZero,
                Some(ErrorCode::DatabaseBusy | ErrorCode::FileLockingProtocolFailed) => {
                    ErrorKind::ResourceBusy
                }
                _ => ErrorKind::Other,
            },
            Self::Io(error) => error.kind(),
            Self::Stopped(kind, _) => *kind,
            Self::Absent | Self::Damaged | Self::Foreign => ErrorKind::Other,
        }
    }
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        match error.sqlite_error_code() {
            Some(rusqlite::ErrorCode::DatabaseCorrupt) => Self::Damaged,
            Some(rusqlite::ErrorCode::NotADatabase) => Self::Foreign,
            _ => Self::Database(error),
        }
    }
}

impl From<Error> for std::io::Error {
    fn from(error: Error) -> Self {
        Self::new(error.kind(), error)
    }
}

/// What a use of the archive comes to.
pub type Result<T> = std::result::Result<T, Error>;
