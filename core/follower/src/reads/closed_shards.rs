//! Answers the misses of a region that was cut off while a bulk load had closed its replicas.
//!
//! Such a replica cannot learn how the load has ended, and sends no fills. But promise 7 still holds for the items that the
//! load leaves alone, so it answers a hedge for any of those. The answer is not cached.

use liana_model::{ShardId, Version};
use liana_protocol::peer::{Hedge, HedgeAnswer, Message};

use super::Misses;
use crate::context::PartitionContext;
use crate::job::ReadJob;
use crate::shared::{ItemState, PartitionView, visible_state};
use crate::source::closed_for_load;

/// A read that has been sent to a closed replica.
pub(super) struct ClosedRead {
    read: Box<ReadJob>,
    /// The follower's watermark at that time.
    watermark: Version,
}

impl Misses {
    /// The shard's source has said that it is closed.
    #[cold]
    pub fn source_is_closed(&mut self, shard: ShardId, context: &mut PartitionContext) {
        let (from, is_cut_off) =
            (context.source(shard).position(), context.source(shard).is_cut_off(context.now));
        for read in self.take(shard) {
            let request = context.next_request();
            if is_cut_off
                && context.send(
                    shard,
                    &Message::Hedge(Hedge { request, key: read.key, queries: read.queries(), from }),
                )
            {
                self.closed_reads.insert(request, ClosedRead { read, watermark: from.version });
            } else {
                read.fail(&closed_for_load(shard), context);
            }
        }
    }

    pub(super) fn expire_closed_reads(&mut self, context: &mut PartitionContext) {
        let now = context.now.steady;
        for (_, ClosedRead { read, .. }) in self.closed_reads.extract_if(|_, it| it.read.deadline <= now) {
            read.fail(&closed_for_load(read.shard), context);
        }
    }
}

impl ClosedRead {
    /// Uses the answer only if the shard has stood still, as it does in a partition, so that it is the state at the watermark.
    #[cold]
    pub(super) fn finish(self, answer: &HedgeAnswer, view: &PartitionView, context: &mut PartitionContext) {
        let (read, watermark) = (&self.read, view.watermark(self.read.shard));
        let is_usable = [answer.watermark, watermark.version] == [self.watermark; 2]
            && read.min_version(context) <= self.watermark
            && !context.holds(read, view)
            && !context.source(read.shard).is_lost()
            && !context.is_over_answer_budget();
        match answer.states.first().filter(|_| is_usable) {
            Some(bytes) => {
                let state =
                    ItemState { bytes: visible_state(read.key, bytes, &watermark), as_of: self.watermark };
                read.answer_from_states(state, &answer.states, context)
            }
            None => read.fail(&closed_for_load(read.shard), context),
        }
    }
}
