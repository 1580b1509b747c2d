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
}

/// How far the changes after a full backup reach.
pub struct Reach {
    /// The times to which it can be restored. It is empty if there is none yet.
    pub times: RangeInclusive<Time>,
    /// For each part, the last segment before the next gap.
    pub ends: Vec<Header>,
    /// No gap has followed.
    pub is_current: bool,
}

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
    Ok(read.into_iter().flatten().collect())
}

/// As [`fulls`], without those that are damaged.
pub async fn intact_fulls(store: &Store) -> Result<Vec<Full>> {
    Ok(fulls(store).await?.into_iter().filter_map(|(_, full)| full.ok()).collect())
}

/// A number from which the part's newest segment can be looked for.
pub fn known_segment(fulls: &[Full], part: Part) -> u64 {
    let starts = fulls.iter().filter_map(|full| Some(&full.manifest.base.as_ref()?.segments));
    starts
        .filter(|it| it.len() == usize::from(part.count))
        .map(|it| it[usize::from(part.index)])
        .max()
        .unwrap_or(0)
}

/// Finds the newest full backup that can be restored to `time`, or to the latest time of all.
pub async fn choose(store: &Store, time: Option<Time>) -> Result<(Full, Reach)> {
    let mut covered = Vec::new();
    for (folder, full) in fulls(store).await?.into_iter().rev() {
        let full = full.with_context(|| format!("{folder} is damaged or partial"))?;
        if full.manifest.base.as_ref().zip(time).is_some_and(|(base, time)| time < base.from) {
            covered.extend(full.reach().await.ok().map(|reach| reach.times));
            continue;
        }
        let reach = full.reach().await.context("the backup is damaged or partial")?;
        let is_wanted = match time {
            Some(time) => reach.times.contains(&time),
            None => !reach.times.is_empty() || full.manifest.base.is_none(),
        };
        if is_wanted && time.is_none() && full.manifest.base.is_none() {
            return later_than(store, full, reach).await;
        } else if is_wanted {
            return Ok((full, reach));
        }
        covered.push(reach.times);
    }
    let covered: Vec<_> =
        merged(covered).iter().map(|it| format!("{} to {}", it.start(), it.end())).collect();
    match time {
        Some(time) if covered.is_empty() => bail!("{time} is not covered, nor is any other time"),
        Some(time) => bail!("{time} is not covered; the backup covers {}", covered.join(", and ")),
        None => bail!("there is no complete backup: it is missing, damaged or partial"),
    }
}

/// A continuous backup may have gone on beside a single one.
async fn later_than(store: &Store, single: Full, its_reach: Reach) -> Result<(Full, Reach)> {
    for full in intact_fulls(store).await?.into_iter().rev() {
        let reach = full.reach().await?;
        if !reach.times.is_empty() && reach.times.end().0 / 1_000_000 > single.manifest.began {
            return Ok((full, reach));
        }
    }
    Ok((single, its_reach))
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
        let (mut ends, mut is_current) = (Vec::new(), true);
        for (chain, start) in self.chains() {
            let mut number = chain.last_number(start).await?.unwrap_or(start);
            loop {
                let header = chain.header(number).await?;
                let header = header.with_context(|| format!("{} is missing", chain.name(number)))?;
                if header.unbroken_since <= start {
                    ends.push(header);
                    break;
                }
                (number, is_current) = (header.unbroken_since - 1, false);
            }
        }
        let to = ends.iter().map(|end| end.covered).min().unwrap_or_default();
        Ok(Reach { times: from..=to, ends, is_current })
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
