//! Purges, and the versions of links by which they decide.

use std::collections::BTreeMap;

use liana_engine::{Engine, ReadableRows, Space};
use liana_model::command::{AdminCommand, ObjectEdit, Refusal};
use liana_model::expiry::Expiry;
use liana_model::purge::PurgeTarget;

use super::writes::receipt;
use super::*;
use crate::purges::MAX_PURGES;
use crate::read::Reader;

impl Shard {
    fn purge(&mut self, id: Id) -> CommandResult {
        let operation = Operation::Purge(PurgeTarget { id, kind: None });
        self.apply(Command::Write(Write { operation, once: None, expires: Millis::MAX }))
    }

    /// Reads and applies the next step of the oldest purge. Returns false if there is no purge.
    fn step_purge(&mut self, mut budget: usize) -> bool {
        let Some((&version, purge)) = self.state.purges.unfinished.first_key_value() else { return false };
        let step =
            Reader::new(self.engine.snapshot()).purge_step(self.state.prefix, (version, purge), &mut budget);
        self.apply(Command::PurgeSteps(vec![step.unwrap()]));
        true
    }

    fn link_versions(&self, list: Key) -> BTreeMap<Id, u64> {
        let reader = Reader::new(self.engine.snapshot());
        reader.link_versions(self.state.prefix, list, 0, usize::MAX).unwrap().into_iter().collect()
    }
}

/// Replicas of every release must number their outboxes alike when they apply a log of those formats.
#[test]
fn a_link_that_a_purge_spares_takes_an_outbox_number_in_formats_10_to_12() {
    for (format, padding) in
        [(Format::COMPACT_FEED, 0), (Format::SAFEGUARDS, 1), (Format::STRICT, 1), (Format::EXACT, 0)]
    {
        let (mut source, destination) = source_and_destination();
        let (id, other) = (source.some_id(), destination.some_id());
        source.apply_entry(EntryPayload { format, ..EntryPayload::default() });
        source.add_link(id, FOLLOWS, other, 1);
        source.purge(id);
        let (&version, purge) = source.state.purges.unfinished.first_key_value().unwrap();
        let step = Reader::new(source.engine.snapshot()).purge_step(
            source.state.prefix,
            (version, purge),
            &mut 1000,
        );
        source.add_link(id, FOLLOWS, other, 2);
        source.apply(Command::PurgeSteps(vec![step.unwrap()]));
        assert_eq!(source.link_times(Key::list(id, FOLLOWS.id)), [2]);
        assert_eq!(source.state.outbox_backlog(destination.number()).count(), 2 + padding, "format {format}");
    }
}

#[test]
fn each_link_keeps_the_version_of_its_last_write_while_its_list_grows_and_shrinks() {
    let mut shard = Shard::new(0);
    let list = Key::list(shard.some_id(), LIKES.id);
    let mut expected = BTreeMap::new();
    for write in 0..3000 {
        let id2 = write * 37 % 101;
        // The list crosses the head's capacity in both directions.
        if write % 600 < 300 || write % 7 == 0 {
            shard.add_link(list.id, LIKES, id2, write * 13 % 50);
            expected.insert(id2, shard.state.watermark().version);
        } else {
            shard.edit_link(list.id, LIKES, id2, LinkEdit::Delete);
            expected.remove(&id2);
        }
        assert_eq!(shard.link_versions(list), expected, "after write {write}");
    }
}

#[test]
fn a_purge_goes_on_after_a_restart_and_a_salvage_and_spares_only_the_newer_link() {
    let mut shard = Shard::new(0);
    let list = Key::list(shard.some_id(), LIKES.id);
    for id2 in 0..200 {
        shard.add_link(list.id, LIKES, id2, id2);
    }
    shard.purge(list.id);
    shard.add_link(list.id, LIKES, 150, 150);
    shard.step_purge(30);
    shard.restart();
    let Shard { engine, batch, state, .. } = &mut shard;
    ReadableRows::with(&**engine, |rows| state.salvage(rows, true, 1 << 40, Default::default(), batch))
        .unwrap();
    batch.write().unwrap();

    while shard.step_purge(30) {}
    assert_eq!(Vec::from_iter(shard.link_versions(list).into_keys()), [150]);
    shard.restart();
    assert!(shard.state.purges.unfinished.is_empty());
}

#[test]
fn a_finished_purge_that_damage_has_brought_back_spares_a_later_link_whose_version_is_lost() {
    let mut shard = Shard::new(0);
    let (list, prefix) = (Key::list(shard.some_id(), LIKES.id), shard.state.prefix);
    shard.add_link(list.id, LIKES, 0, 0);
    shard.purge(list.id);
    let (&version, &purge) = shard.state.purges.unfinished.first_key_value().unwrap();
    while shard.step_purge(30) {}
    (0..200).for_each(|id2| _ = shard.add_link(list.id, LIKES, id2, id2));

    shard.batch.save(Space::Graph, prefix.purge(version), &purge);
    shard.batch.delete(Space::Graph, prefix.link_time(list, 5));
    shard.salvage_without_counters();
    while shard.step_purge(30) {}
    assert_eq!(shard.link_versions(list).len(), 200);
}

#[test]
fn a_purge_finishes_although_the_ordering_shard_has_lost_the_link() {
    let (mut source, mut destination) = source_and_destination();
    let (mut empty_source, _) = source_and_destination();
    let bob = destination.some_id();
    source.add_link(source.some_id(), FOLLOWS, bob, 1);
    source.deliver_all(&mut destination);
    empty_source.begin_history();

    destination.purge(bob);
    destination.step_purge(10);
    destination.deliver_all(&mut empty_source);
    empty_source.deliver_all(&mut destination);
    assert!(destination.link_times(Key::list(bob, FOLLOWED_BY)).is_empty());
    assert!(destination.step_purge(10) && !destination.step_purge(10));
}

#[test]
fn a_shard_with_too_many_unfinished_purges_refuses_more() {
    let mut shard = Shard::new(0);
    let id = shard.some_id();
    (0..MAX_PURGES).for_each(|_| _ = shard.purge(id));
    assert!(matches!(shard.purge(id), CommandResult::Final(Outcome::Refused(Refusal::Overloaded))));
    shard.step_purge(10);
    assert!(matches!(shard.purge(id), CommandResult::Final(Outcome::Done(_))));
}

#[test]
fn a_pause_holds_purges_back_until_it_runs_out_and_the_count_then_shows_that_they_went_on() {
    let mut shard = Shard::new(0);
    let id = shard.some_id();
    let count = |shard: &mut Shard, duration| {
        let operation = Operation::AdminCommand { shard: 0, admin_command: AdminCommand::Pause(duration) };
        receipt(shard.apply(Command::Write(Write { operation, once: None, expires: Millis::MAX }))).result
    };
    shard.add_link(id, LIKES, 1, 1);
    shard.purge(id);
    let before = count(&mut shard, 1000);

    shard.restart();
    shard.step_purge(10);
    assert!(matches!(shard.purge(id), CommandResult::Final(Outcome::Refused(Refusal::Overloaded))));
    assert_eq!(receipt(shard.add_link(id, LIKES, 2, 2)).result, 1, "other writes go on");
    assert_eq!(shard.link_versions(Key::list(id, LIKES.id)).len(), 2);
    assert_eq!(count(&mut shard, 1000), before);

    shard.apply_entry(EntryPayload { elapsed: 1000, ..EntryPayload::default() });
    shard.step_purge(10);
    assert_eq!(shard.link_versions(Key::list(id, LIKES.id)).len(), 1);
    assert_ne!(count(&mut shard, 0), before);
}

/// The lost table had the deletion of the purge's row, and the link's new row. Its old row comes back. The link
/// is then as it was before the write that the recovery lists as lost, which is purged.
#[test]
fn a_finished_purge_that_damage_has_brought_back_spares_every_later_link_whose_row_is_kept() {
    let mut shard = Shard::new(0);
    let (list, prefix) = (Key::list(shard.some_id(), LIKES.id), shard.state.prefix);
    let add_links = |shard: &mut Shard| (0..200).for_each(|id2| _ = shard.add_link(list.id, LIKES, id2, id2));
    add_links(&mut shard);
    let old_row = shard.batch.get(prefix.link_time(list, 5)).unwrap().unwrap();
    shard.purge(list.id);
    let (&version, &purge) = shard.state.purges.unfinished.first_key_value().unwrap();
    while shard.step_purge(30) {}
    add_links(&mut shard);

    shard.batch.save(Space::Graph, prefix.purge(version), &purge);
    shard.batch.put(Space::Graph, prefix.link_time(list, 5), old_row);
    shard.salvage_without_counters();
    while shard.step_purge(30) {}
    let kept = Vec::from_iter(shard.link_versions(list).into_keys());
    assert_eq!(kept, Vec::from_iter((0..200).filter(|&id2| id2 != 5)));
    assert_eq!(Head::decode(&shard.head(list)).list.count, 199);
}

#[test]
fn a_purge_that_has_deleted_nothing_yet_is_a_copys_last_write() {
    let mut shard = Shard::new(0);
    let id = shard.some_id();
    shard.add_link(id, LIKES, 1, 1);
    shard.purge(id);
    shard.restart();
    let (&purge, _) = shard.state.purges.unfinished.first_key_value().unwrap();

    let (feed_end, last_write, _) =
        StateMachine::read_ends_and_terms(&*shard.engine, shard.state.prefix).unwrap();
    assert!(feed_end.version < purge);
    assert_eq!(last_write, purge);
}

#[test]
fn expiries_wait_for_their_deadline_and_take_no_room_from_the_purges_of_clients() {
    let mut shard = Shard::new(0);
    let ids = Vec::from_iter((0..).filter(|&id| shard.topology.shard_of(id) == 0).take(MAX_PURGES));
    let deadline = shard.state.watermark().age + 1_000_000;
    let put = |&id: &Id| {
        let edit = ObjectEdit::PutWithTtl {
            kind: "story".into(),
            data: "".into(),
            keep_type: false,
            ttl: 1_000_000,
        };
        let operation = Operation::Object { id, if_version: None, edit };
        Command::Write(Write { operation, once: None, expires: Millis::MAX })
    };
    shard.apply_entry(EntryPayload { commands: ids.iter().map(put).collect(), ..EntryPayload::default() });
    for (elapsed, purges) in [(1_000_000, 0), (1, MAX_PURGES)] {
        let commands = vec![Command::Expire(ids.iter().map(|&id| Expiry { deadline, id }).collect())];
        shard.apply_entry(EntryPayload { elapsed, commands, ..EntryPayload::default() });
        shard.restart();
        assert_eq!(shard.state.purges.unfinished.len(), purges);
    }
    assert!((0..MAX_PURGES).all(|_| matches!(shard.purge(ids[0]), CommandResult::Final(Outcome::Done(_)))));
}
