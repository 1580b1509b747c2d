//! Carries a leader's exchanges with [visitors](Visitor): nodes of its cluster that its config does not admit.
//!
//! A visitor's connection is never established, so it has the time limit of a handshake, and may be evicted like one.

use std::cell::LazyCell;
use std::io;
use std::sync::Arc;

use liana_health::ReplicaReport;
use liana_protocol::buffer::discard;
use liana_protocol::peer::{self, LostHistories, Visitor};

use super::Mesh;
use crate::admin;

/// The most input and output that wait on the connection of a visitor that is only told of losses.
const MAX_BUFFERED: usize = 64 << 10;

impl Mesh {
    /// Greets the sender of `line`, if it is a visitor that has proved its name. Returns whether it is one.
    pub(super) fn greet_visitor(&mut self, key: usize, line: &[u8]) -> bool {
        let connection = &mut self.connections[key];
        let Some(mut visitor) = self.hello.visitor(&self.topology, line) else { return false };
        let is_trusted =
            self.keys.as_ref().is_none_or(|keys| connection.check_trust(keys.identity()).is_ok());
        if connection.dialled || !is_trusted || !connection.socket.is_authenticated_as(&visitor.name) {
            return false;
        }
        visitor.may_be_leader = connection.socket.may_be_leader();
        connection.greeting = self.hello.line_to(&self.topology, &visitor.name).into_bytes();
        if let Some(message) = visitor.first_message(&self.topology) {
            peer::encode(&message, &mut connection.greeting);
        }
        self.close_earlier_visit(&visitor.name);
        self.connections[key].visitor = Some(visitor);
        true
    }

    /// A visitor keeps one connection, as any other node does, so that one key cannot fill thousands of buffers.
    fn close_earlier_visit(&mut self, name: &str) {
        let earlier = self
            .connections
            .iter()
            .find(|(_, connection)| connection.visitor.as_ref().is_some_and(|visitor| visitor.name == name));
        if let Some((key, _)) = earlier {
            self.close(key, "it dialled again");
            self.metrics.security.evicted.inc();
        }
    }

    /// Acts on the messages that have arrived, if the connection is a visitor's.
    pub(super) fn hear_visitor(&mut self, key: usize) -> io::Result<()> {
        let connection = &mut self.connections[key];
        let Some(visitor) = &connection.visitor else { return Ok(()) };
        let lost_shards = LazyCell::new(|| -> Vec<LostHistories> {
            let replicas = self.metrics.reports.latest().flat_map(|(_, report)| report.replicas);
            let lost = |it: ReplicaReport| {
                LostHistories::of(it.shard, it.loss().is_some(), it.is_recovered.then_some(it.history))
            };
            replicas.filter_map(lost).collect()
        });
        // A visitor has nothing larger to send than a follower has.
        let mut rest = &connection.input[..];
        while let Some(message) = peer::decode_from_follower(&mut rest).map_err(io::Error::other)? {
            if let Some(config) = visitor.later_config(&message, &self.topology) {
                tracing::info!(
                    peer = visitor.name,
                    "a leader that this node did not know has a later config"
                );
                self.later_config = Some(Arc::new(config));
            } else if let Some(config) = visitor.own_config(&message, &self.topology) {
                admin::judge_rival(config, &self.lifecycle, &self.metrics);
            } else if connection.greeting.len() < MAX_BUFFERED
                && let Some(notice) = Visitor::notice_of_loss(&message, &lost_shards)
                    .or_else(|| visitor.reply_to_announcement(&message, &self.topology))
            {
                peer::encode(&notice, &mut connection.greeting);
            }
        }
        if rest.len() > MAX_BUFFERED && !visitor.is_asked_for_config() {
            return Err(io::Error::other("it sends too much"));
        }
        let taken = connection.input.len() - rest.len();
        discard(&mut connection.input, taken);
        Ok(())
    }

    /// A new config may admit the visitors, which must dial again for that.
    pub(super) fn close_visitors(&mut self) {
        let visitors = self.connections.iter().filter(|(_, connection)| connection.visitor.is_some());
        let keys: Vec<_> = visitors.map(|(key, _)| key).collect();
        keys.into_iter().for_each(|key| self.close(key, "the cluster config has changed"));
    }
}
