//! How one follower runs on many threads, with no lock over its whole cache.
//!
//! The shards are divided among *partitions*. A [`Partition`] has the cache, the streams, the misses and the writes of its
//! shards, and one thread *owns* it. Sessions run on every thread.
//!
//! - **Hits.** A session reads every partition's [`PartitionView`](crate::shared::View) directly, through a [`NodeView`]. While an owner
//!   changes its view, the view is [withdrawn](lock) from the sessions. They do not wait: an item of that partition becomes
//!   a job, as a miss does, and the owner answers it from the cache a moment later.
//! - **Jobs** go to the partition of their shard, and **answers** to the thread of their session. Each queue keeps the order
//!   of each sender. Every promise about order concerns one shard, so that is enough.
//! - **Links.** One [`Dispatcher`] holds the node's real links and gossips. It passes [`Input`] to each partition, and takes
//!   each partition's [`Output`]. So a follower has one connection to a leader, however many threads it has.
//! - **A write with an inverse** concerns two shards. The partition of the ordering shard sends it, and judges the other
//!   shard by the [`RouteStatus`](shared::Standing) that its owner publishes. Once the write is committed and visible in the
//!   first shard, it passes as a job to the other partition, which acknowledges it when it is visible there too.
//! - **The catalog and the shape** that sessions use are published by the catalog's partition, before it gives any answer
//!   that depends on them.
//! - **Limits** hold for the whole node, since one hot shard may need all of a limit. Each partition adds its [`usage`] to the
//!   node's totals once in a turn. The cache's memory [moves](cache_share) to the partitions that need it.

mod cache_share;
mod dispatcher;
mod owner;
mod report;
pub(crate) mod state;

use std::collections::BTreeSet;

use liana_model::NodeId;
use liana_model::change::Change;
use liana_protocol::peer::{ConnectionEvent, ConnectionInput, Message, Outgoing, StreamEvent};

pub use self::dispatcher::Dispatcher;
pub use self::owner::Partition;

/// What the dispatcher tells a partition.
pub type Input = ConnectionInput;

/// What a partition's turn leaves for the dispatcher.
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
    pub fn is_empty(&self) -> bool {
        self.outgoing.is_empty() && self.wanted.is_empty()
    }
}
