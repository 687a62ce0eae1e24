//! A hub on loopback. Like the real one, it redirects to itself for small files, and to another host for
//! weights.

use std::collections::{HashMap, VecDeque};
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard};

use ring::digest::{SHA1_FOR_LEGACY_USE_ONLY, SHA256, digest};
use serde_json::json;
use tempfile::TempDir;
use tollgate_model_import::Catalog;

use crate::saved::Files;

/// What goes wrong with one download of weights.
#[derive(Clone, Copy)]
pub enum Fault {
    CutAfter(usize),
    FlippedBit,
    RangeIgnored,
    Status(u16),
    /// A 429, with this header.
    RateLimit(&'static str),
}

#[derive(Clone, Copy, Default)]
pub enum LinkedSize {
    #[default]
    Right,
    Zero,
    Absent,
}

#[derive(Default)]
pub struct State {
    /// Each commit and its files. The last is `main`.
    pub commits: Vec<(String, Files)>,
    /// What a request for a file must bear, if the model is gated.
    pub token: Option<&'static str>,
    /// The path under which the hub is served, as in a company's proxy.
    pub prefix: &'static str,
    /// Whether the redirect to the weights stays on the hub's own host.
    pub stores_weights: bool,
    /// The size that the redirect to the weights states.
    pub linked_size: LinkedSize,
    pub faults: VecDeque<Fault>,
    pub requests: Vec<String>,
    /// Where each download of weights was asked to begin. A read of a header is none.
    pub downloads: Vec<usize>,
    pub tokens_at_the_other_host: usize,
}

pub struct Hub {
    state: Arc<Mutex<State>>,
    port: u16,
    /// The client's cache, and its `HF_HOME`.
    pub home: TempDir,
}

struct Reply {
    status: u16,
    headers: String,
    body: Vec<u8>,
    cut_after: usize,
}

impl Hub {
    pub fn serving(commit: &str, files: Files) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let port = listener.local_addr().unwrap().port();
        let state = State { commits: vec![(commit.to_owned(), files)], ..State::default() };
        let state = Arc::new(Mutex::new(state));
        let shared = state.clone();
        std::thread::spawn(move || {
            listener.incoming().for_each(|it| serve(&it.unwrap(), &shared, port))
        });
        Self { state, port, home: tempfile::tempdir().unwrap() }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// A catalog whose environment has only this hub and `more`.
    pub fn catalog(&self, more: &[(&str, &str)]) -> Catalog {
        Catalog::from_variables(|name| match name {
            "HF_ENDPOINT" => {
                Some(format!("http://127.0.0.1:{}{}/", self.port, self.state().prefix).into())
            }
            "HF_HOME" | "TOLLGATE_CACHE" => Some(self.home.path().into()),
            _ => more.iter().find(|(key, _)| *key == name).map(|(_, value)| value.into()),
        })
    }
}

fn serve(mut stream: &TcpStream, state: &Mutex<State>, port: u16) {
    let mut lines = BufReader::new(stream).lines().map(Result::unwrap);
    let request = lines.next().unwrap();
    let header =
        |line: String| line.split_once(": ").map(|(name, it)| (name.to_lowercase(), it.to_owned()));
    let headers = lines.map_while(header).collect();
    let reply = state.lock().unwrap().answer(request.split(' ').nth(1).unwrap(), &headers, port);
    let Reply { status, headers, body, cut_after } = reply;
    let length = body.len();
    let head = format!(
        "HTTP/1.1 {status} -\r\n{headers}Content-Length: {length}\r\nConnection: close\r\n\r\n"
    );
    let sent = if request.starts_with("HEAD") { 0 } else { cut_after.min(length) };
    _ = stream.write_all(&[head.as_bytes(), &body[..sent]].concat());
}

fn reply(status: u16, headers: &str, body: &[u8]) -> Reply {
    Reply { status, headers: headers.into(), body: body.into(), cut_after: usize::MAX }
}

impl State {
    fn answer(&mut self, path: &str, headers: &HashMap<String, String>, port: u16) -> Reply {
        self.requests.push(path.to_owned());
        let bearer = headers.get("authorization").and_then(|it| it.strip_prefix("Bearer "));
        let file =
            |commit, name| self.commits.iter().find(|it| it.0 == commit).unwrap().1[name].clone();
        let prefix = self.prefix;
        let Some(path) = path.strip_prefix(prefix) else { return reply(404, "", b"") };
        match Vec::from_iter(path.split('/').skip(1))[..] {
            ["api", "models", _, _, "revision", revision] => {
                let found = self.commits.iter().rfind(|it| revision == "main" || it.0 == revision);
                let Some((commit, files)) = found else { return reply(404, "", b"") };
                let siblings = Vec::from_iter(files.keys().map(|name| json!({"rfilename": name})));
                reply(200, "", json!({"sha": commit, "siblings": siblings}).to_string().as_bytes())
            }
            ["large", commit, name] => {
                let bytes = file(commit, name);
                self.tokens_at_the_other_host += usize::from(bearer.is_some());
                match headers.get("range") {
                    Some(range) => self.weights(&bytes, range),
                    None => reply(200, "ETag: \"multipart-3\"\r\n", &bytes),
                }
            }
            _ if self.token.is_some() && bearer != self.token => reply(401, "", b""),
            ["small", commit, name] => {
                let bytes = file(commit, name);
                let blob = [format!("blob {}\0", bytes.len()).as_bytes(), &bytes].concat();
                let hash = hex::encode(digest(&SHA1_FOR_LEGACY_USE_ONLY, &blob));
                reply(200, &format!("ETag: W/\"{hash}\"\r\n"), &bytes)
            }
            [_, _, "resolve", commit, name] if name.ends_with(".safetensors") => {
                let bytes = file(commit, name);
                let host = if self.stores_weights {
                    String::new()
                } else {
                    format!("http://localhost:{port}")
                };
                let size = match self.linked_size {
                    LinkedSize::Right => format!("X-Linked-Size: {}\r\n", bytes.len()),
                    LinkedSize::Zero => "X-Linked-Size: 0\r\n".into(),
                    LinkedSize::Absent => String::new(),
                };
                let headers = format!(
                    "Location: {host}{prefix}/large/{commit}/{name}\r\nX-Linked-ETag: \"{}\"\r\n{size}",
                    hex::encode(digest(&SHA256, &bytes)),
                );
                reply(302, &headers, b"")
            }
            [_, _, "resolve", commit, name] => {
                reply(307, &format!("Location: {prefix}/small/{commit}/{name}\r\n"), b"")
            }
            _ => reply(404, "", b""),
        }
    }

    fn weights(&mut self, bytes: &[u8], range: &str) -> Reply {
        let (first, last) = range.strip_prefix("bytes=").unwrap().split_once('-').unwrap();
        let first = first.parse().unwrap();
        if let Ok(last) = last.parse() {
            return reply(206, "", &bytes[first..=last]);
        }
        self.downloads.push(first);
        let mut rest = reply(206, "", &bytes[first..]);
        match self.faults.pop_front() {
            Some(Fault::CutAfter(sent)) => rest.cut_after = sent,
            Some(Fault::FlippedBit) => *rest.body.last_mut().unwrap() ^= 0x80,
            Some(Fault::RangeIgnored) => return reply(200, "", bytes),
            Some(Fault::Status(status)) => return reply(status, "", b""),
            Some(Fault::RateLimit(header)) => return reply(429, &format!("{header}\r\n"), b""),
            None => {}
        }
        rest
    }
}
