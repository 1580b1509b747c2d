//! Keeps track of the leaders that can serve as [outsiders](crate::replica::recovery), and dials them if need be.

use std::collections::BTreeSet;

use liana_consensus::recovery::inquiry::witnesses;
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

    /// Whether every leader is excused, or is known to have no later cluster config than this node has.
    pub fn has_heard_leaders(&self) -> bool {
        self.node.unheard_leaders().next().is_none()
    }

    /// The nodes that have not been heard, and without which some restarted voters cannot go on.
    pub fn awaited_nodes(&self) -> BTreeSet<NodeId> {
        self.replicas().flat_map(|replica| replica.consensus().awaited_nodes()).collect()
    }

    fn awaits_outsider(&self) -> bool {
        self.replicas().any(|replica| replica.consensus().awaits_outsider())
    }

    /// Leaders that share no shard may have no other reason to connect, or to stay connected. Those that are connected must
    /// remain in reach until the group has gone on, because it waits only for their cursors. A catalog that has lost
    /// configs must hear them all too.
    pub(super) fn seek_outsiders(&self, connections: &mut Connections) {
        let catalog = self.replica(self.topology().catalog_shard());
        let must_supersede =
            self.topology().aftermath().has_lost_configs && catalog.is_some_and(|it| it.is_primary());
        if !must_supersede && !self.seekers().any(|replica| replica.consensus().may_need_unanimity()) {
            return;
        }
        for leader in witnesses(self.topology()).filter(|&leader| leader != self.node.id) {
            connections.keep(leader);
        }
        if self.ticks.is_multiple_of(OUTSIDER_WARNING_TICKS) && self.awaits_outsider() {
            let names = self.node.unheard_leaders().map(|leader| &*self.topology().node(leader).name);
            tracing::warn!(
                unheard = Vec::from_iter(names).join(", "),
                "restarted voters take no writes until they have heard every node; if one will not return, see `liana status`"
            );
        }
    }
}
