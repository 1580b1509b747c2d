//! `liana restore`. Rows go in as ordinary writes, so the cluster itself makes each link's inverse.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use indicatif::HumanCount;
use liana_admin::ConnectArgs;

use super::folder::{Folder, Manifest};
use super::marker;
use crate::cluster::{Cluster, InFlight, Loader, Page};
use crate::files::{Lines, json};
use crate::progress::Progress;
use crate::row::Row;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// The folder that `liana backup` wrote
    dir: PathBuf,
    #[command(flatten)]
    in_flight: InFlight,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub fn run(Args { dir, in_flight, connect }: Args) -> Result<()> {
    let folder = Folder(dir);
    eprintln!("Checking the backup in {}", folder.0.display());
    let verified = folder.verify(&Progress::new(folder.bytes()).bar);
    let (manifest, checksum) =
        verified.context("nothing was written, since the backup is damaged or partial")?;
    let contents =
        format!("{} objects and {} links", HumanCount(manifest.objects), HumanCount(manifest.links));
    connect.run(async |client| {
        let cluster = &Cluster::new(client).await?;
        let begun = begin(cluster, &manifest, &checksum).await.context("the restore has not begun")?;
        eprintln!("{begun} {contents} of cluster {} into cluster {}", manifest.cluster, cluster.id);
        let progress = Progress::new(folder.bytes());
        let filled = fill(cluster, &folder, &manifest, in_flight, &progress).await;
        filled.context("the restore stopped; run it again before the cluster is used")?;
        println!("Restored {contents} {}", progress.finish());
        Ok(())
    })
}

/// Marks an empty cluster as this backup's, unless it is already. Returns the word for what comes next.
async fn begin(cluster: &Cluster, manifest: &Manifest, checksum: &str) -> Result<&'static str> {
    if let Some(marked) = marker::find(&cluster.client).await? {
        ensure!(marked == checksum.as_bytes(), "the cluster is not empty: it holds part of another backup");
        return Ok("Finishing the restore of");
    }
    let refuse = |page: Page| (page.rows() == 0).then_some(()).context("the cluster is not empty");
    cluster.each(cluster.shards.clone(), async |shard| cluster.scan(shard, refuse).await).await?;
    for kind in cluster.link_types().await? {
        let agrees = manifest.link_types.get(&kind.name).is_none_or(|inverse| *inverse == kind.inverse);
        ensure!(
            agrees,
            "the cluster gives the link type '{}' another inverse than the backup does",
            kind.name
        );
    }
    cluster.client.put_object(marker::ID, marker::KIND, checksum).if_version(0).await?;
    Ok("Restoring")
}

async fn fill(
    cluster: &Cluster,
    folder: &Folder,
    manifest: &Manifest,
    in_flight: InFlight,
    progress: &Progress,
) -> Result<()> {
    let (client, types) = (&cluster.client, &manifest.link_types);
    futures_util::future::try_join_all(
        types.iter().map(|(kind, inverse)| client.define(kind, inverse.as_deref())),
    )
    .await?;
    cluster
        .each(cluster.shards.clone(), async |shard| cluster.reserve(shard, manifest.last_id).await)
        .await?;
    let (mut loader, mut in_markers_place) = (Loader::new(client, in_flight), None);
    for shard in 0..manifest.shards {
        let mut lines = Lines::open(&folder.rows(shard), &progress.bar)?;
        while let Some(line) = lines.next()? {
            let (kind, row) =
                json::read_typed(&line).map_err(|why| anyhow!("{}:{}: {why}", lines.name, lines.number))?;
            while let Some(((), outcome)) = loader.make_room().await {
                outcome?;
            }
            match row {
                Row::Object { id: marker::ID, data } => in_markers_place = Some((kind, data)),
                row => loader.push(kind, row, ()),
            }
            progress.add_rows(1);
        }
    }
    while let Some(((), outcome)) = loader.next().await {
        outcome?;
    }
    match in_markers_place {
        Some((kind, data)) => client.put_object(marker::ID, &kind, data).await?,
        None => client.delete_object(marker::ID).await?,
    };
    Ok(())
}
