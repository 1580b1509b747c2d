//! Decides what state a store is in, from its MANIFEST, its write-ahead log, and the names and sizes of its tables.
//! The inspection changes nothing, and does not read the tables' contents.
//!
//! A checksum cannot distinguish the torn end of a file, which was never synced, from damage to data that was synced.
//! So the inspection takes the intact start of each file, and asks whether that much is enough:
//!
//! 1. Is every table that the MANIFEST lists present, with the right size?
//! 2. Does the write-ahead log reach the [synced position](crate::disk::synced_position)?
//!
//! These two questions also reveal a MANIFEST that has lost synced edits. RocksDB deletes a file only after syncing
//! the edit that makes it obsolete, so such a MANIFEST either lists a file that is gone, or still describes all of
//! the data. The one exception is an edit that [ingests](crate::disk::rocks::ingest) a table, and the loss of that
//! edit shows as a break in the write-ahead log.

use std::path::Path;

use liana_store::engine::{Result, StoreDamage};

use crate::disk::bad_sectors;
use crate::disk::log_tail::LogTail;
use crate::disk::rocks::errors::io_failure;
use crate::disk::rocks::format::files::{self, CURRENT, StoreFiles, if_present, manifest_name};
use crate::disk::rocks::format::manifest::Manifest;
use crate::disk::rocks::format::wal::WalChain;
use crate::disk::synced_position::SyncedPosition;

/// Damage to the store as a whole.
#[derive(Clone)]
pub struct Loss {
    pub damage: StoreDamage,
    /// What showed the loss, in words for the log.
    pub evidence: String,
}

pub enum Inspection {
    /// The node has never had a store.
    New,
    /// No MANIFEST describes the files, so the store must be salvaged. The text says why.
    Unusable(String),
    /// A MANIFEST describes the files. The store may still need a repair.
    Usable(Box<StoreContents>),
}

/// What the inspection found in a store that has a usable MANIFEST.
pub struct StoreContents {
    pub manifest_number: u64,
    pub manifest: Manifest,
    pub wal: WalChain,
    /// The sequence number of the last write that the store will have when it is open.
    pub last_sequence: u64,
    /// The numbers of the tables that are missing, or have the wrong size.
    pub bad_tables: Vec<u64>,
    /// Set if synced batches are missing.
    pub loss: Option<Loss>,
    /// Whether RocksDB can open the folder as it is, without a repair.
    pub is_intact: bool,
}

/// Inspects the folder `store`, which should have every write up to `synced`, once the `tails` have continued its log.
pub fn inspect(store: &Path, synced: SyncedPosition, tails: &[LogTail]) -> Result<Inspection> {
    let files = StoreFiles::list(store).map_err(io_failure)?;
    if files.names().is_empty() {
        return Ok(match synced {
            SyncedPosition::NoStore => Inspection::New,
            _ => Inspection::Unusable("the store is missing".into()),
        });
    }
    let current = named_by_current(store, &files)?;
    let Some((manifest_number, manifest)) = choose_manifest(store, &files, current)? else {
        return Ok(Inspection::Unusable("the store is damaged: it has no readable MANIFEST".into()));
    };
    let mut wal = WalChain::follow(store, &files.wals, &manifest).map_err(io_failure)?;
    tails.iter().for_each(|tail| wal.restore(tail, &manifest));
    let last_sequence = manifest.last_sequence.max(wal.last_sequence.unwrap_or(0));
    let loss = find_loss(&manifest, &wal, last_sequence, synced);
    let bad_tables = manifest.tables.iter().filter(|(n, table)| files.tables.get(n) != Some(&table.size));
    let bad_tables: Vec<_> = bad_tables.map(|(number, _)| *number).collect();

    if loss.is_some() && !manifest.never_listed.is_empty() {
        // Those tables may hold the missing batches, and RocksDB would delete them.
        let reason =
            "the store is damaged: data is missing, and there are tables that its MANIFEST does not list";
        return Ok(Inspection::Unusable(reason.into()));
    }
    let is_intact = current == Some(manifest_number)
        && manifest.length == files.manifests[&manifest_number]
        && wal.is_whole
        && bad_tables.is_empty()
        && loss.is_none();
    let contents =
        StoreContents { manifest_number, manifest, wal, last_sequence, bad_tables, loss, is_intact };
    Ok(Inspection::Usable(contents.into()))
}

/// Returns the number of the MANIFEST that the CURRENT file names, if both files exist.
fn named_by_current(store: &Path, files: &StoreFiles) -> Result<Option<u64>> {
    let text = if_present(bad_sectors::read(&store.join(CURRENT))).map_err(io_failure)?;
    let text = text.flatten().unwrap_or_default();
    Ok(files.manifests.keys().copied().find(|&number| files::current(number).as_bytes() == text))
}

/// Returns the MANIFEST that CURRENT names, or else the newest usable MANIFEST. An outdated choice is safe, because
/// the rest of the inspection finds whatever it lacks.
fn choose_manifest(
    store: &Path,
    files: &StoreFiles,
    current: Option<u64>,
) -> Result<Option<(u64, Manifest)>> {
    for number in current.into_iter().chain(files.manifests.keys().rev().copied()) {
        if let Some(manifest) = Manifest::read(store, number, files)? {
            if current != Some(number) {
                tracing::warn!(
                    "the store's CURRENT file is missing or wrong; using {}",
                    manifest_name(number)
                );
            }
            return Ok(Some((number, manifest)));
        }
    }
    Ok(None)
}

/// Checks for missing batches, given that the store's `last` write has this sequence number.
fn find_loss(manifest: &Manifest, wal: &WalChain, last: u64, synced: SyncedPosition) -> Option<Loss> {
    if !wal.brings_spaces_to_same_batch(manifest) {
        let evidence = "its write-ahead log breaks off before writes that some of its tables already have";
        return Some(Loss { damage: StoreDamage::Salvaged, evidence: evidence.into() });
    }
    let evidence = match synced {
        SyncedPosition::Through(synced) if synced > last => {
            format!("it was synced through write {synced}, but its write-ahead log ends at write {last}")
        }
        SyncedPosition::Unknown => {
            "both records of how far it was synced are lost, so it may lack writes".into()
        }
        _ => return None,
    };
    // An ingested table survives the loss of the batches before it. The result is a state that the store was never
    // in, so it cannot count as a rollback.
    let is_mixed = manifest.ingested.contains(&manifest.last_sequence) && !wal.reaches_tables(manifest);
    let damage = if is_mixed { StoreDamage::Salvaged } else { StoreDamage::RolledBack };
    Some(Loss { damage, evidence })
}
