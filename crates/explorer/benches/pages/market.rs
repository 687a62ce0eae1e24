//! A made-up market, which stands in for the rules' state. Its servers and users are as uneven as
//! those of `testing/workloads/market.json`, and each answer follows from its number.

use std::collections::BTreeSet;
use tollgate_protocol::Sealed;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use rand_distr::{LogNormal, Zipf};
use tollgate_archive::{GameId, State};
use tollgate_protocol::*;
use tollgate_rules::{AssertionCopy, NextMove};

pub const SERVERS: u64 = 4000;
pub const USERS: u64 = 300_000;
pub const WATCHERS: u64 = 50;

pub struct Market {
    pub genesis: Genesis,
    pub manifest: Manifest,
    pub now: LogTime,
    pub counts: Counts,
    /// Every answer before this one is settled.
    pub first_pending: u64,
    pub overturned: BTreeSet<u64>,
    pub changed: BTreeSet<u64>,
    sales: Vec<u64>,
}

/// Servers come first, then watchers, then users.
pub fn key(party: u64) -> PartyKey {
    let mut key: [u8; 32] = ChaCha8Rng::seed_from_u64(!party).random();
    key[24..].copy_from_slice(&party.to_le_bytes());
    PartyKey(key)
}

struct Sale {
    id: AnswerId,
    server: u64,
    user: u64,
    lengths: Lengths,
    random: ChaCha8Rng,
}

pub fn id(answer: u64) -> AnswerId {
    sale(answer).id
}

fn sale(answer: u64) -> Sale {
    let mut random = ChaCha8Rng::seed_from_u64(answer);
    let mut rank = |count, skew| random.sample(Zipf::new(count as f64, skew).unwrap()) as u64 - 1;
    let server = rank(SERVERS, 1.0);
    let user = SERVERS + WATCHERS + rank(USERS, 1.2);
    let mut length = |median: f64, sigma, most| {
        (random.sample(LogNormal::new(median.ln(), sigma).unwrap()) as u32).clamp(1, most)
    };
    let lengths = Lengths::plain(length(64.0, 1.0, 1024), length(16.0, 0.85, 256));
    Sale { id: AnswerId(random.random()), server, user, lengths, random }
}

impl Market {
    pub fn new(manifest: Manifest) -> Self {
        let genesis = Genesis {
            cluster: ClusterId([1; 32]),
            operator: key(0),
            replicas: [key(0); _],
            settings: GameParams::default(),
            terms: Economics::default(),
        };
        Self {
            genesis,
            manifest,
            now: LogTime(0),
            counts: Counts::default(),
            first_pending: 0,
            overturned: BTreeSet::new(),
            changed: (0..SERVERS + WATCHERS + USERS).collect(),
            sales: vec![0; SERVERS as usize],
        }
    }

    pub fn claim(&mut self) -> Event {
        let answer = AnswerNo(self.counts.claimed);
        let Sale { server, user, .. } = sale(answer.0);
        self.counts.claimed += 1;
        self.sales[server as usize] += 1;
        self.changed.extend([server, user]);
        let transcript = self.transcript(answer);
        let Transcript { id, server, model, root, window_closes_at, .. } = transcript;
        let lengths = transcript.lengths();
        Event::Claimed(
            ClaimSummary {
                pass_lock: PassLock::NONE,
                answer,
                id,
                server,
                model,
                lengths,
                start_root: root,
                output_root: root,
                root,
                window_closes_at,
            }
            .into(),
        )
    }

    /// The market is public, so its archive is as large as one can be.
    pub fn transcript(&self, answer: AnswerNo) -> Transcript {
        let Sale { id, user, server, lengths, mut random, .. } = sale(answer.0);
        let vocabulary = self.manifest.vocabulary;
        let mut tokens = |len| (0..len).map(|_| random.random_range(0..vocabulary)).collect();
        let task = Task {
            prompt_len: lengths.prompt,
            steering_len: 0,
            prompt_root: id.0.into(),
            sampling: Sampling::GREEDY,
            stop: vec![],
            max_tokens: lengths.output,
            salt: Salt::NONE,
        };
        Transcript {
            answer,
            id,
            user: key(user),
            server: key(server),
            model: self.manifest.root(),
            task,
            prompt: tokens(lengths.prompt),
            output: tokens(lengths.output),
            root: id.0.into(),
            window_closes_at: self.now,
            pass_lock: PassLock::NONE,
        }
    }

    pub fn settle(&mut self, answer: u64, status: Status) -> Event {
        let Sale { id, server, user, .. } = sale(answer);
        self.changed.extend([server, user]);
        if status == Status::Final {
            self.counts.paid += 1;
            self.first_pending = answer + 1;
        } else {
            self.counts.overturned += 1;
            self.overturned.insert(answer);
        }
        Event::Settled { answer: AnswerNo(answer), id, server: key(server), status }
    }

    pub fn answer(&self, answer: u64) -> AnswerView {
        let Sale { id, server, user, lengths, .. } = sale(answer);
        let audit = AuditView {
            status: AuditStatus::Passed,
            is_ordered: false,
            price: Credits(50),
            auditor: Some(key(SERVERS + answer / 20 % WATCHERS)),
            deadline: None,
            sequence: None,
            refunded_by: None,
            forced_by: None,
        };
        AnswerView {
            receipt: Receipt {
                id,
                answer: AnswerNo(answer),
                root: id.0.into(),
                output_len: lengths.output,
                output_root: id.0.into(),
                price: Credits(236),
                claimed_at: self.now,
                window_closes_at: self.now.after(self.genesis.settings.challenge_window_ms),
            },
            status: match answer {
                _ if self.overturned.contains(&answer) => Status::Overturned(By::Step),
                _ if answer < self.first_pending => Status::Final,
                _ => Status::Pending,
            },
            user: key(user),
            server: key(server),
            model: self.manifest.root(),
            lengths,
            collateral: Credits(30_000),
            refunded_by: None,
            audit: answer.is_multiple_of(20).then_some(audit),
            now: self.now,
            games: Page { items: vec![], next: None },
            is_pruned: false,
            challenge_locks: Default::default(),
            is_public: true,
            signature: None,
            cached_tokens: 0,
        }
    }

    fn account(&self, party: u64) -> AccountView {
        let offer = Offer {
            name: format!("server-{party}"),
            endpoint: format!("http://server-{party}.example:8420"),
            model: self.manifest.root(),
            tariff: Tariff { prompt_token: Credits(1), output_token: Credits(4) },
            cache_discount: 0,
        };
        let claimed = self.sales.get(party as usize).copied().unwrap_or(0);
        AccountView {
            key: key(party),
            funds: Funds { balance: Credits(self.counts.claimed), ..Funds::default() },
            is_bonded: party < SERVERS + WATCHERS,
            record: Record { claimed, ..Record::default() },
            allowance_ms: 0,
            owed_moves: 0,
            owed_work: Work(0),
            speed: Speed::FLOOR,
            speed_version: 0,
            least_move: Default::default(),
            load: Work(0),
            obligations: vec![],
            offer_version: 0,
            offer: (party < SERVERS).then_some(offer),
            offer_expires_at: LogTime(u64::MAX),
            recent: RecentSales::default(),
            standby: None,
            standby_version: 0,
            held_for_refunds: <_>::default(),
            processes: <_>::default(),
            seats: vec![],
            permit: None,
            net_transfers: 0,
            owns_name: true,
            liability: Credits::ZERO,
            timed_load: <_>::default(),
            is_listed: true,
        }
    }
}

impl State for Market {
    fn nth_publication(&self, _: u64) -> Option<AnswerNo> {
        None
    }

    fn start_root(&self, _: AnswerNo) -> Option<Root> {
        Some(self.manifest.root())
    }

    fn now(&self) -> LogTime {
        self.now
    }

    fn query(&self, query: &Query) -> Reply {
        let model = self.manifest.root();
        match *query {
            Query::Answer { answer: AnswerRef::No(no), .. } => {
                Reply::Answer(Some(self.answer(no.0)))
            }
            Query::Models => Reply::Models(vec![self.manifest.clone()]),
            Query::Staffing => Reply::Staffing(vec![Staffing {
                model,
                seats: 50,
                waiting: 0,
                seat_bond: Credits(0),
                frontier: self.now,
                only_seat: None,
            }]),
            Query::Overview => Reply::Overview(Overview {
                now: self.now,
                settings: self.genesis.settings,
                terms: self.genesis.terms,
                terms_version: 0,
                counts: self.counts,
                first_open: AnswerNo(self.first_pending),
                pruned_before: AnswerNo(0),
                prunable_before: AnswerNo(0),
                issued: Credits(0),
                burned: Credits(0),
                redeemed: Credits(0),
                claims_hash: model,
            }),
            Query::Charter => Reply::Charter(Default::default()),
            Query::Redemptions { .. } => {
                Reply::Redemptions(tollgate_protocol::Page { items: vec![], next: None })
            }
            _ => unreachable!("an archive without gaps asks nothing else"),
        }
    }

    /// Each answer's tree is one path, on which every move picks the same segment.
    fn assertion(&self, answer: AnswerNo, no: AssertionNo) -> Option<AssertionCopy> {
        let Sale { server, lengths, id, .. } = sale(answer.0);
        let bisection =
            Bisection::new(&self.manifest.graph, self.genesis.settings.arity).fitted_to(lengths);
        let moves = no.0 as u8 - 1;
        let (mut interval, mut segment) = (bisection.whole(lengths), 0);
        for _ in 1..moves {
            interval.lone_step().is_none().then_some(())?;
            segment = answer.0 as u8 % bisection.segments(interval);
            interval = bisection.segment(interval, segment)?;
        }
        let (side, poster) =
            if moves % 2 == 1 { (Side::Server, server) } else { (Side::Challenger, SERVERS) };
        let span = Span { interval, start: Fingerprint([0; 16]), end: Fingerprint([1; 16]) };
        let cuts = bisection.cuts(interval).filter(|_| moves > 0);
        Some(AssertionCopy {
            reply: Some((AssertionNo(no.0 - 1), segment)),
            moves,
            round: HistoryRound { side, span, end_asserted_by: Side::Server, roots: None },
            poster: key(poster),
            is_servers_own: side == Side::Server,
            dissection: cuts.map(|cut| Fingerprint([cut as u8; 16])).collect(),
            proof: interval.lone_step().map(|_| (id.0.into(), Sealed::Open([7; 2000].into()))),
        })
    }

    fn newest_assertions(&self, _: AnswerNo, _: GameId) -> Vec<AssertionNo> {
        unreachable!("an archive without gaps copies no game")
    }

    fn next_move(&self, answer: AnswerNo) -> Option<NextMove> {
        let next = NextMove {
            party: key(SERVERS),
            side: Side::Challenger,
            deadline: self.now,
            is_provisional: false,
        };
        (!self.overturned.contains(&answer.0)).then_some(next)
    }

    fn changed_accounts(&mut self, most: usize) -> Vec<AccountView> {
        let changed = Vec::from_iter(std::iter::from_fn(|| self.changed.pop_first()).take(most));
        changed.into_iter().map(|party| self.account(party)).collect()
    }
}
