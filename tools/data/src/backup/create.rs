//! `liana backup`: copies a live cluster to a folder.

use std::cell::RefCell;
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use indicatif::{HumanBytes, HumanCount};
use liana_admin::ConnectArgs;
use liana_client::{Error, Id};
use liana_model::new_ids::follows_lost_history;

use super::cut::Cut;
use super::folder::{BackupFolder, FORMAT, FORMAT_WITH_TTLS, LockedFolder, Manifest};
use super::histories::{Histories, RECOVERED_MEANWHILE};
use super::late_writes::{Redo, is_saved_side};
use super::purged_links::PurgedLinks;
use super::unsaved_links::UnsavedLinks;
use crate::check::{check_inverses, check_suspects};
use crate::cluster::{Cluster, Scan};
use crate::files::{OutputFile, json};
use crate::progress::Progress;
use crate::row::Row;

/// A reading starts again if no replica of some shard has kept its read view.
const ATTEMPTS: usize = 3;
const REPAIR_ADVICE: &str =
    "the links have not been shown to agree with their inverses; first run: liana check --repair";

/// The arguments of `liana backup`.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// A new or empty folder, or the folder of an interrupted backup
    dir: PathBuf,
    #[command(flatten)]
    connect: ConnectArgs,
}

/// What one shard's file holds.
#[derive(Default)]
struct SavedRows {
    objects: u64,
    links: u64,
    has_ttls: bool,
}

/// Writes a complete backup, or fails and leaves a folder that `liana restore` refuses.
pub fn run(Args { dir, connect }: Args) -> Result<()> {
    let folder = BackupFolder(dir);
    let began = UNIX_EPOCH.elapsed()?.as_secs();
    connect.run_on_every_shard(async |client| {
        let cluster = &Cluster::new(client).await?;
        let locked = folder.prepare()?;
        eprintln!(
            "Copying the {} shards of cluster {} to {}",
            cluster.shards.len(),
            cluster.id,
            folder.0.display()
        );
        let progress = Progress::new(cluster.shards.len() as u64);
        let result = back_up(cluster, &locked, began, &progress).await;
        let Manifest { objects, links, .. } = result.context("the backup is incomplete; run it again")?;
        let time = progress.finish();
        let size = HumanBytes(folder.bytes());
        println!("Backed up {} objects and {} links, {size}, {time}", HumanCount(objects), HumanCount(links));
        Ok(())
    })
}

async fn back_up(
    cluster: &Cluster,
    folder: &LockedFolder<'_>,
    began: u64,
    progress: &Progress,
) -> Result<Manifest> {
    let histories = Histories::read(cluster).await?;
    let was_recovered = follows_lost_history(last_id(cluster).await?);
    check_links(cluster, was_recovered, progress).await?;
    let copy = async || read_shards(cluster, Cut::open(cluster).await?, Some(folder), progress).await;
    let counts = retrying(copy).await?;
    // The ids and the link types are read after the rows, so that they cover everything that a row names.
    let last_id = last_id(cluster).await?;
    ensure!(was_recovered || !follows_lost_history(last_id), RECOVERED_MEANWHILE);
    let link_types = cluster.link_types().await?.into_iter().map(|kind| (kind.name, kind.inverse)).collect();
    histories.check_unchanged(cluster).await?;
    let manifest = Manifest {
        format: if counts.iter().any(|count| count.has_ttls) { FORMAT_WITH_TTLS } else { FORMAT },
        cluster: cluster.id.clone(),
        began,
        shards: cluster.shards.end,
        link_types,
        last_id,
        objects: counts.iter().map(|count| count.objects).sum(),
        links: counts.iter().map(|count| count.links).sum(),
    };
    folder.finish(&manifest)?;
    Ok(manifest)
}

/// A backup holds one side of each link, and a loss may have taken just that side.
///
/// The copy looks for such links too, but it cannot tell one that is repaired meanwhile from one that is being added.
async fn check_links(cluster: &Cluster, was_recovered: bool, progress: &Progress) -> Result<()> {
    if was_recovered {
        eprintln!(
            "The cluster has been recovered or restored, so first checking that every link has its inverse"
        );
        return check_inverses(cluster).await.context(REPAIR_ADVICE);
    }
    let look = async || read_shards(cluster, Cut::open_rough(cluster).await?, None, progress).await;
    retrying(look).await.map(drop)
}

async fn retrying<T>(attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    for _ in 1..ATTEMPTS {
        match attempt().await {
            Err(error) if matches!(error.downcast_ref(), Some(Error::Invalid(_))) => {}
            result => return result,
        }
    }
    attempt().await
}

async fn last_id(cluster: &Cluster) -> Result<Id> {
    let ask = async |shard| cluster.reserve_ids(shard, 0).await;
    Ok(cluster.for_each_shard(cluster.shards.clone(), ask).await?.into_iter().max().unwrap_or(0))
}

/// Fails if a link lacks the side that is saved. If given a folder, it writes every shard's file there, and returns the
/// numbers of objects and links in each.
async fn read_shards(
    cluster: &Cluster,
    cut: Cut,
    folder: Option<&LockedFolder<'_>>,
    progress: &Progress,
) -> Result<Vec<SavedRows>> {
    progress.bar.set_position(0);
    let unsaved = RefCell::new(UnsavedLinks::new());
    let copy = async {
        let purged = PurgedLinks::read(cluster, &cut).await?;
        let copy_one = async |shard| {
            let scan = cluster.scan_view(cut.views[usize::from(shard)]);
            let redo = cut.redo(shard)?;
            read_shard(scan, redo, &purged, &unsaved, folder, progress).await
        };
        cluster.for_each_shard(cluster.shards.clone(), copy_one).await
    };
    let counts = tokio::select! {
        counts = copy => counts?,
        never = cut.keep_open(cluster) => never,
    };
    // Most of these links were just being written. Any other would be missing from the backup.
    match unsaved.into_inner().list() {
        Some(suspects) => check_suspects(cluster, suspects, progress).await.context(REPAIR_ADVICE)?,
        None => check_inverses(cluster).await.context(REPAIR_ADVICE)?,
    }
    Ok(counts)
}

/// Does the work of [`read_shards`] for one shard.
async fn read_shard(
    mut scan: Scan<'_>,
    mut redo: Redo<'_>,
    purged: &PurgedLinks,
    unsaved: &RefCell<UnsavedLinks>,
    folder: Option<&LockedFolder<'_>>,
    progress: &Progress,
) -> Result<SavedRows> {
    let shard = scan.read_view.shard;
    let mut output = folder.map(|it| it.create_rows(shard)).transpose()?;
    let mut saved = SavedRows::default();
    let mut save = |kind: &str, row: Row| {
        *if matches!(row, Row::Object { .. }) { &mut saved.objects } else { &mut saved.links } += 1;
        saved.has_ttls |= matches!(row, Row::Object { ttl: Some(_), .. });
        output.as_mut().map_or(Ok(()), |output| json::write(output, Some(kind), &row))
    };
    while let Some(page) = scan.next_page().await? {
        progress.add_rows(if folder.is_some() { page.rows() } else { 0 });
        for (id, object) in page.objects {
            let ttl = page.ttls.get(&id).copied();
            if !redo.takes_object(id, &object, ttl) {
                save(&object.kind, Row::Object { id, data: object.data, ttl })?;
            }
        }
        for mut list in page.lists {
            let mut unsaved = unsaved.borrow_mut();
            let mut sides = unsaved.sides_of(list.id, &list.kind);
            for link in std::mem::take(&mut list.links) {
                let is_doomed = purged.is_doomed(&list, link.id2);
                let is_saved = is_saved_side(list.id, &list.kind, link.id2);
                if !is_doomed && let Some(sides) = &mut sides {
                    sides.add(link.id2, is_saved);
                }
                if is_saved && !redo.takes_link(&list, &link, is_doomed) && !is_doomed {
                    save(&list.kind.name, Row::link(list.id, link))?;
                }
            }
        }
    }
    redo.finish()?.into_iter().try_for_each(|(kind, row)| save(&kind, row))?;
    output.map(OutputFile::finish).transpose()?;
    progress.bar.inc(1);
    Ok(saved)
}
