//! What can be done to the world, and undone.

use std::sync::Arc;

use liana_model::NodeId;
use liana_model::history::HistoryId;
use liana_store::StartMode;
use liana_store::engine::MemoryEngine;

use super::machine::{Machine, Process};
use super::outside::{Outside, Weather};
use super::plan::Pace;
use super::state::World;
use crate::violation::Checked;

impl World {
    pub const FIRST_HISTORY: HistoryId = HistoryId(2);

    /// Does nothing to a node that is running.
    pub fn start(&mut self, node: NodeId) -> Checked {
        match self.is_running(node) || self.machine(node).scrapped {
            true => Ok(()),
            false => {
                self.machines[usize::from(node)].start(StartMode::Recovering, &self.plan, &mut self.outside)
            }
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
        let (machine, outside) = self.strike(node, "is killed");
        machine.kill(outside);
    }

    pub fn cut_power(&mut self, node: NodeId) {
        let (machine, outside) = self.strike(node, "loses power");
        machine.cut_power(outside);
    }

    pub fn scrap(&mut self, node: NodeId) {
        self.swap_disk(node, MemoryEngine::default());
        self.strike(node, "is gone for good").0.scrapped = true;
    }

    /// What SIGTERM does first.
    pub fn warn(&mut self, node: NodeId) {
        if let Some(Process::Leader(process)) = &mut self.strike(node, "is about to stop").0.process {
            process.leaders_mut().into_iter().for_each(|leader| leader.begin_stopping());
        }
    }

    pub fn pause(&mut self, node: NodeId) {
        self.strike(node, "is paused").0.paused = true;
    }

    pub fn resume(&mut self, node: NodeId) {
        let (machine, outside) = self.strike(node, "resumes");
        machine.paused = false;
        machine.wake(outside);
    }

    pub fn set_pace(&mut self, node: NodeId, pace: Pace) {
        self.trace(node, format_args!("goes at {pace:?}"));
        self.machines[usize::from(node)].pace = pace;
    }

    /// Puts the node's wall clock this many microseconds ahead of the true time.
    pub fn set_clock(&mut self, node: NodeId, skew: i64) {
        self.trace(node, format_args!("has a clock {skew} us ahead"));
        self.machines[usize::from(node)].skew = skew;
        self.skews = (self.skews.0.min(skew), self.skews.1.max(skew));
    }

    /// A copy of what is safely on the node's disk.
    pub fn back_up(&self, node: NodeId) -> MemoryEngine {
        self.machine(node).disk.after_power_cut()
    }

    /// The node loses power, and will start with this disk.
    pub fn swap_disk(&mut self, node: NodeId, disk: MemoryEngine) {
        self.cut_power(node);
        self.strike(node, "is given another disk").0.disk = Arc::new(disk);
    }

    pub fn fill_disk(&mut self, node: NodeId) {
        self.strike(node, "has a full disk").0.disk.set_full(true);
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
    pub fn cut(&mut self, senders: &[NodeId], receivers: &[NodeId]) {
        for &from in senders {
            self.trace(from, format_args!("cannot reach {receivers:?}"));
            receivers.iter().for_each(|&to| self.outside.cut(from, to));
        }
    }

    pub fn reconnect(&mut self, senders: &[NodeId], receivers: &[NodeId]) {
        for &from in senders {
            self.trace(from, format_args!("can reach {receivers:?}"));
            receivers.iter().for_each(|&to| self.outside.reconnect(from, to));
        }
    }

    pub fn reconnect_all(&mut self) {
        self.outside.reconnect_where(|_, _| true);
    }

    /// From now on every proposal is heard twice, though no real link would do that.
    pub fn duplicate_proposals(&mut self) {
        self.outside.duplicating = true;
    }

    /// The node hears its shards' logs, but neither shapes nor the catalog's log. On real links a shape lags by a round
    /// trip or so, and this stretches that moment.
    pub fn withhold_shapes(&mut self, node: NodeId) {
        self.strike(node, "hears of no shapes").1.withheld.insert(node, Vec::new());
    }

    /// They come in the order in which they were sent.
    pub fn release_shapes(&mut self, node: NodeId) {
        let (machine, outside) = self.strike(node, "hears of shapes again");
        machine.mesh.events.extend(outside.withheld.remove(&node).into_iter().flatten());
        machine.wake(outside);
    }

    pub fn others(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        self.nodes().into_iter().filter(|node| !nodes.contains(node)).collect()
    }

    pub fn isolate(&mut self, nodes: &[NodeId]) {
        let others = self.others(nodes);
        self.cut(nodes, &others);
        self.cut(&others, nodes);
    }

    /// Breaks about half of the node's connections.
    pub fn sever_connections(&mut self, node: NodeId) {
        let (machine, outside) = self.strike(node, "has connections broken");
        for (peer, connection) in machine.mesh.connections() {
            if outside.dice.one_in(2) {
                outside.sever(connection, node, peer);
            }
        }
    }

    pub fn sever_every_connection(&mut self, node: NodeId) {
        let (machine, outside) = self.strike(node, "has every connection broken");
        for (peer, connection) in machine.mesh.connections() {
            outside.sever(connection, node, peer);
        }
    }

    /// The node takes a link for congested when it holds more than this, or the usual amount.
    pub fn congest(&mut self, node: NodeId, bytes: Option<usize>) {
        match &mut self.strike(node, &format!("is congested past {bytes:?} bytes")).0.process {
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

    pub fn set_weather(&mut self, weather: Weather) {
        self.trace(0, format_args!("and every other node have {weather:?}"));
        self.outside.weather = weather;
    }

    /// Ends every fault. Clocks stay wrong.
    pub fn heal(&mut self) -> Checked {
        self.heal_apart_from(&[])
    }

    /// The same, but the nodes that are `away` are cut off from the others.
    pub fn heal_apart_from(&mut self, away: &[NodeId]) -> Checked {
        self.set_weather(Weather::default());
        self.outside.reconnect_where(|from, to| away.contains(&from) == away.contains(&to));
        self.isolate(away);
        for node in self.nodes() {
            self.machines[usize::from(node)].pace = self.plan.pace;
            self.congest(node, None);
            self.free_disk(node)?;
            self.start(node)?;
            self.resume(node);
        }
        Ok(())
    }

    pub(super) fn strike(&mut self, node: NodeId, what: &str) -> (&mut Machine, &mut Outside) {
        self.trace(node, format_args!("{what}"));
        (&mut self.machines[usize::from(node)], &mut self.outside)
    }
}
