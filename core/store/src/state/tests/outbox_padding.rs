//! The end of a log gives the outbox's rows the same numbers in a copy that has lost rows as it did at first.

use std::ops::Range;

use liana_model::block::{Block, BlockPart, BlockWrite};
use liana_model::command::{OutboxPayload, OutboxWrite};
use liana_model::purge::{PurgeCursor, PurgeStep, PurgeTarget};

use super::lost_rows::put;
use super::*;
use crate::engine::{RawKey, ReadableRows, Space};

/// The log ends with a conditional block, another block and a link, which alone has not been delivered. The copy that is
/// recovered is the same whether or not the block was made. Returns how many changes the destination then makes.
fn changes_delivered_after_undecided_block(format: Format, was_made: bool) -> u64 {
    let ((mut source, mut destination), (mut copy, _)) = (source_and_destination(), source_and_destination());
    let (alice, bob) = (source.some_id(), destination.some_id());
    let new_object = BlockWrite::Add { shard: destination.number(), kind: "post".into(), data: Bytes::new() };
    let block = Operation::Block(Block(vec![put(alice, None, "user", true), new_object.clone()]));
    let first_write = put(alice, None, if was_made { "user" } else { "page" }, false);
    for shard in [&mut source, &mut copy] {
        shard.apply_entry(EntryPayload { format, ..EntryPayload::default() });
        shard.is_accepted(first_write.to_operation());
    }
    copy.salvage_after_damage_to(Some(Key::object(alice)));
    for shard in [&mut source, &mut copy] {
        shard.is_accepted(block.clone());
        shard.is_accepted(Operation::Block(Block(vec![put(alice, None, "user", false), new_object.clone()])));
    }
    source.deliver_all(&mut destination);
    copy.add_link(alice, FOLLOWS, bob, 1);

    let before = destination.state.feed_info().entries_added;
    copy.begin_history();
    copy.deliver_all(&mut destination);
    destination.state.feed_info().entries_added - before
}

#[test]
fn no_row_that_follows_an_undecided_block_is_applied_twice() {
    for format in [Format::COMPACT_FEED, Format::SAFEGUARDS] {
        assert_eq!(changes_delivered_after_undecided_block(format, false), 1);
    }
}

#[test]
fn no_row_that_follows_an_undecided_block_passes_for_a_duplicate() {
    assert_eq!(changes_delivered_after_undecided_block(Format::SAFEGUARDS, true), 1);
}

#[test]
#[ignore = "a known issue, which testing/defects/stories shows"]
fn no_row_of_an_older_format_that_follows_an_undecided_block_passes_for_a_duplicate() {
    let changes = changes_delivered_after_undecided_block(Format::COMPACT_FEED, true);
    assert_eq!(changes, 1, "the defect: the link has one side");
}

/// A source, a copy of it that is to be recovered, and their destination. The source orders the links of the two ids.
struct Recovery {
    source: Shard,
    copy: Shard,
    destination: Shard,
    alice: Id,
    bob: Id,
}

impl Recovery {
    fn new() -> Recovery {
        Recovery::in_format(Format::SAFEGUARDS)
    }

    fn in_format(format: Format) -> Recovery {
        let ((source, destination), (copy, _)) = (source_and_destination(), source_and_destination());
        let (alice, bob) = (source.some_id(), destination.some_id());
        let mut recovery = Recovery { source, copy, destination, alice, bob };
        recovery.in_both(|shard| _ = shard.apply_entry(EntryPayload { format, ..EntryPayload::default() }));
        recovery
    }

    fn in_both(&mut self, apply: impl Fn(&mut Shard)) {
        apply(&mut self.source);
        apply(&mut self.copy);
    }

    fn write(&mut self, operation: Operation) {
        self.in_both(|shard| _ = shard.is_accepted(operation.clone()));
    }

    fn link(&mut self, edit: LinkEdit) {
        self.write(Operation::Link { id1: self.alice, kind: FOLLOWS, id2: self.bob, edit });
    }

    fn new_object(&self) -> BlockWrite {
        BlockWrite::Add { shard: self.destination.number(), kind: "post".into(), data: Bytes::new() }
    }

    /// Delivers a part of the destination's block, which adds a link, as that shard's row with this number.
    fn receive_part(&mut self, number: u64, is_retry: bool) {
        let link = BlockWrite::Link { id1: self.alice, kind: FOLLOWS, id2: self.bob, edit: ADD };
        let part = BlockPart { writes: vec![(0, link)], once: Some([1; 16]), is_retry };
        let writes = vec![OutboxWrite::new(OutboxPayload::BlockPart(part))];
        let from = self.destination.number();
        let delivery = Command::OutboxWrites { from, confirmed: 0, first: number, writes };
        self.in_both(|shard| _ = shard.apply(delivery.clone()));
    }

    /// Makes rows of the copy unreadable, and salvages it.
    fn lose(&mut self, range: impl Fn(CopyPrefix) -> Range<RawKey>) {
        self.copy.engine.damage(Space::Graph, range(self.copy.state.prefix));
        self.copy.engine.scrub();
        let Shard { engine, batch, state, topology } = &mut self.copy;
        ReadableRows::with(&**engine, |rows| {
            *state = StateMachine::open(rows, state.prefix, topology)?;
            state.salvage(rows, false, 1 << 40, batch)
        })
        .unwrap();
        batch.write().unwrap();
    }

    /// Returns how many changes the destination makes for the recovered copy.
    fn finish(mut self) -> u64 {
        let before = self.destination.state.feed_info().entries_added;
        self.copy.begin_history();
        self.copy.deliver_all(&mut self.destination);
        self.destination.state.feed_info().entries_added - before
    }

    /// The log goes on with a block that is delivered and trimmed, and one that is not delivered.
    fn assert_only_the_undelivered_row_is_applied(mut self) {
        let block = Operation::Block(Block(vec![put(self.alice, None, "user", false), self.new_object()]));
        self.write(block.clone());
        self.source.deliver_all(&mut self.destination);
        let to = self.destination.number();
        let through = self.source.state.outbox_backlog(to).issued;
        self.write(block);
        self.in_both(|shard| _ = shard.apply(Command::TrimOutbox { to, through }));
        assert_eq!(self.finish(), 1);
    }
}

const ADD: LinkEdit = LinkEdit::Add { time: Some(1), data: Bytes::new() };

#[test]
fn a_block_with_links_takes_the_same_numbers_whether_or_not_it_was_made() {
    for kind in ["user", "page"] {
        let mut recovery = Recovery::new();
        let (alice, bob) = (recovery.alice, recovery.bob);
        recovery.write(put(alice, None, kind, false).to_operation());
        recovery.copy.salvage_after_damage_to(Some(Key::object(alice)));
        let link = BlockWrite::Link { id1: alice, kind: FOLLOWS, id2: bob, edit: ADD };
        let new = recovery.new_object();
        let writes = vec![put(alice, None, "user", true), link.clone(), new.clone(), link, new];
        recovery.write(Operation::Block(Block(writes)));
        recovery.assert_only_the_undelivered_row_is_applied();
    }
}

#[test]
fn a_conditional_link_takes_its_number_whether_or_not_it_was_added() {
    for is_refused in [false, true] {
        let mut recovery = Recovery::new();
        recovery.link(ADD);
        if !is_refused {
            recovery.link(LinkEdit::Delete);
        }
        recovery.copy.salvage_after_damage_to(Some(Key::list(recovery.alice, FOLLOWS.id)));
        recovery.link(LinkEdit::AddIf { time: Some(2), data: Bytes::new(), expected: [0, 0] });
        recovery.assert_only_the_undelivered_row_is_applied();
    }
}

#[test]
fn a_purge_of_a_lost_list_takes_the_numbers_of_its_deletes() {
    // A `LINK.CLEAR` of a list that seems empty does not even start.
    for kind in [None, Some(FOLLOWS.id)] {
        let mut recovery = Recovery::new();
        let id = recovery.alice;
        recovery.link(ADD);
        recovery.copy.salvage_after_damage_to(Some(Key::list(id, FOLLOWS.id)));
        recovery.write(Operation::Purge(PurgeTarget { id, kind }));
        let (purge, from) = (recovery.source.state.watermark().version, PurgeCursor::default());
        let links = vec![(FOLLOWS, vec![recovery.bob])];
        let step = PurgeStep { purge, id, from, next: None, links, links_left: 0 };
        recovery.in_both(|shard| _ = shard.apply(Command::PurgeSteps(vec![step.clone()])));
        recovery.assert_only_the_undelivered_row_is_applied();
    }
}

#[test]
#[ignore = "a known issue, which testing/defects/stories shows"]
fn no_row_that_follows_a_lost_row_passes_for_a_duplicate() {
    let mut recovery = Recovery::new();
    recovery.link(ADD);
    recovery.link(LinkEdit::Delete);
    recovery.source.deliver_all(&mut recovery.destination);
    let (copy, to) = (&mut recovery.copy, recovery.destination.number());
    copy.batch.delete(Space::Graph, copy.state.prefix.outbox_write(to, copy.state.last_sequence()));
    copy.batch.write().unwrap();
    copy.salvage_after_damage_to(None);
    recovery.link(ADD);
    assert_eq!(recovery.finish(), 1, "the defect: the link has one side");
}

/// The counter is as after a longer backlog for another destination, so a new backlog would begin far above this one.
#[test]
fn no_row_that_follows_a_lost_backlog_is_applied_twice() {
    for (format, is_unverified) in
        [(Format::COMPACT_FEED, false), (Format::SAFEGUARDS, false), (Format::SAFEGUARDS, true)]
    {
        let mut recovery = Recovery::in_format(format);
        recovery.link(ADD);
        recovery.in_both(|shard| shard.state.applied.last_sequence += 100);
        recovery.in_both(|shard| _ = shard.apply(Command::Barrier));
        if is_unverified {
            let copy = &mut recovery.copy;
            copy.batch.clear(Space::Graph, copy.state.prefix.outbox());
            copy.batch.write().unwrap();
            copy.salvage_after_damage_to(None);
        } else {
            recovery.lose(CopyPrefix::outbox);
        }
        let writes = vec![put(recovery.alice, None, "user", false), recovery.new_object()];
        recovery.write(Operation::Block(Block(writes)));
        recovery.source.deliver_all(&mut recovery.destination);
        assert_eq!(recovery.finish(), 0, "{format:?}");
    }
}

#[test]
fn the_rows_of_a_logs_end_are_delivered_if_no_backlog_has_lost_its_end() {
    let mut recovery = Recovery::new();
    recovery.lose(CopyPrefix::outbox);
    recovery.assert_only_the_undelivered_row_is_applied();

    let mut recovery = Recovery::new();
    recovery.link(ADD);
    recovery.copy.salvage_after_damage_to(None);
    recovery.assert_only_the_undelivered_row_is_applied();
}

fn cursors(prefix: CopyPrefix) -> Range<RawKey> {
    prefix.outbox_cursor(0)..prefix.outbox().start
}

/// The copy takes a duplicate for a new row, and so numbers one inverse write too many.
#[test]
fn no_row_that_follows_a_delivery_to_a_lost_cursor_is_applied_twice() {
    let mut recovery = Recovery::new();
    recovery.receive_part(1, false);
    recovery.lose(cursors);
    recovery.receive_part(1, false);
    let writes = vec![put(recovery.alice, None, "user", false), recovery.new_object()];
    recovery.write(Operation::Block(Block(writes)));
    recovery.source.deliver_all(&mut recovery.destination);
    assert_eq!(recovery.finish(), 0);
}

#[test]
#[ignore = "a known issue, which testing/defects/stories shows"]
fn a_copy_that_has_lost_a_cursor_makes_no_part_twice() {
    let mut recovery = Recovery::new();
    recovery.receive_part(1, false);
    recovery.link(LinkEdit::Delete);
    recovery.lose(cursors);
    recovery.receive_part(1, false);
    let times = recovery.copy.link_times(Key::list(recovery.alice, FOLLOWS.id));
    assert!(times.is_empty(), "the defect: the deleted link is back");
}

/// The lost table had the cursor's last row, and has left no unreadable range.
#[test]
#[ignore = "a known issue, which testing/defects/stories shows"]
fn no_row_that_follows_a_delivery_to_a_stale_cursor_is_applied_twice() {
    let mut recovery = Recovery::new();
    recovery.receive_part(1, false);
    let cursor = recovery.copy.state.prefix.outbox_cursor(recovery.destination.number());
    let stale = recovery.copy.batch.get(cursor.clone()).unwrap().unwrap();
    recovery.receive_part(2, false);
    recovery.copy.batch.put(Space::Graph, cursor, stale);
    recovery.copy.batch.write().unwrap();
    recovery.copy.salvage_after_damage_to(None);
    recovery.receive_part(2, false);
    let writes = vec![put(recovery.alice, None, "user", false), recovery.new_object()];
    recovery.write(Operation::Block(Block(writes)));
    recovery.source.deliver_all(&mut recovery.destination);
    assert_eq!(recovery.finish(), 0, "the defect: a healthy shard makes a part twice");
}

#[test]
fn the_rows_that_follow_a_delivery_to_an_unverified_copys_intact_cursor_are_delivered() {
    let mut recovery = Recovery::new();
    recovery.receive_part(1, false);
    recovery.copy.salvage_after_damage_to(None);
    recovery.receive_part(2, false);
    recovery.assert_only_the_undelivered_row_is_applied();
}

/// The source sent its second row before it had heard that the first had arrived.
#[test]
#[ignore = "a known issue, which testing/defects/stories shows"]
fn a_copy_that_has_lost_a_cursor_keeps_the_next_part() {
    let mut recovery = Recovery::new();
    recovery.receive_part(1, false);
    recovery.link(LinkEdit::Delete);
    recovery.lose(cursors);
    recovery.receive_part(2, false);
    let list = Key::list(recovery.alice, FOLLOWS.id);
    assert!(!recovery.source.link_times(list).is_empty());
    assert!(!recovery.copy.link_times(list).is_empty(), "the defect: the part is lost");
}

#[test]
fn a_retried_part_takes_its_numbers_even_if_its_keys_are_lost() {
    let mut recovery = Recovery::new();
    recovery.receive_part(1, false);
    recovery.lose(|prefix| prefix.once_in(0..u64::MAX));
    recovery.receive_part(2, true);
    recovery.assert_only_the_undelivered_row_is_applied();
}

#[test]
fn the_retry_of_an_undecided_block_is_not_made_as_a_first_attempt() {
    let mut recovery = Recovery::new();
    let replace = put(recovery.alice, None, "user", false).to_operation();
    recovery.write(replace.clone());
    recovery.copy.salvage_after_damage_to(Some(Key::object(recovery.alice)));
    let block = Block(vec![put(recovery.alice, None, "user", true), recovery.new_object()]);
    let write =
        Write { operation: Operation::Block(block), once: Some(once_of([1; 16])), expires: Millis::MAX };
    recovery.in_both(|shard| _ = shard.apply(Command::Write(write.clone())));
    recovery.source.deliver_all(&mut recovery.destination);
    recovery.write(replace);
    recovery.in_both(|shard| _ = shard.apply(Command::Write(write.clone())));
    assert_eq!(recovery.finish(), 0);
}

/// The destination loses a list, and its log ends with two moves out of it and a block's part.
fn is_part_behind_moves_made(lose: impl Fn(&mut Shard, Key)) -> bool {
    let mut recovery = Recovery::new();
    recovery.link(LinkEdit::Add { time: Some(1), data: vec![7; 1000].into() });
    let new_object = recovery.new_object();
    let Recovery { mut source, mut destination, alice, bob, .. } = recovery;
    source.deliver_all(&mut destination);
    lose(&mut destination, Key::list(bob, FOLLOWED_BY));

    let confirmed = source.state.last_sequence();
    let [mutes, blocks] = [3, 5].map(|id| LinkType { id, inverse: Some(id + 1) });
    source.edit_link(alice, FOLLOWS, bob, LinkEdit::Retype(mutes));
    source.edit_link(alice, mutes, bob, LinkEdit::Retype(blocks));
    source.is_accepted(Operation::Block(Block(vec![put(alice, None, "user", false), new_object])));
    let row = |number| source.state.prefix.outbox_write(destination.number(), confirmed + number);
    let writes =
        (1..=3).map(|number| source.batch.load::<OutboxWrite>(row(number)).unwrap().unwrap()).collect();
    destination.apply(Command::OutboxWrites {
        from: source.number(),
        confirmed,
        first: confirmed + 1,
        writes,
    });
    !destination.head(Key::object(destination.state.last_id())).is_empty()
}

#[test]
fn moves_out_of_a_lost_list_do_not_cost_the_rows_that_were_delivered_behind_them() {
    assert!(is_part_behind_moves_made(|shard, list| shard.salvage_after_damage_to(Some(list))));
}

fn drop_list_and_salvage(shard: &mut Shard, list: Key) {
    shard.batch.delete(Space::Graph, shard.state.prefix.item(list));
    shard.batch.write().unwrap();
    shard.salvage_after_damage_to(None);
}

#[test]
#[ignore = "a known issue, which testing/defects/stories shows"]
fn moves_out_of_a_list_that_an_unverified_copy_lacks_do_not_cost_the_rows_behind_them() {
    assert!(is_part_behind_moves_made(drop_list_and_salvage), "the defect: the block's object is lost");
}

/// The move may have stopped at first too, so that its data follows in the log.
#[test]
fn a_move_that_is_sent_again_with_its_data_gives_an_unverified_copy_the_link() {
    let mut recovery = Recovery::new();
    recovery.link(LinkEdit::Add { time: Some(1), data: vec![7; 1000].into() });
    let Recovery { mut source, mut destination, alice, bob, .. } = recovery;
    source.deliver_all(&mut destination);
    drop_list_and_salvage(&mut destination, Key::list(bob, FOLLOWED_BY));

    let (from, confirmed) = (source.number(), source.state.last_sequence());
    source.edit_link(alice, FOLLOWS, bob, LinkEdit::Retype(LinkType { id: 3, inverse: Some(4) }));
    let row = source.state.prefix.outbox_write(destination.number(), confirmed + 1);
    let bare: OutboxWrite = source.batch.load(row).unwrap().unwrap();
    let OutboxPayload::Move { mut inverse, .. } = bare.payload.clone() else { panic!("{bare:?}") };
    inverse.assignments[1].value = Some((1, vec![7; 1000].into()));
    for write in [bare, OutboxWrite::new(OutboxPayload::Inverse(inverse))] {
        destination.apply(Command::OutboxWrites {
            from,
            confirmed,
            first: confirmed + 1,
            writes: vec![write],
        });
    }
    assert_eq!(destination.link_times(Key::list(bob, 4)).len(), 1);
}

/// One replica restarts after every step, and the other never does. The steps include the upgrade and further recoveries.
#[test]
fn an_intact_copy_knows_its_numbers_and_has_the_same_counters_as_any_other() {
    for seed in 0..100 {
        let spec = ClusterSpec { shards: 6, ..ClusterSpec::uniform(1, 1, 1, Survive::Nothing) };
        let mut replicas =
            [(); 2].map(|()| Shard { topology: Topology::new(spec.clone()).unwrap(), ..Shard::new(0) });
        for step in 0..200_u64 {
            let random = xxhash_rust::xxh3::xxh3_64_with_seed(&step.to_le_bytes(), seed);
            let (id2, to) = ((random >> 8) % 1000, (random >> 32) as ShardId % 6);
            for shard in &mut replicas {
                match random % 32 {
                    0 => shard.upgrade(),
                    1 => shard.begin_history(),
                    2..=9 => {
                        let through = shard.state.outbox_backlog(to).settled + id2 % 3;
                        shard.apply(Command::TrimOutbox { to, through });
                    }
                    _ => _ = shard.add_link(shard.some_id(), FOLLOWS, id2, 1),
                }
                shard.batch.write().unwrap();
            }
            replicas[1].restart();
            let [running, restarted] = &replicas;
            let lost = ReadableRows::with(&*restarted.engine, |rows| restarted.state.find_lost_rows(rows));
            assert!(!lost.unwrap().are_numbers_unknown, "seed {seed}, step {step}");
            let counters = |shard: &Shard| shard.batch.get(shard.state.prefix.applied_state()).unwrap();
            assert_eq!(counters(running), counters(restarted), "seed {seed}, step {step}");
        }
    }
}
