//! JSON merge patches (RFC 7396), for `OBJ.MERGE`.
//!
//! Only the objects that the patch descends into are parsed. All other values are copied as text, which keeps every
//! number exact.

use std::borrow::Cow;
use std::collections::HashSet;

use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

const MAX_DEPTH: usize = 64;

/// Why a merge was refused. The messages are shown to clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MergeError {
    /// The patch is malformed.
    #[error("the patch is not JSON")]
    Patch,
    /// The object's present data is malformed.
    #[error("the object's data is not JSON; replace it with OBJ.UPDATE")]
    Target,
    /// The patch is nested so deeply that merging it could exhaust the stack.
    #[error("the patch nests objects more than {MAX_DEPTH} deep")]
    TooDeep,
}

/// JSON, parsed only as far as a merge needs.
#[derive(Serialize)]
#[serde(untagged)]
enum Value<'a> {
    Text(&'a RawValue),
    Object(Box<Members<'a>>),
}

/// An object can have 100,000 members, and a merge holds up its leader's reads. So the entries are small, and own no memory
/// unless a name has an escape.
type Members<'a> = IndexMap<Cow<'a, str>, Value<'a>>;

/// Whether the bytes are one well-formed JSON value.
pub fn is_json(bytes: &[u8]) -> bool {
    Reader::of(bytes).is_some()
}

/// Returns `target` with `patch` applied. Members keep their order.
pub fn merge(target: &[u8], patch: &[u8]) -> Result<String, MergeError> {
    let patch = Reader::of(patch).ok_or(MergeError::Patch)?.patch(0)?;
    let target = Reader::of(target).ok_or(MergeError::Target)?.target(Some(&patch))?;
    serde_json::to_string(&apply(patch, Some(target))).map_err(|_| MergeError::Patch)
}

fn apply<'a>(patch: Value<'a>, target: Option<Value<'a>>) -> Value<'a> {
    let Value::Object(patch) = patch else { return patch };
    let mut merged = match target {
        Some(Value::Object(members)) => members,
        _ => Box::default(),
    };
    let mut removed = HashSet::new();
    for (name, value) in *patch {
        if matches!(value, Value::Text(text) if text.get() == "null") {
            removed.insert(name);
        } else {
            let old = merged.get_mut(&name).map(|old| std::mem::replace(old, Value::Text(RawValue::NULL)));
            merged.insert(name, apply(value, old));
        }
    }
    if !removed.is_empty() {
        merged.retain(|name, _| !removed.contains(name));
    }
    Value::Object(merged)
}

/// The unread rest of some well-formed JSON. Serde cannot look at a value before it chooses between the value's text
/// and its members, and taking both would parse an object again at every level.
struct Reader<'a>(&'a str);

impl<'a> Reader<'a> {
    fn of(bytes: &'a [u8]) -> Option<Reader<'a>> {
        serde_json::from_slice::<&RawValue>(bytes).ok().map(|json| Reader(json.get()))
    }

    fn patch(&mut self, depth: usize) -> Result<Value<'a>, MergeError> {
        if !self.skip(b'{') {
            return self.take().map(Value::Text).ok_or(MergeError::Patch);
        }
        if depth == MAX_DEPTH {
            return Err(MergeError::TooDeep);
        }
        self.members(MergeError::Patch, |reader, _| reader.patch(depth + 1))
    }

    /// Parses only the objects that `patch` descends into.
    fn target(&mut self, patch: Option<&Value>) -> Result<Value<'a>, MergeError> {
        match patch {
            Some(Value::Object(patch)) if self.skip(b'{') => {
                self.members(MergeError::Target, |reader, name| reader.target(patch.get(name)))
            }
            _ => self.take().map(Value::Text).ok_or(MergeError::Target),
        }
    }

    /// Parses the rest of an object, after its opening brace. A name with half of a surrogate pair gives the error
    /// `unreadable`.
    fn members(
        &mut self,
        unreadable: MergeError,
        value: impl Fn(&mut Self, &str) -> Result<Value<'a>, MergeError>,
    ) -> Result<Value<'a>, MergeError> {
        let mut members = Members::new();
        while !self.skip(b'}') {
            let name = self.name().ok_or(unreadable)?;
            self.skip(b':');
            let value = value(self, &name)?;
            members.insert(name, value);
            self.skip(b',');
        }
        Ok(Value::Object(Box::new(members)))
    }

    fn name(&mut self) -> Option<Cow<'a, str>> {
        let quoted = self.0.trim_ascii_start();
        let end = 1 + quoted.bytes().skip(1).position(|byte| byte == b'"' || byte == b'\\')?;
        if quoted.as_bytes()[end] == b'\\' {
            return self.take().map(Cow::Owned);
        }
        self.0 = &quoted[end + 1..];
        Some(Cow::Borrowed(&quoted[1..end]))
    }

    /// Consumes `punctuation` if it comes next, and returns whether it did.
    fn skip(&mut self, punctuation: u8) -> bool {
        let rest = self.0.trim_ascii_start();
        let is_next = rest.as_bytes().first() == Some(&punctuation);
        if is_next {
            self.0 = &rest[1..];
        }
        is_next
    }

    fn take<T: Deserialize<'a>>(&mut self) -> Option<T> {
        let mut values = serde_json::Deserializer::from_str(self.0).into_iter();
        let value = values.next()?.ok()?;
        self.0 = &self.0[values.byte_offset()..];
        Some(value)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde_json::{Value as Json, json};

    use super::*;

    /// The procedure in section 2 of the RFC.
    fn reference_merge(target: Json, patch: Json) -> Json {
        let Json::Object(patch) = patch else { return patch };
        let mut merged = target.as_object().cloned().unwrap_or_default();
        for (name, value) in patch {
            let old = merged.remove(&name).unwrap_or_default();
            if !value.is_null() {
                merged.insert(name, reference_merge(old, value));
            }
        }
        merged.into()
    }

    fn any_json() -> impl Strategy<Value = Json> {
        let leaves = vec![json!(null), json!(true), json!(-1.5), json!("}\",:{é"), json!([{"a": null}, 7])];
        prop::sample::select(leaves).prop_recursive(4, 32, 4, |value| {
            prop::collection::vec(("[ab\"}]?", value), 0..4).prop_map(Json::from_iter)
        })
    }

    proptest! {
        #[test]
        fn a_merge_does_what_the_rfc_says(target in any_json(), patch in any_json()) {
            let expected = reference_merge(target.clone(), patch.clone());
            for (target, patch) in [(format!("{target}"), format!("{patch:#}")), (format!("{target:#}"), format!("{patch}"))] {
                let merged = merge(target.as_bytes(), patch.as_bytes()).unwrap();
                prop_assert_eq!(&serde_json::from_str::<Json>(&merged).unwrap(), &expected);
            }
        }
    }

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
    fn a_name_is_the_same_name_with_and_without_escapes() {
        let merged = merge(br#"{"\u0061": 1, "b\"": 2, "": 3}"#, br#"{"a": 4, "\u0062\"": null}"#);
        assert_eq!(merged.unwrap(), r#"{"a":4,"":3}"#);
    }

    /// To read the object again at each level would take sixty times as long. Both merges run on the same machine, and the
    /// best of several runs counts, so a slow or busy machine does not change the ratio.
    #[test]
    fn a_merge_deep_inside_an_object_reads_the_object_once_and_not_once_a_level() {
        let best_time = |depth: usize| {
            let nested = |core: &str| format!("{}{core}{}", r#"{"a":"#.repeat(depth), "}".repeat(depth));
            let target = nested(&format!(r#"{{"ones":[{}1]}}"#, "1,".repeat(50_000)));
            let patch = nested(r#"{"n":1}"#);
            let time = |_| {
                let began = std::time::Instant::now();
                merge(target.as_bytes(), patch.as_bytes()).unwrap();
                began.elapsed()
            };
            (0..30).map(time).min().unwrap()
        };
        assert!(best_time(60) < 5 * best_time(0));
    }

    #[test]
    fn a_very_deep_patch_is_refused_before_it_exhausts_the_stack() {
        let patch = r#"{"a":"#.repeat(5_000) + "1" + &"}".repeat(5_000);
        assert_eq!(merge(b"{}", patch.as_bytes()), Err(MergeError::TooDeep));
    }
}
