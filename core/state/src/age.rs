//! Restores the age of a shard whose row of counters is lost or stale.
//!
//! Deadlines, `ONCE` keys and watches are all ages, so they would outlast their time or be hidden if the age went back. The rule is
//! that **a recovered shard continues from the age in its newest surviving row**. That is never above the true age, so nothing
//! expires early, and never below the age at which a surviving object was written, so none has more left than its `TTL`.
//!
//! The newest row decides, and not the highest age, because a row that an earlier history has left may be from a higher age.

use liana_engine::{Read, ReadableRows, Result, Space, decode, keys};
use liana_model::{Millis, Version};

use super::StateMachine;
use super::once::FirstAttempt;
use crate::once_periods::ONCE_KEY_PERIOD;

/// The age that a shard had at one of its versions. The newest sorts last, and the default says nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct AgeRecord {
    pub version: Version,
    pub age: Millis,
}

impl StateMachine {
    /// `found` is the newest record outside the row of counters.
    pub(crate) fn restore_age(&mut self, rows: &ReadableRows, found: AgeRecord) -> Result<()> {
        fail::fail_point!("recovery-restarts-age", |_| Ok(()));
        let watermark = &mut self.applied.watermark;
        let newest = found.max(AgeRecord { version: watermark.version, age: watermark.age });
        watermark.age = newest.age;
        // A key shows only the period in which it was written, so it can raise the age but not replace it.
        rows.scan(Space::Graph, keys::borrow(&self.prefix.once_in(0..u64::MAX)), &mut |key, row| {
            if decode(row).is_ok_and(|FirstAttempt { version, .. }| version >= newest.version) {
                watermark.age = watermark.age.max(keys::period_of_once_key(key) * ONCE_KEY_PERIOD);
            }
            true
        })
    }
}
