//! Step proofs and contradictions: what they state is checked before the log, and their evidence goes only to
//! those who may read the answer.

use tollgate_protocol::{
    Admission, AnswerNo, Batch, By, Contradiction, Equivocation, Fingerprint,
    MAX_TRANSACTION_BYTES, NodeIndex, PartyKey, Query, Refusal, Reply, Root, RowHasher, Sealed,
    SignedTokens, Status, Step, StepIndex, StepProof, Transaction, Transition, encode, encoded_len,
};
use tollgate_rules::{Entry, MemoryStore, Store, Table};
use tollgate_vm::MAX_PROOF_BYTES;

use crate::harness::*;
use crate::toy::{OUTPUT, Run, SALT, TOY};

/// A private market with a wrong answer, and the step proof that is about to overturn it.
fn at_the_proof() -> (Harness, AnswerNo, Transaction) {
    let mut room = Harness::private(&TOY.manifest, MemoryStore::default(), SETTINGS, 8);
    let admission = Admission { version: 1, is_admitted: true };
    room.must(OPERATOR, Transaction::Admit { to: WATCHER.key(), admission });
    let lie = Run::lying(5, 15);
    let answer = room.sell(&lie);
    room.challenge(WATCHER, answer);
    let proof = room.play_to_proof(answer, &lie, (WATCHER, &Run::honest()));
    (room, answer, proof)
}

fn altered(transaction: &Transaction, alter: impl FnOnce(&mut StepProof)) -> Transaction {
    let mut transaction = transaction.clone();
    let Transaction::Prove { proof, .. } = &mut transaction else { panic!("it is no proof") };
    alter(proof);
    transaction
}

fn contradiction(room: &Harness, answer: AnswerNo) -> Box<Contradiction> {
    let streamed = SignedTokens { id: room.answer(answer).receipt.id, start: 0, tokens: vec![4] };
    let excerpt = SERVER.identity().sign(CLUSTER, streamed);
    Equivocation::find(answer, &excerpt, &OUTPUT, SALT).unwrap().into()
}

#[test]
fn a_proof_that_misstates_its_transition_or_lacks_its_bytes_never_reaches_the_rules() {
    let (_, _, proof) = at_the_proof();
    let alterations: [fn(&mut StepProof); 5] = [
        |it| {
            let Transition::Between(start, _) = it.transition else { panic!("it has no end") };
            it.transition = Transition::Between(start, Fingerprint([7; 16]));
        },
        |it| it.step.index.0 += 1,
        |it| it.step.image.depths.cache = u8::MAX,
        |it| it.bytes = Sealed::Open([0; 700].into()),
        |it| *it = it.withheld(),
    ];
    for alter in alterations {
        assert_eq!(altered(&proof, alter).check(CLUSTER, WATCHER.key()), Err(Refusal::BadProof));
    }
}

#[test]
fn a_true_statement_about_another_step_or_run_decides_nothing() {
    let (mut room, _, proof) = at_the_proof();
    let others: [fn(Step) -> Step; 4] = [
        |step| Step { is_last: !step.is_last, ..step },
        |step| Step { start_root: [1; 32].into(), ..step },
        |step| Step { node: NodeIndex(u32::MAX), is_last: true, ..step },
        |step| Step { index: StepIndex(u32::MAX), ..step },
    ];
    for other in others {
        let restate =
            |it: &mut StepProof| *it = StepProof::new(other(it.step), it.bytes.stored().into());
        let restated = altered(&proof, restate);
        assert_eq!(restated.check(CLUSTER, WATCHER.key()), Ok(()));
        assert_eq!(room.refusal(WATCHER, &restated), Refusal::BadProof);
    }
}

#[test]
fn a_contradiction_that_misstates_its_discrepancy_or_lacks_its_evidence_never_reaches_the_rules() {
    let (room, answer, _) = at_the_proof();
    let whole = contradiction(&room, answer);
    let mut framing = whole.clone();
    framing.discrepancy.server = WATCHER.key();
    for bad in [framing, whole.withheld().into()] {
        let checked = Transaction::Contradict(bad).check(CLUSTER, USER.key());
        assert_eq!(checked, Err(Refusal::NoContradiction));
    }
}

#[test]
fn the_longest_proof_fits_in_one_check() {
    let (_, _, proof) = at_the_proof();
    let longest = altered(&proof, |it| it.bytes = Sealed::Open([0; MAX_PROOF_BYTES].into()));
    assert!(encoded_len(&longest) <= MAX_TRANSACTION_BYTES);
}

fn hash_of_rows(room: &mut Harness) -> Root {
    let (rows, mut hasher) = (room.rows(), RowHasher::default());
    for table in Table::ALL {
        rows.scan(table, |row| hasher.add(table as u8, b"key", row));
    }
    hasher.finish()
}

#[test]
fn a_reader_without_the_evidence_checks_the_signature_and_reaches_the_same_state() {
    let (mut room, answer, proof) = at_the_proof();
    let contradiction = Transaction::Contradict(contradiction(&room, answer));
    for (transaction, by) in [(proof, By::Step), (contradiction, By::Contradiction)] {
        let [mut replica, mut mirror] = [(); 2].map(|()| room.fork());
        let batch = Batch { transactions: vec![transaction.clone()] };
        let mut batch = WATCHER.identity().sign_batch(CLUSTER, batch).for_the_log();
        batch.body = batch.body.withheld().into_owned();
        assert_eq!(batch.verify(CLUSTER), Ok(()));
        let withheld = batch.body.transactions[0].clone();
        let entry = Entry::Transactions { batch, skipped: vec![] };
        assert!(entry.check(CLUSTER).is_err(), "a replica would store it");
        assert_eq!(entry.check_given_form(CLUSTER, &mut vec![]), Ok(()));

        replica.must(WATCHER, transaction);
        mirror.rules.transact(WATCHER.key(), &withheld).unwrap();
        assert_eq!(mirror.status(answer), Status::Overturned(by));
        assert_eq!(encode(&mirror.rules.events()), encode(&replica.rules.events()));
        assert_eq!(hash_of_rows(&mut mirror), hash_of_rows(&mut replica));
    }
}

#[test]
fn a_proof_goes_to_the_buyer_the_server_and_admitted_readers_and_to_all_once_it_is_published() {
    let (mut room, answer, transaction) = at_the_proof();
    room.must(WATCHER, transaction.clone());
    let Transaction::Prove { assertion, proof, .. } = transaction else { unreachable!() };
    let assert_given = |room: &Harness, reader: Option<PartyKey>, expected: &Sealed<_>| {
        let history = Query::GameHistory { answer, challenger: WATCHER.key() };
        let Reply::GameHistory(Some(history)) = room.rules.query_as(reader, &history) else {
            panic!("the game is lost")
        };
        assert_eq!(history.proof.as_ref(), Some(expected));
        let alone = room.rules.query_as(reader, &Query::StepProof { answer, assertion });
        assert_eq!(alone, Reply::StepProof(history.proof));
    };
    for reader in [USER, SERVER, WATCHER] {
        assert_given(&room, Some(reader.key()), &proof.bytes);
    }
    for stranger in [None, Some(STRANGER.key())] {
        assert_given(&room, stranger, &proof.bytes.withheld());
    }
    room.must(USER, Transaction::Publish { id: room.answer(answer).receipt.id });
    assert_given(&room, None, &proof.bytes);
}
