//! The world's loop, and the ways to look at it.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use liana_follower::ClientId;
use liana_model::cluster::{Role, Topology};
use liana_model::{NodeId, Now, RegionId, ShardId};
use liana_protocol::peer::Message;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::environment::{Environment, Event, Payload};
use super::follower::FollowerProcess;
use super::leader::Stores;
use super::machine::{Machine, Process};
use super::setup::Setup;
use crate::random::Random;
use crate::time::Micros;
use crate::violation::Checked;

pub struct World {
    pub(super) setup: Setup,
    pub(super) environment: Environment,
    pub(super) machines: Vec<Machine>,
    /// For each shard, the nodes that any shape has had vote.
    pub voters_ever: Vec<BTreeSet<NodeId>>,
    /// The furthest that any wall clock has been behind, and ahead.
    pub(super) skew_range: (i64, i64),
    /// Sums up every packet's bytes and time, so two runs that differ at all differ in it.
    pub fingerprint: u64,
    pub iterations: u64,
}

impl World {
    /// No process runs yet.
    pub fn new(setup: Setup, seed: u64) -> World {
        let topology = Arc::new(Topology::new(setup.spec.clone()).expect("a plan's cluster is valid"));
        let environment = Environment::new(topology.clone(), Random::new(seed));
        let (machines, voters_ever) = (Vec::new(), vec![BTreeSet::new(); topology.shards().len()]);
        let mut world = World {
            setup,
            environment,
            machines,
            voters_ever,
            skew_range: (0, 0),
            fingerprint: 0,
            iterations: 0,
        };
        world.adopt_config(topology);
        world
    }

    /// A node that is new gets a machine, which is not started.
    fn adopt_config(&mut self, topology: Arc<Topology>) {
        let new = self.machines.len() as NodeId..topology.nodes().len() as NodeId;
        self.machines.extend(new.map(|me| Machine::new(me, topology.clone(), self.setup.latencies)));
        for (shard, voters) in topology.shards().zip(&mut self.voters_ever) {
            voters.extend(&topology.group(shard).voters);
        }
        self.environment.topology = topology;
    }

    /// Runs until some node has taken a turn, and returns it; or else until `limit`.
    pub fn step(&mut self, limit: Micros) -> Checked<Option<NodeId>> {
        while let Some(event) = self.environment.queue.next(limit) {
            let is_iteration = matches!(event, Event::Iteration(_));
            let Some(node) = self.deliver(event)? else { continue };
            let machine = &mut self.machines[usize::from(node)];
            if !is_iteration && machine.latencies.iteration > 0 {
                machine.wake(&mut self.environment);
            } else if machine.iterate(&self.setup, &mut self.environment)? {
                self.iterations += 1;
                if let Some(config) =
                    self.config_at(node).filter(|config| config.epoch() > self.topology().epoch())
                {
                    self.trace(node, format_args!("has the shape {:?}", config.changes()));
                    self.adopt_config(config.clone());
                }
                return Ok(Some(node));
            }
        }
        Ok(None)
    }

    /// Returns the node that has something to do.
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

    pub fn setup(&self) -> &Setup {
        &self.setup
    }

    pub fn config_at(&self, node: NodeId) -> Option<&Arc<Topology>> {
        self.machine(node).config()
    }

    /// The latest shape that any node has had.
    pub fn topology(&self) -> &Arc<Topology> {
        &self.environment.topology
    }

    pub fn now(&self) -> Micros {
        self.environment.now()
    }

    pub fn clocks(&self, node: NodeId) -> Now {
        self.machine(node).clocks(self.now())
    }

    /// The most that two wall clocks have ever disagreed.
    pub fn skew(&self) -> Micros {
        self.skew_range.1.abs_diff(self.skew_range.0)
    }

    /// A node that was removed is left out, but runs on, and must do no harm.
    pub fn nodes(&self) -> Vec<NodeId> {
        (0..self.machines.len() as NodeId).filter(|&node| !self.topology().is_removed(node)).collect()
    }

    pub fn tier(&self, role: Role) -> Vec<NodeId> {
        self.nodes().into_iter().filter(|&node| self.topology().node(node).role == role).collect()
    }

    pub fn region(&self, region: RegionId) -> Vec<NodeId> {
        self.nodes().into_iter().filter(|&node| self.topology().region_of(node) == region).collect()
    }

    /// Changes whenever the node's process starts or ends.
    pub fn incarnation(&self, node: NodeId) -> u32 {
        self.machine(node).incarnation
    }

    pub fn is_running(&self, node: NodeId) -> bool {
        self.machine(node).process.is_some()
    }

    /// Whether the node is paused, or slower than it should be.
    pub fn is_paused_or_slow(&self, node: NodeId) -> bool {
        self.machine(node).paused || self.machine(node).latencies.iteration > self.setup.latencies.iteration
    }

    /// That of a running leader.
    pub fn store(&self, node: NodeId) -> Option<Stores<'_>> {
        let Some(Process::Leader(process)) = &self.machine(node).process else { return None };
        Some(process.stores())
    }

    /// Whether a leader that was told to stop could do so now.
    pub fn is_ready_to_stop(&self, node: NodeId) -> bool {
        matches!(&self.machine(node).process, Some(Process::Leader(process)) if process.leaders().all(|leader| leader.is_ready_to_stop()))
    }

    /// The node that believes it leads the shard, in the highest term if there are several.
    pub fn primary_of(&self, shard: ShardId) -> Option<NodeId> {
        let replicas =
            self.topology().placement(shard).holders().filter_map(|node| self.store(node)?.replica(shard));
        let leads = replicas.filter(|replica| replica.is_primary()).filter_map(|replica| replica.primary());
        leads.max_by_key(|lead| lead.term).map(|lead| lead.node)
    }

    /// Whether the follower streams every shard from the nearest replica, and knows it to be led from home.
    pub fn is_ready(&self, node: NodeId) -> bool {
        let Some(Process::Follower(process)) = &self.machine(node).process else { return false };
        process.status(self.clocks(node)).is_ready
    }

    /// Whether the follower has yet to learn any link type.
    pub fn lacks_catalog(&self, node: NodeId) -> bool {
        matches!(&self.machine(node).process, Some(Process::Follower(it)) if it.shared.schema().catalog.names().len() == 0)
    }

    /// A client's bytes reach a follower.
    pub fn send(&mut self, node: NodeId, client: ClientId, bytes: Vec<u8>) {
        if let Some(follower) = self.follower(node) {
            follower.input.push((client, bytes));
            self.machines[usize::from(node)].wake(&mut self.environment);
        }
    }

    pub fn take_replies(&mut self, node: NodeId) -> Vec<(ClientId, Vec<u8>)> {
        self.follower(node).map(|follower| std::mem::take(&mut follower.output)).unwrap_or_default()
    }

    pub fn disconnect(&mut self, node: NodeId, client: ClientId) {
        self.follower(node).into_iter().for_each(|follower| follower.disconnect(client));
    }

    /// Prints all that happens from now on.
    pub fn start_tracing(&mut self) {
        self.environment.tracing = true;
    }

    pub fn trace(&self, node: NodeId, what: fmt::Arguments) {
        self.environment.trace(node, what);
    }

    /// Each message heard since the last call, after its sender and its receiver. The first call starts the tap.
    pub fn take_captured(&mut self) -> Vec<(NodeId, NodeId, Message)> {
        self.environment.captured.replace(Vec::new()).unwrap_or_default()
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
