//! Opens a read view of every shard, such that the backup has all of each block and each purge, or none of it.
//!
//! The shards take a [consistent cut](liana_model::cut), and no write waits.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use liana_client::LinkType;

use super::late_writes::Redo;
use crate::cluster::{Cluster, LateWrite, ReadView, Shard};

/// An attempt fails if it takes longer than the shards keep a cut.
const ATTEMPTS: u32 = 8;
/// Each backup or export that begins meanwhile replaces the cut once.
const MAX_REPLACEMENTS: u32 = 1000;
const MAX_BACKOFF: Duration = Duration::from_secs(30);

#[derive(serde::Serialize, serde::Deserialize)]
pub struct Cut {
    /// By shard.
    pub views: Vec<ReadView>,
    /// By shard.
    pub late_writes: Vec<Vec<LateWrite>>,
    /// Every type that the late writes name.
    #[serde(skip)]
    pub link_types: Vec<LinkType>,
    /// The late writes of blocks are not redone, since a continuous backup has them among its changes.
    pub leaves_blocks_partial: bool,
}

impl Cut {
    pub async fn open(cluster: &Cluster) -> Result<Cut> {
        let (mut backoff, mut attempts, mut tried) = (Duration::ZERO, 0, None);
        for _ in 0..MAX_REPLACEMENTS {
            let began = Instant::now();
            let latest = cluster.on_every_shard(async |shard| cluster.latest_cut(shard).await).await?;
            let latest = latest.into_iter().max().unwrap_or(0);
            // No shard had either number when the command began, so every view has the writes acknowledged by then. To join
            // the cut that has replaced its own keeps commands from replacing each other's again and again.
            let joins = tried.is_some_and(|tried| latest > tried);
            if !joins {
                attempts += 1;
                if attempts > ATTEMPTS {
                    break;
                }
                tokio::time::sleep(backoff.mul_f64(rand::random())).await;
            }
            let number = *tried.insert(if joins { latest } else { latest + 1 });
            if let Some(cut) = Cut::open_numbered(cluster, number).await? {
                return Ok(cut);
            }
            backoff = MAX_BACKOFF.min(2 * backoff.max(began.elapsed()));
        }
        bail!("each cut was replaced by another backup's, or the shards answered too slowly")
    }

    /// Returns `None` if some shard has given the cut up.
    async fn open_numbered(cluster: &Cluster, number: u64) -> Result<Option<Cut>> {
        let opened = cluster.on_every_shard(async |shard| cluster.open_cut(shard, number).await).await?;
        let Some(views) = opened.into_iter().collect::<Option<Vec<_>>>() else { return Ok(None) };
        // Every outbox has drained since its view, so all the late writes have arrived.
        let read = cluster.on_every_shard(async |shard| cluster.read_cut(views[usize::from(shard)]).await);
        let Some(late_writes) = read.await?.into_iter().collect() else { return Ok(None) };
        Ok(Some(Cut {
            views,
            late_writes,
            link_types: cluster.link_types().await?,
            leaves_blocks_partial: false,
        }))
    }

    pub fn redo(&self, shard: Shard) -> Result<Redo<'_>> {
        let writes = self.late_writes.get(usize::from(shard)).filter(|_| !self.leaves_blocks_partial);
        Redo::new(writes.map_or(&[], Vec::as_slice), &self.link_types)
    }
}
