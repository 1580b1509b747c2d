//! Records in the cluster config which shards have lost writes, and when their links have been repaired.
//!
//! In between, followers refuse the writes that such a shard [would misjudge](Topology::doubtful_shard).

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use liana_client::Client;
use liana_health::name_shards;
use liana_model::ShardId;
use liana_model::cluster::Topology;
use liana_model::recovery::ConfigRemedies;

use super::assessment::Assessment;
use super::plan::Step;
use crate::ConnectArgs;
use crate::nodes::Survey;
use crate::reconfigure::session::Session;

const CATALOG_TIMEOUT: Duration = Duration::from_secs(10);

/// A repair of all links that has begun.
pub struct LinkRepair(Topology);

impl LinkRepair {
    /// Must be called before any link is read.
    pub async fn begin(client: &Client) -> Result<LinkRepair> {
        Session::new(client).fetch_latest().await.map(LinkRepair)
    }

    /// The same, but only if a loss is recorded. It does not need the catalog.
    pub async fn begin_if_due(client: &Client) -> Result<Option<LinkRepair>> {
        let config = Session::new(client).fetch().await?;
        Ok((!config.aftermath().unrepaired.is_empty()).then_some(LinkRepair(config)))
    }

    /// Must be called only once every link agrees with its inverse.
    pub async fn finish(self, client: &Client) -> Result<()> {
        let mut session = Session::new(client);
        let recorded = session.record(|config| Ok(config.after_repair(&self.0))).await;
        recorded.context("the links agree, but that could not be recorded; run the command again")?;
        // The follower refuses until it has the new config.
        session.fetch().await.map(drop)
    }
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

/// Records the shards, unless a recovered catalog will begin with that record. A recovery is the last resort, so it goes on
/// if neither is possible.
pub(super) async fn record(config: &ConfigRemedies, steps: &[Step], assessment: &Assessment, follower: &str) {
    let (shards, catalog) = (&config.unrepaired, assessment.catalog_shard);
    if shards.is_empty() || (!config.is_a_leader_silent && steps.iter().any(|it| it.shard() == catalog)) {
        return;
    }
    let attempt = async {
        if assessment.lost.iter().any(|lost| lost.shard == catalog) {
            bail!("the catalog is lost");
        }
        let client = ConnectArgs::from_environment(follower).connect_from(0).await?;
        let mut session = Session::new(&client);
        let recorded = session.record(|config| Ok(config.after_loss(shards, false)));
        tokio::time::timeout(CATALOG_TIMEOUT, recorded).await.context("the catalog takes no writes")?
    };
    if let Err(error) = attempt.await {
        eprintln!(
            "warning: the loss in {} could not be recorded, since {error:#}. Until `liana check --repair` has passed, NX, \
             LINK.RETYPE and LINK.CHECK may misjudge a link",
            name_shards(shards)
        );
    }
}
