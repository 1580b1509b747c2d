//! The model's ghost state (TLA+ calls it history variables). No fault erases it, and only the properties
//! read it.

use crate::node_set::{Node, NodeSet};
use crate::replica::{Entry, History, Log, Replica, Role, starts_with};

/// An event that must be reachable, or a step towards such an event. Milestones show that the model can make
/// progress.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Milestone {
    /// A fault has happened.
    DataLost,
    /// A rebuilding replica has installed a snapshot.
    SnapshotInstalled,
    /// A replica has finished rebuilding after a fault.
    Repaired,
    /// An entry has been committed.
    Commit,
    /// An entry has been committed after a repair that used no snapshot.
    CommitAfterRepair,
    /// An entry has been committed after a repair that used a snapshot.
    CommitAfterRepairBySnapshot,
    /// An entry has been committed after every node restarted.
    CommitAfterAllRestarted,
    /// An entry has been committed after a recovery restored all voters.
    CommitAfterRecovery,
}

/// What has happened so far in a trace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct GhostState {
    bootstrapped: HistoryGhostState,
    recovered: HistoryGhostState,
    /// Whether some term of some history was won twice.
    pub has_two_primaries_in_a_term: bool,
    /// Whether two different entries were committed at the same index of one history.
    pub has_contradiction: bool,
    /// Whether such a conflict happened at the first index.
    pub has_conflict_at_first_index: bool,
    /// One bit for each [`Milestone`] that has been reached.
    milestones: u8,
    /// The nodes that have restarted since the first commit.
    pub(super) restarted: NodeSet,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct HistoryGhostState {
    committed: Log,
    /// One bit for each term that has had a primary.
    terms_won: u8,
}

impl GhostState {
    /// Every entry that any replica has committed in this history.
    pub fn committed(&self, history: History) -> &[Entry] {
        &self.of(history).committed
    }

    /// Whether any election has been won in this history.
    pub fn has_had_primary(&self, history: History) -> bool {
        self.of(history).terms_won != 0
    }

    /// Whether the trace has reached the milestone.
    pub fn has_reached(&self, milestone: Milestone) -> bool {
        self.milestones & (1 << milestone as u8) != 0
    }

    fn of(&self, history: History) -> &HistoryGhostState {
        if history == History::Recovered { &self.recovered } else { &self.bootstrapped }
    }

    /// Updates the ghost state after one replica's step.
    pub(super) fn observe(&mut self, before: &Replica, after: &Replica, nodes: NodeSet) {
        let disk = &after.disk;
        let ghost =
            if disk.history == History::Recovered { &mut self.recovered } else { &mut self.bootstrapped };
        if after.role == Role::Primary && (before.role != Role::Primary || before.disk.term != disk.term) {
            self.has_two_primaries_in_a_term |= ghost.terms_won & (1 << disk.term) != 0;
            ghost.terms_won |= 1 << disk.term;
        }
        let committed = disk.prefix(disk.commit);
        if !starts_with(&ghost.committed, &committed) {
            if starts_with(&committed, &ghost.committed) {
                ghost.committed =
                    committed.iter().map(|&entry| Entry { nonces: NodeSet::default(), ..entry }).collect();
                self.note_commit(nodes);
            } else {
                self.has_contradiction = true;
                self.has_conflict_at_first_index |= committed[0].term != ghost.committed[0].term;
            }
        }
        if before.disk.rebuilding && !disk.rebuilding && self.has_reached(Milestone::DataLost) {
            self.reach(Milestone::Repaired);
        }
    }

    fn note_commit(&mut self, nodes: NodeSet) {
        self.reach(Milestone::Commit);
        if self.has_reached(Milestone::Repaired) {
            let by_snapshot = self.has_reached(Milestone::SnapshotInstalled);
            self.reach(if by_snapshot {
                Milestone::CommitAfterRepairBySnapshot
            } else {
                Milestone::CommitAfterRepair
            });
        }
        if self.restarted == nodes {
            self.reach(Milestone::CommitAfterAllRestarted);
        }
        if self.recovered.committed.iter().rev().skip(1).any(|entry| entry.restores_voters) {
            self.reach(Milestone::CommitAfterRecovery);
        }
    }

    pub(super) fn note_restart(&mut self, node: Node) {
        self.restarted.set(node, self.has_reached(Milestone::Commit));
    }

    pub(super) fn reach(&mut self, milestone: Milestone) {
        self.milestones |= 1 << milestone as u8;
    }

    pub(super) fn forget_milestones(&mut self) {
        self.milestones = 0;
        self.restarted = NodeSet::default();
    }
}
