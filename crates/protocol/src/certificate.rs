//! A receipt under the signatures of three replicas.
//!
//! The receipts of one log entry are the leaves of a Merkle tree. Each replica signs the tree's root once
//! it has applied the entry. A receipt travels with its path and three of those signatures. So one stolen
//! key forges nothing, and a busy judge signs far less often than it gives a receipt.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::signed::hash;
use crate::{
    AnswerNo, ClusterId, Genesis, Identity, PartyKey, REPLICAS, Receipt, Root, Signable, Signed,
};

/// How many replicas sign a receipt.
pub const RECEIPT_SIGNERS: usize = REPLICAS / 2 + 1;

/// What a replica signs: that every receipt under `root` is of a claim that it has applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptRoot {
    /// The index of the entry that gave these receipts. It is 0 for one receipt that was read from the state.
    pub entry: u64,
    /// The root of their tree.
    pub root: Root,
}

impl Signable for ReceiptRoot {
    const PURPOSE: &'static str = "tollgate 1 receipts";
}

impl ReceiptRoot {
    /// Where `path` leads from the receipt that `server` got in `entry`.
    pub fn above(receipt: &Receipt, server: PartyKey, entry: u64, path: &[Root]) -> Self {
        Self { entry, root: path.iter().copied().fold(leaf(receipt, server), parent) }
    }

    /// What a replica signs for a receipt that it has read from its state.
    pub fn alone(receipt: &Receipt, server: PartyKey) -> Self {
        Self::above(receipt, server, 0, &[])
    }
}

fn leaf(receipt: &Receipt, server: PartyKey) -> Root {
    hash("tollgate 1 receipt leaf", &(receipt, server)).into()
}

/// The lower child comes first, so a path need not say on which side each sibling is.
fn parent(a: Root, b: Root) -> Root {
    let (a, b) = (a.as_bytes(), b.as_bytes());
    hash("tollgate 1 receipt parent", &(a.min(b), a.max(b))).into()
}

/// One replica's signature of a [`ReceiptRoot`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RootSignature {
    /// The replica's place in the genesis.
    pub replica: u8,
    /// As in [`Signed`].
    pub signature: [u8; 64],
}

impl RootSignature {
    /// Signs `root` with `key`, in the name of `replica`.
    pub fn new(root: ReceiptRoot, cluster: ClusterId, replica: u8, key: &Identity) -> Self {
        Self { replica, signature: key.sign(cluster, root).signature }
    }

    /// Whether that replica has signed `root`.
    pub fn holds(&self, root: ReceiptRoot, genesis: &Genesis) -> bool {
        genesis.replicas.get(usize::from(self.replica)).is_some_and(|&signer| {
            Signed { body: root, signer, signature: self.signature }.verify(genesis.cluster).is_ok()
        })
    }
}

/// A quorum's signatures of one root, in ascending order of replica.
pub type Certificate = [RootSignature; RECEIPT_SIGNERS];

/// A receipt, and the proof that a quorum has applied its claim. Holding one proves nothing until
/// [`holds`](Self::holds) has passed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedReceipt {
    /// What is vouched for.
    pub body: Receipt,
    /// The server that made the claim.
    pub server: PartyKey,
    /// See [`ReceiptRoot::entry`].
    pub entry: u64,
    /// The siblings on the way to the root, lowest first.
    pub path: Vec<Root>,
    /// The signatures of that root.
    pub certificate: Box<Certificate>,
}

impl CertifiedReceipt {
    /// A receipt that is its own tree, signed with these keys in the names of the first three replicas.
    pub fn signed_by(
        keys: [&Identity; RECEIPT_SIGNERS],
        cluster: ClusterId,
        body: Receipt,
        server: PartyKey,
    ) -> Self {
        let root = ReceiptRoot::alone(&body, server);
        let certificate = Box::new(std::array::from_fn(|at| {
            RootSignature::new(root, cluster, at as u8, keys[at])
        }));
        Self { body, server, entry: root.entry, path: vec![], certificate }
    }

    /// What its certificate must have signed.
    pub fn root(&self) -> ReceiptRoot {
        ReceiptRoot::above(&self.body, self.server, self.entry, &self.path)
    }

    /// Whether three different replicas of this cluster have signed it.
    pub fn holds(&self, genesis: &Genesis) -> bool {
        self.holds_by(|root, signature| signature.holds(root, genesis))
    }

    /// The same, for a caller with a `check` of its own for each signature.
    pub fn holds_by(&self, check: impl Fn(ReceiptRoot, RootSignature) -> bool) -> bool {
        let root = self.root();
        self.certificate.is_sorted_by(|a, b| a.replica < b.replica)
            && self.certificate.iter().all(|&signature| check(root, signature))
    }
}

/// The tree of one entry's receipts.
#[derive(Debug)]
pub struct ReceiptTree {
    entry: u64,
    /// The answer of each leaf, in ascending order.
    answers: Vec<AnswerNo>,
    /// From the leaves up to the root. A node with no sibling is carried up unchanged.
    levels: Vec<Vec<Root>>,
}

impl ReceiptTree {
    /// The tree of the receipts that `entry` gave, each with its server. None if it gave none.
    pub fn new<'a>(
        entry: u64,
        receipts: impl IntoIterator<Item = (&'a Receipt, PartyKey)>,
    ) -> Option<Self> {
        let leaves = receipts.into_iter().map(|(it, server)| (it.answer, leaf(it, server)));
        let mut leaves = Vec::from_iter(leaves);
        leaves.sort_by_key(|&(answer, _)| answer);
        leaves.dedup();
        let (answers, leaves): (Vec<_>, Vec<_>) = leaves.into_iter().unzip();
        let above = |level: &Vec<Root>| {
            let parents = level.chunks(2).filter_map(|pair| pair.iter().copied().reduce(parent));
            (level.len() > 1).then(|| parents.collect())
        };
        let levels = std::iter::successors(Some(leaves), above);
        (!answers.is_empty()).then(|| Self { entry, answers, levels: levels.collect() })
    }

    /// What replicas sign.
    pub fn root(&self) -> ReceiptRoot {
        ReceiptRoot { entry: self.entry, root: self.levels[self.levels.len() - 1][0] }
    }

    /// How many receipts it has.
    pub fn leaves(&self) -> usize {
        self.answers.len()
    }

    /// The path of this answer's receipt, if that is in the tree.
    pub fn path(&self, answer: AnswerNo) -> Option<Vec<Root>> {
        let place = self.answers.binary_search(&answer).ok()?;
        let levels = self.levels.iter().enumerate();
        Some(
            levels
                .filter_map(|(height, level)| level.get((place >> height) ^ 1).copied())
                .collect(),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AnswerId, Credits, LogTime, encode};

    const SERVER: PartyKey = PartyKey([9; 32]);

    fn key(replica: u8) -> Identity {
        Identity::from_secret([replica; 32])
    }

    fn genesis() -> Genesis {
        Genesis {
            cluster: ClusterId([0; 32]),
            operator: key(7).key(),
            replicas: [0, 1, 2, 3, 4].map(|replica| key(replica).key()),
            settings: <_>::default(),
            terms: <_>::default(),
        }
    }

    fn receipt(answer: u8) -> Receipt {
        Receipt {
            id: AnswerId([answer; 32]),
            answer: AnswerNo(answer.into()),
            root: Root::from([1; 32]),
            output_len: 2,
            output_root: Root::from([3; 32]),
            price: Credits(4),
            claimed_at: LogTime(5),
            window_closes_at: LogTime(6),
        }
    }

    /// The fourth of seven receipts. Each signer is a replica's name and the key that signs in it.
    fn certified(signers: [(u8, u8); 3]) -> CertifiedReceipt {
        let receipts = Vec::from_iter((0..7).map(receipt));
        let tree = ReceiptTree::new(8, receipts.iter().map(|it| (it, SERVER))).unwrap();
        let sign = |(name, by)| RootSignature::new(tree.root(), genesis().cluster, name, &key(by));
        CertifiedReceipt {
            body: receipt(3),
            server: SERVER,
            entry: 8,
            path: tree.path(AnswerNo(3)).unwrap(),
            certificate: signers.map(sign).into(),
        }
    }

    #[test]
    fn every_receipt_of_an_entry_has_a_path_to_its_root_even_if_it_was_given_twice() {
        assert!(ReceiptTree::new(1, []).is_none());
        for count in 1..20 {
            let receipts = Vec::from_iter((0..count).rev().chain([0]).map(receipt));
            let tree = ReceiptTree::new(1, receipts.iter().map(|it| (it, SERVER))).unwrap();
            for receipt in &receipts {
                let path = tree.path(receipt.answer).unwrap();
                assert_eq!(ReceiptRoot::above(receipt, SERVER, 1, &path), tree.root());
            }
            assert_eq!((tree.leaves(), tree.path(AnswerNo(20))), (count.into(), None));
        }
    }

    #[test]
    fn the_keys_of_two_replicas_make_no_receipt() {
        assert!(certified([(0, 0), (2, 2), (4, 4)]).holds(&genesis()));
        for third in [(0, 0), (2, 2), (4, 2), (5, 5), (7, 7)] {
            assert!(!certified([(0, 0), (2, 2), third]).holds(&genesis()), "{third:?}");
        }
    }

    #[test]
    fn no_byte_of_a_certified_receipt_can_be_changed() {
        let bytes = encode(&certified([(0, 0), (1, 1), (3, 3)]));
        for at in 0..bytes.len() {
            let changed = [&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat();
            let changed = borsh::from_slice::<CertifiedReceipt>(&changed);
            assert!(!changed.is_ok_and(|it| it.holds(&genesis())), "byte {at}");
        }
    }
}
