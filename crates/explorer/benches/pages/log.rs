//! The entries of that market, given to a recorder.

use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};
use tollgate_protocol::StepProof;

use tollgate_archive::{Recorder, State};
use tollgate_protocol::*;

use crate::market::{Market, SERVERS, USERS, WATCHERS, key};

/// A week, at 14 million answers.
const FILL_ANSWER_MS: u64 = 43;
const FILL_ENTRY_ANSWERS: u64 = 5000;
const CLAIMS_A_SECOND: u64 = 2300;
const TICK_MS: u64 = 40;
pub const STORM_ANSWERS: u64 = 8000;

pub struct Log {
    pub market: Market,
    recorder: Recorder,
    index: u64,
}

impl Log {
    pub fn new(directory: &Path, mut market: Market) -> Self {
        let mut recorder = Recorder::open(directory, &market.genesis).unwrap();
        assert_eq!(recorder.last_index(), 0, "the directory must be empty");
        recorder.resume(0, &mut market).unwrap();
        recorder.clock(market.now, 1_800_000_000_000);
        Self { market, recorder, index: 0 }
    }

    fn entry(&mut self, ms: u64, batch: Option<(u64, Vec<Transaction>)>, events: &[Event]) {
        self.index += 1;
        self.market.now = self.market.now.after(ms);
        let outcome = |transaction: &Transaction| {
            Ok(match transaction {
                Transaction::Move(made) => {
                    Effect::Backed { assertion: AssertionNo(made.reply_to.0 + 1), ahead: 0 }
                }
                Transaction::Challenge { .. } => {
                    Effect::Following { challenge: AssertionNo(1), ahead: 1 }
                }
                _ => Effect::Accepted,
            })
        };
        let outcomes =
            Vec::from_iter(batch.iter().flat_map(|(_, transactions)| transactions).map(outcome));
        let batch = batch
            .as_ref()
            .map(|(party, transactions)| (key(*party), &transactions[..], &outcomes[..]));
        self.recorder.record(self.index, batch.as_slice(), events, &mut self.market).unwrap();
        let claims = events.iter().filter(|event| matches!(event, Event::Claimed(_)));
        let fetched = Vec::from_iter(
            claims.map(|it| (it.answer(), Some(self.market.transcript(it.answer()).into()))),
        );
        if !fetched.is_empty() {
            self.recorder.keep_tokens(fetched).unwrap();
        }
    }

    pub fn flush(&mut self) {
        self.recorder.flush(&mut self.market).unwrap().wait().unwrap();
    }

    /// So many `answers`, as fast as they can be written. The first half are final.
    pub fn fill(&mut self, answers: u64) {
        self.market.first_pending = answers / 2;
        for _ in 0..answers / FILL_ENTRY_ANSWERS {
            let claims = Vec::from_iter((0..FILL_ENTRY_ANSWERS).map(|_| self.market.claim()));
            self.market.counts.paid = self.market.counts.claimed.min(answers / 2);
            self.entry(FILL_ENTRY_ANSWERS * FILL_ANSWER_MS, None, &claims);
        }
        while !self.market.changed.is_empty() {
            self.flush();
        }
    }

    /// The peak of `testing/workloads/market.json` in real time, with as many payments as claims.
    pub fn trade(&mut self, seconds: u64) {
        let started = Instant::now();
        for tick in 1..=seconds * 1000 / TICK_MS {
            let mut events = Vec::new();
            for _ in 0..CLAIMS_A_SECOND * TICK_MS / 1000 {
                events.push(self.market.claim());
                events.push(self.market.settle(self.market.first_pending, Status::Final));
            }
            self.entry(TICK_MS, None, &events);
            sleep(Duration::from_millis(tick * TICK_MS).saturating_sub(started.elapsed()));
        }
    }

    /// Every watcher challenges each of the latest answers, and the first plays every game out.
    pub fn storm(&mut self) -> usize {
        let claimed = self.market.counts.claimed;
        let answers = Vec::from_iter((claimed - STORM_ANSWERS..claimed).map(AnswerNo));
        for watcher in SERVERS..SERVERS + WATCHERS {
            self.entry(
                5,
                Some((watcher, answers.iter().copied().map(Transaction::challenge).collect())),
                &[],
            );
        }
        let mut moves = 0;
        for no in (1..).map(AssertionNo) {
            let (mut transactions, mut events) = (Vec::new(), Vec::new());
            for &answer in &answers {
                let Some(made) = self.market.assertion(answer, no) else { continue };
                let (parent, segment) = made.reply.unwrap();
                let HistoryRound { side, span: Span { interval, .. }, .. } = made.round;
                if side == Side::Challenger && made.moves > 0 {
                    let dissection = Dissection::Stated(made.dissection.clone());
                    transactions.push(Transaction::Move(Move {
                        answer,
                        reply_to: parent,
                        segment,
                        dissection,
                    }));
                }
                let assertion = AssertionView {
                    no,
                    parent,
                    segment,
                    side,
                    interval,
                    dissection: made.dissection,
                };
                events.push(Event::Asserted { answer, server: key(0), assertion });
                moves += usize::from(made.moves > 0);
                if let Some((_, proof)) = made.proof {
                    let proof = StepProof::of_no_step(proof.stored()).into();
                    transactions.push(Transaction::Prove { answer, assertion: no, proof });
                    events.push(self.market.settle(answer.0, Status::Overturned(By::Step)));
                }
            }
            if events.is_empty() {
                break;
            }
            self.entry(50, Some((SERVERS, transactions)), &events);
        }
        moves + STORM_ANSWERS as usize
    }

    /// Every user challenges one answer.
    pub fn mob(&mut self, answer: u64) {
        for user in SERVERS + WATCHERS..SERVERS + WATCHERS + USERS {
            self.entry(0, Some((user, vec![Transaction::challenge(AnswerNo(answer))])), &[]);
        }
    }
}
