use liana_engine::MemoryEngine;
use liana_model::cluster::Members;
use raft::{GetEntriesContext, Storage, StorageError};

use super::*;

const PREFIX: CopyPrefix = CopyPrefix { shard: 0, copy: 0 };

/// A log on an engine of its own. Each method writes its batch at once.
struct Disk {
    batch: WriteBatch,
    log: Log,
}

impl Disk {
    fn new() -> Disk {
        let engine = Arc::new(MemoryEngine::default());
        let log = Log::open(engine.clone(), PREFIX, ConfState::default(), LogPosition::default()).unwrap();
        Disk { batch: WriteBatch::new(engine), log }
    }

    fn restart(&mut self) {
        self.batch.write().unwrap();
        self.log =
            Log::open(self.batch.engine().clone(), PREFIX, ConfState::default(), self.log.applied).unwrap();
    }

    /// Appends entries of 100 bytes each.
    fn append(&mut self, term: u64, indexes: impl Iterator<Item = u64>) {
        let entry = |index| Entry { index, term, data: vec![0; 100].into(), ..Entry::default() };
        self.log.append(indexes.map(entry).collect(), &mut self.batch);
        self.batch.write().unwrap();
    }

    fn indexes_in(&self, low: u64, high: u64, max_bytes: u64) -> raft::Result<Vec<u64>> {
        let entries = self.log.entries(low, high, max_bytes, GetEntriesContext::empty(false))?;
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
