//! Streams through the gateway while servers, a replica and the gateway itself are killed.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use serde_json::{Value, json};
use tollgate_devnet::Roster;

use crate::local::{Local, agent, eventually, get};

const CLIENTS: usize = 8;
const ANSWERS_BETWEEN_KILLS: usize = 16;

#[derive(Debug)]
struct Streamed {
    id: String,
    text: String,
    price: u64,
}

/// Request `number`, if its stream gets to its end. There are only three different runs, so that
/// those that were disturbed can be held against those that were not.
fn stream(roster: &Roster, number: usize) -> Option<Streamed> {
    let request = json!({"model": "tiny", "prompt": "once", "max_tokens": 1500, "stream": true,
        "temperature": 0.3, "seed": number % 3});
    let response = (agent().post(format!("{}/completions", roster.gateway)))
        .header("Authorization", format!("Bearer {}", roster.api_key))
        .header("Idempotency-Key", number.to_string())
        .send(request.to_string());
    let mut response = response.ok()?;
    assert!(matches!(response.status().as_u16(), 200 | 503), "{response:?}");
    let body = response.body_mut().read_to_string().ok()?;
    let events = body
        .strip_suffix("data: [DONE]\n\n")?
        .lines()
        .filter_map(|line| line.strip_prefix("data: "));
    let chunks: Vec<Value> = events.map(|data| serde_json::from_str(data).unwrap()).collect();
    assert!(chunks.iter().all(|chunk| chunk["id"] == chunks[0]["id"]));
    Some(Streamed {
        id: chunks[0]["id"].as_str().unwrap().to_owned(),
        text: chunks.iter().map(|chunk| chunk["choices"][0]["text"].as_str().unwrap()).collect(),
        price: chunks.last().unwrap()["receipt"]["price"].as_u64().unwrap(),
    })
}

fn leader(local: &Local) -> String {
    let leads = |name: &String| {
        let status = get(&format!("{}/v1/status", local.node(name).http));
        status.is_some_and(|(_, body)| {
            serde_json::from_str::<Value>(&body).unwrap()["role"] == "leader"
        })
    };
    eventually("a replica leads", || (0..5).map(|index| format!("judge-{index}")).find(leads))
}

#[test]
fn under_kills_every_request_gets_its_whole_answer_and_pays_for_it_once() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--servers 2 --watchers 0 --challenge-window 1h");
    let (roster, next, is_over) =
        (local.roster.clone(), AtomicUsize::new(0), AtomicBool::new(false));
    let answers = Mutex::new(vec![]);
    let client = || {
        while !is_over.load(SeqCst) {
            let number = next.fetch_add(1, SeqCst);
            let answer = eventually("a request succeeds", || stream(&roster, number));
            answers.lock().unwrap().push((number, answer));
        }
    };
    let carry_on = || {
        let enough = answers.lock().unwrap().len() + ANSWERS_BETWEEN_KILLS;
        eventually("more are answered", || (answers.lock().unwrap().len() >= enough).then_some(()));
    };
    std::thread::scope(|scope| {
        (0..CLIENTS).for_each(|_| drop(scope.spawn(client)));
        let _stop_clients = Raise(&is_over);
        for victim in ["server-0", "server-1", &leader(&local)] {
            carry_on();
            local.wipe(victim);
            carry_on();
            local.restart(victim, &[]);
        }
        local.wipe("gateway");
        local.restart("gateway", &[]);
        carry_on();
    });

    let answers = answers.into_inner().unwrap();
    for (number, answer) in &answers {
        let (_, twin) = answers.iter().find(|(other, _)| other % 3 == number % 3).unwrap();
        assert_eq!(answer.text, twin.text);
        assert_eq!(local.json(&format!("answer {}", answer.id))["output"], answer.text);
    }
    assert_eq!(
        local.json("balance")["escrowed"],
        answers.iter().map(|(_, it)| it.price).sum::<u64>()
    );
}

/// Raises a flag however the scope ends, so that a failure does not leave the clients running.
pub struct Raise<'a>(pub &'a AtomicBool);

impl Drop for Raise<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}
