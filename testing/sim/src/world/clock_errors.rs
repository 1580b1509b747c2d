//! How much clock skew `MAXAGE` may be excused by.
//!
//! A read can be too old only if a primary dates a watermark too late, or a follower takes the time for too early. So
//! only those errors count, and only as far as they are left after the nodes have corrected their clocks. A clock that
//! jumps and is outvoted excuses nothing beyond the error of that correction.
//!
//! Clocks that jump together are wrong, but agree. So a write is also judged by the clocks themselves: it must be seen
//! once the follower's time is more than the limit past every time that a primary had read before the acknowledgment.

use std::collections::BTreeMap;

use liana_model::cluster::Role;
use liana_model::{ClockBounds, NodeId};

use super::World;
use crate::time::{EPOCH, Micros};

/// The largest errors so far, in microseconds.
#[derive(Default)]
pub struct ClockErrors {
    primary_ahead: Micros,
    follower_behind: Micros,
    /// The highest time that any primary has read.
    latest_date: Micros,
    /// The last moment at which no clock had ever been wrong.
    all_right_at: Micros,
    /// For each follower, some errors of its clock, each with the last moment that it had it. It has had no lower one since.
    follower_errors: BTreeMap<NodeId, Vec<(Micros, i64)>>,
}

/// What the clocks leave of a `MAXAGE` read's promise.
#[derive(Clone, Copy)]
pub struct ClockExcuse {
    /// By how much more than its limit the read may be out of date.
    pub skew: Micros,
    /// The earliest time at which the follower can have taken the read to arrive.
    pub arrival: Micros,
}

impl World {
    /// The excuse of a read that was sent to the follower at `sent_at`, and has now been answered.
    pub fn clock_excuse(&self, follower: NodeId, sent_at: Micros) -> ClockExcuse {
        let errors = &self.clock_errors;
        let since_sent =
            errors.follower_errors.get(&follower).into_iter().flatten().filter(|it| it.0 >= sent_at);
        let lowest = since_sent.map(|it| it.1).chain((sent_at <= errors.all_right_at).then_some(0)).min();
        ClockExcuse {
            skew: self.skew().min(errors.primary_ahead + errors.follower_behind),
            arrival: lowest.map_or(0, |error| (EPOCH + sent_at).saturating_add_signed(error)),
        }
    }

    /// No watermark has yet been dated later than this.
    pub fn latest_date(&self) -> Micros {
        self.clock_errors.latest_date.max(EPOCH + self.clock_errors.all_right_at)
    }

    pub(super) fn note_clock_error(&mut self, node: NodeId) {
        let now = self.now();
        if self.skew() == 0 {
            self.clock_errors.all_right_at = now;
            return;
        }
        let own_time = self.clocks(node).wall_us;
        let error = own_time as i64 - (EPOCH + now) as i64;
        let is_primary =
            self.store(node).is_some_and(|store| store.replicas().any(|replica| replica.is_primary()));
        let is_follower = self.topology().node(node).role == Role::Follower;
        let errors = &mut self.clock_errors;
        if is_primary {
            errors.latest_date = errors.latest_date.max(own_time);
        } else if is_follower {
            let earlier = errors.follower_errors.entry(node).or_default();
            earlier.truncate(earlier.partition_point(|it| it.1 < error));
            earlier.push((now, error));
        }

        let machine = &mut self.machines[usize::from(node)];
        let has_bounds = machine.clock_bounds().earliest_us != ClockBounds::NONE.earliest_us;
        machine.has_had_bounds |= has_bounds;
        // A node that has forgotten its peers' time has no excuse.
        if machine.has_had_bounds && !has_bounds {
            return;
        }
        if is_primary {
            errors.primary_ahead = errors.primary_ahead.max(error.max(0).unsigned_abs());
        } else if is_follower {
            errors.follower_behind = errors.follower_behind.max(error.min(0).unsigned_abs());
        }
    }
}
