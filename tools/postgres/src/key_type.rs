//! The column types whose values can be keys.
//!
//! An id is made from a key's text, so equal values must be printed alike. That rules out `citext`, floating point, and a
//! `numeric` with a fraction: a foreign key could then get another id than the row that it refers to.

use std::sync::LazyLock;

use pg_walstream::quote_literal;
use regex_lite::Regex;

#[derive(Clone, Copy)]
pub enum KeyType {
    Integer,
    Uuid,
    Text,
    /// `char(n)`, which is printed with padding that is no part of the key.
    Padded,
    Bytes,
}

impl KeyType {
    /// Takes the name of the function that prints the column, which a domain shares with its base type.
    pub fn of(output_function: &str, type_modifier: i32) -> Option<KeyType> {
        // The modifier of a `numeric` has its scale, plus 4, in the low half.
        let has_no_fraction = type_modifier & 0xffff == 4;
        match output_function {
            "int2out" | "int4out" | "int8out" => Some(KeyType::Integer),
            "numeric_out" if has_no_fraction => Some(KeyType::Integer),
            "uuid_out" => Some(KeyType::Uuid),
            "textout" | "varcharout" => Some(KeyType::Text),
            "bpcharout" => Some(KeyType::Padded),
            "byteaout" => Some(KeyType::Bytes),
            _ => None,
        }
    }

    /// Writes a key in SQL. Returns `None` if the column cannot hold it, as when its id space once had another column.
    pub fn literal(self, key: &str) -> Option<String> {
        static FORMS: LazyLock<[Regex; 3]> = LazyLock::new(|| {
            [r"^-?\d+$", r"^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$", r"^\\x([0-9a-f]{2})*$"]
                .map(|form| Regex::new(form).expect("the pattern is valid"))
        });
        let [integer, uuid, bytes] = &*FORMS;
        let sql_type = match self {
            KeyType::Integer => return integer.is_match(key).then(|| key.to_owned()),
            KeyType::Uuid => uuid.is_match(key).then_some("uuid")?,
            KeyType::Text => "text",
            KeyType::Padded => "bpchar",
            KeyType::Bytes => bytes.is_match(key).then_some("bytea")?,
        };
        Some(format!("{}::{sql_type}", quote_literal(key).ok()?))
    }
}
