//! What a seed stands for: a cluster's shape, its traffic, and the trials that it is put through.

mod commands;
mod loss;
mod run;
mod shape;
mod storm;
mod tally;
mod traffic;

pub use run::simulate;
pub use tally::Tally;
