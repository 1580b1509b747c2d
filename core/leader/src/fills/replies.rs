//! Sends fills and answers on one shard's stream, or sheds them if the follower's connection is congested.

use bytes::Bytes;
use liana_cache::Cache;
use liana_model::{Key, NodeId, ShardId};
use liana_protocol::peer::{Connections, Message, StreamEvent};

use crate::streams::{SendContext, Streams};

/// What is needed to reply to the followers of one shard.
pub struct Replies<'a> {
    pub shard: ShardId,
    pub streams: &'a mut Streams,
    pub connections: &'a mut Connections,
}

impl Replies<'_> {
    pub fn has_stream(&self, follower: NodeId) -> bool {
        self.streams.is_open(self.shard, follower)
    }

    pub fn fill(&mut self, follower: NodeId, key: Key, depth: u64, state: &[u8], cache: &Cache) {
        if self.connections.is_congested(follower) {
            self.shed(follower, key, None);
            return;
        }
        let context = &mut SendContext { connections: self.connections, cache };
        self.streams.send_fill(self.shard, follower, key, depth, state, context);
    }

    pub fn answer(
        &mut self,
        follower: NodeId,
        key: Key,
        request: u64,
        states: Vec<Bytes>,
        is_truncated: bool,
        cache: &Cache,
    ) {
        if self.connections.is_congested(follower) {
            self.shed(follower, key, Some(request));
            return;
        }
        let answer = StreamEvent::Answer { request, states, is_truncated };
        let context = &mut SendContext { connections: self.connections, cache };
        self.streams.send_answer(self.shard, follower, key, answer, context);
    }

    /// Tells the follower to ask again later. `request` is the number of a query, or `None` for a fetch.
    pub fn shed(&mut self, follower: NodeId, key: Key, request: Option<u64>) {
        let event = StreamEvent::Busy { key, request };
        self.connections.send(follower, &Message::Stream { shard: self.shard, event });
    }
}
