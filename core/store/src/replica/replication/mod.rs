//! The parts of [replication](liana_consensus::replication) that must judge the shard's history.
//!
//! - [`catch_up`]: fetches what a peer has applied while there is no primary.
//! - [`departure`]: keeps a replica that has moved away until its successors are heard to hold all of it.
//! - [`idle`]: keeps a replica out of heartbeat rounds while it needs an entry.

pub mod catch_up;
pub mod catch_up_request;
pub mod departure;
mod idle;
pub mod successors;
