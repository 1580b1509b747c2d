//! The world's event loop, and the ways to inspect the world.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use liana_follower::ClientId;
use liana_model::cluster::{Role, Topology};
use liana_model::format::Format;
use liana_model::{NodeId, Now, RegionId, ShardId};
use liana_protocol::peer::Message;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::clock_errors::ClockErrors;
use super::environment::{Environment, Event, Payload};
use super::follower::FollowerProcess;
use super::leader::Stores;
use super::machine::{Machine, Process};
use super::setup::Setup;
use crate::random::Random;
use crate::time::Micros;
use crate::violation::Checked;

/// Every machine of a simulated cluster, with the network and the virtual clock.
pub struct World {
    pub(super) setup: Setup,
    pub(super) environment: Environment,
    pub(super) machines: Vec<Machine>,
    /// For each shard, each set of voters that it has had or been given since the last change of the cluster was done.
    pub voter_sets: Vec<BTreeSet<Vec<NodeId>>>,
    /// The lowest and the highest offset that any wall clock has had, in microseconds.
    pub(super) skew_range: (i64, i64),
    pub(super) clock_errors: ClockErrors,
    /// The newest format that an operator has asked for.
    pub(super) allowed_format: Format,
    /// The only node whose clock may be a year ahead.
    pub(super) node_with_bad_clock: Option<NodeId>,
    /// A hash of every packet's bytes and time of arrival. Two runs that differ at all differ in this hash.
    pub fingerprint: u64,
    /// How many iterations the nodes have run.
    pub iterations: u64,
}

impl World {
    /// Creates the machines, but starts no process. The seed decides all delays and nonces.
    pub fn new(setup: Setup, seed: u64) -> World {
        let topology = Arc::new(Topology::new(setup.spec.clone()).expect("the setup's cluster is valid"));
        let mut world = World {
            setup,
            environment: Environment::new(topology.clone(), Random::new(seed)),
            machines: Vec::new(),
            voter_sets: vec![BTreeSet::new(); topology.shards().len()],
            skew_range: (0, 0),
            clock_errors: ClockErrors::default(),
            allowed_format: topology.format(),
            node_with_bad_clock: None,
            fingerprint: 0,
            iterations: 0,
        };
        world.adopt_config(topology);
        world
    }

    /// Records the newest cluster config. Each new node in it gets a machine, which is not started.
    fn adopt_config(&mut self, topology: Arc<Topology>) {
        let new = self.machines.len() as NodeId..topology.nodes().len() as NodeId;
        self.machines.extend(new.map(|me| Machine::new(me, topology.clone(), &self.setup)));
        for (shard, sets) in topology.shards().zip(&mut self.voter_sets) {
            sets.insert(topology.group(shard).voters.clone());
        }
        self.environment.topology = topology;
    }

    /// Gives every leader the newest config as its cluster file, which `liana reconfigure` demands before it
    /// is done. No shard may be moving.
    pub fn renew_cluster_files(&mut self) {
        let config = self.topology().clone();
        assert_eq!(config.moving().count(), 0, "a moving shard may still have its former voters");
        self.tier(Role::Leader).into_iter().for_each(|node| self.renew_cluster_file(node));
        self.voter_sets = config.shards().map(|shard| [config.group(shard).voters.clone()].into()).collect();
    }

    /// Gives one leader the latest config as its cluster file.
    pub fn renew_cluster_file(&mut self, node: NodeId) {
        self.machines[usize::from(node)].config_file = self.topology().clone();
    }

    /// Gives a node that is down an earlier cluster file, as restoring its whole machine would.
    pub fn restore_cluster_file(&mut self, node: NodeId, config: Arc<Topology>) {
        self.machines[usize::from(node)].config_file = config;
    }

    /// Runs until some node has run an iteration, and returns that node. Returns `None` once the clock is at
    /// `limit`.
    pub fn step(&mut self, limit: Micros) -> Checked<Option<NodeId>> {
        while let Some(event) = self.environment.queue.next(limit) {
            let is_iteration = matches!(event, Event::Iteration(_));
            let Some(node) = self.deliver(event)? else { continue };
            self.note_clock_error(node);
            let machine = &mut self.machines[usize::from(node)];
            // A slow machine handles an event only after a delay, in which further events may arrive.
            if !is_iteration && machine.latencies.iteration > 0 {
                machine.wake(&mut self.environment);
            } else if machine.iterate(&self.setup, &mut self.environment)? {
                self.iterations += 1;
                self.note_clock_error(node);
                if let Some(config) = self.config_at(node)
                    && config.version().follows(self.topology().version())
                {
                    self.trace(node, format_args!("has the cluster config {:?}", config.changes()));
                    self.adopt_config(config.clone());
                }
                return Ok(Some(node));
            }
        }
        Ok(None)
    }

    /// Hands the event to its machine, and returns that node. Returns `None` if the event is dropped.
    fn deliver(&mut self, event: Event) -> Checked<Option<NodeId>> {
        Ok(Some(match event {
            Event::Iteration(node) => node,
            Event::Packet(packet) if self.environment.is_lost(&packet) => return Ok(None),
            Event::Packet(packet) => {
                if let Payload::Data(bytes) = &packet.payload {
                    self.fingerprint = xxh3_64_with_seed(bytes, self.fingerprint ^ self.now());
                }
                let node = packet.to;
                self.machines[usize::from(node)].receive(packet, &mut self.environment);
                node
            }
            Event::Tick { node, incarnation } | Event::Disk { node, incarnation, .. }
                if incarnation != self.incarnation(node) =>
            {
                return Ok(None);
            }
            Event::Tick { node, .. } => {
                self.machines[usize::from(node)].tick();
                node
            }
            Event::Disk { node, work, .. } => {
                self.machines[usize::from(node)].finish(*work)?;
                node
            }
        }))
    }

    /// The settings of the stores that are opened from now on.
    pub fn store_settings_mut(&mut self) -> &mut liana_store::Settings {
        &mut self.setup.leader.store
    }

    /// The settings from which the world was built.
    pub fn setup(&self) -> &Setup {
        &self.setup
    }

    /// The cluster config that the node is using, or `None` if the node is not running.
    pub fn config_at(&self, node: NodeId) -> Option<&Arc<Topology>> {
        self.machine(node).config()
    }

    /// Whether the node has been offered a config for which a real process would stop.
    pub fn is_stranded(&self, node: NodeId) -> bool {
        match &self.machine(node).process {
            Some(Process::Leader(process)) => process.dispatcher.mux.is_stranded(),
            Some(Process::Follower(process)) => process.dispatcher.mux.is_stranded(),
            None => false,
        }
    }

    /// If every node is running and all have forgotten the newest cluster config, goes back to the newest that survives.
    pub fn forget_lost_config(&mut self) {
        let configs: Option<Vec<_>> = self.machines.iter().map(Machine::config).collect();
        if let Some(newest) = configs
            .into_iter()
            .flatten()
            .reduce(|it, other| if other.version().follows(it.version()) { other } else { it })
        {
            self.environment.topology = newest.clone();
        }
    }

    /// The newest cluster config that any node has had.
    pub fn topology(&self) -> &Arc<Topology> {
        &self.environment.topology
    }

    /// The true virtual time.
    pub fn now(&self) -> Micros {
        self.environment.now()
    }

    /// What the node's own steady clock and wall clock say.
    pub fn clocks(&self, node: NodeId) -> Now {
        self.machine(node).clocks(self.now())
    }

    /// An upper bound on how far any two wall clocks have ever disagreed.
    pub fn skew(&self) -> Micros {
        self.skew_range.1.abs_diff(self.skew_range.0)
    }

    /// The nodes of the cluster. A node that has been removed is left out, but it keeps running and must do
    /// no harm.
    pub fn nodes(&self) -> Vec<NodeId> {
        (0..self.machines.len() as NodeId).filter(|&node| !self.topology().is_removed(node)).collect()
    }

    /// All of the leaders, or all of the followers.
    pub fn tier(&self, role: Role) -> Vec<NodeId> {
        self.nodes().into_iter().filter(|&node| self.topology().node(node).role == role).collect()
    }

    /// The leaders and followers of one region.
    pub fn region(&self, region: RegionId) -> Vec<NodeId> {
        self.nodes().into_iter().filter(|&node| self.topology().region_of(node) == region).collect()
    }

    /// The nodes to which this one is connected, or which it is dialling.
    pub fn peers_of(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        self.machine(node).transport.connections().map(|(peer, _)| peer)
    }

    /// A counter that rises whenever the node's process starts or ends.
    pub fn incarnation(&self, node: NodeId) -> u32 {
        self.machine(node).incarnation
    }

    /// Whether the node has a process, even a paused one.
    pub fn is_running(&self, node: NodeId) -> bool {
        self.machine(node).process.is_some()
    }

    /// Whether the node is paused, or a fault has slowed its event loop. Its commands then have no deadline.
    pub fn is_paused_or_slow(&self, node: NodeId) -> bool {
        self.machine(node).paused || self.machine(node).latencies.iteration > self.setup.latencies.iteration
    }

    /// The stores of the node's workers, or `None` if the node is not a running leader.
    pub fn store(&self, node: NodeId) -> Option<Stores<'_>> {
        let Some(Process::Leader(process)) = &self.machine(node).process else { return None };
        Some(process.stores())
    }

    /// Whether a leader has finished the handovers that [`World::begin_shutdown`] started.
    pub fn is_ready_to_stop(&self, node: NodeId) -> bool {
        let Some(Process::Leader(process)) = &self.machine(node).process else { return false };
        process.leaders().all(|leader| leader.is_ready_to_stop())
    }

    /// The node that believes that it is the shard's primary. If several do, this is the one with the highest
    /// term.
    pub fn primary_of(&self, shard: ShardId) -> Option<NodeId> {
        let replicas =
            self.topology().placement(shard).holders().filter_map(|node| self.store(node)?.replica(shard));
        let primaries =
            replicas.filter(|replica| replica.is_primary()).filter_map(|replica| replica.primary());
        primaries.max_by_key(|primary| primary.term).map(|primary| primary.node)
    }

    /// Whether the follower streams every shard from its nearest replica, and knows that each primary is at
    /// home.
    pub fn is_ready(&self, node: NodeId) -> bool {
        let Some(Process::Follower(process)) = &self.machine(node).process else { return false };
        process.status(self.clocks(node)).is_ready
    }

    /// Whether the follower has yet to learn any link type.
    pub fn lacks_catalog(&self, node: NodeId) -> bool {
        matches!(&self.machine(node).process, Some(Process::Follower(it)) if it.shared.schema().catalog.count() == 0)
    }

    /// How many link types the follower knows.
    pub fn link_types(&self, node: NodeId) -> usize {
        let Some(Process::Follower(process)) = &self.machine(node).process else { return 0 };
        process.shared.schema().catalog.count()
    }

    /// Delivers a client's bytes to a follower. Clients have no network delay.
    pub fn send(&mut self, node: NodeId, client: ClientId, bytes: Vec<u8>) {
        if let Some(follower) = self.follower(node) {
            follower.input.push((client, bytes, None));
            self.machines[usize::from(node)].wake(&mut self.environment);
        }
    }

    /// Takes the bytes that the follower has written to its clients.
    pub fn take_replies(&mut self, node: NodeId) -> Vec<(ClientId, Vec<u8>)> {
        self.follower(node).map(|follower| std::mem::take(&mut follower.output)).unwrap_or_default()
    }

    /// Closes a client's connection to the follower.
    pub fn disconnect(&mut self, node: NodeId, client: ClientId) {
        if let Some(follower) = self.follower(node) {
            follower.disconnect(client);
        }
    }

    /// Prints every message, command and fault from now on.
    pub fn start_tracing(&mut self) {
        self.environment.tracing = true;
    }

    /// Prints a line about the node, if tracing is on.
    pub fn trace(&self, node: NodeId, what: fmt::Arguments) {
        self.environment.trace(node, what);
    }

    /// Takes the messages that were delivered since the last call, as `(sender, receiver, message)`. Nothing
    /// is captured before the first call.
    pub fn take_captured(&mut self) -> Vec<(NodeId, NodeId, Message)> {
        self.environment.captured.replace(Vec::new()).unwrap_or_default()
    }

    /// What the log's relays have done so far.
    pub fn relay_counts(&self) -> super::environment::RelayCounts {
        self.environment.relay_counts
    }

    /// Captures no more messages until [`World::take_captured`] is called again.
    pub fn stop_capturing(&mut self) {
        self.environment.captured = None;
    }

    pub(super) fn machine(&self, node: NodeId) -> &Machine {
        &self.machines[usize::from(node)]
    }

    fn follower(&mut self, node: NodeId) -> Option<&mut FollowerProcess> {
        let Some(Process::Follower(process)) = &mut self.machines[usize::from(node)].process else {
            return None;
        };
        Some(process)
    }
}
