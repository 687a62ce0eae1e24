//! Runs in which the party that an answer depends on is away: its server for good, or its watchers for
//! longer than its window.

use std::num::NonZeroUsize;

use tollgate_adversary::{Accomplice, Misreport, Play};
use tollgate_protocol::{Identity, MILLION};
use tollgate_rules::seat_bond;

use super::{Auditing, PartyMachine, Scenario};
use crate::rng::SharedRng;
use crate::world::Node;

/// Every watcher has a seat from the start, and some are away together.
#[derive(Clone, Debug)]
pub struct Reporting {
    pub absent: Vec<Node>,
    /// From when the market is open.
    pub away_at_ms: u64,
    pub away_ms: u64,
}

impl Scenario {
    pub(super) fn lose_the_server(&mut self, rng: &SharedRng) {
        // A stalled game of many rounds would make a long run.
        let plays = Play::ALL
            .into_iter()
            .filter(|&it| it != Play::LastMoment || self.genesis.settings.arity > 4);
        let plays = Vec::from_iter(plays);
        let volunteer = |_| Accomplice::Volunteer(rng.choose(&plays));
        self.accomplices = (0..rng.within(0..=3)).map(volunteer).collect();
        self.make_room_for_attackers(self.accomplices.len(), rng);
        self.has_outages = rng.one_in(2);
        if rng.one_in(4) {
            self.slow_the_replays(rng);
        }
        self.server_lost_at_ms = Some(rng.within(self.trouble_ms / 6..=self.trouble_ms * 3 / 4));
    }

    /// A replay takes longer than half an allowance, or than that and a whole window. A watcher has a core for each answer.
    fn slow_the_replays(&mut self, rng: &SharedRng) {
        self.slow_the_model();
        let slowness = SharedRng::new(self.seed, "replays").choose(&[1, 5]);
        self.manifest.floor.decode_ns *= slowness;
        self.manifest.floor.prefill_ns = self.manifest.floor.decode_ns;
        self.genesis.settings.challenge_window_ms += (slowness - 1) * 2000;
        self.errands.truncate(6);
        self.lengthen_prompts(rng);
        self.genesis.settings.response_window_ms = 2000;
        self.genesis.settings.allowance_ms = 2400;
        self.has_outages = false;
        self.party_machine = Some(PartyMachine {
            cores: NonZeroUsize::MIN.saturating_add(63),
            percent: 100,
            cache_bytes: 1 << 30,
            declares: false,
            has_cores_for_each_key: false,
        });
    }

    pub(super) fn send_the_watchers_away(&mut self, rng: &SharedRng) {
        let window_ms = self.genesis.settings.challenge_window_ms;
        self.genesis.settings.allowance_ms = 3 * window_ms;
        self.genesis.terms.audit_share_ppm = rng.choose(&[0, 0, MILLION / 3]);
        self.genesis.terms.audit_wait_ms = 20_000;
        self.watcher_stake += seat_bond(self.genesis.terms, &self.manifest);
        self.auditing = Some(Auditing::default());
        self.step_ms = 20;
        self.has_outages = rng.one_in(2);
        // The cheater sells right answers too, so that some of its answers become final.
        for errand in self.errands.iter_mut().filter(|_| rng.one_in(4)) {
            errand.purchase.servers.reverse();
        }
        let misreport = |_| Accomplice::Seat(rng.choose(&Misreport::ALL));
        self.accomplices = Vec::from_iter((0..rng.choose(&[0, 1, 1, 2, 3])).map(misreport));
        self.make_room_for_attackers(self.accomplices.len(), rng);
        let away_at_ms = rng.within(0..=self.trouble_ms / 2);
        let away_ms = rng.within(window_ms..=3 * window_ms);
        self.trouble_ms += away_ms;
        let absent = if rng.one_in(4) { vec![] } else { rng.some_of(&self.watchers) };
        self.reporting = Some(Reporting { absent, away_at_ms, away_ms });
    }

    pub(super) fn miss_the_call_for_volunteers(&mut self, rng: &SharedRng) {
        let lost_at_ms = rng.within(self.trouble_ms / 6..=self.trouble_ms / 2);
        self.server_lost_at_ms = Some(lost_at_ms);
        self.send_the_watchers_away(rng);
        let allowance_ms = self.genesis.settings.allowance_ms;
        let away_at_ms = lost_at_ms + allowance_ms * 2 / 5;
        let away_ms = allowance_ms * 9 / 10;
        self.trouble_ms = self.trouble_ms.max(away_at_ms + away_ms);
        self.reporting = Some(Reporting { absent: self.watchers.clone(), away_at_ms, away_ms });
    }

    /// Every answer is right, since a seat that gives up its backlog lets lies through.
    pub(super) fn return_to_a_backlog(&mut self, rng: &SharedRng) {
        const LOST_AT_MS: u64 = 3000;
        const AWAY_MS: u64 = 7000;
        const PROMPT_TOKENS: usize = 27;
        self.slow_the_replays(rng);
        self.manifest.floor.decode_ns = 200_000_000;
        self.manifest.floor.prefill_ns = self.manifest.floor.decode_ns;
        let settings = &mut self.genesis.settings;
        settings.challenge_window_ms = 4000;
        settings.response_window_ms = 3000;
        settings.allowance_ms = AWAY_MS + 1000;
        self.genesis.terms.audit_share_ppm = 0;
        self.watcher_stake += seat_bond(self.genesis.terms, &self.manifest);
        self.auditing = Some(Auditing::default());
        self.plays = vec![Play::Prompt];
        self.server_lost_at_ms = Some(LOST_AT_MS);

        // The calls for the lost server's answers fall in this span.
        let away_at_ms = rng.within(28_000..=42_000);
        self.trouble_ms = away_at_ms + AWAY_MS;
        self.reporting =
            Some(Reporting { absent: self.watchers.clone(), away_at_ms, away_ms: AWAY_MS });
        let tariff = self.tariff();
        for (nth, errand) in self.errands.iter_mut().enumerate() {
            let (seller, at_ms) = match nth {
                0..4 => (Node::SERVER, rng.within(0..=LOST_AT_MS / 2)),
                _ => (Node::CHEATER, away_at_ms + rng.within(0..=1000)),
            };
            errand.at_ms = at_ms;
            let purchase = &mut errand.purchase;
            purchase.servers.retain(|listing| listing.endpoint == seller.to_string());
            purchase.servers.iter_mut().for_each(|listing| listing.tariff = tariff);
            purchase.prompt.resize(PROMPT_TOKENS, 0);
            // The cheater lies only if the seed is odd.
            purchase.sampling.seed &= !1;
        }
    }

    /// The holder of each seat that is taken before the first sale. No other is ever taken in such a run.
    pub fn first_seats(&self) -> impl Iterator<Item = &(Node, Identity)> {
        let sits = |node| node == Node::ATTACKER || self.watchers.contains(&node);
        self.identities.iter().filter(move |(node, _)| self.reporting.is_some() && sits(*node))
    }
}
