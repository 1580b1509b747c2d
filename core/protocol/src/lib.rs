//! What is said, as bytes: the Redis protocol towards clients, and messages between nodes.

pub mod buffer;
pub mod peer;
pub mod resp;
