//! Converts a column's value from the text that PostgreSQL prints into JSON.

use std::str::FromStr;

use serde::Serialize;
use serde_json::value::RawValue;

use super::time::{advice, to_iso_8601};

/// PostgreSQL's own limit on an array's dimensions.
const MAX_DIMENSIONS: usize = 6;

/// The SQL types, grouped by how their values are written in JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub enum ColumnType {
    /// Becomes a string. Every type that is not listed here is treated as text.
    Text,
    /// Becomes a number.
    Integer,
    /// Becomes a number with all of its digits. JSON has no `NaN` or infinity, so those become strings.
    Number,
    /// Becomes `true` or `false`.
    Boolean,
    /// Is embedded as it is.
    Json,
    /// Becomes a string in ISO 8601.
    Timestamp,
    /// Becomes an array.
    Array(ArrayType),
    /// Becomes an array too, but is printed with only spaces between its elements.
    Vector(Box<ColumnType>),
}

/// The elements of an array, which may be arrays themselves if their type is a domain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(transparent)]
pub struct ArrayType {
    element: Box<ColumnType>,
    /// It does not show in the JSON, so it is no part of a copied table's fingerprint.
    #[serde(skip)]
    delimiter: char,
}

impl ColumnType {
    /// An array that is printed with this delimiter. Of the built-in types, only `box` has another than the comma.
    pub fn array(element: ColumnType, delimiter: char) -> ColumnType {
        ColumnType::Array(ArrayType { element: Box::new(element), delimiter })
    }

    /// Returns the JSON text of a value that is not null, or the reason why the value is not of this type.
    pub fn to_json(&self, text: &str) -> Result<String, String> {
        let invalid = |what: &str| format!("'{text:.40}' is not {what}");
        match self {
            ColumnType::Text => Ok(quote(text)),
            ColumnType::Integer => {
                text.parse::<i128>().map(|number| number.to_string()).map_err(|_| invalid("a whole number"))
            }
            ColumnType::Number if matches!(text, "NaN" | "Infinity" | "-Infinity") => Ok(quote(text)),
            ColumnType::Number if text.parse::<f64>().is_ok() && is_json(text) => Ok(text.to_owned()),
            ColumnType::Number => Err(invalid("a number")),
            ColumnType::Boolean => match text.to_ascii_lowercase().as_str() {
                "t" | "true" | "1" => Ok("true".to_owned()),
                "f" | "false" | "0" => Ok("false".to_owned()),
                _ => Err(invalid("a boolean")),
            },
            ColumnType::Json if is_json(text) => Ok(text.trim().to_owned()),
            ColumnType::Json => Err(invalid("JSON")),
            ColumnType::Timestamp if text.ends_with("infinity") || text.ends_with(" BC") => Ok(quote(text)),
            ColumnType::Timestamp => {
                to_iso_8601(text).map(|iso| quote(&iso)).ok_or_else(|| invalid("a timestamp") + advice(text))
            }
            ColumnType::Array(array) => {
                array_to_json(array, text).ok_or_else(|| invalid("an array of its column's type"))
            }
            ColumnType::Vector(element) => {
                let items = text.split_whitespace().map(|item| element.to_json(item));
                Ok(format!("[{}]", items.collect::<Result<Vec<_>, _>>()?.join(",")))
            }
        }
    }
}

impl FromStr for ColumnType {
    type Err = String;

    fn from_str(name: &str) -> Result<ColumnType, String> {
        let element = match name.trim_end_matches("[]") {
            "text" => ColumnType::Text,
            "integer" => ColumnType::Integer,
            "number" => ColumnType::Number,
            "boolean" => ColumnType::Boolean,
            "json" => ColumnType::Json,
            "timestamp" => ColumnType::Timestamp,
            _ => {
                return Err(format!(
                    "'{name}' is not one of text, integer, number, boolean, json and timestamp, with [] for an array"
                ));
            }
        };
        if name.ends_with("[]") { Ok(ColumnType::array(element, ',')) } else { Ok(element) }
    }
}

fn quote(text: &str) -> String {
    serde_json::to_string(text).expect("a string is valid JSON")
}

fn is_json(text: &str) -> bool {
    serde_json::from_str::<&RawValue>(text).is_ok()
}

/// Converts an array such as `{{a,"b c"},{NULL,d}}`.
fn array_to_json(array: &ArrayType, text: &str) -> Option<String> {
    // An array whose indexes do not start at 1 begins with its bounds, as in `[0:1]={a,b}`.
    let mut rest = if text.starts_with('[') { text.split_once('=')?.1 } else { text };
    let json = take_array(array, &mut rest, 1)?;
    if rest.is_empty() { Some(json) } else { None }
}

fn take_array(array: &ArrayType, rest: &mut &str, dimension: usize) -> Option<String> {
    if dimension > MAX_DIMENSIONS {
        return None;
    }
    let ArrayType { element, delimiter } = array;
    *rest = rest.strip_prefix('{')?;
    let mut items = Vec::new();
    while !rest.starts_with('}') {
        if !items.is_empty() {
            *rest = rest.strip_prefix(*delimiter)?;
        }
        if rest.starts_with('{') {
            items.push(take_array(array, rest, dimension + 1)?);
        } else if rest.starts_with('"') {
            items.push(element.to_json(&take_quoted(rest)?).ok()?);
        } else {
            let (text, after) = rest.split_at(rest.find([*delimiter, '}'])?);
            *rest = after;
            items.push(if text == "NULL" { "null".to_owned() } else { element.to_json(text).ok()? });
        }
    }
    *rest = &rest[1..];
    Some(format!("[{}]", items.join(",")))
}

fn take_quoted(rest: &mut &str) -> Option<String> {
    let mut text = String::new();
    let mut characters = rest[1..].chars();
    loop {
        match characters.next()? {
            '"' => break,
            '\\' => text.push(characters.next()?),
            character => text.push(character),
        }
    }
    *rest = characters.as_str();
    Some(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn convert(type_name: &str, text: &str) -> Result<String, String> {
        type_name.parse::<ColumnType>()?.to_json(text)
    }

    #[test]
    fn values_keep_their_types_and_all_their_digits() {
        for (type_name, text, json) in [
            ("text", "say \"30\"", r#""say \"30\"""#),
            ("integer", "-9223372036854775808", "-9223372036854775808"),
            ("number", "12345678901234567890.10", "12345678901234567890.10"),
            ("number", "1e+100", "1e+100"),
            ("number", "NaN", r#""NaN""#),
            ("boolean", "t", "true"),
            ("json", r#"{"a": [1.10]}"#, r#"{"a": [1.10]}"#),
            ("timestamp", "2024-03-01 10:00:00.25+00", r#""2024-03-01T10:00:00.25+00:00""#),
            ("timestamp", "2024-03-01 10:00:00", r#""2024-03-01T10:00:00""#),
            ("timestamp", "2024-03-01", r#""2024-03-01""#),
            ("timestamp", "-infinity", r#""-infinity""#),
            ("integer[]", "[0:1][1:2]={{1,2},{NULL,4}}", "[[1,2],[null,4]]"),
            ("text[]", r#"{a,"b, \"c\"}","NULL",""}"#, r#"["a","b, \"c\"}","NULL",""]"#),
            ("boolean[]", "{}", "[]"),
        ] {
            assert_eq!(convert(type_name, text).as_deref(), Ok(json));
        }
    }

    /// Otherwise every running migration with an array would have to copy its tables again after an upgrade.
    #[test]
    fn an_arrays_fingerprint_is_that_of_its_elements() {
        let array = ColumnType::array(ColumnType::Integer, ',');
        assert_eq!(serde_json::to_string(&array).unwrap(), r#"{"Array":"Integer"}"#);
    }

    #[test]
    fn a_value_of_another_type_is_refused() {
        for (type_name, text) in [
            ("integer", "1.5"),
            ("number", "true"),
            ("number", "inf"),
            ("boolean", "maybe"),
            ("json", "{"),
            ("timestamp", "yesterday"),
            ("integer[]", "{1,x}"),
            ("text[]", "{a"),
            ("text[]", "{\"a}"),
            ("text[]", "{a}b"),
            ("text[]", "{{{{{{{a}}}}}}}"),
        ] {
            assert!(convert(type_name, text).is_err(), "{text}");
        }
    }
}
