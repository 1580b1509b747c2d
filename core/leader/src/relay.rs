//! Carries a delivery over the [standing connections](crate::overlay) to a leader that its origin has none to, and the outcomes back.
//!
//! The origin chooses the whole route, so a relay decides and remembers nothing, and leaders with different configs cannot make a
//! loop. The last leader treats the delivery as if the origin had sent it directly. A relay that cannot pass a delivery on refuses
//! it. If one is lost with a relay, the [outbox](crate::outbox) sends it again, as it does after any other loss.

use liana_model::command::{Outcome, Refusal};
use liana_model::{NodeId, ShardId};
use liana_protocol::peer::{AssumedHomes, DeliveryWatch, Message, Proposal, Relay, Relayed};

use crate::forwarding::{OutboxRequest, Router};

impl Router {
    /// Sends a delivery towards another leader. Returns false if the first connection is down or congested.
    pub fn send_by_route(&mut self, to: NodeId, proposal: Proposal) -> bool {
        let attempt = OutboxRequest::decode(proposal.request).attempt;
        let route = self.overlay.route(to, attempt, &self.topology, |node| self.connections.is_up(node));
        let (next, message) = match route {
            Some(route) => {
                (route[1], Message::Relay(Box::new(Relay { route, message: Relayed::Propose(proposal) })))
            }
            None => (to, Message::Propose(proposal)),
        };
        !self.connections.is_congested(next) && self.connections.send(next, &message)
    }

    /// Sends a watch towards another leader of this region, if the first hop is up.
    pub fn send_watch_by_route(&mut self, to: NodeId, watch: DeliveryWatch) {
        let (next, message) =
            match self.overlay.route(to, 0, &self.topology, |node| self.connections.is_up(node)) {
                Some(route) => (
                    route[1],
                    Message::Relay(Box::new(Relay { route, message: Relayed::DeliveryWatch(watch) })),
                ),
                None => (to, Message::DeliveryWatch(watch)),
            };
        if self.connections.is_up(next) && !self.connections.is_congested(next) {
            self.connections.send(next, &message);
        }
    }

    /// Takes a proposal that `via` has sent on its own connection.
    pub fn receive_proposal(&mut self, via: NodeId, proposal: Proposal, homes: Option<Box<AssumedHomes>>) {
        if via == proposal.origin {
            self.routes_back.remove(&(via, proposal.shard));
        }
        self.propose(via, proposal, homes);
    }

    /// Passes the message on to the next leader of its route, or acts on it if this is the last. Returns a watch that has
    /// arrived, with its sender.
    pub fn receive_relay(&mut self, from: NodeId, relay: Relay) -> Option<(NodeId, DeliveryWatch)> {
        let index = relay.route.windows(2).position(|hop| hop == [from, self.me])?;
        // The origin may have a later config. It tries again.
        if relay.route.iter().any(|&node| usize::from(node) >= self.topology.nodes().len()) {
            return None;
        }
        let way_back = || Vec::from_iter(relay.route[..index + 2].iter().copied().rev());
        match (relay.route.get(index + 2).copied(), relay.message) {
            (None, Relayed::Propose(proposal)) => {
                self.routes_back.insert((proposal.origin, proposal.shard), way_back());
                self.propose(relay.route[0], proposal, None);
            }
            (None, Relayed::DeliveryWatch(watch)) => {
                self.routes_back.insert((relay.route[0], watch.shard), way_back());
                return Some((relay.route[0], watch));
            }
            (None, Relayed::Outcome { shard, request, outcome }) => {
                self.reply_to_origin(shard, self.me, request, outcome)
            }
            (Some(next), Relayed::Propose(Proposal { shard, request, .. }))
                if self.draining || self.connections.is_congested(next) || !self.connections.want(next) =>
            {
                self.send_back(way_back(), shard, request, Outcome::Refused(Refusal::NoPrimary))
            }
            (Some(next), message) => {
                match &message {
                    Relayed::Propose(_) => self.note_relayed(next),
                    Relayed::Outcome { outcome, .. } => self.note_relayed_back(from, outcome),
                    Relayed::DeliveryWatch(_) => {}
                }
                self.connections.send(next, &Message::Relay(Box::new(Relay { route: relay.route, message })));
            }
        }
        None
    }

    /// Sends an outcome to `via`, which delivered the proposal. It goes by the route on which that node's last delivery to the shard came.
    pub(crate) fn send_outcome(
        &mut self,
        via: NodeId,
        shard: ShardId,
        (origin, request): (NodeId, u64),
        outcome: Outcome,
    ) {
        if let Some(route) = self.routes_back.get(&(origin, shard)).filter(|_| via == origin) {
            self.send_back(route.clone(), shard, request, outcome);
        } else if self.connections.is_up(via) {
            self.connections.send(via, &Message::Outcome { shard, origin, request, outcome });
        }
    }

    fn send_back(&mut self, route: Vec<NodeId>, shard: ShardId, request: u64, outcome: Outcome) {
        let (next, message) = (route[1], Relayed::Outcome { shard, request, outcome });
        self.connections.send(next, &Message::Relay(Box::new(Relay { route, message })));
    }
}
