//! Paces the replays of missed changes, so that they cannot overflow a follower's connection.
//!
//! A follower that changes its source asks for all of its shards at once. After ten seconds on a busy cluster, their
//! replays add up to more than a connection may buffer. The connection would be closed before any replay had
//! arrived, and the follower would then ask for still more.
//!
//! So each follower has a budget of bytes, which is renewed on each tick at which its connection is not congested.
//! A single replay that is too large is never sent, and the follower drops its cache of that shard instead.

use std::collections::BTreeMap;

use liana_model::NodeId;
use liana_model::change::Change;
use liana_protocol::peer::Connections;

/// A follower's budget is the size of the largest replay, divided by this.
const BUDGET_DIVISOR: usize = 12;
/// An encoded change takes at most this many bytes besides its data.
const CHANGE_OVERHEAD: usize = 72;

pub struct ReplayPacer {
    largest_replay_bytes: usize,
    /// How many bytes each follower has been replayed since its budget was last renewed.
    bytes_sent: BTreeMap<NodeId, usize>,
}

impl ReplayPacer {
    pub fn new(largest_replay_bytes: usize) -> ReplayPacer {
        ReplayPacer { largest_replay_bytes, bytes_sent: BTreeMap::new() }
    }

    pub fn is_over_budget(&self, follower: NodeId) -> bool {
        self.bytes_sent.get(&follower).is_some_and(|&sent| sent > self.largest_replay_bytes / BUDGET_DIVISOR)
    }

    /// Charges the replay to the follower's budget. Returns false, and charges nothing, if it is too large to send.
    pub fn try_charge(&mut self, follower: NodeId, changes: &[Change]) -> bool {
        let bytes: usize = changes.iter().map(|change| change.data_len() + CHANGE_OVERHEAD).sum();
        if bytes > self.largest_replay_bytes {
            return false;
        }
        *self.bytes_sent.entry(follower).or_default() += bytes;
        true
    }

    pub fn tick(&mut self, connections: &Connections) {
        self.bytes_sent.retain(|&follower, _| connections.is_congested(follower));
    }
}
