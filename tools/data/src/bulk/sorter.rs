//! An external merge sort of a load's rows, in which the last record of each object and link wins.
//!
//! The caller fills one buffer while other threads sort the earlier ones, and write each as a [run](super::runs).

use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;

use anyhow::{Context, Result};
use liana_client::Id;
use liana_model::list::Link;
use liana_model::load::LoadStatus;
use liana_model::load::chunk::{Record, append_object};
use liana_model::slot::{shard_of_slot, slot_of};
use liana_model::{MAX_NUMBER, Map, TypeId, name, object};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::BulkArgs;
use super::runs::{Run, RunWriter, merge};
use crate::cluster::Shard;
use crate::parallel::{self, Failure, lock};
use crate::row::Row;

/// How many buffers may be sorted at once, beside the one that is being filled.
const SORTING_THREADS: usize = 4;
/// This many runs of one size are merged into one, which bounds the open files and the memory of the last merge.
const FAN_IN: usize = if cfg!(test) { 3 } else { 128 };
/// An [`Entry`] has offsets of 32 bits, and a buffer's last row may go beyond this.
const MAX_BUFFER_BYTES: usize = 2 << 30;
/// The most files that are read at once. Their sorters share [`FAN_IN`]'s bounds, so each merges sooner.
const MAX_LANES: usize = 16;
const LANE_FAN_IN: usize = if cfg!(test) { 3 } else { 16 };

/// Takes a load's rows in any order.
pub struct Sorter {
    shards: Shard,
    dir: PathBuf,
    /// Each link type with its inverse. A record names one by its position here, from 1.
    types: Vec<(String, Option<String>)>,
    positions: Map<String, (TypeId, Option<TypeId>)>,
    /// For a link that has none.
    pub default_time: u64,
    fingerprint: u64,
    buffer: Buffer,
    buffer_bytes: usize,
    /// It is one of several, and so sorts on its caller's thread.
    is_lane: bool,
    sorting: VecDeque<JoinHandle<Result<(Run, Buffer)>>>,
    /// Oldest first. A run of each level has been merged from [`FAN_IN`] of the level below.
    runs: Vec<Run>,
    levels: Vec<u32>,
}

/// All of a load's rows, ready to be merged.
pub struct Sorted {
    pub(super) types: Vec<(String, Option<String>)>,
    pub(super) fingerprint: u64,
    pub(super) runs: Arc<[Run]>,
}

impl Sorted {
    /// Whether that load was of the same input.
    pub fn repeats(&self, load: &LoadStatus) -> bool {
        self.fingerprint == load.fingerprint
    }
}

/// A row that has passed [`Sorter::check`].
pub struct ValidRow<'k> {
    kind: &'k str,
    /// Those of a link's type and of its inverse. An object has 0.
    positions: (TypeId, Option<TypeId>),
    row: Row,
}

#[derive(Default)]
struct Buffer {
    entries: Vec<Entry>,
    data: Vec<u8>,
}

struct Entry {
    id: Id,
    id2: Id,
    time: u64,
    shard: Shard,
    kind: TypeId,
    /// The entry's place in the input.
    order: u32,
    /// Where its data lies in the buffer's.
    data: (u32, u32),
}

impl Sorter {
    /// `link_types` gives the inverse of each type that the rows may have, and must hold those inverses too.
    pub fn new(
        shards: Shard,
        link_types: &BTreeMap<String, Option<String>>,
        args: &BulkArgs,
    ) -> Result<Sorter> {
        let dir = args.sort_dir.clone().unwrap_or_else(std::env::temp_dir);
        RunWriter::create(&dir).with_context(|| cannot_sort_in(&dir))?;
        let types: Vec<_> = link_types.clone().into_iter().collect();
        let position = |name: &String| {
            let index = types.binary_search_by_key(&name, |(name, _)| name).ok();
            index
                .and_then(|index| TypeId::try_from(index + 1).ok())
                .context("a link type's inverse is unknown")
        };
        let positions = types.iter().map(|(name, inverse)| {
            Ok((name.clone(), (position(name)?, inverse.as_ref().map(position).transpose()?)))
        });
        Ok(Sorter {
            shards,
            dir,
            positions: positions.collect::<Result<_>>()?,
            // The loads with the seed 0 were never forgotten, so each would look like one whose command was interrupted.
            fingerprint: xxh3_64_with_seed(&serde_json::to_vec(&types)?, 1),
            types,
            default_time: 0,
            buffer: Buffer::default(),
            buffer_bytes: ((args.sort_memory as usize) << 20) / (SORTING_THREADS + 1),
            is_lane: false,
            sorting: VecDeque::new(),
            runs: Vec::new(),
            levels: Vec::new(),
        })
    }

    /// Says why the cluster would refuse the row, if it would.
    pub fn check<'k>(&self, kind: &'k str, row: Row) -> Result<ValidRow<'k>, String> {
        let (positions, highest, max_data) = match row {
            Row::Object { .. } if name::parse(kind.as_bytes()).is_none() => {
                return Err(format!("the type must be {}", name::RULE));
            }
            Row::Object { ttl: Some(0), .. } => return Err("the TTL must be at least 1 ms".into()),
            Row::Object { id, ttl, .. } => ((0, None), id.max(ttl.unwrap_or(0)), object::MAX_DATA),
            Row::Link { id1, id2, time, .. } => {
                let positions = self
                    .positions
                    .get(kind)
                    .ok_or_else(|| format!("the link type '{kind}' is not defined"))?;
                (*positions, id1.max(id2).max(time.unwrap_or(0)), Link::MAX_DATA)
            }
        };
        match row.data().len() {
            _ if highest > MAX_NUMBER => Err(format!("{highest} is above 2^63-1")),
            bytes if bytes > max_data => {
                Err(format!("the data is {bytes} bytes, and may be at most {max_data}"))
            }
            _ => Ok(ValidRow { kind, positions, row }),
        }
    }

    /// Adds the object, or the link and its inverse, in the place of any earlier one.
    pub fn put(&mut self, ValidRow { kind: name, positions: (kind, inverse), row }: ValidRow) -> Result<()> {
        let Buffer { entries, data } = &mut self.buffer;
        let start = data.len();
        let (id, id2, time) = match row {
            Row::Object { id, ttl, data: own } => {
                append_object(name, &own, data);
                (id, 0, Some(ttl.unwrap_or(0)))
            }
            Row::Link { id1, id2, time, data: own } => {
                data.extend_from_slice(&own);
                (id1, id2, time)
            }
        };
        // The default time is left out, since a second run has another.
        let numbers = [id, kind.into(), id2, time.unwrap_or(u64::MAX)].map(u64::to_le_bytes);
        self.fingerprint =
            xxh3_64_with_seed(&data[start..], xxh3_64_with_seed(numbers.as_flattened(), self.fingerprint));
        for (id, kind, id2) in [(id, kind, id2)].into_iter().chain(inverse.map(|kind| (id2, kind, id))) {
            entries.push(Entry {
                id,
                id2,
                time: time.unwrap_or(self.default_time),
                shard: shard_of_slot(slot_of(id), self.shards),
                kind,
                order: entries.len() as u32,
                data: (start as u32, data.len() as u32),
            });
        }
        if size_of_val(&entries[..]) + data.len() >= self.buffer_bytes { self.start_sort() } else { Ok(()) }
    }

    /// Adds a row that depends on what the cluster holds. A second run may lack it, so the fingerprint leaves it out.
    pub(super) fn put_derived(&mut self, kind: &str, row: Row) -> Result<()> {
        let fingerprint = self.fingerprint;
        self.put(self.check(kind, row).map_err(anyhow::Error::msg)?)?;
        self.fingerprint = fingerprint;
        Ok(())
    }

    pub fn finish(mut self) -> Result<Sorted> {
        let runs = self.finish_runs()?.into();
        Ok(Sorted { types: self.types, fingerprint: self.fingerprint & LoadStatus::MAX_FINGERPRINT, runs })
    }

    fn finish_runs(&mut self) -> Result<Vec<Run>> {
        self.start_sort()?;
        while !self.sorting.is_empty() {
            self.await_oldest_sort()?;
        }
        Ok(std::mem::take(&mut self.runs))
    }

    /// Has `read` put the rows of each of a backup's files, on several threads. No object or link may be in two files.
    pub fn sort_files<T: Send>(
        self,
        files: Shard,
        read: impl Fn(Shard, &mut Sorter, &Failure) -> Result<T> + Sync,
    ) -> Result<(Sorted, Vec<T>)> {
        let count = parallel::cores().min(MAX_LANES).min(files.into()).max(1);
        let lane = |_| Sorter {
            dir: self.dir.clone(),
            types: self.types.clone(),
            positions: self.positions.clone(),
            buffer: Buffer::default(),
            buffer_bytes: MAX_BUFFER_BYTES.min(self.buffer_bytes * (SORTING_THREADS + 1) / count),
            is_lane: true,
            sorting: VecDeque::new(),
            runs: Vec::new(),
            levels: Vec::new(),
            ..self
        };
        let lanes = Mutex::new(Vec::from_iter((0..count).map(lane)));
        let take_lane = || lock(&lanes).pop().expect("each thread has a lane");
        let results = parallel::map_shards(files, count, |file, failure| {
            // The fingerprint must not depend on which files share a lane.
            let mut lane = Sorter { fingerprint: self.fingerprint, ..take_lane() };
            let result = read(file, &mut lane, failure).map(|result| (lane.fingerprint, result));
            lock(&lanes).push(lane);
            result
        })?;
        let (fingerprints, results): (Vec<_>, Vec<_>) = results.into_iter().unzip();
        let sorted = parallel::map_shards(count as Shard, count, |_, _| take_lane().finish_runs())?;
        let fingerprint = fingerprints.into_iter().fold(0, u64::wrapping_add) & LoadStatus::MAX_FINGERPRINT;
        let runs = sorted.into_iter().flatten().collect();
        Ok((Sorted { types: self.types, fingerprint, runs }, results))
    }

    fn start_sort(&mut self) -> Result<()> {
        if self.is_lane {
            let sorted = std::mem::take(&mut self.buffer).write_run(self.shards, &self.dir);
            self.buffer = self.take_run(sorted)?;
            return Ok(());
        }
        // New memory would cost the thread that reads the input a page fault for every few dozen rows.
        let is_one_free = self.sorting.len() == SORTING_THREADS
            || self.sorting.front().is_some_and(JoinHandle::is_finished);
        let empty = if is_one_free { self.await_oldest_sort()? } else { Buffer::default() };
        let (buffer, shards, dir) =
            (std::mem::replace(&mut self.buffer, empty), self.shards, self.dir.clone());
        self.sorting.push_back(std::thread::spawn(move || buffer.write_run(shards, &dir)));
        Ok(())
    }

    /// Returns its buffer, emptied.
    fn await_oldest_sort(&mut self) -> Result<Buffer> {
        let sorted =
            self.sorting.pop_front().expect("a sort is running").join().expect("a sort does not panic");
        self.take_run(sorted)
    }

    fn take_run(&mut self, sorted: Result<(Run, Buffer)>) -> Result<Buffer> {
        sorted
            .and_then(|(run, buffer)| self.add_run(run, 0).map(|()| buffer))
            .with_context(|| cannot_sort_in(&self.dir))
    }

    fn add_run(&mut self, run: Run, level: u32) -> Result<()> {
        self.runs.push(run);
        self.levels.push(level);
        let fan_in = if self.is_lane { LANE_FAN_IN } else { FAN_IN };
        let Some(first) = self.levels.len().checked_sub(fan_in).filter(|&first| self.levels[first] == level)
        else {
            return Ok(());
        };
        let mut merged = RunWriter::create(&self.dir)?;
        for shard in 0..self.shards {
            merge(&self.runs[first..], shard, |record| merged.push(shard, record))?;
        }
        self.runs.truncate(first);
        self.levels.truncate(first);
        self.add_run(merged.finish(self.shards)?, level + 1)
    }
}

fn cannot_sort_in(dir: &Path) -> String {
    format!("cannot sort the rows in {}; choose another folder with --sort-dir", dir.display())
}

impl Buffer {
    fn write_run(mut self, shards: Shard, dir: &Path) -> Result<(Run, Buffer)> {
        let key = |entry: &Entry| (entry.shard, entry.id, entry.kind, entry.id2);
        self.entries.sort_unstable_by_key(|entry| (key(entry), entry.order));
        let mut run = RunWriter::create(dir)?;
        for same_key in self.entries.chunk_by(|a, b| key(a) == key(b)) {
            let Entry { id, id2, time, shard, kind, data: (start, end), .. } = same_key[same_key.len() - 1];
            run.push(shard, &Record { id, kind, id2, time, data: &self.data[start as usize..end as usize] })?;
        }
        self.entries.clear();
        self.data.clear();
        Ok((run.finish(shards)?, self))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn files_that_are_read_at_once_give_the_same_records_and_always_one_fingerprint() -> Result<()> {
        let types =
            [("a", "b"), ("b", "a")].map(|(kind, inverse)| (kind.into(), Some(inverse.into()))).into();
        let sorter = || {
            Sorter::new(3, &types, &BulkArgs { sort_dir: None, sort_memory: 1 })
                .map(|it| Sorter { buffer_bytes: 400, ..it })
        };
        let put = |file: Shard, sorter: &mut Sorter, time| {
            let row = |id2| Row::Link { id1: file.into(), id2, time: Some(time), data: Vec::new() };
            (0..100).try_for_each(|id2| sorter.put(sorter.check("a", row(id2)).unwrap()))
        };
        let keys = |sorted: &Sorted| {
            let mut keys = Vec::new();
            let mut push = |record: &Record| {
                keys.push(record.key());
                Ok(())
            };
            (0..3).try_for_each(|shard| merge(&sorted.runs, shard, &mut push)).map(|()| keys)
        };
        let mut alone = sorter()?;
        (0..20).try_for_each(|file| put(file, &mut alone, 1))?;
        let at_once = |time| anyhow::Ok(sorter()?.sort_files(20, |file, lane, _| put(file, lane, time))?.0);
        let (first, expected) = (at_once(1)?, keys(&alone.finish()?)?);
        assert_eq!((expected.len(), keys(&first)?), (4000, expected));
        assert_eq!(first.fingerprint, at_once(1)?.fingerprint);
        assert_ne!(first.fingerprint, at_once(2)?.fingerprint);
        Ok(())
    }

    #[test]
    fn no_lane_gets_more_memory_than_its_offsets_reach() -> Result<()> {
        let sorter = Sorter::new(3, &BTreeMap::new(), &BulkArgs { sort_dir: None, sort_memory: 8192 })?;
        let (_, sizes) = sorter.sort_files(1, |_, lane, _| Ok(lane.buffer_bytes))?;
        assert!(u32::try_from(sizes[0] + 2 * object::MAX_DATA).is_ok(), "{sizes:?}");
        Ok(())
    }

    #[test]
    fn the_last_record_of_each_link_wins_from_either_end_through_every_level_of_merges() -> Result<()> {
        let types =
            [("a", "b"), ("b", "a")].map(|(kind, inverse)| (kind.into(), Some(inverse.into()))).into();
        let mut sorter = Sorter::new(3, &types, &BulkArgs { sort_dir: None, sort_memory: 1 })?;
        sorter.buffer_bytes = 4000;
        let (mut random, mut expected) = (StdRng::seed_from_u64(1), BTreeMap::new());
        for time in 0..3000 {
            let (id1, id2, kind) =
                (random.random_range(0..20), random.random_range(0..20), random.random_range(1..=2));
            let data = vec![time as u8; random.random_range(0..3) * 20];
            let row = Row::Link { id1, id2, time: Some(time), data: data.clone() };
            sorter.put(sorter.check(["a", "b"][usize::from(kind) - 1], row).unwrap())?;
            for key @ (id, ..) in [(id1, kind, id2), (id2, 3 - kind, id1)] {
                expected.insert((shard_of_slot(slot_of(id), 3), key), (time, data.clone()));
            }
        }
        assert!(sorter.levels[0] >= 3, "{:?}", sorter.levels);
        let (runs, mut merged) = (sorter.finish()?.runs, Vec::new());
        for shard in 0..3 {
            merge(&runs, shard, |record| {
                merged.push(((shard, record.key()), (record.time, record.data.to_vec())));
                Ok(())
            })?;
        }
        assert_eq!(merged, Vec::from_iter(expected));
        Ok(())
    }
}
