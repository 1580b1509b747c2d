//! Refuses JSON that would take far more memory once parsed, before it is parsed.
//!
//! Each value takes tens of bytes however short it is, and an error about a string of the wrong kind quotes that string
//! with escapes, at up to seven times its length.

use crate::error::{ApiError, Result};

/// Enough for a read of the feed that names every shard of the largest cluster.
const MAX_VALUES: usize = 20_000;
/// Longer than any id, name or position.
const MAX_STRING: usize = 1024;
/// The fields whose strings may have any length.
const DATA_FIELDS: [&[u8]; 2] = [b"data", b"data_base64"];

/// Checks valid JSON, apart from what is nested deeper than `max_depth`, which the caller must keep unparsed.
pub fn check(json: &str, max_depth: usize) -> Result<()> {
    let (mut depth, mut values) = (0, 0);
    let mut last_string: &[u8] = &[];
    let mut rest = json.as_bytes();
    while let [byte, after @ ..] = rest {
        rest = after;
        depth += usize::from(matches!(byte, b'[' | b'{'));
        depth -= usize::from(matches!(byte, b']' | b'}'));
        values += usize::from(matches!(byte, b'[' | b'{' | b',') && depth <= max_depth);
        if values > MAX_VALUES {
            return Err(ApiError::malformed(format!("a body holds at most {MAX_VALUES} values")));
        }
        if *byte == b',' {
            // The last string was a value, and so does not name the next one.
            last_string = &[];
        } else if *byte == b'"' {
            let string = take_string(&mut rest);
            if string.len() > MAX_STRING && depth <= max_depth && !DATA_FIELDS.contains(&last_string) {
                // The OpenAPI document allows any string as a position, so this request may be well formed.
                return Err(ApiError::new("ERR", format!("only data may be longer than {MAX_STRING} bytes")));
            }
            last_string = string;
        }
    }
    Ok(())
}

/// Takes the rest of a string, and its closing quote.
fn take_string<'a>(rest: &mut &'a [u8]) -> &'a [u8] {
    let mut end = 0;
    while rest[end] != b'"' {
        end += if rest[end] == b'\\' { 2 } else { 1 };
    }
    let string = &rest[..end];
    *rest = &rest[end + 1..];
    string
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_data_and_what_stays_unparsed_may_be_large() {
        let (long, many) = (r#"\",["#.repeat(MAX_VALUES), "0,".repeat(MAX_VALUES));
        assert!(check(&format!(r#"{{"type":"post","data":"{long}"}}"#), usize::MAX).is_ok());
        for json in [format!(r#"{{"items":["{long}"]}}"#), format!(r#"{{"items":[{many}0]}}"#)] {
            assert!(check(&json, 2).is_err() && check(&json, 1).is_ok());
        }
    }

    #[test]
    fn a_string_that_follows_the_value_data_is_not_data() {
        let long = "x".repeat(MAX_STRING + 1);
        assert!(check(&format!(r#"{{"items":[["range","1","data","{long}"]]}}"#), usize::MAX).is_err());
        assert!(check(&format!(r#"{{"type":"data", "data" : "{long}"}}"#), usize::MAX).is_ok());
    }
}
