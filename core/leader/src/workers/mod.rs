//! How one node runs its shards on many threads.
//!
//! A node's shards are divided among *workers*. Each worker is a whole [`Leader`](crate::Leader), with its own
//! replicas, cache and streams, and it shares nothing with the others but the engine. One [`Dispatcher`] holds the
//! node's real links. It passes [`Input`] to each worker through a queue, and takes each worker's [`Output`] through
//! another. Both queues keep their order, and that is all that the design needs of its threads:
//!
//! - **Order.** Every promise about order concerns one shard. All messages of a shard pass through one worker, so they
//!   keep their order in both directions. Messages of different workers may overtake each other.
//! - **Links.** Every worker is told of every link that comes up or goes down, and keeps a [`Links`] of its own. A slow
//!   worker may still write to a link that has been replaced. So both sides count each peer's link events, bytes carry
//!   the count at which they were written, and the dispatcher drops those of an earlier link.
//! - **Heartbeats.** A request is divided by shard, and each worker answers its own part. A worker that is stuck
//!   therefore looks dead to followers, and the others do not.
//! - **Shapes.** Only the dispatcher gossips. It gives each new shape to every worker before any event of a node that
//!   the shape adds. The catalog's worker passes a shape that it has committed to the dispatcher.
//! - **Inverse writes** to another worker's shard are *local* messages, which the dispatcher passes straight to that worker.
//! - **An operator's orders** concern the whole node. They are carried out between turns, with all workers paused.
//!
//! [`Links`]: liana_protocol::peer::Links

mod dispatcher;
pub mod operator;

use std::collections::BTreeSet;
use std::sync::Arc;

use liana_model::NodeId;
use liana_model::cluster::Topology;
use liana_protocol::peer::raft::GroupMessage;
use liana_protocol::peer::{ConnectionEvent, ConnectionInput, Message, Outgoing};

pub use self::dispatcher::Dispatcher;

/// What the dispatcher tells a worker: a [`ConnectionInput`], or a local message.
#[derive(Debug)]
pub enum Input {
    Connection(NodeId, ConnectionEvent),
    Congested(NodeId, bool),
    ClusterConfig(Arc<Topology>),
    /// An inverse write from another worker, or the outcome of one.
    Local(Message),
}

/// What a worker's turn leaves for the dispatcher.
#[derive(Default)]
pub struct Output {
    /// A shape that the catalog has committed.
    pub(crate) shape: Option<Arc<Topology>>,
    pub(crate) outgoing: Vec<Outgoing>,
    pub(crate) wanted: BTreeSet<NodeId>,
    pub(crate) local: Vec<Message>,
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

impl Input {
    /// Roughly how much memory it holds while it waits in a queue.
    pub fn size(&self) -> usize {
        let (Input::Connection(_, ConnectionEvent::Message(message)) | Input::Local(message)) = self else {
            return size_of::<Input>();
        };
        let payload = match message {
            Message::Propose(proposal) => proposal.command.size(),
            Message::Group { message: GroupMessage::Raft(raft), .. } => {
                raft.entries.iter().map(|(_, data)| data.len()).sum()
            }
            Message::Group { message: GroupMessage::Snapshot(chunk), .. } => chunk.rows.0.len(),
            _ => 0,
        };
        size_of::<Input>() + payload
    }
}

impl Output {
    pub fn is_empty(&self) -> bool {
        self.shape.is_none() && self.outgoing.is_empty() && self.wanted.is_empty() && self.local.is_empty()
    }
}
