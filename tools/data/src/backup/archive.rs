//! A place that holds several full backups of one cluster, and the changes between them.
//!
//! ```text
//!   cluster-ID                          an empty file, which keeps other clusters' backups out
//!   full/TIME-RANDOM/shard-N.jsonl.gz   a full backup, which is complete once it has SHA256SUMS
//!   changes/1-of-4/000000000123         a segment of the chain of the first of four processes
//! ```
//!
//! No file is ever replaced, and no two full backups have one name.

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::RangeInclusive;
use std::sync::Mutex;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use liana_model::volume::is_system_entry;
use sha2::{Digest, Sha256};

use super::folder::{self, CHECKSUMS, MANIFEST, Manifest};
use super::place::{Place, Store, Upload};
use super::segment::{Body, Chain, Header, Part};
use super::time::Time;
use crate::cluster::Shard;

pub const FULL: &str = "full";
const LABEL: &str = "cluster-";
const CONCURRENT_READS: usize = 8;

/// A complete full backup.
pub struct Full {
    store: Store,
    /// It ends with a slash, unless the backup is the whole place.
    pub folder: String,
    pub manifest: Manifest,
    /// The text of its `SHA256SUMS`.
    checksums: String,
    /// For each part, a [recent segment](known_segment).
    known_segments: Vec<u64>,
}

/// How far the changes after a full backup reach.
pub struct Reach {
    /// The times to which it can be restored. It is empty if there is none yet.
    pub times: RangeInclusive<Time>,
    /// For each part, the last segment before the next gap.
    pub ends: Vec<Header>,
    /// No gap has followed.
    pub is_current: bool,
    /// The reach would be longer but for this.
    damage: Option<anyhow::Error>,
}

pub enum Latest {
    Single(Box<Full>),
    Moment(Time),
}

#[derive(Debug, thiserror::Error)]
#[error("the backup is damaged or partial")]
pub struct Damaged;

/// A full backup that is being written.
pub struct NewFull<'s> {
    store: &'s Store,
    folder: String,
    checksums: Mutex<BTreeMap<String, String>>,
}

/// Whether the place has this layout. A folder may instead be a single full backup.
pub fn is_archive(place: &Place) -> bool {
    let Place::Folder(folder) = place else { return true };
    let mut entries = std::fs::read_dir(folder).into_iter().flatten().flatten();
    entries.any(|entry| is_ours(&entry.file_name().to_string_lossy()))
}

fn is_ours(name: &str) -> bool {
    name == FULL || name == Chain::FOLDER || name.starts_with(LABEL)
}

/// Fails if the place holds anything but this cluster's backups.
pub async fn claim(store: &Store, cluster: &str) -> Result<()> {
    let label = format!("{LABEL}{cluster}");
    let check = |names: Vec<String>| {
        ensure!(
            !names.iter().any(|name| name == CHECKSUMS),
            "it already holds a backup; choose another place"
        );
        match names
            .iter()
            .find(|&name| ![FULL, Chain::FOLDER, &label].contains(&&**name) && !is_system_entry(name))
        {
            Some(name) if name.starts_with(LABEL) => {
                bail!("it holds the backups of {name}; choose another place")
            }
            Some(name) => bail!("{name} is not part of a backup; choose an empty place"),
            None => Ok(()),
        }
    };
    check(store.entries("").await?)?;
    store.claim(&label).await?;
    // Of two clusters that begin at once, at least the later sees the other.
    let verdict = check(store.entries("").await?);
    if verdict.is_err() {
        store.delete(vec![label.as_str().into()]).await?;
    }
    verdict
}

/// The folders of the full backups, complete or not, oldest first.
pub async fn full_folders(store: &Store) -> Result<Vec<String>> {
    let names = store.entries(FULL).await?;
    Ok(names.iter().map(|name| format!("{FULL}/{name}/")).collect())
}

/// The complete full backups, oldest first, each with its folder. One that is damaged has an error.
pub async fn fulls(store: &Store) -> Result<Vec<(String, Result<Full>)>> {
    let read =
        async |folder: String| anyhow::Ok(Full::read(store, &folder).await?.map(|full| (folder, full)));
    let folders = std::iter::once(String::new()).chain(full_folders(store).await?);
    let read: Vec<_> = stream::iter(folders).map(&read).buffered(CONCURRENT_READS).try_collect().await?;
    let mut fulls: Vec<_> = read.into_iter().flatten().collect();
    for place in 0..fulls.len() {
        let parts = fulls[place].1.as_ref().map_or(0, |full| full.chains().len());
        let intact = || fulls.iter().filter_map(|(_, full)| full.as_ref().ok());
        let known = Part::all(parts).map(|part| known_segment(intact(), part)).collect();
        if let Ok(full) = &mut fulls[place].1 {
            full.known_segments = known;
        }
    }
    Ok(fulls)
}

/// As [`fulls`], without those that are damaged.
pub async fn intact_fulls(store: &Store) -> Result<Vec<Full>> {
    Ok(fulls(store).await?.into_iter().filter_map(|(_, full)| full.ok()).collect())
}

/// A number from which the part's newest segment can be looked for.
pub fn known_segment<'f>(fulls: impl IntoIterator<Item = &'f Full>, part: Part) -> u64 {
    let starts = fulls.into_iter().filter_map(|full| Some(&full.manifest.base.as_ref()?.segments));
    starts
        .filter(|it| it.len() == usize::from(part.count))
        .map(|it| it[usize::from(part.index)])
        .max()
        .unwrap_or(0)
}

/// What a restore takes if it is given no time. Damage that may hide a later time is an error.
pub async fn latest(store: &Store) -> Result<Latest> {
    let mut single: Option<Full> = None;
    for (folder, full) in fulls(store).await?.into_iter().rev() {
        let full = match full {
            Err(_) if single.is_some() => continue,
            full => full.with_context(|| format!("{folder}{MANIFEST}"))?,
        };
        if full.manifest.base.is_none() {
            single.get_or_insert(full);
            continue;
        }
        let Reach { times, damage, .. } = full.reach().await?;
        damage.map_or(Ok(()), Err)?;
        // A continuous backup may have gone on beside a single one.
        if !times.is_empty() && single.as_ref().is_none_or(|it| it.manifest.began < times.end().0 / 1_000_000)
        {
            return Ok(Latest::Moment(*times.end()));
        }
    }
    single.map(|full| Latest::Single(full.into())).context("there is no complete backup")
}

/// Calls `read` on each full backup that can be restored to `time`, newest first, until one is not damaged.
pub async fn read_covering<T>(
    store: &Store,
    time: Time,
    read: impl AsyncFn(&Full, &Reach) -> Result<T>,
) -> Result<T> {
    let (mut covered, mut damage) = (Vec::new(), None);
    for (folder, full) in fulls(store).await?.into_iter().rev() {
        let Ok(full) = full.map_err(|error| damage = Some(error.context(format!("{folder}{MANIFEST}"))))
        else {
            continue;
        };
        let mut reach = full.reach().await?;
        if !reach.times.contains(&time) {
            damage = reach.damage.take().filter(|_| *reach.times.start() <= time).or(damage);
            covered.push(reach.times);
            continue;
        }
        damage.iter().for_each(|error| eprintln!("warning: {error:#}; trying the older backup {folder}"));
        match read(&full, &reach).await {
            Err(error) if error.is::<Damaged>() => damage = Some(error),
            result => return result,
        }
    }
    let covered: Vec<_> =
        merged(covered).iter().map(|it| format!("{} to {}", it.start(), it.end())).collect();
    match damage {
        Some(error) => Err(damaged(error)),
        None if covered.is_empty() => bail!("{time} is not covered, nor is any other time"),
        None => bail!("{time} is not covered; the backup covers {}", covered.join(", and ")),
    }
}

/// Says that the backup is at fault, unless it is the way to the store or the room for the copy.
pub fn damaged(error: anyhow::Error) -> anyhow::Error {
    let needs_no_label =
        error.is::<Damaged>() || error.is::<object_store::Error>() || error.is::<std::io::Error>();
    if needs_no_label { error } else { error.context(Damaged) }
}

/// Joins the ranges that overlap, and drops those that are empty.
pub fn merged(mut ranges: Vec<RangeInclusive<Time>>) -> Vec<RangeInclusive<Time>> {
    ranges.retain(|range| !range.is_empty());
    ranges.sort_unstable_by_key(|range| *range.start());
    ranges.dedup_by(|next, kept| {
        let overlaps = next.start() <= kept.end();
        if overlaps {
            *kept = *kept.start()..=*kept.end().max(next.end());
        }
        overlaps
    });
    ranges
}

impl Full {
    /// Returns `None` if the backup is not complete, and an inner error if it is damaged.
    async fn read(store: &Store, folder: &str) -> Result<Option<Result<Full>>> {
        let Some(checksums) = store.read(&format!("{folder}{CHECKSUMS}")).await? else { return Ok(None) };
        let manifest = store.read(&format!("{folder}{MANIFEST}")).await?.unwrap_or_default();
        let checksums = String::from_utf8_lossy(&checksums).into_owned();
        let parse = || {
            let first = folder::checksum_line(&format!("{:x}", Sha256::digest(&manifest)), MANIFEST);
            ensure!(checksums.starts_with(&first), "{MANIFEST} does not match {CHECKSUMS}");
            let manifest = Manifest::parse(&manifest)?;
            let is_whole = checksums.lines().count() == 1 + usize::from(manifest.shards);
            ensure!(is_whole, "{CHECKSUMS} does not have a line for each file");
            Ok(manifest)
        };
        Ok(Some(parse().map(|manifest| Full {
            store: store.clone(),
            folder: folder.into(),
            manifest,
            checksums,
            known_segments: Vec::new(),
        })))
    }

    /// Copies each shard's file to its output, and fails if any is damaged.
    pub async fn download<W: Write>(&self, output: impl Fn(Shard) -> Result<W>) -> Result<()> {
        let copy = async |(shard, line): (Shard, &str)| {
            let name = folder::rows_name(shard);
            let hash = self.store.download(&format!("{}{name}", self.folder), output(shard)?).await?;
            ensure!(
                line == folder::checksum_line(&hash, &name),
                "{}{name} does not match {CHECKSUMS}",
                self.folder
            );
            Ok(())
        };
        let files = (0..self.manifest.shards).zip(self.checksums.split_inclusive('\n').skip(1));
        stream::iter(files).map(&copy).buffer_unordered(CONCURRENT_READS).try_collect().await
    }

    /// Each part's chain, with the segment from which it must be read. A single backup has none.
    pub fn chains(&self) -> Vec<(Chain, u64)> {
        let starts = self.manifest.base.as_ref().map_or(&[][..], |base| &base.segments);
        let chains =
            Part::all(starts.len()).map(|part| Chain::new(&self.store, &self.manifest.cluster, part));
        chains.zip(starts.iter().copied()).collect()
    }

    /// Reads only a few headers, so a segment in between may still be damaged.
    pub async fn reach(&self) -> Result<Reach> {
        let from = self.manifest.base.as_ref().map_or(Time::END, |base| base.from);
        let mut reach = Reach { times: from..=from, ends: Vec::new(), is_current: true, damage: None };
        for ((chain, start), &known) in self.chains().into_iter().zip(&self.known_segments) {
            let last = match chain.last_number(known).await? {
                None => chain.last_number(start).await?,
                last => last,
            };
            let (mut number, mut end) = (last.unwrap_or(start), Header::default());
            while number >= start.max(1) {
                let header = chain.header(number).await;
                match header.and_then(|it| it.with_context(|| format!("{} is missing", chain.name(number)))) {
                    Ok(header) if header.unbroken_since <= start => {
                        end = header;
                        break;
                    }
                    Ok(header) => number = header.unbroken_since - 1,
                    Err(error) if error.is::<object_store::Error>() => return Err(error),
                    Err(error) => (number, reach.damage) = (number - 1, Some(error)),
                }
                reach.is_current = false;
            }
            reach.ends.push(end);
        }
        reach.times = from..=reach.ends.iter().map(|end| end.covered).min().unwrap_or_default();
        Ok(reach)
    }
}

/// Reads these segments in order, and checks that each follows the one before it.
pub fn segments(chain: &Chain, numbers: RangeInclusive<u64>) -> impl Stream<Item = Result<(Header, Body)>> {
    let mut previous = None;
    let reads = stream::iter(numbers).map(|number| chain.read(number)).buffered(CONCURRENT_READS);
    reads.map(move |read| {
        let before = previous.take();
        let (header, body) = read??;
        previous = Some(header.checksum);
        let follows = header.number == header.unbroken_since || before.is_none_or(|it| it == header.previous);
        ensure!(follows, "{} does not follow the segment before it", chain.name(header.number));
        Ok((header, body))
    })
}

impl<'s> NewFull<'s> {
    /// `began` puts the backups in order.
    pub fn new(store: &'s Store, began: Time) -> NewFull<'s> {
        let time = began.to_string().replace(['-', ':'], "");
        NewFull {
            store,
            folder: format!("{FULL}/{time}-{:08x}/", rand::random::<u32>()),
            checksums: Mutex::default(),
        }
    }

    pub fn create_rows(&self, shard: Shard) -> Upload {
        self.store.upload(&format!("{}{}", self.folder, folder::rows_name(shard)))
    }

    pub async fn finish_rows(&self, shard: Shard, upload: Upload) -> Result<()> {
        let hash = upload.finish().await?;
        self.checksums.lock().expect("nothing panics with it").insert(folder::rows_name(shard), hash);
        Ok(())
    }

    /// Writes the manifest and the checksums. Only then is the backup complete.
    pub async fn finish(&self, manifest: &Manifest) -> Result<()> {
        let text = serde_json::to_vec_pretty(manifest)?;
        let mut hashes = std::mem::take(&mut *self.checksums.lock().expect("nothing panics with it"));
        hashes.insert(MANIFEST.into(), format!("{:x}", Sha256::digest(&text)));
        let lines: String =
            folder::names(manifest).map(|name| folder::checksum_line(&hashes[&name], &name)).collect();
        self.store.write(&format!("{}{MANIFEST}", self.folder), text).await?;
        self.store.write(&format!("{}{CHECKSUMS}", self.folder), lines.into()).await
    }

    /// Deletes what a failed backup has written, as far as the store allows. [Retention](super::retention) does the rest.
    pub async fn discard(self) {
        _ = delete_full(self.store, &self.folder).await;
    }
}

/// Makes a full backup incomplete, so that no reader chooses it while the files that it needs are deleted.
pub async fn withdraw_full(store: &Store, folder: &str) -> Result<()> {
    store.delete(vec![format!("{folder}{CHECKSUMS}").into()]).await
}

pub async fn delete_full(store: &Store, folder: &str) -> Result<()> {
    withdraw_full(store, folder).await?;
    store.delete(store.files(folder, "").await?.into_iter().map(|file| file.location).collect()).await
}
