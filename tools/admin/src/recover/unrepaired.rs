//! Records in the cluster config that the links have been repaired, and in format 12 also which shards have lost writes.
//!
//! In between, followers refuse the writes that such a shard [would misjudge](Topology::doubtful_shard).

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use liana_client::Client;
use liana_health::name_shards;
use liana_model::ShardId;
use liana_model::cluster::{Repair, Topology};
use liana_model::format::Format;
use liana_model::history::HistoryId;
use liana_model::recovery::ConfigRemedies;
use redis::{Value, cmd};

use super::assessment::Assessment;
use super::plan::Step;
use crate::ConnectArgs;
use crate::nodes::Survey;
use crate::reconfigure::session::Session;

const CATALOG_TIMEOUT: Duration = Duration::from_secs(10);
const CONCURRENT_QUESTIONS: usize = 64;

/// A repair of all links that has begun.
pub struct LinkRepair {
    config: Topology,
    covers: Repair,
}

impl LinkRepair {
    /// Must be called before any link is read.
    pub async fn begin(client: &Client) -> Result<LinkRepair> {
        let config = Session::new(client).fetch_latest().await?;
        let histories = marked_histories(client, &config).await?;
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
        let catch_up = cmd("SHARD.RESERVE").arg(config.catalog_shard()).arg(0).take();
        let types: Vec<(String, Option<String>)> = client.call_after(&catch_up, &cmd("LINK.TYPES")).await?;
        let types = types.into_iter().filter_map(|(name, inverse)| inverse.and(Some(name))).collect();
        Ok(LinkRepair { config, covers: Repair { histories, types } })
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

async fn marked_histories(client: &Client, config: &Topology) -> Result<BTreeSet<(ShardId, HistoryId)>> {
    let ask = async |shard| {
        let (history, _, _): (u64, Value, Value) = client.call(cmd("SHARD.HISTORY").arg(shard)).await?;
        anyhow::Ok((shard, HistoryId(history)))
    };
    let shards = (0..config.catalog_shard()).filter(|_| config.format() >= Format::EXACT);
    let all: Vec<_> =
        stream::iter(shards).map(ask).buffer_unordered(CONCURRENT_QUESTIONS).try_collect().await?;
    Ok(all.into_iter().filter(|(_, history)| history.is_marked()).collect())
}

/// The shards that the steps may leave without their sides of some links. No copy is known to lack no write. A lost catalog
/// may also lack the record of any shard that has been recovered since its own history began.
pub(super) fn shards_of(steps: &[Step], assessment: &Assessment, survey: &Survey) -> Vec<ShardId> {
    let mut shards = BTreeSet::new();
    for step in steps.iter().filter(|step| step.recovers()) {
        if step.shard() == assessment.catalog_shard {
            let copies = survey.answered.iter().flat_map(|node| &node.inventory.copies);
            let later = copies.filter(|it| it.position.history > step.copy.report.position.history);
            shards.extend(later.map(|it| it.shard));
        } else {
            shards.insert(step.shard());
        }
    }
    Vec::from_iter(shards)
}

/// In format 12, records the shards, unless a recovered catalog will begin with that record. A recovery is the last resort, so it goes on
/// if neither is possible.
pub(super) async fn record(config: &ConfigRemedies, steps: &[Step], assessment: &Assessment, follower: &str) {
    let (shards, catalog) = (&config.unrepaired, assessment.catalog_shard);
    if shards.is_empty() || (!config.is_a_leader_silent && steps.iter().any(|it| it.shard() == catalog)) {
        return;
    }
    let attempt = async {
        let client = ConnectArgs::from_environment(follower).connect_from(0).await?;
        let mut session = Session::new(&client);
        if session.fetch().await?.format() >= Format::EXACT {
            return Ok(());
        }
        if assessment.lost.iter().any(|lost| lost.shard == catalog) {
            bail!("the catalog is lost");
        }
        let recorded = session.record(|config| Ok(config.after_loss(shards, false)));
        tokio::time::timeout(CATALOG_TIMEOUT, recorded)
            .await
            .context("the catalog takes no writes")?
            .map(drop)
    };
    if let Err(error) = attempt.await {
        eprintln!(
            "warning: the loss in {} could not be recorded, since {error:#}. Until `liana check --repair` has passed, NX, \
             LINK.RETYPE and LINK.CHECK may misjudge a link",
            name_shards(shards)
        );
    }
}
