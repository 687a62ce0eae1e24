//! One request's view of the archive, and how a request fails.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde_json::{Value, json};
use tokio::time::timeout;
use tollgate_archive::{Answer, Archive, Party};
use tollgate_protocol::{AnswerNo, AnswerRef, LogTime, Manifest};

use crate::state::Explorer;

/// The rows in a page of any list.
pub const PAGE_ROWS: u32 = 25;
/// How long a request waits for its turn to read.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);

pub type Result<T> = std::result::Result<T, Failure>;
pub type Reply = Result<Json<Value>>;
pub type State = axum::extract::State<Arc<Explorer>>;

/// An error for a person to read, in the gateway's shape so that pages handle both alike.
pub struct Failure(pub StatusCode, pub &'static str);

/// The archive as it is for one request, all of whose reads agree with each other.
pub struct View {
    pub explorer: Arc<Explorer>,
    pub archive: Archive,
    pub models: Vec<Manifest>,
}

/// Gives `read` its turn at the archive. That is opened afresh, since its mirror may have replaced it.
pub async fn read<T: Send + 'static>(
    explorer: State,
    read: impl FnOnce(&View) -> Result<T> + Send + 'static,
) -> Result<T> {
    let busy = Failure(StatusCode::SERVICE_UNAVAILABLE, "The explorer is busy. Try again shortly.");
    let turn = explorer.readers.clone().acquire_owned();
    let turn = timeout(QUEUE_TIMEOUT, turn).await.map_err(|_| busy)?;
    let reading = tokio::task::spawn_blocking(move || {
        let _turn = turn;
        let archive = Archive::open(&explorer.config.mirror)?;
        read(&View { models: archive.models()?, archive, explorer: explorer.0 })
    });
    reading.await.map_err(|_| Failure::DAMAGED)?
}

impl View {
    /// The answer with this id or number.
    pub fn answer(&self, name: &str) -> Result<Answer> {
        let by_number = |_| name.parse().map(|number| AnswerRef::No(AnswerNo(number)));
        let name = name.parse().map(AnswerRef::Id).or_else(by_number).map_err(|_| {
            Failure::missing("Name an answer by its number, or by its id of 64 hexadecimal digits.")
        })?;
        let uncopied = &self.archive.head.uncopied;
        let may_be_uncopied = match name {
            AnswerRef::No(number) => uncopied.contains(&number.0),
            AnswerRef::Id(_) => !uncopied.is_empty(),
        };
        self.archive.answer(name)?.ok_or(Failure::missing(if may_be_uncopied {
            "The mirror is still copying old answers from a snapshot. This may be one of them."
        } else {
            "The mirror has verified no such claim. A new one takes a second or two to show."
        }))
    }

    pub fn manifest(&self, answer: &Answer) -> Result<&Manifest> {
        self.models.get(answer.model).ok_or(Failure::DAMAGED)
    }

    pub fn party(&self, party: &Party) -> Value {
        let name = party.name.as_ref().or_else(|| self.explorer.config.watchers.get(&party.key));
        json!({"key": party.key, "name": name})
    }

    /// A log time, with what the judge's wall clock read then if that is known.
    pub fn time(&self, at: impl Into<Option<LogTime>>) -> Result<Value> {
        let Some(at) = at.into() else { return Ok(Value::Null) };
        Ok(json!({"log_ms": at, "unix_ms": self.archive.unix_ms(at)?}))
    }
}

/// Cuts `items`, of which one more than a page was asked for, and says where the next page begins.
pub fn cut_page<T, K>(items: &mut Vec<T>, key: impl Fn(&T) -> K) -> Option<K> {
    let has_more = items.len() > PAGE_ROWS as usize;
    items.truncate(PAGE_ROWS as usize);
    items.last().filter(|_| has_more).map(key)
}

impl Failure {
    pub const DAMAGED: Self =
        Self(StatusCode::INTERNAL_SERVER_ERROR, "The mirror's archive cannot be read.");

    pub const BAD_PAGE: Self =
        Self(StatusCode::BAD_REQUEST, "Name a page by the `next` of the page before it.");

    pub fn missing(why: &'static str) -> Self {
        Self(StatusCode::NOT_FOUND, why)
    }
}

impl From<tollgate_archive::Error> for Failure {
    fn from(error: tollgate_archive::Error) -> Self {
        if let tollgate_archive::Error::Absent = error {
            return Self(StatusCode::SERVICE_UNAVAILABLE, "The mirror has no archive yet.");
        }
        tracing::warn!("{error}");
        Self::DAMAGED
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (self.0, Json(json!({"error": {"message": self.1}}))).into_response()
    }
}
