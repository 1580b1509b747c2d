//! Recovers salvaged copies whose logs are written by hand, so that they can be long, or hold a stale entry.

use std::sync::Mutex;

use bytes::Bytes;
use liana_model::cluster::{ClusterSpec, LogPosition, Survive};
use liana_model::command::{Command, ObjectEdit, Operation, Write};
use liana_model::format::Format;
use liana_model::history::HistoryId;
use liana_model::object::Object;
use liana_model::{Id, Key, Millis};

use super::*;
use crate::engine::{Batch, MemoryEngine, Read, StoreDamage, Visit};
use crate::raft::log;
use crate::settings::Settings;
use crate::state::{EntryPayload, StateMachine};

const SALVAGED: CopyPrefix = CopyPrefix { shard: 0, copy: 0 };
const HISTORY: HistoryId = HistoryId(7);
const LOST_ID: Id = 3;
/// With these, the log has 25 MiB.
const OBJECTS: Id = 100;
const OBJECT_BYTES: usize = 256 << 10;

/// Records the size of the largest batch.
#[derive(Default)]
struct Disk(MemoryEngine, Mutex<usize>);

impl Read for Disk {
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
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

/// A disk whose copy has applied these entries, each of which comes with its term, and has then been salvaged.
fn salvaged_disk(
    entries: Vec<(u64, Option<EntryPayload>)>,
    spoil: impl FnOnce(&mut WriteBatch),
) -> Arc<Disk> {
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
    let (space, key) = StoreDamage::Salvaged.row();
    batch.put(space, key, Bytes::new());
    batch.write().unwrap();
    disk
}

fn disk_with_long_log() -> Arc<Disk> {
    let puts = (1..=OBJECTS).map(|id| (1, put(id, OBJECT_BYTES, (u32::from(id > 1), 1))));
    let entries = [(1, None)].into_iter().chain(puts).collect();
    salvaged_disk(entries, |batch| batch.delete(Space::Graph, SALVAGED.item(Key::object(LOST_ID))))
}

fn open(disk: &Arc<Disk>) -> Store {
    Store::open(disk.clone(), topology().into(), (0, crate::ShardSet::all()), 1, Settings::default()).unwrap()
}

fn repair(store: &mut Store) -> PendingRecovery {
    let order = Recovery {
        shard: SALVAGED.shard,
        copy: SALVAGED.copy,
        above_history: HISTORY,
        above_term: 0,
        above_version: 0,
        above_cursor: 0,
        above_type: 0,
        accepted_damage: Unreadable::digest(&[]),
    };
    let mut recovery = store.begin_recovery(order, Now::default()).unwrap().ok().unwrap();
    recovery.repair_copy(Now::default()).unwrap();
    recovery
}

fn recover(store: &mut Store) {
    let recovery = repair(store);
    assert_eq!(store.finish_recovery(recovery, Now::default()).unwrap(), Ok(()));
}

fn objects(disk: &Disk, prefix: CopyPrefix) -> Vec<Id> {
    let row = |id| disk.get(Space::Graph, &prefix.item(Key::object(id))).unwrap();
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
fn a_long_log_rebuilds_a_salvaged_copy_in_small_batches() {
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
        let after = Arc::new(Disk(disk.0.after_power_cut(), Mutex::default()));
        let mut store = open(&after);
        if store.replica(SALVAGED.shard).unwrap().history() == HISTORY {
            assert_eq!(objects(&after, SALVAGED), salvaged);
            assert!(count_copies(&after, &store) <= 3);
            recover(&mut store);
        }
        assert_eq!(live_objects(&after, &store), Vec::from_iter(1..=OBJECTS));
    }
}

#[test]
fn a_long_replay_that_is_declined_leaves_the_salvaged_copy_and_no_other() {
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
