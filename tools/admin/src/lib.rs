//! The commands with which an operator inspects and changes a cluster.
//!
//! | Command | Purpose | Talks to |
//! |---|---|---|
//! | [`status`] | Reports whether the cluster is healthy. | Every node, over HTTP. |
//! | [`bootstrap`] | Starts the history of a new cluster. | Every node, over HTTP. |
//! | [`recover`] | Starts a new history for a lost shard. | Every node, over HTTP. |
//! | [`reconfigure`] | Adds and removes nodes, and moves shards. | One follower, as an ordinary client. |
//! | [`roll`] | Restarts the nodes in safe waves. | Every node over HTTP, and one follower. |
//! | [`upgrade`] | Shows and finalises a rolling upgrade. | Every node over HTTP, and one follower. |
//!
//! # Starting a history
//!
//! A node with an empty disk cannot tell a new cluster from one that has lost all its data, so a node never starts a
//! history by itself. An operator's command can tell the difference, because it asks every node. `bootstrap` and
//! `recover` therefore work in the same three steps:
//!
//! 1. The command fetches each node's *inventory*: the list of the shard copies on its disk. It uses HTTP, which works
//!    even when no shard does.
//! 2. A pure function decides from the inventories what may be done.
//! 3. The command sends *orders* to the nodes. Each order repeats the boot nonce from the inventory that justified it,
//!    so a node that has restarted since, perhaps with another disk, rejects it. A node answers an order only after it
//!    has synced the result.

pub mod bootstrap;
mod forget_after;
pub mod reconfigure;
pub mod recover;
pub mod roll;
pub mod status;
pub mod upgrade;

mod connect;
mod nodes;
mod poller;
mod table;

pub use connect::ConnectArgs;
pub use forget_after::ForgetAfter;
pub use nodes::Nodes;
