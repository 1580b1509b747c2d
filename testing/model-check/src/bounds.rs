//! The limits within which the model is explored, and the faults that may happen.

use crate::replica::{Index, Term};

/// The size of one scenario. These limits make the number of states finite.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// The name by which the command line selects the scenario.
    pub name: &'static str,
    /// The state in which the scenario begins.
    pub start: Start,
    /// The number of replicas in the shard.
    pub voters: usize,
    /// The highest term in each history.
    pub terms: Term,
    /// The length of the longest log in each history.
    pub entries: Index,
    /// How many messages may be delayed at a time. Any number may be lost.
    pub delayed: usize,
    /// How many restarts may happen, apart from those that faults cause. `None` sets no limit.
    pub restarts: Option<u8>,
    /// The kinds of fault that may happen.
    pub faults: &'static [Fault],
    /// How many replicas may be faulty at the same time. A replica is faulty from its fault until it has
    /// caught up.
    pub faulty_at_once: usize,
    /// How many faults may happen in one run. `None` sets no limit.
    pub total_faults: Option<u8>,
    /// Whether the operator may recover the shard, once, at any moment and from any copy.
    pub recovery: bool,
    /// Whether a process may find the proof that its predecessor has left in the machine's memory.
    pub proofs: bool,
    /// Whether voters announce their entries to the secondaries.
    pub announcements: bool,
}

/// The initial state of a scenario.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Start {
    /// Every disk is empty, and the operator has yet to bootstrap the cluster.
    Empty,
    /// Every replica has caught up, and the primary has just stepped down. Terms and entries are counted from
    /// here.
    Running,
    /// The operator has just recovered the shard from node A's copy, and the other nodes do not know that
    /// yet.
    Recovered,
}

/// A way for a replica to lose data that it had synced.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// The node restarts with an earlier copy of its whole disk, and cannot detect that.
    OldDisk,
    /// The same, on a machine that has stayed up, and so still has the last process's proof.
    OldDiskInSameBoot,
    /// The node restarts with an earlier state of its disk, and notices that synced writes are missing.
    Rollback,
    /// The node restarts with an empty disk.
    Wipe,
    /// The replica finds unreadable rows, and is reset to only its history id. The node's connections stay
    /// open.
    Damage,
    /// The node starts on another machine with an empty disk, and its earlier process goes on running.
    Replacement,
}

impl Fault {
    pub(crate) fn needs_old_disk(self) -> bool {
        matches!(self, Fault::OldDisk | Fault::OldDiskInSameBoot | Fault::Rollback)
    }
}
