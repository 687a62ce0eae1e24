//! Audits, laid over a run of another kind.

use std::time::Duration;

use tollgate_adversary::Shirk;
use tollgate_protocol::{Identity, MILLION, PartyKey};
use tollgate_rules::seat_bond;

use super::{Kind, Scenario};
use crate::rng::SharedRng;
use crate::world::Node;

/// How long a buyer waits for the audit that it has ordered.
pub const BUYERS_PATIENCE: Duration = Duration::from_secs(15);

/// Who takes seats, and how they behave.
#[derive(Clone, Copy, Debug, Default)]
pub struct Auditing {
    /// Otherwise every honest watcher takes one, and takes it again if it is lost.
    pub has_no_honest_seat: bool,
    /// Whether honest watchers check nothing but their audits, as in a flood.
    pub is_audits_only: bool,
    /// Whether one of the mob sits. It passes right answers, and throws its games on wrong ones.
    pub has_mob_seat: bool,
    /// What the mob's last identity does with its seat. That one does nothing else.
    pub shirk: Option<Shirk>,
}

impl Auditing {
    /// The kind of run that the audits of this seed are laid over.
    pub(super) fn base(seed: u64) -> Kind {
        use Kind::{Deadlines, Faults, Siege, Standby};
        let kinds = [Faults, Faults, Faults, Faults, Standby, Deadlines, Deadlines, Siege];
        SharedRng::new(seed, "audited kind").choose(&kinds)
    }
}

impl Scenario {
    /// The one seat that may pass a wrong answer, since its server tells it how.
    pub fn accomplice(&self) -> Option<PartyKey> {
        let Some(Shirk::Accomplice) = self.auditing?.shirk else { return None };
        self.identities(Node::MOB).last().map(Identity::key)
    }

    /// A run of this `kind`, which is one with audits.
    pub(super) fn with_audits(seed: u64, kind: Kind) -> Self {
        let has_amendments = kind == Kind::Amendments;
        let base = if has_amendments { Kind::Faults } else { Auditing::base(seed) };
        let mut scenario = Self { has_amendments, ..Self::draw(seed, base) };
        scenario.add_audits();
        scenario
    }

    pub(super) fn add_audits(&mut self) {
        let rng = SharedRng::new(self.seed, "audits");
        let terms = &mut self.genesis.terms;
        terms.audit_share_ppm = rng.choose(&[0, MILLION / 3, MILLION, MILLION]);
        terms.audit_wait_ms = rng.choose(&[0, 20_000]);
        self.watcher_stake += seat_bond(*terms, &self.manifest);
        if self.party_machine.is_some() {
            // A machine has its speed for one key, and no two keys have the same audits.
            self.watchers = vec![Node::WATCHERS[0]];
        }
        for errand in &mut self.errands {
            errand.purchase.audit = rng.one_in(4).then_some(BUYERS_PATIENCE);
        }
        let shirks = [Shirk::Absent, Shirk::Lazy, Shirk::Accomplice];
        let shirk = rng.one_in(2).then(|| rng.choose(&shirks));
        self.identities.extend(shirk.map(|_| (Node::MOB, Identity::from_secret(rng.bytes()))));
        self.auditing = Some(Auditing {
            has_no_honest_seat: rng.one_in(8),
            is_audits_only: rng.one_in(2),
            has_mob_seat: rng.one_in(3),
            shirk,
        });
    }
}
