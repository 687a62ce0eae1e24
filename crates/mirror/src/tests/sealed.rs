//! Step proofs: which mirrors insist on them, and where a mirror that has them lets them go.

use futures::StreamExt;
use tollgate_protocol::{AnswerNo, AssertionNo, Fingerprint, StepProof, Transaction, Transition};
use tollgate_wire::{LogPart, LogRequest};

use super::Running;
use super::judge::{Scripted, issue, operators};
use crate::Kind;

const SECRET: &[u8] = b"the tokens of a private answer, and more than a seal's length of them";

/// A proof whose bytes show no transition.
fn proof_stating(transition: Transition) -> Vec<u8> {
    let proof = StepProof { transition, ..StepProof::of_no_step(SECRET) }.into();
    operators(Transaction::Prove { answer: AnswerNo(0), assertion: AssertionNo(2), proof })
}

fn holds_secret(bytes: &[u8]) -> bool {
    bytes.windows(SECRET.len()).any(|it| it == SECRET)
}

async fn relays_secret(mirror: &Running) -> bool {
    let first = mirror.mirror.relay().log(LogRequest::Entries { after: 0 }).next().await;
    let Some(LogPart::Entries(records)) = first else { panic!("it relays no entries") };
    holds_secret(&records[0].commands)
}

async fn admitting() -> Scripted {
    let mut judge = Scripted::new().await;
    judge.admits_mirrors = true;
    judge
}

#[tokio::test]
async fn an_admitted_mirror_proves_that_a_logged_proof_does_not_show_what_it_states() {
    let mut judge = admitting().await;
    // Its first sources try to keep the proof from it.
    judge.edit(|script| script.withholding = 0..4);
    let lie = proof_stating(Transition::Between(Fingerprint([1; 16]), Fingerprint([2; 16])));
    let believed = tollgate_judge_state::state::withhold_commands(&lie).into_owned();
    judge.second_as(lie, [believed.clone(), believed]).await;
    let (finding, _) = Running::start(&judge).await.evidence().await;
    assert_eq!(finding.kind, Kind::ForgedEntry);

    judge.admits_mirrors = false;
    judge.edit(|script| script.withholding = 0..5);
    assert_eq!(Running::start(&judge).await.until_level_with(&judge).await.deviation, None);
}

#[tokio::test]
async fn an_admitted_mirror_keeps_proofs_out_of_its_relay_and_its_evidence() {
    let mut judge = admitting().await;
    judge.second(proof_stating(Transition::Unproven)).await;
    let mirror = Running::start(&judge).await;
    mirror.until_level_with(&judge).await;
    assert!(holds_secret(&mirror.mirror.parts.log.read(0, 1).unwrap()[0].record.commands));
    assert!(!relays_secret(&mirror).await);

    judge.deviants = 0..5;
    judge.second_as(issue(1), [issue(1), issue(2)]).await;
    let (finding, file) = mirror.evidence().await;
    assert!(finding.kind == Kind::WrongResult && !holds_secret(&file));
}

#[tokio::test]
async fn any_mirror_of_a_public_market_insists_on_proofs_and_relays_them() {
    let mut judge = Scripted::new().await;
    judge.edit(|script| script.withholding = 0..4);
    judge.second(operators(Transaction::MakePublic)).await;
    let mirror = Running::start(&judge).await;
    let after = mirror.until_level_with(&judge).await.verified;
    judge.second(proof_stating(Transition::Unproven)).await;
    mirror.until_level_with(&judge).await;
    let first = mirror.mirror.relay().log(LogRequest::Entries { after }).next().await;
    assert!(matches!(first, Some(LogPart::Entries(records)) if holds_secret(&records[0].commands)));
}
