//! How one follower runs on many threads, with no lock over its whole cache.
//!
//! The shards are divided among *cache partitions*. A [`Partition`] has the cache, the streams, the misses
//! and the writes of its shards, and one thread *owns* it. Sessions run on every thread, and a session's
//! commands may concern any partition.
//!
//! ```text
//!             thread 0                      thread 1
//!     +----------------------+      +----------------------+
//!     | sessions             |      | sessions             |   hits: read any partition's view
//!     |    |       \         |      |        /        |    |
//!     |    |        +--------|-jobs-|--------+        |    |   other commands: jobs and answers
//!     |    v       /         |      |        \        v    |
//!     | Partition 0          |      |          Partition 1 |   one writer for each view
//!     +----------|-----------+      +-----------|----------+
//!                +--------- Dispatcher ---------+              one connection to each leader
//! ```
//!
//! - **Hits.** A session reads every partition's [`PartitionView`](crate::shared::PartitionView) directly,
//!   through a [`NodeView`](crate::NodeView). While an owner changes its view, the view is *withdrawn* from
//!   the sessions. They do not wait for it. A read of that partition becomes a job, as a miss does, and the
//!   owner answers it from the cache a moment later.
//! - **Jobs and answers.** A job goes to the partition of its shard, and an answer to the thread of its
//!   session. The caller's queues must keep the order of each sender. Every promise about order concerns one
//!   shard, so no more is needed.
//! - **Connections to leaders.** One [`Dispatcher`] holds the node's real connections, and handles the gossip
//!   on them. It passes [`Input`] to each partition, and collects each partition's [`Output`]. So a follower
//!   has one connection to a leader, however many threads it has.
//! - **A write with an inverse** concerns two shards. The partition of the ordering shard sends it, after
//!   checking the [`RouteStatus`](crate::shared::RouteStatus) that the other shard's owner publishes. Once
//!   the write is visible in the first shard, it passes as a job to the other partition, which acknowledges
//!   it when it is visible there too.
//! - **The catalog and the cluster config** that sessions use are published by the catalog's partition,
//!   before that partition gives any answer that depends on them.
//! - **Limits** apply to the whole node, since one hot shard may need all of a limit. Each partition adds its
//!   [`Usage`](crate::shared::Usage) to the node's totals once in each iteration. The cache's memory
//!   [moves](cache_share) to the partitions that need it.
//! - **A restart** keeps the cache, which each partition [saves and restores](saved_cache) by itself.

mod cache_share;
mod dispatcher;
mod owner;
mod report;
pub(crate) mod saved_cache;
mod stalls;
pub(crate) mod state;

use std::collections::BTreeSet;
use std::sync::Arc;

use liana_model::change::Change;
use liana_model::cluster::Topology;
use liana_model::{Millis, NodeId};
use liana_protocol::peer::{ConnectionEvent, ConnectionInput, Message, Outgoing, StreamEvent};

pub use self::dispatcher::Dispatcher;
pub use self::owner::Partition;
pub use self::saved_cache::{SAVED_CACHE_LIFETIME, UnusableCache};

/// What the [`Dispatcher`] passes to a partition: a [`ConnectionInput`], news of dials, or a mark.
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly every input is a message")]
pub enum Input {
    /// See [`ConnectionInput::Connection`].
    Connection(NodeId, ConnectionEvent),
    /// See [`ConnectionInput::Congested`].
    Congested(NodeId, bool),
    /// See [`ConnectionInput::ClusterConfig`].
    ClusterConfig(Arc<Topology>),
    /// For the first time since the follower started, its cluster config is as late as a leader's.
    ConfigConfirmed,
    /// Says whether the machine of a leader that is not connected now accepts connections.
    AcceptsDials(NodeId, bool),
    /// In a large cluster, a dial of that leader has had no answer at all.
    DialUnanswered(NodeId),
    /// Every message that had reached the process by this time has been passed on.
    ReadThrough(Millis),
}

impl From<ConnectionInput> for Input {
    #[inline]
    fn from(input: ConnectionInput) -> Input {
        match input {
            ConnectionInput::Connection(peer, event) => Input::Connection(peer, event),
            ConnectionInput::Congested(peer, is_congested) => Input::Congested(peer, is_congested),
            ConnectionInput::ClusterConfig(topology) => Input::ClusterConfig(topology),
        }
    }
}

/// The messages that a partition has for leaders, and the leaders that it wants to be connected to.
#[derive(Default)]
pub struct Output {
    outgoing: Vec<Outgoing>,
    wanted: BTreeSet<NodeId>,
}

/// Roughly how much memory an input holds while it waits in a queue.
pub fn input_size(input: &Input) -> usize {
    let Input::Connection(_, ConnectionEvent::Message(Message::Stream { event, .. })) = input else {
        return size_of::<Input>();
    };
    let payload = match event {
        StreamEvent::Fill { state, .. } => state.len(),
        StreamEvent::Answer { states, .. } => states.iter().map(|state| state.len()).sum(),
        StreamEvent::Advance { changes, .. } | StreamEvent::Opened { missed: Some(changes), .. } => {
            changes.iter().map(Change::size).sum()
        }
        _ => 0,
    };
    size_of::<Input>() + payload
}

impl Output {
    /// Whether there is nothing to pass to [`Dispatcher::collect`].
    pub fn is_empty(&self) -> bool {
        self.outgoing.is_empty() && self.wanted.is_empty()
    }
}
