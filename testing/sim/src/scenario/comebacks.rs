//! Runs in which an honest party comes back to far more than a page of work. Its allowance is ample, and would hide
//! a slow return, so it is held to [how much of that it spends](crate::checks::Promise::Allowance).

use std::time::Duration;

use tollgate_adversary::Play;
use tollgate_protocol::{Identity, MILLION};
use tollgate_rules::seat_bond;

use super::{Auditing, Reporting, Scenario, Standby};
use crate::rng::SharedRng;
use crate::world::Node;

const WATCHER: Node = Node::WATCHERS[0];
/// Far from the judge, a server takes some seconds to open.
const BUYING_FROM_MS: u64 = 5000;
const BUYING_MS: u64 = 10_000;
const AWAY_MS: u64 = 4000;

/// The part that the party plays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Server,
    Standby,
    Volunteer,
    Challenger,
    Auditor,
    Seat,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hardship {
    /// The replicas are 150 ms away, and it owes thousands of moves.
    Distance,
    /// The replicas' disks read a tenth of the tokens that are guaranteed.
    SlowDisks,
}

/// The times count from when the market is open.
#[derive(Clone, Debug)]
pub struct Comeback {
    /// When every member of the mob challenges every answer. With none, it challenges nothing.
    pub challenged_at_ms: Option<u64>,
    /// Each is from one time until another. An opponent is paused so that its moves come while the party is down.
    pub pauses: Vec<(Node, u64, u64)>,
    pub crashes: Vec<(Node, u64, u64)>,
    /// When the replicas restart, and so have no tokens in memory, and how long each read takes from then on.
    pub slow_disks: Option<(u64, u64)>,
}

impl Comeback {
    /// The seeds take these in turn.
    pub const CASES: [(Part, Hardship); 7] = [
        (Part::Server, Hardship::Distance),
        (Part::Server, Hardship::SlowDisks),
        (Part::Standby, Hardship::Distance),
        (Part::Volunteer, Hardship::Distance),
        (Part::Challenger, Hardship::SlowDisks),
        (Part::Auditor, Hardship::SlowDisks),
        (Part::Seat, Hardship::SlowDisks),
    ];
}

impl Scenario {
    pub(super) fn stage_a_comeback(&mut self, rng: &SharedRng) {
        let (part, hardship) = Comeback::CASES[self.seed as usize % Comeback::CASES.len()];
        let is_defender = matches!(part, Part::Server | Part::Standby | Part::Volunteer);
        let is_far = hardship == Hardship::Distance;
        let settings = &mut self.genesis.settings;
        settings.arity = 64;
        settings.max_tick_ms = if is_far { 40 } else { 200 };
        settings.response_window_ms = 2000;
        settings.allowance_ms = 24_000;
        settings.challenge_window_ms = if part == Part::Seat { 8000 } else { 20_000 };
        settings.retention_ms = 3_600_000;
        let settings = *settings;
        self.genesis.terms.audit_share_ppm = if part == Part::Auditor { MILLION } else { 0 };
        self.log_retention_bytes = tollgate_judge::Config::LOG_RETENTION_BYTES;
        self.step_ms = 20;
        self.distance_ms = if is_far { 60 } else { 0 };
        self.plays = vec![Play::Vary];
        self.watchers =
            if matches!(part, Part::Server | Part::Standby) { vec![] } else { vec![WATCHER] };
        self.sell_only(
            if is_defender { Node::SERVER } else { Node::CHEATER },
            if is_far { 60 } else { 300 },
            rng,
        );
        if is_far {
            let member = |_| (Node::MOB, Identity::from_secret(rng.bytes()));
            self.identities.extend((0..97).map(member));
        }

        let challenged_at_ms = BUYING_MS + 5000;
        let server_is_out_at_ms =
            challenged_at_ms + settings.response_window_ms + settings.allowance_ms;
        let leaves_at_ms = match part {
            Part::Server | Part::Challenger => challenged_at_ms + 7000,
            Part::Standby | Part::Volunteer => server_is_out_at_ms + 7000,
            Part::Auditor | Part::Seat => BUYING_MS + 1000,
        };
        let away = |node| (node, leaves_at_ms, leaves_at_ms + AWAY_MS);
        let mob_waits = vec![(Node::MOB, challenged_at_ms + 2000, leaves_at_ms)];
        let (pauses, crashes) = match part {
            Part::Server if is_far => (
                mob_waits,
                vec![(Node::SERVER, challenged_at_ms, challenged_at_ms + 2000), away(Node::SERVER)],
            ),
            Part::Server => (vec![], vec![(Node::SERVER, BUYING_MS + 1000, BUYING_MS + 1200)]),
            Part::Standby => {
                self.identities.push((Node::STANDBY, Identity::from_secret(rng.bytes())));
                self.standby = Some(Standby::Honest {
                    server_lost_at_ms: challenged_at_ms - 1000,
                    wiped_at_ms: leaves_at_ms,
                    down_ms: AWAY_MS,
                });
                (mob_waits, vec![])
            }
            Part::Volunteer => {
                self.server_lost_at_ms = Some(challenged_at_ms - 1000);
                (mob_waits, vec![away(WATCHER)])
            }
            Part::Challenger => {
                let lies_are_sold = (WATCHER, 0, BUYING_MS + 2000);
                (
                    vec![(Node::CHEATER, BUYING_MS + 2000, leaves_at_ms)],
                    vec![lies_are_sold, away(WATCHER)],
                )
            }
            Part::Auditor | Part::Seat => {
                self.watcher_stake += seat_bond(self.genesis.terms, &self.manifest);
                let is_audits_only = part == Part::Auditor;
                self.auditing = Some(Auditing { is_audits_only, ..Auditing::default() });
                self.reporting = Some(Reporting { absent: vec![], away_at_ms: 0, away_ms: 0 });
                (vec![], vec![(WATCHER, 0, leaves_at_ms + 2000)])
            }
        };
        let slow_from_ms = if part == Part::Server { BUYING_MS + 2000 } else { leaves_at_ms };
        self.trouble_ms = 0;
        self.comeback = Some(Comeback {
            challenged_at_ms: is_defender.then_some(challenged_at_ms),
            pauses,
            crashes,
            slow_disks: (!is_far).then_some((slow_from_ms, settings.max_tick_ms / 4)),
        });
    }

    /// So many short answers are ordered of `seller` alone. The cheater's are all wrong.
    fn sell_only(&mut self, seller: Node, count: u64, rng: &SharedRng) {
        let server = self.identities(seller)[0].key();
        self.errands = Vec::from_iter((0..count).map(|nth| {
            let mut errand = self.errand(rng);
            errand.at_ms = BUYING_FROM_MS + nth * (BUYING_MS - BUYING_FROM_MS - 1000) / count;
            let purchase = &mut errand.purchase;
            purchase.servers.retain(|listing| listing.endpoint == seller.to_string());
            purchase.servers.iter_mut().for_each(|listing| listing.server = server);
            purchase.prompt.truncate(2);
            purchase.max_tokens = 1;
            purchase.retry_for = Duration::from_secs(1);
            purchase.sampling.seed =
                purchase.sampling.seed & !1 | u64::from(seller == Node::CHEATER);
            errand
        }));
    }
}
