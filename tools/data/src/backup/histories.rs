//! Finds out whether a shard has been recovered while a backup ran. What was read from it may then lack writes from before
//! the backup began.

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;

use crate::cluster::Cluster;

pub const RECOVERED_MEANWHILE: &str = "a shard has been recovered meanwhile";

/// The id of each shard's history. The last is the catalog's.
pub struct Histories(Vec<u64>);

impl Histories {
    pub async fn read(cluster: &Cluster) -> Result<Histories> {
        try_join_all((0..=cluster.shards.end).map(|shard| cluster.history(shard))).await.map(Histories)
    }

    /// Fails unless every shard has the same history still.
    pub async fn check_unchanged(&self, cluster: &Cluster) -> Result<()> {
        for (shard, (before, now)) in self.0.iter().zip(&Histories::read(cluster).await?.0).enumerate() {
            ensure!(before == now, "shard {shard}: {RECOVERED_MEANWHILE}");
        }
        Ok(())
    }
}
