//! `KEEP` on a list that is being cleared.

use liana_engine::{Engine, Read, Space, keys};
use liana_model::feed::FeedId;
use liana_model::feed_row::{self, Mark};
use liana_model::list::List;
use liana_model::purge::PurgeTarget;

use super::*;
use crate::list_caps::MAX_SEARCHED;
use crate::read::Reader;

impl Shard {
    fn write_all(&mut self, format: Format, operations: impl IntoIterator<Item = Operation>) {
        let write = |operation| Command::Write(Write { operation, once: None, expires: Millis::MAX });
        let commands = operations.into_iter().map(write).collect();
        self.apply_entry(EntryPayload { format, commands, ..Default::default() });
    }

    fn add_to_board(&self, id2: Id, time: u64, keep: Option<u64>) -> Operation {
        let edit = LinkEdit::AddWith { time: Some(time), data: Bytes::new(), if_absent: false, keep };
        Operation::Link { id1: self.some_id(), kind: LIKES, id2, edit }
    }

    /// Adds the links 1000 and up, each with its id as its time, and then clears them.
    fn fill_and_clear(&self, links: u64) -> Vec<Operation> {
        let clear = Operation::Purge(PurgeTarget { id: self.some_id(), kind: Some(LIKES.id) });
        (1000..1000 + links).map(|id2| self.add_to_board(id2, id2, None)).chain([clear]).collect()
    }

    fn board_length(&self) -> u64 {
        List::decode(&self.head(Key::list(self.some_id(), LIKES.id))).count
    }
}

#[test]
fn a_cap_deletes_doomed_links_first_from_format_14_on_whatever_is_written_or_remembered() {
    for (old, entry_length) in [(30, 1), (100, 1), (100, 1000), (700, 7), (700, 1000)] {
        for format in [Format::EXACT, Format::BOUNDED] {
            let mut shard = Shard::new(0);
            let mut writes = shard.fill_and_clear(old);
            writes.extend((1..=80).map(|id2| shard.add_to_board(id2, id2, Some(20))));
            for (number, entry) in writes.chunks(entry_length).enumerate() {
                shard.write_all(format, entry.to_vec());
                if number % 5 == 0 {
                    shard.restart();
                }
            }
            let last = if format == Format::BOUNDED { 80 } else { 999 + old };
            let (reader, list) = (Reader::new(shard.engine.snapshot()), Key::list(shard.some_id(), LIKES.id));
            let links = reader.link_versions(shard.state.prefix, list, 0, usize::MAX).unwrap();
            assert!(links.iter().map(|link| link.0).eq(last - 19..=last), "{old} in {format}: {links:?}");
        }
    }
}

#[test]
fn a_list_that_is_too_long_to_search_loses_only_the_doomed_among_its_last_links() {
    let (mut shard, old) = (Shard::new(0), MAX_SEARCHED + 100);
    shard.write_all(Format::BOUNDED, shard.fill_and_clear(old));
    shard.write_all(Format::BOUNDED, [shard.add_to_board(1, 1 << 40, Some(5))]);
    assert_eq!(shard.board_length(), old + 1 - 16);
    shard.write_all(Format::BOUNDED, [shard.add_to_board(2, 0, Some(5))]);
    assert_eq!(shard.board_length(), old + 2 - 16 - 15);
}

#[test]
fn the_feed_gives_the_delete_of_a_doomed_link_the_purges_origin() {
    let mut shard = Shard::new(0);
    shard.write_all(Format::BOUNDED, shard.fill_and_clear(1));
    shard.write_all(Format::BOUNDED, [shard.add_to_board(1, 1, None), shard.add_to_board(2, 2, Some(1))]);
    let mut last = Vec::new();
    let rows = shard.state.prefix.feed_rows(FeedId::START, FeedId::END);
    let visit = &mut |_: &[u8], row: &[u8]| {
        last = row.to_vec();
        true
    };
    shard.engine.scan(Space::Feed, keys::borrow(&rows), visit).unwrap();
    let (changes, trailer) =
        feed_row::decode_with_trailer(shard.state.feed_info().last.version, &last).unwrap();
    let causes = trailer.marks.into_iter().filter_map(|(place, mark)| match mark {
        Mark::Cause(cause) => Some((place, cause.origin.map(|origin| origin.index))),
        _ => None,
    });
    assert_eq!((changes.len(), Vec::from_iter(causes)), (4, vec![(2, Some(1)), (3, None)]));
}
