//! All of the client connections: how commands are sent, and which of them must succeed.

mod replies;

use std::collections::{BTreeMap, BTreeSet};

use liana_follower::ClientId;
use liana_model::command::Operation;
use liana_model::{Millis, NodeId, ShardId};
use liana_protocol::resp::{CommandBuilder, Value as Reply};

use super::command::{Options, Read, words_of_write};
use super::connection::{Command, CommandId, Connection, Sent};
use super::feed::{FeedRead, SentFeedRead};
use super::observations::{Observations, User};
use super::plans::{Plan, SentPlan};
use super::reads::{SendTime, SentRead};
use super::writes::{
    SentWrite, can_share_path, coordinators_of, lacks_home, longest_time_to_commit, may_be_rerouted,
    must_wait_for, shards_needed,
};
use crate::history::{Model, WriteId};
use crate::violation::Promise;
use crate::world::World;

/// Which commands must succeed, given the present faults. By default, any command may fail.
#[derive(Clone, Default)]
pub struct Expectations {
    /// If this is set, reads without options must be answered, and a refusal violates this promise.
    pub reads: Option<Promise>,
    /// Whether every read must show all writes that were committed over a second ago.
    pub converged: bool,
    /// Writes to these shards must be acknowledged, and reads of them must be answered whatever their
    /// options.
    pub writable: Vec<ShardId>,
    /// The followers to which `writable` does not apply.
    pub lost: Vec<NodeId>,
}

/// How much the clients have checked.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    /// The items in all reads that got a reply.
    pub items_read: u64,
    /// The attempts at writes whose replies were checked.
    pub writes: u64,
    /// The commands that were refused in whole or in part, or whose outcome could not be checked.
    pub failed: u64,
    /// The tickets that have been answered.
    pub tickets: u64,
    /// The entries in all replies to `XREAD`.
    pub feed_entries: u64,
}

/// Every open client connection, and what all clients have been told.
#[derive(Default)]
pub struct Clients {
    /// The versions and tokens that the clients have been given.
    pub observations: Observations,
    /// Totals for the run's report.
    pub counts: Counts,
    /// The commands whose replies a scenario wants to read, each with its reply once that has arrived.
    pub kept_replies: BTreeMap<CommandId, Option<Reply>>,
    /// The `TIMEOUT` option of the reads and writes that are sent from now on. Failures must be allowed too.
    pub timeout: Option<Millis>,
    connections: BTreeMap<ClientId, Connection>,
    /// For each block with a key, the shards by way of which any of its attempts may have been sent.
    paths: BTreeMap<WriteId, BTreeSet<ShardId>>,
    expectations: Expectations,
    /// The followers that were cut off so soon after a fault that they may still have been streaming from
    /// another region. Their clients may have seen versions that their own region's replica lacks.
    pub may_be_ahead: Vec<NodeId>,
    /// Connections and commands are numbered from this one counter.
    last_id: u64,
}

impl Clients {
    /// Opens a connection to the follower.
    pub fn connect(&mut self, follower: NodeId, world: &World) -> ClientId {
        self.last_id += 1;
        self.connections.insert(self.last_id, Connection::new(follower, world));
        self.last_id
    }

    /// Asks for tickets on the connection. From now on, its answers may come in any order.
    pub fn enable_tickets(&mut self, client: ClientId, world: &mut World) {
        for [command, argument] in [["HELLO", "3"], ["CLIENT", "TICKETS"]] {
            self.send(
                client,
                CommandBuilder::default().data(command).data(argument),
                Command::Handshake,
                None,
                world,
            );
        }
    }

    /// Asks for a version with each absent object on the connection.
    pub fn date_absences(&mut self, client: ClientId, world: &mut World) {
        self.send(
            client,
            CommandBuilder::default().data("CLIENT").data("ABSENCES"),
            Command::Handshake,
            None,
            world,
        );
    }

    /// Whether the client is still connected. A connection closes when its follower's process ends.
    pub fn is_open(&self, client: ClientId, world: &World) -> bool {
        self.connections.get(&client).is_some_and(|connection| connection.is_open(world))
    }

    /// Closes the connection. A write that has not been answered may still take effect.
    pub fn disconnect(&mut self, client: ClientId, world: &mut World) {
        if let Some(connection) = self.connections.remove(&client) {
            world.disconnect(connection.follower, client);
        }
    }

    /// Closes every connection.
    pub fn disconnect_all(&mut self, world: &mut World) {
        for (client, connection) in std::mem::take(&mut self.connections) {
            world.disconnect(connection.follower, client);
        }
    }

    /// Whether every command on every open connection has been answered.
    pub fn is_idle(&self) -> bool {
        self.connections.values().all(Connection::is_idle)
    }

    /// Sets the expectations for the commands that are sent from now on.
    pub fn expect(&mut self, expectations: Expectations) {
        self.expectations = expectations;
    }

    /// Lets any command fail, even one that is already waiting. Call this before injecting a fault.
    pub fn allow_failures(&mut self) {
        self.expectations = Expectations::default();
        self.may_be_ahead.clear();
        let waiting = self.connections.values_mut().flat_map(Connection::unanswered);
        waiting.for_each(|sent| sent.must_succeed = None);
    }

    /// Sends a read, and records what its reply must satisfy.
    pub fn read(&mut self, client: ClientId, read: Read, world: &mut World, model: &Model) -> CommandId {
        let token = read.options.session.map(|user| self.observations.sessions[user].token().0);
        let mut words = read.words(token.as_deref());
        words.option("TIMEOUT", self.timeout);
        let shards: Vec<_> = read.items.iter().map(|(key, _)| world.topology().shard_of(key.id)).collect();
        let must_succeed = self.promise_of_read(client, read.options, &shards, model);
        let versions = &self.connections[&client].versions;
        let mut read = SentRead::new(read, &self.send_time(world), versions, &self.observations, model);
        read.unproven = self.unproven(client, shards, world);
        self.send(client, &words, Command::Read(read), must_succeed, world)
    }

    /// The same for a plan, which may come to read any shard.
    pub fn plan(&mut self, client: ClientId, plan: Plan, world: &mut World, model: &Model) -> CommandId {
        let token = plan.options.session.map(|user| self.observations.sessions[user].token().0);
        let mut words = plan.words(token.as_deref());
        words.option("TIMEOUT", self.timeout);
        let shards = Vec::from_iter(world.topology().shards());
        let must_succeed = self.promise_of_read(client, plan.options, &shards, model);
        let mut send_time = self.send_time(world);
        send_time.converged &= model.data_loss.excused.is_empty();
        let mut plan =
            SentPlan::new(plan, send_time, &self.connections[&client].versions, &self.observations);
        plan.unproven = self.unproven(client, shards, world);
        self.send(client, &words, Command::Plan(plan.into()), must_succeed, world)
    }

    fn send_time(&self, world: &World) -> SendTime {
        SendTime { now: world.now(), converged: self.expectations.converged }
    }

    /// The promise that a refusal of a read of these shards would break.
    fn promise_of_read(
        &self,
        client: ClientId,
        options: Options,
        shards: &[ShardId],
        model: &Model,
    ) -> Option<Promise> {
        if shards.iter().any(|shard| model.data_loss.excused.contains(shard)) {
            None
        } else if options == Options::default() {
            self.expectations.reads
        } else {
            self.are_writable(client, shards.iter().copied()).then_some(Promise::Answers)
        }
    }

    /// Those of the shards that promise 7 excuses, if it applies.
    fn unproven(&self, client: ClientId, mut shards: Vec<ShardId>, world: &World) -> Vec<ShardId> {
        let applies = self.expectations.reads == Some(Promise::ReadsOutliveTheWan);
        shards.retain(|&shard| {
            applies && world.has_only_unproven_replicas(self.connections[&client].follower, shard)
        });
        shards
    }

    /// Sends one attempt at a registered write. With a `user`, the write carries that user's token.
    pub fn write(
        &mut self,
        client: ClientId,
        id: WriteId,
        user: Option<User>,
        world: &mut World,
        model: &mut Model,
    ) -> CommandId {
        model.registry.writes[id].sent += 1;
        let write = &model.registry.writes[id];
        let connection = self.connections.get_mut(&client).expect("the client is connected");
        let topology = world.topology().clone();
        let mut writes_ahead = 0;
        let mut follows_unpromised_write = false;
        // A block's retry goes to the shard that an earlier attempt has chosen.
        let mut may_pass = self.paths.remove(&id).unwrap_or_default();
        let mut blocks_ahead = 0;
        let follower = connection.follower;
        for sent in connection.unanswered() {
            let Command::Write(earlier) = &sent.command else { continue };
            let operation = &model.registry.writes[earlier.id].operation;
            if must_wait_for(operation, &write.operation) {
                // A block can follow only one chain.
                blocks_ahead += u64::from(earlier.is_block);
                let has_two_chains = blocks_ahead > 1 && matches!(write.operation, Operation::Block(_));
                let waits = !can_share_path(operation, &write.operation);
                writes_ahead = writes_ahead.max(earlier.writes_ahead + u64::from(waits || has_two_chains));
                follows_unpromised_write |= sent.must_succeed.is_none();
                may_pass.extend(&earlier.may_pass);
                may_pass.extend(coordinators_of(operation, &topology));
            }
        }
        if !may_be_rerouted(&write.operation) {
            may_pass.clear();
        } else if write.once && matches!(write.operation, Operation::Block(_)) {
            self.paths.insert(id, may_pass.clone());
        }
        let (token, covers) = user.map(|user| self.observations.sessions[user].token()).unzip();
        let once = write.once.then_some(id);
        let words = if let Operation::Block(block) = &write.operation {
            self.send(client, CommandBuilder::default().data("MULTI"), Command::Queued, None, world);
            for (index, write) in block.0.iter().enumerate() {
                let mut words = words_of_write(&write.to_operation());
                // A key on any one write covers the whole block.
                let has_key = index == id % block.0.len();
                words.option("ONCE", if has_key { once } else { None }).option("SESSION", token.as_ref());
                words.option("TIMEOUT", self.timeout.filter(|_| has_key));
                self.send(client, &words, Command::Queued, None, world);
            }
            let mut words = CommandBuilder::default();
            words.data("EXEC");
            words
        } else {
            let mut words = words_of_write(&write.operation);
            words.option("ONCE", once).option("SESSION", token).option("TIMEOUT", self.timeout);
            words
        };
        let (shards, may_need_any) = shards_needed(&write.operation, world.topology());
        let writable = if may_need_any {
            self.are_writable(client, world.topology().shards())
        } else {
            self.are_writable(client, shards.iter().chain(&may_pass).copied())
        };
        let is_block = matches!(write.operation, Operation::Block(_));
        let command = Command::Write(SentWrite {
            id,
            is_block,
            time_to_commit: longest_time_to_commit(&write.operation, follower, &may_pass, &topology),
            may_pass,
            writes_ahead,
            follows_unpromised_write,
            lacked_home: lacks_home(&write.operation, follower, world),
            session: user.zip(covers),
        });
        self.send(client, &words, command, writable.then_some(Promise::WritesResume), world)
    }

    /// Sends an `XREAD`. It must succeed, and be up to date, whenever all other reads must.
    pub fn read_feed(
        &mut self,
        client: ClientId,
        read: FeedRead,
        world: &mut World,
        model: &Model,
    ) -> CommandId {
        let is_excused = read.positions.iter().any(|(shard, _)| model.data_loss.excused.contains(shard));
        let must_succeed =
            if self.expectations.converged && !is_excused { Some(Promise::Feed) } else { None };
        let words = read.words();
        self.send(
            client,
            &words,
            Command::Feed(SentFeedRead { read, sent_at: world.now() }),
            must_succeed,
            world,
        )
    }

    /// Sends any other command. Its reply must come in time, but is not checked.
    pub fn admin_command(&mut self, client: ClientId, words: &[&[u8]], world: &mut World) -> CommandId {
        let mut command = CommandBuilder::default();
        for word in words {
            command.data(word);
        }
        self.send(client, &command, Command::Admin, None, world)
    }

    fn are_writable(&self, client: ClientId, mut shards: impl Iterator<Item = ShardId>) -> bool {
        let Expectations { writable, lost, .. } = &self.expectations;
        !lost.contains(&self.connections[&client].follower) && shards.all(|shard| writable.contains(&shard))
    }

    fn send(
        &mut self,
        client: ClientId,
        words: &CommandBuilder,
        command: Command,
        must_succeed: Option<Promise>,
        world: &mut World,
    ) -> CommandId {
        self.last_id += 1;
        let command_id = self.last_id;
        let connection = self.connections.get_mut(&client).expect("the client is connected");
        world.trace(connection.follower, format_args!("from client {client}: {words}(command {command_id})"));
        connection.waiting.push_back(Sent { command_id, command, since: world.now(), must_succeed });
        world.send(connection.follower, client, words.encode());
        command_id
    }
}
