//! What a party can send in place of a move, none of which may change anything.

use tollgate_protocol::{
    AnswerNo, Batch, ClusterId, Identity, Interval, MAX_TRANSACTION_BYTES, NodeIndex, Root,
    StepIndex, Transaction, encode,
};

use crate::Rng;

/// Ten messages, as they go on the wire, in place of the move `due`.
pub(crate) fn garbage(sender: &Identity, cluster: ClusterId, due: &Transaction) -> [Vec<u8>; 10] {
    let answer = due.answer().unwrap_or_default();
    let mut rng = Rng::new(answer.0, &[b"garbage", &sender.key().0]);
    let signed_for =
        |cluster, transactions| encode(&sender.sign_batch(cluster, Batch { transactions }));
    let signed = |transaction| signed_for(cluster, vec![transaction]);
    let prove =
        |node, step, proof: &[u8]| Transaction::Prove { answer, node, step, proof: proof.into() };

    let mut forged = signed(due.clone());
    let cut_short = forged[..forged.len() / 2].to_vec();
    *forged.last_mut().expect("a batch ends in its signature") ^= 1;
    let nowhere = Interval::Nodes { start: NodeIndex(u32::MAX), end: NodeIndex(0) };
    [
        rng.bytes::<200>().to_vec(),
        cut_short,
        forged,
        signed(prove(NodeIndex(0), StepIndex(0), &[0; MAX_TRANSACTION_BYTES])),
        signed_for(ClusterId(rng.bytes()), vec![due.clone()]),
        signed(botched(due)),
        signed(replayed(answer, due)),
        signed(Transaction::Pick { answer, round: u8::MAX, segment: 0 }),
        signed(Transaction::Dissect { answer, interval: nowhere, roots: [].into() }),
        signed(prove(NodeIndex(0), StepIndex(0), &rng.bytes::<1000>())),
    ]
}

/// The move that is due, with something wrong in it.
fn botched(due: &Transaction) -> Transaction {
    let mut transaction = due.clone();
    match &mut transaction {
        Transaction::Dissect { roots, .. } => {
            *roots = [roots, &[Root::from([0; 32])][..]].concat().into()
        }
        Transaction::Pick { segment, .. } => *segment = u8::MAX,
        Transaction::Prove { proof, .. } => *proof = proof.iter().map(|byte| byte ^ 1).collect(),
        Transaction::Claim(_)
        | Transaction::Challenge { .. }
        | Transaction::ChallengeMany { .. }
        | Transaction::Resume { .. }
        | Transaction::Contradict(_)
        | Transaction::Stake { .. }
        | Transaction::Unstake { .. }
        | Transaction::Raise { .. }
        | Transaction::Declare { .. }
        | Transaction::Offer { .. }
        | Transaction::Confine { .. }
        | Transaction::NameStandby { .. }
        | Transaction::Issue { .. }
        | Transaction::Register(_)
        | Transaction::Pass { .. }
        | Transaction::Seat { .. }
        | Transaction::Report { .. }
        | Transaction::Permit { .. }
        | Transaction::Prune { .. }
        | Transaction::Amend { .. } => {}
    }
    transaction
}

/// A challenger's challenge once more, or a server's dissection in a game that does not exist.
fn replayed(answer: AnswerNo, due: &Transaction) -> Transaction {
    let Transaction::Dissect { interval, roots, .. } = due.clone() else {
        return Transaction::challenge(answer);
    };
    Transaction::Dissect { answer: AnswerNo(u64::MAX), interval, roots }
}
