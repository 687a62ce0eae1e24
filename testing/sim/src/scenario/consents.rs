//! Runs in which an honest party may play only part of the time.
//!
//! No check excuses anybody for that. Each duty lasts long enough to take in a whole spell in which the
//! party may do it, so one that keeps trying loses nothing.

use tollgate_adversary::Play;
use tollgate_protocol::{Identity, MILLION};
use tollgate_rules::seat_bond;

use super::kinds::WIPING_MS;
use super::{Auditing, Scenario, Standby};
use crate::rng::SharedRng;
use crate::world::Node;

const ALLOWANCE_MS: u64 = 24_000;

/// What a party needs of another before it may play.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Consent {
    /// The operator's, for the watchers to read.
    Admission,
    /// The operator's, for the watchers to read and to sit.
    Permit,
    /// The servers', for their standby. No watcher volunteers, since that would cover for it.
    Naming {
        /// Whether the standby may read and volunteer in its own right.
        is_admitted: bool,
    },
}

#[derive(Clone, Debug)]
pub struct Consents {
    pub consent: Consent,
    /// For how much log time it is withheld and then given, in turn, from when the market is open.
    pub spells_ms: Vec<[u64; 2]>,
}

impl Scenario {
    pub(super) fn withhold_consents(&mut self, rng: &SharedRng) {
        let naming = Consent::Naming { is_admitted: rng.one_in(2) };
        let consent = rng.choose(&[Consent::Admission, Consent::Permit, naming, naming]);
        let server_lost_at_ms = rng.within(self.trouble_ms / 3..=self.trouble_ms * 3 / 4);
        let settings = &mut self.genesis.settings;
        settings.allowance_ms = ALLOWANCE_MS;
        let called_at_ms = server_lost_at_ms + settings.response_window_ms + ALLOWANCE_MS;
        self.trouble_ms = called_at_ms + settings.challenge_window_ms;
        self.has_outages = false;
        self.step_ms = 20;
        self.plays = rng.some_of(&[Play::Prompt, Play::Silent]);
        match consent {
            Consent::Admission => self.server_lost_at_ms = Some(server_lost_at_ms),
            Consent::Permit => {
                self.server_lost_at_ms = Some(server_lost_at_ms);
                self.genesis.terms.seat_ration = 0;
                self.genesis.terms.audit_share_ppm = MILLION;
                // An audit that has waited for so long lapses at any moment with no seat.
                self.genesis.terms.audit_wait_ms = 2 * self.trouble_ms;
                self.watcher_stake += seat_bond(self.genesis.terms, &self.manifest);
                self.auditing = Some(Auditing::default());
            }
            Consent::Naming { .. } => {
                // While its servers are late, or while it plays for them.
                let wiped_at_ms = rng.within(called_at_ms - ALLOWANCE_MS / 4..=self.trouble_ms);
                self.standby =
                    Some(Standby::Honest { server_lost_at_ms, wiped_at_ms, down_ms: WIPING_MS });
                self.identities.push((Node::STANDBY, Identity::from_secret(rng.bytes())));
            }
        }
        let mut spells_ms: Vec<[u64; 2]> = vec![];
        while spells_ms.iter().flatten().sum::<u64>() < self.trouble_ms {
            spells_ms.push([rng.within(500..=3000), rng.within(2500..=4000)]);
        }
        self.consents = Some(Consents { consent, spells_ms });
    }

    /// Whether honest watchers defend the answers of late servers. They would cover for a standby's mistakes,
    /// so in half of the runs with an honest one they do not.
    pub fn watchers_volunteer(&self) -> bool {
        let is_naming =
            matches!(self.consents, Some(Consents { consent: Consent::Naming { .. }, .. }));
        let has_standby = matches!(self.standby, Some(Standby::Honest { .. }));
        !(is_naming || (has_standby && !SharedRng::new(self.seed, "volunteers").one_in(2)))
    }
}
