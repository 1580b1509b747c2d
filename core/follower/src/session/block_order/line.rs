//! Sends a long pipeline of blocks that all write one item to that item's shard, as a [line](liana_model::pipeline).
//!
//! A line's blocks take locks, which can keep other clients waiting. So a pipeline begins one only if it would otherwise take many turns.

use liana_model::ShardId;
use liana_model::access::{Action, Target};
use liana_model::format::Format;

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
        let is_allowed =
            !self.forms_no_lines && cluster.topology.format() >= Format::EXACT && job.request.once.is_none();
        let block = job.request.operation.block().filter(|block| is_allowed && block.can_be_in_line())?;
        let written = block.0.iter().filter(|write| write.access().action != Action::Nothing);
        let mut written = written.map(|write| (write.access().target, write.shards(cluster.topology).0));
        let mut chains =
            earlier.iter().filter_map(|predecessor| self.writes[&predecessor.reply_id].chain.as_ref());
        let line = match chains.rfind(|chain| written.clone().any(|(target, _)| chain.line == Some(target))) {
            Some(line) => line.clone(),
            None if self.takes_turn(job, earlier, cluster) => {
                let (target, via) = written.find(|&(target, _)| {
                    self.queues.has_before(job.group, target, job.reply_id, LONG_QUEUE)
                })?;
                self.new_line(target, via)
            }
            None => return None,
        };
        (job.path, job.shard) = (Path::InLine, line.via);
        Some(line)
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
