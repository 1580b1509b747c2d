//! Errors as HTTP clients see them: the Redis protocol's error codes, each with an HTTP status.

use axum::Json;
use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Serialize;

pub type Result<T, E = ApiError> = std::result::Result<T, E>;

/// A message may quote the client's input, and no budget counts it.
const MAX_MESSAGE_CHARACTERS: usize = 1024;

/// An error response, whose body is `{"code": ..., "message": ...}`.
#[derive(Debug, Serialize)]
pub struct ApiError {
    #[serde(skip)]
    status: StatusCode,
    code: String,
    message: String,
}

impl ApiError {
    /// The code decides the response's status.
    pub fn new(code: &str, message: impl Into<String>) -> ApiError {
        let status = match code {
            "ERR" | "EXECABORT" => StatusCode::UNPROCESSABLE_ENTITY,
            "NOTFOUND" => StatusCode::NOT_FOUND,
            "CONFLICT" => StatusCode::CONFLICT,
            "TRIMMED" => StatusCode::GONE,
            "OVERLOADED" => StatusCode::TOO_MANY_REQUESTS,
            "UNAVAILABLE" => StatusCode::SERVICE_UNAVAILABLE,
            "UNKNOWN" => StatusCode::GATEWAY_TIMEOUT,
            "NOAUTH" | "WRONGPASS" => StatusCode::UNAUTHORIZED,
            "NOPERM" => StatusCode::FORBIDDEN,
            _ => StatusCode::INTERNAL_SERVER_ERROR,
        };
        let message: String = message.into();
        ApiError {
            status,
            code: code.into(),
            message: message.chars().take(MAX_MESSAGE_CHARACTERS).collect(),
        }
    }

    /// Converts a follower's error reply, whose first word is its code.
    pub fn from_reply(line: &str) -> ApiError {
        let (code, message) = line.split_once(' ').unwrap_or((line, ""));
        ApiError::new(code, message)
    }

    pub(crate) fn not_found(message: impl Into<String>) -> ApiError {
        ApiError::new("NOTFOUND", message)
    }

    pub(crate) fn malformed(message: impl Into<String>) -> ApiError {
        ApiError::refused(StatusCode::BAD_REQUEST, message)
    }

    /// Reports bad input that was rejected before it became a command.
    pub fn refused(status: StatusCode, message: impl Into<String>) -> ApiError {
        ApiError { status, ..ApiError::new("ERR", message) }
    }
}

impl std::fmt::Display for ApiError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{} {}", self.code, self.message)
    }
}

impl std::error::Error for ApiError {}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(&self)).into_response();
        if matches!(self.status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) {
            response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from(1));
        }
        response
    }
}

impl From<JsonRejection> for ApiError {
    fn from(rejection: JsonRejection) -> ApiError {
        match rejection {
            // axum would answer 422, which this API keeps for commands that the follower refuses.
            JsonRejection::JsonDataError(_) => ApiError::malformed(rejection.body_text()),
            _ => ApiError::refused(rejection.status(), rejection.body_text()),
        }
    }
}

impl From<PathRejection> for ApiError {
    fn from(rejection: PathRejection) -> ApiError {
        ApiError::malformed(rejection.body_text())
    }
}

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> ApiError {
        ApiError::malformed(rejection.body_text())
    }
}
