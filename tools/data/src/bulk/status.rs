//! Sends the commands of a load, and reads from the answers how far the shards have come.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use liana_model::load::{LoadStatus, Phase};
use redis::{ToRedisArgs, Value, cmd};

use crate::cluster::{Cluster, Shard};

/// A command is sent again for this long, since a load that gives up may have to send all of its rows again.
const PATIENCE: Duration = Duration::from_secs(120);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// One load, on one cluster.
#[derive(Clone, Copy)]
pub(super) struct Load<'c> {
    pub cluster: &'c Cluster,
    pub number: u64,
}

/// The latest load of each shard.
#[derive(Clone, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Statuses(pub(super) Vec<LoadStatus>);

impl Load<'_> {
    /// Returns the shard's status after the command, which may be that of another load.
    pub async fn send(self, shard: Shard, words: impl ToRedisArgs) -> Result<LoadStatus> {
        let command = cmd("SHARD.LOAD").arg(shard).arg(self.number).arg(words).take();
        let began = Instant::now();
        let (result, number, _token): (_, _, Value) = loop {
            match self.cluster.load_client(shard).call(&command).await {
                Err(error) if error.is_transient() && began.elapsed() < PATIENCE => {
                    tokio::time::sleep(RETRY_PAUSE).await
                }
                reply => break reply?,
            }
        };
        LoadStatus::from_reply(result, number).context("the shard's load is in an unknown phase")
    }

    /// Returns the load's phase after the command, and fails if the shard no longer has this load.
    pub async fn order(self, shard: Shard, words: impl ToRedisArgs) -> Result<Phase> {
        let status = self.send(shard, words).await?;
        ensure!(
            status.number == self.number && status.phase != Phase::Absent,
            "the cluster has abandoned this load, another command has replaced it, or a recovery has lost it"
        );
        Ok(status.phase)
    }
}

impl Statuses {
    pub async fn read(cluster: &Cluster) -> Result<Statuses> {
        let any = Load { cluster, number: 0 };
        cluster.on_every_shard(async |shard| any.send(shard, "STATUS").await).await.map(Statuses)
    }

    /// Whether some shard refuses clients.
    pub fn is_closed(&self) -> bool {
        self.0.iter().any(|status| status.phase.is_closed())
    }

    /// The load that has been committed, and that some shard has yet to finish.
    pub fn unfinished(&self) -> Option<LoadStatus> {
        let mut under_way: Vec<_> =
            self.0.iter().filter(|it| it.phase.is_under_way()).map(|it| it.number).collect();
        under_way.sort_unstable();
        let is_unfinished =
            |it: &&LoadStatus| it.phase >= Phase::Ingesting && under_way.binary_search(&it.number).is_ok();
        self.0.iter().find(is_unfinished).copied()
    }

    /// The committed load whose command has not seen its end. The cluster may have finished it.
    pub(super) fn unreported(&self) -> Option<LoadStatus> {
        self.unfinished().or(self.0.first().copied().filter(|first| first.phase >= Phase::Done))
    }

    /// The highest number of any load.
    pub(super) fn latest(&self) -> u64 {
        self.0.iter().map(|status| status.number).max().unwrap_or(0)
    }
}
