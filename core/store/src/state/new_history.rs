//! The first state of a history that an operator starts from a surviving copy.
//!
//! The lost part of the old history handed out versions, ids and sequence numbers, and clients and other shards
//! still hold them. No survivor knows how far those counters had come. Versions follow the clock in
//! microseconds, which outruns the other two, so all three continue from the new history's first version.

use liana_model::cluster::Topology;
use liana_model::command::InverseWrite;
use liana_model::history::{FailoverLog, HistoryId};
use liana_model::{Id, NodeId, Version};

use super::{Machine, Members, OutboxBacklog};
use crate::engine::{Draft, Result, Space};

/// An import may have pushed the ids above the clock. They then keep that lead, and gain this much more. The lead is
/// added to the new version, because two recoveries from one copy must not hand out the same ids.
const IDS_SKIPPED: Id = 1 << 40;

pub struct NewHistory {
    pub history: HistoryId,
    pub term: u64,
    /// Above every version of the old history.
    pub version: Version,
    pub voter: NodeId,
}

impl Machine {
    /// Whether the shard has had another history before this one.
    pub fn has_been_recovered(&self) -> bool {
        self.progress.outbox_start > 0
    }

    pub fn begin_history(&mut self, new: NewHistory, topology: &Topology, draft: &mut Draft) -> Result<()> {
        let progress = &mut self.progress;
        (progress.history, progress.index, progress.term) = (new.history, progress.index + 1, new.term);
        let old_version = progress.watermark.version;
        progress.watermark.version = new.version.max(old_version.saturating_add(1));
        let lead =
            if progress.last_id > old_version { progress.last_id - old_version + IDS_SKIPPED } else { 0 };
        progress.last_id = progress.watermark.version + lead;
        progress.outbox_start = progress.watermark.version;
        self.renumber_outboxes(draft)?;
        if self.area.shard == topology.catalog_shard() {
            self.keep_latest_shape(topology, draft)?;
        }
        self.failover_log = FailoverLog::default();
        self.members = Members::sole_survivor(new.voter, topology.epoch());
        draft.save(Space::Graph, self.area.failover_log(), &self.failover_log);
        draft.save(Space::Graph, self.area.members(), &self.members);
        draft.save(Space::Graph, self.area.progress(), &self.progress);
        Ok(())
    }

    /// Another shard would take a reused sequence number for a duplicate, and drop the inverse write. Each
    /// waiting write also keeps its first number, so that the other shard can still tell a real duplicate.
    fn renumber_outboxes(&mut self, draft: &mut Draft) -> Result<()> {
        let (area, start) = (self.area, self.progress.outbox_start);
        self.progress.last_sequence = start;
        for (to, backlog) in std::mem::take(&mut self.backlogs) {
            let mut issued = start;
            for number in backlog.settled + 1..=backlog.issued {
                if let Some(mut inverse_write) = draft.load::<InverseWrite>(area.inverse_write(to, number))? {
                    inverse_write.first_number.get_or_insert(number);
                    issued += 1;
                    draft.delete(Space::Graph, area.inverse_write(to, number));
                    draft.save(Space::Graph, area.inverse_write(to, issued), &inverse_write);
                }
            }
            if issued > start {
                self.backlogs.insert(to, OutboxBacklog { settled: start, issued });
                self.progress.last_sequence = self.progress.last_sequence.max(issued);
            }
        }
        Ok(())
    }

    /// The nodes keep the shape that they have adopted, so a catalog that has gone back must return to it.
    fn keep_latest_shape(&mut self, topology: &Topology, draft: &mut Draft) -> Result<()> {
        if self.progress.shape_epoch <= topology.epoch() || draft.get(self.area.shape())?.is_none() {
            self.progress.shape_epoch = topology.epoch();
            draft.put(Space::Graph, self.area.shape(), topology.encode());
        }
        Ok(())
    }
}
