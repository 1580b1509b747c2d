//! What the end of a log does to a salvaged copy that has lost the rows which first decided it.

use liana_model::block::{Block, BlockWrite};
use liana_model::catalog::Catalog;
use liana_model::command::ObjectEdit;
use liana_model::object::Object;
use liana_model::purge::{PurgeCursor, PurgeStep, PurgeTarget};

use super::*;
use crate::engine::{ReadableRows, Space};

fn define(name: &str) -> Operation {
    Operation::Define { name: name.into(), inverse: None }
}

pub(super) fn put(id: Id, if_version: Option<u64>, kind: &str, keep_type: bool) -> BlockWrite {
    let edit = ObjectEdit::Put { kind: kind.into(), data: Bytes::new(), keep_type };
    BlockWrite::Object { id, if_version, edit }
}

impl Shard {
    fn of_catalog() -> Shard {
        let mut shard = Shard::new(Shard::new(0).topology.catalog_shard());
        shard.upgrade();
        shard
    }

    pub(super) fn is_accepted(&mut self, operation: Operation) -> bool {
        let result = self.apply(Command::Write(Write { operation, once: None, expires: Millis::MAX }));
        !matches!(
            result,
            CommandResult::Final(Outcome::Conflict(_) | Outcome::OtherType(_) | Outcome::Invalid(_))
        )
    }

    pub(super) fn salvage_after_damage_to(&mut self, item: Option<Key>) {
        if let Some(item) = item {
            self.engine.damage(Space::Graph, self.state.prefix.heads_of(&(item..=item)));
            self.engine.scrub();
        }
        self.restart();
        let Shard { engine, batch, state, .. } = self;
        ReadableRows::with(&**engine, |rows| state.salvage(rows, item.is_none(), 1 << 40, batch)).unwrap();
    }

    /// The item's row is readable, but lies in the range of a lost table.
    fn salvage_with_reopened(&mut self, item: Key) {
        self.batch.write().unwrap();
        self.salvage_after_damage_to(None);
        self.state.note_lost_ranges(&[self.state.prefix.heads_of(&(item..=item))]);
    }

    fn number_of(&self, name: &str) -> Option<u16> {
        Catalog::decode(&self.head(Key::CATALOG)).find(name.as_bytes()).map(|kind| kind.id)
    }
}

#[test]
fn a_type_in_the_log_does_not_get_a_number_of_an_unreadable_catalog() {
    let mut shard = Shard::of_catalog();
    shard.is_accepted(define("blocked"));
    shard.salvage_after_damage_to(Some(Key::CATALOG));
    shard.is_accepted(define("friend"));
    assert_eq!(shard.number_of("friend"), None);
}

#[test]
fn a_type_in_the_log_of_an_unverified_copy_is_defined_only_if_the_catalog_is_the_latest() {
    for (is_stale, number) in [(false, Some(3)), (true, None)] {
        let mut shard = Shard::of_catalog();
        shard.is_accepted(define("likes"));
        let old_row = shard.head(Key::CATALOG);
        shard.is_accepted(define("blocked"));
        if is_stale {
            shard.batch.put(Space::Graph, shard.state.prefix.item(Key::CATALOG), old_row);
            shard.batch.write().unwrap();
        }
        shard.salvage_after_damage_to(None);
        shard.is_accepted(define("friend"));
        assert_eq!(shard.number_of("friend"), number);
    }
}

#[test]
fn a_write_that_an_object_refused_is_not_made_once_that_object_is_lost() {
    let id = Shard::new(0).some_id();
    let bad_merge = BlockWrite::Object { id, if_version: None, edit: ObjectEdit::Merge("{}".into()) };
    let conditional = [put(id, Some(0), "user", false), put(id, None, "post", true), bad_merge];
    let singles = conditional[..2].iter().map(BlockWrite::to_operation);
    for refused in singles.chain(conditional.iter().map(|write| Operation::Block(Block(vec![write.clone()]))))
    {
        let mut shard = Shard::new(0);
        shard.is_accepted(put(id, None, "user", false).to_operation());
        assert!(!shard.is_accepted(refused.clone()));
        shard.salvage_after_damage_to(Some(Key::object(id)));
        assert!(!shard.is_accepted(refused.clone()), "{refused:?}");
    }
}

#[test]
fn a_link_that_had_to_be_absent_is_not_added_once_its_list_is_lost() {
    let mut shard = Shard::new(0);
    shard.upgrade();
    let id1 = shard.some_id();
    shard.add_link(id1, LIKES, 7, 1);
    shard.salvage_after_damage_to(Some(Key::list(id1, LIKES.id)));
    let edit = LinkEdit::AddIf { time: Some(2), data: Bytes::new(), expected: [0, 0] };
    assert!(!shard.is_accepted(Operation::Link { id1, kind: LIKES, id2: 7, edit }));
}

#[test]
fn conditions_hold_again_once_the_log_has_written_a_lost_object() {
    let mut shard = Shard::new(0);
    let id = shard.some_id();
    shard.salvage_after_damage_to(Some(Key::object(id)));
    assert!(shard.is_accepted(put(id, None, "user", false).to_operation()));
    assert!(shard.is_accepted(put(id, None, "user", true).to_operation()));
}

#[test]
fn conditions_hold_again_once_the_log_has_deleted_a_lost_object() {
    let mut shard = Shard::new(0);
    let id = shard.some_id();
    shard.salvage_after_damage_to(Some(Key::object(id)));
    shard.is_accepted(BlockWrite::Object { id, if_version: None, edit: ObjectEdit::Delete }.to_operation());
    assert!(shard.is_accepted(Operation::Block(Block(vec![put(id, Some(0), "user", false), add()]))));
}

#[test]
fn a_type_in_the_log_is_defined_if_a_lost_range_only_spans_the_latest_catalog() {
    let mut shard = Shard::of_catalog();
    shard.is_accepted(define("likes"));
    shard.salvage_with_reopened(Key::CATALOG);
    shard.is_accepted(define("friend"));
    assert_eq!(shard.number_of("friend"), Some(2));
}

/// A lost range spans an object, and the log ends with a condition that names the version of the row that is left.
/// If that row `is_stale`, the condition had failed.
fn is_condition_on_spanned_object_accepted(is_stale: bool) -> bool {
    let mut shard = Shard::new(0);
    let id = shard.some_id();
    shard.is_accepted(put(id, None, "first", false).to_operation());
    let row = shard.head(Key::object(id));
    let conditional = put(id, Some(Object::decode(&row).unwrap().version), "last", false).to_operation();
    if is_stale {
        shard.is_accepted(put(id, None, "second", false).to_operation());
        assert!(!shard.is_accepted(conditional.clone()));
        shard.batch.put(Space::Graph, shard.state.prefix.item(Key::object(id)), row);
    }
    shard.salvage_with_reopened(Key::object(id));
    shard.is_accepted(conditional)
}

#[test]
fn a_condition_on_an_object_that_a_lost_range_only_spans_is_kept() {
    assert!(is_condition_on_spanned_object_accepted(false));
}

#[test]
#[ignore = "a known issue, which testing/defects/stories shows"]
fn a_refused_write_is_not_made_although_a_lost_table_uncovers_the_version_that_it_names() {
    assert!(!is_condition_on_spanned_object_accepted(true), "the defect");
}

/// A shard that has lost an object, and whose log goes on with a block that had found the object and made `write`.
fn after_block_on_lost_object(write: BlockWrite) -> Shard {
    let mut shard = Shard::new(0);
    let id = shard.some_id();
    shard.is_accepted(put(id, None, "user", false).to_operation());
    shard.salvage_after_damage_to(Some(Key::object(id)));
    shard.is_accepted(Operation::Block(Block(vec![put(id, None, "user", true), write])));
    shard
}

#[test]
fn a_write_that_was_refused_because_of_a_block_is_not_made_once_that_block_cannot_be_decided() {
    let topology = Shard::new(0).topology;
    let mut ids = (1000..).filter(|&id| topology.shard_of(id) == 0);
    let (taken, other) = (ids.next().unwrap(), ids.next().unwrap());
    let mut shard = after_block_on_lost_object(put(taken, None, "first", false));
    assert!(!shard.is_accepted(put(taken, Some(0), "second", false).to_operation()));
    assert!(!shard.is_accepted(Operation::Block(Block(vec![put(taken, Some(0), "second", false)]))));
    assert!(shard.is_accepted(put(other, Some(0), "unrelated", false).to_operation()));
}

#[test]
fn a_new_object_does_not_get_the_id_of_one_whose_block_cannot_be_decided() {
    let add = |kind: &str| BlockWrite::Add { shard: 0, kind: kind.into(), data: Bytes::new() };
    let mut shard = after_block_on_lost_object(add("first"));
    let changes = shard.state.feed_info().entries_added;
    shard.is_accepted(add("second").to_operation());
    shard.is_accepted(Operation::Block(Block(vec![add("third")])));
    assert_eq!(shard.state.feed_info().entries_added, changes);
}

fn ids_of_first_shard() -> impl Iterator<Item = Id> {
    let topology = Shard::new(0).topology;
    (1000..).filter(move |&id| topology.shard_of(id) == 0)
}

fn add() -> BlockWrite {
    BlockWrite::Add { shard: 0, kind: "post".into(), data: Bytes::new() }
}

#[test]
fn an_undecided_link_does_not_put_its_objects_in_doubt() {
    let id = ids_of_first_shard().next().unwrap();
    let edit = LinkEdit::Add { time: Some(1), data: Bytes::new() };
    let mut shard = after_block_on_lost_object(BlockWrite::Link { id1: id, kind: LIKES, id2: 7, edit });
    assert!(shard.is_accepted(put(id, Some(0), "user", false).to_operation()));
}

#[test]
fn conditions_hold_again_once_the_log_has_replaced_an_object_of_an_undecided_block() {
    let id = ids_of_first_shard().next().unwrap();
    let mut shard = after_block_on_lost_object(put(id, None, "first", false));
    shard.is_accepted(put(id, None, "second", false).to_operation());
    assert!(shard.is_accepted(put(id, None, "second", true).to_operation()));
}

#[test]
fn an_id_that_was_handed_out_before_an_undecided_block_is_not_in_doubt() {
    let mut shard = Shard::new(0);
    let lost = ids_of_first_shard().next().unwrap();
    shard.is_accepted(put(lost, None, "user", false).to_operation());
    shard.is_accepted(Operation::NewId);
    let earlier = shard.state.last_id();
    shard.salvage_after_damage_to(Some(Key::object(lost)));
    shard.is_accepted(Operation::Block(Block(vec![put(lost, None, "user", true), add()])));
    shard.is_accepted(Operation::NewId);
    assert!(shard.is_accepted(put(earlier, Some(0), "user", false).to_operation()));
    assert!(!shard.is_accepted(put(shard.state.last_id(), Some(0), "user", false).to_operation()));
}

#[test]
fn a_block_on_one_shard_is_not_made_without_its_new_object() {
    let id = ids_of_first_shard().next().unwrap();
    let mut shard = after_block_on_lost_object(add());
    shard.is_accepted(Operation::Block(Block(vec![add(), put(id, None, "user", false)])));
    assert!(shard.head(Key::object(id)).is_empty());
    assert!(!shard.is_accepted(put(id, Some(0), "user", false).to_operation()));
}

#[test]
fn an_update_of_a_lost_object_does_not_let_its_blocks_condition_pass() {
    let mut shard = Shard::new(0);
    let id = shard.some_id();
    let update = BlockWrite::Object { id, if_version: None, edit: ObjectEdit::Update(Bytes::new()) };
    let refused = Operation::Block(Block(vec![update, put(id, None, "post", true)]));
    shard.is_accepted(put(id, None, "user", false).to_operation());
    assert!(!shard.is_accepted(refused.clone()));
    shard.salvage_after_damage_to(Some(Key::object(id)));
    assert!(!shard.is_accepted(refused));
}

impl Shard {
    /// Applies one entry, and returns whether each of its writes was made, and the version of `watched` after it.
    fn apply_writes(&mut self, operations: &[Operation], watched: Id) -> (Vec<bool>, u64) {
        let command = |operation: &Operation| {
            Command::Write(Write { operation: operation.clone(), once: None, expires: Millis::MAX })
        };
        let wall_us = (self.state.applied().index + 1) << 20;
        let commands = operations.iter().map(command).collect();
        let results = self.apply_entry(EntryPayload { commands, wall_us, ..EntryPayload::default() });
        let is_made = |result| !matches!(result, &CommandResult::Final(Outcome::Conflict(_)));
        let state = self.head(Key::object(watched));
        (results.iter().map(is_made).collect(), Object::decode(&state).map_or(0, |object| object.version))
    }
}

/// An intact shard and a copy of it that has lost an object and a list.
fn intact_and_salvaged(lost: Id) -> [Shard; 2] {
    let mut shards = [Shard::new(0), Shard::new(0)];
    for shard in &mut shards {
        shard.upgrade();
        shard.is_accepted(put(lost, None, "user", false).to_operation());
        shard.add_link(lost, LIKES, 7, 1);
    }
    let heads = shards[1].state.prefix.heads_of(&(Key::object(lost)..=Key::list(lost, LIKES.id)));
    shards[1].engine.damage(Space::Graph, heads);
    shards[1].salvage_after_damage_to(Some(Key::object(lost)));
    shards
}

/// None of these writes had been refused, but the copy cannot know that.
#[test]
#[ignore = "a known issue, which testing/defects/stories shows"]
fn acknowledged_writes_are_kept_although_a_lost_range_might_have_refused_one() {
    let mut ids = ids_of_first_shard();
    let [lost, new] = [(); 2].map(|()| ids.next().unwrap());
    let block = Operation::Block(Block(vec![put(lost, None, "user", true), add()]));
    let writes = [put(new, Some(0), "user", false).to_operation(), block, add().to_operation()];
    let [original, recovered] = [false, true].map(|is_damaged| {
        let mut shard = Shard::new(0);
        shard.is_accepted(put(lost, None, "user", false).to_operation());
        if is_damaged {
            let heads = shard.state.prefix.heads_of(&(Key::object(lost)..=Key::object(new)));
            shard.engine.damage(Space::Graph, heads);
            shard.salvage_after_damage_to(Some(Key::object(lost)));
        }
        writes.clone().map(|write| {
            let changes = shard.state.feed_info().entries_added;
            shard.is_accepted(write);
            shard.state.feed_info().entries_added > changes
        })
    });
    assert_eq!(original, [true; 3]);
    assert_eq!(recovered, original, "the defect");
}

/// Tries every sequence of four writes to a lost object, each in an entry of its own.
#[test]
fn no_write_is_made_that_had_been_refused_after_the_log_has_replaced_a_lost_object() {
    let lost = ids_of_first_shard().next().unwrap();
    let edit = |if_version, edit| BlockWrite::Object { id: lost, if_version, edit };
    let (delete, create) = (edit(None, ObjectEdit::Delete), put(lost, Some(0), "post", false));
    let blocks = [
        vec![delete.clone()],
        vec![create.clone()],
        vec![put(lost, None, "user", false)],
        vec![put(lost, None, "post", true)],
        vec![edit(None, ObjectEdit::Update(Bytes::new()))],
        vec![put(lost, None, "user", true), delete.clone(), add()],
        vec![create.clone(), delete.clone()],
        vec![delete, create, add()],
    ];
    let choices = blocks.map(|writes| match &writes[..] {
        [write] => write.to_operation(),
        _ => Operation::Block(Block(writes)),
    });
    for number in 0..choices.len().pow(4) {
        let writes = [0, 1, 2, 3].map(|place| &choices[number / choices.len().pow(place) % choices.len()]);
        let [mut original, mut recovered] = intact_and_salvaged(lost);
        for write in writes {
            let changes = recovered.state.feed_info().entries_added;
            recovered.is_accepted(write.clone());
            let is_made = recovered.state.feed_info().entries_added > changes;
            assert!(original.is_accepted(write.clone()) || !is_made, "{writes:?}");
        }
    }
}

/// Otherwise a later write of that entry gets a version that a client was given for an earlier one.
#[test]
fn a_write_that_a_recovery_leaves_out_does_not_change_the_versions_of_later_ones() {
    let mut ids = ids_of_first_shard();
    let (lost, intact) = (ids.next().unwrap(), ids.next().unwrap());
    let edit = |edit| BlockWrite::Object { id: lost, if_version: None, edit };
    let (update, keep_type) = (edit(ObjectEdit::Update(Bytes::new())), put(lost, None, "user", true));
    let block = |writes: &[&BlockWrite]| Operation::Block(Block(writes.iter().copied().cloned().collect()));
    let add_if = LinkEdit::AddIf { time: Some(2), data: Bytes::new(), expected: [0, 0] };
    let left_out = [
        vec![update.to_operation()],
        vec![edit(ObjectEdit::Delete).to_operation()],
        vec![keep_type.to_operation()],
        vec![block(&[&update, &update])],
        vec![block(&[&keep_type, &update, &add()]), add().to_operation()],
        vec![Operation::Purge(PurgeTarget { id: lost, kind: None })],
        vec![Operation::Purge(PurgeTarget { id: lost, kind: Some(LIKES.id) })],
        vec![Operation::Link { id1: lost, kind: LIKES, id2: 8, edit: add_if }],
    ];
    for mut entry in left_out {
        entry.extend(["first", "second"].map(|kind| put(intact, None, kind, false).to_operation()));
        let [mut original, mut recovered] = intact_and_salvaged(lost);
        let (_, version) = original.apply_writes(&entry, intact);
        assert_eq!(recovered.apply_writes(&entry, intact).1, version, "{entry:?}");
        let conditional = put(intact, Some(version), "third", false).to_operation();
        assert_eq!(recovered.apply_writes(&[conditional], intact).0, [true]);
    }
}

/// The write that is left out had been refused, so the versions after it are too high. The block had been made.
#[test]
fn a_condition_that_fails_only_for_a_skipped_version_is_undecided() {
    let mut ids = ids_of_first_shard();
    let [lost, intact, taken] = [(); 3].map(|()| ids.next().unwrap());
    let entry =
        [put(lost, Some(0), "user", false), put(intact, None, "user", false)].map(|it| it.to_operation());
    let [mut original, mut recovered] = intact_and_salvaged(lost);
    let (_, version) = original.apply_writes(&entry, intact);
    recovered.apply_writes(&entry, intact);

    let block = Block(vec![put(intact, Some(version), "user", false), put(taken, None, "first", false)]);
    let entry = [Operation::Block(block), put(taken, Some(0), "second", false).to_operation()];
    assert_eq!(original.apply_writes(&entry, taken).0, [true, false]);
    assert_eq!(recovered.apply_writes(&entry, taken).0, [false, false]);
}

#[test]
fn a_merge_that_was_refused_because_of_a_block_is_not_made_once_that_block_cannot_be_decided() {
    let mut ids = ids_of_first_shard();
    let (lost, id) = (ids.next().unwrap(), ids.next().unwrap());
    let edit = |edit| BlockWrite::Object { id, if_version: None, edit };
    for mut shard in intact_and_salvaged(lost) {
        let json = ObjectEdit::Put { kind: "user".into(), data: "{}".into(), keep_type: false };
        shard.is_accepted(edit(json).to_operation());
        let no_json = edit(ObjectEdit::Update("text".into()));
        shard.is_accepted(Operation::Block(Block(vec![put(lost, None, "user", true), no_json])));
        let before = shard.head(Key::object(id));
        shard.is_accepted(edit(ObjectEdit::Merge(r#"{"a":1}"#.into())).to_operation());
        assert_eq!(shard.head(Key::object(id)), before);
    }
}

/// One entry merges into an object of this size, which the copy has lost, and then into an intact one of 20 KB. Returns
/// whether the second merge was made at first, and whether it is made in the copy.
fn merges_behind_lost_object(lost_bytes: usize) -> [bool; 2] {
    let mut ids = ids_of_first_shard();
    let (lost, intact) = (ids.next().unwrap(), ids.next().unwrap());
    let edit = |id, edit| Operation::Object { id, if_version: None, edit };
    [false, true].map(|is_copy| {
        let mut shard = Shard::new(0);
        shard.upgrade();
        for (id, bytes) in [(lost, lost_bytes), (intact, 20_000)] {
            let data = format!(r#"{{"a":"{}"}}"#, "a".repeat(bytes)).into();
            shard.is_accepted(edit(id, ObjectEdit::Put { kind: "user".into(), data, keep_type: false }));
        }
        if is_copy {
            shard.salvage_after_damage_to(Some(Key::object(lost)));
        }
        let before = shard.head(Key::object(intact));
        let merges = [lost, intact].map(|id| edit(id, ObjectEdit::Merge(r#"{"b":1}"#.into())));
        shard.apply_writes(&merges, intact);
        shard.head(Key::object(intact)) != before
    })
}

#[test]
fn a_merge_behind_a_lost_small_object_is_kept() {
    assert_eq!(merges_behind_lost_object(10), [true, true]);
}

#[test]
#[ignore = "a known issue, which testing/defects/stories shows"]
fn a_merge_that_was_refused_for_a_lost_objects_cost_is_not_made() {
    let [at_first, in_copy] = merges_behind_lost_object(600_000);
    assert!(!at_first);
    assert!(!in_copy, "the defect: the refused merge is made");
}

/// Two clients compete for an object, just before or just after an entry whose write is left out.
#[test]
fn a_conflict_over_versions_that_no_skip_has_shifted_puts_nothing_in_doubt() {
    let mut ids = ids_of_first_shard();
    let (lost, intact) = (ids.next().unwrap(), ids.next().unwrap());
    let update = BlockWrite::Object { id: lost, if_version: None, edit: ObjectEdit::Update(Bytes::new()) };
    let write = |if_version| put(intact, if_version, "user", false).to_operation();
    for is_skipped_first in [true, false] {
        for mut shard in intact_and_salvaged(lost) {
            if is_skipped_first {
                shard.apply_writes(&[update.to_operation()], intact);
            }
            let (_, last) = shard.apply_writes(&[write(None), write(None)], intact);
            if !is_skipped_first {
                shard.apply_writes(&[update.to_operation()], intact);
            }
            assert_eq!(
                shard.apply_writes(&[write(Some(last - 1)), write(Some(last))], intact).0,
                [false, true]
            );
        }
    }
}

/// While the versions are ahead of the clock, each entry continues from the last one's.
#[test]
fn a_shift_lasts_until_the_clock_has_passed_it() {
    let mut ids = ids_of_first_shard();
    let [lost, intact, taken] = [(); 3].map(|()| ids.next().unwrap());
    let [mut original, mut recovered] = intact_and_salvaged(lost);
    let [version, _] = [&mut original, &mut recovered].map(|shard| {
        shard.apply_entry(EntryPayload { wall_us: 1 << 42, ..EntryPayload::default() });
        shard.apply_writes(&[put(lost, Some(0), "user", false).to_operation()], intact);
        shard.apply_writes(&[put(intact, None, "user", false).to_operation()], intact).1
    });
    let block = Block(vec![put(intact, Some(version), "user", false), put(taken, None, "first", false)]);
    let entry = [Operation::Block(block), put(taken, Some(0), "second", false).to_operation()];
    assert_eq!(original.apply_writes(&entry, taken).0, [true, false]);
    assert_eq!(recovered.apply_writes(&entry, taken).0, [false, false]);
}

#[test]
fn a_purge_s_step_uses_up_the_version_of_a_link_that_is_lost() {
    let mut ids = ids_of_first_shard();
    let (id, intact) = (ids.next().unwrap(), ids.next().unwrap());
    let [original, recovered] = intact_and_salvaged(id).map(|mut shard| {
        shard.apply_writes(&[Operation::Purge(PurgeTarget { id, kind: None })], intact);
        let (purge, from) = (shard.state.watermark().version, PurgeCursor::default());
        let step = PurgeStep { purge, id, from, next: None, links: vec![(LIKES, vec![7])], links_left: 0 };
        let operation = put(intact, None, "user", false).to_operation();
        let write = Command::Write(Write { operation, once: None, expires: Millis::MAX });
        let commands = vec![Command::PurgeSteps(vec![step]), write];
        shard.apply_entry(EntryPayload { commands, wall_us: 1 << 42, ..EntryPayload::default() });
        shard.head(Key::object(intact))
    });
    assert_eq!(recovered, original);
}

/// An entry tries to create an object that the copy loses, and then puts another twice. The next entry has a condition on
/// the version that the second put gets if the creation is refused. Returns whether it holds at first, and in the copy.
fn condition_behind_a_lost_creation(is_refused: bool) -> [bool; 2] {
    let mut ids = ids_of_first_shard();
    let (lost, intact) = (ids.next().unwrap(), ids.next().unwrap());
    let write = |id, if_version| put(id, if_version, "user", false).to_operation();
    let mut shards = intact_and_salvaged(lost);
    if !is_refused {
        shards[0].is_accepted(Operation::Purge(PurgeTarget { id: lost, kind: None }));
        shards[1].apply_entry(EntryPayload::default());
    }
    shards.map(|mut shard| {
        shard.apply_entry(EntryPayload { wall_us: 1 << 42, ..EntryPayload::default() });
        shard.apply_writes(&[write(lost, Some(0)), write(intact, None), write(intact, None)], intact);
        shard.apply_writes(&[write(intact, Some((1 << 42) + 3))], intact).0[0]
    })
}

#[test]
fn a_condition_that_was_refused_behind_a_lost_write_stays_refused() {
    assert_eq!(condition_behind_a_lost_creation(false), [false, false]);
}

#[test]
#[ignore = "a known issue, which testing/defects/stories shows"]
fn a_condition_that_held_behind_a_refused_write_to_a_lost_object_still_holds() {
    let [at_first, in_copy] = condition_behind_a_lost_creation(true);
    assert!(at_first);
    assert!(in_copy, "the defect: an acknowledged write to an intact object is lost");
}

/// Each of two entries skips a version, and an entry between them takes its version from the clock.
#[test]
fn a_second_shift_begins_after_the_first_has_ended() {
    let mut ids = ids_of_first_shard();
    let [lost, intact, taken] = [(); 3].map(|()| ids.next().unwrap());
    let write = |id, if_version| put(id, if_version, "user", false).to_operation();
    let [mut original, mut recovered] = intact_and_salvaged(lost);
    let [version, _] = [&mut original, &mut recovered].map(|shard| {
        shard.apply_writes(&[write(lost, Some(0))], intact);
        shard.apply_entry(EntryPayload { wall_us: 1 << 42, ..EntryPayload::default() });
        shard.apply_writes(&[write(lost, Some(0)), write(intact, None)], intact).1
    });
    let block = Block(vec![put(intact, Some(version), "user", false), put(taken, None, "first", false)]);
    let entry = [Operation::Block(block), write(taken, Some(0))];
    assert_eq!(original.apply_writes(&entry, taken).0, [true, false]);
    assert_eq!(recovered.apply_writes(&entry, taken).0, [false, false]);
}
