//! Runs a world, its reference model and its clients together, and checks the promises after every step.

use liana_follower::ClientId;
use liana_model::cluster::Role;
use liana_model::command::Operation;
use liana_model::{Id, NodeId, ShardId};
use liana_protocol::peer::Health;

use crate::clients::{Clients, CommandId, FeedRead, Plan, Read, Reply, User, definitions};
use crate::history::{Model, ReplicaChecker, WriteId};
use crate::time::{MS, Micros, SECOND};
use crate::violation::{Checked, Promise, check};
use crate::world::{Setup, World};

/// How often [`Cluster::run_until`] tests its condition.
const POLL_INTERVAL: Micros = 10 * MS;
/// Once no fault is left, every replica must catch up and every primary must return home within this time.
const HEALTHY_WITHIN: Micros = 15 * SECOND;
/// After a recovery, a purge may have to send a delete twice more, and it waits ten seconds each time.
const PURGE_ADVANCES_WITHIN: Micros = 30 * SECOND;
/// Longer than the five seconds in which every command must be answered, so that the clients' check fails
/// first.
pub(crate) const REPLY_TIMEOUT: Micros = 6 * SECOND;

/// A simulated cluster with its checkers. Virtual time passes only in [`Cluster::run_for`] and its callers.
pub struct Cluster {
    /// The nodes, disks and network, into which faults are injected.
    pub world: World,
    /// The states that the items must have, according to the committed logs.
    pub model: Model,
    /// Feeds the model, and checks that all replicas apply the same entries.
    pub replica_checker: ReplicaChecker,
    /// The client connections, which check each reply against the model.
    pub clients: Clients,
}

impl Cluster {
    /// Attaches the checkers to a world. No node runs until [`Cluster::boot`] is called.
    pub fn new(world: World) -> Cluster {
        crate::planted_defect::enable_from_environment();
        Cluster {
            model: Model::new(world.topology().clone()),
            replica_checker: ReplicaChecker::new(world.topology().shards().len()),
            clients: Clients::default(),
            world,
        }
    }

    /// Creates and [boots](Cluster::boot) a cluster, with the seed 0.
    pub fn ready(setup: Setup) -> Checked<Cluster> {
        let mut cluster = Cluster::new(World::new(setup, 0));
        cluster.boot()?;
        Ok(cluster)
    }

    /// Turns the reference model off, which cannot follow isolated blocks. From now on a reply need only come in time, and the
    /// replicas need only agree with each other.
    pub fn stop_modelling(&mut self) {
        self.model.is_off = true;
        self.world.allow_lines();
    }

    /// Starts every node, bootstraps the shards, waits until the cluster is healthy, and defines the link
    /// types.
    pub fn boot(&mut self) -> Checked {
        self.world.heal()?;
        self.world.bootstrap();
        self.await_healthy()?;
        let follower = self.world.tier(Role::Follower)[0];
        for definition in definitions() {
            let reply = self.write(follower, definition)?;
            check!(reply.code().is_none(), Promise::WritesResume, "a new cluster answers {reply:?}");
        }
        // Let the types reach every follower, which would otherwise have to ask the catalog's primary for
        // them.
        self.run_for(300 * MS)
    }

    /// Lets virtual time pass, and runs the checks after every iteration of every node.
    pub fn run_for(&mut self, time: Micros) -> Checked {
        let end = self.world.now() + time;
        self.clients.check_deadlines(&self.world)?;
        while let Some(node) = self.world.step(end)? {
            self.check_iteration(node)?;
            self.world.stop_if_outdated(node);
        }
        self.clients.check_deadlines(&self.world)
    }

    fn check_iteration(&mut self, node: NodeId) -> Checked {
        if let Some(stores) = self.world.store(node) {
            let now = self.world.now();
            // The checker's own reads must not reveal a bad block to the node.
            self.world.disk(node).ignoring_damage(|| {
                stores
                    .iter()
                    .try_for_each(|store| self.replica_checker.check_store(node, store, &mut self.model, now))
            })?;
            self.world.check_formats(node)?;
        } else {
            self.clients.receive(node, &mut self.world, &mut self.model)?;
        }
        let early = self.world.answers_too_soon(node);
        check!(early.is_none(), Promise::CatchesUpFirst, "{node} would answer for the shard {early:?}");
        Ok(())
    }

    /// Runs until the condition holds, or for `within` at most. Returns whether the condition holds.
    pub fn run_until(&mut self, within: Micros, condition: impl Fn(&Cluster) -> bool) -> Checked<bool> {
        let end = self.world.now() + within;
        while !condition(self) && self.world.now() < end {
            self.run_for(POLL_INTERVAL.min(end - self.world.now()))?;
        }
        Ok(condition(self))
    }

    /// Runs until there is no [`HealthProblem`]. Taking more than 15 seconds violates promise 4.
    pub fn await_healthy(&mut self) -> Checked {
        let is_healthy = self.run_until(HEALTHY_WITHIN, |cluster| cluster.health_problem().is_none())?;
        check!(is_healthy, Promise::Convergence, "long after the last fault, {:?}", self.health_problem());
        Ok(())
    }

    /// Runs until every purge has deleted its links. With no fault, a purge must never stand still for long.
    pub fn await_purges(&mut self) -> Checked {
        while let doomed @ 1.. = self.model.doomed_links() {
            let has_advanced =
                self.run_until(PURGE_ADVANCES_WITHIN, |it| it.model.doomed_links() != doomed)?;
            check!(
                has_advanced,
                Promise::Purges,
                "{doomed} links should have been purged, and are still there"
            );
        }
        Ok(())
    }

    /// Reads every item from every replica of every running leader, and compares it with the model.
    pub fn audit(&self) -> Checked {
        for node in self.world.nodes() {
            let Some(stores) = self.world.store(node) else { continue };
            for store in stores.iter() {
                ReplicaChecker::audit(node, store, &self.model)?;
            }
        }
        Ok(())
    }

    /// The health that the node's replica reports, or `None` if the node is not running a replica of the
    /// shard.
    pub fn health(&self, node: NodeId, shard: ShardId) -> Option<Health> {
        Some(self.world.store(node)?.replica(shard)?.health(self.world.clocks(node)))
    }

    /// The replica's own report is not enough. After a pause, a replica takes the old messages in its sockets
    /// for new ones, so it is also compared with the true history.
    fn is_caught_up(&self, node: NodeId, shard: ShardId) -> bool {
        let replica = self.world.store(node).and_then(|store| store.replica(shard));
        // The checker does not follow a shard that has forked, and an idle fork may stay shorter than the
        // true log.
        let has_forked = self.model.data_loss.forked.contains_key(&shard);
        let a_second_ago = self.world.now().saturating_sub(SECOND);
        self.health(node, shard) == Some(Health::Current)
            && replica.is_some_and(|it| has_forked || self.replica_checker.has_reached(it, a_second_ago))
    }

    /// Whether every replica reports that it is current, rightly or not.
    pub fn claims_to_be_caught_up(&self) -> bool {
        let topology = self.world.topology();
        let claims = |shard| {
            topology.group(shard).replicas().all(|node| self.health(node, shard) == Some(Health::Current))
        };
        topology.shards().all(claims)
    }

    /// The ids that belong to the shard, in rising order and without end.
    pub fn ids_on(&self, shard: ShardId) -> impl Iterator<Item = Id> + use<> {
        let topology = self.world.topology().clone();
        (1..).filter(move |&id| topology.shard_of(id) == shard)
    }

    /// Opens a client connection to the follower.
    pub fn connect(&mut self, follower: NodeId) -> ClientId {
        self.clients.connect(follower, &self.world)
    }

    /// Sends a read without waiting. Its reply is checked when it arrives.
    pub fn send_read(&mut self, client: ClientId, read: Read) -> CommandId {
        self.clients.read(client, read, &mut self.world, &self.model)
    }

    /// Sends a plan without waiting. Each of its rounds is checked when its reply arrives.
    pub fn send_plan(&mut self, client: ClientId, plan: Plan) -> CommandId {
        self.clients.plan(client, plan, &mut self.world, &self.model)
    }

    /// Sends an `XREAD` without waiting. Its reply is checked when it arrives.
    pub fn send_feed_read(&mut self, client: ClientId, read: FeedRead) -> CommandId {
        self.clients.read_feed(client, read, &mut self.world, &self.model)
    }

    /// Sends a registered write without waiting, for the first time or as a retry. With a `user`, the write
    /// carries that user's session token.
    pub fn send_write(&mut self, client: ClientId, write: WriteId, user: Option<User>) -> CommandId {
        self.clients.write(client, write, user, &mut self.world, &mut self.model)
    }

    /// Sends any command without waiting. Its reply is not checked, but is kept for [`Cluster::reply`].
    pub fn send_words(&mut self, client: ClientId, words: &[impl AsRef<[u8]>]) -> CommandId {
        let words: Vec<_> = words.iter().map(AsRef::as_ref).collect();
        let command_id = self.clients.admin_command(client, &words, &mut self.world);
        self.keep_reply(command_id)
    }

    /// Asks for the command's reply to be kept for [`Cluster::reply`]. Other replies are checked and dropped.
    pub fn keep_reply(&mut self, command_id: CommandId) -> CommandId {
        self.clients.kept_replies.insert(command_id, None);
        command_id
    }

    /// Runs until the command is answered, and returns the reply.
    pub fn reply(&mut self, command_id: CommandId) -> Checked<Reply> {
        self.clients.kept_replies.entry(command_id).or_default();
        self.run_until(REPLY_TIMEOUT, |cluster| cluster.clients.kept_replies[&command_id].is_some())?;
        let reply = self.clients.kept_replies.remove(&command_id).flatten();
        Ok(reply.expect("a running follower answers in time, or the deadline check fails"))
    }

    /// Sends a read on a new connection, and waits for the reply.
    pub fn read(&mut self, follower: NodeId, read: Read) -> Checked<Reply> {
        self.call(follower, |cluster, client| cluster.send_read(client, read))
    }

    /// Sends a write on a new connection, and waits for the reply. The write must differ from every earlier
    /// one.
    pub fn write(&mut self, follower: NodeId, operation: Operation) -> Checked<Reply> {
        let write = self.model.registry.register(operation, false).expect("no two writes are alike");
        self.call(follower, |cluster, client| cluster.send_write(client, write, None))
    }

    /// Opens a connection, lets `send` send one command on it, waits for the reply, and disconnects.
    pub fn call(
        &mut self,
        follower: NodeId,
        send: impl FnOnce(&mut Cluster, ClientId) -> CommandId,
    ) -> Checked<Reply> {
        let client = self.connect(follower);
        let command_id = send(self, client);
        self.reply(command_id).inspect(|_| self.clients.disconnect(client, &mut self.world))
    }

    /// The first way in which the cluster is not healthy, if there is one.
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

/// A reason why a cluster is not yet healthy.
#[derive(Debug)]
pub enum HealthProblem {
    /// The node's replica of the shard is missing, or is not current.
    ReplicaLags(ShardId, NodeId),
    /// The shard's primary is not its first voter, which is in its home region.
    PrimaryNotAtHome(ShardId),
    /// The follower does not yet stream every shard from its nearest replica.
    FollowerUnready(NodeId),
}
