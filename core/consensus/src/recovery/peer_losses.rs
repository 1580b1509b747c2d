//! The peers that are not [intact](super::intact).

use std::collections::BTreeSet;

use liana_model::NodeId;

/// What the peers have said that they lack, since the owner last applied an entry.
#[derive(Default)]
pub struct PeerLosses {
    pub(super) rebuilding_peers: BTreeSet<NodeId>,
    /// The connected peers that have not applied the shard's last arrival.
    pub(super) peers_before_move: BTreeSet<NodeId>,
}

impl PeerLosses {
    pub fn is_any_rebuilding(&self) -> bool {
        !self.rebuilding_peers.is_empty()
    }
}
