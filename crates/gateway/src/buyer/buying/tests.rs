//! Transcripts of purchases. Each step gives an event, and then what the purchase must do about it.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use tollgate_protocol::{
    AnswerId, AnswerNo, BusyCause, CertifiedReceipt, ClusterId, Credits, Decline, Delivery,
    Economics, GameParams, Genesis, Identity, LogTime, Manifest, OutputKey, Receipt, Salt,
    Sampling, SignedTokens, Tariff, Task, Token,
};
use tollgate_vm::tokens_root;

use super::*;

const CLUSTER: ClusterId = ClusterId([1; 32]);
const ID: AnswerId = AnswerId([2; 32]);
const ANSWER: [Token; 6] = [1, 2, 3, 4, 5, 6];

static MANIFEST: LazyLock<Manifest> =
    LazyLock::new(|| tollgate_player::manifest(&tollgate_model::Model::tiny(), "tiny"));
static GENESIS: LazyLock<Genesis> = LazyLock::new(|| Genesis {
    cluster: CLUSTER,
    operator: party('o').key(),
    replicas: [party('r').key(); 5],
    settings: GameParams::default(),
    terms: Economics::default(),
});

fn party(name: char) -> Identity {
    Identity::from_secret([name as u8; 32])
}

/// A stream of six tokens, each of which costs one credit.
fn plan() -> Plan<'static> {
    Plan {
        genesis: &GENESIS,
        manifest: &MANIFEST,
        is_certified: &|_| true,
        leap_ms: 0,
        user: party('u').key(),
        nonce: [0; 16],
        id: ID,
        task: Task {
            prompt_len: 1,
            steering_len: 0,
            prompt_root: tokens_root(&[0]),
            sampling: Sampling { temperature_q16: 0, top_p_q16: 1 << 16, seed: 0 },
            stop: vec![],
            max_tokens: 6,
            salt: Salt::NONE,
        },
        prompt: &[0],
        stop_rule: None,
        text_end: TextEnd { may_hang_up: true, ..TextEnd::default() },
        logprobs: None,
        is_audited: false,
        is_streamed: true,
        is_retry: false,
        may_be_cut_short: false,
        fits_balance: false,
        share: None,
        holds_credits: false,
        retry_for: Duration::ZERO,
        longest_queue_wait: Duration::from_secs(60),
    }
}

fn offer(server: char) -> Event {
    let tariff = Tariff { prompt_token: Credits(0), output_token: Credits(1) };
    Event::Server(Some(Listing { server: party(server).key(), endpoint: server.into(), tariff }))
}

fn excerpt(server: char, start: u32, tokens: &[Token]) -> Delivery {
    let tokens = tokens.to_vec();
    Delivery::Excerpt(party(server).sign(CLUSTER, SignedTokens { id: ID, start, tokens }))
}

fn sends(server: char, start: u32, tokens: &[Token]) -> Event {
    Event::Delivered(vec![excerpt(server, start, tokens)])
}

fn declines(decline: Decline) -> Event {
    Event::Delivered(vec![Delivery::Declined(decline)])
}

fn certified(server: char, output: &[Token]) -> CertifiedReceipt {
    let receipt = Receipt {
        id: ID,
        answer: AnswerNo(0),
        root: tokens_root(&[0]),
        output_len: output.len() as u32,
        output_root: OutputKey::of(Salt::NONE).root(output),
        price: Credits(output.len() as u64),
        claimed_at: LogTime(0),
        window_closes_at: LogTime(0),
    };
    CertifiedReceipt::signed_by([&party('r'); 3], CLUSTER, receipt, party(server).key())
}

fn receipt(server: char, output: &[Token]) -> Event {
    Event::Delivered(vec![Delivery::Receipt(certified(server, output))])
}

fn claim(output: &[Token]) -> Event {
    let CertifiedReceipt { body: receipt, server, .. } = certified('a', output);
    Event::Claim(Some(Claim { cached_tokens: 0, receipt, server, output: output.to_vec() }.into()))
}

fn describe(action: Action) -> Option<String> {
    let name = |text: String| text.split([' ', '(']).next().unwrap().to_owned();
    Some(match action {
        Action::StartLookout | Action::Keep(_) | Action::ReportFirstToken(_) => return None,
        Action::Ask(Request::Record { most, .. }) => format!("Record {most}"),
        Action::Ask(request) => name(format!("{request:?}")),
        Action::Place { listing, order, .. } => {
            format!("Order {} from {}", order.task.max_tokens, listing.endpoint)
        }
        Action::Permit { listing, least, .. } => format!("Permit {} at {least}", listing.endpoint),
        Action::Rate { service, .. } => format!("Rate {service:?}"),
        Action::Finish { result, watch_until } => {
            let watch = if watch_until.is_some() { " and watch" } else { "" };
            match *result {
                Ok(bought) => format!("Bought {:?}{watch}", bought.output),
                Err(failure) => format!("{}{watch}", name(format!("{failure:?}"))),
            }
        }
        other => format!("{other:?}"),
    })
}

struct Script {
    buying: Buying<'static>,
    now: Now,
}

impl Script {
    #[track_caller]
    fn start(plan: Plan<'static>, expected: &str) -> Self {
        let moment = Moment { log: LogTime(0), real: Instant::now() };
        let now = Now { moment, epoch: 0, has_hung_up: false, is_clear: true };
        let mut script = Self { buying: Buying::start(plan, now), now };
        script.expect(expected);
        script
    }

    #[track_caller]
    fn expect(&mut self, expected: &str) {
        let actions = std::iter::from_fn(|| self.buying.poll_action());
        assert_eq!(Vec::from_iter(actions.filter_map(describe)).join(", "), expected);
    }

    #[track_caller]
    fn on(&mut self, event: Event, expected: &str) {
        self.buying.handle(self.now, event);
        self.expect(expected);
    }

    /// The route gives `server`, which gets an order for so many `tokens` once that has been recorded.
    #[track_caller]
    fn orders(&mut self, server: char, tokens: u32, then: &str) {
        self.on(offer(server), "AwaitJudge");
        self.on(Event::JudgeReady { audit_terms: None }, &format!("Record {tokens}"));
        self.on(
            Event::Recorded { sent_elsewhere: 0 },
            &format!("Order {tokens} from {server}, {then}"),
        );
    }

    /// A purchase whose reader has had two tokens from server `a`.
    fn in_mid_stream() -> Self {
        let mut it = Self::start(plan(), "ChooseServer");
        it.orders('a', 6, "Listen");
        it.on(sends('a', 0, &[1, 2]), "SaveEvidence");
        it.on(Event::Saved(true), "Stream([1, 2]), Listen");
        it
    }
}

#[test]
fn the_next_server_carries_on_a_stream_that_has_broken_off() {
    let mut it = Script::in_mid_stream();
    it.on(Event::LinkLost, "Rate Failed, Examine");
    it.on(Event::Claim(None), "ChooseServer");
    it.orders('b', 6, "Listen");
    let both = vec![excerpt('b', 0, &[1, 2, 3]), excerpt('b', 3, &[4, 5, 6])];
    it.on(Event::Delivered(both), "SaveEvidence");
    it.on(Event::Saved(true), "Stream([3]), Stream([4, 5, 6]), Listen");
    it.on(receipt('b', &ANSWER), "Rate Sold, Bought [1, 2, 3, 4, 5, 6]");
}

#[test]
fn no_token_is_streamed_that_could_not_be_held_against_its_server() {
    let mut it = Script::in_mid_stream();
    it.on(sends('a', 2, &[3]), "SaveEvidence");
    it.on(Event::Saved(false), "Listen");
    it.now.is_clear = false;
    it.on(sends('a', 3, &[4]), "SaveEvidence");
    it.on(Event::Saved(true), "Listen");
    it.on(sends('b', 4, &[5]), "Rate Failed, Examine");
    it.on(Event::Claim(None), "ChooseServer");
    it.on(Event::Server(None), "Unserved and watch");
}

#[test]
fn a_claim_of_other_tokens_than_were_streamed_is_not_delivered() {
    let mut it = Script::in_mid_stream();
    it.on(Event::ClaimIsStale, "Rate Failed, Examine");
    it.on(claim(&[1, 9, 3, 4, 5, 6]), "Diverged");
}

#[test]
fn a_hang_up_ends_the_run_where_the_stream_ended() {
    let mut it = Script::in_mid_stream();
    it.now.has_hung_up = true;
    it.on(Event::HungUp, "Permit a at 2, Listen");
    it.on(receipt('a', &[1, 2]), "Rate Sold, Bought [1, 2]");
}

#[test]
fn a_closed_stream_whose_server_is_out_of_reach_is_bought_elsewhere_at_the_delivered_length() {
    for silence in [Event::LinkLost, Event::PermitUnheard] {
        let mut it = Script::in_mid_stream();
        it.now.has_hung_up = true;
        it.on(Event::HungUp, "Permit a at 2, Listen");
        it.on(silence, "Rate Failed, Examine");
        it.on(Event::Claim(None), "Permit a at 2, ChooseServer");
        it.orders('b', 2, "Permit b at 2, Listen");
        it.on(sends('b', 0, &[1, 2]), "SaveEvidence");
        it.on(Event::Saved(false), "Permit b at 2, Listen");
        it.on(receipt('b', &[1, 2]), "Rate Sold, Bought [1, 2]");
    }
}

#[test]
fn a_default_limit_falls_to_the_balance_only_if_the_judge_confirms_the_shortfall() {
    let unfunded = || declines(Decline::Unfunded { needed: Credits(6), available: Credits(0) });
    let balance = |credits| Event::Balance { balance: Credits(credits), audit_terms: None };
    let mut it = Script::start(Plan { fits_balance: true, ..plan() }, "ChooseServer");
    it.orders('a', 6, "Listen");
    it.on(unfunded(), "ReadBalance");
    it.on(balance(6), "Rate Failed, Examine");
    it.on(Event::Claim(None), "ChooseServer");
    it.orders('b', 6, "Listen");
    it.on(unfunded(), "ReadBalance");
    it.on(balance(4), "AwaitJudge");
    it.on(Event::JudgeReady { audit_terms: None }, "Record 4");
}

#[test]
fn a_retry_takes_a_short_claim_for_an_end_at_the_last_credit_unless_a_reader_has_left() {
    for (may_be_cut_short, expected) in [(false, "Stream([1, 2]), Certify"), (true, "Spent")] {
        let retry = Plan { is_retry: true, fits_balance: true, may_be_cut_short, ..plan() };
        Script::start(retry, "Examine").on(claim(&[1, 2]), expected);
    }
}

#[test]
fn a_retry_that_waits_for_room_finds_the_answer_that_another_try_has_bought() {
    let mut it = Script::start(Plan { is_retry: true, is_streamed: false, ..plan() }, "Examine");
    it.on(Event::Claim(None), "ChooseServer");
    it.orders('a', 6, "Listen");
    it.on(declines(Decline::busy(BusyCause::Sales, 250)), "Rate Declined, ChooseServer");
    it.on(Event::Server(None), "JoinQueue");
    it.now.moment = it.now.moment.after(1000);
    it.on(Event::Waited { is_awaited: true }, "Examine");
    it.on(claim(&ANSWER), "Certify");
    it.on(Event::Certified(certified('a', &ANSWER).into()), "Bought [1, 2, 3, 4, 5, 6]");
}

#[test]
fn a_run_that_gives_way_is_queued_however_late_but_an_order_that_was_only_held_up_is_not() {
    let mut held_up = Script::start(plan(), "ChooseServer");
    held_up.orders('a', 6, "Listen");
    for (mut it, expected) in [(Script::in_mid_stream(), "JoinQueue"), (held_up, "Unserved")] {
        it.now.moment = it.now.moment.after(40_000);
        it.on(declines(Decline::busy(BusyCause::Sales, 250)), "Rate Failed, Examine");
        it.on(Event::Claim(None), "ChooseServer");
        it.on(Event::Server(None), expected);
    }
}

/// A stop string that is the token 2, and that no order's rule has.
#[derive(Debug)]
struct UnruledStop;

impl crate::buyer::StopStrings for UnruledStop {
    fn rule(&self) -> Option<std::sync::Arc<tollgate_protocol::StopRule>> {
        None
    }

    fn scanner(&self) -> crate::buyer::StopScanner {
        Box::new(|token| token == 2)
    }
}

#[test]
fn a_server_has_the_usual_notice_of_a_stop_string_that_its_order_does_not_have() {
    for (late_ms, rating) in [(1900, "Sold"), (2100, "Failed")] {
        let mut long = Plan { is_streamed: false, ..plan() };
        long.task.max_tokens = 999;
        long.text_end.stop_strings = Some(std::sync::Arc::new(UnruledStop));
        let output = Vec::from_iter(1..=200);
        let mut it = Script::start(long, "ChooseServer");
        it.orders('a', 999, "Listen");
        it.on(sends('a', 0, &output[..3]), "Permit a at 2, Listen");
        it.now.moment = it.now.moment.after(late_ms);
        it.on(sends('a', 3, &output[3..]), "Listen");
        it.on(receipt('a', &output), &format!("Rate {rating}, Bought {output:?}"));
    }
}

#[test]
fn a_closing_order_is_for_all_the_tokens_that_any_try_has_streamed() {
    let mut it = Script::in_mid_stream();
    it.now.has_hung_up = true;
    it.on(Event::LinkLost, "Rate Failed, Examine");
    it.on(Event::Claim(None), "Permit a at 2, ChooseServer");
    it.on(offer('b'), "AwaitJudge");
    it.on(Event::JudgeReady { audit_terms: None }, "Record 2");
    it.on(Event::Failed(Failure::Unrecorded(crate::buyer::Unrecorded::TooShort(5))), "Record 5");
    it.on(Event::Recorded { sent_elsewhere: 5 }, "Order 5 from b, Permit b at 5, Listen");
}
