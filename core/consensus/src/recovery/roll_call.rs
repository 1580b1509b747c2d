//! Asks every follower how far it has seen this shard, before restarted voters go on.
//!
//! If the leaders that have a write all go back to old disks, a follower's memory may be its only witness. A follower that is
//! cut off looks like one that is down, so the voters wait for both, until an operator [excuses](super::excused) them. The
//! answers count for as long as those of the [inquiry](super::inquiry), and hold up the same votes and acknowledgments.

use std::collections::BTreeSet;

use liana_model::cluster::Role as Tier;
use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::FollowerAnswer;

use super::inquiry::witnesses;
use crate::{Consensus, LocalNode};

/// A leader drops a question for a follower that is not connected to it, so each is repeated. The pause grows with the
/// cluster, so that a cold start is not swamped by the repetitions.
pub fn pause_between_calls(nodes: usize) -> Millis {
    (2 * nodes as Millis).max(300)
}

impl LocalNode {
    /// The followers that restarted voters must hear. To give up all of a region's leaders is to give up its followers too.
    /// A forgotten follower is heard too if it is `in_reach`, since the config that has recalled it may be lost.
    pub fn awaited_followers(&self, in_reach: &[NodeId]) -> BTreeSet<NodeId> {
        let topology = &self.topology;
        let is_awaited = |node: &NodeId| !self.excused.contains(node);
        let forgotten = topology.absentees().forgotten.iter().copied();
        let forgotten_leaders = forgotten.filter(|&node| topology.node(node).role == Tier::Leader);
        let leaders = witnesses(topology).chain(forgotten_leaders).filter(is_awaited);
        let regions = BTreeSet::from_iter(leaders.map(|leader| topology.region_of(leader)));
        let followers = topology
            .possible_witnesses()
            .chain(in_reach.iter().copied())
            .filter(|&node| topology.node(node).role == Tier::Follower);
        followers.filter(|node| is_awaited(node) && regions.contains(&topology.region_of(*node))).collect()
    }
}

impl Consensus {
    /// Whether the member needs the followers' answers now.
    pub fn is_calling_roll(&self) -> bool {
        self.may_lead() && self.lacks_followers() && self.may_need_unanimity()
    }

    /// The followers to which the question must be sent now, and whether the group has stopped waiting for one that is no
    /// longer `awaited`. It must be called on each tick, while the member is calling the roll.
    pub fn take_followers_to_ask(&mut self, awaited: &BTreeSet<NodeId>, now: Now) -> (Vec<NodeId>, bool) {
        let call = &mut self.continuity.roll_call;
        let unheard = call.unheard.insert(awaited - &call.heard);
        if unheard.is_empty() {
            return (Vec::new(), self.go_on_if_heard());
        }
        if call
            .asked_at
            .is_some_and(|at| now.since(at) < pause_between_calls(self.node.topology.nodes().len()))
        {
            return (Vec::new(), false);
        }
        call.asked_at = Some(now.steady);
        (unheard.iter().copied().collect(), false)
    }

    /// Must be called once the answer's positions have been judged. Returns whether it has left no node to wait for.
    pub fn note_follower_answer(&mut self, answer: &FollowerAnswer) -> bool {
        if self.may_have_missed_move(answer.epoch)
            || answer.asked.question != self.cursor_question()
            || self.standing.diverged
        {
            return false;
        }
        let (call, follower) = (&mut self.continuity.roll_call, answer.asked.follower);
        call.heard.insert(follower);
        call.unheard.as_mut().is_some_and(|it| it.remove(&follower) && it.is_empty()) && self.go_on_if_heard()
    }

    /// A later config may have moved the shard. The catalog cannot wait for it, since its own log may have the only other copy.
    fn may_have_missed_move(&self, epoch: u64) -> bool {
        fail::fail_point!("roll-call-ignores-epoch", |_| false);
        epoch > self.node.topology.epoch() && self.shard != self.node.topology.catalog_shard()
    }

    /// The followers that have been asked, and have not answered.
    pub fn unheard_followers(&self) -> impl Iterator<Item = NodeId> {
        self.continuity.roll_call.unheard.iter().flatten().copied()
    }

    /// An operator has just chosen the sole voter of a new history, so that one does not wait.
    pub(super) fn lacks_followers(&self) -> bool {
        fail::fail_point!("election-before-followers", |_| false);
        let call = &self.continuity.roll_call;
        !self.members().awaits_voters
            && !call.is_cluster_new
            && call.unheard.as_ref().is_none_or(|unheard| !unheard.is_empty())
    }
}
