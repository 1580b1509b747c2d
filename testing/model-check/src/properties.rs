//! What must be true in every state.

use crate::cluster::{Cluster, Shard};
use crate::node_set::{Node, NodeSet};
use crate::replica::{Ballot, Disk, History, Membership, Replica, Role, holds};

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Invariant {
    /// No term of a history is won twice, even by the same node.
    OnePrimaryPerTerm,
    /// No two replicas of one history ever commit different entries at the same index.
    NoContradiction,
    /// No primary lacks an entry that was committed before its term. And if no replica has a committed entry any
    /// more, the shard is seen to be lost: the voters that are not rebuilding are no majority.
    NoSilentLoss,
    /// A history never begins again from its first entry. (In the model, only the operator can make a new id.)
    NoSecondHistory,
    /// A shard that is not lost has a voter which the others' logs and flags allow to win an election.
    NoDeadlock,
}

impl Invariant {
    pub fn holds(self, shard: &Shard, cluster: &Cluster) -> bool {
        let is_recovered = cluster.record.has_had_primary(History::Recovered);
        let latest = if is_recovered { History::Recovered } else { History::Bootstrapped };
        match self {
            Invariant::OnePrimaryPerTerm => !cluster.record.has_two_primaries_in_a_term,
            Invariant::NoContradiction => !cluster.record.has_contradiction,
            Invariant::NoSecondHistory => !cluster.record.has_second_first_entry,
            Invariant::NoSilentLoss => {
                cluster.replicas.iter().all(|replica| is_complete_if_primary(cluster, replica))
                    && (is_lost(shard, cluster, latest) || survives(cluster, latest))
            }
            Invariant::NoDeadlock => {
                is_lost(shard, cluster, latest)
                    || cluster.replicas.iter().any(|replica| replica.role == Role::Primary)
                    || shard.nodes().iter().any(|node| could_win(shard, cluster, node, latest))
            }
        }
    }
}

fn is_complete_if_primary(cluster: &Cluster, Replica { disk, role, .. }: &Replica) -> bool {
    let committed = cluster.record.committed(disk.history);
    // An entry may have been committed after its own term, so only the last one's term dates the commit.
    let is_deposed = committed.last().is_some_and(|last| last.term > disk.term);
    *role != Role::Primary || is_deposed || holds(&disk.log, committed)
}

fn survives(cluster: &Cluster, history: History) -> bool {
    let mut disks = cluster.replicas.iter().map(|replica| &replica.disk);
    disks.any(|disk| disk.history == history && holds(&disk.log, cluster.record.committed(history)))
}

fn intact_voters(shard: &Shard, cluster: &Cluster, history: History) -> NodeSet {
    shard.nodes().filter(|node| {
        let disk = &cluster.replica(node).disk;
        disk.history == history && disk.membership == Membership::Voter && !disk.rebuilding
    })
}

fn is_lost(shard: &Shard, cluster: &Cluster, history: History) -> bool {
    !intact_voters(shard, cluster, history).is_majority_of(shard.nodes())
}

/// Whether the node would win if it stood in a term above all others, and no message were lost.
fn could_win(shard: &Shard, cluster: &Cluster, node: Node, history: History) -> bool {
    let in_history = |node| match *cluster.replica(node) {
        replica if replica.disk.history == history => replica,
        _ => Replica::start(Disk::empty(history)),
    };
    let mut candidate = in_history(node);
    // raft-rs sends the commit index with a request for a vote, which tells a learner that it has become a voter.
    if candidate.disk.log.iter().any(|entry| entry.restores_voters) {
        candidate.disk.membership = Membership::Voter;
    }
    let mut ballot = Ballot::default();
    for peer in shard.nodes().without(node).iter() {
        let voter = in_history(peer);
        if candidate.disk.last() >= voter.disk.last() {
            ballot.add(peer, voter.recovering, voter.disk.rebuilding);
        }
    }
    candidate.may_stand(shard.config(node)) && candidate.wins(shard.config(node), ballot)
}
