//! What a party can send in place of a move, none of which may change anything.

use tollgate_protocol::{
    AnswerNo, AssertionNo, Batch, ClusterId, Dissection, Fingerprint, Identity,
    MAX_TRANSACTION_BYTES, Move, StepProof, Transaction, encode,
};

use crate::Rng;

/// Ten messages, as they go on the wire, in place of the move `due`.
pub(crate) fn garbage(sender: &Identity, cluster: ClusterId, due: &Transaction) -> [Vec<u8>; 10] {
    let answer = due.answer().unwrap_or_default();
    let mut rng = Rng::new(answer.0, &[b"garbage", &sender.key().0]);
    let signed_for =
        |cluster, transactions| encode(&sender.sign_batch(cluster, Batch { transactions }));
    let signed = |transaction| signed_for(cluster, vec![transaction]);
    let prove = |proof: &[u8]| Transaction::Prove {
        answer,
        assertion: AssertionNo(0),
        proof: StepProof::of_no_step(proof).into(),
    };
    let reply = |reply_to, segment| {
        let dissection = Dissection::Stated([].into());
        Transaction::Move(Move { answer, reply_to, segment, dissection })
    };

    let mut forged = signed(due.clone());
    let cut_short = forged[..forged.len() / 2].to_vec();
    *forged.last_mut().expect("a batch ends in its signature") ^= 1;
    let due_at = if let Transaction::Move(due) = due { due.reply_to } else { AssertionNo(0) };
    [
        rng.bytes::<200>().to_vec(),
        cut_short,
        forged,
        signed(prove(&[0; MAX_TRANSACTION_BYTES])),
        signed_for(ClusterId(rng.bytes()), vec![due.clone()]),
        signed(botched(due)),
        signed(replayed(answer, due)),
        signed(reply(due_at, u8::MAX)),
        signed(reply(AssertionNo(u32::MAX), 0)),
        signed(prove(&rng.bytes::<1000>())),
    ]
}

/// The move that is due, with something wrong in it.
fn botched(due: &Transaction) -> Transaction {
    let mut transaction = due.clone();
    match &mut transaction {
        Transaction::Move(Move { dissection: Dissection::Stated(stated), .. }) => {
            *stated = [stated, &[Fingerprint([0; 16])][..]].concat().into()
        }
        Transaction::Move(Move { dissection: Dissection::Named(hash), .. }) => {
            hash.0 = Default::default()
        }
        Transaction::Prove { proof, .. } => {
            let bytes = proof.bytes.stored().iter().map(|byte| byte ^ 1).collect();
            **proof = StepProof::new(proof.step, bytes)
        }
        _ => {}
    }
    transaction
}

/// The reply that is due, in a game that does not exist, or else the sender's challenge once more.
fn replayed(answer: AnswerNo, due: &Transaction) -> Transaction {
    match due.clone() {
        Transaction::Move(due) => Transaction::Move(Move { answer: AnswerNo(u64::MAX), ..due }),
        _ => Transaction::challenge(answer),
    }
}
