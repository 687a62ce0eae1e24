//! What the first release wrote for one throwaway user, who sent one body with a key and without.

use tollgate_protocol::AnswerId;

use super::*;

const SECRET: &str = "e081082aed63b48ffec51c831111bfaa0f753fe69d6efed5f49e090107a9b3f1";
const CLUSTER: &str = "155ca99ebc69cfa9ab58c0c8d66b9b3f684c93eb23fb8000499b556e06057da1";
const BODY: &[u8] = br#"{"model":"tiny","prompt":"hi"}"#;
const KEYED_ANSWER: &str = "660163b38e4d35b525a23d2e41e130d626e87fbf64d553fd084a3ea0b947666d";
const UNFINISHED_FILE: &str = "b31721bb4b13bca74c0cf80d3aadd266104e351c713ee32e46d5c4fbd0a1b07b\
    22bda57f18bc116a43e83235e639128a4daaa34c18061df8ecd341881b071fb474ad5aaa27dac20398aa2d6c68bf2c84";

fn user() -> Identity {
    Identity::from_secret(hex::decode(SECRET).unwrap().try_into().unwrap())
}

#[test]
fn an_idempotency_key_names_the_purchase_that_it_did() {
    let cluster = borsh::from_slice(&hex::decode(CLUSTER).unwrap()).unwrap();
    let id = AnswerId::of_purchase(cluster, user().key(), earlier_keyed_nonce(&user(), b"key"));
    assert_eq!(id.purchase(), KEYED_ANSWER.parse::<AnswerId>().unwrap().purchase());
}

#[tokio::test]
async fn an_unfinished_purchase_is_taken_up_by_any_retry_unless_it_is_another_keys() {
    let owners = [(None, true), (Some(KEY_NAME), true), (Some("bob"), false)];
    for headers in [HeaderMap::new(), header(RETRY_COUNT, "1")] {
        for (port, (owner, is_taken)) in [1, 2].into_iter().flat_map(|it| owners.map(|o| (it, o))) {
            let cache = tempfile::tempdir().unwrap();
            let folder = cache.path().join("127.0.0.1:1");
            disk::make_folder(&folder).unwrap();
            disk::open(&folder.join(UNFINISHED_FILE)).unwrap();
            disk::check_format(&folder).unwrap();
            locks::enter(&folder).unwrap();
            let retry = retry(&beside(cache.path(), port), &headers, owner).await;
            assert_eq!(UNFINISHED_FILE.ends_with(&hex::encode(retry.nonce)), is_taken);
        }
    }
}

#[tokio::test]
async fn a_call_that_was_logged_under_its_user_alone_is_repeated_by_its_retry() {
    let cache = tempfile::tempdir().unwrap();
    let mut table = Table::<()>::new([0; 32]);
    let first = table.begin_try(user().key(), secret_hash(&user(), "request", BODY), Some(0));
    let Match::New(nonce, ()) = table.choose(&first) else { panic!("it is a first try") };
    call_log::CallWriter::new(cache.path().join("calls")).append(&table.poll_records());
    let retry = retry(&beside(cache.path(), 1), &header(RETRY_COUNT, "1"), Some(KEY_NAME)).await;
    assert_eq!(retry.nonce, nonce);
}

async fn retry(gateway: &Idempotency, headers: &HeaderMap, owner: Option<&'static str>) -> Ticket {
    let user = user();
    let mut arrival = gateway.arrive(&user, KEY_NAME, headers);
    arrival.inherit_keyless(BODY, &AllOwnedBy(owner)).await.unwrap();
    send(gateway, &user, headers, BODY).await.unwrap()
}
