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
use crate::timeouts::{
    DISK_WAIT_MEMORY_TICKS, READ_HANGS_AFTER_TICKS, STALLED_AFTER_TICKS, TICKS_PER_HEARTBEAT,
};

/// A voter takes over only from a primary that has waited this many times as long as the voter itself lately has.
const SLOWER_BY: u64 = 5;

/// For how many ticks a rising number has been short of the value that was wanted when the wait began.
#[derive(Default)]
pub struct Wait {
    target: u64,
    ticks: u64,
}

impl Wait {
    /// Must be called on each tick. Returns the length of the wait so far.
    pub fn tick(&mut self, reached: u64, wanted: u64) -> u64 {
        if reached >= self.target.min(wanted) {
            *self = Wait { target: wanted, ticks: 0 };
        } else {
            self.ticks += 1;
        }
        self.ticks
    }
}

/// How long a replica has been waiting for its disk, and how long its primary has.
#[derive(Default)]
pub struct DiskWaits {
    ticks: u64,
    /// The wait to apply what is committed, which covers both the sync and the reads.
    apply: Wait,
    /// The node's wait for the reads of any shard.
    read: u64,
    /// The longest wait of the present period of [`DISK_WAIT_MEMORY_TICKS`], and that of the period before.
    longest: [u64; 2],
    period_began: u64,
    /// The first and the latest tick of an unbroken run of statuses that showed the primary to need relief.
    primary_behind: Option<(u64, u64)>,
    /// The replica gave up the primary's role because of its disk, which has not been fast since.
    was_relieved: bool,
}

impl DiskWaits {
    pub fn note_relieved(&mut self) {
        self.was_relieved = true;
    }

    pub fn was_relieved(&self) -> bool {
        self.was_relieved
    }

    fn note_wait(&mut self, ticks: u64) {
        self.ticks += 1;
        // A period does not end during a stall, or a disk whose waits are far longer than a period would seem fast at
        // the start of each.
        if self.ticks - self.period_began >= DISK_WAIT_MEMORY_TICKS && ticks < STALLED_AFTER_TICKS {
            self.period_began = self.ticks;
            self.longest = [0, self.longest[0]];
        }
        self.longest[0] = self.longest[0].max(ticks);
        self.was_relieved &= self.longest_recent() >= STALLED_AFTER_TICKS / 2;
    }

    pub fn longest_recent(&self) -> u64 {
        self.longest[0].max(self.longest[1])
    }

    /// Returns for about how many ticks the primary has been waiting. It had stalled before its first status.
    fn note_primary_behind(&mut self) -> u64 {
        let run = self.primary_behind.filter(|&(_, latest)| self.ticks - latest <= 2 * TICKS_PER_HEARTBEAT);
        let first = run.map_or(self.ticks, |(first, _)| first);
        self.primary_behind = Some((first, self.ticks));
        STALLED_AFTER_TICKS + self.ticks - first
    }
}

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
