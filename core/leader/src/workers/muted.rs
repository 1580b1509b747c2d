//! Keeps a [muted](liana_model::cluster::Absentees) follower from learning anything of the graph.
//!
//! A follower is told only what it has asked for on the same connection. So its requests are dropped, and the connection is
//! closed whenever the follower is muted or unmuted: that ends its streams, or makes it ask again.

use std::collections::BTreeSet;

use liana_model::NodeId;
use liana_model::cluster::{ConfigVersion, Role, Topology};
use liana_protocol::peer::{Message, Multiplexer};

use super::queues::Input;

pub struct MutedFollowers {
    me: NodeId,
    /// Those that were muted when their present connections came up.
    connected: BTreeSet<NodeId>,
    config: Option<ConfigVersion>,
}

impl MutedFollowers {
    pub fn new(me: NodeId) -> MutedFollowers {
        MutedFollowers { me, connected: BTreeSet::new(), config: None }
    }

    /// A muted leader knows no more than the floors. So a region that was forgotten as a whole keeps serving its own copies.
    fn withholds_from(&self, follower: NodeId, config: &Topology) -> bool {
        config.is_muted(follower) && !config.is_muted(self.me)
    }

    pub fn connection_changed(&mut self, follower: NodeId, mux: &mut Multiplexer<Input>) {
        match mux.connections().is_up(follower) && self.withholds_from(follower, mux.topology()) {
            true => self.connected.insert(follower),
            false => self.connected.remove(&follower),
        };
    }

    /// Must be called before the controller is told that the node has a config.
    pub fn follow_config(&mut self, mux: &mut Multiplexer<Input>) {
        let version = mux.topology().version();
        if self.config.replace(version) == Some(version) {
            return;
        }
        for peer in mux.connections().connected() {
            let config = mux.topology();
            if config.node(peer).role == Role::Follower
                && self.withholds_from(peer, config) != self.connected.contains(&peer)
            {
                mux.connections().hang_up(peer);
            }
        }
    }

    /// A muted follower still keeps its connection, its clock and its config up to date, and is still heard as a witness.
    #[inline]
    pub fn admits(&self, follower: NodeId, message: &Message) -> bool {
        !self.connected.contains(&follower)
            || message.is_periodic()
            || matches!(
                message,
                Message::Certificate(_)
                    | Message::ClusterConfig(_)
                    | Message::ContactRequest { .. }
                    | Message::FollowerAnswer(_)
                    | Message::FurthestSeen { .. }
                    | Message::Vouched { .. }
            )
    }
}
