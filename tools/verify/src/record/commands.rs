//! Turns reads and writes into the arguments of RESP commands.

use super::payload::{self, OBJECT_TYPE};
use crate::history::{Change, Edge, Freshness, Item, Placement, Query, Read, Selection, Write};

/// Builds a command's arguments from values of any printable type.
macro_rules! args {
    ($($word:expr),*) => { vec![$($word.to_string()),*] };
}
pub(super) use args;

/// One query is sent as its own command, such as `OBJ.GET`. Several queries are sent as one `READ`.
pub fn read(read: &Read) -> Vec<String> {
    let mut args = match &read.queries[..] {
        [query] => {
            let mut args = item(query);
            args[0] = match &*args[0] {
                "OBJ" => "OBJ.GET".into(),
                "LINK" => "LINK.GET".into(),
                other => format!("LINK.{other}"),
            };
            args
        }
        queries => args!["READ"].into_iter().chain(queries.iter().flat_map(item)).collect(),
    };
    args.extend(freshness(read.freshness));
    args
}

pub fn freshness(freshness: Freshness) -> Vec<String> {
    match freshness {
        Freshness::Any => Vec::new(),
        Freshness::MaxAgeMs(age) => args!["MAXAGE", age],
        Freshness::Fresh => args!["FRESH"],
    }
}

/// The arguments of one query within a `READ`. In a `READ`, a `Part::Get` may name only one id.
pub fn item(query: &Query) -> Vec<String> {
    let (id1, kind) = match query.item {
        Item::Object(id) => return args!["OBJ", id],
        Item::List(id1, kind) => (id1, kind.name()),
    };
    match &query.selection {
        Selection::Whole => args!["RANGE", id1, kind, 0, Selection::HIGHEST_LIMIT],
        Selection::Count => args!["COUNT", id1, kind],
        Selection::Range { offset, limit } => args!["RANGE", id1, kind, offset, limit],
        Selection::TimeRange { high, low, limit } => args!["TIMERANGE", id1, kind, high, low, limit],
        Selection::Page { time, id2, limit } => args!["PAGE", id1, kind, time, id2, limit],
        Selection::RevRange { offset, limit } => args!["REVRANGE", id1, kind, offset, limit],
        Selection::RevPage { time, id2, limit } => args!["REVPAGE", id1, kind, time, id2, limit],
        Selection::Since { time, max } => args!["SINCE", id1, kind, time, max],
        Selection::Get(ids) => {
            args!["LINK", id1, kind].into_iter().chain(ids.iter().map(u64::to_string)).collect()
        }
    }
}

/// `run` identifies the recording, so that different recordings never use the same `ONCE` key.
pub fn write(write: &Write, run: u64) -> Vec<String> {
    let mut args = change(&write.change, write.write_id);
    if let Some(version) = write.if_version {
        args.extend(args!["IFVERSION", version]);
    }
    if write.once {
        // The contract identifies a retry by its key and its command together. Commands that contain their
        // write id all differ, so a quarter of them share one key to test that rule.
        let contains_write_id =
            !matches!(write.change, Change::Delete(_) | Change::Unlink(_) | Change::Retype { .. });
        let key = if contains_write_id && write.write_id.is_multiple_of(4) { 0 } else { write.write_id };
        args.extend(args!["ONCE", format!("{run}-{key}")]);
    }
    args
}

fn change(change: &Change, write_id: u64) -> Vec<String> {
    let link =
        |name: &str, edge: &Edge, rest| [args![name, edge.id1, edge.kind.name(), edge.id2], rest].concat();
    match change {
        Change::Add(placement) => {
            let options = match placement {
                Placement::Here => Vec::new(),
                Placement::Home(region) => args!["HOME", region],
                Placement::Near(id) => args!["NEAR", id],
            };
            [args!["OBJ.ADD", OBJECT_TYPE, payload::object(write_id)], options].concat()
        }
        Change::Put(id) => args!["OBJ.PUT", id, OBJECT_TYPE, payload::object(write_id)],
        Change::Update(id) => args!["OBJ.UPDATE", id, payload::object(write_id)],
        Change::Merge(id) => args!["OBJ.MERGE", id, payload::patch(write_id)],
        Change::Delete(id) => args!["OBJ.DEL", id],
        Change::Link { edge, time } => {
            link("LINK.ADD", edge, args!["TIME", time, "DATA", payload::link(write_id)])
        }
        Change::Unlink(edge) => link("LINK.DEL", edge, Vec::new()),
        Change::Retype { edge, to, .. } => link("LINK.RETYPE", edge, args![to.name()]),
    }
}
