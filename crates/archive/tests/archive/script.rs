//! A log with one of everything in it, and a mirror that reads it.

use tempfile::TempDir;
use tollgate_archive::{Answers, Archive, Parties, Recorder};
use tollgate_protocol::{
    AnswerNo, AnswerRef, AuditStatus, Credits, Entropy, GameParams, Genesis, MILLION, Offer, Order,
    Query, Reply, Tariff, Transaction,
};
use tollgate_rules::{MemoryStore, Rules};

use crate::harness::{Harness, OPERATOR, Party, RIVAL, SERVER, SETTINGS, WATCHER, claim};
use crate::toy::{OUTPUT, PROMPT, Run, TOY, task};

pub const FOLLOWER: Party = Party(5);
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
    Draw,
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
        let offer = Offer { name: NAME.into(), endpoint: String::new(), model, tariff };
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
        script.transact(
            WATCHER,
            Transaction::Pass { answer: passed, children: honest.cache_children() },
        );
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
        script.transact(
            WATCHER,
            Transaction::Pass { answer: AnswerNo(0), children: honest.cache_children() },
        );
        script
    }

    /// One lie, whose challenger times out, resumes and wins.
    pub fn with_a_resumption() -> Self {
        let settings = GameParams { challenge_window_ms: 1_000_000, ..SETTINGS };
        let mut script = Self::empty(Harness::with(settings, 5));
        let (answer, honest, lie) = (AnswerNo(0), Run::honest(), Run::lying(9, 20));
        script.sell(&lie);
        script.transact(WATCHER, Transaction::challenge(answer));
        script.round(answer, &lie, (RIVAL, &honest));
        while script.room.verdict(WATCHER, answer).is_none() {
            script.wait(1);
        }
        script.transact(
            WATCHER,
            Transaction::Resume { answer, refunds: true, at: script.room.rules.now() },
        );
        while script.round(answer, &lie, (WATCHER, &honest)) {}
        script
    }

    /// One right answer, whose challenger times out, resumes and loses by a step.
    pub fn with_a_vain_resumption() -> Self {
        let settings = GameParams { challenge_window_ms: 1_000_000, ..SETTINGS };
        let mut script = Self::empty(Harness::with(settings, 5));
        let (answer, honest, lie) = (AnswerNo(0), Run::honest(), Run::lying(9, 20));
        script.sell(&honest);
        script.transact(RIVAL, Transaction::challenge(answer));
        script.round(answer, &honest, (WATCHER, &lie));
        while script.room.verdict(RIVAL, answer).is_none() {
            script.wait(1);
        }
        script.transact(
            RIVAL,
            Transaction::Resume { answer, refunds: true, at: script.room.rules.now() },
        );
        while script.round(answer, &honest, (RIVAL, &lie)) {}
        script
    }

    /// The place of the entry that resumes a game.
    pub fn resumption(&self) -> usize {
        self.entries
            .iter()
            .position(|it| matches!(it, Entry::Transaction(_, Transaction::Resume { .. })))
            .unwrap()
    }

    fn sell_and_draw(&mut self, run: &Run, audit: bool) {
        let order = Order { audit, ..self.room.order(task()) };
        self.transact(SERVER, claim(order, &OUTPUT, run).pieces(&PROMPT, &OUTPUT).remove(0));
        apply(&mut self.room.rules, &Entry::Draw);
        self.entries.push(Entry::Draw);
    }

    pub fn transact(&mut self, party: Party, transaction: Transaction) {
        _ = self.room.transact(party, &transaction);
        self.entries.push(Entry::Transaction(party, transaction));
    }

    pub fn sell(&mut self, run: &Run) {
        let piece = claim(self.room.order(task()), &OUTPUT, run).pieces(&PROMPT, &OUTPUT).remove(0);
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
        let before = self.entries.len();
        for (party, run) in [(SERVER, server), challenger] {
            if let Some(transaction) = self.room.next_move(party, answer, run) {
                self.transact(party, transaction);
            }
        }
        self.entries.len() > before
    }
}

/// What one [`Entry::Tick`] adds to log time.
const TICKS_MS: u64 = 20_000;

/// The rules call an answer final a moment before they pay for it, and the archive only then. So
/// the entry also does all the work that is due.
fn tick(rules: &mut Rules<MemoryStore>) {
    (0..TICKS_MS / SETTINGS.max_tick_ms).for_each(|_| rules.tick(SETTINGS.max_tick_ms));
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
                Entry::Tick | Entry::Draw => None,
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
            (Entry::Tick | Entry::Draw, _) => None,
        }));
        self.applied = end;
        let events = self.rules.events();
        self.recorder.record(end as u64, &batches, &events, &mut self.rules).unwrap();
    }

    pub fn finish(&mut self) -> Archive {
        self.run_to(self.script.entries.len());
        self.archive()
    }

    /// Once all is written and copied.
    pub fn archive(&mut self) -> Archive {
        loop {
            self.recorder.flush(&mut self.rules).unwrap().wait().unwrap();
            let archive = Archive::open(self.directory.path()).unwrap();
            if archive.head.uncopied.is_empty() {
                return archive;
            }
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
            let open = view.games.items.iter().filter(|game| game.verdict.is_none()).count();
            assert_eq!(
                (answer.games, answer.open_games),
                (view.games.items.len() as u64, open as u64)
            );
            for game in view.games.items {
                let query = Query::GameHistory { answer: no, challenger: game.challenger };
                let Reply::GameHistory(Some(told)) = self.rules.query(&query) else { panic!() };
                let story =
                    archive.story(&answer, &TOY.manifest, game.challenger).unwrap().unwrap();
                assert_eq!(story.game.verdict(&answer), game.verdict);
                assert_eq!(story.game.resumptions, game.resumptions);
                assert_eq!(story.proof.as_deref(), told.proof.as_deref());
                assert_eq!(story.rounds.len(), told.rounds.len());
                let has_gap = !archive.gaps(1).unwrap().is_empty();
                for (round, told) in story.rounds.iter().zip(told.rounds) {
                    assert_eq!(round.interval, told.interval);
                    for (kept, told) in
                        [(round.agreed, told.agreed), (round.disputed, told.disputed)]
                    {
                        assert!(kept == Some(told) || (has_gap && kept.is_none()));
                    }
                }
            }
        }
    }
}

type Outcome = Result<tollgate_protocol::Effect, tollgate_protocol::Refusal>;

fn apply(rules: &mut Rules<MemoryStore>, entry: &Entry) -> Option<Outcome> {
    match entry {
        Entry::Transaction(party, transaction) => Some(rules.transact(party.key(), transaction)),
        Entry::Tick => {
            tick(rules);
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
    let describe = |answer: &tollgate_archive::Answer| {
        let no = answer.receipt.answer;
        let games = archive.games_on(no, None, 99).unwrap().into_iter();
        let story = |key| archive.story(answer, &TOY.manifest, key).unwrap();
        let stories = Vec::from_iter(games.map(|game| story(game.challenger.key)));
        format!("{answer:?} {:?} {stories:?}\n", archive.tokens(no).unwrap())
    };
    archive.answers(Answers::All, AnswerNo(u64::MAX), 99).unwrap().iter().map(describe).collect()
}
