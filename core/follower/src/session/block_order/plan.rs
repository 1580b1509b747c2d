//! Chooses each write's chain, so that a pipeline waits once, and not once for each of its writes.
//!
//! 1. A write that can start at once in its predecessors' chain does so.
//! 2. A write behind a held one takes that one's chain, and so starts when that one does.
//! 3. Any other write must wait. It takes the chain of the writes that are already waiting, since a later write may depend
//!    on both, and could not follow two chains.
//!
//! A write that only its own shard can decide begins a chain there if it must. The writes behind it then follow it.

use liana_model::ShardId;

use super::queues::Predecessor;
use super::reroute::{Cluster, reroute, restore};
use super::{BlockOrder, UnansweredWrite, WriteKind};
use crate::job::{Chain, OrderGroup, Placing, ReplyId, WriteJob};

/// A relayed merge fails if its entry has already cost [too much](liana_model::block::MAX_MERGED_BYTES). At this size, all the merges
/// that a chain may have in flight fit in one entry.
const MAX_RELAYED_MERGE_BYTES: usize = 15 << 10;

impl BlockOrder {
    /// Sets the job's path, and returns its chain.
    pub(super) fn plan(
        &mut self,
        job: &mut WriteJob,
        earlier: &[Predecessor],
        cluster: &Cluster,
    ) -> Option<Chain> {
        if job.is_made {
            return None;
        }
        restore(job, cluster.topology);
        if let Some(line) = self.line_up(job, earlier, cluster) {
            return Some(line);
        }
        let places = &self.writes[&job.reply_id].places;
        let kind = places.kind;
        let writes = || earlier.iter().map(|predecessor| &self.writes[&predecessor.reply_id]);
        // A steady flow of single writes returns to its own shard once the blocks before it have been answered.
        let stays_in_chain = || writes().filter_map(live_chain).any(|chain| chain.via == job.shard);
        if kind == WriteKind::Single && !self.queues.follows_block_or_purge(places) && !stays_in_chain() {
            return None;
        }
        let mut chains =
            Vec::from_iter(writes().filter_map(|write| Some((write.held.is_some(), live_chain(write)?))));
        chains.sort_unstable_by_key(|&(is_held, chain)| (is_held, chain.id));
        // If the block before it may be a retry, so may this one. They then learn of their delegates together.
        let may_be_retry = job.was_returned
            || writes().any(|write| write.held.as_ref().is_some_and(|held| held.job.is_none()));
        let follows = chains.last().is_some_and(|&(is_held, chain)| {
            let must_ask = job.is_keyed_block() && (job.shard != chain.via || job.placing != Placing::Direct);
            is_held || !(must_ask || self.last_obstacle(earlier, kind, Some(chain)).is_some())
        });
        let waiting =
            self.chain_of_waiting_writes(job.group, job.reply_id).filter(|_| !follows && !earlier.is_empty());
        // Delegates are learnt in any order, and the writes behind this one have been planned on its chain.
        let own = live_chain(&self.writes[&job.reply_id]).filter(|_| job.has_asked);
        let mut choices = own.into_iter().chain(waiting).chain(chains.iter().rev().map(|&(_, chain)| chain));
        let wanted = choices
            .clone()
            .map(|chain| chain.via)
            .find(|&via| cluster.shared.route_status(via).outage.is_none());
        if self.may_leave_own_shard(job, writes().any(|write| write.held.is_some())) {
            reroute(job, wanted.unwrap_or(job.shard), may_be_retry);
        }
        let via = job.first_log(cluster.topology)?;
        let chosen = choices.find(|chain| chain.via == via).cloned();
        Some(chosen.unwrap_or_else(|| self.new_chain(via)))
    }

    /// A merge waits once rather than be relayed, since only its own log can make it wait for room in an entry.
    fn may_leave_own_shard(&self, job: &WriteJob, follows_held_write: bool) -> bool {
        let operation = &job.request.operation;
        let object_bytes = &self.writes[&job.reply_id].object_bytes;
        operation.access().cost().merges == 0
            || (follows_held_write
                && matches!(object_bytes[..], [(_, bytes)] if bytes <= MAX_RELAYED_MERGE_BYTES))
    }

    /// The chain of a write that follows no other.
    pub(super) fn own_chain(&mut self, job: &WriteJob, kind: WriteKind, cluster: &Cluster) -> Option<Chain> {
        (kind != WriteKind::Single).then(|| job.first_log(cluster.topology))?.map(|via| self.new_chain(via))
    }

    pub(super) fn new_chain(&mut self, via: ShardId) -> Chain {
        self.last_chain_id += 1;
        Chain::new(self.last_chain_id, via)
    }

    /// The chain of the newest held write before this one.
    fn chain_of_waiting_writes(&self, group: OrderGroup, reply_id: ReplyId) -> Option<&Chain> {
        let &(_, held) = self.held.range((group, 0)..(group, reply_id)).next_back()?;
        live_chain(&self.writes[&held])
    }
}

/// The write's chain, if any kind of write may join that.
fn live_chain(write: &UnansweredWrite) -> Option<&Chain> {
    write.chain.as_ref().filter(|chain| !chain.is_dissolved() && chain.line.is_none())
}
