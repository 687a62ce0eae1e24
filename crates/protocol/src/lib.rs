//! The vocabulary that parties and the judge share: what is signed, what is said and what can be
//! asked.
//!
//! Everything that is signed or stored has exactly one encoding, [Borsh](https://borsh.io), so a
//! signature or a hash names a value and not one of its spellings. This crate does no I/O, reads no
//! clock and draws no random numbers.

// A new kind of transaction, or a new state, must not compile until every rule has said what to do
// with it.
#![deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]

mod access;
mod answers;
mod audience;
mod audit;
mod batch;
mod bisection;
mod certificate;
mod chain;
mod charter;
mod claim;
mod claim_summary;
mod contradiction;
mod earlier_order;
mod economics;
mod end_permit;
mod event;
mod fingerprint;
mod least_move;
mod lengths;
mod logprobs;
mod manifest;
mod moves;
mod name;
mod order;
mod outcome;
mod output;
mod pass;
mod payload;
mod payment;
mod query;
mod redemption;
mod refusal;
mod sale;
mod sealed;
mod settings;
mod signed;
mod signed_batch;
mod span;
mod speed;
mod status;
mod step_proof;
mod steps;
mod stops;
mod tariff;
mod transaction;
mod transcript;
mod units;
mod verifier;

pub use access::{Access, Admission, MOST_READERS, ReadRequest, Reader};
pub use answers::Answers;
pub use audience::{Addressed, Audiences, FIRST_CHALLENGERS, Insider, Interest};
pub use audit::{
    AuditStatus, AuditView, Entropy, LONGEST_AUDIT_WAIT_MS, MILLION, MOST_SEAT_LOAD_MS, MOST_SEATS,
    Permit, Reach, ReportView, SeatView, Staffing,
};
pub use batch::Batch;
pub use bisection::{Arities, Bisection, Interval};
pub use certificate::{
    Certificate, CertifiedReceipt, RECEIPT_SIGNERS, ReceiptRoot, ReceiptTree, RootSignature,
};
pub use chain::{
    Head, PROOFS_TABLE, RULES_VERSION, RowHasher, Snapshot, TERMS_PER_EPOCH, is_withheld_row,
};
pub use charter::{Charter, Decision, Edition, Issuer, Retirement};
pub use claim::{CHUNK_TOKENS, Claim, Equivocation, Filing, Receipt, SignedTokens};
pub use claim_summary::{ClaimNote, ClaimSummary, Prefix};
pub use contradiction::{Contradiction, Discrepancy};
pub use earlier_order::EarlierOrder;
pub use economics::Economics;
pub use end_permit::EndPermit;
pub use event::{Event, Topics};
pub use fingerprint::{Cut, Fingerprint};
pub use least_move::LeastMove;
pub use lengths::Lengths;
pub use logprobs::{Logprob, WantedLogprobs};
pub use manifest::{FloorSpeed, Manifest};
pub use moves::{AssertionNo, AssertionView, Dissection, DissectionHash, Move};
pub use name::{AnswerId, BadName, ClusterId, PartyKey, PayloadId};
pub use order::{Order, OrderForm, OrderHeader, PlacedOrder, StopTerms};
pub use outcome::{Effect, Outcome};
pub use output::{OutputKey, OutputLeaf};
pub use pass::{PassLock, PassProof};
pub use payload::packing::{pack_tokens, unpack_tokens};
pub use payload::{MAX_PAYLOAD_BYTES, Origin, Payload, PayloadContext, PayloadFacts, StopFacts};
pub use payment::{Expiry, Payment, Reference};
pub use query::{
    AccountView, AnswerRef, AnswerView, Counts, Funds, GameHistory, GameView, HistoryRound,
    LateServer, Obligation, Overview, OwedMoves, Page, PendingMove, Processes, PurchaseView, Query,
    RecentSales, Record, Refunds, Reply, Scope, Turn,
};
pub use redemption::{Redeemed, Redemption, Window};
pub use refusal::{BadPayload, Fund, Refusal, Retry};
pub use sale::{BusyCause, CROWDING, Decline, Delivery, Lack};
pub use sealed::{Seal, Sealed};
pub use settings::{GameParams, Genesis, REPLICAS};
pub use signed::{Identity, Signable, Signed};
pub use signed_batch::{LoggedBatch, SignedBatch};
pub use span::Span;
pub use speed::Speed;
pub use status::{By, Side, Status, Verdict};
pub use step_proof::{Step, StepProof, Transition};
pub use steps::STEP_TOKENS;
pub use stops::{
    Reasoning, ReasoningStart, StopRule, StopScanner, StopSearch, StopString, StopText, TokenKind,
};
pub use tariff::{CachedPrefix, Tariff};
pub use tollgate_merkle::Root;
pub use tollgate_vm::{Image, MAX_TOKENS, NodeIndex, Salt, Sampling, StepIndex, Task, Token};
pub use transaction::{MAX_TRANSACTION_BYTES, Offer, Total, TrafficClass, Transaction};
pub use transcript::{KeptClaim, Transcript};
pub use units::{AnswerNo, Credits, LogTime, SequenceNo, Work};
pub use verifier::{SignedDigest, Verifier, all_valid};

/// The one encoding of `value`.
pub fn encode(value: &impl borsh::BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}

/// How long [`encode`] would make `value`.
pub fn encoded_len(value: &impl borsh::BorshSerialize) -> usize {
    borsh::object_length(value).expect("counting bytes cannot fail")
}
