//! Who may read an answer's tokens.
//!
//! In a *private* market, which is the default, the judge gives them to the answer's buyer, its server, that
//! server's standby, and the *readers* whom the operator has admitted. A buyer may publish an answer to all.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{AnswerNo, LogTime, PartyKey, Signable};

/// The most keys that an operator can ever admit. The judge remembers those that were removed too.
pub const MOST_READERS: usize = 65_536;

/// What the operator has decided about one key's reading.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Admission {
    /// Higher than that of the last decision about this key. With none so far, that is 0.
    pub version: u64,
    /// If so, the key may read every answer. If not, it leaves its seats. It can still read the answers on
    /// which it has a game in play or owes an audit.
    pub is_admitted: bool,
}

/// A key that the operator has admitted or removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reader {
    /// The key.
    pub key: PartyKey,
    /// The last decision about it.
    pub admission: Admission,
}

/// Whether one key may read answers that are not its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Access {
    /// Whether the market was [made public](crate::Transaction::MakePublic).
    pub is_public: bool,
    /// The operator's last decision about the key.
    pub admission: Admission,
}

impl Access {
    /// Whether the key may read every answer.
    pub fn reads_all(self) -> bool {
        self.is_public || self.admission.is_admitted
    }
}

/// Asks for one transcript with its signer's rights. A gateway needs this, since it has one connection for all
/// its users. Whoever holds a signed one can read that answer until it expires, so it is sent only to replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadRequest {
    /// The answer.
    pub answer: AnswerNo,
    /// After this it is refused as [late](crate::Refusal::Late).
    pub expires_at: LogTime,
}

impl Signable for ReadRequest {
    const PURPOSE: &'static str = "tollgate 1 read request";
}
