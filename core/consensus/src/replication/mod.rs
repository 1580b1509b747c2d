//! What Liana adds to Raft's replication of the log.
//!
//! - [`announcements`]: lets every replica count the majority for itself.
//! - [`flow_control`]: bounds how much of the log is on its way to a peer that is catching up.
//! - [`catch_up_window`]: widens that bound for a distant peer that would otherwise stay behind.
//! - [`relay`]: sends the log to a region once, and has it passed on inside the region.
//! - [`retention`]: decides how much of the log to keep.
//! - [`freshness`]: tells whether a replica is current, without comparing clocks.
//! - [`idle`]: keeps a shard that has no writes current, without writing to its log.
//! - [`peer_positions`]: tells how far the other replicas have come while there is no primary.
//! - [`membership`]: moves the group, one step at a time, to the nodes that the cluster config names.
//! - [`snapshot_orders`]: chooses who sends a snapshot to a peer that the log cannot bring up to date.

pub mod active_orders;
pub mod announced;
pub mod announcements;
pub mod catch_up_window;
pub mod flow_control;
pub mod freshness;
pub mod idle;
pub mod membership;
pub mod outlines;
pub mod peer_positions;
pub mod relay;
pub mod reports;
pub mod retention;
pub mod rounds;
pub mod snapshot_orders;
