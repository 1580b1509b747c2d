//! The rule for the names of types, regions and nodes.

const MAX_LENGTH: usize = 64;

/// The rule, worded for error messages.
pub const RULE: &str = "1 to 64 of a-z 0-9 _ -";

/// Returns the bytes as a name, if they follow [`RULE`].
pub fn parse(bytes: &[u8]) -> Option<&str> {
    let allowed = |byte: &u8| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_' | b'-');
    if !(1..=MAX_LENGTH).contains(&bytes.len()) || !bytes.iter().all(allowed) {
        return None;
    }
    str::from_utf8(bytes).ok()
}
