//! Passes the votes of the leaders that are away to learners, so that a shard can survive another failure without
//! waiting for a copy.

use super::group::Group;
use super::spec::Survive;
use super::topology::Topology;
use crate::{NodeId, ShardId};

/// How well a replica would do as a voter. The best comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fitness {
    Present,
    AwayAndVoting,
    /// The shard's primary would wait for ever to make it a voter.
    Away,
}

/// Returns a group of the same replicas, in which as few absent leaders vote as `survive` allows. Those rank last.
pub(super) fn pass_on(topology: &Topology, shard: ShardId, mut group: Group) -> Group {
    let fitness = |node: NodeId| match topology.upkeep().is_away(node) {
        false => Fitness::Present,
        true if topology.group(shard).rank(node).is_some() => Fitness::AwayAndVoting,
        true => Fitness::Away,
    };
    let mut absent: Vec<_> =
        group.voters.iter().copied().filter(|&it| fitness(it) > Fitness::Present).collect();
    absent.sort_by_key(|&voter| std::cmp::Reverse(fitness(voter)));
    let home = group.voters[0];
    for voter in absent {
        let with = |learner: NodeId| -> Vec<NodeId> {
            group.voters.iter().copied().filter(|&other| other != voter).chain([learner]).collect()
        };
        let is_better = |&learner: &NodeId| {
            fitness(learner) < fitness(voter) && keeps_survive(topology, home, &with(learner))
        };
        if let Some(heir) = group.learners.iter().copied().filter(is_better).min_by_key(|&it| fitness(it)) {
            group.voters = with(heir);
            group.learners.retain(|&learner| learner != heir);
            group.learners.push(voter);
        }
    }
    // Where all voters belong in one region, the first voter's is the shard's home, and must not change.
    let may_lead = |node| topology.spec().survive == Survive::Region || topology.distance(home, node) == 0;
    group.voters.sort_by_key(|&voter| (!may_lead(voter), fitness(voter) > Fitness::Present));
    group
}

/// `home` is a leader of the region in which the shard's primary belongs.
fn keeps_survive(topology: &Topology, home: NodeId, voters: &[NodeId]) -> bool {
    fail::fail_point!("vote-ignores-survive", |_| true);
    let beside = |node| voters.iter().filter(|&&voter| topology.distance(node, voter) == 0).count();
    match topology.spec().survive {
        Survive::Region => voters.iter().all(|&voter| 2 * beside(voter) < voters.len()),
        Survive::Node => 2 * beside(home) > voters.len(),
        Survive::Nothing => false,
    }
}
