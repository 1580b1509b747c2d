use liana_engine::MemoryEngine;
use liana_model::cluster::Members;
use raft::{GetEntriesContext, Storage, StorageError};

use super::*;

const PREFIX: CopyPrefix = CopyPrefix { shard: 0, copy: 0 };

/// A log on an engine of its own. Each method writes its batch at once.
struct Disk {
    batch: WriteBatch,
    log: Log,
    memory: LogMemory,
}

impl Disk {
    fn new() -> Disk {
        Disk::with_memory(LogMemory::new(1 << 20))
    }

    fn with_memory(memory: LogMemory) -> Disk {
        let engine = Arc::new(MemoryEngine::default());
        let log = Log::open(engine.clone(), PREFIX, ConfState::default(), LogPosition::default(), &memory);
        Disk { batch: WriteBatch::new(engine), log: log.unwrap(), memory }
    }

    fn restart(&mut self) {
        self.batch.write().unwrap();
        self.log = Log::open(
            self.batch.engine().clone(),
            PREFIX,
            ConfState::default(),
            self.log.applied,
            &self.memory,
        )
        .unwrap();
    }

    /// Appends entries of 100 bytes each.
    fn append(&mut self, term: u64, indexes: impl Iterator<Item = u64>) {
        let entry = |index| Entry { index, term, data: vec![0; 100].into(), ..Entry::default() };
        self.log.append(indexes.map(entry).collect(), &mut self.batch);
        self.batch.write().unwrap();
    }

    fn indexes_in(&self, low: u64, high: u64, max_bytes: u64) -> raft::Result<Vec<u64>> {
        self.log.allow_send(Some(u64::MAX));
        let entries = self.log.entries(low, high, max_bytes, GetEntriesContext::empty(true))?;
        Ok(entries.iter().map(|entry| entry.index).collect())
    }
}

#[test]
fn a_new_primarys_entries_replace_the_whole_conflicting_tail_on_disk() {
    let mut disk = Disk::new();
    disk.append(1, 1..=5);
    disk.append(2, 3..=3);
    disk.log.save_vote(&HardState { term: 2, vote: 7, ..HardState::default() }, &mut disk.batch);

    disk.restart();
    assert_eq!([2, 3, 4].map(|index| disk.log.term_at(index)), [Some(1), Some(2), None]);
    let saved = disk.log.initial_state().unwrap().hard_state;
    assert_eq!((saved.term, saved.vote), (2, 7));
}

#[test]
fn a_read_runs_from_the_disk_into_memory_and_stops_at_its_size_limit() {
    let mut disk = Disk::new();
    disk.append(1, 1..=6);
    disk.log.set_applied(LogPosition { term: 1, index: 3 });

    assert_eq!(disk.indexes_in(2, 6, u64::MAX).unwrap(), [2, 3, 4, 5]);
    assert_eq!(disk.indexes_in(1, 7, 250).unwrap(), [1, 2]);
    assert_eq!(disk.indexes_in(1, 7, 0).unwrap(), [1]);
}

#[test]
fn truncation_never_drops_an_entry_that_has_not_been_applied() {
    let mut disk = Disk::new();
    disk.append(1, 1..=10);
    disk.log.set_applied(LogPosition { term: 1, index: 6 });
    disk.log.truncate_to_limits(LogLimits { entries: 1, bytes: 1, min_age: 0 }, &mut disk.batch);

    disk.restart();
    assert_eq!(disk.indexes_in(7, 11, u64::MAX).unwrap(), [7, 8, 9, 10]);
    assert_eq!(disk.indexes_in(6, 11, u64::MAX), Err(StorageError::Compacted.into()));
    assert_eq!(disk.log.term_at(6), Some(1));
}

#[test]
fn a_quiet_shards_entries_expire_although_they_are_too_few_for_a_summary() {
    let mut disk = Disk::new();
    for index in 1..=100 {
        let age = index * 10;
        disk.append(1, index..=index);
        disk.log.set_applied(LogPosition { term: 1, index });
        disk.log.summarize(1024, age, 100, &mut disk.batch);
        let limits = LogLimits { entries: 1 << 20, bytes: 1 << 20, min_age: age.saturating_sub(400) };
        disk.log.truncate_to_limits(limits, &mut disk.batch);
        let oldest_age = age - disk.log.spans.base() * 10;
        assert!((age.min(400)..=600).contains(&oldest_age), "at {age}, the log reaches back {oldest_age}");
    }
}

#[test]
fn a_missing_entry_is_reported_to_the_replica_and_not_skipped() {
    let mut disk = Disk::new();
    disk.append(1, 1..=5);
    disk.log.set_applied(LogPosition { term: 1, index: 5 });
    disk.batch.delete(Space::Log, PREFIX.log_entry(3));
    disk.batch.write().unwrap();

    assert_eq!(disk.indexes_in(1, 6, u64::MAX), Err(StorageError::LogTemporarilyUnavailable.into()));
    assert!(matches!(disk.log.take_read_error(), Err(DiskError::Invalid(_))));
}

#[test]
fn a_log_with_two_membership_changes_knows_after_a_restart_that_the_first_is_committed() {
    let mut disk = Disk::new();
    let entry = |index| {
        let members = if [2, 4].contains(&index) { Some(Members::default()) } else { None };
        let payload = (liana_model::format::Format::default(), members);
        Entry { index, term: 1, data: postcard::to_stdvec(&payload).unwrap().into(), ..Entry::default() }
    };
    disk.log.append((1..=5).map(entry).collect(), &mut disk.batch);

    disk.restart();
    assert_eq!(disk.log.initial_state().unwrap().hard_state.commit, 2);
}

#[test]
fn a_long_unapplied_log_stays_within_the_budget_and_is_applied_whole_also_after_a_restart() {
    let mut disk = Disk::with_memory(LogMemory::new(64 << 10));
    for first in (1..10_000).step_by(100) {
        disk.append(1, first..first + 100);
        disk.log.settle(first + 99);
        assert!(disk.memory.used() <= 32 << 10);
    }
    assert_eq!(disk.log.last_unapplied_with_payload().unwrap().unwrap().index, 10_000);
    for index in 1..=10_000 {
        if index == 5000 {
            disk.restart();
            assert!(disk.log.unapplied_after(0).map(|entry| entry.index).eq(5000..=10_000));
        }
        disk.log.load(10_000).unwrap();
        assert_eq!(disk.log.held(index).unwrap().data.len(), 100);
        assert!(disk.memory.used() <= 64 << 10);
        disk.log.set_applied(LogPosition { term: 1, index });
    }
    assert_eq!(disk.memory.used(), 0);
}

#[test]
fn uncommitted_entries_leave_room_for_another_logs_committed_ones() {
    let memory = LogMemory::new(64 << 10);
    let [mut stuck, mut other] = [(); 2].map(|()| Disk::with_memory(memory.clone()));
    for disk in [&mut stuck, &mut other] {
        disk.append(1, 1..=1000);
        disk.log.settle(1000);
    }
    (0..100).for_each(|_| stuck.log.load(0).unwrap());
    assert!(other.log.held(1).is_none());
    other.log.load(1).unwrap();
    assert!(other.log.held(1).is_some());
}

#[test]
fn a_peer_is_sent_nothing_from_the_engine_until_that_is_allowed_and_never_an_entry_without_its_data() {
    let mut disk = Disk::with_memory(LogMemory::new(2000));
    disk.append(1, 1..=50);
    disk.log.settle(40);
    let for_peer = |low| disk.log.entries(low, 51, None, GetEntriesContext::empty(true));
    let held = disk.log.held_through();
    assert_eq!(for_peer(1).unwrap().len() as u64, held);
    assert_eq!(for_peer(held + 1), Err(StorageError::LogTemporarilyUnavailable.into()));
    assert!(disk.log.has_deferred_send());
    disk.log.allow_send(Some(u64::MAX));
    let sent = for_peer(held + 1).unwrap();
    assert!(sent.iter().map(|entry| (entry.index, entry.data.len())).eq((held + 1..=50).map(|it| (it, 100))));
}

#[test]
fn entries_are_refused_while_too_many_have_yet_to_reach_the_disk() {
    let memory = LogMemory::new(100_000);
    let [mut flooded, mut quiet] = [(); 2].map(|()| Disk::with_memory(memory.clone()));
    assert_eq!([(); 3].map(|()| flooded.log.admit([60_000].into_iter())), [true, true, false]);
    assert_eq!([60_000, 100].map(|bytes| quiet.log.admit([bytes].into_iter())), [false, true]);
    flooded.log.settle(0);
    assert!(quiet.log.admit([60_000].into_iter()));
}
