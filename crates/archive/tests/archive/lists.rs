//! Paging and searching.

use tollgate_archive::{Answers, Archive, Parties};
use tollgate_protocol::{AnswerNo, AnswerRef};

use crate::harness::{RIVAL, SERVER, STRANGER, USER, WATCHER};
use crate::script::{CAUGHT, FOLLOWER, Mirror, NAME, OPEN, QUIET, Script, UPHELD};

/// A whole list, read one item at a time.
fn paged<K: Copy>(page: impl Fn(Option<K>) -> Vec<K>) -> Vec<K> {
    std::iter::successors(page(None).pop(), |&last| page(Some(last)).pop()).collect()
}

fn archive() -> (Archive, tempfile::TempDir) {
    let script = Script::new();
    let mut mirror = Mirror::new(&script);
    (mirror.finish(), mirror.directory)
}

#[test]
fn pages_of_answers_give_each_once_and_the_newest_first() {
    let (archive, _directory) = archive();
    let all = [OPEN, UPHELD, CAUGHT, QUIET];
    for (list, expected) in [
        (Answers::All, &all[..]),
        (Answers::Pending, &[OPEN]),
        (Answers::Final, &[UPHELD, QUIET]),
        (Answers::Overturned, &[CAUGHT]),
        (Answers::Challenged, &[OPEN, UPHELD, CAUGHT]),
        (Answers::SoldBy(SERVER.key()), &all),
        (Answers::SoldBy(STRANGER.key()), &[]),
        (Answers::OverturnedOf(SERVER.key()), &[CAUGHT]),
        (Answers::BoughtBy(USER.key()), &all),
        (Answers::BoughtBy(SERVER.key()), &[]),
    ] {
        let listed = paged(|before| {
            let page = archive.answers(list, before.unwrap_or(AnswerNo(u64::MAX)), 1).unwrap();
            page.iter().map(|answer| answer.receipt.answer).collect()
        });
        assert_eq!(listed, expected, "{list:?}");
    }
}

#[test]
fn pages_of_accounts_and_games_give_each_once_even_among_ties() {
    let (archive, _directory) = archive();
    for (list, expected) in [
        (Parties::Servers, &[SERVER][..]),
        (Parties::Watchers, &[FOLLOWER, WATCHER, RIVAL]),
        (Parties::All, &[FOLLOWER, RIVAL, WATCHER, SERVER, USER]),
    ] {
        let page = |after| archive.accounts(list, after, 1).unwrap();
        let listed = paged(|after| page(after).iter().map(|(party, _)| party.key).collect());
        assert_eq!(listed, Vec::from_iter(expected.iter().map(|party| party.key())), "{list:?}");
    }
    let on = |after| archive.games_on(CAUGHT, after, 1).unwrap();
    let challengers = paged(|after| on(after).iter().map(|game| game.challenger.key).collect());
    assert_eq!(challengers, [WATCHER.key(), FOLLOWER.key()]);
    let of = |before: Option<_>| archive.games_of(WATCHER.key(), before.unwrap_or(AnswerNo(9)), 1);
    let answers = paged(|before| of(before).unwrap().iter().map(|game| game.answer).collect());
    assert_eq!(answers, [OPEN, CAUGHT]);
}

#[test]
fn a_search_finds_by_number_id_key_or_name_or_by_the_start_of_one() {
    let (archive, _directory) = archive();
    let search = |text: &str| {
        let found = archive.search(text, 9).unwrap();
        let answers = Vec::from_iter(found.answers.iter().map(|it| it.receipt.answer));
        (answers, Vec::from_iter(found.parties.iter().map(|it| it.key)))
    };
    let id = archive.answer(AnswerRef::No(CAUGHT)).unwrap().unwrap().receipt.id.to_string();
    for text in ["1", " #1 ", &id, &id[..5], &id[..21].to_uppercase()] {
        assert_eq!(search(text), (vec![CAUGHT], vec![]), "{text}");
    }
    let key = SERVER.key().to_string();
    for text in [NAME, "żÓ", &key, &key[..7]] {
        assert_eq!(search(text), (vec![], vec![SERVER.key()]), "{text}");
    }
    let other_end = format!("{}{}", &id[..63], if id.ends_with('0') { 1 } else { 0 });
    for text in ["", "%", "_", "' OR 1 --", "99", "ółw", &other_end, &(key + "0")] {
        assert_eq!(search(text), (vec![], vec![]), "{text}");
    }
}
