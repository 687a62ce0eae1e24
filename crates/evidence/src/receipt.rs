//! A receipt, as its buyer keeps it.

use std::io;

use borsh::BorshDeserialize;
use serde::Deserialize;
use tollgate_protocol::{
    AnswerId, Credits, Genesis, LogTime, OutputKey, Receipt, Root, Signed, Token,
};

use crate::hex_value::Hex;

/// The part of a completion that the judge vouches for. Any JSON object with a completion's `id`
/// and `receipt` is one, so a response of the gateway can be saved as it is.
#[derive(Debug, Deserialize)]
pub struct SavedReceipt {
    id: AnswerId,
    receipt: Fields,
}

#[derive(Debug, Deserialize)]
struct Fields {
    tokens: Option<Vec<Token>>,
    /// Absent from a receipt that is older than salts.
    output_key: Option<Hex<OutputKey>>,
    root: Hex<Root>,
    price: Credits,
    claimed_at_ms: LogTime,
    window_closes_at_ms: LogTime,
    signed: Option<Hex<Signatures>>,
}

/// The receipt as one replica signed it, and straight after that as a second did.
#[derive(Debug)]
struct Signatures(Signed<Receipt>, Option<Signed<Receipt>>);

impl BorshDeserialize for Signatures {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (first, mut rest) = (Signed::deserialize_reader(reader)?, vec![]);
        reader.read_to_end(&mut rest)?;
        Ok(Self(first, (!rest.is_empty()).then(|| borsh::from_slice(&rest)).transpose()?))
    }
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
    /// It is unaltered, but one stolen key could have made it. Early releases saved only such receipts.
    #[error(
        "only one replica has signed it. That signature holds for its id, root, price and tokens, \
         but a proof takes two; ask the judge with `answer`"
    )]
    OneSigner,
    /// What people read in the file is not what was signed.
    #[error("the judge signed another id, root, price, window or output than the file states")]
    Altered,
}

impl SavedReceipt {
    /// What two replicas of the cluster with this `genesis` signed.
    pub fn check(&self, genesis: &Genesis) -> Result<&Receipt, BadReceipt> {
        let Fields { tokens, output_key, root, price, claimed_at_ms, window_closes_at_ms, signed } =
            &self.receipt;
        let Hex(Signatures(first, second)) = signed.as_ref().ok_or(BadReceipt::Unsigned)?;
        if second.iter().chain([first]).any(|it| genesis.replica_that_signed(it).is_none()) {
            return Err(BadReceipt::Signature);
        }
        let body = &first.body;
        let stated = (self.id, root.0, *price, *claimed_at_ms, *window_closes_at_ms);
        let key = output_key.as_ref().map(|key| key.0).unwrap_or_default();
        let is_output = |tokens: &Vec<Token>| {
            tokens.len() == body.output_len as usize && key.root(tokens) == body.output_root
        };
        if stated != (body.id, body.root, body.price, body.claimed_at, body.window_closes_at)
            || !tokens.iter().all(is_output)
        {
            return Err(BadReceipt::Altered);
        }
        if !second.as_ref().is_some_and(|it| it.signer != first.signer && it.body == *body) {
            return Err(BadReceipt::OneSigner);
        }
        Ok(body)
    }
}

#[test]
fn a_saved_receipt_needs_the_signatures_of_two_replicas() {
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
    let check_with = |signatures: &[(usize, u32)], tokens: &[Token]| {
        let sign = |&(signer, output_len): &(usize, u32)| {
            let receipt = Receipt {
                id,
                answer: AnswerNo(0),
                root,
                output_len,
                output_root: OutputKey([9; 32]).root(&output),
                price,
                claimed_at: time,
                window_closes_at: time,
            };
            encode(&keys[signer].sign(genesis.cluster, receipt))
        };
        let signed = borsh::from_slice(&Vec::from_iter(signatures.iter().flat_map(sign))).unwrap();
        let (root, signed) = (Hex(root), Some(Hex(signed)));
        let receipt = Fields {
            tokens: Some(tokens.to_vec()),
            output_key: Some(Hex(OutputKey([9; 32]))),
            root,
            price,
            claimed_at_ms: time,
            window_closes_at_ms: time,
            signed,
        };
        SavedReceipt { id, receipt }.check(&genesis).map(drop)
    };
    let check = |signatures: &[(usize, u32)]| check_with(signatures, &output);
    assert_eq!(check(&[(0, 7), (3, 7)]), Ok(()));
    for tokens in [&[][..], &output[..6], &[7, 6, 5, 4, 3, 2, 1], &[1, 2, 3, 4, 5, 6, 7, 0]] {
        assert_eq!(check_with(&[(0, 7), (3, 7)], tokens), Err(BadReceipt::Altered));
    }
    for one_key in [&[(0, 7)][..], &[(0, 7), (0, 7)], &[(0, 7), (3, 8)]] {
        assert_eq!(check(one_key), Err(BadReceipt::OneSigner));
        assert_eq!(check_with(one_key, &output[..6]), Err(BadReceipt::Altered));
    }
    assert_eq!(check(&[(0, 7), (5, 7)]), Err(BadReceipt::Signature));
}
