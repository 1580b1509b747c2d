//! Checks that each reply is right and on time, and that a command which had to succeed did.

use liana_model::NodeId;
use liana_protocol::resp::Value as Reply;

use super::Clients;
use crate::clients::connection::{Command, Connection, Sent};
use crate::clients::writes::SentWrite;
use crate::history::Model;
use crate::time::{MS, Micros};
use crate::violation::{Checked, Promise, check, violated};
use crate::world::{Latencies, World};

impl Clients {
    /// Parses and checks the replies that the follower has written. Call this after each of its iterations.
    pub fn receive(&mut self, follower: NodeId, world: &mut World, model: &mut Model) -> Checked {
        for (client, bytes) in world.take_replies(follower) {
            let mut connection =
                self.connections.remove(&client).expect("a follower answers only its clients");
            connection.input.extend(bytes);
            let input = std::mem::take(&mut connection.input);
            // A failed parse moves `ahead`, so `rest` marks the end of the last whole reply.
            let mut rest = &input[..];
            let mut ahead = rest;
            while let Some(reply) = Reply::take(&mut ahead) {
                world.trace(follower, format_args!("to client {client}: {reply:?}"));
                if matches!(reply, Reply::Push(_)) {
                    self.counts.tickets += 1;
                }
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

    /// Fails if a command has waited for too long. The wait starts again while a follower is paused or slow,
    /// so this must be called often, and just before such a fault ends.
    pub fn check_deadlines(&mut self, world: &World) -> Checked {
        self.connections.retain(|_, connection| connection.is_open(world));
        for connection in self.connections.values_mut() {
            if world.is_paused_or_slow(connection.follower) {
                connection.unanswered().for_each(|sent| sent.since = world.now());
            }
            let follower = connection.follower;
            if let Some(oldest) = connection.unanswered().next() {
                oldest.check_deadline(follower, world)?;
            }
        }
        Ok(())
    }

    fn check(
        &mut self,
        sent: Sent,
        reply: Reply,
        connection: &mut Connection,
        world: &World,
        model: &mut Model,
    ) -> Checked {
        let reply = connection.note_block_reply(&sent.command, reply)?;
        let Connection { follower, versions, write_order, .. } = connection;
        if !world.is_paused_or_slow(*follower) {
            sent.check_deadline(*follower, world)?;
        }
        let mut rounds = Vec::new();
        let succeeded = match &sent.command {
            Command::Admin | Command::Queued => true,
            _ if model.is_off => reply.code().is_none(),
            Command::Handshake => {
                check!(reply.code().is_none(), Promise::Answers, "a handshake at {follower} got {reply:?}");
                true
            }
            Command::Read(read) => {
                self.counts.items_read += read.read.items.len() as u64;
                read.check(&reply, (*follower, world), versions, &mut self.observations, model)?
            }
            Command::Plan(plan) => {
                let has_succeeded;
                (rounds, has_succeeded) =
                    plan.check(&reply, (*follower, world), versions, &mut self.observations, model)?;
                self.counts.items_read +=
                    rounds.iter().map(|(read, _)| read.read.items.len() as u64).sum::<u64>();
                has_succeeded
            }
            Command::Feed(read) => {
                let entries = read.check(&reply, sent.must_succeed.is_some(), world.now(), model)?;
                self.counts.feed_entries += entries.unwrap_or(0) as u64;
                entries.is_some()
            }
            Command::Write(write) if write.is_uncheckable(&reply, world.topology(), model)? => false,
            Command::Write(write) => {
                self.counts.writes += 1;
                let told = (&mut versions.written, write_order);
                write.check(&reply, told, &mut self.observations, &mut model.registry, world)?
            }
        };
        if !succeeded {
            self.counts.failed += 1;
        }
        let mut reads = Vec::from_iter(rounds.iter().map(|(read, reply)| (read, reply)));
        if let Command::Read(read) = &sent.command {
            reads.push((read, &reply));
        }
        let mut is_excused = !reads.is_empty() && sent.must_succeed == Some(Promise::ReadsOutliveTheWan);
        for (read, reply) in reads {
            // Promise 7 has two exceptions: a replica that is unproven, and a reader that is ahead of its region.
            is_excused &= read.check_restarts(reply, *follower, world)?
                || (self.may_be_ahead.contains(follower)
                    && read.is_refused_only_where_ahead(reply, *follower, world));
        }
        if let Command::Write(write) = &sent.command {
            is_excused =
                is_refused_for_waiting(write, &reply, world.now() - sent.since, world.setup().latencies)
                    || write.is_refused_for_its_home(&reply, *follower, world, model);
        }
        if !succeeded
            && !is_excused
            && let Some(promise) = sent.must_succeed
        {
            violated!(promise, "command {} at {follower} had no cause to get {reply:?}", sent.command_id);
        }
        self.kept_replies.entry(sent.command_id).and_modify(|kept| *kept = Some(reply));
        Ok(())
    }
}

/// A write that waits for a connection's earlier writes must still be answered in five seconds, so a long enough queue of
/// them ends in a refusal. The refusal must give that reason, and must not come while the write could still be served.
fn is_refused_for_waiting(write: &SentWrite, reply: &Reply, waited: Micros, latencies: Latencies) -> bool {
    /// The follower's timeout for a write, less a millisecond of rounding.
    const TIMEOUT: Micros = 4199 * MS;
    /// The follower allows a write its round trips, this slack, and what its earlier writes took beyond their round trips.
    const SLACK: Micros = 300 * MS;
    /// However long those took, it allows no more than this, or than the round trips and the slack.
    const CAUTIOUS_TIME_TO_COMMIT: Micros = 1400 * MS;
    /// A single earlier write is no excuse, because it must not take that long, unless a fault allows it to fail.
    const SHORTEST_QUEUE: u64 = 2;
    let is_for_waiting = matches!(reply, Reply::Error(text) if text.contains(" the write waited too long"));
    let cautious = (write.time_to_commit + SLACK).max(CAUTIOUS_TIME_TO_COMMIT);
    if write.follows_unpromised_write {
        return is_for_waiting
            && matches!(reply.code(), Some("OVERLOADED" | "UNAVAILABLE"))
            && waited + cautious >= TIMEOUT;
    }
    // A write makes up to three commits. Each may wait for an earlier sync and an earlier read as well as for its own.
    let commit = 2 * (latencies.sync + latencies.confirm + latencies.read) + 8 * latencies.iteration;
    let overrun = 3 * commit + write.time_to_commit / 16;
    is_for_waiting
        && reply.code() == Some("OVERLOADED")
        && write.writes_ahead >= SHORTEST_QUEUE
        && waited + cautious.min(write.time_to_commit + overrun * 3 / 2 + SLACK) >= TIMEOUT
}
