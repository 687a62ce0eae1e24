//! Posting a signed event, in the form of Standard Webhooks, which OpenAI's SDKs can verify.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use axum::http::header::{CONTENT_TYPE, HOST};
use axum::http::{Request, StatusCode, Uri};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hyper_util::rt::TokioIo;
use ring::hmac;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tollgate_wire::market::{Dialler, Reach};
use tollgate_wire::{check_secret, read_text};

use super::trust;

const TIMEOUT: Duration = Duration::from_secs(15);
const LEAST_SECRET_BYTES: usize = 24;

/// The hash of a webhook's URL, which may hold a secret.
pub type WebhookId = [u8; 32];

/// An address to post to, and the secret that signs each post.
pub struct Webhook {
    url: Uri,
    host: String,
    key: hmac::Key,
    dialler: Arc<Dialler>,
    tls: Option<TlsConnector>,
    /// The address of its gateway, which named an earlier release's log.
    pub(super) gateway: String,
}

impl Webhook {
    /// Like a server's endpoint, `url` is dialled only at an address that is within `reach`.
    pub fn new(url: Uri, secret_file: &Path, reach: Reach) -> anyhow::Result<Self> {
        let has_user = url.authority().is_some_and(|it| it.as_str().contains('@'));
        let is_http = matches!(url.scheme_str(), Some("http" | "https"));
        ensure!(is_http && !has_user, "--webhook must be http://HOST/PATH or https://HOST/PATH");
        let host = url.host().unwrap_or_default().trim_matches(['[', ']']).to_owned();
        ensure!(
            host.parse().ok().is_none_or(|ip| reach.allows(ip)),
            "--webhook is at {host}, which is not public; name its network with --allow-network"
        );
        let key = read_secret(secret_file).context("cannot use --webhook-secret")?;
        let tls = (url.scheme_str() == Some("https")).then(connector).transpose()?;
        Ok(Self { url, host, key, dialler: Dialler::new(reach), tls, gateway: String::new() })
    }

    /// The same, for the gateway that listens at `address`.
    pub fn of_gateway(self, address: std::net::SocketAddr) -> Self {
        Self { gateway: address.to_string(), ..self }
    }

    pub(super) fn id(&self) -> WebhookId {
        blake3::hash(self.url.to_string().as_bytes()).into()
    }

    /// The path and the query. A URL may have the second without the first.
    fn target(&self) -> String {
        let path = self.url.path();
        self.url.query().map_or(path.to_owned(), |query| format!("{path}?{query}"))
    }

    /// Succeeds at any status of 2xx. No redirect is followed.
    pub(super) async fn post(&self, id: &str, body: String) -> anyhow::Result<()> {
        let now_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
        let request = Request::post(self.target())
            .header(HOST, self.url.authority().map_or("", |it| it.as_str()))
            .header(CONTENT_TYPE, "application/json")
            .header("webhook-id", id)
            .header("webhook-timestamp", now_s)
            .header("webhook-signature", signature(&self.key, id, now_s, &body))
            .body(body)?;
        let exchange = async {
            let socket = self.dialler.clone().dial(self.url.clone()).await?.into_inner();
            match &self.tls {
                Some(tls) => {
                    send(tls.connect(self.host.clone().try_into()?, socket).await?, request).await
                }
                None => send(socket, request).await,
            }
        };
        let status = timeout(TIMEOUT, exchange).await.context("it did not answer in time")??;
        ensure!(status.is_success(), "it answered {status}");
        Ok(())
    }
}

fn read_secret(path: &Path) -> anyhow::Result<hmac::Key> {
    check_secret(path)?;
    let text = read_text(path).with_context(|| path.display().to_string())?;
    let secret = BASE64_STANDARD.decode(text.trim().trim_start_matches("whsec_")).ok();
    let secret = secret.filter(|it| it.len() >= LEAST_SECRET_BYTES).with_context(|| {
        format!("{} must hold what `echo whsec_$(openssl rand -base64 32)` prints", path.display())
    })?;
    Ok(hmac::Key::new(hmac::HMAC_SHA256, &secret))
}

fn signature(key: &hmac::Key, id: &str, at_s: u64, body: &str) -> String {
    let tag = hmac::sign(key, format!("{id}.{at_s}.{body}").as_bytes());
    format!("v1,{}", BASE64_STANDARD.encode(tag))
}

fn connector() -> anyhow::Result<TlsConnector> {
    Ok(Arc::new(trust::client(None).context("cannot use --webhook")?).into())
}

async fn send(
    socket: impl AsyncRead + AsyncWrite + Unpin,
    request: Request<String>,
) -> anyhow::Result<StatusCode> {
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(TokioIo::new(socket)).await?;
    // However the connection ends, the response then resolves.
    let connection = async {
        _ = connection.await;
        std::future::pending().await
    };
    tokio::select! {
        response = sender.send_request(request) => Ok(response?.status()),
        never = connection => never,
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    const SECRET: &str = "whsec_AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8=\n";

    fn webhook(url: &str, secret: &str) -> anyhow::Result<Webhook> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, secret).unwrap();
        std::fs::set_permissions(&file, PermissionsExt::from_mode(0o600)).unwrap();
        Webhook::new(url.parse().unwrap(), file.path(), Reach::default())
    }

    /// Python's `hmac` gave the expected value.
    #[test]
    fn a_signature_covers_the_id_the_time_and_the_body() {
        let key = webhook("http://example.com/hook", SECRET).unwrap().key;
        assert_eq!(
            signature(&key, "evt_1", 1_800_000_000, "{}"),
            "v1,393Tkjg26dtPEiYiHZfFJMMEH2hrvJuWr3ODQmq7SG0="
        );
    }

    #[test]
    fn an_address_or_a_secret_that_cannot_work_is_refused_by_name() {
        let cases = [
            ("ftp://example.com/", SECRET, "--webhook must be"),
            ("http://ann:pass@example.com/", SECRET, "--webhook must be"),
            ("http://10.0.0.1/", SECRET, "--allow-network"),
            ("http://[::1]:80/", SECRET, "--allow-network"),
            ("http://example.com/", "whsec_c2hvcnQ=", "--webhook-secret"),
        ];
        for (url, secret, expected) in cases {
            assert!(webhook(url, secret).err().unwrap().to_string().contains(expected), "{url}");
        }
    }

    #[test]
    fn a_url_with_a_query_and_no_path_is_posted_to_at_its_root() {
        for (rest, target) in [("?token=a", "/?token=a"), ("", "/"), ("/hook?a=b", "/hook?a=b")] {
            let webhook = webhook(&format!("http://example.com{rest}"), SECRET).unwrap();
            assert_eq!(Request::post(webhook.target()).body(()).unwrap().uri(), target);
        }
    }

    #[tokio::test]
    async fn a_name_that_resolves_to_a_private_address_is_not_dialled() {
        let receiver = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://localhost:{}/", receiver.local_addr().unwrap().port());
        assert!(webhook(&url, SECRET).unwrap().post("evt_1", "{}".into()).await.is_err());
        receiver.set_nonblocking(true).unwrap();
        assert!(receiver.accept().is_err());
    }
}
