//! What replicas are accused of, and who is at fault if that is so.

use std::collections::BTreeSet;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tollgate_protocol::{Genesis, Head, Root, Signable, Signed, Snapshot};

use super::rejection::Rejection;
use crate::quorum::QUORUM;

/// Whether two heads name the same point of the same log, whatever their results.
pub fn is_same_log(a: &Head, b: &Head) -> bool {
    (a.number, a.term, a.index, a.log) == (b.number, b.term, b.index, b.log)
}

/// Whether no one log can have both heads. Along a log, numbers and indexes rise and terms never fall.
pub fn is_fork(a: &Head, b: &Head) -> bool {
    let (earlier, later) = if a.number <= b.number { (a, b) } else { (b, a) };
    match earlier.number == later.number {
        true => !is_same_log(a, b),
        false => earlier.index >= later.index || earlier.term > later.term,
    }
}

/// A `base` with no signatures is where the chain starts: the genesis, or the state that an upgrade has made.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Charge {
    /// The two sides have signed different logs.
    Fork { sides: [Vec<Signed<Head>>; 2] },
    /// The entries from the hash `log` to these heads include one that fails a check.
    Forgery { log: Root, heads: Vec<Signed<Head>> },
    /// The entries lead from `base` to none of these heads.
    Results { base: Vec<Signed<Snapshot>>, heads: Vec<Signed<Head>> },
    /// The entries lead from `base` to none of these snapshots.
    Rows { base: Vec<Signed<Snapshot>>, snapshots: Vec<Signed<Snapshot>> },
    /// These heads cannot be of the same log as the snapshot's.
    ForkFromSnapshot { snapshot: Vec<Signed<Snapshot>>, heads: Vec<Signed<Head>> },
}

/// A way to break the rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// Two logs have been signed. A rollback is one too, as soon as it is followed by an entry.
    Fork,
    /// The same, where the operator has given entries up in between. Nobody is at fault.
    Restore,
    /// The log holds a transaction that its party did not sign, or that fails another check.
    ForgedEntry,
    /// An outcome, an event or the ledger is not what the rules make of the log.
    WrongResult,
    /// A snapshot's rows are not.
    WrongState,
}

/// What a file of evidence proves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    /// What was done.
    pub kind: Kind,
    /// It was done at this entry or before it.
    pub entry: u64,
    /// The replicas that have signed it. One that took a snapshot may not have seen a [forged entry](Kind::ForgedEntry).
    pub at_fault: BTreeSet<usize>,
    /// If the proof rests on the word of a quorum, those replicas. Either all of them are at fault, or
    /// all of `at_fault` are.
    pub unless: BTreeSet<usize>,
    /// The replicas whose signatures show a [restore](Kind::Restore).
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub signers: BTreeSet<usize>,
}

impl Charge {
    pub fn base(&self) -> Option<&[Signed<Snapshot>]> {
        match self {
            Self::Fork { .. } | Self::ForkFromSnapshot { .. } | Self::Forgery { .. } => None,
            Self::Results { base, .. } | Self::Rows { base, .. } => Some(base),
        }
    }

    /// The head at which its entries end, if it needs any.
    pub fn end(&self) -> Option<Head> {
        match self {
            Self::Fork { .. } | Self::ForkFromSnapshot { .. } => None,
            Self::Forgery { heads, .. } | Self::Results { heads, .. } => Some(heads.first()?.body),
            Self::Rows { snapshots, .. } => Some(snapshots.first()?.body.head),
        }
    }

    pub fn last_entry(&self) -> Option<u64> {
        self.end().map(|head| head.index)
    }

    /// Checks the signatures, and says what follows if the rows and the entries bear the charge out.
    pub fn finding(&self, genesis: &Genesis) -> Result<Finding, Rejection> {
        let (kind, at_fault) = match self {
            Self::Fork { sides: [one, other] } => {
                return fork(side(genesis, one)?, side(genesis, other)?);
            }
            Self::ForkFromSnapshot { snapshot, heads } => {
                let signers = signers(genesis, snapshot, Snapshot::eq)?;
                return fork((signers, snapshot[0].body.head), side(genesis, heads)?);
            }
            Self::Forgery { heads, .. } => {
                (Kind::ForgedEntry, signers(genesis, heads, is_same_log)?)
            }
            Self::Results { heads, .. } => {
                (Kind::WrongResult, signers(genesis, heads, is_same_log)?)
            }
            Self::Rows { snapshots, .. } => {
                (Kind::WrongState, signers(genesis, snapshots, |a, b| a.head == b.head)?)
            }
        };
        let mut unless = BTreeSet::new();
        if let Some(base) = self.base().filter(|base| !base.is_empty()) {
            unless = signers(genesis, base, Snapshot::eq)?;
            if unless.len() < QUORUM {
                return Err(Rejection::Unsound(
                    "fewer than three replicas have signed its snapshot",
                ));
            }
            // One that has signed the base too has contradicted itself.
            if at_fault.is_subset(&unless) {
                unless.clear();
            }
        }
        Ok(Finding {
            kind,
            entry: self.last_entry().unwrap_or(0),
            at_fault,
            unless,
            signers: [].into(),
        })
    }
}

/// One side of a fork: some replicas, and the head that they have signed.
type Side = (BTreeSet<usize>, Head);

fn side(genesis: &Genesis, heads: &[Signed<Head>]) -> Result<Side, Rejection> {
    Ok((signers(genesis, heads, is_same_log)?, heads[0].body))
}

/// Two quorums share a replica, which has then signed both logs. Fewer signers may share none, and it
/// is then their word against a quorum's.
fn fork((one, a): Side, (other, b): Side) -> Result<Finding, Rejection> {
    if !is_fork(&a, &b) {
        return Err(Rejection::Innocent);
    }
    let (at_fault, unless) = match &one & &other {
        both if !both.is_empty() => (both, BTreeSet::new()),
        _ if one.len() >= QUORUM => (other, one),
        _ if other.len() >= QUORUM => (one, other),
        _ => return Err(Rejection::Unsound("it does not show which of its signers is at fault")),
    };
    let entry = a.index.max(b.index);
    let restore = Finding {
        kind: Kind::Restore,
        entry,
        at_fault: [].into(),
        unless: [].into(),
        signers: [].into(),
    };
    Ok(match a.epoch() == b.epoch() {
        true => Finding { kind: Kind::Fork, at_fault, unless, ..restore },
        false => Finding { signers: at_fault, ..restore },
    })
}

/// The replicas that have signed, if there are some and they have all signed `alike`.
fn signers<T: Signable>(
    genesis: &Genesis,
    signatures: &[Signed<T>],
    alike: impl Fn(&T, &T) -> bool,
) -> Result<BTreeSet<usize>, Rejection> {
    let first = signatures.first().ok_or(Rejection::Unsound("it lacks a signature"))?;
    let signers = signatures.iter().map(|signed| genesis.replica_that_signed(signed));
    let signers = signers.collect::<Option<_>>().ok_or(Rejection::BadSignature)?;
    match signatures.iter().all(|signed| alike(&first.body, &signed.body)) {
        true => Ok(signers),
        false => Err(Rejection::Unsound("its signatures are on different things")),
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = |replicas: &BTreeSet<usize>| {
            let numbers = Vec::from_iter(replicas.iter().map(usize::to_string)).join(", ");
            format!("{} {numbers}", if replicas.len() == 1 { "replica" } else { "replicas" })
        };
        let what = match self.kind {
            Kind::Fork => "Two different logs have been signed: a fork or a rollback",
            Kind::Restore => {
                "A restore, a salvage or a vouch has undone entries that had been signed"
            }
            Kind::ForgedEntry => "The signed log holds a forged or malformed act",
            Kind::WrongResult => "A signed verdict, outcome or balance is not what the rules give",
            Kind::WrongState => "A signed snapshot is not the state that the rules give",
        };
        let (entry, signers) = (self.entry, names(&(&self.at_fault | &self.signers)));
        // Each replica checks an entry before it stores it, but signs a snapshot's heads too.
        if self.kind == Kind::ForgedEntry {
            let doubt = "One that was sent a snapshot may never have seen it";
            return write!(f, "{what}, by entry {entry}. Signed by {signers}. {doubt}.");
        }
        if self.kind == Kind::Restore {
            let excuse = "No replica did wrong, if the operator gave those entries up";
            return write!(f, "{what}, by entry {entry}. Signed by {signers}. {excuse}.");
        }
        write!(f, "{what}, by entry {entry}. At fault: {signers}")?;
        match self.unless.is_empty() {
            true => write!(f, "."),
            false => write!(f, ", unless {} have all lied.", names(&self.unless)),
        }
    }
}

#[test]
fn a_fork_is_blamed_on_its_signers_and_a_restore_is_not() {
    for (kind, is_blamed) in [(Kind::Fork, true), (Kind::Restore, false)] {
        let said = Finding {
            kind,
            entry: 9,
            at_fault: [1, 2].into(),
            unless: [].into(),
            signers: [].into(),
        }
        .to_string();
        assert!(said.contains("replicas 1, 2"), "{said}");
        assert_eq!(said.contains("At fault"), is_blamed, "{said}");
    }
}
