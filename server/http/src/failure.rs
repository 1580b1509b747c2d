//! Errors as HTTP's clients see them: the protocol's codes, each with a status.

use axum::Json;
use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Serialize;

pub type Result<T, E = Failure> = std::result::Result<T, E>;

#[derive(Debug, Serialize)]
pub struct Failure {
    #[serde(skip)]
    status: StatusCode,
    code: String,
    message: String,
}

impl Failure {
    pub fn new(code: &str, message: impl Into<String>) -> Failure {
        let status = match code {
            "ERR" => StatusCode::UNPROCESSABLE_ENTITY,
            "NOTFOUND" => StatusCode::NOT_FOUND,
            "CONFLICT" => StatusCode::CONFLICT,
            "OVERLOADED" => StatusCode::TOO_MANY_REQUESTS,
            "UNAVAILABLE" => StatusCode::SERVICE_UNAVAILABLE,
            "UNKNOWN" => StatusCode::GATEWAY_TIMEOUT,
            "NOAUTH" | "WRONGPASS" => StatusCode::UNAUTHORIZED,
            "NOPERM" => StatusCode::FORBIDDEN,
            _ => StatusCode::INTERNAL_SERVER_ERROR,
        };
        Failure { status, code: code.into(), message: message.into() }
    }

    /// From a follower's error, whose first word is its code.
    pub fn of_reply(line: &str) -> Failure {
        let (code, message) = line.split_once(' ').unwrap_or((line, ""));
        Failure::new(code, message)
    }

    pub fn not_found(message: impl Into<String>) -> Failure {
        Failure::new("NOTFOUND", message)
    }

    pub fn malformed(message: impl Into<String>) -> Failure {
        Failure::refused(StatusCode::BAD_REQUEST, message)
    }

    /// Bad input that never became a command.
    pub fn refused(status: StatusCode, message: impl Into<String>) -> Failure {
        Failure { status, ..Failure::new("ERR", message) }
    }
}

impl std::fmt::Display for Failure {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{} {}", self.code, self.message)
    }
}

impl std::error::Error for Failure {}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(&self)).into_response();
        if matches!(self.status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) {
            response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from(1));
        }
        response
    }
}

impl From<JsonRejection> for Failure {
    fn from(rejection: JsonRejection) -> Failure {
        match rejection {
            // 422 is kept for commands that the follower refuses.
            JsonRejection::JsonDataError(_) => Failure::malformed(rejection.body_text()),
            _ => Failure::refused(rejection.status(), rejection.body_text()),
        }
    }
}

impl From<PathRejection> for Failure {
    fn from(rejection: PathRejection) -> Failure {
        Failure::malformed(rejection.body_text())
    }
}

impl From<QueryRejection> for Failure {
    fn from(rejection: QueryRejection) -> Failure {
        Failure::malformed(rejection.body_text())
    }
}
