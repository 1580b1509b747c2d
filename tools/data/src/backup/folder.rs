//! A backup's folder: a file of rows for each shard, a manifest, and a file of checksums, which is written last.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use liana_client::Id;
use liana_model::volume::is_system_entry;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::time::Time;
use crate::cluster::Shard;
use crate::files::{OutputFile, ensure_still_at, lock_for_writing};
use crate::parallel;
use crate::row::Row;

pub const FORMAT: u32 = 1;
/// The format of a backup of a cluster in format 11 or later. An earlier program would take a TTL for data, and would not skip
/// all the ids that such a cluster, or one restored from it, may have handed out.
pub const FORMAT_OF_FLEET: u32 = 2;
/// The format of a full backup that has a [`Base`]. An earlier program would restore it without its changes, and tear blocks.
pub const FORMAT_WITH_BASE: u32 = 3;
pub const MANIFEST: &str = "manifest.json";
/// This file has the format that `sha256sum --check` reads.
pub const CHECKSUMS: &str = "SHA256SUMS";
/// The name of an unfinished backup's [note](super::resume). In an archive, a number follows it.
pub const NOTE: &str = "resume";

/// Each link type, with its inverse.
pub type LinkTypes = BTreeMap<String, Option<String>>;

/// The description of a backup, in `manifest.json`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    pub format: u32,
    pub cluster: String,
    /// When the backup began, in Unix seconds. It includes every write that was acknowledged before then.
    pub began: u64,
    /// The same to the microsecond. Older backups lack it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub began_exactly: Option<Time>,
    /// The newest segment of each chain in the place when the backup began, by the chain's folder. It tells without a clock
    /// which changes are older. Older backups lack it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub after: BTreeMap<String, u64>,
    pub shards: Shard,
    pub link_types: LinkTypes,
    /// The highest id that `OBJ.ADD` had allocated.
    pub last_id: Id,
    pub objects: u64,
    /// The number of links. A link and its inverse count as one.
    pub links: u64,
    /// Whether any object expires. Older backups do not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub has_ttls: Option<bool>,
    /// Its writer follows the checksums with a mark, as every one that writes to an [archive](super::archive) now does.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_marked_complete: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base: Option<Base>,
}

/// What joins a continuous backup's full backup to the changes after it. Such a backup has only the shards' views, and the
/// changes complete the blocks that those have in part.
#[derive(Clone, Serialize, Deserialize)]
pub struct Base {
    /// The earliest time to which it can be restored.
    pub from: Time,
    /// For each shard, the last log index that its view has.
    pub views: Vec<u64>,
    /// For each part, a checkpoint from before the views were opened.
    pub segments: Vec<u64>,
    /// By shard.
    pub rows: Vec<SavedRows>,
    /// Every chain has a record of its [end](super::ends). The program of format 11 kept none.
    #[serde(default)]
    pub has_ends: bool,
}

/// What one shard's file holds.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct SavedRows {
    pub objects: u64,
    pub links: u64,
    pub has_ttls: bool,
}

impl SavedRows {
    pub fn count(&mut self, row: &Row) {
        *if matches!(row, Row::Object { .. }) { &mut self.objects } else { &mut self.links } += 1;
        self.has_ttls |= matches!(row, Row::Object { ttl: Some(_), .. });
    }
}

impl Manifest {
    pub fn parse(text: &[u8]) -> Result<Manifest> {
        let manifest: serde_json::Value = serde_json::from_slice(text)?;
        let is_known = (FORMAT..=FORMAT_WITH_BASE).any(|format| manifest["format"] == format);
        ensure!(
            is_known,
            "its format is {}, and this program reads {FORMAT} to {FORMAT_WITH_BASE}",
            manifest["format"]
        );
        Ok(serde_json::from_value(manifest)?)
    }

    /// The time of the earliest state that the backup can restore.
    pub fn start(&self) -> Time {
        let began = self.began_exactly.unwrap_or(Time(self.began.saturating_mul(1_000_000)));
        self.base.as_ref().map_or(began, |base| base.from)
    }

    /// The contents of its own file and of [`CHECKSUMS`]. `hashes` is by shard.
    pub fn text_and_checksums(&self, hashes: &[String]) -> Result<(Vec<u8>, String)> {
        ensure!(hashes.len() == usize::from(self.shards), "some shard has not been copied");
        let text = serde_json::to_vec_pretty(self)?;
        let own = format!("{:x}", Sha256::digest(&text));
        let lines =
            [&own].into_iter().chain(hashes).zip(names(self)).map(|(hash, name)| checksum_line(hash, &name));
        Ok((text, lines.collect()))
    }

    /// Sets the totals from what each shard's file holds, and raises the format to what they need.
    pub fn with_rows(self, rows: &[SavedRows]) -> Manifest {
        let has_ttls = rows.iter().any(|it| it.has_ttls);
        let plain = if has_ttls { FORMAT_OF_FLEET } else { self.format.min(FORMAT_OF_FLEET) };
        Manifest {
            format: if self.base.is_some() { FORMAT_WITH_BASE } else { plain },
            objects: rows.iter().map(|it| it.objects).sum(),
            links: rows.iter().map(|it| it.links).sum(),
            has_ttls: Some(has_ttls),
            ..self
        }
    }
}

pub struct BackupFolder(pub PathBuf);

/// A folder into which a backup is being written. No other backup can use it meanwhile.
pub struct LockedFolder<'f> {
    folder: &'f BackupFolder,
    lock: File,
}

impl BackupFolder {
    /// Locks the folder for a new backup. It must be missing, be empty, or hold only the files of an interrupted backup.
    pub fn prepare(&self) -> Result<LockedFolder<'_>> {
        let shown = self.0.display();
        fs::DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&self.0)
            .with_context(|| format!("cannot make the folder {shown}"))?;
        // A node locks its data folder too, so a folder that is not for backups is refused before it is locked.
        self.unfinished_files()?;
        let lock = File::open(&self.0)?;
        lock_for_writing(&lock).with_context(|| format!("cannot use {shown}"))?;
        self.unfinished_files()?;
        Ok(LockedFolder { folder: self, lock })
    }

    /// Fails if the folder holds anything but the files of an unfinished backup.
    fn unfinished_files(&self) -> Result<Vec<PathBuf>> {
        let shown = self.0.display();
        ensure!(!self.0.join(CHECKSUMS).exists(), "{shown} already holds a backup; choose another folder");
        let files = self.files()?;
        if let Some(file) = files.iter().find(|file| !is_from_interrupted_backup(file)) {
            bail!("{} is not part of a backup; choose an empty folder", file.display());
        }
        Ok(files)
    }

    fn files(&self) -> Result<Vec<PathBuf>> {
        let entries = fs::read_dir(&self.0)?.collect::<Result<Vec<_>, _>>()?;
        let ours = entries.iter().filter(|entry| !is_system_entry(&entry.file_name().to_string_lossy()));
        Ok(ours.map(fs::DirEntry::path).collect())
    }

    pub fn rows_path(&self, shard: Shard) -> PathBuf {
        self.0.join(rows_name(shard))
    }

    pub fn bytes(&self) -> u64 {
        let files = self.files().into_iter().flatten();
        files.filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum()
    }

    /// Verifies every file's checksum. Returns the manifest.
    pub fn verify(&self, bar: &ProgressBar) -> Result<Manifest> {
        let sums =
            fs::read(self.0.join(CHECKSUMS)).with_context(|| format!("cannot read its {CHECKSUMS}"))?;
        let lines = Vec::from_iter(sums.split_inclusive(|&byte| byte == b'\n'));
        let check = |line: usize, name: &str| {
            let is_intact = lines.get(line) == Some(&checksum_line(&self.hash(name, bar)?, name).as_bytes());
            ensure!(is_intact, "{name} does not match {CHECKSUMS}");
            Ok(())
        };
        check(0, MANIFEST)?;
        let manifest = Manifest::parse(&fs::read(self.0.join(MANIFEST))?)?;
        let check_rows = |shard, _: &_| check(1 + usize::from(shard), &rows_name(shard));
        parallel::map_shards(manifest.shards, parallel::cores(), check_rows)?;
        ensure!(lines.len() == 1 + usize::from(manifest.shards), "{CHECKSUMS} has extra lines");
        Ok(manifest)
    }

    fn hash(&self, name: &str, bar: &ProgressBar) -> Result<String> {
        let mut hash = Sha256::new();
        let read =
            File::open(self.0.join(name)).and_then(|file| std::io::copy(&mut bar.wrap_read(file), &mut hash));
        read.with_context(|| format!("cannot read {name}"))?;
        Ok(format!("{:x}", hash.finalize()))
    }
}

impl LockedFolder<'_> {
    pub fn create_rows(&self, shard: Shard) -> Result<BufWriter<OutputFile>> {
        self.create(&rows_name(shard))
    }

    /// The SHA-256 of the shard's file, as it is on the disk.
    pub fn hash_rows(&self, shard: Shard) -> Result<String> {
        self.folder.hash(&rows_name(shard), &ProgressBar::hidden())
    }

    /// Deletes what an interrupted backup has left.
    pub fn clear(&self) -> Result<()> {
        ensure_still_at(&self.lock, &self.folder.0)?;
        Ok(self.folder.unfinished_files()?.iter().try_for_each(fs::remove_file)?)
    }

    pub fn read_note(&self) -> Option<Vec<u8>> {
        fs::read(self.folder.0.join(NOTE)).ok()
    }

    pub fn write_note(&self, note: &[u8]) -> Result<()> {
        self.save(NOTE, note)
    }

    /// Writes the manifest and the checksums. Only then is the folder a complete backup. `hashes` is by shard.
    pub fn finish(&self, manifest: &Manifest, hashes: &[String]) -> Result<()> {
        let (text, checksums) = manifest.text_and_checksums(hashes)?;
        self.save(MANIFEST, &text)?;
        let mut missing: BTreeSet<_> = names(manifest).map(|name| self.folder.0.join(name)).collect();
        for file in self.folder.unfinished_files()?.into_iter().filter(|file| !missing.remove(file)) {
            fs::remove_file(file)?;
        }
        if let Some(file) = missing.first() {
            bail!("{} has been deleted meanwhile", file.display());
        }
        self.save(CHECKSUMS, checksums.as_bytes())
    }

    fn save(&self, name: &str, contents: &[u8]) -> Result<()> {
        let mut output = self.create(name)?;
        output.write_all(contents)?;
        Ok(OutputFile::finish(output)?)
    }

    fn create(&self, name: &str) -> Result<BufWriter<OutputFile>> {
        ensure_still_at(&self.lock, &self.folder.0)?;
        Ok(OutputFile::create(&self.folder.0.join(name))?)
    }
}

pub fn checksum_line(hash: &str, name: &str) -> String {
    format!("{hash}  {name}\n")
}

pub fn rows_name(shard: Shard) -> String {
    format!("shard-{shard}.jsonl.gz")
}

pub fn names(manifest: &Manifest) -> impl Iterator<Item = String> {
    std::iter::once(MANIFEST.into()).chain((0..manifest.shards).map(rows_name))
}

fn is_from_interrupted_backup(file: &Path) -> bool {
    let name = file.file_name().unwrap_or_default().to_string_lossy();
    let name = name.trim_end_matches(OutputFile::PARTIAL_SUFFIX);
    let shard = name.trim_matches(|c: char| !c.is_ascii_digit()).parse();
    // `manifest.json` is a common name, so the file is taken for a backup's only if a file of rows is beside it.
    let is_manifest = name == MANIFEST && file.with_file_name(rows_name(0)).exists();
    is_manifest || [CHECKSUMS, NOTE].contains(&name) || shard.is_ok_and(|shard| name == rows_name(shard))
}
