//! What the archive keeps of a log that it has read from the start.

use tollgate_archive::{Answers, Archive, Deviation, Earnings, Error, Recorder, Tokens};
use tollgate_protocol::{
    AnswerNo, AnswerRef, Bisection, By, ClusterId, Genesis, LogTime, Side, Status, Transaction,
};

use crate::harness::{PRICE, SERVER, WATCHER};
use crate::script::{CAUGHT, Entry, Mirror, QUIET, Script, catch, contents};
use crate::toy::{OUTPUT, PROMPT, Run, TOY, task};

/// Runs the whole script, and holds the archive against the rules after each entry.
fn follow(script: &Script) -> Mirror<'_> {
    let mut mirror = Mirror::new(script);
    for end in 0..=script.entries.len() {
        mirror.run_to(end);
        mirror.assert_agrees();
    }
    mirror
}

#[test]
fn after_every_entry_it_says_what_the_rules_say() {
    follow(&Script::new());
}

#[test]
fn it_follows_each_audit_to_its_end() {
    let script = Script::with_audits();
    let mut mirror = follow(&script);
    let archive = mirror.archive();
    let numbers = |list| {
        let answers = archive.answers(list, AnswerNo(u64::MAX), 9).unwrap();
        Vec::from_iter(answers.iter().map(|answer| answer.receipt.answer.0))
    };
    let lists = [Answers::Unaudited, Answers::AuditPassed, Answers::Overturned, Answers::AuditOpen];
    assert_eq!(lists.map(numbers), [[0], [1], [2], [4]]);
    assert_eq!(numbers(Answers::AuditedBy(WATCHER.key())), [4, 2, 1]);
    assert_eq!(archive.account(WATCHER.key()).unwrap().unwrap().1.seats, [TOY.manifest.root()]);
    assert_eq!(archive.head.seats[0].taken, 1);
}

#[test]
fn it_follows_the_collateral_when_a_drawn_audit_is_paid_out_of_it() {
    let script = Script::with_a_drawn_audit();
    let mut mirror = follow(&script);
    assert_eq!(mirror.archive().head.counts.audits_passed, 1);
}

#[test]
fn it_follows_a_forced_audit_and_takes_a_late_refund_off_the_earnings() {
    let earnings =
        follow(&Script::with_a_forced_audit_and_a_late_refund()).archive().earnings(SERVER.key());
    assert_eq!(earnings.unwrap(), Earnings { refunded: PRICE, ..Earnings::default() });
}

#[test]
fn a_voided_answer_is_refunded_and_its_collateral_is_not_lost() {
    let earnings = follow(&Script::with_a_void()).archive().earnings(SERVER.key());
    assert_eq!(earnings.unwrap(), Earnings { refunded: PRICE, ..Earnings::default() });
}

#[test]
fn it_follows_a_challenger_that_times_out_and_plays_again() {
    let script = Script::with_a_second_game();
    let mut mirror = follow(&script);
    assert_eq!(mirror.archive().head.counts.overturned, 1);
}

#[test]
fn a_timeout_a_second_game_and_its_end_may_share_one_entry() {
    for script in [Script::with_a_second_game(), Script::with_a_vain_second_game()] {
        for end in [script.second_challenge() + 1, script.entries.len()] {
            let mut mirror = Mirror::new(&script);
            mirror.run_to(script.second_challenge() - 1);
            mirror.run_as_one(end);
            mirror.assert_agrees();
        }
    }
}

#[test]
fn it_keeps_the_tokens_and_dissections_that_the_rules_have_dropped() {
    let script = Script::new();
    let archive = Mirror::new(&script).finish();
    let tokens = Tokens { task: task(), prompt: PROMPT.into(), output: OUTPUT.into() };
    assert_eq!(archive.tokens(QUIET).unwrap(), Some(tokens));

    let answer = archive.answer(AnswerRef::No(CAUGHT)).unwrap().unwrap();
    assert_eq!(
        (answer.status, answer.settled_at),
        (Status::Overturned(By::Step), Some(LogTime(0)))
    );
    let (game, branch) = catch(&archive).unwrap().unwrap();
    let bisection = Bisection::new(&TOY.manifest.graph, archive.genesis.settings.arity);
    assert!(branch.proof.is_some() && branch.assertions.len() > 3);
    for assertion in &branch.assertions[1..] {
        let (party, run) = match assertion.round.side {
            Side::Server => (SERVER, Run::lying(9, 20)),
            Side::Challenger => (WATCHER, Run::honest()),
        };
        assert_eq!(
            assertion.dissection,
            *run.fingerprints(bisection, assertion.round.span.interval)
        );
        assert_eq!((assertion.poster.key, assertion.at), (party.key(), Some(LogTime(0))));
    }
    assert_eq!(archive.leading_game(CAUGHT, Side::Challenger).unwrap(), Some(game));
}

#[test]
fn it_follows_volunteers_and_a_standby_that_win_lose_or_are_excused() {
    let named_watchers = [true, false].map(Script::with_a_named_watcher);
    for script in [Script::with_volunteers(), Script::with_an_excused_volunteer()]
        .into_iter()
        .chain(named_watchers)
    {
        let mut mirror = Mirror::new(&script);
        for end in 0..=script.entries.len() {
            mirror.run_to(end);
            // The rules tell of a volunteer's win only once a deferred step has released it.
            if !mirror.rules.has_deferred() {
                mirror.assert_agrees();
            }
        }
        mirror.assert_agrees();
    }
}

#[test]
fn a_contest_may_end_and_the_next_gain_volunteers_in_one_entry() {
    let script = Script::with_volunteers();
    let enrols = |it: &Entry| matches!(it, Entry::Transaction(_, Transaction::StandBy { .. }));
    let mut mirror = Mirror::new(&script);
    mirror.run_as_one(script.entries.iter().rposition(enrols).unwrap() + 1);
    mirror.assert_agrees();
}

#[test]
fn it_keeps_the_dissections_of_a_game_that_is_played_and_paid_out_in_one_entry() {
    let script = Script::new();
    let mut mirror = Mirror::new(&script);
    mirror.run_as_one(script.entries.len());
    let [at_once, apart] = [mirror.archive(), Mirror::new(&script).finish()].map(|archive| {
        let (_, branch) = catch(&archive).unwrap().unwrap();
        Vec::from_iter(branch.assertions.into_iter().map(|it| it.dissection))
    });
    assert_eq!(at_once, apart);
}

#[test]
fn it_keeps_the_games_that_are_pruned_and_says_if_they_were_gone_before_it_came() {
    let (script, pruned) = (Script::new(), Script::with_pruning());
    let whole = contents(&Mirror::new(&script).finish());
    assert_eq!(contents(&Mirror::new(&pruned).finish()), whole);

    let archive =
        Mirror::open(&pruned, tempfile::tempdir().unwrap(), pruned.entries.len()).finish();
    let answer = archive.answer(AnswerRef::No(CAUGHT)).unwrap().unwrap();
    assert_eq!(
        (answer.status, answer.games, answer.was_pruned),
        (Status::Overturned(By::Step), 0, true)
    );
}

#[test]
fn a_game_that_ended_in_a_gap_and_was_pruned_has_no_winner() {
    let script = Script::with_pruning();
    let (mut games, end) = (0, script.entries.len());
    for gap in 0..end {
        let mut mirror = Mirror::new(&script);
        mirror.run_to(gap);
        let before = mirror.archive().answer(AnswerRef::No(CAUGHT)).unwrap();
        let archive = mirror.restart(end).finish();
        let answer = archive.answer(AnswerRef::No(CAUGHT)).unwrap().unwrap();
        let Some((game, _)) = catch(&archive).unwrap() else {
            continue;
        };
        let was_open = before.is_some_and(|it| it.status == Status::Pending);
        assert_eq!(game.verdict(&answer).is_none(), was_open, "a gap from entry {gap}");
        assert_eq!(game.is_outcome_unknown(&answer), was_open);
        games += usize::from(was_open);
    }
    assert!(games > 0);
}

/// An older answer is pending at the second gap, so the settled one is copied again.
#[test]
fn a_game_that_was_copied_whole_keeps_its_winner_through_a_second_gap() {
    let script = Script::with_pruning();
    let (mut cases, end) = (0, script.entries.len());
    let verdict = |archive: Archive| {
        let answer = archive.answer(AnswerRef::No(CAUGHT)).unwrap()?;
        catch(&archive).unwrap()?.0.verdict(&answer)
    };
    for joined in 0..end {
        let mut mirror = Mirror::open(&script, tempfile::tempdir().unwrap(), joined);
        let Some(before) = verdict(mirror.archive()) else { continue };
        let older = mirror.archive().answer(AnswerRef::No(QUIET)).unwrap().unwrap();
        cases += usize::from(older.status == Status::Pending);
        assert_eq!(verdict(mirror.restart(end).finish()), Some(before), "joined at {joined}");
    }
    assert!(cases > 0);
}

/// The mirror lives through the gap, with changes to the answer that it has not yet written.
#[test]
fn a_game_that_was_pruned_in_a_gap_has_no_winner_though_a_move_was_not_yet_written() {
    let script = Script::with_pruning();
    let end = script.entries.len();
    let is_challenge =
        |it: &Entry| matches!(it, Entry::Transaction(_, Transaction::Challenge { .. }));
    let mut mirror = Mirror::new(&script);
    mirror.run_to(script.entries.iter().position(is_challenge).unwrap() + 1);
    let mut later = Mirror::open(&script, tempfile::tempdir().unwrap(), end);
    mirror.recorder.resume(end as u64, &mut later.rules).unwrap();
    std::mem::swap(&mut mirror.rules, &mut later.rules);
    let archive = mirror.archive();
    let answer = archive.answer(AnswerRef::No(CAUGHT)).unwrap().unwrap();
    let (game, _) = catch(&archive).unwrap().unwrap();
    assert!(game.is_outcome_unknown(&answer));
}

#[test]
fn a_proof_has_the_ends_of_its_step_whichever_entry_was_in_a_gap() {
    let script = Script::new();
    for gap in 0..script.entries.len() {
        let mut mirror = Mirror::new(&script);
        mirror.run_to(gap);
        mirror.archive();
        let mut mirror = mirror.restart(gap + 1);
        mirror.archive();
        let archive = mirror.finish();
        let (_, branch) = catch(&archive).unwrap().unwrap();
        let (step, proof) = (branch.assertions.last().unwrap().round.span, branch.proof.unwrap());
        assert!(
            step.check_step(&TOY.manifest, proof.start_root, proof.bytes.stored()).is_ok(),
            "entry {gap}"
        );
        mirror.assert_agrees();
    }
}

#[test]
fn the_wall_clock_goes_on_while_log_time_stands_still() {
    let script = Script::new();
    let mut mirror = Mirror::new(&script);
    assert_eq!(mirror.archive().unix_ms(LogTime(0)).unwrap(), None);
    for (at, unix_ms) in [(1000, 51_000), (2000, 52_050), (3000, 90_000)] {
        mirror.recorder.clock(LogTime(at), unix_ms);
    }
    let archive = mirror.archive();
    let read = [0, 2500, 3000, 9000].map(|at| archive.unix_ms(LogTime(at)).unwrap().unwrap());
    assert_eq!(read, [50_000, 52_500, 90_000, 96_000]);
}

#[test]
fn a_deviation_outlives_a_restart_and_later_entries() {
    let script = Script::new();
    let mut mirror = Mirror::new(&script);
    mirror.run_to(3);
    mirror.archive();
    let deviation = Deviation { finding: "a wrong verdict".into(), has_stopped: false };
    mirror.recorder.deviation(deviation.clone()).unwrap().wait().unwrap();
    assert_eq!(mirror.restart(1).finish().head.deviation, Some(deviation));
}

#[test]
fn another_clusters_archive_is_refused() {
    let (script, directory) = (Script::new(), tempfile::tempdir().unwrap());
    assert!(matches!(Archive::open(directory.path()), Err(Error::Absent)));
    drop(Recorder::open(directory.path(), &script.genesis).unwrap());
    let other = Genesis { cluster: ClusterId([2; 32]), ..script.genesis };
    assert!(matches!(Recorder::open(directory.path(), &other), Err(Error::Foreign)));
}
