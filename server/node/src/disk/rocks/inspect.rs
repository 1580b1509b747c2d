//! Judges a store from its MANIFEST, its write-ahead log and the names and sizes of its tables. It changes nothing.
//!
//! A checksum cannot tell the torn end of a file, which was never synced, from damage to what was synced. So the
//! inspection takes the intact start of each file, and asks whether that is enough: whether every table that
//! the MANIFEST lists is there, and whether the write-ahead log reaches the position recorded as synced.
//! RocksDB deletes a file only after syncing the edit that makes it obsolete. A MANIFEST that has lost a synced
//! edit therefore either lists a file that is gone, or still describes all of the data. The one exception is an edit
//! that [ingests](super::ingest) a table, and its loss shows as a break in the write-ahead log.

use std::fs;
use std::path::Path;

use liana_store::engine::{Result, StoreDamage};

use super::errors::{failed, is_bad_sector};
use super::files::{self, CURRENT, Files, if_present, manifest_name};
use super::manifest::Manifest;
use super::wal::WalChain;
use crate::disk::synced::Synced;

pub enum Inspection {
    /// The node has never had a store.
    New,
    /// No MANIFEST describes the files. The text says why.
    Unusable(String),
    Usable(Box<Contents>),
}

pub struct Contents {
    pub manifest_number: u64,
    pub manifest: Manifest,
    pub wal: WalChain,
    /// The sequence number of the last write that the store will have when it is open.
    pub last_sequence: u64,
    /// The tables that are missing, or have the wrong size.
    pub bad_tables: Vec<u64>,
    /// Set if synced batches are missing. The text gives the evidence.
    pub loss: Option<(StoreDamage, String)>,
    /// Whether RocksDB can be given the folder as it is.
    pub is_intact: bool,
}

pub fn inspect(store: &Path, synced: Synced) -> Result<Inspection> {
    let files = Files::list(store).map_err(failed)?;
    if files.names().is_empty() {
        return Ok(match synced {
            Synced::NoStore => Inspection::New,
            _ => Inspection::Unusable("the store is missing".into()),
        });
    }
    let current = named_by_current(store, &files)?;
    let Some((manifest_number, manifest)) = choose_manifest(store, &files, current)? else {
        return Ok(Inspection::Unusable("the store is damaged: it has no readable MANIFEST".into()));
    };
    let wal = WalChain::follow(store, &files.wals, &manifest).map_err(failed)?;
    let last_sequence = manifest.last_sequence.max(wal.last_sequence.unwrap_or(0));
    let loss = find_loss(&manifest, &wal, last_sequence, synced);
    let bad_tables = manifest.tables.iter().filter(|(n, table)| files.tables.get(n) != Some(&table.size));
    let bad_tables: Vec<_> = bad_tables.map(|(number, _)| *number).collect();

    let lacks_data = loss.is_some() || bad_tables.iter().any(|number| !files.tables.contains_key(number));
    if lacks_data && files.tables.keys().any(|number| !manifest.ever_listed.contains(number)) {
        // Those tables may hold the missing data, and RocksDB would delete them.
        let reason =
            "the store is damaged: data is missing, and there are tables that its MANIFEST does not list";
        return Ok(Inspection::Unusable(reason.into()));
    }
    let is_intact = current == Some(manifest_number)
        && manifest.length == files.manifests[&manifest_number]
        && wal.is_whole
        && bad_tables.is_empty()
        && loss.is_none();
    let contents = Contents { manifest_number, manifest, wal, last_sequence, bad_tables, loss, is_intact };
    Ok(Inspection::Usable(contents.into()))
}

fn named_by_current(store: &Path, files: &Files) -> Result<Option<u64>> {
    let text = match if_present(fs::read(store.join(CURRENT))) {
        Err(error) if is_bad_sector(&error) => None,
        other => other.map_err(failed)?,
    };
    let text = text.unwrap_or_default();
    Ok(files.manifests.keys().copied().find(|&number| files::current(number).as_bytes() == text))
}

/// Without CURRENT, the newest readable MANIFEST will do, since the inspection then finds whatever it lacks.
fn choose_manifest(store: &Path, files: &Files, current: Option<u64>) -> Result<Option<(u64, Manifest)>> {
    for number in current.into_iter().chain(files.manifests.keys().rev().copied()) {
        if let Some(manifest) = Manifest::read(store, number)? {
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

fn find_loss(
    manifest: &Manifest,
    wal: &WalChain,
    last: u64,
    synced: Synced,
) -> Option<(StoreDamage, String)> {
    if !wal.aligns_spaces(manifest) {
        let evidence = "its write-ahead log breaks off before writes that some of its tables already have";
        return Some((StoreDamage::Salvaged, evidence.into()));
    }
    let evidence = match synced {
        Synced::Through(synced) if synced > last => {
            format!("it was synced through write {synced}, but its write-ahead log ends at write {last}")
        }
        Synced::Unknown => "both records of how far it was synced are lost, so it may lack writes".into(),
        _ => return None,
    };
    // An ingested table stays when the batches before it are lost, and that is not the state after any batch.
    let is_mixed = manifest.ingested.contains(&manifest.last_sequence) && !wal.reaches_tables(manifest);
    Some((if is_mixed { StoreDamage::Salvaged } else { StoreDamage::RolledBack }, evidence))
}
