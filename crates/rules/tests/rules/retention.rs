//! W45. An answer's tokens are kept for the retention after it is settled, however late that is.

use tollgate_protocol::{
    AnswerNo, AuditStatus, By, GameParams, KeptClaim, OutputKey, Scope, Status,
};
use tollgate_rules::{Store, Table};

use crate::auditing::{LONG_TICKS, audited, audited_with, pass};
use crate::harness::*;
use crate::toy::{LENGTHS, OUTPUT, Run, SALT, TOY, task};

const WINDOW_MS: u64 = SETTINGS.challenge_window_ms;
const RETENTION_MS: u64 = SETTINGS.retention_ms;
/// How long after its window an answer is settled: at once, and on each side of the retention's end.
const DELAYS_MS: [u64; 5] = [0, 1, RETENTION_MS - 1, RETENTION_MS, RETENTION_MS + 1];

fn has_tokens(room: &Harness, answer: AnswerNo) -> bool {
    let found = room.rules.kept_claims(&Scope::Only(vec![answer])).items;
    found.iter().any(names_the_toys_tokens)
}

pub fn names_the_toys_tokens(KeptClaim { summary, .. }: &KeptClaim) -> bool {
    summary.start_root == TOY.manifest.image.start_root(&task())
        && summary.output_root == OutputKey::of(SALT).root(&OUTPUT)
        && summary.lengths == LENGTHS
}

fn spared_rows(room: &Harness) -> usize {
    let mut rows = 0;
    room.rules.store().scan(Table::KeptTokens, |_| rows += 1);
    rows
}

/// The tokens stay for just the retention from now, through restarts, and then leave no row.
#[track_caller]
fn assert_retained_from_now(room: &mut Harness, answer: AnswerNo) {
    room.restart();
    room.wait(RETENTION_MS - 1);
    room.restart();
    assert!(has_tokens(room, answer), "its tokens went too soon");
    room.wait(1);
    assert!(!has_tokens(room, answer), "its tokens stay too long");
    assert_eq!(spared_rows(room), 0);
}

#[test]
fn an_answer_whose_audit_passes_late_keeps_its_tokens_for_the_retention_from_then() {
    for delay_ms in DELAYS_MS {
        let mut room = audited(&[]);
        let answer = room.sell_with_audit_ordered(&Run::honest());
        room.draw();
        room.wait(WINDOW_MS + delay_ms);
        room.sit(WATCHER);
        room.draw();
        room.must(WATCHER, pass(answer, &Run::honest()));
        assert_eq!(room.status(answer), Status::Final);
        assert_retained_from_now(&mut room, answer);
    }
}

#[test]
fn an_answer_whose_audit_is_given_up_keeps_its_tokens_for_the_retention_from_then() {
    let mut room = audited_with(LONG_TICKS, &[]);
    let answer = room.sell_with_audit_ordered(&Run::honest());
    room.draw();
    room.wait(room.overview().terms.audit_wait_ms - 1);
    assert_eq!(room.status(answer), Status::Pending);
    room.wait(1);
    assert_eq!(room.audit_status(answer), AuditStatus::Unaudited);
    assert_retained_from_now(&mut room, answer);
}

#[test]
fn an_answer_keeps_its_tokens_for_the_retention_after_a_long_game() {
    let (truth, lie) = (Run::honest(), Run::lying(4, 4));
    let endings = [(&truth, &lie, Status::Final), (&lie, &truth, Status::Overturned(By::Step))];
    for (server, challenger, status) in endings {
        for delay_ms in DELAYS_MS {
            let mut room = Harness::new();
            let answer = room.sell(server);
            room.wait(WINDOW_MS - 1);
            room.challenge(WATCHER, answer);
            room.wait(1 + delay_ms);
            room.play_out(answer, &[(SERVER, server), (WATCHER, challenger)]);
            assert_eq!(room.status(answer), status);
            assert_retained_from_now(&mut room, answer);
        }
    }
}

#[test]
fn a_late_answer_keeps_its_tokens_though_it_is_settled_before_the_payment_cursor_comes() {
    let (mut room, truth) = (Harness::new(), Run::honest());
    let answer = (0..100).map(|_| room.sell(&truth)).max().unwrap();
    room.wait(WINDOW_MS - 1);
    room.challenge(WATCHER, answer);
    let proof = room.play_to_proof(answer, &truth, (WATCHER, &Run::lying(4, 4)));
    room.rules.tick(SETTINGS.max_tick_ms);
    room.must(WATCHER, proof);
    assert!(room.status(answer) == Status::Final && room.overview().first_open < answer);
    assert_retained_from_now(&mut room, answer);
}

#[test]
fn an_answer_that_was_audited_in_time_is_not_spared_though_it_is_paid_for_later() {
    let mut room = audited(&[WATCHER]);
    let answer = room.sell_and_draw(&Run::honest());
    room.must(WATCHER, pass(answer, &Run::honest()));
    room.wait(WINDOW_MS - 1);
    room.wait(RETENTION_MS);
    assert!(has_tokens(&room, answer));
    assert_eq!(spared_rows(&room), 0);
    room.wait(1);
    assert!(!has_tokens(&room, answer));
}

#[test]
fn tokens_that_were_spared_only_until_a_payment_are_pruned_too() {
    let mut room = audited_with(GameParams { retention_ms: 0, ..SETTINGS }, &[WATCHER]);
    let answer = room.sell_and_draw(&Run::honest());
    room.must(WATCHER, pass(answer, &Run::honest()));
    room.close_windows();
    assert_eq!((has_tokens(&room, answer), spared_rows(&room)), (false, 0));
}

#[test]
fn tokens_that_fall_due_before_the_pruning_cursor_comes_to_them_are_pruned_too() {
    let mut room = Harness::with(GameParams { retention_ms: 0, ..SETTINGS }, 5);
    let (truth, lie) = (Run::honest(), Run::lying(4, 4));
    let answer = (0..200).map(|_| room.sell(&lie)).max().unwrap();
    room.wait(WINDOW_MS - 1);
    room.challenge(WATCHER, answer);
    let proof = room.play_to_proof(answer, &lie, (WATCHER, &truth));
    room.rules.tick(SETTINGS.max_tick_ms);
    room.must(WATCHER, proof);
    room.wait(0);
    assert_eq!((has_tokens(&room, answer), spared_rows(&room)), (false, 0));
}

#[test]
fn late_answers_are_pruned_in_the_order_in_which_they_were_settled_and_32_in_a_tick() {
    let (mut room, truth, lie) = (Harness::new(), Run::honest(), Run::lying(4, 4));
    let answers = Vec::from_iter((0..40).map(|_| room.sell(&lie)));
    room.wait(WINDOW_MS - 1);
    answers.iter().for_each(|&answer| room.challenge(WATCHER, answer));
    room.wait(2);
    for &answer in answers.iter().rev() {
        room.play_out(answer, &[(SERVER, &lie), (WATCHER, &truth)]);
    }
    room.wait(RETENTION_MS - 1);
    room.rules.tick(1);
    let kept = answers.iter().filter(|&&answer| has_tokens(&room, answer));
    assert!(kept.eq(&answers[..40 - 32]) && room.rules.has_deferred());
    room.wait(0);
    assert_eq!(spared_rows(&room), 0);
}

#[test]
fn a_refund_is_listed_for_good_and_its_answer_is_closed_only_once_its_tokens_have_gone() {
    use tollgate_protocol::{Query, Reply};
    let refunds = |room: &Harness| match room.rules.query(&Query::Refunds(AnswerNo(0))) {
        Reply::Refunds(refunds) => (refunds.page.items, refunds.closed_below),
        other => panic!("{other:?}"),
    };
    let (truth, lie) = (Run::honest(), Run::lying(4, 4));
    let mut room = Harness::new();
    let [first, fallen, last] = [&truth, &lie, &truth].map(|run| room.sell(run));
    room.wait(WINDOW_MS - 1);
    room.challenge(WATCHER, fallen);
    assert_eq!(refunds(&room).1, first);
    room.wait(RETENTION_MS + 2);
    room.play_out(fallen, &[(SERVER, &lie), (WATCHER, &truth)]);
    assert_eq!(refunds(&room), (vec![fallen], fallen));
    assert_retained_from_now(&mut room, fallen);
    assert_eq!(refunds(&room), (vec![fallen], last.next()));
}
