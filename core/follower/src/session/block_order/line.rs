//! Sends a long pipeline of blocks that all write one item to that item's shard, as a [line](liana_model::pipeline).
//!
//! A line's blocks take locks, which can keep other clients waiting. So a pipeline begins one only if it would otherwise take many turns.

use liana_model::ShardId;
use liana_model::access::{Action, Target};
use liana_model::block::Block;

use super::queues::Predecessor;
use super::{BlockOrder, Cluster};
use crate::job::{Chain, Path, WriteJob};

/// A line begins behind this many unanswered writes of its item. In five regions, their turns take about two seconds.
const LONG_QUEUE: usize = 6;

impl BlockOrder {
    /// If the job should be in a line, sets its path and returns that.
    pub(super) fn line_up(
        &mut self,
        job: &mut WriteJob,
        earlier: &[Predecessor],
        cluster: &Cluster,
    ) -> Option<Chain> {
        let block = job.request.operation.block().filter(|_| job.is_in_line() || self.may_line_up(job))?;
        // A block that has its delegate can go nowhere else.
        let is_possible = |&(_, via): &(Target, ShardId)| !job.is_in_line() || via == job.shard;
        let written = block.0.iter().filter(|write| write.access().action != Action::Nothing);
        let mut written = written
            .map(|write| (write.access().target, write.shards(cluster.topology).0))
            .filter(is_possible);
        let candidates =
            std::iter::once(job.reply_id).chain(earlier.iter().map(|predecessor| predecessor.reply_id));
        let mut chains = candidates.filter_map(|reply_id| self.writes[&reply_id].chain.as_ref());
        let line = match chains.rfind(|chain| written.clone().any(|(target, _)| chain.line == Some(target))) {
            Some(line) => line.clone(),
            None if job.is_in_line() => self.new_line(written.next()?.0, job.shard),
            None if self.takes_turn(job, earlier, cluster) => {
                let (target, via) = written.find(|&(target, _)| {
                    self.queues.has_before(job.group, target, job.reply_id, LONG_QUEUE)
                })?;
                self.new_line(target, via)
            }
            None => return None,
        };
        match job.request.once {
            None => (job.path, job.shard) = (Path::InLine, line.via),
            Some(_) if job.is_in_line() => {}
            Some(_) => job.path = Path::Delegating(line.via),
        }
        Some(line)
    }

    /// The retry of a block that can be relayed would reach its delegate as a plain one, and new ids with a key may have to be placed.
    fn may_line_up(&self, job: &WriteJob) -> bool {
        let operation = &job.request.operation;
        let may_ask = || !job.has_asked && !operation.can_be_relayed() && operation.new_ids() == 0;
        !self.forms_no_lines
            && operation.block().is_some_and(Block::can_be_in_line)
            && (job.request.once.is_none() || may_ask())
    }

    /// Whether the block can follow the write before it by no other path, while that is still waiting for its own turn.
    fn takes_turn(&self, job: &WriteJob, earlier: &[Predecessor], cluster: &Cluster) -> bool {
        let Some(last) = earlier.last().map(|predecessor| &self.writes[&predecessor.reply_id]) else {
            return false;
        };
        let is_on_path =
            last.chain.as_ref().is_some_and(|chain| job.first_log(cluster.topology) == Some(chain.via));
        last.held.is_some() && !is_on_path && !job.request.operation.can_be_relayed()
    }

    fn new_line(&mut self, target: Target, via: ShardId) -> Chain {
        let mut chain = self.new_chain(via);
        chain.line = Some(target);
        chain
    }
}
