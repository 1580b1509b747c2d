//! Tells apart the processes that have run under one leader's name.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// One start of a leader. A higher incarnation supersedes every lower one of the same node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation {
    /// The Unix time of the start in microseconds, unless that is not above an earlier incarnation's number.
    pub number: u64,
    /// A random number, by which two processes differ even if they started from copies of one disk.
    pub nonce: u64,
}

impl Incarnation {
    /// Stands for an operator's word that the leader is gone for good. No process has it, and none can supersede it.
    pub const EXCUSED: Incarnation = Incarnation { number: u64::MAX, nonce: u64::MAX };
}

/// How far a leader's process is known to have come. A process that has not come that far has gone back in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sighting {
    /// The process.
    pub incarnation: Incarnation,
    /// The leader that has heard from it.
    pub by: NodeId,
    /// The last mark that this leader has had from it.
    pub mark: Mark,
}

/// A point in what a process has sent to one leader.
///
/// A number alone would not do, because a process that has gone back in time counts up again while it writes to its dead
/// connections. It repeats a digest only if it has said the same to everyone, and so has made the same promises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    /// Counts the marks for that leader, from 1.
    pub number: u64,
    /// A hash of all that the process's replicas had said to any leader.
    pub digest: u32,
}

/// The marks that a process has sent to one leader.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail {
    /// The marks up to this number are no longer kept, since the leader has had later ones.
    forgotten: u64,
    /// The digests of the marks that follow.
    digests: VecDeque<u32>,
}

impl Trail {
    /// This is far more than a process sends before it gives up a silent connection.
    const MAX_KEPT: usize = 1 << 15;

    /// Adds a mark and returns it, unless the last one has this digest.
    pub fn extend(&mut self, digest: u32) -> Option<Mark> {
        if self.digests.back() == Some(&digest) {
            return None;
        }
        if self.digests.len() == Trail::MAX_KEPT {
            self.digests.pop_front();
            self.forgotten += 1;
        }
        self.digests.push_back(digest);
        Some(Mark { number: self.forgotten + self.digests.len() as u64, digest })
    }

    /// Whether the process may have sent the mark.
    pub fn contains(&self, mark: Mark) -> bool {
        let has_digest = |place| self.digests.get(place as usize) == Some(&mark.digest);
        mark.number <= self.forgotten || has_digest(mark.number - self.forgotten - 1)
    }

    /// Forgets the marks before one that the leader has had.
    pub fn acknowledge(&mut self, mark: Mark) {
        if self.contains(mark) && mark.number > self.forgotten {
            self.digests.drain(..(mark.number - self.forgotten - 1) as usize);
            self.forgotten = mark.number - 1;
        }
    }
}

/// What a leader keeps on its disk of another leader's processes, besides which of them is the highest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerRecord {
    /// The furthest that this leader has itself seen the latest process come.
    pub own_sighting: Option<Sighting>,
    /// A later sighting by a third leader, which the process has yet to confirm.
    pub relayed_sighting: Option<Sighting>,
    /// A process that this leader has heard in turn with another of the same name, and that must stop.
    pub replaced: Option<Incarnation>,
}

/// The highest incarnation that a node has heard of, for each of some leaders.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnations(BTreeMap<NodeId, Incarnation>);

impl Incarnations {
    /// Returns `None` if no process of the node has been heard of.
    pub fn of(&self, node: NodeId) -> Option<Incarnation> {
        self.0.get(&node).copied()
    }

    /// Records the incarnation, and returns true, unless it or a higher one is already known.
    pub fn raise(&mut self, node: NodeId, incarnation: Incarnation) -> bool {
        let is_higher = Some(incarnation) > self.of(node);
        if is_higher {
            self.0.insert(node, incarnation);
        }
        is_higher
    }

    /// The leaders that have been [excused](Incarnation::EXCUSED).
    pub fn excused(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.iter().filter(|&(_, incarnation)| incarnation == Incarnation::EXCUSED).map(|(node, _)| node)
    }

    /// Each node with its incarnation, in the order of the nodes.
    pub fn iter(&self) -> impl Iterator<Item = (NodeId, Incarnation)> + '_ {
        self.0.iter().map(|(&node, &incarnation)| (node, incarnation))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trail_that_has_gone_back_lacks_a_later_mark_however_far_it_counts_again() {
        let mut trail = Trail::default();
        let [first, second] = [1, 2].map(|digest| trail.extend(digest).unwrap());
        trail.acknowledge(second);
        let mut snapshot = trail.clone();
        let later = trail.extend(3).unwrap();
        assert!([first, second, later].into_iter().all(|mark| trail.contains(mark)));

        for digest in 100..200 {
            snapshot.acknowledge(later);
            assert!(snapshot.contains(second) && !snapshot.contains(later));
            snapshot.extend(digest);
        }
    }
}
