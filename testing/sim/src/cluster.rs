//! A world, its history and its clients, run together. Every step is checked.

use liana_follower::ClientId;
use liana_model::cluster::Role;
use liana_model::command::Operation;
use liana_model::{Id, NodeId, ShardId};
use liana_protocol::peer::Health;

use crate::clients::{Clients, CommandId, Read, Reply, User, definitions};
use crate::history::{Model, ReplicaChecker, WriteId};
use crate::time::{MS, Micros, SECOND};
use crate::violation::{Checked, Promise, check};
use crate::world::{Setup, World};

/// How often a condition that is waited for is looked at.
const POLL_INTERVAL: Micros = 10 * MS;
/// For every replica to catch up, and leadership to go home, once nothing is wrong.
const HEALTHY_WITHIN: Micros = 15 * SECOND;

pub struct Cluster {
    pub world: World,
    pub model: Model,
    pub replica_checker: ReplicaChecker,
    pub clients: Clients,
}

impl Cluster {
    pub fn new(world: World) -> Cluster {
        crate::planted_defect::enable_from_environment();
        let (model, replica_checker) =
            (Model::new(world.topology().clone()), ReplicaChecker::new(world.topology().shards().len()));
        Cluster { world, model, replica_checker, clients: Clients::default() }
    }

    /// A cluster that has started, and has its link types.
    pub fn ready(setup: Setup) -> Checked<Cluster> {
        let mut cluster = Cluster::new(World::new(setup, 0));
        cluster.boot().map(|()| cluster)
    }

    pub fn boot(&mut self) -> Checked {
        self.world.heal()?;
        self.world.bootstrap();
        self.await_healthy()?;
        let follower = self.world.tier(Role::Follower)[0];
        for definition in definitions() {
            let reply = self.write(follower, definition)?;
            check!(reply.code().is_none(), Promise::WritesResume, "a new cluster answers {reply:?}");
        }
        // A follower that has not heard of a type needs the catalog's leader to use it.
        self.run_for(300 * MS)
    }

    pub fn run_for(&mut self, time: Micros) -> Checked {
        let end = self.world.now() + time;
        self.clients.check_deadlines(&self.world)?;
        while let Some(node) = self.world.step(end)? {
            match self.world.store(node) {
                Some(stores) => self.world.disk(node).ignoring_damage(|| {
                    let now = self.world.now();
                    stores.iter().try_for_each(|store| {
                        self.replica_checker.check_store(node, store, &mut self.model, now)
                    })
                })?,
                None => self.clients.receive(node, &mut self.world, &mut self.model)?,
            }
            let early = self.world.answers_too_soon(node);
            check!(early.is_none(), Promise::CatchesUpFirst, "{node} would answer for the shard {early:?}");
        }
        self.clients.check_deadlines(&self.world)
    }

    /// Returns whether the condition came true in time.
    pub fn run_until(&mut self, within: Micros, condition: impl Fn(&Cluster) -> bool) -> Checked<bool> {
        let end = self.world.now() + within;
        while !condition(self) && self.world.now() < end {
            self.run_for(POLL_INTERVAL.min(end - self.world.now()))?;
        }
        Ok(condition(self))
    }

    pub fn await_healthy(&mut self) -> Checked {
        let is_healthy = self.run_until(HEALTHY_WITHIN, |cluster| cluster.health_problem().is_none())?;
        check!(is_healthy, Promise::Convergence, "long after the last fault, {:?}", self.health_problem());
        Ok(())
    }

    /// Checks all that is on each running leader's disk.
    pub fn audit(&self) -> Checked {
        let mut stores =
            self.world.nodes().into_iter().filter_map(|node| Some((node, self.world.store(node)?)));
        stores.try_for_each(|(node, stores)| {
            stores.iter().try_for_each(|store| ReplicaChecker::audit(node, store, &self.model))
        })
    }

    pub fn health(&self, node: NodeId, shard: ShardId) -> Option<Health> {
        Some(self.world.store(node)?.replica(shard)?.health(self.world.clocks(node)))
    }

    /// A replica's own word is not enough: after a pause, it takes the old news in its sockets for new.
    fn is_caught_up(&self, node: NodeId, shard: ShardId) -> bool {
        let replica = self.world.store(node).and_then(|store| store.replica(shard));
        // The witness does not follow a shard that has forked, and an idle fork may stay shorter than the log that it left.
        let has_forked = self.model.data_loss.forked.contains_key(&shard);
        let a_second_ago = self.world.now().saturating_sub(SECOND);
        self.health(node, shard) == Some(Health::Current)
            && replica.is_some_and(|it| has_forked || self.replica_checker.has_reached(it, a_second_ago))
    }

    /// Whether every replica takes itself to be current, rightly or not.
    pub fn claims_to_be_caught_up(&self) -> bool {
        let topology = self.world.topology();
        let claims = |shard| {
            topology.group(shard).replicas().all(|node| self.health(node, shard) == Some(Health::Current))
        };
        topology.shards().all(claims)
    }

    /// The ids that fall on a shard.
    pub fn ids_on(&self, shard: ShardId) -> impl Iterator<Item = Id> + use<> {
        let topology = self.world.topology().clone();
        (1..).filter(move |&id| topology.shard_of(id) == shard)
    }

    pub fn connect(&mut self, follower: NodeId) -> ClientId {
        self.clients.connect(follower, &self.world)
    }

    pub fn send_read(&mut self, client: ClientId, read: Read) -> CommandId {
        self.clients.read(client, read, &mut self.world, &self.model)
    }

    /// Sends a write that is in the ledger, for the first time or again.
    pub fn send_write(&mut self, client: ClientId, write: WriteId, user: Option<User>) -> CommandId {
        self.clients.write(client, write, user, &mut self.world, &mut self.model)
    }

    /// Keeps the command's reply for [`Cluster::reply`].
    pub fn keep_reply(&mut self, command_id: CommandId) -> CommandId {
        self.clients.kept_replies.insert(command_id, None);
        command_id
    }

    /// Runs until the command is answered.
    pub fn reply(&mut self, command_id: CommandId) -> Checked<Reply> {
        self.clients.kept_replies.entry(command_id).or_default();
        self.run_until(6 * SECOND, |cluster| cluster.clients.kept_replies[&command_id].is_some())?;
        Ok(self
            .clients
            .kept_replies
            .remove(&command_id)
            .flatten()
            .expect("its follower is running, so it has a deadline"))
    }

    /// Reads on a connection of its own, and waits for the reply.
    pub fn read(&mut self, follower: NodeId, read: Read) -> Checked<Reply> {
        self.call(follower, |cluster, client| cluster.send_read(client, read))
    }

    /// The same for a write, which must differ from every earlier one.
    pub fn write(&mut self, follower: NodeId, operation: Operation) -> Checked<Reply> {
        let write = self.model.registry.register(operation, false).expect("no two writes are alike");
        self.call(follower, |cluster, client| cluster.send_write(client, write, None))
    }

    pub fn call(
        &mut self,
        follower: NodeId,
        send: impl FnOnce(&mut Cluster, ClientId) -> CommandId,
    ) -> Checked<Reply> {
        let client = self.connect(follower);
        let command_id = send(self, client);
        self.reply(command_id).inspect(|_| self.clients.disconnect(client, &mut self.world))
    }

    /// The first sign that the cluster is not yet as a healthy one should be.
    pub fn health_problem(&self) -> Option<HealthProblem> {
        let topology = self.world.topology();
        for shard in topology.shards() {
            let group = topology.group(shard);
            if let Some(node) = group.replicas().find(|&node| !self.is_caught_up(node, shard)) {
                return Some(HealthProblem::ReplicaLags(shard, node));
            }
        }
        let is_away =
            |&shard: &ShardId| self.world.primary_of(shard) != Some(topology.group(shard).voters[0]);
        if let Some(shard) = topology.shards().find(is_away) {
            return Some(HealthProblem::PrimaryNotAtHome(shard));
        }
        let unready = self.world.tier(Role::Follower).into_iter().find(|&node| !self.world.is_ready(node));
        unready.map(HealthProblem::FollowerUnready)
    }
}

#[derive(Debug)]
pub enum HealthProblem {
    ReplicaLags(ShardId, NodeId),
    PrimaryNotAtHome(ShardId),
    FollowerUnready(NodeId),
}
