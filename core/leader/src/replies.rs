//! The way back to the followers of one shard. One whose link is congested is told to ask again.

use bytes::Bytes;
use liana_cache::Cache;
use liana_model::{Key, NodeId, ShardId};
use liana_protocol::peer::{Connections, Message, StreamEvent};

use crate::streams::{Outlet, Streams};

pub struct Replies<'a> {
    pub shard: ShardId,
    pub streams: &'a mut Streams,
    pub links: &'a mut Connections,
}

impl Replies<'_> {
    pub fn fill(&mut self, follower: NodeId, fill: (Key, u64, &[u8]), cache: &Cache) {
        if self.links.is_congested(follower) {
            return self.shed(follower, fill.0, None);
        }
        self.streams.fill(self.shard, follower, fill, &mut Outlet { links: self.links, cache });
    }

    pub fn answer(
        &mut self,
        follower: NodeId,
        (key, request): (Key, u64),
        states: Option<Vec<Bytes>>,
        is_cut: bool,
        cache: &Cache,
    ) {
        let Some(states) = states.filter(|_| !self.links.is_congested(follower)) else {
            return self.shed(follower, key, Some(request));
        };
        let answer = StreamEvent::Answer { request, states, is_truncated: is_cut };
        self.streams.answer(self.shard, follower, key, answer, &mut Outlet { links: self.links, cache });
    }

    pub fn shed(&mut self, follower: NodeId, key: Key, request: Option<u64>) {
        let event = StreamEvent::Busy { key, request };
        self.links.send(follower, &Message::Stream { shard: self.shard, event });
    }
}
