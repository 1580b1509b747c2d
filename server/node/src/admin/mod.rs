//! The node's side of `liana bootstrap` and `liana recover`.
//!
//! Both commands first fetch each node's *inventory*, which lists the copies on its disk, and then send *orders* to
//! leaders: start a history, recover a shard from a copy, or discard a copy.
//!
//! ```text
//! HTTP (admin role) ─► routes ─────────┬─► channel ─► the leader, which answers after a sync
//! a standalone server's auto_bootstrap ┘
//! ```

mod auto_bootstrap;
mod channel;
mod config_push;
mod forks;
mod notices;
mod opening_nodes;
mod routes;

pub use auto_bootstrap::bootstrap_if_new;
pub use channel::{AdminChannel, Request};
pub use config_push::{config_route, push_configs};
pub use forks::{judge_rival, stop_on_fork};
pub use notices::log_needed_actions;
pub use opening_nodes::watch_awaited_nodes;
pub use routes::routes;
