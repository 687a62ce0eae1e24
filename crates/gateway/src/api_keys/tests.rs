use std::os::unix::fs::PermissionsExt;

use tempfile::TempDir;
use tollgate_wire::write_key;

use super::*;

const BOTH: &str = "{\n\"sk-ann-1234567890\": \"ann.key\",\n\"sk-bob-1234567890\": \"bob.key\"\n}";
const ANN: &str = "sk-ann-1234567890";
const BOB: &str = "sk-bob-1234567890";

struct Folder(TempDir);

impl Folder {
    fn new(text: &str) -> Self {
        let folder = Self(tempfile::tempdir().unwrap());
        for (name, byte) in [("ann.key", 1), ("bob.key", 2)] {
            write_key(&folder.0.path().join(name), &Identity::from_secret([byte; 32])).unwrap();
        }
        folder.write(text);
        folder.set_mode("api-keys.json", 0o600);
        folder
    }

    fn path(&self) -> PathBuf {
        self.0.path().join("api-keys.json")
    }

    fn write(&self, text: impl AsRef<[u8]>) {
        fs::write(self.path(), text).unwrap();
    }

    fn set_mode(&self, name: &str, mode: u32) {
        fs::set_permissions(self.0.path().join(name), fs::Permissions::from_mode(mode)).unwrap();
    }

    fn refusal(&self) -> String {
        format!("{:#}", ApiKeys::open(&self.path()).err().expect("it is refused"))
    }
}

/// Why Ann's and Bob's keys are denied.
async fn denials(keys: &ApiKeys) -> [Option<Denial>; 2] {
    keys.refresh().await;
    [ANN, BOB].map(|api_key| keys.find(api_key).err())
}

#[tokio::test]
async fn a_key_stops_working_with_the_write_that_deletes_it() {
    let folder = Folder::new(BOTH);
    let keys = ApiKeys::open(&folder.path()).unwrap();
    // The edits keep the length, and come faster than a file's times change.
    for _ in 0..100 {
        folder.write(BOTH.replace("sk-bob", "sk-cat"));
        assert_eq!(denials(&keys).await, [None, Some(Denial::Unknown)]);
        folder.write(BOTH);
        assert_eq!(denials(&keys).await, [None, None]);
    }
}

#[tokio::test]
async fn a_key_stops_working_at_once_though_its_file_had_long_been_left_alone() {
    let folder = Folder::new(BOTH);
    let keys = ApiKeys::open(&folder.path()).unwrap();
    while keys.0.source.as_ref().unwrap().last_read.lock().stamp.is_none() {
        tokio::time::sleep(Duration::from_millis(100)).await;
        keys.refresh().await;
    }
    folder.write(BOTH.replace("sk-bob", "sk-cat"));
    assert_eq!(denials(&keys).await, [None, Some(Denial::Unknown)]);
}

#[tokio::test]
async fn a_mistake_in_the_file_keeps_no_deleted_key_working_and_costs_no_other() {
    let cases = [
        (format!(r#"{{"{ANN}": "ann.key",}}"#), Denial::Suspended),
        (BOTH.replace("\"sk-bob", "// \"sk-bob"), Denial::Suspended),
        (format!("{{\"{ANN}\": \"ann.key\"#, \"{BOB}\": \"bob.key\"\n}}"), Denial::Suspended),
        (format!(r#"{{"sk-new: "/keys/#1.key", "{ANN}": "ann.key"}}"#), Denial::Suspended),
        (BOTH.replace("\n\"sk-bob", " // \"sk-bob"), Denial::Suspended),
        (BOTH.replace("\"sk-bob", "/*\n\"sk-bob").replace('}', "*/}"), Denial::Suspended),
        (format!(r#"{{/* "{BOB}" */ "a#/*": "b", "{ANN}": "ann.key"}}"#), Denial::Suspended),
        (format!(r#"{{"{ANN}": "ann.key", "sk-new": "missing.key"}}"#), Denial::Unknown),
        (BOTH.replace('}', &format!(r#", "{BOB}": "ann.key"}}"#)), Denial::Unknown),
    ];
    for (text, denial) in cases {
        let folder = Folder::new(BOTH);
        let keys = ApiKeys::open(&folder.path()).unwrap();
        folder.write(&text);
        assert_eq!(denials(&keys).await, [None, Some(denial)], "{text}");
        assert!(keys.has_problems());
        folder.write(BOTH);
        assert_eq!(denials(&keys).await, [None, None]);
        assert!(!keys.has_problems());
    }
}

#[tokio::test]
async fn another_encoding_costs_no_key_that_is_still_in_the_file() {
    let windows_1252: fn(&str) -> Vec<u8> = |text| text.chars().map(|it| it as u8).collect();
    let utf16: fn(&str) -> Vec<u8> =
        |text| text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for encode in [windows_1252, utf16] {
        let folder = Folder::new(BOTH);
        let keys = ApiKeys::open(&folder.path()).unwrap();
        let text = BOTH.replace('}', r#", "sk-new": "José.key"}"#);
        folder.write(encode(&text));
        assert_eq!(denials(&keys).await, [None, None]);
        folder.write(encode(&text.replace("sk-bob", "sk-cat")));
        assert_eq!(denials(&keys).await, [None, Some(Denial::Suspended)]);
    }
}

#[tokio::test]
async fn no_key_works_once_the_file_has_gone() {
    let folder = Folder::new(BOTH);
    let keys = ApiKeys::open(&folder.path()).unwrap();
    fs::remove_file(folder.path()).unwrap();
    assert_eq!(denials(&keys).await, [Some(Denial::Suspended); 2]);
}

#[tokio::test]
async fn a_reload_reads_the_key_files_again() {
    let folder = Folder::new(BOTH);
    let keys = ApiKeys::open(&folder.path()).unwrap();
    fs::copy(folder.0.path().join("bob.key"), folder.0.path().join("ann.key")).unwrap();
    keys.reload().await;
    assert_eq!(keys.find(ANN).unwrap().user.key(), Identity::from_secret([2; 32]).key());
    assert_eq!(keys.user_count(), 1);
}

#[test]
fn files_are_read_as_windows_saves_them_and_as_kubernetes_mounts_them() {
    let folder = Folder::new(&format!("\u{feff}{}", BOTH.replace('\n', "\r\n")));
    let key_file = folder.0.path().join("ann.key");
    fs::write(&key_file, format!("\u{feff}{}", fs::read_to_string(&key_file).unwrap())).unwrap();
    ["api-keys.json", "ann.key"].into_iter().for_each(|name| folder.set_mode(name, 0o440));
    let ann = ApiKeys::open(&folder.path()).unwrap().find(ANN).unwrap();
    assert_eq!(ann.user.key(), Identity::from_secret([1; 32]).key());
    for mode in [0o444, 0o460] {
        folder.set_mode("api-keys.json", mode);
        assert!(folder.refusal().contains("chmod 600"));
    }
}

#[test]
fn a_key_may_have_a_name_and_a_limit() {
    let folder = Folder::new(r#"{"sk": {"key_file": "ann.key", "name": "ci", "limit": 7}}"#);
    let key = ApiKeys::open(&folder.path()).unwrap().find("sk").unwrap();
    assert_eq!((&key.name[..], key.limit), ("ci", Some(Credits(7))));
}

#[test]
fn a_file_that_cannot_work_is_refused_with_its_line_and_without_its_secrets() {
    let cases = [
        (
            BOTH.replace("sk-bob", "sk-ann"),
            "line 3: the API key `sk-a...7890` is listed twice, first on line 2",
        ),
        (BOTH.replace(',', ""), "line 3"),
        (BOTH.replace("bob.key", "missing.key"), "line 3: "),
        (BOTH.replace("\"bob.key\"", "7"), "line 3: the API key `sk-b...7890` needs"),
        (BOTH.replace("\"bob.key\"", r#"{"key_file": "bob.key", "limt": 1}"#), "line 3: "),
        (BOTH.replace("\"bob.key\"", r#"{"key_file": "bob.key", "limit": -1}"#), "line 3: "),
        (BOTH.replace("sk-bob", " sk-bob"), "line 3: no client could send"),
        (BOTH.replace("sk-bob", "sk-bøb"), "line 3: no client could send"),
        (format!("\"{ANN}\""), "line 1: it must be a JSON object"),
        (format!("{{\"keys\": {BOTH}}}"), "line 1: "),
        (String::new(), "line 1"),
    ];
    for (text, expected) in cases {
        let refusal = Folder::new(&text).refusal();
        assert!(refusal.contains("api-keys.json: ") && refusal.contains(expected), "{refusal}");
        assert!(!refusal.contains("1234567890"), "{refusal}");
    }
    let utf16 = Folder::new("");
    utf16
        .write(Vec::from_iter(format!("\u{feff}{BOTH}").encode_utf16().flat_map(u16::to_le_bytes)));
    assert!(utf16.refusal().contains("save it as UTF-8"));
}

#[test]
fn a_faulty_field_is_named_and_no_api_key_is_quoted() {
    for (fields, cause) in [
        (r#""limit": 50000.0"#, "`limit` that is a whole number"),
        (r#""limit": "50000""#, "`limit` that is a whole number"),
        (r#""limit": 1, "limit": 2"#, "`limit` twice"),
        (r#""name": 7"#, "`name` in quotes"),
        (r#""comment": "Ours""#, "unknown field `comment`"),
        (r#""sk-bob-1234567890": "bob.key""#, "unknown field `sk-b...7890`"),
    ] {
        let refusal =
            Folder::new(&format!(r#"{{"{ANN}": {{"key_file": "ann.key", {fields}}}}}"#)).refusal();
        assert!(refusal.contains(cause) && !refusal.contains("-123"), "{refusal}");
    }
}

#[test]
fn a_name_that_looks_like_another_is_refused_unless_it_is_meant_exactly() {
    let folder = |name, is_exact| {
        let entry =
            serde_json::json!({"key_file": "ann.key", "name": name, "exact_name": is_exact});
        Folder::new(&serde_json::json!({ANN: entry}).to_string())
    };
    let alike =
        ["ci ", " ci", "c  i", "c\u{a0}i", "ci\u{200b}", "\u{feff}ci", "c\u{ad}i", "cafe\u{301}"];
    for name in alike {
        assert!(folder(name, false).refusal().contains("exact_name"), "{name:?}");
    }
    let plain = ["c i", "café", "टीम हिंदी", "团队"].map(|name| (name, false));
    for (name, is_exact) in alike.map(|name| (name, true)).into_iter().chain(plain) {
        assert_eq!(
            ApiKeys::open(&folder(name, is_exact).path()).unwrap().find(ANN).unwrap().name,
            name
        );
    }
}

#[test]
fn a_stale_reading_does_not_bring_back_a_customers_key_that_has_ended() {
    let user = tollgate_wire::new_identity();
    let maker = ApiKey::of_file(hash("maker"), "maker".into(), user.clone(), None).managing(true);
    let manager =
        crate::books::Spender { user: user.key(), key_name: maker.manager.clone().unwrap() };
    let keys = ApiKeys::from([]);
    *keys.0.keys.write() = KeySet::new([(maker.hash, maker.into())].into());
    let customer = Customer {
        key_name: "ann".into(),
        manager,
        created_s: 0,
        terms: Terms::default(),
        is_revoked: false,
        has_expired: false,
    };
    keys.note_customer(hash("ann"), Some(customer.clone())).unwrap();
    assert!(keys.find("ann").is_ok());
    keys.end_customer(hash("ann"));
    for stale in [None, Some(customer)] {
        keys.note_customer(hash("ann"), stale).unwrap();
        assert_eq!(keys.find("ann").err(), Some(Denial::Unknown));
    }
}

#[tokio::test]
async fn a_customer_is_told_to_try_again_while_the_file_is_faulty() {
    let folder =
        Folder::new(&format!(r#"{{"{ANN}": {{"key_file": "ann.key", "manages": true}}}}"#));
    let keys = ApiKeys::open(&folder.path()).unwrap();
    let maker = keys.find(ANN).unwrap();
    let customer = Customer {
        key_name: "carl".into(),
        manager: crate::books::Spender {
            user: maker.user.key(),
            key_name: maker.manager.clone().unwrap(),
        },
        created_s: 0,
        terms: Terms::default(),
        is_revoked: false,
        has_expired: false,
    };
    folder.write("{");
    keys.refresh().await;
    assert_eq!(keys.note_customer(hash("carl"), Some(customer)), Err(Denial::Suspended));
}

#[tokio::test]
async fn a_change_to_a_file_that_had_settled_applies_to_the_next_request() {
    use std::io::Write;
    let folder = tempfile::tempdir().unwrap();
    let user = tollgate_wire::new_identity();
    tollgate_wire::write_key(&folder.path().join("user.key"), &user).unwrap();
    let path = folder.path().join("keys.json");
    let write = |text: &str| disk::open(&path).unwrap().write_all(text.as_bytes()).unwrap();
    write(r#"{"old": "user.key"}"#);
    let keys = ApiKeys::open(&path).unwrap();
    while keys.0.source.as_ref().unwrap().last_read.lock().stamp.is_none() {
        tokio::time::sleep(RECENT).await;
        keys.refresh().await;
    }
    write(r#"{"new": "user.key"}"#);
    keys.refresh().await;
    assert!(keys.find("old").is_err() && keys.find("new").is_ok());
}

#[test]
fn a_key_that_a_manager_has_made_is_told_from_a_made_up_one_without_the_books() {
    let keys_of = |secret: &str| {
        let user = Identity::from_secret([1; 32]);
        let key = ApiKey::of_file(hash(secret), "boss".into(), user, None).managing(true);
        let manager = key.manager.clone().unwrap();
        let keys = KeySet::new([(key.hash, key.into())].into()).into();
        (ApiKeys(Shared { keys, customers: RwLock::default(), source: None }.into()), manager)
    };
    let (keys, manager) = keys_of("sk-boss");
    let made = customer_secret(&manager, [7; 16]);
    assert!(keys.has_made(&made));
    assert!(!keys_of("sk-other").0.has_made(&made));
    for made_up in [&made[..made.len() - 1], &made.replacen("07", "08", 1), "sk-tg-é", ""] {
        assert!(!keys.has_made(made_up), "{made_up}");
    }
}
