//! Models from a hub that is gated, changes, breaks off and damages what it sends.

use std::fs;
use std::path::PathBuf;
use std::sync::Barrier;

use safetensors::Dtype;
use serde_json::json;
use tollgate_merkle::Root;
use tollgate_model_import::{Error, Message, ModelName};

use crate::folders::saved_gemma3;
use crate::mock_hub::Fault::{CutAfter, FlippedBit, RangeIgnored, RateLimit, Status};
use crate::mock_hub::{Hub, LinkedSize};
use crate::saved::{Saved, assert_fails};

const NAME: &str = "hf:maker/model";
const FIRST: &str = "1111111111111111111111111111111111111111";
const SECOND: &str = "2222222222222222222222222222222222222222";

fn hub() -> Hub {
    Hub::serving(FIRST, Saved::llama().files())
}

fn name(name: &str) -> ModelName {
    name.to_owned().into()
}

fn root(hub: &Hub, model: &str) -> Result<Root, Error> {
    Ok(hub.catalog(&[]).model(&name(model))?.root())
}

fn root_of(saved: &Saved) -> Root {
    saved.on_disk().model().unwrap().root()
}

#[track_caller]
fn assert_imports(hub: &Hub) {
    assert_eq!(root(hub, NAME).unwrap(), root_of(&Saved::llama()));
}

fn cached(hub: &Hub, file: &str) -> PathBuf {
    hub.home.path().join(format!("hub/maker/model/files/{FIRST}/{file}"))
}

#[test]
fn a_name_stays_on_its_first_commit_and_then_needs_no_hub() {
    let hub = hub();
    assert_imports(&hub);
    let changed =
        Saved { shards: 3, ..Saved::llama() }.with("config.json", json!({"rope_theta": 500}));
    hub.state().commits.push((SECOND.into(), changed.files()));
    hub.state().requests.clear();
    assert_imports(&hub);
    hub.catalog(&[]).tokenizer(&name(NAME)).unwrap();
    assert_eq!(root(&hub, &format!("{NAME}@{FIRST}")).unwrap(), root_of(&Saved::llama()));
    assert_eq!(hub.state().requests, [""; 0]);
    assert_eq!(root(&hub, &format!("{NAME}@{SECOND}")).unwrap(), root_of(&changed));
    assert_eq!(name(&format!("{NAME}@{SECOND}")).title(), NAME);
}

#[test]
fn a_hub_that_is_served_under_a_path_may_redirect_to_itself() {
    let hub = hub();
    hub.state().prefix = "/proxy/hub";
    assert_imports(&hub);
}

#[test]
fn a_redirect_to_the_weights_may_state_no_size_or_stay_on_the_hubs_host() {
    for (stores_weights, linked_size) in
        [(false, LinkedSize::Absent), (true, LinkedSize::Right), (true, LinkedSize::Absent)]
    {
        let hub = hub();
        hub.state().stores_weights = stores_weights;
        hub.state().linked_size = linked_size;
        assert_imports(&hub);
    }
}

#[test]
fn a_wrong_size_is_forgotten_once_the_hub_is_mended() {
    let hub = hub();
    hub.state().linked_size = LinkedSize::Zero;
    assert_fails(root(&hub, NAME), "cut short");
    hub.state().linked_size = LinkedSize::Right;
    assert_imports(&hub);
}

#[test]
fn a_rate_limit_is_waited_out_or_else_named() {
    let hub = hub();
    hub.state().faults.push_back(RateLimit("Retry-After: 3600"));
    assert_fails(root(&hub, NAME), "asks it to wait for 3600 s");
    hub.state().faults.push_back(RateLimit(r#"RateLimit: "resolvers";r=0;t=2"#));
    let began = std::time::Instant::now();
    assert_imports(&hub);
    assert!(began.elapsed().as_secs() >= 2);
}

#[test]
fn no_token_is_sent_if_implicit_tokens_are_disabled() {
    let hub = hub();
    hub.state().token = Some("hf_secret");
    fs::write(hub.home.path().join("token"), "hf_secret").unwrap();
    let disabled = hub.catalog(&[("HF_HUB_DISABLE_IMPLICIT_TOKEN", "1")]);
    assert_fails(disabled.model(&name(NAME)), "401");
    assert_imports(&hub);
}

#[test]
fn a_download_that_is_cut_off_resumes_where_it_was_however_often() {
    let hub = hub();
    hub.state().faults.extend([CutAfter(1000); 6].into_iter().chain([Status(503)]));
    assert_imports(&hub);
    assert_eq!(hub.state().downloads, [0, 1000, 2000, 3000, 4000, 5000, 6000, 6000]);
}

#[test]
fn a_download_that_was_given_up_resumes_at_the_next_start() {
    let hub = hub();
    hub.state().faults.extend([CutAfter(5000)].into_iter().chain([CutAfter(0); 4]));
    assert_fails(root(&hub, NAME), "try again, which resumes");
    hub.state().downloads.clear();
    assert_imports(&hub);
    assert_eq!(hub.state().downloads, [5000]);
}

#[test]
fn a_server_that_ignores_the_range_still_gives_the_right_file() {
    let hub = hub();
    hub.state().faults.extend([CutAfter(5000), RangeIgnored]);
    assert_imports(&hub);
    assert_eq!(hub.state().downloads, [0, 5000]);
}

#[test]
fn a_download_with_one_bit_flipped_is_neither_imported_nor_kept() {
    let hub = hub();
    hub.state().faults.push_back(FlippedBit);
    assert_fails(root(&hub, NAME), "arrived damaged");
    assert_imports(&hub);
    assert_eq!(hub.state().downloads, [0, 0]);
}

#[test]
fn files_that_have_rotted_in_the_cache_are_fetched_again() {
    let hub = hub();
    hub.catalog(&[]).tokenizer(&name(NAME)).unwrap();
    let config = fs::read_to_string(cached(&hub, "config.json")).unwrap();
    fs::write(cached(&hub, "config.json"), config.replace("10000", "30000")).unwrap();
    fs::write(cached(&hub, "model.safetensors"), [0; 9000]).unwrap();
    fs::write(cached(&hub, "model.safetensors.partial"), [0; 7000]).unwrap();
    assert_imports(&hub);
    assert_eq!(hub.state().downloads, [7000, 0]);
}

#[test]
fn of_many_who_import_at_once_only_one_asks_the_hub_for_each_thing() {
    let [alone, crowded] = [hub(), hub()];
    assert_imports(&alone);
    let start = Barrier::new(12);
    std::thread::scope(|scope| {
        for _ in 0..12 {
            scope.spawn(|| {
                start.wait();
                assert_imports(&crowded);
            });
        }
    });
    assert_eq!(crowded.state().requests, alone.state().requests);
    assert_eq!(crowded.state().downloads, [0]);
}

#[test]
fn a_model_that_cannot_be_run_is_refused_before_its_weights_are_downloaded() {
    let mut biased = Saved { shards: 3, ..Saved::llama() };
    biased.tensors.insert("model.norm.bias".into(), (vec![32], vec![0.5; 32]));
    let with = |file, keys| Saved::llama().with(file, keys);
    for (saved, expected) in [
        (with("config.json", json!({"num_local_experts": 32})), "a mixture of experts"),
        (with("config.json", json!({"intermediate_size": 96})), "gate_proj.weight is 64 by 32"),
        (with("config.json", json!({"tie_word_embeddings": false})), "lm_head.weight is missing"),
        (with("tokenizer.json", json!({"normalizer": {"type": "NFKC"}})), "normalizer"),
        (Saved { dtype: Dtype::I32, ..Saved::llama() }, "(I32)"),
        (biased, "the tensor norm.bias"),
    ] {
        let hub = Hub::serving(FIRST, saved.files());
        assert_fails(root(&hub, NAME), expected);
        assert!(hub.state().downloads.is_empty(), "{expected}");
    }
}

#[test]
fn a_tokenizer_needs_nothing_of_the_weights() {
    let hub = hub();
    let tokenizer = hub.catalog(&[]).tokenizer(&name(NAME)).unwrap();
    assert_eq!(tokenizer.digest(), Saved::llama().on_disk().tokenizer().unwrap().digest());
    assert!(!hub.state().requests.iter().any(|path| path.contains("safetensors")));
}

#[test]
fn gemma3_needs_a_token_from_any_standard_place_and_only_the_hub_is_shown_it() {
    for place in ["HF_TOKEN", "HUGGING_FACE_HUB_TOKEN", "HF_TOKEN_PATH", "token"] {
        let hub = Hub::serving("9b0cfec892e2bc2afd938c98eabe4e4a7b1e0ca1", saved_gemma3().files());
        hub.state().token = Some("secret");
        assert_fails(root(&hub, "gemma3"), "set HF_TOKEN");
        let file = hub.home.path().join(place);
        fs::write(&file, "secret\r\n").unwrap();
        let value = if place == "HF_TOKEN_PATH" { file.to_str().unwrap() } else { "secret" };
        let catalog = hub.catalog(&[(place, value)]);
        assert_eq!(catalog.model(&ModelName::Gemma3).unwrap().root(), root_of(&saved_gemma3()));
        let tokenizer = catalog.tokenizer(&ModelName::Gemma3).unwrap();
        let chat = tokenizer.encode_chat(&[Message::new("user", "hi")]).unwrap();
        assert_eq!(tokenizer.decode(&chat).unwrap(), " User: hi\nAssistant:");
        assert!(hub.state().requests[0].contains("/google/gemma-3-270m/"));
        assert_eq!(hub.state().tokens_at_the_other_host, 0);
    }
}

#[test]
fn a_wrong_name_is_told_what_is_wrong() {
    let hub = hub();
    for wrong in ["hf:", "hf:model", "hf:../model", "hf:a/b/c", "hf:a/b@", "hf:a/b@..", "hf:a/b?c"]
    {
        assert_fails(root(&hub, wrong), "write hf:ORG/NAME");
    }
    assert_fails(hub.catalog(&[("HF_HUB_OFFLINE", "1")]).model(&name(NAME)), "HF_HUB_OFFLINE");
    assert!(hub.state().requests.is_empty());
    assert_fails(root(&hub, "hf:maker/model@refs/pr/1"), "check the name and the revision");
    assert_eq!(hub.state().requests, ["/api/models/maker/model/revision/refs%2Fpr%2F1"]);
}

fn remembered(hub: &Hub, subject: &str) -> PathBuf {
    hub.home.path().join(format!("hub/maker/model/{subject}/answer.json"))
}

#[test]
fn no_flipped_bit_in_what_the_hub_once_said_changes_the_model() {
    let ends = Saved::llama().with("generation_config.json", json!({"eos_token_id": [2, 5]}));
    let hub = Hub::serving(FIRST, ends.files());
    let digest = || hub.catalog(&[]).tokenizer(&name(NAME)).map(|it| it.digest());
    let first = digest().unwrap();
    hub.state().commits.push((SECOND.into(), Saved::llama().files()));
    for subject in [
        "revisions/main",
        &format!("revisions/{FIRST}"),
        &format!("fingerprints/{FIRST}/config.json"),
    ] {
        let path = remembered(&hub, subject);
        let sound = fs::read(&path).unwrap();
        for at in (0..sound.len()).step_by(7) {
            let mut damaged = sound.clone();
            damaged[at] ^= 1;
            fs::write(&path, damaged).unwrap();
            match digest() {
                // Only this cannot be asked again.
                refusal @ Err(_) if subject == "revisions/main" => assert_fails(refusal, FIRST),
                found => assert_eq!(found.unwrap(), first, "{subject}, byte {at}"),
            }
        }
        fs::write(&path, sound).unwrap();
    }
}

#[test]
fn a_cache_from_before_checksums_opens_with_no_hub_and_a_wrong_fingerprint_in_it_heals() {
    let hub = hub();
    assert_imports(&hub);
    let rewrite = |subject: &str, edit: &dyn Fn(&mut serde_json::Value)| {
        let path = remembered(&hub, subject);
        let mut answer: serde_json::Value =
            serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        answer.as_object_mut().unwrap().remove("checksum");
        edit(&mut answer);
        fs::write(path, answer.to_string()).unwrap();
    };
    let fingerprint = format!("fingerprints/{FIRST}/config.json");
    for subject in ["revisions/main", &format!("revisions/{FIRST}"), &fingerprint] {
        rewrite(subject, &|_| {});
    }
    hub.catalog(&[("HF_HUB_OFFLINE", "1")]).model(&name(NAME)).unwrap();
    rewrite(&fingerprint, &|answer| answer["hash"] = SECOND.into());
    assert_imports(&hub);
    assert!(fs::read_to_string(remembered(&hub, "revisions/main")).unwrap().contains("checksum"));
}

#[test]
fn a_listing_that_rotted_before_it_had_a_checksum_hides_no_file() {
    let ends = Saved::llama().with("generation_config.json", json!({"eos_token_id": [2, 5]}));
    let hub = Hub::serving(FIRST, ends.files());
    let digest =
        |variables: &[_]| hub.catalog(variables).tokenizer(&name(NAME)).map(|it| it.digest());
    let first = digest(&[]).unwrap();
    hub.state().commits.push((SECOND.into(), Saved::llama().files()));
    let offline = [("HF_HUB_OFFLINE", "1")];
    for subject in [&format!("revisions/{FIRST}"), "revisions/main"] {
        let path = remembered(&hub, subject);
        let unsealed = fs::read_to_string(&path).unwrap().replace("checksum", "unknown");
        fs::write(path, unsealed.replace("generation", "generatioo")).unwrap();
        assert_fails(digest(&offline), "HF_HUB_OFFLINE");
        assert_eq!([digest(&[]).unwrap(), digest(&offline).unwrap()], [first; 2]);
    }
}

/// Stated limit B39. Such a model has one listing, so nothing in the cache contradicts it.
#[test]
#[should_panic(expected = "the rotten listing is believed")]
fn a_listing_that_rotted_before_it_had_a_checksum_hides_no_file_of_a_model_named_by_its_commit() {
    let ends = Saved::llama().with("generation_config.json", json!({"eos_token_id": [2, 5]}));
    let hub = Hub::serving(FIRST, ends.files());
    let pinned = name(&format!("{NAME}@{FIRST}"));
    let digest = || hub.catalog(&[]).tokenizer(&pinned).unwrap().digest();
    let first = digest();
    let path = remembered(&hub, &format!("revisions/{FIRST}"));
    let unsealed = fs::read_to_string(&path).unwrap().replace("checksum", "unknown");
    fs::write(path, unsealed.replace("generation", "generatioo")).unwrap();
    assert!(digest() == first, "the rotten listing is believed");
}
