//! This release, where it meets a judge of an earlier one.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use serde_json::{Value, json};
use tollgate_wire::{Dial, Opening, new_identity};

use crate::judges::{ALL, Disk, Judges};
use crate::until;

/// TLS's alert `decode_error`, with which a door that knows no signed tickets answers one.
const ALERT: &[u8] = &[21, 3, 3, 0, 2, 2, 50];

/// Has `answer` see each call to `address`, with its number and its first bytes.
pub fn listen(address: &str, answer: impl Fn(usize, &[u8], &mut TcpStream) + Send + 'static) {
    let listener = TcpListener::bind(address).unwrap();
    thread::spawn(move || {
        for (call, mut stream) in listener.incoming().flatten().enumerate() {
            let mut bytes = [0; 4096];
            if let Ok(length @ 1..) = stream.read(&mut bytes) {
                answer(call, &bytes[..length], &mut stream);
            }
        }
    });
}

/// The kinds of opening that have been seen, besides a signed ticket.
#[derive(Default)]
struct Seen {
    unsigned: AtomicBool,
    no_ticket: AtomicBool,
}

/// The peers' port hangs up on many strangers. The parties' loses its alert, unless it has had to wait
/// for the rest of a TLS header.
fn old_door(address: &str, is_for_peers: bool, seen: Arc<Seen>) {
    listen(address, move |call, bytes, stream| {
        match Opening::parse(bytes).map(|opening| opening.ticket) {
            _ if bytes.starts_with(b"T") => seen.unsigned.store(true, Relaxed),
            Some(None) => seen.no_ticket.store(true, Relaxed),
            _ => {}
        }
        let has_waited = bytes.len() <= 5 && stream.read_exact(&mut [0; 5][bytes.len()..]).is_ok();
        if has_waited || is_for_peers && call % 3 != 0 {
            let _ = stream.write_all(ALERT);
        }
    });
}

fn old_status(address: &str, status: Value) {
    listen(address, move |_, _, stream| {
        let _ = write!(stream, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{status}");
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn all_that_meet_a_judge_of_an_earlier_release_say_so_and_none_weakens_its_ticket() {
    let mut judges = Judges::start().await;
    assert!(!judges.operate(&["vouch", "0"]).unwrap_err().contains("release"));
    judges.kill(&ALL);
    let seen = Arc::new(Seen::default());
    for (replica, at) in judges.cluster().replicas.iter().enumerate().skip(1) {
        old_door(&at.parties, false, seen.clone());
        old_door(&at.peers, true, seen.clone());
        let role = if replica == 1 { "leader" } else { "follower" };
        let status = json!({
            "replica": replica, "role": role, "term": 1, "leader": 1, "applied": 1, "log_time_ms": 1
        });
        old_status(&at.http, status);
    }
    let refusal = judges.operate(&["hashes"]).unwrap_err();
    assert!(refusal.contains("another release than this program: 1, 2, 3, 4"), "{refusal}");

    let party = judges.cluster().as_party(&new_identity());
    assert!(party.dial(2).await.is_err());
    assert!(!seen.no_ticket.load(Relaxed));

    judges.boot(0, Disk::Empty);
    let advice = until("the replica to say why it waits", async || {
        let advice = judges.status(0)?["waiting_because"].as_str()?.to_owned();
        advice.contains("release seems to run at replica 1, replica 2, replica 3").then_some(advice)
    });
    assert!(!advice.await.contains("vouch"));
    assert!(!seen.unsigned.load(Relaxed));
}
