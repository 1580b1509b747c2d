//! `liana backup`: copies a live cluster to a folder or to object storage.

use std::collections::BTreeMap;
use std::thread::JoinHandle;

use anyhow::{Context, Result, ensure};
use indicatif::{HumanBytes, HumanCount};
use liana_admin::ConnectArgs;
use liana_client::{Error, Id};
use liana_model::new_ids::follows_lost_history;
use tokio::sync::oneshot;

use super::archive::{self, NewFull};
use super::copy::{Copier, Speed, Target};
use super::cut::Cut;
use super::folder::{BackupFolder, Base, FORMAT_OF_FLEET, LockedFolder, Manifest};
use super::histories::{Histories, RECOVERED_MEANWHILE};
use super::inventory::{Findings, Inventory};
use super::leaders::Leaders;
use super::one_sided::{self, MayBeRepaired};
use super::place::{Place, Store};
use super::purged_links::PurgedLinks;
use super::resume::{self, Copied, Plan};
use super::segment::{Chain, Part};
use super::time::Time;
use super::{continuous, tail};
use crate::cluster::{Cluster, ReadView};
use crate::progress::Progress;

/// A backup starts again if no replica of some shard has kept its read view.
const ATTEMPTS: usize = 3;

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
    /// Finish a backup that was killed within the last minute, if there is one. It lacks the writes since that one began.
    /// A continuous backup always does so, and loses nothing
    #[arg(long, conflicts_with_all = ["verify", "continuous"])]
    resume: bool,
    #[command(flatten)]
    speed: Speed,
    #[command(flatten)]
    options: continuous::Options,
    #[command(flatten)]
    connect: ConnectArgs,
}

/// One full backup, with all its attempts.
pub(super) struct FullBackup<'b> {
    pub cluster: &'b Cluster,
    pub connect: &'b ConnectArgs,
    pub speed: Speed,
    /// A continuous backup gives the [segments](Base::segments) that will follow it.
    pub segments: Option<Vec<u64>>,
    pub may_resume: bool,
    pub progress: &'b Progress,
}

#[derive(Clone, Copy)]
pub(super) enum Destination<'d> {
    Folder(&'d LockedFolder<'d>),
    Archive(&'d Store),
}

/// Keeps views open until it is dropped. It has a thread, since the copy blocks its caller's.
struct Keeper(Option<(oneshot::Sender<()>, JoinHandle<()>)>);

/// Writes a complete backup, or fails and leaves nothing that `liana restore` would take for one.
pub fn run(Args { place, verify, continuous, resume, speed, options, connect }: Args) -> Result<()> {
    if verify {
        return super::runtime()?.block_on(super::verify::run(&place));
    } else if continuous {
        return continuous::run(&place, options, speed, &connect);
    }
    connect.run_on_every_shard(async |client| {
        let cluster = &Cluster::new(client).await?;
        let take = async |destination: Destination<'_>| {
            eprintln!("Copying the {} shards of cluster {} to {place}", cluster.shards.len(), cluster.id);
            let progress = &Progress::new(cluster.shards.len() as u64);
            let backup = FullBackup {
                cluster,
                connect: &connect,
                speed,
                segments: None,
                may_resume: resume,
                progress,
            };
            let manifest =
                backup.take(destination).await.context("the backup is incomplete; run it again")?;
            anyhow::Ok((manifest, progress.finish()))
        };
        let ((Manifest { objects, links, .. }, time), size) = match &place {
            Place::Folder(path) if !archive::is_archive(&place) => {
                let folder = BackupFolder(path.clone());
                (
                    take(Destination::Folder(&folder.prepare()?)).await?,
                    format!("{}, ", HumanBytes(folder.bytes())),
                )
            }
            _ => {
                let store = place.create()?;
                archive::claim(&store, &cluster.id).await.with_context(|| format!("cannot use {place}"))?;
                (take(Destination::Archive(&store)).await?, String::new())
            }
        };
        println!("Backed up {} objects and {} links, {size}{time}", HumanCount(objects), HumanCount(links));
        Ok(())
    })
}

impl FullBackup<'_> {
    pub async fn take(&self, destination: Destination<'_>) -> Result<Manifest> {
        let cluster = self.cluster;
        if let Some((plan, copied)) = self.interrupted(destination).await? {
            let (files, began) = (copied.files.len(), plan.began);
            eprintln!("Resuming the backup that began at {began}, which has copied {files} shards");
            match self.attempt(destination, &plan, copied).await {
                Err(error) if is_worth_repeating(&error) => eprintln!("Starting again: {error:#}"),
                result => return result,
            }
        }
        // A later attempt must not pass over a recovery either.
        let histories = Histories::read(cluster).await?;
        let was_recovered = follows_lost_history(last_id(cluster).await?);
        let mut are_links_checked = was_recovered && one_sided::check_after_recovery(cluster).await?;
        let mut attempts_left = ATTEMPTS;
        loop {
            let attempt = async {
                let plan =
                    self.plan(destination, histories.clone(), was_recovered, are_links_checked).await?;
                self.attempt(destination, &plan, Copied::default()).await
            };
            match attempt.await {
                Err(error) if is_worth_repeating(&error) && attempts_left > 1 => {
                    eprintln!("Starting again: {error:#}");
                    are_links_checked |= error.is::<MayBeRepaired>();
                    attempts_left -= usize::from(!error.is::<MayBeRepaired>());
                }
                result => return result,
            }
        }
    }

    /// The interrupted backup that has come furthest, of those that began last.
    async fn interrupted(&self, destination: Destination<'_>) -> Result<Option<(Plan, Copied)>> {
        let decode =
            |note: &[u8]| resume::decode(note, &self.cluster.id, self.segments.as_ref().map(Vec::len));
        let found = match destination {
            _ if !self.may_resume => None,
            Destination::Folder(folder) => folder.read_note().and_then(|note| decode(&note)),
            Destination::Archive(store) => {
                let notes = archive::unfinished_notes(store).await?.into_iter();
                let all = notes.filter_map(|(folder, note)| {
                    let (plan, mut copied) = decode(&note)?;
                    copied.folder = Some(folder);
                    Some((plan, copied))
                });
                all.max_by_key(|(plan, copied)| (plan.began, copied.files.len()))
            }
        };
        let Some((mut plan, copied)) = found else { return Ok(None) };
        plan.cut.link_types = self.cluster.link_types().await?;
        // In another history, the views' numbers would name other views.
        Ok(plan.histories.check_unchanged(self.cluster).await.is_ok().then_some((plan, copied)))
    }

    async fn plan(
        &self,
        destination: Destination<'_>,
        histories: Histories,
        was_recovered: bool,
        are_links_checked: bool,
    ) -> Result<Plan> {
        let cluster = self.cluster;
        let (after, has_ends) = match destination {
            Destination::Folder(_) => (BTreeMap::new(), false),
            Destination::Archive(store) => self.read_chains(store).await?,
        };
        let began = match tail::settle(cluster, cluster.shards.end).await {
            // A cluster without a feed has no continuous backup with whose times this one could be compared.
            Err(error) if matches!(error.downcast_ref(), Some(Error::Invalid(_))) => Time::now(),
            settled => settled?.time,
        };
        if self.segments.is_some() {
            // No block from before the segments may be late for the cut. They would lack a purge that has found its inverse.
            cluster.on_every_shard(async |shard| tail::settle(cluster, shard).await).await?;
        }
        let mut earlier_views = Vec::new();
        if !are_links_checked {
            earlier_views = cluster.on_every_shard(async |shard| cluster.open_read_view(shard).await).await?;
        }
        let _keeper = Keeper::new(cluster, earlier_views.clone());
        let cut = Cut { leaves_blocks_partial: self.segments.is_some(), ..Cut::open(cluster).await? };
        let mut base = None;
        if let Some(segments) = self.segments.clone() {
            // No view has a change that was decided later than this.
            let times =
                cluster.on_every_shard(async |shard| Ok(tail::settle(cluster, shard).await?.time)).await?;
            let (from, views) =
                (times.into_iter().max().unwrap_or_default(), cut.views.iter().map(|it| it.index).collect());
            base = Some(Base { from, views, segments, rows: Vec::new(), has_ends });
        }
        Ok(Plan {
            cluster: cluster.id.clone(),
            began,
            after,
            base,
            histories,
            was_recovered,
            earlier_views,
            cut,
        })
    }

    /// Returns [`Manifest::after`] and [`Base::has_ends`].
    async fn read_chains(&self, store: &Store) -> Result<(BTreeMap<String, u64>, bool)> {
        let fulls = Inventory::new(store, Findings::default()).readable_fulls().await?;
        let mut after = BTreeMap::new();
        for chain in Chain::all(store, &self.cluster.id).await? {
            let known = archive::known_segment(&fulls, &chain.folder);
            after.insert(chain.folder.clone(), chain.last_number(known).await?.unwrap_or(known));
        }
        let mut has_ends = true;
        for part in Part::all(self.segments.as_ref().map_or(0, Vec::len)) {
            has_ends &= !matches!(Chain::new(store, &self.cluster.id, part).ends().read().await?, Ok(None));
        }
        Ok((after, has_ends))
    }

    /// No attempt finds the files of another plan, and in an archive none writes a name that another has used.
    async fn attempt(&self, destination: Destination<'_>, plan: &Plan, copied: Copied) -> Result<Manifest> {
        let predecessor = copied.folder.clone();
        let target = match (destination, &predecessor) {
            (Destination::Folder(folder), _) => {
                if copied.files.is_empty() {
                    folder.clear()?;
                }
                Target::Folder(folder)
            }
            (Destination::Archive(store), None) => Target::Archive(NewFull::new(store, plan.began).await?),
            (Destination::Archive(store), Some(folder)) => {
                Target::Archive(NewFull::succeeding(store, folder))
            }
        };
        let result = self.carry_out(plan, copied, &target).await;
        if let Target::Archive(full) = &target {
            match result {
                Ok(_) if predecessor.is_some() => full.discard_predecessors().await,
                Ok(_) => {}
                Err(_) => {
                    full.discard().await;
                    // A successor cannot tell a slow process from a dead one.
                    return full.finished_by_another(plan.began).await.map_or(result, Ok);
                }
            }
        }
        result
    }

    async fn carry_out(&self, plan: &Plan, copied: Copied, target: &Target<'_>) -> Result<Manifest> {
        let FullBackup { cluster, progress, .. } = *self;
        let keepers = [&plan.cut.views, &plan.earlier_views].map(|views| Keeper::new(cluster, views.clone()));
        let leaders = &Leaders::find(cluster, self.connect, &plan.histories, self.speed.rate).await?;
        let purged = &PurgedLinks::read(cluster, &plan.cut).await?;
        let order = leaders.in_turns(&plan.cut.views).await?;
        let Copied { files, unsaved, .. } =
            Copier { plan, order, leaders, purged, target, threads: self.speed.threads, progress }
                .copy_all(copied)?;
        one_sided::check_copy(cluster, leaders, unsaved, &plan.earlier_views, progress).await?;
        drop(keepers);

        // The ids and the link types are read after the rows, so that they cover everything that a row names.
        let last_id = last_id(cluster).await?;
        ensure!(plan.was_recovered || !follows_lost_history(last_id), RECOVERED_MEANWHILE);
        let link_types =
            cluster.link_types().await?.into_iter().map(|kind| (kind.name, kind.inverse)).collect();
        plan.histories.check_unchanged(cluster).await?;
        let (rows, hashes): (Vec<_>, Vec<_>) = files.into_values().unzip();
        let manifest = Manifest {
            format: FORMAT_OF_FLEET,
            cluster: cluster.id.clone(),
            began: plan.began.0 / 1_000_000,
            began_exactly: Some(plan.began),
            after: plan.after.clone(),
            shards: cluster.shards.end,
            link_types,
            last_id,
            objects: 0,
            links: 0,
            has_ttls: None,
            is_marked_complete: matches!(target, Target::Archive(_)),
            base: plan.base.clone().map(|base| Base { rows: rows.clone(), ..base }),
        }
        .with_rows(&rows);
        match target {
            Target::Folder(folder) => folder.finish(&manifest, &hashes)?,
            Target::Archive(full) => full.finish(&manifest, &hashes).await?,
        }
        Ok(manifest)
    }
}

fn is_worth_repeating(error: &anyhow::Error) -> bool {
    error.is::<MayBeRepaired>() || matches!(error.downcast_ref(), Some(Error::Invalid(_)))
}

async fn last_id(cluster: &Cluster) -> Result<Id> {
    let ask = async |shard| cluster.reserve_ids(shard, 0).await;
    Ok(cluster.for_each_shard(cluster.shards.clone(), ask).await?.into_iter().max().unwrap_or(0))
}

impl Keeper {
    fn new(cluster: &Cluster, views: Vec<ReadView>) -> Keeper {
        let (cluster, runtime, (stop, stopped)) =
            (cluster.clone(), tokio::runtime::Handle::current(), oneshot::channel());
        let keep =
            async move || tokio::select! { never = cluster.keep_open(&views) => never, _ = stopped => {} };
        Keeper(Some((stop, std::thread::spawn(move || runtime.block_on(keep())))))
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.0.take() {
            drop(stop);
            _ = thread.join();
        }
    }
}
