//! Sends a write along the path of the block that it follows, as [`liana_model::pipeline`] describes.

use liana_model::cluster::Topology;
use liana_model::command::Operation;
use liana_model::{Millis, NodeId, ShardId};

use crate::job::{Path, Placing, WriteJob};

/// What the admission of a write depends on.
pub struct Cluster<'a> {
    pub topology: &'a Topology,
    pub me: NodeId,
    pub now: Millis,
    /// Whether other shards' writes may be sent by way of this shard.
    pub may_reroute: &'a dyn Fn(ShardId) -> bool,
}

/// Makes the write enter the log of `via`, if it can.
pub fn reroute(job: &mut WriteJob, via: ShardId, cluster: &Cluster) {
    let is_on_path = job.shard == via && job.placing == Placing::Direct;
    if is_on_path
        || matches!(job.placing, Placing::Proposed(_))
        || !job.request.operation.can_be_relayed()
        || job.request.fence.is_some()
        || job.request.watch.is_some()
        || !(cluster.may_reroute)(via)
    {
        return;
    }
    if !matches!(job.request.operation, Operation::Block(_)) {
        let mut shards = Vec::from_iter(job.inverse_shard.take().into_iter().chain([job.shard]));
        shards.sort_unstable();
        job.block_shards = shards.into();
        job.path = Path::Relayed(job.shard);
        job.shard = via;
    } else if job.request.once.is_some() {
        job.path = Path::Delegating(via);
    } else {
        job.path = Path::Delegated;
        job.shard = via;
    }
}
