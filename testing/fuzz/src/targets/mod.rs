//! The fuzz targets. Each has a `run_round` function, which runs one round.

pub mod clients;
pub mod followers;
pub mod peers;
pub mod plans;
pub mod proxy;
pub mod tokens;
