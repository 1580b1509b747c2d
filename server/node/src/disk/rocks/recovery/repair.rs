//! Turns a damaged store that has a usable MANIFEST into a store that RocksDB can open and compact.
//!
//! 1. Collect the *suspect* tables: those that the inspection found missing or of the wrong size, and those that
//!    RocksDB's error message names.
//! 2. In a [staging folder](super::staging), hard-link every other table, and put a
//!    [patched](crate::disk::rocks::format::table) copy of each suspect. Leave out a table that cannot be patched.
//! 3. Add the intact start of the MANIFEST, with edits that delete the tables that were left out, and the intact
//!    start of the write-ahead log, with any batches that [its copy](crate::disk::log_tail) restores.
//! 4. Open the staging folder. If RocksDB finds another damaged table, add it to the suspects and return to step 2.
//!    If an unlisted table may have a missing one's rows, [salvage](super::salvage) that range.
//! 5. Record the lost key ranges, and any loss of synced batches, in the [damage rows](damage_rows).
//! 6. Keep the damaged originals, and swap the folders.
//!
//! The damage is recorded before the swap, so no crash can leave a patched store that does not know what it lacks.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::ops::Range;
use std::path::Path;

use liana_store::engine::{DiskError, RawKey, Result, Space, StoreDamage};

use super::inspect::{Loss, StoreContents};
use super::salvage::salvage_ranges;
use super::staging::{StagingFolder, keep_originals};
use crate::disk::data_folder::STORE;
use crate::disk::rocks::database::damage_rows;
use crate::disk::rocks::database::instance::{Instance, OpenMode};
use crate::disk::rocks::database::tuning::StoreMemory;
use crate::disk::rocks::database::unreadable::UnreadableRanges;
use crate::disk::rocks::errors::{io_failure, read_error_as_failure, tables_named};
use crate::disk::rocks::format::files::{
    self, CURRENT, StoreFiles, if_present, manifest_name, table_name, wal_name,
};
use crate::disk::rocks::format::manifest::TableMetadata;
use crate::disk::rocks::format::records;
use crate::disk::rocks::format::table::{TableFile, TableReader};
use crate::disk::rocks::keys::hex;
use crate::disk::scratch::ScratchFolder;

/// The inputs of one repair.
pub struct Repair<'a> {
    pub data: &'a Path,
    pub memory: &'a StoreMemory,
    pub contents: &'a StoreContents,
    /// What a running engine knows about earlier damage. At a start this is `None`, and the repair reads the [damage
    /// rows](damage_rows) from the repaired store instead.
    pub known: Option<KnownDamage<'a>>,
}

/// The contents of a running engine's damage rows.
pub struct KnownDamage<'a> {
    pub unreadable: &'a UnreadableRanges,
    pub reports: &'a [StoreDamage],
}

/// The result of a repair: the new store, which is already open.
pub struct Repaired {
    pub instance: Instance,
    pub unreadable: UnreadableRanges,
    /// The folder of the replaced store. Dropping this value deletes it.
    pub old_folder: ScratchFolder,
    /// False if the store had nothing worse than a torn end.
    pub was_damaged: bool,
}

/// A repaired store that is open, but has not yet replaced the original.
struct StagedStore<'a> {
    instance: Instance,
    folder: StagingFolder<'a>,
    unreadable: UnreadableRanges,
    loss: Option<Loss>,
    /// A sentence for the log about each table that has lost rows.
    findings: Vec<String>,
}

impl<'a> Repair<'a> {
    /// Repairs the store. `message` is RocksDB's error, if an error prompted the repair. Fails with
    /// [`DiskError::Damaged`] if RocksDB still rejects the store and no further table is to blame, or if a salvage
    /// could save rows that a repair would give up.
    pub fn run(&self, message: Option<&str>) -> Result<Repaired> {
        let moved = self.find_moved_tables()?;
        let mut suspects: BTreeSet<_> = self.contents.bad_tables.iter().copied().collect();
        if let Some(message) = message {
            self.add_suspects(&mut suspects, message)?;
        }
        loop {
            match self.stage(&suspects, &moved) {
                Err(DiskError::Damaged(message)) if self.add_suspects(&mut suspects, &message)? => {}
                staged => {
                    return self
                        .commit(staged.map_err(read_error_as_failure)?, &suspects)
                        .map_err(io_failure);
                }
            }
        }
    }

    /// Returns the missing tables whose rows may be in a table that the MANIFEST does not list, because a compaction was
    /// interrupted or its edit was lost. Any crash may leave other unlisted tables, which are unfinished or have other rows.
    fn find_moved_tables(&self) -> Result<Vec<&'a TableMetadata>> {
        let StoreContents { manifest, bad_tables, .. } = self.contents;
        let folder = &self.data.join(STORE);
        let present = StoreFiles::list(folder).map_err(io_failure)?.tables;
        let mut moved = Vec::new();
        for &missing in bad_tables.iter().filter(|number| !present.contains_key(number)) {
            let source = &manifest.tables[&missing];
            for (&number, &size) in
                present.iter().filter(|(number, _)| manifest.never_listed.contains(number))
            {
                if !TableReader::new(self.data)?
                    .may_hold_rows_of(TableFile { folder, number, size }, source)?
                {
                    continue;
                }
                if !self.may_salvage_part_of(source.space) {
                    let [missing, unlisted] = [missing, number].map(table_name);
                    return Err(DiskError::Damaged(format!(
                        "{missing} is missing, and its rows may be in {unlisted}, which the MANIFEST does not list"
                    )));
                }
                moved.push(source);
                break;
            }
        }
        Ok(moved)
    }

    /// A running engine cannot wait for that. A recovery lists the entries of a salvaged Raft log, but not those in an unreadable
    /// range. And if the space has no table left, there is no replica to spare.
    fn may_salvage_part_of(&self, space: Space) -> bool {
        let StoreContents { manifest, bad_tables, .. } = self.contents;
        self.known.is_none()
            && space != Space::Log
            && manifest
                .tables
                .iter()
                .any(|(number, table)| table.space == space && !bad_tables.contains(number))
    }

    /// Adds the tables that RocksDB's message names. If it names none, reads every table and adds those that are
    /// damaged. Returns whether any suspect is new.
    fn add_suspects(&self, suspects: &mut BTreeSet<u64>, message: &str) -> Result<bool> {
        let tables = &self.contents.manifest.tables;
        let before = suspects.len();
        suspects.extend(tables_named(message).filter(|number| tables.contains_key(number)));
        if tables_named(message).next().is_none() {
            let reader = TableReader::new(self.data)?;
            let folder = &self.data.join(STORE);
            for (&number, table) in tables {
                if reader.is_damaged(TableFile { folder, number, size: table.size })? {
                    suspects.insert(number);
                }
            }
        }
        Ok(suspects.len() > before)
    }

    /// Builds and opens the repaired store: steps 2 to 5 above.
    fn stage(&self, suspects: &BTreeSet<u64>, moved: &[&TableMetadata]) -> Result<StagedStore<'a>> {
        let folder = StagingFolder::create(self.data).map_err(io_failure)?;
        let mut lost = UnreadableRanges::default();
        let mut removed = Vec::new();
        let mut findings = Vec::new();
        for (&number, table) in &self.contents.manifest.tables {
            let name = table_name(number);
            if !suspects.contains(&number) {
                folder.link(&name).map_err(io_failure)?;
                continue;
            }
            let file = TableFile { folder: folder.path(), number, size: table.size };
            let ranges = match stage_patched_table(self.data, &folder, file, &table.keys) {
                Err(DiskError::Damaged(reason)) => {
                    findings.push(format!("{name} cannot be read at all ({reason})"));
                    removed.push(number);
                    vec![table.keys.clone()]
                }
                other => other?,
            };
            for range in ranges {
                let (space, start, end) = (table.space, hex(&range.start), hex(&range.end));
                findings.push(format!("{name} has lost the {space:?} rows from {start} to {end}"));
                lost.add(space, range);
            }
        }
        self.stage_logs(&folder, &removed).map_err(io_failure)?;
        if !lost.ranges().is_empty() {
            self.memory.renew_cache();
        }
        let mut instance = Instance::open(folder.path(), self.memory, OpenMode::Write)?;
        if !moved.is_empty() {
            // These rows stay unreadable like the rest of their range, unless a recovery accepts that they may be stale.
            salvage_ranges(self.data, self.memory, moved, &instance)?;
        }
        let (unreadable, loss) = self.record_damage(&instance, &lost)?;
        if !lost.ranges().is_empty() {
            // Reopen the store, which writes a new MANIFEST. In the old MANIFEST the table with the damage rows is
            // the last edit, and losing that edit would look like a harmless torn end.
            drop(instance);
            instance = Instance::open(folder.path(), self.memory, OpenMode::Write)?;
        }
        Ok(StagedStore { instance, folder, unreadable, loss, findings })
    }

    fn stage_logs(&self, folder: &StagingFolder, removed_tables: &[u64]) -> std::io::Result<()> {
        let StoreContents { manifest, manifest_number, wal, .. } = self.contents;
        let mut copy = folder.copy(&manifest_name(*manifest_number), manifest.length)?;
        copy.write_all(&manifest.encode_deletions(removed_tables))?;
        copy.sync_all()?;
        folder.write(CURRENT, files::current(*manifest_number).as_bytes())?;
        for &(number, length) in &wal.files {
            let name = wal_name(number);
            if fs::metadata(self.data.join(STORE).join(&name))?.len() == length {
                folder.link(&name)?;
            } else {
                // The copy needs no sync, because opening the store flushes its writes to tables.
                folder.copy(&name, length)?;
            }
        }
        if let Some(number) = wal.missing_end(manifest) {
            folder.write(&wal_name(number), &[])?;
        }
        if let Some(&(last, _)) = wal.files.last().filter(|_| !wal.restored.is_empty()) {
            let mut log = Vec::new();
            wal.restored.iter().for_each(|batch| records::append(&mut log, batch));
            folder.write(&wal_name(wal.missing_end(manifest).unwrap_or(last) + 1), &log)?;
        }
        Ok(())
    }

    /// Durably records the new damage together with the earlier damage. Returns all unreadable ranges, and any loss
    /// that affects the whole store.
    fn record_damage(
        &self,
        instance: &Instance,
        lost: &UnreadableRanges,
    ) -> Result<(UnreadableRanges, Option<Loss>)> {
        let mut loss = self.contents.loss.clone();
        let (mut unreadable, mut reports) = match &self.known {
            Some(known) => (known.unreadable.clone(), known.reports.to_vec()),
            None => (damage_rows::load(instance)?, Vec::new()),
        };
        if self.known.is_none() && damage_rows::any_lies_in(lost) {
            loss = Some(Loss {
                damage: StoreDamage::Salvaged,
                evidence: "its record of earlier damage cannot be read".into(),
            });
        }
        reports.extend(loss.as_ref().map(|loss| loss.damage));
        lost.ranges().iter().for_each(|(space, range)| unreadable.add(*space, range.clone()));
        if loss.is_some() || !lost.ranges().is_empty() {
            damage_rows::save(instance, &mut unreadable, &reports)?;
        }
        Ok((unreadable, loss))
    }

    /// Keeps the originals, swaps the folders, and logs what was lost.
    fn commit(&self, staged: StagedStore, suspects: &BTreeSet<u64>) -> std::io::Result<Repaired> {
        let StagedStore { instance, folder, unreadable, loss, mut findings } = staged;
        let files = StoreFiles::list(&self.data.join(STORE))?;
        // A log that has been flushed, but not yet deleted, may have the rows of the table that is lost.
        let flushed_logs = files.wals.range(..self.contents.manifest.partly_flushed_logs().start);
        let flushed_logs = flushed_logs.map(|(&number, _)| wal_name(number));
        // An unlisted table that cannot be opened may be all that is left of a missing one.
        let unlisted =
            self.contents.manifest.never_listed.iter().filter(|_| !self.contents.bad_tables.is_empty());
        let originals = match &loss {
            Some(_) => files.names(),
            None if findings.is_empty() => Vec::new(),
            None => suspects.iter().chain(unlisted).copied().map(table_name).chain(flushed_logs).collect(),
        };
        let kept = keep_originals(self.data, &originals)?;
        let old_folder = folder.commit()?;
        findings.extend(loss.map(|loss| loss.evidence));
        if !findings.is_empty() {
            log_damage(&format!("the store is damaged: {}", findings.join("; ")), kept.as_deref());
        } else if !suspects.is_empty() {
            tracing::warn!(
                "tables of the store failed a check, and were rewritten with no loss: {suspects:?}"
            );
        } else {
            tracing::info!(
                restored_batches = self.contents.wal.restored.len(),
                "the store has everything that was synced; any torn end of its logs was dropped"
            );
        }
        let was_damaged = !findings.is_empty() || !suspects.is_empty();
        Ok(Repaired { instance, unreadable, old_folder, was_damaged })
    }
}

/// Puts a patched copy of a table in the staging folder, and returns the key ranges that the table has lost. If the
/// table cannot be patched, this leaves no copy and fails with [`DiskError::Damaged`].
pub fn stage_patched_table(
    data: &Path,
    folder: &StagingFolder,
    table: TableFile,
    keys: &Range<RawKey>,
) -> Result<Vec<Range<RawKey>>> {
    let name = table_name(table.number);
    if if_present(folder.copy_readable(&name, table.size)).map_err(io_failure)?.is_none() {
        return Err(DiskError::Damaged("it is missing".into()));
    }
    let patched = TableReader::new(data)?.patch(table, keys).map_err(read_error_as_failure);
    match patched {
        Ok(_) => folder.sync(&name).map_err(io_failure)?,
        Err(_) => fs::remove_file(folder.path().join(name)).map_err(io_failure)?,
    }
    patched
}

pub fn log_damage(finding: &str, kept: Option<&Path>) {
    match kept {
        Some(kept) => tracing::error!(
            "{finding}. The original files are in {}; delete that folder once every shard is healthy",
            kept.display()
        ),
        None => tracing::error!("{finding}"),
    }
}
