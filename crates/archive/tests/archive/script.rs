//! A log with one of everything in it, and a mirror that reads it.

use tempfile::TempDir;
use tollgate_archive::{
    Answer, Answers, Archive, Branch, Earnings, Game, GameId, Parties, Recorder, Result as Found,
    Tokens,
};
use tollgate_protocol::{
    AnswerNo, AnswerRef, AnswerView, AssertionNo, AuditStatus, By, Credits, Entropy, Equivocation,
    GameParams, GameView, Genesis, MILLION, Offer, Order, Query, Reply, Scope, Side, SignedTokens,
    Status, Tariff, Transaction,
};
use tollgate_rules::{MemoryStore, Rules};

use crate::harness::{
    CLUSTER, Harness, OPERATOR, Party, RIVAL, SERVER, SETTINGS, USER, WATCHER, claim,
};
use crate::toy::{OUTPUT, PROMPT, Run, TOY, task};

pub const FOLLOWER: Party = Party(5);
pub const VOLUNTEER: Party = Party(6);
pub const STANDBY: Party = Party(7);
pub const NAME: &str = "Żółw \0<b>";
/// Right, and never challenged.
pub const QUIET: AnswerNo = AnswerNo(0);
/// Wrong, and proven so by the watcher, whom one party follows.
pub const CAUGHT: AnswerNo = AnswerNo(1);
/// Right, and challenged in vain by the rival.
pub const UPHELD: AnswerNo = AnswerNo(2);
/// Claimed last, and still in dispute at the end.
pub const OPEN: AnswerNo = AnswerNo(3);

#[derive(Clone)]
pub enum Entry {
    Transaction(Party, Transaction),
    Tick,
    DeferredWork,
    Draw,
    Void(AnswerNo),
}

pub struct Script {
    pub genesis: Genesis,
    /// The state before the first entry: a model, and funded parties.
    pub start: MemoryStore,
    pub entries: Vec<Entry>,
    room: Harness,
}

impl Script {
    fn empty(mut room: Harness) -> Self {
        Self { genesis: room.genesis.clone(), start: room.rows(), entries: Vec::new(), room }
    }

    pub fn new() -> Self {
        let mut script = Self::empty(Harness::with(SETTINGS, 6));
        let (honest, lie) = (Run::honest(), Run::lying(9, 20));
        let tariff = Tariff { prompt_token: Credits(50), output_token: Credits(50) };
        let model = TOY.manifest.root();
        let offer =
            Offer { name: NAME.into(), endpoint: String::new(), model, tariff, cache_discount: 0 };
        script.transact(SERVER, Transaction::Offer { version: 1, offer: Some(offer.into()) });
        [&honest, &lie, &honest].into_iter().for_each(|run| script.sell(run));
        script.transact(WATCHER, Transaction::Challenge { answer: CAUGHT, refunds: true });
        let answers = tollgate_protocol::Answers::pack([CAUGHT, AnswerNo(99)]).remove(0);
        script.transact(FOLLOWER, Transaction::ChallengeMany { answers, refunds: false });
        script.transact(WATCHER, Transaction::challenge(CAUGHT));
        script.transact(RIVAL, Transaction::challenge(UPHELD));
        while script.round(CAUGHT, &lie, (WATCHER, &honest)) {}
        while script.round(UPHELD, &honest, (RIVAL, &lie)) {}
        script.wait(SETTINGS.challenge_window_ms + SETTINGS.retention_ms + 1000);
        script.sell(&lie);
        script.transact(WATCHER, Transaction::challenge(OPEN));
        script.round(OPEN, &lie, (WATCHER, &honest));
        script
    }

    /// The same, and then the operator prunes all but the last answer.
    pub fn with_pruning() -> Self {
        let mut script = Self::new();
        script.transact(OPERATOR, Transaction::Prune { before: OPEN });
        assert!(script.room.answer(CAUGHT).is_pruned);
        script
    }

    /// Two answers in a private market. The last entry publishes the first, long after it is final.
    pub fn with_a_publication() -> Self {
        let settings = GameParams { retention_ms: 1_000_000, ..SETTINGS };
        let mut script =
            Self::empty(Harness::private(&TOY.manifest, MemoryStore::default(), settings, 3));
        (0..2).for_each(|_| script.sell(&Run::honest()));
        script.wait(2 * SETTINGS.challenge_window_ms);
        let id = script.room.answer(AnswerNo(0)).receipt.id;
        script.transact(USER, Transaction::Publish { id });
        script
    }

    /// The same, and then the retention ends.
    pub fn with_an_expired_publication() -> Self {
        let mut script = Self::with_a_publication();
        script.wait(1_000_000);
        script
    }

    /// Five answers, whose audits lapse, pass, fail, are not drawn, and are still owed.
    pub fn with_audits() -> Self {
        let mut room = Harness::new();
        room.amend(|terms| (terms.audit_share_ppm, terms.audit_wait_ms) = (1, 1000));
        let mut script = Self::empty(room);
        let (honest, lie) = (Run::honest(), Run::lying(9, 20));
        let [passed, failed] = [1, 2].map(AnswerNo);
        script.sell_and_draw(&honest, true);
        script.wait(SETTINGS.challenge_window_ms);
        script.transact(
            WATCHER,
            Transaction::Seat { version: 1, model: TOY.manifest.root(), is_taken: true },
        );
        script.sell_and_draw(&honest, true);
        script.transact(WATCHER, honest.pass(passed));
        script.sell_and_draw(&lie, true);
        script.transact(WATCHER, Transaction::challenge(failed));
        while script.round(failed, &lie, (WATCHER, &honest)) {}
        script.sell_and_draw(&honest, false);
        script.sell_and_draw(&honest, true);
        script
    }

    /// One answer, whose audit is drawn and passed.
    pub fn with_a_drawn_audit() -> Self {
        let mut room = Harness::new();
        room.amend(|terms| terms.audit_share_ppm = MILLION);
        let (mut script, honest) = (Self::empty(room), Run::honest());
        script.transact(
            WATCHER,
            Transaction::Seat { version: 1, model: TOY.manifest.root(), is_taken: true },
        );
        script.sell_and_draw(&honest, false);
        script.transact(WATCHER, honest.pass(AnswerNo(0)));
        script
    }

    /// One lie, whose challenger times out, plays again and wins.
    pub fn with_a_second_game() -> Self {
        Self::second_game(&Run::lying(9, 20), &Run::honest())
    }

    /// One right answer, whose challenger times out, plays again and loses by a step.
    pub fn with_a_vain_second_game() -> Self {
        Self::second_game(&Run::honest(), &Run::lying(9, 20))
    }

    fn second_game(sold: &Run, believed: &Run) -> Self {
        let (mut script, answer) = Self::challenged(sold);
        script.make_move(SERVER, answer, sold);
        script.time_out(RIVAL, answer);
        script.transact(RIVAL, Transaction::ChallengeAgain { answer, refunds: true, serial: 1 });
        while script.round(answer, sold, (RIVAL, believed)) {}
        assert_eq!(script.room.answer(answer).games.items.len(), 2);
        script
    }

    /// One right answer, whose server is lost in each of two contests. Its standby and a volunteer save it
    /// both times, and another volunteer states a false run.
    pub fn with_volunteers() -> Self {
        let (honest, lie, other_lie) = (Run::honest(), Run::lying(9, 20), Run::lying(2, 3));
        let (mut script, answer) = Self::challenged(&honest);
        for challenger in [RIVAL, WATCHER] {
            script.transact(challenger, Transaction::challenge(answer));
            let contest = AssertionNo(script.room.pending_moves(SERVER, answer)[0].assertion.0 - 1);
            script.round(answer, &honest, (challenger, &lie));
            let defenders = [(FOLLOWER, &other_lie), (VOLUNTEER, &honest), (STANDBY, &honest)];
            for party in [FOLLOWER, VOLUNTEER] {
                script.transact(party, Transaction::Defend { answer, contest });
            }
            script.transact(STANDBY, Transaction::StandBy { answer, contest });
            script.time_out(SERVER, answer);
            script.play_out(answer, &[defenders[0], (challenger, &lie)]);
            script.play_out(answer, &[defenders[1], defenders[2], (challenger, &lie)]);
        }
        let games = script.room.answer(answer).games.items;
        assert!(games.len() == 8 && games.iter().all(|game| game.verdict.is_some()));
        script
    }

    /// One right answer, whose server is lost. The key that it names as its standby runs a watcher, which saves
    /// the answer in a game of its own. With a seat, that may be a watcher of an earlier release.
    pub fn with_a_named_watcher(has_seat: bool) -> Self {
        let honest = Run::honest();
        let (mut script, answer) = Self::challenged(&honest);
        let contest = AssertionNo(0);
        let seat =
            |version, is_taken| Transaction::Seat { version, model: TOY.manifest.root(), is_taken };
        if has_seat {
            script.transact(STANDBY, seat(1, true));
            script.transact(STANDBY, Transaction::Defend { answer, contest });
            script.transact(STANDBY, seat(2, false));
        } else {
            script.transact(STANDBY, Transaction::Defend { answer, contest });
        }
        script.time_out(SERVER, answer);
        script.play_out(answer, &[(STANDBY, &honest), (RIVAL, &Run::lying(9, 20))]);
        script
    }

    /// One lie, which its server loses by a step while a volunteer stands by.
    pub fn with_an_excused_volunteer() -> Self {
        let lie = Run::lying(9, 20);
        let (mut script, answer) = Self::challenged(&lie);
        script.transact(VOLUNTEER, Transaction::Defend { answer, contest: AssertionNo(0) });
        while script.round(answer, &lie, (RIVAL, &Run::honest())) {}
        assert!(script.room.answer(answer).games.items.iter().any(|game| game.is_excused));
        script
    }

    /// One answer, whose challenger's timeout forces an audit. Once it is final, its server is shown to have
    /// signed a token more.
    pub fn with_a_forced_audit_and_a_late_refund() -> Self {
        let settings = GameParams { retention_ms: 1_000_000, ..SETTINGS };
        let (mut script, answer) = (Self::empty(Harness::with(settings, 5)), AnswerNo(0));
        let honest = Run::honest();
        script.transact(
            WATCHER,
            Transaction::Seat { version: 1, model: TOY.manifest.root(), is_taken: true },
        );
        script.sell_and_draw(&honest, false);
        script.transact(RIVAL, Transaction::Challenge { answer, refunds: false });
        script.make_move(SERVER, answer, &honest);
        script.time_out(RIVAL, answer);
        script.draw();
        script.transact(WATCHER, honest.pass(answer));
        script.wait(2 * SETTINGS.challenge_window_ms);
        let id = script.room.answer(answer).receipt.id;
        let tokens = SignedTokens { id, start: OUTPUT.len() as u32, tokens: vec![1] };
        let evidence = Equivocation::find(
            answer,
            &SERVER.identity().sign(CLUSTER, tokens),
            &OUTPUT,
            task().salt,
        );
        script.transact(USER, Transaction::Contradict(evidence.unwrap().into()));
        let view = script.room.answer(answer);
        assert_eq!((view.status, view.refunded_by), (Status::Final, Some(SERVER.key())));
        assert_eq!(view.audit.unwrap().forced_by, Some(RIVAL.key()));
        script
    }

    /// One challenged answer, whose tokens every replica then loses.
    pub fn with_a_void() -> Self {
        let (mut script, answer) = Self::challenged(&Run::honest());
        apply(&mut script.room.rules, &Entry::Void(answer));
        script.entries.push(Entry::Void(answer));
        script
    }

    /// One answer with a long window, which the rival has just challenged.
    fn challenged(sold: &Run) -> (Self, AnswerNo) {
        let settings = GameParams { challenge_window_ms: 1_000_000, ..SETTINGS };
        let mut script = Self::empty(Harness::with(settings, 8));
        script.transact(
            SERVER,
            Transaction::NameStandby { version: 1, standby: Some(STANDBY.key()) },
        );
        script.sell(sold);
        script.transact(RIVAL, Transaction::challenge(AnswerNo(0)));
        (script, AnswerNo(0))
    }

    /// The place of the entry that starts a second game.
    pub fn second_challenge(&self) -> usize {
        let is_it =
            |it: &_| matches!(it, Entry::Transaction(_, Transaction::ChallengeAgain { .. }));
        self.entries.iter().position(is_it).unwrap()
    }

    fn time_out(&mut self, party: Party, answer: AnswerNo) {
        self.wait(self.room.deadline(party, answer).since(self.room.rules.now()) + 1);
    }

    fn sell_and_draw(&mut self, run: &Run, audit: bool) {
        let order = Order { audit, ..self.room.order(task()) };
        self.transact(SERVER, claim(order, &OUTPUT, run));
        self.draw();
    }

    fn draw(&mut self) {
        apply(&mut self.room.rules, &Entry::Draw);
        self.entries.push(Entry::Draw);
    }

    pub fn transact(&mut self, party: Party, transaction: Transaction) {
        _ = self.room.transact(party, &transaction);
        self.entries.push(Entry::Transaction(party, transaction));
    }

    pub fn sell(&mut self, run: &Run) {
        let piece = claim(self.room.order(task()), &OUTPUT, run);
        self.transact(SERVER, piece);
    }

    /// At least `ms`, in entries of many ticks each.
    pub fn wait(&mut self, ms: u64) {
        (0..ms.div_ceil(TICKS_MS)).for_each(|_| {
            tick(&mut self.room.rules);
            self.entries.push(Entry::Tick);
        });
    }

    fn round(&mut self, answer: AnswerNo, server: &Run, challenger: (Party, &Run)) -> bool {
        self.make_move(SERVER, answer, server) | self.make_move(challenger.0, answer, challenger.1)
    }

    fn play_out(&mut self, answer: AnswerNo, players: &[(Party, &Run)]) {
        while players.iter().filter(|(party, run)| self.make_move(*party, answer, run)).count() > 0
        {
            if self.room.rules.has_deferred() {
                apply(&mut self.room.rules, &Entry::DeferredWork);
                self.entries.push(Entry::DeferredWork);
            }
        }
    }

    /// Says whether the party had a move to make.
    fn make_move(&mut self, party: Party, answer: AnswerNo, run: &Run) -> bool {
        self.room.next_move(party, answer, run).map(|made| self.transact(party, made)).is_some()
    }
}

/// Those of every answer.
pub fn tokens() -> Tokens {
    Tokens { task: task(), prompt: PROMPT.into(), output: OUTPUT.into() }
}

/// What one [`Entry::Tick`] adds to log time.
const TICKS_MS: u64 = 20_000;

/// The rules call an answer final a moment before they pay for it, and the archive only then. So
/// the entry also does all the work that is due.
fn tick(rules: &mut Rules<MemoryStore>) {
    (0..TICKS_MS / SETTINGS.max_tick_ms).for_each(|_| rules.tick(SETTINGS.max_tick_ms));
    do_deferred_work(rules);
}

fn do_deferred_work(rules: &mut Rules<MemoryStore>) {
    while rules.has_deferred() {
        rules.tick(0);
    }
}

pub struct Mirror<'a> {
    script: &'a Script,
    pub rules: Rules<MemoryStore>,
    /// How many entries it has applied.
    pub applied: usize,
    pub recorder: Recorder,
    pub directory: TempDir,
}

impl<'a> Mirror<'a> {
    pub fn new(script: &'a Script) -> Self {
        Self::open(script, tempfile::tempdir().unwrap(), 0)
    }

    /// With the rules' state as of entry `applied`, and whatever archive is in `directory`.
    pub fn open(script: &'a Script, directory: TempDir, applied: usize) -> Self {
        let mut rules = Rules::open(script.start.clone(), &script.genesis).unwrap();
        script.entries[..applied].iter().for_each(|entry| _ = apply(&mut rules, entry));
        rules.save();
        let mut rules = Rules::open(rules.store().clone(), &script.genesis).unwrap();
        let mut recorder = Recorder::open(directory.path(), &script.genesis).unwrap();
        recorder.resume(applied as u64, &mut rules).unwrap();
        Self { script, rules, applied, recorder, directory }
    }

    /// Loses all that has not been flushed, and starts again from the state as of entry `applied`.
    pub fn restart(self, applied: usize) -> Self {
        drop(self.recorder);
        Self::open(self.script, self.directory, applied)
    }

    pub fn run_to(&mut self, end: usize) {
        for entry in &self.script.entries[self.applied..end] {
            self.applied += 1;
            let outcomes = Vec::from_iter(apply(&mut self.rules, entry));
            let batch = match entry {
                Entry::Transaction(party, transaction) => {
                    Some((party.key(), std::slice::from_ref(transaction), &*outcomes))
                }
                Entry::Tick | Entry::DeferredWork | Entry::Draw | Entry::Void(_) => None,
            };
            let (index, events) = (self.applied as u64, self.rules.events());
            self.recorder.record(index, batch.as_slice(), &events, &mut self.rules).unwrap();
        }
    }

    /// Records all the entries before `end` as one.
    pub fn run_as_one(&mut self, end: usize) {
        let entries = &self.script.entries[self.applied..end];
        let outcomes = Vec::from_iter(entries.iter().map(|entry| apply(&mut self.rules, entry)));
        let batches = Vec::from_iter(entries.iter().zip(&outcomes).filter_map(|it| match it {
            (Entry::Transaction(party, transaction), outcome) => {
                Some((party.key(), std::slice::from_ref(transaction), outcome.as_slice()))
            }
            (Entry::Tick | Entry::DeferredWork | Entry::Draw | Entry::Void(_), _) => None,
        }));
        self.applied = end;
        let events = self.rules.events();
        self.recorder.record(end as u64, &batches, &events, &mut self.rules).unwrap();
    }

    pub fn finish(&mut self) -> Archive {
        self.run_to(self.script.entries.len());
        self.archive()
    }

    /// Once all is written, copied and fetched.
    pub fn archive(&mut self) -> Archive {
        loop {
            self.recorder.flush(&mut self.rules).unwrap().wait().unwrap();
            let archive = Archive::open(self.directory.path()).unwrap();
            let wanted = archive.wanted(99).unwrap();
            if archive.head.uncopied.is_empty() && wanted.is_empty() {
                return archive;
            }
            assert!(wanted.iter().all(|it| it.matches(&tokens())));
            let fetched = wanted.iter().map(|it| (it.answer, Some(tokens()))).collect();
            self.recorder.keep_tokens(fetched).unwrap();
        }
    }

    /// Asserts that the archive says what the rules say, of every account, answer and game that they have.
    pub fn assert_agrees(&mut self) {
        let archive = self.archive();
        for (party, account) in archive.accounts(Parties::All, None, 99).unwrap() {
            let Reply::Account(view) = self.rules.query(&Query::Account(party.key)) else {
                panic!()
            };
            assert_eq!(account, view.unwrap().into());
        }
        let mut earnings = Earnings::default();
        for no in (0..archive.head.counts.claimed).map(AnswerNo) {
            let query = Query::Answer { answer: AnswerRef::No(no), games_from: 0 };
            let Reply::Answer(Some(view)) = self.rules.query(&query) else { panic!() };
            let answer = archive.answer(AnswerRef::Id(view.receipt.id)).unwrap().unwrap();
            assert_eq!((&answer.receipt, answer.status), (&view.receipt, view.status));
            assert_eq!((answer.user.key, answer.server.key), (view.user, view.server));
            assert_eq!(answer.collateral, view.collateral);
            assert_eq!(answer.refunded_by.as_ref().map(|it| it.key), view.refunded_by);
            let audit = view.audit.filter(|it| it.is_ordered || it.status != AuditStatus::Undrawn);
            assert_eq!(
                answer.audit.as_ref().map(|it| (it.status, it.auditor.as_ref().map(|it| it.key))),
                audit.map(|it| (it.status, it.auditor)),
            );
            let forced_by = answer.audit.as_ref().and_then(|it| it.forced_by.as_ref());
            assert_eq!(forced_by.map(|it| it.key), audit.and_then(|it| it.forced_by));
            let price = view.receipt.price;
            match view.status {
                Status::Pending => earnings.pending += price,
                Status::Final if view.refunded_by == Some(view.server) => {
                    earnings.refunded += price
                }
                Status::Final => earnings.earned += price,
                Status::Overturned(By::Loss) => earnings.refunded += price,
                Status::Overturned(_) => {
                    earnings.refunded += price;
                    earnings.lost += view.collateral;
                }
            }

            let challenges = view.games.items.iter().filter(|game| game.side == Side::Challenger);
            let open = challenges.clone().filter(|game| game.verdict.is_none()).count();
            assert_eq!((answer.games, answer.open_games), (challenges.count() as u64, open as u64));
            assert_eq!(archive.games_on(no, None, 99).unwrap().len(), view.games.items.len());
            view.games
                .items
                .iter()
                .for_each(|game| self.assert_game_agrees(&archive, &answer, game));
            self.assert_turn_agrees(&archive, &view);
        }
        assert_eq!(archive.earnings(SERVER.key()).unwrap(), earnings);
    }

    fn assert_game_agrees(&self, archive: &Archive, answer: &Answer, told: &GameView) {
        let no = answer.receipt.answer;
        let id = GameId { party: told.party, side: told.side, serial: told.serial };
        let (game, branch) = game_and_branch(archive, no, id).unwrap().unwrap();
        let rounds = Vec::from_iter(branch.assertions.iter().map(|it| it.round));
        assert_eq!(
            (game.id(), game.verdict(answer), game.is_excused(answer), game.moves),
            (id, told.verdict, told.is_excused, told.moves)
        );
        assert_eq!(rounds.last().unwrap().span.interval, told.interval);
        assert_eq!(rounds.len(), usize::from(told.moves) + 1);
        self.assert_branch_agrees(no, told.newest, &branch);
        let query = Query::GameHistory { answer: no, challenger: told.party };
        let Reply::GameHistory(history) = self.rules.query(&query) else { panic!() };
        if let Some(history) = history.filter(|it| it.game == *told) {
            assert_eq!(rounds, history.rounds);
            assert_eq!(
                branch.proof.map(|it| (it.start_root, it.bytes)),
                history.proof.map(|it| (history.start_root, it))
            );
        }
    }

    /// Every assertion on the way to `newest`, and its proof.
    fn assert_branch_agrees(&self, answer: AnswerNo, newest: AssertionNo, branch: &Branch) {
        let mut no = newest;
        for kept in branch.assertions.iter().rev() {
            let told = self.rules.assertion(answer, no).unwrap();
            assert_eq!(
                (
                    kept.no,
                    Some((kept.parent, kept.segment)),
                    kept.moves,
                    kept.round,
                    kept.poster.key
                ),
                (no, told.reply, told.moves, told.round, told.poster)
            );
            // The rules drop the dissections of an answer that is settled.
            assert!(told.dissection.is_empty() || *told.dissection == kept.dissection);
            no = kept.parent;
        }
        let proof = self.rules.assertion(answer, newest).unwrap().proof;
        assert_eq!(
            branch.proof.as_ref().map(|it| (it.start_root, &it.bytes)),
            proof.as_ref().map(|(start_root, bytes)| (*start_root, bytes))
        );
    }

    fn assert_turn_agrees(&self, archive: &Archive, view: &AnswerView) {
        let no = view.receipt.answer;
        let owed = |party| {
            let query = Query::PendingMoves { party, scope: Scope::Only(vec![no]) };
            let Reply::PendingMoves(page) = self.rules.query(&query) else { panic!() };
            page.items.into_iter().filter_map(move |it| Some((party, it.side, it.deadline?)))
        };
        let mut expected = Vec::from_iter(owed(view.server));
        if expected.is_empty() {
            expected.extend(view.games.items.iter().flat_map(|game| owed(game.party)));
        }
        let turn = archive.turn(no).unwrap().map(|it| (it.party.key, it.side, it.deadline));
        assert!(
            turn.map_or(expected.is_empty(), |it| expected.contains(&it)),
            "{turn:?} of {expected:?}"
        );
    }
}

fn game_and_branch(
    archive: &Archive,
    answer: AnswerNo,
    id: GameId,
) -> Found<Option<(Game, Branch)>> {
    let Some(game) = archive.game(answer, id)? else { return Ok(None) };
    let branch = archive.branch(answer, game.newest.unwrap())?;
    Ok(Some((game, branch)))
}

/// The watcher's game on the answer that it catches, with the moves that lead to its end.
pub fn catch(archive: &Archive) -> Found<Option<(Game, Branch)>> {
    let id = GameId { party: WATCHER.key(), side: Side::Challenger, serial: 0 };
    game_and_branch(archive, CAUGHT, id)
}

type Outcome = Result<tollgate_protocol::Effect, tollgate_protocol::Refusal>;

fn apply(rules: &mut Rules<MemoryStore>, entry: &Entry) -> Option<Outcome> {
    match entry {
        Entry::Transaction(party, transaction) => Some(rules.transact(party.key(), transaction)),
        Entry::Tick => {
            tick(rules);
            None
        }
        Entry::DeferredWork => {
            do_deferred_work(rules);
            None
        }
        Entry::Void(answer) => {
            rules.void(*answer, &mut ());
            None
        }
        Entry::Draw => {
            rules.draw(rules.awaits_draw()?, Entropy([1; 32]));
            None
        }
    }
}

/// All that can be read of answers and games, to compare with another archive's.
pub fn contents(archive: &Archive) -> String {
    let describe = |answer: &Answer| {
        let no = answer.receipt.answer;
        let games = archive.games_on(no, None, 99).unwrap().into_iter();
        let stories =
            Vec::from_iter(games.map(|game| game_and_branch(archive, no, game.id()).unwrap()));
        format!("{answer:?} {:?} {stories:?}\n", archive.tokens(no).unwrap())
    };
    archive.answers(Answers::All, AnswerNo(u64::MAX), 99).unwrap().iter().map(describe).collect()
}
