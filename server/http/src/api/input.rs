//! Extractors for the parts of a request. They wrap axum's extractors, so that bad input gets this API's error format.

use axum::extract::{self, FromRequest, FromRequestParts, Request};
use axum::http::Uri;
use axum::http::request::Parts;
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use super::json_limits;
use super::values::Decimal;
use crate::error::{ApiError, Result};
use crate::gateway::Command;

/// The parameters in a route's path.
pub struct Path<T>(pub T);

/// A body that is a JSON object.
pub struct Body<T>(pub T);

/// A body that is any JSON, kept exactly as it was written.
pub struct RawBody(pub Box<RawValue>);

/// A query string: the route's own parameters `T`, and the options `O` that all reads or all writes share. Any other
/// parameter is refused, since a misspelt `once` or `fresh` would silently give up a guarantee.
pub struct Query<T, O>(pub T, pub O);

/// The query parameters that become options at the end of a command.
pub trait Options: DeserializeOwned {
    const NAMES: &[&str];
    fn add_to(self, command: Command) -> Command;

    /// Takes the query's `name=value` pairs, still encoded.
    fn from_pairs(pairs: &[&str]) -> Result<Self> {
        parse(pairs)
    }
}

/// The parameters of a route that has none of its own.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NoParameters {}

/// The parameters of a batch and of a plan.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Atomicity {
    #[serde(default)]
    pub atomic: bool,
}

#[derive(Deserialize)]
pub struct ReadOptions {
    session: Option<String>,
    max_age_ms: Option<Decimal>,
    #[serde(default)]
    fresh: bool,
    priority: Option<Decimal>,
    timeout_ms: Option<Decimal>,
}

#[derive(Deserialize)]
pub struct WriteOptions {
    session: Option<String>,
    /// Serde would turn each byte that is not UTF-8 into the same character, and so different keys into one.
    #[serde(skip)]
    once: Option<Vec<u8>>,
    priority: Option<Decimal>,
    timeout_ms: Option<Decimal>,
}

/// The options of a route that takes none.
#[derive(Deserialize)]
pub struct NoOptions {}

impl Options for NoOptions {
    const NAMES: &[&str] = &[];

    fn add_to(self, command: Command) -> Command {
        command
    }
}

impl Options for ReadOptions {
    const NAMES: &[&str] = &["session", "max_age_ms", "fresh", "priority", "timeout_ms"];

    fn add_to(self, command: Command) -> Command {
        let command = command.option("SESSION", self.session).option("MAXAGE", self.max_age_ms);
        let command = command.option("PRIORITY", self.priority).option("TIMEOUT", self.timeout_ms);
        if self.fresh { command.word("FRESH") } else { command }
    }
}

impl Options for WriteOptions {
    const NAMES: &[&str] = &["session", "once", "priority", "timeout_ms"];

    fn add_to(self, command: Command) -> Command {
        let command = command.option("SESSION", self.session).option("ONCE", self.once);
        command.option("PRIORITY", self.priority).option("TIMEOUT", self.timeout_ms)
    }

    fn from_pairs(pairs: &[&str]) -> Result<Self> {
        let mut keys = pairs.iter().filter_map(|pair| pair.strip_prefix("once"));
        let decode =
            |rest: &str| percent_decode_str(&rest.get(1..).unwrap_or("").replace('+', " ")).collect();
        let once = keys.next().map(decode);
        if keys.next().is_some() {
            return Err(ApiError::malformed("the query has `once` twice"));
        }
        Ok(WriteOptions { once, ..parse(pairs)? })
    }
}

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self> {
        Ok(Path(extract::Path::from_request_parts(parts, state).await?.0))
    }
}

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Body<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> Result<Self> {
        let RawBody(json) = RawBody::from_request(request, state).await?;
        parse_object(json.get(), usize::MAX).map(Body)
    }
}

/// Parses valid JSON, which must be an object. `T` must keep unparsed whatever is nested deeper than `max_depth`.
pub fn parse_object<T: DeserializeOwned>(json: &str, max_depth: usize) -> Result<T> {
    // Serde would also accept an array, and take its elements for the fields in order.
    if !json.starts_with('{') {
        return Err(ApiError::malformed("the body, and each write in it, must be a JSON object"));
    }
    json_limits::check(json, max_depth)?;
    Ok(axum::Json::from_bytes(json.as_bytes())?.0)
}

impl<S: Send + Sync> FromRequest<S> for RawBody {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> Result<Self> {
        Ok(RawBody(axum::Json::from_request(request, state).await?.0))
    }
}

impl<T: DeserializeOwned, O: Options, S: Sync> FromRequestParts<S> for Query<T, O> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        let is_option = |pair: &&str| pair.split('=').next().is_some_and(|name| O::NAMES.contains(&name));
        let (options, own): (Vec<_>, _) = parts.uri.query().unwrap_or("").split('&').partition(is_option);
        Ok(Query(parse(&own)?, O::from_pairs(&options)?))
    }
}

fn parse<T: DeserializeOwned>(pairs: &[&str]) -> Result<T> {
    let uri = Uri::try_from(format!("/?{}", pairs.join("&")));
    let uri = uri.map_err(|error| ApiError::malformed(error.to_string()))?;
    Ok(extract::Query::try_from_uri(&uri)?.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_once_key_keeps_its_bytes() {
        let key = |pairs| WriteOptions::from_pairs(pairs).ok().map(|options| options.once);
        assert_eq!(key(&["once=%80%ff=a+b%2B", "priority=1"]), Some(Some(b"\x80\xff=a b+".to_vec())));
        assert_eq!(key(&["once"]), Some(Some(Vec::new())));
        assert_eq!(key(&["once=a", "once=b"]), None);
    }
}
