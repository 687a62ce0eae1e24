//! Buying through a `tollgate gateway`, as an OpenAI client does.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::net::SocketAddr;
use std::ops::ControlFlow;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::{BodyExt, Full};
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, RETRY_AFTER};
use hyper::{Request, StatusCode};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::Semaphore;
use tokio::task::{block_in_place, spawn_blocking};
use tokio::time::sleep;
use tollgate_devnet::{Node, Ports, Role, Supervisor};
use tollgate_gateway::buyer::{Bought, Listing};
use tollgate_protocol::{AnswerId, AnswerRef, CertifiedReceipt, PartyKey, Token};

use super::Stage;
use super::files::Files;
use crate::clock::Moment;
use crate::plan::{Member, Ticket, Wish};

const STARTUP_PATIENCE: Duration = Duration::from_secs(600);
/// A gateway takes no more. Purchases beyond these wait here, and their wait counts.
const REQUESTS_AT_ONCE: usize = 1000;
/// Each key file is flushed, and flushes overlap.
const KEYS_AT_ONCE: usize = 32;
/// The wait before a retry, if the gateway names none.
const PAUSE: Duration = Duration::from_millis(500);
const EVENT_START: &str = "data: ";

/// Why a purchase has no answer, in words.
pub enum Failed {
    /// The buyer or the judge caught a lie.
    Rejected(String),
    Unserved(String),
}

/// A gateway on this machine that has every user's key. It ends when this is dropped.
pub struct Gateway {
    stage: Arc<Stage>,
    url: String,
    http: Client<HttpConnector, Full<Bytes>>,
    places: Semaphore,
    _process: (Supervisor, Ports),
}

#[derive(Deserialize)]
struct Completion {
    id: AnswerId,
    receipt: Proof,
}

#[derive(Deserialize)]
struct Proof {
    server: PartyKey,
    tokens: Vec<Token>,
    salt: String,
    signed: Option<String>,
}

/// How a purchase has ended, or how long to wait before it is tried again, and why.
type Reply = ControlFlow<Result<Bought, Failed>, (Duration, String)>;

impl Gateway {
    /// Starts the gateway of the share of users with this `number`, and waits until it is ready.
    pub async fn start(stage: &Arc<Stage>, number: u32, data: &Path) -> Result<Self> {
        let files = Arc::new(Files::create(data, &stage.briefing)?);
        let mut ports = Ports::starting_at(0)?;
        let (api, probes): (SocketAddr, SocketAddr) = (ports.take()?, ports.take()?);
        let program = std::env::current_exe()?.display().to_string();
        let node = Node::new("gateway", Role::Gateway, [&program, "gateway"], data.to_owned())
            .flag("cluster", files.cluster().display())
            .flag("key", files.write_key("gateway", Member::Gateway(number))?.display())
            .flag("api-keys", write_api_keys(&files, stage.plan.workload.users).await?.display())
            .flag("data", data.join("books").display())
            .flag("model", &stage.plan.workload.model)
            .flag("allow-network", "0.0.0.0/0,::/0")
            .flag("listen", api)
            .flag("http", probes);
        let mut supervisor = Supervisor::new(data.join("logs"))?;
        supervisor.start(Node { http: format!("http://{probes}"), ..node })?;
        block_in_place(|| supervisor.wait_ready(STARTUP_PATIENCE))?;

        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        Ok(Self {
            stage: stage.clone(),
            url: format!("http://{api}/v1/completions"),
            http: Client::builder(TokioExecutor::new()).build(connector),
            places: Semaphore::new(REQUESTS_AT_ONCE),
            _process: (supervisor, ports),
        })
    }

    /// Asks for each of `servers` in turn, and retries what an SDK would, but without end. The reason for
    /// the latest retry is left in `setback`.
    pub async fn buy(
        &self,
        wish: &Wish,
        servers: &[Listing],
        first_token: &OnceLock<Moment>,
        setback: &Mutex<Option<String>>,
    ) -> Result<Bought, Failed> {
        // SDKs send no key. One is needed only to foresee the id, to change the server, or to take a broken stream up.
        let is_named = wish.is_contested() || servers.len() > 1 || wish.is_streamed();
        let _place = self.places.acquire().await;
        self.stage.begin_purchase(wish).await;
        for listing in servers.iter().cycle() {
            let (pause, why) = match self.ask(wish, listing.server, is_named, first_token).await {
                Ok(Reply::Break(result)) => return result,
                Ok(Reply::Continue(retry)) => retry,
                Err(error) => {
                    tracing::warn!("a request to the gateway failed: {error:#}");
                    (PAUSE, format!("{error:#}"))
                }
            };
            *setback.lock() = Some(why);
            sleep(pause).await;
        }
        Err(Failed::Unserved("it has no server".to_owned()))
    }

    async fn ask(
        &self,
        wish: &Wish,
        server: PartyKey,
        is_named: bool,
        first_token: &OnceLock<Moment>,
    ) -> Result<Reply> {
        let is_streamed = wish.is_streamed() && first_token.get().is_none();
        let body = json!({
            "model": self.stage.manifest.name,
            "prompt": wish.prompt,
            "max_tokens": wish.task.max_tokens,
            "seed": wish.task.sampling.seed,
            "ignore_eos": true,
            "stream": is_streamed,
            "provider": { "only": [server] },
        });
        let mut request = Request::post(&self.url)
            .header(
                AUTHORIZATION,
                format!("Bearer {}", self.stage.briefing.cast.api_key(wish.user)),
            )
            .header(CONTENT_TYPE, "application/json");
        if is_named {
            request = request.header("idempotency-key", wish.ticket.idempotency_key());
        }
        let response = self.http.request(request.body(body.to_string().into())?).await?;
        let (head, body) = response.into_parts();
        let body = if is_streamed && head.status.is_success() {
            let timed = body.inspect_frame(|frame| {
                if frame.data_ref().is_some_and(|it| it.starts_with(EVENT_START.as_bytes())) {
                    first_token.get_or_init(|| self.stage.clock.now());
                }
            });
            last_chunk(&timed.collect().await?.to_bytes())?
        } else {
            body.collect().await?.to_bytes()
        };
        if head.status.is_success() {
            return Ok(Reply::Break(self.read(&body).await.map_err(|why| {
                Failed::Unserved(format!("the gateway's completion is unsound: {why:#}"))
            })));
        }
        let error = serde_json::from_slice::<Value>(&body)?["error"].take();
        let why = error["message"].to_string();
        let may_pass =
            head.status.is_server_error() || head.status == StatusCode::TOO_MANY_REQUESTS;
        Ok(match error["code"].as_str() {
            Some("overturned" | "rejected") => Reply::Break(Err(Failed::Rejected(why))),
            _ if may_pass => {
                tracing::debug!("retrying a purchase: {why}");
                let seconds =
                    head.headers.get(RETRY_AFTER).and_then(|it| it.to_str().ok()?.parse().ok());
                Reply::Continue((seconds.map_or(PAUSE, Duration::from_secs), why))
            }
            _ => Reply::Break(Err(Failed::Unserved(why))),
        })
    }

    async fn read(&self, completion: &[u8]) -> Result<Bought> {
        let Completion { id, receipt: Proof { server, tokens, salt, signed } } =
            serde_json::from_slice(completion)?;
        let decode = |text| anyhow::Ok(borsh::from_slice::<CertifiedReceipt>(&hex::decode(text)?)?);
        let signed = signed.map(decode).transpose()?;
        let receipt = match &signed {
            Some(signed) => signed.body.clone(),
            None => {
                let view = self.stage.client.answer(AnswerRef::Id(id)).await;
                view.context("the judge has no such answer")?.receipt
            }
        };
        anyhow::ensure!(receipt.id == id, "it has the receipt of another answer");
        Ok(Bought {
            cached_tokens: 0,
            server,
            output: tokens,
            salt: borsh::from_slice(&hex::decode(salt)?)?,
            logprobs: vec![],
            receipt,
            signed,
            audit: None,
        })
    }
}

/// The event that has the receipt, in a stream that has come to its proper end.
fn last_chunk(stream: &Bytes) -> Result<Bytes> {
    let mut events = str::from_utf8(stream)?.lines().filter_map(|it| it.strip_prefix(EVENT_START));
    match (events.next_back(), events.next_back()) {
        (Some("[DONE]"), Some(chunk)) => Ok(stream.slice_ref(chunk.as_bytes())),
        (last, _) => anyhow::bail!("its stream ended with {last:?}"),
    }
}

async fn write_api_keys(files: &Arc<Files>, users: u32) -> Result<PathBuf> {
    let write = async |user: u32| {
        let files = files.clone();
        let api_key = files.cast.api_key(user);
        let write = move || files.write_key(&format!("user-{user}"), Member::User(user));
        let key_file = spawn_blocking(write).await??;
        anyhow::Ok((api_key, json!({"key_file": key_file, "name": Ticket::KEY_NAME})))
    };
    let keys: BTreeMap<_, _> =
        stream::iter(0..users).map(write).buffer_unordered(KEYS_AT_ONCE).try_collect().await?;
    let path = files.path("api-keys.json");
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
    file.write_all(&serde_json::to_vec(&keys)?)?;
    Ok(path)
}
