//! The feed's rows that have only marks.

use liana_engine::{Read, Space, keys};
use liana_model::command::ObjectEdit;
use liana_model::feed::{FeedId, FeedRetention};
use liana_model::purge::PurgeTarget;

use super::*;

#[test]
fn rows_of_marks_are_trimmed_in_their_turn_and_consumers_are_not_told() {
    let mut shard = Shard::new(0);
    let id = shard.some_id();
    let pass = |shard: &mut Shard, elapsed, operations: &[Operation]| {
        let write = |operation| Command::Write(Write { operation, once: None, expires: Millis::MAX });
        let commands = operations.iter().cloned().map(write).collect();
        let feed_retention = FeedRetention { age: 1600, ..FeedRetention::default() };
        shard.apply_entry(EntryPayload {
            format: Format::FLEET,
            elapsed,
            feed_retention,
            commands,
            ..Default::default()
        });
        shard.restart();
        let mut rows = 0;
        let all = shard.state.prefix.feed_rows(FeedId::START, FeedId::END);
        let count = &mut |_: &[u8], _: &[u8]| {
            rows += 1;
            true
        };
        shard.engine.scan(Space::Feed, keys::borrow(&all), count).unwrap();
        rows
    };
    let edit = ObjectEdit::Put { kind: "user".into(), data: "a".into(), keep_type: false };
    let absent = (id + 1..).find(|&other| shard.topology.shard_of(other) == 0).unwrap();
    let purge = [Operation::Purge(PurgeTarget { id: absent, kind: None })];
    assert_eq!(pass(&mut shard, 1, &[Operation::Object { id, if_version: None, edit }]), 1);
    let change = shard.state.feed_info().last;
    assert_eq!(pass(&mut shard, 1, &purge), 2);
    assert_eq!(pass(&mut shard, 100, &[]), 2);
    assert_eq!(pass(&mut shard, 900, &purge), 3);

    for left in [1, 0] {
        let trimmed_before = shard.state.trimmed_feed_rows();
        assert_eq!(pass(&mut shard, 900, &[]), left);
        assert!(shard.state.trimmed_feed_rows() > trimmed_before.max(change));
        let info = shard.state.feed_info();
        assert_eq!(
            (info.trimmed_through, info.last, info.length, info.entries_added),
            (change, change, 0, 1)
        );
    }
}

#[test]
fn a_migrated_feed_counts_as_stamped_only_once_its_older_ids_are_trimmed() {
    let mut shard = Shard::new(0);
    let mut pass = |format, elapsed, writes| {
        let edit = ObjectEdit::Put { kind: "user".into(), data: "a".into(), keep_type: false };
        let operation = Operation::Object { id: shard.some_id(), if_version: None, edit };
        let commands = vec![Command::Write(Write { operation, once: None, expires: Millis::MAX }); writes];
        let feed_retention = FeedRetention { age: 1600, ..FeedRetention::default() };
        shard.apply_entry(EntryPayload {
            format,
            nonce: 7,
            elapsed,
            feed_retention,
            commands,
            ..Default::default()
        });
        shard.restart();
        (shard.state.feed_info().last.stamp().is_some(), shard.state.is_feed_stamped())
    };
    assert_eq!(pass(Format::STRICT, 1, 1), (false, false));
    assert_eq!(pass(Format::EXACT, 1, 0), (false, false));
    assert_eq!(pass(Format::EXACT, 1, 1), (true, false));
    let later = [(); 4].map(|()| pass(Format::EXACT, 900, 0));
    assert_eq!(later[3], (true, true));
}
