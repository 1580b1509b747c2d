//! What a seed stands for: a cluster's shape, its traffic, and the trials that it is put through.

mod amnesia;
mod commands;
mod damage;
mod faults;
mod loss;
mod operator;
mod relapse;
mod reshaping;
mod run;
mod shape;
mod stage;
mod storm;
mod tally;
mod traffic;

pub use damage::simulate_damage;
pub use operator::{Operator, newcomer};
pub use run::simulate;
pub use tally::Tally;
