use super::*;

const ANN: PartyKey = PartyKey([1; 32]);
const BOB: PartyKey = PartyKey([2; 32]);
const BODY: Fingerprint = [1; 32];

fn table() -> Table<()> {
    Table::new([0; 32])
}

/// The purchase that a request then holds or repeats.
fn send(table: &mut Table<()>, retry_count: Option<u32>) -> Nonce {
    let request = table.begin_try(ANN, BODY, retry_count);
    match table.choose(&request) {
        Match::New(nonce, ()) | Match::Repeat(nonce) => nonce,
        Match::Resume(nonce, ()) => {
            assert!(table.confirm(&request, nonce));
            nonce
        }
    }
}

fn deliver(table: &mut Table<()>, retry_count: Option<u32>) -> Nonce {
    let nonce = send(table, retry_count);
    table.finish(nonce);
    nonce
}

fn abandon(table: &mut Table<()>, retry_count: Option<u32>) -> Nonce {
    let nonce = send(table, retry_count);
    table.leave(nonce);
    nonce
}

fn refuse(table: &mut Table<()>, retry_count: u32) {
    table.begin_try(ANN, BODY, Some(retry_count));
}

#[test]
fn a_first_try_never_takes_up_an_abandoned_purchase() {
    let table = &mut table();
    let abandoned = abandon(table, Some(0));
    assert_ne!(deliver(table, Some(0)), abandoned);
    assert_eq!(deliver(table, None), abandoned);
}

#[test]
fn a_retry_gets_its_calls_purchase_whether_that_was_delivered_abandoned_or_is_still_held() {
    for first_try in [deliver, abandon, send] {
        let table = &mut table();
        let first = first_try(table, Some(0));
        assert_eq!([1, 2, 5].map(|count| deliver(table, Some(count))), [first; 3]);
        assert_ne!(deliver(table, None), first);
    }
}

#[test]
fn a_client_that_does_not_count_its_retries_is_never_given_a_delivered_answer() {
    let table = &mut table();
    let delivered = [Some(0), None].map(|count| deliver(table, count));
    assert!(!delivered.contains(&deliver(table, None)));
}

#[test]
fn four_like_calls_get_four_answers_though_one_is_retried() {
    let table = &mut table();
    let delivered = [0; 3].map(|count| deliver(table, Some(count)));
    assert!(!delivered.contains(&deliver(table, Some(1))));
}

#[test]
fn the_retry_of_a_refused_try_does_not_get_another_calls_answer() {
    let table = &mut table();
    let other = deliver(table, Some(0));
    refuse(table, 0);
    let own = deliver(table, Some(1));
    assert_ne!(own, other);
    assert_eq!(deliver(table, Some(2)), own);
}

#[test]
fn a_call_keeps_its_purchase_through_a_refused_retry() {
    let table = &mut table();
    let lost = deliver(table, Some(0));
    refuse(table, 1);
    assert_eq!(deliver(table, Some(2)), lost);
}

#[test]
fn a_purchase_that_another_request_has_taken_up_is_no_longer_its_calls() {
    let table = &mut table();
    let abandoned = abandon(table, Some(0));
    assert_eq!(deliver(table, None), abandoned);
    assert_ne!(deliver(table, Some(1)), abandoned);
}

#[test]
fn a_purchase_that_a_retry_has_repeated_does_not_become_unfinished() {
    let table = &mut table();
    let held = send(table, Some(0));
    assert_eq!(send(table, Some(1)), held);
    table.leave(held);
    assert_eq!(table.poll_forgotten().len(), 1);
    assert_ne!(deliver(table, None), held);
}

#[test]
fn a_request_may_not_resume_a_purchase_that_its_own_call_repeats_meanwhile() {
    let table = &mut table();
    let abandoned = abandon(table, Some(0));
    let other = table.begin_try(ANN, BODY, None);
    assert!(matches!(table.choose(&other), Match::Resume(nonce, ()) if nonce == abandoned));
    assert_eq!(send(table, Some(1)), abandoned);
    assert!(!table.confirm(&other, abandoned));
}

#[test]
fn the_retry_after_a_void_purchase_buys_another() {
    let table = &mut table();
    let refunded = deliver(table, Some(0));
    table.void(refunded);
    assert_ne!(deliver(table, Some(1)), refunded);
}

#[test]
fn a_call_is_remembered_for_fifteen_minutes() {
    for (waited_s, is_remembered) in [(CALLS_KEPT_FOR_S - 1, true), (CALLS_KEPT_FOR_S, false)] {
        let table = &mut table();
        let lost = deliver(table, Some(0));
        (0..waited_s).for_each(|_| table.tick());
        assert_eq!(deliver(table, Some(1)) == lost, is_remembered);
    }
}

#[test]
fn another_gateway_learns_a_call_from_its_records_in_any_order() {
    let first = &mut table();
    refuse(first, 0);
    let mut records = first.poll_records();
    let lost = deliver(first, Some(1));
    records.extend(first.poll_records());
    for _ in 0..2 {
        let other = &mut Table::new([1; 32]);
        records.reverse();
        records.iter().for_each(|record| other.learn(record.clone(), 0));
        assert_eq!(deliver(other, Some(2)), lost);
    }
}

#[test]
fn no_number_of_one_users_requests_makes_another_pay_twice() {
    let table = &mut table();
    let abandoned = abandon(table, None);
    let lost = deliver(table, Some(0));
    for number in 0..=CALLS_KEPT {
        let request = table.begin_try(BOB, blake3::hash(&number.to_le_bytes()).into(), Some(0));
        let Match::New(nonce, ()) = table.choose(&request) else { panic!("it is a first try") };
        table.leave(nonce);
    }
    assert_eq!(table.unfinished(), PURCHASES_KEPT);
    assert_eq!(table.poll_records().len(), CALLS_KEPT);
    assert_eq!([Some(1), None].map(|count| deliver(table, count)), [lost, abandoned]);
}
