//! Acknowledges a committed block once this follower's watermarks cover it in every one of its shards.
//!
//! Those shards may belong to any partitions. The block visits each such partition in turn, and waits there for that
//! partition's shards. The last partition sends the reply.
//!
//! A relayed write is treated as a block of one write, because it too may lie in any partitions.

use liana_model::block::BlockReceipt;
use liana_model::cluster::Topology;
use liana_model::{Key, ShardId, Version};
use liana_protocol::resp::{Protocol, Reply};

use crate::context::PartitionContext;
use crate::fallback::versions_written;
use crate::job::{CommittedBlock, JobKind, PartitionJob, PendingWrite};
use crate::shared::PartitionView;

impl CommittedBlock {
    /// Returns `None`, and answers `UNKNOWN`, if the receipt (the block's results and versions) does not
    /// match the block's writes.
    pub fn new(
        write: PendingWrite,
        receipt: BlockReceipt,
        context: &mut PartitionContext,
    ) -> Option<CommittedBlock> {
        let writes = write.access().writes().count();
        let fits = receipt.replies.keys().map(|&index| usize::from(index)).eq(0..writes)
            && !receipt.watermarks.is_empty()
            && receipt.watermarks.keys().eq(&write.write.block_shards);
        if !fits {
            write.fail_as_unknown(context);
            return None;
        }
        let awaited: Vec<_> = receipt.watermarks.iter().map(|(&shard, &version)| (shard, version)).collect();
        // The other partitions are told now, so that all the waits overlap.
        for &(shard, version) in &awaited {
            if !context.owns(shard) {
                context.await_watermark(shard, version);
            }
        }
        Some(CommittedBlock { write, receipt, awaited })
    }

    /// The watermarks that this partition has yet to reach.
    pub fn missing_watermarks(
        &self,
        view: &PartitionView,
        context: &PartitionContext,
    ) -> Vec<(ShardId, Version)> {
        fail::fail_point!("block-acked-before-visible", |_| Vec::new());
        let is_missing = |&(shard, version): &(ShardId, Version)| {
            context.owns(shard) && view.watermark(shard).version < version
        };
        self.awaited.iter().copied().filter(is_missing).collect()
    }

    /// Whether this partition is the last that the block must visit.
    pub fn ends_here(&self, context: &PartitionContext) -> bool {
        self.awaited.iter().all(|&(shard, _)| context.owns(shard))
    }

    /// Records the versions of this partition's items. Then acknowledges the block, or passes it to the next partition.
    pub fn note_visible(mut self, topology: &Topology, context: &mut PartitionContext) {
        let covering = |key: Key| {
            let shard = topology.shard_of(key.id);
            Some((shard, *self.receipt.watermarks.get(&shard)?))
        };
        let writes = self.write.access().writes().zip(self.receipt.replies.values());
        let items = writes.flat_map(|(write, &reply)| versions_written(write, reply, covering));
        for (key, seen) in Vec::from_iter(items) {
            self.write.note_written(key, seen, context);
        }
        self.awaited.retain(|&(shard, _)| !context.owns(shard));
        match self.awaited.first() {
            Some(&(shard, _)) => {
                context.jobs.push(PartitionJob(JobKind::AcknowledgeBlock(shard, Box::new(self))))
            }
            None => self.acknowledge(topology, context),
        }
    }

    /// Each write's token covers the whole block.
    fn watermarks_for_token(&self) -> Vec<(ShardId, Version)> {
        fail::fail_point!("token-covers-part-of-block", |_| Vec::from_iter(
            self.receipt.watermarks.get(&self.write.shard).map(|&version| (self.write.shard, version))
        ));
        self.receipt.watermarks.iter().map(|(&shard, &version)| (shard, version)).collect()
    }

    fn acknowledge(mut self, topology: &Topology, context: &mut PartitionContext) {
        let mut token = self.write.write.request.session.take().unwrap_or_default();
        for (shard, version) in self.watermarks_for_token() {
            token.cover(shard, version);
        }
        let token = context.shared.sign(token, topology);
        let mut bytes = Vec::new();
        let mut reply = Reply::new(&mut bytes, Protocol::Resp2);
        if self.write.write.request.is_exec {
            reply.array(self.receipt.replies.len());
        }
        for &(result, version) in self.receipt.replies.values() {
            reply.array(3).integer(result).integer(version).bulk(&token);
        }
        self.write.succeed(bytes, context);
    }
}
