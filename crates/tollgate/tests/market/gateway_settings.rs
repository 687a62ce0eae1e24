//! A gateway's API keys and settings, as its operator changes them.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};
use std::sync::Arc;

use rustix::process::Signal;
use serde_json::json;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use tollgate_devnet::Ports;

use crate::local::{Local, agent, eventually, signal};

fn status(local: &Local, api_key: &str) -> u16 {
    let body = json!({"model": local.roster.model, "prompt": "Hello", "max_tokens": 1});
    let request = agent().post(format!("{}/completions", local.roster.gateway));
    let response =
        request.header("Authorization", format!("Bearer {api_key}")).send(body.to_string());
    response.expect("the gateway is alive").status().as_u16()
}

#[test]
fn a_deleted_key_stops_buying_at_once_and_sighup_reads_the_key_files_again() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--watchers 0");
    let path = dir.path().join("api-keys.json");
    let first = &local.roster.api_key;
    let user = serde_json::from_slice::<serde_json::Value>(&fs::read(&path).unwrap()).unwrap();
    let user = user[first].as_str().unwrap();
    assert_eq!(status(&local, first), 200);

    fs::write(&path, json!({"sk-second": user, "sk-late": "late.key"}).to_string()).unwrap();
    assert_eq!([first, "sk-second", "sk-late"].map(|key| status(&local, key)), [401, 200, 401]);

    fs::copy(dir.path().join(user), dir.path().join("late.key")).unwrap();
    let gateway = local.roster.nodes.iter().find(|node| node.name.starts_with("gateway"));
    signal(gateway.unwrap().pid, Signal::HUP);
    eventually("the new key file is read", || (status(&local, "sk-late") == 200).then_some(()));
}

#[test]
fn a_setting_that_cannot_work_is_refused_by_name() {
    let (dir, cache) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let _local = Local::up(dir.path(), "--servers 0 --watchers 0");
    let mut ports = Ports::starting_at(0).unwrap();
    let [api, http] = [(); 2].map(|()| ports.take().unwrap());
    let cases = [
        (format!("--http {api}"), "--listen and --http"),
        (format!("--http {http} --audit-timeout 0s"), "--audit-timeout"),
        (format!("--http {http} --max-price 0"), "--max-price"),
        (format!("--http {http} --max-price 9 --max-price 9"), "one --max-price for all"),
        (format!("--http {http} --model micro --name tiny"), "one --name for each"),
        (format!("--http {http} --model tiny"), "two models are called tiny"),
        (format!("--http {http} --tls-cert api-keys.json --tls-key api-keys.json"), "--tls-cert"),
        (format!("--http {http} --webhook http://10.0.0.1 --webhook-secret x"), "--allow-network"),
    ];
    for (flags, name) in cases {
        let mut gateway = Command::new(env!("CARGO_BIN_EXE_tollgate"))
            .args(["gateway", "--cluster", "cluster.toml", "--api-keys", "api-keys.json"])
            .args(["--model", "tiny", "--listen", &api.to_string()])
            .args(flags.split(' '))
            .env("TOLLGATE_CACHE", cache.path())
            .current_dir(dir.path())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        eventually("the gateway ends", || gateway.try_wait().unwrap());
        let said = String::from_utf8(gateway.wait_with_output().unwrap().stderr).unwrap();
        assert!(said.contains(name), "{said}");
    }
}

/// The response to a purchase, unless the gateway's certificate is not `trusted`.
fn buy_under_tls(local: &Local, trusted: &CertificateDer) -> Option<String> {
    let mut roots = RootCertStore::empty();
    roots.add(trusted.clone()).unwrap();
    let config = ClientConfig::builder_with_provider(tollgate_wire::tls_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let client = ClientConnection::new(Arc::new(config), "localhost".try_into().unwrap()).unwrap();
    let address = local.roster.gateway.trim_start_matches("http://").trim_end_matches("/v1");
    let mut stream = StreamOwned::new(client, TcpStream::connect(address).unwrap());
    let body = json!({"model": local.roster.model, "prompt": "Hello", "stream": true}).to_string();
    let head = format!("authorization: Bearer {}\r\nconnection: close", local.roster.api_key);
    let length = body.len();
    write!(
        stream,
        "POST /v1/completions HTTP/1.1\r\n{head}\r\ncontent-length: {length}\r\n\r\n{body}"
    )
    .ok()?;
    let mut response = String::new();
    stream.read_to_string(&mut response).ok().map(|_| response)
}

#[test]
fn the_api_is_served_under_tls_and_sighup_renews_the_certificate() {
    let dir = tempfile::tempdir().unwrap();
    let [chain, key] = ["tls.crt", "tls.key"].map(|name| dir.path().join(name));
    let issue = || {
        let issued = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
        fs::write(&chain, issued.cert.pem()).unwrap();
        _ = fs::remove_file(&key);
        crate::write_secret(&key, &issued.signing_key.serialize_pem());
        issued.cert.der().clone()
    };
    let first = issue();
    let mut local = Local::up(dir.path(), "--watchers 0");
    let gateway = local.roster.nodes.iter().find(|node| node.name.starts_with("gateway"));
    let name = gateway.unwrap().name.clone();
    local.kill(&name);
    local.restart(
        &name,
        &["--tls-cert", chain.to_str().unwrap(), "--tls-key", key.to_str().unwrap()],
    );
    assert!(buy_under_tls(&local, &first).unwrap().contains("data: [DONE]"));

    let renewed = issue();
    assert_eq!(buy_under_tls(&local, &renewed), None);
    signal(local.restarted.nodes().next().unwrap().pid, Signal::HUP);
    eventually("the new certificate is served", || buy_under_tls(&local, &renewed));
}
