//! Every kind of check, with the largest inputs, in a state that is as crowded as can be.

use std::ops::Range;

use tollgate_protocol::{
    Admission, AnswerNo, AssertionNo, Batch, Bisection, Credits, Dissection, Economics, Effect,
    Entropy, Equivocation, Filing, GameParams, MOST_SEATS, Manifest, Move, Offer, Order, PassLock,
    Permit, Reach, Root, SignedTokens, Status, StepProof, StopRule, StopText, Task, TokenKind,
    Transaction, Transcript, encoded_len,
};
use tollgate_rules::{Observer, Rules};
use tollgate_vm::{Image, MAX_STOP_TOKENS, MAX_TOKENS, Stage, StepBound, tokens_root};

use crate::counting::{Counting, Inspector};
use crate::harness::{
    CLUSTER, Harness, OPERATOR, Party, SERVER, SETTINGS, STAKE, USER, WATCHER, filing,
};
use crate::made_up::{Charade, Place};
use crate::toy::{OUTPUT, PROMPT, Run, SALT, TOY, task};

/// Makes a transaction or a tick of the named kind, once, and measures its checks.
pub type Meter<'a> = &'a mut dyn FnMut(&'static str, &mut dyn FnMut(&mut Inspector));

/// The most that a replica puts in one entry, and so does before it takes the events.
const ENTRY_BYTES: usize = 384 << 10;
/// Long enough for the answers that games have kept pending to be pruned too.
const OVERTIME_MS: u64 = 60_000;
const WATCHERS: Range<u32> = 3..53;

struct WorstCases<'a> {
    room: Harness<Counting>,
    meter: Meter<'a>,
    entry_bytes: usize,
    /// Those who all challenge one answer.
    mob: Range<u32>,
}

/// Opens `games` games in a storm, and among them a tenth as many on each of four single answers.
pub fn run(games: u32, meter: Meter) {
    let settings = GameParams { arity: GameParams::MAX_ARITY, ..SETTINGS };
    let room = Harness::over(Counting::default(), settings, WATCHERS.end);
    let mob = WATCHERS.end..WATCHERS.end + games / 10;
    let mut worst_cases = WorstCases { room, meter, entry_bytes: 0, mob };
    worst_cases.accounts();
    worst_cases.storm(games / WATCHERS.len() as u32);
    worst_cases.siege("proof that overturns a crowd", &Run::lying(9, 20), &Run::honest());
    worst_cases.siege("proof that dismisses a crowd", &Run::honest(), &Run::lying(9, 20));
    worst_cases.contradiction();
    worst_cases.orphan();
    let longest = worst_cases.longest_claim();
    worst_cases.scatter(longest);
    worst_cases.audits(games / 50);
    worst_cases.batches();
    worst_cases.time_passes();

    let settings = GameParams { max_tick_ms: 10_000, ..settings };
    let room = Harness::over(Counting::default(), settings, WATCHERS.end);
    WorstCases { room, meter: worst_cases.meter, entry_bytes: 0, mob: 0..0 }.forced_audit();
}

impl WorstCases<'_> {
    fn transact(&mut self, kind: &'static str, party: Party, transaction: Transaction) {
        self.effect_of(kind, party, transaction);
    }

    fn effect_of(&mut self, kind: &'static str, party: Party, transaction: Transaction) -> Effect {
        let (key, rules) = (party.key(), &mut self.room.rules);
        let mut outcome = None;
        (self.meter)(kind, &mut |inspector| {
            outcome = Some(rules.transact_observed(key, &transaction, inspector));
        });
        self.entry_bytes += encoded_len(&transaction);
        if self.entry_bytes >= ENTRY_BYTES {
            self.entry_bytes = 0;
            rules.events();
        }
        outcome.unwrap().unwrap_or_else(|refusal| panic!("{kind}: {refusal}"))
    }

    fn finish_deferred_work(&mut self) {
        let rules = &mut self.room.rules;
        while rules.has_deferred() {
            (self.meter)("tick", &mut |inspector| rules.tick_observed(0, inspector));
            rules.events();
        }
    }

    /// The stateless checks too, which another thread makes before the log.
    fn precheck_and_transact(
        &mut self,
        kind: &'static str,
        party: Party,
        transaction: Transaction,
    ) {
        let key = party.key();
        (self.meter)("before the log", &mut |inspector| {
            transaction.check(CLUSTER, key).unwrap();
            inspector.checked();
        });
        self.transact(kind, party, transaction);
    }

    /// The signature of a full batch, of the transactions that are quickest and slowest to encode.
    fn batches(&mut self) {
        let answer = AnswerNo(0);
        let dissection = Dissection::Stated([].into());
        let pick = Move { answer, reply_to: AssertionNo(0), segment: 0, dissection };
        // Each proof is hashed by itself, so the shortest are the slowest.
        let proof = StepProof::of_no_step(&[]).into();
        let proof = Transaction::Prove { answer, assertion: AssertionNo(0), proof };
        for transaction in [Transaction::challenge(answer), Transaction::Move(pick), proof] {
            let transactions = vec![transaction.clone(); Batch::ROOM / encoded_len(&transaction)];
            let batch = WATCHER.identity().sign_batch(CLUSTER, Batch { transactions });
            (self.meter)("signature of a batch", &mut |inspector| {
                batch.signed_digest_in_steps(CLUSTER, || inspector.checked()).verify().unwrap();
                inspector.checked();
            });
        }
        // The last is for another cluster, so its neighbours are checked singly too.
        let sign = |place: usize| {
            let batch = Batch { transactions: vec![Transaction::challenge(answer)] };
            let signer = tollgate_protocol::Identity::from_secret([place as u8; 32]);
            let mut cluster = CLUSTER;
            cluster.0[0] ^= u8::from(place == 17);
            signer.sign_batch(cluster, batch).signed_digest(CLUSTER)
        };
        let signatures = Vec::from_iter((0..18).map(sign));
        let verifier = tollgate_protocol::Verifier::remembering(8, 8);
        (self.meter)("signatures in a sum", &mut |inspector| {
            let verdicts = verifier.verify_in_steps(&signatures, || inspector.checked());
            assert_eq!(verdicts.iter().position(|is_valid| !is_valid), Some(17));
        });
        // Lanes cut their work differently for each size. Only the first 16 calls of a kind are all counted.
        for size in [3, 4, 5, 6, 7, 9, 11, 13, 17, 19, 23, 24] {
            let signatures = Vec::from_iter((100..100 + size).map(sign));
            let verifier = tollgate_protocol::Verifier::remembering(8, 8);
            (self.meter)("signatures in a sum", &mut |inspector| {
                let verdicts = verifier.verify_in_steps(&signatures, || inspector.checked());
                assert!(!verdicts.contains(&false));
            });
        }
    }

    /// Every kind of deferred work falls due: crowds are told and unwound, deadlines are missed,
    /// and answers are paid for and pruned.
    fn time_passes(&mut self) {
        self.sell(100, &Run::honest());
        self.restart();
        let GameParams { challenge_window_ms, retention_ms, .. } = self.room.genesis.settings;
        let rules = &mut self.room.rules;
        let end = rules.now().after(challenge_window_ms + retention_ms + OVERTIME_MS);
        while rules.now() < end || rules.has_deferred() {
            let step_ms = if rules.has_deferred() { 0 } else { u64::MAX };
            (self.meter)("tick", &mut |inspector| rules.tick_observed(step_ms, inspector));
            rules.events();
        }
    }

    /// Whatever the rules keep in memory is gone, and may have to be loaded for a check.
    fn restart(&mut self) {
        self.room.rules.save();
        let store = std::mem::take(self.room.rules.store_mut());
        let restarted = Rules::open(store, &self.room.genesis).unwrap();
        // A process that ends frees nothing. The next check would pay for the allocator to sort it all.
        std::mem::forget(std::mem::replace(&mut self.room.rules, restarted));
    }

    fn accounts(&mut self) {
        for party in self.mob.clone().map(Party) {
            self.transact("issue", OPERATOR, Transaction::Issue { to: party.key(), total: STAKE });
            self.transact("stake", party, Transaction::Stake { total: STAKE });
        }
        for party in [USER, SERVER].into_iter().chain(WATCHERS.map(Party)) {
            let total = STAKE.times(1000);
            self.transact("issue", OPERATOR, Transaction::Issue { to: party.key(), total });
            self.transact("stake", party, Transaction::Stake { total: STAKE.times(500) });
        }
        let (model, tariff) = (TOY.manifest.root(), self.room.order(task()).tariff);
        let offer = Offer {
            name: "n".repeat(64),
            endpoint: "e".repeat(256),
            model,
            tariff,
            cache_discount: 0,
        };
        self.precheck_and_transact(
            "offer",
            SERVER,
            Transaction::Offer { version: 1, offer: Some(offer.into()) },
        );
        self.transact("unstake", SERVER, Transaction::Unstake { total: Credits(1) });
        let terms = Economics { seat_ration: 64, ..Economics::default() }.into();
        self.precheck_and_transact("amend", OPERATOR, Transaction::Amend { version: 1, terms });
    }

    /// The rules never look at the order's signature, so one serves for all.
    fn sell(&mut self, answers: u32, run: &Run) -> Range<u64> {
        let first = self.room.overview().counts.claimed;
        let mut claim = filing(&TOY.manifest, self.room.order(task()), &PROMPT, &OUTPUT, run).claim;
        for _ in 0..answers {
            claim.order.body = self.room.order(task()).header(CLUSTER, USER.key());
            self.transact("claim", SERVER, claim.clone().into());
        }
        first..first + u64::from(answers)
    }

    fn storm(&mut self, answers: u32) {
        let (honest, lie) = (Run::honest(), Run::lying(9, 20));
        let answers = self.sell(answers, &lie).map(AnswerNo);
        for party in WATCHERS.map(Party) {
            answers.clone().for_each(|answer| {
                self.transact("challenge", party, Transaction::challenge(answer))
            });
        }
        self.restart();
        for answer in answers.step_by(1000) {
            self.play_out("proof", answer, (&lie, &honest), WATCHERS);
        }
    }

    /// The `challengers` go in step, to the end of their games.
    fn play_out(
        &mut self,
        proof: &'static str,
        answer: AnswerNo,
        runs: (&Run, &Run),
        challengers: Range<u32>,
    ) {
        let first = Party(challengers.start);
        while let Some(dissection) = self.room.next_move(SERVER, answer, runs.0) {
            self.transact("dissection", SERVER, dissection);
            self.finish_deferred_work();
            let Some(reply @ Transaction::Move(_)) = self.room.next_move(first, answer, runs.1)
            else {
                break;
            };
            challengers
                .clone()
                .for_each(|party| self.transact("reply", Party(party), reply.clone()));
            self.finish_deferred_work();
        }
        let last = self.room.next_move(first, answer, runs.1).unwrap();
        self.precheck_and_transact(proof, WATCHER, last);
    }

    fn besiege(&mut self, answer: AnswerNo) {
        for party in self.mob.clone().map(Party) {
            self.transact("challenge in a crowd", party, Transaction::challenge(answer));
        }
    }

    fn siege(&mut self, proof: &'static str, server: &Run, mob: &Run) {
        let answer = AnswerNo(self.sell(1, server).start);
        self.besiege(answer);
        self.play_out(proof, answer, (server, mob), self.mob.clone());
    }

    /// Every seat is taken, and one of them is lost with a great many audits in hand.
    fn audits(&mut self, count: u32) {
        // glibc sorts all that was freed at the next large allocation. The replicas' jemalloc does not.
        drop(std::hint::black_box(Vec::<u8>::with_capacity(16 << 10)));
        self.transact("seat", WATCHER, seat(1, true));
        let terms =
            Economics { audit_share_ppm: 900_000, seat_ration: MOST_SEATS, ..Economics::default() };
        self.transact("amend", OPERATOR, Transaction::Amend { version: 2, terms: terms.into() });
        let (honest, lie) = (Run::honest(), Run::lying(9, 20));
        let answers = self.sell(count, &honest).map(AnswerNo);
        self.restart();
        self.draw();
        let is_drawn = |&answer: &AnswerNo| self.room.answer(answer).audit.is_some();
        let drawn = Vec::from_iter(answers.filter(is_drawn).take(20));
        self.restart();
        for &answer in &drawn[1..] {
            self.transact("pass", WATCHER, honest.pass(answer));
        }
        self.transact("auditor's challenge", WATCHER, Transaction::challenge(drawn[0]));
        let seated = Vec::from_iter(self.mob.clone().take(MOST_SEATS as usize - 1).map(Party));
        seated.iter().rev().for_each(|&party| self.transact("seat", party, seat(1, true)));
        self.play_out(
            "proof that takes a seat",
            drawn[0],
            (&honest, &lie),
            WATCHER.0..WATCHER.0 + 1,
        );
        self.restart();
        self.finish_deferred_work();
        self.draw();
        self.reports(&seated);
        self.transact("seat", seated[0], seat(2, false));
        let permit = Permit { version: 1, is_granted: false };
        self.transact("permit", OPERATOR, Transaction::Permit { to: seated[1].key(), permit });
        let admission = Admission { version: 1, is_admitted: true };
        self.transact("admit", OPERATOR, Transaction::Admit { to: seated[2].key(), admission });
        self.transact(
            "amend",
            OPERATOR,
            Transaction::Amend { version: 3, terms: Economics::default().into() },
        );
    }

    /// The seats report times that are in no order, and the frontier moves among them all.
    fn reports(&mut self, seated: &[Party]) {
        let since = self.room.rules.now();
        let rules = &mut self.room.rules;
        (self.meter)("tick", &mut |inspector| rules.tick_observed(37, inspector));
        self.finish_deferred_work();
        for parties in seated.chunks(200) {
            for &party in parties {
                let checked_before = since.after(1 + u64::from(party.0).pow(2) % 37);
                let report = Transaction::Report {
                    model: TOY.manifest.root(),
                    reach: Reach::all_before(checked_before),
                };
                self.transact("report", party, report);
            }
            let rules = &mut self.room.rules;
            (self.meter)("frontier", &mut |inspector| rules.tick_observed(0, inspector));
        }
    }

    /// Its pass reads the row of the answer's tokens, so the answer is the longest.
    fn forced_audit(&mut self) {
        let plenty = STAKE.times(1000);
        for party in [SERVER, WATCHER] {
            self.room.must(OPERATOR, Transaction::Issue { to: party.key(), total: plenty });
            self.room.must(party, Transaction::Stake { total: plenty });
        }
        let (transcript, manifest) = self.longest_claim();
        let answer = transcript.answer;
        let seat = Transaction::Seat { version: 1, model: manifest.root(), is_taken: true };
        self.room.must(WATCHER, seat);
        self.room.challenge(WATCHER, answer);
        let charade = Charade::new(self.bisection(&manifest, answer), answer);
        let top = Place::of_challenge(self.room.pending_moves(SERVER, answer)[0].interval);
        self.room.must(SERVER, charade.reply(top, 0));
        self.room.wait_until(self.room.deadline(WATCHER, answer));
        let rules = &mut self.room.rules;
        (self.meter)("forced audit's tick", &mut |inspector| rules.tick_observed(1, inspector));
        self.draw();
        self.restart();
        let children = Run::honest().cache_children();
        let opening = Transcript { pass_lock: PassLock::NONE, ..transcript }.pass(children);
        self.transact("forced audit's pass", WATCHER, opening);
    }

    fn draw(&mut self) {
        let rules = &mut self.room.rules;
        while let Some(before) = rules.awaits_draw() {
            let entropy = Entropy([7; 32]);
            (self.meter)("draw beside a tick", &mut |it| rules.draw_observed(before, entropy, it));
            rules.events();
        }
    }

    fn contradiction(&mut self) {
        let answer = AnswerNo(self.sell(1, &Run::honest()).start);
        self.besiege(answer);
        let id = self.room.answer(answer).receipt.id;
        let excerpt =
            SERVER.identity().sign(CLUSTER, SignedTokens { id, start: 0, tokens: vec![1; 256] });
        let evidence = Equivocation::find(answer, &excerpt, &OUTPUT, SALT).unwrap();
        self.restart();
        self.precheck_and_transact("contradiction", USER, Transaction::Contradict(evidence.into()));
        assert_ne!(self.room.status(answer), Status::Pending);
    }

    /// As many tokens as any model may have, on the largest graph.
    fn longest_claim(&mut self) -> (Transcript, Manifest) {
        let mut manifest = TOY.manifest.clone();
        manifest.image = Image::new(manifest.image.depths, made_up(), made_up());
        manifest.name = "big".into();
        manifest.graph.stages =
            vec![Stage { repeat: 1, nodes: vec![StepBound { base: 1000, per_position: 1 }] }; 240];
        (manifest.context, manifest.vocabulary) = (MAX_TOKENS as u32, 1 << 24);
        self.precheck_and_transact(
            "register",
            OPERATOR,
            Transaction::Register(manifest.clone().into()),
        );

        let tokens = vec![manifest.vocabulary - 1; MAX_TOKENS / 2];
        let (len, tokens_root, stop) =
            (tokens.len() as u32, tokens_root(&tokens), vec![9; MAX_STOP_TOKENS]);
        let task =
            Task { prompt_len: len, prompt_root: tokens_root, stop, max_tokens: len, ..task() };
        let order = Order { model: manifest.root(), ..self.room.order(task) };
        self.search_for_stop_strings(&manifest);
        let Filing { claim, payload } = filing(&manifest, order, &tokens, &tokens, &Run::honest());
        (self.meter)("step of a payload", &mut |inspector| {
            payload.check_in_steps(CLUSTER, || inspector.checked()).unwrap();
        });
        let answer = AnswerNo(self.room.overview().counts.claimed);
        self.precheck_and_transact("longest claim", SERVER, claim.into());
        let kept = self.room.rules.kept_claim(answer).unwrap();
        (kept.join((*payload).clone()), manifest)
    }

    /// Every string stays half matched, and the output needs every other page of the table.
    fn search_for_stop_strings(&mut self, manifest: &Manifest) {
        let text = StopText::plain(["b", "c", "d", "e"].map(|end| "a".repeat(1023) + end));
        let output = Vec::from_iter((0..2000).map(|it| it % 512 * 512 + 100));
        for spelling in [&b""[..], b"z", b"a", b"\xff", &[b'a'; 8]] {
            let rule = StopRule::compile(&text, 1 << 18, |it| {
                (TokenKind::Text, if it % 2 == 0 { spelling } else { b"z" })
            })
            .unwrap();
            let mut order = self.room.order(Task { max_tokens: 2000, ..task() });
            order.stop_seal = Some(rule.seal(order.task.salt));
            let filing = filing(manifest, order, &crate::toy::PROMPT, &output, &Run::honest());
            let payload = filing.with_stop_rule(Some(&rule)).payload;
            (self.meter)("step of a payload", &mut |inspector| {
                payload.check_in_steps(CLUSTER, || inspector.checked()).unwrap();
            });
        }
    }

    fn bisection<'a>(&mut self, manifest: &'a Manifest, answer: AnswerNo) -> Bisection<'a> {
        let lengths = self.room.answer(answer).lengths;
        Bisection::new(&manifest.graph, GameParams::MAX_ARITY).fitted_to(lengths)
    }

    /// Every challenger heads for a place of its own, and the server makes up its roots.
    fn scatter(&mut self, (Transcript { answer, .. }, manifest): (Transcript, Manifest)) {
        self.besiege(answer);
        let bisection = self.bisection(&manifest, answer);
        assert!(bisection.widest() >= 240, "its widest move has {} segments", bisection.widest());
        let mut charade = Charade::new(bisection, answer);
        let top = Place::of_challenge(self.room.pending_moves(SERVER, answer)[0].interval);
        for party in self.mob.clone().map(Party) {
            let mut make = |party, made| self.effect_of("widest move", party, made);
            charade.stray(party, top, party.0, &mut make);
        }
    }

    /// The mob volunteers for a server that is silent, and all are called when time passes.
    fn orphan(&mut self) {
        let answer = AnswerNo(self.sell(1, &Run::honest()).start);
        self.transact("challenge", WATCHER, Transaction::challenge(answer));
        for party in self.mob.clone().map(Party) {
            let volunteer = Transaction::Defend { answer, contest: AssertionNo(0) };
            self.transact("volunteer in a crowd", party, volunteer);
        }
    }
}

fn seat(version: u64, is_taken: bool) -> Transaction {
    Transaction::Seat { version, model: TOY.manifest.root(), is_taken }
}

fn made_up() -> Root {
    Root::from([1; 32])
}
