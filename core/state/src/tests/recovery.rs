//! What `liana recover` does to lists, and to the inverse writes between two shards.

use liana_engine::{ReadableRows, Space};
use liana_model::format::Format;
use liana_model::history::HistoryId;
use liana_model::list::LinkPosition;

use super::*;
use crate::NewHistory;

impl Shard {
    pub(super) fn begin_history(&mut self) {
        self.begin_history_at(1 << 40, 0);
    }

    fn begin_history_at(&mut self, version: u64, highest_cursor: u64) {
        let new =
            NewHistory { history: HistoryId(9), term: 9, version, highest_cursor, highest_type: 0, voter: 0 };
        self.state.begin_history(new, &self.topology, &mut self.batch).unwrap();
    }
}

#[test]
fn an_old_copy_does_not_undo_the_inverse_writes_that_came_after_it() {
    let (mut source, mut destination) = source_and_destination();
    let (mut old_copy, _) = source_and_destination();
    let alice = source.some_id();
    let bob = destination.some_id();
    for time in [1, 2] {
        source.add_link(alice, FOLLOWS, bob, time);
        old_copy.add_link(alice, FOLLOWS, bob, time);
    }
    source.add_link(alice, FOLLOWS, bob, 3);
    source.deliver_all(&mut destination);

    old_copy.begin_history();
    old_copy.deliver_all(&mut destination);
    assert_eq!(destination.link_times(Key::list(bob, FOLLOWED_BY)), [3]);

    old_copy.add_link(alice, FOLLOWS, bob, 4);
    old_copy.deliver_all(&mut destination);
    assert_eq!(destination.link_times(Key::list(bob, FOLLOWED_BY)), [4]);
}

#[test]
fn a_recovered_shard_delivers_the_inverse_writes_that_had_not_arrived() {
    let (mut source, mut destination) = source_and_destination();
    let alice = source.some_id();
    let bob = destination.some_id();
    source.add_link(alice, FOLLOWS, bob, 1);
    source.deliver_all(&mut destination);
    source.add_link(alice, FOLLOWS, bob, 2);

    source.begin_history();
    source.deliver_all(&mut destination);
    assert_eq!(destination.link_times(Key::list(bob, FOLLOWED_BY)), [2]);
}

#[test]
fn inverse_writes_arrive_after_a_lost_history_whose_clock_was_ahead() {
    let (mut lost, mut destination) = source_and_destination();
    let alice = lost.some_id();
    let bob = destination.some_id();
    lost.begin_history_at(1 << 50, 0);
    lost.add_link(alice, FOLLOWS, bob, 1);
    lost.deliver_all(&mut destination);

    let (mut empty, _) = source_and_destination();
    empty.begin_history_at(1 << 40, destination.state.highest_cursor());
    empty.add_link(alice, FOLLOWS, bob, 2);
    empty.deliver_all(&mut destination);
    assert_eq!(destination.link_times(Key::list(bob, FOLLOWED_BY)), [2]);
}

#[test]
fn a_second_recovery_does_not_renumber_waiting_inverse_writes_onto_each_other() {
    let (mut source, mut destination) = source_and_destination();
    let alice = source.some_id();
    let bob = destination.some_id();
    source.begin_history_at(1 << 40, 1 << 50);
    for time in [1, 2, 3] {
        source.add_link(alice, FOLLOWS, bob, time);
    }

    source.begin_history_at(1 << 40, (1 << 50) + 1);
    source.deliver_all(&mut destination);
    assert_eq!(destination.link_times(Key::list(bob, FOLLOWED_BY)), [3]);
}

#[test]
fn a_second_recovery_delivers_the_rest_of_a_renumbered_backlog_exactly_once() {
    // How many of the four rows have arrived after the first history, and after the second.
    for (first, second) in [(0, 0), (1, 0), (0, 2), (1, 1), (1, 3), (3, 1), (1, 4)] {
        let (mut source, mut destination) = source_and_destination();
        let (alice, bob, to) = (source.some_id(), destination.some_id(), destination.number());
        source.upgrade();
        destination.upgrade();
        (1..=4).for_each(|time| _ = source.add_link(alice, FOLLOWS, bob, time));
        for (history, count) in [(1, first), (2, second), (3, 4)] {
            let confirmed = source.state.outbox_backlog(to).settled;
            let row =
                |number| source.batch.load(source.state.prefix.outbox_write(to, number)).unwrap().unwrap();
            let writes = (confirmed + 1..=confirmed + count).map(row).collect();
            let lineage = source.state.lineage(to, None).into();
            let from = source.number();
            destination.apply(Command::Delivery { from, confirmed, first: confirmed + 1, writes, lineage });
            source.begin_history();
            source.state.set_history(HistoryId(history));
        }
        assert_eq!(destination.state.feed_info().entries_added, 4, "{first} and {second}");
    }
}

#[test]
fn a_shard_remembers_the_highest_link_type_that_a_recovered_catalog_has_given_out() {
    let mut shard = Shard::new(0);
    shard.apply_entry(EntryPayload { format: Format::SAFEGUARDS, ..EntryPayload::default() });
    for (id, highest) in [(7, 0), (10_002, 10_002), (10_001, 10_002)] {
        shard.add_link(shard.some_id(), LinkType { id, inverse: None }, 1, 1);
        shard.restart();
        assert_eq!(shard.state.highest_type(&*shard.engine).unwrap(), highest);
    }
}

#[test]
fn a_long_list_in_an_unverified_copy_is_counted_again() {
    let mut shard = Shard::new(0);
    let list = Key::list(shard.some_id(), LIKES.id);
    for id2 in 0..200 {
        shard.add_link(list.id, LIKES, id2, id2);
    }
    // A table file that is missing from a salvaged store leaves no unreadable range.
    shard.batch.delete(Space::Graph, shard.state.prefix.link_row(list, LinkPosition { time: 5, id2: 5 }));
    shard.batch.write().unwrap();

    let Shard { engine, batch, state, .. } = &mut shard;
    ReadableRows::with(&**engine, |rows| state.salvage(rows, true, 1 << 40, Default::default(), batch))
        .unwrap();
    assert_eq!(Head::decode(&shard.head(list)).list.count, 199);
}

impl Shard {
    /// Salvages the copy as if it had lost its counters.
    pub(super) fn salvage_without_counters(&mut self) {
        self.batch.delete(Space::Graph, self.state.prefix.applied_state());
        self.batch.write().unwrap();
        self.restart();
        let Shard { engine, batch, state, .. } = self;
        ReadableRows::with(&**engine, |rows| state.salvage(rows, true, 1 << 40, Default::default(), batch))
            .unwrap();
    }
}

#[test]
fn an_inverse_write_of_an_earlier_history_that_damage_has_brought_back_is_dropped() {
    let (mut source, mut destination) = source_and_destination();
    let (alice, bob, to) = (source.some_id(), destination.some_id(), destination.number());
    source.add_link(alice, FOLLOWS, bob, 1);
    let key = source.state.prefix.outbox_write(to, source.state.outbox_backlog(to).issued);
    let old_row = source.batch.get(key.clone()).unwrap().unwrap();
    source.begin_history();
    source.add_link(alice, FOLLOWS, bob, 2);
    source.batch.put(Space::Graph, key, old_row);

    source.salvage_without_counters();
    assert_eq!(source.state.outbox_backlog(to).count(), 2);
    source.begin_history();
    source.deliver_all(&mut destination);
    assert_eq!(destination.link_times(Key::list(bob, FOLLOWED_BY)), [2]);
}

/// A damaged copy's log may name only primaries that came after the last change in its feed.
#[test]
fn a_later_primary_vouches_for_a_change_after_the_failover_log_has_forgotten_both() {
    let mut shard = Shard::new(0);
    let mut versions = Vec::new();
    for nonce in 1..=1100 {
        let payload = EntryPayload { format: Format::SAFEGUARDS, nonce, ..EntryPayload::default() };
        let position = LogPosition { term: nonce.into(), index: nonce.into() };
        shard
            .state
            .apply(position, Some(payload), &shard.topology, &mut shard.batch, &mut Vec::new())
            .unwrap();
        versions.push(shard.state.watermark().version);
    }
    shard.batch.write().unwrap();
    let may_have = |nonce| {
        shard
            .state
            .terms()
            .may_have_had_primary_since(&*shard.engine, shard.state.position(), nonce, versions[9])
            .unwrap()
    };
    assert!(may_have(10) && may_have(12) && may_have(1000));
    assert!(!may_have(9) && !may_have(5000));
}

/// One replica restarts after every step, and the other never does. The steps include the upgrade and further recoveries.
#[test]
fn a_restarted_copy_has_the_same_counters_as_any_other() {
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
            let counters = |shard: &Shard| shard.batch.get(shard.state.prefix.applied_state()).unwrap();
            assert_eq!(counters(running), counters(restarted), "seed {seed}, step {step}");
        }
    }
}
