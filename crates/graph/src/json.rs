//! JSON merge patches (RFC 7396). Values that a patch does not enter are copied as text, which
//! keeps every number exact.

use indexmap::IndexMap;
use serde_json::value::RawValue;

const MAX_DEPTH: usize = 64;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum MergeError {
    #[error("the patch is not JSON")]
    Patch,
    #[error("the object's data is not JSON; replace it with OBJ.UPDATE")]
    Target,
    #[error("the patch nests objects more than {MAX_DEPTH} deep")]
    TooDeep,
}

pub fn is_json(bytes: &[u8]) -> bool {
    parse(bytes).is_some()
}

pub fn merge(target: &[u8], patch: &[u8]) -> Result<String, MergeError> {
    let patch = parse(patch).ok_or(MergeError::Patch)?;
    let target = parse(target).ok_or(MergeError::Target)?;
    Ok(merge_values(Some(target), patch, 0)?.get().to_owned())
}

fn parse(bytes: &[u8]) -> Option<&RawValue> {
    serde_json::from_slice(bytes).ok()
}

/// Returns `Ok(None)` for a value that is not an object.
fn members(value: &RawValue) -> serde_json::Result<Option<IndexMap<String, &RawValue>>> {
    value.get().starts_with('{').then(|| serde_json::from_str(value.get())).transpose()
}

fn merge_values(
    target: Option<&RawValue>,
    patch: &RawValue,
    depth: usize,
) -> Result<Box<RawValue>, MergeError> {
    let Some(patch) = members(patch).map_err(|_| MergeError::Patch)? else {
        return Ok(patch.to_owned());
    };
    if depth == MAX_DEPTH {
        return Err(MergeError::TooDeep);
    }
    let target = target.map_or(Ok(None), members).map_err(|_| MergeError::Target)?.unwrap_or_default();
    let mut merged: IndexMap<_, _> =
        target.iter().map(|(name, &value)| (name, Some(value.to_owned()))).collect();
    for (name, &value) in &patch {
        let old = target.get(name).copied();
        merged
            .insert(name, (value.get() != "null").then(|| merge_values(old, value, depth + 1)).transpose()?);
    }
    merged.retain(|_, value| value.is_some());
    serde_json::value::to_raw_value(&merged).map_err(|_| MergeError::Patch)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_patch_adds_replaces_and_removes_and_leaves_numbers_exact() {
        let target = br#"{"a": 1.000000000000000000001, "b": {"c": 1, "d": 2}, "e": 3}"#;
        let patch = br#" {"b": {"c": null, "f": {"g": null}}, "e": null, "h": 1e400}"#;
        assert_eq!(
            merge(target, patch).unwrap(),
            r#"{"a":1.000000000000000000001,"b":{"d":2,"f":{}},"h":1e400}"#
        );
    }

    #[test]
    fn a_bottomless_patch_is_refused_before_it_exhausts_the_stack() {
        let patch = r#"{"a":"#.repeat(5_000) + "1" + &"}".repeat(5_000);
        assert_eq!(merge(b"{}", patch.as_bytes()), Err(MergeError::TooDeep));
    }
}
