//! Reads and writes JSON lines. Data is a string in `data` if it is UTF-8, and otherwise goes in `data_base64`.

use std::borrow::Cow;
use std::io::Write;

use base64::prelude::{BASE64_STANDARD, Engine};
use indexmap::IndexMap;
use liana_client::{Id, Version};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::columns::{
    Columns, Parsed, TTL, UNCLEAR_METADATA, is_same_name, link_time, number, places_of, time_left,
};
use super::ids::IdParser;
use crate::row::Row;

const BASE64: &str = "data_base64";
const VERSION: &str = "version";
/// A float holds every whole number up to this one.
const MAX_SAFE_INTEGER: u64 = (1 << f64::MANTISSA_DIGITS) - 1;
/// Versions follow the clock in microseconds, so an application's own counter has fewer digits.
const VERSION_DIGITS: usize = 16;

/// The fields of one line. Their text is kept as it is, so numbers stay exact.
pub struct Fields<'l>(IndexMap<String, &'l RawValue>);

#[derive(Serialize)]
struct Line<'r> {
    #[serde(flatten)]
    numbers: IndexMap<&'static str, Number>,
    #[serde(skip_serializing_if = "Option::is_none")]
    data: Option<&'r str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    data_base64: Option<String>,
}

/// A line of a backup.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TypedLine<'l> {
    #[serde(rename = "type", borrow)]
    kind: Cow<'l, str>,
    id: Option<Id>,
    ttl_ms: Option<u64>,
    id1: Option<Id>,
    id2: Option<Id>,
    time: Option<u64>,
    data: Option<String>,
    data_base64: Option<&'l str>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Number {
    Bare(u64),
    Quoted(String),
}

/// Writes one row of a backup. Its format is frozen, and only Liana reads it, so its ids are numbers.
pub fn write_typed(out: &mut impl Write, kind: &str, row: &Row) -> std::io::Result<()> {
    out.write_all(b"{\"type\":")?;
    serde_json::to_writer(&mut *out, kind)?;
    for (name, number) in ids(row).chain(amount(row)) {
        [",\"", name, "\":", itoa::Buffer::new().format(number)]
            .iter()
            .try_for_each(|it| out.write_all(it.as_bytes()))?;
    }
    match str::from_utf8(row.data()) {
        Ok(text) => {
            out.write_all(b",\"data\":")?;
            serde_json::to_writer(&mut *out, text)?;
        }
        Err(_) => write!(out, ",\"{BASE64}\":\"{}\"", BASE64_STANDARD.encode(row.data()))?,
    }
    out.write_all(b"}\n")
}

/// Writes one row of an export, so that a program which reads numbers as floats changes none.
pub fn write_exported(out: &mut impl Write, row: &Row, version: Option<Version>) -> std::io::Result<()> {
    let quoted = |(name, number): (_, u64)| (name, Number::Quoted(number.to_string()));
    let amount =
        amount(row).map(
            |field @ (name, number)| {
                if number > MAX_SAFE_INTEGER { quoted(field) } else { (name, Number::Bare(number)) }
            },
        );
    let numbers = ids(row).chain(version.map(|version| (VERSION, version))).map(quoted).chain(amount);
    let data = str::from_utf8(row.data()).ok();
    let data_base64 = if data.is_none() { Some(BASE64_STANDARD.encode(row.data())) } else { None };
    serde_json::to_writer(&mut *out, &Line { numbers: numbers.collect(), data, data_base64 })?;
    out.write_all(b"\n")
}

fn ids(row: &Row) -> impl Iterator<Item = (&'static str, Id)> {
    let (first, second) = match *row {
        Row::Object { id, .. } => (("id", id), None),
        Row::Link { id1, id2, .. } => (("id1", id1), Some(("id2", id2))),
    };
    std::iter::once(first).chain(second)
}

/// An object's TTL, or a link's time.
fn amount(row: &Row) -> Option<(&'static str, u64)> {
    match *row {
        Row::Object { ttl, .. } => Some((TTL, ttl?)),
        Row::Link { time, .. } => Some(("time", time?)),
    }
}

/// Is true for every line with a TTL, and takes far less time than reading it.
pub fn may_have_ttl(line: &[u8]) -> bool {
    memchr::memmem::find(line, TTL.as_bytes()).is_some()
}

/// Whether an export could have written this field about its object.
fn is_metadata(name: &str, value: &RawValue) -> bool {
    let (json, digits) = (value.get(), value.get().trim_matches('"'));
    let is_as_exported = name == VERSION && digits != json;
    let is_version =
        || number("", digits.as_bytes()).is_ok() && (is_as_exported || digits.len() >= VERSION_DIGITS);
    is_same_name(name, TTL) || (is_same_name(name, VERSION) && is_version())
}

/// Reads a line that was written with its type.
pub fn read_typed(line: &[u8]) -> Parsed<(Cow<'_, str>, Row)> {
    let line = str::from_utf8(line).map_err(|_| "it is not Unicode")?;
    let line: TypedLine = serde_json::from_str(line).map_err(|error| error.to_string())?;
    let data = match (line.data, line.data_base64) {
        (Some(text), None) => text.into_bytes(),
        (None, Some(text)) => BASE64_STANDARD.decode(text).map_err(|_| format!("{BASE64} is not base64"))?,
        _ => return Err(format!("it needs either 'data' or '{BASE64}'")),
    };
    let row = match (line.id, line.ttl_ms, line.id1, line.id2, line.time) {
        (Some(id), ttl, None, None, None) => Row::Object { id, data, ttl },
        (None, None, Some(id1), Some(id2), time @ Some(_)) => Row::Link { id1, id2, time, data },
        _ => return Err("it is neither an object nor a link".into()),
    };
    Ok((line.kind, row))
}

impl<'l> Fields<'l> {
    pub fn parse(line: &'l [u8]) -> Parsed<Fields<'l>> {
        let problem =
            |error: serde_json::Error| format!("it is not a JSON object (see column {})", error.column());
        serde_json::from_slice(line.trim_ascii_end()).map(Fields).map_err(problem)
    }

    /// If an object's line has the field `data`, whether that is its whole data.
    pub(super) fn has_data_alone(&self, columns: &Columns) -> Option<bool> {
        let named_ttl = columns.ttl.as_deref().and_then(|name| self.find(name).ok()?);
        let is_named_ttl = |name: &str| self.0.get_index_of(name) == named_ttl;
        self.json("data").map(|_| self.content(columns).filter(|name| !is_named_ttl(name)).count() == 2)
    }

    /// Whether the line has the field of `--ttl`, or is like one of an export, which leaves it out where there is no TTL.
    pub(super) fn accounts_for_ttl(&self, name: &str, columns: &Columns) -> bool {
        self.find(name) != Ok(None) || (is_same_name(name, TTL) && self.content(columns).count() <= 2)
    }

    /// The names of the fields, without those that an export writes about an object.
    fn content(&self, columns: &Columns) -> impl Iterator<Item = &str> {
        let (may_be_exported, unused) = (columns.metadata != Some(false), self.unused_data_field());
        let fields =
            self.0.iter().filter(move |(name, value)| !(may_be_exported && is_metadata(name, value)));
        fields
            .map(|(name, _)| name.as_str())
            .filter(move |name| !unused.is_some_and(|unused| is_same_name(name, unused)))
    }

    /// A tool for tables gives every line of an export both fields for the data, and makes one of them null.
    fn unused_data_field(&self) -> Option<&'static str> {
        match (self.json("data")?, self.json(BASE64)?) {
            (_, "null") => Some(BASE64),
            ("null", _) => Some("data"),
            _ => None,
        }
    }

    /// The version that an export has given the object.
    pub(super) fn version(&self) -> Parsed<Version> {
        let json = self.json(VERSION).ok_or("it has no field 'version', which --if-unchanged needs")?;
        number(VERSION, json.trim_matches('"').as_bytes())
    }

    /// The JSON of a field, if there is just one of that name.
    pub(super) fn json(&self, name: &str) -> Option<&'l str> {
        Some(self.0[self.find(name).ok()??].get())
    }

    pub fn row(mut self, is_link: bool, columns: &Columns, ids: &mut IdParser) -> Parsed<Row> {
        let named_ttl = columns.ttl.as_ref().map(|name| self.take(name));
        // A hashed id does not show its key, so the object's JSON keeps that field.
        let with_key = (!is_link && ids.is_hashed(0)).then(|| self.0.clone());
        let mut id = |end, column: &Option<String>, default| {
            let name = column.as_deref().unwrap_or(default);
            let is_key =
                |json: &str| json.starts_with('"') || json.bytes().all(|byte| b"-0123456789".contains(&byte));
            if ids.is_hashed(end) && self.find(name)?.is_some_and(|index| !is_key(self.0[index].get())) {
                return Err(format!("{name} must be a string or a whole number"));
            }
            ids.parse(end, name, &self.require(name)?)
        };
        if !is_link {
            let id = id(0, &columns.id, "id")?;
            let is_data_whole = match &columns.data {
                Some(name) => is_same_name(name, "data"),
                None => {
                    self.content(columns).count() == 1
                        && self
                            .content(columns)
                            .all(|name| is_same_name(name, "data") || is_same_name(name, BASE64))
                }
            };
            let has_exports_version =
                self.version().is_ok_and(|version| version >= 10u64.pow(VERSION_DIGITS as u32 - 1));
            let is_unclear = (named_ttl.is_none() && self.find(TTL) != Ok(None))
                || (columns.data.is_none() && has_exports_version);
            let is_exported = match columns.metadata {
                None if is_unclear && !is_data_whole => return Err(UNCLEAR_METADATA.into()),
                told => told.unwrap_or(is_data_whole),
            };
            let ttl = named_ttl.unwrap_or_else(|| if is_exported { self.take(TTL) } else { None });
            let ttl = ttl.map_or(Ok(None), |text| time_left(&text?))?;
            let data = if is_data_whole || columns.data.is_some() {
                self.data(columns)?
            } else {
                let mut fields = with_key.unwrap_or(self.0);
                fields.retain(|name, value| !(is_exported && is_metadata(name, value)));
                fields.sort_keys();
                serde_json::to_vec(&fields).expect("it was JSON")
            };
            return Ok(Row::Object { id, data, ttl });
        }
        let id1 = id(0, &columns.id1, "id1")?;
        let id2 = id(1, &columns.id2, "id2")?;
        let time = match &columns.time {
            // As in CSV. The present time would put a link whose time is not known on top of its list.
            name if self.json(name.as_deref().unwrap_or("time")) == Some("null") => Some(b"0".into()),
            Some(name) => Some(self.require(name)?),
            None => self.take("time").transpose()?,
        };
        let time = time.map(|time| link_time(&time)).transpose()?;
        Ok(Row::Link { id1, id2, time, data: self.data(columns)? })
    }

    fn data(&mut self, columns: &Columns) -> Parsed<Vec<u8>> {
        let is_binary =
            |name: &str| is_same_name(name, "data") && self.json(name).is_none_or(|it| it == "null");
        let has_base64 = self.json(BASE64).is_some_and(|it| it != "null");
        let named = columns.data.as_ref().filter(|name| !(has_base64 && is_binary(name)));
        match (named, self.take(BASE64)) {
            (Some(name), _) => self.require(name),
            (None, Some(text)) => {
                BASE64_STANDARD.decode(text?).map_err(|_| format!("{BASE64} is not base64"))
            }
            (None, None) => self.take("data").unwrap_or(Ok(Vec::new())),
        }
    }

    fn require(&mut self, name: &str) -> Parsed<Vec<u8>> {
        self.take(name).unwrap_or_else(|| Err(format!("it has no field '{name}'")))
    }

    fn find(&self, name: &str) -> Parsed<Option<usize>> {
        let mut alike = places_of(name, self.0.keys());
        let first = alike.next();
        alike.next().map_or(Ok(first), |_| Err(format!("two fields are called '{name}'")))
    }

    /// Removes a field, and returns a string's contents, or any other value's JSON. A null counts as absent.
    fn take(&mut self, name: &str) -> Option<Parsed<Vec<u8>>> {
        let index = match self.find(name) {
            Ok(index) => index?,
            Err(reason) => return Some(Err(reason)),
        };
        let text =
            self.0.shift_remove_index(index).map(|(_, value)| value.get()).filter(|&text| text != "null")?;
        if !text.starts_with('"') {
            return Some(Ok(text.into()));
        }
        Some(
            serde_json::from_str(text)
                .map(String::into_bytes)
                .map_err(|_| format!("'{name}' is not Unicode")),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backups_lines_keep_their_frozen_form() {
        let link = |data: &[u8]| Row::Link { id1: 1, id2: i64::MAX as u64, time: Some(0), data: data.into() };
        for (row, line) in [
            (Row::Object { id: 7, data: "é\"\n".into(), ttl: None }, r#"{"type":"a","id":7,"data":"é\"\n"}"#),
            (
                Row::Object { id: 7, data: vec![], ttl: Some(9) },
                r#"{"type":"a","id":7,"ttl_ms":9,"data":""}"#,
            ),
            (link(b""), r#"{"type":"a","id1":1,"id2":9223372036854775807,"time":0,"data":""}"#),
            (
                link(b"\xff"),
                r#"{"type":"a","id1":1,"id2":9223372036854775807,"time":0,"data_base64":"/w=="}"#,
            ),
        ] {
            let mut written = Vec::new();
            write_typed(&mut written, "a", &row).unwrap();
            assert_eq!(String::from_utf8_lossy(&written), format!("{line}\n"));
            assert_eq!(read_typed(&written), Ok(("a".into(), row)));
        }
    }
}
