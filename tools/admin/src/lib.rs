//! The two commands that may start a shard's history: `liana bootstrap` for a new cluster, and `liana recover`
//! for a shard that is lost.
//!
//! A node cannot tell a first start from total amnesia, so it never starts a history by itself. An operator's
//! command can tell, because it asks every node. Both commands therefore work in the same three steps:
//!
//! 1. They take each node's *inventory* over HTTP, which works however broken the shards are.
//! 2. A pure function decides from the inventories what may be done.
//! 3. They send *orders*. Each repeats the boot nonce of the inventory that justified it, so it cannot act on
//!    a node that has restarted since. A node answers an order only after it has synced the result.

pub mod bootstrap;
pub mod recover;

mod nodes;
mod notes;

pub use nodes::Nodes;
