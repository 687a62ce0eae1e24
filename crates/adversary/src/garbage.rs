//! What a party can send in place of a move, none of which may change anything.

use tollgate_protocol::{
    Act, AnswerNo, Batch, ClusterId, Identity, Interval, MAX_ACT_BYTES, NodeIndex, Root, StepIndex,
    encode,
};

use crate::Dice;

/// Ten messages, as they go on the wire, in place of the move `due`.
pub(crate) fn garbage(sender: &Identity, cluster: ClusterId, due: &Act) -> [Vec<u8>; 10] {
    let answer = due.answer().unwrap_or_default();
    let mut dice = Dice::new(answer.0, &[b"garbage", &sender.key().0]);
    let signed_for = |cluster, acts| encode(&sender.sign_batch(cluster, Batch { acts }));
    let signed = |act| signed_for(cluster, vec![act]);
    let prove = |node, step, proof: &[u8]| Act::Prove { answer, node, step, proof: proof.into() };

    let mut forged = signed(due.clone());
    let cut_short = forged[..forged.len() / 2].to_vec();
    *forged.last_mut().expect("a batch ends in its signature") ^= 1;
    let nowhere = Interval::Nodes { start: NodeIndex(u32::MAX), end: NodeIndex(0) };
    [
        dice.bytes::<200>().to_vec(),
        cut_short,
        forged,
        signed(prove(NodeIndex(0), StepIndex(0), &[0; MAX_ACT_BYTES])),
        signed_for(ClusterId(dice.bytes()), vec![due.clone()]),
        signed(botched(due)),
        signed(replayed(answer, due)),
        signed(Act::Pick { answer, round: u8::MAX, segment: 0 }),
        signed(Act::Dissect { answer, interval: nowhere, roots: [].into() }),
        signed(prove(NodeIndex(0), StepIndex(0), &dice.bytes::<1000>())),
    ]
}

/// The move that is due, with something wrong in it.
fn botched(due: &Act) -> Act {
    let mut act = due.clone();
    match &mut act {
        Act::Dissect { roots, .. } => *roots = [roots, &[Root::from([0; 32])][..]].concat().into(),
        Act::Pick { segment, .. } => *segment = u8::MAX,
        Act::Prove { proof, .. } => *proof = proof.iter().map(|byte| byte ^ 1).collect(),
        Act::Claim(_)
        | Act::Challenge { .. }
        | Act::ChallengeMany { .. }
        | Act::Resume { .. }
        | Act::Contradict(_)
        | Act::Stake { .. }
        | Act::Unstake { .. }
        | Act::Raise { .. }
        | Act::Declare { .. }
        | Act::Offer { .. }
        | Act::Confine { .. }
        | Act::NameStandby { .. }
        | Act::Issue { .. }
        | Act::Register(_)
        | Act::Pass { .. }
        | Act::Seat { .. }
        | Act::Permit { .. }
        | Act::Prune { .. }
        | Act::Amend { .. } => {}
    }
    act
}

/// A challenger's challenge once more, or a server's dissection in a game that does not exist.
fn replayed(answer: AnswerNo, due: &Act) -> Act {
    let Act::Dissect { interval, roots, .. } = due.clone() else {
        return Act::challenge(answer);
    };
    Act::Dissect { answer: AnswerNo(u64::MAX), interval, roots }
}
