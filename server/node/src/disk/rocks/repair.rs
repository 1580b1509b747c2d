//! Turns a store whose MANIFEST is usable into one that RocksDB can open and compact.
//!
//! The repaired store has the intact start of the MANIFEST and of the write-ahead log, and a patched copy of
//! each damaged table. A table that is beyond patching is removed, and its whole range of keys is unreadable.
//! The work is proportional to the damage, apart from one hard link for each file.

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;
use std::path::Path;

use liana_store::engine::{DiskError, RawKey, Result, StoreDamage};

use super::damage_rows;
use super::errors::{failed, tables_named};
use super::files::{self, CURRENT, Files, if_present, manifest_name, table_name, wal_name};
use super::inspect::Contents;
use super::instance::{Instance, Mode};
use super::staging::{Staging, keep_originals};
use super::table::{TableFile, TableReader};
use super::tuning::Memory;
use super::unreadable::{Unreadable, hex};
use crate::disk::folder::STORE;
use crate::disk::scratch::Scratch;

pub struct Repair<'a> {
    pub data: &'a Path,
    pub memory: &'a Memory,
    pub contents: &'a Contents,
    /// `None` at a start, which reads the engine's [damage rows](damage_rows) from the repaired store.
    pub known: Option<KnownDamage<'a>>,
}

/// The contents of a running engine's damage rows.
pub struct KnownDamage<'a> {
    pub unreadable: &'a Unreadable,
    pub reports: &'a [StoreDamage],
}

pub struct Repaired {
    pub instance: Instance,
    pub unreadable: Unreadable,
    pub old_folder: Scratch,
    /// False if the store had nothing worse than a torn end.
    pub was_damaged: bool,
}

/// A repaired store that is open, but has not yet replaced the original.
struct Staged<'a> {
    instance: Instance,
    folder: Staging<'a>,
    unreadable: Unreadable,
    loss: Option<(StoreDamage, String)>,
    findings: Vec<String>,
}

impl<'a> Repair<'a> {
    /// `complaint` is RocksDB's error message, if that is what prompted the repair. Fails with
    /// [`DiskError::Damaged`] if RocksDB objects to the store even after every table has been checked.
    pub fn run(&self, complaint: Option<&str>) -> Result<Repaired> {
        let mut suspects: BTreeSet<_> = self.contents.bad_tables.iter().copied().collect();
        if let Some(complaint) = complaint {
            self.add_suspects(&mut suspects, complaint)?;
        }
        loop {
            match self.stage(&suspects) {
                Err(DiskError::Damaged(complaint)) if self.add_suspects(&mut suspects, &complaint)? => {}
                staged => return self.commit(staged?, &suspects).map_err(failed),
            }
        }
    }

    /// Adds the tables that the complaint names, or else all that fail a check. Returns whether any is new.
    fn add_suspects(&self, suspects: &mut BTreeSet<u64>, complaint: &str) -> Result<bool> {
        let (tables, before) = (&self.contents.manifest.tables, suspects.len());
        suspects.extend(tables_named(complaint).filter(|number| tables.contains_key(number)));
        if tables_named(complaint).next().is_none() {
            let (reader, folder) = (TableReader::new(self.data)?, &self.data.join(STORE));
            for (&number, table) in tables {
                if reader.is_damaged(TableFile { folder, number, size: table.size })? {
                    suspects.insert(number);
                }
            }
        }
        Ok(suspects.len() > before)
    }

    fn stage(&self, suspects: &BTreeSet<u64>) -> Result<Staged<'a>> {
        let folder = Staging::create(self.data).map_err(failed)?;
        let (mut lost, mut removed, mut findings) = (Unreadable::default(), Vec::new(), Vec::new());
        for (&number, table) in &self.contents.manifest.tables {
            let name = table_name(number);
            if !suspects.contains(&number) {
                folder.link(&name).map_err(failed)?;
                continue;
            }
            let file = TableFile { folder: folder.path(), number, size: table.size };
            let ranges = match stage_patched(self.data, &folder, file, &table.keys) {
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
        self.stage_logs(&folder, &removed).map_err(failed)?;
        let mut instance = Instance::open(folder.path(), self.memory, Mode::Write)?;
        let (unreadable, loss) = self.record_damage(&instance, &lost)?;
        if !lost.ranges().is_empty() {
            // Opening starts a new MANIFEST. The old one could lose its last edit, and with it the list.
            drop(instance);
            instance = Instance::open(folder.path(), self.memory, Mode::Write)?;
        }
        Ok(Staged { instance, folder, unreadable, loss, findings })
    }

    fn stage_logs(&self, folder: &Staging, removed_tables: &[u64]) -> std::io::Result<()> {
        let Contents { manifest, manifest_number, wal, .. } = self.contents;
        folder.write(&manifest_name(*manifest_number), &manifest.without(removed_tables))?;
        folder.write(CURRENT, files::current(*manifest_number).as_bytes())?;
        for &(number, length) in &wal.files {
            let name = wal_name(number);
            match fs::metadata(self.data.join(STORE).join(&name))?.len() == length {
                true => folder.link(&name)?,
                // The copy needs no sync, because opening the store moves its writes to tables.
                false => folder.copy(&name, length)?,
            }
        }
        if let Some(number) = wal.missing_end(manifest) {
            folder.write(&wal_name(number), &[])?;
        }
        Ok(())
    }

    /// Makes all that the store must be told durable, and returns it.
    fn record_damage(
        &self,
        instance: &Instance,
        lost: &Unreadable,
    ) -> Result<(Unreadable, Option<(StoreDamage, String)>)> {
        let mut loss = self.contents.loss.clone();
        let (mut list, mut reports) = match &self.known {
            Some(known) => (known.unreadable.clone(), known.reports.to_vec()),
            None => (damage_rows::load(instance)?, Vec::new()),
        };
        if self.known.is_none() && damage_rows::are_touched_by(lost) {
            loss = Some((StoreDamage::Salvaged, "its record of earlier damage cannot be read".into()));
        }
        reports.extend(loss.as_ref().map(|(report, _)| *report));
        lost.ranges().iter().for_each(|(space, range)| list.add(*space, range.clone()));
        if loss.is_some() || !lost.ranges().is_empty() {
            damage_rows::save(instance, &mut list, &reports)?;
        }
        Ok((list, loss))
    }

    fn commit(&self, staged: Staged, suspects: &BTreeSet<u64>) -> std::io::Result<Repaired> {
        let Staged { instance, folder, unreadable, loss, mut findings } = staged;
        let originals = match &loss {
            Some(_) => Files::list(&self.data.join(STORE))?.names(),
            None if findings.is_empty() => Vec::new(),
            None => suspects.iter().copied().map(table_name).collect(),
        };
        let kept = keep_originals(self.data, &originals)?;
        let old_folder = folder.commit()?;
        findings.extend(loss.map(|(_, evidence)| evidence));
        if !findings.is_empty() {
            log_damage(&format!("the store is damaged: {}", findings.join("; ")), kept.as_deref());
        } else if !suspects.is_empty() {
            tracing::warn!(
                "tables of the store failed a check, and were rewritten with no loss: {suspects:?}"
            );
        } else {
            tracing::info!("the store has everything that was synced; any torn end of its logs was dropped");
        }
        let was_damaged = !findings.is_empty() || !suspects.is_empty();
        Ok(Repaired { instance, unreadable, old_folder, was_damaged })
    }
}

/// Gives the staging folder a patched copy of a table, and returns the ranges that it has lost. If the table is
/// beyond patching, this leaves no copy and fails with [`DiskError::Damaged`].
pub fn stage_patched(
    data: &Path,
    folder: &Staging,
    table: TableFile,
    keys: &Range<RawKey>,
) -> Result<Vec<Range<RawKey>>> {
    let name = table_name(table.number);
    if if_present(folder.copy(&name, table.size)).map_err(failed)?.is_none() {
        return Err(DiskError::Damaged("it is missing".into()));
    }
    let patched = TableReader::new(data)?.patch(table, keys);
    match patched {
        Ok(_) => folder.sync(&name).map_err(failed)?,
        Err(_) => fs::remove_file(folder.path().join(name)).map_err(failed)?,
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
