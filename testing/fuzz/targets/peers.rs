//! What replicas send each other, into five that run in memory. A member can fork the log or stop it,
//! as testing/attacks.md says, so all that is asked here is that none panics, spins or hoards memory.
//!
//! A message begins with its sender and its receiver. It is a request, or takes the place of the sender's
//! next response of the same kind.

#![no_main]

use std::collections::HashMap;
use std::io;
use std::mem::discriminant;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use libfuzzer_sys::{fuzz_mutator, fuzz_target};
use parking_lot::Mutex;
use prost::Message;
use tokio::time::{sleep, timeout};
use tollgate_fuzz::memory::{Cable, Log, Processor, State, Switch, found};
use tollgate_fuzz::{join, paused, split};
use tollgate_judge::host::{Caller, Link, Network};
use tollgate_judge::proto::request::Kind;
use tollgate_judge::proto::{HandOver, Nothing};
use tollgate_judge::{Boot, Config, Host, Replica, Request, Response, Role};
use tollgate_protocol::{
    Batch, ClusterId, Credits, Economics, GameParams, Genesis, Identity, Transaction, encode,
};
use tollgate_wire::{Judge, ReplicaId, Submission};

const REPLICAS: ReplicaId = 5;
const MOST_MESSAGES: usize = 8;
const MOMENT: Duration = Duration::from_millis(100);
const REQUEST: u8 = 0;
const RESPONSE: u8 = 1;
/// The receiver starts again on an empty disk.
const WIPE: u8 = 2;

fuzz_mutator!(|data: &mut [u8], size: usize, most: usize, seed: u32| {
    tollgate_fuzz::fields::mutate(3, data, size, most, seed)
});

fuzz_target!(init: tollgate_fuzz::sow("peers", paused(seeds())), |input: &[u8]| paused(play(input)));

async fn play(input: &[u8]) {
    let mut cluster = Cluster::start(Tap::default()).await;
    for message in split(input).take(MOST_MESSAGES) {
        let &[form, sender, receiver, ref bytes @ ..] = message else { continue };
        let (sender, receiver) = (ReplicaId::from(sender), ReplicaId::from(receiver) % REPLICAS);
        match (form, Request::decode(bytes), Response::decode(bytes)) {
            (REQUEST, Ok(request), _) => {
                let caller =
                    if sender < REPLICAS { Caller::Replica(sender) } else { Caller::Operator };
                cluster.call(caller, receiver, request).await;
            }
            (RESPONSE, _, Ok(response)) => cluster.tap.forged.lock().push((sender, response)),
            (WIPE, ..) => cluster.boot(receiver).await,
            _ => {}
        }
    }
    cluster.issue().await;
    sleep(3 * MOMENT).await;
}

/// The first message of each kind in a run in which a replica is wiped and the lead moves.
async fn seeds() -> Vec<Vec<u8>> {
    let mut cluster = Cluster::start(Tap { heard: Some(Mutex::default()), ..Tap::default() }).await;
    cluster.tap.heard.as_ref().unwrap().lock().clear();
    cluster.issue().await;
    sleep(40 * MOMENT).await;
    let leader = cluster.leader().unwrap();
    let wiped = (leader + 1) % REPLICAS;
    cluster.boot(wiped).await;
    sleep(20 * MOMENT).await;
    let mut messages = vec![];
    let orders = [Kind::HashState(Nothing {}), Kind::StateHash(1), Kind::Export(Nothing {})];
    for kind in orders.into_iter().chain([Kind::HandOver(HandOver { heir: Some(wiped) })]) {
        let request = Request { kind: Some(kind), ..Request::default() };
        messages.push(framed(REQUEST, REPLICAS, leader, &request));
        cluster.call(Caller::Operator, leader, request).await;
        sleep(10 * MOMENT).await;
    }
    cluster.switch.send_modify(|plugged| _ = plugged.remove(&wiped));
    sleep(20 * MOMENT).await;
    messages.extend(cluster.tap.heard.as_ref().unwrap().lock().values().cloned());
    let with_a_wipe = |message: &Vec<u8>| join([message.clone(), vec![WIPE, 0, message[2]]]);
    messages.iter().map(with_a_wipe).chain(messages.clone()).collect()
}

fn framed(form: u8, sender: ReplicaId, receiver: ReplicaId, message: &impl Message) -> Vec<u8> {
    [vec![form, sender as u8, receiver as u8], message.encode_to_vec()].concat()
}

fn identity(number: ReplicaId) -> Identity {
    Identity::from_secret([number as u8; 32])
}

struct Cluster {
    genesis: Genesis,
    switch: Switch,
    tap: Arc<Tap>,
    boots: u64,
}

impl Cluster {
    async fn start(tap: Tap) -> Self {
        let genesis = Genesis {
            cluster: ClusterId([1; 32]),
            operator: identity(REPLICAS).key(),
            replicas: std::array::from_fn(|id| identity(id as ReplicaId).key()),
            settings: GameParams::default(),
            terms: Economics::default(),
        };
        let mut cluster = Self { genesis, switch: Switch::default(), tap: tap.into(), boots: 0 };
        for id in 0..REPLICAS {
            cluster.boot(id).await;
        }
        found(&cluster.switch, &cluster.genesis, identity(REPLICAS)).await;
        let is_rejoining = |replica: &Replica| replica.status().role == Role::Rejoining;
        while cluster.leader().is_none() || cluster.switch.borrow().values().any(is_rejoining) {
            sleep(MOMENT).await;
        }
        cluster
    }

    async fn boot(&mut self, id: ReplicaId) {
        self.switch.send_modify(|plugged| _ = plugged.remove(&id).map(|old| old.stop()));
        self.boots += 1;
        let (is_mute, delays) = Default::default();
        let cable = Cable { switch: self.switch.clone(), id, is_mute, delays };
        let host = Host {
            payloads: Arc::new(tollgate_judge::host::MemoryFiles::default()),
            draw_secret: [7; 32],
            log: Arc::new(Log::default()),
            state: Arc::new(State::default()),
            network: Arc::new(Tapped { cable, tap: self.tap.clone() }),
            cpu: Arc::new(Processor::default()),
            consensus: tokio::runtime::Handle::current(),
            boot: Boot(self.boots),
            started_us: self.boots,
            wall_clock_s: None,
            relocation: None,
        };
        let genesis = self.genesis.clone();
        let config = Config { id, genesis, identity: identity(id), log_retention_bytes: 32 << 10 };
        let replica = Replica::start(config, host).await.unwrap();
        self.switch.send_modify(|plugged| _ = plugged.insert(id, replica));
    }

    fn leader(&self) -> Option<ReplicaId> {
        let plugged = self.switch.borrow();
        plugged.iter().find(|(_, it)| it.status().role == Role::Leader).map(|(&id, _)| id)
    }

    async fn call(&self, caller: Caller, receiver: ReplicaId, request: Request) {
        let responses =
            self.switch.borrow()[&receiver].exchange(caller, stream::iter([request]).boxed());
        _ = timeout(MOMENT, tokio::spawn(responses.count())).await;
    }

    /// Sends a batch by way of a follower.
    async fn issue(&self) {
        let operator = identity(REPLICAS);
        let transactions = vec![Transaction::Issue { to: operator.key(), total: Credits(5) }];
        let batch =
            encode(&operator.sign_batch(self.genesis.cluster, Batch { transactions })).into();
        let follower = self.leader().map_or(0, |leader| (leader + 1) % REPLICAS);
        let judge = self.switch.borrow()[&follower].as_party(operator.key());
        let mut acks = judge.submit(stream::iter([Submission::new(0, None, batch)]).boxed());
        _ = timeout(MOMENT, acks.next()).await;
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // Each replica holds the switch that holds it.
        self.switch.send_replace(Default::default()).values().for_each(Replica::stop);
    }
}

#[derive(Default)]
struct Tap {
    /// Responses, with the replica that is to give each.
    forged: Mutex<Vec<(ReplicaId, Response)>>,
    /// By their form, their first field and their rough size.
    heard: Option<Mutex<Heard>>,
}

impl Tap {
    fn hear(&self, form: u8, sender: ReplicaId, receiver: ReplicaId, message: &impl Message) {
        if let Some(heard) = &self.heard {
            let bytes = framed(form, sender, receiver, message);
            let kind = (form, bytes.get(3).copied(), bytes.len().ilog2());
            heard.lock().entry(kind).or_insert(bytes);
        }
    }

    fn forge(&self, sender: ReplicaId, response: Response) -> Response {
        let kind = |it: &Response| it.kind.as_ref().map(discriminant);
        let mut forged = self.forged.lock();
        let place = forged.iter().position(|(by, it)| *by == sender && kind(it) == kind(&response));
        place.map_or(response, |place| forged.remove(place).1)
    }
}

struct Tapped {
    cable: Cable,
    tap: Arc<Tap>,
}

impl Network for Tapped {
    fn exchange(
        &self,
        peer: ReplicaId,
        link: Link,
        requests: BoxStream<'static, Request>,
    ) -> BoxStream<'static, io::Result<Response>> {
        let (id, tap) = (self.cable.id, self.tap.clone());
        let requests = requests.inspect(move |request| tap.hear(REQUEST, id, peer, request));
        let tap = self.tap.clone();
        let tamper = move |response: io::Result<Response>| {
            let response = response?;
            tap.hear(RESPONSE, peer, id, &response);
            Ok(tap.forge(peer, response))
        };
        self.cable.exchange(peer, link, requests.boxed()).map(tamper).boxed()
    }
}

/// The first message of each kind.
type Heard = HashMap<(u8, Option<u8>, u32), Vec<u8>>;
