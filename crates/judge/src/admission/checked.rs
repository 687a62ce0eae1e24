//! What a follower forwards to the leader after checking a batch, and what comes back.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::mpsc;
use tollgate_protocol::{Batch, Effect, Refusal, Root, SignedDigest};
use tollgate_rules::Entry;
use tollgate_segments::Id;

use super::guarantee::Hold;
use super::pipeline::BATCH_WEIGHT;
use super::queue::Flow;
use super::request::Whereabouts;
use crate::state::{Command, Effects, Machine};
use crate::{Position, ReplicaId};

/// Transactions that have passed every check that needs no state, ready to be copied into an entry.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Checked {
    pub flow: Flow,
    /// The [full cost](tollgate_protocol::Batch::full_cost) of the batch as it was sent.
    pub full_cost: u64,
    /// How many transactions it holds. Four answers of a bulk challenge count as one.
    pub transactions: usize,
    pub command: Vec<u8>,
    /// What the batch was sent with, to show the leader that it was not copied from the log.
    pub secret: [u8; 16],
}

impl Checked {
    /// The right value of [`transactions`](Self::transactions) for `batch`.
    pub fn count(batch: &Batch, skipped: &[u16]) -> usize {
        batch.without(skipped).flatten().map(|transaction| transaction.checks().div_ceil(4)).sum()
    }

    /// Repeats the follower's checks at the leader. Only the flow is trusted, and it decides
    /// nothing but the order. Returns the ids of the payloads that the batch needs.
    ///
    /// It adds the batch's signatures to `signatures`, which the caller must verify.
    pub fn check_again(
        &self,
        machine: &Machine,
        signatures: &mut Vec<SignedDigest>,
    ) -> Result<Vec<Id>, Refusal> {
        let mut commands = Command::all_in(&self.command);
        match (commands.next().transpose()?, commands.next()) {
            (
                Some(
                    ref whole @ Command::Rules(
                        ref command @ Entry::Transactions { ref batch, ref skipped },
                    ),
                ),
                None,
            ) => {
                machine.check_again(command, signatures)?;
                let is_as_said = batch.was_sent_with(self.secret)
                    && self.full_cost == batch.body.full_cost()
                    && self.transactions == Self::count(&batch.body, skipped);
                is_as_said
                    .then(|| whole.payload_ids())
                    .ok_or_else(|| Refusal::malformed("it is not as it was sent"))
            }
            _ => Err(Refusal::malformed("only one batch of acts can be forwarded")),
        }
    }

    /// What is left of its cost once its signatures are checked, in units of roughly 5 ns.
    pub fn weight(&self) -> u64 {
        BATCH_WEIGHT + (self.command.len() + 100 * self.transactions.min(1 << 32)) as u64
    }

    /// Its cost before the leader has checked that. It only decides the batch's place in a queue.
    pub fn stated_cost(&self) -> u64 {
        self.full_cost.min(u32::MAX.into())
    }
}

/// A checked batch at the leader, on its way to an entry.
pub(crate) struct Proposable {
    pub batch: Checked,
    pub fate: FateSender,
    pub whereabouts: Whereabouts,
    pub hold: Option<Hold>,
}

/// What one entry did with one replica's batches, each by its place in that replica's stream of bundles.
/// An error ends the stream.
pub(crate) type Fates = io::Result<Vec<(u64, ApplyResult)>>;

/// The way back to the replica that took a batch. Dropping it says that the batch's fate is unknown.
pub(crate) struct FateSender {
    pub source: ReplicaId,
    place: u64,
    channel: Option<mpsc::UnboundedSender<Fates>>,
}

impl FateSender {
    pub fn new(source: ReplicaId, place: u64, channel: mpsc::UnboundedSender<Fates>) -> Self {
        Self { source, place, channel: Some(channel) }
    }

    /// Sends each stream of bundles one message.
    pub fn send_all(fates: impl Iterator<Item = (Self, Applied)>) {
        let mut messages = Vec::<(mpsc::UnboundedSender<Fates>, Vec<_>)>::new();
        for (mut sender, applied) in fates {
            let Some(channel) = sender.channel.take() else { continue };
            let fate = (sender.place, Some(applied));
            match messages.iter_mut().find(|(it, _)| it.same_channel(&channel)) {
                Some((_, fates)) => fates.push(fate),
                None => messages.push((channel, vec![fate])),
            }
        }
        messages.into_iter().for_each(|(channel, fates)| _ = channel.send(Ok(fates)));
    }

    pub fn end_call(mut self, why: io::Error) {
        self.channel.take().map(|channel| channel.send(Err(why)));
    }
}

impl Drop for FateSender {
    fn drop(&mut self) {
        self.channel.take().map(|channel| channel.send(Ok(vec![(self.place, None)])));
    }
}

/// What the rules made of a checked batch. [`decode_result`] decodes it.
#[derive(BorshSerialize)]
pub(crate) struct Applied {
    pub effects: Effects,
    /// The path of each receipt among them, once the leader has [added](super::certify::add_paths) those.
    pub paths: Vec<Vec<Root>>,
    pub entry: Position,
    /// From being proposed until it was committed. All its other waits were for a processor.
    pub trip_us: u64,
}

/// None if the leader changed or could not be reached. The batch may yet be applied.
pub(crate) type ApplyResult = Option<Applied>;

/// Decodes the leader's result for a batch of so many [`transactions`](Checked::transactions). None
/// if it holds more outcomes than those could have: an outcome of two bytes takes over a hundred in
/// memory.
pub(crate) fn decode_result(mut bytes: &[u8], transactions: usize) -> Option<ApplyResult> {
    const MOST_OUTCOME_BYTES: usize = 256;
    let (rest, mut outcomes_left) = (&mut bytes, 4 * transactions);
    (rest.len() <= MOST_OUTCOME_BYTES * (outcomes_left + 1)).then_some(())?;
    if !bool::deserialize(rest).ok()? {
        return Some(None);
    }
    let mut effects = Effects::new();
    for _ in 0..u32::deserialize(rest).ok()? {
        let effect = BorshDeserialize::deserialize(rest).ok()?;
        let outcomes = if let Ok(Effect::Each(parts)) = &effect { parts.len().max(1) } else { 1 };
        outcomes_left = outcomes_left.checked_sub(outcomes)?;
        effects.push(effect);
    }
    let (paths, entry, trip_us) = borsh::from_slice(rest).ok()?;
    Some(Some(Applied { effects, paths, entry, trip_us }))
}

#[test]
fn a_leaders_reply_may_hold_no_more_outcomes_than_the_batch_could_have() {
    use tollgate_protocol::{Answers, encode};

    let is_read = |effects: Effects, transactions| {
        let applied =
            Applied { effects, paths: vec![], entry: Position { term: 3, index: 9 }, trip_us: 7 };
        let bytes = encode(&Some(applied));
        decode_result(&bytes, transactions).is_some_and(|fate| encode(&fate) == bytes)
    };
    let each = |parts| Ok(Effect::Each(vec![Err(Refusal::Late); parts]));
    assert!(matches!(decode_result(&encode(&ApplyResult::None), 1), Some(None)));
    assert!(is_read(vec![each(Answers::MOST), Ok(Effect::Accepted)], Answers::MOST / 4 + 1));
    assert!(!is_read(vec![Ok(Effect::Accepted); 5], 1));
    assert!(!is_read(vec![each(4); 2], 1));
    assert!(!is_read(vec![each(Answers::MOST + 1)], 1000));
    assert!(!is_read(vec![Err(Refusal::malformed(&"x".repeat(1 << 20)))], 1));
}
