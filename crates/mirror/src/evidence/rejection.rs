//! How the check of a file of evidence fails.

use std::io;

use tollgate_rules::FORMAT;

/// Why a file proves nothing.
#[derive(Debug, thiserror::Error)]
pub enum Rejection {
    /// It is damaged, or the scratch space has failed.
    #[error("it cannot be read: {0}")]
    Unreadable(#[from] io::Error),
    /// Another version of the rules would come to other results.
    #[error(
        "it is for version {0} of the rules, and this release has {FORMAT}; use the release that wrote it"
    )]
    OtherRules(u32),
    /// A signature is false, or of another cluster.
    #[error("it holds a signature that is not that of a replica of this cluster")]
    BadSignature,
    /// It has been altered, or a part is missing.
    #[error("{0}")]
    Unsound(&'static str),
    /// It is whole, and shows the judge doing right.
    #[error("what the replicas have signed there is right")]
    Innocent,
}
