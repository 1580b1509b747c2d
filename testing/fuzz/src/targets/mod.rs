//! Each target plays one round.

pub mod clients;
pub mod peers;
pub mod tokens;
