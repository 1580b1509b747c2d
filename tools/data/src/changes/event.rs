//! One line of output: a change event in Debezium's envelope, without a schema.
//!
//! As over HTTP, ids, times and versions are strings, and data that is not UTF-8 goes in `data_base64`.

use std::time::SystemTime;

use anyhow::{Context, Result, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use liana_model::Version;
use serde::Serialize;

use super::feed::Entry;
use crate::cluster::{Page, Shard};

#[derive(Serialize)]
pub struct Event {
    op: Op,
    /// The feed has no old values, so only a deletion has this row, and then only with its key.
    before: Option<Row>,
    after: Option<Row>,
    source: Source,
    /// When the event was printed, in Unix milliseconds.
    ts_ms: u64,
}

/// The feed does not say whether a write created its object or link, so Debezium's `c` is never used.
#[derive(Clone, Copy, PartialEq, Serialize)]
enum Op {
    #[serde(rename = "r")]
    Read,
    #[serde(rename = "u")]
    Upsert,
    #[serde(rename = "d")]
    Delete,
}

/// An object or a link. Only a link has `id2` and `time`.
#[derive(Default, Serialize)]
struct Row {
    id: String,
    #[serde(rename = "type")]
    kind: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    id2: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    time: Option<String>,
    #[serde(flatten)]
    data: Option<Data>,
}

#[derive(Serialize)]
enum Data {
    #[serde(rename = "data")]
    Text(String),
    #[serde(rename = "data_base64")]
    Base64(String),
}

#[derive(Serialize)]
struct Source {
    connector: &'static str,
    /// `objects` or `links`.
    table: &'static str,
    shard: Shard,
    /// The version of the object, or of the link's list.
    version: String,
    /// The id of the feed's entry. A row of a snapshot has none.
    position: Option<String>,
    snapshot: bool,
}

impl Event {
    pub fn of_entry(entry: &Entry) -> Result<Event> {
        let text = |name| entry.fields.get(name).map(|value| String::from_utf8_lossy(value).into_owned());
        let required = |name| text(name).with_context(|| format!("the entry {} has no {name}", entry.id));
        let op = match required("op")?.as_str() {
            "put" | "link" => Op::Upsert,
            "del" | "unlink" => Op::Delete,
            other => bail!("the entry {} has the unknown op '{other}'", entry.id),
        };
        let data = entry.fields.get("data").cloned().map(Data::new);
        let row =
            Row { id: required("id")?, kind: required("type")?, id2: text("id2"), time: text("time"), data };
        let mut event = Event::new(op, row, entry.shard, entry.id.version);
        event.source.position = Some(entry.id.to_string());
        Ok(event)
    }

    /// The events for one page of a snapshot.
    pub fn all_of_page(shard: Shard, page: Page) -> Vec<Event> {
        let mut events = Vec::new();
        for (id, object) in page.objects {
            let row = Row {
                id: id.to_string(),
                kind: object.kind,
                data: Some(Data::new(object.data)),
                ..Row::default()
            };
            events.push(Event::new(Op::Read, row, shard, object.version));
        }
        for list in page.lists {
            for link in list.links {
                let row = Row {
                    id: list.id.to_string(),
                    kind: list.kind.name.clone(),
                    id2: Some(link.id2.to_string()),
                    time: Some(link.time.to_string()),
                    data: Some(Data::new(link.data)),
                };
                events.push(Event::new(Op::Read, row, shard, list.version));
            }
        }
        events
    }

    fn new(op: Op, row: Row, shard: Shard, version: Version) -> Event {
        let source = Source {
            connector: "liana",
            table: if row.id2.is_some() { "links" } else { "objects" },
            shard,
            version: version.to_string(),
            position: None,
            snapshot: op == Op::Read,
        };
        let (before, after) = if op == Op::Delete { (Some(row), None) } else { (None, Some(row)) };
        let ts_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Event { op, before, after, source, ts_ms }
    }
}

impl Data {
    fn new(bytes: Vec<u8>) -> Data {
        match String::from_utf8(bytes) {
            Ok(text) => Data::Text(text),
            Err(error) => Data::Base64(BASE64_STANDARD.encode(error.as_bytes())),
        }
    }
}
