//! Reads and writes as the words of commands.

use super::payload::{self, OBJECT_TYPE};
use crate::history::{Ask, Change, Edge, Freshness, Item, Part, Placement, Read, Write};

macro_rules! words {
    ($($word:expr),*) => { vec![$($word.to_string()),*] };
}
pub(super) use words;

pub fn read(read: &Read) -> Vec<String> {
    let mut words = match &read.asks[..] {
        [ask] => {
            let mut words = item(ask);
            words[0] = match &*words[0] {
                "OBJ" => "OBJ.GET".into(),
                "LINK" => "LINK.GET".into(),
                other => format!("LINK.{other}"),
            };
            words
        }
        asks => words!["READ"].into_iter().chain(asks.iter().flat_map(item)).collect(),
    };
    match read.freshness {
        Freshness::Any => {}
        Freshness::MaxAgeMs(age) => words.extend(words!["MAXAGE", age]),
        Freshness::Fresh => words.push("FRESH".into()),
    }
    words
}

/// In a `READ`, a `Part::Get` may name only one id.
fn item(ask: &Ask) -> Vec<String> {
    let (id1, kind) = match ask.item {
        Item::Object(id) => return words!["OBJ", id],
        Item::List(id1, kind) => (id1, kind.name()),
    };
    match &ask.part {
        Part::Whole => words!["RANGE", id1, kind, 0, Part::HIGHEST_LIMIT],
        Part::Count => words!["COUNT", id1, kind],
        Part::Range { offset, limit } => words!["RANGE", id1, kind, offset, limit],
        Part::TimeRange { high, low, limit } => words!["TIMERANGE", id1, kind, high, low, limit],
        Part::Page { time, id2, limit } => words!["PAGE", id1, kind, time, id2, limit],
        Part::Get(ids) => {
            words!["LINK", id1, kind].into_iter().chain(ids.iter().map(u64::to_string)).collect()
        }
    }
}

/// `run` keeps the `ONCE` keys of different recordings apart.
pub fn write(write: &Write, run: u64) -> Vec<String> {
    let mut words = change(&write.change, write.mark);
    if let Some(version) = write.if_version {
        words.extend(words!["IFVERSION", version]);
    }
    if write.once {
        // Commands that carry their mark all differ, so some share a key, which must not matter.
        let is_marked =
            !matches!(write.change, Change::Delete(_) | Change::Unlink(_) | Change::Retype { .. });
        let key = if is_marked && write.mark.is_multiple_of(4) { 0 } else { write.mark };
        words.extend(words!["ONCE", format!("{run}-{key}")]);
    }
    words
}

fn change(change: &Change, mark: u64) -> Vec<String> {
    let link =
        |name: &str, edge: &Edge, rest| [words![name, edge.id1, edge.kind.name(), edge.id2], rest].concat();
    match change {
        Change::Add(placement) => {
            let options = match placement {
                Placement::Here => Vec::new(),
                Placement::Home(region) => words!["HOME", region],
                Placement::Near(id) => words!["NEAR", id],
            };
            [words!["OBJ.ADD", OBJECT_TYPE, payload::object(mark)], options].concat()
        }
        Change::Put(id) => words!["OBJ.PUT", id, OBJECT_TYPE, payload::object(mark)],
        Change::Update(id) => words!["OBJ.UPDATE", id, payload::object(mark)],
        Change::Merge(id) => words!["OBJ.MERGE", id, payload::patch(mark)],
        Change::Delete(id) => words!["OBJ.DEL", id],
        Change::Link { edge, time } => {
            link("LINK.ADD", edge, words!["TIME", time, "DATA", payload::link(mark)])
        }
        Change::Unlink(edge) => link("LINK.DEL", edge, Vec::new()),
        Change::Retype { edge, to, .. } => link("LINK.RETYPE", edge, words![to.name()]),
    }
}
