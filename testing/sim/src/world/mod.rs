//! Machines, and what lies between them. It runs the production logic as the real node does, and knows
//! nothing of the promises.

mod admin;
mod agenda;
mod damage;
mod faults;
mod follower;
mod leader;
mod machine;
mod mesh;
mod outside;
mod plan;
mod reports;
mod state;

pub use damage::BadBlock;
pub use outside::Weather;
pub use plan::{Pace, Plan};
pub use state::World;
