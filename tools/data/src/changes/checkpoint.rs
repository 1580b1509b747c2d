//! The file in which `liana changes` records how far it has come.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use liana_model::feed::{FeedId, StampedId};
use serde::{Deserialize, Serialize};

use crate::cluster::{Cluster, Shard};

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Checkpoint {
    cluster: String,
    /// Every change up to these positions has been printed. A shard has none until its snapshot has begun.
    positions: BTreeMap<Shard, FeedId>,
    /// The stamps of those positions that have one.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    stamps: BTreeMap<Shard, u32>,
    /// The shards whose objects and links have not all been printed yet.
    needs_snapshot: BTreeSet<Shard>,
}

impl Checkpoint {
    pub fn at(cluster: &Cluster, positions: &[StampedId]) -> Checkpoint {
        let mut checkpoint = Checkpoint { cluster: cluster.id.clone(), ..Checkpoint::default() };
        cluster
            .shards
            .clone()
            .zip(positions)
            .for_each(|(shard, &position)| checkpoint.advance(shard, position));
        checkpoint
    }

    pub fn before_snapshot(cluster: &Cluster) -> Checkpoint {
        Checkpoint { needs_snapshot: cluster.shards.clone().collect(), ..Checkpoint::at(cluster, &[]) }
    }

    /// Returns `None` if there is no such file.
    pub fn load(path: &Path, cluster: &Cluster) -> Result<Option<Checkpoint>> {
        let name = path.display();
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.with_context(|| format!("cannot read {name}"))?,
        };
        let checkpoint: Checkpoint =
            serde_json::from_slice(&bytes).with_context(|| format!("{name} is not a checkpoint"))?;
        ensure!(
            checkpoint.cluster == cluster.id,
            "{name} is a checkpoint of another cluster, {}",
            checkpoint.cluster
        );
        let named: BTreeSet<_> =
            checkpoint.positions.keys().chain(&checkpoint.needs_snapshot).copied().collect();
        ensure!(
            named.into_iter().eq(cluster.shards.clone()),
            "{name} does not name exactly this cluster's shards"
        );
        Ok(Some(checkpoint))
    }

    /// Replaces the file in one step. A power cut may bring back the one before it, which only repeats more changes.
    pub fn save(&self, path: &Path) -> Result<()> {
        let mut temporary = path.as_os_str().to_owned();
        temporary.push(".new");
        let mut file = File::create(&temporary)?;
        file.write_all(&serde_json::to_vec(self)?)?;
        file.sync_all()?;
        Ok(fs::rename(temporary, path)?)
    }

    pub fn needs_snapshot(&self, shard: Shard) -> bool {
        self.needs_snapshot.contains(&shard)
    }

    /// If an earlier snapshot of the shard was interrupted, its position is kept.
    pub fn begin_snapshot(&mut self, shard: Shard, position: StampedId) {
        if !self.positions.contains_key(&shard) {
            self.advance(shard, position);
        }
    }

    pub fn end_snapshot(&mut self, shard: Shard) {
        self.needs_snapshot.remove(&shard);
    }

    /// Each shard's position, in the order of the shards.
    pub fn positions(&self) -> Vec<StampedId> {
        assert!(self.needs_snapshot.is_empty(), "the feed is read only after the snapshot");
        self.positions
            .iter()
            .map(|(shard, &id)| StampedId { id, stamp: self.stamps.get(shard).copied() })
            .collect()
    }

    pub fn advance(&mut self, shard: Shard, position: StampedId) {
        self.positions.insert(shard, position.id);
        self.stamps.remove(&shard);
        self.stamps.extend(position.stamp.map(|stamp| (shard, stamp)));
    }
}
