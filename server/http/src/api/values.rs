//! The values that JSON has no good type for. They are checked only so far as keeps one from passing for
//! a keyword; what they may be is the follower's to say.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use liana_model::name;
use serde::{Deserialize, Deserializer, Serialize};

use crate::failure::{Failure, Result};

/// An id, a time or a version. It is a string, since JavaScript would round a number.
#[derive(Clone, Deserialize, Serialize)]
#[serde(try_from = "String")]
pub struct Decimal(String);

/// Of a type or a region.
#[derive(Deserialize, Serialize)]
#[serde(try_from = "String")]
pub struct Name(String);

/// How bytes are sent: as text if they are UTF-8, which is the usual case and the readable one.
#[derive(Serialize)]
pub enum Data {
    #[serde(rename = "data")]
    Text(String),
    #[serde(rename = "data_base64")]
    Base64(String),
}

impl TryFrom<String> for Decimal {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Decimal, Self::Error> {
        let valid = (1..=19).contains(&text.len()) && text.bytes().all(|byte| byte.is_ascii_digit());
        valid.then_some(Decimal(text)).ok_or("expected a string of 1 to 19 digits")
    }
}

impl From<u64> for Decimal {
    fn from(number: u64) -> Decimal {
        Decimal(number.to_string())
    }
}

impl std::fmt::Display for Decimal {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

impl AsRef<[u8]> for Decimal {
    fn as_ref(&self) -> &[u8] {
        self.0.as_bytes()
    }
}

impl TryFrom<String> for Name {
    type Error = String;

    fn try_from(text: String) -> Result<Name, String> {
        let valid = name::parse(text.as_bytes()).is_some();
        valid.then_some(Name(text)).ok_or_else(|| format!("expected {}", name::RULE))
    }
}

impl AsRef<[u8]> for Name {
    fn as_ref(&self) -> &[u8] {
        self.0.as_bytes()
    }
}

impl From<Vec<u8>> for Data {
    fn from(bytes: Vec<u8>) -> Data {
        String::from_utf8(bytes)
            .map_or_else(|error| Data::Base64(BASE64_STANDARD.encode(error.as_bytes())), Data::Text)
    }
}

/// The bytes that a body gives, in either form.
pub fn bytes(text: Option<String>, base64: Option<String>) -> Result<Option<Vec<u8>>> {
    match (text, base64) {
        (Some(_), Some(_)) => Err(Failure::malformed("give data or data_base64, not both")),
        (text, None) => Ok(text.map(String::into_bytes)),
        (None, Some(base64)) => BASE64_STANDARD
            .decode(base64)
            .map(Some)
            .map_err(|error| Failure::malformed(format!("data_base64 is not base64: {error}"))),
    }
}

/// For a field that may be left out, but may not be null.
pub fn given<'de, T: Deserialize<'de>, D: Deserializer<'de>>(field: D) -> Result<Option<T>, D::Error> {
    T::deserialize(field).map(Some)
}

/// JSON does not tell `10` from `10.0`.
pub fn whole<'de, D: Deserializer<'de>>(field: D) -> Result<u64, D::Error> {
    let number = serde_json::Number::deserialize(field)?;
    let float = number.as_f64().filter(|float| *float >= 0.0 && float.fract() == 0.0);
    let whole = number.as_u64().or(float.map(|float| float as u64));
    whole.ok_or_else(|| serde::de::Error::custom("expected a whole number, 0 or more"))
}
