//! The exact rows that one log makes. Replicas of different releases must make the same rows from the same log, so this
//! freezes the state machine's behaviour, as well as the keys and the encodings that are written by hand.

use liana_engine::{Read, Space, keys};
use liana_model::block::{Block, BlockWrite};
use liana_model::command::ObjectEdit;
use liana_model::feed::{FeedEntry, FeedId};
use liana_model::feed_row;
use liana_model::format::Format;
use liana_model::once::Once;
use liana_model::purge::PurgeTarget;

use super::super::*;
use super::{assert_frozen, hex};

pub(super) const NOON_US: u64 = 1_800_000_000_000_000;
/// More links than fit in a list's head.
pub(super) const LONG_LIST: u64 = 70;

fn put(kind: &str, data: &'static str) -> ObjectEdit {
    ObjectEdit::Put { kind: kind.into(), data: data.into(), keep_type: false }
}

/// The writes of each entry.
fn log(here: Id, there: Id) -> Vec<Vec<Operation>> {
    let object = |edit| Operation::Object { id: here, if_version: None, edit };
    let link = |kind, id2, edit| Operation::Link { id1: here, kind, id2, edit };
    let add = |time, data: &'static str| LinkEdit::Add { time, data: data.into() };
    let in_block = |id| BlockWrite::Object { id, if_version: None, edit: put("post", "both") };
    let long = LinkType { id: 3, inverse: None };
    vec![
        vec![Operation::Add { kind: "user".into(), data: "alice".into() }, Operation::NewId],
        vec![object(put("post", r#"{"a":1}"#)), object(ObjectEdit::Merge(r#"{"b":2.50}"#.into()))],
        vec![link(FOLLOWS, there, add(None, "")), link(FOLLOWS, here, add(Some(5), "self"))],
        (1..=LONG_LIST).map(|id2| link(long, id2, add(None, ""))).collect(),
        vec![
            link(long, 2, LinkEdit::Delete),
            link(long, 3, LinkEdit::Retype(LinkType { id: 4, inverse: None })),
        ],
        vec![Operation::Block(Block(vec![in_block(here), in_block(there)]))],
        vec![Operation::Purge(PurgeTarget { id: here, kind: None })],
    ]
}

/// Applies the log, and delivers its outbox. Only the first write of each entry has a `ONCE` key.
fn run(format: Format) -> [Shard; 2] {
    let (mut source, mut destination) = source_and_destination();
    for (number, operations) in (1..).zip(log(source.some_id(), destination.some_id())) {
        let write = |(place, operation)| {
            Command::Write(Write {
                operation,
                once: (place == 0).then_some(Once {
                    digest: [number; 16],
                    key_hash: (format >= Format::SAFEGUARDS).then_some([0; 15]),
                }),
                expires: Millis::MAX,
            })
        };
        let commands = operations.into_iter().enumerate().map(write).collect();
        let wall_us = NOON_US + 1000 * u64::from(number);
        source.apply_entry(EntryPayload {
            format,
            nonce: 7,
            wall_us,
            elapsed: 1,
            commands,
            ..Default::default()
        });
    }
    destination.apply_entry(EntryPayload { format, wall_us: NOON_US, ..Default::default() });
    source.deliver_all(&mut destination);
    [source, destination]
}

fn rows_of(shard: &Shard, range: std::ops::Range<liana_engine::RawKey>) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut rows = Vec::new();
    let visit = &mut |key: &[u8], value: &[u8]| {
        rows.push((key.to_vec(), value.to_vec()));
        true
    };
    for space in Space::STATE {
        shard.engine.scan(space, keys::borrow(&range), visit).unwrap();
    }
    rows
}

/// A line of text for each of the shard's rows.
pub(super) fn lines_of(shard: &Shard) -> Vec<String> {
    let rows = rows_of(shard, shard.state.prefix.all());
    rows.iter().map(|(key, value)| format!("{} {}\n", hex(key), hex(value))).collect()
}

#[test]
fn the_rows_of_each_format_are_frozen() {
    for format in (Format::FIRST.0..=Format::BOUNDED.0).map(Format) {
        let text: String = run(format).iter().flat_map(lines_of).collect();
        assert_frozen(&format!("rows-{format}.txt"), &text);
    }
}

#[test]
fn compact_feed_rows_hold_the_same_entries_in_fewer_bytes() {
    let feed = |format| -> (Vec<FeedEntry>, usize) {
        let [shard, _] = run(format);
        let rows = rows_of(&shard, shard.state.prefix.feed_rows(FeedId::START, FeedId::END));
        let entries = rows
            .iter()
            .flat_map(|(key, row)| feed_row::decode(keys::version_of_feed_row(key), row).unwrap())
            .collect();
        (entries, rows.iter().map(|(_, row)| row.len()).sum())
    };
    let ((plain, plain_bytes), (compact, compact_bytes)) = (feed(Format::FIRST), feed(Format::COMPACT_FEED));
    assert_eq!(plain, compact);
    assert!(compact_bytes < plain_bytes, "{compact_bytes} bytes against {plain_bytes}");
}
