//! Reads the feeds of some shards up to the present, and notices whenever changes have been missed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use liana_client::{Id, Version};
use liana_model::catalog::Catalog;
use liana_model::feed::FeedId;
use liana_model::feed_row::{self, RowPage};
use liana_model::format::Formats;
use redis::{Value, cmd};
use serde::{Deserialize, Serialize};

use super::records;
use super::time::Time;
use crate::cluster::{Cluster, Shard};

/// A follower sheds pages beyond 64, and a full backup needs some of those.
const CONCURRENT_PAGES: usize = 16;
/// A batch ends once its rows have this size, which bounds the memory.
const BATCH_BYTES: usize = 8 << 20;
/// A shard that does not answer for this long is left for the next round, so that it holds up no other.
const PATIENCE: Duration = Duration::from_secs(6);
const LAGGING_PAUSE: Duration = Duration::from_millis(20);

/// A place in a shard's feed, and what identifies the history that it is in. It is stored.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Position {
    after: FeedId,
    history: u64,
    pub stamp: Option<u32>,
}

/// Where a tail continues.
#[derive(Default)]
pub struct Bookmark {
    pub positions: BTreeMap<Shard, Position>,
    /// The catalog's last known state, if any.
    pub catalog: Bytes,
}

/// Changes have been missed, and no later attempt can read them.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Gap(pub String);

/// A shard's answer to `SHARD.SETTLE`.
#[derive(Clone, Copy)]
pub struct Settled {
    pub time: Time,
    pub version: Version,
}

pub struct Tail {
    pub positions: BTreeMap<Shard, Position>,
    /// The highest id that any of the shards has handed out.
    pub last_id: Id,
    /// The state of the catalog, which names every type in the batches so far.
    pub catalog: Bytes,
    /// Is empty unless a shard's time that goes back is to count as a gap.
    clocks: BTreeMap<Shard, ShardClock>,
}

/// The latest times that a shard has shown.
#[derive(Clone, Copy)]
struct ShardClock {
    /// No change that is still to be read may be earlier.
    read: Time,
    settled: Option<Settled>,
}

/// One pass over the shards, which reads all that they had committed when it began.
pub struct Round {
    /// The shards that have more to read, each with the version to reach, if it has given one.
    waiting: VecDeque<(Shard, Option<Version>)>,
    /// The earliest of the shards' times. See [`Header::delivered`](super::segment::Header::delivered).
    delivered: Time,
    /// The latest of them.
    latest: Time,
    /// Why the round will lack some changes.
    failure: Option<anyhow::Error>,
}

#[derive(Default)]
pub struct Batch {
    /// Runs of [records].
    pub runs: Vec<(Shard, Bytes)>,
    /// The shards that have had rows, or a new primary.
    pub shards: BTreeSet<Shard>,
    pub changes: u64,
    pub has_new_catalog: bool,
}

pub async fn settle(cluster: &Cluster, shard: Shard) -> Result<Settled> {
    let mut settle = cmd("SHARD.SETTLE");
    settle.arg(shard).arg("FORMAT").arg(Formats::KNOWN.newest.0);
    cluster
        .client
        .call::<(u64, Version, Value)>(&settle)
        .await
        .map(|(time, version, _)| Settled { time: Time(time), version })
        .with_context(|| format!("shard {shard}"))
}

/// Returns a page that has rows, or else is from a replica that has reached `version`.
pub async fn page(cluster: &Cluster, shard: Shard, after: FeedId, version: Version) -> Result<RowPage> {
    let ask = async {
        loop {
            let reply: Vec<u8> =
                cluster.client.call(cmd("SHARD.CHANGES").arg(shard).arg(after.to_string())).await?;
            let page: RowPage = postcard::from_bytes(&reply)?;
            if page.watermark >= version || page.is_trimmed || !page.rows.is_empty() {
                return anyhow::Ok(page);
            }
            tokio::time::sleep(LAGGING_PAUSE).await;
        }
    };
    patiently(shard, async { ask.await.with_context(|| format!("shard {shard}")) }).await
}

async fn patiently<T>(shard: Shard, ask: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::time::timeout(PATIENCE, ask)
        .await
        .unwrap_or_else(|_| Err(anyhow!("shard {shard}, or one that it writes to, does not answer")))
}

/// Returns a page that ends after every write that has been acknowledged.
async fn present_end(cluster: &Cluster, shard: Shard) -> Result<RowPage> {
    let version = patiently(shard, settle(cluster, shard)).await?.version;
    page(cluster, shard, FeedId::end_of(version), version).await
}

impl Tail {
    pub fn new(Bookmark { positions, catalog }: Bookmark) -> Tail {
        Tail { positions, last_id: 0, catalog, clocks: BTreeMap::new() }
    }

    /// Makes it a [`Gap`] if a shard's time falls below `floor`, or goes back later. A change with a wrong date would be left out
    /// of moments that had it, or put into moments that did not.
    pub fn with_times_from(self, floor: Time) -> Tail {
        let clock = ShardClock { read: floor, settled: None };
        Tail { clocks: self.positions.keys().map(|&shard| (shard, clock)).collect(), ..self }
    }

    /// Skips all that the shards have committed so far.
    pub async fn from_now(cluster: &Cluster, shards: &[Shard]) -> Result<Tail> {
        let mut positions = BTreeMap::new();
        for some in shards.chunks(CONCURRENT_PAGES) {
            for (&shard, page) in
                some.iter().zip(join_all(some.iter().map(|&it| present_end(cluster, it))).await)
            {
                positions.insert(shard, Position::after(&page?));
            }
        }
        Ok(Tail::new(Bookmark { positions, catalog: Bytes::new() }))
    }

    /// Fails if no shard answers.
    pub async fn begin_round(&mut self, cluster: &Cluster) -> Result<Round> {
        let mut round =
            Round { waiting: VecDeque::new(), delivered: Time::END, latest: Time::default(), failure: None };
        let answers =
            join_all(self.positions.keys().map(|&shard| patiently(shard, settle(cluster, shard)))).await;
        for ((&shard, position), answer) in self.positions.iter().zip(answers) {
            match answer {
                Ok(Settled { version, .. }) if version < position.after.version => {
                    return Err(lost(shard).into());
                }
                Ok(settled @ Settled { time, version }) => {
                    if let Some(clock) = self.clocks.get_mut(&shard) {
                        ensure!(clock.settles(settled, position), went_back(shard));
                    }
                    round.latest = round.latest.max(time);
                    round.delivered = round.delivered.min(time);
                    round.waiting.push_back((shard, Some(version)));
                }
                Err(error) => {
                    round.failure = Some(error);
                    round.waiting.push_back((shard, None));
                }
            }
        }
        // The region is probably cut off, and the batch would only wait for the catalog too.
        round.failure.take_if(|_| round.delivered == Time::END).map_or(Ok(round), Err)
    }

    /// Reads the round's next changes. After an error, which may be a [`Gap`], the tail must be dropped.
    pub async fn next_batch(&mut self, cluster: &Cluster, round: &mut Round) -> Result<Batch> {
        let (mut batch, mut pages, mut bytes) = (Batch::default(), Vec::new(), 0);
        let mut running = FuturesUnordered::new();
        loop {
            while running.len() < CONCURRENT_PAGES
                && bytes < BATCH_BYTES
                && let Some((shard, target)) = round.waiting.pop_front()
            {
                let after = self.positions[&shard].after;
                let version = target.unwrap_or(after.version);
                running.push(async move { (shard, target, page(cluster, shard, after, version).await) });
            }
            let Some((shard, target, page)) = running.next().await else { break };
            let Ok(page) = page.map_err(|error| round.failure = Some(error)) else { continue };
            self.advance(shard, &page)?;
            batch.shards.extend((page.stamps[0] != page.stamps[1]).then_some(shard));
            if page.next < FeedId::end_of(target.unwrap_or(page.watermark)) {
                round.waiting.push_back((shard, target));
            }
            bytes += page.size();
            pages.extend((!page.rows.is_empty()).then_some((shard, page.rows)));
        }
        if !pages.is_empty() || self.catalog.is_empty() {
            batch.has_new_catalog = self.read_catalog(cluster).await?;
        }
        let catalog = Catalog::decode(&self.catalog);
        for (shard, rows) in pages {
            let (run, changes) = records::encode(&rows, &catalog)?;
            batch.runs.extend((!run.is_empty()).then_some((shard, run)));
            batch.shards.insert(shard);
            batch.changes += changes;
        }
        Ok(batch)
    }

    /// Returns whether the catalog has changed.
    pub async fn read_catalog(&mut self, cluster: &Cluster) -> Result<bool> {
        let catalog = present_end(cluster, cluster.shards.end).await?.catalog;
        if catalog != self.catalog {
            let (now, before) = (Catalog::decode(&catalog), Catalog::decode(&self.catalog));
            ensure!(now.has_types_of(&before), lost(cluster.shards.end));
            // Its lists return without a change in any feed, and no backup since the recovery has them.
            ensure!(
                !now.has_named_reserve_of(&before),
                Gap("a lost link type has been given its lists back".into())
            );
        }
        Ok(std::mem::replace(&mut self.catalog, catalog) != self.catalog)
    }

    fn advance(&mut self, shard: Shard, page: &RowPage) -> Result<()> {
        let position = self.positions.get_mut(&shard).expect("a round has only the tail's shards");
        ensure!(page.history.0 == position.history, lost(shard));
        ensure!(!page.is_trimmed, Gap(format!("shard {shard} has trimmed changes before they were read")));
        ensure!(page.stamps[0] == position.stamp, lost(shard));
        if let Some(clock) = self.clocks.get_mut(&shard) {
            for (last, row) in &page.rows {
                let (changes, trailer) =
                    feed_row::decode_with_trailer(*last, row).context("a row of the feed is garbled")?;
                // A row without changes has no version of its own, by which to place it.
                ensure!(changes.is_empty() || clock.reads(*last, Time(trailer.time_us)), went_back(shard));
            }
        }
        *position = Position::after(page);
        self.last_id = self.last_id.max(page.last_id);
        Ok(())
    }
}

impl Position {
    fn after(page: &RowPage) -> Position {
        Position { after: page.next, history: page.history.0, stamp: page.stamps[1] }
    }
}

impl ShardClock {
    /// As the next, it returns whether the time is in order. The feed has been read up to `position`.
    fn settles(&mut self, settled: Settled, position: &Position) -> bool {
        let before = self.settled.replace(settled);
        if let Some(before) = before.filter(|before| position.after >= FeedId::end_of(before.version)) {
            self.read = self.read.max(before.time);
        }
        self.read <= settled.time && before.is_none_or(|before| before.time <= settled.time)
    }

    fn reads(&mut self, version: Version, time: Time) -> bool {
        let is_before_settling = |settled: &Settled| version <= settled.version;
        std::mem::replace(&mut self.read, time) <= time
            && self.settled.filter(is_before_settling).is_none_or(|settled| time <= settled.time)
    }
}

impl Round {
    /// No write that the shards which have answered had acknowledged before the round is later than this.
    pub fn latest(&self) -> Time {
        self.latest
    }

    pub fn has_more(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Fails unless every shard has been read to its end.
    pub fn finish(self) -> Result<Time> {
        self.failure.map_or(Ok(self.delivered), Err)
    }
}

fn went_back(shard: Shard) -> Gap {
    Gap(format!("the clock of shard {shard} has gone back"))
}

fn lost(shard: Shard) -> Gap {
    Gap(format!("shard {shard} has been recovered, or has lost changes"))
}
