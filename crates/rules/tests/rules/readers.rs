//! Who may read an answer's tokens in a private market.

use tollgate_protocol::{Admission, AnswerNo, MILLION, Query, Refusal, Scope, Status, Transaction};
use tollgate_rules::MemoryStore;

use crate::auditing::{THIRD, pass, permit};
use crate::harness::*;
use crate::toy::{Run, TOY};
use crate::volunteers::volunteer;

fn private_market() -> Harness {
    Harness::private(&TOY.manifest, MemoryStore::default(), SETTINGS, 8)
}

fn admit(party: Party, version: u64, is_admitted: bool) -> Transaction {
    Transaction::Admit { to: party.key(), admission: Admission { version, is_admitted } }
}

impl Harness {
    fn read(&self, reader: Option<Party>, scope: Scope) -> Result<Vec<AnswerNo>, Refusal> {
        let query = self.rules.screen(reader.map(Party::key), Query::Transcripts(scope))?;
        let Query::Transcripts(scope) = &query else { panic!("{query:?}") };
        Ok(self.rules.kept_claims(scope).items.iter().map(|it| it.summary.answer).collect())
    }

    fn may_read(&self, reader: Party, answer: AnswerNo) -> bool {
        let found = self.read(Some(reader), Scope::Only(vec![answer]));
        assert!([Ok(vec![answer]), Err(Refusal::NotAdmitted)].contains(&found), "{found:?}");
        found.is_ok()
    }

    fn publication(&self, answer: AnswerNo) -> Transaction {
        Transaction::Publish { id: self.answer(answer).receipt.id }
    }
}

#[test]
fn tokens_go_only_to_the_buyer_the_server_its_standby_and_admitted_readers() {
    let mut room = private_market();
    let answer = room.sell(&Run::honest());
    room.must(SERVER, Transaction::NameStandby { version: 1, standby: Some(THIRD.key()) });
    assert_eq!(room.refusal(RIVAL, &admit(RIVAL, 1, true)), Refusal::NotOperator);
    room.must(OPERATOR, admit(STRANGER, 1, true));
    room.restart();
    let readers = [USER, SERVER, THIRD, STRANGER];
    for party in readers.into_iter().chain([OPERATOR, WATCHER, JUDGE]) {
        assert_eq!(room.may_read(party, answer), readers.contains(&party), "{party:?}");
        assert_eq!(room.read(Some(party), Scope::From(answer)).is_ok(), party == STRANGER);
    }
    for scope in [Scope::From(answer), Scope::Only(vec![answer])] {
        assert_eq!(room.read(None, scope), Err(Refusal::NotAdmitted));
    }

    room.must(SERVER, Transaction::NameStandby { version: 2, standby: None });
    room.must(OPERATOR, admit(STRANGER, 2, false));
    assert_eq!(room.refusal(OPERATOR, &admit(STRANGER, 1, true)), Refusal::Repeated);
    assert!(!room.may_read(THIRD, answer) && !room.may_read(STRANGER, answer));
}

#[test]
fn a_key_that_is_not_admitted_cannot_challenge_volunteer_or_take_a_seat() {
    let mut room = private_market();
    let answer = room.sell(&Run::honest());
    room.must(OPERATOR, admit(WATCHER, 1, true));
    room.challenge(WATCHER, answer);
    let again = Transaction::ChallengeAgain { answer, refunds: true, serial: 0 };
    let seat = room.seat_transaction(RIVAL, true);
    for attempt in [Transaction::challenge(answer), again, volunteer(answer), seat] {
        assert_eq!(room.refusal(RIVAL, &attempt), Refusal::NotAdmitted);
        assert!(!room.may_read(RIVAL, answer));
    }
    room.must(OPERATOR, permit(RIVAL, 1, true));
    room.sit(RIVAL);
    assert!(room.may_read(RIVAL, answer));
}

#[test]
fn a_removed_reader_reads_an_answer_for_as_long_as_its_game_on_it_lasts() {
    let (honest, liar) = (Run::honest(), Run::lying(9, 20));
    let mut room = private_market();
    let [answer, other] = [(); 2].map(|()| room.sell(&liar));
    let players = [
        (WATCHER, Transaction::challenge(answer)),
        (RIVAL, Transaction::challenge(answer)),
        (THIRD, volunteer(answer)),
    ];
    for (party, entry) in players.clone() {
        room.must(OPERATOR, admit(party, 1, true));
        room.must(party, entry);
        room.must(OPERATOR, admit(party, 2, false));
        room.restart();
        assert_eq!(room.read(Some(party), Scope::Only(vec![other, answer])), Ok(vec![answer]));
        assert_eq!(room.refusal(party, &Transaction::challenge(other)), Refusal::NotAdmitted);
    }
    room.play_out(answer, &[(SERVER, &liar), (WATCHER, &honest)]);
    assert!(matches!(room.status(answer), Status::Overturned(_)));
    assert!(players.iter().all(|(party, _)| !room.may_read(*party, answer)));
}

#[test]
fn a_removed_auditor_finishes_its_audits_and_is_drawn_for_no_more() {
    let (honest, liar) = (Run::honest(), Run::lying(9, 20));
    let mut room = private_market();
    room.amend(|terms| terms.audit_share_ppm = MILLION);
    room.must(OPERATOR, admit(WATCHER, 1, true));
    room.sit(WATCHER);
    let [right, wrong] = [&honest, &liar].map(|run| room.sell_and_draw(run));
    room.must(OPERATOR, admit(WATCHER, 2, false));
    let later = room.sell_and_draw(&honest);
    assert_eq!([right, wrong, later].map(|it| room.may_read(WATCHER, it)), [true, true, false]);
    assert!(!room.seat(WATCHER).unwrap().is_held());

    room.must(WATCHER, pass(right, &honest));
    room.challenge(WATCHER, wrong);
    assert_eq!([right, wrong].map(|it| room.may_read(WATCHER, it)), [false, true]);
}

#[test]
fn a_buyer_opens_one_answer_to_all_by_publishing_it() {
    let mut room = private_market();
    let [kept, published] = [(); 2].map(|()| room.sell(&Run::honest()));
    let publication = room.publication(published);
    for party in [OPERATOR, SERVER, STRANGER] {
        assert_eq!(room.refusal(party, &publication), Refusal::NotBuyer);
    }
    room.must(USER, publication.clone());
    assert_eq!(room.refusal(USER, &publication), Refusal::Repeated);
    room.restart();
    room.challenge(RIVAL, published);
    room.must(THIRD, volunteer(published));
    assert_eq!([kept, published].map(|it| room.answer(it).is_public), [false, true]);
    for reader in [None, Some(RIVAL)] {
        assert_eq!(room.read(reader, Scope::Only(vec![kept, published])), Ok(vec![published]));
        let long_list = [vec![published], vec![kept; 5000]].concat();
        assert_eq!(room.read(reader, Scope::Only(long_list)), Ok(vec![published]));
    }
}

#[test]
fn an_answer_whose_tokens_have_expired_cannot_be_published() {
    let mut room = private_market();
    let [late, timely] = [(); 2].map(|()| room.sell(&Run::honest()));
    room.wait(SETTINGS.challenge_window_ms + SETTINGS.retention_ms / 2);
    room.must(USER, room.publication(timely));
    assert_eq!(room.refusal(USER, &room.publication(timely)), Refusal::Repeated);
    room.wait(2 * SETTINGS.retention_ms);
    assert_eq!(room.refusal(USER, &room.publication(late)), Refusal::Pruned);
    assert_eq!(room.refusal(USER, &room.publication(timely)), Refusal::Pruned);
    assert_eq!([late, timely].map(|it| room.answer(it).is_public), [false, true]);
}

#[test]
fn a_market_can_be_made_public_only_before_it_sells() {
    let mut room = private_market();
    assert_eq!(room.refusal(SERVER, &Transaction::MakePublic), Refusal::NotOperator);
    room.sell(&Run::honest());
    assert!(matches!(room.refusal(OPERATOR, &Transaction::MakePublic), Refusal::Malformed(_)));

    let mut room = private_market();
    room.must(OPERATOR, Transaction::MakePublic);
    let answer = room.sell(&Run::honest());
    room.restart();
    assert_eq!(room.refusal(OPERATOR, &Transaction::MakePublic), Refusal::Repeated);
    assert_eq!(room.read(None, Scope::From(answer)), Ok(vec![answer]));
}

#[test]
fn to_deny_a_permit_ends_the_reading_that_it_gave_and_no_other() {
    let mut room = Harness::private(&TOY.manifest, MemoryStore::default(), SETTINGS, 5);
    let admission = tollgate_protocol::Admission { version: 1, is_admitted: true };
    room.must(OPERATOR, Transaction::Admit { to: RIVAL.key(), admission });
    room.must(OPERATOR, crate::auditing::permit(WATCHER, 1, true));
    let reads = |room: &Harness| [WATCHER, RIVAL].map(|it| room.rules.reads_all(Some(it.key())));
    assert_eq!(reads(&room), [true, true]);
    [WATCHER, RIVAL]
        .into_iter()
        .for_each(|it| _ = room.must(OPERATOR, crate::auditing::permit(it, 2, false)));
    assert_eq!(reads(&room), [false, true]);
}

#[test]
fn a_key_that_was_admitted_before_or_after_its_permit_reads_on_when_that_is_denied() {
    let mut room = Harness::private(&TOY.manifest, MemoryStore::default(), SETTINGS, 5);
    let admit = |party: Party| {
        let admission = tollgate_protocol::Admission { version: 9, is_admitted: true };
        Transaction::Admit { to: party.key(), admission }
    };
    room.must(OPERATOR, admit(RIVAL));
    room.must(OPERATOR, crate::auditing::permit(RIVAL, 1, true));
    room.must(OPERATOR, crate::auditing::permit(WATCHER, 1, true));
    room.must(OPERATOR, admit(WATCHER));
    room.restart();
    for party in [RIVAL, WATCHER] {
        room.must(OPERATOR, crate::auditing::permit(party, 2, false));
        assert!(room.rules.reads_all(Some(party.key())));
    }
}
