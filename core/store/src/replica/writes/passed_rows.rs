//! Decides which copies share the reads of an entry's rows. `liana_state::prefetch::passed_rows` explains the method.

use liana_model::NodeId;
use liana_model::format::Format;
use liana_model::history::HistoryId;
use liana_model::passed_rows::PassedRows;
use liana_protocol::peer::Connections;
use liana_protocol::peer::raft::GroupMessage;

use crate::replica::Replica;

impl Replica {
    pub(crate) fn pass_rows(&mut self, connections: &mut Connections) {
        if !self.is_giver() {
            return;
        }
        let history = self.history();
        for rows in self.state.rows_to_pass(self.writes.committed) {
            for taker in self.consensus.peers().filter(|&peer| self.is_near(peer)) {
                if !connections.is_congested(taker) {
                    self.consensus.send(taker, GroupMessage::Rows(history, rows.clone()), connections);
                }
            }
        }
    }

    pub(crate) fn receive_rows(&mut self, from: NodeId, history: HistoryId, rows: PassedRows) {
        if history == self.history() && self.consensus.members().has(from) {
            self.state.receive_rows(rows, self.writes.committed);
        }
    }

    /// The giver is the copy that has each entry first: the primary, or else the one that relays the log. Only a commit that
    /// crosses regions leaves time for the rows to travel.
    pub(super) fn is_giver(&self) -> bool {
        let topology = &self.node.topology;
        let best_ranked = || topology.group(self.shard).replicas().find(|&node| self.is_near(node));
        let primary = || self.consensus.primary().map(|it| it.node).filter(|&node| self.is_near(node));
        topology.regions_commit_locally()
            && topology.format() >= Format::BOUNDED
            && !self.inventory.diverged
            && self.consensus.peers().any(|peer| self.is_near(peer))
            && primary().or_else(best_ranked) == Some(self.node.id)
    }

    /// A member may be newer than this node's cluster config.
    fn is_near(&self, node: NodeId) -> bool {
        let topology = &self.node.topology;
        usize::from(node) < topology.nodes().len() && topology.distance(self.node.id, node) == 0
    }
}
