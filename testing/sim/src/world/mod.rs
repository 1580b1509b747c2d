//! Machines, and what lies between them. It runs the production logic as the real node does, and knows
//! nothing of the promises.

mod admin;
mod damage;
mod environment;
mod event_queue;
mod faults;
mod follower;
mod leader;
mod machine;
mod reported_watermarks;
mod setup;
mod state;
mod transport;

pub use damage::BadBlock;
pub use environment::NetworkConditions;
pub use setup::{Latencies, Setup};
pub use state::World;
