//! What a replica keeps on its disk.

use tinyvec::ArrayVec;

use crate::node_set::{Node, NodeSet};

/// The capacity of a log. No scenario may allow more entries.
pub const MAX_ENTRIES: usize = 4;

/// A Raft term.
pub type Term = u8;
/// A position in the log. The first entry has index 1.
pub type Index = u8;
/// A Raft log, which the model never compacts.
pub type Log = ArrayVec<[Entry; MAX_ENTRIES]>;

/// A log entry. It needs no payload: as long as each term has one primary, which is checked, its term and
/// index identify it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Entry {
    /// The term of the primary that appended the entry.
    pub term: Term,
    /// The nodes whose current boot nonce the entry carries. See [`super::Nonce`].
    pub nonces: NodeSet,
    /// Whether the entry ends a recovery, by making every node a voter again.
    pub restores_voters: bool,
}

/// Whether `log` begins with `entries`.
pub fn starts_with(log: &[Entry], entries: &[Entry]) -> bool {
    log.len() >= entries.len() && log.iter().zip(entries).all(|(ours, theirs)| ours.term == theirs.term)
}

/// A history id. A later history supersedes an earlier history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum History {
    /// The disk is empty, and the node has not learned of any history.
    #[default]
    None,
    /// The history that `liana bootstrap` started.
    Bootstrapped,
    /// The history that `liana recover` started.
    Recovered,
}

/// A replica's role in its group's membership, as of the last entry that it applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Membership {
    /// Every node votes.
    #[default]
    Voter,
    /// The operator recovered the shard from this replica, and the other voters have not been restored yet.
    SoleVoter,
    /// The operator recovered the shard from another replica, and this replica is not a voter again yet.
    Learner,
}

/// A replica's durable state. Each step's changes count as synced when the step ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    /// The history that the log belongs to.
    pub history: History,
    /// Whether the replica knows that it has lost data and has not caught up since.
    pub rebuilding: bool,
    /// Who the replica believes to be the voters.
    pub membership: Membership,
    /// The highest term that the replica has seen.
    pub term: Term,
    /// The candidate that the replica voted for in that term.
    pub vote: Option<Node>,
    /// The commit index. A replica applies an entry as soon as it knows that the entry is committed.
    pub commit: Index,
    /// All entries, committed or not.
    pub log: Log,
}

impl Disk {
    /// The disk of a replica that has lost everything except, perhaps, its history id.
    pub fn empty(history: History) -> Disk {
        let membership = if history == History::Recovered { Membership::Learner } else { Membership::Voter };
        Disk { history, rebuilding: true, membership, ..Disk::default() }
    }

    /// The disk of a voter in a cluster that has just been bootstrapped.
    pub fn bootstrapped() -> Disk {
        Disk { history: History::Bootstrapped, ..Disk::default() }
    }

    /// The copy that the operator chose for a recovery. Its old entries are all applied and cannot conflict
    /// any more, so the model drops them and numbers the new history's terms and entries from the start.
    pub fn recovered() -> Disk {
        Disk { history: History::Recovered, membership: Membership::SoleVoter, ..Disk::default() }
    }

    /// The index of the last entry, or 0 if the log is empty.
    pub fn last_index(&self) -> Index {
        self.log.len() as Index
    }

    /// The term and index of the last entry, by which Raft compares logs.
    pub fn last(&self) -> (Term, Index) {
        (self.log.last().map_or(0, |entry| entry.term), self.last_index())
    }

    /// The entries up to and including `index`.
    pub fn prefix(&self, index: Index) -> Log {
        let mut prefix = self.log;
        prefix.truncate(index.into());
        prefix
    }
}
