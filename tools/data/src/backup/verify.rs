//! `liana backup --verify`: reads a place back, and says which times it covers.

use std::time::Duration;

use anyhow::{Result, ensure};
use indexmap::IndexSet;
use indicatif::HumanCount;

use super::archive;
use super::coverage::Coverage;
use super::folder::CHECKSUMS;
use super::inventory::{Findings, Inventory};
use super::place::{Place, Store};

/// A backup that is still running writes its checksums, or deletes its manifest, within this time.
const FINISHING_TIME: Duration = Duration::from_secs(3);

pub async fn run(place: &Place) -> Result<()> {
    let mut inventory = Inventory::new(&place.open()?, Findings::default());
    let (mut problems, read) = (IndexSet::new(), inventory.readable_fulls().await?);
    for full in &read {
        problems.extend(inventory.read_back(full).await?.iter().map(|error| format!("{error:#}")));
    }
    for full in read.iter().filter(|full| inventory.damage_of(full).is_none()) {
        let (objects, links) = (HumanCount(full.manifest.objects), HumanCount(full.manifest.links));
        let began = full.manifest.start();
        println!("The full backup of {began} is intact, with {objects} objects and {links} links");
    }
    let coverage = Coverage::until_now(&mut inventory).await?;
    let store = &inventory.store;
    for folder in archive::full_folders(store).await? {
        if coverage.backups.iter().any(|it| it.full.folder == folder)
            || coverage.unreadable.iter().any(|(other, _)| *other == folder)
        {
            continue;
        }
        if stays_without_checksums(store, &folder).await? {
            problems.insert(format!(
                "{folder} has lost its {CHECKSUMS}, unless an earlier release was stopped while it finished or deleted that \
                 backup. Put the file back, or delete the folder"
            ));
        } else {
            println!("Not counted: {folder} is unfinished, or is being deleted");
        }
    }
    problems.extend(coverage.unreadable.iter().map(|(_, why)| why.clone()));
    problems.extend(coverage.backups.iter().filter_map(|backup| backup.any_damage().cloned()));
    problems.iter().for_each(|why| println!("Damaged: {why}"));
    coverage.times().iter().for_each(|times| println!("Covered: {} to {}", times.start(), times.end()));
    ensure!(problems.is_empty(), "{place} is damaged or partial, in {} places", problems.len());
    ensure!(coverage.newest().is_some(), "{place} has no complete backup: it is missing, damaged or partial");
    Ok(())
}

async fn stays_without_checksums(store: &Store, folder: &str) -> Result<bool> {
    if !archive::may_have_lost_checksums(store, folder).await? {
        return Ok(false);
    }
    tokio::time::sleep(FINISHING_TIME).await;
    archive::may_have_lost_checksums(store, folder).await
}
