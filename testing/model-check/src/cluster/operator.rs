//! The operator's two commands, which are the only ways to start a history.

use super::{Action, Cluster, ShardModel};
use crate::Rule;
use crate::bounds::Start;
use crate::node_set::Node;
use crate::replica::{Disk, History, Replica};

impl ShardModel {
    pub(super) fn operator_actions(&self, cluster: &Cluster, actions: &mut Vec<Action>) {
        if self.bounds.start == Start::Empty && self.looks_new(cluster) {
            actions.push(Action::RequestBootstrap);
        }
        actions.extend(cluster.bootstrap_requests.iter().map(Action::Bootstrap));
        if self.bounds.recovery && !cluster.ghost.has_had_primary(History::Recovered) {
            let has_copy = |node| cluster.replica(node).disk.last_index() > 0;
            actions.extend(self.nodes().filter(has_copy).iter().map(Action::Recover));
        }
    }

    /// Whether `liana bootstrap` would proceed. The command inspects every node before it sends any request,
    /// and the operator may run it again after an interruption.
    fn looks_new(&self, cluster: &Cluster) -> bool {
        let mut disks = cluster.replicas.iter().map(|replica| &replica.disk);
        // If every disk has lost all trace of a history, the command starts an unrelated history. That is
        // equivalent to a new run of the model, so it is not explored.
        if disks.clone().all(|disk| disk.term == 0) {
            return !cluster.ghost.has_had_primary(History::Bootstrapped);
        }
        !self.rules.has(Rule::BootstrapOnlyBeforeElection) && disks.all(|disk| disk.commit == 0)
    }

    /// The replica may already have adopted the history from a peer. It still needs the request in order to
    /// stop rebuilding.
    pub(super) fn bootstrap(&self, cluster: &mut Cluster, node: Node) {
        cluster.bootstrap_requests.set(node, false);
        let disk = &mut cluster.replicas[node.index()].disk;
        if disk.history <= History::Bootstrapped {
            disk.history = History::Bootstrapped;
            disk.rebuilding = false;
        }
    }

    pub(super) fn recover(&self, cluster: &mut Cluster, node: Node) {
        self.reset(cluster, node, Disk::recovered());
        self.step(cluster, node, Replica::time_out);
    }
}
