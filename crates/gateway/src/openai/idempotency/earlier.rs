//! Retries of purchases that an earlier release began.

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use borsh::BorshDeserialize;
use futures::{StreamExt, stream};
use tollgate_protocol::{Identity, PartyKey};

use super::secret_hash;
use crate::api_keys::ApiKey;
use crate::books::keyless::{self, Fingerprint};
use crate::books::{Nonce, Sql, Unavailable, params};
use crate::openai::Gateway;
use crate::openai::error::ApiError;
use crate::openai::records::RecordsOf;

/// A log of calls has this header, and then frames of a padded record and its checksum.
const CALLS_HEADER: &[u8] = b"tollgate calls 1\n";
const RECORD_BYTES: usize = 112;
const FRAME_BYTES: usize = RECORD_BYTES + 8;
const ASKED_AT_ONCE: usize = 64;

/// The nonce that the first releases gave to this `Idempotency-Key`. It covered the user, and not the API key.
pub fn earlier_keyed_nonce(user: &Identity, idempotency_key: &[u8]) -> Nonce {
    secret_hash(user, "nonce", idempotency_key)
}

/// That nonce, if a request takes its purchase over in place of its `own`. It does not if the books give it to another API key.
pub(super) async fn inherited_nonce(
    gateway: &Gateway,
    api_key: &ApiKey,
    idempotency_key: &[u8],
    own: Nonce,
) -> Result<Option<Nonce>, ApiError> {
    let records = RecordsOf(gateway, api_key.user.key());
    if records.owner(own).await?.is_some() {
        return Ok(None);
    }
    let earlier = earlier_keyed_nonce(&api_key.user, idempotency_key);
    let may_take = match records.rightful_owner(earlier).await? {
        Some(owner) => owner == api_key.name,
        None => records.is_claimed(earlier).await?,
    };
    // A gateway that knows more may have given this key a purchase of its own.
    Ok((may_take && !records.is_claimed(own).await?).then_some(earlier))
}

/// Takes over the last release's purchases with no key: the unfinished ones in its books, and those of the recent calls
/// that it logged under `cache`.
pub async fn import(gateway: &Gateway, cache: Option<PathBuf>) -> Result<(), Unavailable> {
    let read = |db: &dyn Sql| {
        db.rows("SELECT user, fingerprint, nonce FROM unfinished", params![], |row| {
            Ok((PartyKey(row.get(0)?), row.get::<Fingerprint>(1)?, row.get::<Nonce>(2)?))
        })
    };
    let unfinished = gateway.books.read(read).await?;
    // That release's books can lack a claim whose answer went out, so only the judge can say that there was none.
    let ask = async |(user, fingerprint, nonce)| {
        (fingerprint, nonce, RecordsOf(gateway, user).is_claimed(nonce).await.unwrap_or(true))
    };
    let unfinished: Vec<_> =
        stream::iter(unfinished).map(ask).buffered(ASKED_AT_ONCE).collect().await;
    let read_calls =
        move || Vec::from_iter(cache.iter().flat_map(|it| logged_calls(&it.join("calls"))));
    let calls = tokio::task::spawn_blocking(read_calls).await.unwrap_or_default();
    let write = move |db: &dyn Sql| {
        for &(fingerprint, nonce, is_claimed) in &unfinished {
            keyless::import(db, fingerprint, nonce, is_claimed)?;
        }
        // To add these again does no harm, since they count as sent.
        for &(fingerprint, nonce) in &calls {
            keyless::import(db, fingerprint, nonce, true)?;
        }
        db.execute("DELETE FROM unfinished", params![])
    };
    gateway.books.write(write).await
}

#[derive(BorshDeserialize)]
struct LoggedCall {
    logged_s: u64,
    _id_and_revision: [u8; 12],
    _user: PartyKey,
    fingerprint: Fingerprint,
    _retry_count: u32,
    nonce: Option<Nonce>,
}

/// The purchases of the calls in `folder` that a retry may still come for. Each file has a twin, which is read too.
fn logged_calls(folder: &Path) -> Vec<(Fingerprint, Nonce)> {
    let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let parse = |frame: &[u8]| {
        let (mut record, checksum) = frame.split_at(RECORD_BYTES);
        blake3::hash(record).as_bytes().starts_with(checksum).then_some(())?;
        let call = LoggedCall::deserialize(&mut record).ok()?;
        let is_recent = now_s.saturating_sub(call.logged_s) < keyless::REPEATED_FOR_S as u64;
        Some((call.fingerprint, call.nonce.filter(|_| is_recent)?))
    };
    let mut calls = Vec::new();
    for file in folder.read_dir().into_iter().flatten().flatten() {
        let bytes = std::fs::read(file.path()).unwrap_or_default();
        let frames = bytes.strip_prefix(CALLS_HEADER).unwrap_or_default();
        calls.extend(frames.chunks_exact(FRAME_BYTES).filter_map(parse));
    }
    calls
}

#[test]
fn an_idempotency_key_names_the_purchase_that_it_did_in_the_first_release() {
    use tollgate_protocol::AnswerId;

    const SECRET: &str = "e081082aed63b48ffec51c831111bfaa0f753fe69d6efed5f49e090107a9b3f1";
    const CLUSTER: &str = "155ca99ebc69cfa9ab58c0c8d66b9b3f684c93eb23fb8000499b556e06057da1";
    const ANSWER: &str = "660163b38e4d35b525a23d2e41e130d626e87fbf64d553fd084a3ea0b947666d";
    let user = Identity::from_secret(hex::decode(SECRET).unwrap().try_into().unwrap());
    let cluster = borsh::from_slice(&hex::decode(CLUSTER).unwrap()).unwrap();
    let id = AnswerId::of_purchase(cluster, user.key(), earlier_keyed_nonce(&user, b"key"));
    assert_eq!(id.purchase(), ANSWER.parse::<AnswerId>().unwrap().purchase());
}
