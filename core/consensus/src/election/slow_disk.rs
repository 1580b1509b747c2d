//! Takes the primary's role from a replica whose disk hangs, or is far slower than another voter's.
//!
//! A primary sends entries without waiting for its disk, so nobody campaigns against it, and the other voters even commit
//! those entries. But it answers a write only when it has synced the entry and read the entry's rows. A primary that is
//! *stalled* in that way cannot tell whether another voter would do better, since every disk may be slow. So it takes
//! two to decide:
//!
//! 1. The stalled primary sends its status, which says how far it has applied the log, on every heartbeat tick.
//! 2. A voter that has applied more, and whose own disk has lately been several times faster, asks for a handover.
//! 3. The primary hands over at once, and does not ask for the role again until its disk has been fast for a while.
//!
//! An idle primary reads nothing, so it never falls behind when only reads hang. It goes by the node's reads, which
//! include a probe. While one of those hangs it sends its status too, and a voter that is merely level with it asks.
//!
//! Waits are counted in ticks, so that a pause of the process is not blamed on its disk.

use liana_model::NodeId;
use liana_protocol::peer::Connections;
use liana_protocol::peer::raft::{GroupMessage, ReplicaStatus};

use crate::Consensus;
use crate::timeouts::{READ_HANGS_AFTER_TICKS, STALLED_AFTER_TICKS};

/// A voter takes over only from a primary that has waited this many times as long as the voter itself lately has.
const SLOWER_BY: u64 = 5;

impl Consensus {
    /// Must be called on each tick. The store's waits say how fast the disk is even if this shard is idle.
    pub fn count_disk_waits(&mut self, sync: u64, read: u64) {
        let waits = &mut self.disk_waits;
        let apply = waits.apply.tick(self.applied.index, self.raft.commit_index());
        waits.read = read;
        // A short wait for another shard's read may be only a queue.
        let stalled_read = if read >= STALLED_AFTER_TICKS { read } else { 0 };
        waits.note_wait(sync.max(apply).max(stalled_read));
        // An idle primary has no entry by which to compare its disk with the others, so it proposes one.
        if let Some(primary) = self.as_primary.as_mut().filter(|_| sync == STALLED_AFTER_TICKS) {
            primary.is_entry_due = true;
        }
    }

    /// A primary that could apply an entry now lacks only the CPU, and its successor would inherit that load.
    pub(crate) fn is_stalled_primary(&self, can_apply: bool) -> bool {
        fail::fail_point!("stalled-primary-stays", |_| false);
        self.is_primary() && self.disk_waits.apply.ticks >= STALLED_AFTER_TICKS && !can_apply
    }

    /// Whether this replica is a primary that is stalled, or that its next write would stall.
    pub fn needs_relief(&self, can_apply: bool) -> bool {
        self.is_stalled_primary(can_apply)
            || (self.is_primary() && self.disk_waits.read >= READ_HANGS_AFTER_TICKS)
    }

    /// Asks for a handover, if the status is from a primary whose disk is far slower than this voter's.
    pub fn offer_relief(
        &mut self,
        from: NodeId,
        status: &ReplicaStatus,
        is_current: bool,
        connections: &mut Connections,
    ) {
        let (theirs, ours) = (status.position.entry.index, self.applied().index);
        let is_level = theirs == ours && ours == self.raft.last_index();
        if self.raft.primary() != Some(from) || !(theirs < ours || is_level) {
            return;
        }
        let primarys_wait = self.disk_waits.note_primary_behind();
        // A healthy primary also sends a status now and then, but does not repeat it.
        if is_level && primarys_wait == STALLED_AFTER_TICKS {
            return;
        }
        if primarys_wait >= SLOWER_BY * self.disk_waits.longest_recent()
            && self.could_take_over(is_current, connections)
        {
            self.send(from, GroupMessage::RequestHandover, connections);
        }
    }
}
