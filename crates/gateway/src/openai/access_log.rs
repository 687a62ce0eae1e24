//! One log line for each request, and the histograms of those that have bought something. Neither has any of its text.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{MatchedPath, Request};
use axum::http::{HeaderMap, Method};
use axum::response::Response;
use parking_lot::Mutex;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use tokio::time::Instant;
use tollgate_protocol::{AnswerId, Credits, PartyKey};
use tollgate_service::Probes;

use super::error::ErrorCode;
use super::headers::REQUEST_ID;
use crate::buyer::Bought;

/// The status of a request whose client left before it had one, as at nginx.
const HUNG_UP: u16 = 499;

type ByModel = Family<[(&'static str, String); 1], Histogram, fn() -> Histogram>;

/// Clones are the same histograms.
#[derive(Clone)]
pub struct Histograms {
    first_token: ByModel,
    whole: ByModel,
    prompt_tokens: ByModel,
    completion_tokens: ByModel,
}

impl Histograms {
    pub fn new<'a>(models: impl Iterator<Item = &'a str>) -> Self {
        let seconds = || {
            ByModel::new_with_constructor(|| Histogram::new(exponential_buckets(0.004, 2.0, 18)))
        };
        let tokens =
            || ByModel::new_with_constructor(|| Histogram::new(exponential_buckets(1.0, 2.0, 18)));
        let all = Self {
            first_token: seconds(),
            whole: seconds(),
            prompt_tokens: tokens(),
            completion_tokens: tokens(),
        };
        models.for_each(|model| all.add_model(model));
        all
    }

    /// Has the series of `model` exist before its first request.
    pub fn add_model(&self, model: &str) {
        self.each().iter().for_each(|it| drop(it.get_or_create(&[("model", model.to_owned())])));
    }

    fn each(&self) -> [&ByModel; 4] {
        [&self.first_token, &self.whole, &self.prompt_tokens, &self.completion_tokens]
    }

    pub fn publish(&self, probes: &Probes) {
        let described = [
            ("first_token_seconds", "From a streamed request to its first token"),
            ("request_seconds", "From a request to the end of its last answer"),
            ("request_prompt_tokens", "Tokens in a request's prompts"),
            ("request_completion_tokens", "Tokens in a request's answers"),
        ];
        for ((name, help), histogram) in described.into_iter().zip(self.each()) {
            probes.register(name, help, histogram.clone());
        }
    }
}

/// One request's line. It is written once the request and all its purchases have dropped it.
pub struct Entry {
    histograms: Histograms,
    pub arrived: Instant,
    method: Method,
    /// With no ids in it, and so nothing that a client has written.
    route: Option<MatchedPath>,
    request_id: String,
    trace_id: Option<String>,
    facts: Mutex<Facts>,
}

#[derive(Default)]
struct Facts {
    status: Option<u16>,
    error: Option<&'static str>,
    key_name: Option<String>,
    model: Option<String>,
    first_token_after: Option<Duration>,
    /// The first that was bought, and its server.
    answer: Option<(AnswerId, PartyKey)>,
    prompt_tokens: u32,
    cached_tokens: u32,
    completion_tokens: u32,
    credits: u64,
}

/// Gives a request its [`Entry`], unless it is a probe.
pub fn begin(histograms: &Histograms, request: &mut Request) -> Option<Arc<Entry>> {
    if request.uri().path() == "/health" {
        return None;
    }
    let headers = request.headers();
    let entry = Arc::new(Entry {
        histograms: histograms.clone(),
        arrived: Instant::now(),
        method: request.method().clone(),
        route: request.extensions().get().cloned(),
        request_id: text(headers, REQUEST_ID).unwrap_or_default().to_owned(),
        trace_id: text(headers, "traceparent").and_then(trace_id).map(str::to_owned),
        facts: Mutex::default(),
    });
    request.extensions_mut().insert(entry.clone());
    Some(entry)
}

fn text<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok()
}

/// The second field of a W3C `traceparent`.
fn trace_id(parent: &str) -> Option<&str> {
    parent
        .split('-')
        .nth(1)
        .filter(|id| id.len() == 32 && id.bytes().all(|it| it.is_ascii_hexdigit()))
}

impl Entry {
    pub fn note_response(&self, response: &Response) {
        self.facts.lock().status = Some(response.status().as_u16());
        response.extensions().get::<ErrorCode>().inspect(|code| self.note_error(code.0));
    }

    pub fn note_key(&self, name: &str) {
        self.facts.lock().key_name = Some(name.to_owned());
    }

    /// It must be one that the gateway offers.
    pub fn note_model(&self, name: &str) {
        self.facts.lock().model = Some(name.to_owned());
    }

    pub fn note_first_token(&self) {
        self.facts.lock().first_token_after = Some(self.arrived.elapsed());
    }

    pub fn note_error(&self, code: &'static str) {
        self.facts.lock().error = Some(code);
    }

    pub fn note_answer(&self, bought: &Bought, prompt_tokens: u32, cost: Credits) {
        let mut facts = self.facts.lock();
        facts.answer.get_or_insert((bought.receipt.id, bought.server));
        facts.prompt_tokens += prompt_tokens;
        facts.cached_tokens += bought.cached_tokens;
        facts.completion_tokens += bought.receipt.output_len;
        facts.credits = facts.credits.saturating_add(cost.0);
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let (took, facts) = (self.arrived.elapsed(), self.facts.get_mut());
        let if_bought = |count: u64| facts.answer.map(|_| count);
        tracing::info!(
            request_id = self.request_id,
            trace_id = self.trace_id,
            method = format_args!("{:.8}", self.method.as_str()),
            route = self.route.as_ref().map(MatchedPath::as_str),
            status = facts.status.unwrap_or(HUNG_UP),
            error = facts.error,
            key_name = facts.key_name,
            model = facts.model,
            first_token_ms = facts.first_token_after.map(|it| it.as_millis() as u64),
            ms = took.as_millis() as u64,
            answer = facts.answer.map(|it| display(it.0)),
            server = facts.answer.map(|it| display(it.1)),
            prompt_tokens = if_bought(facts.prompt_tokens.into()),
            cached_tokens = if_bought(facts.cached_tokens.into()),
            completion_tokens = if_bought(facts.completion_tokens.into()),
            cost = if_bought(facts.credits),
            "request"
        );
        let Some(model) = facts.model.take().filter(|_| facts.answer.is_some()) else { return };
        let labels = [("model", model)];
        let values = [
            facts.first_token_after.map(|it| it.as_secs_f64()),
            Some(took.as_secs_f64()),
            Some(facts.prompt_tokens.into()),
            Some(facts.completion_tokens.into()),
        ];
        for (histogram, value) in self.histograms.each().into_iter().zip(values) {
            value.inspect(|&value| histogram.get_or_create(&labels).observe(value));
        }
    }
}
