//! All of the clients: what they send, and what they expect of each reply.

use std::collections::BTreeMap;

use liana_follower::ClientId;
use liana_model::{NodeId, ShardId};

use super::command::{Options, Read, words_of_write};
use super::connection::{Command, CommandId, Connection, Sent};
use super::observations::{Observations, User};
use super::reads::{SendTime, SentRead};
use super::resp::{Reply, Words};
use super::writes::SentWrite;
use crate::history::{Model, WriteId};
use crate::violation::{Checked, Promise, check, violated};
use crate::world::World;

/// What the faults of the moment leave no excuse for. By default, any command may fail.
#[derive(Clone, Default)]
pub struct Expectations {
    /// Reads without options are answered, or else this promise is broken.
    pub reads: Option<Promise>,
    /// Every read shows what was committed a moment ago.
    pub converged: bool,
    /// Writes to these shards are acknowledged, and reads of them answered whatever their options.
    pub writable: Vec<ShardId>,
    /// Except through these followers.
    pub lost: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub items_read: u64,
    pub writes: u64,
    pub failed: u64,
    /// Those that were answered.
    pub tickets: u64,
}

#[derive(Default)]
pub struct Clients {
    pub observations: Observations,
    pub counts: Counts,
    /// The replies that somebody has asked to have kept.
    pub kept_replies: BTreeMap<CommandId, Option<Reply>>,
    connections: BTreeMap<ClientId, Connection>,
    expectations: Expectations,
    /// Followers that were cut off so soon after a fault that they may still have been streaming from another region.
    pub may_be_ahead: Vec<NodeId>,
    last_id: u64,
}

impl Clients {
    pub fn connect(&mut self, follower: NodeId, world: &World) -> ClientId {
        self.last_id += 1;
        self.connections.insert(self.last_id, Connection::new(follower, world));
        self.last_id
    }

    /// From now on, its replies may come in any order.
    pub fn enable_tickets(&mut self, client: ClientId, world: &mut World) {
        for [command, argument] in [["HELLO", "3"], ["CLIENT", "TICKETS"]] {
            self.send(client, Words::default().data(command).data(argument), Command::Handshake, None, world);
        }
    }

    pub fn is_open(&self, client: ClientId, world: &World) -> bool {
        self.connections.get(&client).is_some_and(|connection| connection.is_open(world))
    }

    /// Whatever was unanswered may still take effect.
    pub fn disconnect(&mut self, client: ClientId, world: &mut World) {
        self.connections.remove(&client).into_iter().for_each(|gone| world.disconnect(gone.follower, client));
    }

    pub fn disconnect_all(&mut self, world: &mut World) {
        self.connections
            .keys()
            .copied()
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|client| self.disconnect(client, world));
    }

    pub fn is_idle(&self) -> bool {
        self.connections.values().all(Connection::is_idle)
    }

    /// These hold for the commands sent from now on.
    pub fn expect(&mut self, expectations: Expectations) {
        self.expectations = expectations;
    }

    /// Faults are about to strike, so any command may fail, even one that is already waiting.
    pub fn allow_failures(&mut self) {
        self.expectations = Expectations::default();
        self.may_be_ahead.clear();
        let waiting = self.connections.values_mut().flat_map(Connection::unanswered);
        waiting.for_each(|sent| sent.must_succeed = None);
    }

    pub fn read(&mut self, client: ClientId, read: Read, world: &mut World, model: &Model) -> CommandId {
        let words = read
            .words(read.options.session.map(|user| self.observations.sessions[user].token().0).as_deref());
        let shards = read.items.iter().map(|(key, _)| world.topology().shard_of(key.id));
        let follower = self.connections[&client].follower;
        let is_cut_off = self.expectations.reads == Some(Promise::ReadsOutliveTheWan);
        let unproven = shards
            .clone()
            .filter(|&shard| is_cut_off && world.has_only_unproven_replicas(follower, shard))
            .collect();
        let must_succeed = match read.options == Options::default() {
            _ if shards.clone().any(|shard| model.data_loss.excused.contains(&shard)) => None,
            true => self.expectations.reads,
            false => self.are_writable(client, shards).then_some(Promise::Answers),
        };
        let send_time = SendTime { now: world.now(), converged: self.expectations.converged };
        let mut read =
            SentRead::new(read, &send_time, &self.connections[&client].versions, &self.observations, model);
        read.unproven = unproven;
        self.send(client, &words, Command::Read(read), must_succeed, world)
    }

    pub fn write(
        &mut self,
        client: ClientId,
        id: WriteId,
        user: Option<User>,
        world: &mut World,
        model: &mut Model,
    ) -> CommandId {
        let write = &mut model.registry.writes[id];
        write.sent += 1;
        let (token, covers) = user.map(|user| self.observations.sessions[user].token()).unzip();
        let mut words = words_of_write(&write.operation);
        words.option("ONCE", write.once.then_some(id)).option("SESSION", token);
        let writable = match world.topology().shards_for(&write.operation) {
            Some((near, far)) => self.are_writable(client, far.into_iter().chain([near])),
            None => self.are_writable(client, world.topology().shards()),
        };
        let command = Command::Write(SentWrite { id, session: user.zip(covers) });
        self.send(client, &words, command, writable.then_some(Promise::WritesResume), world)
    }

    pub fn admin_command(&mut self, client: ClientId, words: &[&[u8]], world: &mut World) -> CommandId {
        let mut command = Words::default();
        words.iter().for_each(|word| _ = command.data(word));
        self.send(client, &command, Command::Admin, None, world)
    }

    /// To be called after each of a follower's turns.
    pub fn receive(&mut self, follower: NodeId, world: &mut World, model: &mut Model) -> Checked {
        for (client, bytes) in world.take_replies(follower) {
            let mut connection =
                self.connections.remove(&client).expect("a follower answers only its clients");
            connection.input.extend(bytes);
            let input = std::mem::take(&mut connection.input);
            let (mut rest, mut ahead) = (&input[..], &input[..]);
            while let Some(reply) = Reply::take(&mut ahead) {
                world.trace(follower, format_args!("to client {client}: {reply:?}"));
                self.counts.tickets += u64::from(matches!(reply, Reply::Push(_)));
                connection.receive(reply)?;
                while let Some((sent, reply)) = connection.next_to_check() {
                    self.check(sent, reply, &mut connection, world, model)?;
                }
                rest = ahead;
            }
            connection.input = rest.to_vec();
            self.connections.insert(client, connection);
        }
        Ok(())
    }

    /// To be called often, and just before a follower stops being hindered.
    pub fn check_deadlines(&mut self, world: &World) -> Checked {
        self.connections.retain(|_, connection| connection.is_open(world));
        for connection in self.connections.values_mut() {
            if world.is_paused_or_slow(connection.follower) {
                connection.unanswered().for_each(|sent| sent.since = world.now());
            }
            let follower = connection.follower;
            connection.unanswered().next().map_or(Ok(()), |sent| sent.check_deadline(follower, world))?;
        }
        Ok(())
    }

    fn are_writable(&self, client: ClientId, mut shards: impl Iterator<Item = ShardId>) -> bool {
        let Expectations { writable, lost, .. } = &self.expectations;
        !lost.contains(&self.connections[&client].follower) && shards.all(|shard| writable.contains(&shard))
    }

    fn send(
        &mut self,
        client: ClientId,
        words: &Words,
        command: Command,
        must_succeed: Option<Promise>,
        world: &mut World,
    ) -> CommandId {
        self.last_id += 1;
        let (command_id, connection) =
            (self.last_id, self.connections.get_mut(&client).expect("it is connected"));
        world.trace(connection.follower, format_args!("from client {client}: {words}(command {command_id})"));
        connection.waiting.push_back(Sent { command_id, command, since: world.now(), must_succeed });
        world.send(connection.follower, client, words.encode());
        command_id
    }

    fn check(
        &mut self,
        sent: Sent,
        reply: Reply,
        connection: &mut Connection,
        world: &World,
        model: &mut Model,
    ) -> Checked {
        let Connection { follower, versions, write_order, .. } = connection;
        if !world.is_paused_or_slow(*follower) {
            sent.check_deadline(*follower, world)?;
        }
        let succeeded = match &sent.command {
            Command::Admin => true,
            Command::Handshake => {
                check!(reply.code().is_none(), Promise::Answers, "a handshake at {follower} got {reply:?}");
                true
            }
            Command::Read(read) => {
                self.counts.items_read += read.read.items.len() as u64;
                read.check(&reply, world.skew(), versions, &mut self.observations, model)?
            }
            Command::Write(write) if write.is_uncheckable(&reply, world.topology(), model)? => false,
            Command::Write(write) => {
                self.counts.writes += 1;
                let told = (&mut versions.written, write_order);
                write.check(&reply, told, &mut self.observations, &mut model.registry, world.now())?
            }
        };
        self.counts.failed += u64::from(!succeeded);
        let is_excused = match &sent.command {
            Command::Read(read) => {
                (read.check_restarts(&reply, *follower, world)?
                    || (self.may_be_ahead.contains(follower)
                        && read.is_refused_only_where_ahead(&reply, *follower, world)))
                    && sent.must_succeed == Some(Promise::ReadsOutliveTheWan)
            }
            _ => false,
        };
        if let Some(promise) = sent.must_succeed.filter(|_| !succeeded && !is_excused) {
            violated!(promise, "command {} at {follower} had no cause to get {reply:?}", sent.command_id);
        }
        self.kept_replies.entry(sent.command_id).and_modify(|kept_replies| *kept_replies = Some(reply));
        Ok(())
    }
}
