//! What a gateway publishes at /metrics and /readyz.

use std::sync::Arc;

use futures::FutureExt;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use tollgate_client::Client;
use tollgate_party::account;
use tollgate_service::Probes;

use crate::api_keys::ApiKeys;
use crate::books::proofs;
use crate::buyer::Failure;
use crate::openai::{Gateway, Observer};

const NO_SERVER: &str =
    "no server offers the model and answers; one at a private address needs --allow-network";

/// The flags name so many `models`, of which `gateway` may not offer all yet.
pub fn publish(
    probes: &Probes,
    gateway: &Arc<Gateway>,
    models: usize,
    api_keys: ApiKeys,
    client: Client,
) {
    let gauge = |name, help, read: fn(&Gateway) -> f64| {
        let gateway = gateway.clone();
        probes.gauge(name, help, move || read(&gateway));
    };
    gauge("servers", "Servers that offer one of the models and answer", |it| it.servers() as f64);
    let offering = gateway.clone();
    probes.gauge("unserved_models", "Models of which no server answers", move || {
        (models - offering.served_models()) as f64
    });
    gauge("auditors", "Seats for the models' audits", |it| it.auditors().into());
    gauge("requests", "Requests under way", |it| it.requests() as f64);
    probes.gauge(
        "api_keys_faulty",
        "1 while some of the API keys file cannot be used",
        move || u8::from(api_keys.has_problems()).into(),
    );
    gateway.histograms.publish(probes);
    let counted = gateway.clone();
    probes.counter(
        "answers_overturned",
        "Answers bought here that have been overturned",
        move || counted.overturned(),
    );
    let unkept = Gauge::<i64>::default();
    probes.register("unkept_proofs", "Proofs that the books are yet to keep", unkept.clone());
    let books = gateway.books().clone();
    probes.before_scrape(move || {
        let unkept = unkept.clone();
        books.read(proofs::unkept).map(move |count| _ = count.map(|it| unkept.set(it.into())))
    });
    let gateway = gateway.clone();
    probes.ready_when(move || {
        gateway.books().health()?;
        account::readiness(&client)?;
        (gateway.servers() > 0).then_some(()).ok_or(NO_SERVER.to_owned())
    });
}

pub fn count_purchases(probes: &Probes) -> Observer {
    let purchases = Family::<[(&str, &str); 1], Counter>::default();
    probes.register("purchases", "Purchases, by how they ended", purchases.clone());
    // An alert cannot see a counter rise unless it was there, at zero, before.
    purchases.get_or_create(&[("outcome", "cheated")]).inc_by(0);
    Box::new(move |result| {
        let outcome = match result {
            Ok(_) => "bought",
            Err(Failure::Declined(_) | Failure::Spent { .. }) => "declined",
            Err(Failure::Unserved | Failure::JudgeAway | Failure::Unrecorded(_)) => "unserved",
            Err(Failure::NoAuditor | Failure::AuditOverdue { .. } | Failure::Unaudited { .. }) => {
                "unaudited"
            }
            Err(
                Failure::Contradicted
                | Failure::Overturned
                | Failure::Diverged
                | Failure::Challenged { .. },
            ) => "cheated",
        };
        purchases.get_or_create(&[("outcome", outcome)]).inc();
    })
}
