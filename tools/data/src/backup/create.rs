//! `liana backup`: copies a live cluster to a folder.

use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use indicatif::{HumanBytes, HumanCount};
use liana_admin::ConnectArgs;
use liana_client::Error;

use super::folder::{BackupFolder, FORMAT, Manifest};
use super::marker;
use crate::cluster::{Cluster, Page, Shard};
use crate::files::{OutputFile, json};
use crate::progress::Progress;
use crate::row::Row;

/// The copy of a shard starts again if no replica has kept its read view.
const ATTEMPTS: usize = 3;

/// The arguments of `liana backup`.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// A new or empty folder, or the folder of an interrupted backup
    dir: PathBuf,
    #[command(flatten)]
    connect: ConnectArgs,
}

/// Writes a complete backup, or fails and leaves a folder that `liana restore` refuses.
pub fn run(Args { dir, connect }: Args) -> Result<()> {
    let folder = BackupFolder(dir);
    let began = UNIX_EPOCH.elapsed()?.as_secs();
    connect.run_on_every_shard(async |client| {
        let cluster = &Cluster::new(client).await?;
        ensure!(
            marker::find(&cluster.client).await?.is_none(),
            "this cluster is half restored; finish the restore first"
        );
        folder.prepare()?;
        eprintln!(
            "Copying the {} shards of cluster {} to {}",
            cluster.shards.len(),
            cluster.id,
            folder.0.display()
        );
        let progress = Progress::new(cluster.shards.len() as u64);
        let result = back_up(cluster, &folder, began, &progress).await;
        let Manifest { objects, links, .. } = result.context("the backup is incomplete; run it again")?;
        let time = progress.finish();
        let size = HumanBytes(folder.bytes());
        println!("Backed up {} objects and {} links, {size}, {time}", HumanCount(objects), HumanCount(links));
        Ok(())
    })
}

async fn back_up(
    cluster: &Cluster,
    folder: &BackupFolder,
    began: u64,
    progress: &Progress,
) -> Result<Manifest> {
    let copy_with_retries = async |shard| {
        for _ in 1..ATTEMPTS {
            match copy_shard(cluster, shard, folder, progress).await {
                Err(error) if matches!(error.downcast_ref(), Some(Error::Invalid(_))) => {}
                other => return other,
            }
        }
        copy_shard(cluster, shard, folder, progress).await
    };
    let counts = cluster.for_each_shard(cluster.shards.clone(), copy_with_retries).await?;
    // The ids and the link types are read after the rows, so that they cover everything that a row names.
    let last_ids = cluster
        .for_each_shard(cluster.shards.clone(), async |shard| cluster.reserve_ids(shard, 0).await)
        .await?;
    let link_types = cluster.link_types().await?.into_iter().map(|kind| (kind.name, kind.inverse)).collect();
    let manifest = Manifest {
        format: FORMAT,
        cluster: cluster.id.clone(),
        began,
        shards: cluster.shards.end,
        link_types,
        last_id: last_ids.into_iter().max().unwrap_or(0),
        objects: counts.iter().map(|count| count.0).sum(),
        links: counts.iter().map(|count| count.1).sum(),
    };
    folder.finish(&manifest)?;
    Ok(manifest)
}

/// Writes one shard's file, and returns the numbers of objects and links in it.
async fn copy_shard(
    cluster: &Cluster,
    shard: Shard,
    folder: &BackupFolder,
    progress: &Progress,
) -> Result<(u64, u64)> {
    let mut output = OutputFile::create(&folder.rows_path(shard))?;
    let mut objects = 0;
    let mut links = 0;
    let save = |page: Page| {
        progress.add_rows(page.rows());
        for (id, object) in page.objects {
            json::write(&mut output, Some(&object.kind), &Row::Object { id, data: object.data })?;
            objects += 1;
        }
        for list in page.lists {
            // The shards' read views are from different moments, so a link and its inverse may disagree. Only the side
            // with the lower id is saved, so that all links between two ids come from one moment.
            for link in
                list.links.into_iter().filter(|link| list.kind.inverse.is_none() || list.id <= link.id2)
            {
                json::write(&mut output, Some(&list.kind.name), &Row::link(list.id, link))?;
                links += 1;
            }
        }
        Ok(())
    };
    cluster.scan(shard, save).await?;
    OutputFile::finish(output)?;
    progress.bar.inc(1);
    Ok((objects, links))
}
