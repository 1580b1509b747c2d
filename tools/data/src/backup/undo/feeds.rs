//! Reads the live cluster's feeds from where a history ends.

use anyhow::{Context, Result};
use bytes::Bytes;

use crate::backup::history::History;
use crate::backup::records::{Decoder, Event};
use crate::backup::tail::Tail;
use crate::cluster::{Cluster, Shard};

pub const WRITTEN_SINCE_UNKNOWN: &str = "it cannot be told what has been written since";
const ROUNDS_PER_FAILOVER: u32 = 3;

pub struct Feeds {
    tail: Tail,
    /// By data shard.
    decoders: Vec<Decoder>,
}

impl Feeds {
    /// `tail` must stand at the history's end.
    pub fn after(history: &History, tail: Tail) -> Result<Feeds> {
        Ok(Feeds { tail, decoders: history.for_each_shard(|shard| history.decode(shard, |_| Ok(())))? })
    }

    pub fn catalog(&self) -> &[u8] {
        &self.tail.catalog
    }

    /// Reads all that has been committed so far. `keep` gets every run, and `visit` the events of the data shards.
    pub async fn catch_up(
        &mut self,
        cluster: &Cluster,
        mut keep: impl FnMut(Shard, Bytes) -> Result<()>,
        mut visit: impl FnMut(Shard, Event) -> Result<()>,
    ) -> Result<()> {
        let mut failures = 0;
        loop {
            let mut round = self.tail.begin_round(cluster).await.context(WRITTEN_SINCE_UNKNOWN)?;
            while round.has_more() {
                let batch = self.tail.next_batch(cluster, &mut round).await.context(WRITTEN_SINCE_UNKNOWN)?;
                for (shard, run) in batch.runs {
                    if let Some(decoder) = self.decoders.get_mut(usize::from(shard)) {
                        decoder.read(&run, |event| visit(shard, event))?;
                    }
                    keep(shard, run)?;
                }
            }
            match round.finish() {
                Err(_) if failures < ROUNDS_PER_FAILOVER => failures += 1,
                result => return result.map(drop).context(WRITTEN_SINCE_UNKNOWN),
            }
        }
    }
}
