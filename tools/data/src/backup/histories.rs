//! Finds out whether a shard has been recovered while a backup ran. What was read from it may then lack writes from before
//! the backup began. It also finds out whether a bulk load has run, of which some views might hold a part.

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use liana_model::history::HistoryId;

use crate::bulk::Statuses;
use crate::cluster::{Cluster, Shard};

pub const RECOVERED_MEANWHILE: &str = "a shard has been recovered meanwhile";

/// The id of each shard's history. The last is the catalog's.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct Histories(Vec<u64>, Statuses);

impl Histories {
    pub async fn read(cluster: &Cluster) -> Result<Histories> {
        let loads = Statuses::read(cluster).await?;
        ensure!(!loads.is_closed(), "this cluster is half restored or half loaded; finish that first");
        Ok(Histories(
            try_join_all((0..=cluster.shards.end).map(|shard| cluster.history(shard))).await?,
            loads,
        ))
    }

    pub fn of(&self, shard: Shard) -> HistoryId {
        HistoryId(self.0[usize::from(shard)])
    }

    /// Fails unless every shard has the same history still.
    pub async fn check_unchanged(&self, cluster: &Cluster) -> Result<()> {
        let Histories(histories, loads) = Histories::read(cluster).await?;
        ensure!(loads == self.1, "a bulk load has run meanwhile");
        for (shard, (before, now)) in self.0.iter().zip(&histories).enumerate() {
            ensure!(before == now, "shard {shard}: {RECOVERED_MEANWHILE}");
        }
        Ok(())
    }
}
