//! The one true history.
//!
//! The first replica to apply a log entry decides what is committed there, and every other must agree,
//! for ever. A naive model runs those entries, and keeps every state that each item has had. It shares no
//! code with the store's state machine, but must number the writes as that does.

mod data_loss;
mod items;
mod links;
mod model;
mod outbox;
mod recovery;
mod registry;
mod replica_checker;

pub use data_loss::DataLoss;
pub use items::WriteId;
pub use items::{Items, Link, State, Value};
pub use model::Model;
pub use registry::{Effect, WriteRegistry};
pub use replica_checker::ReplicaChecker;
