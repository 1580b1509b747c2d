//! Whom a replica has asked to help it [catch up](super::catch_up).

use liana_model::{Millis, NodeId};

/// The peer that a replica has last asked, and when. Only one is asked at a time, since snapshots displace each other.
#[derive(Clone, Copy)]
pub struct CatchUpRequest {
    pub(super) peer: NodeId,
    pub(super) at: Millis,
}
