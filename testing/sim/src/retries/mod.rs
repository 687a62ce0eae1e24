//! Clients that retry with no `Idempotency-Key`, against the gateway's table.
//!
//! The judge pays one claim for each nonce, which the other kinds of run check. So here it is a set
//! of nonces, and a run covers hundreds of calls.

mod gateways;

use std::collections::{BTreeMap, BTreeSet};

use tollgate_gateway::openai::retry_table::{Fingerprint, Nonce};
use tollgate_protocol::PartyKey;

use self::gateways::{GATEWAYS, Gateways, Ticket};
use crate::checks::{RunRecord, require};
use crate::rng::SharedRng;

const CALLS: usize = 200;
/// A call's later tries succeed, so that every call ends.
const FAULTY_TRIES: u32 = 4;

/// What becomes of one try.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Delivered,
    Refused,
    HungUp,
    Refunded,
    /// The gateway sends the whole response, and the client never gets it.
    Lost,
    /// The client gives up, and a proxy keeps its connection open for a while.
    Stranded,
    NeverArrives,
}

/// Which calls have the same body, which decides what they are promised.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Body {
    /// Whatever happens, it is paid for once.
    Unique,
    /// The gateways see every failure, so each call is paid for once.
    Shared,
    /// Responses are lost too. Each call still gets an answer of its own.
    SharedAndLost,
}

struct Call {
    body: Body,
    user: PartyKey,
    fingerprint: Fingerprint,
    counts_retries: bool,
    tries: u32,
}

enum Event {
    Send(usize),
    /// The gateway is done with a try.
    End(usize, Ticket, Fate),
    Kill(usize),
}

struct Run {
    rng: SharedRng,
    record: RunRecord,
    gateways: Gateways,
    calls: Vec<Call>,
    /// By time in milliseconds, and then in the order of planning.
    events: BTreeMap<(u64, u64), Event>,
    planned: u64,
    ordered: BTreeSet<Nonce>,
    paid: BTreeMap<Nonce, Fingerprint>,
    refunded: BTreeSet<Nonce>,
    delivered_to: BTreeMap<Nonce, usize>,
}

/// Plays out `seed`, up to the first broken promise.
pub fn simulate(seed: u64) -> RunRecord {
    let rng = SharedRng::new(seed, "retries");
    let mut run = Run {
        record: RunRecord::default(),
        gateways: Gateways::new(std::array::from_fn(|_| rng.bytes())),
        calls: (0..CALLS).map(|_| Call::draw(&rng)).collect(),
        rng,
        events: BTreeMap::new(),
        planned: 0,
        ordered: BTreeSet::new(),
        paid: BTreeMap::new(),
        refunded: BTreeSet::new(),
        delivered_to: BTreeMap::new(),
    };
    let span_ms = run.rng.choose(&[2000, 60_000, 3_600_000]);
    (0..CALLS).for_each(|call| run.plan(span_ms, Event::Send(call)));
    (0..run.rng.within(0..=8))
        .for_each(|kill| run.plan(span_ms, Event::Kill(kill as usize % GATEWAYS)));
    while run.record.violation.is_none()
        && let Some(((at_ms, _), event)) = run.events.pop_first()
    {
        (run.record.now_ms / 1000..at_ms / 1000).for_each(|_| run.gateways.tick());
        run.record.now_ms = at_ms;
        match event {
            Event::Send(call) => run.send(call),
            Event::End(call, ticket, fate) => run.end(call, ticket, fate),
            Event::Kill(gateway) => run.kill(gateway),
        }
    }
    run.check_bills();
    run.record
}

impl Call {
    fn draw(rng: &SharedRng) -> Self {
        let body = rng.choose(&[Body::Unique, Body::Shared, Body::SharedAndLost]);
        let user = rng.choose(&[1, 2]);
        let mut fingerprint = [0; 32];
        // Some bodies have two calls, and some dozens.
        let text = rng.within(0..=rng.choose(&[0, 15])) as u8;
        fingerprint[..3].copy_from_slice(&[user, body as u8, text]);
        if body == Body::Unique {
            fingerprint = rng.bytes();
        }
        let counts_retries = !rng.one_in(4);
        Self { body, user: PartyKey([user; 32]), fingerprint, counts_retries, tries: 0 }
    }

    fn fates(&self) -> &'static [Fate] {
        use Fate::*;
        match (self.counts_retries, self.body) {
            _ if self.tries >= FAULTY_TRIES => &[Delivered],
            (true, Body::Unique) => {
                &[Delivered, Refused, HungUp, Refunded, Lost, Stranded, NeverArrives]
            }
            (true, Body::SharedAndLost) => &[Delivered, Delivered, Refused, HungUp, Lost, Stranded],
            _ => &[Delivered, Refused, HungUp, Refunded],
        }
    }
}

impl Run {
    fn plan(&mut self, within_ms: u64, event: Event) {
        self.planned += 1;
        let at_ms = self.record.now_ms + self.rng.within(1..=within_ms);
        self.events.insert((at_ms, self.planned), event);
    }

    fn retry(&mut self, call: usize) {
        self.plan(8000, Event::Send(call));
    }

    fn send(&mut self, number: usize) {
        let call = &mut self.calls[number];
        let fate = self.rng.choose(call.fates());
        let retry_count = call.counts_retries.then_some(call.tries);
        call.tries += 1;
        let gateway = self.rng.within(0..=GATEWAYS as u64 - 1) as usize;
        self.record
            .tell(format_args!("call {number}, try {retry_count:?}, at {gateway}: {fate:?}"));
        if fate == Fate::NeverArrives {
            self.record.count("tries that never arrived");
            return self.retry(number);
        }
        let request = self.gateways.arrive(gateway, call.user, call.fingerprint, retry_count);
        if fate == Fate::Refused {
            self.record.count("refused tries");
            return self.retry(number);
        }
        let ticket = self.gateways.take(gateway, &request);
        let is_new = self.ordered.insert(ticket.nonce);
        let is_fresh = is_new || retry_count != Some(0);
        require!(self.record, Retries, is_fresh, "call {number}'s first try got an old purchase");
        if !self.refunded.contains(&ticket.nonce) {
            self.paid.insert(ticket.nonce, call.fingerprint);
        }
        self.record.count_many("resumed purchases", (!is_new && ticket.is_held).into());
        self.record.count_many("repeated purchases", (!ticket.is_held).into());
        if fate == Fate::Stranded {
            self.retry(number);
        }
        let within_ms = if fate == Fate::Stranded { 60_000 } else { 2000 };
        self.plan(within_ms, Event::End(number, ticket, fate));
    }

    fn end(&mut self, call: usize, ticket: Ticket, fate: Fate) {
        let nonce = ticket.nonce;
        match fate {
            Fate::HungUp | Fate::Stranded => self.gateways.leave(ticket),
            _ if fate == Fate::Refunded || self.refunded.contains(&nonce) => {
                self.gateways.void(ticket);
                self.paid.remove(&nonce);
                self.refunded.insert(nonce);
                self.record.count("refunds");
            }
            Fate::Lost => {
                self.gateways.finish(ticket);
                self.record.count("lost responses");
            }
            _ => {
                self.gateways.finish(ticket);
                let other = self.delivered_to.insert(nonce, call);
                require!(
                    self.record,
                    Retries,
                    other.is_none(),
                    "call {call} got the answer of {other:?}"
                );
                return;
            }
        }
        if fate != Fate::Stranded {
            self.retry(call);
        }
    }

    fn kill(&mut self, gateway: usize) {
        self.record.tell(format_args!("gateway {gateway} is killed"));
        self.record.count("kills of a gateway");
        self.gateways.restart(gateway, self.rng.bytes());
        let is_there =
            |event: &Event| matches!(event, Event::End(_, at, _) if at.gateway == gateway);
        for (_, event) in Vec::from_iter(self.events.extract_if(.., |_, event| is_there(event))) {
            if let Event::End(call, _, fate) = event
                && fate != Fate::Stranded
            {
                self.retry(call);
            }
        }
    }

    fn check_bills(&mut self) {
        for (number, call) in self.calls.iter().enumerate() {
            let like = self.calls.iter().filter(|it| it.fingerprint == call.fingerprint).count();
            let paid = self.paid.values().filter(|&&it| it == call.fingerprint).count();
            let is_fair = paid == like || call.body == Body::SharedAndLost;
            require!(self.record, Retries, is_fair, "{like} calls like {number} paid for {paid}");
        }
    }
}
