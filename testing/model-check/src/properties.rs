//! The invariants, which must be true in every state.

use crate::cluster::{Cluster, ShardModel};
use crate::node_set::{Node, NodeSet};
use crate::replica::{Disk, History, Membership, Replica, Role, VoteTally, starts_with};

/// A safety property of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Invariant {
    /// No term of a history is won twice, even by the same node.
    OnePrimaryPerTerm,
    /// No two replicas of one history ever commit different entries at the same index.
    NoContradiction,
    /// No primary lacks an entry that was committed before its term. If no replica has some committed entry
    /// any more, then the shard is visibly lost, because the voters that are not rebuilding are not a
    /// majority.
    NoSilentLoss,
    /// A history never starts again from its first entry. In the model, only the operator can create a
    /// history id.
    NoSecondHistory,
    /// Unless the shard is lost, some voter could win an election, given the other voters' logs and flags.
    NoDeadlock,
}

impl Invariant {
    /// Whether the invariant is true in this state.
    pub fn holds(self, model: &ShardModel, cluster: &Cluster) -> bool {
        let is_recovered = cluster.ghost.has_had_primary(History::Recovered);
        let latest = if is_recovered { History::Recovered } else { History::Bootstrapped };
        match self {
            Invariant::OnePrimaryPerTerm => !cluster.ghost.has_two_primaries_in_a_term,
            Invariant::NoContradiction => !cluster.ghost.has_contradiction,
            Invariant::NoSecondHistory => !cluster.ghost.has_conflict_at_first_index,
            Invariant::NoSilentLoss => {
                cluster.replicas.iter().all(|replica| is_complete_if_primary(cluster, replica))
                    && (is_lost(model, cluster, latest) || survives(cluster, latest))
            }
            Invariant::NoDeadlock => {
                is_lost(model, cluster, latest)
                    || cluster.replicas.iter().any(|replica| replica.role == Role::Primary)
                    || model.nodes().iter().any(|node| could_win(model, cluster, node, latest))
            }
        }
    }
}

fn is_complete_if_primary(cluster: &Cluster, Replica { disk, role, .. }: &Replica) -> bool {
    let committed = cluster.ghost.committed(disk.history);
    // An entry may have been committed in a later term than its own, so only the last entry's term dates the
    // commit.
    let is_deposed = committed.last().is_some_and(|last| last.term > disk.term);
    *role != Role::Primary || is_deposed || starts_with(&disk.log, committed)
}

/// Whether some replica still has every committed entry.
fn survives(cluster: &Cluster, history: History) -> bool {
    let mut disks = cluster.replicas.iter().map(|replica| &replica.disk);
    disks.any(|disk| disk.history == history && starts_with(&disk.log, cluster.ghost.committed(history)))
}

fn intact_voters(model: &ShardModel, cluster: &Cluster, history: History) -> NodeSet {
    model.nodes().filter(|node| {
        let disk = &cluster.replica(node).disk;
        disk.history == history && disk.membership == Membership::Voter && !disk.rebuilding
    })
}

fn is_lost(model: &ShardModel, cluster: &Cluster, history: History) -> bool {
    !intact_voters(model, cluster, history).is_majority_of(model.nodes())
}

/// Whether the node would win if it campaigned in a term above all other terms, and no message were lost.
fn could_win(model: &ShardModel, cluster: &Cluster, node: Node, history: History) -> bool {
    let in_history = |node| match *cluster.replica(node) {
        replica if replica.disk.history == history => replica,
        _ => Replica::start(Disk::empty(history)),
    };
    let mut candidate = in_history(node);
    // raft-rs sends the commit index with a request for a vote, which tells a learner that it has become a
    // voter.
    if candidate.disk.log.iter().any(|entry| entry.restores_voters) {
        candidate.disk.membership = Membership::Voter;
    }
    let mut votes = VoteTally::default();
    for peer in model.nodes().without(node).iter() {
        let voter = in_history(peer);
        if candidate.disk.last() >= voter.disk.last() {
            votes.add(peer, voter.recovering, voter.disk.rebuilding);
        }
    }
    candidate.may_campaign(model.config(node)) && candidate.wins(model.config(node), votes)
}
