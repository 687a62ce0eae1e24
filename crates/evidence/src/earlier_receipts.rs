//! The list of the receipts that a market had given when it was upgraded.
//!
//! Earlier releases saved a receipt under one or two signatures, which stolen keys can make. So such a
//! receipt counts only if it is on this list. An upgrade writes the list beside the cluster file, and it is
//! trusted as that file is. After a header it has one digest for each answer, in order of their numbers.
//!
//! A restore gives numbers out again, so a market may have a list for each of several histories. The judge has
//! given every receipt that is on any of them.

use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use tollgate_protocol::{ClusterId, Receipt, encode};

/// The name of the first list's file.
pub const FILE: &str = "earlier-receipts";

const MAGIC: &[u8] = b"tollgate receipts 1\n";
/// A forger has to match the digest at one given place, which takes a second preimage.
const DIGEST_BYTES: usize = 16;

/// The files that the lists in `folder` have, or will have, in order.
pub fn paths(folder: &Path) -> impl Iterator<Item = PathBuf> {
    let first = folder.join(FILE);
    std::iter::once(first.clone())
        .chain((2u64..).map(move |it| first.with_extension(it.to_string())))
}

/// Writes the list of all the `receipts` of `cluster`, which come in order from the first.
pub fn write(
    mut list: impl Write,
    cluster: ClusterId,
    receipts: impl Iterator<Item = io::Result<Receipt>>,
) -> io::Result<()> {
    list.write_all(&header(cluster))?;
    for (number, receipt) in (0..).zip(receipts) {
        let receipt = receipt?;
        if receipt.answer.0 != number {
            return Err(io::Error::other(format!("answer {number} is missing")));
        }
        list.write_all(&digest(&receipt))?;
    }
    list.flush()
}

/// Whether `list` has just this `receipt`.
pub fn contains(
    mut list: impl Read + Seek,
    cluster: ClusterId,
    receipt: &Receipt,
) -> io::Result<bool> {
    let header = header(cluster);
    if read_up_to(&mut list, header.len())? != header {
        return Err(io::Error::other("it is not a list of this cluster's receipts"));
    }
    let listed = (list.seek(SeekFrom::End(0))? - header.len() as u64) / DIGEST_BYTES as u64;
    if receipt.answer.0 >= listed {
        return Ok(false);
    }
    list.seek(SeekFrom::Start(header.len() as u64 + receipt.answer.0 * DIGEST_BYTES as u64))?;
    Ok(read_up_to(&mut list, DIGEST_BYTES)? == digest(receipt))
}

fn header(cluster: ClusterId) -> Vec<u8> {
    [MAGIC, &cluster.0].concat()
}

fn digest(receipt: &Receipt) -> [u8; DIGEST_BYTES] {
    let hash = blake3::derive_key("tollgate 1 earlier receipt", &encode(receipt));
    std::array::from_fn(|at| hash[at])
}

fn read_up_to(list: impl Read, length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![];
    list.take(length as u64).read_to_end(&mut bytes).map(|_| bytes)
}

#[test]
fn a_list_has_just_the_receipts_that_it_was_written_from() {
    use tollgate_protocol::{AnswerId, AnswerNo, Credits, LogTime, Root};

    let cluster = ClusterId([0; 32]);
    let receipt = |number: u64| Receipt {
        id: AnswerId([number as u8; 32]),
        answer: AnswerNo(number),
        root: Root::from([2; 32]),
        output_len: 3,
        output_root: Root::from([4; 32]),
        price: Credits(5),
        claimed_at: LogTime(6),
        window_closes_at: LogTime(7),
    };
    let mut list = vec![];
    write(&mut list, cluster, (0..3).map(receipt).map(Ok)).unwrap();
    let has = |receipt: &Receipt| contains(io::Cursor::new(&list), cluster, receipt).unwrap();
    assert_eq!([0, 2, 3, u64::MAX].map(|it| has(&receipt(it))), [true, true, false, false]);
    let bytes = encode(&receipt(1));
    for at in 0..bytes.len() {
        let changed = [&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat();
        assert!(!has(&borsh::from_slice(&changed).unwrap()), "byte {at}");
    }
    assert!(contains(io::Cursor::new(&list), ClusterId([9; 32]), &receipt(0)).is_err());
    assert!(contains(io::Cursor::new(&[]), cluster, &receipt(0)).is_err());
    assert!(write(vec![], cluster, [0, 2].map(receipt).map(Ok).into_iter()).is_err());
}
