//! `liana restore`: loads a backup into an empty cluster. It is a [bulk load](crate::bulk), which sorts the rows for
//! the new cluster's shards, and adds each link's inverse.

use std::collections::HashSet;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Error, Result, ensure};
use indicatif::{HumanCount, ProgressBar};
use liana_admin::ConnectArgs;
use liana_model::command::AdminCommand;
use liana_model::new_ids::IdClock;

use super::folder::{BackupFolder, Manifest, SavedRows};
use super::guesses::InexactArgs;
use super::place::Place;
use super::source::Source;
use super::time::Time;
use crate::bulk::{self, BulkArgs, ConfirmArgs, Sorted, Sorter, Statuses};
use crate::cluster::{Cluster, InFlightArgs, Page, Shard};
use crate::files::{Lines, json};
use crate::parallel::{self, Failure};
use crate::progress::Progress;
use crate::row::Row;

/// The threads would contend for the display if they counted each row there.
const LINES_PER_REPORT: u64 = 4096;

/// The arguments of `liana restore`.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// The folder or the URL that `liana backup` wrote
    place: Place,
    /// Restore a continuous backup as of this time, in RFC 3339 [default: the latest]
    #[arg(long, value_name = "TIME")]
    until: Option<Time>,
    #[command(flatten)]
    inexact: InexactArgs,
    #[command(flatten)]
    in_flight: InFlightArgs,
    #[command(flatten)]
    sorting: BulkArgs,
    #[command(flatten)]
    confirm: ConfirmArgs,
    #[command(flatten)]
    connect: ConnectArgs,
}

/// Verifies the backup, checks that the cluster is empty or holds part of the same backup, and loads it.
pub fn run(Args { place, until, inexact, in_flight, sorting, confirm, connect }: Args) -> Result<()> {
    let Source { folder, manifest, temporary: _kept } = Source::open(&place, until, inexact, &sorting)?;
    let contents =
        |objects, links| format!("{} objects and {} links", HumanCount(objects), HumanCount(links));
    connect.run_on_every_shard(async |client| {
        let cluster = &Cluster::for_load(client, &connect).await?;
        let progress = Progress::new(folder.bytes());
        let sort = async {
            let interrupted = bulk::check_cluster(cluster).await?;
            if interrupted.is_none() {
                confirm.check_nodes(cluster, &connect).await?;
                check_empty(cluster, &manifest).await?;
            }
            progress.print(format!(
                "Restoring {} of cluster {} into cluster {}",
                contents(manifest.objects, manifest.links),
                manifest.cluster,
                cluster.id
            ));
            let sorter = Sorter::new(cluster.shards.end, &manifest.link_types, &sorting)?;
            let (sorted, rows) = sort_rows(&folder, &manifest, sorter, &progress)?;
            if interrupted.is_some_and(|load| !sorted.repeats(&load)) {
                let is_closed = Statuses::read(cluster).await?.is_closed();
                ensure!(!is_closed, "the cluster holds part of another backup or bulk import");
                check_empty(cluster, &manifest).await?;
            }
            Ok((sorted, rows))
        };
        let (sorted, rows) = sort.await.context("the restore has not begun")?;
        progress.bar.finish_and_clear();
        let reserve = async || {
            confirm.check_nodes(cluster, &connect).await?;
            reserve_old_ids(cluster, &manifest).await
        };
        let confirm = async |load| confirm.confirm_close(load, cluster, &connect).await;
        bulk::load(cluster, sorted, (in_flight, &connect), reserve, confirm).await?;
        println!("Restored {} {}", contents(rows.objects, rows.links), progress.finish());
        Ok(())
    })
}

async fn check_empty(cluster: &Cluster, manifest: &Manifest) -> Result<()> {
    let refuse = |page: Page| {
        ensure!(page.rows() == 0, "the cluster is not empty");
        Ok(())
    };
    cluster.for_each_shard(cluster.shards.clone(), async |shard| cluster.scan(shard, refuse).await).await?;
    bulk::check_link_types(&cluster.link_types().await?, &manifest.link_types)
}

/// Finishes the expiry of each object whose time had passed, by leaving it out with its lists. Returns what remains.
fn sort_rows(
    folder: &BackupFolder,
    manifest: &Manifest,
    sorter: Sorter,
    progress: &Progress,
) -> Result<(Sorted, SavedRows)> {
    let find_expired = |shard, failure: &Failure| {
        let mut expired = Vec::new();
        read_rows(folder, shard, None, failure, json::may_have_ttl, |_, row| {
            if let Row::Object { id, ttl: Some(Row::EXPIRED), .. } = row {
                expired.push(id);
            }
            Ok(())
        })?;
        Ok(expired)
    };
    let mut expired = HashSet::new();
    if manifest.has_ttls != Some(false) {
        expired.extend(
            parallel::map_shards(manifest.shards, parallel::cores(), find_expired)?.into_iter().flatten(),
        );
    }
    let has_inverse = |kind: &str| manifest.link_types.get(kind).is_some_and(Option::is_some);
    let (sorted, counts) = sorter.sort_files(manifest.shards, |shard, sorter, failure| {
        let mut sorted = SavedRows::default();
        let sort = |kind: &str, row| match row {
            Row::Object { id, .. } | Row::Link { id1: id, .. } if expired.contains(&id) => Ok(()),
            Row::Link { id2, .. } if expired.contains(&id2) && has_inverse(kind) => Ok(()),
            row => {
                sorted.count(&row);
                sorter.put(sorter.check(kind, row).map_err(Error::msg)?)
            }
        };
        read_rows(folder, shard, Some(progress), failure, |_| true, sort).map(|()| sorted)
    })?;
    let Manifest { objects, links, .. } = manifest.clone().with_rows(&counts);
    Ok((sorted, SavedRows { objects, links, ..SavedRows::default() }))
}

fn read_rows(
    folder: &BackupFolder,
    shard: Shard,
    progress: Option<&Progress>,
    failure: &Failure,
    is_wanted: impl Fn(&[u8]) -> bool,
    mut visit: impl FnMut(&str, Row) -> Result<()>,
) -> Result<()> {
    let bar = progress.map_or_else(ProgressBar::hidden, |progress| progress.bar.clone());
    let mut lines = Lines::open(&folder.rows_path(shard), &bar)?;
    let report = |rows: u64| progress.iter().for_each(|progress| progress.add_rows(rows as usize));
    while let Some(line) = lines.next()? {
        if is_wanted(&line) {
            let visited =
                json::read_typed(&line).map_err(Error::msg).and_then(|(kind, row)| visit(&kind, row));
            visited.with_context(|| format!("{}:{}", lines.name, lines.number))?;
        }
        if lines.number % LINES_PER_REPORT == 0 {
            report(LINES_PER_REPORT);
            failure.check()?;
        }
    }
    report(lines.number % LINES_PER_REPORT);
    Ok(())
}

/// The old cluster went on handing out ids after its backup. The reservation also makes each shard refuse the old cluster's
/// positions in the change feed, so it must come before any write.
async fn reserve_old_ids(cluster: &Cluster, manifest: &Manifest) -> Result<()> {
    let began = manifest.began * 1_000_000;
    let now = began.max(UNIX_EPOCH.elapsed()?.as_micros() as u64);
    let reserve = async |shard| {
        // One slow clock must not bring the old ids back, so the cluster's counts too.
        let now = now.max(cluster.present_version(shard).await?);
        let id = IdClock::FAST.above_lost_history(manifest.last_id, began, now);
        cluster.reserve_ids(shard, id.min(AdminCommand::MAX_RESERVED).max(manifest.last_id)).await
    };
    cluster.for_each_shard(cluster.shards.clone(), reserve).await.map(drop)
}
