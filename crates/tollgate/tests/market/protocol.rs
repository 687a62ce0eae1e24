//! What `docs/reference/protocol.md` and its example tell someone who has none of this code.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;

use tollgate_protocol::{
    AnswerNo, AssertionNo, Batch, ClusterId, Dissection, Fingerprint, Identity, Move, Transaction,
    encode,
};
use tollgate_vm::tokens_root;
use tollgate_wire::Founding;

use crate::local::{Local, eventually, get};
use crate::source;

#[test]
fn the_documents_test_vectors_are_what_the_code_makes() {
    let answer = AnswerNo(7);
    let dissection = Dissection::Stated([Fingerprint([9; 16])].into());
    let made = Move { answer, reply_to: AssertionNo(2), segment: 3, dissection };
    let transactions = vec![Transaction::challenge(answer), Transaction::Move(made)];
    let batch =
        Identity::from_secret([1; 32]).sign_batch(ClusterId([2; 32]), Batch { transactions });
    let document = std::fs::read_to_string(source("docs/reference/protocol.md")).unwrap();
    let document: String = document.split_whitespace().collect();
    for vector in [hex::encode(encode(&batch)), tokens_root(&[1, 2, 3]).to_string()] {
        assert!(document.contains(&vector), "{vector}");
    }
}

#[test]
fn every_test_that_the_lists_of_bugs_promises_and_attacks_name_exists() {
    let (mut code, mut paths) = (String::new(), vec![source("crates"), source("testing")]);
    while let Some(path) = paths.pop() {
        if path.is_dir() && !path.ends_with("target") {
            paths.extend(path.read_dir().unwrap().map(|entry| entry.unwrap().path()));
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            code += &std::fs::read_to_string(path).unwrap();
        }
    }
    let lists = ["journal/bugs/bugs.md", "testing/promises.md", "testing/attacks.md"];
    let lists = lists.map(|list| std::fs::read_to_string(source(list)).unwrap());
    let is_test = |name: &&str| {
        name.matches('_').count() > 3 && name.chars().all(|it| it == '_' || it.is_alphanumeric())
    };
    let named = lists.iter().flat_map(|it| it.split('`').skip(1).step_by(2)).filter(is_test);
    let missing = Vec::from_iter(named.filter(|name| !code.contains(name)));
    assert!(missing.is_empty(), "these tests do not exist: {missing:?}");
}

#[test]
fn the_python_example_follows_the_feed_past_the_death_of_its_replica() {
    let packages = source("target/sdks/python");
    if !packages.join("grpc_tools").exists() {
        return crate::skip("Python's grpcio-tools is missing; run .ci/install-sdks");
    }
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--servers 0 --cheaters 1 --watchers 1");
    // Until then, it could be turned away and choose another than the one that is killed.
    let ready = format!("{}/readyz", local.node("judge-0").http);
    eventually("the first replica serves", || get(&ready).filter(|(code, _)| *code == 200));
    let mut python = Command::new("python3")
        .args([source("examples/follow_feed.py"), Founding::cluster_path(dir.path())])
        .envs([("PYTHONPATH", packages.to_str().unwrap()), ("no_proxy", "127.0.0.1")])
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let (stdout, (said, lines)) = (BufReader::new(python.stdout.take().unwrap()), mpsc::channel());
    std::thread::spawn(move || stdout.lines().try_for_each(|line| said.send(line.unwrap())));
    let next = || lines.recv_timeout(Duration::from_secs(120)).unwrap_or_default();

    let first = next();
    local.wipe("judge-0");
    let id = local.buy("cheater-0");
    let heard = [first, next(), next()];
    python.kill().and_then(|()| python.wait()).unwrap();
    assert!(heard[0].starts_with("following"), "{heard:?}");
    assert!(heard[1].starts_with(&format!("{id} claimed")), "{heard:?}");
    assert_eq!(heard[2], format!("{id} overturned by step"));
}
