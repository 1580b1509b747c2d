//! What has happened so far, which no fault erases. Only the properties read it; replicas cannot.

use crate::node_set::{Node, NodeSet};
use crate::replica::{Entry, History, Log, Replica, Role, holds};

/// Something that must be possible, or a step on the way to it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Milestone {
    DataLost,
    SnapshotInstalled,
    Repaired,
    Commit,
    CommitAfterRepair,
    CommitAfterRepairBySnapshot,
    CommitAfterAllRestarted,
    CommitAfterRecovery,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Record {
    bootstrapped: HistoryRecord,
    recovered: HistoryRecord,
    pub has_two_primaries_in_a_term: bool,
    pub has_contradiction: bool,
    pub has_second_first_entry: bool,
    milestones: u8,
    /// The nodes that have restarted since the first commit.
    pub(super) restarted: NodeSet,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct HistoryRecord {
    committed: Log,
    /// One bit for each term that has had a primary.
    terms_won: u8,
}

impl Record {
    pub fn committed(&self, history: History) -> &[Entry] {
        &self.of(history).committed
    }

    pub fn has_had_primary(&self, history: History) -> bool {
        self.of(history).terms_won != 0
    }

    pub fn has_reached(&self, milestone: Milestone) -> bool {
        self.milestones & 1 << milestone as u8 != 0
    }

    fn of(&self, history: History) -> &HistoryRecord {
        if history == History::Recovered { &self.recovered } else { &self.bootstrapped }
    }

    /// Takes note of one replica's step.
    pub(super) fn observe(&mut self, before: &Replica, after: &Replica, nodes: NodeSet) {
        let disk = &after.disk;
        let record =
            if disk.history == History::Recovered { &mut self.recovered } else { &mut self.bootstrapped };
        if after.role == Role::Primary && (before.role != Role::Primary || before.disk.term != disk.term) {
            self.has_two_primaries_in_a_term |= record.terms_won & 1 << disk.term != 0;
            record.terms_won |= 1 << disk.term;
        }
        let committed = disk.prefix(disk.commit);
        if !holds(&record.committed, &committed) {
            if holds(&committed, &record.committed) {
                record.committed =
                    committed.iter().map(|&entry| Entry { nonces: NodeSet::default(), ..entry }).collect();
                self.note_commit(nodes);
            } else {
                self.has_contradiction = true;
                self.has_second_first_entry |= committed[0].term != record.committed[0].term;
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
        (self.milestones, self.restarted) = Default::default();
    }
}
