//! What a replica keeps on its disk.

use tinyvec::ArrayVec;

use crate::node_set::{Node, NodeSet};

pub const MAX_ENTRIES: usize = 4;

pub type Term = u8;
/// The first entry has index 1.
pub type Index = u8;
pub type Log = ArrayVec<[Entry; MAX_ENTRIES]>;

/// An entry needs no payload. While each term has one primary, which is checked, its term and index identify it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Entry {
    pub term: Term,
    /// The nodes whose *present* boot nonce the entry carries. See [`super::Nonce`].
    pub nonces: NodeSet,
    /// The entry ends a recovery, by making every node a voter again.
    pub restores_voters: bool,
}

/// Whether `log` begins with `entries`.
pub fn holds(log: &[Entry], entries: &[Entry]) -> bool {
    log.len() >= entries.len() && log.iter().zip(entries).all(|(ours, theirs)| ours.term == theirs.term)
}

/// A history id. A later one supersedes an earlier one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum History {
    #[default]
    None,
    Bootstrapped,
    Recovered,
}

/// A replica's place in its group, as of the last entry that it applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Membership {
    /// Every node votes.
    #[default]
    Voter,
    /// The operator recovered the shard from this replica, and the other voters are not back yet.
    SoleVoter,
    /// The operator recovered the shard from another replica, and this one is not a voter again yet.
    Learner,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub history: History,
    pub rebuilding: bool,
    pub membership: Membership,
    pub term: Term,
    pub vote: Option<Node>,
    /// A replica applies an entry as soon as it knows that the entry is committed.
    pub commit: Index,
    pub log: Log,
}

impl Disk {
    pub fn empty(history: History) -> Disk {
        let membership = if history == History::Recovered { Membership::Learner } else { Membership::Voter };
        Disk { history, rebuilding: true, membership, ..Disk::default() }
    }

    pub fn bootstrapped() -> Disk {
        Disk { history: History::Bootstrapped, ..Disk::default() }
    }

    /// The copy that the operator chose. Its old entries are all applied and can no longer be in dispute, so the
    /// model drops them, and numbers the new history's terms and entries from the beginning.
    pub fn recovered() -> Disk {
        Disk { history: History::Recovered, membership: Membership::SoleVoter, ..Disk::default() }
    }

    pub fn last_index(&self) -> Index {
        self.log.len() as Index
    }

    /// The term and index of the last entry, by which Raft compares logs.
    pub fn last(&self) -> (Term, Index) {
        (self.log.last().map_or(0, |entry| entry.term), self.last_index())
    }

    pub fn prefix(&self, index: Index) -> Log {
        let mut prefix = self.log;
        prefix.truncate(index.into());
        prefix
    }
}
