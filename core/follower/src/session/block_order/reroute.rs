//! Sends a write along the path of the block that it follows, as [`liana_model::pipeline`] describes.

use liana_model::cluster::Topology;
use liana_model::command::Operation;
use liana_model::{Millis, ShardId};

use crate::job::{Path, Placing, WriteJob};
use crate::shared::Shared;

/// What the admission of a write depends on.
pub struct Cluster<'a> {
    pub topology: &'a Topology,
    pub shared: &'a Shared,
    pub now: Millis,
}

/// Undoes [`reroute`], unless a coordinator has recorded the path under the block's key.
pub fn restore(job: &mut WriteJob, topology: &Topology) {
    if job.path == Path::Direct || job.is_keyed_block() {
        return;
    }
    (job.shard, job.inverse_shard) =
        topology.shards_for(&job.request.operation).expect("a write that was rerouted names its shards");
    if matches!(std::mem::replace(&mut job.path, Path::Direct), Path::Relayed(_)) {
        job.block_shards = Box::default();
    }
}

/// Makes the write enter the log of `via`, if it can. A block that `may_be_retry` asks for its delegate even if it is on that path.
pub fn reroute(job: &mut WriteJob, via: ShardId, may_be_retry: bool) {
    let is_on_path = job.shard == via && job.placing == Placing::Direct;
    if (is_on_path && !(may_be_retry && job.is_keyed_block()))
        || job.has_asked
        || matches!(job.placing, Placing::Proposed(_))
        || !job.request.operation.can_be_relayed()
        || job.request.fence.is_some()
        || job.request.watch.is_some()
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
