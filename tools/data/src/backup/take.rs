//! `liana backup`.

use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use indicatif::{HumanBytes, HumanCount};
use liana_admin::ConnectArgs;
use liana_client::Error;

use super::folder::{FORMAT, Folder, Manifest};
use super::marker;
use crate::cluster::{Cluster, Page, Shard};
use crate::files::{Sink, json};
use crate::progress::Progress;
use crate::row::Row;

/// A shard is begun again if no replica has kept its pin.
const ATTEMPTS: usize = 3;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// A new or empty folder, or that of a backup that was interrupted
    dir: PathBuf,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub fn run(Args { dir, connect }: Args) -> Result<()> {
    let (folder, began) = (Folder(dir), UNIX_EPOCH.elapsed()?.as_secs());
    connect.run_on_every_shard(async |client| {
        let cluster = &Cluster::new(client).await?;
        ensure!(
            marker::find(&cluster.client).await?.is_none(),
            "this cluster is half restored; finish that first"
        );
        folder.claim()?;
        eprintln!(
            "Copying the {} shards of cluster {} to {}",
            cluster.shards.len(),
            cluster.id,
            folder.0.display()
        );
        let progress = Progress::new(cluster.shards.len() as u64);
        let taken = take(cluster, &folder, began, &progress).await;
        let Manifest { objects, links, .. } =
            taken.context("the backup is not whole, and can be run again")?;
        let (time, size) = (progress.finish(), HumanBytes(folder.bytes()));
        println!("Backed up {} objects and {} links, {size}, {time}", HumanCount(objects), HumanCount(links));
        Ok(())
    })
}

async fn take(cluster: &Cluster, folder: &Folder, began: u64, progress: &Progress) -> Result<Manifest> {
    let copy = async |shard| {
        for _ in 1..ATTEMPTS {
            match copy(cluster, shard, folder, progress).await {
                Err(error) if matches!(error.downcast_ref(), Some(Error::Invalid(_))) => {}
                other => return other,
            }
        }
        copy(cluster, shard, folder, progress).await
    };
    let counts = cluster.each(cluster.shards.clone(), copy).await?;
    // These come after the rows, so they cover every id and type that a row names.
    let last_ids =
        cluster.each(cluster.shards.clone(), async |shard| cluster.reserve(shard, 0).await).await?;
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
    folder.seal(&manifest).map(|()| manifest)
}

/// Returns how many objects and links it saved.
async fn copy(cluster: &Cluster, shard: Shard, folder: &Folder, progress: &Progress) -> Result<(u64, u64)> {
    let (mut sink, mut objects, mut links) = (Sink::create(&folder.rows(shard))?, 0, 0);
    let save = |page: Page| {
        progress.add_rows(page.rows());
        for (id, object) in page.objects {
            json::write(&mut sink, Some(&object.kind), &Row::Object { id, data: object.data })?;
            objects += 1;
        }
        for list in page.lists {
            // Shards are pinned at different moments, so a link and its inverse may disagree. Only the
            // lower id's side is kept, and so all that is said of two ids is from one moment.
            for link in
                list.links.into_iter().filter(|link| list.kind.inverse.is_none() || list.id <= link.id2)
            {
                json::write(&mut sink, Some(&list.kind.name), &Row::link(list.id, link))?;
                links += 1;
            }
        }
        Ok(())
    };
    cluster.scan(shard, save).await?;
    Sink::finish(sink)?;
    progress.bar.inc(1);
    Ok((objects, links))
}
