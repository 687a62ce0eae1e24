//! The kinds of run, and how each differs from a market under faults.

use std::fmt;
use std::num::NonZeroUsize;
use std::str::FromStr;

use tollgate_adversary::Play;
use tollgate_protocol::{Credits, FloorSpeed, Identity, Lengths, Side, Speed};

use super::scheme::DECOY_TOKENS;
use super::{Attack, Flood, JudgeMachine, Rogue, Scenario, Scheme};
use crate::rng::SharedRng;
use crate::world::Node;

/// The small model is registered as if it were a large one: a decoy takes about a second.
const SLOW_FLOOR: FloorSpeed = FloorSpeed {
    prefill_ns: 20_000_000,
    decode_ns: 40_000_000,
    attention_ns: 100_000,
    steer_ns: 0,
    step_ns: 500,
    move_ns: 20_000_000,
};

pub const SLOWEST_READ_MS: u64 = 16_000;
/// How long a standby is down when its disk is wiped, at least.
pub(super) const WIPING_MS: u64 = 200;

const LONGEST_DECOY: Lengths = Lengths::plain(DECOY_TOKENS as u32 - 1, 1);

/// What a run puts under strain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Every kind of fault strikes a market in which work takes next to no time.
    Faults,
    /// Honest parties are as slow and as poor as they may be, and a schemer exploits that.
    Deadlines,
    /// The judge's processors are weak, a crowd floods it, and its lead is handed over.
    Overload,
    /// The servers name a standby. Either it is honest and the honest server is lost, or it lies.
    Standby,
    /// Honest parties have exactly their declared speed and no cache, a mob challenges every answer,
    /// and each of them is down or cut off for the whole of its allowance.
    Siege,
    /// Answers are audited in a run of another kind. Some auditors are absent, lazy or accomplices.
    Audits,
    /// The honest server is lost for good, with no standby. A mob challenges every answer, and false
    /// volunteers enrol beside the watchers.
    Orphans,
    /// Watchers with seats are away for longer than a challenge window, other seats report late or falsely,
    /// and final answers are contradicted.
    Finality,
    /// One replica at a time is half alive, for longer than a window and an allowance. No party is cut
    /// off. No seed is of this kind unless that is asked for.
    Links,
    /// For twice as long, a replica's disk hangs, or all calls to it, or parties' large batches to some
    /// replicas. Only when asked for.
    Hangs,
    /// Two gateways' writes to their books stall, fail, lose their replies and are undone. Only when asked for.
    Books,
    /// Some replicas are slow over every query, or all of them over transcripts. Only when asked for.
    Reads,
    /// Clients with no key retry at two gateways, through kills and lost responses. Only when asked for.
    Retries,
    /// Most orders of a run of another kind are steered. Only when asked for.
    Steered,
    /// In a market under faults, purchases end at stop strings or are abandoned, and some users shorten
    /// their orders to cheat their server. Servers are often full, and purchases queue.
    /// Only when asked for.
    Shortened,
    /// Users send batches to a server that is short of trust, memory, stake, speed or places. Nothing
    /// fails but the lead changes, and every purchase must be served. Only when asked for.
    Batches,
    /// A customer races requests under one nonce at two servers, and hangs up when it likes. It must pay for all that it
    /// reads, within its limit, and its payer's other purchases must be served. Only when asked for.
    Customers,
    /// In a market under faults, the cheater has the keys of two replicas. Only when asked for.
    Forgeries,
    /// All five disks are lost, and the judge is restored from a backup while its parties run on.
    /// Only when asked for.
    Restores,
    /// One fault at a time keeps parties from being heard, and log time must wait. Only when asked for.
    Clock,
    /// One fault at a time makes the leader unfit, or only seems to. Only when asked for.
    Leaders,
    /// More bonded keys dial than the replicas have slots for. Only when asked for.
    Crowd,
    /// Replicas are gone for a long time, and the operator vouches for any that waits. No disk is an old
    /// image, so nothing may be lost. Only when asked for.
    Vouches,
    /// Three or more disks are lost at once. They come back, or the operator salvages. Only when asked for.
    Salvages,
    /// Claims are long, the log is short, disks are lost one after another, and one disk's segments rot.
    /// Only when asked for.
    Tokens,
    /// The honest server is lost. Its standby is named, or the watchers are admitted or permitted, only
    /// late, and that is taken back and given again. Only when asked for.
    Consents,
    /// Windows are so long that members of the mob time out in them, and then play again. Only when asked for.
    Rematches,
    /// The honest server is lost for good, and every seat is away from the call for volunteers until after
    /// its deadlines. Only when asked for.
    Calls,
    /// As `Calls`, but a replay outlasts a window. So the seats return to a backlog of answers, which they give
    /// up before they have answered the call. Only when asked for.
    Backlogs,
    /// Users redeem, and transfer credits to one another again and again, under faults or through a restore. Only when asked for.
    Transfers,
    /// The operator changes the terms at random, in an audited market under faults. Only when asked for.
    Amendments,
    /// An honest party of each role comes back to thousands of moves far from the judge, or to a judge whose disks
    /// read slowly. Only when asked for.
    Comebacks,
}

/// What the servers' standby is like.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standby {
    /// The times count from when the market is open.
    Honest { server_lost_at_ms: u64, wiped_at_ms: u64, down_ms: u64 },
    /// It volunteers, and sends made-up moves for every demand, ahead of the server if it can.
    Lying,
}

/// What each honest server and watcher runs on.
#[derive(Clone, Copy, Debug)]
pub struct PartyMachine {
    pub cores: NonZeroUsize,
    /// How long a core takes, as a percentage of the time at floor speed.
    pub percent: u64,
    pub cache_bytes: usize,
    /// Whether it declares all the speed that it has, and is besieged.
    pub declares: bool,
    /// Whether a watcher with two keys has twice the cores. In a siege it has not, though it needs them.
    pub has_cores_for_each_key: bool,
}

impl PartyMachine {
    /// What it declares, if deadlines can count on so many `workers`.
    pub fn speed(self, workers: usize) -> Speed {
        Speed::new(if self.declares { workers as u64 * 100 / self.percent } else { 1 })
    }
}

impl Kind {
    const ALL: [Self; 32] = [
        Self::Faults,
        Self::Deadlines,
        Self::Overload,
        Self::Standby,
        Self::Siege,
        Self::Audits,
        Self::Orphans,
        Self::Finality,
        Self::Links,
        Self::Hangs,
        Self::Books,
        Self::Reads,
        Self::Retries,
        Self::Steered,
        Self::Shortened,
        Self::Batches,
        Self::Customers,
        Self::Forgeries,
        Self::Restores,
        Self::Clock,
        Self::Leaders,
        Self::Crowd,
        Self::Vouches,
        Self::Salvages,
        Self::Tokens,
        Self::Consents,
        Self::Rematches,
        Self::Calls,
        Self::Backlogs,
        Self::Transfers,
        Self::Amendments,
        Self::Comebacks,
    ];

    /// Whether the operator may begin new epochs, by its recovery commands.
    pub fn has_recovery(self) -> bool {
        matches!(self, Self::Restores | Self::Vouches | Self::Salvages)
    }

    /// The kind of a seed, unless another is asked for. The cheaper a kind's runs, the more it gets.
    pub fn of(seed: u64) -> Self {
        match seed % 16 {
            1 => Self::Orphans,
            4 => Self::Finality,
            2 | 10 => Self::Standby,
            3 | 5 | 11 => Self::Deadlines,
            7 | 15 => Self::Overload,
            13 => Self::Siege,
            6 | 14 => Self::Audits,
            _ => Self::Faults,
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_lowercase())
    }
}

impl FromStr for Kind {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let kind = Self::ALL.into_iter().find(|kind| kind.to_string() == name);
        kind.ok_or(
            "the kinds are faults, deadlines, overload, standby, siege, audits, links, hangs, books, \
             reads, retries, steered, shortened, batches, customers, forgeries, restores, clock, leaders, crowd, \
             vouches, salvages, tokens, consents, rematches, calls, backlogs, transfers, amendments, comebacks, orphans and finality",
        )
    }
}

impl Scenario {
    pub(super) fn tighten_deadlines(&mut self, rng: &SharedRng) {
        self.slow_the_model();
        self.party_machine = Some(PartyMachine {
            cores: NonZeroUsize::MIN.saturating_add(rng.choose(&[0, 0, 0, 1, 3])),
            percent: rng.choose(&[100, 100, 100, 90, 50]),
            cache_bytes: rng.choose(&[0, 0, 0, 1 << 30]),
            declares: false,
            has_cores_for_each_key: false,
        });
        let settings = &mut self.genesis.settings;
        // With nothing to be cut off by, a party needs no allowance, and has none to hide a mistake.
        self.has_outages = rng.one_in(3);
        if !self.has_outages {
            settings.response_window_ms = 2000;
            settings.allowance_ms = rng.choose(&[0, 0, 1000]);
        }

        let mut scheme = Scheme::draw(rng);
        let ambushes = SharedRng::new(self.seed, "ambushes");
        let is_ambush = self.kind == Kind::Deadlines && ambushes.one_in(6);
        if is_ambush {
            scheme = Scheme::ambush(&ambushes);
        }
        let check_ms = |lengths| SLOW_FLOOR.work(Side::Challenger, lengths, 0).ms();
        settings.challenge_window_ms += scheme.answers().map(check_ms).sum::<u64>();
        self.trouble_ms += settings.challenge_window_ms;
        self.attack = Some(Attack::Scheme(scheme));
        self.make_room_for_attackers(3, rng);
        self.errands.truncate(rng.within(1..=8) as usize);
        self.lengthen_prompts(rng);

        let dearest = self.deposit(LONGEST_DECOY);
        if !rng.one_in(3) && !is_ambush {
            self.watcher_stake = dearest.times(rng.within(1..=6)) + Credits(rng.within(0..=999));
            let spare = rng.choose(&[Credits::ZERO, Credits::ZERO, dearest.percent(50)]);
            self.genesis.terms.min_stake = self.watcher_stake - spare;
        }
        let rng = SharedRng::new(self.seed, "speeds");
        if rng.one_in(2) && !is_ambush {
            self.declare_speeds(&rng);
        }

        // A deadline counts one key's work, so a process with two keys needs the speed for each.
        self.party_machine = self.party_machine.map(|it| PartyMachine {
            has_cores_for_each_key: it.declares || (it.cores.get() as u64) * 100 < 2 * it.percent,
            ..it
        });
    }

    pub(super) fn lay_siege(&mut self, rng: &SharedRng) {
        self.slow_the_model();
        self.lengthen_prompts(rng);
        self.declare_speeds(rng);
        self.party_machine = self.party_machine.map(|it| PartyMachine { percent: 100, ..it });
        self.plays = vec![rng.choose(&[Play::Prompt, Play::Scatter, Play::Scatter])];
        self.log_retention_bytes = tollgate_judge::Config::LOG_RETENTION_BYTES;
        let settings = &mut self.genesis.settings;
        settings.response_window_ms = 2000;
        settings.horizon_ms = 10_000;
        // A watcher has the time to check every answer on one core.
        let check_ms = SLOW_FLOOR.work(Side::Challenger, LONGEST_DECOY, 0).ms();
        settings.challenge_window_ms += check_ms * self.errands.len() as u64;
        self.trouble_ms += rng.choose(&[0, 10_000, 30_000]);
    }

    pub(super) fn slow_the_model(&mut self) {
        self.manifest.floor = SLOW_FLOOR;
        // Deadlines allow for a batch at the end of the context, which must not be time to spare.
        self.manifest.context = DECOY_TOKENS as u32;
        self.step_ms = 20;
        let settings = &mut self.genesis.settings;
        settings.arity = settings.arity.max(32);
        settings.max_tick_ms = 200;
    }

    pub(super) fn lengthen_prompts(&mut self, rng: &SharedRng) {
        let tariff = self.tariff();
        for errand in self.errands.iter_mut() {
            errand.purchase.servers.iter_mut().for_each(|listing| listing.tariff = tariff);
            let tokens = rng.within(1..=DECOY_TOKENS - 5);
            errand.purchase.prompt.resize(tokens as usize, 0);
        }
    }

    /// Honest parties have many slow cores, nothing cached, and no speed in hand. One key sells all the
    /// right answers, and a larger mob scatters over each of them.
    fn declare_speeds(&mut self, rng: &SharedRng) {
        self.party_machine = Some(PartyMachine {
            cores: NonZeroUsize::MIN.saturating_add(rng.choose(&[1, 3, 7, 7])),
            percent: rng.choose(&[100, 100, 100, 50]),
            cache_bytes: 0,
            declares: true,
            has_cores_for_each_key: false,
        });
        self.genesis.settings.horizon_ms = rng.choose(&[2000, 10_000]);
        let server = self.identities(Node::SERVER)[0].key();
        let listings = self.errands.iter_mut().flat_map(|errand| &mut errand.purchase.servers);
        listings
            .filter(|it| it.endpoint == Node::SERVER.to_string())
            .for_each(|it| it.server = server);
        self.plays = vec![Play::Scatter];
        let member = |_| (Node::MOB, Identity::from_secret(rng.bytes()));
        self.identities.extend((0..rng.within(0..=13)).map(member));
    }

    pub(super) fn overload_the_judge(&mut self, rng: &SharedRng) {
        let rogues = Rogue::draw_some(&SharedRng::new(self.seed, "rogues"));
        let flood = Flood { rogues, ..Flood::draw(rng) };
        self.make_room_for_attackers(flood.parties, rng);
        self.attack = Some(Attack::Flood(flood));
        self.judge_machine = Some(JudgeMachine::draw(rng));
        self.has_outages = false;
        self.step_ms = self.step_ms.max(10);
    }

    pub(super) fn name_a_standby(&mut self, rng: &SharedRng) {
        let honest = Standby::Honest {
            server_lost_at_ms: rng.within(self.trouble_ms / 6..=self.trouble_ms),
            wiped_at_ms: rng.within(0..=self.trouble_ms),
            down_ms: WIPING_MS,
        };
        self.standby = Some(rng.choose(&[honest, honest, Standby::Lying]));
        self.identities.push((Node::STANDBY, Identity::from_secret(rng.bytes())));
        if rng.one_in(4) {
            self.tighten_deadlines(rng);
        } else if !self.watchers_volunteer()
            && let Some(Standby::Honest { server_lost_at_ms, wiped_at_ms, down_ms }) =
                &mut self.standby
        {
            // It is down when the judge calls its server late for the moves that it owed when it was lost.
            let settings = self.genesis.settings;
            let deadline_ms =
                *server_lost_at_ms + settings.response_window_ms + settings.allowance_ms;
            *down_ms = settings.standby_allowance_ms() * 2 / 3;
            *wiped_at_ms = deadline_ms - settings.late_warning_ms() - WIPING_MS;
        }
    }

    /// These reads are slow on their way, where no replica can see it. So a party's allowance must cover the few that it needs in a row.
    pub(super) fn allow_for_slow_reads(&mut self) {
        let settings = &mut self.genesis.settings;
        settings.allowance_ms += 3 * SLOWEST_READ_MS;
        settings.challenge_window_ms += 3 * SLOWEST_READ_MS;
        self.step_ms = 20;
        self.plays.retain(|&play| play != Play::LastMoment);
        self.plays.extend(self.plays.is_empty().then_some(Play::Prompt));
    }

    pub(super) fn allow_for_second_games(&mut self) {
        self.genesis.settings.challenge_window_ms *= 3;
        self.trouble_ms *= 2;
        self.step_ms = 20;
        self.plays = vec![Play::Silent, Play::Silent, Play::Prompt];
    }

    /// Short ticks make the checks sharp. Purchases go on through three faults or so.
    pub(super) fn watch_the_clock(&mut self) {
        self.genesis.settings.max_tick_ms = 80;
        self.trouble_ms *= 3;
        self.errands.iter_mut().for_each(|errand| errand.at_ms *= 3);
        self.plays.retain(|&play| play != Play::LastMoment);
        self.plays.extend(self.plays.is_empty().then_some(Play::Prompt));
    }

    /// Messages take little time, so that a fast election can be told from Raft's own.
    pub(super) fn try_the_leader(&mut self) {
        self.watch_the_clock();
        self.step_ms = 4;
        self.log_retention_bytes = tollgate_judge::Config::LOG_RETENTION_BYTES;
    }

    /// The words are anything, since a buyer may send anything.
    pub(super) fn steer_orders(&mut self, rng: &SharedRng) {
        for errand in self.errands.iter_mut().filter(|_| !rng.one_in(3)) {
            let words = rng.choose(&[1, 7, 12, 40, 300]);
            let words = if rng.one_in(16) && self.party_machine.is_none() { 3000 } else { words };
            let word = |_| rng.choose(&[0, 1, 2, 5, 1 << 16, rng.number() as u32]);
            errand.purchase.steering = (0..words).map(word).collect();
        }
    }

    /// Half of the claims begin alike, for so long that a push leaves that out. It is their steering
    /// that makes them long, since that takes the model no time.
    pub(super) fn endanger_tokens(&mut self, rng: &SharedRng) {
        self.log_retention_bytes = rng.choose(&[16 << 10, 16 << 10, 256 << 10]);
        self.trouble_ms *= 2;
        let words = Vec::from_iter((0..9500).map(|_| rng.number() as u32));
        for errand in self.errands.iter_mut().filter(|_| rng.one_in(2)) {
            errand.at_ms *= 2;
            errand.purchase.prompt = vec![1, 2, 3];
            errand.purchase.steering = words[..rng.within(8700..=9500) as usize].to_vec();
        }
    }

    pub(super) fn make_room_for_attackers(&mut self, count: usize, rng: &SharedRng) {
        self.log_retention_bytes = tollgate_judge::Config::LOG_RETENTION_BYTES;
        // An attack makes a run long enough without stalling.
        self.plays.retain(|&play| play != Play::LastMoment);
        self.plays.extend(self.plays.is_empty().then_some(Play::Prompt));
        let attacker = |_| (Node::ATTACKER, Identity::from_secret(rng.bytes()));
        self.identities.extend((0..count).map(attacker));
    }
}
