//! Reads back what a continuous backup has written, and deletes what no restore within `--keep` needs.
//!
//! A backup's *age* is the time that the segments after it cover in small steps. So no wall clock can make it old: this
//! machine's is not asked, and a leap of the cluster's does not count. Nor does a time in which the backup was stopped, which
//! looks the same. The *anchor* is the newest restorable backup that is older than `--keep`, and what lies before it is deleted.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;

use super::archive::{self, Full};
use super::coverage::{Backup, Coverage, Scope};
use super::ends;
use super::inventory::{Findings, Inventory};
use super::metrics::Metrics;
use super::place::{Store, modified};
use super::segment::Chain;
use super::time::{Time, merged};

const LONGEST_PAUSE: Duration = Duration::from_secs(600);
/// A full backup that is not complete may still be in progress, unless its files are this much older than the newest segment.
const ABANDONED_AFTER: Duration = Duration::from_secs(3600);
/// No segment of a running backup covers more time than this.
const LONGEST_STEP: Duration = Duration::from_secs(30);

/// The thread ends with the process. `store` must be its alone, since a store's connections belong to one runtime.
pub fn spawn(
    store: Store,
    keep: Duration,
    parts: usize,
    findings: Findings,
    metrics: Arc<Metrics>,
) -> Result<()> {
    let (runtime, mut inventory) = (super::runtime()?, Inventory::new(&store, findings));
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(LONGEST_PAUSE.min(keep / 4));
            // A full disk may refuse the marks until the old backups have gone.
            let deleted = runtime.block_on(delete_old(&mut inventory, keep, parts));
            if let Err(error) = deleted.and(runtime.block_on(mark_complete(&mut inventory))) {
                metrics.errors.fetch_add(1, Relaxed);
                eprintln!("warning: cannot delete the old backups: {error:#}");
            }
        }
    });
    Ok(())
}

/// A pass that finds new damage reports it, and deletes nothing. The next one does without the damaged file.
async fn delete_old(inventory: &mut Inventory, keep: Duration, parts: usize) -> Result<()> {
    let mut coverage = read_back(inventory).await?;
    let anchor = anchor(&coverage, inventory, keep);
    if let Some(anchor) = anchor.as_ref().filter(|it| !unneeded(&coverage, it, parts).is_empty()) {
        // It may be days since the files that take the place of the older ones were read.
        let next = coverage.backups.iter().find(|backup| backup.full.folder > anchor.folder);
        inventory.distrust(anchor, next.map_or(Time::END, |next| next.full.manifest.start()));
        coverage = read_back(inventory).await?;
    }
    let store = &inventory.store;
    let mut segments = store.files(Chain::FOLDER, "").await?;
    let newest_file = segments.iter().map(modified).max().unwrap_or_default();
    let is_abandoned = |modified: Time| newest_file.since(modified) > ABANDONED_AFTER;
    store.delete_unfinished([archive::FULL, Chain::FOLDER], is_abandoned)?;
    store.delete(ends::old_notes(&segments)).await?;

    let Some(anchor) = anchor else { return Ok(()) };
    let mut doomed = unneeded(&coverage, &anchor, parts);
    let kept = coverage.backups.iter().map(|backup| &*backup.full).filter(|it| !doomed.contains(&it.folder));
    let first_needed = first_needed_segments(&anchor, kept);
    for folder in archive::full_folders(store).await? {
        if folder < anchor.folder
            && !coverage.backups.iter().any(|backup| backup.full.folder == folder)
            && (coverage.unreadable.iter().any(|(other, _)| *other == folder)
                || store.files(&folder, "").await?.iter().map(modified).max().is_some_and(is_abandoned))
        {
            doomed.push(folder);
        }
    }
    for folder in &doomed {
        archive::withdraw_full(store, folder).await?;
    }
    segments.retain(|file| {
        let folder = file.location.parent().unwrap_or_default();
        let number = file.location.filename().and_then(|name| name.parse::<u64>().ok());
        number.zip(first_needed.get(folder.as_ref())).is_some_and(|(number, &first)| number < first)
    });
    // In this order, a writer that finds its next number free also finds its last segment gone.
    segments.sort_unstable_by(|one, other| one.location.cmp(&other.location));
    store.delete(segments.into_iter().map(|file| file.location).collect()).await?;
    for folder in &doomed {
        archive::delete_full(store, folder).await?;
        eprintln!("Deleted {folder}, and the changes that only it needed");
    }
    Ok(())
}

/// A backup whose writer was killed before its mark may become the only one, so the loss of its checksums must show too.
async fn mark_complete(inventory: &mut Inventory) -> Result<()> {
    for full in inventory.readable_fulls().await?.iter().filter(|full| full.manifest.is_marked_complete) {
        full.mark_complete().await?;
    }
    Ok(())
}

async fn read_back(inventory: &mut Inventory) -> Result<Coverage> {
    inventory.forget();
    let mut damage = Vec::new();
    for full in inventory.readable_fulls().await? {
        damage.extend(inventory.read_back(&full).await?);
    }
    damage.into_iter().next().map_or(Ok(()), Err)?;
    Coverage::of(inventory, Scope::All).await
}

fn anchor(coverage: &Coverage, inventory: &Inventory, keep: Duration) -> Option<Arc<Full>> {
    let mut passed = Vec::new();
    let anchor = coverage.backups.iter().rfind(|backup| {
        backup.last().is_some() && {
            passed = merged([std::mem::take(&mut passed), times_passed(backup, inventory)].concat());
            passed.iter().map(|times| times.end().since(*times.start())).sum::<Duration>() > keep
        }
    })?;
    Some(anchor.full.clone())
}

/// The folders of the backups whose place the anchor and the later ones can take.
fn unneeded(coverage: &Coverage, anchor: &Full, parts: usize) -> Vec<String> {
    let place = coverage.backups.iter().position(|it| it.full.folder == anchor.folder && it.last().is_some());
    let Some((place, (newest, present))) = place.zip(coverage.newest()) else { return Vec::new() };
    let (older, kept) = coverage.backups.split_at(place);
    let since = anchor.manifest.start();
    let covered = merged(
        kept.iter().filter(|it| it.last().is_some()).map(|backup| backup.reach.times.clone()).collect(),
    );
    // The anchor may have another number of parts. An older backup then reaches further, or will with this process's next segment.
    let own = coverage.newest_of(parts);
    let is_needed = |backup: &Backup| {
        let start = backup.full.manifest.start();
        let (first, last) = (start.max(since), start.max(*backup.reach.times.end()).min(present));
        let is_covered = first > last || covered.iter().any(|it| it.contains(&first) && it.contains(&last));
        !is_covered || [Some(newest), own].iter().flatten().any(|it| it.full.folder == backup.full.folder)
    };
    older.iter().filter(|backup| !is_needed(backup)).map(|backup| backup.full.folder.clone()).collect()
}

/// The times that the backup's first chain has seen pass since its first moment.
fn times_passed(backup: &Backup, inventory: &Inventory) -> Vec<RangeInclusive<Time>> {
    let Some((chain, start)) = backup.full.chains().into_iter().next() else { return Vec::new() };
    let from = backup.full.manifest.start();
    let (mut steps, mut before, mut segments) = (Vec::new(), from, 0);
    for time in inventory.times_read(&chain, start).skip_while(|&time| time < from) {
        // A long round has several segments, of which only the last covers more.
        segments += 1;
        if time != before {
            steps.extend((time.since(before) <= segments * LONGEST_STEP).then_some(before..=time));
            (before, segments) = (time, 0);
        }
    }
    steps
}

/// For each chain's folder, the first segment to keep. A chain that no backup needs may be about to get one, so it loses only
/// what it had before the anchor.
fn first_needed_segments<'f>(anchor: &Full, kept: impl Iterator<Item = &'f Full>) -> HashMap<String, u64> {
    let mut first: HashMap<_, _> =
        anchor.manifest.after.iter().map(|(it, last)| (it.clone(), last + 1)).collect();
    for (chain, start) in kept.flat_map(Full::chains) {
        first.entry(chain.folder).and_modify(|first| *first = start.min(*first)).or_insert(start);
    }
    first
}
