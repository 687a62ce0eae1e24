//! All that a stranger can fetch about disputes over private answers, searched for their evidence.

use std::fs;
use std::path::Path;

use futures::StreamExt;
use serde_json::Value;
use tollgate_client::Client;
use tollgate_devnet::{Layout, Node, Ports};
use tollgate_protocol::{
    AnswerNo, AnswerRef, AssertionNo, Equivocation, Query, Reply, Root, Salt, SignedTokens, Token,
    Topics, Transaction, encode,
};
use tollgate_wire::{Cluster, Dial, Founding, Judge, LogPart, LogRequest, MirrorUrl, read_key};

use crate::by_hand::Hand;
use crate::evidence::verify;
use crate::explorer::shown;
use crate::local::{Local, agent, eventually, get};
use crate::mirrors::{MIRROR, catch_up, relay, status};
use crate::monitoring::level;
use crate::newcomers::{Service, run};

const OPEN_MIRROR: &str = "mirror-1";
/// What a server streams, and what it then claims.
const STREAMED: [Token; 8] = [201, 17, 233, 5, 199, 42, 250, 77];
const CLAIMED: [Token; 8] = [88, 211, 3, 240, 19, 177, 64, 222];

fn cluster(local: &Local) -> Cluster {
    Cluster::read(&Founding::cluster_path(local.dir)).unwrap()
}

fn holds(bytes: &[u8], secret: &[u8]) -> bool {
    bytes.windows(secret.len()).any(|it| it == secret)
}

fn files_under(path: &Path) -> Vec<u8> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| files_under(&entry.path())).collect(),
        Err(_) => fs::read(path).unwrap_or_default(),
    }
}

pub fn drop_key(mirror: &mut Node) {
    let flag = mirror.argv.iter().position(|word| word == "--key").unwrap();
    mirror.argv.drain(flag..flag + 2);
}

/// Starts a second mirror, which has no key.
fn start_open_mirror(local: &mut Local, ports: &mut Ports) {
    let mut node = local.node(MIRROR).clone();
    drop_key(&mut node);
    let http = ports.take().unwrap();
    node.name = OPEN_MIRROR.to_owned();
    node.http = format!("http://{http}");
    node.data = local.dir.join("open");
    node.change_flag("data", local.dir.join("open").display());
    node.change_flag("http", http);
    node.change_flag("relay", ports.take().unwrap());
    local.roster.nodes.push(node.clone());
    local.restarted.start(node).unwrap();
}

/// Sells an answer, and has it overturned by other tokens that its server has signed.
fn contradict(local: &Local) {
    let hand = Hand::join(local);
    let receipt = hand.sell(local, &CLAIMED, Root::default());
    let streamed = SignedTokens { id: receipt.id, start: 0, tokens: STREAMED.into() };
    let excerpt = hand.party.identity().sign(hand.party.client().cluster(), streamed);
    let evidence = Equivocation::find(receipt.answer, &excerpt, &CLAIMED, Salt::NONE).unwrap();
    hand.runtime.block_on(hand.party.transact(Transaction::Contradict(evidence.into()))).unwrap();
}

/// The whole log up to entry `last`, and a snapshot. None if `judge` leads, and so serves neither.
async fn read_log(judge: &dyn Judge, last: u64) -> Option<Vec<u8>> {
    let mut bytes = vec![];
    let mut entries = judge.log(LogRequest::Entries { after: 0 });
    let mut index = 0;
    while index < last {
        let LogPart::Entries(records) = entries.next().await? else { panic!("it is compacted") };
        index = records.last()?.index;
        records.iter().for_each(|record| bytes.extend(&record.commands));
    }
    drop(entries);
    let mut snapshot = judge.log(LogRequest::Snapshot);
    loop {
        match snapshot.next().await? {
            LogPart::Rows(rows) => rows.iter().for_each(|row| bytes.extend(&row.value)),
            LogPart::Snapshot(_) => return Some(bytes),
            _ => {}
        }
    }
}

/// The same from whichever of `sources` first serves it.
#[tokio::main(flavor = "current_thread")]
async fn read_any(sources: &dyn Dial, last: u64) -> Option<Vec<u8>> {
    for source in 0..sources.replicas() {
        if let Some(bytes) = read_log(&*sources.dial(source).await.ok()?, last).await {
            return Some(bytes);
        }
    }
    None
}

/// Every step proof of `answer` that `client` is given, by either query.
async fn given_proofs(client: &Client, answer: AnswerNo) -> Vec<u8> {
    let view = client.answer(AnswerRef::No(answer)).await.unwrap();
    let game = client.story(answer, view.games.items[0].party).await.unwrap();
    let mut bytes = encode(&game.proof);
    for assertion in (0..=game.game.newest.0).map(AssertionNo) {
        let Reply::StepProof(proof) = client.query(Query::StepProof { answer, assertion }).await
        else {
            panic!("a query has the reply of its name")
        };
        bytes.extend(encode(&proof));
    }
    bytes
}

/// Those of the first answer as a stranger is given them, and every event that a replica's feed still has.
#[tokio::main(flavor = "current_thread")]
async fn ask_as_stranger(cluster: &Cluster, feed: &mut Feed) -> Vec<u8> {
    let mut bytes = given_proofs(&Client::connect(cluster), AnswerNo(0)).await;
    bytes.extend(feed.events());
    bytes
}

/// Follows every topic that tells of claims and games, from before the first sale.
struct Feed(std::sync::mpsc::Receiver<Vec<u8>>, tokio::runtime::Runtime);

impl Feed {
    fn follow(cluster: &Cluster) -> Self {
        let (events, heard) = std::sync::mpsc::channel();
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let topics = Topics {
            claims: true,
            games: true,
            settlements: true,
            audits: true,
            ..Topics::default()
        };
        let mut feed =
            runtime.block_on(async { cluster.dial(0).await.unwrap().feed(None, topics) });
        runtime.block_on(feed.next()).unwrap();
        runtime.spawn(feed.for_each(move |batch| {
            batch.events.iter().for_each(|event| _ = events.send(encode(event)));
            async {}
        }));
        Self(heard, runtime)
    }

    fn events(&mut self) -> Vec<u8> {
        let events = Vec::from_iter(self.0.try_iter().flatten());
        assert!(!events.is_empty() && self.1.metrics().num_alive_tasks() > 0);
        events
    }
}

#[test]
fn a_stranger_finds_no_evidence_of_a_private_dispute_until_its_buyer_publishes() {
    let dir = tempfile::tempdir().unwrap();
    let mut ports = Ports::starting_at(0).unwrap();
    let mut local = Local::up(dir.path(), "--cheaters 1 --challenge-window 1h");
    start_open_mirror(&mut local, &mut ports);
    let cluster = cluster(&local);
    let mut feed = Feed::follow(&cluster);
    let id = local.buy("cheater-0");
    let challenger = local.settled(&id)["games"][0]["challenger"].as_str().unwrap().to_owned();
    contradict(&local);

    local.json(&format!("answer {id} --save-proof {}", dir.path().join("proof.json").display()));
    assert_eq!(verify(dir.path(), &dir.path().join("proof.json")).unwrap()["winner"], "challenger");
    let saved: Value =
        serde_json::from_slice(&files_under(&dir.path().join("proof.json"))).unwrap();
    let spelled = saved["proof"].as_str().unwrap();
    // A proof begins with the machine's registers and the root of each segment.
    let secrets =
        [hex::decode(spelled).unwrap()[..480].to_vec(), encode(&STREAMED), encode(&CLAIMED)];
    let found = |bytes: &[u8]| secrets.each_ref().map(|secret| holds(bytes, secret));

    let last = catch_up(&local, MIRROR)["verified"].as_u64().unwrap();
    let admitted = cluster.as_party(&read_key(&Layout::key_path(local.dir, MIRROR)).unwrap());
    assert_eq!(found(&eventually("a follower serves", || read_any(&admitted, last))), [true; 3]);
    assert_eq!(found(&eventually("a follower serves", || read_any(&cluster, last))), [false; 3]);
    let relay: MirrorUrl = relay(&local).parse().unwrap();
    assert_eq!(found(&eventually("the relay has a base", || read_any(&relay, last))), [false; 3]);
    assert_eq!(found(&ask_as_stranger(&cluster, &mut feed)), [false; 3]);

    let says_two = |it: &Value| it["unchecked_verdicts"] == 2;
    let open = eventually("it lists them", || status(&local, OPEN_MIRROR).filter(says_two));
    assert_eq!(open["unchecked_answers"], serde_json::json!([1, 0]));
    assert_eq!(level(&local, OPEN_MIRROR, "mirror_unchecked_verdicts"), 2.0);
    assert_eq!(catch_up(&local, MIRROR)["unchecked_verdicts"], 0);
    catch_up(&local, OPEN_MIRROR);
    assert_eq!(found(&files_under(&local.node(OPEN_MIRROR).data)), [false; 3]);

    let game = format!("answers/{id}/games/{challenger}");
    let page = shown(&local, &game, |it| it["has_proof"] == true);
    assert_eq!(page["ruling"], Value::Null);
    let proof_url = format!("{}/api/{game}/proof", local.roster.explorer);
    assert_eq!(get(&proof_url).unwrap().0, 403);
    let post = |body: &str| agent().post(&proof_url).send(body).unwrap();
    assert_eq!(post("00").status(), 403);
    let transcript = local.api(&format!("answers/{id}/content"), None)["transcript"].take();
    assert!(
        post(transcript.as_str().unwrap()).body_mut().read_to_string().unwrap().contains(spelled)
    );

    let home = tempfile::tempdir().unwrap();
    fs::copy(Founding::cluster_path(local.dir), Founding::cluster_path(home.path())).unwrap();
    let save = || run(home.path(), &format!("answer {id} --save-proof proof.json"));
    assert!(save().unwrap_err().contains("its step proof is private"));

    local.json(&format!("publish {id}"));
    save().unwrap();
    let pages = ports.take().unwrap();
    let settings = format!("mirror = 'open'\nlisten = '{pages}'");
    let mut explorer = Service::start(dir.path(), &mut ports, "explorer", &settings);
    explorer.wait_until("ready");
    eventually("the open mirror has fetched the published proof", || {
        get(&format!("http://{pages}/api/{game}/proof")).filter(|(_, file)| file.contains(spelled))
    });
    explorer.stop();
}

#[test]
fn an_open_mirror_of_a_public_market_checks_every_verdict() {
    let dir = tempfile::tempdir().unwrap();
    let mut ports = Ports::starting_at(0).unwrap();
    let mut local = Local::up(dir.path(), "--public --watchers 0 --challenge-window 1h");
    start_open_mirror(&mut local, &mut ports);
    contradict(&local);
    assert_eq!(catch_up(&local, OPEN_MIRROR)["unchecked_verdicts"], 0);
    assert!(holds(&files_under(&local.node(OPEN_MIRROR).data), &encode(&STREAMED)));
}
