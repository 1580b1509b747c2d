//! Paces the replays of missed changes, so that they cannot overflow a follower's link.
//!
//! A follower that changes its source asks for all of its shards at once. After ten seconds on a busy cluster, their replays
//! add up to more than a link may hold. The link would be broken before any had arrived, and the follower would ask again for
//! still more. So a worker stops replaying to a follower once it has sent a little, until a tick at which the link is not
//! congested. A single replay that is too large is not sent, and the follower drops that shard's cache instead.

use std::collections::BTreeMap;

use liana_model::NodeId;
use liana_model::change::Change;
use liana_protocol::peer::Connections;

/// This fraction of the largest replay may be sent in a tick.
const PER_TICK_ONE_IN: usize = 12;
/// An encoded change takes at most this much besides its data.
const CHANGE_OVERHEAD: usize = 72;

pub struct Replays {
    largest: usize,
    /// To each follower, since the last tick at which its link was not congested.
    sent: BTreeMap<NodeId, usize>,
}

impl Replays {
    pub fn new(largest: usize) -> Replays {
        Replays { largest, sent: BTreeMap::new() }
    }

    pub fn must_wait(&self, follower: NodeId) -> bool {
        self.sent.get(&follower).is_some_and(|&sent| sent > self.largest / PER_TICK_ONE_IN)
    }

    /// Returns whether the replay may be sent, and counts it if so.
    pub fn admit(&mut self, follower: NodeId, changes: &[Change]) -> bool {
        let bytes = changes.iter().map(|change| change.size() - size_of::<Change>() + CHANGE_OVERHEAD).sum();
        let fits = self.largest >= bytes;
        if fits {
            *self.sent.entry(follower).or_default() += bytes;
        }
        fits
    }

    pub fn tick(&mut self, links: &Connections) {
        self.sent.retain(|&follower, _| links.is_congested(follower));
    }
}
