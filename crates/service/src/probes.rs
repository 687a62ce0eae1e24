//! What a node tells those who monitor it.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, RwLock};
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use futures::future::{BoxFuture, join_all};
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, prometheus_text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::{Metric, Registry};

type Counter = Arc<dyn Fn() -> u64 + Send + Sync>;
type Readiness = Box<dyn Fn() -> Result<(), String> + Send + Sync>;
type Refresh = Box<dyn Fn() -> BoxFuture<'static, ()> + Send + Sync>;

/// A scrape matters most when the node is in trouble, so it waits no longer than this for fresh levels.
const REFRESH_WAIT: Duration = Duration::from_secs(2);

/// A node's readiness and metrics. It can be served before the node has started, and filled in as
/// its parts come up. Clones are the same probes.
#[derive(Clone)]
pub struct Probes(Arc<RwLock<Parts>>);

struct Parts {
    readiness: Readiness,
    registry: Registry,
    counters: BTreeMap<String, Counter>,
    refreshes: Vec<Refresh>,
}

impl Default for Probes {
    fn default() -> Self {
        let readiness = Box::new(|| Err("starting".to_owned()));
        let mut registry = Registry::with_prefix("tollgate");
        let build = Family::<_, Gauge>::default();
        build.get_or_create(&[("version", crate::RELEASE)]).set(1);
        registry.register("build_info", "The release that it runs", build);
        Self(Arc::new(
            Parts { readiness, registry, counters: BTreeMap::new(), refreshes: Vec::new() }.into(),
        ))
    }
}

impl Probes {
    /// From now on the node is ready when `readiness` says so. Its error says what it waits for.
    pub fn ready_when(&self, readiness: impl Fn() -> Result<(), String> + Send + Sync + 'static) {
        self.0.write().expect("no holder panics").readiness = Box::new(readiness);
    }

    /// Whether the node is ready, or else what it waits for.
    pub fn readiness(&self) -> Result<(), String> {
        (self.0.read().expect("no holder panics").readiness)()
    }

    /// Publishes `metric` as `tollgate_NAME`.
    pub fn register(&self, name: &str, help: &str, metric: impl Metric) {
        self.0.write().expect("no holder panics").registry.register(name, help, metric);
    }

    /// Publishes a level that is read at each scrape.
    pub fn gauge(&self, name: &str, help: &str, read: impl Fn() -> f64 + Send + Sync + 'static) {
        self.register(name, help, Reading::Gauge(Box::new(read)));
    }

    /// Publishes a running total that is read at each scrape, as `tollgate_NAME_total`.
    pub fn counter(&self, name: &str, help: &str, read: impl Fn() -> u64 + Send + Sync + 'static) {
        let read: Counter = Arc::new(read);
        self.0.write().expect("no holder panics").counters.insert(name.to_owned(), read.clone());
        self.register(name, help, Reading::Counter(read));
    }

    /// Publishes a running total of time that is read at each scrape, as `tollgate_NAME_total`.
    pub fn seconds(&self, name: &str, help: &str, read: impl Fn() -> f64 + Send + Sync + 'static) {
        self.register(name, help, Reading::Seconds(Box::new(read)));
    }

    /// Has each request for `/metrics` first wait for `refresh`, which brings some levels up to date.
    pub fn before_scrape<F: Future<Output = ()> + Send + 'static>(
        &self,
        refresh: impl Fn() -> F + Send + Sync + 'static,
    ) {
        let refresh: Refresh = Box::new(move || Box::pin(refresh()));
        self.0.write().expect("no holder panics").refreshes.push(refresh);
    }

    /// The value of the counter that was published as `name`. Unlike a scrape, it reads no other.
    pub fn total(&self, name: &str) -> Option<u64> {
        self.0.read().expect("no holder panics").counters.get(name).map(|read| read())
    }

    /// What `/metrics` serves.
    pub fn scrape(&self) -> String {
        let mut body = String::new();
        let registry = &self.0.read().expect("no holder panics").registry;
        prometheus_text::encode(&mut body, registry).expect("writing to memory cannot fail");
        body
    }

    /// `/livez`, `/readyz` and `/metrics`.
    pub fn router(&self) -> Router {
        Router::new()
            .route("/livez", get(async || "alive\n"))
            .route("/readyz", get(readyz))
            .route("/metrics", get(metrics))
            .with_state(self.clone())
    }
}

async fn readyz(State(probes): State<Probes>) -> impl IntoResponse {
    match probes.readiness() {
        Ok(()) => (StatusCode::OK, "ready\n".to_owned()),
        Err(why) => (StatusCode::SERVICE_UNAVAILABLE, why + "\n"),
    }
}

async fn metrics(State(probes): State<Probes>) -> impl IntoResponse {
    let refreshes =
        join_all(probes.0.read().expect("no holder panics").refreshes.iter().map(|it| it()));
    _ = tokio::time::timeout(REFRESH_WAIT, refreshes).await;
    ([(CONTENT_TYPE, prometheus_text::CONTENT_TYPE)], probes.scrape())
}

enum Reading {
    Gauge(Box<dyn Fn() -> f64 + Send + Sync>),
    Counter(Counter),
    Seconds(Box<dyn Fn() -> f64 + Send + Sync>),
}

impl EncodeMetric for Reading {
    fn encode(&self, encoder: MetricEncoder) -> fmt::Result {
        match self {
            Self::Gauge(read) => ConstGauge::new(read()).encode(encoder),
            Self::Counter(read) => ConstCounter::new(read()).encode(encoder),
            Self::Seconds(read) => ConstCounter::new(read()).encode(encoder),
        }
    }

    fn metric_type(&self) -> MetricType {
        match self {
            Self::Gauge(_) => MetricType::Gauge,
            Self::Counter(_) | Self::Seconds(_) => MetricType::Counter,
        }
    }
}

impl fmt::Debug for Reading {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.metric_type().fmt(f)
    }
}
