//! The leader tier, free of I/O: a node's replicas, and all that it does for followers.
//!
//! - `streams`: tells each follower of watermarks, and of the changes to what it holds, in order.
//! - `fills`: answers misses from the leader cache or the store, on those same streams.
//! - `queue` and `reads`: ration the reads of the store, and run them on other threads.
//! - `list_filters`: spares the store when a hot list is asked for links that it does not have.
//! - `routing`: carries proposals to the replica that leads, and outcomes back.
//! - `delivery`: delivers the other half of each write that has an inverse.
//! - `scans`: reads whole shards for export, backup and check.
//! - `shutdown`: hands over, and finishes what it has begun, before the node stops.
//! - `workers`: divides a node's shards among several [`Leader`]s, so that each can have a thread.
//!
//! Like the store, a [`Leader`] runs in turns: any number of inputs, and then one [`Leader::flush`].

mod damage;
mod delivery;
mod fills;
mod hedges;
mod leader;
mod list_filters;
mod queue;
mod reads;
mod replies;
mod report;
mod routing;
mod scans;
mod settings;
mod shutdown;
mod streams;
mod workers;

pub use leader::Leader;
pub use reads::{ReadBatch, ReadResults};
pub use report::Stats;
pub use settings::Settings;
pub use workers::{Dispatcher, Input, Output, operator};
