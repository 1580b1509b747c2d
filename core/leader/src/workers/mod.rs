//! How one leader node runs its shards on many threads.
//!
//! A node's shards are divided among *workers*. Each worker is a whole [`Leader`](crate::Leader), with its own
//! replicas, cache and streams, and it shares only the engine with the others. One [`Dispatcher`] holds the node's
//! real connections. It passes [`Input`] to each worker through one queue, and takes the worker's [`Output`] through
//! another. Both queues keep their order, and the threads need no other synchronization:
//!
//! - **Order.** Every promise about order concerns one shard. All messages of a shard pass through one worker, so they
//!   keep their order in both directions. Messages of different workers may overtake each other.
//! - **Connections.** Every worker is told of every connection that comes up or goes down. The
//!   [`Multiplexer`](liana_protocol::peer::Multiplexer) drops what a slow worker wrote for an earlier connection.
//! - **Heartbeats.** A follower's request is divided by shard, and each worker answers its own part. So a worker that
//!   is stuck looks dead to followers, while the other workers do not.
//! - **Cluster configs.** Only the dispatcher exchanges them with other nodes. It gives each new config to every worker
//!   before any event from a node that the config adds. The catalog's worker passes each config that it commits to the
//!   dispatcher.
//! - **Inverse writes** to another worker's shard are *local* messages, which the dispatcher passes straight to it.
//! - **Two processes of one name.** The dispatcher's [`Fence`] passes on only the later one's Raft messages.
//! - **A snapshot of the machine.** The dispatcher passes on no Raft message after [time that it cannot account for](lost_time).
//! - **An operator's orders** concern the whole node, so they are carried out while all workers are paused.

mod dispatcher;
mod fence;
mod lost_time;
mod muted;
mod peer_epochs;
mod queues;
mod roster;
mod surveys;

pub use self::dispatcher::Dispatcher;
pub use self::fence::{Fence, Fenced, ProofUpdate};
pub use self::queues::{Input, Output};
