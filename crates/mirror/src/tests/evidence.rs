//! Evidence that has been altered, or that was never enough.

use std::io::Cursor;
use std::ops::Range;

use tollgate_judge_state::LocalHost;
use tollgate_protocol::{ClusterId, Genesis, Head, Signable, Signed, Snapshot};
use tollgate_rules::FORMAT;
use tollgate_wire::{Record, Row};

use super::check;
use super::judge::{Scripted, forged_issue, issue, sign};
use crate::evidence::{Charge, write_header};
use crate::{Rejection, frames, verify};

fn signed<T: Signable + Copy>(replicas: Range<usize>, body: T) -> Vec<Signed<T>> {
    replicas.map(|replica| sign(replica, body)).collect()
}

fn file(charge: &Charge, rows: &[Row], records: &[Record]) -> Vec<u8> {
    let mut file = vec![];
    write_header(&mut file, charge).unwrap();
    if !rows.is_empty() {
        frames::write_rows(&mut file, rows).unwrap();
    }
    if charge.base().is_some() {
        frames::write_rows(&mut file, &[]).unwrap();
    }
    for records in [records, &[]].into_iter().filter(|_| !records.is_empty()) {
        frames::write_records(&mut file, records).unwrap();
    }
    file
}

/// A snapshot, and the honest second after it.
struct Case {
    judge: Scripted,
    base: Snapshot,
    rows: Vec<Row>,
    records: Vec<Record>,
    right: Head,
    wrong: Head,
}

impl Case {
    async fn new() -> Self {
        let mut judge = Scripted::after(1).await;
        let (base, right) = (judge.snapshot().await, judge.second(issue(100)).await);
        let script = judge.script.borrow().clone();
        let records = script.records[base.head.index as usize..].to_vec();
        let wrong = Head { results: right.log, ..right };
        Self { judge, base, rows: script.snapshot.unwrap().1, records, right, wrong }
    }

    fn results(&self, base_signers: Range<usize>, heads: Vec<Signed<Head>>) -> Vec<u8> {
        let charge = Charge::Results { base: signed(base_signers, self.base), heads };
        file(&charge, &self.rows, &self.records)
    }

    async fn rejection(&self, file: &[u8]) -> String {
        check(&self.judge.genesis, file).await.unwrap_err().to_string()
    }
}

#[tokio::test]
async fn no_byte_of_evidence_can_be_changed_added_or_left_out() {
    let mut case = Case::new().await;
    let start = case.judge.second(issue(200)).await;
    let forged = case.judge.second_as(forged_issue(300), [vec![], vec![]]).await;
    let stretch = case.judge.script.borrow().records[start.index as usize..].to_vec();
    let other = Head { log: case.right.results, ..case.right };
    let files = [
        case.results(0..3, signed(4..5, case.wrong)),
        file(&Charge::Forgery { log: start.log, heads: signed(0..1, forged) }, &[], &stretch),
        file(&Charge::Fork { sides: [signed(0..1, case.right), signed(0..1, other)] }, &[], &[]),
    ];
    let (genesis, scratch) = (&case.judge.genesis, tempfile::tempdir().unwrap());
    let (host, _threads) = LocalHost::open(scratch.path()).unwrap();
    for file in files {
        check(genesis, &file).await.unwrap();
        let flipped = (0..file.len()).map(|at| {
            let mut file = file.clone();
            file[at] ^= 1 << (at % 8);
            file
        });
        let cut = (0..file.len()).map(|length| file[..length].to_vec());
        for altered in flipped.chain(cut).chain([[&file[..], &[0]].concat()]) {
            let result = verify(genesis, || Ok(Cursor::new(&altered)), host.clone()).await;
            assert!(!matches!(result, Ok(_) | Err(Rejection::Innocent)), "{result:?}");
        }
        let elsewhere = Genesis { cluster: ClusterId([2; 32]), ..genesis.clone() };
        assert!(matches!(check(&elsewhere, &file).await, Err(Rejection::BadSignature)));
    }
}

#[tokio::test]
async fn what_honest_replicas_sign_is_no_evidence_of_anything() {
    let case = Case::new().await;
    let Case { base, right, ref rows, ref records, .. } = case;
    let whole_log = case.judge.script.borrow().records.clone();
    let to_base = &whole_log[..base.head.index as usize];
    let first = Head::first(&case.judge.genesis, FORMAT).log;
    let one_wrong = [signed(0..1, case.wrong), signed(1..2, right)].concat();
    let files = [
        case.results(0..3, signed(0..5, right)),
        case.results(0..3, one_wrong),
        file(&Charge::Results { base: vec![], heads: signed(0..5, right) }, &[], &whole_log),
        file(&Charge::Rows { base: vec![], snapshots: signed(0..5, base) }, &[], to_base),
        file(&Charge::Forgery { log: first, heads: signed(0..5, right) }, &[], &whole_log),
        file(&Charge::Fork { sides: [signed(0..5, base.head), signed(0..5, right)] }, &[], &[]),
        // Only a run of the log can tell which of these is the wrong one.
        file(&Charge::Fork { sides: [signed(0..3, case.wrong), signed(3..4, right)] }, &[], &[]),
    ];
    for file in files {
        assert_eq!(case.rejection(&file).await, Rejection::Innocent.to_string());
    }
    // An accuser who runs the entries on the wrong state gets other results.
    let heads = || signed(0..5, right);
    let stale = file(&Charge::Results { base: vec![], heads: heads() }, &[], records);
    assert!(case.rejection(&stale).await.contains("entries are not those"));
    let charge = Charge::Results { base: signed(0..3, base), heads: heads() };
    assert!(
        case.rejection(&file(&charge, &rows[1..], records)).await.contains("rows are not those")
    );
}

#[tokio::test]
async fn a_snapshot_is_no_evidence_against_its_own_head() {
    let case = Case::new().await;
    let base = || signed(0..3, case.base);
    for charge in [
        Charge::Results { base: base(), heads: signed(0..5, case.base.head) },
        Charge::Rows { base: base(), snapshots: signed(0..5, case.base) },
    ] {
        let mut file = file(&charge, &case.rows, &[]);
        frames::write_records(&mut file, &[]).unwrap();
        assert_eq!(case.rejection(&file).await, Rejection::Innocent.to_string());
    }
}

/// A file names its version itself, and another version's commands may be none of this one's.
#[tokio::test]
async fn the_log_of_another_version_of_the_rules_is_no_forgery() {
    let case = Case::new().await;
    let record = Record { term: 1, index: 1, commands: vec![200].into() };
    let first = Head::first(&case.judge.genesis, FORMAT + 1);
    let head =
        Head { log: Head::link(FORMAT + 1, first.log, 1, 1, &record.commands), ..case.right };
    let charge = Charge::Forgery { log: first.log, heads: signed(0..5, head) };
    assert!(case.rejection(&file(&charge, &[], &[record])).await.contains("entries are not those"));
}

#[tokio::test]
async fn too_few_signatures_prove_nothing() {
    let case = Case::new().await;
    let wrong = || signed(4..5, case.wrong);
    let finding = check(&case.judge.genesis, &case.results(0..3, wrong())).await.unwrap();
    assert_eq!((finding.at_fault, finding.unless), ([4].into(), [0, 1, 2].into()));
    assert!(case.rejection(&case.results(0..2, wrong())).await.contains("fewer than three"));
    assert!(case.rejection(&case.results(0..3, vec![])).await.contains("lacks a signature"));

    let base = [signed(0..2, case.base), signed(0..1, case.base)].concat();
    let repeated = file(&Charge::Results { base, heads: wrong() }, &case.rows, &case.records);
    assert!(case.rejection(&repeated).await.contains("fewer than three"));
    let other = Head { log: case.right.results, ..case.right };
    let fork = Charge::Fork { sides: [signed(0..2, case.right), signed(2..4, other)] };
    assert!(case.rejection(&file(&fork, &[], &[])).await.contains("which of its signers"));
}
