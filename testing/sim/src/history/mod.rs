//! The true history of each shard, and the reference model that executes it.
//!
//! The first replica to apply a log entry decides what is committed at that index, and every other replica
//! must agree with it for ever. The [`ReplicaChecker`] enforces that, and passes each new entry to the
//! [`Model`].
//!
//! The model is a naive in-memory graph that keeps every state that each item has had. It shares no code with
//! the store's state machine, so a bug in either shows as a disagreement. It must give each write the same
//! version as the store does, because a reply is matched with a state by its version.
//!
//! Only an operator's recovery starts a new true history. [`DataLoss`] says how the checks change around one.

mod blocks;
mod data_loss;
mod feed;
mod items;
mod link_plans;
mod links;
mod loads;
mod model;
mod moves;
mod outbox;
mod pipeline;
mod placement;
mod purge_state;
mod purges;
mod recovery;
mod registry;
mod replica_checker;
mod true_feed;

pub use data_loss::DataLoss;
pub use items::WriteId;
pub use items::{Items, Link, State, Value};
pub use model::Model;
pub use registry::{Effect, RegisteredWrite, WriteRegistry};
pub use replica_checker::ReplicaChecker;
pub use true_feed::{Feed, TrueEntry};
