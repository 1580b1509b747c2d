//! The limits within which the model is explored, and the faults that may happen.

use crate::replica::{Index, Term};

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub name: &'static str,
    pub start: Start,
    pub voters: usize,
    /// The highest term, and the longest log, in each history.
    pub terms: Term,
    pub entries: Index,
    /// How many messages may be delayed at a time. Any number may be lost.
    pub delayed: usize,
    /// How many restarts may happen, apart from those that faults cause. `None` sets no limit.
    pub restarts: Option<u8>,
    pub faults: &'static [Fault],
    /// A replica is faulty from its fault until it has caught up.
    pub faulty_at_once: usize,
    pub faults_in_all: Option<u8>,
    /// Whether the operator may recover the shard, once, at any moment and from any copy.
    pub recovery: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Start {
    /// Every disk is empty, and the operator has yet to bootstrap the cluster.
    Empty,
    /// Every replica has caught up, and the primary has just stepped down. Terms and entries count from here.
    Running,
    /// The operator has just recovered the shard from A's copy, and the other nodes have not heard of that.
    Recovered,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// The node restarts with an earlier copy of its disk, flags and all, and cannot tell.
    OldDisk,
    /// The node restarts with an earlier state of its disk, and notices that synced writes are missing.
    Rollback,
    /// The node restarts with an empty disk.
    Wipe,
    /// The replica finds unreadable rows and starts again with only its history id. The node's links stay up.
    Damage,
}

impl Fault {
    pub(crate) fn needs_old_disk(self) -> bool {
        matches!(self, Fault::OldDisk | Fault::Rollback)
    }
}
