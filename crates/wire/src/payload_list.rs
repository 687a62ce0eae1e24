//! How payloads travel beside a party's batch.

use bytes::{Buf, Bytes};

/// One encoded payload for each claim of a batch, in order. Each follows its length, in four bytes.
///
/// No signature covers them. A claim's header names the only payload that fits it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PayloadList(pub Bytes);

impl PayloadList {
    /// The list of these encoded payloads.
    pub fn new(payloads: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Self {
        let mut list = vec![];
        for payload in payloads {
            let payload = payload.as_ref();
            list.extend((payload.len() as u32).to_le_bytes());
            list.extend_from_slice(payload);
        }
        Self(list.into())
    }

    /// What it adds to its batch's [cost](tollgate_protocol::Batch::cost).
    pub fn cost(&self) -> u64 {
        self.0.len() as u64 / 2
    }

    /// The payloads, if there are exactly `count`.
    pub fn split(self, count: usize) -> Option<Vec<Bytes>> {
        let mut rest = self.0;
        let next = |_| {
            let length = rest.try_get_u32_le().ok()? as usize;
            (length <= rest.len()).then(|| rest.split_to(length))
        };
        (0..count).map(next).collect::<Option<_>>().filter(|_| rest.is_empty())
    }
}

#[test]
fn a_list_splits_only_into_as_many_payloads_as_it_holds() {
    let list = PayloadList::new(["one", "", "three"]);
    assert_eq!(list.clone().split(3).unwrap(), ["one", "", "three"]);
    assert_eq!((list.clone().split(2), list.clone().split(4)), (None, None));
    assert_eq!(PayloadList(list.0.slice(..list.0.len() - 1)).split(3), None);
}
