//! Keeps track of the leaders that can serve as [outsiders](crate::replica::recovery), and dials one if need be.

use liana_model::NodeId;
use liana_model::cluster::Role;
use liana_protocol::peer::Connections;

use super::Store;
use crate::replica::Replica;
use crate::timeouts::OUTSIDER_WARNING_TICKS;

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

    /// The replicas in other regions are dialled anyway, but the leaders of one region may share no shard. One more of
    /// those is tried on each tick.
    pub(super) fn seek_outsider(&self, connections: &mut Connections) {
        if !self.replicas().any(Replica::awaits_outsider) {
            return;
        }
        let (me, topology) = (self.node.id, self.topology());
        let others = || topology.present_in(topology.region_of(me), Role::Leader).filter(|&node| node != me);
        if let Some(leader) = others().nth(self.ticks as usize % others().count().max(1)) {
            connections.want(leader);
        }
        if self.ticks.is_multiple_of(OUTSIDER_WARNING_TICKS) && self.shards.worker() == 0 {
            tracing::warn!(
                "restarted voters take no writes until another region's leader, or any other leader if there is one \
                 region, confirms that their shards have not moved; if none will return, see --trust-disk"
            );
        }
    }
}
