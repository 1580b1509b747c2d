//! Deletes what no restore within `--keep` needs.
//!
//! The oldest full backup that is needed is the newest restorable one from before that period. It is read back before anything
//! older is deleted, so a damaged backup never takes the place of an intact one.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::Result;
use futures_util::TryStreamExt;
use object_store::ObjectMeta;

use super::archive::{self, Full, Reach};
use super::place::Store;
use super::segment::Chain;
use super::time::Time;

/// A full backup that is not complete may still be in progress, unless none of its files is newer than this.
const ABANDONED_AFTER: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Retention {
    /// The folders of the full backups that have been read back, and whether each was intact.
    verified: HashMap<String, bool>,
}

impl Retention {
    pub async fn delete_old(&mut self, store: &Store, keep: Duration) -> Result<()> {
        let is_old = |time: Time| Time::now().since(time) > keep;
        store.delete_unfinished([archive::FULL, Chain::FOLDER], ABANDONED_AFTER)?;
        let all = archive::fulls(store).await?;
        self.verified.retain(|folder, _| all.iter().any(|(other, _)| other == folder));
        let mut restorable = Vec::new();
        for full in all.iter().filter_map(|(_, full)| full.as_ref().ok()) {
            let reach = full.reach().await?;
            restorable.extend((!reach.times.is_empty()).then_some((full, reach)));
        }
        // After a gap, a full backup whose times are all old is not needed either.
        let needed = restorable.iter().rposition(|(_, reach)| is_old(*reach.times.start()));
        let Some(needed) = needed else { return Ok(()) };
        let needed =
            needed + usize::from(needed + 1 < restorable.len() && is_old(*restorable[needed].1.times.end()));
        let oldest_kept = &restorable[needed].0.folder;
        let mut doomed = Vec::new();
        for folder in archive::full_folders(store).await?.into_iter().filter(|folder| folder < oldest_kept) {
            let wait =
                if all.iter().any(|(complete, _)| *complete == folder) { keep } else { ABANDONED_AFTER };
            let is_done = store.files(&folder, "").await?.iter().all(|file| age(file) > wait);
            doomed.extend(is_done.then_some(folder));
        }
        if doomed.is_empty() || !self.is_intact(&restorable[needed]).await? {
            return Ok(());
        }
        let kept =
            all.iter().filter(|(folder, _)| !doomed.contains(folder)).filter_map(|(_, it)| it.as_ref().ok());
        let starts = first_needed_segments(kept);
        for folder in &doomed {
            archive::withdraw_full(store, folder).await?;
        }
        let mut segments = store.files(Chain::FOLDER, "").await?;
        segments.retain(|file| {
            let (folder, name) = (file.location.parent().unwrap_or_default(), file.location.to_string());
            starts.get(folder.as_ref()).map_or(age(file) > keep, |first| name < *first)
        });
        store.delete(segments.into_iter().map(|file| file.location).collect()).await?;
        // The folders go last, so that the next run finishes one that is interrupted.
        for folder in &doomed {
            archive::delete_full(store, folder).await?;
            eprintln!("Deleted {folder}, and the changes that only it needed");
        }
        Ok(())
    }

    /// Reads the backup, and its changes as far as its first moment. Damage is reported once.
    async fn is_intact(&mut self, (full, reach): &(&Full, Reach)) -> Result<bool> {
        if let Some(&is_intact) = self.verified.get(&full.folder) {
            return Ok(is_intact);
        }
        let read = async {
            full.download(|_| Ok(std::io::sink())).await?;
            for ((chain, start), end) in full.chains().into_iter().zip(&reach.ends) {
                let mut segments = std::pin::pin!(archive::segments(&chain, start..=end.number));
                while segments
                    .try_next()
                    .await?
                    .is_some_and(|(header, _)| header.covered < *reach.times.start())
                {}
            }
            anyhow::Ok(())
        };
        let result = read.await;
        if !result.as_ref().is_err_and(|error| error.is::<object_store::Error>()) {
            self.verified.insert(full.folder.clone(), result.is_ok());
        }
        result.map(|()| true)
    }
}

fn age(file: &ObjectMeta) -> Duration {
    Time::now().since(Time(file.last_modified.timestamp_micros().try_into().unwrap_or(0)))
}

/// For each chain's folder, the name of the first segment that any of the full backups needs.
fn first_needed_segments<'f>(fulls: impl Iterator<Item = &'f Full>) -> HashMap<String, String> {
    let mut first = HashMap::<String, String>::new();
    for (chain, start) in fulls.flat_map(Full::chains) {
        let name = chain.name(start);
        first.entry(chain.folder).and_modify(|it| *it = name.clone().min(it.clone())).or_insert(name);
    }
    first
}
