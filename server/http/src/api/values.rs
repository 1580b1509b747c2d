//! The values for which JSON has no good type.
//!
//! They are validated here only enough that a value cannot be mistaken for one of a command's keywords. The follower
//! does the rest of the validation.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use liana_model::name;
use serde::{Deserialize, Deserializer, Serialize};

use crate::error::{ApiError, Result};

/// An id, a time or a version. It is a string, since JavaScript would round a number.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
#[serde(try_from = "String")]
pub struct Decimal(String);

/// What an increment adds. It is a [`Decimal`] that may have a minus sign.
#[derive(Deserialize)]
#[serde(try_from = "String")]
pub struct Delta(String);

/// The name of a type or a region.
#[derive(Deserialize, Serialize)]
#[serde(try_from = "String")]
pub struct Name(String);

/// Bytes in a response: text if they are UTF-8, which is usual and readable, and otherwise base64.
#[derive(Serialize)]
pub enum Data {
    #[serde(rename = "data")]
    Text(String),
    #[serde(rename = "data_base64")]
    Base64(String),
}

impl Decimal {
    pub fn largest() -> Decimal {
        Decimal(i64::MAX.to_string())
    }
}

impl TryFrom<String> for Decimal {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Decimal, Self::Error> {
        let valid = (1..=19).contains(&text.len()) && text.bytes().all(|byte| byte.is_ascii_digit());
        if valid { Ok(Decimal(text)) } else { Err("expected a string of 1 to 19 digits") }
    }
}

impl TryFrom<String> for Delta {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Delta, Self::Error> {
        Decimal::try_from(text.strip_prefix('-').unwrap_or(&text).to_owned()).map(|_| Delta(text))
    }
}

impl AsRef<[u8]> for Delta {
    fn as_ref(&self) -> &[u8] {
        self.0.as_bytes()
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
        if valid { Ok(Name(text)) } else { Err(format!("expected {}", name::RULE)) }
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

/// Decodes a body's `data` or `data_base64` field.
pub fn bytes(text: Option<String>, base64: Option<String>) -> Result<Option<Vec<u8>>> {
    match (text, base64) {
        (Some(_), Some(_)) => Err(ApiError::malformed("give data or data_base64, not both")),
        (text, None) => Ok(text.map(String::into_bytes)),
        (None, Some(base64)) => BASE64_STANDARD
            .decode(base64)
            .map(Some)
            .map_err(|error| ApiError::malformed(format!("data_base64 is not base64: {error}"))),
    }
}

/// Deserializes a field that may be left out, but may not be null.
pub fn not_null<'de, T: Deserialize<'de>, D: Deserializer<'de>>(field: D) -> Result<Option<T>, D::Error> {
    T::deserialize(field).map(Some)
}

/// Deserializes a whole number. JSON does not distinguish `10` from `10.0`, so both are accepted.
pub fn whole_number<'de, D: Deserializer<'de>>(field: D) -> Result<u64, D::Error> {
    let number = serde_json::Number::deserialize(field)?;
    let float = number.as_f64().filter(|float| *float >= 0.0 && float.fract() == 0.0);
    let integer = number.as_u64().or(float.map(|float| float as u64));
    integer.ok_or_else(|| serde::de::Error::custom("expected a whole number, 0 or more"))
}

/// Deserializes a [whole number](whole_number) that may be left out.
pub fn optional_number<'de, D: Deserializer<'de>>(field: D) -> Result<Option<Decimal>, D::Error> {
    whole_number(field).map(|number| Some(number.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_whole_number_with_a_decimal_point_is_read_exactly() {
        let read = |text| whole_number(&mut serde_json::Deserializer::from_str(text)).ok();
        assert_eq!(read("2145659921270385.0"), Some(2_145_659_921_270_385));
        assert_eq!(read("2145659921270385.5"), None);
    }
}
