//! What a seed decides before its run begins.

mod absences;
mod auditing;
mod batches;
mod comebacks;
mod consents;
mod crowd;
mod customers;
mod flood;
mod kinds;
mod scheme;
mod shortening;

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use tollgate_adversary::{Accomplice, Cheat, Lie, Play, Plot};
use tollgate_gateway::buyer::{Listing, Purchase};
use tollgate_model::{Engine, Model, Shape, Weights};
use tollgate_protocol::{
    AnswerId, Bisection, ClusterId, Credits, Economics, GameParams, Genesis, Identity, Lengths,
    Manifest, Payment, REPLICAS, Reference, Salt, Sampling, Side, Speed, Tariff, Task, Token,
};
use tollgate_rules::{Quote, least_tariff};
use tollgate_vm::tokens_root;

pub use self::absences::Reporting;
pub use self::auditing::Auditing;
use self::auditing::BUYERS_PATIENCE;
pub use self::batches::{QUEUE_WAIT, Shortages};
pub use self::comebacks::Comeback;
pub use self::consents::{Consent, Consents};
pub use self::crowd::Crowd;
pub use self::flood::{Burden, Flood, JudgeMachine, Junk, Rogue};
pub use self::kinds::{Kind, PartyMachine, SLOWEST_READ_MS, Standby};
pub use self::scheme::{Ending, MoveOrder, Scheme};
pub use self::shortening::Shortening;
use crate::rng::SharedRng;
use crate::world::Node;

/// So much that a party is never short.
pub const STAKE: Credits = Credits(100_000_000);
pub const TARIFF: Tariff = Tariff { prompt_token: Credits(1), output_token: Credits(4) };

/// How long purchases begin, once the market is open, and the least for which faults strike.
const TROUBLE_MS: u64 = 12_000;
const RESPONSE_WINDOW_MS: u64 = 4000;
const ALLOWANCE_MS: u64 = 6000;
const SHORT_PROMPT: u64 = 6;
/// Its payload is checked in more than one step.
pub const LONGEST: Lengths = Lengths::plain(1000, 5);

/// Every kind of node that a real model has, and next to no work in any.
pub static MODEL: LazyLock<Arc<Model>> = LazyLock::new(|| {
    let sizes = Shape { layers: 1, width: 64, hidden: 64, heads: 2, vocabulary: 32, ..Shape::TINY };
    let weights = Weights::seeded(Shape { context: 1024, ..sizes }, 0).expect("the shape is sound");
    Arc::new(Model::new(weights).expect("the shape is sound"))
});

pub struct Scenario {
    pub seed: u64,
    /// Never [`Kind::Audits`], [`Kind::Steered`], [`Kind::Shortened`] or [`Kind::Forgeries`],
    /// which are laid over another.
    pub kind: Kind,
    pub genesis: Genesis,
    pub manifest: Manifest,
    pub replicas: [Identity; REPLICAS],
    pub log_retention_bytes: u64,
    /// How far the processes run between two deliveries, and so the least that a message takes.
    pub step_ms: u64,
    /// How much longer a message takes between two [regions](Node::region).
    pub distance_ms: u64,
    pub errands: Vec<Errand>,
    /// Those that run. Mostly there is only one, since a second would cover for its mistakes.
    pub watchers: Vec<Node>,
    /// How the cheater and the mob play.
    pub plays: Vec<Play>,
    /// How long faults strike, once the market is open.
    pub trouble_ms: u64,
    /// Whether they include any that can cut a party off.
    pub has_outages: bool,
    /// Where these are none, work takes only a drawn delay.
    pub party_machine: Option<PartyMachine>,
    pub judge_machine: Option<JudgeMachine>,
    /// Each watcher is issued twice as much.
    pub watcher_stake: Credits,
    pub attack: Option<Attack>,
    pub standby: Option<Standby>,
    pub shortages: Option<Shortages>,
    /// What a hostile customer may spend, in a run that has one.
    pub customer_limit: Option<Credits>,
    pub auditing: Option<Auditing>,
    /// When an honest server with no standby is lost for good, from when the market is open.
    pub server_lost_at_ms: Option<u64>,
    /// One for each of the attacker's identities, in a run with no other attack.
    pub accomplices: Vec<Accomplice>,
    pub reporting: Option<Reporting>,
    pub consents: Option<Consents>,
    pub comeback: Option<Comeback>,
    /// Whether the cheater forges receipts with the keys of two replicas.
    pub has_thief: bool,
    /// Whether the cheater streams other tokens than it claims.
    pub is_two_faced: bool,
    /// Each with the user who makes it.
    pub transfers: Vec<(Identity, Payment)>,
    /// Whether the operator keeps changing the terms.
    pub has_amendments: bool,
    lies: Vec<Lie>,
    identities: Vec<(Node, Identity)>,
}

/// What the attacker does, beside the cheater and the mob.
#[derive(Debug)]
pub enum Attack {
    Scheme(Scheme),
    Flood(Flood),
    Crowd(Crowd),
}

/// A purchase, and when the gateway is asked for it.
pub struct Errand {
    pub at_ms: u64,
    pub purchase: Purchase,
    pub shortening: Option<Shortening>,
}

impl Scenario {
    /// None unless `kind` is laid over another.
    fn overlaid(seed: u64, kind: Kind) -> Option<Self> {
        let over = |base, change: fn(&mut Self, &SharedRng), label| {
            let mut scenario = Self::draw(seed, base);
            change(&mut scenario, &SharedRng::new(seed, label));
            scenario
        };
        Some(match kind {
            Kind::Audits | Kind::Amendments => Self::with_audits(seed, kind),
            Kind::Steered => over(Auditing::base(seed), Self::steer_orders, "steering"),
            Kind::Forgeries => Self { has_thief: true, ..Self::draw(seed, Kind::Faults) },
            Kind::Transfers => {
                let base = [Kind::Faults, Kind::Restores][seed as usize % 2];
                over(base, Self::add_transfers, "transfers")
            }
            Kind::Customers => over(Kind::Batches, Self::add_a_hostile_customer, "customer"),
            Kind::Shortened => over(Kind::Faults, Self::shorten_orders, "shortening"),
            _ => return None,
        })
    }

    pub fn draw(seed: u64, kind: Kind) -> Self {
        if let Some(scenario) = Self::overlaid(seed, kind) {
            return scenario;
        }
        let rng = SharedRng::new(seed, "scenario");
        let identity = || Identity::from_secret(rng.bytes());
        let hosts = [(Node::AUDITOR, 1), (Node::GATEWAY, 3), (Node::SERVER, 2), (Node::CHEATER, 1)]
            .into_iter()
            .chain([(Node::WATCHERS[0], 1), (Node::WATCHERS[1], 2), (Node::MOB, 3)]);
        let hosts = hosts.flat_map(|(node, count)| std::iter::repeat_n(node, count));
        let identities = Vec::from_iter(hosts.map(|node| (node, identity())));
        let secret: [u8; 32] = rng.bytes();
        let replicas =
            std::array::from_fn(|id| Identity::from_secret(secret.map(|byte| byte ^ id as u8)));
        let genesis = Genesis {
            cluster: ClusterId(rng.bytes()),
            operator: identities[0].1.key(),
            replicas: replicas.each_ref().map(Identity::key),
            settings: settings(&rng),
            terms: Economics { seat_ration: 64, ..Economics::default() },
        };
        // Stalling makes a run several times as long, so most go without.
        let stalls = rng.one_in(4) && genesis.settings.arity > 4;
        let plays = Play::ALL.into_iter().filter(|&play| stalls || play != Play::LastMoment);
        let mut scenario = Self {
            seed,
            kind,
            genesis,
            manifest: tollgate_player::manifest(&MODEL, "simulated"),
            replicas,
            log_retention_bytes: rng.choose(&[16 << 10, 64 << 10, 256 << 10, 512 << 20]),
            step_ms: rng.choose(&[4, 10, 10, 20]),
            distance_ms: 0,
            errands: vec![],
            watchers: rng
                .choose(&[&Node::WATCHERS[..1], &Node::WATCHERS[1..], &Node::WATCHERS])
                .into(),
            plays: rng.some_of(&Vec::from_iter(plays)),
            lies: rng.some_of(&Lie::ALL),
            trouble_ms: TROUBLE_MS,
            has_outages: true,
            party_machine: None,
            judge_machine: None,
            watcher_stake: STAKE,
            attack: None,
            standby: None,
            shortages: None,
            customer_limit: None,
            auditing: None,
            server_lost_at_ms: None,
            accomplices: vec![],
            reporting: None,
            consents: None,
            comeback: None,
            has_thief: false,
            is_two_faced: false,
            transfers: vec![],
            has_amendments: false,
            identities,
        };
        scenario.errands = (0..rng.within(6..=20)).map(|_| scenario.errand(&rng)).collect();
        match kind {
            Kind::Faults | Kind::Audits | Kind::Steered | Kind::Shortened | Kind::Forgeries => {}
            Kind::Links | Kind::Hangs | Kind::Restores | Kind::Retries | Kind::Transfers => {}
            Kind::Amendments | Kind::Books => {}
            Kind::Batches => scenario.send_batches(&rng),
            Kind::Clock => scenario.watch_the_clock(),
            Kind::Leaders => scenario.try_the_leader(),
            Kind::Crowd => scenario.gather_a_crowd(&rng),
            Kind::Vouches | Kind::Salvages | Kind::Customers => {}
            Kind::Tokens => scenario.endanger_tokens(&rng),
            Kind::Reads => scenario.allow_for_slow_reads(),
            Kind::Deadlines => scenario.tighten_deadlines(&rng),
            Kind::Overload => scenario.overload_the_judge(&rng),
            Kind::Siege => scenario.lay_siege(&rng),
            Kind::Orphans => scenario.lose_the_server(&rng),
            Kind::Finality => scenario.send_the_watchers_away(&rng),
            Kind::Calls => scenario.miss_the_call_for_volunteers(&rng),
            Kind::Backlogs => scenario.return_to_a_backlog(&rng),
            Kind::Comebacks => scenario.stage_a_comeback(&rng),
            Kind::Consents => scenario.withhold_consents(&rng),
            Kind::Rematches => scenario.allow_for_second_games(),
            Kind::Standby => scenario.name_a_standby(&rng),
        }
        scenario
    }

    fn add_transfers(&mut self, rng: &SharedRng) {
        let users = self.identities(Node::GATEWAY);
        let transfer = |number: usize| {
            let payment = Payment {
                to: users[(number + 1) % users.len()].key(),
                amount: Credits(rng.within(1..=1000)),
                // Each user has references of its own.
                reference: Reference::of(&(number / users.len()).to_string()),
                expiry: tollgate_protocol::Expiry::NEVER,
            };
            (users[number % users.len()].clone(), payment)
        };
        self.transfers = (0..60).map(transfer).collect();
    }

    /// Every identity but the judge's, with the process that holds it.
    pub fn parties(&self) -> &[(Node, Identity)] {
        &self.identities
    }

    pub fn identities(&self, node: Node) -> Vec<Identity> {
        let held = self.identities.iter().filter(|(host, _)| *host == node);
        held.map(|(_, identity)| identity.clone()).collect()
    }

    /// Lies in the answers whose sampling seed is odd, which are the ones ordered from the cheater.
    pub fn cheat(&self) -> Arc<Cheat> {
        let (lies, plays) = (self.lies.clone(), self.plays.clone());
        Cheat::new(Engine::single_threaded(MODEL.clone()), self.seed, move |_, task| {
            let rng = SharedRng::new(task.sampling.seed, "plot");
            let plot = Plot { lie: rng.choose(&lies), play: rng.choose(&plays) };
            (task.sampling.seed % 2 == 1).then_some(plot)
        })
    }

    /// The ids that the answers to `purchase` may have.
    pub fn ids(&self, purchase: &Purchase) -> Vec<AnswerId> {
        self.orders(purchase).into_iter().map(|(id, _)| id).collect()
    }

    /// The same, each with its task.
    pub fn orders(&self, purchase: &Purchase) -> Vec<(AnswerId, Task)> {
        let task = Task {
            prompt_len: purchase.prompt.len() as u32,
            steering_len: purchase.steering.len() as u32,
            prompt_root: tokens_root(&steered_prompt(purchase)),
            sampling: purchase.sampling,
            stop: purchase.stop.clone(),
            max_tokens: purchase.max_tokens,
            salt: Salt::NONE,
        };
        let (cluster, user) = (self.genesis.cluster, purchase.user.key());
        let order = |nonce| {
            let task = Task { salt: purchase.user.salt(cluster, nonce), ..task.clone() };
            (AnswerId::of(cluster, user, nonce, self.manifest.root(), &task), task)
        };
        purchase.nonces().map(order).collect()
    }

    /// Whether honest parties declare all their speed, and the whole mob challenges every answer.
    pub fn is_siege(&self) -> bool {
        self.party_machine.is_some_and(|machine| machine.declares)
    }

    /// Whether the run goes on until no answer's tokens are kept. Otherwise it ends before any are dropped.
    pub fn outlasts_retention(&self) -> bool {
        self.genesis.settings.retention_ms < TROUBLE_MS
    }

    pub fn bisection(&self) -> Bisection<'_> {
        Bisection::new(&self.manifest.graph, self.genesis.settings.arity)
    }

    pub fn burden(&self) -> Burden {
        match (&self.attack, self.judge_machine) {
            (Some(Attack::Flood(flood)), Some(machine)) => {
                flood.burden(machine, self.genesis.settings.max_tick_ms)
            }
            _ => Burden::default(),
        }
    }

    /// What listed servers ask: [`TARIFF`], or the least that the judge lists if that is more. A
    /// schemer needs no listing, and sells at `TARIFF` whatever the model's cost.
    pub fn tariff(&self) -> Tariff {
        let least = least_tariff(self.genesis.terms, &self.manifest, Speed::FLOOR);
        Tariff {
            prompt_token: TARIFF.prompt_token.max(least.prompt_token),
            output_token: TARIFF.output_token.max(least.output_token),
        }
    }

    /// The most stake that a challenge of such an answer locks.
    pub fn deposit(&self, lengths: Lengths) -> Credits {
        let Genesis { settings, terms, .. } = &self.genesis;
        let quote = Quote::new(settings, *terms, &self.manifest, lengths, Speed::FLOOR);
        quote.bond + quote.reserve
    }

    /// How long everything may take to settle, once the faults are over.
    pub fn settling_ms(&self) -> u64 {
        let Some(auditing) = self.auditing else { return self.unaudited_settling_ms() };
        // An answer may be with each rogue seat before it comes to an honest one, or waits in vain.
        let auditors = 1 + u64::from(auditing.has_mob_seat) + u64::from(auditing.shirk.is_some());
        let waits_ms = self.genesis.terms.audit_wait_ms + BUYERS_PATIENCE.as_millis() as u64;
        auditors * self.unaudited_settling_ms() + waits_ms
    }

    /// Whether honest watchers check answers that they have not been drawn for.
    pub fn watchers_check_unasked(&self) -> bool {
        self.auditing.is_none_or(|auditing| !auditing.is_audits_only)
    }

    /// Time for the last order to expire, for its window, and for both sides of its game to stall.
    fn unaudited_settling_ms(&self) -> u64 {
        let moves = 2 * (u64::from(self.bisection().round_bound(LONGEST)) + 1);
        let games_ms = moves * (RESPONSE_WINDOW_MS + 1000)
            + 2 * ALLOWANCE_MS.max(self.genesis.settings.allowance_ms);
        let settling_ms = 70_000 + self.genesis.settings.challenge_window_ms + games_ms;
        if self.shortages.is_some() {
            return settling_ms + QUEUE_WAIT.as_millis() as u64;
        }
        if self.kind == Kind::Siege {
            // Each move may wait for one of every member of the mob, on every answer.
            let lengths = Lengths::plain(self.manifest.context - 1, 1);
            let games = (self.errands.len() * self.identities(Node::MOB).len()) as u64;
            return settling_ms
                + moves * games * self.manifest.worst_move(Side::Server, lengths).ms();
        }
        let Some(Attack::Scheme(scheme)) = &self.attack else { return settling_ms };
        // Each move may wait for one on every other answer, and the last lie comes after them all.
        let work_ms = |lengths| self.manifest.floor.work(Side::Challenger, lengths, 0).ms();
        2 * settling_ms + moves * scheme.answers().map(work_ms).sum::<u64>()
    }

    fn errand(&self, rng: &SharedRng) -> Errand {
        let tokens = |count| {
            let token = |_| rng.within(0..=u64::from(self.manifest.vocabulary) - 1) as Token;
            (0..count).map(token).collect()
        };
        let sampling = Sampling {
            temperature_q16: rng.choose(&[0, 1 << 16]),
            top_p_q16: 60_000,
            seed: rng.number(),
        };
        let mut sellers = [Node::SERVER, Node::CHEATER];
        sellers.rotate_left(sampling.seed as usize % 2);
        let listing = |node: Node| {
            let mut stalls = self.identities(node);
            rng.shuffle(&mut stalls);
            Listing { server: stalls[0].key(), endpoint: node.to_string(), tariff: self.tariff() }
        };
        let mut users = self.identities(Node::GATEWAY);
        rng.shuffle(&mut users);
        let (is_long, short) = (rng.one_in(64), rng.within(1..=SHORT_PROMPT));
        let purchase = Purchase {
            user: users.swap_remove(0),
            nonce: rng.bytes(),
            prompt: tokens(if is_long { LONGEST.prompt.into() } else { short }),
            steering: Vec::new(),
            logprobs: None,
            sampling,
            stop: tokens(rng.within(0..=3)),
            max_tokens: rng.within(1..=LONGEST.output.into()) as u32,
            early_end: Default::default(),
            servers: sellers.map(listing).into(),
            retry_for: Duration::from_millis(rng.choose(&[0, 3000])),
            stream: None,
            audit: None,
        };
        Errand { at_ms: rng.within(0..=TROUBLE_MS * 3 / 4), purchase, shortening: None }
    }
}

/// The prompt as a claim holds it.
pub fn steered_prompt(purchase: &Purchase) -> Vec<Token> {
    [&purchase.prompt[..], &purchase.steering].concat()
}

fn settings(rng: &SharedRng) -> GameParams {
    GameParams {
        arity: rng.choose(&[2, 4, 8, 32, 32, 32, 32, GameParams::MAX_ARITY]),
        // A watcher that is away for all its allowance still has a response window to challenge in.
        challenge_window_ms: ALLOWANCE_MS + RESPONSE_WINDOW_MS,
        response_window_ms: RESPONSE_WINDOW_MS,
        allowance_ms: ALLOWANCE_MS,
        max_tick_ms: rng.choose(&[80, 200, 200, 200]),
        retention_ms: rng.choose(&[1000, 3_600_000]),
        horizon_ms: GameParams::NO_HORIZON_MS,
    }
}
