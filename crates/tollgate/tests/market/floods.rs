//! A stranger at a server's ports.

use std::io::Write;
use std::net::TcpStream;
use std::process::{Command, Stdio};

use tokio_rustls::rustls::{ClientConnection, Stream};
use tollgate_devnet::Layout;
use tollgate_wire::market::connector;
use tollgate_wire::read_key;

use crate::by_hand::Hand;
use crate::local::{Local, get, tollgate};

/// Of each process.
const FILES: usize = 512;

/// A connection's worth of orders that have headers and never a body.
fn unfinished_orders() -> Vec<u8> {
    let frame = |kind: u8, flags: u8, stream: u32, payload: &[u8]| {
        [&[0, 0, payload.len() as u8, kind, flags][..], &stream.to_be_bytes(), payload].concat()
    };
    let headers = b"\x83\x86\x04\x18/tollgate.v1.Seller/Sell";
    let calls = (0..4000).flat_map(|call| frame(1, 4, 2 * call + 1, headers));
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".iter().copied().chain(frame(4, 0, 0, &[]));
    preface.chain(calls).collect()
}

fn resident_mib(pid: u32) -> u64 {
    let output = Command::new("ps").args(["-o", "rss=", "-p", &pid.to_string()]).output().unwrap();
    String::from_utf8(output.stdout).unwrap().trim().parse::<u64>().unwrap() >> 10
}

#[test]
fn a_server_whose_ports_are_flooded_keeps_its_memory_and_files_and_sells_and_defends() {
    let dir = tempfile::tempdir().unwrap();
    let up = tollgate(dir.path(), "up --port 0 --watchers 0 --challenge-window 1h");
    let mut limited = Command::new("sh");
    limited.arg("-c").arg(format!(r#"ulimit -n {FILES} && exec "$0" "$@""#));
    limited.arg(up.get_program()).args(up.get_args()).stdout(Stdio::null());
    let mut local = Local::start(dir.path(), &mut limited);
    let server = local.node("server-0").clone();
    let orders = server.argv.iter().skip_while(|it| *it != "--listen").nth(1).unwrap();
    let (id, before_mib) = (local.buy("server-0"), resident_mib(server.pid));

    let probes = server.http.trim_start_matches("http://");
    let idle = Vec::from_iter((0..FILES).map(|_| TcpStream::connect(probes).unwrap()));
    assert_eq!(get(&format!("{}/livez", server.http)).unwrap().0, 200);
    drop(idle);

    let attack = unfinished_orders();
    let tls = connector(read_key(&Layout::key_path(local.dir, "server-0")).unwrap().key());
    let flood = |number| {
        let mut stream = TcpStream::connect(orders).unwrap();
        if number % 10 == 0 {
            let name = stream.peer_addr().unwrap().ip().into();
            let mut session = ClientConnection::new(tls.config().clone(), name).unwrap();
            // It may be hung up on.
            let _ = Stream::new(&mut session, &mut stream).write_all(&attack);
        }
        stream
    };
    let _held = Vec::from_iter((0..FILES).map(flood));
    Hand::join(&local).challenge(&id).play_out();
    assert_eq!(local.json(&format!("answer {id}"))["games"][0]["winner"], "server");
    local.buy("server-0");
    // The calls would take two gigabytes, and the port has room for a quarter of one.
    assert!(resident_mib(server.pid) < before_mib + 768);

    local.wipe("gateway");
    local.restart("gateway", &[]);
    local.buy("server-0");
}
