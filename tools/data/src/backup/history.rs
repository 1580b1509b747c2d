//! A full backup and the changes since, checked and copied to a temporary folder, from which [any moment](super::moment) of them
//! can be worked out.

use std::fs::File;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use futures_util::TryStreamExt;
use indicatif::ProgressBar;
use liana_client::Id;
use liana_model::catalog::Catalog;
use liana_model::origin::Origin;
use xxhash_rust::xxh3::xxh3_64;

use super::ages::Pace;
use super::archive::{self, Full};
use super::coverage::Reach;
use super::folder::{BackupFolder, Base, Manifest};
use super::records::{Decoder, Event};
use super::spill::Spill;
use super::time::Time;
use crate::cluster::Shard;
use crate::files::{Lines, json};
use crate::parallel;
use crate::row::Row;

const DEFAULT_MEMORY: u64 = 512 << 20;
/// Records take about this many times their size while they are replayed.
const EXPANSION: u64 = 10;
const MAX_THREADS: usize = 8;
/// Replaces the index of an origin that may be from after a recovery.
pub const BEYOND_HISTORY: u64 = u64::MAX;

pub struct History {
    pub manifest: Manifest,
    pub base: Base,
    /// The full backup's files of rows.
    pub folder: BackupFolder,
    /// Names every type that the changes have.
    pub catalog: Catalog,
    /// The highest id that had been handed out.
    pub last_id: Id,
    /// The runs of records, by shard, each after the number of rounds before it. The last shard is the catalog's.
    runs: Spill,
    /// By part.
    paces: Vec<Pace>,
    /// The changes have been read until this time was covered.
    until: Time,
    /// By shard, the last time at which it is known not to have been recovered since the full backup.
    last_seen: Vec<Time>,
    /// The bytes in which all threads together replay. A shard with too many changes is replayed in slices.
    pub memory: u64,
}

/// Some of a shard's ids, with their rows in the full backup and their events.
pub struct Slice<'h> {
    history: &'h History,
    pub shard: Shard,
    /// The events and the rows of all the shard's slices, and this one's number. `None` if this is the whole shard.
    share: Option<(&'h Spill, &'h Spill, usize)>,
}

impl History {
    /// Reads the changes until `time` is covered, or to the end of the reach.
    pub async fn download(full: &Full, reach: &Reach, time: Time, folder: &Path) -> Result<History> {
        let manifest = full.manifest.clone();
        let mut history = History {
            base: manifest.base.clone().context("a single backup has no changes")?,
            folder: BackupFolder(folder.into()),
            catalog: Catalog::default(),
            last_id: manifest.last_id,
            runs: Spill::new(folder, "changes", usize::from(manifest.shards) + 1),
            paces: full.chains().iter().map(|_| Pace::default()).collect(),
            until: time,
            last_seen: Vec::new(),
            memory: DEFAULT_MEMORY,
            manifest,
        };
        full.download(|shard| Ok(File::create(history.folder.rows_path(shard))?)).await?;
        // Only the part that saves the catalog's shard is sure to begin in the same history of the catalog as the full backup.
        let mut parts = Vec::from_iter(full.chains().into_iter().zip(&reach.ends).enumerate());
        parts.rotate_left(history.part_of(history.manifest.shards));
        for (part, ((chain, start), end)) in parts {
            let mut segments = std::pin::pin!(archive::segments(&chain, start..=end.number));
            while let Some((header, body)) = segments.try_next().await? {
                history.last_id = history.last_id.max(body.last_id);
                history.add(body.changes.clone(), body.catalog.as_deref())?;
                for (shard, position) in body.positions {
                    history.paces[part].note_stamp(shard, position.stamp);
                }
                history.paces[part].push(header.delivered, body.settled_at);
                if header.covered > time {
                    break;
                }
            }
            // A full backup names the types from the end of its copying. Only the catalog's later changes tell which the moment had.
            while part == history.part_of(history.manifest.shards)
                && history
                    .manifest
                    .link_types
                    .keys()
                    .any(|name| history.catalog.find(name.as_bytes()).is_none())
                && let Some((_, mut body)) = segments.try_next().await?
            {
                body.changes.retain(|&(shard, _)| shard == history.manifest.shards);
                history.add(body.changes, body.catalog.as_deref())?;
            }
        }
        history.last_seen = history.find_last_seen(reach)?;
        Ok(history)
    }

    fn find_last_seen(&self, reach: &Reach) -> Result<Vec<Time>> {
        let last_round = |shard| AtomicU64::new(reach.ends[self.part_of(shard)].delivered.0);
        let last_seen = Vec::from_iter((0..self.manifest.shards).map(last_round));
        let raise =
            |shard, time: Time| last_seen.get(usize::from(shard)).map(|it| it.fetch_max(time.0, Relaxed));
        self.for_each_shard(|shard| {
            self.events(shard, |event| {
                raise(shard, event.made);
                // A clock that was ahead has dated this origin. The moment has one part of its block, and so needs the others.
                if (event.made..event.decided()).contains(&self.until) && !self.is_in_base(shard, &event) {
                    raise(event.origin.shard, event.decided());
                }
                Ok(())
            })
        })?;
        Ok(last_seen.into_iter().map(|time| Time(time.into_inner())).collect())
    }

    /// Appends runs of records.
    pub fn add(&mut self, runs: Vec<(Shard, Bytes)>, catalog: Option<&[u8]>) -> Result<()> {
        if let Some(catalog) = catalog.map(Catalog::decode)
            && catalog.version > self.catalog.version
            && catalog.has_types_of(&self.catalog)
        {
            self.catalog = catalog;
        }
        runs.into_iter()
            .try_for_each(|(shard, run)| self.runs.push(shard.into(), &(self.pace(shard).rounds(), run)))
    }

    pub fn pace(&self, shard: Shard) -> &Pace {
        &self.paces[self.part_of(shard)]
    }

    fn part_of(&self, shard: Shard) -> usize {
        usize::from(shard) % self.paces.len()
    }

    /// The segments have every shard's events up to this time.
    pub fn complete_until(&self) -> Time {
        self.paces.iter().map(Pace::end).min().unwrap_or_default()
    }

    pub fn has_events(&self, shard: Shard) -> bool {
        self.runs.size(shard.into()) > 0
    }

    /// The shard's events, in order. The first may be from before the full backup's view.
    pub fn events(&self, shard: Shard, visit: impl FnMut(Event) -> Result<()>) -> Result<()> {
        self.decode(shard, visit).map(drop)
    }

    /// The same, and returns the decoder for the runs that follow.
    pub fn decode(&self, shard: Shard, mut visit: impl FnMut(Event) -> Result<()>) -> Result<Decoder> {
        let mut decoder = Decoder::new(shard);
        self.runs.read(shard.into(), |(rounds, run): (_, Bytes)| {
            decoder.read(&run, |event| {
                let origin = Origin { index: self.index_of_origin(shard, &event), ..event.origin };
                let pace = self.pace(shard);
                let (pace, pauses) =
                    (pace.of_change(event.made, rounds), pace.pauses_before(event.made, rounds));
                visit(Event { pace, pauses, origin, ..event })
            })
        })?;
        Ok(decoder)
    }

    /// The shard's rows in the full backup, each with its type.
    pub fn rows(&self, shard: Shard, mut visit: impl FnMut(String, Row) -> Result<()>) -> Result<()> {
        let mut lines = Lines::open(&self.folder.rows_path(shard), &ProgressBar::hidden())?;
        while let Some(line) = lines.next()? {
            let (kind, row) =
                json::read_typed(&line).map_err(|why| anyhow!("{}:{}: {why}", lines.name, lines.number))?;
            visit(kind.into(), row)?;
        }
        Ok(())
    }

    /// A recovered shard uses its lost log indexes again. Its own rows never reach across a recovery, but those of other shards
    /// can, at either end. So their origins beyond it are put before, or after, every entry.
    fn index_of_origin(&self, shard: Shard, event: &Event) -> u64 {
        let last_seen = self.last_seen.get(usize::from(event.origin.shard));
        if self.is_in_base(shard, event) {
            0
        } else if event.made > self.until && last_seen.is_some_and(|&last| event.decided() > last) {
            BEYOND_HISTORY
        } else {
            event.origin.index
        }
    }

    /// Whether the full backup has the event's effect already.
    pub fn is_in_base(&self, shard: Shard, event: &Event) -> bool {
        self.base.views.get(usize::from(shard)).is_some_and(|&view| event.index <= view)
    }

    /// Runs `job` for every data shard, on several threads. The results are by shard.
    pub fn for_each_shard<T: Send>(&self, job: impl Fn(Shard) -> Result<T> + Sync) -> Result<Vec<T>> {
        parallel::map_shards(self.manifest.shards, parallel::cores().min(MAX_THREADS), |shard, _| job(shard))
    }

    /// Divides the shard, so that the events of one slice fit in memory.
    pub fn for_each_slice(&self, shard: Shard, mut job: impl FnMut(&Slice) -> Result<()>) -> Result<()> {
        let whole = Slice { history: self, shard, share: None };
        let count =
            self.runs.size(shard.into()).div_ceil(self.memory / MAX_THREADS as u64 / EXPANSION) as usize;
        if count <= 1 {
            return job(&whole);
        }
        let slice_of = |id: Id| (xxh3_64(&id.to_le_bytes()) % count as u64) as usize;
        let [mut events, mut rows] =
            ["events", "rows"].map(|name| Spill::new(&self.folder.0, &format!("{name}-{shard}"), count));
        whole.events(|event| event.id().map_or(Ok(()), |id| events.push(slice_of(id), &event)))?;
        whole.rows(|kind, row| {
            let (Row::Object { id, .. } | Row::Link { id1: id, .. }) = row;
            rows.push(slice_of(id), &(kind, row))
        })?;
        (0..count).try_for_each(|number| job(&Slice { share: Some((&events, &rows, number)), ..whole }))
    }
}

impl Slice<'_> {
    /// It may leave out the events that write no item.
    pub fn events(&self, visit: impl FnMut(Event) -> Result<()>) -> Result<()> {
        match self.share {
            Some((events, _, number)) => events.read(number, visit),
            None => self.history.events(self.shard, visit),
        }
    }

    /// The rows in the full backup, each with its type.
    pub fn rows(&self, mut visit: impl FnMut(String, Row) -> Result<()>) -> Result<()> {
        if let Some((_, rows, number)) = self.share {
            return rows.read(number, |(kind, row)| visit(kind, row));
        }
        self.history.rows(self.shard, visit)
    }
}
