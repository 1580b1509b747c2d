//! Records in the cluster config that the links have been repaired.
//!
//! Until then, followers refuse the writes that a recovered shard [would misjudge](Topology::doubtful_shard).

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use liana_client::Client;
use liana_model::catalog::{Catalog, LinkType};
use liana_model::cluster::{Repair, Topology};
use liana_model::feed::FeedId;
use liana_model::format::Format;
use liana_model::format::Formats;
use liana_model::history::HistoryId;
use liana_model::{Id, ShardId, Version};
use redis::{Value, cmd};

use super::partial_blocks::page;
use crate::reconfigure::session::Session;

const CONCURRENT_QUESTIONS: usize = 64;
/// One command stops all its shards before it recovers any, but nothing records which those were. So recoveries count as one while
/// they follow each other within this time, by their histories' ids. A script can run two commands that quickly, and clocks that have been set
/// back make any pause seem shorter. That is a known issue: see `journal/bugs/repair-takes-two-recoveries-for-one.md`.
const LONGEST_PAUSE_US: u64 = 3_000_000;

/// A repair of all links that has begun.
pub struct LinkRepair {
    config: Topology,
    catalog: Catalog,
    covers: Repair,
}

impl LinkRepair {
    /// Must be called before any link is read.
    pub async fn begin(client: &Client) -> Result<LinkRepair> {
        let config = Session::new(client).fetch_latest().await?;
        let histories = marked_histories(client, &config).await?;
        if histories.iter().any(|&(shard, history)| config.awaits_repair(shard, history)) {
            await_late_parts(client, &config).await?;
        }
        LinkRepair::of(config, histories, client).await
    }

    /// The same, but only if some shard needs it. It needs the catalog only then.
    pub async fn begin_if_due(client: &Client) -> Result<Option<LinkRepair>> {
        let config = Session::new(client).fetch().await?;
        let histories = marked_histories(client, &config).await?;
        if config.aftermath().unrepaired.is_empty() && histories.is_subset(&config.last_repair().histories) {
            return Ok(None);
        }
        LinkRepair::of(config, histories, client).await.map(Some)
    }

    async fn of(
        config: Topology,
        histories: BTreeSet<(ShardId, HistoryId)>,
        client: &Client,
    ) -> Result<LinkRepair> {
        let shard = config.catalog_shard();
        let (_, version, _): (Value, Version, Value) =
            client.call(cmd("SHARD.RESERVE").arg(shard).arg(0)).await?;
        let catalog = Catalog::decode(&page(client, shard, FeedId::end_of(version), version).await?.catalog);
        Ok(LinkRepair { covers: Repair::new(histories, &catalog, config.format()), config, catalog })
    }

    /// The link types from before any link was read.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// Must be called only once every link agrees with its inverse.
    pub async fn finish(self, client: &Client) -> Result<()> {
        let mut session = Session::new(client);
        let recorded = session.record(|config| Ok(config.after_repair(&self.config, &self.covers))).await;
        recorded.context("the links agree, but that could not be recorded; run the command again")?;
        // The follower refuses until it has the new config.
        session.fetch().await.map(drop)
    }
}

/// Which shards have been recovered, and so may have outdated sides of their links.
pub struct Recoveries {
    config: Topology,
    histories: BTreeMap<ShardId, HistoryId>,
}

impl Recoveries {
    /// Covers every recovery that any earlier read has seen.
    pub async fn fetch(client: &Client) -> Result<Recoveries> {
        let config = Session::new(client).fetch().await?;
        Ok(Recoveries { histories: marked_histories(client, &config).await?.into_iter().collect(), config })
    }

    /// The shards that have been recovered since the last repair began.
    pub fn unrepaired(&self) -> impl Iterator<Item = ShardId> {
        self.config.shards().filter(|&shard| self.awaits_repair(shard))
    }

    /// Whether a recovery may have left the list outdated, and no repair has seen it since.
    pub fn may_have_lost(&self, id: Id, kind: &str, catalog: &Catalog) -> bool {
        let shard = self.config.shard_of(id);
        let has_seen = |kind: LinkType| {
            self.config.last_repair().has_seen(kind.id, catalog.name_if_below_reserve(kind.id))
        };
        self.awaits_repair(shard)
            || (self.histories.contains_key(&shard) && !catalog.find(kind.as_bytes()).is_some_and(has_seen))
    }

    /// The shard's history, if a recovery has begun it.
    pub fn history(&self, shard: ShardId) -> HistoryId {
        self.histories.get(&shard).copied().unwrap_or_default()
    }

    /// Whether the last recovery of `shard` may have lost writes that came after the last recovery of `other`.
    pub fn is_recovered_after(&self, shard: ShardId, other: ShardId) -> bool {
        let [from, to] = [other, shard].map(|shard| self.history(shard).began_us());
        let times = self.histories.values().map(|history| history.began_us());
        let between = BTreeSet::from_iter(times.filter(|time| (from..=to).contains(time)));
        between.iter().zip(between.iter().skip(1)).any(|(earlier, later)| later - earlier > LONGEST_PAUSE_US)
    }

    /// The shard that holds the id.
    pub fn shard_of(&self, id: Id) -> ShardId {
        self.config.shard_of(id)
    }

    /// Whether the shards can describe their copies, and neither has been recovered again since `earlier`.
    pub fn can_compare(&self, earlier: &Recoveries, shards: [ShardId; 2]) -> bool {
        self.config.format() >= Format::BOUNDED
            && shards.iter().all(|shard| self.histories.get(shard) == earlier.histories.get(shard))
    }

    /// Whether the shard has been recovered since the last repair began.
    pub fn awaits_repair(&self, shard: ShardId) -> bool {
        self.config.awaits_repair(shard, self.history(shard))
    }
}

async fn marked_histories(client: &Client, config: &Topology) -> Result<BTreeSet<(ShardId, HistoryId)>> {
    let ask = async |shard| {
        let (history, _, _): (u64, Value, Value) = client.call(cmd("SHARD.HISTORY").arg(shard)).await?;
        anyhow::Ok((shard, HistoryId(history)))
    };
    let shards = 0..config.catalog_shard();
    let all: Vec<_> =
        stream::iter(shards).map(ask).buffer_unordered(CONCURRENT_QUESTIONS).try_collect().await?;
    Ok(all.into_iter().filter(|(_, history)| history.is_marked()).collect())
}

/// A block that has waited for a recovered shard may retype one side of a link, which a repair that had begun could overlook. The
/// first round delivers the blocks' parts, and the second their inverses.
async fn await_late_parts(client: &Client, config: &Topology) -> Result<()> {
    let drain = async |shard| {
        let settle = cmd("SHARD.SETTLE").arg(shard).arg("FORMAT").arg(Formats::KNOWN.newest.0).take();
        match client.call::<Value>(&settle).await {
            // The shard keeps no change feed.
            Err(liana_client::Error::Invalid(_)) => client.call(cmd("SHARD.PAUSE").arg(shard).arg(1)).await,
            reply => reply,
        }
    };
    for _ in 0..2 {
        let replies =
            stream::iter(0..config.catalog_shard()).map(drain).buffer_unordered(CONCURRENT_QUESTIONS);
        replies.try_collect::<Vec<_>>().await.context("the shards' outboxes could not be drained")?;
    }
    Ok(())
}
