//! Gateways that keep their books in one PostgreSQL.

#[path = "../../../gateway/tests/support/postgres.rs"]
mod server;

use std::fs;
use std::process::Command;

use serde_json::{Value, json};
use tollgate_devnet::Ports;

use self::server::PostgresServer;
use crate::books::ByHand;
use crate::local::{Local, agent, eventually, get};

/// The status and the body of a purchase at the gateway that listens at `address`.
fn buy(address: &str, api_key: &str, idempotency_key: &str) -> (u16, Value) {
    let request = agent().post(format!("http://{address}/v1/completions"));
    let request = request.header("x-api-key", api_key).header("Idempotency-Key", idempotency_key);
    let body = json!({"model": "tiny", "prompt": "Hello", "max_tokens": 8, "ignore_eos": true, "logprobs": 1});
    let mut response = request.send(body.to_string()).unwrap();
    let body = response.body_mut().read_to_string().unwrap();
    (response.status().as_u16(), serde_json::from_str(&body).unwrap())
}

#[test]
fn gateways_with_one_database_share_a_limit_their_retries_and_their_lists() {
    let Some(mut server) = PostgresServer::start() else { return };
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--watchers 0");
    let keys_file = dir.path().join("api-keys.json");
    let mut keys: Value = serde_json::from_slice(&fs::read(&keys_file).unwrap()).unwrap();
    keys["sk-capped"] = json!({"key_file": keys[&local.roster.api_key], "limit": 500});
    fs::write(&keys_file, keys.to_string()).unwrap();
    local.roster.api_key = "sk-capped".into();

    // The first gateway brings a purchase from its own books.
    let first =
        local.roster.gateway.trim_start_matches("http://").trim_end_matches("/v1").to_owned();
    let earlier = buy(&first, "sk-capped", "earlier").1;
    let price = earlier["receipt"]["price"].as_u64().unwrap();
    local.kill("gateway");
    local.restart("gateway", &["--database", &server.url()]);
    let mut ports = Ports::starting_at(0).unwrap();
    let second = ports.take().unwrap().to_string();
    let _second = ByHand::start(&mut local, &second, &["--database", &server.url()]);
    assert_eq!(buy(&second, "sk-capped", "earlier").1["choices"], earlier["choices"]);

    server.crash();
    server.run("");
    let sold = std::thread::scope(|scope| {
        let until_refused = |address| {
            move || {
                let statuses = (0..).map(|_| buy(address, "sk-capped", "").0);
                statuses.take_while(|&status| status != 402).filter(|&status| status == 200).count()
                    as u64
            }
        };
        let callers = [&first, &second, &first, &second].map(|it| scope.spawn(until_refused(it)));
        1 + callers.map(|it| it.join().unwrap()).iter().sum::<u64>()
    });
    assert_eq!(sold, 500 / price);
    local.kill("gateway");
    fs::remove_dir_all(dir.path().join("books")).unwrap();
    eventually("the books have it all", || {
        (local.api("usage", None)["spent"] == sold * price).then_some(())
    });
    assert_eq!(
        local.api("answers?limit=1000", None)["data"].as_array().unwrap().len() as u64,
        sold
    );
    let content = local.api(&format!("answers/{}/content", earlier["id"].as_str().unwrap()), None);
    assert_eq!(content["tokens"], earlier["receipt"]["tokens"]);

    let mut back = Command::new(env!("CARGO_BIN_EXE_tollgate"));
    back.args([
        "books",
        "move",
        "--from",
        &server.url(),
        "--to",
        "books",
        "--cluster",
        "cluster.toml",
    ]);
    assert!(back.current_dir(dir.path()).status().unwrap().success());
    local.restart("gateway", &[]);
    assert_eq!(buy(&first, "sk-capped", "").0, 402);
}

#[test]
fn a_database_under_tls_is_used_only_with_a_certificate_for_its_name_from_a_known_authority() {
    let Some(mut server) = PostgresServer::start() else { return };
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--watchers 0");
    let [own, other] = ["own", "other"].map(|name| {
        let made = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
        let path = server.home.path().join(name);
        fs::write(&path, made.cert.pem() + &made.signing_key.serialize_pem()).unwrap();
        path.display().to_string()
    });
    assert!(server.command("install -m 600 own server.pem").status().unwrap().success());
    let pem = server.home.path().join("server.pem").display().to_string();
    fs::write(server.home.path().join("data/pg_hba.conf"), "hostssl all all 127.0.0.1/32 trust")
        .unwrap();
    server.crash();
    server.run(&format!("-c ssl=on -c ssl_cert_file={pem} -c ssl_key_file={pem}"));

    let ready = format!("{}/readyz", local.node("gateway").http);
    let by_address = server.url().replace("localhost", "127.0.0.1");
    for (url, complaint) in [
        (format!("{}?sslrootcert={other}", server.url()), "invalid peer certificate"),
        (format!("{by_address}?sslrootcert={own}"), "not valid for name"),
        (server.url(), "no encryption"),
    ] {
        local.kill("gateway");
        local.restart_unready("gateway", &["--database", &url]);
        let said = eventually("it refuses", || {
            get(&ready).filter(|it| it.1.contains("cannot use the books"))
        });
        assert!(said.1.contains(complaint), "{said:?}");
    }
    local.kill("gateway");
    local.restart(
        "gateway",
        &["--database", &format!("{}?sslmode=verify-full&sslrootcert={own}", server.url())],
    );
    local.buy("server-0");
}
