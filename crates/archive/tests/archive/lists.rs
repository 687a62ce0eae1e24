//! Paging and searching.

use tollgate_archive::{Answers, Archive, Game, Parties};
use tollgate_protocol::{AnswerNo, AnswerRef, Side};

use crate::harness::{Party, RIVAL, SERVER, STRANGER, USER, WATCHER};
use crate::script::{CAUGHT, FOLLOWER, Mirror, NAME, OPEN, QUIET, Script, UPHELD, VOLUNTEER};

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
        (Answers::DisputedOf(SERVER.key()), &[OPEN]),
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
    let games = paged(|after| on(after).iter().map(Game::id).collect());
    assert_eq!(Vec::from_iter(games.iter().map(|id| id.party)), [WATCHER.key(), FOLLOWER.key()]);
    let expected = [OPEN, CAUGHT].map(|answer| (answer, Side::Challenger, 0));
    assert_eq!(games_of(&archive, WATCHER), expected);
}

fn games_of(archive: &Archive, party: Party) -> Vec<(AnswerNo, Side, u32)> {
    paged(|before| {
        let before = before.unwrap_or((AnswerNo(9), Side::Challenger, 0));
        let page = archive.games_of(party.key(), before, 1).unwrap();
        page.iter().map(|game| (game.answer, game.side, game.serial)).collect()
    })
}

#[test]
fn a_page_may_end_between_two_games_of_one_party_on_one_answer() {
    let (script, answer) = (Script::with_volunteers(), AnswerNo(0));
    let mut mirror = Mirror::new(&script);
    let archive = mirror.finish();
    let on = |after, most| {
        Vec::from_iter(archive.games_on(answer, after, most).unwrap().iter().map(Game::id))
    };
    assert_eq!((paged(|after| on(after, 1)), 8), (on(None, 99), on(None, 99).len()));
    assert_eq!(games_of(&archive, VOLUNTEER).len(), 2);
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
