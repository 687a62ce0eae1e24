//! What the operator has decided about its models, its issuers and redemptions. No verdict depends on any of it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Credits, LogTime, PartyKey, Refusal, Root, Window};

/// The operator's decisions in force.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Charter {
    /// That of the last [decision](crate::Transaction::Decide).
    pub version: u64,
    /// A model's own name is among these only once it has been described.
    pub editions: Vec<Edition>,
    /// The models that are closed to new sales.
    pub retired: Vec<Retirement>,
    /// Every key that has ever been appointed.
    pub issuers: Vec<Issuer>,
    /// Whether redemptions are taken.
    pub window: Window,
    /// The epoch in which this history began: that of the last restore, salvage or vouch that accepted a loss.
    pub epoch: u64,
    /// Whether the history waits to be [reopened](Decision::Reopen). Log time stands still meanwhile, only the
    /// operator's transactions are taken, and a private market's tokens are given to no key.
    pub is_closed: bool,
    /// How many redemptions have been taken.
    pub redemptions: u64,
}

/// A name under which a model's weights are bought, with the files that go by it. One model may have
/// several, each with a chat template of its own, and the same servers sell them all.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Edition {
    /// The model's own name, or one that no model has.
    pub name: String,
    /// The model's root.
    pub model: Root,
    /// As in a [manifest](crate::Manifest::tokenizer).
    pub tokenizer: Root,
    /// Where its files are, such as `hf:ORG/NAME@COMMIT`. It may be empty.
    pub source: String,
}

/// A model that is closed to new sales.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Retirement {
    /// The model's root.
    pub model: Root,
    /// Its offers went at once. Claims are taken until this time, so that runs under way are paid.
    pub closes_at: LogTime,
}

/// A key that may issue credits, and has no other power.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Issuer {
    /// The key.
    pub key: PartyKey,
    /// The most that `issued` may come to.
    pub cap: Credits,
    /// All that it has ever issued.
    pub issued: Credits,
}

/// One change to the [`Charter`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Decision {
    /// Adds an edition, or replaces the one of that name. A name keeps its weights for good.
    Describe(Edition),
    /// Closes a model to new sales, or opens it again.
    Retire {
        /// The model's root.
        model: Root,
        /// Whether it is to be closed.
        is_retired: bool,
    },
    /// Appoints an issuer, or changes its cap. A cap of zero revokes it.
    Appoint {
        /// The issuer, which gets an account if it has none.
        key: PartyKey,
        /// The most that it may ever issue, with what it has issued so far.
        cap: Credits,
    },
    /// Opens or closes redemptions.
    Window {
        /// The [charter's](Charter::epoch).
        epoch: u64,
        /// Whether they are to be taken.
        is_open: bool,
    },
    /// Lets a new history trade. The operator has confirmed who may read and issue in it, and has had
    /// the redemptions that it paid [burned again](crate::Transaction::Reburn).
    Reopen {
        /// The [charter's](Charter::epoch).
        epoch: u64,
    },
}

impl Charter {
    /// The most editions, and the most issuers. The charter is saved and sent whole.
    pub const MOST_ENTRIES: usize = 1024;

    /// The edition with this `name`.
    pub fn edition(&self, name: &str) -> Option<&Edition> {
        self.editions.iter().find(|edition| edition.name == name)
    }

    /// When claims on `model` end, if it is retired.
    pub fn closes_at(&self, model: Root) -> Option<LogTime> {
        self.retired.iter().find(|it| it.model == model).map(|it| it.closes_at)
    }

    /// The issuer with this `key`, even if it has been revoked.
    pub fn issuer(&self, key: PartyKey) -> Option<&Issuer> {
        self.issuers.iter().find(|issuer| issuer.key == key)
    }

    /// Whether `decision` would change nothing.
    pub fn has(&self, decision: &Decision) -> bool {
        match *decision {
            Decision::Describe(ref edition) => self.edition(&edition.name) == Some(edition),
            Decision::Retire { model, is_retired } => self.closes_at(model).is_some() == is_retired,
            Decision::Reopen { epoch } => epoch == self.epoch && !self.is_closed,
            Decision::Window { epoch, is_open } => {
                (epoch, if is_open { Window::Open } else { Window::Closed })
                    == (self.epoch, self.window)
            }
            Decision::Appoint { key, cap } => {
                self.issuer(key).map_or(Credits::ZERO, |issuer| issuer.cap) == cap
            }
        }
    }
}

impl Issuer {
    /// How much more it may issue.
    pub fn left(&self) -> Credits {
        self.cap - self.issued.min(self.cap)
    }
}

impl Decision {
    pub(crate) fn check(&self) -> Result<(), Refusal> {
        match self {
            Self::Describe(Edition { name, source, .. })
                if !(1..=64).contains(&name.len()) || source.len() > 320 =>
            {
                Err(Refusal::malformed("a name is 1 to 64 bytes long, and a source 320 at most"))
            }
            Self::Describe(_)
            | Self::Retire { .. }
            | Self::Appoint { .. }
            | Self::Window { .. }
            | Self::Reopen { .. } => Ok(()),
        }
    }
}
