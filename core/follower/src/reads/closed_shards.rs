//! Answers the misses of a region that was cut off while a bulk load had closed its replicas.
//!
//! Such a replica cannot learn how the load has ended, and sends no fills. But promise 7 still holds for the items that the
//! load leaves alone, so it answers a hedge for any of those. The answer is not cached. It is true on both sides of the load,
//! so it also serves if the region's other shards have opened.

use liana_model::ShardId;

use super::misses::Misses;
use super::side_reads::{Query, QueryKind};
use crate::context::PartitionContext;
use crate::gate::{self, Wait};
use crate::job::ReadJob;

impl Misses {
    /// The shard's source has said that it is closed.
    #[cold]
    pub fn source_is_closed(&mut self, shard: ShardId, context: &mut PartitionContext) {
        let is_cut_off = context.source(shard).is_cut_off(context.now);
        for read in self.take(shard) {
            if is_cut_off {
                self.ask_closed_replica(read, None, context);
            } else {
                read.deny(Wait::Load, context);
            }
        }
    }

    /// Asks once whether the load for which the read must wait leaves its item alone. Otherwise holds the read.
    #[cold]
    pub(super) fn ask_past_load(&mut self, mut read: Box<ReadJob>, context: &mut PartitionContext) {
        let source = context.source(read.shard);
        if read.is_hedged
            || !source.is_cut_off(context.now)
            || !source.node().is_some_and(|leader| context.connections.is_up(leader))
        {
            return self.hold(read, context);
        }
        read.is_hedged = true;
        let load = gate::needed_load(read.demand.shown_load, context.shared.bulk_loads.latest());
        self.ask_closed_replica(read, Some(load), context);
    }

    fn ask_closed_replica(&mut self, read: Box<ReadJob>, load: Option<u64>, context: &mut PartitionContext) {
        let watermark = context.source(read.shard).position().version;
        self.side_reads.ask(Query::new(read, QueryKind::Closed { watermark, load }), context);
    }

    /// A read that was held goes on waiting for its load, for as long as it has time.
    pub(super) fn give_up_closed(&mut self, Query { read, kind, .. }: Query, context: &mut PartitionContext) {
        match kind {
            QueryKind::Closed { load: Some(_), .. } if context.now.steady < read.deadline => {
                self.hold(read, context)
            }
            _ => read.deny(Wait::Load, context),
        }
    }
}
