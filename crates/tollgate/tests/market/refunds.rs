//! What a buyer sees while a cheater stalls.

use serde_json::Value;

use crate::by_hand::Hand;
use crate::local::{Local, agent, eventually};

fn ask_gateway(local: &Local, path: &str, api_key: &str) -> (u16, Value) {
    let request = agent().get(format!("{}/{path}", local.roster.gateway));
    let mut reply = request.header("Authorization", format!("Bearer {api_key}")).call().unwrap();
    let body = reply.body_mut().read_to_string().unwrap();
    (reply.status().as_u16(), serde_json::from_str(&body).unwrap())
}

#[test]
fn the_buyer_of_a_lie_is_refunded_by_a_watcher_while_the_cheater_is_still_silent() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--challenge-window 1h --allowance 1h");
    let read = |path: &str| ask_gateway(&local, path, &local.roster.api_key);
    let start = read("credits").1["balance"].as_u64().unwrap();
    let (_, right) = read(&format!("answers/{}", local.buy("server-0")));
    assert_eq!((&right["status"], &right["refunded"]), (&"pending".into(), &false.into()));

    let id = Hand::join(&local).cheat(&local).id;
    let path = format!("answers/{id}");
    let wrong =
        eventually("it is refunded", || Some(read(&path).1).filter(|it| it["refunded"] == true));
    assert_eq!(wrong["status"], "pending");
    assert_eq!(read("credits").1["balance"], start - right["price"].as_u64().unwrap());

    let told = local.json(&format!("answer {id}"));
    assert_eq!(told["refunded_by"], told["games"][0]["challenger"]);
    let shown = crate::explorer::shown(&local, &path, |it| it["refunded"] == true);
    assert_eq!(shown["refunded_by"]["key"], told["refunded_by"]);

    for path in [&path[..], "credits"] {
        assert_eq!(ask_gateway(&local, path, "wrong").0, 401);
    }
    for id in ["0".repeat(64), "nonsense".to_owned()] {
        assert_eq!(read(&format!("answers/{id}")).0, 404);
    }
}
