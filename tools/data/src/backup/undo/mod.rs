//! `liana undo`: gives each object and link that changed in a window of time its earlier state, on the live cluster.
//!
//! The backup says what has changed, and what it was. An item that has been written since is left alone, and no such write is
//! missed, even one that finds nothing:
//!
//! 1. The command sets a *watch* on the item, which any write ends.
//! 2. It reads the feeds up to the present, and so learns of every write from before the watch.
//! 3. Its own write is refused if the watch has ended.
//!
//! A purge ends no watch of a link that it does not find, and may run on another shard. So the command then reads the feeds
//! once more, and deletes again each link that it has brought back to such a list. A signal waits for that.

mod cached_file;
mod expiring_links;
mod feeds;
mod interruption;
mod items;
mod plan;
mod stash;
mod window;

use std::collections::{BTreeMap, HashSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::{HumanCount, ProgressBar};
use liana_admin::ConnectArgs;
use liana_client::{Error, Id};
use liana_model::catalog::Catalog;
use liana_model::feed_row::Mark;
use redis::{Cmd, Value, cmd};
use tokio::sync::Semaphore;

use self::feeds::{Feeds, WRITTEN_SINCE_UNKNOWN};
use self::interruption::Interruption;
use self::plan::{Earlier, Plan, Planned, Stage, Verdict};
use self::window::Window;
use super::archive::{Full, damaged};
use super::coverage::{Coverage, Reach};
use super::guesses::InexactArgs;
use super::history::History;
use super::place::Place;
use super::records::{Event, Item, What, describe};
use super::scratch::Scratch;
use super::tail::{Bookmark, Tail};
use super::time::Time;
use crate::cluster::Cluster;
use crate::files::Lines;
use crate::progress::Progress;

/// So many items are watched together, unless their data reaches [`GROUP_BYTES`] first. A watch lasts half a minute, and a group is halved if that has not been enough.
const GROUP: usize = 16_384;
const IN_FLIGHT: usize = 4096;
/// A follower takes 8 MiB of writes from a connection before it has answered them.
const BYTES_IN_FLIGHT: usize = 6 << 20;
const GROUP_BYTES: usize = 8 * BYTES_IN_FLIGHT;
const PURGE_POLL: Duration = Duration::from_millis(500);
const UNCHANGED: &str = "nothing was changed";

/// The arguments of `liana undo`.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// The folder or the URL of a continuous backup of this cluster
    place: Place,
    /// Items get the state that they had at this time, in RFC 3339
    #[arg(long, value_name = "TIME")]
    from: Time,
    /// Items that have been written after this time are left alone
    #[arg(long, value_name = "TIME")]
    to: Time,
    /// Undo only the objects of this type, or the links of this type and its inverse
    #[arg(long = "type", value_name = "TYPE")]
    kind: Option<String>,
    /// A file with an id on each line. No object of those ids, and no link from or to one, is brought back
    #[arg(long, value_name = "FILE")]
    keep_erased: Option<PathBuf>,
    /// Change nothing, and only count and list
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    inexact: InexactArgs,
    #[command(flatten)]
    connect: ConnectArgs,
}

struct Undo<'c> {
    cluster: &'c Cluster,
    feeds: Feeds,
    plan: Plan,
}

/// Undoes the window, or fails and can be run again.
pub fn run(Args { place, from, to, kind, keep_erased, dry_run, inexact, connect }: Args) -> Result<()> {
    ensure!(from < to, "--from must be before --to");
    let erased = keep_erased.as_deref().map(read_ids).transpose()?.unwrap_or_default();
    connect.run_on_every_shard(async |client| {
        let (cluster, temporary) = (&Cluster::new(client).await?, Scratch::new(None).context(UNCHANGED)?);
        eprintln!("Reading the backup in {place}");
        let read = read_history(cluster, &place, (from, to), temporary.path()).await;
        let (history, feeds, window) = read.context(UNCHANGED)?;
        let plan = Plan::new(&history, window, kind.as_deref(), erased).context(UNCHANGED)?;
        let guesses = plan.guesses().context(UNCHANGED)?;
        inexact.check(&guesses, from, "Choose another --from or --type").context(UNCHANGED)?;
        let mut undo = Undo { cluster, feeds, plan };
        drop((history, temporary));
        if dry_run {
            return undo.report(true).context(UNCHANGED);
        }
        undo.write_all().await.context("the undo has stopped; run it again")?;
        undo.report(false)
    })
}

fn read_ids(path: &Path) -> Result<HashSet<Id>> {
    let (mut lines, mut ids) = (Lines::open(path, &ProgressBar::hidden())?, HashSet::new());
    while let Some(line) = lines.next()? {
        let id = str::from_utf8(line.trim_ascii()).ok().and_then(|text| text.parse().ok());
        ids.insert(id.with_context(|| format!("{}:{}: the line is not an id", lines.name, lines.number))?);
    }
    Ok(ids)
}

/// Returns the history up to the present, in which every purge of the window has ended.
async fn read_history(
    cluster: &Cluster,
    place: &Place,
    (from, to): (Time, Time),
    folder: &Path,
) -> Result<(History, Feeds, Window)> {
    let download = async |full: &Full, reach: &Reach| {
        let (of, end) = (&full.manifest.cluster, *reach.times.end());
        ensure!(*of == cluster.id, "the backup is of cluster {of}, and this is {}", cluster.id);
        ensure!(to <= end, "{to} is not covered; from {from} on, the backup reaches {end}");
        ensure!(reach.is_current, "the backup has a gap after {end}, so {WRITTEN_SINCE_UNKNOWN}");
        let history = History::download(full, reach, Time::END, folder).await.map_err(damaged)?;
        let mut bookmark = Bookmark::default();
        for ((chain, _), end) in full.chains().into_iter().zip(&reach.ends) {
            bookmark.positions.extend(chain.bookmark_after(end.number).await??.1.positions);
        }
        Ok((history, Tail::new(bookmark)))
    };
    let (mut history, tail) = Coverage::read(&place.open()?).await?.read_covering(from, download).await?;
    let mut feeds = Feeds::after(&history, tail)?;
    feeds.catch_up(cluster, |shard, run| history.add(vec![(shard, run)], None), |_, _| Ok(())).await?;
    let window = Window::find(&history, from, to)?;

    // A purge that went on would delete links that the plan knows nothing of.
    let mut purges = HashSet::new();
    let note = |purges: &mut HashSet<_>, shard, event: Event| {
        match event.what {
            What::Mark(Mark::PurgeBegun(version, _)) if window.contains(shard, &event) => {
                _ = purges.insert((shard, version))
            }
            What::Mark(Mark::PurgeEnded(version)) => _ = purges.remove(&(shard, version)),
            _ => {}
        }
        Ok(())
    };
    for shard in cluster.shards.clone() {
        history.events(shard, |event| note(&mut purges, shard, event))?;
    }
    for attempt in 0.. {
        let keep = |shard, run| history.add(vec![(shard, run)], None);
        feeds.catch_up(cluster, keep, |shard, event| note(&mut purges, shard, event)).await?;
        if purges.is_empty() {
            break;
        } else if attempt % 20 == 0 {
            eprintln!("Waiting for {} purges of that time to end", purges.len());
        }
        tokio::time::sleep(PURGE_POLL).await;
    }
    history.add(Vec::new(), Some(feeds.catalog()))?;
    Ok((history, feeds, window))
}

impl Undo<'_> {
    /// Those of the items that need a write, and are wanted.
    fn to_do(
        &self,
        items: impl Iterator<Item = Item>,
        is_wanted: impl Fn(Item, &Planned) -> bool,
    ) -> Result<Vec<Item>> {
        let mut to_do = Vec::new();
        for item in items {
            let planned = self.plan.planned(item)?;
            if is_wanted(item, &planned) && self.plan.verdict(item, &planned)?.needs_write() {
                to_do.push(item);
            }
        }
        Ok(to_do)
    }

    async fn catch_up(&mut self) -> Result<()> {
        self.feeds.catch_up(self.cluster, |_, _| Ok(()), |shard, event| self.plan.note(shard, &event)).await
    }

    /// The objects come first, since a link's write would end its object's watch. Links are deleted before any is added, so that
    /// no list is longer in between than in the end.
    async fn write_all(&mut self) -> Result<()> {
        let progress = Progress::new(self.to_do(self.plan.items.keys(), |_, _| true)?.len() as u64);
        for stage in [Stage::Objects, Stage::Unlinks, Stage::Links] {
            let waiting = self.to_do(self.plan.items.keys(), |item, planned| planned.stage(item) == stage)?;
            let interruption = (stage == Stage::Links).then(Interruption::defer).transpose()?;
            let must_stop = || interruption.as_ref().is_some_and(Interruption::is_asked);
            self.write_in_groups(waiting, &progress, must_stop).await?;
            ensure!(!must_stop(), "interrupted");
        }
        ensure!(!self.plan.has_missed_expiry, "a TTL that was set in the window has run out meanwhile");
        Ok(())
    }

    /// Once it must stop, it only deletes again the links that it should not have brought back.
    async fn write_in_groups(
        &mut self,
        mut waiting: Vec<Item>,
        progress: &Progress,
        must_stop: impl Fn() -> bool,
    ) -> Result<()> {
        // Neighbouring items lie on one shard, which would otherwise take a whole group.
        rand::seq::SliceRandom::shuffle(&mut waiting[..], &mut rand::rng());
        let mut size = GROUP;
        while !waiting.is_empty() {
            let (mut group, mut bytes) = (Vec::new(), 0);
            while let Some(&item) = waiting.last().filter(|_| group.len() < size) {
                bytes += self.plan.planned(item)?.bytes();
                if bytes > GROUP_BYTES {
                    break;
                }
                group.extend(waiting.pop());
            }
            let (tried, refused) = (group.len(), self.write_group(&group).await?);
            self.catch_up().await?;
            let group = self.to_do(group.into_iter(), |_, _| true)?;
            progress.bar.inc((tried - group.len()) as u64);
            progress.add_rows(tried - group.len());
            if 2 * refused.min(group.len()) > tried {
                size /= 2;
                ensure!(
                    size > 0,
                    "the cluster keeps refusing the write of {}",
                    describe(group[0], &self.plan.catalog)
                );
            }
            waiting.extend(group);
            if must_stop() {
                // The plan is slow to read in any other order.
                waiting.sort_unstable();
                let is_to_erase =
                    |item, it: &Planned| !matches!(self.plan.verdict(item, it), Ok(Verdict::Undo));
                waiting = self.to_do(waiting.into_iter(), is_to_erase)?;
            }
        }
        Ok(())
    }

    /// Returns how many of the watches had ended.
    async fn write_group(&mut self, group: &[Item]) -> Result<usize> {
        let (cluster, catalog) = (self.cluster, &self.plan.catalog);
        let watch = async |&item: &Item| {
            let mut command = cmd("SHARD.WATCH");
            command.arg(cluster.shard_of(item.0.id).await?);
            let (number, _, _): (u64, Value, Value) =
                cluster.client.call(name(&mut command, item, catalog)).await?;
            anyhow::Ok((item, number))
        };
        let watched: Vec<_> =
            stream::iter(group).map(&watch).buffer_unordered(IN_FLIGHT).try_collect().await?;
        self.catch_up().await?;
        // An isolated block may have reached an object's shard before the watch, and the shard that orders its link only while the
        // first round drained the outboxes.
        if group.iter().any(|item| item.0.is_object()) {
            self.catch_up().await?;
        }

        let room = Semaphore::new(BYTES_IN_FLIGHT);
        let write = async |(item, number)| {
            let planned = self.plan.planned(item)?;
            let verdict = self.plan.verdict(item, &planned)?;
            if !verdict.needs_write() {
                return Ok(None);
            }
            let _room = room.acquire_many(planned.bytes() as u32).await?;
            let mut command = write_of(item, &planned, verdict, &self.plan)?;
            match cluster.client.call::<Value>(command.arg("WATCHED").arg(number)).await {
                Ok(_) => Ok(Some((item, true))),
                Err(Error::Conflict(_)) => Ok(Some((item, false))),
                Err(error) => bail!("{}: {error}", describe(item, &self.plan.catalog)),
            }
        };
        let outcomes: Vec<_> =
            stream::iter(watched).map(&write).buffer_unordered(IN_FLIGHT).try_collect().await?;
        let mut refused = 0;
        for (item, is_written) in outcomes.into_iter().flatten() {
            if is_written {
                self.plan.note_written(item)?;
            }
            refused += usize::from(!is_written);
        }
        Ok(refused)
    }

    fn report(&self, is_dry_run: bool) -> Result<()> {
        let mut counts = BTreeMap::<_, u64>::new();
        for entry in self.plan.items.iter() {
            let (item, planned) = entry?;
            let verdict = match self.plan.verdict(item, &planned)? {
                Verdict::Undo => Verdict::Undone,
                Verdict::EraseAgain => Verdict::StaysErased,
                verdict => verdict,
            };
            match verdict {
                Verdict::WrittenSince => {
                    println!("Written since, and left alone: {}", describe(item, &self.plan.catalog))
                }
                Verdict::StaysErased => println!("Stays erased: {}", describe(item, &self.plan.catalog)),
                Verdict::AsBefore if self.plan.may_have_raced(item, &planned) => {
                    println!(
                        "Brought back after a purge, and left alone: {}",
                        describe(item, &self.plan.catalog)
                    )
                }
                _ if self.plan.expires_with_later_link(item, &planned) => {
                    println!("Expires with a link written meanwhile: {}", describe(item, &self.plan.catalog))
                }
                _ => {}
            }
            *counts.entry((verdict, item.0.is_object())).or_default() += u64::from(planned.is_of_type);
        }
        let fuller_lists = self.plan.fuller_lists()?;
        for list in &fuller_lists {
            let kind = self.plan.catalog.name(list.kind).unwrap_or_default();
            println!("May exceed its LIMIT, if it has one: list {} {kind}", list.id);
        }
        let blocks = self.plan.partial_blocks()?;
        for (time, left) in &blocks {
            let left: Vec<_> =
                left.iter().map(|&item| describe(item, &self.plan.catalog).to_string()).collect();
            println!("Undone in part: the block of {time}, without {}", left.join(", "));
        }
        let count = |verdict, is_object| counts.get(&(verdict, is_object)).copied().unwrap_or(0);
        let total = |verdict| HumanCount(count(verdict, true) + count(verdict, false));
        println!(
            "{} {} objects and {} links. {} already had their earlier state, {} have been written since, {} stay erased, \
             and {} blocks are undone in part.",
            if is_dry_run { "Would undo" } else { "Undid" },
            HumanCount(count(Verdict::Undone, true)),
            HumanCount(count(Verdict::Undone, false)),
            total(Verdict::AsBefore),
            total(Verdict::WrittenSince),
            total(Verdict::StaysErased),
            HumanCount(blocks.len() as u64),
        );
        if !fuller_lists.is_empty() {
            println!(
                "Check the {} lists above that may exceed a LIMIT. Delete links from each that has too many.",
                HumanCount(fuller_lists.len() as u64)
            );
        }
        Ok(())
    }
}

/// Adds an object's id, or a link's id1, type and id2.
fn name<'c>(command: &'c mut Cmd, (key, id2): Item, catalog: &Catalog) -> &'c mut Cmd {
    command.arg(key.id).arg(catalog.name(key.kind).map(|kind| (kind, id2)))
}

fn write_of(item: Item, planned: &Planned, verdict: Verdict, plan: &Plan) -> Result<Cmd> {
    let wanted = planned.earlier.as_ref().filter(|_| verdict == Verdict::Undo);
    let verb = match wanted {
        None if item.0.is_object() => "OBJ.DEL",
        None => "LINK.DEL",
        Some((Earlier::Object { .. }, _)) => "OBJ.PUT",
        Some((Earlier::Link { .. }, _)) => "LINK.ADD",
    };
    let mut command = cmd(verb);
    let named = name(&mut command, item, &plan.catalog);
    match wanted {
        Some((Earlier::Object { kind }, data)) => {
            named.arg(&**kind).arg(plan.stash.get(*data)?).arg(plan.ttl(planned).map(|ttl| ("TTL", ttl)))
        }
        Some((Earlier::Link { time }, data)) => {
            named.arg("TIME").arg(time).arg("DATA").arg(plan.stash.get(*data)?)
        }
        None => named,
    };
    Ok(command)
}
