//! `liana backup --verify`: reads a place back, and says which times it covers.

use anyhow::{Result, ensure};
use indexmap::IndexSet;
use indicatif::HumanCount;

use super::archive;
use super::coverage::Coverage;
use super::folder::CHECKSUMS;
use super::inventory::{Findings, Inventory};
use super::place::Place;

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
    // A backup that is being taken or deleted, or was killed then, has the same files as one that has lost its checksums.
    for folder in archive::full_folders(&inventory.store).await? {
        if !inventory.store.exists(&format!("{folder}{CHECKSUMS}")).await? {
            println!("Not counted: {folder} is unfinished, is being deleted, or has lost its {CHECKSUMS}");
        }
    }
    let coverage = Coverage::until_now(&mut inventory).await?;
    problems.extend(coverage.unreadable.iter().map(|(_, why)| why.clone()));
    problems.extend(coverage.backups.iter().filter_map(|backup| backup.any_damage().cloned()));
    problems.iter().for_each(|why| println!("Damaged: {why}"));
    coverage.times().iter().for_each(|times| println!("Covered: {} to {}", times.start(), times.end()));
    ensure!(problems.is_empty(), "{place} is damaged or partial, in {} places", problems.len());
    ensure!(coverage.newest().is_some(), "{place} has no complete backup: it is missing, damaged or partial");
    Ok(())
}
