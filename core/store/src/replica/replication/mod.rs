//! What Liana adds to Raft's replication of the log.
//!
//! - [`catch_up`]: fetches what a peer has applied while there is no primary.
//! - [`departure`]: keeps a replica that has moved away until its successors are heard to hold all of it.
//! - [`flow_control`]: bounds how much of the log is on its way to a peer that is catching up.
//! - [`catch_up_window`]: widens that bound for a distant peer that would otherwise stay behind.
//! - [`retention`]: decides how much of the log to keep.
//! - [`freshness`]: tells whether a replica is current, without comparing clocks.
//! - [`idle`]: keeps a shard that has no writes current, without writing to its log.
//! - [`peer_positions`]: tells how far the other replicas have come while there is no primary.
//! - [`membership`]: moves the group, one step at a time, to the nodes that the cluster config names.

pub mod catch_up;
pub mod catch_up_window;
pub mod departure;
pub mod flow_control;
pub mod freshness;
pub mod idle;
mod membership;
pub mod peer_positions;
pub mod retention;
