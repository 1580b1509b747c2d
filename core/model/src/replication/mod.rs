//! What goes into a shard's log, and how nodes and clients refer to points in that log.

pub mod block;
pub mod command;
pub mod cut;
pub mod feed;
pub mod gaps;
pub mod history;
pub mod incarnation;
pub mod lanes;
pub mod once;
pub mod pipeline;
pub mod purge;
pub mod recovery;
pub mod scan;
pub mod seal;
pub mod subscriptions;
pub mod token;
pub mod token_keys;

mod outbox;
mod write_routing;
