//! `liana restore`: loads a backup into an empty cluster. Rows are sent as ordinary writes, so the cluster itself
//! creates each link's inverse.

use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::HumanCount;
use liana_admin::ConnectArgs;
use liana_model::command::AdminCommand;
use liana_model::new_ids;

use super::folder::{BackupFolder, FORMAT_WITH_TTLS, LinkTypes, Manifest};
use super::marker;
use crate::cluster::{Cluster, InFlightArgs, Loader, Page};
use crate::files::{Lines, json};
use crate::progress::Progress;
use crate::row::Row;

/// Each definition rewrites the whole catalog, so more at once would be shed.
const CONCURRENT_DEFINITIONS: usize = 16;

/// The arguments of `liana restore`.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// The folder that `liana backup` wrote
    dir: PathBuf,
    #[command(flatten)]
    in_flight: InFlightArgs,
    #[command(flatten)]
    connect: ConnectArgs,
}

/// Verifies the backup, checks that the cluster is empty or holds part of the same backup, and loads it.
pub fn run(Args { dir, in_flight, connect }: Args) -> Result<()> {
    let folder = BackupFolder(dir);
    eprintln!("Checking the backup in {}", folder.0.display());
    let verified = folder.verify(&Progress::new(folder.bytes()).bar);
    let (manifest, checksum) =
        verified.context("nothing was written, since the backup is damaged or partial")?;
    let contents =
        format!("{} objects and {} links", HumanCount(manifest.objects), HumanCount(manifest.links));
    connect.run(async |client| {
        let cluster = &Cluster::new(client).await?;
        let verb = begin(cluster, &manifest, &checksum).await.context("the restore has not begun")?;
        eprintln!("{verb} {contents} of cluster {} into cluster {}", manifest.cluster, cluster.id);
        let progress = Progress::new(folder.bytes());
        let result = load(cluster, &folder, &manifest, in_flight, &progress).await;
        result.context("the restore stopped; run it again before the cluster is used")?;
        println!("Restored {contents} {}", progress.finish());
        Ok(())
    })
}

/// Checks that the cluster is empty, and writes the marker, unless this backup's marker is already there. Returns the
/// first words of the progress message.
async fn begin(cluster: &Cluster, manifest: &Manifest, checksum: &str) -> Result<&'static str> {
    if let Some(marked) = marker::find(&cluster.client).await? {
        ensure!(marked == checksum.as_bytes(), "the cluster is not empty: it holds part of another backup");
        reserve_old_ids(cluster, manifest).await?;
        return Ok("Finishing the restore of");
    }
    let refuse = |page: Page| {
        ensure!(page.rows() == 0, "the cluster is not empty");
        Ok(())
    };
    cluster.for_each_shard(cluster.shards.clone(), async |shard| cluster.scan(shard, refuse).await).await?;
    for kind in cluster.link_types().await? {
        let agrees = manifest.link_types.get(&kind.name).is_none_or(|inverse| *inverse == kind.inverse);
        ensure!(
            agrees,
            "the link type '{}' has a different inverse in the cluster than in the backup",
            kind.name
        );
    }
    reserve_old_ids(cluster, manifest).await?;
    cluster.client.put_object(marker::ID, marker::KIND, checksum).if_version(0).await?;
    Ok("Restoring")
}

/// The old cluster went on handing out ids after its backup. The reservation also makes each shard refuse the old cluster's
/// positions in the change feed, so it must come before any write.
async fn reserve_old_ids(cluster: &Cluster, manifest: &Manifest) -> Result<()> {
    let began = manifest.began * 1_000_000;
    let now = began.max(UNIX_EPOCH.elapsed()?.as_micros() as u64);
    let reserve = async |shard| {
        // One slow clock must not bring the old ids back, so the cluster's counts too.
        let now = now.max(cluster.present_version(shard).await?);
        let id = new_ids::above_lost_history(manifest.last_id, began, now);
        cluster.reserve_ids(shard, id.min(AdminCommand::MAX_RESERVED).max(manifest.last_id)).await
    };
    cluster.for_each_shard(cluster.shards.clone(), reserve).await.map(drop)
}

async fn define_link_types(cluster: &Cluster, manifest: &Manifest) -> Result<()> {
    let defined = cluster.link_types().await?.into_iter().map(|kind| (kind.name, kind.inverse)).collect();
    stream::iter(missing_definitions(&manifest.link_types, &defined))
        .map(|(kind, inverse)| cluster.client.define(kind, inverse))
        .buffer_unordered(CONCURRENT_DEFINITIONS)
        .try_collect::<()>()
        .await?;
    Ok(())
}

/// One definition makes both a type and its inverse.
fn missing_definitions<'a>(wanted: &'a LinkTypes, defined: &LinkTypes) -> Vec<(&'a str, Option<&'a str>)> {
    let missing = wanted.iter().filter(|(kind, inverse)| defined.get(*kind) != Some(inverse));
    let missing = missing.map(|(kind, inverse)| (kind.as_str(), inverse.as_deref()));
    missing.filter(|&(kind, inverse)| inverse.is_none_or(|inverse| kind <= inverse)).collect()
}

async fn load(
    cluster: &Cluster,
    folder: &BackupFolder,
    manifest: &Manifest,
    in_flight: InFlightArgs,
    progress: &Progress,
) -> Result<()> {
    let client = &cluster.client;
    define_link_types(cluster, manifest).await?;
    let mut loader = Loader::new(client, in_flight);
    // If the backup has an object with the marker's id, it is written last, and replaces the marker.
    let mut object_with_marker_id = None;
    // The objects that expire come last. An expiry would otherwise spare the links that are loaded after it.
    for is_expiring in std::iter::once(false).chain((manifest.format == FORMAT_WITH_TTLS).then_some(true)) {
        progress.bar.set_position(0);
        for shard in 0..manifest.shards {
            let mut lines = Lines::open(&folder.rows_path(shard), &progress.bar)?;
            while let Some(line) = lines.next()? {
                let (kind, row) = json::read_typed(&line)
                    .map_err(|why| anyhow!("{}:{}: {why}", lines.name, lines.number))?;
                if matches!(row, Row::Object { ttl: Some(_), .. }) != is_expiring {
                    continue;
                }
                while let Some(((), outcome)) = loader.wait_if_full().await {
                    outcome?;
                }
                match row {
                    Row::Object { id: marker::ID, .. } => object_with_marker_id = Some((kind, row)),
                    row => loader.push(kind, row, ()),
                }
                progress.add_rows(1);
            }
        }
        while let Some(((), outcome)) = loader.next().await {
            outcome?;
        }
    }
    match object_with_marker_id {
        Some((kind, row)) => loader.push(kind, row, ()),
        None => _ = client.delete_object(marker::ID).await?,
    }
    loader.next().await.map(|((), outcome)| outcome).transpose()?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pair_of_types_is_defined_once_and_not_again_by_a_second_run() {
        let types = |pairs: &[(&str, Option<&str>)]| -> LinkTypes {
            pairs.iter().map(|&(kind, inverse)| (kind.into(), inverse.map(Into::into))).collect()
        };
        let all = [("a", Some("b")), ("b", Some("a")), ("c", Some("c")), ("d", None), ("e", None)];
        assert_eq!(missing_definitions(&types(&all), &types(&all[4..])), [all[0], all[2], all[3]]);
    }
}
