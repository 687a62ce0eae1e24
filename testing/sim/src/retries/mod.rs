//! Clients that retry with no `Idempotency-Key`, against two gateways that share the real books.
//!
//! The judge pays one claim for each nonce, which the other kinds of run check. So here it is a set
//! of nonces, and a run covers hundreds of calls.

mod calls;
mod ledger;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use tollgate_gateway::books::keyless::{self, Finding, Request, Search, Standing, Tenure};
use tollgate_gateway::books::{Books, Fault, Memory, Result, Sql, leases};

use self::calls::{Call, Fate};
use self::ledger::Ledger;
use crate::checks::RunRecord;
use crate::rng::SharedRng;

const CALLS: usize = 200;
const GATEWAYS: usize = 2;
/// Any time that is well after 1970.
const START_S: i64 = 1 << 30;
const RENEWED_EVERY_MS: u64 = 500;

/// One HTTP request, from its arrival to its end.
#[derive(Clone)]
struct Try {
    call: usize,
    gateway: usize,
    request: Request,
    fate: Fate,
    search: Search,
    arrived_ms: u64,
}

enum Event {
    Send {
        call: usize,
        gateway: usize,
    },
    /// A try looks for its purchase.
    Search(Try),
    /// Its answer is ready, or its gateway has seen its client leave.
    End(Try, Tenure),
    Kill(usize),
    Pause(usize),
    PowerCut,
    Restore,
}

struct Gateway {
    books: Books,
    paused_until_ms: u64,
}

struct Run {
    rng: SharedRng,
    record: RunRecord,
    now_s: Arc<AtomicI64>,
    memory: Memory,
    gateways: [Gateway; GATEWAYS],
    calls: Vec<Call>,
    /// By time in milliseconds, and then in the order of planning.
    events: BTreeMap<(u64, u64), Event>,
    planned: u64,
    ledger: Ledger,
}

/// Plays out `seed`, up to the first broken promise.
pub fn simulate(seed: u64) -> RunRecord {
    let rng = SharedRng::new(seed, "retries");
    let now_s = Arc::new(AtomicI64::new(START_S));
    let clock = now_s.clone();
    let memory = Memory::new(move || clock.load(Relaxed));
    let mut run = Run {
        record: RunRecord::default(),
        gateways: std::array::from_fn(|_| Gateway::start(&memory, &rng)),
        calls: (0..CALLS).map(|_| Call::draw(&rng)).collect(),
        rng,
        now_s,
        memory,
        events: BTreeMap::new(),
        planned: 0,
        ledger: Ledger::default(),
    };
    let span_ms = run.rng.choose(&[2000, 60_000, 3_600_000]);
    (0..CALLS).for_each(|call| run.send_within(span_ms, call));
    for fault in 0..run.rng.within(0..=12) as usize {
        let event = match run.rng.within(0..=19) {
            0 => Event::Restore,
            1 | 2 => Event::PowerCut,
            3..10 => Event::Pause(fault % GATEWAYS),
            _ => Event::Kill(fault % GATEWAYS),
        };
        run.plan(span_ms, event);
    }
    while run.record.violation.is_none()
        && let Some(((at_ms, _), event)) = run.events.pop_first()
    {
        run.advance_to(at_ms);
        run.handle(event);
    }
    run.ledger.check_bills(&mut run.record, &run.calls);
    run.record
}

impl Gateway {
    fn start(memory: &Memory, rng: &SharedRng) -> Self {
        Self { books: memory.books(rng.number().cast_signed()), paused_until_ms: 0 }
    }

    fn write_unflushed<T: Send + 'static>(
        &self,
        job: impl FnOnce(&dyn Sql) -> Result<T> + Clone + Send + 'static,
    ) -> T {
        let result = self.books.write_unflushed(job).now_or_never();
        result.expect("books in memory do not wait").expect("no fault is planned")
    }

    /// None if the write has failed.
    fn write<T: Send + 'static>(
        &self,
        job: impl FnOnce(&dyn Sql) -> Result<T> + Clone + Send + 'static,
    ) -> Option<T> {
        self.books.write(job).now_or_never().expect("books in memory do not wait").ok()
    }
}

impl Event {
    /// The try that a gateway has in hand.
    fn attempt(&self) -> Option<&Try> {
        match self {
            Self::Search(attempt) | Self::End(attempt, _) => Some(attempt),
            _ => None,
        }
    }
}

impl Run {
    fn plan(&mut self, within_ms: u64, event: Event) {
        let at_ms = self.record.now_ms + self.rng.within(1..=within_ms);
        self.plan_at(at_ms, event);
    }

    fn plan_at(&mut self, at_ms: u64, event: Event) {
        self.planned += 1;
        self.events.insert((at_ms, self.planned), event);
    }

    fn send_within(&mut self, within_ms: u64, call: usize) {
        let gateway = self.rng.within(0..=GATEWAYS as u64 - 1) as usize;
        self.plan(within_ms, Event::Send { call, gateway });
    }

    fn retry(&mut self, call: usize) {
        self.send_within(8000, call);
    }

    /// The gateways that are awake renew their leases and prune the books, as the real ones do.
    fn advance_to(&mut self, at_ms: u64) {
        let renewal_ms = at_ms / RENEWED_EVERY_MS * RENEWED_EVERY_MS;
        if renewal_ms > self.record.now_ms {
            self.now_s.store(START_S + (renewal_ms / 1000) as i64, Relaxed);
            for gateway in self.gateways.iter().filter(|it| it.paused_until_ms < renewal_ms) {
                let id = gateway.books.gateway();
                gateway
                    .write_unflushed(move |db| leases::renew_often(db, id).and(keyless::prune(db)));
            }
        }
        self.record.now_ms = at_ms;
    }

    fn handle(&mut self, event: Event) {
        let wakes_ms = event.attempt().map_or(0, |it| self.gateways[it.gateway].paused_until_ms);
        match event {
            _ if wakes_ms > self.record.now_ms => self.plan_at(wakes_ms, event),
            Event::Send { call, gateway } => self.send(call, gateway),
            Event::Search(attempt) => self.search(attempt),
            Event::End(attempt, tenure) => self.end(attempt, tenure),
            Event::Kill(gateway) => self.kill(gateway),
            Event::Pause(gateway) => {
                self.record.tell(format_args!("gateway {gateway} is paused"));
                self.record.count("pauses of a gateway");
                self.gateways[gateway].paused_until_ms =
                    self.record.now_ms + self.rng.within(1..=20_000);
            }
            Event::PowerCut => {
                self.record.count("power cuts");
                self.memory.cut_power();
                (0..GATEWAYS).for_each(|gateway| self.kill(gateway));
            }
            Event::Restore => {
                self.record.count("restores of the books");
                self.memory.mark_as_copy();
                self.ledger.note_restore();
                (0..GATEWAYS).for_each(|gateway| self.kill(gateway));
            }
        }
    }

    fn send(&mut self, number: usize, gateway: usize) {
        let (fate, request) =
            self.calls[number].next_try(&self.rng, self.gateways[gateway].books.gateway());
        let body = u32::from_be_bytes(*request.fingerprint.first_chunk().expect("it is longer"));
        self.record.tell(format_args!(
            "call {number} of body {body:08x}, try {:?}, at {gateway}: {fate:?}",
            request.retry_count
        ));
        if fate == Fate::NeverArrives {
            self.record.count("tries that never arrived");
            return self.retry(number);
        }
        let arrived_ms = self.record.now_ms;
        let attempt =
            Try { call: number, gateway, request, fate, search: Search::default(), arrived_ms };
        self.plan(1, Event::Search(attempt));
    }

    fn search(&mut self, mut attempt: Try) {
        // The kernel has the close of a client that has left, so the real gateway lets that request end first.
        let has_hung_up = |event: &Event| {
            matches!(event, Event::End(other, _) if other.fate == Fate::Overtaken
                && (other.gateway, other.request.fingerprint) == (attempt.gateway, attempt.request.fingerprint))
        };
        if attempt.request.retry_count != Some(0) && self.events.values().any(has_hung_up) {
            attempt.arrived_ms = self.record.now_ms;
            return self.plan(250, Event::Search(attempt));
        }
        attempt.search.elapsed = Duration::from_millis(self.record.now_ms - attempt.arrived_ms);
        let Try { request, search, .. } = attempt.clone();
        let gateway = &self.gateways[attempt.gateway];
        let new_nonce = self.rng.bytes();
        match gateway.write_unflushed(move |db| keyless::take(db, &request, &search, new_nonce)) {
            Finding::Taken(tenure) => return self.order(attempt, tenure),
            Finding::AskJudge(nonces) => {
                for nonce in nonces.into_iter().filter(|&nonce| self.ledger.is_paid(nonce)) {
                    gateway.write_unflushed(move |db| {
                        keyless::note_standing(db, nonce, Standing::Paid, false)
                    });
                }
                attempt.search.has_asked = true;
            }
            Finding::Wait(awaited) => attempt.search.awaited = Some(awaited),
            Finding::InDoubt => return self.retry(attempt.call),
        }
        self.plan(250, Event::Search(attempt));
    }

    fn order(&mut self, attempt: Try, tenure: Tenure) {
        self.record.tell(format_args!(
            "call {} has {:x}",
            attempt.call,
            u128::from_be_bytes(tenure.nonce)
        ));
        self.record.count_many("resumed purchases", tenure.is_resumed.into());
        // The record of the order is flushed, and all that was written before it.
        self.gateways[attempt.gateway].write(|_| Ok(()));
        self.ledger.note_order(&mut self.record, attempt.call, &tenure, !self.rng.one_in(4));
        let Try { call, gateway, fate, .. } = attempt;
        if fate.is_given_up_at_once() {
            let peer = (gateway + 1) % GATEWAYS;
            self.plan(100, Event::Send { call, gateway: peer });
        }
        let within_ms = match fate {
            Fate::Overtaken => 900,
            Fate::Stranded | Fate::StrandedAndClosed => 60_000,
            _ => 2000,
        };
        self.plan(within_ms, Event::End(attempt, tenure));
    }

    fn end(&mut self, mut attempt: Try, tenure: Tenure) {
        let Try { call, fate, gateway: at, .. } = attempt;
        let gateway = &self.gateways[at];
        let nonce = tenure.nonce;
        self.record.tell(format_args!("call {call} ends try {:?}", attempt.request.retry_count));
        let mut is_over = fate.is_given_up_at_once();
        match fate {
            Fate::HungUp | Fate::Overtaken | Fate::StrandedAndClosed => {}
            Fate::Fetched => {
                gateway.write(move |db| keyless::note_fetch_of(db, nonce));
                self.ledger.note_fetch(&mut self.record, call, &tenure);
            }
            // The buyer finds that the claim is short.
            _ if self.ledger.is_cut_short(nonce) && tenure.request.is_text_fixed => {
                gateway.write_unflushed(move |db| keyless::void(db, nonce));
            }
            _ if fate == Fate::Refunded || self.ledger.is_refunded(nonce) => {
                gateway.write_unflushed(move |db| keyless::void(db, nonce));
                self.ledger.note_refund(&mut self.record, nonce);
            }
            _ => {
                let has_arrived = self.respond(&attempt, tenure);
                self.record.count_many("lost races", has_arrived.is_none().into());
                if has_arrived.is_none() && tenure.request.may_buy_after_lost_race() {
                    self.gateways[at]
                        .write_unflushed(move |db| keyless::release(db, &tenure, true));
                    attempt.search = Search::default();
                    attempt.arrived_ms = self.record.now_ms;
                    return self.plan(1, Event::Search(attempt));
                }
                is_over |= has_arrived == Some(true);
            }
        }
        self.gateways[at].write_unflushed(move |db| keyless::release(db, &tenure, true));
        if !is_over {
            self.retry(call);
        }
    }

    /// Whether the client has got the answer. None if another request has sent it.
    fn respond(&mut self, &Try { call, fate, gateway, .. }: &Try, tenure: Tenure) -> Option<bool> {
        let gateway = &self.gateways[gateway];
        let nonce = tenure.nonce;
        self.ledger.note_claim(&tenure);
        if fate == Fate::DiskFails {
            self.memory.fail_next(self.rng.choose(&[Fault::Refuse, Fault::LoseAcknowledgement]));
        }
        let marked = gateway.write(move |db| keyless::send(db, &[tenure]));
        if marked.is_some_and(|it| it.is_err()) {
            return None;
        }
        if matches!(fate, Fate::DiskFails | Fate::Unreceived) {
            self.record.count("sendings that were taken back");
            gateway.write(move |db| keyless::unsend(db, &tenure));
            return Some(false);
        }
        self.ledger.note_response(&mut self.record, call, &tenure);
        if fate == Fate::Closed
            && gateway.write(move |db| keyless::close(db, &tenure)) == Some(true)
        {
            self.ledger.note_close(&mut self.record, &tenure);
        } else {
            self.ledger.note_whole(nonce);
            gateway
                .write_unflushed(move |db| keyless::note_standing(db, nonce, Standing::Paid, true));
        }
        if matches!(fate, Fate::Lost | Fate::Stranded) {
            self.ledger.note_loss(&mut self.record, &self.calls[call]);
        }
        Some(fate != Fate::Lost)
    }

    fn kill(&mut self, gateway: usize) {
        self.record.tell(format_args!("gateway {gateway} is killed"));
        self.record.count("kills of a gateway");
        self.gateways[gateway] = Gateway::start(&self.memory, &self.rng);
        let is_there = |event: &Event| event.attempt().is_some_and(|it| it.gateway == gateway);
        for (_, event) in Vec::from_iter(self.events.extract_if(.., |_, event| is_there(event))) {
            let attempt = event.attempt().expect("it is a try");
            let has_ordered = matches!(event, Event::End(..));
            if !(attempt.fate.is_given_up_at_once() && has_ordered) {
                self.retry(attempt.call);
            }
        }
    }
}
