//! A judge with funded parties, which checks the standing promises after everything it is asked.

use tollgate_protocol::{
    AccountView, AnswerNo, AnswerRef, AnswerView, Bisection, ClusterId, Credits, Economics, Effect,
    Filing, GameParams, Genesis, Identity, LogTime, Manifest, Order, Overview, PartyKey,
    PendingMove, Query, Reach, Refusal, Reply, Root, Scope, Status, Tariff, Task, Token,
    Transaction, Turn, Verdict,
};
use tollgate_rules::{MemoryStore, Quote, Rules, Store};

use crate::toy::{LENGTHS, OUTPUT, PROMPT, Run, TOY, task};

pub const CLUSTER: ClusterId = ClusterId([1; 32]);
pub const SETTINGS: GameParams = GameParams {
    arity: 4,
    challenge_window_ms: 100_000,
    response_window_ms: 10_000,
    allowance_ms: 30_000,
    max_tick_ms: 40,
    retention_ms: 5000,
    horizon_ms: GameParams::NO_HORIZON_MS,
};
pub const STAKE: Credits = Credits(1_000_000_000);
pub const PRICE: Credits = Credits(3 + 3 * 4);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Party(pub u32);
pub const OPERATOR: Party = Party(0);
pub const USER: Party = Party(1);
pub const SERVER: Party = Party(2);
pub const WATCHER: Party = Party(3);
pub const RIVAL: Party = Party(4);
/// The key that signs receipts.
pub const JUDGE: Party = Party(u32::MAX - 1);
pub const STRANGER: Party = Party(u32::MAX);

impl Party {
    pub fn identity(self) -> Identity {
        Identity::from_secret(*[self.0.to_le_bytes(); 8].as_flattened().as_array().unwrap())
    }

    /// Only parties that sign what another sends need a real key.
    pub fn key(self) -> PartyKey {
        static REAL: std::sync::LazyLock<[PartyKey; 3]> =
            std::sync::LazyLock::new(|| [OPERATOR, USER, SERVER].map(|p| p.identity().key()));
        let made_up = || PartyKey(*[self.0.to_be_bytes(); 8].as_flattened().as_array().unwrap());
        REAL.get(self.0 as usize).copied().unwrap_or_else(made_up)
    }
}

pub struct Harness<S = MemoryStore> {
    pub rules: Rules<S>,
    pub genesis: Genesis,
    parties: u32,
    orders: u128,
    /// The seats that have been taken. While they last, they report twice a window as the harness waits.
    pub reporting: Vec<(Party, Root)>,
    reported_at: LogTime,
    /// The terms from each answer on.
    terms: Vec<(AnswerNo, Economics)>,
    contradicted: Vec<AnswerNo>,
    pub takes_followers: bool,
}

macro_rules! ask {
    ($room:expr, $kind:ident $($query:tt)?) => {
        match $room.rules.query(&Query::$kind $($query)?) {
            Reply::$kind(reply) => reply,
            other => panic!("the reply is of another kind: {other:?}"),
        }
    };
}
pub(crate) use ask;

impl Harness {
    pub fn new() -> Self {
        Self::with(SETTINGS, 5)
    }

    pub fn with(settings: GameParams, parties: u32) -> Self {
        Self::over(MemoryStore::default(), settings, parties)
    }

    /// The refusal that `transaction` must get, having changed nothing.
    pub fn refusal(&mut self, party: Party, transaction: &Transaction) -> Refusal {
        let before = self.rows();
        self.rules.events();
        let refusal = self.transact(party, transaction).expect_err("the act must be refused");
        assert!(self.rows() == before && self.rules.events().is_empty(), "{refusal} changed state");
        refusal
    }
}

impl<S: Store + Clone> Harness<S> {
    pub fn rows(&mut self) -> S {
        self.rules.save();
        self.rules.store().clone()
    }

    /// Another judge in the same state.
    pub fn fork(&mut self) -> Self {
        let mut rules = Rules::open(self.rows(), &self.genesis).unwrap();
        if !self.takes_followers {
            rules.without_backups();
        }
        Self {
            rules,
            genesis: self.genesis.clone(),
            reporting: self.reporting.clone(),
            terms: self.terms.clone(),
            contradicted: self.contradicted.clone(),
            ..*self
        }
    }

    pub fn restart(&mut self) {
        self.rules = Rules::open(self.rows(), &self.genesis).unwrap();
        if !self.takes_followers {
            self.rules.without_backups();
        }
    }
}

impl<S: Store> Harness<S> {
    pub fn over(store: S, settings: GameParams, parties: u32) -> Self {
        Self::for_model(&TOY.manifest, store, settings, parties)
    }

    /// A public market, in which any party may play.
    pub fn for_model(manifest: &Manifest, store: S, settings: GameParams, parties: u32) -> Self {
        let mut room = Self::private(manifest, store, settings, parties);
        room.must(OPERATOR, Transaction::MakePublic);
        room
    }

    pub fn private(manifest: &Manifest, store: S, settings: GameParams, parties: u32) -> Self {
        let (operator, terms) =
            (OPERATOR.key(), Economics { seat_ration: 64, ..Economics::default() });
        let genesis =
            Genesis { cluster: CLUSTER, operator, replicas: [JUDGE.key(); _], settings, terms };
        let rules = Rules::open(store, &genesis).unwrap();
        let mut room = Self {
            rules,
            genesis,
            parties,
            orders: 0,
            reporting: Vec::new(),
            reported_at: LogTime(0),
            terms: vec![(AnswerNo(0), terms)],
            contradicted: Vec::new(),
            takes_followers: true,
        };
        room.must(OPERATOR, Transaction::Register(Box::new(manifest.clone())));
        for party in (1..parties).map(Party) {
            room.must(OPERATOR, Transaction::Issue { to: party.key(), total: STAKE });
            if party != USER {
                room.must(party, Transaction::Stake { total: STAKE });
            }
        }
        room
    }

    pub fn transact(&mut self, party: Party, transaction: &Transaction) -> Result<Effect, Refusal> {
        transaction.check(CLUSTER, party.key())?;
        if let &Transaction::Seat { model, .. } = transaction
            && !self.reporting.contains(&(party, model))
        {
            self.reporting.push((party, model));
        }
        let effect = self.rules.transact(party.key(), transaction)?;
        match transaction {
            Transaction::Amend { terms, .. } => {
                self.terms.push((self.rules.next_answer(), **terms))
            }
            Transaction::Contradict(it) => self.contradicted.push(it.discrepancy.answer),
            _ => {}
        }
        Ok(effect)
    }

    /// Those that were in force at the claim of `answer`.
    pub fn terms_of(&self, answer: AnswerNo) -> Economics {
        self.terms.iter().rfind(|(from, _)| *from <= answer).unwrap().1
    }

    pub fn must(&mut self, party: Party, transaction: Transaction) -> Effect {
        self.transact(party, &transaction)
            .unwrap_or_else(|refusal| panic!("{refusal}: {transaction:?}"))
    }

    /// Every dispute takes the long form from its start, until the judge is restarted.
    pub fn without_duels(self) -> Self {
        Self { rules: self.rules.without_duels(), ..self }
    }

    pub fn amend(&mut self, change: impl FnOnce(&mut Economics)) {
        let Overview { mut terms, terms_version, .. } = self.overview();
        change(&mut terms);
        self.must(
            OPERATOR,
            Transaction::Amend { version: terms_version + 1, terms: Box::new(terms) },
        );
    }

    /// Whoever joins a dispute after this has a game from the start, and does not follow.
    pub fn stop_following(&mut self) {
        self.takes_followers = false;
        self.rules.without_backups();
    }

    pub fn bisection(&self) -> Bisection<'static> {
        Bisection::new(&TOY.manifest.graph, self.genesis.settings.arity)
    }

    pub fn wait(&mut self, ms: u64) {
        self.wait_until(self.rules.now().after(ms));
    }

    pub fn wait_until(&mut self, time: LogTime) {
        let mut ticks_at_once = 0;
        while self.rules.now() < time || self.rules.has_deferred() {
            let before = self.rules.now();
            let next_reports_at = self.report_if_due();
            self.rules.tick(time.min(next_reports_at).since(before));
            ticks_at_once = if self.rules.now() == before { ticks_at_once + 1 } else { 0 };
            assert!(ticks_at_once < 100_000, "time stands still, or the chores never end");
        }
    }

    /// Has the seats report if it is time for that, and gives the time of their next reports.
    pub fn report_if_due(&mut self) -> LogTime {
        if self.reporting.is_empty() {
            return LogTime(u64::MAX);
        }
        let period_ms = self.genesis.settings.challenge_window_ms / 2;
        if self.rules.now() >= self.reported_at.after(period_ms) {
            self.report_all();
        }
        self.reported_at.after(period_ms)
    }

    fn report_all(&mut self) {
        let checked_before = self.rules.now();
        self.reported_at = checked_before;
        for &(party, model) in &self.reporting {
            _ = self.rules.transact(
                party.key(),
                &Transaction::Report { model, reach: Reach::all_before(checked_before) },
            );
        }
    }

    /// The server misses its deadline, and the seats have reported by then.
    pub fn time_server_out(&mut self, answer: AnswerNo) {
        self.pass_deadline(self.deadline(SERVER, answer));
    }

    /// Waits until just after `deadline`, by when the seats have reported.
    pub fn pass_deadline(&mut self, deadline: LogTime) {
        self.wait_until(deadline);
        self.report_all();
        self.wait(0);
        self.wait(1);
    }

    pub fn order(&mut self, task: Task) -> Order {
        self.orders += 1;
        Order {
            nonce: self.orders.to_le_bytes(),
            server: SERVER.key(),
            model: TOY.manifest.root(),
            task,
            tariff: Tariff { prompt_token: Credits(1), output_token: Credits(4) },
            expires_at: self.rules.now().after(200_000),
            epoch: 0,
            audit: false,
            shortened_by: 0,
            stop_seal: None,
            replay_price: None,
        }
    }

    pub fn sell(&mut self, run: &Run) -> AnswerNo {
        let claim = claim(self.order(task()), &OUTPUT, run);
        let Effect::Claimed(receipt) = self.must(SERVER, claim) else { panic!("no receipt") };
        receipt.answer
    }

    pub fn challenge(&mut self, party: Party, answer: AnswerNo) {
        self.must(party, Transaction::challenge(answer));
    }

    pub fn pending_moves(&self, party: Party, answer: AnswerNo) -> Vec<PendingMove> {
        ask!(self, PendingMoves { party: party.key(), scope: Scope::Only(vec![answer]) }).items
    }

    pub fn deadline(&self, party: Party, answer: AnswerNo) -> LogTime {
        self.pending_moves(party, answer)[0].deadline.expect("the party owes a move")
    }

    /// The next move of a party that believes in `run`, if it has one to make.
    pub fn next_move(&self, party: Party, answer: AnswerNo, run: &Run) -> Option<Transaction> {
        let pending_move = self.pending_moves(party, answer).into_iter().next()?;
        run.respond(self.bisection(), &pending_move)
    }

    /// The reply that picks the segment which `choose` makes of their number, if the party has one to make.
    pub fn next_pick(
        &self,
        party: Party,
        answer: AnswerNo,
        run: &Run,
        choose: impl FnOnce(u8) -> u8,
    ) -> Option<Transaction> {
        let pending_move = self.pending_moves(party, answer).into_iter().next()?;
        let Turn::Reply(stated) = &pending_move.turn else { return None };
        Some(run.pick(self.bisection(), &pending_move, choose(stated.len() as u8 + 1)))
    }

    /// Makes the next move, and says whether there was one.
    pub fn make_move(&mut self, party: Party, answer: AnswerNo, run: &Run) -> bool {
        self.next_move(party, answer, run)
            .map(|transaction| self.must(party, transaction))
            .is_some()
    }

    /// Lets the players move in turn until none of them can.
    pub fn play_out(&mut self, answer: AnswerNo, players: &[(Party, &Run)]) {
        self.wait(0);
        while players.iter().filter(|(party, run)| self.make_move(*party, answer, run)).count() > 0
        {
            self.wait(0);
        }
    }

    /// Plays until the challenger has only the step proof left to send, and gives that.
    pub fn play_to_proof(
        &mut self,
        answer: AnswerNo,
        server: &Run,
        by: (Party, &Run),
    ) -> Transaction {
        loop {
            self.wait(0);
            self.make_move(SERVER, answer, server);
            self.wait(0);
            match self.next_move(by.0, answer, by.1).unwrap() {
                proof @ Transaction::Prove { .. } => return proof,
                pick => self.must(by.0, pick),
            };
        }
    }

    pub fn answer(&self, answer: AnswerNo) -> AnswerView {
        ask!(self, Answer { answer: AnswerRef::No(answer), games_from: 0 }).unwrap()
    }

    pub fn status(&self, answer: AnswerNo) -> Status {
        self.answer(answer).status
    }

    /// That of the party's latest game.
    pub fn verdict(&self, party: Party, answer: AnswerNo) -> Option<Verdict> {
        let games = self.answer(answer).games.items;
        games.iter().rfind(|game| game.party == party.key()).unwrap().verdict
    }

    pub fn account(&self, party: Party) -> AccountView {
        ask!(self, Account(party.key())).unwrap()
    }

    pub fn overview(&self) -> Overview {
        ask!(self, Overview)
    }

    pub fn quote(&self) -> Quote {
        let speed = self.account(SERVER).speed;
        Quote::new(&self.genesis.settings, self.overview().terms, &TOY.manifest, LENGTHS, speed)
    }

    /// What a party has gained since it was funded.
    pub fn gain(&self, party: Party) -> i64 {
        self.wealth(party).0 as i64 - STAKE.0 as i64
    }

    fn wealth(&self, party: Party) -> Credits {
        let funds = self.account(party).funds;
        funds.balance + funds.escrowed + funds.stake + funds.locked
    }

    pub fn assert_conserved(&self) {
        let held: Credits = (1..self.parties).map(|party| self.wealth(Party(party))).sum();
        assert_eq!(
            held + self.overview().burned + self.overview().redeemed,
            self.overview().issued
        );
    }

    /// The prices and fines of a server's final answers that can still be contradicted, since their tokens are kept.
    fn refundable(&self, server: PartyKey) -> Credits {
        let live = self.rules.live_answers();
        if !live.recent.is_empty() && !self.rules.has_deferred() {
            let closed_at = self.answer(live.recent.start).receipt.window_closes_at;
            assert!(self.rules.now() <= closed_at.after(self.genesis.settings.retention_ms));
        }
        let kept = (live.recent.start.0..live.recent.end.0).map(AnswerNo).chain(live.late);
        kept.map(|no| self.answer(no))
            .filter(|it| (it.server, it.status) == (server, Status::Final))
            .filter(|it| !self.contradicted.contains(&it.receipt.answer))
            .map(|it| {
                it.receipt.price
                    + it.collateral.percent(self.terms_of(it.receipt.answer).burn_percent)
            })
            .sum()
    }

    /// Nothing is at risk, in escrow or owed any more.
    pub fn assert_at_rest(&self) {
        self.assert_conserved();
        assert_eq!(self.overview().counts.open_games, 0);
        for account in (1..self.parties).map(|party| self.account(Party(party))) {
            assert_eq!(account.held_for_refunds, self.refundable(account.key), "{account:?}");
            assert_eq!(account.held_for_refunds, account.liability);
            let at_risk = account.funds.locked - account.held_for_refunds;
            let left = [at_risk.0, account.funds.escrowed.0, account.owed_work.0];
            assert_eq!(account.recent.challenged, 0);
            assert_eq!((left, account.owed_moves), ([0; 3], 0), "{account:?}");
            assert_eq!((account.obligations, account.load.0), (vec![], 0));
        }
    }
}

/// The claim that `order` made `output` and left the cache as `run` does. Its payload must be sound.
pub fn claim(order: Order, output: &[Token], run: &Run) -> Transaction {
    admitted(filing(&TOY.manifest, order, &PROMPT, output, run)).unwrap()
}

pub fn filing(
    manifest: &Manifest,
    order: Order,
    prompt: &[Token],
    output: &[Token],
    run: &Run,
) -> Filing {
    let order = USER.identity().sign(CLUSTER, order);
    Filing::new(CLUSTER, &order, manifest, prompt, output, run.cache_root())
        .with_pass_lock(&run.cache_children())
}

/// What a replica gives the rules, once it has checked the payload.
pub fn admitted(filing: Filing) -> Result<Transaction, Refusal> {
    filing.check(CLUSTER).map(|()| filing.claim.into())
}
