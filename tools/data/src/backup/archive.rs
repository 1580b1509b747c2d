//! A place that holds several full backups of one cluster, and the changes between them.
//!
//! ```text
//!   cluster-ID                          an empty file, which keeps other clusters' backups out
//!   full/TIME-RANDOM/shard-N.jsonl.gz   a full backup, which is complete once it has SHA256SUMS
//!   full/TIME-RANDOM/COMPLETE           an empty file, which exists only while SHA256SUMS should
//!   full/TIME-RANDOM/resume-N           how far an unfinished full backup has come
//!   changes/full-TIME-RANDOM.end        the same, outside the folder, so that the loss of the whole backup shows
//!   changes/1-of-4/000000000123         a segment of the chain of the first of four processes
//!   changes/1-of-4.end                  the number of that chain's newest segment; a bucket has notes in `1-of-4.ends/` instead
//! ```
//!
//! No other file is ever replaced, and no two full backups have one name.

use std::collections::{BTreeSet, HashSet};
use std::io::Write;
use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use chrono::NaiveDateTime;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use liana_model::volume::is_system_entry;
use sha2::{Digest, Sha256};

use super::folder::{self, CHECKSUMS, MANIFEST, Manifest, NOTE};
use super::place::{LABEL, Place, Store, Upload, is_outage, patiently};
use super::segment::{Body, Chain, Header, Part};
use super::time::Time;
use crate::cluster::Shard;

pub const FULL: &str = "full";
const COMPLETE: &str = "COMPLETE";
/// Begins the file that stands in the place of the manifest while a successor deletes the folder.
const SUCCEEDED: &str = "succeeded by ";
pub const CONCURRENT_READS: usize = 8;

/// A complete full backup.
pub struct Full {
    store: Store,
    /// It ends with a slash, unless the backup is the whole place.
    pub folder: String,
    pub manifest: Manifest,
    /// The text of its `SHA256SUMS`.
    checksums: String,
    /// A file of rows that the place lacks.
    pub missing_file: Option<String>,
}

#[derive(Debug, thiserror::Error)]
#[error("the backup is damaged or partial")]
pub struct Damaged;

/// A full backup that is being written.
pub struct NewFull<'s> {
    store: &'s Store,
    folder: String,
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

/// The folders of the full backups, complete or not, oldest first. Those that have vanished are included, unless all complete ones
/// are later: the oldest may be deleted by other means, and so may any single backup but the newest.
pub async fn full_folders(store: &Store) -> Result<Vec<String>> {
    let beside_chains = store.entries(Chain::FOLDER).await?;
    let folder_of = |name: &str| Some(format!("{FULL}/{name}/")).filter(|it| time_in_name(it).is_some());
    let mut folders =
        BTreeSet::from_iter(store.folders(FULL).await?.iter().filter_map(|name| folder_of(name)));
    let marked =
        beside_chains.iter().filter_map(|name| folder_of(name.strip_prefix("full-")?.strip_suffix(".end")?));
    let marked = Vec::from_iter(marked);
    let has_chains = beside_chains.iter().any(|name| name.contains("-of-"));
    let mut first = marked.last().filter(|_| !has_chains).cloned();
    if has_chains && marked.iter().any(|folder| !folders.contains(folder)) {
        for folder in &folders {
            if store.exists(&format!("{folder}{CHECKSUMS}")).await? {
                first = Some(folder.clone());
                break;
            }
        }
    }
    folders.extend(marked.into_iter().filter(|folder| Some(folder) >= first.as_ref()));
    Ok(folders.into_iter().collect())
}

/// The empty files which say that the backup has been completed, in the order in which they are written. They follow the checksums,
/// and are deleted before them. So they tell a loss from a backup that is being taken or deleted.
fn marks(folder: &str) -> [String; 2] {
    let outside = format!("{}/{}.end", Chain::FOLDER, folder.trim_end_matches('/').replace('/', "-"));
    [format!("{folder}{COMPLETE}"), outside]
}

/// Takes the name of the folder's manifest, unless it has other contents. That decides between finishing and discarding a backup.
async fn claim_manifest(store: &Store, folder: &str, contents: &[u8]) -> Result<bool> {
    let name = format!("{folder}{MANIFEST}");
    Ok(store.create(&name, contents.into()).await?
        || store.read(&name).await?.is_some_and(|it| it == contents))
}

/// Returns `None` for a folder that no backup has named.
fn time_in_name(folder: &str) -> Option<Time> {
    let (time, _) =
        NaiveDateTime::parse_and_remainder(folder.strip_prefix(FULL)?, "/%Y%m%dT%H%M%S%.6fZ-").ok()?;
    time.and_utc().timestamp_micros().try_into().ok().map(Time)
}

/// The highest number that the chain in this folder is known to have had.
pub fn known_segment(fulls: &[Arc<Full>], folder: &str) -> u64 {
    let starts = fulls.iter().flat_map(|full| full.chains()).filter(|(chain, _)| chain.folder == folder);
    let seen = fulls.iter().filter_map(|full| full.manifest.after.get(folder).copied());
    starts.map(|(_, start)| start).chain(seen).max().unwrap_or(0)
}

async fn missing_file(store: &Store, folder: &str, manifest: &Manifest) -> Result<Option<String>> {
    let present: HashSet<_> = store.entries(folder).await?.into_iter().collect();
    Ok(folder::names(manifest).find(|name| !present.contains(name)).map(|name| format!("{folder}{name}")))
}

/// Says that the backup is at fault, unless it is the way to the store or the room for the copy.
pub fn damaged(error: anyhow::Error) -> anyhow::Error {
    let needs_no_label = error.is::<Damaged>() || is_outage(&error) || error.is::<std::io::Error>();
    if needs_no_label { error } else { error.context(Damaged) }
}

impl Full {
    /// Returns `None` if the backup is not complete, and an inner error if it is damaged.
    pub async fn read(store: &Store, folder: &str) -> Result<Option<Result<Full>>> {
        let Some(checksums) = store.read_unless_damaged(&format!("{folder}{CHECKSUMS}")).await?.transpose()
        else {
            for mark in marks(folder).iter() {
                // A writer may have finished since, so the checksums are looked for again after the mark.
                if store.exists(mark).await? && !store.exists(&format!("{folder}{CHECKSUMS}")).await? {
                    let is_gone = store.entries(folder).await?.is_empty();
                    return Ok(Some(Err(match is_gone {
                        true => anyhow!("{folder} has vanished (if that was meant, delete {mark} too)"),
                        false => anyhow!("{folder} has lost its {CHECKSUMS}"),
                    })));
                }
            }
            return Ok(None);
        };
        let manifest = store.read_unless_damaged(&format!("{folder}{MANIFEST}")).await?;
        let (checksums, manifest) = match (checksums, manifest) {
            (Ok(checksums), Ok(manifest)) => (checksums, manifest.unwrap_or_default()),
            (Err(damage), _) | (_, Err(damage)) => return Ok(Some(Err(damage))),
        };
        let checksums = String::from_utf8_lossy(&checksums).into_owned();
        let parse = || {
            let first = folder::checksum_line(&format!("{:x}", Sha256::digest(&manifest)), MANIFEST);
            ensure!(checksums.starts_with(&first), "{MANIFEST} does not match {CHECKSUMS}");
            let manifest = Manifest::parse(&manifest)?;
            let is_whole = checksums.lines().count() == 1 + usize::from(manifest.shards);
            ensure!(is_whole, "{CHECKSUMS} does not have a line for each file");
            Ok(manifest)
        };
        let manifest = match parse().with_context(|| format!("{folder}{MANIFEST}")) {
            Ok(manifest) => manifest,
            // Retention may have come between the two reads.
            Err(damage) => {
                return Ok(store.exists(&format!("{folder}{CHECKSUMS}")).await?.then_some(Err(damage)));
            }
        };
        let missing_file = missing_file(store, folder, &manifest).await?;
        Ok(Some(Ok(Full { store: store.clone(), folder: folder.into(), manifest, checksums, missing_file })))
    }

    /// Adds the marks that a killed writer has left out. Only the process that deletes backups may do so.
    pub async fn mark_complete(&self) -> Result<()> {
        for mark in marks(&self.folder) {
            if !self.store.exists(&mark).await? && !self.is_withdrawn().await? {
                self.store.write(&mark, Vec::new()).await?;
            }
        }
        Ok(())
    }

    /// Whether it has been [withdrawn](withdraw_full) since it was read.
    pub async fn is_withdrawn(&self) -> Result<bool> {
        Ok(!self.store.exists(&format!("{}{CHECKSUMS}", self.folder)).await?)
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
    /// Names put the backups in order. So the name has a later time than any other, even if `began` is not.
    pub async fn new(store: &'s Store, began: Time) -> Result<NewFull<'s>> {
        let others = full_folders(store).await?;
        let time = others
            .iter()
            .filter_map(|it| time_in_name(it))
            .map(|it| it.plus_millis(1))
            .fold(began, Time::max);
        Ok(NewFull::at(store, time))
    }

    /// The successor of an interrupted backup takes that one's place in the order. It needs a folder of its own, since the other's
    /// writer may only have been paused.
    pub fn succeeding(store: &'s Store, folder: &str) -> NewFull<'s> {
        NewFull::at(store, time_in_name(folder).expect("it is the folder of a full backup"))
    }

    fn at(store: &'s Store, time: Time) -> NewFull<'s> {
        let time = time.to_string().replace(['-', ':'], "");
        NewFull { store, folder: format!("{FULL}/{time}-{:08x}/", rand::random::<u32>()) }
    }

    pub fn create_rows(&self, shard: Shard) -> Upload {
        self.store.upload(&format!("{}{}", self.folder, folder::rows_name(shard)))
    }

    /// Takes over a predecessor's file. Fails unless that still has this SHA-256.
    pub async fn copy_rows(&self, shard: Shard, from_folder: &str, hash: &str) -> Result<()> {
        let name = folder::rows_name(shard);
        let from = format!("{from_folder}{name}");
        ensure!(self.store.download(&from, std::io::sink()).await? == hash, "{from} is damaged");
        self.store.copy(&from, &format!("{}{name}", self.folder)).await
    }

    /// Writes the note with this number, and deletes the one before it.
    pub async fn write_note(&self, number: u64, note: Vec<u8>) -> Result<()> {
        let name = |number| format!("{}{NOTE}-{number:09}", self.folder);
        self.store.write(&name(number), note).await?;
        // A writer may lack the right to delete, and must not take that for a reason to write again.
        _ = self.store.delete(Vec::from_iter(number.checked_sub(1).map(|before| name(before).into()))).await;
        Ok(())
    }

    /// Writes the manifest and the checksums. Only then is the backup complete. `hashes` is by shard.
    pub async fn finish(&self, manifest: &Manifest, hashes: &[String]) -> Result<()> {
        let (text, checksums) = manifest.text_and_checksums(hashes)?;
        let is_own = patiently(|| claim_manifest(self.store, &self.folder, &text)).await?;
        ensure!(is_own, "another process has taken the backup over");
        // Retention takes a backup that has been paused for long enough for an abandoned one.
        if let Some(name) = patiently(|| missing_file(self.store, &self.folder, manifest)).await? {
            bail!("{name} has been deleted meanwhile");
        }
        let name = format!("{}{CHECKSUMS}", self.folder);
        patiently(|| self.store.write(&name, checksums.clone().into())).await?;
        for mark in marks(&self.folder) {
            patiently(|| self.store.write(&mark, Vec::new())).await?;
        }
        // A writer may lack the right to delete, and a note that stays does no harm.
        let notes = notes(self.store, &self.folder).await.unwrap_or_default();
        _ = self.store.delete(notes.into_iter().map(Into::into).collect()).await;
        Ok(())
    }

    /// Deletes the interrupted backups that this complete one has [succeeded](NewFull::succeeding), as far as the store allows. One whose
    /// writer has gone on to its manifest stays, since that writer may report success.
    pub async fn discard_predecessors(&self) {
        let claim = format!("{SUCCEEDED}{}", self.folder);
        let discard = async |folder: &str| {
            let manifest = format!("{folder}{MANIFEST}");
            if !self.store.exists(&manifest).await?
                && claim_manifest(self.store, folder, claim.as_bytes()).await?
            {
                // A writer that gets the name afterwards finds that its rows are gone.
                let files = self.store.files(folder, "").await?.into_iter().map(|file| file.location);
                self.store.delete(files.filter(|it| it.as_ref() != manifest).collect()).await?;
                self.store.delete(vec![manifest.into()]).await?;
                self.store.delete_unfinished_in(folder)?;
            }
            anyhow::Ok(())
        };
        for folder in self.siblings().await {
            _ = discard(&folder).await;
        }
    }

    /// The manifest of a complete backup that has succeeded this one, or that this one was to succeed. It has the same rows.
    pub async fn finished_by_another(&self, began: Time) -> Option<Manifest> {
        for folder in self.siblings().await {
            if let Ok(Some(Ok(Full { manifest, missing_file: None, .. }))) =
                Full::read(self.store, &folder).await
                && manifest.began_exactly == Some(began)
            {
                return Some(manifest);
            }
        }
        None
    }

    /// The other folders that have this one's place in the order.
    async fn siblings(&self) -> impl Iterator<Item = String> {
        let folders = full_folders(self.store).await.unwrap_or_default().into_iter();
        folders.filter(|it| *it != self.folder && time_in_name(it) == time_in_name(&self.folder))
    }

    /// Deletes what a failed backup has written, as far as the store allows. [Retention](super::retention) does the rest.
    pub async fn discard(&self) {
        _ = delete_full(self.store, &self.folder).await;
    }
}

/// The newest note of each unfinished backup that is later than every finished one, with its folder.
pub async fn unfinished_notes(store: &Store) -> Result<Vec<(String, Bytes)>> {
    let (mut found, mut finished) = (Vec::new(), None);
    for folder in full_folders(store).await?.into_iter().rev() {
        if time_in_name(&folder) < finished {
            break;
        } else if store.exists(&format!("{folder}{MANIFEST}")).await? {
            finished = time_in_name(&folder);
        } else if let Some(name) = notes(store, &folder).await?.pop() {
            found.extend(store.read_unless_damaged(&name).await?.ok().flatten().map(|note| (folder, note)));
        }
    }
    found.retain(|(folder, _)| time_in_name(folder) > finished);
    Ok(found)
}

async fn notes(store: &Store, folder: &str) -> Result<Vec<String>> {
    let names = store.entries(folder).await?.into_iter().filter(|name| name.starts_with(NOTE));
    Ok(names.map(|name| format!("{folder}{name}")).collect())
}

/// Makes a full backup incomplete, so that no reader chooses it while the files that it needs are deleted.
pub async fn withdraw_full(store: &Store, folder: &str) -> Result<()> {
    let files = [CHECKSUMS, MANIFEST].map(|name| format!("{folder}{name}"));
    for name in marks(folder).into_iter().rev().chain(files) {
        store.delete(vec![name.as_str().into()]).await?;
        store.sync_deletes(name.rsplit_once('/').map_or("", |(folder, _)| folder))?;
    }
    Ok(())
}

/// Whether the folder has no checksums, and a manifest from a release that marked no backup as complete. That release left the
/// same files if it was killed while it finished or deleted the backup.
pub async fn may_have_lost_checksums(store: &Store, folder: &str) -> Result<bool> {
    if store.exists(&format!("{folder}{CHECKSUMS}")).await? {
        return Ok(false);
    }
    let manifest = store.read_unless_damaged(&format!("{folder}{MANIFEST}")).await?.transpose();
    let is_marked = |text: Bytes| {
        text.starts_with(SUCCEEDED.as_bytes()) || Manifest::parse(&text).is_ok_and(|it| it.is_marked_complete)
    };
    Ok(manifest.is_some_and(|text| !text.is_ok_and(is_marked)))
}

pub async fn delete_full(store: &Store, folder: &str) -> Result<()> {
    withdraw_full(store, folder).await?;
    store.delete(store.files(folder, "").await?.into_iter().map(|file| file.location).collect()).await
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::future::try_join_all;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const MANIFEST_TEXT: &str = r#"{"format": 2, "cluster": "c", "began": 1, "began_exactly": 1000000, "shards": 1,
        "link_types": {}, "last_id": 0, "objects": 0, "links": 0, "is_marked_complete": true}"#;

    /// Returns whether the first process has finished its own backup.
    async fn finish_beside_successor(seed: u64) -> Result<bool> {
        let (store, mut random) = (Store::in_memory(), StdRng::seed_from_u64(seed));
        let (stores, manifest) =
            ([(); 2].map(|()| store.with_delays(&mut random)), Manifest::parse(MANIFEST_TEXT.as_bytes())?);
        let first = NewFull::new(&stores[0], manifest.start()).await?;
        let hashes = [first.create_rows(0).finish().await?];
        let second = NewFull::succeeding(&stores[1], &first.folder);
        second.copy_rows(0, &first.folder, &hashes[0]).await?;
        second.finish(&manifest, &hashes).await?;
        let finish = async {
            tokio::time::sleep(Duration::from_millis(random.random_range(0..80))).await;
            first.finish(&manifest, &hashes).await.is_ok()
        };
        let (has_finished, ()) = tokio::join!(finish, second.discard_predecessors());
        if !has_finished {
            first.discard().await;
            assert!(first.finished_by_another(manifest.start()).await.is_some());
        }
        let folders = full_folders(&store).await?;
        assert_eq!(folders.len(), 1 + usize::from(has_finished), "seed {seed}");
        for folder in folders {
            let full = Full::read(&store, &folder).await?.context("it is unfinished")??;
            full.download(|_| Ok(std::io::sink())).await?;
        }
        Ok(has_finished)
    }

    #[test]
    fn a_note_counts_although_the_one_before_it_cannot_be_deleted() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let store = Place::Folder(folder.path().into()).open()?;
        let full = NewFull::at(&store, Time(0));
        std::fs::create_dir_all(folder.path().join(format!("{}{NOTE}-000000000", full.folder)))?;
        super::super::runtime()?.block_on(full.write_note(1, Vec::new()))
    }

    #[test]
    fn a_backup_that_finishes_while_its_successor_discards_it_is_whole_or_gone() -> Result<()> {
        let outcomes =
            super::super::runtime()?.block_on(try_join_all((0..500).map(finish_beside_successor)))?;
        assert!(outcomes.contains(&true) && outcomes.contains(&false));
        Ok(())
    }
}
