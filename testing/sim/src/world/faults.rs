//! The faults that can be injected into machines and the network, and the ways to end them.

use std::sync::Arc;

use liana_model::NodeId;
use liana_model::history::HistoryId;
use liana_store::StartMode;
use liana_store::engine::MemoryEngine;

use super::environment::{Environment, NetworkConditions, SavedShards};
use super::machine::{Machine, Process};
use super::setup::Latencies;
use super::state::World;
use crate::violation::Checked;

impl World {
    /// The history that [`World::bootstrap`] starts in every shard.
    pub const FIRST_HISTORY: HistoryId = HistoryId(2);

    /// Starts the node's process, unless it is already running or its machine has been destroyed.
    pub fn start(&mut self, node: NodeId) -> Checked {
        if self.is_running(node) || self.machine(node).is_destroyed {
            return Ok(());
        }
        self.machines[usize::from(node)].start(StartMode::Recovering, &self.setup, &mut self.environment)
    }

    /// Does what `liana bootstrap` does to a new cluster's running leaders.
    pub fn bootstrap(&mut self) {
        for machine in &mut self.machines {
            if let Some(Process::Leader(process)) = &mut machine.process {
                let order =
                    liana_leader::operator::bootstrap(&mut process.leaders_mut(), World::FIRST_HISTORY);
                assert!(matches!(order, Ok(Ok(()))), "a new cluster refuses to bootstrap: {order:?}");
            }
        }
    }

    /// Kills the process, as SIGKILL does. Its peers see their connections close, and its disk loses nothing.
    pub fn kill(&mut self, node: NodeId) {
        let (machine, environment) = self.log_fault(node, "is killed");
        machine.kill(environment);
    }

    /// Ends the process as [`World::kill`] does, but a follower first saves its cache, as at the end of a graceful shutdown.
    pub fn stop(&mut self, node: NodeId) {
        let (machine, environment) = self.log_fault(node, "saves any cache");
        machine.save_cache(environment.now());
        self.kill(node);
    }

    /// The files that the follower will load at its next start, which may be damaged or replaced here.
    pub fn saved_cache(&mut self, node: NodeId) -> &mut Vec<Vec<u8>> {
        &mut self.machines[usize::from(node)].saved_cache
    }

    /// What has become of the saved caches of all followers so far.
    pub fn saved_shards(&self) -> SavedShards {
        self.environment.saved_shards
    }

    /// Stops the machine without a word to its peers. Its disk may lose any write that was not synced.
    pub fn cut_power(&mut self, node: NodeId) {
        let (machine, environment) = self.log_fault(node, "loses power");
        machine.cut_power(environment);
    }

    /// Takes the machine and its disk away for good.
    pub fn destroy(&mut self, node: NodeId) {
        self.swap_disk(node, MemoryEngine::default());
        self.log_fault(node, "is gone for good").0.is_destroyed = true;
    }

    /// Tells a leader to hand its shards over, as SIGTERM does. The process runs on until it is killed.
    pub fn begin_shutdown(&mut self, node: NodeId) {
        if let Some(Process::Leader(process)) = &mut self.log_fault(node, "is about to stop").0.process {
            process.leaders_mut().into_iter().for_each(|leader| leader.begin_stopping());
        }
    }

    /// Tells a running leader whether its disk is nearly full, as the server does when it has looked at the free space.
    pub fn set_disk_is_nearly_full(&mut self, node: NodeId, is_nearly_full: bool) {
        let change = if is_nearly_full { "has a nearly full disk" } else { "has room on its disk" };
        if let Some(Process::Leader(process)) = &mut self.log_fault(node, change).0.process {
            process
                .leaders_mut()
                .into_iter()
                .for_each(|leader| leader.set_disk_is_nearly_full(is_nearly_full));
        }
    }

    /// Tells a running leader how much more it may store before its disk is nearly full, as the server does on every tick.
    pub fn set_room_on_disk(&mut self, node: NodeId, bytes: u64) {
        let change = format!("has room for {bytes} more bytes");
        if let Some(Process::Leader(process)) = &mut self.log_fault(node, &change).0.process {
            process
                .leaders_mut()
                .into_iter()
                .for_each(|leader| leader.set_free_disk(None, None, Some(bytes)));
        }
    }

    /// Tells a running leader whose disk is nearly full how much more it may store before it needs its reserve.
    pub fn set_usable_disk(&mut self, node: NodeId, bytes: u64) {
        let change = format!("has {bytes} bytes left beside its reserve");
        if let Some(Process::Leader(process)) = &mut self.log_fault(node, &change).0.process {
            process
                .leaders_mut()
                .into_iter()
                .for_each(|leader| leader.set_free_disk(None, Some(bytes), Some(0)));
        }
    }

    /// Tells a running leader how much of each feed its disk has room for, as the server does every few seconds.
    pub fn set_feed_allowance(&mut self, node: NodeId, bytes: u64) {
        let change = format!("has room for {bytes} bytes of each feed");
        if let Some(Process::Leader(process)) = &mut self.log_fault(node, &change).0.process {
            process.leaders_mut().into_iter().for_each(|leader| leader.set_feed_allowance(bytes));
        }
    }

    /// Stops the process from running, as SIGSTOP does. Packets wait in its sockets.
    pub fn pause(&mut self, node: NodeId) {
        self.log_fault(node, "is paused").0.paused = true;
    }

    /// Stops or resumes only the thread of a follower that reads from the leaders and writes to them.
    pub fn set_network_thread_is_starved(&mut self, node: NodeId, is_starved: bool) {
        let change = if is_starved { "has no CPU for its network" } else { "has CPU for its network" };
        if let Some(Process::Follower(process)) = &mut self.log_fault(node, change).0.process {
            process.is_network_starved = is_starved;
        }
    }

    /// Makes a paused node's steady clock miss this much time, as when a hypervisor stops the whole machine.
    pub fn stop_steady_clock(&mut self, node: NodeId, time: crate::Micros) {
        self.log_fault(node, "has had its steady clock stopped").0.started_at += time;
    }

    /// Ends a pause.
    pub fn resume(&mut self, node: NodeId) {
        let (machine, environment) = self.log_fault(node, "resumes");
        machine.paused = false;
        environment.opening.remove(&node);
        machine.wake(environment);
    }

    /// Keeps a node that has just been started in the opening of its store, until it is resumed.
    pub fn delay_opening(&mut self, node: NodeId) {
        self.pause(node);
        self.environment.opening.insert(node);
    }

    /// Makes the node's event loop or disk slower or faster.
    pub fn set_latencies(&mut self, node: NodeId, latencies: Latencies) {
        self.trace(node, format_args!("has {latencies:?}"));
        self.machines[usize::from(node)].latencies = latencies;
    }

    /// Puts the node's wall clock this many microseconds ahead of the true time.
    pub fn set_clock(&mut self, node: NodeId, skew: i64) {
        self.trace(node, format_args!("has a clock {skew} us ahead"));
        self.machines[usize::from(node)].skew = skew;
        self.skew_range = (self.skew_range.0.min(skew), self.skew_range.1.max(skew));
    }

    /// Puts a clock a year ahead, and returns its node. Every call of a run uses the same node as the first.
    pub fn put_one_clock_a_year_ahead(&mut self, node: NodeId) -> NodeId {
        let node = *self.node_with_bad_clock.get_or_insert(node);
        self.set_clock(node, crate::time::YEAR as i64);
        node
    }

    /// Copies the synced contents of the node's disk, as a volume snapshot would.
    pub fn back_up(&self, node: NodeId) -> MemoryEngine {
        self.machine(node).disk.after_power_cut()
    }

    /// Cuts the node's power and replaces its disk. The node is not started again.
    pub fn swap_disk(&mut self, node: NodeId, disk: MemoryEngine) {
        self.cut_power(node);
        self.log_fault(node, "is given another disk").0.disk = Arc::new(disk);
    }

    /// Makes every write to the node's disk fail.
    pub fn fill_disk(&mut self, node: NodeId) {
        self.log_fault(node, "has a full disk").0.disk.set_full(true);
    }

    /// Lets writes succeed again. A leader that had become read-only restarts, as the real one does when it
    /// finds room.
    pub fn free_disk(&mut self, node: NodeId) -> Checked {
        let machine = &mut self.machines[usize::from(node)];
        machine.disk.set_full(false);
        if machine.read_only && machine.process.is_some() {
            self.kill(node);
            self.start(node)?;
        }
        Ok(())
    }

    /// Holds every packet from the senders to the receivers. The other direction is not affected.
    pub fn block_packets(&mut self, senders: &[NodeId], receivers: &[NodeId]) {
        for &from in senders {
            self.trace(from, format_args!("cannot reach {receivers:?}"));
            receivers.iter().for_each(|&to| self.environment.block_packets(from, to));
        }
    }

    /// Undoes [`World::block_packets`], and delivers the packets that were held.
    pub fn reconnect(&mut self, senders: &[NodeId], receivers: &[NodeId]) {
        for &from in senders {
            self.trace(from, format_args!("can reach {receivers:?}"));
            receivers.iter().for_each(|&to| self.environment.reconnect(from, to));
        }
    }

    /// Delays the sender's next packet to the receiver, and the later ones of that connection, as a repeated loss would.
    pub fn delay_next_packet(&mut self, from: NodeId, to: NodeId, delay: crate::Micros) {
        self.trace(from, format_args!("has its next packet to {to} delayed by {delay} µs"));
        self.environment.next_delays.insert((from, to), delay);
    }

    /// Ends every network partition.
    pub fn reconnect_all(&mut self) {
        self.environment.reconnect_where(|_, _| true);
    }

    /// Delivers every proposal twice from now on, although no real connection would do that.
    pub fn duplicate_proposals(&mut self) {
        self.environment.duplicates_proposals = true;
    }

    /// From now on the time that a dial takes shows nothing, as if a proxy beside the dialler had accepted it.
    pub fn dial_through_proxies(&mut self) {
        self.environment.has_nearby_proxies = true;
    }

    /// Lets the connections that are made from now on form lines, as the server's do.
    pub fn allow_lines(&mut self) {
        self.environment.is_modelled = false;
    }

    /// Lets restarted voters elect a primary although other nodes are out of reach. Real ones do so if the operator starts
    /// empty nodes under those names, or if their config does not have those nodes.
    pub fn waive_outsiders(&mut self) {
        self.environment.waives_outsiders = true;
    }

    /// Ends [`World::waive_outsiders`] for the processes that start from now on.
    pub fn require_outsiders(&mut self) {
        self.environment.waives_outsiders = false;
    }

    /// Keeps cluster configs and the catalog's log from the node, which still receives its other shards'
    /// logs. In a real cluster a config lags those logs by about a round trip, and this stretches that
    /// moment.
    pub fn withhold_configs(&mut self, node: NodeId) {
        self.log_fault(node, "receives no cluster configs").1.withheld_configs.insert(node, Vec::new());
    }

    /// Delivers the withheld configs, in the order in which they were sent.
    pub fn release_configs(&mut self, node: NodeId) {
        let (machine, environment) = self.log_fault(node, "receives cluster configs again");
        machine.transport.events.extend(environment.withheld_configs.remove(&node).into_iter().flatten());
        machine.wake(environment);
    }

    /// All of the cluster's nodes except these.
    pub fn others(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        self.nodes().into_iter().filter(|node| !nodes.contains(node)).collect()
    }

    /// Partitions these nodes from all of the others, in both directions.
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

    /// Breaks every connection of the node.
    pub fn break_all_connections(&mut self, node: NodeId) {
        let (machine, environment) = self.log_fault(node, "has every connection broken");
        for (peer, connection) in machine.transport.connections() {
            environment.break_connection(connection, node, peer);
        }
    }

    /// Tells a leader's workers whether its connection to the peer is congested, as its network thread would.
    pub fn report_congestion(&mut self, node: NodeId, peer: NodeId, is_congested: bool) {
        let change = format!("is told of congestion towards {peer}: {is_congested}");
        if let Some(Process::Leader(process)) = &mut self.log_fault(node, &change).0.process {
            for leader in process.leaders_mut() {
                leader.connections().set_congested_downstream(peer, is_congested);
            }
        }
    }

    /// Makes the node treat a connection as congested once more than `bytes` are queued on it. `None`
    /// restores the usual limit.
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

    /// Sets the jitter and the packet loss of the whole network.
    pub fn set_network_conditions(&mut self, conditions: NetworkConditions) {
        self.trace(0, format_args!("and every other node have {conditions:?}"));
        self.environment.conditions = conditions;
    }

    /// Ends every fault and starts every node. Wall clocks stay wrong, and disks stay damaged.
    pub fn heal(&mut self) -> Checked {
        self.heal_apart_from(&[])
    }

    /// Like [`World::heal`], but partitions the nodes in `away` from the others.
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

    /// Adds a fault to the trace, and returns what is needed to inject it.
    pub(super) fn log_fault(&mut self, node: NodeId, what: &str) -> (&mut Machine, &mut Environment) {
        self.trace(node, format_args!("{what}"));
        (&mut self.machines[usize::from(node)], &mut self.environment)
    }
}
