//! Requests to the hub, under the variables that Hugging Face's own clients obey.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use ureq::config::RedirectAuthHeaders;
use ureq::http::{Response, StatusCode};
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::typestate::WithoutBody;
use ureq::{Agent, Body, RequestBuilder};

use super::repository::{Repository, segment};
use crate::fingerprint::{Fingerprint, GIT_DIGITS, is_hash};

const DEFAULT_ENDPOINT: &str = "https://huggingface.co";
/// How long a connection may be silent, unless `HF_HUB_DOWNLOAD_TIMEOUT` says otherwise.
const DEFAULT_TIMEOUT_S: u32 = 30;
/// The waits between tries that get no further. A try that gets further starts them anew.
const RETRY_WAITS_MS: [u64; 4] = [100, 400, 1500, 4000];
const MAX_REDIRECTS: usize = 5;
/// The hub counts requests in windows of five minutes. A longer wait is left to the user.
const LONGEST_RATE_WAIT: Duration = Duration::from_secs(310);

/// Why a request failed.
#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error("HF_HUB_OFFLINE is set")]
    Offline,
    #[error("the hub answered {0}")]
    Status(StatusCode),
    #[error("the hub limits this client's rate, and asks it to wait for {} s", .0.as_secs())]
    RateLimited(Duration),
    #[error(transparent)]
    Network(#[from] ureq::Error),
    #[error("the hub sent {0}")]
    Unexpected(&'static str),
    #[error("it arrived damaged: {0}")]
    Damaged(io::Error),
    #[error("cannot read the token in {0}: {1}")]
    Token(PathBuf, io::Error),
    #[error(transparent)]
    Disk(#[from] io::Error),
}

impl Failure {
    pub fn advice(&self) -> &'static str {
        match self {
            Self::Offline => "unset it, or name a folder that holds the model",
            Self::Status(StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN) => {
                "check the name; for a gated or private model, get access on Hugging Face, set HF_TOKEN \
                 and unset HF_HUB_DISABLE_IMPLICIT_TOKEN"
            }
            Self::RateLimited(_) | Self::Status(StatusCode::TOO_MANY_REQUESTS) => {
                "try again later, which resumes, or set HF_TOKEN for a higher limit"
            }
            Self::Status(StatusCode::NOT_FOUND) => "check the name and the revision",
            Self::Token(..) => "mend that file, or set HF_TOKEN",
            Self::Disk(_) => "make room, or set TOLLGATE_CACHE",
            Self::Damaged(_) | Self::Unexpected(_) => {
                "check HF_ENDPOINT and any proxy, and try again"
            }
            Self::Status(_) | Self::Network(_) => "check the network and try again, which resumes",
        }
    }

    fn is_transient(&self) -> bool {
        match self {
            Self::Status(status) => {
                status.is_server_error() || [408, 429].contains(&status.as_u16())
            }
            Self::RateLimited(wait) => *wait <= LONGEST_RATE_WAIT,
            other => matches!(other, Self::Network(_)),
        }
    }
}

/// One commit of a repository, as the hub describes it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Listing {
    #[serde(rename = "sha")]
    pub commit: String,
    #[serde(rename = "siblings")]
    pub files: Vec<ListedFile>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct ListedFile {
    #[serde(rename = "rfilename")]
    pub name: String,
}

/// It has no `Debug`, which would print the token.
#[derive(Clone)]
pub(crate) struct Client {
    endpoint: String,
    token: Option<String>,
    token_file: Option<PathBuf>,
    is_offline: bool,
    timeout: Duration,
    /// Made at the first request, since it reads the system's certificates.
    agent: OnceLock<Agent>,
}

impl Client {
    /// `variable` gives the environment's values that are not empty.
    pub fn new(variable: &dyn Fn(&str) -> Option<OsString>, user_cache: Option<&Path>) -> Self {
        let text = |name| Some(variable(name)?.to_string_lossy().trim().to_owned());
        let path = |name| variable(name).map(PathBuf::from);
        let home = path("HF_HOME").or_else(|| Some(user_cache?.join("huggingface")));
        let is_on = |value: String| ["1", "on", "yes", "true"].contains(&&*value.to_lowercase());
        let timeout_s = text("HF_HUB_DOWNLOAD_TIMEOUT").and_then(|seconds| seconds.parse().ok());
        let endpoint = text("HF_ENDPOINT").unwrap_or(DEFAULT_ENDPOINT.into());
        let sends_token = !text("HF_HUB_DISABLE_IMPLICIT_TOKEN").is_some_and(is_on);
        let token = text("HF_TOKEN").or_else(|| text("HUGGING_FACE_HUB_TOKEN"));
        let token_file = path("HF_TOKEN_PATH").or_else(|| Some(home?.join("token")));
        Self {
            endpoint: endpoint.trim_end_matches('/').to_owned(),
            token: token.filter(|_| sends_token),
            token_file: token_file.filter(|_| sends_token),
            is_offline: text("HF_HUB_OFFLINE").is_some_and(is_on),
            timeout: Duration::from_secs(timeout_s.unwrap_or(DEFAULT_TIMEOUT_S).into()),
            agent: OnceLock::new(),
        }
    }

    /// The commit that the revision stands for now, and its files.
    pub(super) fn list(&self, Repository { id, revision }: Repository) -> Result<Listing, Failure> {
        let path = format!("/api/models/{id}/revision/{}", segment(revision));
        let body = retry(|| 0, || Ok(self.send(self.get(&path))?.body_mut().read_to_vec()?))?;
        let is_wanted = |listing: &Listing| match is_hash(revision, GIT_DIGITS) {
            true => listing.commit.eq_ignore_ascii_case(revision),
            false => is_hash(&listing.commit, GIT_DIGITS),
        };
        let listing = serde_json::from_slice(&body).ok().filter(is_wanted);
        listing.ok_or(Failure::Unexpected("no list of that revision's files"))
    }

    /// The length and hash that the hub states for the file at `path`.
    pub(super) fn fingerprint(&self, path: &str) -> Result<Fingerprint, Failure> {
        let mut url = self.url(path);
        let origin = self.origin();
        for _ in 0..MAX_REDIRECTS {
            let head = || self.agent().head(&url).config().max_redirects(0).build();
            let response = retry(|| 0, || self.send(head()))?;
            let location = header(&response, "location");
            let linked_tag = header(&response, "x-linked-etag");
            // Storage has ETags of its own, so the hash is the last that the hub itself states.
            let own_path = location.map(|to| to.strip_prefix(origin).unwrap_or(to));
            let own_path = own_path.filter(|to| to.starts_with('/') && !to.starts_with("//"));
            if let (Some(own_path), None) = (own_path, linked_tag) {
                url = format!("{origin}{own_path}");
                continue;
            }
            let tag = linked_tag.or(header(&response, "etag")).unwrap_or_default();
            let hash = tag.trim_start_matches("W/").trim_matches('"').to_lowercase();
            let bytes = match (number(&response, "x-linked-size"), location) {
                (Some(bytes), _) => Some(bytes),
                (None, None) => number(&response, "content-length"),
                // A redirect's length is that of its own body.
                (None, Some(_)) => {
                    number(&retry(|| 0, || self.send(self.agent().head(&url)))?, "content-length")
                }
            };
            return bytes
                .filter(|_| is_hash(&hash, GIT_DIGITS) || is_hash(&hash, 64))
                .map(|bytes| Fingerprint { bytes, hash })
                .ok_or(Failure::Unexpected("no length and hash to check the file by"));
        }
        Err(Failure::Unexpected("too many redirects"))
    }

    /// The first `bytes` of the file at `path`, which has at least so many.
    pub(super) fn prefix(&self, path: &str, bytes: u64) -> Result<Vec<u8>, Failure> {
        let Some(last) = bytes.checked_sub(1) else { return Ok(Vec::new()) };
        let mut prefix = vec![0; bytes as usize];
        let read = || {
            let response = self.send(self.get(path).header("range", format!("bytes=0-{last}")))?;
            response.into_body().into_reader().read_exact(&mut prefix).map_err(broken)
        };
        retry(|| 0, read)?;
        Ok(prefix)
    }

    /// Appends to `partial` until it has all `bytes` of the file at `path`, and tells `progress` its length.
    pub(super) fn resume(
        &self,
        path: &str,
        partial: &File,
        bytes: u64,
        progress: &dyn Fn(u64),
    ) -> Result<(), Failure> {
        let length = || partial.metadata().map_or(0, |status| status.len());
        retry(length, || self.append(path, partial, bytes, progress))
    }

    fn append(
        &self,
        path: &str,
        mut partial: &File,
        bytes: u64,
        progress: &dyn Fn(u64),
    ) -> Result<(), Failure> {
        let mut done = partial.metadata()?.len();
        if done >= bytes {
            return Ok(());
        }
        let response = self.send(self.get(path).header("range", format!("bytes={done}-")))?;
        // A server may ignore the range, and send the whole file.
        if response.status() != StatusCode::PARTIAL_CONTENT {
            partial.set_len(0)?;
            done = 0;
        }
        let mut body = response.into_body().into_reader().take(bytes - done);
        let mut buffer = vec![0; 1 << 18];
        while let read @ 1.. = body.read(&mut buffer).map_err(broken)? {
            partial.write_all(&buffer[..read])?;
            done += read as u64;
            progress(done);
        }
        if done == bytes { Ok(()) } else { Err(broken(io::ErrorKind::UnexpectedEof.into())) }
    }

    fn get(&self, path: &str) -> RequestBuilder<WithoutBody> {
        self.agent().get(self.url(path))
    }

    /// The endpoint without any path.
    fn origin(&self) -> &str {
        let path = self.endpoint.match_indices('/').nth(2);
        path.map_or(&self.endpoint, |(start, _)| &self.endpoint[..start])
    }

    fn url(&self, path: &str) -> String {
        format!("{}{path}", self.endpoint)
    }

    fn send(&self, mut request: RequestBuilder<WithoutBody>) -> Result<Response<Body>, Failure> {
        if self.is_offline {
            return Err(Failure::Offline);
        }
        if let Some(token) = self.token()?.filter(|token| !token.is_empty()) {
            request = request.header("authorization", format!("Bearer {token}"));
        }
        let response = request.header("accept-encoding", "identity").call()?;
        match (response.status(), asked_wait(&response)) {
            (StatusCode::TOO_MANY_REQUESTS, Some(wait)) => Err(Failure::RateLimited(wait)),
            (status, _) if status.as_u16() >= 400 => Err(Failure::Status(status)),
            _ => Ok(response),
        }
    }

    fn token(&self) -> Result<Option<String>, Failure> {
        let (None, Some(file)) = (&self.token, &self.token_file) else {
            return Ok(self.token.clone());
        };
        match fs::read_to_string(file) {
            Ok(token) => Ok(Some(token.trim_start_matches('\u{feff}').trim().to_owned())),
            // A service often cannot look into its home directory at all.
            Err(_) if !file.exists() => Ok(None),
            Err(cause) => Err(Failure::Token(file.clone(), cause)),
        }
    }

    fn agent(&self) -> &Agent {
        self.agent.get_or_init(|| {
            let roots = rustls_native_certs::load_native_certs().certs;
            let roots = roots.iter().map(|root| Certificate::from_der(root).to_owned());
            #[expect(
                deprecated,
                reason = "the rest of the program has ring, and needs no second library"
            )]
            let provider = Arc::new(rustls::crypto::ring::default_provider());
            let tls = TlsConfig::builder()
                .root_certs(RootCerts::new_with_certs(&Vec::from_iter(roots)))
                .unversioned_rustls_crypto_provider(provider);
            Agent::config_builder()
                .tls_config(tls.build())
                .http_status_as_error(false)
                .redirect_auth_headers(RedirectAuthHeaders::SameHost)
                .user_agent(concat!("tollgate/", env!("CARGO_PKG_VERSION")))
                .timeout_connect(Some(self.timeout))
                .timeout_per_read(Some(self.timeout))
                .build()
                .new_agent()
        })
    }
}

fn header<'a>(response: &'a Response<Body>, name: &str) -> Option<&'a str> {
    response.headers().get(name)?.to_str().ok()
}

fn number(response: &Response<Body>, name: &str) -> Option<u64> {
    header(response, name)?.parse().ok()
}

/// Reads `Retry-After`, or else the seconds `t` of a header such as `RateLimit: "api";r=0;t=55`.
fn asked_wait(response: &Response<Body>) -> Option<Duration> {
    let until_reset = || {
        let mut parameters = header(response, "ratelimit")?.split([';', ',']);
        parameters.find_map(|it| it.trim().strip_prefix("t=")?.parse().ok())
    };
    number(response, "retry-after").or_else(until_reset).map(Duration::from_secs)
}

fn broken(cause: io::Error) -> Failure {
    Failure::Network(cause.into())
}

/// Repeats `attempt` after transient failures, until several in a row have not raised `progress`.
fn retry<T>(
    progress: impl Fn() -> u64,
    mut attempt: impl FnMut() -> Result<T, Failure>,
) -> Result<T, Failure> {
    let mut furthest = progress();
    let mut waits = RETRY_WAITS_MS.iter();
    loop {
        let failure = match attempt() {
            Err(failure) if failure.is_transient() => failure,
            result => return result,
        };
        if progress() > furthest {
            furthest = progress();
            waits = RETRY_WAITS_MS.iter();
        }
        let Some(&backoff_ms) = waits.next() else { return Err(failure) };
        if let Failure::RateLimited(wait) = failure {
            crate::progress::note(&failure.to_string());
            std::thread::sleep(wait);
        }
        std::thread::sleep(Duration::from_millis(backoff_ms));
    }
}
