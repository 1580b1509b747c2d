//! Recovers damaged copies whose logs are written by hand, so that they can be long, or hold a stale entry.

use std::sync::Mutex;

use bytes::Bytes;
use liana_engine::{Batch, MemoryEngine, Read, StoreDamage, Visit};
use liana_log as log;
use liana_model::block::{Block, BlockWrite};
use liana_model::cluster::{ClusterSpec, LogPosition, Survive};
use liana_model::command::{Command, ObjectEdit, Operation, OutboxPayload, OutboxWrite, Write};
use liana_model::format::Format;
use liana_model::history::{HistoryId, ShardPosition};
use liana_model::object::Object;
use liana_model::recovery::Remedies;
use liana_model::{Id, Key, Millis};
use liana_state::{EntryPayload, StateMachine};

use super::*;
use crate::settings::Settings;

const SALVAGED: CopyPrefix = CopyPrefix { shard: 0, copy: 0 };
const HISTORY: HistoryId = HistoryId(7);
const LOST_ID: Id = 3;
/// With these, the log has 25 MiB.
const OBJECTS: Id = 100;
const OBJECT_BYTES: usize = 256 << 10;

/// Records the size of the largest batch, and counts the gets.
#[derive(Default)]
struct Disk(MemoryEngine, Mutex<usize>, Mutex<usize>);

impl Read for Disk {
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
        *self.2.lock().unwrap() += 1;
        self.0.get(space, key)
    }

    fn scan(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
        self.0.scan(space, range, visit)
    }
}

impl Engine for Disk {
    fn write(&self, batch: Arc<Batch>) -> Result<()> {
        let mut largest = self.1.lock().unwrap();
        *largest = batch.value_bytes().max(*largest);
        self.0.write(batch)
    }

    fn raise_format(&self, format: Format) -> Result<()> {
        self.0.raise_format(format)
    }

    fn snapshot(&self) -> Arc<dyn Read> {
        self.0.snapshot()
    }

    fn unreadable(&self) -> Vec<(Space, Range<RawKey>)> {
        self.0.unreadable()
    }
}

fn topology() -> Topology {
    Topology::new(ClusterSpec::uniform(1, 1, 1, Survive::Nothing)).unwrap()
}

fn put(id: Id, bytes: usize, (previous_nonce, nonce): (u32, u32)) -> Option<EntryPayload> {
    let edit = ObjectEdit::Put { kind: "post".into(), data: vec![b'x'; bytes].into(), keep_type: false };
    let operation = Operation::Object { id, if_version: None, edit };
    let commands = vec![Command::Write(Write { operation, once: None, expires: Millis::MAX })];
    let format = Format::SAFEGUARDS;
    Some(EntryPayload { format, nonce, previous_nonce, wall_us: 1000 * id, commands, ..Default::default() })
}

fn log_entry(at: LogPosition, payload: &Option<EntryPayload>, batch: &mut WriteBatch) {
    let data = payload.as_ref().map(|it| postcard::to_stdvec(it).unwrap()).unwrap_or_default();
    batch.put(Space::Log, SALVAGED.log_entry(at.index), [&at.term.to_le_bytes()[..], &data].concat());
}

/// A disk whose copy has applied these entries, each of which comes with its term, and has then been spoilt.
fn disk_with(entries: Vec<(u64, Option<EntryPayload>)>, spoil: impl FnOnce(&mut WriteBatch)) -> Arc<Disk> {
    let (disk, topology) = (Arc::new(Disk::default()), topology());
    let mut batch = WriteBatch::new(disk.clone());
    let mut state = StateMachine::open(&*disk, SALVAGED, &topology).unwrap();
    state.set_history(HISTORY);
    log::create(SALVAGED, LogPosition::default(), &mut batch);
    for (index, (term, payload)) in (1..).zip(entries) {
        log_entry(LogPosition { term, index }, &payload, &mut batch);
        state.apply(LogPosition { term, index }, payload, &topology, &mut batch, &mut Vec::new()).unwrap();
        batch.write().unwrap();
    }
    spoil(&mut batch);
    batch.write().unwrap();
    disk
}

fn salvaged_disk(
    entries: Vec<(u64, Option<EntryPayload>)>,
    spoil: impl FnOnce(&mut WriteBatch),
) -> Arc<Disk> {
    disk_with(entries, |batch| {
        spoil(batch);
        let (space, key) = StoreDamage::Salvaged.row();
        batch.put(space, key, Bytes::new());
    })
}

/// The copy is quarantined, and intact so far.
fn intact_disk_with_long_log() -> Arc<Disk> {
    let puts = (1..=OBJECTS).map(|id| (1, put(id, OBJECT_BYTES, (u32::from(id > 1), 1))));
    disk_with([(1, None)].into_iter().chain(puts).collect(), |batch| {
        let mut inventory = Inventory::empty(SALVAGED.shard);
        inventory.history = HISTORY;
        let position = StateMachine::open(&**batch.engine(), SALVAGED, &topology()).unwrap().position();
        inventory.quarantine_live_copy(Some(position)).unwrap();
        inventory.save(batch);
    })
}

fn disk_with_long_log() -> Arc<Disk> {
    let disk = intact_disk_with_long_log();
    disk.0.damage(Space::Graph, SALVAGED.heads_of(&(Key::object(LOST_ID)..=Key::object(LOST_ID))));
    disk.0.scrub();
    disk
}

fn open(disk: &Arc<Disk>) -> Store {
    Store::open(disk.clone(), topology().into(), (0, crate::ShardSet::all()), 1, Settings::default()).unwrap()
}

pub(super) fn order() -> Recovery {
    Recovery {
        shard: SALVAGED.shard,
        copy: SALVAGED.copy,
        above_history: HISTORY,
        above_term: 0,
        above_version: 0,
        above_cursor: 0,
        above_type: 0,
        accepted_damage: Unreadable::digest(&[]),
        remedies: Remedies {
            accepted: Doubt::LogAndBookkeeping,
            allows_duplicates: true,
            ..Remedies::default()
        },
    }
}

fn repair(store: &mut Store) -> PendingRecovery {
    let report = store.copies().unwrap().into_iter().find(|it| (it.shard, it.number) == (0, SALVAGED.copy));
    let order = Recovery { accepted_damage: Unreadable::digest(&report.unwrap().unreadable), ..order() };
    let mut recovery = store.begin_recovery(order, Now::default()).unwrap().ok().unwrap();
    recovery.repair_copy(Now::default(), &mut drop).unwrap();
    recovery.note_writes_saved();
    recovery
}

fn recover(store: &mut Store) {
    let recovery = repair(store);
    assert_eq!(store.finish_recovery(recovery, Now::default()).unwrap(), Ok(()));
}

fn objects(disk: &Disk, prefix: CopyPrefix) -> Vec<Id> {
    let row =
        |id| ReadableRows::with(disk, |rows| rows.get(Space::Graph, &prefix.item(Key::object(id)))).unwrap();
    (1..=OBJECTS).filter(|&id| row(id).is_some_and(|row| Object::decode(&row).is_some())).collect()
}

fn live_objects(disk: &Disk, store: &Store) -> Vec<Id> {
    objects(disk, store.replica(SALVAGED.shard).unwrap().prefix())
}

/// Counts the copies that the inventory lists, which must be all that have rows.
fn count_copies(disk: &Disk, store: &Store) -> usize {
    let listed: Vec<_> = store.copies().unwrap().into_iter().filter(|it| it.shard == 0).collect();
    for key in Space::ALL.into_iter().flat_map(|space| disk.0.keys(space)) {
        if let [0, 0, number, ..] = key[..] {
            assert!(listed.iter().any(|copy| copy.number == number), "{key:?} belongs to no copy");
        }
    }
    listed.len()
}

#[test]
fn a_long_log_rebuilds_a_damaged_copy_in_small_batches() {
    let disk = disk_with_long_log();
    let mut store = open(&disk);
    recover(&mut store);
    assert_eq!(live_objects(&disk, &store), Vec::from_iter(1..=OBJECTS));
    assert!(*disk.1.lock().unwrap() < 6 << 20);
    assert_eq!(count_copies(&disk, &store), 1);
}

#[test]
fn a_power_cut_after_any_batch_of_a_long_replay_loses_nothing() {
    let disk = disk_with_long_log();
    let mut store = open(&disk);
    disk.0.sync(usize::MAX);
    let salvaged = objects(&disk, SALVAGED);
    recover(&mut store);
    assert!(disk.0.unsynced() > 5);
    while disk.0.unsynced() > 0 {
        disk.0.sync(1);
        let after = Arc::new(Disk(disk.0.after_power_cut(), Mutex::default(), Mutex::default()));
        let mut store = open(&after);
        if store.replica(SALVAGED.shard).unwrap().history() == HISTORY {
            assert_eq!(objects(&after, SALVAGED), salvaged);
            assert!(count_copies(&after, &store) <= 3);
            recover(&mut store);
        }
        assert_eq!(live_objects(&after, &store), Vec::from_iter(1..=OBJECTS));
        assert_eq!(count_copies(&after, &store), 1);
    }
}

#[test]
fn a_long_replay_that_is_declined_leaves_the_damaged_copy_and_no_other() {
    let disk = disk_with_long_log();
    let mut store = open(&disk);
    let salvaged = objects(&disk, SALVAGED);
    let recovery = repair(&mut store);
    disk.0.damage(Space::Log, SALVAGED.log_entry(5)..SALVAGED.log_entry(6));
    disk.0.scrub();
    assert_eq!(store.finish_recovery(recovery, Now::default()).unwrap(), Err(Declined::MoreDamage));
    store.batch.write().unwrap();
    assert_eq!(objects(&disk, SALVAGED), salvaged);
    assert_eq!(count_copies(&disk, &store), 2);
}

/// The second primary's first entry has replaced a write that was never committed, and the salvage brings that back.
#[test]
fn an_entry_that_a_later_term_has_replaced_is_not_replayed() {
    let entries = vec![(1, None), (1, put(1, 1, (0, 1))), (2, None), (2, put(2, 1, (1, 2)))];
    let replaced = LogPosition { term: 1, index: 3 };
    let disk = salvaged_disk(entries, |batch| log_entry(replaced, &put(9, 1, (1, 1)), batch));
    let mut store = open(&disk);
    recover(&mut store);
    assert_eq!(live_objects(&disk, &store), [1, 2]);
}

#[test]
fn a_replay_that_is_repeated_after_a_crash_takes_the_room_of_the_first() {
    let disk = disk_with_long_log();
    for _ in 0..3 {
        let mut store = open(&disk);
        drop(repair(&mut store));
        assert_eq!(count_copies(&disk, &store), 3);
    }
    let mut store = open(&disk);
    recover(&mut store);
    assert_eq!(live_objects(&disk, &store), Vec::from_iter(1..=OBJECTS));
    assert_eq!(count_copies(&disk, &store), 1);
}

#[test]
fn a_scratch_copy_stays_if_its_log_can_no_longer_be_replayed() {
    let disk = disk_with_long_log();
    drop(repair(&mut open(&disk)));
    disk.0.damage(Space::Log, SALVAGED.log_entry(OBJECTS - 1)..SALVAGED.log_entry(OBJECTS));
    disk.0.scrub();
    let mut store = open(&disk);
    recover(&mut store);
    let kept = store.replica(SALVAGED.shard).unwrap().inventory().quarantined()[0].number;
    assert!(objects(&disk, CopyPrefix { copy: kept, ..SALVAGED }).contains(&LOST_ID));
}

#[test]
fn damage_that_is_found_during_a_recovery_does_not_make_it_replay_a_long_log_in_one_batch() {
    let disk = intact_disk_with_long_log();
    let mut store = open(&disk);
    let recovery = repair(&mut store);
    disk.0.damage(Space::Graph, SALVAGED.item(Key::object(5))..SALVAGED.item(Key::object(6)));
    disk.0.scrub();
    assert_eq!(store.finish_recovery(recovery, Now::default()).unwrap(), Err(Declined::MoreDamage));
    recover(&mut store);
    assert_eq!(live_objects(&disk, &store), Vec::from_iter(1..=OBJECTS));
    assert!(*disk.1.lock().unwrap() < 6 << 20);
}

/// The second term had no entry but its first, in whose place the salvage brings back a write that was never committed.
fn objects_after_a_term_is_lost(spoil: impl FnOnce(&mut WriteBatch)) -> Vec<Id> {
    let entries = vec![(1, None), (1, put(1, 1, (0, 1))), (2, None), (3, None), (3, put(20, 1, (1, 2)))];
    let disk = salvaged_disk(entries, |batch| {
        log_entry(LogPosition { term: 1, index: 3 }, &put(9, 1, (1, 1)), batch);
        spoil(batch);
    });
    let mut store = open(&disk);
    recover(&mut store);
    live_objects(&disk, &store)
}

fn lose_ended_terms(batch: &mut WriteBatch) {
    batch.clear(Space::Graph, SALVAGED.ended_terms_from(0));
}

fn lose_failover_log(batch: &mut WriteBatch) {
    batch.delete(Space::Graph, SALVAGED.failover_log());
}

fn lose_records_of_terms(batch: &mut WriteBatch) {
    lose_ended_terms(batch);
    lose_failover_log(batch);
}

#[test]
fn an_entry_that_a_term_of_one_entry_has_replaced_is_not_replayed() {
    assert_eq!(objects_after_a_term_is_lost(lose_ended_terms), [1, 20]);
}

#[test]
fn the_row_of_either_ended_term_exposes_a_replaced_entry() {
    for lost_term in [1, 2] {
        let objects = objects_after_a_term_is_lost(|batch| {
            lose_failover_log(batch);
            let state = StateMachine::open(&**batch.engine(), SALVAGED, &topology()).unwrap();
            let version = state.failover_log().last_end_before(state.position().version).unwrap();
            assert!(batch.get(SALVAGED.ended_term(version, lost_term)).unwrap().is_some());
            batch.delete(Space::Graph, SALVAGED.ended_term(version, lost_term));
        });
        assert_eq!(objects, [1, 20]);
    }
}

#[test]
fn the_header_exposes_a_replaced_entry() {
    let objects = objects_after_a_term_is_lost(|batch| {
        lose_records_of_terms(batch);
        let mut header = log::Header { term: 3, ..Default::default() };
        [1, 1, 2].into_iter().for_each(|term| header.summary.push(term, 0));
        batch.save(Space::Log, SALVAGED.log_header(), &header);
    });
    assert_eq!(objects, [1, 20]);
}

#[test]
fn a_replaced_entry_is_not_replayed_although_every_record_of_its_term_is_lost() {
    assert_eq!(objects_after_a_term_is_lost(lose_records_of_terms), [1, 20]);
}

/// An earlier recovery has kept the object `kept`, and has begun this log at its second entry. The salvage has lost all
/// that says so, and has brought back the first entry of the earlier history. The ids are also the times of the writes.
fn objects_after_the_start_of_a_log_is_lost(kept: Id, written: Id, header_term: u64) -> Vec<Id> {
    let entries = vec![(1, None), (1, put(kept, 1, (0, 0))), (1, put(written, 1, (0, 1)))];
    let disk = salvaged_disk(entries, |_| ());
    let mut batch = WriteBatch::new(disk.clone());
    let position = StateMachine::open(&*disk, SALVAGED, &topology()).unwrap().position();
    log_entry(LogPosition { term: 2, index: 2 }, &None, &mut batch);
    let entry = LogPosition { term: 2, index: 3 };
    log_entry(entry, &put(written, 1, (0, 1)), &mut batch);
    batch.save(Space::Log, SALVAGED.second_position(), &ShardPosition { entry, ..position });
    batch.save(Space::Log, SALVAGED.log_header(), &log::Header { term: header_term, ..Default::default() });
    batch.delete(Space::Graph, SALVAGED.applied_state());
    lose_records_of_terms(&mut batch);
    batch.write().unwrap();
    let mut store = open(&disk);
    recover(&mut store);
    live_objects(&disk, &store)
}

/// The header is that of the earlier history, which had reached a term that its recovery did not hear of.
#[test]
fn a_log_that_begins_after_an_item_was_written_is_not_replayed() {
    assert_eq!(objects_after_the_start_of_a_log_is_lost(1, 2, 2), [1, 2]);
}

#[test]
fn a_log_that_a_recovery_has_begun_is_not_replayed_although_its_items_were_ahead_of_the_clock() {
    for header_term in [0, 1] {
        assert_eq!(objects_after_the_start_of_a_log_is_lost(50, 2, header_term), [2, 50]);
    }
}

#[test]
fn a_log_that_a_recovery_has_begun_is_not_replayed_although_an_earlier_header_fits_it() {
    assert_eq!(objects_after_the_start_of_a_log_is_lost(50, 2, 2), [2, 50]);
}

#[test]
fn a_scratch_copy_that_is_used_again_keeps_no_row_of_the_earlier_attempt() {
    let graph_after = |has_crashed: bool| {
        let disk = disk_with_long_log();
        if has_crashed {
            let scratch = repair(&mut open(&disk)).scratch.unwrap();
            let mut batch = WriteBatch::new(disk.clone());
            let stray = Object { version: 1, kind: b"post", data: b"stray" }.encode();
            batch.put(Space::Graph, scratch.item(Key::object(OBJECTS + 1)), stray);
            batch.write().unwrap();
        }
        recover(&mut open(&disk));
        let rows = |space| disk.0.keys(space).into_iter().map(move |key| (space, key));
        let rows = [Space::Graph, Space::Feed].into_iter().flat_map(rows);
        Vec::from_iter(rows.map(|(space, key)| (disk.get(space, &key).unwrap(), key)))
    };
    assert!(graph_after(true) == graph_after(false));
}

/// The older formats keep no second position.
#[test]
fn a_copy_without_any_position_is_listed_with_the_log_that_a_recovery_would_replay() {
    let old = put(1, 1, (0, 1)).map(|it| EntryPayload { format: Format::COMPACT_FEED, ..it });
    let disk = salvaged_disk(vec![(1, None), (1, old)], |_| ());
    disk.0.damage(Space::Graph, SALVAGED.applied_state()..SALVAGED.members());
    disk.0.scrub();
    let inventory = Inventory::empty(SALVAGED.shard);
    let reports = ReadableRows::with(&*disk, |rows| copies::report(rows, &inventory, &topology())).unwrap();
    assert_eq!((reports[0].unapplied, reports[0].last_entry.index), (2, 2), "{reports:?}");
}

/// The copy has applied these entries, and then lacks the first object. No range is unreadable, since a whole table is
/// missing. The log's last entry puts that object if it is absent. Returns the object's data after a recovery.
fn data_after_a_condition_on_a_missing_object(
    applied: Vec<Option<EntryPayload>>,
    spoil: impl FnOnce(&mut WriteBatch),
) -> Option<Vec<u8>> {
    let edit = ObjectEdit::Put { kind: "post".into(), data: "new".into(), keep_type: false };
    let last = edit_first_object(Some(0), edit);
    let entries = Vec::from_iter([None].into_iter().chain(applied).map(|entry| (1, entry)));
    let index = entries.len() as u64 + 1;
    let disk = salvaged_disk(entries, |batch| {
        batch.delete(Space::Log, SALVAGED.log_entry(1));
        batch.delete(Space::Graph, SALVAGED.item(Key::object(1)));
        log_entry(LogPosition { term: 1, index }, &last, batch);
        spoil(batch);
    });
    let mut store = open(&disk);
    recover(&mut store);
    let key = store.replica(SALVAGED.shard).unwrap().prefix().item(Key::object(1));
    Some(Object::decode(&disk.get(Space::Graph, &key).unwrap()?)?.data.to_vec())
}

fn edit_first_object(if_version: Option<u64>, edit: ObjectEdit) -> Option<EntryPayload> {
    let operation = Operation::Object { id: 1, if_version, edit };
    let commands = vec![Command::Write(Write { operation, once: None, expires: Millis::MAX })];
    put(1, 1, (1, 1)).map(|entry| EntryPayload { commands, ..entry })
}

/// The copy has put the first two objects, and has applied `later`, which deletes the first. Missing tables then take its
/// counters and its feed back to before `later`. Returns the objects after a recovery.
fn objects_after_stale_counters(
    later: Vec<Option<EntryPayload>>,
    spoil: impl FnOnce(&StateMachine, &mut WriteBatch),
) -> Vec<Id> {
    let earlier = || vec![(1, None), (1, put(1, 1, (0, 1))), (1, put(2, 1, (1, 1)))];
    let before = salvaged_disk(earlier(), |_| ());
    let entries = earlier().into_iter().chain(later.into_iter().map(|entry| (1, entry))).collect();
    let disk = salvaged_disk(entries, |batch| {
        let state = StateMachine::open(&**batch.engine(), SALVAGED, &topology()).unwrap();
        let counters = before.get(Space::Graph, &SALVAGED.applied_state()).unwrap().unwrap();
        batch.put(Space::Graph, SALVAGED.applied_state(), counters);
        batch.delete(Space::Log, SALVAGED.log_entry(1));
        let feed_end = StateMachine::open(&*before, SALVAGED, &topology()).unwrap().feed_info().last;
        batch.clear(Space::Feed, SALVAGED.feed_rows(feed_end, liana_model::feed::FeedId::END));
        spoil(&state, batch);
    });
    assert_eq!(objects(&disk, SALVAGED), [2]);
    let mut store = open(&disk);
    recover(&mut store);
    live_objects(&disk, &store)
}

/// The block is applied again, and then its condition fails, because the second object already has its new version.
#[test]
fn a_stale_feed_does_not_restore_an_object_that_a_block_has_deleted() {
    let writes = vec![
        BlockWrite::Object { id: 1, if_version: None, edit: ObjectEdit::Delete },
        BlockWrite::Object { id: 2, if_version: Some(version_of_second_object()), edit: update() },
    ];
    let operation = Operation::Block(Block(writes));
    let commands = vec![Command::Write(Write { operation, once: None, expires: Millis::MAX })];
    let block = put(3, 1, (1, 1)).map(|entry| EntryPayload { commands, ..entry });
    assert_eq!(objects_after_stale_counters(vec![block], |_, _| ()), [2]);
}

fn version_of_second_object() -> u64 {
    let disk = salvaged_disk(vec![(1, None), (1, put(1, 1, (0, 1))), (1, put(2, 1, (1, 1)))], |_| ());
    StateMachine::open(&*disk, SALVAGED, &topology()).unwrap().watermark().version
}

fn update() -> ObjectEdit {
    ObjectEdit::Update("new".into())
}

/// The log still has an update of the first object, but not its deletion.
fn objects_after_a_lost_deletion(has_second_position: bool) -> Vec<Id> {
    let later = vec![edit_first_object(None, update()), edit_first_object(None, ObjectEdit::Delete)];
    objects_after_stale_counters(later, |state, batch| {
        batch.delete(Space::Log, SALVAGED.log_entry(5));
        if has_second_position {
            copies::save_second_position(state, batch);
        }
    })
}

#[test]
fn a_stale_feed_does_not_restore_an_object_whose_deletion_has_left_the_log() {
    assert_eq!(objects_after_a_lost_deletion(true), [2]);
}

#[test]
fn a_stale_feed_does_not_restore_a_deleted_object_although_nothing_shows_that_it_is_stale() {
    assert_eq!(objects_after_a_lost_deletion(false), [2]);
}

#[test]
fn a_refused_write_is_not_made_although_an_unverified_copy_lacks_its_object_and_its_feed() {
    let lose_feed = |batch: &mut WriteBatch| batch.clear(Space::Feed, SALVAGED.all());
    let data = data_after_a_condition_on_a_missing_object(vec![put(1, 1, (0, 1))], lose_feed);
    assert_ne!(data.as_deref(), Some(&b"new"[..]));
}

/// `liana recover` ranks the branches of a shard by their changes.
#[test]
fn a_probe_at_the_end_of_a_log_does_not_count_as_a_change() {
    let changes = |last: Option<EntryPayload>| {
        let disk = disk_with(vec![(1, None), (1, put(1, 1, (0, 1)))], |batch| {
            log_entry(LogPosition { term: 1, index: 3 }, &last, batch);
            let mut inventory = Inventory::empty(SALVAGED.shard);
            inventory.history = HISTORY;
            inventory.save(batch);
        });
        let copy = open(&disk).copies().unwrap().remove(0);
        assert_eq!(copy.unapplied, 1);
        copy.changes
    };
    let state = StateMachine::open(&Disk::default(), SALVAGED, &topology()).unwrap();
    let lineage = state.lineage(0, None).into();
    let probe = Command::Delivery { from: 1, confirmed: 0, first: u64::MAX, writes: Vec::new(), lineage };
    let write = || put(2, 1, (1, 1));
    assert_eq!(changes(write()), Some(2));
    assert_eq!(changes(write().map(|it| EntryPayload { commands: vec![probe], ..it })), Some(1));
}

/// The gets of the last step of a recovery whose outbox has 1,000 rows, and the bytes of its largest batch.
fn work_while_paused() -> (usize, usize) {
    let row = OutboxWrite::new(OutboxPayload::Relayed(
        Write { operation: Operation::NewId, once: None, expires: 0 }.into(),
    ));
    let disk = salvaged_disk(vec![(1, None), (1, put(1, 10, (0, 1)))], |batch| {
        batch.clear(Space::Log, SALVAGED.all());
        (1..=1000).for_each(|number| batch.save(Space::Graph, SALVAGED.outbox_write(1, number), &row));
    });
    let mut store = open(&disk);
    let recovery = repair(&mut store);
    *disk.1.lock().unwrap() = 0;
    *disk.2.lock().unwrap() = 0;
    assert_eq!(store.finish_recovery(recovery, Now::default()).unwrap(), Ok(()));
    assert_eq!(store.replica(0).unwrap().outbox_backlog(1).count(), 1000);
    (*disk.2.lock().unwrap(), *disk.1.lock().unwrap())
}

#[test]
fn a_recovery_reads_its_outbox_before_it_pauses_the_workers() {
    assert!(work_while_paused().0 < 500);
}

#[test]
#[ignore = "a known issue"]
fn a_recovery_does_not_rewrite_its_outbox_while_the_workers_are_paused() {
    assert!(work_while_paused().1 < 1000, "the defect");
}
