//! Pipelined connections, and the Redis protocol as a client speaks it.

mod pipes;
pub mod resp;

pub use pipes::Pipes;
