//! A receipt, as its buyer keeps it.

use std::collections::BTreeMap;
use std::io;

use borsh::BorshDeserialize;
use serde::Deserialize;
use serde::de::IgnoredAny;
use tollgate_protocol::{
    AnswerId, CertifiedReceipt, Credits, Genesis, LogTime, OutputKey, PartyKey, Receipt, Root,
    Salt, Signed, Token,
};

use crate::hex_value::Hex;

/// The part of a completion that the judge vouches for. Any JSON object with a completion's `id`
/// and `receipt` is one: a response of the gateway, or one of its choices.
#[derive(Debug, Deserialize)]
pub struct SavedReceipt {
    pub(crate) id: AnswerId,
    receipt: Fields,
}

#[derive(Debug, Deserialize)]
struct Fields {
    server: Option<PartyKey>,
    tokens: Option<Vec<Token>>,
    /// Absent from a receipt that is older than salts.
    output_key: Option<Hex<OutputKey>>,
    /// Its buyer may have removed it, to share the receipt.
    salt: Option<Hex<Salt>>,
    root: Hex<Root>,
    price: Credits,
    claimed_at_ms: LogTime,
    window_closes_at_ms: LogTime,
    signed: Option<Hex<Signatures>>,
    #[serde(flatten)]
    others: BTreeMap<String, IgnoredAny>,
}

#[derive(Debug)]
enum Signatures {
    Certified(CertifiedReceipt),
    /// What the last release saved: the receipt as one replica signed it, and then as a second did.
    Two(Box<[Signed<Receipt>; 2]>),
    /// What those before it saved. No certified receipt has the length of either.
    One(Signed<Receipt>),
}

impl BorshDeserialize for Signatures {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = vec![];
        reader.read_to_end(&mut bytes)?;
        (borsh::from_slice(&bytes).map(Self::Certified))
            .or_else(|_| borsh::from_slice(&bytes).map(Self::Two))
            .or_else(|_| borsh::from_slice(&bytes).map(Self::One))
    }
}

impl Signatures {
    /// The receipt, if its signatures are such as some release has saved.
    fn receipt(&self, genesis: &Genesis) -> Option<&Receipt> {
        match self {
            Self::Certified(receipt) => receipt.holds(genesis).then_some(&receipt.body),
            Self::Two(both) => {
                let [a, b] = both.each_ref().map(|it| genesis.replica_that_signed(it));
                (a? != b? && both[0].body == both[1].body).then_some(&both[0].body)
            }
            // The key that the oldest release's replicas shared is no longer in the cluster file.
            Self::One(signed) => signed.verify(genesis.cluster).is_ok().then_some(&signed.body),
        }
    }
}

/// An unaltered receipt, and what its signatures are worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vouched<'a> {
    /// Three replicas have signed it, so the judge has the claim.
    ByQuorum(&'a Receipt),
    /// It is in the format of an earlier release, which two stolen keys can forge. It shows nothing unless
    /// it is among the [`earlier_receipts`](crate::earlier_receipts), or three replicas sign it now.
    ByTooFew(&'a Receipt),
}

/// Why a saved receipt shows nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadReceipt {
    /// The gateway had to read it from the judge, which was too slow to sign it.
    #[error("its server did not pass the judge's signature on; ask the judge with `answer`")]
    Unsigned,
    /// It is forged, or from another cluster.
    #[error("the judge of this cluster did not sign it; is it from another cluster?")]
    Signature,
    /// What people read in the file is not what was signed.
    #[error(
        "the judge signed another id, server, root, price, window, output or salt than the file states"
    )]
    Altered,
}

impl SavedReceipt {
    /// The output's tokens, unless its buyer has removed them.
    pub(crate) fn tokens(&self) -> Option<&[Token]> {
        self.receipt.tokens.as_deref()
    }

    /// Whether it shows its tokens with no salt. No gateway of this release makes such a purchase.
    pub fn is_unsalted(&self) -> bool {
        self.receipt.tokens.is_some() && self.receipt.output_key.is_none()
    }

    /// The fields of its `receipt` that [`check`](Self::check) cannot hold against a signature.
    pub fn unchecked(&self) -> impl Iterator<Item = &str> {
        let Fields { server, tokens, output_key, salt, signed, others, .. } = &self.receipt;
        // Only the output's root ties the key, and so the salt, to the signature.
        let unsigned = [
            ("server", server.is_some() && !matches!(signed, Some(Hex(Signatures::Certified(_))))),
            ("output_key", output_key.is_some() && tokens.is_none()),
            ("salt", salt.is_some() && tokens.is_none()),
        ];
        let unsigned = unsigned.into_iter().filter(|field| field.1).map(|field| field.0);
        unsigned.chain(others.keys().map(String::as_str))
    }

    /// What the replicas of the cluster with this `genesis` signed.
    pub fn check(&self, genesis: &Genesis) -> Result<Vouched<'_>, BadReceipt> {
        let Fields {
            server,
            tokens,
            output_key,
            salt,
            root,
            price,
            claimed_at_ms,
            window_closes_at_ms,
            signed,
            others: _,
        } = &self.receipt;
        let Hex(signatures) = signed.as_ref().ok_or(BadReceipt::Unsigned)?;
        let body = signatures.receipt(genesis).ok_or(BadReceipt::Signature)?;
        let stated = (self.id, root.0, *price, *claimed_at_ms, *window_closes_at_ms);
        let key_of_salt = salt.as_ref().map(|salt| OutputKey::of(salt.0));
        let key = output_key.as_ref().map(|key| key.0).or(key_of_salt).unwrap_or_default();
        let is_output = |tokens: &Vec<Token>| {
            tokens.len() == body.output_len as usize && key.root(tokens) == body.output_root
        };
        if stated != (body.id, body.root, body.price, body.claimed_at, body.window_closes_at)
            || !tokens.iter().all(is_output)
            || key_of_salt.is_some_and(|of_salt| of_salt != key)
        {
            return Err(BadReceipt::Altered);
        }
        match signatures {
            Signatures::Certified(it) if server.is_some_and(|server| server != it.server) => {
                Err(BadReceipt::Altered)
            }
            Signatures::Certified(_) => Ok(Vouched::ByQuorum(body)),
            Signatures::Two(_) | Signatures::One(_) => Ok(Vouched::ByTooFew(body)),
        }
    }
}

#[test]
fn a_saved_receipt_needs_three_signatures_to_show_anything_by_itself() {
    use tollgate_protocol::{AnswerNo, ClusterId, Identity, encode};

    let keys = [1, 2, 3, 4, 5, 6].map(|it| Identity::from_secret([it; 32]));
    let genesis = Genesis {
        cluster: ClusterId([0; 32]),
        operator: keys[5].key(),
        replicas: std::array::from_fn(|id| keys[id].key()),
        settings: <_>::default(),
        terms: <_>::default(),
    };
    let (id, root, price, time) = (AnswerId([1; 32]), Root::from([2; 32]), Credits(3), LogTime(4));
    let output = [1, 2, 3, 4, 5, 6, 7];
    let receipt = |output_len| Receipt {
        id,
        answer: AnswerNo(0),
        root,
        output_len,
        output_root: OutputKey([9; 32]).root(&output),
        price,
        claimed_at: time,
        window_closes_at: time,
    };
    let server = keys[5].key();
    let check_bytes = |signed: &[u8], tokens: &[Token]| {
        let signed = borsh::from_slice(signed).unwrap();
        let (root, signed) = (Hex(root), Some(Hex(signed)));
        let receipt = Fields {
            server: Some(server),
            tokens: Some(tokens.to_vec()),
            output_key: Some(Hex(OutputKey([9; 32]))),
            salt: None,
            others: BTreeMap::new(),
            root,
            price,
            claimed_at_ms: time,
            window_closes_at_ms: time,
            signed,
        };
        let saved = SavedReceipt { id, receipt };
        saved.check(&genesis).map(|it| matches!(it, Vouched::ByQuorum(_)))
    };
    let certified = |signers: [usize; 3], server| {
        let signers = signers.map(|it| &keys[it]);
        encode(&CertifiedReceipt::signed_by(signers, genesis.cluster, receipt(7), server))
    };
    assert_eq!(check_bytes(&certified([0, 1, 2], server), &output), Ok(true));
    assert_eq!(check_bytes(&certified([0, 1, 2], server), &[1]), Err(BadReceipt::Altered));
    assert_eq!(
        check_bytes(&certified([0, 1, 2], keys[0].key()), &output),
        Err(BadReceipt::Altered)
    );
    assert_eq!(check_bytes(&certified([0, 1, 1], server), &output), Err(BadReceipt::Signature));

    let check_with = |signatures: &[(usize, u32)], tokens: &[Token]| {
        let sign =
            |&(by, length): &(usize, u32)| encode(&keys[by].sign(genesis.cluster, receipt(length)));
        check_bytes(&Vec::from_iter(signatures.iter().flat_map(sign)), tokens)
    };
    let check = |signatures: &[(usize, u32)]| check_with(signatures, &output);
    assert_eq!(check(&[(0, 7), (3, 7)]), Ok(false));
    for tokens in [&[][..], &output[..6], &[7, 6, 5, 4, 3, 2, 1], &[1, 2, 3, 4, 5, 6, 7, 0]] {
        assert_eq!(check_with(&[(0, 7), (3, 7)], tokens), Err(BadReceipt::Altered));
    }
    assert_eq!(check(&[(0, 7)]), Ok(false));
    assert_eq!(check_with(&[(0, 7)], &output[..6]), Err(BadReceipt::Altered));
    for second in [(0, 7), (3, 8), (5, 7)] {
        assert_eq!(check(&[(0, 7), second]), Err(BadReceipt::Signature));
    }
}
