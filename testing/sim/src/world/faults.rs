//! What can be done to the world, and undone.

use std::sync::Arc;

use liana_model::NodeId;
use liana_model::history::HistoryId;
use liana_store::StartMode;
use liana_store::engine::MemoryEngine;

use super::environment::{Environment, NetworkConditions};
use super::machine::{Machine, Process};
use super::setup::Latencies;
use super::state::World;
use crate::violation::Checked;

impl World {
    pub const FIRST_HISTORY: HistoryId = HistoryId(2);

    /// Does nothing to a node that is running.
    pub fn start(&mut self, node: NodeId) -> Checked {
        match self.is_running(node) || self.machine(node).is_destroyed {
            true => Ok(()),
            false => self.machines[usize::from(node)].start(
                StartMode::Recovering,
                &self.setup,
                &mut self.environment,
            ),
        }
    }

    /// What `liana bootstrap` does to a new cluster's running leaders.
    pub fn bootstrap(&mut self) {
        for machine in &mut self.machines {
            if let Some(Process::Leader(process)) = &mut machine.process {
                let order =
                    liana_leader::operator::bootstrap(&mut process.leaders_mut(), World::FIRST_HISTORY);
                assert!(matches!(order, Ok(Ok(()))), "a new cluster refuses to bootstrap: {order:?}");
            }
        }
    }

    pub fn kill(&mut self, node: NodeId) {
        let (machine, environment) = self.log_fault(node, "is killed");
        machine.kill(environment);
    }

    pub fn cut_power(&mut self, node: NodeId) {
        let (machine, environment) = self.log_fault(node, "loses power");
        machine.cut_power(environment);
    }

    pub fn destroy(&mut self, node: NodeId) {
        self.swap_disk(node, MemoryEngine::default());
        self.log_fault(node, "is gone for good").0.is_destroyed = true;
    }

    /// What SIGTERM does first.
    pub fn begin_shutdown(&mut self, node: NodeId) {
        if let Some(Process::Leader(process)) = &mut self.log_fault(node, "is about to stop").0.process {
            process.leaders_mut().into_iter().for_each(|leader| leader.begin_stopping());
        }
    }

    pub fn pause(&mut self, node: NodeId) {
        self.log_fault(node, "is paused").0.paused = true;
    }

    pub fn resume(&mut self, node: NodeId) {
        let (machine, environment) = self.log_fault(node, "resumes");
        machine.paused = false;
        machine.wake(environment);
    }

    pub fn set_latencies(&mut self, node: NodeId, latencies: Latencies) {
        self.trace(node, format_args!("goes at {latencies:?}"));
        self.machines[usize::from(node)].latencies = latencies;
    }

    /// Puts the node's wall clock this many microseconds ahead of the true time.
    pub fn set_clock(&mut self, node: NodeId, skew: i64) {
        self.trace(node, format_args!("has a clock {skew} us ahead"));
        self.machines[usize::from(node)].skew = skew;
        self.skew_range = (self.skew_range.0.min(skew), self.skew_range.1.max(skew));
    }

    /// A copy of what is safely on the node's disk.
    pub fn back_up(&self, node: NodeId) -> MemoryEngine {
        self.machine(node).disk.after_power_cut()
    }

    /// The node loses power, and will start with this disk.
    pub fn swap_disk(&mut self, node: NodeId, disk: MemoryEngine) {
        self.cut_power(node);
        self.log_fault(node, "is given another disk").0.disk = Arc::new(disk);
    }

    pub fn fill_disk(&mut self, node: NodeId) {
        self.log_fault(node, "has a full disk").0.disk.set_full(true);
    }

    /// A node that had turned read-only starts afresh, as the real one does when it finds room.
    pub fn free_disk(&mut self, node: NodeId) -> Checked {
        let machine = &mut self.machines[usize::from(node)];
        machine.disk.set_full(false);
        if machine.read_only && machine.process.is_some() {
            self.kill(node);
            self.start(node)?;
        }
        Ok(())
    }

    /// Holds whatever the senders send to the receivers.
    pub fn block_packets(&mut self, senders: &[NodeId], receivers: &[NodeId]) {
        for &from in senders {
            self.trace(from, format_args!("cannot reach {receivers:?}"));
            receivers.iter().for_each(|&to| self.environment.block_packets(from, to));
        }
    }

    pub fn reconnect(&mut self, senders: &[NodeId], receivers: &[NodeId]) {
        for &from in senders {
            self.trace(from, format_args!("can reach {receivers:?}"));
            receivers.iter().for_each(|&to| self.environment.reconnect(from, to));
        }
    }

    pub fn reconnect_all(&mut self) {
        self.environment.reconnect_where(|_, _| true);
    }

    /// From now on every proposal is heard twice, though no real link would do that.
    pub fn duplicate_proposals(&mut self) {
        self.environment.duplicates_proposals = true;
    }

    /// The node hears its shards' logs, but neither shapes nor the catalog's log. On real links a shape lags by a round
    /// trip or so, and this stretches that moment.
    pub fn withhold_configs(&mut self, node: NodeId) {
        self.log_fault(node, "hears of no shapes").1.withheld_configs.insert(node, Vec::new());
    }

    /// They come in the order in which they were sent.
    pub fn release_configs(&mut self, node: NodeId) {
        let (machine, environment) = self.log_fault(node, "hears of shapes again");
        machine.transport.events.extend(environment.withheld_configs.remove(&node).into_iter().flatten());
        machine.wake(environment);
    }

    pub fn others(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        self.nodes().into_iter().filter(|node| !nodes.contains(node)).collect()
    }

    pub fn isolate(&mut self, nodes: &[NodeId]) {
        let others = self.others(nodes);
        self.block_packets(nodes, &others);
        self.block_packets(&others, nodes);
    }

    /// Breaks about half of the node's connections.
    pub fn break_some_connections(&mut self, node: NodeId) {
        let (machine, environment) = self.log_fault(node, "has connections broken");
        for (peer, connection) in machine.transport.connections() {
            if environment.random.one_in(2) {
                environment.break_connection(connection, node, peer);
            }
        }
    }

    pub fn break_all_connections(&mut self, node: NodeId) {
        let (machine, environment) = self.log_fault(node, "has every connection broken");
        for (peer, connection) in machine.transport.connections() {
            environment.break_connection(connection, node, peer);
        }
    }

    /// The node takes a link for congested when it holds more than this, or the usual amount.
    pub fn congest(&mut self, node: NodeId, bytes: Option<usize>) {
        match &mut self.log_fault(node, &format!("is congested past {bytes:?} bytes")).0.process {
            Some(Process::Leader(process)) => {
                process.dispatcher.mux.connections().set_congestion_limit(bytes);
                process
                    .leaders_mut()
                    .into_iter()
                    .for_each(|leader| leader.connections().set_congestion_limit(bytes));
            }
            Some(Process::Follower(process)) => {
                process.dispatcher.mux.connections().set_congestion_limit(bytes)
            }
            None => {}
        }
    }

    pub fn set_network_conditions(&mut self, conditions: NetworkConditions) {
        self.trace(0, format_args!("and every other node have {conditions:?}"));
        self.environment.conditions = conditions;
    }

    /// Ends every fault. Clocks stay wrong.
    pub fn heal(&mut self) -> Checked {
        self.heal_apart_from(&[])
    }

    /// The same, but the nodes that are `away` are cut off from the others.
    pub fn heal_apart_from(&mut self, away: &[NodeId]) -> Checked {
        self.set_network_conditions(NetworkConditions::default());
        self.environment.reconnect_where(|from, to| away.contains(&from) == away.contains(&to));
        self.isolate(away);
        for node in self.nodes() {
            self.machines[usize::from(node)].latencies = self.setup.latencies;
            self.congest(node, None);
            self.free_disk(node)?;
            self.start(node)?;
            self.resume(node);
        }
        Ok(())
    }

    pub(super) fn log_fault(&mut self, node: NodeId, what: &str) -> (&mut Machine, &mut Environment) {
        self.trace(node, format_args!("{what}"));
        (&mut self.machines[usize::from(node)], &mut self.environment)
    }
}
