//! Passes the votes of the leaders that are away to learners, so that a shard can survive another failure without
//! waiting for a copy. The vote of a [muted](super::Absentees) leader lapses if no learner can take it.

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
    let (home, ranked) = (group.voters[0], Vec::from_iter(group.replicas()));
    for voter in absent {
        let with = |learner: NodeId| -> Vec<NodeId> {
            group.voters.iter().copied().filter(|&other| other != voter).chain([learner]).collect()
        };
        let is_better = |&learner: &NodeId| {
            // A change of `survive` may be held, or have yet to reach the shard, whose voters then keep their present form.
            let keeps_form =
                |form| [&group.voters, &with(learner)].iter().all(|it| have_form(form, topology, home, it));
            fitness(learner) < fitness(voter)
                && (keeps_survive(topology, home, &with(learner))
                    || (group.voters.len() > 1
                        && [Survive::Node, Survive::Region].into_iter().any(keeps_form)))
        };
        if let Some(heir) = group.learners.iter().copied().filter(is_better).min_by_key(|&it| fitness(it)) {
            group.voters = with(heir);
            group.learners.retain(|&learner| learner != heir);
            group.learners.push(voter);
        }
    }
    group.voters.sort_by_key(|&voter| (!may_lead(topology, home, voter), fitness(voter) > Fitness::Present));
    let voters = without_lapsed_votes(topology, home, &group.voters).unwrap_or(group.voters);
    // The next layout ranks a region's copies as this group does, so a new order would be changed again, for ever.
    Group { learners: ranked.into_iter().filter(|node| !voters.contains(node)).collect(), voters }
}

/// Leaves out the muted voters, so that restarted voters can be unanimous without them. That is an ordinary change of
/// members: were they only left out of unanimity, one old disk could undo a write. Returns `None` if a commit would then be on
/// one disk alone, or no voter could lead.
fn without_lapsed_votes(topology: &Topology, home: NodeId, all: &[NodeId]) -> Option<Vec<NodeId>> {
    fail::fail_point!("vote-never-lapses", |_| None);
    let mut voters = all.to_vec();
    voters.retain(|&voter| !topology.is_muted(voter));
    if voters.len() == all.len() {
        return None;
    }
    // A commit must still need a second region.
    while topology.spec().survive == Survive::Region
        && let Some(rank) =
            voters.iter().rposition(|&voter| 2 * beside(topology, voter, &voters) > voters.len())
    {
        voters.remove(rank);
    }
    (voters.len() >= 2 && may_lead(topology, home, voters[0])).then_some(voters)
}

/// How many of the voters are in the node's region.
fn beside(topology: &Topology, node: NodeId, voters: &[NodeId]) -> usize {
    voters.iter().filter(|&&voter| topology.distance(node, voter) == 0).count()
}

/// Returns a group of the same replicas, in which the leaders that have returned during a held change have the votes and the
/// first rank that they have in `target`. Nothing else of that target is taken, since the rest is the held change's.
pub(super) fn give_back(topology: &Topology, mut group: Group, target: &Group) -> Group {
    let home = group.voters[0];
    for &leader in target.voters.iter().filter(|leader| topology.upkeep().returned.contains(leader)) {
        let instead_of =
            |heir| Vec::from_iter(group.voters.iter().map(|&it| if it == heir { leader } else { it }));
        let is_heir = |&voter: &NodeId| {
            target.rank(voter).is_none()
                && (voter != home || may_lead(topology, home, leader))
                && keeps_survive(topology, home, &instead_of(voter))
        };
        if let Some(place) = group.learners.iter().position(|&learner| learner == leader)
            && let Some(rank) = group.voters.iter().rposition(is_heir)
        {
            std::mem::swap(&mut group.voters[rank], &mut group.learners[place]);
        }
        if target.voters[0] == leader && may_lead(topology, home, leader) {
            group.voters.sort_by_key(|&voter| voter != leader);
        }
    }
    group
}

impl Topology {
    /// Returns the voters with the learner, if a vote has lapsed and the learner can take it. They are otherwise odd in number.
    pub fn with_vote_restored_to(&self, learner: NodeId, voters: &[NodeId]) -> Option<Vec<NodeId>> {
        let can_vote =
            voters.len().is_multiple_of(2) && !self.upkeep().is_away(learner) && !self.is_muted(learner);
        let restored = can_vote.then(|| [voters, &[learner]].concat())?;
        keeps_survive(self, restored[0], &restored).then_some(restored)
    }
}

/// Returns the group in which some learner has taken a lapsed vote. One of the `target`'s voters is preferred.
pub(super) fn with_lapsed_vote_restored(topology: &Topology, group: &Group, target: &Group) -> Option<Group> {
    let options = group
        .learners
        .iter()
        .filter_map(|&it| Some((it, topology.with_vote_restored_to(it, &group.voters)?)));
    let (heir, voters) = options.min_by_key(|&(heir, _)| target.rank(heir).is_none())?;
    Some(Group { voters, learners: group.learners.iter().copied().filter(|&it| it != heir).collect() })
}

/// Where all voters belong in one region, that of the first voter, `home`, is the shard's home, and must not change.
fn may_lead(topology: &Topology, home: NodeId, node: NodeId) -> bool {
    topology.spec().survive == Survive::Region || topology.distance(home, node) == 0
}

/// `home` is a leader of the region in which the shard's primary belongs.
fn keeps_survive(topology: &Topology, home: NodeId, voters: &[NodeId]) -> bool {
    fail::fail_point!("vote-ignores-survive", |_| true);
    have_form(topology.spec().survive, topology, home, voters)
}

fn have_form(survive: Survive, topology: &Topology, home: NodeId, voters: &[NodeId]) -> bool {
    let beside = |node| beside(topology, node, voters);
    match survive {
        Survive::Region => voters.iter().all(|&voter| 2 * beside(voter) < voters.len()),
        Survive::Node => 2 * beside(home) > voters.len(),
        Survive::Nothing => false,
    }
}
