//! Keeps track of the leaders that can serve as [outsiders](crate::replica::recovery), and dials them if need be.

use std::collections::BTreeSet;

use liana_consensus::timeouts::OUTSIDER_WARNING_TICKS;
use liana_model::NodeId;
use liana_protocol::peer::Connections;

use super::Store;

impl Store {
    /// Says whether a leader is connected, and is known to have no later cluster config than this node has.
    pub fn set_leader_not_ahead(&mut self, leader: NodeId, is_not_ahead: bool) {
        if self.node.leaders_not_ahead.contains(&leader) != is_not_ahead {
            let mut node = (*self.node).clone();
            if is_not_ahead {
                node.leaders_not_ahead.insert(leader);
            } else {
                node.leaders_not_ahead.remove(&leader);
            }
            self.set_node(node);
        }
    }

    /// The leaders that are not connected, and without which some restarted voters cannot go on.
    pub fn awaited_leaders(&self) -> BTreeSet<NodeId> {
        self.replicas().flat_map(|replica| replica.consensus().awaited_leaders()).collect()
    }

    /// Leaders that share no shard may have no other reason to connect.
    pub(super) fn seek_outsiders(&self, connections: &mut Connections) {
        if self.node.unheard_leaders().next().is_none()
            || !self.replicas().any(|replica| replica.consensus().awaits_outsider())
        {
            return;
        }
        self.node.unheard_leaders().for_each(|leader| _ = connections.want(leader));
        if self.ticks.is_multiple_of(OUTSIDER_WARNING_TICKS) {
            let names = self.node.unheard_leaders().map(|leader| &*self.topology().node(leader).name);
            tracing::warn!(
                unheard = Vec::from_iter(names).join(", "),
                "restarted voters take no writes until they have heard their shards' other holders, and the catalog or else every \
                 leader; if one will not return, see `liana status`"
            );
        }
    }
}
