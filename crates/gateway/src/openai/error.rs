//! Errors in the one shape that OpenAI's clients understand.

use std::time::Duration;

use axum::Json;
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use serde_json::{Value, json};
use tollgate_protocol::{AnswerId, Credits, Decline, Refusal};

use crate::api_keys::Denial;
use crate::buyer::{Failure, Unrecorded};
use crate::directory::NoRoute;

/// An order that has gone out may still be claimed.
const PAY_ONCE: &str = "to pay only once, retry with the same Idempotency-Key, or if it had none, \
    at this gateway within 90 minutes";

/// The code for a purchase that is used up.
pub const KEY_REUSED: &str = "idempotency_key_reused";
/// The code for a claim that the judge has refused.
pub const REJECTED: &str = "rejected";
/// The code for a purchase that must be funded anew. No client sees it.
pub const LAPSED: &str = "lapsed";

/// Why a request got no completion.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ApiError {
    pub status: StatusCode,
    pub code: &'static str,
    pub message: String,
    /// The field of the request that is at fault.
    pub param: Option<String>,
    pub retry_after: Option<Duration>,
}

/// What a response that is an error carries, for the log.
#[derive(Clone, Copy)]
pub struct ErrorCode(pub &'static str);

impl ApiError {
    pub fn new(status: StatusCode, code: &'static str, message: impl ToString) -> Self {
        Self { status, code, message: message.to_string(), param: None, retry_after: None }
    }

    /// A 400 that blames one field.
    pub fn bad(param: &str, code: &'static str, message: impl ToString) -> Self {
        Self { param: Some(param.to_owned()), ..Self::new(StatusCode::BAD_REQUEST, code, message) }
    }

    /// A 503 that invites a retry.
    pub fn unavailable(code: &'static str, message: impl ToString) -> Self {
        let error = Self::new(StatusCode::SERVICE_UNAVAILABLE, code, message);
        Self { retry_after: Some(Duration::from_secs(1)), ..error }
    }

    /// A 429 that invites a retry.
    pub fn rate_limited(message: impl ToString) -> Self {
        let error = Self::unavailable("rate_limit_exceeded", message);
        Self { status: StatusCode::TOO_MANY_REQUESTS, ..error }
    }

    /// A 503, for a request that has ordered nothing.
    pub fn stopping() -> Self {
        Self::unavailable("stopping", "the gateway is stopping; try again")
    }

    /// For a client that will not read it.
    pub fn hung_up() -> Self {
        Self::unavailable("unserved", "the client has closed its connection")
    }

    /// A 503, for a request whose earlier try may have an answer that a stalled gateway has yet to let go of.
    pub fn in_doubt() -> Self {
        let message = "another gateway is stalled with an answer that may be this request's; \
            nothing was ordered, so try again";
        Self::unavailable("unserved", message)
    }

    /// A 503, for a sample that is paid for and may have gone to another call.
    pub fn forgotten() -> Self {
        let message = "the gateway's books were restored or replaced under this request, so its answer \
            cannot be sent; it is paid for, and a retry buys another";
        Self::unavailable("no_usage", message)
    }

    /// A 410, for an answer that is paid for and lacks the log-probabilities that its request wants.
    pub fn logprobs_lost(id: AnswerId) -> Self {
        let message = format!(
            "answer {id} is bought, but its log-probabilities are lost; read its text at \
             /v1/answers/{id}/content, or buy it anew, with a new Idempotency-Key if it had one"
        );
        Self::new(StatusCode::GONE, "logprobs_lost", message)
    }

    /// Whether it says that an answer was overturned and refunded before it could be delivered.
    pub fn is_fallen(&self) -> bool {
        self.status == StatusCode::GONE && self.code == "overturned"
    }

    /// What a failed purchase of answer `id` is to an HTTP client.
    pub fn of_purchase(id: AnswerId, failure: &Failure) -> Self {
        let id = match *failure {
            Failure::Challenged { id }
            | Failure::AuditOverdue { id }
            | Failure::Unaudited { id } => id,
            _ => id,
        };
        let about_answer = format!("answer {id}: {failure}");
        match failure {
            Failure::Declined(decline @ Decline::TooLarge(_)) => {
                Self { message: about_answer, ..Self::of_decline(decline) }
            }
            Failure::Declined(decline) => {
                let error = Self::of_decline(decline);
                Self { message: format!("answer {id}: {}; {PAY_ONCE}", error.message), ..error }
            }
            Failure::Unserved | Failure::JudgeAway => {
                Self::unavailable("unserved", format!("{about_answer}; {PAY_ONCE}"))
            }
            Failure::Unrecorded(why) => Self::from(*why).of_retry(id),
            Failure::Contradicted => Self::new(StatusCode::BAD_GATEWAY, "overturned", about_answer),
            Failure::Diverged => Self::new(StatusCode::BAD_GATEWAY, "diverged", about_answer),
            Failure::NoAuditor => Self::unavailable("no_auditor", failure),
            Failure::Challenged { .. } => {
                Self::new(StatusCode::BAD_GATEWAY, "audit_failed", about_answer)
            }
            Failure::AuditOverdue { .. } => Self::new(
                StatusCode::GATEWAY_TIMEOUT,
                "audit_timeout",
                format!("{about_answer}; {PAY_ONCE}"),
            ),
            Failure::Unaudited { .. } => Self::new(StatusCode::GONE, "unaudited", about_answer),
            // Neither is a 409 or a 5xx, which the SDKs would retry with the same key, in vain.
            Failure::Overturned => Self::new(StatusCode::GONE, "overturned", about_answer),
            Failure::Spent { .. } => Self::new(
                StatusCode::UNPROCESSABLE_ENTITY,
                KEY_REUSED,
                format!("{failure}; send a new Idempotency-Key"),
            ),
        }
    }

    /// A 402, for a request that has ordered nothing.
    pub fn unfunded(needed: Credits, available: Option<Credits>) -> Self {
        let lack = match available {
            Some(available) => Decline::Unfunded { needed, available }.to_string(),
            None => format!("this request can cost {needed}, which its API key's payer lacks"),
        };
        let message = format!("{lack}; lower max_tokens, or ask the operator for credits");
        Self::new(StatusCode::PAYMENT_REQUIRED, "insufficient_quota", message)
    }

    /// The same error, for what may be a retry of the purchase of answer `id`.
    pub fn of_retry(self, id: AnswerId) -> Self {
        let earlier =
            format!("if an earlier try has placed an order, it may yet be claimed as answer {id}");
        Self {
            message: format!("{} (nothing was ordered now, but {earlier})", self.message),
            ..self
        }
    }

    /// The same error, for what may be a retry of a request with several choices.
    pub fn of_retried_choices(self) -> Self {
        let note = "nothing was ordered now, and what an earlier try has bought is not counted";
        Self { message: format!("{} ({note})", self.message), ..self }
    }

    /// A server that declines an order can still claim it.
    fn of_decline(decline: &Decline) -> Self {
        let retry_after = decline.retry_after();
        match decline {
            // Its numbers would show a limited key its payer's balance.
            Decline::Unfunded { .. } => {
                Self::unavailable("unserved", "the server found the balance short")
            }
            Decline::Capped { .. } => Self { retry_after, ..Self::rate_limited(decline) },
            Decline::Busy { .. } => {
                Self { retry_after, ..Self::unavailable("overloaded", decline) }
            }
            Decline::TooLarge(_) => {
                Self::new(StatusCode::UNPROCESSABLE_ENTITY, "order_too_large", decline)
            }
            Decline::Refused(
                Refusal::WrongRoot
                | Refusal::Malformed(_)
                | Refusal::BadPayload(_)
                | Refusal::Oversized,
            ) if *decline != Decline::no_auditor() => {
                Self::unavailable(REJECTED, format!("the server's claim is unsound: {decline}"))
            }
            _ => Self::unavailable("unserved", format!("the server declined: {decline}")),
        }
    }

    /// The body of a response, or the data of a stream's last event.
    pub fn body(&self) -> Value {
        let kind = match self.status {
            StatusCode::PAYMENT_REQUIRED => "insufficient_quota",
            StatusCode::TOO_MANY_REQUESTS => "rate_limit_error",
            status if status.is_server_error() => "server_error",
            _ => "invalid_request_error",
        };
        let Self { message, param, code, .. } = self;
        // The outer `type` makes it an error in Anthropic's shape as well.
        let mut body = json!({"type": "error", "error": {"message": message, "type": kind, "param": param, "code": code}});
        // On this code, the agent loop of Anthropic's SDK sends its whole history instead.
        if param.as_deref() == Some("thread") {
            body["error"]["details"] = json!({"error_code": "thread_unsupported_request"});
        }
        body
    }
}

impl From<Denial> for ApiError {
    fn from(denial: Denial) -> Self {
        match denial {
            Denial::Unknown => {
                let message = "the API key is missing or wrong; send `Authorization: Bearer KEY`";
                Self::new(StatusCode::UNAUTHORIZED, "invalid_api_key", message)
            }
            Denial::Suspended => {
                let message = "the gateway's API keys file is faulty, and this key is not in it; tell its operator";
                Self::unavailable("api_keys_unreadable", message)
            }
        }
    }
}

impl From<Unrecorded> for ApiError {
    fn from(why: Unrecorded) -> Self {
        match why {
            Unrecorded::Unavailable => Self::unavailable("no_usage", why),
            Unrecorded::OverLimit | Unrecorded::LimitHeld | Unrecorded::TooShort(_) => {
                Self::rate_limited(why)
            }
            Unrecorded::Denied(denial) => denial.into(),
            Unrecorded::Contested | Unrecorded::UnderWay(_) => Self::unavailable("unserved", why),
            Unrecorded::Lapsed => Self::unavailable(LAPSED, why),
        }
    }
}

impl From<NoRoute> for ApiError {
    fn from(why: NoRoute) -> Self {
        match why {
            NoRoute::NoOffers | NoRoute::Retired | NoRoute::AllShunned | NoRoute::TooDear => {
                Self::unavailable("no_servers", why)
            }
            NoRoute::AllExcluded => Self::bad("provider", "unknown_provider", why),
            NoRoute::NoneNamed | NoRoute::Unknown(_) | NoRoute::Ambiguous(_) => {
                Self::bad("provider.only", "unknown_provider", why)
            }
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(self.body())).into_response();
        if let Some(wait) = self.retry_after {
            // The server chose this number, and must not be able to put a client to sleep.
            let seconds = wait.as_millis().div_ceil(1000).clamp(1, 60) as u64;
            response.headers_mut().insert(RETRY_AFTER, seconds.into());
        }
        if self.status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response.extensions_mut().insert(ErrorCode(self.code));
        response
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// X24. The last seat can go between the gateway's look and the server's.
    #[test]
    fn a_server_that_sees_no_auditor_is_not_said_to_have_made_an_unsound_claim() {
        assert_eq!(ApiError::of_decline(&Decline::no_auditor()).code, "unserved");
        assert_eq!(ApiError::of_decline(&Refusal::malformed("too long").into()).code, "rejected");
    }
}
