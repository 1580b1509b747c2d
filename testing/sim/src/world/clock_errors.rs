//! How much clock skew `MAXAGE` may be excused by.
//!
//! A read can be too old only if a primary dates a watermark too late, or a follower takes the time for too early. So
//! only those errors count, and only as far as they are left after the nodes have corrected their clocks. A clock that
//! jumps and is outvoted excuses nothing beyond the error of that correction.

use liana_model::cluster::Role;
use liana_model::{ClockBounds, NodeId};

use super::World;
use crate::time::{EPOCH, Micros};

/// The largest errors so far, in microseconds.
#[derive(Default)]
pub struct ClockErrors {
    primary_ahead: Micros,
    follower_behind: Micros,
}

impl World {
    /// By how much more than its limit a `MAXAGE` read may be out of date.
    pub fn excused_skew(&self) -> Micros {
        self.skew().min(self.clock_errors.primary_ahead + self.clock_errors.follower_behind)
    }

    pub(super) fn note_clock_error(&mut self, node: NodeId) {
        if self.skew() == 0 {
            return;
        }
        let machine = &mut self.machines[usize::from(node)];
        let has_bounds = machine.clock_bounds().earliest_us != ClockBounds::NONE.earliest_us;
        machine.has_had_bounds |= has_bounds;
        // A node that has forgotten its peers' time has no excuse.
        if machine.has_had_bounds && !has_bounds {
            return;
        }
        let (true_time, own_time) = (EPOCH + self.now(), self.clocks(node).wall_us);
        let ClockErrors { mut primary_ahead, mut follower_behind } = self.clock_errors;
        match self.store(node) {
            Some(store) if store.replicas().any(|replica| replica.is_primary()) => {
                primary_ahead = primary_ahead.max(own_time.saturating_sub(true_time))
            }
            _ if self.topology().node(node).role == Role::Follower => {
                follower_behind = follower_behind.max(true_time.saturating_sub(own_time))
            }
            _ => {}
        }
        self.clock_errors = ClockErrors { primary_ahead, follower_behind };
    }
}
