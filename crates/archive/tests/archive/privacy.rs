//! Whose tokens the archive wants, and which it takes for theirs.

use tollgate_archive::Tokens;
use tollgate_protocol::{AnswerNo, AnswerRef};

use crate::script::{CAUGHT, Mirror, Script, tokens};

#[test]
fn only_a_published_answers_tokens_are_fetched_even_if_the_mirror_missed_the_publication() {
    let script = Script::with_a_publication();
    let last = script.entries.len() - 1;
    let fetched = |mirror: &mut Mirror| {
        let archive = mirror.archive();
        [0, 1].map(AnswerNo).map(|no| {
            let is_public = archive.answer(AnswerRef::No(no)).unwrap().unwrap().is_public;
            assert_eq!(archive.tokens(no).unwrap().is_some(), is_public);
            is_public
        })
    };
    for resumed_at in [last, last + 1] {
        let mut mirror = Mirror::new(&script);
        mirror.run_to(last);
        assert_eq!(fetched(&mut mirror), [false, false]);
        let mut mirror = mirror.restart(resumed_at);
        mirror.finish();
        assert_eq!(fetched(&mut mirror), [true, false]);
    }
}

#[test]
fn no_altered_task_prompt_or_output_passes_for_the_claimed_one() {
    let script = Script::new();
    let archive = Mirror::new(&script).finish();
    assert!(archive.are_claimed(CAUGHT, &tokens()).unwrap());
    let alterations: [fn(&mut Tokens); 7] = [
        |it| it.prompt[0] ^= 1,
        |it| it.prompt.push(0),
        |it| it.output[0] ^= 1,
        |it| it.output.push(0),
        |it| it.task.sampling.seed ^= 1,
        |it| it.task.salt.0[0] ^= 1,
        |it| it.task.prompt_len = u32::MAX,
    ];
    for alter in alterations {
        let mut altered = tokens();
        alter(&mut altered);
        assert!(!archive.are_claimed(CAUGHT, &altered).unwrap(), "{altered:?}");
    }
}

/// Stated limit B59. The mirror runs the whole log, and by then the judge has dropped the tokens.
#[test]
#[should_panic(expected = "a public text is missing")]
fn a_mirror_that_was_down_for_the_retention_has_every_public_text() {
    let script = Script::with_a_publication();
    let mut mirror = Mirror::new(&script);
    mirror.run_to(script.entries.len());
    mirror.recorder.flush(&mut mirror.rules).unwrap();
    mirror.recorder.keep_tokens(vec![(AnswerNo(0), None)]).unwrap().wait().unwrap();
    assert!(mirror.archive().tokens(AnswerNo(0)).unwrap().is_some(), "a public text is missing");
}

#[test]
fn a_public_text_that_the_judge_has_dropped_is_counted_once_and_for_good() {
    let script = Script::with_a_publication();
    let mut mirror = Mirror::new(&script);
    mirror.run_to(script.entries.len());
    mirror.recorder.flush(&mut mirror.rules).unwrap();
    for _ in 0..2 {
        mirror.recorder.keep_tokens(vec![(AnswerNo(0), None)]).unwrap().wait().unwrap();
        mirror = mirror.restart(script.entries.len());
        assert_eq!(mirror.archive().missed_texts().unwrap(), 1);
    }
}

#[test]
fn a_public_text_that_the_judge_dropped_in_a_gap_is_counted_once_unless_the_archive_has_it() {
    let published_at = Script::with_a_publication().entries.len();
    let script = Script::with_an_expired_publication();
    for (stopped_at, missed) in [(0, 1), (published_at - 1, 1), (published_at, 0)] {
        let mut mirror = Mirror::new(&script);
        mirror.run_to(stopped_at);
        mirror.archive();
        for _ in 0..2 {
            mirror = mirror.restart(script.entries.len());
            assert_eq!(mirror.archive().missed_texts().unwrap(), missed, "from {stopped_at}");
        }
    }
}
