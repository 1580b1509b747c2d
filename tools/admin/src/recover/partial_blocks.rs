//! Finds the blocks that a recovery has left in part, in the change feeds of all shards.
//!
//! Each row of a feed names the [origin](liana_model::origin) of its changes, and a coordinator's row names the block's
//! [parts](Mark::Parts). A recovery empties its shard's feed, so the node says instead [what the copy had](KeptCopy). Then a block is torn
//!
//! - if its coordinator was recovered from a copy that ends before the block, or
//! - if a part of it lies beyond a recovered copy's cursor, and has not been delivered again.
//!
//! All that survives of it may be inverse writes, which [name their block](Mark::InversesOf) too. A block that has lost nothing but
//! inverse writes is not torn, since `liana check --repair` makes those again.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use liana_client::Client;
use liana_health::name_shards;
use liana_model::catalog::Catalog;
use liana_model::feed::{FeedChange, FeedId};
use liana_model::feed_row::{self, Mark, RowPage};
use liana_model::format::{Format, Formats};
use liana_model::origin::{MAX_LEAD_US, Origin};
use liana_model::recovery::{Doubt, KeptCopy};
use liana_model::{ShardId, Version};
use redis::{Value, cmd};
use serde::Serialize;

use super::copy::ShardCopy;
use super::plan::Step;
use super::text::time;
use super::unrepaired::Recoveries;
use crate::ConnectArgs;
use crate::nodes::Survey;

/// A part may have been decided before its copy ends, and delivered after. Only a long outage delays one by more than this.
const LOOK_BACK_US: u64 = 600_000_000;
const SHARDS_AT_ONCE: usize = 16;
/// A follower that is cut off answers for no shard, and to ask about each would take long.
const MAX_FAILURES: usize = 32;
/// For each question to a shard.
const PATIENCE: Duration = Duration::from_secs(15);
const LAGGING_PAUSE: Duration = Duration::from_millis(50);

/// What the search has found, and what it could not.
#[derive(Default, Serialize)]
pub struct Report {
    /// Oldest first.
    blocks: Vec<PartialBlock>,
    /// No earlier block was examined. It is in Unix microseconds.
    since_us: u64,
    /// Each reason for which the list may be incomplete.
    unknown: Vec<String>,
}

#[derive(Serialize)]
struct PartialBlock {
    /// When the block was decided, in Unix microseconds.
    time_us: u64,
    /// The recovered shards that lack their writes of the block. If its coordinator is one, others may lack theirs too.
    lost_on: BTreeSet<ShardId>,
    /// Its changes that survive.
    kept: Vec<String>,
}

/// A block's time, coordinator, log index and place in that entry.
type BlockId = (u64, ShardId, u64, u32);

/// What a row says of a block.
enum Trace {
    Change(FeedChange),
    /// The other side of one of its links. It says nothing of the writes that this shard orders.
    Inverse(FeedChange),
    Parts(Vec<(ShardId, u64)>),
    /// A mark, which may stand for a write that has changed nothing.
    Other,
}

struct RecoveredShard<'a> {
    copy: &'a ShardCopy,
    kept: &'a KeptCopy,
    /// The blocks that have reached it since the recovery.
    arrived: BTreeSet<BlockId>,
}

struct Search {
    client: Client,
    since_us: u64,
    /// For each shard that answers, a time by which its blocks have all been delivered, and a version that has all of those that
    /// were sent to it.
    ends: BTreeMap<ShardId, (u64, Version)>,
    failures: BTreeMap<ShardId, anyhow::Error>,
}

/// Must be called once the recovered shards serve, with a survey from after the recovery. Returns `None` if no shard of the
/// graph was recovered.
pub async fn find(steps: &[Step], catalog: ShardId, survey: &Survey, follower: &str) -> Option<Report> {
    let copies = Vec::from_iter(graph_copies(steps, catalog));
    let since_us = copies.iter().map(|copy| last_common_time(copy)).min()?.saturating_sub(LOOK_BACK_US);
    let mut report = Report { since_us, unknown: limits_of(&copies), ..Report::default() };
    let mut recovered = BTreeMap::new();
    for copy in copies {
        let node = survey.answered.iter().find(|node| node.member.name == copy.node);
        match node.and_then(|node| node.inventory.kept_copies.iter().find(|it| it.shard == copy.report.shard))
        {
            Some(kept) => {
                _ = recovered.insert(kept.shard, RecoveredShard { copy, kept, arrived: BTreeSet::new() })
            }
            None => report
                .unknown
                .push(format!("{} has not said what shard {} has kept", copy.node, copy.report.shard)),
        }
    }
    match ConnectArgs::from_environment(follower).connect_from(0).await {
        Ok(client) => {
            let search = Search { client, since_us, ends: BTreeMap::new(), failures: BTreeMap::new() };
            search.run(recovered, catalog, &mut report).await
        }
        Err(error) => report.unknown.push(format!("no feed could be read: {error:#}")),
    }
    Some(report)
}

/// The report of a command that does not wait for its shards.
pub fn not_sought(steps: &[Step], catalog: ShardId) -> Option<Report> {
    let unknown = vec!["with --no-wait, the command does not look for them".into()];
    graph_copies(steps, catalog).next().map(|_| Report { unknown, ..Report::default() })
}

fn graph_copies(steps: &[Step], catalog: ShardId) -> impl Iterator<Item = &ShardCopy> {
    steps.iter().filter(move |step| step.recovers() && step.shard() != catalog).map(|step| &step.copy)
}

/// The time up to which the copy is on the history that was lost.
fn last_common_time(copy: &ShardCopy) -> u64 {
    copy.missing_writes.and_then(|span| span.from_us).unwrap_or(copy.report.wall_us)
}

/// Whether the copy has entries of its own in the place of lost ones, as an old disk has that was elected.
fn has_branched(copy: &ShardCopy) -> bool {
    copy.missing_writes.is_some_and(|span| span.from_us.is_none_or(|from| from < copy.report.wall_us))
        && !copy.is_empty()
}

/// What the feeds cannot show about these copies.
fn limits_of(copies: &[&ShardCopy]) -> Vec<String> {
    let limit = |applies: fn(&ShardCopy) -> bool, text: &str| {
        let shards = Vec::from_iter(copies.iter().filter(|it| applies(it)).map(|it| it.report.shard));
        (!shards.is_empty()).then(|| format!("{}: {text}", name_shards(&shards)))
    };
    let is_damaged =
        |copy: &ShardCopy| copy.report.doubt != Doubt::None || !copy.report.unreadable.is_empty();
    let limits = [
        limit(
            is_damaged,
            "the copy was damaged, and a block of any age may have had a write in what it has lost",
        ),
        limit(
            has_branched,
            "the copy had gone on without the lost writes, so the list is exact only if it took none of its own",
        ),
        limit(|_| true, "a recovery empties the feed, so a block that wrote to two of these may be missing")
            .filter(|_| copies.len() > 1),
    ];
    limits.into_iter().flatten().collect()
}

impl RecoveredShard<'_> {
    /// Whether the shard has lost a block that it has decided. On a branch, its own entries have the first lost indexes.
    fn lacks_decision(&self, block @ (time_us, _, index, _): BlockId) -> bool {
        let is_in_gap = self.copy.missing_writes.is_some_and(|span| {
            has_branched(self.copy)
                && span.from_us.is_some_and(|from| from < time_us)
                && time_us <= span.to_us
        });
        (index > self.kept.last_index || is_in_gap) && !self.arrived.contains(&block)
    }

    fn lacks_part(&self, block @ (_, coordinator, ..): BlockId, sequence: u64) -> bool {
        sequence > self.kept.cursors.get(&coordinator).copied().unwrap_or(0) && !self.arrived.contains(&block)
    }
}

impl Search {
    async fn run(
        mut self,
        mut recovered: BTreeMap<ShardId, RecoveredShard<'_>>,
        catalog: ShardId,
        report: &mut Report,
    ) {
        self.settle(catalog).await;
        let starts = self.find_starts().await;
        let of_recovered = starts.iter().filter(|(shard, _)| recovered.contains_key(shard));
        let of_recovered = BTreeMap::from_iter(of_recovered.map(|(&shard, &start)| (shard, start)));
        self.scan(&of_recovered, |shard, block, trace| {
            if !matches!(trace, Trace::Inverse(_)) {
                recovered.entry(shard).and_modify(|it| _ = it.arrived.insert(block));
            }
        })
        .await;
        // Whatever has not been read would seem to be lost.
        recovered.retain(|shard, _| !self.failures.contains_key(shard));

        let types = page(&self.client, catalog, FeedId::default(), 0).await;
        let types = types.map(|page| Catalog::decode(&page.catalog)).unwrap_or_else(|error| {
            report.unknown.push(format!("the link types could not be read ({error:#})"));
            Catalog::default()
        });
        let (torn, unmarked) = self.find_torn(&starts, &recovered).await;
        report.blocks = self.describe(torn, &starts, &types).await;
        let trimmed = starts
            .iter()
            .filter(|&(shard, &start)| start > self.first_version() && !of_recovered.contains_key(shard));
        if let Some(latest) = trimmed.clone().map(|(_, &start)| start).max() {
            let shards = name_shards(&Vec::from_iter(trimmed.map(|(&shard, _)| shard)));
            report.unknown.push(format!("{shards}: the feed reaches back only to {}", time(latest)));
        }
        if !unmarked.is_empty() {
            let shards = name_shards(&Vec::from_iter(unmarked));
            report.unknown.push(format!("{shards}: blocks from before format 13 do not name their parts"));
        }
        report.unknown.extend(self.limits_of_inverses(&recovered).await);
        if let Some((_, error)) = self.failures.first_key_value() {
            let shards = name_shards(&Vec::from_iter(self.failures.keys().copied()));
            report.unknown.push(format!("{shards}: the feed could not be read ({error:#})"));
        }
    }

    /// What the feeds cannot show of the blocks that have written links with inverses.
    async fn limits_of_inverses(&self, recovered: &BTreeMap<ShardId, RecoveredShard<'_>>) -> Vec<String> {
        let unmarked =
            recovered.values().filter(|it| it.kept.format < Format::BOUNDED).map(|it| it.kept.shard);
        let earlier = match patiently(Recoveries::fetch(&self.client)).await {
            Ok(all) => Vec::from_iter(all.unrepaired().filter(|shard| !recovered.contains_key(shard))),
            Err(error) => {
                return vec![format!("the shards' earlier recoveries could not be read ({error:#})")];
            }
        };
        let limits = [
            (
                Vec::from_iter(unmarked),
                "the copy has no entry of format 14, before which the inverse links of a lost block do not name it",
            ),
            (
                earlier,
                "an earlier recovery awaits its repair, which may bring back a link that a block has deleted since",
            ),
        ];
        let limits = limits.into_iter().filter(|(shards, _)| !shards.is_empty());
        limits.map(|(shards, text)| format!("{}: {text}", name_shards(&shards))).collect()
    }

    /// The first round waits for the outboxes, and the second gives versions that follow all of those deliveries.
    async fn settle(&mut self, catalog: ShardId) {
        let client = &self.client.clone();
        let settle = async |shard: ShardId| {
            let format = Formats::KNOWN.newest.0;
            let reply =
                patiently(client.call(cmd("SHARD.SETTLE").arg(shard).arg("FORMAT").arg(format))).await;
            reply.map(|(time_us, version, _): (u64, Version, Value)| (time_us, version))
        };
        let first = self.for_each(0..catalog, settle).await;
        let second = self.for_each(first.keys().copied(), settle).await;
        self.ends =
            second.into_iter().map(|(shard, (_, version))| (shard, (first[&shard].0, version))).collect();
    }

    /// A change's version is at most this far behind its time.
    fn first_version(&self) -> Version {
        self.since_us.saturating_sub(MAX_LEAD_US)
    }

    /// The version after which each feed is read. That is later than is wanted if the feed has been trimmed.
    async fn find_starts(&mut self) -> BTreeMap<ShardId, Version> {
        let (client, ends, wanted) = (&self.client.clone(), &self.ends.clone(), self.first_version());
        let find = async |shard: ShardId| {
            let is_trimmed =
                async |version| anyhow::Ok(page(client, shard, FeedId::end_of(version), 0).await?.is_trimmed);
            let (mut trimmed, mut kept) = (wanted, ends[&shard].1);
            if !is_trimmed(wanted).await? {
                return Ok(wanted);
            }
            while trimmed + 1 < kept {
                let middle = trimmed.midpoint(kept);
                if is_trimmed(middle).await? { trimmed = middle } else { kept = middle }
            }
            Ok(kept)
        };
        self.for_each(ends.keys().copied(), find).await
    }

    /// Returns each torn block with the shards that lack it, and the coordinators of blocks whose parts are not known.
    async fn find_torn(
        &mut self,
        starts: &BTreeMap<ShardId, Version>,
        recovered: &BTreeMap<ShardId, RecoveredShard<'_>>,
    ) -> (BTreeMap<BlockId, BTreeSet<ShardId>>, BTreeSet<ShardId>) {
        let mut torn = BTreeMap::<_, BTreeSet<_>>::new();
        // A block's parts follow its coordinator's changes, and come before the next block's.
        let (mut marked, mut awaiting_mark) = (BTreeMap::new(), BTreeMap::new());
        let mut unmarked = BTreeSet::new();
        self.scan(starts, |shard, block @ (_, coordinator, ..), trace| match trace {
            Trace::Parts(parts) => {
                if awaiting_mark.remove(&shard).is_some_and(|earlier| earlier != block) {
                    unmarked.insert(shard);
                }
                marked.insert(shard, block);
                let is_lost =
                    |&(to, sequence): &_| recovered.get(&to).is_some_and(|it| it.lacks_part(block, sequence));
                parts
                    .into_iter()
                    .filter(is_lost)
                    .for_each(|(to, _)| _ = torn.entry(block).or_default().insert(to));
            }
            // A purge that a block has begun keeps its origin, and goes on after the mark.
            Trace::Change(_) | Trace::Other
                if shard == coordinator && marked.get(&shard).is_none_or(|&last| last < block) =>
            {
                awaiting_mark.entry(shard).or_insert(block);
            }
            _ if recovered.get(&coordinator).is_some_and(|it| it.lacks_decision(block)) => {
                torn.entry(block).or_default().insert(coordinator);
            }
            _ => {}
        })
        .await;
        unmarked.extend(awaiting_mark.into_keys());
        (torn, unmarked)
    }

    /// A block of which no change survives is lost whole, and is left out.
    async fn describe(
        &mut self,
        torn: BTreeMap<BlockId, BTreeSet<ShardId>>,
        starts: &BTreeMap<ShardId, Version>,
        types: &Catalog,
    ) -> Vec<PartialBlock> {
        if torn.is_empty() {
            return Vec::new();
        }
        let mut kept = BTreeMap::<_, Vec<_>>::new();
        self.scan(starts, |_, block, trace| match trace {
            Trace::Change(change) | Trace::Inverse(change) if torn.contains_key(&block) => {
                kept.entry(block).or_default().push(describe(&change, types))
            }
            _ => {}
        })
        .await;
        let blocks =
            torn.into_iter().filter_map(|(block, lost_on)| Some((block.0, lost_on, kept.remove(&block)?)));
        blocks.map(|(time_us, lost_on, kept)| PartialBlock { time_us, lost_on, kept }).collect()
    }

    /// Visits what these shards' feeds say of the blocks that have been delivered, each shard in its order.
    async fn scan(
        &mut self,
        starts: &BTreeMap<ShardId, Version>,
        visit: impl FnMut(ShardId, BlockId, Trace),
    ) {
        let (client, ends, since_us) = (&self.client.clone(), &self.ends.clone(), self.since_us);
        let visit = &RefCell::new(visit);
        let is_examined = |origin: &Origin| {
            let end = ends.get(&origin.shard).map_or(0, |&(time_us, _)| time_us);
            origin.block > 0 && (since_us..=end).contains(&origin.time_us)
        };
        let read = async |shard: ShardId| {
            let (mut after, end) = (FeedId::end_of(starts[&shard]), ends[&shard].1);
            let mut inverses_of = None;
            while after < FeedId::end_of(end) {
                let page = page(client, shard, after, end).await?;
                ensure!(!page.is_trimmed, "it was trimmed meanwhile");
                for (version, row) in &page.rows {
                    for (origin, trace) in
                        traces(*version, row, &mut inverses_of)?.into_iter().filter(|it| is_examined(&it.0))
                    {
                        visit.borrow_mut()(
                            shard,
                            (origin.time_us, origin.shard, origin.index, origin.block),
                            trace,
                        );
                    }
                }
                after = page.next;
            }
            Ok(())
        };
        self.for_each(starts.keys().copied(), read).await;
    }

    /// Returns the answers, and notes the shards that give none.
    async fn for_each<T>(
        &mut self,
        shards: impl Iterator<Item = ShardId>,
        ask: impl AsyncFn(ShardId) -> Result<T>,
    ) -> BTreeMap<ShardId, T> {
        let failed = Cell::new(0);
        let ask = async |shard| {
            ensure!(failed.get() < MAX_FAILURES, "too many shards have given no answer");
            ask(shard).await.inspect_err(|_| failed.set(failed.get() + 1))
        };
        let asked = stream::iter(shards).map(async |shard| (shard, ask(shard).await));
        let mut answers = BTreeMap::new();
        for (shard, answer) in asked.buffer_unordered(SHARDS_AT_ONCE).collect::<Vec<_>>().await {
            match answer {
                Ok(answer) => _ = answers.insert(shard, answer),
                Err(error) => _ = self.failures.insert(shard, error),
            }
        }
        answers
    }
}

async fn patiently<T, E: Into<anyhow::Error>>(ask: impl Future<Output = Result<T, E>>) -> Result<T> {
    tokio::time::timeout(PATIENCE, ask).await.context("no answer")?.map_err(Into::into)
}

/// Returns a page that has rows, or else is from a replica that has reached `version`.
pub(super) async fn page(
    client: &Client,
    shard: ShardId,
    after: FeedId,
    version: Version,
) -> Result<RowPage> {
    patiently(async {
        loop {
            let reply: Vec<u8> = client.call(cmd("SHARD.CHANGES").arg(shard).arg(after.to_string())).await?;
            let page = RowPage::decode(&reply)?;
            if page.watermark >= version || page.is_trimmed || !page.rows.is_empty() {
                return anyhow::Ok(page);
            }
            tokio::time::sleep(LAGGING_PAUSE).await;
        }
    })
    .await
}

/// The row's changes and marks that have another origin than the row's own entry, in their order. `inverses_of` is the last
/// [`Mark::InversesOf`] of the shard's earlier rows.
fn traces(version: Version, row: &[u8], inverses_of: &mut Option<Origin>) -> Result<Vec<(Origin, Trace)>> {
    let (entries, trailer) = feed_row::decode_with_trailer(version, row)?;
    let (mut changes, mut taken) = (entries.into_iter().map(|entry| entry.change), 0);
    let (mut traces, mut origin) = (Vec::new(), None);
    let trace_of = |change, origin: Option<Origin>, inverses_of: Option<Origin>| match change {
        FeedChange::Link { .. } | FeedChange::Unlink { .. } if inverses_of.is_some() => {
            Some((inverses_of?, Trace::Inverse(change)))
        }
        _ => Some((origin?, Trace::Change(change))),
    };
    for (place, mark) in trailer.marks {
        let before = changes.by_ref().take(place.saturating_sub(taken) as usize);
        traces.extend(before.filter_map(|change| trace_of(change, origin, *inverses_of)));
        taken = place;
        match mark {
            Mark::Cause(cause) => origin = cause.origin,
            Mark::InversesOf(block) => *inverses_of = block,
            _ => {}
        }
        let trace = if let Mark::Parts(parts) = mark { Trace::Parts(parts) } else { Trace::Other };
        traces.extend(origin.map(|origin| (origin, trace)));
    }
    traces.extend(changes.filter_map(|change| trace_of(change, origin, *inverses_of)));
    Ok(traces)
}

fn describe(change: &FeedChange, types: &Catalog) -> String {
    let name = |kind| types.name(kind).map_or_else(|| format!("#{kind}"), str::to_owned);
    match change {
        FeedChange::Put { id, .. } => format!("put {id}"),
        FeedChange::Delete { id, .. } => format!("delete {id}"),
        FeedChange::Link { list, id2, .. } => format!("link {} {} {id2}", list.id, name(list.kind)),
        FeedChange::Unlink { list, id2 } => format!("unlink {} {} {id2}", list.id, name(list.kind)),
    }
}

impl Report {
    pub fn text(&self) -> String {
        let mut lines = Vec::new();
        if !self.blocks.is_empty() {
            lines.push(format!(
                "Blocks that are left in part: {}. Complete or undo each by hand.",
                self.blocks.len()
            ));
        } else if self.unknown.is_empty() {
            lines.push("No block is left in part.".into());
        }
        for PartialBlock { time_us, lost_on, kept } in &self.blocks {
            let lost_on = name_shards(&Vec::from_iter(lost_on.iter().copied()));
            lines.push(format!("  {}  lost on {lost_on}; kept: {}", time(*time_us), kept.join(", ")));
        }
        if !self.unknown.is_empty() {
            let other = if self.blocks.is_empty() { "a" } else { "another" };
            lines.push(format!("The command cannot tell whether {other} block is left in part:"));
            lines.extend(self.unknown.iter().map(|reason| format!("  {reason}")));
        }
        if self.since_us > 0 {
            lines.push(format!(
                "Blocks from before {} were not examined. One can have lost a part only if that took over ten minutes to arrive.",
                time(self.since_us)
            ));
        }
        lines.join("\n")
    }
}
