//! `liana backup`: copies a live cluster to a folder or to object storage.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io::BufWriter;

use anyhow::{Context, Result, ensure};
use indicatif::{HumanBytes, HumanCount};
use liana_admin::ConnectArgs;
use liana_client::{Error, Id};
use liana_model::new_ids::follows_lost_history;

use super::archive::{self, NewFull};
use super::cut::Cut;
use super::folder::{BackupFolder, Base, FORMAT_OF_FLEET, LockedFolder, Manifest, SavedRows};
use super::histories::{Histories, RECOVERED_MEANWHILE};
use super::inventory::{Findings, Inventory};
use super::late_writes::{Redo, is_saved_side};
use super::place::{Place, Store, Upload};
use super::purged_links::PurgedLinks;
use super::segment::{Chain, Part};
use super::time::Time;
use super::unsaved_links::UnsavedLinks;
use super::{continuous, tail};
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
    /// A folder, or s3://BUCKET/PREFIX, gs://BUCKET/PREFIX or az://CONTAINER/PREFIX. It must be new or empty, or hold an
    /// interrupted backup. A URL, or the place of a continuous backup, takes any number of backups of one cluster
    place: Place,
    /// Read the backup back, and say which times it covers. It needs no cluster
    #[arg(long, conflicts_with = "continuous")]
    verify: bool,
    /// Take a full backup, and then save every change until stopped
    #[arg(long)]
    continuous: bool,
    #[command(flatten)]
    options: continuous::Options,
    #[command(flatten)]
    connect: ConnectArgs,
}

/// Where a full backup's files go.
#[derive(Clone, Copy)]
enum Target<'t> {
    Folder(&'t LockedFolder<'t>),
    Archive(&'t NewFull<'t>),
}

/// What is noted before a backup reads anything. The fields are the [`Manifest`]'s.
struct Start {
    began: Time,
    after: BTreeMap<String, u64>,
    has_ends: bool,
}

/// One shard's file.
enum Output<'t> {
    Nowhere,
    File(Box<BufWriter<OutputFile>>),
    Upload(&'t NewFull<'t>, Box<Upload>),
}

/// Writes a complete backup, or fails and leaves nothing that `liana restore` would take for one.
pub fn run(Args { place, verify, continuous, options, connect }: Args) -> Result<()> {
    if verify {
        return super::runtime()?.block_on(super::verify::run(&place));
    } else if continuous {
        return continuous::run(&place, options, &connect);
    }
    connect.run_on_every_shard(async |client| {
        let cluster = &Cluster::new(client).await?;
        let begin = || {
            eprintln!("Copying the {} shards of cluster {} to {place}", cluster.shards.len(), cluster.id);
            Progress::new(cluster.shards.len() as u64)
        };
        let (result, progress, size) = match &place {
            Place::Folder(path) if !archive::is_archive(&place) => {
                let folder = BackupFolder(path.clone());
                let (locked, progress) = (folder.prepare()?, begin());
                let start = Start::now(cluster, BTreeMap::new()).await?;
                let result = back_up(cluster, Target::Folder(&locked), start, None, &progress).await;
                (result, progress, format!("{}, ", HumanBytes(folder.bytes())))
            }
            _ => {
                let store = place.create()?;
                archive::claim(&store, &cluster.id).await.with_context(|| format!("cannot use {place}"))?;
                let progress = begin();
                (add_full(cluster, &store, None, &progress).await, progress, String::new())
            }
        };
        let Manifest { objects, links, .. } = result.context("the backup is incomplete; run it again")?;
        let time = progress.finish();
        println!("Backed up {} objects and {} links, {size}{time}", HumanCount(objects), HumanCount(links));
        Ok(())
    })
}

/// Adds a full backup to an archive. A continuous backup gives the [segments](Base::segments) that will follow it.
pub(super) async fn add_full(
    cluster: &Cluster,
    store: &Store,
    segments: Option<Vec<u64>>,
    progress: &Progress,
) -> Result<Manifest> {
    let fulls = Inventory::new(store, Findings::default()).readable_fulls().await?;
    let mut after = BTreeMap::new();
    for chain in Chain::all(store, &cluster.id).await? {
        let known = archive::known_segment(&fulls, &chain.folder);
        after.insert(chain.folder.clone(), chain.last_number(known).await?.unwrap_or(known));
    }
    let mut has_ends = true;
    for part in Part::all(segments.as_ref().map_or(0, Vec::len)) {
        has_ends &= !matches!(Chain::new(store, &cluster.id, part).ends().read().await?, Ok(None));
    }
    let start = Start { has_ends, ..Start::now(cluster, after).await? };
    let full = NewFull::new(store, start.began).await?;
    let result = back_up(cluster, Target::Archive(&full), start, segments, progress).await;
    if result.is_err() {
        full.discard().await;
    }
    result
}

impl Start {
    async fn now(cluster: &Cluster, after: BTreeMap<String, u64>) -> Result<Start> {
        let began = match tail::settle(cluster, cluster.shards.end).await {
            // A cluster without a feed has no continuous backup with whose times this one could be compared.
            Err(error) if matches!(error.downcast_ref(), Some(Error::Invalid(_))) => Time::now(),
            settled => settled?.time,
        };
        Ok(Start { began, after, has_ends: false })
    }
}

async fn back_up(
    cluster: &Cluster,
    target: Target<'_>,
    Start { began, after, has_ends }: Start,
    segments: Option<Vec<u64>>,
    progress: &Progress,
) -> Result<Manifest> {
    let histories = Histories::read(cluster).await?;
    let was_recovered = follows_lost_history(last_id(cluster).await?);
    check_links(cluster, was_recovered, progress).await?;
    let copy = async || {
        let cut = Cut { leaves_blocks_partial: segments.is_some(), ..Cut::open(cluster).await? };
        let mut base = None;
        if let Some(segments) = segments.clone() {
            // No view has a change that was decided later than this.
            let times =
                cluster.on_every_shard(async |shard| Ok(tail::settle(cluster, shard).await?.time)).await?;
            let (from, views) =
                (times.into_iter().max().unwrap_or_default(), cut.views.iter().map(|it| it.index).collect());
            base = Some(Base { from, views, segments, rows: Vec::new(), has_ends });
        }
        Ok((read_shards(cluster, cut, Some(target), progress).await?, base))
    };
    let (rows, base) = retrying(copy).await?;
    // The ids and the link types are read after the rows, so that they cover everything that a row names.
    let last_id = last_id(cluster).await?;
    ensure!(was_recovered || !follows_lost_history(last_id), RECOVERED_MEANWHILE);
    let link_types = cluster.link_types().await?.into_iter().map(|kind| (kind.name, kind.inverse)).collect();
    histories.check_unchanged(cluster).await?;
    let (cluster, shards) = (cluster.id.clone(), cluster.shards.end);
    let base = base.map(|base| Base { rows: rows.clone(), ..base });
    let manifest = Manifest {
        format: FORMAT_OF_FLEET,
        cluster,
        began: began.0 / 1_000_000,
        began_exactly: Some(began),
        after,
        shards,
        link_types,
        last_id,
        objects: 0,
        links: 0,
        has_ttls: None,
        is_marked_complete: matches!(target, Target::Archive(_)),
        base,
    }
    .with_rows(&rows);
    match target {
        Target::Folder(folder) => folder.finish(&manifest)?,
        Target::Archive(full) => full.finish(&manifest).await?,
    }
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

/// Fails if a link lacks the side that is saved. If given a target, it writes every shard's file there, and returns the
/// numbers of objects and links in each, by shard.
async fn read_shards(
    cluster: &Cluster,
    cut: Cut,
    target: Option<Target<'_>>,
    progress: &Progress,
) -> Result<Vec<SavedRows>> {
    progress.bar.set_position(0);
    let unsaved = RefCell::new(UnsavedLinks::new());
    let copy = async {
        let purged = PurgedLinks::read(cluster, &cut).await?;
        let copy_one = async |shard| {
            let scan = cluster.scan_view(cut.views[usize::from(shard)]);
            let redo = cut.redo(shard)?;
            Ok((shard, read_shard(scan, redo, &purged, &unsaved, target, progress).await?))
        };
        cluster.for_each_shard(cluster.shards.clone(), copy_one).await
    };
    let counts = tokio::select! {
        counts = copy => counts?,
        never = cluster.keep_open(&cut.views) => never,
    };
    // Most of these links were just being written. Any other would be missing from the backup.
    match unsaved.into_inner().list() {
        Some(suspects) => check_suspects(cluster, suspects, progress).await.context(REPAIR_ADVICE)?,
        None => check_inverses(cluster).await.context(REPAIR_ADVICE)?,
    }
    Ok(BTreeMap::from_iter(counts).into_values().collect())
}

/// Does the work of [`read_shards`] for one shard.
async fn read_shard(
    mut scan: Scan<'_>,
    mut redo: Redo<'_>,
    purged: &PurgedLinks,
    unsaved: &RefCell<UnsavedLinks>,
    target: Option<Target<'_>>,
    progress: &Progress,
) -> Result<SavedRows> {
    let shard = scan.read_view.shard;
    let mut output = match target {
        None => Output::Nowhere,
        Some(Target::Folder(folder)) => Output::File(folder.create_rows(shard)?.into()),
        Some(Target::Archive(full)) => Output::Upload(full, full.create_rows(shard).into()),
    };
    let mut saved = SavedRows::default();
    let mut save = |output: &mut Output, kind: &str, row: Row| {
        saved.count(&row);
        match output {
            Output::Nowhere => Ok(()),
            Output::File(file) => json::write_typed(file, kind, &row),
            Output::Upload(_, upload) => json::write_typed(&mut upload.unsent, kind, &row),
        }
    };
    while let Some(page) = scan.next_page().await? {
        progress.add_rows(if target.is_some() { page.rows() } else { 0 });
        for (id, object) in page.objects {
            let ttl = page.ttls.get(&id).copied();
            if !redo.takes_object(id, &object, ttl) {
                save(&mut output, &object.kind, Row::Object { id, data: object.data, ttl })?;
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
                    save(&mut output, &list.kind.name, Row::link(list.id, link))?;
                }
            }
        }
        if let Output::Upload(_, upload) = &mut output {
            upload.send().await?;
        }
    }
    redo.finish(|id1, kind, id2| purged.is_inverse_doomed(id1, kind, id2))?
        .into_iter()
        .try_for_each(|(kind, row)| save(&mut output, &kind, row))?;
    match output {
        Output::Nowhere => {}
        Output::File(file) => OutputFile::finish(*file)?,
        Output::Upload(full, upload) => full.finish_rows(shard, *upload).await?,
    }
    progress.bar.inc(1);
    Ok(saved)
}
