//! Reads and writes JSON lines. Data is a string in `data` if it is UTF-8, and otherwise goes in `data_base64`.

use std::io::Write;

use base64::prelude::{BASE64_STANDARD, Engine};
use indexmap::IndexMap;
use liana_client::Id;
use serde::Serialize;
use serde_json::value::RawValue;

use super::columns::{Columns, Parsed, link_time, number};
use super::ids::IdParser;
use crate::row::Row;

const TTL: &str = "ttl_ms";
const BASE64: &str = "data_base64";

/// The fields of one line. Their text is kept as it is, so numbers stay exact.
pub struct Fields<'l>(IndexMap<String, &'l RawValue>);

#[derive(Default, Serialize)]
struct Line<'r> {
    #[serde(rename = "type", skip_serializing_if = "Option::is_none")]
    kind: Option<&'r str>,
    #[serde(flatten)]
    numbers: IndexMap<&'static str, Id>,
    #[serde(skip_serializing_if = "Option::is_none")]
    data: Option<&'r str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    data_base64: Option<String>,
}

/// Writes one row. Pass `kind` if the file holds rows of more than one type.
pub fn write(out: &mut impl Write, kind: Option<&str>, row: &Row) -> std::io::Result<()> {
    let numbers = match *row {
        Row::Object { id, ttl, .. } => [("id", id)].into_iter().chain(ttl.map(|ttl| (TTL, ttl))).collect(),
        Row::Link { id1, id2, time, .. } => {
            [("id1", id1), ("id2", id2)].into_iter().chain(time.map(|time| ("time", time))).collect()
        }
    };
    let data = str::from_utf8(row.data()).ok();
    let data_base64 = if data.is_none() { Some(BASE64_STANDARD.encode(row.data())) } else { None };
    serde_json::to_writer(&mut *out, &Line { kind, numbers, data, data_base64 })?;
    out.write_all(b"\n")
}

/// Is true for every line with a TTL, and takes far less time than reading it.
pub fn may_have_ttl(line: &[u8]) -> bool {
    memchr::memmem::find(line, TTL.as_bytes()).is_some()
}

/// Reads a line that was written with its type.
pub fn read_typed(line: &[u8]) -> Parsed<(String, Row)> {
    let mut fields = Fields::parse(line)?;
    let kind = String::from_utf8_lossy(&fields.require("type")?).into_owned();
    let is_link = fields.0.contains_key("id1");
    let time_left = fields.take(TTL).map(|text| number(TTL, &text?)).transpose()?;
    let mut row = fields.row(is_link, &Columns::default(), &mut IdParser::default())?;
    if let Row::Object { ttl, .. } = &mut row {
        *ttl = time_left;
    }
    Ok((kind, row))
}

impl<'l> Fields<'l> {
    pub fn parse(line: &'l [u8]) -> Parsed<Fields<'l>> {
        let problem =
            |error: serde_json::Error| format!("it is not a JSON object (see column {})", error.column());
        serde_json::from_slice(line.trim_ascii_end()).map(Fields).map_err(problem)
    }

    /// If an object's line has the field `data`, whether only the id is beside it.
    pub(super) fn has_data_alone(&self) -> Option<bool> {
        self.0.contains_key("data").then_some(self.0.len() == 2)
    }

    pub fn row(mut self, is_link: bool, columns: &Columns, ids: &mut IdParser) -> Parsed<Row> {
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
            let is_raw = columns.data.is_some() || self.0.keys().eq(["data"]) || self.0.keys().eq([BASE64]);
            let data = if is_raw {
                self.data(columns)?
            } else {
                let mut fields = with_key.unwrap_or(self.0);
                fields.sort_keys();
                serde_json::to_vec(&fields).expect("it was JSON")
            };
            return Ok(Row::Object { id, data, ttl: None });
        }
        let id1 = id(0, &columns.id1, "id1")?;
        let id2 = id(1, &columns.id2, "id2")?;
        let time =
            columns.time.as_ref().map(|name| self.require(name)).or_else(|| self.take("time")).transpose()?;
        let time = time.map(|time| link_time(&time)).transpose()?;
        Ok(Row::Link { id1, id2, time, data: self.data(columns)? })
    }

    fn data(&mut self, columns: &Columns) -> Parsed<Vec<u8>> {
        match (&columns.data, self.take(BASE64)) {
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

    /// Letter case counts only if it tells fields apart.
    fn find(&self, name: &str) -> Parsed<Option<usize>> {
        if let Some(index) = self.0.get_index_of(name) {
            return Ok(Some(index));
        }
        let mut alike = self.0.keys().enumerate().filter(|(_, other)| other.eq_ignore_ascii_case(name));
        let first = alike.next().map(|(index, _)| index);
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
