//! A claim ends where its order says: at a stop string, or within the range of a permit.

use std::sync::Arc;

use tollgate_meter::{LIMIT_NS, Meter};
use tollgate_protocol::{
    Effect, EndPermit, Filing, Lengths, MAX_PAYLOAD_BYTES, MAX_TOKENS, Manifest, Order, OrderForm,
    Refusal, Root, Signed, StopRule, StopText, Task, Token, TokenKind, encoded_len,
};

use crate::harness::*;
use crate::toy::{PROMPT, TOY, task};

const WHOLE: [Token; 6] = [1, 2, 3, 4, 3, 4];

/// Each token is spelt as its last digit.
fn rule(stop: &str) -> StopRule {
    let spelling = |token| (TokenKind::Text, &b"0123456789"[token as usize % 10..][..1]);
    StopRule::compile(&StopText::plain([stop.into()]), 1000, spelling).unwrap()
}

fn order(room: &mut Harness, rule: Option<&StopRule>) -> Order {
    let task = Task { max_tokens: WHOLE.len() as u32, stop: vec![9], ..task() };
    Order { stop_seal: rule.map(|rule| rule.seal(task.salt)), ..room.order(task) }
}

fn ended(permit: &Signed<EndPermit>, output: &[Token], rule: Option<&StopRule>) -> Filing {
    Filing::ended_early(CLUSTER, permit, &TOY.manifest, &PROMPT, output, Root::default())
        .with_stop_rule(rule)
}

/// Whether a replica and the rules take it. If they do, they charge for its tokens and keep its payload's id.
fn is_taken(room: &mut Harness, filing: Filing) -> bool {
    let Filing { claim, payload } = &filing;
    let outcome = filing.check(CLUSTER).and_then(|()| room.transact(SERVER, &claim.clone().into()));
    let Ok(Effect::Claimed(receipt)) = outcome else { return false };
    let lengths = Lengths::plain(PROMPT.len() as u32, payload.output.len() as u32);
    assert_eq!(receipt.price, claim.order.body.tariff.price(lengths));
    assert_eq!(
        Ok(room.rules.kept_claim(receipt.answer).unwrap().payload_id),
        payload.check(CLUSTER)
    );
    true
}

/// The lengths at which an order can be claimed, with a permit for `least` tokens if there is one.
fn lengths_taken(
    rule: Option<&StopRule>,
    least: Option<u32>,
    forge: impl Fn(&Signed<EndPermit>, &[Token]) -> Filing,
) -> Vec<usize> {
    let mut room = Harness::new();
    let user = USER.identity();
    Vec::from_iter((1..=WHOLE.len()).filter(|&length| {
        let order = order(&mut room, rule);
        let permit = match least {
            Some(least) => user.sign(CLUSTER, EndPermit { order, least }),
            None => user.sign(CLUSTER, order).stop_permit(),
        };
        is_taken(&mut room, forge(&permit, &WHOLE[..length]))
    }))
}

#[test]
fn a_permit_lets_a_run_end_at_its_least_length_or_later() {
    let taken = |least| lengths_taken(None, least, |permit, output| ended(permit, output, None));
    assert_eq!(taken(Some(3)), [3, 4, 5, 6]);
    assert!(taken(None).is_empty(), "the signature of a plain order is no permit");
}

#[test]
fn a_run_that_was_ended_under_a_permit_is_paid_only_once() {
    let mut room = Harness::new();
    let permit =
        USER.identity().sign(CLUSTER, EndPermit { order: order(&mut room, None), least: 1 });
    let [short, long] = [2, 5].map(|length| ended(&permit, &WHOLE[..length], None));
    let by = short.claim.id();
    assert!(short.claim.is_cut_short() && is_taken(&mut room, short));
    assert_eq!(room.refusal(SERVER, &long.claim.into()), Refusal::Superseded { by });
}

#[test]
fn an_order_with_stop_strings_is_claimed_at_the_first_and_no_permit_reaches_past_that() {
    for (stop, least, expected) in [
        ("34", None, &[4][..]),
        ("1", None, &[1]),
        ("434", None, &[6]),
        ("21", None, &[6]),
        ("34", Some(2), &[2, 3, 4]),
        ("34", Some(5), &[4]),
    ] {
        let rule = Some(&rule(stop));
        assert_eq!(
            lengths_taken(rule, least, |permit, output| ended(permit, output, rule)),
            expected
        );
    }
}

#[test]
fn a_server_cannot_drop_or_swap_the_rule_or_misstate_what_it_finds() {
    let [ordered, other] = ["34", "2"].map(rule);
    let alterations: [&dyn Fn(&mut OrderForm); 5] = [
        &|_| {},
        &|form| *form = OrderForm::Full,
        &|form| *form = OrderForm::Ended { least: 1, most: WHOLE.len() as u32 },
        &|form| {
            if let OrderForm::WithStops(terms) = form {
                terms.facts.has_stopped ^= true
            }
        },
        &|form| {
            if let OrderForm::WithStops(terms) = form {
                terms.facts.seal = other.seal(task().salt)
            }
        },
    ];
    for (no, alter) in alterations.iter().enumerate() {
        for shown in [None, Some(&other), Some(&ordered)] {
            let taken = lengths_taken(Some(&ordered), None, |permit, output| {
                let mut filing = ended(permit, output, shown);
                alter(&mut filing.claim.order.body.form);
                filing
            });
            assert_eq!(taken, if (no, shown) == (0, Some(&ordered)) { vec![4] } else { vec![] });
        }
    }
}

#[test]
fn the_largest_rule_fits_a_payload_and_each_step_of_its_check_fits_the_meter() {
    let stops = ["b", "c", "d", "e"].map(|end| "a".repeat(StopText::MAX_BYTES - 1) + end);
    let letters = stops[0].clone();
    let vocabulary = 127 << 8;
    let spelling = |token| (TokenKind::Text, &letters.as_bytes()[..885 + token as usize % 4]);
    let rule = Arc::new(StopRule::compile(&StopText::plain(stops), vocabulary, spelling).unwrap());
    assert!(encoded_len(&rule) > StopRule::MAX_BYTES - 8192);

    let output = Vec::from_iter((0..vocabulary).cycle().take(MAX_TOKENS - PROMPT.len()));
    let mut order = order(&mut Harness::new(), Some(&rule));
    order.task = Task { max_tokens: output.len() as u32, stop: vec![], ..order.task };
    let order = USER.identity().sign(CLUSTER, order);
    let manifest = Manifest { vocabulary, ..TOY.manifest.clone() };
    let filing = Filing::new(CLUSTER, &order, &manifest, &PROMPT, &output, Root::default());
    let Filing { claim, payload } = filing.with_stop_rule(Some(&rule));
    assert!(encoded_len(&payload) <= MAX_PAYLOAD_BYTES);
    let mut meter = Meter::start();
    let id = payload.check_in_steps(CLUSTER, || assert!(meter.lap() < LIMIT_NS / 2));
    assert_eq!(id, Ok(claim.payload_id()));
}
